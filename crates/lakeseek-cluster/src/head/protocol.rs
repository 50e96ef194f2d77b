//! The rules of version publication as pure functions, shared with the model checker.
//!
//! A node's knowledge is one [`Observation`]: a head, and a local time `valid_until` up to which no
//! version above its active one is activated. A request that arrived at or before `valid_until` may
//! be answered at that version. A lease is an observation whose `valid_until` is in the future.
//!
//! A proposal with voters is activated by a majority of them, as [`super::quorum`] describes. The rest
//! of this page applies to it only if no majority replies, and then [`VOTING_PERIOD`] replaces L.
//!
//! A pending version is *due* once all leases on its predecessor have ended. A write then activates
//! it, and so does a read, which lets lookups continue while the store refuses writes. A frozen guest
//! can notice only the write, so a read normally waits for [`READ_ACTIVATION_DELAY`] and a failed write.
//!
//! | Source | `valid_until` |
//! |---|---|
//! | A read that lists a pending version that is not due | None: the head may be a backup, restored after the activation |
//! | Any other read that started at t | t + L |
//! | A successful write that started at t, since each write restarts the activation wait | t + L |
//! | The proposer's write of `pending` that started at t | t + L + 200 ms, or its own activation time if earlier |
//! | A peer's reply to a call sent at t | t + the peer's validity relative to the call's arrival |

use std::time::Duration;

use lakeseek_types::{FileId, Version};
use serde::{Deserialize, Serialize};

use crate::BootTime;

/// L. A node ignores any part of a stored lease period above this value, because the head that
/// replaces a lost one cannot know that period.
pub const LEASE_PERIOD: Duration = Duration::from_secs(2);

/// The period that a proposal stores, and so the wait of every node but the proposer. The proposer
/// waits only for leases of L, so its own lease can last until the moment at which it activates.
const PROPOSER_LEASE_PERIOD: Duration = Duration::from_millis(2200);

/// Marks a proposal that a read may activate as soon as it is due.
const READ_ACTIVATION_PERIOD_MS: u64 = PROPOSER_LEASE_PERIOD.as_millis() as u64 + 1;

/// The period that a proposal with voters stores. Until a lease of this length has ended, only the
/// voters can activate it. It covers L, the age of a lease and the resolution of a `Date` header.
pub const VOTING_PERIOD: Duration = Duration::from_millis(4200);

/// How long after its due time a read activates a proposal without that mark. Until then, a
/// failed write is repeated.
pub const READ_ACTIVATION_DELAY: Duration = Duration::from_millis(1200);

/// The rates of two nodes' monotonic clocks may differ by one part in this many.
pub(super) const DRIFT_DIVISOR: u32 = 100;

/// The lowest bits of a publisher id count its revocations of grants.
const REVOCATION_COUNT_MASK: u64 = 0xffff;

/// The bits of a lost head's publisher id that the fencing token of its replacement keeps.
const HISTORY_ID_MASK: u64 = u64::MAX << 32;

/// Exceeds the writes that a node may have missed before it replaces a lost head.
const REPLACEMENT_SEQUENCE_GAP: u64 = 1_000_000;

/// Exceeds the file ids that a node may have missed: 17 days at 40,000 files an hour.
const REPLACEMENT_FILE_ID_GAP: FileId = 1 << 24;

/// A new version is a random one of this many numbers. Otherwise a restored head would issue the
/// numbers of the lost versions again, whenever the wall clock does not skip them.
const VERSION_RANGE: u64 = 1 << 17;

/// Keeps new versions below the `first_sequence` of a replacement whose writer has missed them.
const VERSION_CLOCK_DELAY: Duration = Duration::from_secs(1);

/// The rate of versions that are ahead of the wall clock, which therefore catches up.
const MIN_VERSIONS_PER_MS: u64 = 125;

/// A version, and the wall time before which it reflects every commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Publication {
    pub version: Version,
    pub synced_at_unix_ms: u64,
}

/// Who activates a pending version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activator {
    /// The publisher that wrote it with [`Head::propose_version`].
    Proposer,
    Other,
}

