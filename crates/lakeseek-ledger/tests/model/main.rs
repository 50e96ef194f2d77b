//! Runs the real ledger against seeded random histories of a table, two leaders and their store.
//!
//! No published snapshot may be older than an earlier one, or have a row that an earlier publication
//! removed. `LAKESEEK_MODEL_HISTORIES` sets the number of histories of each test.

mod table;
mod view;
mod writer;

use std::collections::BTreeSet;

use futures::executor::block_on;
use lakeseek_ledger::{Hold, Ledger, LedgerChange, Policy, ReplayEnd};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use table::{ParentIds, RowId};
use view::{Variant, View};
use writer::{Write, Writer};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write(Write),
    /// A leader loads the ledger and the table, advances, stores and publishes.
    Poll,
    /// A second leader loads both, and continues only at `ResumeLeader`.
    PauseLeader,
    ResumeLeader,
    BackUp,
    Restore,
    LoseLedger,
    Accept,
}

const ORDINARY_ACTIONS: [(Action, u32); 18] = [
    (Action::Write(Write::Append), 50),
    (Action::Write(Write::CopyOnWriteDelete), 20),
    (Action::Write(Write::PositionDelete), 20),
    (Action::Write(Write::VectorDelete), 10),
    (Action::Write(Write::EqualityDelete), 15),
    (Action::Write(Write::Update), 10),
    (Action::Write(Write::Compact), 25),
    (Action::Write(Write::AppendCopy), 10),
    (Action::Write(Write::MergePositionDeletes), 8),
    (Action::Write(Write::RewriteManifests), 4),
    (Action::Write(Write::Stage), 8),
    (Action::Write(Write::PublishStaged), 10),
    (Action::Write(Write::CommitToOtherBranch), 6),
    (Action::Write(Write::ExpireOne), 12),
    (Action::Write(Write::ExpireAll), 20),
    (Action::Poll, 80),
    (Action::BackUp, 15),
    (Action::Restore, 12),
];

const FAULTY_ACTIONS: [(Action, u32); 13] = [
    (Action::Write(Write::RewriteIgnoringDelete), 15),
    (Action::Write(Write::Readd), 20),
    (Action::Write(Write::DropDelete), 25),
    (Action::Write(Write::AddIncompleteVector), 8),
    (Action::Write(Write::RollBack), 20),
    (Action::Write(Write::Replace), 3),
    (Action::Write(Write::DeleteMetadataFiles), 5),
    (Action::Write(Write::Recreate), 4),
    (Action::Write(Write::ReturnToEarlierTable), 4),
    (Action::PauseLeader, 8),
    (Action::ResumeLeader, 8),
    (Action::LoseLedger, 4),
    (Action::Accept, 12),
];

/// Only long sequences of these need the watermarks, the complete log, the rule for gaps, the order
/// of staged commits, and the dry run's replay.
const FOCUSED_ACTIONS: [&[(Action, u32)]; 6] = [
    &[
        (Action::Write(Write::Stage), 2),
        (Action::Write(Write::RollBack), 2),
        (Action::Accept, 1),
    ],
    &[
        (Action::Write(Write::PositionDelete), 3),
        (Action::Write(Write::EqualityDelete), 1),
        (Action::Write(Write::RewriteIgnoringDelete), 2),
        (Action::Write(Write::RollBack), 1),
        (Action::Write(Write::AppendCopy), 3),
        (Action::Write(Write::ExpireAll), 1),
        (Action::Accept, 1),
    ],
    &[
        (Action::Write(Write::Compact), 3),
        (Action::Write(Write::Recreate), 2),
        (Action::Write(Write::Readd), 2),
        (Action::Write(Write::ExpireAll), 1),
        (Action::Accept, 1),
    ],
    &[
        (Action::Write(Write::CopyOnWriteDelete), 3),
        (Action::Write(Write::ExpireAll), 2),
        (Action::Write(Write::Readd), 1),
        (Action::LoseLedger, 1),
        (Action::Accept, 2),
    ],
    &[
        (Action::Write(Write::CopyOnWriteDelete), 2),
        (Action::Write(Write::RollBack), 2),
        (Action::Write(Write::ExpireOne), 2),
        (Action::Write(Write::DeleteMetadataFiles), 1),
        (Action::BackUp, 1),
        (Action::Restore, 2),
    ],
    &[
        (Action::Write(Write::PositionDelete), 2),
        (Action::Write(Write::EqualityDelete), 1),
        (Action::Write(Write::DropDelete), 1),
        (Action::Write(Write::Readd), 1),
        (Action::Write(Write::Compact), 2),
        (Action::Write(Write::ExpireAll), 2),
        (Action::BackUp, 1),
        (Action::Restore, 1),
    ],
];

