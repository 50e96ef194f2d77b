//! Decides when the bucket that a manifest records for a file excludes keys.
//!
//! Writers record wrong buckets: PyIceberg in an append that spans a change of spec, and DuckDB for
//! `uuid` keys. So a bucket counts only if lakeseek has hashed the file's keys, to write or to
//! index it.

use std::collections::HashMap;
use std::num::NonZero;

use lakeseek_types::KeySpec;

use super::PartitionField;
use crate::{DataFile, KeyBucket, Partition, Scalar, TableState};

impl TableState {
    /// Returns the bucket of `file`, if lakeseek wrote it or `is_checked` by indexing.
    pub fn find_proven_bucket(
        &self,
        file: &DataFile,
        key: KeySpec,
        is_checked: bool,
    ) -> Option<KeyBucket> {
        (is_checked || file.is_written_by_lakeseek())
            .then(|| self.find_recorded_bucket(&file.partition_values, key))?
    }

    pub(crate) fn find_recorded_bucket(
        &self,
        partition_values: &[u8],
        key: KeySpec,
    ) -> Option<KeyBucket> {
        find_recorded_bucket(&self.partition_specs, partition_values, key)
    }
}

impl PartitionField {
    pub(super) fn parse_bucket_count(&self) -> Option<NonZero<u32>> {
        let count = self.transform.strip_prefix("bucket[")?.strip_suffix(']')?;
        count.parse().ok()
    }
}

/// Returns the bucket of `file` if lakeseek wrote it.
pub(super) fn find_written_bucket(
    specs: &HashMap<i32, Vec<PartitionField>>,
    file: &DataFile,
    key: KeySpec,
) -> Option<KeyBucket> {
    file.is_written_by_lakeseek()
        .then(|| find_recorded_bucket(specs, &file.partition_values, key))?
}

fn find_recorded_bucket(
    specs: &HashMap<i32, Vec<PartitionField>>,
    partition_values: &[u8],
    key: KeySpec,
) -> Option<KeyBucket> {
    let key_field_id = key.get_single_id()?;
    let partition = Partition::decode(partition_values)?;
    let mut fields = specs.get(&partition.spec_id)?.iter().zip(partition.values);
    fields.find_map(|(field, item)| match item.value {
        Scalar::Long(index) if field.source_id == Some(key_field_id) => Some(KeyBucket {
            count: field.parse_bucket_count()?,
            index: index.try_into().ok()?,
        }),
        _ => None,
    })
}
