//! Finds the dates and times that Spark has stored in its legacy calendar.
//!
//! That calendar is Julian before 1582-10-15, and has other time zone offsets before 1900. Only the
//! file's footer says so. To every other reader, the same numbers mean other dates.

use arrow::array::{ArrayData, AsArray, make_array};
use arrow::compute::{cast, min};
use arrow::datatypes::{DataType, Date32Type, TimeUnit, TimestampSecondType};
use lakeseek_parquet::{FileScanner, PageBudget, ScanError};

/// Describes the column that [`find_legacy_calendar_column`] returns.
pub const LEGACY_CALENDAR_REASON: &str =
    "holds a date before 1582-10-15 or a time before 1900 in Spark's legacy calendar";
/// 1582-10-15, in days since 1970.
const MIN_DATE: i32 = -141_427;
/// 1900-01-01T00:00:00Z, in seconds since 1970.
const MIN_TIMESTAMP: i64 = -2_208_988_800;
const SPARK_KEYS: [&str; 3] = [
    "org.apache.spark.version",
    "org.apache.spark.legacyDateTime",
    "org.apache.spark.legacyINT96",
];

/// Returns the name of a column with a value that differs in the proleptic Gregorian calendar.
/// `scanner` must not return raw values.
pub async fn find_legacy_calendar_column(
    scanner: &FileScanner,
    page_budget: Option<PageBudget>,
) -> Result<Option<String>, ScanError> {
    let [version, legacy_dates, legacy_int96] = scanner.read_properties(SPARK_KEYS).await?;
    let has_version = |prefix| version.as_ref().is_some_and(|it| it.starts_with(prefix));
    let includes_dates = legacy_dates.is_some() || has_version("1.") || has_version("2.");
    if !includes_dates && legacy_int96.is_none() && !has_version("3.0.") {
        return Ok(None);
    }
    for (index, field) in scanner.arrow_schema().fields().iter().enumerate() {
        if !has_temporal_leaf(field.data_type()) {
            continue;
        }
        let mut reader = scanner
            .read(&[index], |_| true)?
            .with_page_budget(page_budget);
        while let Some((_, batch)) = reader.next_batch().await? {
            if has_early_value(&batch.column(0).to_data(), includes_dates) {
                return Ok(Some(field.name().clone()));
            }
        }
    }
    Ok(None)
}

fn has_temporal_leaf(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(fields) => fields.iter().any(|it| has_temporal_leaf(it.data_type())),
        DataType::List(field) | DataType::Map(field, _) => has_temporal_leaf(field.data_type()),
        other => other.is_temporal() || other.is_nested(),
    }
}

fn has_early_value(data: &ArrayData, includes_dates: bool) -> bool {
    let array = make_array(data.clone());
    match data.data_type() {
        DataType::Date32 if includes_dates => {
            min(array.as_primitive::<Date32Type>()).is_some_and(|date| date < MIN_DATE)
        }
        DataType::Timestamp(_, zone) => {
            let seconds = cast(&array, &DataType::Timestamp(TimeUnit::Second, zone.clone()))
                .expect("a coarser unit holds every value");
            min(seconds.as_primitive::<TimestampSecondType>()).is_some_and(|it| it < MIN_TIMESTAMP)
        }
        _ => data
            .child_data()
            .iter()
            .any(|child| has_early_value(child, includes_dates)),
    }
}