/// Files are lost, expire or are vacuumed between two polls, or between a load and its replay. Each
/// set has whether the table has `VACUUM`.
const MAINTENANCE_ACTIONS: [(bool, &[(Action, u32)]); 4] = [
    (
        false,
        &[
            (Action::Write(Write::PositionDelete), 3),
            (Action::Write(Write::RewriteIgnoringDelete), 3),
            (Action::Write(Write::LoseFile), 2),
            (Action::Write(Write::RecoverFile), 1),
            (Action::Write(Write::ExpireAll), 2),
            (Action::PauseLeader, 1),
            (Action::ResumeLeader, 1),
        ],
    ),
    (
        false,
        &[
            (Action::Write(Write::CopyOnWriteDelete), 3),
            (Action::Write(Write::Update), 1),
            (Action::Write(Write::Readd), 3),
            (Action::Write(Write::LoseFile), 3),
            (Action::Write(Write::RecoverFile), 1),
            (Action::Write(Write::DropFile), 2),
            (Action::Write(Write::ExpireAll), 2),
        ],
    ),
    (
        true,
        &[
            (Action::Write(Write::VectorDelete), 8),
            (Action::Write(Write::RestoreFiles), 3),
            (Action::Write(Write::CopyOnWriteDelete), 2),
            (Action::Write(Write::Compact), 1),
            (Action::Write(Write::RewriteIgnoringDelete), 1),
            (Action::Write(Write::Vacuum), 3),
            (Action::PauseLeader, 1),
            (Action::ResumeLeader, 1),
        ],
    ),
    (
        true,
        &[
            (Action::Write(Write::CopyOnWriteDelete), 4),
            (Action::Write(Write::Readd), 3),
            (Action::Write(Write::Vacuum), 1),
            (Action::Write(Write::ExpireAll), 2),
        ],
    ),
];

/// Compactions that miss a concurrent commit, and overwrites of several snapshots.
const COPY_ACTIONS: [(Action, u32); 12] = [
    (Action::Write(Write::Append), 3),
    (Action::Write(Write::CopyOnWriteDelete), 2),
    (Action::Write(Write::PositionDelete), 3),
    (Action::Write(Write::EqualityDelete), 3),
    (Action::Write(Write::Update), 1),
    (Action::Write(Write::AppendCopy), 1),
    (Action::Write(Write::Overwrite), 1),
    (Action::Poll, 5),
    // The others are faults.
    (Action::Write(Write::CompactOutdatedFiles), 2),
    (Action::Write(Write::OverwriteIgnoringDelete), 2),
    (Action::Write(Write::DeleteMetadataFiles), 1),
    (Action::Accept, 2),
];

/// A checkpoint, and the changes since.
#[derive(Clone)]
struct StoredLedger(Vec<u8>, Vec<Vec<u8>>);

impl StoredLedger {
    fn new(ledger: &Ledger) -> Self {
        let mut bytes = Vec::new();
        ledger.write_checkpoint(&mut bytes).unwrap();
        Self(bytes, Vec::new())
    }

    fn load(&self) -> Ledger {
        let mut ledger = Ledger::read_checkpoint(&self.0[..]).unwrap();
        for change in &self.1 {
            ledger
                .apply(&LedgerChange::decode(change).unwrap())
                .unwrap();
        }
        ledger
    }
}

