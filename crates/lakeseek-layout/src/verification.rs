//! Checks that uploaded files hold the rows of their inputs, before they are committed.
//!
//! The check shares no state and no Parquet decoder with the writer. It loads the table's schema
//! again, and reads the files back from storage with the `parquet` crate's reader.

use std::ops::AddAssign;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use iceberg::metadata_columns::row_id_field;
use lakeseek_source::{DataFile, ListedScan, Partition, TableReader, TableSchema, TableState};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::clustering::{MemoryPool, estimate_footer_bytes};
use crate::commit::{NewFile, TableWriter};
use crate::error::{LayoutError, Result};
use crate::lineage::inherit_lineage;

/// A reader's read-ahead and decoded rows, whatever the size of its row groups.
const READER_BUFFER_BYTES: u64 = 16 << 20;

/// A hash of a multiset of rows, which does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RowDigest {
    row_count: u64,
    hash_sum: u64,
}

impl AddAssign for RowDigest {
    fn add_assign(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }
}

impl RowDigest {
    pub fn hash_with(self, text: &str) -> u64 {
        combine_hashes(self.hash_sum, xxh3_64(text.as_bytes()))
    }

    pub fn from_columns(columns: &[ArrayRef]) -> Result<Self> {
        let row_count = columns.first().map_or(0, |column| column.len());
        let hashes = hash_rows(columns, row_count)?;
        Ok(Self {
            row_count: row_count as u64,
            hash_sum: hashes.into_iter().fold(0, u64::wrapping_add),
        })
    }
}

fn combine_hashes(first: u64, second: u64) -> u64 {
    xxh3_64(&(u128::from(first) << 64 | u128::from(second)).to_le_bytes())
}

fn hash_rows(columns: &[ArrayRef], row_count: usize) -> Result<Vec<u64>> {
    let mut hashes = vec![1; row_count];
    for column in columns {
        for (hash, value_hash) in hashes.iter_mut().zip(hash_values(column)?) {
            *hash = combine_hashes(*hash, value_hash);
        }
    }
    Ok(hashes)
}

fn hash_values(values: &ArrayRef) -> Result<Vec<u64>> {
    let hash_lists = |offsets: &[i32], items: Vec<u64>| {
        let lists = offsets
            .windows(2)
            .map(|ends| &items[ends[0] as usize..ends[1] as usize]);
        Vec::from_iter(lists.map(|list| list.iter().copied().fold(1, combine_hashes)))
    };
    let mut hashes = match values.data_type() {
        DataType::Struct(_) => hash_rows(values.as_struct().columns(), values.len())?,
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            hash_lists(lists.value_offsets(), hash_values(lists.values())?)
        }
        DataType::Map(..) => {
            let (maps, entries) = (values.as_map(), values.as_map().entries());
            hash_lists(
                maps.value_offsets(),
                hash_rows(entries.columns(), entries.len())?,
            )
        }
        data_type => {
            let converter = RowConverter::new(vec![SortField::new(data_type.clone())])?;
            let rows = converter.convert_columns(std::slice::from_ref(values))?;
            rows.iter().map(|row| xxh3_64(row.as_ref())).collect()
        }
    };
    if let Some(nulls) = values.nulls() {
        for (hash, is_valid) in hashes.iter_mut().zip(nulls) {
            *hash = if is_valid { *hash } else { 0 };
        }
    }
    Ok(hashes)
}

pub(crate) struct DigestInput {
    pub scan: ListedScan,
    pub row_group_bytes: u64,
    /// Set if the file's rows inherit their lineage.
    pub first_row_id: Option<i64>,
}

pub(crate) struct Verifier {
    reader: TableReader,
    schema: TableSchema,
    memory: MemoryPool,
}

impl Verifier {
    /// Compares the columns that `select_fields` returns.
    pub async fn open(
        table: &TableWriter,
        select_fields: fn(&TableState) -> TableSchema,
        memory: &MemoryPool,
    ) -> Result<Arc<Self>> {
        let schema = select_fields(&table.reopen().await?.parse_state()?);
        Ok(Arc::new(Self {
            reader: TableReader::new(table.storage().with_verified_reads()),
            schema,
            memory: memory.clone(),
        }))
    }

