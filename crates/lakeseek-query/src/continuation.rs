//! Continues a cursor whose entries have changed while its rows have not, as after a compaction.
//!
//! The cursor's entries are found again in a recent version, and the rows of the entries that differ
//! are compared. If that version or its files are gone, the client must restart. Any other failure
//! is the lookup's own, and the cursor stays valid.

use std::collections::HashSet;
use std::sync::Arc;

use lakeseek_metadata::{VersionLog, VersionState};
use lakeseek_types::{ProbeHit, RowDigest};

use crate::cursor::{build_change_error, build_restart_error};
use crate::error::{ErrorCode, Result};
use crate::fetch::HitIndex;
use crate::history::{CursorState, HistoryRequest, KeyHistory};
use crate::memory::HeldMemory;
use crate::paging::PageRequest;
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;

/// A lookup with a cursor, and what comparing its rows needs.
pub(crate) struct Continuation<'a> {
    pub lookup: &'a PreparedLookup,
    pub cursor: CursorState,
    pub versions: &'a Arc<VersionLog>,
    pub reader: IndexReader<'a>,
}

impl Continuation<'_> {
    /// Refuses unless the key has the same rows at `state` as the cursor recorded.
    pub(crate) async fn check_unchanged_rows(&self, state: &Arc<VersionState>) -> Result<()> {
        let activity = "comparing the cursor's rows with the current ones";
        match (self.reader.query)
            .limit_to_deadline(ErrorCode::Timeout, activity, self.has_same_rows(state))
            .await
        {
            Ok(Some(true)) => Ok(()),
            Ok(Some(false)) => Err(build_change_error()),
            Err(error) if !error.is_object_missing || error.is_probe_outdated => Err(error),
            Ok(None) | Err(_) => Err(build_restart_error(
                "the key's files in the range changed since the cursor was issued, and their \
                 rows can no longer be compared",
            )),
        }
    }

    /// Returns `None` if no recent version has the rows that the cursor recorded.
    async fn has_same_rows(&self, state: &Arc<VersionState>) -> Result<Option<bool>> {
        let (page, cursor) = (self.lookup.page, self.cursor);
        for version in self.versions.list_recent_predecessors(state) {
            let earlier_state = match self.versions.load(version).await {
                Ok(earlier_state) if earlier_state.paths == state.paths => earlier_state,
                Err(error) if error.get_damaged_url().is_none() => {
                    return Err(ErrorCode::IndexUnavailable.with_message(error));
                }
                _ => continue,
            };
            // Without a limit, a history keeps all its entries.
            let limit = page.limit.filter(|_| cursor.is_positional);
            let earlier =
                self.probe_key(&earlier_state, PageRequest { limit, ..page }, Some(cursor));
            let earlier = earlier.await?;
            if !earlier.matches_cursor(cursor) {
                continue;
            }
            if !cursor.is_positional {
                let current = &self.lookup.histories[0];
                return self
                    .compare_rows((&earlier_state, &earlier), current, page.to_whole_range())
                    .await
                    .map(Some);
            }
            let page = page.to_earlier_pages();
            let earlier = self.probe_key(&earlier_state, page, None).await?;
            let current = self.probe_key(state, page, None).await?;
            return self
                .compare_rows((&earlier_state, &earlier), &current, page)
                .await
                .map(Some);
        }
        Ok(None)
    }

    async fn probe_key(
        &self,
        state: &Arc<VersionState>,
        page: PageRequest,
        cursor: Option<CursorState>,
    ) -> Result<KeyHistory> {
        let request = HistoryRequest {
            state,
            page,
            cursor,
            reads_values: false,
        };
        let keys = vec![self.lookup.histories[0].key.clone()];
        Ok(self.reader.probe_histories(request, keys).await?.remove(0))
    }

    async fn compare_rows(
        &self,
        (earlier_state, earlier): (&Arc<VersionState>, &KeyHistory),
        current: &KeyHistory,
        page: PageRequest,
    ) -> Result<bool> {
        let (removed, added) = futures::try_join!(
            self.digest_difference(earlier_state, earlier, current, page),
            self.digest_difference(&self.lookup.state, current, earlier, page),
        )?;
        Ok(removed == added)
    }

    /// Digests the rows in `page` of those entries of `history` that `other` lacks.
    async fn digest_difference(
        &self,
        state: &Arc<VersionState>,
        history: &KeyHistory,
        other: &KeyHistory,
        page: PageRequest,
    ) -> Result<RowDigest> {
        let mut memory = HeldMemory::default();
        (self.reader.query.memory).hold_bytes(&mut memory, history.count_held_bytes())?;
        let hits = subtract_hits(&history.hits, &other.hits);
        let indexes = (0..hits.len())
            .map(|hit| HitIndex { history: 0, hit })
            .collect();
        let history = KeyHistory {
            memory,
            ..history.with_hits(hits)
        };
        let difference = Arc::new(PreparedLookup {
            state: state.clone(),
            page,
            ..self.lookup.with_histories(vec![history])
        });
        let mut digest = RowDigest::default();
        let add_batch = |_, batch| {
            digest += RowDigest::from_batches(&[batch]);
            Ok(())
        };
        (self.reader.read_rows(&difference, indexes, add_batch)).await?;
        Ok(digest)
    }
}

fn subtract_hits(hits: &[ProbeHit], excluded: &[ProbeHit]) -> Vec<ProbeHit> {
    let excluded: HashSet<_> = excluded
        .iter()
        .map(|hit| (hit.entry.file_id, &hit.entry.rows))
        .collect();
    let remaining = hits
        .iter()
        .filter(|hit| !excluded.contains(&(hit.entry.file_id, &hit.entry.rows)));
    remaining.cloned().collect()
}