struct World {
    writer: Writer,
    variant: Variant,
    stored: Option<StoredLedger>,
    /// Has the `served_files` of its time.
    backup: Option<(StoredLedger, BTreeSet<usize>)>,
    /// Its ledger, and the index of its metadata file.
    paused_leader: Option<(Ledger, usize)>,
    served_id: Option<usize>,
    /// Of the published snapshots that the stored ledger has seen.
    served_files: BTreeSet<usize>,
    served_rows: BTreeSet<RowId>,
    removed_rows: BTreeSet<RowId>,
    /// They never count as removed.
    waived_rows: BTreeSet<RowId>,
    /// Whether the ledger may be older than the served snapshot.
    is_restored: bool,
    last_hold: Option<Hold>,
    /// Of the last ledger that was held because of copied rows, or of a file that would show them.
    held_digest: Option<u64>,
    trace: Vec<String>,
}

impl World {
    fn new(seed: u64, variant: Variant, is_adversarial: bool) -> Self {
        let writer = Writer::new(StdRng::seed_from_u64(seed), is_adversarial);
        let table = &writer.table;
        let kind = format!(
            "seed {seed}, version 1: {}, shallow expiry: {}",
            table.is_version_1, table.has_shallow_expiry
        );
        Self {
            writer,
            variant,
            stored: None,
            backup: None,
            paused_leader: None,
            served_id: None,
            served_files: BTreeSet::new(),
            served_rows: BTreeSet::new(),
            removed_rows: BTreeSet::new(),
            waived_rows: BTreeSet::new(),
            is_restored: false,
            last_hold: None,
            held_digest: None,
            trace: vec![kind],
        }
    }

    fn get_policy(&self) -> Policy {
        Policy::from_settings(false, self.variant != Variant::NoGapCheck)
    }

    fn get_current_index(&self) -> usize {
        self.writer.table.metadata_files.len() - 1
    }

