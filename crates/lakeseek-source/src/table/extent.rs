//! Derives the extent of a file from the bounds and the partition in its manifest entry.

use chrono::{Months, NaiveDate};
use lakeseek_types::KeySpec;

use crate::manifest::FileBounds;
use crate::schema::NANOSECONDS_PER_DAY;
use crate::{Field, FieldType, FileExtent, Partition, Scalar, TableState};

impl TableState {
    pub(crate) fn build_extent(
        &self,
        key: KeySpec,
        order_field_id: Option<i32>,
        bounds: &FileBounds,
        partition_values: &[u8],
    ) -> FileExtent {
        // The bounds of a column that has had another type can be in either.
        let find_field = |field_id| {
            let field = self.schema.find_column(field_id);
            field.filter(|field| self.iter_other_types(field).next().is_none())
        };
        let key_field_id = key.get_leading_id();
        let (key_field, order_field) = (
            find_field(key_field_id),
            order_field_id.and_then(find_field),
        );
        let mut key_bounds = key_field.and_then(|field| bounds.get_reliable_bounds(&field));
        let mut order_bounds = match order_field
            .as_ref()
            .and_then(|field| bounds.get_reliable_bounds(field))
        {
            Some((Scalar::Long(lower), Scalar::Long(upper))) => Some((lower, upper)),
            _ => None,
        };
        let partition = Partition::decode(partition_values).unwrap_or_default();
        let spec = self.partition_specs.get(&partition.spec_id);
        for (field, item) in spec.into_iter().flatten().zip(partition.values) {
            if let (Some(order_field), Scalar::Long(value)) = (&order_field, &item.value)
                && field.source_id == Some(order_field.id)
            {
                order_bounds = order_bounds
                    .or_else(|| compute_partition_bounds(order_field, &field.transform, *value));
            }
            if item.identity_field_id == Some(key_field_id) && item.value != Scalar::Null {
                key_bounds.get_or_insert((item.value.clone(), item.value));
            }
        }
        let bucket = self.find_recorded_bucket(partition_values, key);
        FileExtent::new(key_bounds, bucket, order_bounds)
    }
}

/// Returns the inclusive bounds of the values of `field` that `transform` maps to `value`.
fn compute_partition_bounds(field: &Field, transform: &str, value: i64) -> Option<(i64, i64)> {
    if transform == "identity" {
        return Some((value, value));
    }
    let is_calendar_type = matches!(
        field.field_type,
        FieldType::Date | FieldType::Timestamp { .. }
    );
    let unit_nanoseconds = field
        .field_type
        .get_unit_nanoseconds()
        .filter(|_| is_calendar_type)?;
    let count_hours_to_month = |month: i64| {
        let months = Months::new(month.checked_add(1970 * 12)?.try_into().ok()?);
        let date = NaiveDate::from_ymd_opt(0, 1, 1)?.checked_add_months(months)?;
        Some(i64::from(date.to_epoch_days()) * 24)
    };
    let compute_start = |period: i64| {
        let hours = match transform {
            "year" => count_hours_to_month(period.checked_mul(12)?)?,
            "month" => count_hours_to_month(period)?,
            "day" => period.checked_mul(24)?,
            "hour" => period,
            _ => return None,
        };
        let nanoseconds = i128::from(hours) * i128::from(NANOSECONDS_PER_DAY / 24);
        i64::try_from(nanoseconds / i128::from(unit_nanoseconds)).ok()
    };
    // Early writers rounded times before 1970 towards zero.
    let first_period = value.checked_sub((value <= 0).into())?;
    Some((
        compute_start(first_period)?,
        compute_start(value.checked_add(1)?)?.checked_sub(1)?,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_partitions_bound_the_order_column() {
        let date = Field::optional(1, "day", FieldType::Date);
        assert_eq!(compute_partition_bounds(&date, "year", 1), Some((365, 729)));
        assert_eq!(compute_partition_bounds(&date, "month", 1), Some((31, 58)));
        assert_eq!(compute_partition_bounds(&date, "day", -3), Some((-4, -3)));
        assert_eq!(compute_partition_bounds(&date, "bucket[4]", 1), None);
        let field_type = FieldType::Timestamp {
            has_zone: true,
            has_nanoseconds: false,
        };
        assert_eq!(
            compute_partition_bounds(&Field::optional(1, "time", field_type), "hour", 2),
            Some((7_200_000_000, 10_799_999_999))
        );
    }
}
