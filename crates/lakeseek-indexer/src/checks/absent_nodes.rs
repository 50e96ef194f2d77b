//! The part of the start check that accounts for the disks of nodes that are not running.
//!
//! The catalog proves that a stored head has the table's current rows. It does not show that
//! nothing else was served before a restore, which only those disks may have recorded.
//!
//! | What may have been served | Sign | Action |
//! |---|---|---|
//! | A commit that the catalog has lost | Its metadata file | Wait for the nodes' vetoes |
//! | The same, if it removes rows | Two consecutive such files | A veto |
//! | A higher version of the same snapshot | None | Publish a version first |

use std::time::Duration;

use lakeseek_cluster::{BootTime, HeadWatcher, NodeReply};
use lakeseek_metadata::{LedgerPosition, StoredFormat, list_node_ids};
use lakeseek_source::TableError;
use lakeseek_storage::StorageError;
use lakeseek_types::{NodeId, Version};
use parking_lot::Mutex;

use crate::error::{IndexingError, Result};
use crate::{IndexHandle, IndexLedger};

/// From the start of the hold. A failed commit and a node that is gone for good cost this long.
const VETO_TIMEOUT: Duration = Duration::from_secs(60);
/// Covers an election, the delay of a new publisher, and a publication.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(25);
/// Lets an indexer that started at the same time join.
const INDEXER_TIMEOUT: Duration = Duration::from_secs(3);
/// With more nodes, a publication is cheaper than a call between each pair.
const MAX_ASKED_NODE_COUNT: usize = 16;

/// The state of one index on one node, which its catalog checks share with its leader's polls.
#[derive(Default)]
pub struct AbsentNodeCheck {
    /// The start of the last hold in which the search for lost commits ended, and its vetoes.
    last_result: Mutex<Option<(BootTime, Vec<LedgerPosition>)>>,
    /// The first version that matched the catalog in this process, and when it did.
    first_match: Mutex<Option<(Version, BootTime)>>,
}

impl IndexHandle {
    /// During a start hold, returns the positions that may have been served before a restore of the
    /// catalog. Fails while it waits for nodes.
    pub(crate) async fn collect_vetoes(
        &self,
        head: &HeadWatcher,
        ledger: &IndexLedger,
    ) -> Result<Vec<LedgerPosition>> {
        let Some(held_since) = head.get_hold().get_start_time() else {
            return Ok(Vec::new());
        };
        let last_result = self.absent_nodes.last_result.lock().clone();
        if let Some((_, vetoes)) = last_result.filter(|(time, _)| *time == held_since) {
            return Ok(vetoes);
        }
        let has_timed_out = BootTime::now() > held_since + VETO_TIMEOUT;
        let cause = match ledger.find_lost_commit(&*self.source.table_source).await {
            Ok(Some((commit, position))) if commit.is_veto => return Ok(vec![position]),
            Ok(found) => found.map(|(commit, _)| format!("the catalog lacks {}", commit.path)),
            Err(IndexingError::Table(error @ TableError::Storage { .. }))
                if has_timed_out || is_rejection(&error) =>
            {
                Some(error.to_string())
            }
            Err(error) => return Err(error),
        };
        let mut vetoes = Vec::new();
        if let Some(cause) = cause {
            let mut node_ids = self.list_node_ids().await?;
            for NodeReply { node, served } in head.ask_nodes(&node_ids).await {
                node_ids.retain(|id| *id != node.id);
                vetoes.extend(served.and_then(|it| LedgerPosition::decode("a veto", &it).ok()));
            }
            if !node_ids.is_empty() && !has_timed_out {
                return Err(IndexingError::AbsentNodes {
                    cause,
                    node_count: node_ids.len(),
                    timeout: VETO_TIMEOUT,
                });
            }
        }
        *self.absent_nodes.last_result.lock() = Some((held_since, vetoes.clone()));
        Ok(vetoes)
    }

    /// Returns whether a starting node must wait for a successor of `version`, which matches the
    /// catalog. Version numbers follow the wall clock, so a new one exceeds those of a lost history.
    pub(crate) async fn needs_new_version(&self, head: &HeadWatcher, version: Version) -> bool {
        let hold = head.get_hold();
        if !hold.is_held() || hold.get_gap().is_some() {
            return false;
        }
        let (now, first_match) = (BootTime::now(), &self.absent_nodes.first_match);
        let (first_version, matched_at) = *first_match.lock().get_or_insert((version, now));
        if version != first_version || now > matched_at + PUBLICATION_TIMEOUT {
            return false;
        }
        let node_ids = self.list_node_ids().await.ok();
        let has_indexer = match node_ids.filter(|ids| ids.len() <= MAX_ASKED_NODE_COUNT) {
            Some(node_ids) => {
                let replies = head.ask_nodes(&node_ids).await;
                if (node_ids.iter()).all(|id| replies.iter().any(|reply| reply.node.id == *id)) {
                    return false;
                }
                replies.iter().any(|reply| reply.node.roles.index)
            }
            None => head.has_indexer(),
        };
        has_indexer || now < matched_at + INDEXER_TIMEOUT
    }

    async fn list_node_ids(&self) -> Result<Vec<NodeId>> {
        let versions = &self.versions;
        Ok(list_node_ids(&versions.storage, &versions.index_store_url).await?)
    }
}

fn is_rejection(error: &TableError) -> bool {
    let error = error.get_storage_error();
    error.is_some_and(|(_, error)| !matches!(error, StorageError::Unavailable { .. }))
}
