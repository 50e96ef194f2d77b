//! Creates the Iceberg table from base files that are already in the store.

use std::collections::HashMap;

use anyhow::{Context, Result};
use lakeseek_layout::commit::{
    FileContent, Literal, NewFile, SnapshotChange, TableDefinition, TableWriter, Transform,
};
use lakeseek_layout::writer::{ColumnSummary, FileSummary};

use super::encode::FileLayout;
use super::inventory::Inventory;
use super::padding::list_padding_files;
use super::{TABLE_DIRECTORY, TABLE_NAME, TableEndpoints};
use crate::model::{Column, Partitioning};
use crate::scenario::Workload;

/// Also returns the base files.
pub async fn create_table(
    workload: &Workload,
    inventory: &Inventory,
    endpoints: &TableEndpoints,
) -> Result<(TableWriter, Vec<NewFile>)> {
    let catalog = endpoints.connect_catalog().await?;
    let objects = catalog
        .storage()
        .list(&format!("s3://{TABLE_DIRECTORY}/data"))
        .await?;
    let sizes_by_url = objects
        .into_iter()
        .map(|object| (object.url, object.size))
        .collect();
    let change = SnapshotChange {
        snapshot_id: Some(workload.schedule.get_snapshot_id(0)),
        ..SnapshotChange::from_added_files(describe_base_files(workload, inventory, &sizes_by_url)?)
    };
    let mut table = TableWriter::create(&catalog, TABLE_NAME, define_table(workload)).await?;
    table.commit(&change).await?;
    Ok((table, change.added_files))
}

pub fn define_table(workload: &Workload) -> TableDefinition {
    let population = &workload.schedule.population;
    let [key_column, order_column] =
        [Column::ListenerId, Column::PlayedAt].map(|column| column.get_name().to_owned());
    let mut definition = TableDefinition::new(
        format!("s3://{TABLE_DIRECTORY}"),
        workload.layout.get_schema(),
    );
    definition.partition_fields = vec![match population.partitioning {
        Partitioning::Bucket => (
            key_column.clone(),
            Transform::Bucket(population.bucket_count),
        ),
        Partitioning::Month => (order_column.clone(), Transform::Month),
        Partitioning::Day => (order_column.clone(), Transform::Day),
    }];
    if workload.layout != FileLayout::Unsorted {
        definition.sort_columns = vec![key_column, order_column];
    }
    definition.properties.insert(
        "history.expire.max-snapshot-age-ms".into(),
        workload.retention.as_millis().to_string(),
    );
    definition
}

fn describe_base_files(
    workload: &Workload,
    inventory: &Inventory,
    sizes_by_url: &HashMap<String, u64>,
) -> Result<Vec<NewFile>> {
    let describe_file = |url: &str, partition, record_count, columns| {
        let summary = FileSummary {
            record_count,
            size_bytes: *sizes_by_url
                .get(url)
                .with_context(|| format!("base file {url} is not in the store"))?,
            columns,
            ..FileSummary::default()
        };
        Ok(NewFile::new(url, FileContent::Data, summary).with_partition([Literal::int(partition)]))
    };
    let base_files = inventory.base_files.values().map(|(url, contents)| {
        let columns = [Column::ListenerId, Column::PlayedAt]
            .into_iter()
            .zip(contents.get_bounds().into_iter().flatten())
            .map(|(column, (lower, upper))| ColumnSummary {
                field_id: column.get_field_id(),
                null_count: 0,
                bounds: Some((lower.to_le_bytes().into(), upper.to_le_bytes().into())),
            });
        describe_file(
            url,
            contents.partition,
            contents.count_rows(),
            columns.collect(),
        )
    });
    let padding_files = list_padding_files(workload).map(|(bucket, path)| {
        let row_count = workload.padding_keys_per_bucket;
        describe_file(
            &format!("s3://{path}"),
            bucket as i32,
            row_count,
            Vec::new(),
        )
    });
    base_files.chain(padding_files).collect()
}
