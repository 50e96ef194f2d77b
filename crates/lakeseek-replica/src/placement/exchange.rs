//! Distributes the range table, and each node's report of the ranges that it has loaded.
//!
//! Every node keeps one call to the coordinator open. The request carries the node's report, and the
//! reply comes once the coordinator's view has changed. The coordinator also stores the table, so
//! that a restarted cluster finds its ranges on its disks. A lost or outdated view costs only time.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakeseek_cluster::FormatLevel;
use lakeseek_cluster::rpc::methods::EXCHANGE_PLACEMENT_METHOD;
use lakeseek_index::PositionRange;
use lakeseek_metadata::{read_intact_object, write_object};
use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::join_url;
use lakeseek_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::GenerationId;
use super::absences::Absences;
use super::table::{RangeTable, list_present_owners};
use crate::metrics::METRICS;
use crate::{ReplicaContext, ReplicaService};

/// How long the coordinator holds a call while nothing changes.
const MAX_HOLD_TIME: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(12);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LEVEL_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Each change costs the coordinator one call from every member.
const CHANGE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(4);
/// The first table waits for the reports of the nodes that hold the placement of release 0.3.2.
const FIRST_REPORTS_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the time for which a lost table object stays missing.
const MAX_WRITE_INTERVAL: Duration = Duration::from_mins(5);

/// The keys of one index for which a node answers probes from its own copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LoadedRanges {
    pub generation: GenerationId,
    /// Ascending, and not adjacent.
    pub ranges: Vec<PositionRange>,
}

/// By index name.
type Report = BTreeMap<String, LoadedRanges>;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Revision {
    /// Random, for each term of a coordinator.
    term_id: u64,
    number: u64,
}

/// The table and the reports, each with the number of the revision that last changed it.
#[derive(Clone, Default)]
pub(crate) struct ClusterView {
    revision: Revision,
    table: Option<(u64, Arc<RangeTable>)>,
    reports: BTreeMap<NodeId, (u64, Arc<Report>)>,
}

/// Omits the values that the caller has.
#[derive(Serialize, Deserialize)]
struct ViewUpdate {
    revision: Revision,
    table: Option<Arc<RangeTable>>,
    reports: Vec<(NodeId, Option<Arc<Report>>)>,
}

impl ClusterView {
    pub fn get_table(&self) -> Option<&Arc<RangeTable>> {
        self.table.as_ref().map(|(_, table)| table)
    }

    pub fn get_loaded_ranges(&self, node_id: NodeId, index_name: &str) -> Option<&LoadedRanges> {
        self.reports.get(&node_id)?.1.get(index_name)
    }

    fn compute_update(&self, known: Revision) -> ViewUpdate {
        let is_new = |number| known.term_id != self.revision.term_id || number > known.number;
        let reports = self.reports.iter();
        ViewUpdate {
            revision: self.revision,
            table: self.table.clone().filter(|it| is_new(it.0)).map(|it| it.1),
            reports: reports
                .map(|(id, (number, report))| (*id, is_new(*number).then(|| report.clone())))
                .collect(),
        }
    }

    /// Only a coordinator compares the numbers of values, so they become 0.
    fn apply_update(&self, update: ViewUpdate) -> Self {
        let reports = update.reports.into_iter().filter_map(|(id, report)| {
            let report = report.or_else(|| Some(self.reports.get(&id)?.1.clone()))?;
            Some((id, (0, report)))
        });
        let table = update.table.or_else(|| self.get_table().cloned());
        Self {
            revision: update.revision,
            table: table.map(|table| (0, table)),
            reports: reports.collect(),
        }
    }
}

/// One node's side of the exchange.
#[derive(Default)]
pub(crate) struct PlacementExchange {
    /// `None` until the stored table has been read.
    pub view: watch::Sender<Option<Arc<ClusterView>>>,
    own_report: watch::Sender<Report>,
    /// What this node distributes while it is the coordinator.
    coordinated_view: watch::Sender<Option<Arc<ClusterView>>>,
    received_reports: watch::Sender<BTreeMap<NodeId, Arc<Report>>>,
}

