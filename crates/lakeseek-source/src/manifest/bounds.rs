//! Column statistics of manifest entries. They are a writer's claims, and can be wrong.

use crate::avro::container::{DecodeError, Decoder};
use crate::avro::schema::AvroField;
use crate::schema::NANOSECONDS_PER_DAY;
use crate::{Field, FieldType, Scalar, ValueRange};

/// Statistics of some columns of one file. Any of them may be missing.
#[derive(Clone, Debug, Default)]
pub struct FileBounds(Vec<ColumnBounds>);

#[derive(Clone, Debug, Default)]
struct ColumnBounds {
    field_id: i32,
    has_no_nulls: bool,
    lower: Option<Vec<u8>>,
    upper: Option<Vec<u8>>,
}

impl FileBounds {
    /// Reads `null_value_counts`, `lower_bounds` or `upper_bounds`, for `field_ids` or all columns.
    pub fn read_statistic(
        &mut self,
        decoder: &mut Decoder,
        statistic: &AvroField,
        field_ids: Option<&[i32]>,
    ) -> Result<(), DecodeError> {
        decoder.read_array(&statistic.avro_type, |decoder, item_type| {
            let [key, value] = decoder.read_fields(item_type)? else {
                return Err(format!("{} is not a list of pairs", statistic.name).into());
            };
            let field_id = decoder
                .read_long(&key.avro_type)?
                .and_then(|id| i32::try_from(id).ok());
            let Some(field_id) = field_id.filter(|id| field_ids.is_none_or(|ids| ids.contains(id)))
            else {
                return decoder.skip_value(&value.avro_type);
            };
            let index = self
                .0
                .iter()
                .position(|column| column.field_id == field_id)
                .unwrap_or_else(|| {
                    self.0.push(ColumnBounds {
                        field_id,
                        ..ColumnBounds::default()
                    });
                    self.0.len() - 1
                });
            let column = &mut self.0[index];
            match statistic.name.as_str() {
                "lower_bounds" => {
                    column.lower = decoder.read_bytes(&value.avro_type)?.map(Vec::from)
                }
                "upper_bounds" => {
                    column.upper = decoder.read_bytes(&value.avro_type)?.map(Vec::from)
                }
                _ => column.has_no_nulls = decoder.read_long(&value.avro_type)? == Some(0),
            }
            Ok(())
        })
    }

    pub fn retain_columns(&mut self, field_ids: &[i32]) {
        self.0.retain(|column| field_ids.contains(&column.field_id));
        self.0.shrink_to_fit();
    }

    /// Returns the bounds of an int, long, date, time or timestamp column, in its unit.
    pub fn get_integer_bounds(&self, field: &Field) -> Option<(i64, i64)> {
        let decode_bound =
            |bound: &Option<Vec<u8>>| decode_integer(bound.as_ref()?, &field.field_type);
        let column = self.find_column(field.id)?;
        decode_bound(&column.lower).zip(decode_bound(&column.upper))
    }

    /// Returns the bounds of a column, if they are safe to compare with its values.
    pub fn get_reliable_bounds(&self, field: &Field) -> Option<(Scalar, Scalar)> {
        self.find_column(field.id)?.decode_bounds(&field.field_type)
    }

    /// Returns whether the bounds or the null count of `field` exclude one of its `values`.
    pub fn excludes_values(&self, field: &Field, values: &ValueRange) -> bool {
        self.find_column(field.id).is_some_and(|column| {
            let bounds = column.decode_bounds(&field.field_type);
            column.has_no_nulls && values.has_nulls || !values.is_within(bounds.as_ref())
        })
    }

    pub fn iter_serialized_bounds(&self) -> impl Iterator<Item = &[u8]> {
        let columns = self.0.iter();
        columns
            .flat_map(|column| [column.lower.as_deref(), column.upper.as_deref()])
            .flatten()
    }

    fn find_column(&self, field_id: i32) -> Option<&ColumnBounds> {
        self.0.iter().find(|column| column.field_id == field_id)
    }
}

