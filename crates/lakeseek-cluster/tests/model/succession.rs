//! Takeovers, grants and a publisher's proof of its own gap, on the production `succession` and
//! `start_check` functions. No step uses a member list.
//!
//! Only `PROVER` keeps a view and answers lookups, right after each of its reads. `publication`
//! covers slow requests, so each access to the store is one step, but no writer learns the result.
//! A version counts as served once it is activated. The store can be restored at any step.
//!
//! [`Extension`] is not in production: its counterexamples are the reason.

use std::time::Duration;

use lakeseek_cluster::BootTime;
use lakeseek_cluster::protocol::{Activator, Head, HeadView, Observation, Publication};
use lakeseek_cluster::start_check::{CheckedView, Evidence, Gap, Hold, Proof};
use lakeseek_cluster::succession::{Grant, MAX_PROVABLE_GAP, Succession, TAKEOVER_DELAY};
use lakeseek_storage::MAX_SERVER_SKEW;
use lakeseek_types::Version;
use stateright::{Checker, Model, Property};

use crate::run_checker;

const MONOTONIC: &str = "no answer is older than an activated version";
const PROVABLE: &str = "only the takeover of a standby that is not held voids a proof";
/// Its clock is slow, and all others are fast.
const PROVER: usize = 0;
const PROCESS_COUNT: usize = 3;
/// By a fast clock, one tick just exceeds the activation wait, and four exceed the takeover delay.
const TICK: Duration = Duration::from_millis(2017);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    NoDelay,
    ShorterDelay,
    NoLimitOnGap,
    AnyProcessProves,
    ProposalsAreNotRecorded,
    StandbysAreNotAsked,
    UsedGrantCountsAsUnused,
    GrantDuringDelay,
    /// A restarted standby answers for its predecessor.
    GrantsHaveNoNonce,
    /// The publisher forgets its grants without a write.
    RevocationIsNotStored,
    CopiedDirectoryCountsAsLocked,
    RestartEndsDelay,
    ReplacementCountsAsUnused,
    ReturnedGrantIsUsed,
    GrantIsReceivedAfterReturn,
    UsedGrantIsReturned,
    /// This one and the next three keep answers exact, but void a proof.
    NewGrantReplacesOld,
    GrantIsUnknownUntilReply,
    HeldStandbyUsesGrant,
    GrantsAreNotReturned,
}

/// A rule by which the publisher answers without a read, for [`MAX_PROVABLE_GAP`] after its last one.
/// It has proposed no later version, and its standbys have not used their grants.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Extension {
    ByOwnClock,
    /// The `Date` headers of data reads bound the time since that read.
    ByDate,
    /// `ByDate`, also while its own proposal is pending.
    DuringPublication,
}

/// How often each step may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Budget {
    ticks: u8,
    takeovers: u8,
    proposals: u8,
    grants: u8,
    revocations: u8,
    restarts: u8,
    head_losses: u8,
    restores: u8,
    proofs: u8,
    freezes: u8,
    /// Replies to requests for a grant that arrive later, or never.
    late_replies: u8,
    held_takeovers: u8,
    departures: u8,
}

#[derive(Clone, Copy, Debug)]
struct SuccessionModel {
    budget: Budget,
    process_count: usize,
    /// The process that has published the first version.
    first_publisher: Option<usize>,
    defect: Option<Defect>,
    extension: Option<Extension>,
}

const BASE_BUDGET: Budget = Budget {
    ticks: 2,
    takeovers: 1,
    proposals: 1,
    grants: 0,
    revocations: 0,
    restarts: 0,
    head_losses: 0,
    restores: 1,
    proofs: 1,
    freezes: 0,
    late_replies: 0,
    held_takeovers: 0,
    departures: 0,
};

const DELAYS: SuccessionModel = SuccessionModel {
    budget: Budget {
        ticks: 5,
        ..BASE_BUDGET
    },
    process_count: 2,
    first_publisher: Some(PROVER),
    defect: None,
    extension: None,
};

