//! Chooses the files of an indexing step that get covering rows, and limits each file's share.

use std::cmp::Reverse;

use lakeseek_metadata::FileIdSet;
use lakeseek_source::FileTask;
use serde::{Deserialize, Serialize};

use crate::IndexConfig;

/// The range of a file's quota, as a multiple of its size. Covering rows are not compressed.
const MIN_QUOTA_RATIO: u64 = 2;
const MAX_QUOTA_RATIO: u64 = 8;

/// Returns the most bytes of covering rows for a table of `table_bytes`.
pub fn compute_budget_bytes(config: &IndexConfig, table_bytes: u64) -> u64 {
    (table_bytes as f64 * config.covering_rows_percent / 100.0) as u64
}

/// The quotas of one step. Together they do not exceed the budget.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoveringPlan {
    pub file_ids: FileIdSet,
    pub quota_ratio: u64,
}

impl CoveringPlan {
    /// Prefers the newest files of `tasks`, and then the smallest.
    pub fn new(config: &IndexConfig, table_bytes: u64, tasks: &[FileTask]) -> Self {
        let budget_bytes = compute_budget_bytes(config, table_bytes);
        let mut candidates: Vec<_> = tasks
            .iter()
            .filter_map(|task| match task {
                FileTask::IndexFile { file_id, scan, .. } => Some((*file_id, &scan.file)),
                _ => None,
            })
            .filter(|(_, file)| {
                (1..=config.covering_max_file_size.as_u64()).contains(&file.size_bytes)
            })
            .collect();
        // Sizes are compared by magnitude, which keeps the chosen ids mostly consecutive.
        candidates
            .sort_by_key(|(_, file)| (Reverse(file.sequence_number), file.size_bytes.ilog2()));
        let (mut file_ids, mut chosen_bytes) = (FileIdSet::default(), 0);
        for (file_id, file) in candidates {
            if file.size_bytes <= budget_bytes / MIN_QUOTA_RATIO - chosen_bytes {
                chosen_bytes += file.size_bytes;
                file_ids.0.insert(file_id);
            }
        }
        file_ids.0.optimize();
        Self {
            file_ids,
            quota_ratio: (budget_bytes / chosen_bytes.max(1)).min(MAX_QUOTA_RATIO),
        }
    }
}
