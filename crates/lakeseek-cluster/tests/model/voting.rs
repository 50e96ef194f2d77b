//! Activation by a majority of voters, on the production `quorum` and `start_check` functions.
//!
//! `READER` serves one lookup, and has a slow clock. `ACCEPTOR` has a fast one, and serves version 2
//! as early as it may. Voters have no clock, so their freezes are calls that are not made. Version 3
//! is published without voters and without a takeover delay, as after a restart on a restored store.

use std::sync::LazyLock;
use std::time::Duration;

use lakeseek_cluster::BootTime;
use lakeseek_cluster::protocol::{Activator, Head, HeadView, LEASE_PERIOD, Observation};
use lakeseek_cluster::quorum::{Ballots, Tally, Verdict, Vote};
use lakeseek_cluster::start_check::{CheckedView, ClockProof, Confirmation, Hold};
use lakeseek_storage::{ClockReading, MAX_SERVER_SKEW, StoreClock};
use lakeseek_types::Version;
use stateright::{Checker, Model, Property};

use crate::freezing::{START, calibrate_store_clock, propose_version};
use crate::run_checker;

const MONOTONIC: &str = "no answer is older than one before its request";
const FINAL: &str = "no version is served and then dropped by a replacement of the head";
const READER: usize = 0;
const ACCEPTOR: usize = 1;
const VOTER_COUNT: usize = 3;
/// Two ticks exceed a lease, and four the voting period.
const TICK: Duration = Duration::from_millis(1060);
const STEP: Duration = Duration::from_nanos(1);

static STORE_CLOCK: LazyLock<StoreClock> = LazyLock::new(|| calibrate_store_clock(Duration::ZERO));

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    VoteCountsFromReply,
    OneVoteRetains,
    OneVoteAccepts,
    AcceptanceBeforeLeasesEnd,
    AcceptanceWithoutRead,
    RestartedVoterKeepsBallotId,
    /// A read of the proposal and a lease suffice, as they do without voters.
    ReadIsWitness,
    /// Votes suffice, which would answer a cached lookup without a store's reply.
    VotesAreWitness,
    VotesOutlastRead,
    VotesOutlastVotingPeriod,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// `READER` is frozen with its clock.
    Freeze,
    VoterRestart,
    /// The store returns to the head before the proposal, or to the proposal.
    Restore,
    /// `READER` replaces the lost head.
    HeadLoss,
}

#[derive(Clone, Copy, Debug)]
struct VotingModel {
    fault: Fault,
    trusts_clocks: bool,
    /// Whether other steps can come between a vote and its receipt.
    has_slow_replies: bool,
    tick_count: u32,
    read_count: u8,
    defect: Option<Defect>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    elapsed: Duration,
    frozen_time: Duration,
    /// The steps of `READER` so far that its clock has told apart.
    step_count: u32,
    stored: Option<Head>,
    written_at: Duration,
    views: [CheckedView; 2],
    tallies: [Tally; 2],
    ballots: [Ballots; VOTER_COUNT],
    /// A vote on its way to `READER`, with the voter and the start of the call.
    reply: Option<(usize, Vote, BootTime)>,
    remaining_calls: u8,
    remaining_reads: u8,
    can_fail: bool,
    reading: Option<ClockReading>,
    newest_answer: Version,
    has_dropped_version: bool,
    /// The arrival of the request, and `newest_answer` at that time.
    lookup: Option<(BootTime, Version)>,
    answer: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// With whether `READER` is frozen.
    Tick(bool),
    Propose,
    WriteActivation,
    ReadHead(usize),
    /// With the caller and the voter.
    Call(usize, usize),
    ReceiveVote,
    RestartVoter,
    /// With whether the backup has the proposal.
    Restore(bool),
    LoseHead,
    ReplaceHead,
    StartLookup,
    Answer,
}

fn build_first_head() -> Head {
    propose_version(Head::create(0, Duration::ZERO, None), 1).activate_pending()
}

fn build_proposal() -> Head {
    let proposal = propose_version(build_first_head(), 2);
    proposal.delegate_to_voters().unwrap()
}

fn read_fast_clock(elapsed: Duration) -> BootTime {
    BootTime::default() + START + elapsed * 10_045 / 10_000
}