const LOST_HEAD: SuccessionModel = SuccessionModel {
    budget: Budget {
        ticks: 3,
        head_losses: 1,
        ..BASE_BUDGET
    },
    ..DELAYS
};

const STANDBYS: SuccessionModel = SuccessionModel {
    budget: Budget {
        grants: 2,
        revocations: 1,
        restarts: 1,
        ..BASE_BUDGET
    },
    ..DELAYS
};

/// No standby crashes, so [`PROVABLE`] applies.
const OUTAGES: SuccessionModel = SuccessionModel {
    budget: Budget {
        grants: 2,
        revocations: 1,
        late_replies: 1,
        held_takeovers: 1,
        departures: 1,
        ..BASE_BUDGET
    },
    ..DELAYS
};

/// A second takeover, after a restart or by a grant.
const CHAINS: SuccessionModel = SuccessionModel {
    budget: Budget {
        takeovers: 2,
        grants: 1,
        restarts: 1,
        ..BASE_BUDGET
    },
    process_count: 3,
    ..DELAYS
};

/// `PROVER` starts as a follower.
const SUCCESSOR: SuccessionModel = SuccessionModel {
    process_count: 2,
    first_publisher: Some(1),
    ..CHAINS
};

const FIRST_START: SuccessionModel = SuccessionModel {
    budget: Budget {
        ticks: 3,
        takeovers: 2,
        proposals: 2,
        ..BASE_BUDGET
    },
    first_publisher: None,
    ..DELAYS
};

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Process {
    succession: Succession,
    /// The id of its latest publisher, and the end of that publisher's delay.
    publisher: Option<(u64, BootTime)>,
    late_reply: Option<Grant>,
    /// It answers no call, but can still take over.
    has_left: bool,
}

/// A head, and when it was written.
type Stored = (Head, Duration);

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    budget: Budget,
    elapsed: Duration,
    /// What the clock of `PROVER` has missed in all, and since its last read.
    frozen_times: (Duration, Duration),
    stored: Stored,
    backups: Vec<Stored>,
    processes: [Process; PROCESS_COUNT],
    view: Option<CheckedView>,
    /// When `PROVER` began a proof, and the grants that it still has to check.
    proof: Option<(BootTime, Vec<(Grant, String)>)>,
    newest_activation: Version,
    has_older_answer: bool,
    has_proven_gap: bool,
    has_undelayed_takeover: bool,
    has_unheld_takeover: bool,
    has_extended_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// With whether `PROVER` keeps reading the head meanwhile.
    Tick(bool),
    /// With whether the process is held.
    TakeOver(usize, bool),
    Propose(usize),
    Activate,
    Grant {
        publisher: usize,
        standby: usize,
        is_late: bool,
    },
    ReceiveGrant(usize),
    Leave(usize),
    Revoke,
    /// The process gets the data directory that `source` had.
    Restart {
        index: usize,
        source: usize,
    },
    LoseHead,
    BackUp,
    Restore(usize),
    ReadHead,
    ReadCatalog,
    StartProof,
    ContinueProof,
    /// `PROVER` and its clock stand still for the takeover delay.
    Freeze,
    AnswerByExtension,
}

fn consume(count: &mut u8) -> Option<u8> {
    *count = count.checked_sub(1)?;
    Some(*count)
}

fn read_clock(index: usize, elapsed: Duration) -> BootTime {
    let rate = if index == PROVER { 9_955 } else { 10_045 };
    BootTime::default() + Duration::from_secs(100) + elapsed * rate / 10_000
}

fn propose_version(head: Head, version: Version) -> Head {
    let publication = Publication {
        version,
        synced_at_unix_ms: 0,
    };
    Head {
        last_version: version,
        ..head.propose_version(publication)
    }
}

