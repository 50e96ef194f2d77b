//! Keeps the served generation in step with the table.

use lakeseek_metadata::VersionManifest;

use super::Session;
use super::builds::can_follow;
use crate::error::Result;
use crate::leader::build::Build;
use crate::leader::publication::IndexWriter;
use crate::leader::table_poll::TablePoll;
use crate::tasks::covering::compute_budget_bytes;

/// Why the served version needs a successor.
#[derive(Clone, Copy, Debug)]
enum VersionCause {
    /// The table has another snapshot or schema.
    Commit,
    UnfinishedSteps,
    /// A node that is not running may have served a higher version before a restore.
    AbsentNodes,
    /// A head or the ledger was replaced, so the version must be published under the new one.
    ReplacedHistory,
    /// The tracker is damaged, or files are unreadable or to be indexed again.
    Repair,
    PartialBackfill,
    /// The budget or the estimate of the values in the index has changed.
    StoredValues,
    Definition,
    ShardSplit,
}

/// `build` continues `served`, which `is_synced` if it has the snapshot and the schema of `poll`.
fn find_version_cause(
    writer: &IndexWriter,
    build: &Build,
    served: &VersionManifest,
    poll: &TablePoll,
    is_synced: bool,
) -> Option<VersionCause> {
    let (state, covering) = (&build.state, &served.covering);
    let budget_bytes = compute_budget_bytes(&writer.index.config, served.totals.table_bytes);
    let has_included_columns = state.definition.included_columns.is_some();
    Some(if !is_synced {
        VersionCause::Commit
    } else if state.has_steps() {
        VersionCause::UnfinishedSteps
    } else if writer.has_replacement_head() || !poll.passage.continues_position(served.ledger) {
        VersionCause::ReplacedHistory
    } else if build.needs_repair(writer, &poll.table) || build.has_overwrite_work(writer) {
        VersionCause::Repair
    } else if served.bucket_view.is_some() {
        VersionCause::PartialBackfill
    } else if covering.sum_bytes() > budget_bytes
        || has_included_columns && covering.included.max_inline_bytes != budget_bytes
        || build.has_value_sample()
    {
        VersionCause::StoredValues
    } else if served.definition != state.definition {
        VersionCause::Definition
    } else if served.shard_bits < writer.choose_shard_bits(state) {
        VersionCause::ShardSplit
    } else {
        return None;
    })
}

impl Session {
    pub(super) async fn advance_current(&mut self, poll: &TablePoll) -> Result<()> {
        let current = self
            .builds
            .get_current_mut()
            .filter(|build| can_follow(&build.state, &poll.table));
        let Some((build, served)) = current.zip(self.writer.served.clone()) else {
            return Ok(());
        };
        let (cluster, index) = (&self.writer.context.cluster, &self.writer.index);
        let is_undisputed = self.comparison.check_table(cluster, index, poll)?;
        let is_synced = served.snapshot == poll.get_snapshot()
            && served.schema == poll.table.schema
            && !build.is_snapshot_replaced(&self.writer, poll).await?
            && !Box::pin(build.lacks_manifests(&mut self.writer, poll)).await?;
        let (cluster, index) = (&self.writer.context.cluster, &self.writer.index);
        let head = cluster.open_head(&index.config.name);
        let needs_version = is_synced && index.needs_new_version(&head, served.version).await;
        if is_synced && !needs_version && is_undisputed {
            self.writer
                .record_catalog_read(served.version, poll.proven_at);
        }
        let cause = find_version_cause(&self.writer, build, &served, poll, is_synced);
        if let Some(cause) = cause.or(needs_version.then_some(VersionCause::AbsentNodes)) {
            self.maintenance.record_change();
            if let Some(plan) = build.advance_to_table(&mut self.writer, poll).await? {
                Box::pin(build.check_expired_files(&self.writer, &plan)).await?;
                tracing::debug!(
                    index = self.writer.index.config.name,
                    ?cause,
                    "publishing a version"
                );
                self.writer.publish_build(&mut build.state, &plan).await?;
            }
        } else {
            build.discard_lookahead();
        }
        self.synchronize_position_copies();
        Ok(())
    }
}