impl PlacementExchange {
    pub fn set_loaded_ranges(&self, index_name: &str, loaded: Option<LoadedRanges>) {
        self.own_report.send_if_modified(|report| {
            let previous = match &loaded {
                Some(loaded) => report.insert(index_name.into(), loaded.clone()),
                None => report.remove(index_name),
            };
            previous != loaded
        });
    }

    /// Runs until it is dropped.
    pub async fn run(&self, context: &ReplicaContext) {
        let cluster = &context.cluster;
        if cluster.get_format_level() < FormatLevel::V0_4 {
            self.view.send_replace(Some(Arc::default()));
        }
        while cluster.get_format_level() < FormatLevel::V0_4 {
            sleep(LEVEL_POLL_INTERVAL).await;
        }
        self.view.send_replace(Some(Arc::new(ClusterView {
            table: read_table(context).await.map(|table| (0, table)),
            ..ClusterView::default()
        })));
        let mut coordinators = cluster.subscribe_coordinator();
        loop {
            let coordinator = coordinators.borrow_and_update().clone();
            let run_term = async {
                let Some(node) = coordinator.map(|coordinator| coordinator.node) else {
                    return pending().await;
                };
                let follow = self.follow_coordinator(context, &node.rpc_address);
                match node.rpc_address == cluster.node().rpc_address {
                    true => {
                        tokio::join!(
                            self.update_view(context),
                            self.store_tables(context),
                            follow
                        )
                        .0
                    }
                    false => follow.await,
                }
            };
            tokio::select! {
                biased;
                Ok(()) = coordinators.changed() => self.coordinated_view.send_replace(None),
                () = run_term => None,
            };
        }
    }

    fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone().unwrap_or_default()
    }

    async fn follow_coordinator(&self, context: &ReplicaContext, address: &str) {
        let (cluster, mut reports) = (&context.cluster, self.own_report.subscribe());
        let mut failure_count = 0;
        loop {
            let (view, report) = (self.get_view(), reports.borrow_and_update().clone());
            let (rpc, request) = (cluster.rpc(), (cluster.node().id, report, view.revision));
            let call = rpc.call_typed(address, EXCHANGE_PLACEMENT_METHOD, &request, CALL_TIMEOUT);
            let result: Result<ViewUpdate, _> = tokio::select! {
                biased;
                result = call => result,
                _ = reports.changed() => continue,
            };
            match result {
                Ok(update) if update.revision == view.revision => failure_count = 0,
                Ok(update) => {
                    failure_count = 0;
                    self.view
                        .send_replace(Some(view.apply_update(update).into()));
                }
                Err(error) => {
                    tracing::debug!(%error, "the coordinator did not send the placement");
                    failure_count += 1;
                    sleep(RetryPolicy::URGENT.get_delay(failure_count)).await;
                }
            }
        }
    }

    /// Runs on the coordinator. It continues the view that this node had as a follower.
    async fn update_view(&self, context: &ReplicaContext) {
        let mut view = ClusterView::clone(&self.get_view());
        view.revision = Revision {
            term_id: lakeseek_runtime::random(),
            number: 0,
        };
        let tables = [read_table(context).await, view.get_table().cloned()];
        let newest_table = tables.into_iter().flatten().max_by_key(|it| it.sequence);
        view.table = newest_table.map(|table| (0, table));
        self.received_reports.send_replace(BTreeMap::new());
        let mut members = context.cluster.subscribe_members();
        let mut reports = self.received_reports.subscribe();
        let (started_at, mut absences, mut placed_owners) =
            (Instant::now(), Absences::default(), None);
        loop {
            let (nodes, number) = (
                members.borrow_and_update().clone(),
                view.revision.number + 1,
            );
            let present = list_present_owners(&nodes);
            let is_member = |id: &NodeId| nodes.binary_search_by_key(id, |node| node.id).is_ok();
            let mut has_changed = false;
            for (id, _) in view.reports.extract_if(.., |id, _| !is_member(id)) {
                self.received_reports
                    .send_modify(|reports| drop(reports.remove(&id)));
                has_changed = true;
            }
            for (id, report) in reports.borrow_and_update().iter() {
                if is_member(id) && view.reports.get(id).is_none_or(|it| it.1 != *report) {
                    view.reports.insert(*id, (number, report.clone()));
                    has_changed = true;
                }
            }
            let table = view.get_table().cloned().unwrap_or_default();
            let expired =
                absences.list_expired_owners(&table.owners, &present, context.rereplication_delay);
            let can_place = view.table.is_some()
                || started_at.elapsed() >= FIRST_REPORTS_TIMEOUT
                || present
                    .iter()
                    .all(|it| view.reports.contains_key(&it.node_id));
            if can_place && (placed_owners.as_ref() != Some(&present) || !expired.is_empty()) {
                // Hundreds of nodes that join at once take seconds.
                let inputs = (
                    table.clone(),
                    present.clone(),
                    expired.clone(),
                    context.replica_count,
                );
                let build = spawn_blocking(move || {
                    let (table, present, expired, replica_count) = inputs;
                    table.build_next(&present, &expired, replica_count)
                });
                let next = build.await.unwrap_or_else(|_| RangeTable::clone(&table));
                if next != *table {
                    log_table(&next, expired.len());
                    (view.table, has_changed) = (Some((number, next.into())), true);
                }
                placed_owners = Some(present);
            }
            if has_changed || self.coordinated_view.borrow().is_none() {
                view.revision.number = number;
                self.coordinated_view
                    .send_replace(Some(view.clone().into()));
                sleep(CHANGE_INTERVAL_PER_MEMBER * nodes.len() as u32).await;
            }
            tokio::select! {
                biased;
                Ok(()) = members.changed() => {}
                _ = reports.changed() => {}
                () = sleep(CHECK_INTERVAL) => {}
            }
        }
    }

    /// Runs on the coordinator.
    async fn store_tables(&self, context: &ReplicaContext) {
        let (mut views, url) = (self.coordinated_view.subscribe(), build_table_url(context));
        let get_table = |view: &Option<Arc<ClusterView>>| view.as_ref()?.get_table().cloned();
        let (mut stored, mut failure_count) = (None, 0);
        loop {
            let change = views.wait_for(|view| get_table(view) != stored);
            drop(timeout(MAX_WRITE_INTERVAL, change).await);
            let Some(table) = get_table(&views.borrow()) else {
                continue;
            };
            match write_object(&context.storage, &url, &*table).await {
                Ok(()) => (stored, failure_count) = (Some(table), 0),
                Err(error) => {
                    failure_count += 1;
                    if failure_count == 1 {
                        tracing::warn!(%error, "cannot store the placement; retrying");
                    }
                    sleep(RetryPolicy::BACKGROUND.get_delay(failure_count)).await;
                }
            }
        }
    }
}