    fn build_view(&self, metadata_index: usize) -> View<'_> {
        View {
            table: &self.writer.table,
            metadata_index,
            variant: self.variant,
        }
    }

    /// The documented assumption about a rewrite whose files expire before it is checked. It does not
    /// cover a rewrite that `ledger` holds, or whose files a retained snapshot has.
    fn list_waived_rows(&self, ledger: &Ledger) -> BTreeSet<RowId> {
        let table = &self.writer.table;
        let is_lost = |id: usize| {
            (table.has_vacuum || !table.get_metadata().snapshots.contains(&id))
                && (!table.snapshots[id].has_list
                    || table
                        .list_entries(Some(id))
                        .iter()
                        .any(|it| !table.files[it.file].exists))
        };
        let mut rewrites = Vec::from_iter(&self.writer.faulty_rewrites);
        rewrites.retain(|(id, _)| {
            let parent = table.snapshots.get(*id).and_then(|it| it.parent);
            parent.is_some_and(|parent| is_lost(parent) || is_lost(*id))
        });
        let is_held = self.held_digest == Some(ledger.get_digest());
        let rows = rewrites
            .into_iter()
            .filter(|_| !is_held)
            .flat_map(|it| &it.1);
        rows.copied().collect()
    }

    fn waive_rows(&mut self, rows: BTreeSet<RowId>) {
        self.removed_rows = &self.removed_rows - &rows;
        self.waived_rows.extend(rows);
    }

    fn delete_unserved_files(&mut self) {
        for (index, file) in self.writer.table.files.iter_mut().enumerate() {
            file.exists &= self.served_files.contains(&index);
        }
    }

    fn is_table_new(&self, ledger: &Ledger) -> bool {
        ledger.get_cursor().table_id != self.writer.table.get_metadata().table_id.to_string()
    }

    fn create_ledger(&self) -> Option<Ledger> {
        let view = self.build_view(self.get_current_index());
        block_on(Ledger::create(&view, self.get_policy())).ok()
    }

    /// Fails with the broken promise.
    fn apply(&mut self, action: Action) -> Result<(), &'static str> {
        if let Action::Write(write) = action {
            // The documented assumptions about the age of a backup.
            let is_unprovable = self.writer.table.is_version_1 && write == Write::RollBack;
            if is_unprovable && self.is_restored {
                return Ok(());
            }
            // The documented assumption about the first commit of a recreated table.
            let backup = self.backup.iter().map(|(stored, _)| stored);
            let is_new = (self.stored.iter().chain(backup)).any(|it| self.is_table_new(&it.load()));
            if write == Write::Readd && is_new && self.writer.table.get_metadata().current.is_none()
            {
                self.delete_unserved_files();
            }
            self.trace.extend(self.writer.apply(write));
            let replaces_table = matches!(write, Write::Recreate | Write::ReturnToEarlierTable);
            if replaces_table || is_unprovable {
                self.backup = None;
            }
            // The documented assumption about the last commits of a table that an older one replaces.
            if write == Write::ReturnToEarlierTable {
                self.delete_unserved_files();
            }
            if write == Write::Recreate && self.variant == Variant::NoPathsOfEarlierTables {
                self.stored = self.create_ledger().as_ref().map(StoredLedger::new);
            }
            return Ok(());
        }
        self.trace.push(format!("{action:?}"));
        let loaded = self
            .stored
            .as_ref()
            .map(|it| (it.load(), self.get_current_index()));
        match action {
            Action::Poll => return loaded.map_or(Ok(()), |leader| self.run_leader(leader)),
            Action::ResumeLeader => {
                return self
                    .paused_leader
                    .take()
                    .map_or(Ok(()), |it| self.run_leader(it));
            }
            Action::PauseLeader => self.paused_leader = loaded,
            Action::BackUp => {
                self.backup = self.stored.clone().zip(Some(self.served_files.clone()))
            }
            Action::Restore => {
                if let Some((stored, served_files)) = self.backup.clone() {
                    (self.stored, self.served_files) = (Some(stored), served_files);
                    (self.paused_leader, self.is_restored) = (None, true);
                }
            }
            Action::LoseLedger if self.variant == Variant::AutomaticCreation => {
                self.stored = self.create_ledger().as_ref().map(StoredLedger::new);
            }
            Action::LoseLedger => self.stored = None,
            Action::Accept => return self.accept(loaded.map(|(ledger, _)| ledger)),
            Action::Write(_) => {}
        }
        Ok(())
    }

    fn run_leader(&mut self, (mut ledger, index): (Ledger, usize)) -> Result<(), &'static str> {
        let base_digest = ledger.get_digest();
        let waived_rows = self.list_waived_rows(&ledger);
        let (view, mut paused) = (self.build_view(index), ledger.clone());
        let result = block_on(ledger.advance(&view, self.get_policy()));
        if self.variant == Variant::Design {
            let paused_result = loop {
                match block_on(paused.advance_until(&view, self.get_policy(), &|| true)) {
                    Ok(ReplayEnd::Paused) => {}
                    Ok(ReplayEnd::Complete(hold)) => break Some(hold.is_some()),
                    Err(_) => break None,
                }
            };
            let is_held = result.as_ref().ok().map(Option::is_some);
            if paused_result != is_held || paused.get_cursor() != ledger.get_cursor() {
                self.trace.push(format!(
                    "  {result:?}, but {paused_result:?} at {:?} with pauses",
                    paused.get_cursor()
                ));
                return Err("pauses changed the result of a replay");
            }
        }
        self.trace.push(format!("  {result:?}"));
        let Some(stored) = &mut self.stored else {
            return Ok(());
        };
        if stored.load().get_digest() == base_digest {
            stored
                .1
                .extend(ledger.take_change().map(|change| change.encode()));
        } else if self.variant != Variant::NoConditionalWrite {
            return Ok(());
        }
        self.last_hold = result.as_ref().ok().cloned().flatten();
        if self
            .last_hold
            .as_ref()
            .is_some_and(|it| matches!(it.get_code(), "copied_rows" | "unreadable_evidence"))
        {
            self.held_digest = Some(ledger.get_digest());
        }
        self.waive_rows(waived_rows);
        let head_id = self.writer.table.metadata_files[index].current;
        let is_outdated = self.writer.table.has_vacuum && index != self.get_current_index();
        if result.is_err()
            && !is_outdated
            && head_id.is_none_or(|id| self.writer.table.snapshots[id].has_list)
        {
            return Err("a readable head caused an error in place of a hold");
        }
        if !matches!(result, Ok(None)) {
            return Ok(());
        }
        let snapshot_id = self.writer.table.metadata_files[index].current;
        let rows = self.writer.table.list_rows(snapshot_id);
        if !rows.is_disjoint(&self.removed_rows) {
            return Err("a removed row returned");
        }
        let table_id = self.writer.table.metadata_files[index].table_id;
        let is_same_table = |id: &usize| {
            let mut files = self.writer.table.metadata_files.iter();
            files.any(|it| it.table_id == table_id && it.snapshots.contains(id))
        };
        let served_id = self.served_id.filter(is_same_table);
        if served_id.is_some_and(|served_id| snapshot_id < Some(served_id)) {
            return Err("the snapshot went backwards");
        }
        self.serve(snapshot_id, rows);
        Ok(())
    }

    fn serve(&mut self, snapshot_id: Option<usize>, rows: BTreeSet<RowId>) {
        let entries = self.writer.table.list_entries(snapshot_id);
        self.served_files.extend(entries.iter().map(|it| it.file));
        self.removed_rows =
            &(&self.removed_rows | &self.served_rows) - &(&rows | &self.waived_rows);
        self.is_restored = false;
        (self.served_id, self.served_rows) = (snapshot_id, rows);
    }

    /// The operator waives only the rows of the accepted snapshot, and those of dropped tables if
    /// the ledger is lost.
    fn accept(&mut self, ledger: Option<Ledger>) -> Result<(), &'static str> {
        let (table, policy) = (&self.writer.table, self.get_policy());
        let (view, current) = (
            self.build_view(self.get_current_index()),
            table.get_metadata().current,
        );
        let rows = table.list_rows(current);
        let accepted = match ledger {
            Some(mut ledger) => {
                let waived_rows = self.list_waived_rows(&ledger);
                let hold = block_on(ledger.advance(&view, policy));
                if let (Ok(Some(_)), Ok(restored)) =
                    (hold, block_on(ledger.find_restored_rows(&view)))
                {
                    let listed = view.list_restored_rows(&restored);
                    let is_checked = self.variant == Variant::Design && !self.is_restored;
                    if is_checked
                        && !(&(&rows & &self.removed_rows) - &waived_rows).is_subset(&listed)
                    {
                        return Err("the dry run omitted a restored row");
                    }
                }
                block_on(ledger.accept(&view, policy)).ok()
            }
            None => {
                let created = self.create_ledger();
                if table.metadata_files.iter().any(|it| it.table_id != 0) {
                    (self.removed_rows, self.served_rows) = Default::default();
                }
                created
            }
        };
        if let Some(ledger) = accepted {
            (self.stored, self.backup) = (Some(StoredLedger::new(&ledger)), None);
            self.serve(current, rows);
        }
        Ok(())
    }

    fn choose_action(&mut self, actions: &[(Action, u32)]) -> Action {
        actions
            .choose_weighted(&mut self.writer.random, |it| it.1)
            .unwrap()
            .0
    }
}