impl State {
    fn now(&self, index: usize) -> BootTime {
        let frozen_time = self.frozen_times.0 * u32::from(index == PROVER);
        read_clock(index, self.elapsed - frozen_time)
    }

    fn is_reported_unused(&self, (grant, address): &(Grant, String)) -> bool {
        let standby = &self.processes[address.parse::<usize>().unwrap()];
        !standby.has_left && standby.succession.has_unused_grant(*grant)
    }

    fn can_prove_gap(&self) -> bool {
        let mut succession = self.processes[PROVER].succession.clone();
        let grants = self.view.map(|view| succession.list_issued_grants(&view));
        grants
            .iter()
            .flatten()
            .all(|it| self.is_reported_unused(it))
    }

    fn write_head(&mut self, head: Head) {
        // Only the age of a pending version matters.
        self.stored = (head, self.elapsed * u32::from(head.pending.is_some()));
    }

    /// A rejected head leaves the view unchanged. Its repair is `LoseHead`.
    fn read_head(&mut self) {
        let (head, now) = (self.stored.0, self.now(PROVER));
        let activated = self
            .view
            .and_then(|known| Observation::from_activating_read(&known.view, head, now, true));
        let observation = activated.unwrap_or(Observation::from_read(head, now));
        let merged = CheckedView::merge(self.view.as_ref(), observation, Some(now), now);
        let Some(mut checked) = merged else { return };
        // Only `freezing` needs these times.
        (checked.read_at, checked.leased_at) = Default::default();
        (self.view, self.frozen_times.1) = (Some(checked), Duration::ZERO);
        if let Some(version) = checked.get_servable_version(now) {
            self.has_older_answer |= version < self.newest_activation;
            self.newest_activation = self.newest_activation.max(version);
        }
    }

    fn apply_proof(&mut self, evidence: Evidence, started_at: BootTime) -> Option<()> {
        let proof = Proof {
            evidence,
            started_at,
        };
        self.view = Some(self.view?.apply_proof(&proof, &[])?);
        Some(())
    }
}

