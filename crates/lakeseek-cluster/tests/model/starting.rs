//! The start check, on the production `start_check` functions: restores of the index store combined
//! with old disks, restarts and long pauses.
//!
//! A version's number is that of its snapshot. `publication` covers the timing of leases, so here a
//! node answers from the stored head right after reading it. Calls and catalog reads take several
//! steps. The store is restored only while each node is stopped or in a pause that outlasts a
//! publication, or under a node that has seen the lost head's newest version, if only as pending.
//! A pause also stands for a partition. `succession` covers a publisher's proof of its own gap.

use std::time::Duration;

use lakeseek_cluster::BootTime;
use lakeseek_cluster::protocol::{Head, LEASE_PERIOD, Observation, Publication};
use lakeseek_cluster::start_check::{CheckedView, Evidence, Hold, Proof, is_regression};
use lakeseek_types::Version;
use stateright::{Checker, Model, Property};

use crate::run_checker;

const MONOTONIC: &str = "no answer is older than an earlier one";
const NODE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    DiskConfirms,
    HeldPeerConfirms,
    PeerConfirmsWithoutLease,
    EarlierCatalogReadCounts,
    NoHoldAfterPause,
    NoRejection,
    PendingHeadConfirms,
}

#[derive(Clone, Copy, Debug)]
struct StartModel {
    /// Whether the table returns to the backup's snapshot with the restore. Only a last-seen head detects
    /// that, so every node then has the lost head on its disk.
    rolls_back_table: bool,
    commit_count: u64,
    restart_count: u8,
    /// Whether reads activate versions, and a node can miss an activation without a pause. Disks
    /// then stay empty.
    has_activating_reads: bool,
    defect: Option<Defect>,
}

const RESTARTS: StartModel = StartModel {
    rolls_back_table: false,
    commit_count: 2,
    restart_count: 2,
    has_activating_reads: false,
    defect: None,
};

const ROLLBACK: StartModel = StartModel {
    rolls_back_table: true,
    ..RESTARTS
};

