//! File-level statistics, in the form that Iceberg manifests store.

use parquet::basic::ConvertedType;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::statistics::{Statistics, ValueStatistics};

/// What a manifest records about a written file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileSummary {
    pub record_count: u64,
    pub size_bytes: u64,
    pub row_group_count: usize,
    /// The non-repeated columns that have a field id and statistics.
    pub columns: Vec<ColumnSummary>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnSummary {
    pub field_id: i32,
    pub null_count: u64,
    /// Inclusive lower and upper bounds in Iceberg's single-value serialization. Absent for
    /// boolean and floating-point columns, and if every value is null.
    pub bounds: Option<(Vec<u8>, Vec<u8>)>,
}

impl FileSummary {
    /// Summarizes the footer of a Parquet file of `size_bytes`, from any writer.
    pub fn from_metadata(metadata: &ParquetMetaData, size_bytes: u64) -> Self {
        let leaf_count = metadata.file_metadata().schema_descr().num_columns();
        Self {
            record_count: metadata.file_metadata().num_rows() as u64,
            size_bytes,
            row_group_count: metadata.num_row_groups(),
            columns: (0..leaf_count)
                .filter_map(|index| summarize_column(metadata, index))
                .collect(),
        }
    }
}

fn summarize_column(metadata: &ParquetMetaData, leaf_index: usize) -> Option<ColumnSummary> {
    let leaf = metadata.file_metadata().schema_descr().column(leaf_index);
    let info = leaf.self_type().get_basic_info();
    if !info.has_id() || leaf.max_rep_level() > 0 {
        return None;
    }
    let mut null_count = 0;
    let mut chunk_bounds = Vec::new();
    for row_group in metadata.row_groups() {
        let chunk = row_group.column(leaf_index);
        let chunk_null_count = chunk.statistics()?.null_count_opt()?;
        null_count += chunk_null_count;
        if chunk_null_count < row_group.num_rows() as u64 {
            chunk_bounds.push(read_bounds(chunk));
        }
    }
    let bounds = chunk_bounds.into_iter().reduce(|left, right| {
        let (left, right) = (left?, right?);
        Some((left.0.min(right.0), left.1.max(right.1)))
    });
    Some(ColumnSummary {
        field_id: info.id(),
        null_count,
        bounds: bounds
            .flatten()
            .map(|(lower, upper)| (lower.serialize(), upper.serialize())),
    })
}

/// A value that sorts as Iceberg sorts it. All bounds of a column use the same variant.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Bound<'a> {
    Int(i32),
    Long(i64),
    Decimal(i128),
    Binary(&'a [u8]),
}

impl Bound<'_> {
    /// Reinterprets a physical value as an unscaled decimal.
    fn into_decimal(self) -> Self {
        Self::Decimal(match self {
            Self::Int(value) => value.into(),
            Self::Long(value) => value.into(),
            Self::Decimal(value) => value,
            Self::Binary(bytes) => {
                let sign_extension = -i128::from(bytes.first().is_some_and(|&byte| byte >= 0x80));
                bytes.iter().fold(sign_extension, |value, &byte| {
                    (value << 8) | i128::from(byte)
                })
            }
        })
    }

    fn serialize(self) -> Vec<u8> {
        match self {
            Self::Int(value) => value.to_le_bytes().to_vec(),
            Self::Long(value) => value.to_le_bytes().to_vec(),
            Self::Binary(bytes) => bytes.to_vec(),
            Self::Decimal(value) => {
                let redundant_sign_bits = value.leading_zeros().max(value.leading_ones()) - 1;
                value.to_be_bytes()[redundant_sign_bits as usize / 8..].to_vec()
            }
        }
    }
}

fn read_bounds(chunk: &ColumnChunkMetaData) -> Option<(Bound<'_>, Bound<'_>)> {
    fn convert<'a, T>(
        statistics: &'a ValueStatistics<T>,
        to_bound: impl Fn(&'a T) -> Bound<'a>,
    ) -> Option<(Bound<'a>, Bound<'a>)> {
        Some((
            to_bound(statistics.min_opt()?),
            to_bound(statistics.max_opt()?),
        ))
    }

    let (lower, upper) = match chunk.statistics()? {
        Statistics::Int32(statistics) => convert(statistics, |&value| Bound::Int(value)),
        Statistics::Int64(statistics) => convert(statistics, |&value| Bound::Long(value)),
        Statistics::ByteArray(statistics) => {
            convert(statistics, |value| Bound::Binary(value.data()))
        }
        Statistics::FixedLenByteArray(statistics) => {
            convert(statistics, |value| Bound::Binary(value.data()))
        }
        _ => None,
    }?;
    if chunk.column_descr().converted_type() == ConvertedType::DECIMAL {
        return Some((lower.into_decimal(), upper.into_decimal()));
    }
    Some((lower, upper))
}
