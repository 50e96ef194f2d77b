//! Loading, registering and dropping tables.

use std::io::Write;

use lakeseek_storage::Storage;
use lakeseek_table::catalog::{Catalog, CatalogConfig, CatalogError, read_metadata_file};
use lakeseek_table::commit::{CommitError, TableWriter};

use crate::support::*;

#[tokio::test]
async fn table_is_created_dropped_and_registered() {
    for lake in Lake::start_each_kind().await {
        let mut table = lake.create_table().await;
        let file = append_rows(&mut table, 0..3).await;
        let duplicate = TableWriter::create(&lake.catalog, TABLE, lake.define_table()).await;
        assert!(matches!(
            duplicate,
            Err(CommitError::Catalog(CatalogError::TableAlreadyExists(_)))
        ));

        lake.catalog.drop_table(TABLE).await.unwrap();
        let error = lake.catalog.load_table(TABLE).await.unwrap_err();
        assert!(
            matches!(
                error,
                CatalogError::TableNotFound { .. } | CatalogError::CatalogNameMismatch { .. }
            ),
            "{error}"
        );
        lake.catalog
            .register_table(TABLE, table.metadata_location())
            .await
            .unwrap();
        lake.assert_live_files([&file]).await;
    }
}

#[tokio::test]
async fn unchanged_metadata_is_not_transferred_again() {
    for lake in Lake::start_each_kind().await {
        let table = lake.create_table().await;
        lake.catalog
            .storage()
            .delete(table.metadata_location())
            .await
            .unwrap();
        let loaded = lake.catalog.load_table(TABLE).await.unwrap();
        assert_eq!(loaded.metadata_location, table.metadata_location());
    }
}

#[tokio::test]
async fn sql_errors_name_the_misconfiguration() {
    let lake = Lake::start_sqlite().await;
    let error = lake.catalog.load_table(TABLE).await.unwrap_err();
    assert!(matches!(error, CatalogError::SqliteFile { path, .. } if !path.exists()));

    lake.create_table().await;
    assert!(matches!(
        lake.catalog.load_table("plays").await,
        Err(CatalogError::InvalidTableName(_))
    ));
    let misnamed = Catalog::connect(
        "default",
        &CatalogConfig::from_uri(&lake.catalog_uri),
        Storage::in_memory(),
    )
    .await
    .unwrap();
    let error = misnamed.load_table(TABLE).await.unwrap_err();
    assert!(
        error.to_string().contains(r#"set name = "lake""#),
        "{error}"
    );
}

#[tokio::test]
async fn gzip_metadata_is_decompressed() {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(b"{}").unwrap();
    let (storage, location) = (Storage::in_memory(), "s3://lake/v1.gz.metadata.json");
    storage
        .put(location, encoder.finish().unwrap().into())
        .await
        .unwrap();
    assert_eq!(
        read_metadata_file(&storage, location)
            .await
            .unwrap()
            .metadata,
        "{}"
    );
}

#[test]
fn config_rejects_unknown_keys_and_hides_secrets() {
    let parse = serde_json::from_str::<CatalogConfig>;
    assert!(parse(r#"{"type": "sql", "uri": "sqlite:a.db", "token": "x"}"#).is_err());
    for json in [
        r#"{"type": "sql", "uri": "postgresql://user:hunter2@localhost/lake"}"#,
        r#"{"type": "rest", "uri": "http://localhost", "credential": "id:hunter2"}"#,
    ] {
        assert!(!format!("{:?}", parse(json).unwrap()).contains("hunter2"));
    }
}
