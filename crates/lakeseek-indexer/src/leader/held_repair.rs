//! Closes the gaps of a held index, retries its unreadable files and purges it, by versions that
//! keep its snapshot.

use std::sync::Arc;

use lakeseek_metadata::{TrackerLog, VersionManifest};
use lakeseek_source::TableState;

use crate::error::Result;
use crate::leader::build::Build;
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;
use crate::leader::table_poll::TablePoll;
use crate::step::withholding::WithholdingPlanner;

/// Advances the repair in `build` once, unless the served snapshot has left the table of `poll`.
pub(crate) async fn repair_held_index(
    writer: &mut IndexWriter,
    build: &mut Build,
    poll: &TablePoll,
) -> Result<()> {
    build.discard_lookahead();
    let Some(served) = writer.served.clone() else {
        return Ok(());
    };
    let needs_repair = build.state.reindexing.find_running_pass().is_some()
        || WithholdingPlanner::new(&writer.context, &served.unreadable_files).has_work();
    // Planning a retry restarts its delay, so its step must count too.
    let needs_retry = !served.unreadable_files.is_empty()
        && (build.state.has_steps() || build.is_retry_due(writer));
    let is_due = needs_repair || needs_retry;
    // A lost head may have had later versions, which the cursor covers.
    let cursor = poll.passage.position.and_then(|position| position.snapshot);
    let is_last_served =
        writer.get_active_version() == Some(served.version) || cursor == served.snapshot;
    if !is_due || !is_last_served {
        // Its deltas can have the rows that the held snapshot restores.
        if build.state.has_steps() {
            *build = Build::open(writer, BuildState::from_parent(&served)).await?;
        }
        return Ok(());
    }
    let state = &build.state;
    let keeps_snapshot = state.schema == served.schema
        && state.definition == served.definition
        && state
            .plan
            .iter()
            .all(|plan| plan.snapshot == served.snapshot && plan.context.schema == served.schema);
    let table = select_served_state(writer, &state.tracker_log, &poll.table, &served);
    let Some(table) = table.filter(|_| keeps_snapshot) else {
        if !keeps_snapshot || state.has_steps() {
            // It has work for later commits. Replicas report their gaps again.
            *build = Build::open(writer, BuildState::from_parent(&served)).await?;
        }
        return Ok(());
    };
    let poll = TablePoll {
        table,
        passage: poll.passage.at_position(served.ledger),
        ..*poll
    };
    let plan = build.advance_to_table(writer, &poll).await?;
    if let Some(mut plan) = plan.and_then(Arc::into_inner) {
        if !needs_repair && build.state.unreadable_files.len() >= served.unreadable_files.len() {
            return build.discard_retry(writer, &served).await;
        }
        // The version does not reflect the catalog.
        plan.polled_at = None;
        writer.publish_build(&mut build.state, &plan).await?;
    }
    Ok(())
}

/// Returns `table` as `served` has it, if the tracker of `log` is at that snapshot.
fn select_served_state(
    writer: &IndexWriter,
    log: &TrackerLog,
    table: &TableState,
    served: &VersionManifest,
) -> Option<Arc<TableState>> {
    let mut table = writer
        .tracker_copies
        .get(log)?
        .select_tracked_snapshot(table)?;
    table.schema = served.schema.clone();
    let is_served = table.table_uuid == served.table_uuid
        && table.snapshot.as_ref().map(Into::into) == served.snapshot;
    is_served.then(|| table.into())
}
