//! Layout options of the clustered writer.

use std::collections::BTreeMap;

use arrow::datatypes::Schema;
use lakeseek_types::KeyNames;
use parquet::basic::{Compression, Encoding, Type as PhysicalType, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::WriteError;
use super::encoder::LeafFormat;
use super::summary::get_field_id;

const DEFAULT_ZSTD_LEVEL: i32 = 3;
const MAX_BLOOM_FILTER_VALUE_COUNT: usize = 1 << 20;

/// How the values of a column are encoded before compression.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnEncoding {
    Dictionary,
    Plain,
    /// `DELTA_BINARY_PACKED` for integers, `DELTA_BYTE_ARRAY` for strings and binary values.
    Delta,
    /// `DELTA_LENGTH_BYTE_ARRAY`, for strings and binary values.
    DeltaLength,
    /// `BYTE_STREAM_SPLIT`, for fixed-width values.
    ByteStreamSplit,
}

/// Overrides for one top-level column. They apply to all of its leaves.
#[derive(Clone, Copy, Debug, Default)]
pub struct ColumnOptions {
    /// By default, the writer chooses the cheapest encoding of each leaf from samples.
    pub encoding: Option<ColumnEncoding>,
    /// Defaults to [`WriterOptions::compression`].
    pub compression: Option<Compression>,
    /// Whether row groups store bounds and null counts. Defaults to true for the key and order
    /// columns only, because statistics enlarge a footer that has thousands of row groups.
    pub statistics: Option<bool>,
}

/// The bytes that zstd must save on a page to justify the CPU time of decompressing it.
#[derive(Clone, Copy, Debug)]
pub struct DecompressionCharge {
    /// For building the page's entropy tables.
    pub bytes_per_page: f64,
    /// For decoding, as a fraction of the uncompressed size.
    pub size_fraction: f64,
}

impl DecompressionCharge {
    pub(super) fn compute_bytes(self, page_bytes: usize) -> f64 {
        self.bytes_per_page + self.size_fraction * page_bytes as f64
    }
}

/// The layout of a clustered file. Sizes are compressed sizes, estimated from earlier row groups.
#[derive(Clone, Debug)]
pub struct WriterOptions {
    pub key_columns: KeyNames,
    pub order_column: Option<String>,
    /// A row group ends at the key boundary nearest to this size.
    pub row_group_bytes: usize,
    /// Whether files with small keys get smaller row groups, down to a third of `row_group_bytes`.
    /// Such files account for few of a table's bytes but as many of its reads as the others.
    pub scales_with_key_size: bool,
    /// A key larger than this many row groups is split into row groups of `row_group_bytes`, so
    /// that a lookup of a time range reads only a part of it.
    pub key_split_factor: usize,
    /// A row group is at least this many times as large as its part of the footer. At the defaults,
    /// this enlarges row groups from about 20 columns on.
    pub min_footer_multiple: usize,
    /// With zstd, a column stays uncompressed if it saves less than `decompression_charge`.
    pub compression: Compression,
    pub decompression_charge: DecompressionCharge,
    /// Whether the writer may choose `DELTA_BINARY_PACKED` for integers, which makes files smaller
    /// and faster to decode. It is off because Spark's vectorized reader fails on such pages up to
    /// Iceberg 1.9; turn it on if no such reader exists. See `journal/design/reader-compatibility.md`.
    pub allows_delta_encoding: bool,
    /// The false positive probability of each leaf column that has Bloom filters, by field id.
    pub bloom_filters: BTreeMap<i32, f64>,
    /// Overrides by top-level column name.
    pub columns: BTreeMap<String, ColumnOptions>,
}

impl WriterOptions {
    /// The recommended layout: row groups of 8 to 24 KiB, with keys above four of them split, and zstd
    /// where it saves enough. `journal/design/table-layout.md` has the measurements.
    pub fn new(key_columns: impl Into<KeyNames>, order_column: Option<&str>) -> Self {
        Self {
            key_columns: key_columns.into(),
            order_column: order_column.map(str::to_owned),
            row_group_bytes: 24 * 1024,
            scales_with_key_size: true,
            key_split_factor: 4,
            min_footer_multiple: 8,
            compression: Compression::ZSTD(
                ZstdLevel::try_new(DEFAULT_ZSTD_LEVEL).unwrap_or_default(),
            ),
            decompression_charge: DecompressionCharge {
                bytes_per_page: 288.0,
                size_fraction: 0.06,
            },
            allows_delta_encoding: false,
            bloom_filters: BTreeMap::new(),
            columns: BTreeMap::new(),
        }
    }

    #[must_use]
    pub fn with_encoding(mut self, column: &str, encoding: ColumnEncoding) -> Self {
        self.columns.entry(column.to_owned()).or_default().encoding = Some(encoding);
        self
    }

    /// Returns the key columns and the order column.
    pub fn list_sort_columns(&self) -> impl Iterator<Item = &str> {
        self.key_columns
            .iter()
            .chain(&self.order_column)
            .map(String::as_str)
    }

