//! The calls behind [`super::quorum`].
//!
//! The proposer enrolls the voters, and lists them in the head. It and each of them ask for the
//! acceptance when that is due. A node with waiting requests calls all voters in rounds, without
//! waiting for earlier rounds. In a large cluster, *collectors* do that for the other nodes.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use prometheus::{IntCounterVec, register_int_counter_vec};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::protocol::{Head, Observation, RelayedObservation};
use super::quorum::{Ballots, Tally, Verdict, Vote, Voter, count_voters};
use super::relay::CONFIRMATION_TIMEOUT;
use super::watcher::{HeadTracker, HeadWatcher};
use crate::rpc::VOTE_METHOD;
use crate::topology::{count_collectors, interleave_zones, select_collectors};
use crate::{BootTime, FormatLevel};

/// The first candidates to reply become the voters, which leaves out most slow nodes.
const CANDIDATE_COUNT: usize = 9;
const ENROLLMENT_TIMEOUT: Duration = Duration::from_millis(200);
/// All nodes together call one voter at most once per this interval: 1,700 times a second.
const CLUSTER_ROUND_INTERVAL: Duration = Duration::from_micros(600);
/// Shorter intervals would confirm no lookup before the end of its own reads.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(8);
const COLLECTOR_CALL_INTERVAL: Duration = Duration::from_millis(15);
/// The reads and rounds of an acceptance repeat after this delay, which doubles up to the maximum.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

static VOTE_ROUNDS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "lakeseek_head_vote_rounds_total",
        "Rounds of calls to the voters of a pending version, or to their collectors",
        &["index"]
    )
    .expect("the metric name is unique")
});

static FAILED_VOTES: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "lakeseek_head_failed_votes_total",
        "Pending versions that this node activated after a delay, because most voters were silent",
        &["index"]
    )
    .expect("the metric name is unique")
});

