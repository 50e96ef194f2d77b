//! Which columns the predicted lookups select, and how a node reads them.

use arrow::temporal_conversions::{NANOSECONDS_IN_DAY, SECONDS_IN_DAY};
use lakeseek_source::TableSchema;
use lakeseek_storage::{ReaderConfig, list_merged_lengths};
use lakeseek_types::{ByteRange, KeySpec, OrderType};

use crate::error::{LayoutError, Result};
use crate::optimize::SortColumns;
use crate::writer::WriterOptions;

#[derive(Clone)]
pub(super) struct LookupModel {
    pub key: KeySpec,
    pub order_field_id: Option<i32>,
    /// The order column's units in a day, if it has dates or timestamps.
    pub units_per_day: Option<i64>,
    /// The order column and the requested ones, without the key.
    pub value_field_ids: Vec<i32>,
    pub reader: ReaderConfig,
    /// The files among which a lookup divides the gaps that it can afford to read.
    pub file_count: u64,
}

impl LookupModel {
    /// Returns the length of each read of `ranges`, which are in one file.
    pub fn list_read_lengths(&self, ranges: impl Iterator<Item = ByteRange>) -> Vec<u64> {
        list_merged_lengths(ranges, &self.reader, self.file_count)
    }

    /// Returns false for an order value that is no time, or is over a year in the future.
    pub fn is_plausible_time(&self, value: i64) -> bool {
        let last_day = chrono::Utc::now().timestamp() / SECONDS_IN_DAY + 366;
        self.units_per_day
            .is_some_and(|units| value / units <= last_day)
    }

    /// Empty `names` select every column.
    pub fn new(schema: &TableSchema, options: &WriterOptions, names: &[String]) -> Result<Self> {
        let SortColumns {
            key,
            order_field_id,
        } = SortColumns::find(schema, options)?;
        if let Some(name) = names
            .iter()
            .find(|name| schema.find_by_name(name).is_none())
        {
            let known = Vec::from_iter(schema.fields.iter().map(|field| field.name.as_str()));
            return Err(LayoutError::InvalidOptions(format!(
                "unknown column {name:?}; the table has: {}",
                known.join(", ")
            )));
        }
        let fields = schema.fields.iter().filter(|field| {
            let is_requested = names.is_empty() || names.contains(&field.name);
            key.find_part(field.id).is_none() && (is_requested || Some(field.id) == order_field_id)
        });
        Ok(Self {
            reader: ReaderConfig::default(),
            file_count: 1,
            units_per_day: order_field_id.and_then(|field_id| {
                let schema = schema.build_arrow_schema(&[field_id]).ok()?;
                match schema.field(0).data_type().try_into().ok()? {
                    OrderType::Instant { unit_nanoseconds } => {
                        Some(NANOSECONDS_IN_DAY / unit_nanoseconds)
                    }
                    _ => None,
                }
            }),
            order_field_id,
            key,
            value_field_ids: fields.map(|field| field.id).collect(),
        })
    }
}
