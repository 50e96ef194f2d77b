//! The sort order of keys: by bit-reversed bucket hash, then by bytes.

use std::ops::RangeInclusive;

use lakeseek_types::{Key, Shard};
use serde::{Deserialize, Serialize};

pub(crate) type Position = u32;

/// Returns the value by which segments sort `key`.
#[inline]
pub fn compute_position(key: &[u8]) -> Position {
    Key::hash_bytes(key).reverse_bits()
}

/// Keys that are consecutive in segments. The bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionRange {
    pub first: Position,
    pub last: Position,
}

impl PositionRange {
    pub fn contains_key(self, key: &Key) -> bool {
        (self.first..=self.last).contains(&compute_position(key.as_bytes()))
    }

    pub fn contains_range(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// The ranges must overlap.
    pub fn intersect(self, other: Self) -> Self {
        Self {
            first: self.first.max(other.first),
            last: self.last.min(other.last),
        }
    }

    /// Returns the smallest shard, at any shard count, that has all of these keys.
    pub fn find_enclosing_shard(self) -> Shard {
        let bits = (self.first ^ self.last).leading_zeros().min(31);
        Shard::from_hash(self.first.reverse_bits(), bits as u8)
    }
}

impl From<Shard> for PositionRange {
    fn from(shard: Shard) -> Self {
        let (first, last) = compute_position_range(shard).into_inner();
        Self { first, last }
    }
}

/// Returns the positions of the keys in `shard`.
pub(crate) fn compute_position_range(shard: Shard) -> RangeInclusive<Position> {
    let first = shard.index.reverse_bits();
    first..=first | u32::MAX.unbounded_shr(shard.bits.into())
}
