//! The identity of a virtual file, its path, and what a manifest states about it.

use std::ops::Range;

use lakeseek_layout::writer::{ColumnSummary, FileSummary};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::model::{Column, Partitioning, SLOT_COUNT, TimeRange, VirtualListener, VirtualTable};
use crate::table::format_file_path;

/// Files of one shape have the same size, and differ only in their patched values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileShape {
    /// The archived rows of one of [`VirtualTable::archive_parts`], for
    /// [`VirtualTable::cohorts_per_file`] cohorts.
    Archive { part: usize },
    /// The rows of `hours` for all cohorts of a bucket. The first `erased_count` cohorts lack the
    /// erasable slot.
    Recent {
        hours: Range<u32>,
        erased_count: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VirtualFile {
    pub bucket: u32,
    pub first_cohort: u32,
    pub shape: FileShape,
    /// The object's modification time.
    pub written_unix_ms: u64,
}

impl VirtualFile {
    /// `number` is an item of [`VirtualTable::iter_archive_numbers`].
    pub fn from_archive_number(table: &VirtualTable, number: u64, written_unix_ms: u64) -> Self {
        let (bucket, first_cohort, part) = table.locate_archive_file(number);
        Self {
            bucket,
            first_cohort,
            shape: FileShape::Archive { part },
            written_unix_ms,
        }
    }

    /// Returns the file's Iceberg partition value.
    pub fn get_partition(&self, table: &VirtualTable) -> i32 {
        (table.partitioning).get_partition(self.bucket, self.get_period(table).start)
    }

    pub fn get_period(&self, table: &VirtualTable) -> TimeRange {
        match &self.shape {
            FileShape::Archive { part } => table.archive_parts[*part].period,
            FileShape::Recent { hours, .. } => table.get_recent_period(hours),
        }
    }

    /// Returns `BUCKET/KEY`. The name has 128 random bits, as the names of real writers do. They
    /// are a hash of the other parts and of `table`, so no other name is a file.
    pub fn format_path(&self, table: &VirtualTable) -> String {
        let contents = match &self.shape {
            FileShape::Archive { part } => format!("{}-{part}", self.first_cohort),
            FileShape::Recent {
                hours,
                erased_count,
            } => {
                format!("{}-{}-{erased_count}", hours.start, hours.end)
            }
        };
        let description = format!("{}-{contents}", self.written_unix_ms);
        let hash = hash_description(table, self.bucket, &description);
        let stem = match table.partitioning {
            Partitioning::Bucket => format!("{hash:032x}-{description}"),
            _ => format!("{hash:032x}-{}-{description}", self.bucket),
        };
        format_file_path(table.partitioning, self.get_partition(table), &stem)
    }

    pub fn format_url(&self, table: &VirtualTable) -> String {
        format!("s3://{}", self.format_path(table))
    }

    /// The inverse of [`Self::format_path`].
    pub fn parse_path(table: &VirtualTable, path: &str) -> Option<Self> {
        Self::parse_fields(table, path).filter(|file| file.format_path(table) == path)
    }

    /// Like [`Self::parse_path`], but checks neither the directory nor the hash.
    pub(super) fn parse_fields(table: &VirtualTable, path: &str) -> Option<Self> {
        let (directory, name) = path.strip_suffix(".parquet")?.rsplit_once('/')?;
        let mut fields = name.split('-').skip(1);
        let bucket = match table.partitioning {
            Partitioning::Bucket => directory.rsplit_once('=')?.1,
            _ => fields.next()?,
        };
        let bucket = bucket.parse().ok()?;
        let written_unix_ms = fields.next()?.parse().ok()?;
        let numbers: Vec<u32> = fields
            .map(|field| field.parse().ok())
            .collect::<Option<_>>()?;
        let (first_cohort, shape) = match numbers[..] {
            [cohort, part] if (part as usize) < table.archive_parts.len() => (
                cohort,
                FileShape::Archive {
                    part: part as usize,
                },
            ),
            [start, end, erased_count] => (
                0,
                FileShape::Recent {
                    hours: start..end,
                    erased_count,
                },
            ),
            _ => return None,
        };
        Some(Self {
            bucket,
            first_cohort,
            shape,
            written_unix_ms,
        })
    }

    /// `cohort_offset` is relative to `first_cohort`.
    pub fn get_listener(&self, cohort_offset: u32, slot: usize) -> VirtualListener {
        VirtualListener {
            bucket: self.bucket,
            cohort: self.first_cohort + cohort_offset,
            slot,
        }
    }

    /// Returns the positions of the rows of `listener`, which must be one of the file's listeners.
    pub fn locate_rows(&self, table: &VirtualTable, listener: VirtualListener) -> Range<u64> {
        let count_rows_before = |slot| self.count_rows_before(table, listener.cohort, slot);
        count_rows_before(listener.slot)..count_rows_before(listener.slot + 1)
    }

    fn count_rows_before(&self, table: &VirtualTable, cohort: u32, end_slot: usize) -> u64 {
        let (hours, erased_count) = match &self.shape {
            FileShape::Archive { part } => {
                let part = &table.archive_parts[*part];
                return part.count_rows_before(cohort - self.first_cohort, end_slot);
            }
            FileShape::Recent {
                hours,
                erased_count,
            } => (hours, *erased_count),
        };
        let count_slot_rows = |slot| {
            let cohort_count = cohort + u32::from(slot < end_slot);
            let omitted_count = if slot == table.erasable_slot {
                erased_count
            } else {
                0
            };
            table.count_recent_rows(slot, hours)
                * u64::from(cohort_count.saturating_sub(omitted_count))
        };
        (0..SLOT_COUNT).map(count_slot_rows).sum()
    }

    /// Returns the row count, and bounds of the key and the order column.
    pub fn summarize_rows(&self, table: &VirtualTable, size_bytes: u64) -> FileSummary {
        let (cohort_count, slots) = match &self.shape {
            FileShape::Archive { part } => (
                table.cohorts_per_file,
                table.archive_parts[*part].slots.clone(),
            ),
            FileShape::Recent { .. } => (table.cohorts_per_bucket, 0..SLOT_COUNT),
        };
        let period = self.get_period(table);
        let first = self.get_listener(0, slots.start);
        let last = self.get_listener(cohort_count - 1, slots.end - 1);
        let summarize_column = |column: Column, [lower, upper]: [i64; 2]| ColumnSummary {
            field_id: column.get_field_id(),
            null_count: 0,
            bounds: Some((lower.to_le_bytes().into(), upper.to_le_bytes().into())),
        };
        FileSummary {
            record_count: self.count_rows_before(table, last.cohort, slots.end),
            size_bytes,
            columns: vec![
                summarize_column(
                    Column::ListenerId,
                    [first, last].map(|listener| table.get_listener_id(listener)),
                ),
                summarize_column(Column::PlayedAt, [period.start, period.end - 1]),
            ],
            ..FileSummary::default()
        }
    }
}

fn hash_description(table: &VirtualTable, bucket: u32, description: &str) -> u128 {
    let parameters = [
        table.seed,
        table.bucket_count.into(),
        table.cohorts_per_bucket.into(),
        table.get_archive_period().start as u64,
        bucket.into(),
    ];
    let seed = xxh3_64(parameters.map(u64::to_le_bytes).as_flattened());
    xxh3_128_with_seed(description.as_bytes(), seed)
}