/// The content of `indexes/NAME/head`. A new field needs new ids for the RPC methods that carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    /// Names the directory of the index's objects.
    pub incarnation: u64,
    /// The `sequence` at which this head was created. All versions that it allocates are higher.
    pub first_sequence: u64,
    /// The write counter. It makes every content, and so every ETag, unique.
    pub sequence: u64,
    pub leader_epoch: u64,
    /// The random id of the only publisher that may write anything but an activation, or 0.
    /// Compare it with [`Self::is_same_publisher`].
    pub publisher_id: u64,
    pub lease_period_ms: u64,
    /// The highest version issued.
    pub last_version: Version,
    pub next_file_id: FileId,
    pub active: Option<Publication>,
    pub pending: Option<Publication>,
    /// The highest value so far of `last_version` minus the publisher's wall clock in milliseconds.
    #[serde(default)]
    pub version_clock_offset: u64,
    /// Tells apart the heads that have replaced each other within one incarnation. It is 0 in an
    /// index's first head, and otherwise random outside of `HISTORY_ID_MASK`.
    #[serde(default)]
    pub fencing_token: u64,
    /// The last known version of the lost head. The first version may continue it. It is served
    /// only if it is also `active`, because the lost head may have had later ones.
    #[serde(default)]
    pub inherited_version: Option<Version>,
}

impl Head {
    /// Returns an empty head whose numbers exceed the wall clock and `highest_known_sequence`. Its
    /// first version is activated after the usual wait, by when all older leases have expired.
    pub fn create(
        incarnation: u64,
        unix_time: Duration,
        highest_known_sequence: Option<u64>,
    ) -> Self {
        let minimum =
            highest_known_sequence.map_or(0, |sequence| sequence + REPLACEMENT_SEQUENCE_GAP);
        let sequence = minimum.max(unix_time.as_micros() as u64);
        Self {
            incarnation,
            first_sequence: sequence,
            sequence,
            leader_epoch: 0,
            publisher_id: 0,
            lease_period_ms: LEASE_PERIOD.as_millis() as u64,
            last_version: sequence,
            next_file_id: 0,
            active: None,
            pending: None,
            version_clock_offset: 0,
            fencing_token: 0,
            inherited_version: None,
        }
    }

    /// Marks a head from [`Self::create`] as the successor of another one.
    pub fn mark_as_replacement(self) -> Self {
        Self {
            fencing_token: self.incarnation,
            ..self
        }
    }

    /// Makes a head from [`Self::create`] keep the objects of `lost`, if that had a version.
    pub fn inherit_objects(self, lost: &Self) -> Self {
        let listed = lost.pending.or(lost.active).map(|listed| listed.version);
        match listed.or(lost.inherited_version) {
            None => self,
            inherited_version => Self {
                incarnation: lost.incarnation,
                fencing_token: lost.get_history_id() | self.incarnation & !HISTORY_ID_MASK,
                next_file_id: lost.next_file_id + REPLACEMENT_FILE_ID_GAP,
                inherited_version,
                ..self
            },
        }
    }

    /// Like [`Self::inherit_objects`], and keeps the active version. The caller must have found the
    /// head lost while [`Observation::is_final_at`] held for `lost`.
    pub fn inherit_active_version(self, lost: &Self) -> Self {
        Self {
            active: lost.active,
            ..self.inherit_objects(lost)
        }
    }

    /// Like [`Self::inherit_objects`], and lists the newest version as pending, so that any node
    /// activates it. The caller must have found the head lost within [`LEASE_PERIOD`] of the start of
    /// a read of `lost`, which is too soon for the activation of a later version.
    pub fn inherit_pending_version(self, lost: &Self) -> Self {
        Self {
            pending: lost.pending.or(lost.active),
            lease_period_ms: PROPOSER_LEASE_PERIOD.as_millis() as u64,
            ..self.inherit_objects(lost)
        }
    }

    /// Returns the next version, which is above those issued since this head was stored, in case it
    /// is from a backup. Versions follow the wall clock in microseconds, or `MIN_VERSIONS_PER_MS`.
    pub fn choose_next_version(&self, unix_time: Duration, random: u64) -> Version {
        let allocated_at_ms = self.last_version.saturating_sub(self.version_clock_offset);
        let elapsed_ms = (unix_time.as_millis() as u64).saturating_sub(allocated_at_ms);
        let clock = unix_time.saturating_sub(VERSION_CLOCK_DELAY).as_micros() as u64;
        let increment = VERSION_RANGE.max(elapsed_ms * MIN_VERSIONS_PER_MS);
        clock.max(self.last_version + increment) - random % VERSION_RANGE
    }

