//! A guest that is frozen while its clocks stand still, and the witnesses that could reveal that, on
//! the production `protocol` and `start_check` functions.
//!
//! `READER` serves one lookup, and `PEER` is a node that it can ask. Either can be frozen. A third
//! node, which is never frozen, publishes one version and serves it as early as it may. `publication`
//! covers drift and concurrent writers.

use std::time::Duration;

use lakeseek_cluster::BootTime;
use lakeseek_cluster::protocol::{
    Activator, Head, HeadView, LEASE_PERIOD, Observation, Publication,
};
use lakeseek_cluster::start_check::{CheckedView, ClockProof, Confirmation, Hold};
use lakeseek_storage::{ClockReading, MAX_SERVER_SKEW, StoreClock};
use lakeseek_types::Version;
use stateright::{Checker, Model, Property};

use crate::run_checker;

const MONOTONIC: &str = "no answer is older than one before its request";
const READER: usize = 0;
const PEER: usize = 1;
/// Less than the resolution of a `Date` header. Three ticks exceed the activation wait.
const TICK: Duration = Duration::from_millis(700);
const TICK_COUNT: u32 = 4;
/// The time on all clocks at the start.
pub const START: Duration = Duration::from_secs(100);
/// The time that one step takes on its node.
const STEP: Duration = Duration::from_nanos(1);

/// What `READER` requires beside a lease.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Witness {
    Nothing,
    /// A lease of `PEER`, in reply to a call that follows the request.
    PeerLease,
    /// The production rule: a read of the head that started after the request, or a `Date`.
    StoreReply,
    /// A `Date` that does not contradict the lease, although its second may outlast it.
    UnroundedDate,
    /// A `Date` that proves any lease, even one from `PEER`.
    DateOfRelayedLease,
    /// A read of the head that was answered after the request, whenever it started.
    HeadReply,
}

#[derive(Clone, Copy, Debug)]
struct FreezeModel {
    witness: Witness,
    /// The sets of nodes that can be frozen together.
    freezes: &'static [&'static [usize]],
    /// Whether `PEER` reads the head, and can pass its lease to `READER`.
    has_peer: bool,
    data_read_count: u8,
    /// Whether `READER` has had replies with a `Date` before the start.
    is_calibrated: bool,
    /// Whether the publisher lets a read activate its version as soon as that is due.
    has_prompt_activation: bool,
    /// Whether the write of the activation can fail. It can always be late.
    can_write_fail: bool,
}

const CONFIRMATIONS: FreezeModel = FreezeModel {
    witness: Witness::StoreReply,
    freezes: &[&[READER]],
    has_peer: false,
    data_read_count: 2,
    is_calibrated: true,
    has_prompt_activation: false,
    can_write_fail: false,
};

const RELAYS: FreezeModel = FreezeModel {
    freezes: &[&[PEER], &[READER, PEER]],
    has_peer: true,
    data_read_count: 1,
    ..CONFIRMATIONS
};

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    elapsed: Duration,
    clocks: [BootTime; 2],
    views: [CheckedView; 2],
    stored: Head,
    /// The publisher's view. Its clock is exact.
    publisher: HeadView,
    /// The read of `READER` that awaits its reply, with its start.
    read: Option<(Head, BootTime)>,
    remaining_reads: [u8; 2],
    remaining_data_reads: u8,
    can_relay: bool,
    /// The store's clock is ahead of the true time by this much.
    store_offset: Duration,
    store_clock: StoreClock,
    reading: Option<ClockReading>,
    newest_answer: Version,
    /// The arrival of the request, and `newest_answer` at that time.
    lookup: Option<(BootTime, Version)>,
    answer: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// With the frozen nodes.
    Tick(&'static [usize]),
    Propose,
    ActivateByWrite,
    ActivateByRead,
    StartRead,
    FinishRead,
    /// With how far the clock of the answering server is behind.
    ReadData(Duration),
    ReadOnPeer,
    TakeLeaseOfPeer,
    StartLookup,
    Answer,
}

impl State {
    fn get_true_time(&self) -> BootTime {
        BootTime::default() + START + self.elapsed
    }

    fn read_clock(&mut self, index: usize) -> BootTime {
        self.clocks[index] = self.clocks[index] + STEP;
        self.clocks[index]
    }

    fn is_write_due(&self) -> bool {
        let time = self.publisher.activation_time(Activator::Proposer);
        time.is_some_and(|time| time <= self.get_true_time())
    }

    fn write_head(&mut self, head: Head) -> Option<()> {
        let now = self.get_true_time();
        let observation = Observation::from_write(head, now);
        self.publisher = HeadView::merge(Some(&self.publisher), observation, now)?;
        if let Some(lease) = Observation::from_proposal(&self.publisher) {
            self.publisher.observation = lease;
        }
        self.stored = head;
        Some(())
    }

