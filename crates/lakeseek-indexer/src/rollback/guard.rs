//! The leader's side of the rollback rule: checks every polled state of the table before any step is
//! planned from it, and records every version before it is activated.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::HeadWatcher;
use lakeseek_metadata::{
    Approval, IndexPaths, ServedRecord, ServedRecords, SnapshotRef, TableRef, VersionManifest,
    load_local_records, load_peer_records,
};
use lakeseek_storage::Storage;
use lakeseek_table::{Descent, TableState};
use lakeseek_types::Version;
use tokio::time::{Instant, sleep_until};

use super::check::{RollbackCheck, describe_hold};
use crate::error::{IndexingError, Result};
use crate::{IndexConfig, RollbackPolicy};

/// Running nodes notice a lost index store and merge their records into it within this time.
const RECORD_REPAIR_TIMEOUT: Duration = Duration::from_secs(3);
/// While nothing is published, the approval is stored this often, so that the next leader needs only
/// the table's history since then.
const APPROVAL_SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// During a hold, the check takes at most about the inverse of this as its share of the time.
const HOLD_CHECK_DELAY_RATIO: u32 = 10;

pub(crate) struct RollbackGuard {
    check: RollbackCheck,
    head: HeadWatcher,
    policy: RollbackPolicy,
    records: ServedRecords,
    /// A version that some record must reach; see [`RollbackCheck::load_records`].
    served_version: Option<Version>,
    /// The table of the last check, and the version of its record.
    checked: Option<(TableRef, Option<Version>)>,
    polled_table: Option<Arc<TableState>>,
    /// The last state that passed the check.
    approval: Option<Approval>,
    /// Each state that was polled since this version was allocated descends from the one before.
    unbroken_since: Version,
    /// Steps up to this version were planned before a rollback, or against another record.
    outdated_until: Version,
    opened_at: Instant,
    saved_at: Instant,
    next_hold_check_at: Instant,
}

impl RollbackGuard {
    pub async fn open(
        storage: &Storage,
        paths: &IndexPaths,
        config: &IndexConfig,
        head: HeadWatcher,
        head_version: Option<Version>,
        temporary_directory: &Path,
    ) -> Result<Self> {
        let directory = temporary_directory.into();
        let check = RollbackCheck::new(config, storage, paths.clone(), directory);
        let local_records = load_local_records(&head).await;
        let now = Instant::now();
        let (records, served_version) = check.load_records(local_records, head_version).await?;
        Ok(Self {
            records,
            served_version,
            check,
            head,
            policy: config.rollback_policy,
            checked: None,
            polled_table: None,
            approval: None,
            unbroken_since: 0,
            outdated_until: 0,
            opened_at: now,
            saved_at: now,
            next_hold_check_at: now,
        })
    }

    /// Returns the hold of the last check, which may have been that of an earlier leader.
    pub fn get_hold(&self) -> Option<IndexingError> {
        let message = self.records.get_hold_message()?;
        (self.policy == RollbackPolicy::Hold).then(|| IndexingError::Rollback(message.into()))
    }

    /// Fails if the index must not follow `table`. Later steps have versions above `last_version`.
    pub async fn check_table(
        &mut self,
        table: &Arc<TableState>,
        last_version: Version,
    ) -> Result<()> {
        self.polled_table = Some(table.clone());
        let table_ref = self.check.build_table_ref(table);
        let is_held = self.records.get_hold_message().is_some();
        let lacks_record = self.records.find(&table_ref).is_none()
            || self.records.get_newest_version() < self.served_version;
        if lacks_record && !table.has_every_commit_after(0) {
            sleep_until(self.opened_at + RECORD_REPAIR_TIMEOUT).await;
        }
        let known_approval = self.records.find(&table_ref).map(|record| record.approval);
        let is_other_table = self
            .checked
            .as_ref()
            .is_none_or(|(last, _)| *last != table_ref);
        if is_other_table {
            self.merge_peer_records().await;
        }
        if is_held || is_other_table {
            let served_version = self.served_version;
            self.update_records(|records| records.record_lost_version(&table_ref, served_version))
                .await?;
        }
        let record = self.records.find(&table_ref).cloned();
        let checked = Some((table_ref, record.as_ref().map(|record| record.version)));
        if self.checked != checked {
            (self.checked, self.approval) = (checked, None);
            (self.unbroken_since, self.outdated_until) = (last_version, last_version);
        } else if let Some(hold) = self.get_hold()
            && Instant::now() < self.next_hold_check_at
            && known_approval == record.as_ref().map(|record| record.approval)
        {
            return Err(hold);
        }
        if self.policy == RollbackPolicy::Hold {
            self.check_descent(table, record, last_version).await?;
        }
        let snapshot = table.snapshot.as_ref().map(SnapshotRef::from);
        self.approval = Some(Approval { snapshot });
        self.save_approval().await
    }

