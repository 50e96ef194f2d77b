//! Bytes that many files share, with the positions at which the files differ.

use std::ops::Range;

use lakeseek_types::varint::encode_zigzag;

use crate::model::compute_duration_mask;

/// A patched offset is a varint of this length at any value, so that sizes do not depend on it.
pub const OFFSET_BYTES: usize = 5;

/// A value that a read combines with the fragment's bytes by exclusive or.
#[derive(Clone, Copy, Debug)]
pub enum Patch {
    /// The id of the listener in `slot`, over zeros.
    ListenerId { slot: u8 },
    /// The mask of the listener in `slot`, over `value_count` values of `ms_played`.
    Durations { slot: u8, value_count: u32 },
    /// The file offset of byte `block_offset` of the block, over zeros.
    FileOffset { block_offset: u32 },
}

impl Patch {
    fn count_bytes(self) -> usize {
        match self {
            Self::ListenerId { .. } => size_of::<i64>(),
            Self::Durations { value_count, .. } => value_count as usize * size_of::<u32>(),
            Self::FileOffset { .. } => OFFSET_BYTES,
        }
    }
}

#[derive(Debug, Default)]
pub struct Fragment {
    pub bytes: Vec<u8>,
    /// By ascending offset. They do not overlap.
    patches: Vec<(u32, Patch)>,
}

impl From<Vec<u8>> for Fragment {
    fn from(bytes: Vec<u8>) -> Self {
        let patches = Vec::new();
        Self { bytes, patches }
    }
}

impl Fragment {
    /// `offset` must follow the earlier patches.
    pub fn add_patch(&mut self, offset: usize, patch: Patch) {
        self.patches.push((offset as u32, patch));
    }

    /// Appends the zeros that `patch` replaces.
    pub fn push_patch(&mut self, patch: Patch) {
        self.add_patch(self.bytes.len(), patch);
        self.bytes.resize(self.bytes.len() + patch.count_bytes(), 0);
    }

    /// Iterates over the patches that overlap `range`, with their offsets.
    pub fn iter_patches(&self, range: Range<usize>) -> impl Iterator<Item = (usize, Patch)> {
        let first_index = self.patches.partition_point(|(offset, patch)| {
            *offset as usize + patch.count_bytes() <= range.start
        });
        let patches = self.patches[first_index..].iter();
        patches
            .map(|&(offset, patch)| (offset as usize, patch))
            .take_while(move |(offset, _)| *offset < range.end)
    }

    /// Fills `output` with the bytes from `start`, for the block at the file offset `block_start`.
    pub fn read_bytes(
        &self,
        start: usize,
        output: &mut [u8],
        block_start: u64,
        get_listener_id: impl Fn(usize) -> i64,
    ) {
        let end = start + output.len();
        output.copy_from_slice(&self.bytes[start..end]);
        for (offset, patch) in self.iter_patches(start..end) {
            let skipped_bytes = start.saturating_sub(offset);
            let target_end = end.min(offset + patch.count_bytes());
            let target = &mut output[offset + skipped_bytes - start..target_end - start];
            let pattern = match patch {
                Patch::ListenerId { slot } => get_listener_id(slot.into()) as u64,
                Patch::Durations { slot, .. } => {
                    let mask = u64::from(compute_duration_mask(get_listener_id(slot.into())));
                    mask << 32 | mask
                }
                Patch::FileOffset { block_offset } => {
                    encode_padded_varint(block_start + u64::from(block_offset))
                }
            };
            apply_pattern(target, pattern.rotate_right(8 * (skipped_bytes % 8) as u32));
        }
    }
}

/// Returns the [`OFFSET_BYTES`] bytes of a Thrift `i64`, in little-endian order.
fn encode_padded_varint(offset: u64) -> u64 {
    let value = encode_zigzag(offset as i64);
    debug_assert!(value < 1 << (7 * OFFSET_BYTES));
    (0..OFFSET_BYTES).fold(0, |bytes, index| {
        let continuation = u64::from(index + 1 < OFFSET_BYTES) << 7;
        bytes | (value >> (7 * index) & 0x7f | continuation) << (8 * index)
    })
}

/// Combines `target` with repetitions of the little-endian bytes of `pattern`.
fn apply_pattern(target: &mut [u8], pattern: u64) {
    let (words, remainder) = target.as_chunks_mut();
    for word in words {
        *word = (u64::from_le_bytes(*word) ^ pattern).to_le_bytes();
    }
    for (byte, mask) in remainder.iter_mut().zip(pattern.to_le_bytes()) {
        *byte ^= mask;
    }
}