    pub(super) fn check_column_names(&self, schema: &Schema) -> Result<(), WriteError> {
        for name in self.columns.keys().chain(&self.order_column) {
            schema.index_of(name)?;
        }
        Ok(())
    }

    /// Returns the formats to choose from, at least one. Delta-encoded strings and byte stream split
    /// are used only on request, because Iceberg's vectorized Spark reader rejected them until 2026.
    pub(super) fn list_formats(&self, leaf: &ColumnDescriptor) -> Vec<LeafFormat> {
        use ColumnEncoding::{Delta, Dictionary, Plain};
        use PhysicalType::{INT32, INT64};
        let overrides = self.get_overrides(leaf);
        let encodings: &[_] = match (overrides.encoding, leaf.physical_type()) {
            (Some(encoding), _) => &[encoding],
            (None, INT32 | INT64) if self.allows_delta_encoding => &[Dictionary, Plain, Delta],
            (None, _) => &[Dictionary, Plain],
        };
        let compression = overrides.compression.unwrap_or(self.compression);
        encodings
            .iter()
            .map(|&encoding| LeafFormat {
                encoding,
                compression,
            })
            .collect()
    }

    pub(super) fn may_skip_compression(&self, leaf: &ColumnDescriptor) -> bool {
        matches!(self.compression, Compression::ZSTD(_))
            && self.get_overrides(leaf).compression.is_none()
    }

    pub(super) fn stores_statistics(&self, leaf: &ColumnDescriptor) -> bool {
        let is_sorted = self
            .list_sort_columns()
            .any(|name| name == leaf.path().string());
        // Parquet's bounds exclude NaN, so engines that rank it highest would skip its rows.
        let is_float = matches!(
            leaf.physical_type(),
            PhysicalType::FLOAT | PhysicalType::DOUBLE
        );
        !is_float && self.get_overrides(leaf).statistics.unwrap_or(is_sorted)
    }

    fn get_overrides(&self, leaf: &ColumnDescriptor) -> ColumnOptions {
        self.columns
            .get(get_root_name(leaf))
            .copied()
            .unwrap_or_default()
    }

    /// The properties of the `parquet` crate's column writers. They leave zstd columns
    /// uncompressed, for [`super::encoder`] to compress.
    pub(super) fn build_properties(
        &self,
        schema: &SchemaDescriptor,
        formats: &[LeafFormat],
    ) -> Result<WriterProperties, WriteError> {
        let mut builder = WriterProperties::builder()
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_statistics_truncate_length(None)
            .set_offset_index_disabled(true);
        for (leaf, format) in schema.columns().iter().zip(formats) {
            let path = leaf.path();
            if let Some(&probability) =
                get_field_id(leaf).and_then(|id| self.bloom_filters.get(&id))
            {
                // A distinct value takes at least a byte. The filter then shrinks to fit its values.
                let max_value_count = self.row_group_bytes.clamp(1, MAX_BLOOM_FILTER_VALUE_COUNT);
                builder = builder
                    .set_column_bloom_filter_fpp(path.clone(), probability)
                    .set_column_bloom_filter_ndv(path.clone(), max_value_count as u64);
            }
            let LeafFormat {
                encoding,
                compression,
            } = *format;
            if !matches!(compression, Compression::ZSTD(_)) {
                builder = builder.set_column_compression(path.clone(), compression);
            }
            if encoding != ColumnEncoding::Dictionary {
                builder = builder
                    .set_column_dictionary_enabled(path.clone(), false)
                    .set_column_encoding(path.clone(), resolve_encoding(encoding, leaf)?);
            }
        }
        Ok(builder.build())
    }
}

fn get_root_name(leaf: &ColumnDescriptor) -> &str {
    leaf.path().parts().first().map_or("", String::as_str)
}

fn resolve_encoding(
    encoding: ColumnEncoding,
    leaf: &ColumnDescriptor,
) -> Result<Encoding, WriteError> {
    use PhysicalType::{BYTE_ARRAY, DOUBLE, FIXED_LEN_BYTE_ARRAY, FLOAT, INT32, INT64};
    match (encoding, leaf.physical_type()) {
        (ColumnEncoding::Plain, _) => Ok(Encoding::PLAIN),
        (ColumnEncoding::Delta, INT32 | INT64) => Ok(Encoding::DELTA_BINARY_PACKED),
        (ColumnEncoding::Delta, BYTE_ARRAY | FIXED_LEN_BYTE_ARRAY) => {
            Ok(Encoding::DELTA_BYTE_ARRAY)
        }
        (ColumnEncoding::DeltaLength, BYTE_ARRAY) => Ok(Encoding::DELTA_LENGTH_BYTE_ARRAY),
        (
            ColumnEncoding::ByteStreamSplit,
            INT32 | INT64 | FLOAT | DOUBLE | FIXED_LEN_BYTE_ARRAY,
        ) => Ok(Encoding::BYTE_STREAM_SPLIT),
        (_, physical_type) => Err(WriteError::UnsupportedEncoding {
            column: leaf.path().string(),
            encoding,
            physical_type,
        }),
    }
}