impl SuccessionModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Mirrors `Publisher::open`.
    fn take_over(&self, state: &mut State, index: usize, is_held: bool) -> Option<()> {
        match is_held {
            true => drop(consume(&mut state.budget.held_takeovers)?),
            false => state.has_unheld_takeover |= self.budget.held_takeovers > 0,
        }
        let is_held = is_held && !self.has_defect(Defect::HeldStandbyUsesGrant);
        let id = u64::from(consume(&mut state.budget.takeovers)? + 2) << 16;
        let (head, now) = (state.stored.0, state.now(index));
        let process = &mut state.processes[index];
        let before = process.succession.clone();
        let known_end = process.succession.start_takeover(&head, is_held);
        if self.has_defect(Defect::UsedGrantCountsAsUnused) {
            process.succession = before;
        }
        let delay_end = known_end.unwrap_or(match self.defect {
            Some(Defect::NoDelay) => now,
            Some(Defect::ShorterDelay) => now + 3 * TICK,
            _ => now + TAKEOVER_DELAY,
        });
        process.succession.record_term(id, delay_end);
        process.publisher = Some((id, delay_end));
        state.has_undelayed_takeover |= known_end.is_some();
        state.write_head(Head {
            publisher_id: id,
            ..head.increment_sequence()
        });
        Some(())
    }

    fn propose(&self, state: &mut State, index: usize) -> Option<()> {
        let (head, (id, delay_end)) = (state.stored.0, state.processes[index].publisher?);
        let version = head.first_sequence + 10 - u64::from(consume(&mut state.budget.proposals)?);
        if !Head::is_same_publisher(id, head.publisher_id) || state.now(index) < delay_end {
            return None;
        }
        if !self.has_defect(Defect::ProposalsAreNotRecorded) {
            state.processes[index].succession.record_proposal(version);
        }
        state.write_head(propose_version(head, version));
        Some(())
    }

    fn activate(state: &mut State) -> Option<()> {
        let (head, written_at) = state.stored;
        let observation = Observation::new(head, BootTime::default());
        let view = HeadView::merge(None, observation, read_clock(1, written_at))?;
        (view.activation_time(Activator::Proposer)? <= state.now(1)).then_some(())?;
        state.newest_activation = state.newest_activation.max(head.pending?.version);
        state.write_head(head.activate_pending());
        Some(())
    }

    fn issue_grant(&self, state: &mut State, publisher: usize, standby: usize) -> Option<Grant> {
        let random = u64::from(consume(&mut state.budget.grants)?);
        let random = random * u64::from(!self.has_defect(Defect::GrantsHaveNoNonce));
        let (publisher_id, process) = (state.stored.0.publisher_id, &mut state.processes[standby]);
        (!process.has_left).then_some(())?;
        if self.has_defect(Defect::NewGrantReplacesOld) {
            process.succession = Succession::default();
        }
        let grant =
            (process.succession).prepare_request(publisher_id, &publisher.to_string(), random);
        let mut now = state.now(publisher);
        if self.has_defect(Defect::GrantDuringDelay) {
            now = now + TAKEOVER_DELAY;
        }
        let succession = &mut state.processes[publisher].succession;
        (succession.issue_grant(grant, standby.to_string(), now)).then_some(grant)
    }

    fn receive_late_grant(&self, state: &mut State, index: usize) -> Option<()> {
        let process = &mut state.processes[index];
        if process.has_left && self.has_defect(Defect::GrantIsReceivedAfterReturn) {
            process.succession = Succession::default();
        }
        process.succession.receive_grant(process.late_reply.take()?);
        Some(())
    }

    /// Mirrors `return_grants`.
    fn leave(&self, state: &mut State, index: usize) -> Option<()> {
        consume(&mut state.budget.departures)?;
        let process = &mut state.processes[index];
        let before = process.succession.clone();
        let mut returned = process.succession.discard_grants();
        process.has_left = true;
        match self.defect {
            Some(Defect::ReturnedGrantIsUsed) => process.succession = before,
            Some(Defect::UsedGrantIsReturned) => returned = Some((1, vec![PROVER.to_string()])),
            Some(Defect::GrantsAreNotReturned) => returned = None,
            _ => {}
        }
        let (nonce, addresses) = returned.unwrap_or_default();
        for address in addresses {
            let issuer = &mut state.processes[address.parse::<usize>().unwrap()];
            issuer.succession.remove_issued_grants(nonce);
        }
        Some(())
    }

    fn revoke_grants(&self, state: &mut State) -> Option<()> {
        consume(&mut state.budget.revocations)?;
        let mut checked = state.view?;
        if self.has_defect(Defect::RevocationIsNotStored) {
            checked.view.observation.head = state.stored.0.revoke_grants();
        } else {
            state.write_head(state.stored.0.revoke_grants());
            state.read_head();
            checked = state.view?;
        }
        let succession = &mut state.processes[PROVER].succession;
        succession.list_issued_grants(&checked);
        Some(())
    }

    /// Mirrors `store_publisher` and `load_stopped_publisher`.
    fn restart(&self, state: &mut State, index: usize, source: usize) -> Option<()> {
        consume(&mut state.budget.restarts)?;
        let has_lock = index == source || self.has_defect(Defect::CopiedDirectoryCountsAsLocked);
        let stored = state.processes[source].publisher.filter(|(_, delay_end)| {
            *delay_end <= state.now(source) || self.has_defect(Defect::RestartEndsDelay)
        });
        let process = &mut state.processes[index];
        *process = Process::default();
        process.succession.stopped_publisher_id = stored.filter(|_| has_lock).map(|(id, _)| id);
        Some(())
    }

    fn answer_by_extension(&self, state: &mut State) -> Option<()> {
        let (extension, checked) = (self.extension?, state.view?);
        let head = checked.view.observation.get_effective_head();
        let gap_duration = state.now(PROVER).duration_since(checked.confirmed_at);
        let max_duration = match extension {
            Extension::ByOwnClock => gap_duration,
            _ => gap_duration + state.frozen_times.1 + Duration::from_secs(1) + MAX_SERVER_SKEW,
        };
        let gap = Gap {
            started_at: checked.confirmed_at,
            publisher_id: head.publisher_id,
        };
        let hold = Hold::AfterGap {
            since: state.now(PROVER),
            gap,
        };
        let in_gap = CheckedView { hold, ..checked };
        let succession = &mut state.processes[PROVER].succession;
        let Evidence::SolePublisher { newest_proposal } = succession.build_evidence(&in_gap)?
        else {
            return None;
        };
        let grants = succession.list_issued_grants(&in_gap);
        let is_settled = head.pending.is_none() && newest_proposal <= head.active_version();
        let may_answer = !checked.hold.is_held()
            && max_duration <= MAX_PROVABLE_GAP
            && (is_settled || extension == Extension::DuringPublication)
            && grants.iter().all(|it| state.is_reported_unused(it));
        let version = head.active_version().filter(|_| may_answer)?;
        state.has_older_answer |= version < state.newest_activation;
        state.has_extended_answer |= gap_duration > 3 * TICK;
        Some(())
    }

    /// Mirrors `prove_gap`.
    fn continue_proof(&self, state: &mut State) -> Option<()> {
        let (started_at, grants) = state.proof.as_mut()?;
        if let Some(issued) = grants.pop() {
            let is_unused = state.is_reported_unused(&issued);
            return (is_unused || self.has_defect(Defect::StandbysAreNotAsked)).then_some(());
        }
        let (started_at, checked) = (*started_at, state.view.as_mut()?);
        if self.has_defect(Defect::NoLimitOnGap) {
            let Hold::AfterGap { gap, .. } = &mut checked.hold else {
                return None;
            };
            gap.started_at = started_at;
        }
        let evidence = match state.processes[PROVER].succession.build_evidence(checked) {
            None if self.has_defect(Defect::AnyProcessProves) => Evidence::SolePublisher {
                newest_proposal: None,
            },
            evidence => evidence?,
        };
        (state.proof, state.has_proven_gap) = (None, true);
        state.apply_proof(evidence, started_at)
    }
}