    pub fn raise_version_clock_offset(self, unix_time: Duration) -> Self {
        let offset = self
            .last_version
            .saturating_sub(unix_time.as_millis() as u64);
        Self {
            version_clock_offset: self.version_clock_offset.max(offset),
            ..self
        }
    }

    /// Returns the number that the `first_sequence` of a replacement must exceed.
    pub fn get_highest_number(&self) -> u64 {
        self.sequence.max(self.last_version)
    }

    /// Returns the base of the next write.
    pub fn increment_sequence(self) -> Self {
        Self {
            sequence: self.sequence + 1,
            ..self
        }
    }

    /// Returns the head with which a publisher becomes the *proposer* of `publication`.
    pub fn propose_version(self, publication: Publication) -> Self {
        Self {
            pending: Some(publication),
            lease_period_ms: READ_ACTIVATION_PERIOD_MS,
            ..self.increment_sequence()
        }
    }

    /// Applies to the result of [`Self::propose_version`].
    pub fn defer_activation_by_read(self) -> Self {
        Self {
            lease_period_ms: PROPOSER_LEASE_PERIOD.as_millis() as u64,
            ..self
        }
    }

    /// Applies to the result of [`Self::propose_version`]. The first version of a replacement has no
    /// voters, because it must outlast the proposer's lease on the lost head.
    pub fn delegate_to_voters(self) -> Option<Self> {
        self.has_own_active_version().then_some(Self {
            lease_period_ms: VOTING_PERIOD.as_millis() as u64,
            ..self
        })
    }

    pub fn has_voters(&self) -> bool {
        self.pending.is_some() && self.lease_period_ms == VOTING_PERIOD.as_millis() as u64
    }

    fn has_own_active_version(&self) -> bool {
        self.active_version() > Some(self.first_sequence)
    }

    /// Returns how long after its due time a read activates `pending`. No read activates a first
    /// version.
    pub fn get_read_activation_delay(&self) -> Option<Duration> {
        self.pending.and(self.active)?;
        Some(match self.lease_period_ms {
            READ_ACTIVATION_PERIOD_MS => Duration::ZERO,
            _ => READ_ACTIVATION_DELAY,
        })
    }

    pub fn activate_pending(self) -> Self {
        Self {
            active: self.pending.or(self.active),
            pending: None,
            ..self.increment_sequence()
        }
    }

    pub fn is_same_publisher(left_id: u64, right_id: u64) -> bool {
        (left_id ^ right_id) & !REVOCATION_COUNT_MASK == 0
    }

    pub fn has_publisher(&self) -> bool {
        self.publisher_id != 0
    }

    /// Returns whether this is an index's first head, and no publisher has been opened.
    pub fn is_unused(&self) -> bool {
        !self.has_publisher() && self.fencing_token == 0
    }

    /// Identifies the last publisher, even of a lost head.
    fn get_history_id(&self) -> u64 {
        HISTORY_ID_MASK
            & match self.has_publisher() {
                true => self.publisher_id,
                false => self.fencing_token,
            }
    }

    /// Returns whether each number of `earlier` still names the same version, whatever happened
    /// between the two heads. One publisher issues no number twice, and a replacement only higher ones.
    pub fn keeps_versions_of(&self, earlier: &Self) -> bool {
        if self.fencing_token != earlier.fencing_token {
            return self.fencing_token & HISTORY_ID_MASK == earlier.get_history_id();
        }
        !earlier.has_publisher() || Self::is_same_publisher(self.publisher_id, earlier.publisher_id)
    }

    /// Returns the next head, which names the same publisher, but matches none of its grants.
    pub fn revoke_grants(self) -> Self {
        let count = self.publisher_id.wrapping_add(1) & REVOCATION_COUNT_MASK;
        Self {
            publisher_id: self.publisher_id & !REVOCATION_COUNT_MASK | count,
            ..self.increment_sequence()
        }
    }

