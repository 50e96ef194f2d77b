//! Checks the safety properties against the store's true history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use lakeseek_cluster::HeadRecord;
use lakeseek_cluster::protocol::{Head, LEASE_PERIOD};
use lakeseek_types::{FileId, StoredFormat, Version};
use tokio::time::Instant;

#[derive(Default)]
pub struct LookupStatistics {
    pub leased_count: u64,
    pub refusal_count: u64,
    pub confirmation_latencies: Vec<Duration>,
    /// For each lookup that read data, how long its confirmation took after that read.
    pub added_waits: Vec<Duration>,
}

impl LookupStatistics {
    pub fn count_answers(&self) -> u64 {
        self.leased_count + self.confirmation_latencies.len() as u64
    }

    pub fn compute_confirmed_share(&self) -> f64 {
        self.confirmation_latencies.len() as f64 / self.count_answers() as f64
    }

    pub fn compute_confirmation_p99(&self) -> Duration {
        let mut latencies = self.confirmation_latencies.clone();
        latencies.sort();
        latencies[latencies.len() * 99 / 100]
    }
}

#[derive(Default)]
pub struct Auditor {
    /// The highest version that a stored head has ever listed as active, or a read has activated.
    pub active_version: Option<Version>,
    /// The same, since the last restore under a stopped cluster.
    pub stored_version: Option<Version>,
    activated_versions: BTreeSet<Version>,
    /// By its content, the pending version and the write time of each head that a read may activate.
    proposals: BTreeMap<Vec<u8>, (Version, Instant)>,
    /// The versions of those heads that the store still returned after a lease period.
    due_versions: BTreeSet<Version>,
    /// The position of each version in the order of allocation.
    allocated_versions: BTreeMap<Version, u64>,
    /// Whether that order replaces the order of numbers, which a restore and a slow clock can lower.
    pub uses_allocation_order: bool,
    allocated_file_ids: BTreeMap<u64, BTreeSet<FileId>>,
    pub publication_count: u64,
    /// Of the last head that was written, and of the last one with a pending version.
    pub publisher_id: u64,
    pub proposer_id: u64,
    pub lookups: LookupStatistics,
    /// The answers of these nodes are checked, but left out of `lookups`.
    pub unmeasured_nodes: BTreeSet<usize>,
    pub violations: Vec<String>,
}

pub fn decode_head(bytes: &[u8]) -> Head {
    let (envelope, _checksum_line) = bytes.split_last_chunk::<10>().unwrap();
    HeadRecord::decode("head", envelope).unwrap().head
}

impl Auditor {
    fn get_rank(&self, version: Option<Version>) -> Option<u64> {
        version.map(|version| match self.uses_allocation_order {
            true => self.allocated_versions[&version],
            false => version,
        })
    }

    /// Nodes may continue from the backup and reuse its file ids, but must not answer from it.
    pub fn record_restore(&mut self) {
        self.stored_version = None;
        self.allocated_file_ids.clear();
    }

    pub fn record_head_write(&mut self, bytes: &[u8]) {
        let head = decode_head(bytes);
        self.publisher_id = head.publisher_id;
        if head.pending.is_some() {
            self.proposer_id = head.publisher_id;
        }
        if let Some(pending) = head.get_read_activation_delay().and(head.pending) {
            self.proposals
                .insert(bytes.to_vec(), (pending.version, Instant::now()));
        }
        let Some(version) = head.active_version() else {
            return;
        };
        if Some(version) < self.stored_version {
            self.violations.push(format!(
                "head lists {version} as active after {:?}",
                self.stored_version
            ));
        }
        self.stored_version = self.stored_version.max(Some(version));
        self.record_activation(version);
    }

    pub fn record_head_read(&mut self, bytes: &[u8]) {
        if let Some((version, written_at)) = self.proposals.get(bytes)
            && written_at.elapsed() >= LEASE_PERIOD
        {
            self.due_versions.insert(*version);
        }
    }

    fn record_activation(&mut self, version: Version) {
        self.active_version =
            std::cmp::max_by_key(self.active_version, Some(version), |it| self.get_rank(*it));
        self.activated_versions.insert(version);
    }

    /// `active_at_arrival` is the value of `active_version` when the request arrived.
    pub fn record_answer(&mut self, active_at_arrival: Option<Version>, version: Version) {
        if self.get_rank(Some(version)) < self.get_rank(active_at_arrival) {
            self.violations.push(format!(
                "stale answer at {version} after {active_at_arrival:?} was activated"
            ));
        }
        if self.activated_versions.contains(&version) {
            return;
        }
        if self.due_versions.contains(&version) {
            self.record_activation(version);
        } else {
            self.violations
                .push(format!("version {version} was used before its activation"));
        }
    }

    pub fn record_allocation(
        &mut self,
        incarnation: u64,
        version: Version,
        file_ids: Range<FileId>,
    ) {
        let allocated = self.allocated_file_ids.entry(incarnation).or_default();
        let rank = self.allocated_versions.len() as u64;
        if self.allocated_versions.insert(version, rank).is_some()
            || !file_ids.clone().all(|id| allocated.insert(id))
        {
            self.violations.push(format!(
                "version {version} or file ids {file_ids:?} were issued twice"
            ));
        }
    }
}
