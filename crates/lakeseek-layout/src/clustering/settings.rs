//! How a table's write properties and sort order apply to new data files. The metrics modes apply
//! in the commit.

use std::collections::{BTreeMap, HashMap};

use iceberg::spec::{NullOrder, SortDirection, SortOrderRef, TableMetadata, Transform};
use iceberg::writer::file_writer::location_generator::{
    DefaultLocationGenerator, LocationGenerator, ObjectStorageLocationGenerator,
};
use parquet::basic::{BrotliLevel, GzipLevel, ZstdLevel};

use super::{ClusteringOptions, Layout, SHARED_ROW_GROUP_BYTES, SHARED_ROW_GROUP_PROPERTY};
use crate::error::Result;
use crate::writer::{Compression, FileSummary};

pub(crate) const TARGET_FILE_SIZE_PROPERTY: &str = "write.target-file-size-bytes";
pub(crate) const CODEC_PROPERTY: &str = "write.parquet.compression-codec";
const LEVEL_PROPERTY: &str = "write.parquet.compression-level";
const BLOOM_FILTER_PREFIX: &str = "write.parquet.bloom-filter-enabled.column.";
const BLOOM_FILTER_PROBABILITY_PREFIX: &str = "write.parquet.bloom-filter-fpp.column.";
const STATISTICS_PREFIX: &str = "write.parquet.stats-enabled.column.";
const DEFAULT_BLOOM_FILTER_PROBABILITY: f64 = 0.01;
const DEFAULT_ZSTD_LEVEL: i32 = 3;

const LAYOUT_PROPERTY_PREFIXES: [&str; 3] = [
    "write.parquet.row-group-",
    "write.parquet.page-",
    "write.parquet.dict-size-bytes",
];

/// The prefixes of the properties that cannot apply, with the reason.
const IGNORED_PROPERTIES: [(&str, &str); 8] = [
    (
        LAYOUT_PROPERTY_PREFIXES[0],
        "the layout sets the row group size",
    ),
    (LAYOUT_PROPERTY_PREFIXES[1], "the layout sets the pages"),
    (
        LAYOUT_PROPERTY_PREFIXES[2],
        "each row group has its own small dictionaries",
    ),
    (
        "write.parquet.bloom-filter-max-bytes",
        "each Bloom filter is sized for its row group",
    ),
    (
        "write.parquet.bloom-filter-ndv.",
        "each Bloom filter is sized for its row group",
    ),
    ("write.location-provider.impl", "it names a Java class"),
    ("write.py-location-provider.impl", "it names a Python class"),
    (
        "write.wap.enabled",
        "commits go directly to the index's branch",
    ),
];

enum Locations {
    Plain(DefaultLocationGenerator),
    Hashed {
        generator: ObjectStorageLocationGenerator,
        has_partition_directories: bool,
    },
}

pub(super) struct TableSettings {
    locations: Locations,
    compression: Option<Compression>,
    target_file_bytes: Option<u64>,
    shared_row_group_bytes: Option<usize>,
    /// The false positive probability by field id.
    bloom_filters: BTreeMap<i32, f64>,
    /// Whether row groups have statistics, by top-level column name.
    statistics: BTreeMap<String, bool>,
    sort_order: SortOrderRef,
    /// The reason for which a property does not apply, by property name.
    ignored_properties: BTreeMap<String, &'static str>,
}

fn is_true(value: &str) -> bool {
    value.eq_ignore_ascii_case("true")
}

impl TableSettings {
    pub fn new(metadata: &TableMetadata) -> Result<Self> {
        let properties = metadata.properties();
        let get_flag = |name: &str| properties.get(name).map(|value| is_true(value));
        let locations = match get_flag("write.object-storage.enabled") {
            Some(true) => Locations::Hashed {
                generator: ObjectStorageLocationGenerator::new(metadata)?,
                has_partition_directories: get_flag("write.object-storage.partitioned-paths")
                    .unwrap_or(true),
            },
            _ => Locations::Plain(DefaultLocationGenerator::new(metadata)?),
        };
        let mut settings = Self {
            locations,
            compression: None,
            target_file_bytes: None,
            shared_row_group_bytes: None,
            bloom_filters: BTreeMap::new(),
            statistics: BTreeMap::new(),
            sort_order: metadata.default_sort_order().clone(),
            ignored_properties: BTreeMap::new(),
        };
        for (name, value) in properties {
            if let Err(reason) = settings.apply_property(metadata, name, value) {
                settings.ignored_properties.insert(name.clone(), reason);
            }
        }
        Ok(settings)
    }