    pub fn active_version(&self) -> Option<Version> {
        self.active.map(|active| active.version)
    }

    /// Returns how long a node must have known this exact head before it activates `pending`.
    fn activation_wait(&self, activator: Activator) -> Duration {
        let lease_period = match activator {
            // A first version must outlast the proposer's lease on a lost head.
            Activator::Proposer if self.has_own_active_version() && !self.has_voters() => {
                LEASE_PERIOD
            }
            _ => Duration::from_millis(self.lease_period_ms),
        };
        add_drift_margin(lease_period)
    }

    /// Returns whether the protocol can lead from `earlier` to `self` in zero or more writes.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        if (self.incarnation, self.fencing_token) != (earlier.incarnation, earlier.fencing_token) {
            // A replacement may have taken its version from a backup, and its file ids from a head
            // that had already been replaced.
            let newest = self.pending.or(self.active);
            return self.first_sequence > earlier.get_highest_number()
                && (self.incarnation != earlier.incarnation
                    || self.next_file_id >= earlier.next_file_id)
                && newest.is_none_or(|newest| Some(newest.version) >= earlier.active_version());
        }
        self == earlier
            || (self.sequence > earlier.sequence
                && self.last_version >= earlier.last_version
                && self.next_file_id >= earlier.next_file_id
                && self.active_version() >= earlier.active_version())
    }
}

fn add_drift_margin(period: Duration) -> Duration {
    period + period / DRIFT_DIVISOR
}

/// A head that was stored at some time, and a bound on the activation of any later version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Observation {
    pub head: Head,
    pub valid_until: BootTime,
    /// A time by which `head.pending` is due.
    pub due_at: Option<BootTime>,
    /// Whether a read or a majority of voters has activated `head.pending`.
    pub is_activated: bool,
}

/// An observation whose times are relative to the arrival of the call that it answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayedObservation {
    lease: RelayedLease,
    /// From the reply, because a call can wait for seconds.
    due_in: Option<Duration>,
    is_activated: bool,
}

/// Release 0.3.2 asks for this part alone, until its cluster has reached format level 5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RelayedLease {
    head: Head,
    valid_for: Duration,
    expired_for: Duration,
}

impl RelayedObservation {
    /// Returns `None` if the receiver would apply the lease to the previous version.
    pub fn to_lease(self) -> Option<RelayedLease> {
        (!self.is_activated).then_some(self.lease)
    }
}

impl Observation {
    pub fn new(head: Head, valid_until: BootTime) -> Self {
        Self {
            head,
            valid_until,
            due_at: None,
            is_activated: false,
        }
    }

    pub fn from_read(head: Head, started_at: BootTime) -> Self {
        match (head.pending, head.active) {
            (Some(_), Some(_)) => Self::new(head, BootTime::default()),
            (Some(_), None) => Self::new(head, started_at),
            (None, _) => Self::from_write(head, started_at),
        }
    }

    /// Returns a lease on `head.pending`, if that was due when the read started. An earlier read does
    /// not suffice, because a node with a lease can replace a lost head without its pending version.
    /// A deferred activation also needs `has_write_failed`, for a write of this node over `head`.
    pub fn from_activating_read(
        view: &HeadView,
        head: Head,
        started_at: BootTime,
        has_write_failed: bool,
    ) -> Option<Self> {
        let (known, delay) = (view.observation, head.get_read_activation_delay()?);
        let is_due = known.is_activated
            || known.due_at? + delay <= started_at && (delay.is_zero() || has_write_failed);
        (is_due && known.head == head).then(|| Self {
            is_activated: true,
            ..Self::from_write(head, started_at)
        })
    }

    pub fn from_write(head: Head, started_at: BootTime) -> Self {
        let lease_period = Duration::from_millis(head.lease_period_ms).min(LEASE_PERIOD);
        Self::new(head, started_at + lease_period)
    }

    /// Returns the proposer's lease, given its view after the proposal. Every lease in that view is
    /// from a request that started before the proposal took effect.
    pub fn from_proposal(view: &HeadView) -> Option<Self> {
        let known = Some(view.observation).filter(|it| !it.head.has_voters())?;
        let due_at = view.activation_time(Activator::Proposer)?;
        Some(Self {
            valid_until: due_at.min(known.valid_until + (PROPOSER_LEASE_PERIOD - LEASE_PERIOD)),
            due_at: Some(due_at),
            ..known
        })
    }