fn get_history_count(default_count: u64) -> u64 {
    std::env::var("LAKESEEK_MODEL_HISTORIES").map_or(default_count, |it| it.parse().unwrap())
}

/// Returns the trace of a broken promise. Each history omits some actions, so that rare sequences
/// of the others are likely.
fn find_violation(seed: u64, variant: Variant) -> Option<String> {
    let mut world = World::new(seed, variant, true);
    let random = &mut world.writer.random;
    let mut actions = [&ORDINARY_ACTIONS[..], &FAULTY_ACTIONS].concat();
    actions.retain(|it| {
        matches!(it.0, Action::Poll | Action::Write(Write::Append)) || random.random_bool(0.55)
    });
    if let Some(focused) = FOCUSED_ACTIONS.get(seed as usize % 12) {
        actions = [
            focused,
            &[(Action::Write(Write::Append), 2), (Action::Poll, 3)][..],
        ]
        .concat();
    }
    run_actions(world, &actions)
}

fn find_maintenance_violation(seed: u64, variant: Variant) -> Option<String> {
    let (has_vacuum, actions) = MAINTENANCE_ACTIONS[seed as usize % MAINTENANCE_ACTIONS.len()];
    let mut world = World::new(seed, variant, true);
    let table = &mut world.writer.table;
    (table.has_vacuum, table.is_version_1) = (has_vacuum, table.is_version_1 && !has_vacuum);
    // A watermark, a removed file that exists, or a served vector is rare at random.
    let first_writes: &[Write] = match seed % 8 {
        5 | 7 => &[
            Write::Append,
            Write::CopyOnWriteDelete,
            Write::Append,
            Write::ExpireAll,
        ],
        6 => &[Write::Append, Write::VectorDelete, Write::VectorDelete],
        _ => &[],
    };
    for write in first_writes {
        world.apply(Action::Write(*write)).unwrap();
    }
    if !first_writes.is_empty() {
        world.apply(Action::Accept).unwrap();
    }
    let common = [(Action::Write(Write::Append), 1), (Action::Poll, 2)];
    run_actions(world, &[actions, &common].concat())
}