impl State {
    fn now(&self, index: usize) -> BootTime {
        let counted = (self.elapsed - self.frozen_time) * 9_955 / 10_000 + STEP * self.step_count;
        match index {
            READER => BootTime::default() + START + counted,
            _ => read_fast_clock(self.elapsed),
        }
    }

    fn write_head(&mut self, head: Head) {
        self.stored = Some(head);
        // Only the age of a pending version matters.
        self.written_at = self.elapsed * u32::from(head.pending.is_some());
    }

    fn read_head(&mut self, index: usize) -> Option<()> {
        let (head, now, known) = (self.stored?, self.now(index), self.views[index]);
        let observation = Observation::from_activating_read(&known.view, head, now, false)
            .unwrap_or(Observation::from_read(head, now));
        self.views[index] = CheckedView::merge(Some(&known), observation, Some(now), now)?;
        // `ACCEPTOR` stands for any node, so one that has had no gap.
        self.views[ACCEPTOR].hold = Hold::Released;
        // The end of a hold is a matter for `starting`.
        (!self.views[READER].hold.is_held()).then_some(())
    }

    fn write_activation(&mut self) -> Option<()> {
        let head = self.stored?;
        let mut view = self.views[ACCEPTOR].view;
        if view.observation.head != head || !view.observation.is_activated {
            let observation = Observation::new(head, BootTime::default());
            view = HeadView::merge(None, observation, read_fast_clock(self.written_at))?;
        }
        (view.activation_time(Activator::Proposer)? <= self.now(ACCEPTOR)).then_some(())?;
        self.newest_answer = self.newest_answer.max(head.pending?.version);
        self.write_head(head.activate_pending());
        Some(())
    }
}

impl VotingModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Mirrors `start_round`.
    fn call_voter(&self, state: &mut State, index: usize, voter: usize) -> Option<()> {
        let (mut checked, now) = (state.views[index], state.now(index));
        checked.view.observation.awaits_votes().then_some(())?;
        match self.defect {
            Some(Defect::AcceptanceWithoutRead) => checked.read_at = now,
            Some(Defect::AcceptanceBeforeLeasesEnd) => checked.read_at = checked.read_at + TICK,
            _ => {}
        }
        // A collector can call for `READER`, and need not know that the proposal is due.
        let may_accept = index == ACCEPTOR && checked.may_accept(&build_proposal());
        let requested = match may_accept || state.tallies[index].has_acceptance() {
            true => Vote::Accept,
            false => Vote::Retain,
        };
        let vote = state.ballots[voter].cast_vote(0, requested)?;
        if index == ACCEPTOR {
            return (vote == Vote::Accept)
                .then(|| self.record_vote(state, index, voter, vote, now));
        }
        state.remaining_calls = state.remaining_calls.checked_sub(1)?;
        match self.has_slow_replies {
            true => state.reply = Some((voter, vote, now)),
            false => self.record_vote(state, index, voter, vote, now),
        }
        Some(())
    }

    fn record_vote(&self, state: &mut State, index: usize, voter: usize, vote: Vote, at: BootTime) {
        state.tallies[index].record_vote(voter, vote, at);
        let verdict = match (self.defect, vote) {
            (Some(Defect::OneVoteRetains), Vote::Retain) => Verdict::RetainedAt(at),
            (Some(Defect::OneVoteAccepts), Vote::Accept) => Verdict::Accepted,
            _ => state.tallies[index].compute_verdict(),
        };
        let known = state.views[index];
        let Some(mut checked) = known.apply_verdict(&build_proposal(), verdict) else {
            return;
        };
        match (self.defect, verdict) {
            (Some(Defect::VotesOutlastRead), Verdict::RetainedAt(time)) => {
                let read_at = time;
                checked.voted_until = time.min(CheckedView { read_at, ..known }.get_voting_limit());
            }
            (Some(Defect::VotesOutlastVotingPeriod), Verdict::RetainedAt(time)) => {
                checked.voted_until = time.min(known.read_at + LEASE_PERIOD);
            }
            (_, Verdict::Accepted) => state.newest_answer = state.newest_answer.max(2),
            _ => {}
        }
        state.views[index] = checked;
    }

    fn answer_lookup(&self, state: &State) -> Option<Version> {
        let ((arrival, _), checked) = (state.lookup?, state.views[READER]);
        let clock = match self.trusts_clocks {
            true => ClockProof::Trusted,
            false => state.reading.map_or(ClockProof::None, ClockProof::Reading),
        };
        let is_confirmed = checked.decide_confirmation(arrival, clock) == Confirmation::Confirmed
            || self.has_defect(Defect::ReadIsWitness) && checked.has_read_since(arrival)
            || self.has_defect(Defect::VotesAreWitness) && arrival <= checked.voted_until;
        checked
            .get_servable_version(arrival)
            .filter(|_| is_confirmed)
    }
}

