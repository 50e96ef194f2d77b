//! When a process may publish, as a pure state machine that the model checker shares.
//!
//! The process of the head's publisher can end its own hold after a gap of up to
//! [`MAX_PROVABLE_GAP`], because it knows what it has proposed. It cannot see a successor that came
//! and went before a restore. So a successor proposes nothing for [`TAKEOVER_DELAY`], unless the
//! replaced publisher does not rely on that delay:
//!
//! | The head names | Why no delay is needed |
//! |---|---|
//! | No publisher, and replaces no other head | No process can have been cut off from it |
//! | A publisher of this process | This process knows the proposals of both |
//! | A publisher of an earlier process with this process's directory lock | That process has stopped |
//! | A publisher that gave this process a [`Grant`] | It asks this process before it ends a hold |
//!
//! The replaced publisher's own delay still has to pass, because it protects the one before.

use std::time::Duration;

use lakeseek_types::Version;
use serde::{Deserialize, Serialize};

use super::protocol::{DRIFT_DIVISOR, Head, LEASE_PERIOD};
use super::start_check::{CheckedView, Evidence};
use crate::BootTime;

/// A publisher whose process confirmed no head for longer may have missed a successor's version.
pub const MAX_PROVABLE_GAP: Duration = Duration::from_secs(10);

/// A proposal is activated [`LEASE_PERIOD`] after this delay at the earliest.
pub const TAKEOVER_DELAY: Duration = MAX_PROVABLE_GAP
    .saturating_add(MAX_PROVABLE_GAP.checked_div(DRIFT_DIVISOR).unwrap())
    .saturating_sub(LEASE_PERIOD);

/// A failing leader opens several publishers within one gap.
const MAX_TERM_COUNT: usize = 64;

/// Lets one process, the *standby*, replace one publisher without a delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    /// With its revocation count.
    pub publisher_id: u64,
    /// The standby chooses it at random, so that no other process can answer for this grant.
    pub nonce: u64,
}

/// A publisher that this process has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Term {
    publisher_id: u64,
    delay_end: BootTime,
}

/// What one process knows about the publishers of one index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Succession {
    terms: Vec<Term>,
    /// A publisher whose delay has passed, of an earlier process with this process's directory lock.
    pub stopped_publisher_id: Option<u64>,
    /// The highest version that this process has tried to write as pending.
    newest_proposal: Option<Version>,
    /// With the RPC address of each standby.
    issued_grants: Vec<(Grant, String)>,
    received_grant: Option<Grant>,
    has_used_grant: bool,
}

impl Succession {
    fn find_term(&self, publisher_id: u64) -> Option<&Term> {
        let is_named = |term: &&Term| Head::is_same_publisher(term.publisher_id, publisher_id);
        self.terms.iter().find(is_named)
    }

    pub fn is_own_publisher(&self, publisher_id: u64) -> bool {
        self.find_term(publisher_id).is_some()
    }

    fn has_grant(&self, head: &Head) -> bool {
        self.received_grant
            .is_some_and(|grant| grant.publisher_id == head.publisher_id)
    }

    fn find_delay_end(&self, head: &Head) -> Option<BootTime> {
        let has_stopped = self
            .stopped_publisher_id
            .is_some_and(|id| Head::is_same_publisher(id, head.publisher_id));
        match self.find_term(head.publisher_id) {
            Some(term) => Some(term.delay_end),
            None => (head.is_unused() || has_stopped || self.has_grant(head))
                .then_some(BootTime::default()),
        }
    }

    /// Returns whether a grant would shorten a takeover of `head`.
    pub fn needs_grant(&self, head: &Head) -> bool {
        head.has_publisher() && self.find_delay_end(head).is_none()
    }

    /// Call it before each write that replaces the publisher of `head`. Returns the time from which
    /// the successor may propose, or `None` if that is [`TAKEOVER_DELAY`] after the write's reply.
    pub fn start_takeover(&mut self, head: &Head) -> Option<BootTime> {
        self.has_used_grant |= self.has_grant(head);
        self.find_delay_end(head)
    }

    pub fn record_term(&mut self, publisher_id: u64, delay_end: BootTime) {
        if self.terms.len() == MAX_TERM_COUNT {
            self.terms.remove(0);
        }
        self.terms.push(Term {
            publisher_id,
            delay_end,
        });
    }

    /// Call it before the write, because any node can activate a proposal whose reply is lost.
    pub fn record_proposal(&mut self, version: Version) {
        self.newest_proposal = self.newest_proposal.max(Some(version));
    }

    /// Returns whether the standby at `address` now has `grant`.
    pub fn issue_grant(&mut self, grant: Grant, address: String, now: BootTime) -> bool {
        let term = self.find_term(grant.publisher_id);
        let is_issued = term.is_some_and(|term| term.delay_end <= now);
        if is_issued {
            self.issued_grants.push((grant, address));
        }
        is_issued
    }

    pub fn receive_grant(&mut self, grant: Grant) {
        (self.received_grant, self.has_used_grant) = (Some(grant), false);
    }

    pub fn has_unused_grant(&self, grant: Grant) -> bool {
        self.received_grant == Some(grant) && !self.has_used_grant
    }

    /// Returns the issued grants with which a standby may have replaced a publisher of this process
    /// since `checked` last allowed an answer. Forgets the others.
    pub fn list_issued_grants(&mut self, checked: &CheckedView) -> Vec<(Grant, String)> {
        if checked.hold.get_gap().is_none() {
            let publisher_id = checked.view.observation.head.publisher_id;
            self.issued_grants
                .retain(|(grant, _)| grant.publisher_id == publisher_id);
        }
        self.issued_grants.clone()
    }

    /// Returns this process's evidence about the gap of `checked`, if it was the publisher. It counts
    /// only once every standby of [`Self::list_issued_grants`] has reported its grant as unused.
    pub fn build_evidence(&self, checked: &CheckedView) -> Option<Evidence> {
        let newest_proposal = self.newest_proposal;
        self.is_own_publisher(checked.hold.get_gap()?.publisher_id)
            .then_some(Evidence::SolePublisher { newest_proposal })
    }
}