fn find_copy_violation(seed: u64, variant: Variant) -> Option<String> {
    run_actions(World::new(seed, variant, true), &COPY_ACTIONS)
}

fn start_world_without_parent_ids(seed: u64, variant: Variant, is_adversarial: bool) -> World {
    let mut world = World::new(seed, variant, is_adversarial);
    let table = &mut world.writer.table;
    table.is_version_1 = false;
    (table.parent_ids, table.lacks_log) = match seed % 3 {
        0 => (ParentIds::Unexpired, false),
        1 => (ParentIds::None, false),
        _ => (ParentIds::None, true),
    };
    world
}

fn find_parentless_violation(seed: u64, variant: Variant) -> Option<String> {
    let mut world = start_world_without_parent_ids(seed, variant, true);
    let (random, lacks_log) = (&mut world.writer.random, world.writer.table.lacks_log);
    let mut actions = [&ORDINARY_ACTIONS[..], &FAULTY_ACTIONS].concat();
    actions.retain(|(action, _)| match action {
        Action::Poll | Action::Write(Write::Append | Write::RollBack) => true,
        // Only a log shows the states that a restored ledger has missed.
        Action::Restore if lacks_log => false,
        _ => random.random_bool(0.5),
    });
    run_actions(world, &actions)
}

fn run_actions(mut world: World, actions: &[(Action, u32)]) -> Option<String> {
    let random = &mut world.writer.random;
    let (start_step, step_count) = (random.random_range(0..6), random.random_range(8..30));
    for step in 0..step_count {
        let action = match step == start_step {
            true => Action::Accept,
            false => world.choose_action(actions),
        };
        if let Err(promise) = world.apply(action) {
            return Some(format!("{promise}:\n{}", world.trace.join("\n")));
        }
    }
    None
}

type ViolationSearch = fn(u64, Variant) -> Option<String>;

fn assert_no_violation(find_violation: ViolationSearch, default_count: u64) {
    let seeds = 0..get_history_count(default_count);
    let traces = Vec::from_iter(seeds.filter_map(|seed| find_violation(seed, Variant::Design)));
    if let Some(shortest) = traces.iter().min_by_key(|trace| trace.len()) {
        panic!("{} histories fail; {shortest}", traces.len());
    }
}

fn assert_counterexamples(find_violation: ViolationSearch, variants: &[Variant]) {
    for &variant in variants {
        let fails_only_variant = |seed| {
            find_violation(seed, variant)
                .filter(|_| find_violation(seed, Variant::Design).is_none())
        };
        let trace = (0..200_000).find_map(fails_only_variant);
        println!(
            "{variant:?}: {}\n",
            trace.unwrap_or_else(|| panic!("{variant:?} is safe"))
        );
    }
}

#[test]
fn no_history_restores_a_row_or_an_older_snapshot() {
    assert_no_violation(find_violation, 30_000);
}

#[test]
fn no_missing_file_restores_a_row() {
    assert_no_violation(find_maintenance_violation, 12_000);
}

