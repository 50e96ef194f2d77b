//! Finding the newest metadata file of a table that has no catalog.

use lakeseek_iceberg::IcebergSource;
use lakeseek_source::TableSource;
use lakeseek_storage::Storage;

use crate::support::*;

async fn assert_newest_file(source: &IcebergSource, expected_name: &str) {
    let location = source.load().await.unwrap().metadata_location.clone();
    assert_eq!(location.rsplit('/').next(), Some(expected_name));
}

#[tokio::test]
async fn newest_version_is_found_whatever_the_hint_says() {
    for lake in [Lake::start_sqlite().await, Lake::start_rest().await] {
        let table = lake.create_table().await;
        let (storage, root) = (lake.catalog.storage(), &lake.table_location);
        let json = storage.get(table.metadata_location()).await.unwrap();
        let get_url = |name: &str| format!("{root}/metadata/{name}");
        let put_version = async |name| storage.put(&get_url(name), json.clone()).await.unwrap();
        let put_hint = async |hint: &'static str| {
            storage
                .put(&get_url("version-hint.text"), hint.into())
                .await
                .unwrap();
        };
        let open_source = |location: &str| {
            IcebergSource::from_metadata_file(Storage::clone(storage), location, None)
        };

        let source = open_source(root);
        let message = source.load().await.unwrap_err().to_string();
        assert!(message.contains("metadata/vN.metadata.json"), "{message}");

        put_version("v1.metadata.json").await;
        assert_newest_file(&source, "v1.metadata.json").await;

        put_hint("1\n").await;
        put_version("v2.gz.metadata.json").await;
        put_version("v3.metadata.json").await;
        assert_newest_file(&source, "v3.metadata.json").await;

        // Versions 4 to 9 were deleted between two polls.
        put_version("v10.metadata.json").await;
        put_hint("10").await;
        assert_newest_file(&source, "v10.metadata.json").await;

        put_hint("").await;
        put_version("v11.metadata.json").await;
        assert_newest_file(&source, "v11.metadata.json").await;

        put_hint("1").await;
        for suffix in ["/", "/metadata", "/metadata/version-hint.text"] {
            assert_newest_file(
                &open_source(&format!("{root}{suffix}")),
                "v11.metadata.json",
            )
            .await;
        }

        // A rollback deletes the version that the hint names.
        put_hint("11").await;
        storage.delete(&get_url("v11.metadata.json")).await.unwrap();
        assert_newest_file(&source, "v10.metadata.json").await;
    }
}
