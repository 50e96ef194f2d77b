//! Format versions 1 and 3, and deletes across a change of partition spec.

use std::collections::BTreeMap;

use iceberg::spec::UnboundPartitionSpec;
use lakeseek_layout::commit::{
    CommitError, EncodedFile, FileContent, FormatVersion, NewFile, SnapshotChange, TableDefinition,
    TableUpdate, TableWriter, Transform,
};

use crate::support::*;

async fn create_table(lake: &Lake, format_version: FormatVersion) -> TableWriter {
    let definition = TableDefinition {
        format_version,
        ..lake.define_table()
    };
    TableWriter::create(&lake.catalog, TABLE, definition)
        .await
        .unwrap()
}

async fn read_first_row_ids(lake: &Lake) -> BTreeMap<i64, String> {
    let files = lake.open_table().await.list_live_files().await.unwrap();
    let files = files.iter().map(|(_, entry)| &entry.data_file);
    files
        .map(|file| (file.first_row_id().unwrap(), file.file_path().to_owned()))
        .collect()
}

test_each_catalog!(row_ids_start_at_an_upgrade_and_survive_manifest_merges);
async fn row_ids_start_at_an_upgrade_and_survive_manifest_merges(lake: Lake) {
    let mut table = create_table(&lake, FormatVersion::V1).await;
    let first = append_rows(&mut table, 0..10).await;
    let delete =
        SnapshotChange::from_added_files(vec![upload_position_delete(&table, &first, 0).await]);
    assert!(matches!(
        table.commit(&delete).await,
        Err(CommitError::InvalidChange(_))
    ));

    let upgrade = TableUpdate::UpgradeFormatVersion {
        format_version: FormatVersion::V3,
    };
    assert!(
        table
            .try_update_metadata(Vec::new(), vec![upgrade])
            .await
            .unwrap()
    );
    let mut previous = BTreeMap::new();
    for file_count in 2..12 {
        append_rows(&mut table, 0..10).await;
        let current = read_first_row_ids(&lake).await;
        assert_eq!(current.len(), file_count);
        assert!(
            current
                .keys()
                .is_sorted_by(|left, right| **left + 10 <= **right)
        );
        assert!(previous.iter().all(|(id, path)| current[id] == *path));
        previous = current;
    }
}

#[tokio::test]
async fn a_deletion_vector_replaces_only_one_that_was_read() {
    let lake = Lake::start_sqlite().await;
    let mut table = create_table(&lake, FormatVersion::V3).await;
    let data = append_rows(&mut table, 0..10).await;
    let plan_delete = async |table: &TableWriter, position_count: u64| {
        let vector = EncodedFile::from_deletion_vector(&data.path, &(0..position_count).collect());
        SnapshotChange {
            read_sequence_number: Some(table.metadata().last_sequence_number()),
            read_snapshot_id: table.metadata().current_snapshot_id(),
            ..SnapshotChange::from_added_files(vec![upload_file(table, vector).await])
        }
    };
    let (first, concurrent) = (plan_delete(&table, 2).await, plan_delete(&table, 1).await);
    table.commit(&first).await.unwrap();
    assert!(matches!(
        table.commit(&concurrent).await,
        Err(CommitError::ConcurrentDelete { .. })
    ));

    let second = plan_delete(&table, 3).await;
    table.commit(&second).await.unwrap();
    lake.assert_live_files([&data, &second.added_files[0]])
        .await;
    let FileContent::DeletionVector { length, .. } = second.added_files[0].content else {
        unreachable!()
    };
    let summary = table.metadata().current_snapshot().unwrap().summary();
    assert_eq!(
        summary.additional_properties["total-files-size"],
        (data.summary.size_bytes + length).to_string()
    );
    let compacted = upload_rows(&table, 3..10).await;
    table
        .commit(&plan_rewrite(&table, &[&data], &compacted))
        .await
        .unwrap();
    lake.assert_live_files([&compacted]).await;
}

#[tokio::test]
async fn rewritten_rows_cannot_enter_or_leave_the_scope_of_an_unread_delete() {
    for delete_spec_id in [0, 1] {
        let lake = Lake::start_sqlite().await;
        let mut table = lake.create_table().await;
        let original = append_rows(&mut table, 0..10).await;
        let spec = UnboundPartitionSpec::builder()
            .add_partition_field(1, "id_bucket", Transform::Bucket(100))
            .unwrap()
            .build();
        assert!(
            table
                .try_update_metadata(Vec::new(), vec![TableUpdate::AddSpec { spec }])
                .await
                .unwrap()
        );
        let moved = NewFile {
            partition_spec_id: Some(1),
            ..upload_rows(&table, 0..10).await
        };
        let rewrite = plan_rewrite(&table, &[&original], &moved);
        let delete = NewFile {
            partition_spec_id: Some(delete_spec_id),
            ..upload_equality_delete(&table, 5).await
        };
        commit_file(&mut table, &delete).await;
        assert!(matches!(
            table.commit(&rewrite).await,
            Err(CommitError::ConcurrentDelete { .. })
        ));
    }
}
