//! Decides, while a file is scanned, whether it is clustered: a key is then in one small part of it.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, make_comparator};
use arrow::compute::SortOptions;
use arrow::error::ArrowError;
use lakeseek_parquet::FileScanner;
use lakeseek_types::PerKeyPart;

/// A file of this size is one read, whatever its layout.
const MAX_SMALL_FILE_BYTES: u64 = 512 << 10;
/// Twice the largest row group size that `advise` offers.
const MAX_MEAN_ROW_GROUP_BYTES: u64 = 2 << 20;
const SAMPLED_KEYS_PER_BATCH: usize = 8;
/// Allows for nulls and for engines that order a type differently.
const MAX_REVERSAL_SHARE: f64 = 0.1;

/// Compares some keys of each batch with the sampled key before them.
#[derive(Default)]
pub(super) struct KeyOrderSample {
    last_key: Option<PerKeyPart<ArrayRef>>,
    ascent_count: u64,
    descent_count: u64,
}

impl KeyOrderSample {
    /// Returns `None` for a file that is small enough to count as clustered.
    pub fn start(scanner: &FileScanner) -> Option<Self> {
        (scanner.size_bytes() > MAX_SMALL_FILE_BYTES).then(Self::default)
    }

    /// `keys` has an array for each part.
    pub fn add_keys(&mut self, keys: &[ArrayRef]) -> Result<(), ArrowError> {
        let step = keys[0].len().div_ceil(SAMPLED_KEYS_PER_BATCH).max(1);
        for row in (0..keys[0].len()).step_by(step) {
            let key = keys.iter().map(|part| part.slice(row, 1)).collect();
            let Some(previous) = self.last_key.replace(key) else {
                continue;
            };
            let mut ordering = Ordering::Equal;
            for (left, right) in previous.iter().zip(keys) {
                ordering = ordering.then(make_comparator(left, right, SortOptions::default())?(
                    0, row,
                ));
            }
            self.ascent_count += u64::from(ordering.is_lt());
            self.descent_count += u64::from(ordering.is_gt());
        }
        Ok(())
    }

    /// Call this after adding all keys of the file of `scanner`.
    pub fn is_clustered(&self, scanner: &FileScanner) -> bool {
        let max_bytes = MAX_MEAN_ROW_GROUP_BYTES * scanner.row_groups().len() as u64;
        let reversal_count = self.ascent_count.min(self.descent_count);
        let is_sorted = reversal_count as f64
            <= MAX_REVERSAL_SHARE * (self.ascent_count + self.descent_count) as f64;
        is_sorted && scanner.size_bytes() <= max_bytes
    }
}
