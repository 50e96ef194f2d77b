//! The periodic work of a session: its fence, checks for damage, and garbage collection.

use std::time::Duration;

use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use super::builds::Builds;
use crate::error::Result;
use crate::leader::garbage::{self, GarbageCollector};
use crate::leader::verification::{handle_damage_report, load_or_restore_version};

/// Each maintenance costs a PUT and four GETs, so it gets rarer while the index does not change.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
const IDLE_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Maintenance {
    collector: GarbageCollector,
    /// See `PositionCopies::start_synchronization`.
    position_synchronization: Option<AbortOnDropHandle<()>>,
    maintained_at: Option<Instant>,
    /// When the session began, or last needed a new version.
    changed_at: Instant,
}

impl Maintenance {
    pub fn new() -> Self {
        Self {
            collector: GarbageCollector::default(),
            position_synchronization: None,
            maintained_at: None,
            changed_at: Instant::now(),
        }
    }

    pub fn record_change(&mut self) {
        self.changed_at = Instant::now();
    }

    fn is_due(&self, is_collection_due: bool, purge_deadline: Duration) -> bool {
        let interval = (self.changed_at.elapsed() / 2 * u32::from(!is_collection_due))
            .clamp(MAINTENANCE_INTERVAL, IDLE_MAINTENANCE_INTERVAL)
            .min(garbage::compute_interval(purge_deadline));
        self.maintained_at
            .is_none_or(|time| time.elapsed() >= interval)
    }
}

impl Session {
    /// Detects a lost `head` and damaged objects, and collects garbage.
    pub(super) async fn run_due_maintenance(&mut self) -> Result<()> {
        if self.builds.is_building() {
            self.maintenance.record_change();
        }
        let is_collection_due = self.maintenance.collector.is_due();
        if !self
            .maintenance
            .is_due(is_collection_due, self.writer.context.purge_deadline)
            && !self.writer.is_head_replaced()
        {
            return Ok(());
        }
        self.maintenance.maintained_at = Some(Instant::now());
        self.writer.check_fence().await?;
        let verified = self.verify_current().await;
        if self.discard_if_damaged(verified)?.is_none() {
            self.builds.discard_current();
        }
        self.check_damage_report().await?;
        if is_collection_due {
            let builds = Vec::from_iter(self.builds.iter());
            self.maintenance
                .collector
                .start_pass(&self.writer, &builds)
                .await;
        }
        Ok(())
    }

    /// Repairs the objects of the served version, or fails with index damage.
    async fn verify_current(&mut self) -> Result<()> {
        let writer = &self.writer;
        if let Some((build, served)) = self.builds.get_current_mut().zip(writer.served.as_ref()) {
            tokio::try_join!(
                load_or_restore_version(writer, served.version),
                build.verify_tracker_log(writer),
            )?;
        }
        Ok(())
    }

    pub(super) async fn check_damage_report(&mut self) -> Result<()> {
        let writer = &self.writer;
        if let Some((build, served)) = self.builds.get_current_mut().zip(writer.served.as_ref())
            && let Some(url) = handle_damage_report(writer, served, &mut build.state).await?
            && self.damaged_generation.replace(served.generation) != Some(served.generation)
        {
            tracing::error!(
                index = writer.index.config.name,
                url,
                "the index is damaged; rebuilding it from the table"
            );
        }
        Ok(())
    }

    /// Starts a synchronization if one is due, and the served version has the only tracker.
    pub(super) fn synchronize_position_copies(&mut self) {
        let (writer, task) = (&self.writer, &mut self.maintenance.position_synchronization);
        if let Builds::Following { current } = &self.builds
            && !current.state.has_steps()
            && task.as_ref().is_none_or(|task| task.is_finished())
        {
            let tracker = writer.tracker_copies.get(&current.state.tracker_log);
            let copies = writer.position_copies.clone();
            let interval = garbage::compute_interval(writer.context.purge_deadline);
            *task = tracker.map(|tracker| {
                copies.start_synchronization(writer.table_reader.clone(), tracker, interval)
            });
        }
    }
}
