//! The checksums of a virtual file, as linear functions of its listeners' ids.

use std::collections::BTreeMap;
use std::ops::Range;

use lakeseek_bench::model::{SLOT_COUNT, compute_duration_mask};
use lakeseek_bench::virtual_files::{Layout, Patch};

use crate::polynomial::{Multiplier, ONE, compute_byte_shift, multiply, shift_by_word};

/// Item `[nibble][bit]` has all bits set if `nibble` has `bit`, and otherwise none.
const NIBBLE_MASKS: [[u32; 4]; 16] = {
    let (mut masks, mut index) = ([[0; 4]; 16], 0);
    while index < 64 {
        masks[index / 4][index % 4] = ((index as u32 / 4) >> (index % 4) & 1).wrapping_neg();
        index += 1;
    }
    masks
};

/// Numbers the listeners of a file: the cohort within the file times [`SLOT_COUNT`], plus the slot.
pub type ListenerNumber = u32;

/// All that a checksum depends on for one listener: its id modulo the CRC's generator, and its mask
/// of `ms_played`.
#[derive(Clone, Copy)]
pub struct ListenerInputs([u32; 2]);

impl ListenerInputs {
    pub fn new(listener_id: i64) -> Self {
        let residue = shift_by_word(listener_id as u32) ^ (listener_id >> 32) as u32;
        Self([residue, compute_duration_mask(listener_id)])
    }
}

/// The CRC-32 of one byte range in every file of a shape.
pub struct RangeChecksum {
    constant: u32,
    /// The factors of each listener's [`ListenerInputs`].
    terms: Box<[(ListenerNumber, [u32; 2])]>,
}

impl RangeChecksum {
    /// `checksum` is that of `range` in a file whose listeners have the inputs of `get_inputs`.
    pub fn new(
        layout: &Layout,
        range: Range<u64>,
        checksum: u32,
        get_inputs: impl Fn(ListenerNumber) -> ListenerInputs,
    ) -> Self {
        let mut factors = BTreeMap::<_, [u32; 2]>::new();
        layout.visit_patches(range.clone(), |offset, cohort, patch| {
            let (slot, input_index, last_word_index, word_count) = match patch {
                Patch::ListenerId { slot } => (slot, 0, 1, 1),
                Patch::Durations { slot, value_count } => (slot, 1, value_count - 1, value_count),
                Patch::FileOffset { .. } => return,
            };
            let last_word = compute_byte_shift(range.end - offset - 4 * u64::from(last_word_index));
            let factor = (0..word_count).fold(0, |sum, _| shift_by_word(sum) ^ last_word);
            let number = cohort * SLOT_COUNT as u32 + u32::from(slot);
            factors.entry(number).or_default()[input_index] ^= factor;
        });
        let mut formula = Self {
            constant: checksum,
            terms: factors.into_iter().collect(),
        };
        formula.constant = formula.evaluate(get_inputs);
        formula
    }

    #[inline]
    pub fn evaluate(&self, get_inputs: impl Fn(ListenerNumber) -> ListenerInputs) -> u32 {
        (self.terms.iter()).fold(self.constant, |sum, &(number, factors)| {
            let ListenerInputs(inputs) = get_inputs(number);
            sum ^ multiply(inputs[0], factors[0]) ^ multiply(inputs[1], factors[1])
        })
    }
}

/// The [`RangeChecksum`]s of ranges that have the rows of only one listener, as those of runs do.
/// Each is a constant and the factors of that listener's inputs.
#[derive(Default)]
pub struct RunChecksums(Vec<(u32, [u32; 2])>);

impl RunChecksums {
    pub fn push(&mut self, checksum: RangeChecksum) {
        let [(_, factors)] = *checksum.terms else {
            unreachable!("a range of a run has the rows of one key");
        };
        self.0.push((checksum.constant, factors));
    }

    pub fn evaluate(&self, ListenerInputs(inputs): ListenerInputs) -> Vec<u32> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let (id, mask) = (Multiplier::new(inputs[0]), Multiplier::new(inputs[1]));
        let checksums = self.0.iter().map(|(constant, factors)| {
            constant ^ id.multiply(factors[0]) ^ mask.multiply(factors[1])
        });
        checksums.collect()
    }
}

/// `FileFingerprint::content_checksum` in every file of a shape: the CRC-32 of the footer, followed
/// by the big-endian checksum of each row group.
pub struct ContentChecksum {
    constant: u32,
    /// The change that each bit of a listener's [`ListenerInputs`] makes.
    matrices: Vec<(ListenerNumber, [[u32; 32]; 2])>,
}

impl ContentChecksum {
    /// `checksum` and `get_inputs` are those of one file, as in [`RangeChecksum::new`].
    pub fn new(
        layout: &Layout,
        checksum: u32,
        get_inputs: impl Fn(ListenerNumber) -> ListenerInputs,
    ) -> Self {
        let mut matrices = BTreeMap::<_, [[u32; 32]; 2]>::new();
        let mut add_terms = |range: Range<u64>, reorder: fn(u32) -> u32, shift: u32| {
            for (number, factors) in &RangeChecksum::new(layout, range, 0, &get_inputs).terms {
                for (columns, factor) in
                    matrices.entry(*number).or_default().iter_mut().zip(factors)
                {
                    for (bit, column) in columns.iter_mut().enumerate() {
                        *column ^= multiply(reorder(multiply(1 << bit, *factor)), shift);
                    }
                }
            }
        };
        let mut shift = ONE;
        for row_group in layout.list_row_groups().into_iter().rev() {
            shift = shift_by_word(shift);
            add_terms(row_group, u32::swap_bytes, shift);
        }
        add_terms(
            layout.footer_start..layout.size,
            std::convert::identity,
            shift,
        );
        let mut formula = Self {
            constant: checksum,
            matrices: matrices.into_iter().collect(),
        };
        formula.constant = formula.evaluate(get_inputs);
        formula
    }

    pub fn evaluate(&self, get_inputs: impl Fn(ListenerNumber) -> ListenerInputs) -> u32 {
        let mut sums = [0; 4];
        for (number, matrix) in &self.matrices {
            for (columns, input) in matrix.iter().zip(get_inputs(*number).0) {
                // Masks from a table vectorize, where a test of each bit would be a random branch.
                let (quads, _) = columns.as_chunks::<4>();
                for (index, quad) in quads.iter().enumerate() {
                    let masks = NIBBLE_MASKS[(input >> (4 * index) & 0xf) as usize];
                    sums = std::array::from_fn(|lane| sums[lane] ^ quad[lane] & masks[lane]);
                }
            }
        }
        sums.iter().fold(self.constant, |sum, lane| sum ^ lane)
    }
}