impl Model for VotingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (head, now) = (build_first_head(), BootTime::default() + START);
        let checked = CheckedView {
            hold: Hold::Released,
            ..CheckedView::merge(None, Observation::from_read(head, now), Some(now), now).unwrap()
        };
        let mut ballots = Ballots::default();
        ballots.add_ballot(0);
        vec![State {
            elapsed: Duration::ZERO,
            frozen_time: Duration::ZERO,
            step_count: 0,
            stored: Some(head),
            written_at: Duration::ZERO,
            views: [checked; 2],
            tallies: [Tally::new(VOTER_COUNT); 2],
            ballots: std::array::from_fn(|_| ballots.clone()),
            reply: None,
            remaining_calls: 2,
            remaining_reads: self.read_count,
            can_fail: true,
            reading: None,
            newest_answer: 1,
            has_dropped_version: false,
            lookup: None,
            answer: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::{Call, ReadHead, Restore, Tick};
        if state.answer.is_some() {
            return;
        }
        if state.elapsed < TICK * self.tick_count {
            actions.push(Tick(false));
            actions.extend((self.fault == Fault::Freeze).then_some(Tick(true)));
        }
        actions.extend([Action::Propose, Action::WriteActivation, Action::Answer]);
        actions.extend([ReadHead(READER), Action::ReplaceHead]);
        let acceptor = state.views[ACCEPTOR];
        let is_due = acceptor.view.get_acceptance_time() <= state.now(ACCEPTOR) + TICK;
        if acceptor.view.observation.awaits_votes() && !acceptor.may_accept(&build_proposal()) {
            actions.extend(is_due.then_some(ReadHead(ACCEPTOR)));
        }
        // By symmetry, these two majorities have the smallest intersection.
        actions.extend([Call(ACCEPTOR, 0), Call(ACCEPTOR, 1)]);
        match state.reply {
            Some(_) => actions.push(Action::ReceiveVote),
            None => actions.extend([Call(READER, 1), Call(READER, 2)]),
        }
        actions.extend(state.lookup.is_none().then_some(Action::StartLookup));
        match self.fault {
            _ if !state.can_fail => {}
            Fault::Freeze => {}
            Fault::VoterRestart => actions.push(Action::RestartVoter),
            Fault::Restore => actions.extend([Restore(false), Restore(true)]),
            Fault::HeadLoss => actions.push(Action::LoseHead),
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick(is_frozen) => {
                state.elapsed += TICK;
                state.frozen_time += TICK * u32::from(is_frozen);
            }
            Action::Propose => {
                let head = state.stored.filter(|head| *head == build_first_head())?;
                match state.can_fail || self.fault != Fault::Restore {
                    true => {
                        state.write_head(build_proposal());
                        state.read_head(ACCEPTOR)?;
                    }
                    false => state.write_head(propose_version(head, 3).defer_activation_by_read()),
                }
            }
            Action::WriteActivation => state.write_activation()?,
            Action::ReadHead(index) => {
                let count = u8::from(index == READER);
                state.remaining_reads = state.remaining_reads.checked_sub(count)?;
                state.read_head(index)?;
            }
            Action::Call(index, voter) => self.call_voter(&mut state, index, voter)?,
            Action::ReceiveVote => {
                let (voter, vote, mut sent_at) = state.reply.take()?;
                if self.has_defect(Defect::VoteCountsFromReply) {
                    sent_at = state.now(READER);
                }
                self.record_vote(&mut state, READER, voter, vote, sent_at);
            }
            Action::RestartVoter => {
                (state.ballots[1], state.can_fail) = (Ballots::default(), false);
                let keeps_id = self.has_defect(Defect::RestartedVoterKeepsBallotId);
                state.ballots[1].add_ballot(u64::from(!keeps_id));
            }
            Action::Restore(has_proposal) => {
                let backup = [build_first_head(), build_proposal()][usize::from(has_proposal)];
                state.stored.filter(|it| it.sequence > backup.sequence)?;
                state.write_head(backup);
                state.can_fail = false;
            }
            Action::LoseHead => (state.stored, state.can_fail) = (None, false),
            Action::ReplaceHead => {
                let known = state.views[READER].view.observation;
                (state.stored.is_none() && known.is_final_at(state.now(READER))).then_some(())?;
                let created = Head::create(1, Duration::from_secs(1), None);
                state.write_head(created.inherit_active_version(&known.head));
            }
            Action::StartLookup => {
                state.step_count += 1;
                let now = state.now(READER);
                state.lookup = Some((now, state.newest_answer));
                // The earliest `Date`, from the slowest server, proves the most.
                let date = Duration::from_secs((START + state.elapsed - MAX_SERVER_SKEW).as_secs());
                state.reading = { *STORE_CLOCK }.record_reply(date, now, now);
            }
            Action::Answer => state.answer = Some(self.answer_lookup(&state)?),
        }
        state.has_dropped_version |= state.stored.is_some_and(|head| {
            head.fencing_token != 0 && head.active_version() < Some(state.newest_answer)
        });
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MONOTONIC, |_, state: &State| {
                let answered = state.answer.zip(state.lookup);
                answered.is_none_or(|(version, (_, earlier))| version >= earlier)
            }),
            Property::always(FINAL, |_, state: &State| !state.has_dropped_version),
            Property::sometimes("votes extend a lease", |_, state: &State| {
                let (observation, lookup) = (state.views[READER].view.observation, state.lookup);
                state.answer == Some(1) && lookup.is_some_and(|it| !observation.covers(it.0))
            }),
            Property::sometimes("votes activate a version", |_, state: &State| {
                state.answer == Some(2) && state.stored == Some(build_proposal())
            }),
        ]
    }
}

