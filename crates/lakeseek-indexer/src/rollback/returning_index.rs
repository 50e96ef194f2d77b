//! Keeps a node from serving the old version of an index that returns to the configuration.

use std::collections::BTreeSet;
use std::time::Duration;

use lakeseek_metadata::{ServedRecord, ServedRecords};
use lakeseek_types::Version;
use tokio::time::{sleep, timeout};

use super::evidence_store::EvidenceStore;
use super::other_indexes::{OtherIndexSearch, OwnIndex};
use crate::IndexHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Faults of another index's objects delay this one's first lookups by at most this.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

/// Makes lookups wait. The future refuses them while the leader has yet to inherit another index's
/// evidence, or to publish a version after that.
pub(crate) fn refuse_outdated_versions(
    evidence: EvidenceStore,
    index: IndexHandle,
) -> impl Future<Output = ()> {
    index.versions.record_gate.set_min_version(Version::MAX);
    async move {
        let gate = &index.versions.record_gate;
        loop {
            if let Ok(records) = index.versions.read_served_records().await {
                match records.find_last_served() {
                    // Polling goes on, because a lost store can lead to lower version numbers.
                    Some(last)
                        if last.is_inherited
                            || has_predecessor(&evidence, &index, &records, last).await =>
                    {
                        gate.set_min_version(last.version + 1);
                    }
                    _ => return gate.set_min_version(0),
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

async fn has_predecessor(
    evidence: &EvidenceStore,
    index: &IndexHandle,
    records: &ServedRecords,
    last: &ServedRecord,
) -> bool {
    let search = OtherIndexSearch {
        evidence,
        own_name: &index.config.name,
        address: &(&index.definition).into(),
        table: &last.table,
        configured_names: BTreeSet::new(),
    };
    let Ok(Ok(others)) = timeout(SEARCH_TIMEOUT, search.list_indexes(false)).await else {
        return false;
    };
    let own = OwnIndex {
        name: &index.config.name,
        records,
        table: &last.table,
        has_lost_objects: false,
        may_replan: false,
    };
    own.select_predecessor(&others).is_some()
}
