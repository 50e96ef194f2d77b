//! Divides the keys of one partition into ranges that are merged independently.
//!
//! Each key has a 128-bit *position*, and a range is an interval of positions. Positions follow the
//! order of the keys, so that a file's bounds give its interval. Where manifests have no usable
//! bounds, positions are hashes, and the run id in a file's name records its interval.

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, UInt32Array};
use lakeseek_source::{Scalar, SchemaError};
use lakeseek_types::{Key, KeyColumn, KeyColumns};
use uuid::{Builder, Uuid, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::Result;

/// The highest position of [`KeyOrder::Hash`].
pub(crate) const MAX_HASH_POSITION: u128 = u32::MAX as u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyOrder {
    /// A number, or the first 16 bytes, of the leading part.
    Value,
    /// Of the whole key.
    Hash,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct KeyDivision {
    pub order: KeyOrder,
    /// The first position of each range but the first, ascending.
    pub boundaries: Vec<u128>,
}

impl KeyDivision {
    pub fn find_range(&self, position: u128) -> usize {
        self.boundaries
            .partition_point(|&boundary| boundary <= position)
    }

    /// Returns the range of each key. `keys` has an array for each part. Null keys are in the first.
    pub(super) fn compute_ranges(&self, keys: &[ArrayRef]) -> Result<UInt32Array> {
        let positioned = match self.order {
            KeyOrder::Value => &keys[..1],
            KeyOrder::Hash => keys,
        };
        let columns = KeyColumns::new(positioned).map_err(SchemaError::from)?;
        let compute_position = |row: usize, key: Key| match (self.order, &columns.parts()[0]) {
            (KeyOrder::Hash, _) => u128::from(xxh3_64(key.as_bytes()) >> 32),
            (_, KeyColumn::Integer(values)) => convert_number(values.value(row).into()),
            (_, KeyColumn::Decimal(values)) => convert_number(values.value(row)),
            _ => convert_bytes(key.as_bytes()),
        };
        let find_range = |row| {
            let position = columns.get(row).map(|key| compute_position(row, key));
            self.find_range(position.unwrap_or(0)) as u32
        };
        Ok(UInt32Array::from_iter_values(
            (0..keys[0].len()).map(find_range),
        ))
    }

    /// Returns a random id for the files of range `index`.
    pub(super) fn generate_run_id(&self, index: usize) -> Uuid {
        let id = Uuid::new_v4();
        if self.order == KeyOrder::Value {
            return id;
        }
        let first = index
            .checked_sub(1)
            .map_or(0, |index| self.boundaries[index]);
        let last = self
            .boundaries
            .get(index)
            .map_or(MAX_HASH_POSITION, |end| end - 1);
        let mut bytes = id.into_bytes();
        bytes[..4].copy_from_slice(&(first as u32).to_be_bytes());
        bytes[12..].copy_from_slice(&(last as u32).to_be_bytes());
        Builder::from_custom_bytes(bytes).into_uuid()
    }
}

/// Returns the positions of [`KeyOrder::Hash`] that `run_id` records, if it does.
pub(crate) fn parse_hash_positions(run_id: &str) -> Option<RangeInclusive<u128>> {
    let id = Uuid::try_parse(run_id).ok()?;
    let (first, last) = (id.as_u128() >> 96, id.as_u128() & MAX_HASH_POSITION);
    (id.get_version() == Some(Version::Custom) && first <= last).then_some(first..=last)
}

/// Returns the positions of [`KeyOrder::Value`] within a manifest's key bounds, and how many of
/// their low bits those bounds cannot resolve.
pub(crate) fn convert_bounds(bounds: &(Scalar, Scalar)) -> Option<(RangeInclusive<u128>, u32)> {
    let (lower, upper, unresolved_bit_count) = match bounds {
        (Scalar::Long(lower), Scalar::Long(upper)) => {
            let [lower, upper] = [lower, upper].map(|&value| convert_number(value.into()));
            (lower, upper, 0)
        }
        (Scalar::Decimal(lower), Scalar::Decimal(upper)) => {
            (convert_number(*lower), convert_number(*upper), 0)
        }
        (Scalar::Bytes(lower), Scalar::Bytes(upper)) => {
            // A truncated upper bound is the successor of the last key's prefix.
            let mut prefix = upper.clone();
            prefix
                .last_mut()
                .into_iter()
                .for_each(|last| *last = last.saturating_sub(1));
            let length = lower.len().max(upper.len()).min(16) as u32;
            (
                convert_bytes(lower),
                convert_bytes(&prefix),
                128 - 8 * length,
            )
        }
        _ => return None,
    };
    Some((lower..=upper.max(lower), unresolved_bit_count))
}

fn convert_number(value: i128) -> u128 {
    value.abs_diff(i128::MIN)
}

fn convert_bytes(bytes: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| {
        bytes.get(index).copied().unwrap_or(0)
    }))
}
