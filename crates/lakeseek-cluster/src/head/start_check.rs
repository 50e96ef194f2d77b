//! The rule for when a node may trust a head, as pure functions, shared with the model checker.
//!
//! A head from a backup looks like any other. So a node *holds* an index from its first observation,
//! and again from the first one after a *gap* of [`LEASE_PERIOD`], until it has a [`Proof`]
//! that it began to obtain during that hold. A jump of a store's `Date` is a gap too. A disk is never
//! a proof, because it may be as old as a backup.

use std::time::Duration;

use lakeseek_storage::ClockReading;
use lakeseek_types::Version;

pub use super::hold::{Gap, Hold};
use super::protocol::{Head, HeadView, LEASE_PERIOD, Observation, VOTING_PERIOD};
use super::quorum::Verdict;
use crate::BootTime;

/// A node that confirmed no head for longer reports the index store as unavailable.
pub const MAX_UNCONFIRMED_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Evidence {
    /// A node that has passed this check confirmed this head, or an operator accepted it.
    Confirmed(Head),
    /// This version reflects a read of the index's source.
    CatalogRead(Version),
    /// This process was the publisher when the gap began, and no standby has used its grant since.
    SolePublisher { newest_proposal: Option<Version> },
}

/// Shows that no version newer than a given one has been served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Proof {
    pub evidence: Evidence,
    /// When the call or the catalog read began, by this node's clock.
    pub started_at: BootTime,
}

/// What shows that this node's clock has missed no freeze.
#[derive(Clone, Copy, Debug)]
pub enum ClockProof {
    None,
    /// The `Date` of a range read.
    Reading(ClockReading),
    /// The operator has declared that the clock counts pauses.
    Trusted,
}

impl ClockProof {
    /// With a trusted clock, the local times that accompany each use already show it.
    fn proves(self, start: BootTime, end: BootTime, period: Duration) -> bool {
        match self {
            Self::None => false,
            Self::Reading(reading) => reading.proves_duration(start, end, period),
            Self::Trusted => true,
        }
    }
}

/// The state of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// No version above the known active one was activated before the request arrived.
    Confirmed,
    NeedsVotes,
    /// A read of the head or a range read. If the head has voters, it may need their votes too.
    NeedsStoreReply,
}

/// A node's view of a head, and whether it may answer from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CheckedView {
    pub view: HeadView,
    pub hold: Hold,
    /// When the head was last known to be the stored one.
    pub confirmed_at: BootTime,
    /// The start of the latest read of the head, by this node or by a relay on its behalf.
    pub read_at: BootTime,
    /// The last value of `read_at` while no version was pending. Unlike a peer's lease, the lease from
    /// this time depends on no other node's clock.
    pub leased_at: BootTime,
    /// Up to this time, voters have extended the lease.
    pub voted_until: BootTime,
}

impl CheckedView {
    /// Like [`HeadView::merge`]. It starts a hold if `known` is absent, or `observation` ends a gap.
    ///
    /// A publication takes [`LEASE_PERIOD`], so a node that confirmed no head for longer may have
    /// missed a version and the restore that lost it. `read_at` is the start of the read that gave
    /// `observation`, if one was made for this node.
    pub fn merge(
        known: Option<&Self>,
        observation: Observation,
        read_at: Option<BootTime>,
        now: BootTime,
    ) -> Option<Self> {
        let view = HeadView::merge(known.map(|known| &known.view), observation, now)?;
        let confirmed_at = read_at.unwrap_or(match observation.get_effective_head().pending {
            Some(_) => observation.valid_until.min(now),
            None => observation.valid_until.saturating_sub(LEASE_PERIOD),
        });
        let Some(known) = known else {
            let first = Self {
                view,
                confirmed_at,
                read_at: read_at.unwrap_or_default(),
                leased_at: BootTime::default(),
                voted_until: BootTime::default(),
                hold: Hold::AtStart { since: now },
            };
            return Some(first.update_lease_start());
        };
        let mut merged = Self {
            view,
            confirmed_at: confirmed_at.max(known.confirmed_at),
            read_at: read_at.unwrap_or_default().max(known.read_at),
            ..*known
        };
        if confirmed_at > known.confirmed_at && now > known.confirmed_at + LEASE_PERIOD {
            merged.hold = known.end_gap(now);
        }
        Some(merged.update_lease_start())
    }

    /// Returns the view after this node has learned, at `now`, that its clock has missed `duration`.
    pub fn apply_missed_time(self, duration: Duration, now: BootTime) -> Self {
        let hold = self.end_gap(now).extend_gap(duration);
        Self { hold, ..self }
    }

    fn end_gap(&self, now: BootTime) -> Hold {
        let gap = Gap {
            started_at: self.confirmed_at,
            publisher_id: self.view.observation.head.publisher_id,
        };
        self.hold.apply_gap(gap, now)
    }

    /// The successor of the newest listed version is proposed after every read so far.
    fn update_lease_start(mut self) -> Self {
        if self.view.observation.get_effective_head().pending.is_none() {
            self.leased_at = self.read_at;
        }
        self
    }

