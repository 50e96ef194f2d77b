//! Divides a backfill with `serve_partial_backfill` into versions, between which commits continue.

use lakeseek_cluster::FormatLevel;
use lakeseek_source::{BucketView, TableState};

use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;

/// A version adds this many times `reindexed_bytes_per_slot`, which takes about half a minute. The
/// indexers are idle for some seconds between versions, and commits wait for up to two of them.
const STEP_BUDGET_FACTOR: u64 = 8;

/// Returns the part of `table` that the next version of `build`, which has no step, is to have.
pub(crate) fn choose_bucket_view(
    writer: &IndexWriter,
    build: &BuildState,
    table: &TableState,
) -> Option<BucketView> {
    let step_bytes = STEP_BUDGET_FACTOR
        * writer.context.thresholds.reindexed_bytes_per_slot
        * writer.dispatcher.count_slots() as u64;
    if build.parent.is_some() {
        let served = writer.served.as_ref()?;
        return (served.bucket_view?).widen(table, served.totals.table_bytes, step_bytes);
    }
    // A rebuild must not replace a generation that answers more keys. The budget of included
    // columns is checked against the whole table.
    let is_partial = writer.index.config.serve_partial_backfill
        && writer.served.is_none()
        && build.definition.included_columns.is_none()
        && writer.context.cluster.get_format_level() >= FormatLevel::V0_4;
    is_partial.then(|| BucketView::new(table, build.definition.key, step_bytes))?
}
