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
//!
//! A grant counts as unused until a takeover uses it. A held standby uses none, because it could not
//! replace the proof that it would void. A standby that leaves returns its grants.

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
/// Exceeds the number of leaders within one gap.
const MAX_ISSUER_COUNT: usize = 8;

/// Lets one process, the *standby*, replace one publisher without a delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    /// With its revocation count.
    pub publisher_id: u64,
    /// The standby chooses it at random, so that no other process can answer for this grant. All of
    /// its grants between two takeovers share it.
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
    /// The `nonce` of the grants that this process has requested since it last used one.
    unused_nonce: Option<u64>,
    /// The RPC addresses of the last processes that it has asked.
    issuer_addresses: Vec<String>,
    /// The only grant that this process may use.
    received_grant: Option<Grant>,
    has_discarded_grants: bool,
}

impl Succession {
    fn find_term(&self, publisher_id: u64) -> Option<&Term> {
        let is_named = |term: &&Term| Head::is_same_publisher(term.publisher_id, publisher_id);
        self.terms.iter().find(is_named)
    }

    pub fn is_own_publisher(&self, publisher_id: u64) -> bool {
        self.find_term(publisher_id).is_some()
    }

    pub fn has_grant(&self, head: &Head) -> bool {
        self.received_grant
            .is_some_and(|grant| grant.publisher_id == head.publisher_id)
    }

    fn find_delay_end(&self, head: &Head, has_grant: bool) -> Option<BootTime> {
        let has_stopped = self
            .stopped_publisher_id
            .is_some_and(|id| Head::is_same_publisher(id, head.publisher_id));
        match self.find_term(head.publisher_id) {
            Some(term) => Some(term.delay_end),
            None => (head.is_unused() || has_stopped || has_grant).then_some(BootTime::default()),
        }
    }

    /// Returns whether a grant would shorten a takeover of `head`.
    pub fn needs_grant(&self, head: &Head) -> bool {
        head.has_publisher()
            && !self.has_discarded_grants
            && self.find_delay_end(head, self.has_grant(head)).is_none()
    }

    /// Call it before each write that replaces the publisher of `head`. Returns the time from which
    /// the successor may propose, or `None` if that is [`TAKEOVER_DELAY`] after the write's reply.
    pub fn start_takeover(&mut self, head: &Head, is_held: bool) -> Option<BootTime> {
        let uses_grant = self.has_grant(head) && !is_held;
        self.unused_nonce.take_if(|_| uses_grant);
        self.find_delay_end(head, uses_grant)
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
        let entry = (grant, address);
        if is_issued && !self.issued_grants.contains(&entry) {
            self.issued_grants.push(entry);
        }
        is_issued
    }

    /// Returns the grant to request from the process at `address`. It counts as unused from now on,
    /// because the reply may be lost.
    pub fn prepare_request(&mut self, publisher_id: u64, address: &str, random: u64) -> Grant {
        self.issuer_addresses.retain(|other| other != address);
        if self.issuer_addresses.len() == MAX_ISSUER_COUNT {
            self.issuer_addresses.remove(0);
        }
        self.issuer_addresses.push(address.into());
        let nonce = *self.unused_nonce.get_or_insert(random);
        Grant {
            publisher_id,
            nonce,
        }
    }

    pub fn receive_grant(&mut self, grant: Grant) {
        self.received_grant = (!self.has_discarded_grants).then_some(grant);
    }

    pub fn has_unused_grant(&self, grant: Grant) -> bool {
        self.unused_nonce == Some(grant.nonce)
    }

    /// Keeps this process from using any grant. Returns the nonce of its unused ones, and the addresses
    /// of the processes that may pass it to [`Self::remove_issued_grants`].
    pub fn discard_grants(&mut self) -> Option<(u64, Vec<String>)> {
        (self.received_grant, self.has_discarded_grants) = (None, true);
        Some((self.unused_nonce?, self.issuer_addresses.clone()))
    }

    pub fn remove_issued_grants(&mut self, nonce: u64) {
        self.issued_grants.retain(|(grant, _)| grant.nonce != nonce);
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
