//! The sort order and the table properties with which other engines write and preserve a layout.

use std::collections::{BTreeMap, HashMap};

use lakeseek_source::{FieldType, TableState};
use serde::Serialize;

use crate::Layout;
use crate::clustering::{
    CODEC_PROPERTY, DEFAULT_FILE_BYTES, SHARED_ROW_GROUP_PROPERTY, TARGET_FILE_SIZE_PROPERTY,
};
use crate::writer::{MAX_PAGED_DICTIONARY_BYTES, TARGET_FOOTER_BYTES, count_pages};

pub(crate) const DISTRIBUTION_PROPERTY: &str = "write.distribution-mode";
pub(crate) const ROW_GROUP_BYTES_PROPERTY: &str = "write.parquet.row-group-size-bytes";
const OPEN_FILE_COST_PROPERTY: &str = "read.split.open-file-cost";
/// With it, Iceberg's Java writer ends a row group before the configured row count.
const TRACK_UNCOMPRESSED_PROPERTY: &str = "write.parquet.row-group-size-track-uncompressed";
const ROW_COUNT_PROPERTY: &str = "write.parquet.row-group-limit";
const PAGE_PROPERTIES: [&str; 2] = [
    "write.parquet.page-row-limit",
    "write.parquet.dict-size-bytes",
];
const ICEBERG_ROW_GROUP_BYTES: usize = 128 << 20;

/// A row group as Spark or PyIceberg would write it for one table.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RowGroupShape {
    pub row_count: usize,
    pub size_bytes: usize,
    /// Its part of the file's footer.
    pub footer_bytes: usize,
}

impl RowGroupShape {
    /// Returns the rows of a page, or `None` if each column has one page.
    pub(crate) fn compute_page_rows(self) -> Option<usize> {
        let page_count = count_pages(self.size_bytes);
        (page_count > 1).then(|| self.row_count.div_ceil(page_count))
    }
}

#[derive(Clone, Debug)]
pub struct TableConfiguration {
    pub layout: Layout,
    pub row_group: RowGroupShape,
    /// False if the table has no rows, so that `row_group` assumes a width for each column.
    pub is_measured: bool,
}

impl TableConfiguration {
    /// Returns a power of two, with which a footer stays within the size that engines accept.
    pub(crate) fn compute_file_bytes(&self) -> u64 {
        // The margin is for writers that store more statistics than the trial did.
        let group_count = TARGET_FOOTER_BYTES / 2 / self.row_group.footer_bytes.max(1);
        let max_bytes = (group_count.max(1) * self.row_group.size_bytes) as u64;
        1 << max_bytes.clamp(1, DEFAULT_FILE_BYTES).ilog2()
    }

    fn list_properties(&self) -> BTreeMap<&'static str, String> {
        let RowGroupShape {
            row_count,
            size_bytes,
            ..
        } = self.row_group;
        // Iceberg's Java writer ends pages and row groups only at a check, where it counts an open
        // page's size before compression. So there is a check at the end of each page.
        let check_rows = self.row_group.compute_page_rows().unwrap_or(row_count);
        let margin_bytes = match count_pages(size_bytes) {
            1 => size_bytes / 5,
            page_count => size_bytes * 3 / (5 * page_count),
        };
        let mut numbers = vec![
            // The check after `row_count` rows must be the first that exceeds it, although the size
            // omits dictionaries. Trino follows only this one.
            (ROW_GROUP_BYTES_PROPERTY, size_bytes - margin_bytes),
            ("write.parquet.row-group-check-min-record-count", check_rows),
            ("write.parquet.row-group-check-max-record-count", check_rows),
            // PyIceberg follows only this one.
            (ROW_COUNT_PROPERTY, row_count),
            // Delete files would otherwise inherit the small row groups.
            (
                "write.delete.parquet.row-group-size-bytes",
                ICEBERG_ROW_GROUP_BYTES,
            ),
            (
                TARGET_FILE_SIZE_PROPERTY,
                self.compute_file_bytes() as usize,
            ),
            // Spark otherwise counts 4 MiB for each row group, and plans a task for every few.
            (OPEN_FILE_COST_PROPERTY, 0),
        ];
        if let Some(page_rows) = self.row_group.compute_page_rows() {
            numbers.extend(
                PAGE_PROPERTIES
                    .into_iter()
                    .zip([page_rows, MAX_PAGED_DICTIONARY_BYTES]),
            );
        }
        if self.layout == Layout::Shared {
            numbers.push((SHARED_ROW_GROUP_PROPERTY, size_bytes));
        }
        let numbers = numbers
            .into_iter()
            .map(|(name, value)| (name, value.to_string()));
        numbers
            .chain([(CODEC_PROPERTY, "zstd".to_owned())])
            .collect()
    }

    /// Returns the properties to set and to remove in a table that has `current`. The owner's codec
    /// stays, as do a smaller file size and a row count that still fits.
    pub(crate) fn plan_properties(&self, current: &HashMap<String, String>) -> PropertyChanges {
        /// A configured row count stays while the measured one is within this share of it.
        const ROW_COUNT_TOLERANCE: f64 = 0.15;
        let get_number = |name: &str| current.get(name)?.parse::<usize>().ok();
        let (mut configuration, measured_count) = (self.clone(), self.row_group.row_count);
        let is_close = |&count: &usize| {
            count.abs_diff(measured_count) as f64 <= ROW_COUNT_TOLERANCE * count as f64
        };
        configuration.row_group.row_count = get_number(ROW_COUNT_PROPERTY)
            .filter(is_close)
            .unwrap_or(measured_count);
        let mut updates = configuration.list_properties();
        let mut removals = Vec::from(PAGE_PROPERTIES);
        removals.extend([SHARED_ROW_GROUP_PROPERTY, TRACK_UNCOMPRESSED_PROPERTY]);
        // Spark needs `range`, or it splits a large partition among tasks without regard to the key.
        // That is its default for a sorted table, whereas Flink's is `none`.
        match current.get(DISTRIBUTION_PROPERTY) {
            Some(mode) if mode.eq_ignore_ascii_case("none") => removals.push(DISTRIBUTION_PROPERTY),
            Some(mode) if mode.eq_ignore_ascii_case("hash") => {
                updates.insert(DISTRIBUTION_PROPERTY, "range".to_owned());
            }
            _ => {}
        }
        removals.retain(|name| current.contains_key(*name) && !updates.contains_key(name));
        let max_file_bytes = configuration.compute_file_bytes();
        updates.retain(|&name, value| match name {
            CODEC_PROPERTY => !current.contains_key(name),
            TARGET_FILE_SIZE_PROPERTY => {
                get_number(name).is_none_or(|size| size as u64 > max_file_bytes)
            }
            _ => current.get(name) != Some(value),
        });
        PropertyChanges { updates, removals }
    }
}