    /// Returns the reason as an error if the property concerns new files and cannot apply.
    fn apply_property(
        &mut self,
        metadata: &TableMetadata,
        name: &str,
        value: &str,
    ) -> Result<(), &'static str> {
        let (properties, schema) = (metadata.properties(), metadata.current_schema());
        if let Some(column) = name
            .strip_prefix(BLOOM_FILTER_PREFIX)
            .filter(|_| is_true(value))
        {
            let field = schema
                .field_by_name(column)
                .filter(|field| field.field_type.is_primitive())
                .ok_or("the table has no such primitive column")?;
            let probability = properties.get(&format!("{BLOOM_FILTER_PROBABILITY_PREFIX}{column}"));
            let probability = probability
                .map_or(Some(DEFAULT_BLOOM_FILTER_PROBABILITY), |text| {
                    text.parse().ok()
                })
                .filter(|&probability| 0.0 < probability && probability < 1.0)
                .ok_or("its false positive probability is not between 0 and 1")?;
            self.bloom_filters.insert(field.id, probability);
        } else if let Some(column) = name.strip_prefix(STATISTICS_PREFIX) {
            schema
                .as_struct()
                .field_by_name(column)
                .ok_or("the table has no such top-level column")?;
            self.statistics.insert(column.to_owned(), is_true(value));
        }
        match name {
            CODEC_PROPERTY | LEVEL_PROPERTY => {
                self.compression = Some(parse_compression(properties)?)
            }
            TARGET_FILE_SIZE_PROPERTY => {
                let size_bytes = value.parse().ok().filter(|&size_bytes| size_bytes > 0);
                self.target_file_bytes = Some(size_bytes.ok_or("it is not a positive number")?);
            }
            SHARED_ROW_GROUP_PROPERTY => {
                let size_bytes = value
                    .parse()
                    .ok()
                    .filter(|&size_bytes| size_bytes >= 1 << 10);
                self.shared_row_group_bytes = Some(size_bytes.ok_or("it is not at least 1024")?);
            }
            // They tell other engines to write the layout that the property above describes.
            _ if properties.contains_key(SHARED_ROW_GROUP_PROPERTY)
                && LAYOUT_PROPERTY_PREFIXES
                    .iter()
                    .any(|prefix| name.starts_with(prefix)) =>
            {
                return Ok(());
            }
            "write.format.default" | "write.delete.format.default"
                if !value.eq_ignore_ascii_case("parquet") =>
            {
                return Err("new files are Parquet");
            }
            "write.delete.parquet.compression-codec" if !value.eq_ignore_ascii_case("zstd") => {
                return Err("delete files use zstd");
            }
            "write.avro.compression-codec" | "write.manifest.compression-codec"
                if !value.eq_ignore_ascii_case("uncompressed") =>
            {
                return Err("new manifests are not compressed");
            }
            _ => {}
        }
        let mut ignored = IGNORED_PROPERTIES.into_iter();
        match ignored.find(|(prefix, _)| name.starts_with(prefix)) {
            Some((_, reason)) if !value.eq_ignore_ascii_case("false") => Err(reason),
            _ => Ok(()),
        }
    }

    /// `partition_directory` is empty or ends with a slash.
    pub fn generate_location(&self, partition_directory: &str, file_name: &str) -> String {
        let path = format!("{partition_directory}{file_name}");
        match &self.locations {
            Locations::Plain(generator) => generator.generate_location(None, &path),
            Locations::Hashed {
                generator,
                has_partition_directories: true,
            } => generator.generate_location(None, &path),
            Locations::Hashed { generator, .. } => generator.generate_location(None, file_name),
        }
    }

    /// Returns whether sorting by the columns `sorted_ids` gives the table's order, apart from nulls.
    fn is_sorted_by(&self, sorted_ids: &[i32]) -> bool {
        let fields = &self.sort_order.fields;
        fields.len() <= sorted_ids.len()
            && fields.iter().zip(sorted_ids).all(|(field, &field_id)| {
                (field.source_id, field.transform, field.direction)
                    == (field_id, Transform::Identity, SortDirection::Ascending)
            })
    }

    /// Returns the id of the table's sort order, if a file that is sorted by `sorted_ids`, with
    /// nulls first, has that order.
    pub fn find_sort_order_id(&self, sorted_ids: &[i32], summary: &FileSummary) -> Option<i32> {
        let has_no_null = |field_id| {
            summary
                .columns
                .iter()
                .any(|column| column.field_id == field_id && column.null_count == 0)
        };
        let fields = &self.sort_order.fields;
        let is_sorted = !fields.is_empty()
            && self.is_sorted_by(sorted_ids)
            && fields
                .iter()
                .all(|field| field.null_order == NullOrder::First || has_no_null(field.source_id));
        is_sorted.then_some(self.sort_order.order_id as i32)
    }
}