impl ColumnBounds {
    /// Returns `None` unless both bounds are present, comparable and in order.
    fn decode_bounds(&self, field_type: &FieldType) -> Option<(Scalar, Scalar)> {
        decode_bound(&self.lower, field_type)
            .zip(decode_bound(&self.upper, field_type))
            .filter(|(lower, upper)| lower <= upper)
    }
}

fn decode_bound(bound: &Option<Vec<u8>>, field_type: &FieldType) -> Option<Scalar> {
    // Writers disagree on the order of UUIDs.
    decode_value(bound.as_ref()?, field_type).filter(|_| *field_type != FieldType::Uuid)
}

pub fn decode_value(bytes: &[u8], field_type: &FieldType) -> Option<Scalar> {
    match field_type {
        FieldType::String | FieldType::Binary | FieldType::Fixed { .. } | FieldType::Uuid => {
            Some(Scalar::Bytes(bytes.into()))
        }
        field_type => decode_number(bytes, field_type),
    }
}

/// Returns `None` for bounds that are unsafe to compare: those of floating-point columns omit NaN.
fn decode_number(bytes: &[u8], field_type: &FieldType) -> Option<Scalar> {
    match field_type {
        FieldType::Decimal { .. } => Scalar::from_decimal_bytes(bytes),
        _ => decode_integer(bytes, field_type)
            .filter(|value| has_certain_unit(*value, field_type))
            .map(Scalar::Long),
    }
}

fn decode_integer(bytes: &[u8], field_type: &FieldType) -> Option<i64> {
    match (field_type, bytes.len()) {
        (FieldType::Int | FieldType::Long | FieldType::Date, 4) => {
            Some(i32::from_le_bytes(bytes.try_into().ok()?).into())
        }
        // The column was promoted from a date.
        (FieldType::Timestamp { .. }, 4) => decode_integer(bytes, &FieldType::Date)?
            .checked_mul(NANOSECONDS_PER_DAY / field_type.get_unit_nanoseconds()?),
        (FieldType::Long | FieldType::Time | FieldType::Timestamp { .. }, 8) => {
            Some(i64::from_le_bytes(bytes.try_into().ok()?))
        }
        _ => None,
    }
}

/// Bounds state no unit, and a migration may copy them from a file that uses another one. So a
/// timestamp counts only if it is between 1973 and 5138, a range in which the units cannot overlap.
fn has_certain_unit(value: i64, field_type: &FieldType) -> bool {
    const MIN_MICROSECONDS: i64 = 100_000_000_000_000;
    match field_type {
        FieldType::Time => false,
        FieldType::Timestamp {
            has_nanoseconds, ..
        } => {
            let microseconds = if *has_nanoseconds {
                value / 1_000
            } else {
                value
            };
            (MIN_MICROSECONDS..1_000 * MIN_MICROSECONDS).contains(&microseconds)
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_bounds(bound: &[u8], field_type: FieldType) -> Option<(Scalar, Scalar)> {
        let bounds = FileBounds(vec![ColumnBounds {
            field_id: 1,
            has_no_nulls: true,
            lower: Some(bound.into()),
            upper: Some(bound.into()),
        }]);
        bounds.get_reliable_bounds(&Field::optional(1, "column", field_type))
    }

    #[test]
    fn bounds_of_a_promoted_int_are_decoded() {
        assert_eq!(
            decode_bounds(&(-5_i32).to_le_bytes(), FieldType::Long),
            Some((Scalar::Long(-5), Scalar::Long(-5)))
        );
    }

    #[test]
    fn timestamp_bounds_in_another_unit_are_ignored() {
        let field_type = FieldType::Timestamp {
            has_zone: false,
            has_nanoseconds: false,
        };
        let microseconds = 19_000 * 86_400_000_000_i64;
        let expected = Some((Scalar::Long(microseconds), Scalar::Long(microseconds)));
        for (bound, expected) in [
            (&(microseconds / 1_000).to_le_bytes()[..], None),
            (&(microseconds * 1_000).to_le_bytes(), None),
            (&microseconds.to_le_bytes(), expected.clone()),
            (&19_000_i32.to_le_bytes(), expected),
        ] {
            assert_eq!(decode_bounds(bound, field_type.clone()), expected);
        }
    }
}