#[derive(Serialize, Deserialize)]
enum Question {
    Enroll {
        ballot_id: u64,
    },
    Vote {
        ballot_id: u64,
        requested: Vote,
    },
    /// Asks for a verdict on this proposal from calls that start after this one has arrived.
    Collect(Box<Head>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VoteRequest {
    pub index: String,
    question: Question,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum VoteReply {
    Vote(Vote),
    /// The collector knows that the vote has ended.
    Observation(Box<RelayedObservation>),
}

/// The last proposal whose voters this node has read or written.
#[derive(Clone)]
struct Poll {
    head: Head,
    voters: Arc<[Voter]>,
    tally: Tally,
}

#[derive(Default)]
pub(super) struct Votes {
    ballots: Mutex<Ballots>,
    poll: watch::Sender<Option<Poll>>,
    /// The latest arrival of a peer's call that needs votes.
    latest_collection: watch::Sender<BootTime>,
    /// The start of the read of this node that has ended last.
    reads: watch::Sender<BootTime>,
}

impl HeadWatcher {
    /// Waits until no pending version needs this process's vote. A restart loses that vote, and a
    /// rolling one could otherwise remove a majority.
    pub async fn wait_for_own_vote(&self) {
        let mut versions = self.subscribe();
        if self.0.get_undecided_head().is_some() && self.0.votes.ballots.lock().has_open_ballot() {
            let _ = versions.changed().await;
        }
    }

    pub(crate) async fn answer_vote_request(
        &self,
        request: VoteRequest,
    ) -> Result<VoteReply, String> {
        if self.is_suspended() {
            return Err(format!("index {} is not open", request.index));
        }
        match request.question {
            Question::Enroll { ballot_id } => {
                self.0.votes.ballots.lock().add_ballot(ballot_id);
                Ok(VoteReply::Vote(Vote::Retain))
            }
            Question::Vote {
                ballot_id,
                requested,
            } => {
                let vote = self.0.votes.ballots.lock().cast_vote(ballot_id, requested);
                vote.map(VoteReply::Vote)
                    .ok_or_else(|| "this process does not have the ballot".into())
            }
            Question::Collect(head) => timeout(CONFIRMATION_TIMEOUT, self.0.collect_votes(*head))
                .await
                .map_err(|_| "no majority of the voters has replied".into()),
        }
    }
}

impl HeadTracker {
    /// Returns the voters for the next proposal, or none if too few members reply.
    pub async fn enroll_voters(&self) -> Vec<Voter> {
        let (context, members) = (&self.context, self.context.members.borrow().clone());
        if count_voters(members.len(), members.len()) == 0
            || context.get_format_level() < FormatLevel::V0_4
        {
            return Vec::new();
        }
        // The first members are relays and collectors.
        let candidates = interleave_zones(members.iter().rev());
        let calls = candidates.into_iter().take(CANDIDATE_COUNT).map(|member| {
            let ballot_id = context.tasks.runtime.generate_random();
            async move {
                let question = Question::Enroll { ballot_id };
                let call = self.ask_question(&member.rpc_address, question, ENROLLMENT_TIMEOUT);
                call.await.map(|_| (member, ballot_id))
            }
        });
        let replies = FuturesUnordered::from_iter(calls).filter_map(std::future::ready);
        let mut enrolled: Vec<_> = replies.collect().await;
        // This node replies first, although it is the busiest.
        enrolled.sort_by_key(|(member, _)| member.id == context.node.id);
        let voter_count = count_voters(enrolled.len(), members.len());
        let selected = interleave_zones(enrolled.iter().map(|(member, _)| *member));
        let find_voter = |id| {
            let (member, ballot_id) = enrolled.iter().find(|(member, _)| member.id == id)?;
            Some(Voter {
                rpc_address: member.rpc_address.clone(),
                ballot_id: *ballot_id,
            })
        };
        let selected = selected.into_iter().take(voter_count);
        selected
            .filter_map(|member| find_voter(member.id))
            .collect()
    }

    async fn ask_question(
        &self,
        address: &str,
        question: Question,
        timeout: Duration,
    ) -> Option<VoteReply> {
        let index = self.index.clone();
        let (rpc, request) = (&self.context.rpc, VoteRequest { index, question });
        let reply = rpc.call_typed(address, VOTE_METHOD, &request, timeout);
        reply.await.ok()
    }

    /// Call it after [`Self::record_voters`].
    pub fn record_read_for_votes(&self, started_at: BootTime) {
        self.votes.reads.send_replace(started_at);
    }

    /// Counts an activation that is written without a known majority.
    pub fn count_failed_vote(&self) {
        tracing::warn!(
            index = self.index,
            "most voters of the pending version did not reply, so lookups have waited for its activation"
        );
        FAILED_VOTES.with_label_values(&[&self.index]).inc();
    }

    /// Call it after `head` has been merged into the view.
    pub fn record_voters(&self, head: Head, voters: Vec<Voter>) {
        if voters.is_empty() || self.get_head() != Some(head) {
            return;
        }
        self.votes.poll.send_if_modified(|poll| {
            let is_new = poll.as_ref().is_none_or(|poll| poll.head != head);
            if is_new {
                *poll = Some(Poll {
                    head,
                    tally: Tally::new(voters.len()),
                    voters: voters.into(),
                });
            }
            is_new
        });
    }

    /// Returns the known head, if its voters are not known to have accepted it.
    pub fn get_undecided_head(&self) -> Option<Head> {
        let observation = self.get_view()?.observation;
        observation.awaits_votes().then_some(observation.head)
    }

    fn find_poll(&self, head: &Head) -> Option<Poll> {
        self.votes
            .poll
            .borrow()
            .clone()
            .filter(|poll| poll.head == *head)
    }

    fn is_retained_since(&self, head: &Head, time: BootTime) -> bool {
        let verdict = self
            .find_poll(head)
            .map(|poll| poll.tally.compute_verdict());
        matches!(verdict, Some(Verdict::RetainedAt(retained_at)) if time <= retained_at)
    }

    async fn collect_votes(&self, head: Head) -> VoteReply {
        let arrival = self.context.now();
        let (mut polls, mut states) = (self.votes.poll.subscribe(), self.versions.subscribe());
        self.votes
            .latest_collection
            .send_modify(|latest| *latest = arrival.max(*latest));
        loop {
            if let Some(known) = self.get_view().map(|view| view.observation)
                && known.head.descends_from(&head)
                && (known.head != head || known.is_activated)
            {
                let observation = known.to_relayed(arrival, self.context.now());
                return VoteReply::Observation(observation.into());
            }
            if self.is_retained_since(&head, arrival) {
                return VoteReply::Vote(Vote::Retain);
            }
            tokio::select! {
                biased;
                _ = polls.changed() => {}
                _ = states.changed() => {}
            }
        }
    }

    /// Calls all voters of `head`. Returns false if this node has yet to read who they are.
    fn start_round(self: &Arc<Self>, head: Head) -> bool {
        let Some(Poll { voters, tally, .. }) = self.find_poll(&head) else {
            return false;
        };
        let is_due = self
            .get_checked_view()
            .is_some_and(|it| it.may_accept(&head));
        let requested = match is_due || tally.has_acceptance() {
            true => Vote::Accept,
            false => Vote::Retain,
        };
        VOTE_ROUNDS.with_label_values(&[&self.index]).inc();
        for (voter_index, voter) in voters.iter().cloned().enumerate() {
            let tracker = self.clone();
            self.context.tasks.spawn(async move {
                let question = Question::Vote {
                    ballot_id: voter.ballot_id,
                    requested,
                };
                let sent_at = tracker.context.now();
                let call = tracker.ask_question(&voter.rpc_address, question, CONFIRMATION_TIMEOUT);
                if let Some(VoteReply::Vote(vote)) = call.await {
                    tracker.record_vote(head, voter_index, vote, sent_at);
                }
            });
        }
        true
    }

    fn record_vote(&self, head: Head, voter_index: usize, vote: Vote, sent_at: BootTime) {
        let mut new_verdict = None;
        self.votes.poll.send_if_modified(|poll| {
            if let Some(Poll { tally, .. }) = poll.as_mut().filter(|poll| poll.head == head) {
                let previous = tally.compute_verdict();
                tally.record_vote(voter_index, vote, sent_at);
                new_verdict = Some(tally.compute_verdict()).filter(|it| *it != previous);
            }
            new_verdict.is_some()
        });
        if let Some(verdict) = new_verdict {
            self.record_verdict(head, verdict);
        }
    }

    fn record_verdict(&self, head: Head, verdict: Verdict) {
        if let (Verdict::Accepted, Some(pending)) = (verdict, head.pending) {
            self.progress.record_activation(pending.version);
        }
        self.update_view(|known| known?.apply_verdict(&head, verdict));
        self.requests.observations.send_replace(());
    }

    fn start_collection(self: &Arc<Self>, head: Head, address: String) {
        let tracker = self.clone();
        self.context.tasks.spawn(async move {
            let (question, sent_at) = (Question::Collect(head.into()), tracker.context.now());
            let call = tracker.ask_question(&address, question, CONFIRMATION_TIMEOUT);
            match call.await {
                Some(VoteReply::Vote(_)) => {
                    tracker.record_verdict(head, Verdict::RetainedAt(sent_at));
                }
                Some(VoteReply::Observation(relayed)) => {
                    let now = tracker.context.now();
                    tracker.record_observation(Observation::from_peer(*relayed, sent_at, now));
                }
                None => {}
            }
        });
    }

    /// Gets verdicts for the requests of this node, and for the calls that it has as a collector.
    pub async fn run_rounds(self: Arc<Self>) {
        let mut arrivals = self.requests.latest_arrival.subscribe();
        let mut collections = self.votes.latest_collection.subscribe();
        let mut heads = self.stored_head.subscribe();
        loop {
            let _ = heads
                .wait_for(|head| head.is_some_and(|head| head.has_voters()))
                .await;
            let members = self.context.members.borrow().clone();
            let collectors = select_collectors(&members, self.context.node.id);
            let caller_count = count_collectors(members.len()) as u32;
            let round_interval = MIN_ROUND_INTERVAL.max(CLUSTER_ROUND_INTERVAL * caller_count);
            let mut unanswered_since = None;
            while let Some(head) = self.get_undecided_head() {
                let (now, collected_at) = (self.context.now(), *collections.borrow_and_update());
                let has_callers = now < collected_at + CONFIRMATION_TIMEOUT
                    && !self.is_retained_since(&head, collected_at);
                arrivals.mark_unchanged();
                if !has_callers && !self.needs_votes() {
                    unanswered_since = None;
                    tokio::select! {
                        biased;
                        _ = arrivals.changed() => {}
                        _ = collections.changed() => {}
                        _ = heads.changed() => {}
                        // The range reads that a request expects as its witness may not come.
                        () = sleep(MIN_ROUND_INTERVAL), if self.has_waiting_requests() => {}
                    }
                } else if has_callers || collectors.is_empty() {
                    if !self.start_round(head) {
                        self.start_store_read();
                        let mut polls = self.votes.poll.subscribe();
                        let _ = timeout(FIRST_RETRY_DELAY, polls.changed()).await;
                        continue;
                    }
                    sleep(round_interval).await;
                } else {
                    // The first two are in different zones. The third is needed if both are slow.
                    let voted_until = self.get_checked_view().map(|it| it.voted_until);
                    unanswered_since.take_if(|time| Some(*time) <= voted_until);
                    let reply_time = *unanswered_since.get_or_insert(now) + round_interval;
                    let count = 2 + usize::from(now > reply_time + COLLECTOR_CALL_INTERVAL / 2);
                    VOTE_ROUNDS.with_label_values(&[&self.index]).inc();
                    for address in collectors.iter().take(count) {
                        self.start_collection(head, address.clone());
                    }
                    sleep(COLLECTOR_CALL_INTERVAL).await;
                }
            }
            // An accepted proposal stays the stored head until its activation is written.
            let accepted = *heads.borrow_and_update();
            if self.get_undecided_head().is_none() {
                let _ = heads.wait_for(|head| *head != accepted).await;
            }
        }
    }

    /// Asks for the acceptance of each proposal that this process has made or votes on.
    pub async fn run_acceptances(self: Arc<Self>) {
        let mut heads = self.stored_head.subscribe();
        loop {
            heads.mark_unchanged();
            let request = async {
                if let Some(head) = self.get_undecided_head() {
                    self.request_acceptance(head).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = heads.changed() => {}
                () = request => {}
            }
        }
    }

    async fn request_acceptance(self: &Arc<Self>, head: Head) {
        let is_proposer = self.succession.lock().is_own_publisher(head.publisher_id);
        let Some(view) = self.get_view() else { return };
        if !is_proposer && !self.votes.ballots.lock().has_open_ballot() {
            return;
        }
        self.sleep_until(view.get_acceptance_time()).await;
        let may_accept = || {
            self.get_checked_view()
                .is_some_and(|it| it.may_accept(&head))
        };
        let mut delay = FIRST_RETRY_DELAY;
        while self.get_undecided_head() == Some(head) {
            if may_accept() && self.start_round(head) {
                sleep(delay).await;
            } else {
                let (started_at, mut reads) = (self.context.now(), self.votes.reads.subscribe());
                self.start_store_read();
                let _ = timeout(delay, reads.wait_for(|time| *time >= started_at)).await;
            }
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }
}