    /// Converts a peer's reply to the local clock, assuming the least favourable drift.
    pub fn from_peer(reply: RelayedObservation, sent_at: BootTime, received_at: BootTime) -> Self {
        let RelayedLease {
            head,
            valid_for,
            expired_for,
        } = reply.lease;
        let margin = valid_for.max(expired_for) / DRIFT_DIVISOR;
        Self {
            head,
            valid_until: (sent_at + valid_for).saturating_sub(expired_for.saturating_add(margin)),
            due_at: reply
                .due_in
                .map(|due_in| received_at + add_drift_margin(due_in)),
            is_activated: reply.is_activated,
        }
    }

    pub fn to_relayed(self, arrival: BootTime, now: BootTime) -> RelayedObservation {
        RelayedObservation {
            lease: RelayedLease {
                head: self.head,
                valid_for: self.valid_until.duration_since(arrival),
                expired_for: arrival.duration_since(self.valid_until),
            },
            due_in: self.due_at.map(|due_at| due_at.duration_since(now)),
            is_activated: self.is_activated,
        }
    }

    /// Returns `head` with the versions that are in force. The result may never have been stored.
    pub fn get_effective_head(&self) -> Head {
        match self.is_activated {
            true => self.head.activate_pending(),
            false => self.head,
        }
    }

    /// Returns whether voters may have activated `head.pending` without this node's knowledge.
    pub fn awaits_votes(&self) -> bool {
        self.head.has_voters() && !self.is_activated
    }

    pub fn covers(&self, arrival: BootTime) -> bool {
        arrival <= self.valid_until
    }

    /// Returns whether a head that was found lost by `now` never had a later active version.
    pub fn is_final_at(&self, now: BootTime) -> bool {
        self.covers(now) && self.head.pending.is_none()
    }
}

/// Everything that one node knows about one head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HeadView {
    pub observation: Observation,
    /// When this exact head was first received, which is after it was written.
    pub first_seen_at: BootTime,
}

impl HeadView {
    /// Adds an observation received at `now`. Returns `None` if its head does not descend from the
    /// known one: either the reply arrived out of order, or the store was restored from a backup.
    pub fn merge(
        known: Option<&Self>,
        mut observation: Observation,
        now: BootTime,
    ) -> Option<Self> {
        let (head, mut first_seen_at) = (observation.head, now);
        let mut due_at = head
            .pending
            .map(|_| now + head.activation_wait(Activator::Other));
        if let Some(known) = known {
            if !observation.head.descends_from(&known.observation.head)
                || known.is_activation_lost_in(&observation.head)
            {
                return None;
            }
            observation.valid_until = observation.valid_until.max(known.observation.valid_until);
            if observation.head == known.observation.head {
                first_seen_at = known.first_seen_at;
                observation.is_activated |= known.observation.is_activated;
                due_at = known.observation.due_at;
            }
        }
        observation.due_at = due_at.into_iter().chain(observation.due_at).min();
        Some(Self {
            observation,
            first_seen_at,
        })
    }

    /// Returns whether `head` has higher counters than the known one, but lacks the version that a read
    /// has activated. It then continues a backup.
    pub fn is_activation_lost_in(&self, head: &Head) -> bool {
        let known = &self.observation;
        let active = known.get_effective_head().active_version();
        known.is_activated
            && *head != known.head
            && head.descends_from(&known.head)
            && head.active.is_some()
            && head.active_version() < active
    }

    /// Returns the time from which this node may activate the pending version, if there is one.
    pub fn activation_time(&self, activator: Activator) -> Option<BootTime> {
        let mut head = self.observation.head;
        if head.has_voters() && self.observation.is_activated {
            // The write only records the activation, and the proposer gets to make it first.
            head = head.defer_activation_by_read();
        }
        head.pending
            .map(|_| self.first_seen_at + head.activation_wait(activator))
    }

    /// Returns a time by which all leases from before this head have ended.
    pub fn get_acceptance_time(&self) -> BootTime {
        self.first_seen_at + add_drift_margin(LEASE_PERIOD)
    }
}
