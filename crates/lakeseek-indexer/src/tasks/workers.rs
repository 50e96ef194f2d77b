//! What the leader knows about its workers, and which of them gets the next request.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use lakeseek_types::{NodeId, NodeInfo};
use tokio::time::Instant;

/// The key of the node status that holds an encoded [`WorkerStatus`].
pub(crate) const WORKER_STATUS_KEY: &str = "indexing/slots";
/// A leader uses no worker with a lower revision. Release 0.3.2 announces 2, and lets row group
/// statistics skip deletes.
const WORKER_REVISION: u8 = 3;
/// How long a node that failed or stalled gets less work.
const SUSPICION_PERIOD: Duration = Duration::from_secs(30);
/// The weight of a node that serves lookups is the distance of its base load from this share.
const MAX_USABLE_SHARE: f64 = 0.9;
const MIN_SPARE_SHARE: f64 = 0.05;
/// The weights of nodes that serve no lookups, and so scan at full speed.
const IDLE_WEIGHT: f64 = 2.0;
const INDEX_ONLY_WEIGHT: f64 = 4.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct WorkerStatus {
    /// How many batches the worker runs at once.
    pub slot_count: u8,
    /// As `TransferPacer::subscribe_base_load_percent`.
    pub base_load_percent: Option<u8>,
}

impl WorkerStatus {
    /// For a leader that has not announced its own yet.
    pub const DEFAULT: Self = Self {
        slot_count: 2,
        base_load_percent: None,
    };

    pub fn encode(self) -> Bytes {
        let prefix = [self.slot_count, WORKER_REVISION].into_iter();
        prefix.chain(self.base_load_percent).collect()
    }

    /// Returns `None` for a worker with an earlier revision.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let [slot_count, WORKER_REVISION..=u8::MAX, rest @ ..] = bytes else {
            return None;
        };
        Some(Self {
            slot_count: (*slot_count).max(1),
            base_load_percent: rest.first().copied(),
        })
    }
}

/// A member with the index role, as its last heartbeat describes it.
#[derive(Clone)]
pub(crate) struct WorkerInfo {
    pub node: NodeInfo,
    pub status: WorkerStatus,
    pub is_leader: bool,
    pub is_ejected: bool,
}

/// What this leader has observed of a worker.
#[derive(Default)]
struct WorkerLoad {
    running_count: usize,
    running_cost_bytes: u64,
    suspected_at: Option<Instant>,
    last_assigned_at: Option<Instant>,
}

impl WorkerLoad {
    fn is_suspected(&self) -> bool {
        (self.suspected_at).is_some_and(|time| time.elapsed() < SUSPICION_PERIOD)
    }
}

/// The workers that are not ejected, or all if there is no such worker.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    /// At least 1, like `slot_count`.
    pub worker_count: usize,
    pub slot_count: usize,
    /// The mean of their base loads, in which a node without lookups counts as 0.
    pub base_load_share: f64,
}

#[derive(Default)]
pub(crate) struct WorkerTable(HashMap<NodeId, (WorkerInfo, WorkerLoad)>);

impl WorkerTable {
    /// Replaces the workers, and keeps the loads of those that remain.
    pub fn set_workers(&mut self, workers: impl Iterator<Item = WorkerInfo>) {
        let mut previous = std::mem::take(&mut self.0);
        for info in workers {
            let load = previous.remove(&info.node.id).map(|(_, load)| load);
            (self.0).insert(info.node.id, (info, load.unwrap_or_default()));
        }
    }

    pub fn list_ids(&self) -> Vec<NodeId> {
        self.0.keys().copied().collect()
    }

    pub fn compute_capacity(&self) -> Capacity {
        let workers = self.0.values().map(|(info, _)| info);
        let are_all_ejected = workers.clone().all(|info| info.is_ejected);
        let (mut worker_count, mut slot_count, mut load_percent) = (0, 0, 0.0);
        for info in workers.filter(|info| are_all_ejected || !info.is_ejected) {
            worker_count += 1;
            slot_count += usize::from(info.status.slot_count);
            load_percent += f64::from(info.status.base_load_percent.unwrap_or(0));
        }
        Capacity {
            worker_count: worker_count.max(1),
            slot_count: slot_count.max(1),
            base_load_share: load_percent / 100.0 / worker_count.max(1) as f64,
        }
    }

    /// Returns whether worker `id` slows its transfers for its lookups.
    pub fn is_paced(&self, id: NodeId) -> bool {
        (self.0.get(&id)).is_some_and(|(info, _)| info.status.base_load_percent.is_some())
    }

    /// Returns whether a healthy worker outside `excluded` uses at most half of its slots.
    pub fn has_spare_worker(&self, excluded: &[NodeId]) -> bool {
        self.0.values().any(|(info, load)| {
            2 * load.running_count <= usize::from(info.status.slot_count)
                && !(info.is_ejected || load.is_suspected() || excluded.contains(&info.node.id))
        })
    }

