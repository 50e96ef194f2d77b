//! A register-blocked Bloom filter over key positions: one memory access per query.

use crate::position::Position;

/// 12.8 bits per key, for about 1% false positives.
const KEYS_PER_WORD: usize = 5;
const BITS_SET_PER_KEY: u32 = 5;

/// A filter without words matches every position.
#[derive(Default)]
pub(crate) struct Filter {
    pub words: Vec<[u8; 8]>,
}

impl Filter {
    pub fn from_positions(positions: &[Position]) -> Self {
        let mut filter = Self {
            words: vec![[0; 8]; positions.len().div_ceil(KEYS_PER_WORD)],
        };
        for position in positions {
            let (index, mask) = filter.locate_bits(*position);
            filter.words[index] = (u64::from_le_bytes(filter.words[index]) | mask).to_le_bytes();
        }
        filter
    }

    pub fn may_contain(&self, position: Position) -> bool {
        let (index, mask) = self.locate_bits(position);
        self.words
            .get(index)
            .is_none_or(|word| u64::from_le_bytes(*word) & mask == mask)
    }

    /// Positions of one shard share their high bits, so they are mixed first.
    fn locate_bits(&self, position: Position) -> (usize, u64) {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let product = u64::from(position).wrapping_mul(MULTIPLIER);
        let hash = (product ^ product >> 32).wrapping_mul(MULTIPLIER);
        let index = ((hash >> 32) * self.words.len() as u64) >> 32;
        let mask = (0..BITS_SET_PER_KEY).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63));
        (index as usize, mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::position::compute_position;

    #[test]
    fn filter_has_no_false_negatives_and_few_false_positives() {
        let positions: Vec<_> = (0..40_000_u64)
            .map(|key| compute_position(&key.to_le_bytes()) >> 6)
            .collect();
        let (present, absent) = positions.split_at(20_000);
        let filter = Filter::from_positions(present);
        assert!(present.iter().all(|position| filter.may_contain(*position)));
        let false_positive_count = absent
            .iter()
            .filter(|position| filter.may_contain(**position))
            .count();
        assert!(false_positive_count < 300, "{false_positive_count}");
    }
}