impl Model for SuccessionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            budget: self.budget,
            elapsed: Duration::ZERO,
            frozen_times: Default::default(),
            stored: (Head::create(1, Duration::ZERO, None), Duration::ZERO),
            backups: Vec::new(),
            processes: Default::default(),
            view: None,
            proof: None,
            newest_activation: 0,
            has_older_answer: false,
            has_proven_gap: false,
            has_undelayed_takeover: false,
            has_unheld_takeover: false,
            has_extended_answer: false,
        };
        if let Some(index) = self.first_publisher {
            let (publisher_id, delay_end) = (1 << 16, BootTime::default());
            let process = &mut state.processes[index];
            process.succession.record_term(publisher_id, delay_end);
            process.publisher = Some((publisher_id, delay_end));
            state.write_head(Head {
                publisher_id,
                ..propose_version(state.stored.0, 1).activate_pending()
            });
            state.read_head();
            state.apply_proof(Evidence::CatalogRead(1), state.now(PROVER));
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::{
            Activate, BackUp, ContinueProof, LoseHead, Propose, ReadCatalog, ReadHead, Restart,
            Restore, Revoke, StartProof, TakeOver, Tick,
        };
        actions.extend([Tick(false), Tick(true), Activate, LoseHead, ReadHead]);
        actions.extend([ReadCatalog, StartProof, ContinueProof]);
        actions.extend([Action::Freeze, Action::AnswerByExtension]);
        actions.extend((state.backups.len() < state.budget.restores.into()).then_some(BackUp));
        actions.extend((0..state.backups.len()).map(Restore));
        let is_pending = state.stored.0.pending.is_some();
        actions.extend((!is_pending).then_some(Revoke));
        for index in 0..self.process_count {
            if !is_pending {
                actions.extend([
                    TakeOver(index, false),
                    TakeOver(index, true),
                    Propose(index),
                ]);
            }
            for other in (0..self.process_count).filter(|other| *other != index) {
                actions.extend([false, true].map(|is_late| Action::Grant {
                    publisher: index,
                    standby: other,
                    is_late,
                }));
            }
            if index != PROVER {
                actions.extend([index, PROVER].map(|source| Restart { index, source }));
                actions.extend([Action::ReceiveGrant(index), Action::Leave(index)]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick(is_reading) => {
                consume(&mut state.budget.ticks)?;
                for _ in 0..2 {
                    is_reading.then(|| state.read_head());
                    state.elapsed += TICK / 2;
                }
                is_reading.then(|| state.read_head());
            }
            Action::TakeOver(index, is_held) => self.take_over(&mut state, index, is_held)?,
            Action::Propose(index) => self.propose(&mut state, index)?,
            Action::Activate => Self::activate(&mut state)?,
            Action::Grant {
                publisher,
                standby,
                is_late,
            } => {
                let before = state.processes[standby].succession.clone();
                let grant = self.issue_grant(&mut state, publisher, standby)?;
                let process = &mut state.processes[standby];
                if is_late {
                    consume(&mut state.budget.late_replies)?;
                    process.late_reply = Some(grant);
                    if self.has_defect(Defect::GrantIsUnknownUntilReply) {
                        process.succession = before;
                    }
                } else {
                    process.succession.receive_grant(grant);
                }
            }
            Action::ReceiveGrant(index) => self.receive_late_grant(&mut state, index)?,
            Action::Leave(index) => self.leave(&mut state, index)?,
            Action::Revoke => self.revoke_grants(&mut state)?,
            Action::Restart { index, source } => self.restart(&mut state, index, source)?,
            Action::LoseHead => {
                consume(&mut state.budget.head_losses)?;
                let head = Head::create(2, Duration::from_secs(1), None);
                state.write_head(match self.has_defect(Defect::ReplacementCountsAsUnused) {
                    true => head,
                    false => head.mark_as_replacement(),
                });
            }
            Action::BackUp => state.backups.push(state.stored),
            Action::Restore(index) => {
                consume(&mut state.budget.restores)?;
                state.stored = state.backups.remove(index);
            }
            Action::ReadHead => state.read_head(),
            Action::ReadCatalog => {
                let evidence = Evidence::CatalogRead(state.newest_activation);
                state.apply_proof(evidence, state.now(PROVER))?
            }
            Action::StartProof => {
                consume(&mut state.budget.proofs)?;
                let checked = state
                    .view
                    .filter(|checked| checked.hold.get_gap().is_some())?;
                let succession = &mut state.processes[PROVER].succession;
                let grants = succession.list_issued_grants(&checked);
                state.proof = Some((state.now(PROVER), grants));
            }
            Action::ContinueProof => self.continue_proof(&mut state)?,
            Action::Freeze => {
                consume(&mut state.budget.freezes)?;
                state.elapsed += 4 * TICK;
                state.frozen_times.0 += 4 * TICK;
                state.frozen_times.1 += 4 * TICK;
            }
            Action::AnswerByExtension => self.answer_by_extension(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_monotonic = Property::always(MONOTONIC, |_, state: &State| !state.has_older_answer);
        if self.extension.is_some() {
            let is_extended = |_: &Self, state: &State| state.has_extended_answer;
            return vec![
                is_monotonic,
                Property::sometimes("a lease is extended", is_extended),
            ];
        }
        let is_provable = |model: &Self, state: &State| {
            model.budget != OUTAGES.budget || state.has_unheld_takeover || state.can_prove_gap()
        };
        vec![
            is_monotonic,
            Property::always(PROVABLE, is_provable),
            Property::sometimes("a publisher proves a gap", |_, state: &State| {
                state.has_proven_gap
            }),
            Property::sometimes("a takeover has no delay", |_, state: &State| {
                state.has_undelayed_takeover
            }),
        ]
    }
}

#[test]
fn succession_is_safe() {
    for model in [
        DELAYS,
        LOST_HEAD,
        STANDBYS,
        OUTAGES,
        CHAINS,
        SUCCESSOR,
        FIRST_START,
    ] {
        run_checker(model).assert_properties();
    }
}

/// The first restore returns the head to an earlier publisher, and the second hides what that did.
#[test]
fn two_restores_within_one_gap_break_the_assumption() {
    let budget = Budget {
        restores: 2,
        grants: 0,
        restarts: 0,
        takeovers: 1,
        ..SUCCESSOR.budget
    };
    run_checker(SuccessionModel {
        budget,
        ..SUCCESSOR
    })
    .assert_any_discovery(MONOTONIC);
}

/// See `journal/design/index-store-outage.md`.
#[test]
fn a_lease_extension_is_safe_only_without_a_restore_and_outside_a_publication() {
    let build_model = |base: SuccessionModel, extension, restores, freezes| SuccessionModel {
        budget: Budget {
            ticks: 4,
            takeovers: 1,
            grants: 1,
            restarts: 0,
            proofs: 0,
            restores,
            freezes,
            ..base.budget
        },
        extension: Some(extension),
        ..base
    };
    for base in [DELAYS, SUCCESSOR] {
        run_checker(build_model(base, Extension::ByDate, 0, 1)).assert_properties();
    }
    for model in [
        build_model(DELAYS, Extension::ByOwnClock, 0, 1),
        build_model(DELAYS, Extension::DuringPublication, 0, 0),
        // The restore returns the head to the earlier publisher, which has no delay.
        build_model(SUCCESSOR, Extension::ByDate, 1, 0),
    ] {
        run_checker(model).assert_any_discovery(MONOTONIC);
    }
}

#[test]
fn every_defect_has_a_counterexample() {
    for (model, defect) in [
        (DELAYS, Defect::NoDelay),
        (DELAYS, Defect::ShorterDelay),
        (DELAYS, Defect::NoLimitOnGap),
        (DELAYS, Defect::ProposalsAreNotRecorded),
        (LOST_HEAD, Defect::ReplacementCountsAsUnused),
        (SUCCESSOR, Defect::AnyProcessProves),
        (STANDBYS, Defect::StandbysAreNotAsked),
        (STANDBYS, Defect::UsedGrantCountsAsUnused),
        (STANDBYS, Defect::GrantsHaveNoNonce),
        (STANDBYS, Defect::RevocationIsNotStored),
        (STANDBYS, Defect::CopiedDirectoryCountsAsLocked),
        (OUTAGES, Defect::ReturnedGrantIsUsed),
        (OUTAGES, Defect::GrantIsReceivedAfterReturn),
        (OUTAGES, Defect::UsedGrantIsReturned),
        (CHAINS, Defect::GrantDuringDelay),
        (CHAINS, Defect::RestartEndsDelay),
    ] {
        let defect = Some(defect);
        run_checker(SuccessionModel { defect, ..model }).assert_any_discovery(MONOTONIC);
    }
}

#[test]
fn every_needless_loss_of_a_proof_has_a_counterexample() {
    for defect in [
        Defect::NewGrantReplacesOld,
        Defect::GrantIsUnknownUntilReply,
        Defect::HeldStandbyUsesGrant,
        Defect::GrantsAreNotReturned,
    ] {
        let defect = Some(defect);
        run_checker(SuccessionModel { defect, ..OUTAGES }).assert_any_discovery(PROVABLE);
    }
}