    fn record_read(&mut self, index: usize, head: Head, started_at: BootTime) -> Option<()> {
        let view = &self.views[index].view;
        let observation = Observation::from_activating_read(view, head, started_at, false)
            .unwrap_or(Observation::from_read(head, started_at));
        self.record_observation(index, observation, Some(started_at))
    }

    /// Holds matter only after a restore, which `starting` covers.
    fn record_observation(
        &mut self,
        index: usize,
        observation: Observation,
        read_at: Option<BootTime>,
    ) -> Option<()> {
        let (known, now) = (self.views[index], self.read_clock(index));
        self.views[index] = CheckedView {
            hold: Hold::Released,
            ..CheckedView::merge(Some(&known), observation, read_at, now)?
        };
        Some(())
    }
}

/// Replies arrive just as each second begins, which gives the tightest bounds.
pub fn calibrate_store_clock(store_offset: Duration) -> StoreClock {
    let mut clock = StoreClock::default();
    for date in (0..=START.as_secs()).skip(1).map(Duration::from_secs) {
        let now = BootTime::default() + (date - store_offset);
        clock.record_reply(date, now, now);
    }
    clock
}

impl FreezeModel {
    fn answer_lookup(&self, state: &mut State) -> Option<Version> {
        let ((arrival, _), checked) = (state.lookup?, state.views[READER]);
        let version = checked.get_servable_version(arrival)?;
        let clock = state.reading.map_or(ClockProof::None, ClockProof::Reading);
        let is_confirmed = |checked: CheckedView| {
            checked.decide_confirmation(arrival, clock) == Confirmation::Confirmed
        };
        let has_witness = match self.witness {
            Witness::Nothing => true,
            Witness::PeerLease => {
                let now = state.read_clock(PEER);
                state.views[PEER].get_servable_version(now) == Some(version)
            }
            Witness::StoreReply | Witness::HeadReply => is_confirmed(checked),
            Witness::UnroundedDate => state.reading.is_some_and(|reading| {
                reading.proves_duration(
                    checked.leased_at,
                    arrival,
                    LEASE_PERIOD + Duration::from_secs(1),
                )
            }),
            Witness::DateOfRelayedLease => {
                let leased_at = checked
                    .view
                    .observation
                    .valid_until
                    .saturating_sub(LEASE_PERIOD);
                leased_at < arrival
                    && is_confirmed(CheckedView {
                        leased_at,
                        ..checked
                    })
            }
        };
        has_witness.then_some(version)
    }
}

