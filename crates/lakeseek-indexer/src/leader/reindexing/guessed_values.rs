//! Indexes the files again for which release 0.4.0, or an earlier one, guessed a column's values.
//!
//! A worker of such a release would guess again, so the search begins once no indexer runs one.

use lakeseek_cluster::FormatLevel;
use lakeseek_index::PositionRange;
use lakeseek_metadata::Audit;
use lakeseek_source::{DataFile, InspectionCause, Partition, Retries, Scalar, TableState};
use lakeseek_types::FileId;

use super::{ReindexingPlanner, build_lost_records};
use crate::error::Result;
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;
use crate::step::ReindexingProgress;

/// Bounds the reads of one step, during which no commit is indexed.
const MAX_SEARCHED_FILE_COUNT: usize = 1_000;

impl BuildState {
    /// Returns whether the search needs a step of its own.
    pub fn must_search_guessed_values(&self, writer: &IndexWriter, table: &TableState) -> bool {
        !is_search_complete(&self.reindexing.audit)
            && table.may_have_guessed_values()
            && !has_earlier_indexer(writer)
    }
}

fn is_search_complete(audit: &Audit) -> bool {
    (audit.guessed_value_ids.as_ref()).is_some_and(|ids| ids.is_empty())
}

/// Returns whether an indexer runs release 0.4.0 or an earlier one.
pub(crate) fn has_earlier_indexer(writer: &IndexWriter) -> bool {
    let cluster = &writer.context.cluster;
    let members = cluster.subscribe_members().borrow().clone();
    let mut indexers = members.iter().filter(|node| node.roles.index);
    cluster.get_format_level() < FormatLevel::V0_5
        && indexers.any(|node| cluster.get_member_level(node.id) < FormatLevel::V0_5)
}

impl ReindexingPlanner<'_> {
    /// Returns the audit without the search's progress, if the step can guess values again.
    pub(super) fn restart_value_search(&self) -> Option<Audit> {
        let audit = &self.state.reindexing.audit;
        (audit.guessed_value_ids.is_some() && has_earlier_indexer(self.writer)).then(|| {
            let mut audit = audit.clone();
            audit.guessed_value_ids = None;
            audit
        })
    }

    pub(super) async fn select_guessed_files(
        &self,
        retries: &mut Retries,
    ) -> Result<ReindexingProgress> {
        let mut audit = self.state.reindexing.audit.clone();
        if is_search_complete(&audit) || has_earlier_indexer(self.writer) {
            return Ok(ReindexingProgress::None);
        }
        let mut file_ids = audit.guessed_value_ids.take().unwrap_or_else(|| {
            0..self.writer.get_next_file_id() * FileId::from(self.table.may_have_guessed_values())
        });
        let mut unreadable_files = Vec::new();
        if !file_ids.is_empty() {
            let inspector = self.build_inspector(InspectionCause::GuessedValues);
            let inspection = inspector.inspect_next_files(&mut file_ids, MAX_SEARCHED_FILE_COUNT);
            let files = inspection.await?.into_iter();
            let suspects = files.filter(|file| file.suspect_extent.is_some());
            let (suspect_ids, next_file_id) =
                self.select_within_budget(suspects.map(|it| (it.file_id, Some(it.file))));
            file_ids.start = next_file_id.unwrap_or(file_ids.start);
            let all_keys = [PositionRange {
                first: 0,
                last: u32::MAX,
            }];
            for file in self.select_readable_files(suspect_ids, retries).await? {
                match self.may_lack_entries(&file.file) {
                    true => unreadable_files.push(build_lost_records(file, &all_keys)),
                    false => audit.add_unchecked_files([file.file_id]),
                }
            }
        }
        audit.guessed_value_ids = Some(file_ids);
        Ok(match unreadable_files.is_empty() {
            true => ReindexingProgress::Audit(audit),
            false => ReindexingProgress::Repair {
                next_file_id: 0,
                unreadable_files,
                audit: Some(audit),
            },
        })
    }

    /// Returns whether a guessed null can have kept a row of `file` from the lookups that select it,
    /// as its key, as its order value, or by matching a delete. Then no entry leads to the file.
    fn may_lack_entries(&self, file: &DataFile) -> bool {
        let definition = &self.state.definition;
        let has_deletes = self.tracker.get_totals().delete_file_count > 0;
        let selects_rows = |field_id| {
            has_deletes
                || definition.key.find_part(field_id).is_some()
                || definition.order_field_id == Some(field_id)
        };
        let partition = Partition::decode(&file.partition_values).unwrap_or_default();
        let mut nulls = (partition.values.iter()).filter(|item| item.value == Scalar::Null);
        nulls.any(|item| item.identity_field_id.is_some_and(selects_rows))
            || has_deletes && self.table.schema.has_unknown_defaults()
    }
}