    /// Reads the live rows of `files`.
    pub async fn digest_files(self: &Arc<Self>, files: Vec<DigestInput>) -> Result<RowDigest> {
        let (mut tasks, mut total) = (JoinSet::new(), RowDigest::default());
        for input in files {
            // The reader holds a whole row group, which a verified read receives twice. It copies
            // the footer.
            let (file_bytes, row_group_bytes) = (input.scan.file.size_bytes, input.row_group_bytes);
            let footer_bytes =
                2 * estimate_footer_bytes(file_bytes.saturating_sub(row_group_bytes));
            let reader_bytes = 3 * row_group_bytes + footer_bytes + READER_BUFFER_BYTES;
            let permits = self.memory.reserve_bytes(reader_bytes).await;
            let verifier = self.clone();
            tasks.spawn(async move {
                let _permits = permits;
                verifier.digest_file(&input).await
            });
            while let Some(digest) = tasks.try_join_next() {
                total += digest??;
            }
        }
        while let Some(digest) = tasks.join_next().await {
            total += digest??;
        }
        Ok(total)
    }

    async fn digest_file(&self, input: &DigestInput) -> Result<RowDigest> {
        let scan = &self.reader.prepare_scan(&self.schema, &input.scan).await?;
        let mut inherited_row_ids = None;
        if let Some(first_row_id) = input.first_row_id
            && self.schema.find_by_id(row_id_field().id).is_some()
        {
            let deleted = self
                .reader
                .load_deleted_positions(&self.schema, scan)
                .await?;
            let positions = (0..).filter(move |position| !deleted.contains(*position));
            inherited_row_ids = Some(positions.map(move |position| first_row_id + position as i64));
        }
        let mut batches = self
            .reader
            .scan_all_with_reference_reader(&self.schema, scan, &self.schema.field_ids())
            .await?;
        let mut digest = RowDigest::default();
        while let Some(batch) = batches.try_next().await? {
            let mut columns = batch.columns().to_vec();
            if let Some(row_ids) = &mut inherited_row_ids {
                inherit_lineage(&mut columns, row_ids, scan.file.sequence_number);
            }
            digest += RowDigest::from_columns(&columns)?;
            // Leases are renewed on the same threads.
            tokio::task::yield_now().await;
        }
        Ok(digest)
    }

    /// Fails unless the uploaded `files` hold exactly the rows of `expected`.
    pub async fn check_files(
        self: &Arc<Self>,
        files: &[&NewFile],
        expected: RowDigest,
    ) -> Result<()> {
        let scans = files.iter().map(|file| {
            let file = DataFile {
                path: file.path.as_str().into(),
                size_bytes: file.summary.size_bytes,
                record_count: file.summary.record_count,
                sequence_number: 0,
                partition_values: Partition::default().encode(),
            };
            // Clustered files have small row groups.
            DigestInput {
                scan: file.into(),
                row_group_bytes: 0,
                first_row_id: None,
            }
        });
        let actual = self
            .digest_files(scans.collect())
            .await
            .map_err(|error| match error {
                LayoutError::Table(error) => LayoutError::UnreadableOutput(error),
                error => error,
            })?;
        let recorded_count: u64 = files.iter().map(|file| file.summary.record_count).sum();
        for written_count in [actual.row_count, recorded_count] {
            if written_count != expected.row_count {
                return Err(LayoutError::RowCountMismatch {
                    written_count,
                    expected_count: expected.row_count,
                });
            }
        }
        if actual != expected {
            return Err(LayoutError::RowValueMismatch {
                row_count: actual.row_count,
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int32Array, ListArray};
    use arrow::datatypes::Int32Type;

    use super::*;

    type Row = (Option<i32>, Option<Vec<Option<i32>>>);

    fn compute_digest(rows: &[Row]) -> RowDigest {
        let (numbers, lists): (Vec<_>, Vec<_>) = rows.iter().cloned().unzip();
        let columns: [ArrayRef; 2] = [
            Arc::new(Int32Array::from(numbers)),
            Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
        ];
        RowDigest::from_columns(&columns).unwrap()
    }

    #[test]
    fn digest_depends_on_every_value_and_not_on_row_order() {
        let (first, second) = ((Some(0), Some(vec![])), (None, Some(vec![Some(1), None])));
        let expected = compute_digest(&[first.clone(), second.clone()]);
        let mut reordered = compute_digest(std::slice::from_ref(&second));
        reordered += compute_digest(std::slice::from_ref(&first));
        assert_eq!(reordered, expected);
        for changed in [
            [(None, first.1.clone()), second.clone()],
            [(first.0, None), second.clone()],
            [first.clone(), (None, Some(vec![None, Some(1)]))],
            [(second.0, first.1.clone()), (first.0, second.1.clone())],
            [first.clone(), first.clone()],
        ] {
            assert_ne!(compute_digest(&changed), expected, "{changed:?}");
        }
    }
}