pub(crate) struct PropertyChanges {
    pub updates: BTreeMap<&'static str, String>,
    pub removals: Vec<&'static str>,
}

/// Says how a change of the property `name` affects other engines.
pub(crate) fn describe_property_effect(name: &str) -> &'static str {
    match name {
        ROW_GROUP_BYTES_PROPERTY => {
            "Spark and Flink end a row group at the first check above it. Trino 482 and later \
             ignores the checks, so it writes row groups of this size or less, also in position \
             delete files."
        }
        ROW_COUNT_PROPERTY => "PyIceberg writes row groups of this many rows.",
        TRACK_UNCOMPRESSED_PROPERTY => "It would make row groups several times smaller.",
        DISTRIBUTION_PROPERTY => {
            "Spark shuffles by range. Flink follows the property from its next start: with range, \
             it gains a shuffle operator, so a savepoint without operator ids may not restore, and \
             up to Iceberg 1.6 it stops shuffling and writes more files."
        }
        OPEN_FILE_COST_PROPERTY => {
            "Spark no longer plans a task for every 32 row groups, but can put any number of tiny \
             files in one. It still charges each row group for its file's deletes: 10 MiB of them \
             make about 100 tasks of a file that Spark wrote, until `lakeseek optimize` rewrites it."
        }
        TARGET_FILE_SIZE_PROPERTY => {
            "Writers end files at this size, which bounds their footers. Compaction will split \
             much larger ones."
        }
        CODEC_PROPERTY => "Spark and Flink otherwise write gzip, which lookups decode more slowly.",
        SHARED_ROW_GROUP_PROPERTY => "Only lakeseek reads it.",
        _ if PAGE_PROPERTIES.contains(&name) => {
            "Spark, Flink and PyIceberg follow it. Small pages and dictionaries compress a few percent less, \
             and about halve the time in which a lookup decodes a row group."
        }
        _ if name.starts_with("write.delete.") => {
            "Spark's and Flink's delete files stay as before."
        }
        _ => "Spark and Flink check the size of pages and row groups after this many rows.",
    }
}

/// A field of the default partition spec that divides time into days or hours.
#[derive(Clone, Debug, Serialize)]
pub struct ShortPartitions {
    /// "day", "hour" or "identity".
    pub transform: String,
    pub source_column: String,
    /// "day" or "hour".
    pub unit: &'static str,
    pub count_per_month: u32,
}

impl ShortPartitions {
    pub(crate) fn find(table: &TableState) -> Option<Self> {
        let fields = table.partition_specs.get(&table.default_spec_id)?;
        let candidates = fields.iter().filter_map(|field| {
            let source = table.schema.find_by_id(field.source_id?)?;
            let (unit, count_per_month) = match (field.transform.as_str(), &source.field_type) {
                ("day", _) | ("identity", FieldType::Date) => ("day", 30),
                ("hour", _) => ("hour", 720),
                _ => return None,
            };
            Some(Self {
                transform: field.transform.clone(),
                source_column: source.name.clone(),
                unit,
                count_per_month,
            })
        });
        candidates.max_by_key(|partitions| partitions.count_per_month)
    }

    /// Says what partitions of a month would gain and cost.
    pub fn compare_with_months(&self) -> String {
        let Self {
            unit,
            count_per_month,
            ..
        } = self;
        let read_count = 92 * count_per_month / 30;
        format!(
            "The table is partitioned by {unit}, so a lookup reads a file for each {unit} in which \
             its key has rows: up to {read_count} for 92 days. With months, it reads at most 4. A \
             query on one {unit} would then read up to {count_per_month} times as much, and a \
             dynamic overwrite of one {unit} would delete the rest of its month."
        )
    }
}