fn log_table(table: &RangeTable, expired_count: usize) {
    METRICS.placement_changes.inc();
    tracing::info!(
        owner_count = table.owners.len(),
        expired_count,
        range_count = table.ranges.len(),
        "changed the placement"
    );
}

fn build_table_url(context: &ReplicaContext) -> String {
    join_url(&context.index_store, "cluster/placement")
}

/// Returns `None` unless the stored table can be read in time.
async fn read_table(context: &ReplicaContext) -> Option<Arc<RangeTable>> {
    let url = build_table_url(context);
    let read = read_intact_object::<RangeTable>(&context.storage, &url);
    timeout(READ_TIMEOUT, read).await.ok()?.ok()?.map(Arc::new)
}

pub(crate) async fn handle_exchange(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Vec<u8>> {
    let (node_id, report, known): (NodeId, Arc<Report>, Revision) = postcard::from_bytes(&request)?;
    let exchange = &service.resources.placement_exchange;
    let mut views = exchange.coordinated_view.subscribe();
    // The caller can learn of this node's election before this node has read the stored table.
    let term_start = timeout(READ_TIMEOUT, views.wait_for(Option::is_some));
    anyhow::ensure!(term_start.await.is_ok(), "this node is not the coordinator");
    exchange
        .received_reports
        .send_if_modified(|reports| reports.insert(node_id, report.clone()) != Some(report));
    let change = views.wait_for(|view| view.as_ref().is_none_or(|view| view.revision != known));
    drop(timeout(MAX_HOLD_TIME, change).await);
    let view = views.borrow().clone();
    let view = view.ok_or_else(|| anyhow::anyhow!("this node's term as coordinator has ended"))?;
    Ok(postcard::to_stdvec(&view.compute_update(known))?)
}