#[test]
fn no_missing_parent_id_restores_a_row() {
    assert_no_violation(find_parentless_violation, 12_000);
    assert_counterexamples(find_parentless_violation, &[Variant::NoDerivedParent]);
}

#[test]
fn commits_without_parent_ids_never_hold() {
    let actions = [
        (Action::Write(Write::Append), 4),
        (Action::Write(Write::CopyOnWriteDelete), 2),
        (Action::Write(Write::PositionDelete), 2),
        (Action::Write(Write::VectorDelete), 1),
        (Action::Write(Write::Compact), 2),
        (Action::Write(Write::Replace), 1),
        (Action::Write(Write::DeleteMetadataFiles), 1),
        (Action::Poll, 3),
    ];
    for seed in 0..get_history_count(2_000) {
        let mut world = start_world_without_parent_ids(seed, Variant::Design, false);
        world.apply(Action::Accept).unwrap();
        for step in 1..=30 {
            let action = world.choose_action(&actions);
            apply_without_hold(&mut world, action);
            if step % 10 == 0 {
                apply_without_hold(&mut world, Action::Poll);
                apply_without_hold(&mut world, Action::Write(Write::ExpireAll));
            }
        }
        assert_eq!(world.served_id, world.writer.table.get_metadata().current);
    }
}

#[test]
fn each_weakened_variant_has_a_counterexample() {
    let variants = [
        Variant::NoKnownPaths,
        Variant::NoWatermark,
        Variant::NoPositionComparison,
        Variant::NoEqualityComparison,
        Variant::NoRowSearch,
        Variant::NoOperation,
        Variant::NoCreationTime,
        Variant::NoOtherSnapshots,
        Variant::NoLog,
        Variant::NoLogCompleteness,
        Variant::NoParentCheck,
        Variant::NoGapCheck,
        Variant::AutomaticCreation,
        Variant::NoPathsOfEarlierTables,
        Variant::NoConditionalWrite,
    ];
    assert_counterexamples(find_violation, &variants);
}

#[test]
fn each_weakened_rule_for_missing_files_has_a_counterexample() {
    let variants = [
        Variant::NoRetention,
        Variant::NoCardinality,
        Variant::NoRecordedTime,
    ];
    assert_counterexamples(find_maintenance_violation, &variants);
}

#[test]
fn no_outdated_compaction_or_overwrite_restores_a_row() {
    assert_no_violation(find_copy_violation, 6_000);
    let variants = [Variant::NoRewrite, Variant::NoCatalogCommit];
    assert_counterexamples(find_copy_violation, &variants);
}

#[test]
fn an_overwrite_is_checked_far_behind_the_head() {
    for write in [Write::Overwrite, Write::OverwriteIgnoringDelete] {
        let mut world = World::new(0, Variant::Design, false);
        world.writer.table.is_version_1 = false;
        world.apply(Action::Accept).unwrap();
        let writes = [Write::Append, Write::PositionDelete, write].into_iter();
        for write in writes.chain([Write::Append; 150]) {
            world.apply(Action::Write(write)).unwrap();
        }
        world.apply(Action::Poll).unwrap();
        let expected = (write != Write::Overwrite).then_some("copied_rows");
        assert_eq!(world.last_hold.as_ref().map(Hold::get_code), expected);
    }
}

#[test]
fn correct_overwrites_never_hold() {
    for seed in 0..get_history_count(2_000) {
        let mut world = World::new(seed, Variant::Design, false);
        world.apply(Action::Accept).unwrap();
        for _ in 0..30 {
            let action = world.choose_action(&COPY_ACTIONS[..8]);
            apply_without_hold(&mut world, action);
        }
    }
}

/// The ledger starts after an expiry, so it has a watermark.
fn start_world_with_watermark(seed: u64, variant: Variant, has_vacuum: bool) -> World {
    let mut world = World::new(seed, variant, false);
    let table = &mut world.writer.table;
    (
        table.has_vacuum,
        table.is_version_1,
        table.has_shallow_expiry,
    ) = (has_vacuum, false, false);
    for write in [
        Write::Append,
        Write::Compact,
        Write::Append,
        Write::ExpireAll,
    ] {
        world.apply(Action::Write(write)).unwrap();
    }
    world.apply(Action::Accept).unwrap();
    world
}

