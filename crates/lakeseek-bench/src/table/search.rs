//! Finds the rows to delete by reading files, whose contents an optimizer makes unpredictable.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_layout::commit::TableWriter;
use lakeseek_source::{FieldIds, FileScan, Partition, Scalar, TableReader, TableSchema};
use lakeseek_types::read_order_values;

use super::inventory::{DeletedRows, Inventory};
use crate::model::{Column, Deletion, Partitioning, TimeRange};

const CONCURRENT_FILES: usize = 32;

/// Corrects `rows_by_url`, which are those of `inventory`, for the files that an optimizer has removed
/// and added. The added rows include those that are already deleted.
pub async fn search_rows(
    table: &TableWriter,
    reader: &TableReader,
    inventory: &Inventory,
    deletions: &[Deletion],
    rows_by_url: &mut BTreeMap<String, DeletedRows>,
) -> Result<()> {
    let (population, mut base_rows) = (&inventory.population, std::mem::take(rows_by_url));
    let base_urls: HashSet<&str> = inventory
        .base_files
        .values()
        .map(|(url, _)| &**url)
        .collect();
    let state = table.parse_state()?;
    let mut searches = Vec::new();
    for FileScan { file, .. } in lakeseek_source::plan_scan(reader, &state).await? {
        if base_urls.contains(&*file.path) {
            rows_by_url.extend(base_rows.remove_entry(&*file.path));
            continue;
        }
        let partition = Partition::decode(&file.partition_values).unwrap_or_default();
        let Some(&Scalar::Long(value)) = partition.values.first().map(|field| &field.value) else {
            anyhow::bail!("{} has no partition value", file.path);
        };
        let targets: Vec<_> = deletions
            .iter()
            .filter(|deletion| {
                population.partitioning != Partitioning::Bucket
                    || i64::from(population.get_bucket(deletion.listener)) == value
            })
            .map(|deletion| {
                (
                    population.get_listener_id(deletion.listener),
                    deletion.range,
                )
            })
            .collect();
        if !targets.is_empty() {
            let scan = FileScan {
                file,
                deletes: Vec::new(),
            };
            searches.push(search_file(
                reader,
                &state.schema,
                scan,
                value as i32,
                targets,
            ));
        }
    }
    let found: Vec<_> = stream::iter(searches)
        .buffer_unordered(CONCURRENT_FILES)
        .try_collect()
        .await?;
    rows_by_url.extend(
        found
            .into_iter()
            .filter(|(_, rows)| !rows.positions.is_empty()),
    );
    Ok(())
}

async fn search_file(
    reader: &TableReader,
    schema: &TableSchema,
    scan: FileScan,
    partition: i32,
    targets: Vec<(i64, TimeRange)>,
) -> Result<(String, DeletedRows)> {
    let field_ids = [Column::ListenerId, Column::PlayedAt].map(Column::get_field_id);
    let mut batches = reader
        .scan_file(schema, &scan, &field_ids, FieldIds::Omit)
        .await?;
    let (mut rows, mut position) = (DeletedRows::new(partition), 0);
    while let Some(batch) = batches.try_next().await? {
        let (listener_ids, times) = (
            read_order_values(batch.column(0))?,
            read_order_values(batch.column(1))?,
        );
        for (listener_id, time) in listener_ids.values().iter().zip(times.values()) {
            if targets
                .iter()
                .any(|(id, range)| id == listener_id && range.contains(*time))
            {
                rows.positions.insert(position);
            }
            position += 1;
        }
    }
    Ok((scan.file.path.to_string(), rows))
}
