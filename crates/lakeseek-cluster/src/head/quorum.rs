//! Activation by a majority of voters, as pure state machines that the model checker shares.
//!
//! A proposal lists one, three or five *voters*. Each one *accepts* the pending version at most once, and
//! only after a read has returned that proposal when all leases on its predecessor had ended. The
//! version is active once a majority has accepted it. A majority that has not, in replies to calls
//! that followed a request, *retains* the predecessor for that request. Any two majorities
//! intersect, so no request waits for a write, a timer or one particular node.

use serde::{Deserialize, Serialize};

use crate::BootTime;

pub const MAX_VOTER_COUNT: usize = 5;
/// A node that lags can still ask about the previous proposals.
const MAX_BALLOT_COUNT: usize = 4;

/// Returns how many of `enrolled_count` processes become voters. One or two could not lose any, which
/// matters unless the proposer is the only member.
pub fn count_voters(enrolled_count: usize, member_count: usize) -> usize {
    match enrolled_count {
        MAX_VOTER_COUNT.. => MAX_VOTER_COUNT,
        3.. => 3,
        1 if member_count == 1 => 1,
        _ => 0,
    }
}

/// One process, in one proposal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    pub rpc_address: String,
    /// Random, so that a restarted process cannot vote in place of its predecessor.
    pub ballot_id: u64,
}

/// What a voter, or a majority of them, says about a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Vote {
    Retain,
    Accept,
}

/// The votes of this process, by ballot id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ballots(Vec<(u64, Vote)>);

impl Ballots {
    pub fn add_ballot(&mut self, ballot_id: u64) {
        if self.0.len() == MAX_BALLOT_COUNT {
            self.0.remove(0);
        }
        self.0.push((ballot_id, Vote::Retain));
    }

    /// Returns whether the latest ballot may belong to a proposal that is not accepted yet.
    pub fn has_open_ballot(&self) -> bool {
        self.0.last().is_some_and(|(_, vote)| *vote == Vote::Retain)
    }

    /// Returns the vote after a caller has `requested` one. An acceptance is final.
    pub fn cast_vote(&mut self, ballot_id: u64, requested: Vote) -> Option<Vote> {
        let (_, vote) = self.0.iter_mut().find(|(id, _)| *id == ballot_id)?;
        if requested == Vote::Accept {
            *vote = requested;
        }
        Some(*vote)
    }
}

/// What a majority has said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// The proposal had not been accepted at this time.
    RetainedAt(BootTime),
    Accepted,
}

/// The votes on one proposal that one node has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tally {
    voter_count: usize,
    /// For each voter, the start of the last call that it answered with [`Vote::Retain`].
    retained_at: [BootTime; MAX_VOTER_COUNT],
    has_accepted: [bool; MAX_VOTER_COUNT],
}

impl Tally {
    pub fn new(voter_count: usize) -> Self {
        Self {
            voter_count,
            retained_at: Default::default(),
            has_accepted: Default::default(),
        }
    }

    pub fn record_vote(&mut self, voter_index: usize, vote: Vote, sent_at: BootTime) {
        let retained_at = &mut self.retained_at[voter_index];
        match vote {
            Vote::Retain => *retained_at = sent_at.max(*retained_at),
            Vote::Accept => self.has_accepted[voter_index] = true,
        }
    }

    /// One acceptance shows that the proposal is due, so the other voters may be asked to follow.
    pub fn has_acceptance(&self) -> bool {
        self.has_accepted.contains(&true)
    }

    pub fn compute_verdict(&self) -> Verdict {
        let majority = self.voter_count / 2 + 1;
        if self.has_accepted.iter().filter(|it| **it).count() >= majority {
            return Verdict::Accepted;
        }
        let mut times = self.retained_at;
        times.sort_unstable();
        Verdict::RetainedAt(times[MAX_VOTER_COUNT - majority])
    }
}