fn apply_without_hold(world: &mut World, action: Action) {
    let failure = world.apply(action).err().map(String::from);
    let failure = failure.or(world.last_hold.as_ref().map(Hold::to_string));
    assert_eq!(failure, None, "{}", world.trace.join("\n"));
}

#[test]
fn a_vacuum_never_holds() {
    let actions = [
        (Action::Write(Write::Append), 2),
        (Action::Write(Write::VectorDelete), 8),
        (Action::Write(Write::CopyOnWriteDelete), 1),
        (Action::Write(Write::Compact), 2),
        (Action::Write(Write::Vacuum), 3),
        (Action::Poll, 2),
        (Action::PauseLeader, 1),
        (Action::ResumeLeader, 1),
    ];
    for seed in 0..get_history_count(2_000) {
        let mut world = start_world_with_watermark(seed, Variant::Design, true);
        for _ in 0..30 {
            let action = world.choose_action(&actions);
            apply_without_hold(&mut world, action);
        }
        apply_without_hold(&mut world, Action::Poll);
        assert_eq!(world.served_id, world.writer.table.get_metadata().current);
    }
}

#[test]
fn the_removal_of_a_lost_file_ends_its_hold() {
    let mut world = start_world_with_watermark(0, Variant::Design, false);
    world.apply(Action::Write(Write::AppendLostFile)).unwrap();
    world.apply(Action::Poll).unwrap();
    world.apply(Action::Write(Write::DropFile)).unwrap();
    apply_without_hold(&mut world, Action::Poll);
    assert_eq!(world.served_id, world.writer.table.get_metadata().current);
}

#[test]
fn an_expiry_during_a_replay_never_holds_without_proof_of_descent() {
    let actions = [
        (Action::Write(Write::Append), 3),
        (Action::Write(Write::CopyOnWriteDelete), 2),
        (Action::Write(Write::PositionDelete), 2),
        (Action::Write(Write::Compact), 2),
        (Action::Write(Write::ExpireOne), 3),
        (Action::Write(Write::ExpireAll), 1),
        (Action::PauseLeader, 3),
        (Action::ResumeLeader, 3),
    ];
    for seed in 0..get_history_count(2_000) {
        let mut world = start_world_with_watermark(seed, Variant::NoGapCheck, false);
        for _ in 0..30 {
            let action = world.choose_action(&actions);
            apply_without_hold(&mut world, action);
        }
    }
}

/// A leader polls before an expiry removes a commit other than an append, and a backup is not older
/// than the table's retention.
#[test]
fn ordinary_histories_never_hold() {
    for seed in 0..get_history_count(5_000) {
        let mut world = World::new(seed, Variant::Design, false);
        let start_step = world.writer.random.random_range(0..8);
        let mut has_unseen_change = false;
        for step in 0..40 {
            let mut actions = vec![match step == start_step {
                true => Action::Accept,
                false => world.choose_action(&ORDINARY_ACTIONS),
            }];
            match actions[0] {
                Action::Write(Write::ExpireOne | Write::ExpireAll) => {
                    world.backup = None;
                    if has_unseen_change {
                        actions.insert(0, Action::Poll);
                    }
                }
                // Files that precede the ledger and its history are a documented exception.
                Action::Write(Write::Stage) if step < start_step => continue,
                Action::Write(
                    Write::Append
                    | Write::AppendCopy
                    | Write::Stage
                    | Write::PublishStaged
                    | Write::CommitToOtherBranch,
                ) => {}
                Action::Write(_) | Action::Restore => has_unseen_change = true,
                _ => {}
            }
            for action in actions {
                let result = world.apply(action);
                has_unseen_change &= action != Action::Poll;
                let failure = result
                    .err()
                    .map(String::from)
                    .or(world.last_hold.as_ref().map(Hold::to_string));
                assert_eq!(failure, None, "{}", world.trace.join("\n"));
            }
        }
    }
}