const FREEZES: VotingModel = VotingModel {
    fault: Fault::Freeze,
    trusts_clocks: false,
    has_slow_replies: false,
    tick_count: 4,
    read_count: 2,
    defect: None,
};

const RESTARTS: VotingModel = VotingModel {
    fault: Fault::VoterRestart,
    has_slow_replies: true,
    tick_count: 3,
    ..FREEZES
};

const RESTORES: VotingModel = VotingModel {
    fault: Fault::Restore,
    trusts_clocks: true,
    ..FREEZES
};

/// `READER` can read the proposal without a gap until the voting period has ended.
const SILENT_VOTERS: VotingModel = VotingModel {
    read_count: 3,
    ..RESTORES
};

const LOST_HEAD: VotingModel = VotingModel {
    fault: Fault::HeadLoss,
    tick_count: 3,
    ..FREEZES
};

#[test]
fn votes_are_safe() {
    let restores = VotingModel {
        trusts_clocks: false,
        ..RESTORES
    };
    for model in [FREEZES, RESTARTS, restores, SILENT_VOTERS, LOST_HEAD] {
        run_checker(model).assert_properties();
    }
}

#[test]
fn every_defect_has_a_counterexample() {
    for (model, defect, property) in [
        (RESTARTS, Defect::VoteCountsFromReply, MONOTONIC),
        (RESTARTS, Defect::OneVoteRetains, MONOTONIC),
        (RESTARTS, Defect::OneVoteAccepts, MONOTONIC),
        (RESTARTS, Defect::AcceptanceBeforeLeasesEnd, MONOTONIC),
        (RESTARTS, Defect::RestartedVoterKeepsBallotId, MONOTONIC),
        (LOST_HEAD, Defect::AcceptanceWithoutRead, FINAL),
        (FREEZES, Defect::ReadIsWitness, MONOTONIC),
        (FREEZES, Defect::VotesAreWitness, MONOTONIC),
        (RESTORES, Defect::VotesOutlastRead, MONOTONIC),
        (SILENT_VOTERS, Defect::VotesOutlastVotingPeriod, MONOTONIC),
    ] {
        let defect = Some(defect);
        run_checker(VotingModel { defect, ..model }).assert_any_discovery(property);
    }
}
