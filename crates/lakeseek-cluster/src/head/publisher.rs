//! The leader's side of publication.
//!
//! Every write is conditional on the head that it was computed from. After a conflict or an unknown
//! outcome the publisher reads the head again, stops if it names another publisher, and otherwise
//! recomputes the write. A lost reply can therefore skip numbers, but never issues one twice.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::ETag;
use lakeseek_types::{FileId, Version};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::access::HeadRecord;
use super::protocol::{Activator, Head, Observation, Publication};
use super::quorum::Voter;
use super::succession::TAKEOVER_DELAY;
use super::watcher::{HeadState, HeadTracker, HeadWatcher};
use crate::{BootTime, ClusterError};

const PROPOSAL_READ_INTERVAL: Duration = Duration::from_millis(80);

/// Finds out when a slow `write` takes effect. Lookups wait from 2.2 s after the last request that is
/// known to precede a proposal, until 2.02 s after the first that is known to follow it.
async fn read_during_write<T>(tracker: &Arc<HeadTracker>, write: impl Future<Output = T>) -> T {
    let mut write = pin!(write);
    loop {
        match timeout(PROPOSAL_READ_INTERVAL, &mut write).await {
            Ok(result) => return result,
            Err(_) => tracker.start_store_read(),
        }
    }
}

/// The only writer of one index's versions, until another is opened.
///
/// After an error or a cancelled call the outcome is unknown: open another publisher and continue
/// from its [`Self::get_state`].
pub struct Publisher {
    tracker: Arc<HeadTracker>,
    id: u64,
    /// This publisher proposes nothing earlier.
    delay_end: BootTime,
    head: Head,
    /// `None` when the stored head may differ from `head`.
    etag: Option<ETag>,
    /// Of the next or current proposal.
    voters: Vec<Voter>,
}

impl Publisher {
    pub(crate) async fn open(watcher: HeadWatcher, epoch: u64) -> Result<Self, ClusterError> {
        let tracker = watcher.0;
        let (head, etag) = tracker.load_for_write().await?;
        let id = tracker.context.tasks.runtime.generate_random();
        let mut publisher = Self {
            tracker,
            id,
            delay_end: BootTime::default(),
            head,
            etag: Some(etag),
            voters: Vec::new(),
        };
        // Any of the attempts may be the one that takes effect, so the latest end applies.
        let delay_end = Mutex::new(Some(BootTime::default()));
        while !publisher.is_named_by(&publisher.head) {
            publisher.tracker.request_grant(&publisher.head).await;
            publisher
                .tracker
                .wait_until_grant_is_usable(&publisher.head)
                .await;
            // A write that kept a pending version would start a lease, which no activating read awaits.
            let awaited = publisher.head;
            let is_due = publisher
                .tracker
                .wait_for_activation_time(awaited, Activator::Other, Duration::ZERO)
                .await;
            if awaited.pending.is_some() && !is_due {
                publisher.etag = None;
            }
            let update = publisher.update_head(|publisher, head| {
                if head.leader_epoch > epoch {
                    // If the leader object was lost or restored, the next term must pass this epoch.
                    let minimum_epoch = &publisher.tracker.context.minimum_epoch;
                    minimum_epoch.fetch_max(head.leader_epoch, Ordering::Relaxed);
                    return Err(publisher.build_fenced_error());
                }
                let can_write = head.pending.is_none() || is_due && head == awaited;
                if !can_write || publisher.is_named_by(&head) {
                    return Ok(None);
                }
                let is_held = publisher.tracker.get_blocking_hold().is_some();
                let end = publisher
                    .tracker
                    .succession
                    .lock()
                    .start_takeover(&head, is_held);
                let mut delay_end = delay_end.lock();
                *delay_end = delay_end.zip(end).map(|(left, right)| left.max(right));
                Ok(Some(Head {
                    leader_epoch: epoch,
                    publisher_id: id,
                    ..head.activate_pending()
                }))
            });
            update.await?;
        }
        let (tracker, now) = (&publisher.tracker, publisher.tracker.context.now());
        let delay_end = delay_end.into_inner().unwrap_or_else(|| {
            tracing::info!(
                index = tracker.index,
                "the previous publisher may still be running, so this one publishes nothing for {TAKEOVER_DELAY:?}"
            );
            now + TAKEOVER_DELAY
        });
        tracker.succession.lock().record_term(id, delay_end);
        let store_publisher = tracker.clone().store_publisher(id, delay_end);
        tracker.context.tasks.spawn(store_publisher);
        Ok(Self {
            delay_end,
            ..publisher
        })
    }

    fn is_named_by(&self, head: &Head) -> bool {
        Head::is_same_publisher(head.publisher_id, self.id)
    }

    /// `pending` is `None` after every successful call.
    pub fn get_state(&self) -> HeadState {
        self.head.into()
    }

    /// Reserves a version number and `file_count` file ids with one head write.
    pub async fn allocate(
        &mut self,
        file_count: u64,
    ) -> Result<(Version, Range<FileId>), ClusterError> {
        let runtime = self.tracker.context.tasks.runtime.clone();
        self.update_own_head(|head| {
            Some(Head {
                last_version: head
                    .choose_next_version(runtime.get_unix_time(), runtime.generate_random()),
                next_file_id: head.next_file_id + file_count,
                ..head.increment_sequence()
            })
        })
        .await?;
        let Head {
            last_version,
            next_file_id,
            ..
        } = self.head;
        Ok((last_version, next_file_id - file_count..next_file_id))
    }