    /// Counts a request on the worker outside `excluded` that has the least work for its weight
    /// afterwards, preferring those outside `tried`.
    pub fn assign_request(
        &mut self,
        cost_bytes: u64,
        tried: &[NodeId],
        excluded: &[NodeId],
    ) -> Option<NodeInfo> {
        let candidates =
            (self.0.values_mut()).filter(|(info, _)| !excluded.contains(&info.node.id));
        let (info, load) = candidates.min_by_key(|(info, load)| {
            let total_cost = load.running_cost_bytes as f64 + cost_bytes as f64;
            (
                tried.contains(&info.node.id),
                info.is_ejected,
                load.running_count >= usize::from(info.status.slot_count),
                (total_cost / compute_weight(info, load.is_suspected())) as u64,
                load.last_assigned_at,
            )
        })?;
        load.running_count += 1;
        load.running_cost_bytes = load.running_cost_bytes.saturating_add(cost_bytes);
        load.last_assigned_at = Some(Instant::now());
        Some(info.node.clone())
    }

    pub fn release_request(&mut self, id: NodeId, cost_bytes: u64) {
        if let Some((_, load)) = self.0.get_mut(&id) {
            load.running_count = load.running_count.saturating_sub(1);
            load.running_cost_bytes = load.running_cost_bytes.saturating_sub(cost_bytes);
        }
    }

    pub fn suspect_worker(&mut self, id: NodeId) {
        if let Some((_, load)) = self.0.get_mut(&id) {
            load.suspected_at = Some(Instant::now());
        }
    }
}

/// Returns the worker's relative share of the work.
fn compute_weight(info: &WorkerInfo, is_suspected: bool) -> f64 {
    let slot_weight = match info.status.base_load_percent {
        Some(percent) => {
            let spare_share = (MAX_USABLE_SHARE - f64::from(percent) / 100.0).max(MIN_SPARE_SHARE);
            // The leader's own work comes in bursts. A store's outage makes most nodes suspected, and
            // the few others must not get all scans then.
            match info.is_leader || is_suspected {
                true => spare_share / 3.0,
                false => spare_share,
            }
        }
        None if is_suspected => MIN_SPARE_SHARE,
        None if info.node.roles.serve => IDLE_WEIGHT,
        None => INDEX_ONLY_WEIGHT,
    };
    slot_weight * f64::from(info.status.slot_count)
}

#[cfg(test)]
mod tests {
    use lakeseek_types::Roles;

    use super::*;

    /// Node 0 leads, and node 1 is ejected.
    fn build_table(base_load_percents: &[Option<u8>]) -> WorkerTable {
        let build_info = |(id, base_load_percent): (NodeId, &Option<u8>)| WorkerInfo {
            node: NodeInfo {
                id,
                url: String::new(),
                rpc_address: String::new(),
                zone: String::new(),
                roles: Roles {
                    serve: true,
                    index: true,
                },
            },
            status: WorkerStatus {
                slot_count: 5,
                base_load_percent: *base_load_percent,
            },
            is_leader: id == 0,
            is_ejected: id == 1,
        };
        let mut table = WorkerTable::default();
        table.set_workers((0..).zip(base_load_percents).map(build_info));
        table
    }

    fn count_assignments(table: &mut WorkerTable, request_count: usize) -> Vec<usize> {
        let mut counts = vec![0; table.0.len()];
        for _ in 0..request_count {
            counts[table.assign_request(450 << 20, &[], &[]).unwrap().id as usize] += 1;
        }
        counts
    }

    #[test]
    fn busy_and_ejected_nodes_and_the_leader_scan_last() {
        let mut table = build_table(&[45, 10, 80, 40, 45, 50].map(Some));
        assert_eq!(count_assignments(&mut table, 3), [0, 0, 0, 1, 1, 1]);
        assert_eq!(count_assignments(&mut table, 3), [0, 0, 0, 1, 1, 1]);
        assert_eq!(table.compute_capacity().slot_count, 25);
        assert_eq!(count_assignments(&mut table, 19), [5, 0, 5, 3, 3, 3]);
    }

    #[test]
    fn nodes_without_lookups_scan_first_and_evenly() {
        let mut table = build_table(&[None, None, None, Some(45)]);
        assert_eq!(count_assignments(&mut table, 8), [4, 0, 4, 0]);
    }

    #[test]
    fn a_status_is_readable_unless_it_is_from_an_earlier_revision() {
        for base_load_percent in [None, Some(70)] {
            let status = WorkerStatus {
                slot_count: 5,
                base_load_percent,
            };
            assert_eq!(WorkerStatus::decode(&status.encode()), Some(status));
        }
        assert_eq!(WorkerStatus::decode(&[5, 2]), None);
    }
}