    async fn check_descent(
        &mut self,
        table: &TableState,
        record: Option<ServedRecord>,
        last_version: Version,
    ) -> Result<()> {
        let started_at = Instant::now();
        let approval = self.approval.or_else(|| record.as_ref()?.approval);
        let descent = self.check.compare_with_approval(table, approval).await?;
        if descent == Descent::Descends {
            return Ok(());
        }
        self.unbroken_since = last_version;
        if descent != Descent::Unknown {
            self.outdated_until = last_version;
        }
        let Some(record) = record else {
            return Ok(());
        };
        let Some(ancestry) = self.check.find_hold(table, &record).await? else {
            return Ok(());
        };
        self.next_hold_check_at = started_at + started_at.elapsed() * HOLD_CHECK_DELAY_RATIO;
        (self.approval, self.outdated_until) = (None, last_version);
        let message = describe_hold(&record, &ancestry);
        if record.hold_message.as_ref() != Some(&message) {
            self.update_records(|records| {
                records.clear_holds();
                if let Some(stored) = records.find_mut(&record.table) {
                    stored.hold_message = Some(message.clone());
                }
            })
            .await?;
        }
        Err(IndexingError::Rollback(message))
    }

    /// Stores the end of a hold at once, and an approval that has not led to a version when it is due.
    async fn save_approval(&mut self) -> Result<()> {
        let (Some((table_ref, version)), approval) = (self.checked.clone(), self.approval) else {
            return Ok(());
        };
        let is_unsaved = self.records.find(&table_ref).is_some_and(|record| {
            let saved = record
                .approval
                .map_or(record.snapshot, |saved| saved.snapshot);
            Some(saved) != approval.map(|approval| approval.snapshot)
        });
        if !is_unsaved {
            self.saved_at = Instant::now();
        }
        if self.records.get_hold_message().is_none()
            && self.saved_at.elapsed() < APPROVAL_SAVE_INTERVAL
        {
            return Ok(());
        }
        self.update_records(|records| {
            records.clear_holds();
            let record = records.find_mut(&table_ref);
            if let Some(record) = record.filter(|record| Some(record.version) == version) {
                record.approval = approval;
            }
        })
        .await?;
        self.saved_at = Instant::now();
        Ok(())
    }

    /// Returns whether the snapshot of the step with `step_version` may still be published.
    pub fn is_step_current(&self, step_version: Version) -> bool {
        step_version > self.outdated_until
    }

    /// Stores the record of `manifest`. Fails if a node has meanwhile restored a newer record than
    /// the one against which the step was checked.
    pub async fn record_version(
        &mut self,
        manifest: &VersionManifest,
        step_version: Version,
    ) -> Result<()> {
        let mut record = ServedRecord::from(manifest);
        let approval = self.approval.filter(|_| step_version > self.unbroken_since);
        record.approval = approval.or(record.approval);
        if manifest.parent.is_none() {
            // A node with a newer record may have started during the build.
            self.merge_peer_records().await;
        }
        if let Some(table) = &self.polled_table {
            let previous = self.records.find(&record.table);
            record.set_append_base(previous, |first, last| table.has_only_appends(first, last));
        }
        let checked = self.checked.clone();
        let is_recorded = self
            .update_records(|records| {
                let version = records.find(&record.table).map(|stored| stored.version);
                // The second case is a write whose reply was lost.
                let is_checked = checked == Some((record.table.clone(), version))
                    || version == Some(record.version);
                if is_checked {
                    records.insert(record.clone());
                }
                is_checked
            })
            .await?;
        if !is_recorded {
            return Err(IndexingError::ServedRecordChanged);
        }
        self.checked = Some((record.table, Some(record.version)));
        (self.approval, self.saved_at) = (record.approval, Instant::now());
        Ok(())
    }

    pub fn find_record(&self, table: &TableState) -> Option<&ServedRecord> {
        self.records.find(&self.check.build_table_ref(table))
    }

    async fn merge_peer_records(&mut self) {
        for copy in load_peer_records(&self.head).await {
            self.records.merge_copy(&copy);
        }
    }

    /// Merges all known copies into the stored records, and applies `change` to them.
    async fn update_records<T>(
        &mut self,
        mut change: impl FnMut(&mut ServedRecords) -> T,
    ) -> Result<T> {
        let local_records = load_local_records(&self.head).await;
        let url = self.check.paths.served_records_url();
        let (records, output) = ServedRecords::update_stored(&self.check.storage, &url, |stored| {
            stored.merge_copy(&self.records);
            stored.merge_copy(&local_records);
            change(stored)
        })
        .await?;
        self.records = records;
        Ok(output)
    }
}