    /// Returns once `version` is active, after any takeover delay and about one lease period. The
    /// version must be durable and reflect every commit before `synced_at_unix_ms`.
    pub async fn publish(
        &mut self,
        version: Version,
        synced_at_unix_ms: u64,
    ) -> Result<(), ClusterError> {
        let floor = self
            .head
            .active_version()
            .unwrap_or(self.head.first_sequence);
        if version <= floor || version > self.head.last_version {
            return Err(ClusterError::InvalidVersion {
                index: self.tracker.index.clone(),
                version,
            });
        }
        let mut states = self.tracker.context.is_unannounced.subscribe();
        let _ = states.wait_for(|is_unannounced| !is_unannounced).await;
        self.tracker.sleep_until(self.delay_end).await;
        // The caller's runtime may be busy, and every node is without a lease while an activation
        // is late, so the writes run on the cluster's runtime.
        let mut publisher = Self {
            tracker: self.tracker.clone(),
            etag: self.etag.take(),
            voters: Vec::new(),
            ..*self
        };
        let (sender, receiver) = oneshot::channel();
        self.tracker.context.tasks.spawn(async move {
            let result = publisher
                .write_publication(Publication {
                    version,
                    synced_at_unix_ms,
                })
                .await;
            let _ = sender.send(result.map(|()| publisher));
        });
        *self = receiver
            .await
            .map_err(|_| ClusterError::from_store(&self.tracker.path, "the node has stopped"))??;
        Ok(())
    }

    async fn write_publication(&mut self, publication: Publication) -> Result<(), ClusterError> {
        let pending = Some(publication);
        let tracker = self.tracker.clone();
        self.voters = tracker.enroll_voters().await;
        let has_voters = !self.voters.is_empty();
        tracker
            .succession
            .lock()
            .record_proposal(publication.version);
        let proposal = self.update_own_head(|head| {
            let is_written = head.pending == pending || head.active == pending;
            let proposal = head.propose_version(publication);
            (!is_written).then(|| match proposal.delegate_to_voters() {
                Some(proposal) if has_voters => proposal,
                _ if tracker.context.trusts_clocks() => proposal,
                _ => proposal.defer_activation_by_read(),
            })
        });
        read_during_write(&tracker, proposal).await?;
        if let Some(view) = self.tracker.get_view()
            && view.observation.head == self.head
            && let Some(lease) = Observation::from_proposal(&view)
        {
            self.tracker.record_observation(lease);
        }
        self.activate_pending(Activator::Proposer).await
    }

    /// Proves by a head write that no other publisher has been opened.
    pub async fn check_fence(&mut self) -> Result<(), ClusterError> {
        self.update_own_head(|head| Some(head.increment_sequence()))
            .await
    }

    /// Like [`Self::check_fence`], without a write. Its result can be one lease period old.
    pub async fn check_ownership(&self) -> Result<(), ClusterError> {
        let now = self.tracker.context.now();
        let head = match self.tracker.get_covering_observation(now) {
            Some(observation) => observation.head,
            None => self.tracker.load_for_write().await?.0,
        };
        match self.is_named_by(&head) {
            true => Ok(()),
            false => Err(self.build_fenced_error()),
        }
    }

    async fn activate_pending(&mut self, activator: Activator) -> Result<(), ClusterError> {
        while self.head.pending.is_some() {
            let awaited = self.head;
            let is_due = self
                .tracker
                .wait_for_activation_time(awaited, activator, Duration::ZERO)
                .await;
            if !is_due {
                self.etag = None;
            }
            self.update_own_head(|head| {
                (is_due && head == awaited).then(|| head.activate_pending())
            })
            .await?;
        }
        Ok(())
    }

    async fn update_own_head(
        &mut self,
        compute_next: impl Fn(Head) -> Option<Head>,
    ) -> Result<(), ClusterError> {
        self.update_head(|publisher, head| {
            if !publisher.is_named_by(&head) {
                return Err(publisher.build_fenced_error());
            }
            Ok(compute_next(head))
        })
        .await
    }

    /// Writes what `compute_next` makes of the stored head; `None` means that no write is needed.
    async fn update_head(
        &mut self,
        compute_next: impl Fn(&Self, Head) -> Result<Option<Head>, ClusterError>,
    ) -> Result<(), ClusterError> {
        let mut delays = RetryPolicy::TRANSIENT.list_delays();
        loop {
            match (self.try_update_head(&compute_next).await, delays.next()) {
                (Err(ClusterError::Store { .. }), Some(delay)) => tokio::time::sleep(delay).await,
                (result, _) => return result,
            }
        }
    }

    async fn try_update_head(
        &mut self,
        compute_next: impl Fn(&Self, Head) -> Result<Option<Head>, ClusterError>,
    ) -> Result<(), ClusterError> {
        let (mut head, mut etag) = match self.etag.take() {
            Some(etag) => (self.head, etag),
            None => self.tracker.load_for_write().await?,
        };
        if let Some(next) = compute_next(self, head)? {
            let unix_time = self.tracker.context.tasks.runtime.get_unix_time();
            let next = next.raise_version_clock_offset(unix_time);
            let voters = next.has_voters().then(|| self.voters.clone());
            let record = HeadRecord {
                head: next,
                voters: voters.unwrap_or_default(),
            };
            let written = self.tracker.write_head(record, Some(etag)).await?;
            etag = written.ok_or_else(|| {
                ClusterError::from_store(&self.tracker.path, "the conditional write conflicted")
            })?;
            head = next;
        }
        (self.head, self.etag) = (head, Some(etag));
        Ok(())
    }

    fn build_fenced_error(&self) -> ClusterError {
        ClusterError::Fenced {
            index: self.tracker.index.clone(),
        }
    }
}
