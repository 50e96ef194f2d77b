//! Listener ids that ascend within a bucket, and that Iceberg's transform assigns to that bucket.
//!
//! The high half of an id encodes the listener's position. The low half is the one value that gives
//! the id a chosen hash: for a fixed high half, MurmurHash3 is a bijection of the low half. With month
//! partitions the hash is random, and the ids also ascend from one bucket to the next.

use super::{SLOT_COUNT, VirtualTable};
use crate::model::{Partitioning, Random, Stream, mix_bits};

/// `ms_played` is below 2^19, and stays so.
const DURATION_MASK_BITS: u32 = 18;
const POSITIONS_PER_COHORT: u64 = SLOT_COUNT as u64 + 1;

const WORD_MULTIPLIERS: [u32; 2] = [0xcc9e_2d51, 0x1b87_3593];
const FINAL_MULTIPLIERS: [u32; 2] = [0x85eb_ca6b, 0xc2b2_ae35];
const ROUND_INCREMENT: u32 = 0xe654_6b64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VirtualListener {
    pub bucket: u32,
    /// Numbered within the bucket.
    pub cohort: u32,
    pub slot: usize,
}

impl VirtualListener {
    /// Its listeners have ids between those of the others, and no rows.
    pub const ABSENT_SLOT: usize = SLOT_COUNT;
}

/// Returns the bits that are inverted in each `ms_played` of the listener with `listener_id`.
pub fn compute_duration_mask(listener_id: i64) -> u32 {
    (mix_bits(listener_id as u64) >> (64 - DURATION_MASK_BITS)) as u32
}

impl VirtualTable {
    pub fn get_listener_id(&self, listener: VirtualListener) -> i64 {
        let (high, hash) = self.sample_high_half_and_hash(listener);
        (u64::from(high) << 32 | u64::from(find_low_half(high, hash))) as i64
    }

    /// Returns the hash that Iceberg's bucket transform gives the id of `listener`.
    #[inline]
    pub fn get_bucket_hash(&self, listener: VirtualListener) -> u32 {
        self.sample_high_half_and_hash(listener).1
    }

    #[inline]
    fn sample_high_half_and_hash(&self, listener: VirtualListener) -> (u32, u32) {
        let position = u64::from(listener.cohort) * POSITIONS_PER_COHORT + listener.slot as u64;
        let (bucket, bucket_count) = (u64::from(listener.bucket), u64::from(self.bucket_count));
        let mut random = Random::new(self.seed, Stream::ListenerId, bucket << 32 | position);
        let bucket_length = u64::from(self.cohorts_per_bucket) * POSITIONS_PER_COHORT;
        let (position, position_count, bucket, bucket_count) = match self.partitioning {
            Partitioning::Bucket => (position, bucket_length, bucket, bucket_count),
            _ => (
                bucket * bucket_length + position,
                bucket_count * bucket_length,
                0,
                1,
            ),
        };
        let stride = (1 << 32) / position_count;
        // Inverting the sign bit keeps the order of the positions among signed ids.
        let high = (position * stride + random.sample_below(stride)) as u32 ^ 1 << 31;
        let hash = bucket + bucket_count * random.sample_below((1 << 31) / bucket_count);
        (high, hash as u32)
    }
}

/// Undoes each step of the 32-bit MurmurHash3 of the little-endian words `[low, high]`.
fn find_low_half(high: u32, hash: u32) -> u32 {
    let undo_round = |state: u32| {
        let product = state.wrapping_sub(ROUND_INCREMENT);
        let rotated = product.wrapping_mul(const { invert_multiplier(5) });
        rotated.rotate_right(13)
    };
    let mut state = hash ^ hash >> 16;
    state = state.wrapping_mul(const { invert_multiplier(FINAL_MULTIPLIERS[1]) });
    state ^= state >> 13 ^ state >> 26;
    state = state.wrapping_mul(const { invert_multiplier(FINAL_MULTIPLIERS[0]) });
    state ^= state >> 16;
    state ^= size_of::<i64>() as u32;
    let scrambled_high = high
        .wrapping_mul(WORD_MULTIPLIERS[0])
        .rotate_left(15)
        .wrapping_mul(WORD_MULTIPLIERS[1]);
    undo_round(undo_round(state) ^ scrambled_high)
        .wrapping_mul(const { invert_multiplier(WORD_MULTIPLIERS[1]) })
        .rotate_right(15)
        .wrapping_mul(const { invert_multiplier(WORD_MULTIPLIERS[0]) })
}

/// Returns the inverse of an odd `multiplier` modulo 2^32, whose group has the exponent 2^30.
const fn invert_multiplier(multiplier: u32) -> u32 {
    multiplier.wrapping_pow((1 << 30) - 1)
}
