//! Deliberate bugs, which show that the history checker detects wrong answers.
//!
//! This module exists only with the feature `defects`, which only the example `defective_node` is
//! built with. `LAKESEEK_DEFECT` selects one. See journal/history-checker.md.

use std::sync::LazyLock;

use lakeseek_cluster::HeadWatcher;
use lakeseek_types::Version;

static DEFECT: LazyLock<String> =
    LazyLock::new(|| std::env::var("LAKESEEK_DEFECT").unwrap_or_default());

pub fn skip_lease_check(lease: Option<Version>, head: &HeadWatcher) -> Option<Version> {
    match DEFECT.as_str() {
        "no_lease_check" => head.get_latest()?.active,
        _ => lease,
    }
}

pub fn skips_live_file_filter() -> bool {
    *DEFECT == "no_live_file_filter"
}

/// Omits one of several reads in one lookup of 20.
pub fn drop_read<T>(mut reads: Vec<T>) -> Vec<T> {
    if *DEFECT == "dropped_read" && reads.len() > 1 && rand::random_ratio(1, 20) {
        reads.pop();
    }
    reads
}