fn parse_compression(properties: &HashMap<String, String>) -> Result<Compression, &'static str> {
    const INVALID_LEVEL: &str = "the level is invalid for the codec, so new files use zstd level 3";
    let level = properties
        .get(LEVEL_PROPERTY)
        .map(|text| text.trim().parse::<i32>().map_err(|_| INVALID_LEVEL))
        .transpose()?;
    let codec = properties
        .get(CODEC_PROPERTY)
        .map(|codec| codec.to_ascii_lowercase());
    match codec.as_deref().unwrap_or("zstd") {
        "zstd" => ZstdLevel::try_new(level.unwrap_or(DEFAULT_ZSTD_LEVEL)).map(Compression::ZSTD),
        "gzip" => level
            .map_or(Ok(GzipLevel::default()), |level| {
                GzipLevel::try_new(level as u32)
            })
            .map(Compression::GZIP),
        "brotli" => level
            .map_or(Ok(BrotliLevel::default()), |level| {
                BrotliLevel::try_new(level as u32)
            })
            .map(Compression::BROTLI),
        "snappy" => Ok(Compression::SNAPPY),
        "lz4_raw" => Ok(Compression::LZ4_RAW),
        "uncompressed" | "none" => Ok(Compression::UNCOMPRESSED),
        "lz4" => return Err("engines disagree on the format of lz4, so new files use zstd"),
        _ => return Err("the codec is not supported, so new files use zstd"),
    }
    .map_err(|_| INVALID_LEVEL)
}

impl ClusteringOptions {
    /// Returns the layout of the files that these options write to the table of `metadata`.
    pub fn choose_layout(&self, metadata: &TableMetadata) -> Layout {
        self.layout
            .unwrap_or_else(|| Layout::choose_default(metadata, &self.writer.key_columns))
    }

    /// Returns these options with the table's settings. Explicit sizes and column overrides win.
    pub(crate) fn apply_table_settings(&self, metadata: &TableMetadata) -> Result<Self> {
        let (settings, mut options) = (TableSettings::new(metadata)?, self.clone());
        options.layout = Some(self.choose_layout(metadata));
        options.target_file_bytes = self.target_file_bytes.or(settings.target_file_bytes);
        let writer = &mut options.writer;
        if options.layout == Some(Layout::Shared) {
            options.row_group_bytes = self.row_group_bytes.or(settings.shared_row_group_bytes);
            writer.row_group_bytes = SHARED_ROW_GROUP_BYTES;
            writer.scales_with_key_size = false;
            writer.key_split_factor = 1;
        }
        writer.row_group_bytes = options.row_group_bytes.unwrap_or(writer.row_group_bytes);
        writer.compression = settings.compression.unwrap_or(writer.compression);
        writer.bloom_filters.extend(&settings.bloom_filters);
        for (column, &is_enabled) in &settings.statistics {
            let overrides = writer.columns.entry(column.clone()).or_default();
            overrides.statistics.get_or_insert(is_enabled);
        }
        Ok(options)
    }

    /// Returns a sentence for each setting of the table that files written with these options do
    /// not follow.
    pub fn list_ignored_settings(&self, metadata: &TableMetadata) -> Result<Vec<String>> {
        let settings = TableSettings::new(metadata)?;
        let describe_property = |(name, reason): (&String, &&str)| {
            let value = &metadata.properties()[name];
            format!("The table property {name}={value} is not applied: {reason}.")
        };
        let mut sentences =
            Vec::from_iter(settings.ignored_properties.iter().map(describe_property));
        let names = Vec::from_iter(self.writer.list_sort_columns());
        let find_id = |name: &&str| super::layout::find_field_id(metadata, name);
        if !settings.is_sorted_by(&Vec::from_iter(names.iter().map_while(find_id))) {
            sentences.push(format!(
                "The table's sort order is not applied: new files are sorted by {}.",
                names.join(", ")
            ));
        }
        Ok(sentences)
    }
}
