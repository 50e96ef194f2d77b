//! Waits for a version that reflects the commit of `min_snapshot_id`.
//!
//! Iceberg's snapshot ids are random, so only the table's history shows whether the served snapshot
//! follows another one. All requests of a node share its loads of the table, at most one a second.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lakeseek_metadata::{VersionLog, VersionManifest, VersionState};
use lakeseek_source::{TableSource, TableState};
use lakeseek_types::Version;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::error::{ErrorCode, Result};

const MIN_LOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The unexpired history of the index's branch or tag.
struct Lineage {
    table_uuid: String,
    reference: String,
    /// By snapshot id, how many commits have followed that snapshot.
    ages: HashMap<i64, usize>,
}

impl Lineage {
    fn new(table: &TableState) -> Self {
        let oldest_parent = table.iter_history().last();
        let oldest_parent = oldest_parent.and_then(|snapshot| snapshot.parent_snapshot_id);
        let ids = table.iter_history().map(|snapshot| snapshot.snapshot_id);
        Self {
            table_uuid: table.table_uuid.clone(),
            reference: table.reference.clone(),
            ages: ids.chain(oldest_parent).zip(0..).collect(),
        }
    }

    fn find_served_age(&self, served: &VersionManifest) -> Option<usize> {
        let snapshot = served
            .snapshot
            .filter(|_| served.table_uuid == self.table_uuid)?;
        self.ages.get(&snapshot.id).copied()
    }
}

struct Load {
    started_at: Instant,
    /// `None` if its request has ended first.
    result: Option<Result<Arc<Lineage>>>,
}

pub(crate) struct SnapshotWaiter {
    source: Arc<dyn TableSource>,
    /// From the last successful load.
    lineage: parking_lot::Mutex<Option<Arc<Lineage>>>,
    last_load: Mutex<Option<Load>>,
}

impl SnapshotWaiter {
    pub fn new(source: Arc<dyn TableSource>) -> Self {
        Self {
            source,
            lineage: Default::default(),
            last_load: Mutex::default(),
        }
    }

    /// Returns an active version whose snapshot is `snapshot_id` or a descendant of it. It waits
    /// until the future is dropped, so the caller sets the timeout.
    pub async fn wait_for_snapshot(
        &self,
        versions: &VersionLog,
        snapshot_id: i64,
    ) -> Result<Version> {
        let (mut listed, mut was_committed) = (versions.subscribe(), false);
        loop {
            let active = listed.borrow_and_update().active.clone();
            if let Some(served) = active.as_ref().map(|state| &state.manifest)
                && self
                    .is_reflected(served, snapshot_id, &mut was_committed)
                    .await?
            {
                return Ok(served.version);
            }
            let get_version =
                |state: &Option<Arc<VersionState>>| Some(state.as_ref()?.manifest.version);
            let is_changed = listed.wait_for(|it| get_version(&it.active) != get_version(&active));
            is_changed.await.expect("`versions` owns the sender");
        }
    }

    /// `was_committed` is whether any load for this request has shown `snapshot_id`.
    async fn is_reflected(
        &self,
        served: &VersionManifest,
        snapshot_id: i64,
        was_committed: &mut bool,
    ) -> Result<bool> {
        let served_id = served.snapshot.map(|snapshot| snapshot.id);
        if served_id == Some(snapshot_id) || self.source.has_ordered_snapshot_ids() {
            return Ok(served_id >= Some(snapshot_id));
        }
        let has_both = |lineage: &Arc<Lineage>| {
            lineage.ages.contains_key(&snapshot_id) && lineage.find_served_age(served).is_some()
        };
        let known = self.lineage.lock().clone();
        *was_committed |= known
            .as_ref()
            .is_some_and(|it| it.ages.contains_key(&snapshot_id));
        let lineage = match known.filter(has_both) {
            Some(lineage) => lineage,
            None => self.load_lineage().await?,
        };
        let (served_age, age) = (
            lineage.find_served_age(served),
            lineage.ages.get(&snapshot_id),
        );
        *was_committed |= age.is_some();
        if !*was_committed {
            return Err(ErrorCode::BadRequest.with_message(format_args!(
                "min_snapshot_id is {snapshot_id}, which the history of {:?} lacks: it is wrong, \
                 belongs to another branch, or has expired",
                lineage.reference
            )));
        }
        // A snapshot that has expired precedes all that are left.
        Ok(served_age.is_some_and(|served_age| age.is_none_or(|age| served_age <= *age)))
    }

    /// Returns the result of a load that starts after this call.
    async fn load_lineage(&self) -> Result<Arc<Lineage>> {
        let called_at = Instant::now();
        let mut last_load = self.last_load.lock().await;
        if let Some(Load { started_at, result }) = &*last_load {
            if let Some(result) = result.as_ref().filter(|_| *started_at >= called_at) {
                return result.clone();
            }
            sleep_until(*started_at + MIN_LOAD_INTERVAL).await;
        }
        let load = last_load.insert(Load {
            started_at: Instant::now(),
            result: None,
        });
        let result = match self.source.load().await {
            Ok(table) => Ok(Arc::new(Lineage::new(&table))),
            Err(error) => Err(ErrorCode::VersionUnavailable.with_message(format_args!(
                "cannot load the table to find min_snapshot_id: {error}"
            ))),
        };
        if let Ok(lineage) = &result {
            *self.lineage.lock() = Some(lineage.clone());
        }
        load.result.insert(result).clone()
    }
}