impl Model for FreezeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (now, created) = (
            BootTime::default() + START,
            Head::create(0, Duration::ZERO, None),
        );
        let head = propose_version(created, 1).activate_pending();
        let observation = Observation::from_read(head, now);
        let checked = CheckedView {
            hold: Hold::Released,
            ..CheckedView::merge(None, observation, Some(now), now).unwrap()
        };
        let build_state = |store_offset| State {
            elapsed: Duration::ZERO,
            clocks: [now; 2],
            views: [checked; 2],
            stored: head,
            publisher: checked.view,
            read: None,
            remaining_reads: [1, self.has_peer.into()],
            remaining_data_reads: self.data_read_count,
            can_relay: self.has_peer && self.witness != Witness::PeerLease,
            store_offset,
            store_clock: match self.is_calibrated {
                true => calibrate_store_clock(store_offset),
                false => StoreClock::default(),
            },
            reading: None,
            newest_answer: 1,
            lookup: None,
            answer: None,
        };
        let offsets_ms: &[u64] = if self.has_peer { &[0] } else { &[0, 350, 700] };
        Vec::from_iter(
            offsets_ms
                .iter()
                .map(|it| build_state(Duration::from_millis(*it))),
        )
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.answer.is_some() {
            return;
        }
        // A deferred activation takes two ticks more.
        if state.elapsed < TICK * (TICK_COUNT + u32::from(self.can_write_fail)) {
            actions.push(Action::Tick(&[]));
            actions.extend(self.freezes.iter().copied().map(Action::Tick));
        }
        actions.extend((state.stored.last_version == 1).then_some(Action::Propose));
        actions.extend(state.is_write_due().then_some(Action::ActivateByWrite));
        actions.extend([Action::ActivateByRead, Action::FinishRead, Action::Answer]);
        actions.extend(state.read.is_none().then_some(Action::StartRead));
        actions.push(Action::ReadData(MAX_SERVER_SKEW));
        actions.extend((!self.has_peer).then_some(Action::ReadData(Duration::ZERO)));
        actions.push(Action::ReadOnPeer);
        actions.extend(state.can_relay.then_some(Action::TakeLeaseOfPeer));
        actions.extend(state.lookup.is_none().then_some(Action::StartLookup));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick(frozen) => {
                state.elapsed += TICK;
                for index in [READER, PEER].into_iter().filter(|it| !frozen.contains(it)) {
                    state.clocks[index] = state.clocks[index] + TICK;
                }
            }
            Action::Propose => {
                let head = propose_version(state.stored, 2);
                state.write_head(match self.has_prompt_activation {
                    true => head,
                    false => head.defer_activation_by_read(),
                })?
            }
            Action::ActivateByWrite => {
                state.write_head(state.stored.activate_pending())?;
                state.newest_answer = 2;
            }
            Action::ActivateByRead => {
                let now = state.get_true_time();
                Observation::from_activating_read(
                    &state.publisher,
                    state.stored,
                    now,
                    self.can_write_fail,
                )?;
                state.newest_answer = 2;
            }
            Action::StartRead => {
                state.remaining_reads[READER] = state.remaining_reads[READER].checked_sub(1)?;
                state.read = Some((state.stored, state.read_clock(READER)));
            }
            Action::FinishRead => {
                let (head, started_at) = state.read.take()?;
                state.record_read(READER, head, started_at)?;
                if self.witness == Witness::HeadReply {
                    state.views[READER].read_at = state.read_clock(READER);
                }
            }
            Action::ReadData(skew) => {
                state.remaining_data_reads = state.remaining_data_reads.checked_sub(1)?;
                let date = (START + state.elapsed + state.store_offset - skew).as_secs();
                let (date, now) = (Duration::from_secs(date), state.read_clock(READER));
                state.reading = state.store_clock.record_reply(date, now, now);
            }
            Action::TakeLeaseOfPeer => {
                let (now, peer_time) = (state.read_clock(READER), state.read_clock(PEER));
                let lease = state.views[PEER]
                    .view
                    .observation
                    .to_relayed(peer_time, peer_time);
                state.record_observation(READER, Observation::from_peer(lease, now, now), None)?;
                state.can_relay = false;
            }
            Action::ReadOnPeer => {
                state.remaining_reads[PEER] = state.remaining_reads[PEER].checked_sub(1)?;
                let now = state.read_clock(PEER);
                state.record_read(PEER, state.stored, now)?;
            }
            Action::StartLookup => {
                state.lookup = Some((state.read_clock(READER), state.newest_answer))
            }
            Action::Answer => state.answer = Some(self.answer_lookup(&mut state)?),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MONOTONIC, |_, state: &State| {
                let answered = state.answer.zip(state.lookup);
                answered.is_none_or(|(version, (_, earlier))| version >= earlier)
            }),
            Property::sometimes(
                "a lookup is answered during a publication",
                |_, state: &State| state.answer == Some(1) && state.stored.pending.is_some(),
            ),
            Property::sometimes("a Date is the only witness", |_, state: &State| {
                let answered = state.answer.and(state.lookup);
                answered.is_some_and(|(arrival, _)| !state.views[READER].has_read_since(arrival))
            }),
        ]
    }
}

pub fn propose_version(head: Head, version: Version) -> Head {
    let publication = Publication {
        version,
        synced_at_unix_ms: 0,
    };
    Head {
        last_version: version,
        ..head.propose_version(publication)
    }
}

#[test]
fn store_replies_are_witnesses_of_any_freeze() {
    let first_replies = FreezeModel {
        is_calibrated: false,
        ..CONFIRMATIONS
    };
    for model in [CONFIRMATIONS, first_replies, RELAYS] {
        run_checker(model).assert_properties();
    }
}

#[test]
fn peer_is_a_witness_only_while_it_is_not_frozen_too() {
    let model = FreezeModel {
        witness: Witness::PeerLease,
        data_read_count: 0,
        ..RELAYS
    };
    let freezes: &[&[usize]] = &[&[READER]];
    run_checker(FreezeModel { freezes, ..model }).assert_properties();
    run_checker(model).assert_any_discovery(MONOTONIC);
}

#[test]
fn every_other_witness_has_a_counterexample() {
    for (model, witness) in [
        (CONFIRMATIONS, Witness::Nothing),
        (CONFIRMATIONS, Witness::UnroundedDate),
        (CONFIRMATIONS, Witness::HeadReply),
        (RELAYS, Witness::DateOfRelayedLease),
    ] {
        run_checker(FreezeModel { witness, ..model }).assert_any_discovery(MONOTONIC);
    }
}

/// The head then stays the same while the active version changes.
#[test]
fn activation_by_read_needs_clocks_that_count_pauses() {
    for (has_prompt_activation, can_write_fail) in [(true, false), (false, true)] {
        run_checker(FreezeModel {
            has_prompt_activation,
            can_write_fail,
            ..CONFIRMATIONS
        })
        .assert_any_discovery(MONOTONIC);
    }
}