const ACTIVATIONS: StartModel = StartModel {
    has_activating_reads: true,
    commit_count: 1,
    restart_count: 1,
    ..RESTARTS
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Node {
    view: Option<CheckedView>,
    /// What this process read from its disk when it started.
    last_seen: Option<Head>,
    disk: Option<Head>,
    /// A proof that is on its way.
    proof: Option<Proof>,
    /// This node's clock. It advances by a tick when a hold starts, and in a pause.
    now: BootTime,
    /// Whether the node has made no step since its pause began.
    is_paused: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    table_snapshot: Version,
    stored: Head,
    backup: Option<Head>,
    is_restored: bool,
    nodes: [Node; NODE_COUNT],
    remaining_restarts: u8,
    remaining_pauses: u8,
    newest_answer: Version,
    has_older_answer: bool,
    has_answer_after_restore: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit,
    Publish,
    Propose,
    Activate,
    BackUp,
    Restore,
    Restart(usize, Disk),
    Pause(usize),
    ReadHead(usize),
    /// A read after the pending version is due.
    ActivateByRead(usize),
    WriteDisk(usize),
    ReadCatalog(usize),
    AskPeer(usize),
    ApplyProof(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    /// It is old if the node's last writes were lost or never made.
    Kept,
    Empty,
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

fn publish_version(head: Head, version: Version) -> Head {
    propose_version(head, version).activate_pending()
}

impl Node {
    fn get_head(&self) -> Option<Head> {
        self.view.map(|checked| checked.view.observation.head)
    }

    fn is_held(&self) -> bool {
        self.view.is_some_and(|checked| checked.hold.is_held())
    }
}

impl StartModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn list_last_seen(&self, node: &Node) -> Vec<Head> {
        Vec::from_iter(
            node.last_seen
                .filter(|_| !self.has_defect(Defect::NoRejection)),
        )
    }

    /// Returns `None` if the node rejects the stored head. Its repair is a lost head to the other
    /// nodes, which `publication` covers.
    fn read_head(&self, state: &mut State, index: usize, is_due: bool) -> Option<()> {
        let node = &mut state.nodes[index];
        if is_regression(&state.stored, &self.list_last_seen(node)) {
            return None;
        }
        let merge_at = |now| {
            let mut known = node.view;
            let mut observation = Observation::from_read(state.stored, now);
            if let Some(CheckedView { view, .. }) = &mut known
                && self.has_activating_reads
            {
                view.observation.valid_until = BootTime::default();
                view.observation.due_at = is_due.then_some(now);
                let activated = Observation::from_activating_read(view, state.stored, now, true);
                observation = activated.unwrap_or(observation);
            }
            if !self.has_activating_reads || self.has_defect(Defect::PendingHeadConfirms) {
                observation.valid_until = observation.valid_until.max(now);
            }
            CheckedView::merge(known.as_ref(), observation, Some(now), now)
        };
        let mut checked = merge_at(node.now)?;
        if node.view.is_none() || node.is_paused {
            node.now = node.now + Duration::from_millis(1);
            checked = merge_at(node.now)?;
        }
        let skips_hold = match node.view {
            Some(known) => !known.hold.is_held() && self.has_defect(Defect::NoHoldAfterPause),
            None => node.last_seen.is_some() && self.has_defect(Defect::DiskConfirms),
        };
        checked.view.observation.due_at = None;
        (checked.read_at, checked.leased_at) = Default::default();
        // Only `succession` needs the gap.
        let since = checked.hold.get_start_time().filter(|_| !skips_hold);
        checked.hold = since.map_or(Hold::Released, |since| Hold::AtStart { since });
        (node.view, node.is_paused) = (Some(checked), false);
        if let Some(version) = checked.get_servable_version(node.now) {
            state.has_older_answer |= version < state.newest_answer;
            state.newest_answer = state.newest_answer.max(version);
            state.has_answer_after_restore |= state.is_restored;
        }
        Some(())
    }

    fn ask_peer(&self, state: &mut State, index: usize) -> Option<Head> {
        let peer_index = (index + 1) % NODE_COUNT;
        if !self.has_defect(Defect::PeerConfirmsWithoutLease) {
            self.read_head(state, peer_index, false)?;
        }
        let peer = &state.nodes[peer_index];
        peer.get_head()
            .filter(|_| !peer.is_held() || self.has_defect(Defect::HeldPeerConfirms))
    }

    fn apply_proof(&self, node: &mut Node) -> Option<()> {
        let mut proof = node.proof.take()?;
        if self.has_defect(Defect::EarlierCatalogReadCounts)
            && matches!(proof.evidence, Evidence::CatalogRead(_))
        {
            proof.started_at = node.now;
        }
        let last_seen = self.list_last_seen(node);
        let checked = node.view.as_mut()?;
        *checked = checked.apply_proof(&proof, &last_seen).unwrap_or(*checked);
        Some(())
    }

    fn can_restore(&self, state: &State) -> bool {
        let is_covered = |node: &Node| {
            if self.rolls_back_table {
                return node.disk == Some(state.stored);
            }
            let is_current = |head: Head| {
                head == state.stored
                    || self.has_activating_reads && head.activate_pending() == state.stored
            };
            node.is_paused || node.get_head().is_none_or(is_current)
        };
        state.nodes.iter().all(is_covered)
    }
}

impl Model for StartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            table_snapshot: 1,
            stored: publish_version(Head::create(0, Duration::ZERO, None), 1),
            backup: None,
            is_restored: false,
            nodes: Default::default(),
            remaining_restarts: self.restart_count,
            remaining_pauses: 1,
            newest_answer: 0,
            has_older_answer: false,
            has_answer_after_restore: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_restored {
            actions.extend((state.table_snapshot <= self.commit_count).then_some(Action::Commit));
            actions.extend(state.backup.is_none().then_some(Action::BackUp));
            actions.extend(self.can_restore(state).then_some(Action::Restore));
        }
        if state.stored.pending.is_some() {
            actions.push(Action::Activate);
        } else if state.stored.active_version() < Some(state.table_snapshot) {
            actions.push(Action::Publish);
            actions.extend(self.has_activating_reads.then_some(Action::Propose));
        }
        for (index, node) in state.nodes.iter().enumerate() {
            actions.push(Action::ReadHead(index));
            actions.extend(node.proof.map(|_| Action::ApplyProof(index)));
            if node.view.is_none() {
                continue;
            }
            if self.has_activating_reads
                && state.stored.pending.is_some()
                && node.get_head() == Some(state.stored)
            {
                actions.push(Action::ActivateByRead(index));
            }
            actions.extend((!self.has_activating_reads).then_some(Action::WriteDisk(index)));
            if node.is_held() && node.proof.is_none() {
                actions.extend([Action::ReadCatalog(index), Action::AskPeer(index)]);
            }
            if state.remaining_restarts > 0 {
                actions.push(Action::Restart(index, Disk::Kept));
                actions.extend(
                    (!self.rolls_back_table).then_some(Action::Restart(index, Disk::Empty)),
                );
            }
            actions.extend((state.remaining_pauses > 0).then_some(Action::Pause(index)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let start_proof = |node: &mut Node, evidence| {
            node.proof = Some(Proof {
                evidence,
                started_at: node.now,
            });
        };
        match action {
            Action::Commit => state.table_snapshot += 1,
            Action::Publish => state.stored = publish_version(state.stored, state.table_snapshot),
            Action::Propose => state.stored = propose_version(state.stored, state.table_snapshot),
            Action::Activate => state.stored = state.stored.activate_pending(),
            Action::BackUp => state.backup = Some(state.stored),
            Action::Restore => {
                (state.stored, state.is_restored) = (state.backup.take()?, true);
                if self.rolls_back_table {
                    state.table_snapshot = state.stored.active_version()?;
                }
            }
            Action::Restart(index, disk) => {
                let disk = state.nodes[index].disk.filter(|_| disk == Disk::Kept);
                state.nodes[index] = Node {
                    disk,
                    last_seen: disk,
                    ..Node::default()
                };
                state.remaining_restarts -= 1;
            }
            Action::Pause(index) => {
                let node = &mut state.nodes[index];
                (node.now, node.is_paused) = (node.now + LEASE_PERIOD, true);
                state.remaining_pauses -= 1;
            }
            Action::ReadHead(index) => self.read_head(&mut state, index, false)?,
            Action::ActivateByRead(index) => self.read_head(&mut state, index, true)?,
            Action::WriteDisk(index) => state.nodes[index].disk = state.nodes[index].get_head(),
            Action::ReadCatalog(index) => start_proof(
                &mut state.nodes[index],
                Evidence::CatalogRead(state.table_snapshot),
            ),
            Action::AskPeer(index) => {
                let head = self.ask_peer(&mut state, index)?;
                start_proof(&mut state.nodes[index], Evidence::Confirmed(head));
            }
            Action::ApplyProof(index) => self.apply_proof(&mut state.nodes[index])?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MONOTONIC, |_, state: &State| !state.has_older_answer),
            Property::sometimes("a node answers after a restore", |_, state: &State| {
                state.has_answer_after_restore
            }),
        ]
    }
}

#[test]
fn start_check_is_safe() {
    for model in [RESTARTS, ROLLBACK] {
        run_checker(model).assert_properties();
    }
}

#[test]
fn start_check_is_safe_with_activating_reads() {
    run_checker(ACTIVATIONS).assert_properties();
}

#[test]
fn every_defect_has_a_counterexample() {
    for (model, defect) in [
        (RESTARTS, Defect::DiskConfirms),
        (RESTARTS, Defect::HeldPeerConfirms),
        (RESTARTS, Defect::PeerConfirmsWithoutLease),
        (RESTARTS, Defect::EarlierCatalogReadCounts),
        (RESTARTS, Defect::NoHoldAfterPause),
        (ROLLBACK, Defect::NoRejection),
        (ACTIVATIONS, Defect::PendingHeadConfirms),
    ] {
        let defect = Some(defect);
        run_checker(StartModel { defect, ..model }).assert_any_discovery(MONOTONIC);
    }
}