    /// Returns whether this node may ask the voters of `head` to accept it. That takes a read, because
    /// a node with a lease can replace a lost head without its pending version.
    pub fn may_accept(&self, head: &Head) -> bool {
        self.view.observation.head == *head && self.has_read_since(self.view.get_acceptance_time())
    }

    /// Returns the latest time to which voters can extend the lease. After that, the pending version
    /// may be activated without them, or a restored or replaced head may activate another one.
    pub fn get_voting_limit(&self) -> BootTime {
        let due_at = self.view.observation.valid_until + (VOTING_PERIOD - LEASE_PERIOD);
        due_at.min(self.read_at + LEASE_PERIOD)
    }

    /// Returns the view after a `verdict` on `head`, if that still awaits one.
    pub fn apply_verdict(mut self, head: &Head, verdict: Verdict) -> Option<Self> {
        let (limit, observation) = (self.get_voting_limit(), &mut self.view.observation);
        (observation.head == *head && observation.awaits_votes()).then_some(())?;
        match verdict {
            Verdict::RetainedAt(time) => self.voted_until = self.voted_until.max(time.min(limit)),
            Verdict::Accepted => {
                observation.is_activated = true;
                observation.valid_until = observation.valid_until.max(self.read_at + LEASE_PERIOD);
            }
        }
        Some(self.update_lease_start())
    }

    /// Returns whether no head has been confirmed for [`MAX_UNCONFIRMED_TIME`].
    pub fn is_in_gap(&self, now: BootTime) -> bool {
        now > self.confirmed_at + MAX_UNCONFIRMED_TIME
    }

    /// Returns the view after the hold, if `proof` ends it. Each head in `last_seen` can reject it.
    pub fn apply_proof(&self, proof: &Proof, last_seen: &[Head]) -> Option<Self> {
        let head = &self.view.observation.head;
        let effective = self.view.observation.get_effective_head();
        let is_about_head = match proof.evidence {
            Evidence::Confirmed(confirmed) => head.descends_from(&confirmed),
            // A higher version may continue a backup, from a build that was stored in it.
            Evidence::CatalogRead(version) => effective.active_version() == Some(version),
            // Any node may have activated a proposal, without its proposer's knowledge.
            Evidence::SolePublisher { newest_proposal } => {
                self.hold.has_provable_gap()
                    && effective.pending.is_none()
                    && newest_proposal <= effective.active_version()
            }
        };
        let is_proven = is_about_head
            && self.hold.accepts_proof_from(proof.started_at)
            && !is_regression(head, last_seen);
        is_proven.then_some(Self {
            hold: Hold::Released,
            ..*self
        })
    }

    /// Returns the hold, if there is one and the head has a version to answer with.
    pub fn get_blocking_hold(&self) -> Option<Hold> {
        let has_version = self.view.observation.head.active.is_some();
        (self.hold.is_held() && has_version).then_some(self.hold)
    }

    pub fn has_read_since(&self, arrival: BootTime) -> bool {
        arrival <= self.read_at
    }

    /// Returns the start and the length of the lease that a `Date` can prove.
    pub fn get_lease(&self) -> (BootTime, Duration) {
        (self.leased_at, LEASE_PERIOD)
    }

    /// Returns the same for the periods that a `Date` must prove beside votes.
    pub fn list_voting_periods(&self) -> [(BootTime, Duration); 2] {
        [
            (self.read_at, LEASE_PERIOD),
            (self.leased_at, VOTING_PERIOD),
        ]
    }

    /// Returns what a request that arrived at `arrival` needs before it may be answered.
    pub fn decide_confirmation(&self, arrival: BootTime, clock: ClockProof) -> Confirmation {
        let observation = &self.view.observation;
        let has_read = self.has_read_since(arrival);
        let is_within = |(start, period)| arrival <= start || clock.proves(start, arrival, period);
        // A read shows no acceptance by the voters.
        let is_leased = observation.covers(arrival)
            && (has_read && !observation.awaits_votes() || is_within(self.get_lease()));
        // Voters that were frozen with this node do not know that the cluster went on without them.
        let has_store_witness = has_read || self.list_voting_periods().into_iter().all(is_within);
        if is_leased || has_store_witness && arrival <= self.voted_until {
            Confirmation::Confirmed
        } else if has_store_witness
            && observation.awaits_votes()
            && arrival <= self.get_voting_limit()
        {
            Confirmation::NeedsVotes
        } else {
            Confirmation::NeedsStoreReply
        }
    }

    /// Returns the version with which to answer a request that arrived at `arrival`.
    pub fn get_servable_version(&self, arrival: BootTime) -> Option<Version> {
        let observation = &self.view.observation;
        let is_servable =
            !self.hold.is_held() && (observation.covers(arrival) || arrival <= self.voted_until);
        observation
            .get_effective_head()
            .active_version()
            .filter(|_| is_servable)
    }
}

/// Returns whether `head` lacks a write of any head in `known`. If those were received before a
/// read of the store started and returned `head`, the store has been restored.
pub fn is_regression(head: &Head, known: &[Head]) -> bool {
    known.iter().any(|known| !head.descends_from(known))
}
