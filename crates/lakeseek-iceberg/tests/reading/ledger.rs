//! Sequences of commits after a checked erasure, replayed by a ledger from real Iceberg files.

use std::sync::Arc;

use Operation::*;
use futures::FutureExt;
use futures::future::BoxFuture;
use lakeseek_ledger::{Cursor, Hold, Ledger, Policy, ServedState, StateHistory};
use lakeseek_source::files::hash_path;
use lakeseek_source::{DeleteId, PathHash, PositionSource, PositionsByFile, TableError};
use lakeseek_types::{Key, KeySpec};

use crate::test_files::{Content, KEY, Row};
use crate::test_table::{TestFile, TestTable, build_rows};

const ERASED_KEY: i64 = 0;
const APPENDED_KEY: i64 = 9;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Position,
    Vector,
    Equality,
    CopyOnWrite,
}

const DELETE_KINDS: [Kind; 3] = [Kind::Position, Kind::Vector, Kind::Equality];
const ALL_KINDS: [Kind; 4] = [
    Kind::Position,
    Kind::Vector,
    Kind::Equality,
    Kind::CopyOnWrite,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Append,
    /// By position, it replaces the deletes of the first data file by a superset.
    Delete(i64),
    Update(i64),
    /// Rewrites all data files, and drops their deletes.
    Compact,
    /// A compaction that began before the erasure, and keeps that sequence number.
    CompactOriginalRows,
    DropDeletes,
    DropFirstFile,
    MergeManifests,
    /// Disables the position delete files of the first data file.
    AddIncompleteVector,
    ReaddFirstFile,
    /// Adds the first data file under another scheme.
    ReaddOtherSpelling,
    RollBackTo(i64),
    /// Commits an append that does not become current.
    Stage,
    /// Starts a history without a parent.
    Replace,
    /// Expires all snapshots but the current one, and deletes their files.
    Expire,
    DeleteMetadataFiles,
    OmitCounts,
    BackUpLedger,
    RestoreLedger,
    Accept,
    Poll,
}

struct Scenario {
    table: TestTable,
    kind: Kind,
    /// Each key is its own position.
    first_file: TestFile,
    policy: Policy,
    ledger: Ledger,
    backup: Option<Ledger>,
    hold: Option<Hold>,
}

impl Scenario {
    /// Snapshot 1 has the keys 0 to 3, and the checked snapshot 2 has erased key 0.
    async fn start(kind: Kind, policy: Policy) -> Self {
        let mut table = TestTable::new();
        (table.keeps_metadata_files, table.writes_counts) = (true, true);
        let mut scenario = Self {
            first_file: table.append_rows(&[(0, 0), (1, 1), (2, 2), (3, 3)]).await,
            ledger: Ledger::create(&table.open_history(), policy).await.unwrap(),
            table,
            kind,
            policy,
            backup: None,
            hold: None,
        };
        scenario.run(&[BackUpLedger, Delete(ERASED_KEY)]).await;
        assert_eq!(scenario.hold, None);
        scenario
    }

    async fn run(&mut self, operations: &[Operation]) {
        for operation in [operations, &[Poll]].concat() {
            Box::pin(self.apply_operation(operation)).await;
        }
    }

    fn list_files(&self, is_listed: impl Fn(&Content) -> bool) -> Vec<TestFile> {
        Vec::from_iter(
            self.table
                .list_files()
                .into_iter()
                .filter(|it| is_listed(&it.content)),
        )
    }

    fn list_rows(&self) -> Vec<Row> {
        Vec::from_iter(self.table.compute_rows().iter().map(|it| [it[0], it[1]]))
    }

    fn has_erased_row(&self) -> bool {
        self.list_rows()
            .iter()
            .any(|row| row[0] == Some(ERASED_KEY))
    }

    async fn commit_files(&mut self, contents: Vec<Content>, removed: &[TestFile], number: i64) {
        let mut added = Vec::new();
        for content in contents {
            added.push(TestFile {
                sequence_number: number,
                ..self.table.write_file(None, content).await
            });
        }
        let (added, removed) = (Vec::from_iter(&added), Vec::from_iter(removed));
        self.table.commit_change(&added, &removed).await;
    }

    async fn delete_key(&mut self, key: i64, mut contents: Vec<Content>) {
        let (path, rows) = (self.first_file.path.clone(), self.list_rows());
        let positions = (0..4).filter(|it| *it == key || !rows.contains(&[Some(*it); 2]));
        let positions = positions.map(|position| position.try_into().unwrap());
        contents.push(match self.kind {
            Kind::CopyOnWrite => {
                let kept = rows.iter().filter(|row| row[0] != Some(key));
                Content::Data(kept.copied().collect())
            }
            Kind::Position => Content::Positions(positions.map(|it| (path.clone(), it)).collect()),
            Kind::Vector => Content::Vector(path, positions.collect()),
            Kind::Equality => Content::Equality(vec![KEY], build_rows(&[(key, 0)])),
        });
        let replaced = self.list_files(|it| match self.kind {
            Kind::Equality => false,
            kind => it.is_data() == (kind == Kind::CopyOnWrite),
        });
        self.commit_files(contents, &replaced, 0).await;
    }

    async fn apply_operation(&mut self, operation: Operation) {
        match operation {
            Append => drop(self.table.append_rows(&[(APPENDED_KEY, 9)]).await),
            Delete(key) => self.delete_key(key, Vec::new()).await,
            Update(key) => {
                let rows = self.list_rows().into_iter().filter(|it| it[0] == Some(key));
                let copies = Content::Data(rows.map(|row| [row[0], Some(-1)]).collect());
                self.delete_key(key, vec![copies]).await
            }
            Compact => {
                let (rows, removed) = (Content::Data(self.list_rows()), self.table.list_files());
                self.commit_files(vec![rows], &removed, 0).await
            }
            CompactOriginalRows => {
                let file = self.first_file.clone();
                self.commit_files(vec![file.content.clone()], &[file], 1)
                    .await
            }
            DropDeletes => {
                let removed = self.list_files(|content| !content.is_data());
                self.commit_files(Vec::new(), &removed, 0).await
            }
            DropFirstFile => self.table.commit_change(&[], &[&self.first_file]).await,
            MergeManifests => {
                self.table.merges_manifests = true;
                self.table.commit_change(&[], &[]).await;
            }
            AddIncompleteVector => {
                let vector = Content::Vector(self.first_file.path.clone(), vec![3]);
                self.commit_files(vec![vector], &[], 0).await
            }
            ReaddFirstFile | ReaddOtherSpelling => {
                let mut file = self.first_file.clone();
                if operation == ReaddOtherSpelling {
                    file.path = file.path.replace("s3:", "s3a:");
                    file.fields["file_path"] = file.path.clone().into();
                }
                self.table.commit_change(&[&file], &[]).await
            }
            RollBackTo(snapshot_id) => self.table.roll_back_to(snapshot_id),
            Stage => self.table.stage_rows(&[(8, 8)]).await,
            Replace => {
                self.table.log_metadata().await;
                self.table.current = Default::default();
                self.table.append_rows(&[(7, 7)]).await;
            }
            Expire => self.table.expire_snapshots().await,
            DeleteMetadataFiles => {
                for object in self
                    .table
                    .storage
                    .list("s3://bucket/metadata")
                    .await
                    .unwrap()
                {
                    self.table.storage.delete(&object.url).await.unwrap();
                }
            }
            OmitCounts => self.table.writes_counts = false,
            BackUpLedger => self.backup = Some(self.ledger.clone()),
            RestoreLedger => self.ledger = self.backup.clone().unwrap(),
            Accept => {
                let history = self.table.open_history();
                self.ledger = self.ledger.accept(&history, self.policy).await.unwrap();
            }
            Poll => {
                let history = self.table.open_history();
                self.hold = self.ledger.advance(&history, self.policy).await.unwrap();
            }
        }
    }

    async fn list_restored_keys(&self) -> Vec<Key> {
        let (reader, schema) = (
            self.table.index.create_reader(),
            self.table.build_state().schema,
        );
        let rows = self
            .ledger
            .find_restored_rows(&self.table.open_history())
            .await;
        Vec::from_iter(
            rows.unwrap()
                .list_keys(&reader, &schema, KeySpec::from_field_id(KEY))
                .await
                .unwrap(),
        )
    }
}

/// Requires a hold with `expected_code` exactly if the erased row has returned, unless that is `gap`.
/// The dry run must list that row's key.
async fn assert_decisions(kinds: &[Kind], expected_code: Option<&str>, cases: &[&[Operation]]) {
    for kind in kinds {
        for operations in cases {
            let mut scenario = Scenario::start(*kind, Policy::Strict).await;
            scenario.run(operations).await;
            let context = format!("{kind:?} {operations:?} {:?}", scenario.hold);
            assert_eq!(
                scenario.hold.as_ref().map(Hold::get_code),
                expected_code,
                "{context}"
            );
            if expected_code != Some("gap") {
                assert_eq!(
                    scenario.has_erased_row(),
                    expected_code.is_some(),
                    "{context}"
                );
            }
            if scenario.has_erased_row() && !operations.contains(&RestoreLedger) {
                let keys = scenario.list_restored_keys().await;
                assert!(keys.contains(&Key::from_i64(ERASED_KEY)), "{context}");
            }
        }
    }
}

#[tokio::test]
async fn ordinary_commits_pass() {
    let cases: [&[_]; _] = [
        &[Delete(1), Append, Update(2), Update(3), Compact],
        &[
            Delete(1),
            Append,
            Poll,
            Compact,
            Append,
            Poll,
            Append,
            Append,
            Append,
            Expire,
        ],
        &[Delete(1), Expire],
        &[Compact, Expire],
        &[Compact, Append, Expire],
        &[Append, Append, Compact, Expire],
        &[Append, Stage, Append, Expire],
        &[Stage, Expire, Poll, DeleteMetadataFiles, Append],
        &[Append, Expire, DeleteMetadataFiles],
        &[Replace, Append],
        &[Append, Poll, Compact, RestoreLedger],
    ];
    assert_decisions(&ALL_KINDS, None, &cases).await;
}

#[tokio::test]
async fn a_dropped_delete_holds_whatever_follows() {
    let update = Update(ERASED_KEY);
    let cases: [&[_]; _] = [
        &[DropDeletes],
        &[DropDeletes, Poll, update, Poll, Delete(1), Append],
        &[Append, Update(1), DropDeletes, Append, update, Delete(2)],
        &[DropDeletes, Compact],
        &[OmitCounts, DropDeletes, update, Compact],
    ];
    assert_decisions(&DELETE_KINDS, Some("dropped_delete"), &cases).await;
    let cases: [&[_]; _] = [&[DropDeletes, Expire], &[DropDeletes, Compact, Expire]];
    assert_decisions(&DELETE_KINDS[..2], Some("dropped_delete"), &cases).await;
    assert_decisions(&[Kind::Equality], Some("unreadable_evidence"), &cases).await;
    let cases: [&[_]; _] = [&[AddIncompleteVector, Compact]];
    assert_decisions(&[Kind::Position], Some("dropped_delete"), &cases).await;
}

#[tokio::test]
async fn an_equality_delete_that_applies_to_a_new_file_must_stay() {
    let cases: [&[_]; _] = [&[CompactOriginalRows, DropDeletes, Compact]];
    assert_decisions(&[Kind::Equality], Some("dropped_delete"), &cases).await;
    assert_decisions(&[Kind::Equality], None, &[&[CompactOriginalRows, Compact]]).await;
}

#[tokio::test]
async fn a_file_that_is_added_again_holds() {
    let cases: [&[_]; _] = [
        &[ReaddFirstFile],
        &[ReaddOtherSpelling, Append],
        &[ReaddFirstFile, Compact],
        &[Compact, Poll, Accept, ReaddFirstFile],
    ];
    assert_decisions(&ALL_KINDS, Some("readded_file"), &cases).await;
}

#[tokio::test]
async fn a_rollback_holds_unless_it_restores_no_row_and_a_commit_follows() {
    let cases: [&[_]; _] = [
        &[RollBackTo(1)],
        &[RollBackTo(1), Append],
        &[RollBackTo(1), Compact, Append],
        &[RollBackTo(1), Append, RestoreLedger],
        &[RollBackTo(1), RestoreLedger],
    ];
    assert_decisions(&ALL_KINDS, Some("rolled_back"), &cases).await;
    let cases: [&[_]; _] = [
        &[Append, Poll, RollBackTo(2), Poll, Append],
        &[RollBackTo(1), Poll, RollBackTo(2)],
    ];
    assert_decisions(&ALL_KINDS, None, &cases).await;
}

#[tokio::test]
async fn expired_commits_hold_unless_the_remaining_files_account_for_them() {
    let cases: [&[_]; _] = [
        &[DropDeletes, Compact, Append, Expire],
        &[ReaddFirstFile, Compact, Append, Expire],
        &[RollBackTo(1), Compact, Append, Expire],
        &[RollBackTo(1), Append, Expire, RestoreLedger],
        &[Append, Append, Expire, DeleteMetadataFiles],
        &[OmitCounts, Append, Append, Expire],
    ];
    assert_decisions(&DELETE_KINDS, Some("gap"), &cases).await;
}

#[tokio::test]
async fn the_dry_run_omits_appended_and_moved_rows() {
    for kind in ALL_KINDS {
        let mut scenario = Scenario::start(kind, Policy::Strict).await;
        scenario.run(&[RollBackTo(1), Compact]).await;
        assert_eq!(
            scenario.list_restored_keys().await,
            [Key::from_i64(ERASED_KEY)],
            "{kind:?}"
        );
        scenario
            .run(&[RollBackTo(2), Accept, RollBackTo(1), Append])
            .await;
        assert_eq!(
            scenario.list_restored_keys().await,
            [Key::from_i64(ERASED_KEY)],
            "{kind:?}"
        );
        scenario.run(&[Accept, Append]).await;
        assert_eq!(scenario.hold, None);
    }
}

#[tokio::test]
async fn a_weaker_policy_skips_only_gaps_and_needs_an_acceptance_to_end() {
    let gap = [Append, Compact, Append, Expire, DeleteMetadataFiles];
    for (operations, policy, expected_code) in [
        (&gap[..], Policy::SkipGaps, None),
        (&[DropDeletes], Policy::SkipGaps, Some("dropped_delete")),
        (
            &[Append, DropDeletes, Compact, Expire],
            Policy::SkipGaps,
            Some("dropped_delete"),
        ),
        (
            &[&[DropDeletes, Poll], &gap[..]].concat(),
            Policy::SkipGaps,
            Some("gap"),
        ),
        (&[RollBackTo(1)], Policy::Follow, None),
    ] {
        let mut scenario = Scenario::start(Kind::Position, policy).await;
        scenario.run(operations).await;
        assert_eq!(scenario.hold.as_ref().map(Hold::get_code), expected_code);
        scenario.policy = Policy::Strict;
        scenario.run(&[]).await;
        assert!(matches!(
            scenario.hold,
            Some(Hold::AcceptanceRequired { .. })
        ));
        scenario.run(&[Accept]).await;
        assert_eq!(scenario.hold, None);
    }
}

#[tokio::test]
async fn a_new_ledger_holds_for_a_file_that_is_older_than_its_history() {
    let mut scenario = Scenario::start(Kind::CopyOnWrite, Policy::Strict).await;
    let old_file = scenario
        .table
        .write_file(None, Content::Data(Vec::new()))
        .await;
    let (storage, path) = (scenario.table.storage.clone(), "s3://bucket/import/old");
    storage
        .put(path, storage.get(&old_file.path).await.unwrap())
        .await
        .unwrap();
    scenario.first_file.path = path.into();
    scenario.first_file.fields["file_path"] = path.into();
    scenario.run(&[Append, Expire, DeleteMetadataFiles]).await;
    scenario.ledger = Ledger::create(&scenario.table.open_history(), Policy::Strict)
        .await
        .unwrap();
    scenario.run(&[ReaddFirstFile]).await;
    assert!(matches!(scenario.hold, Some(Hold::OldFile { .. })));
}

#[tokio::test]
async fn an_expiry_during_the_creation_does_not_move_the_watermark_to_the_present() {
    let mut scenario = Scenario::start(Kind::CopyOnWrite, Policy::Strict).await;
    scenario.run(&[OmitCounts, Append, Append, Append]).await;
    let (storage, table) = (scenario.table.storage.clone(), &mut scenario.table);
    let list_time = storage
        .get_modified_time(&table.current.list_path)
        .await
        .unwrap();
    let file = loop {
        let file = table
            .write_file(None, Content::Data(build_rows(&[(8, 8)])))
            .await;
        let time = storage.get_modified_time(&file.path).await.unwrap();
        if time.timestamp_millis() > list_time.timestamp_millis() {
            break file;
        }
    };
    for snapshot in &table.snapshots[..4] {
        storage.delete(&snapshot.list_path).await.unwrap();
    }
    let mut ledger = Ledger::create(&table.open_history(), Policy::Strict)
        .await
        .unwrap();
    table.commit_change(&[&file], &[]).await;
    let hold = ledger.advance(&table.open_history(), Policy::Strict).await;
    assert_eq!(hold.unwrap(), None);
}

struct PositionCopies(Vec<(DeleteId, PositionsByFile)>);

impl PositionSource for PositionCopies {
    fn load_copy(
        &self,
        id: DeleteId,
    ) -> BoxFuture<'_, Result<Option<PositionsByFile>, TableError>> {
        let copy = self.0.iter().find(|(other, _)| *other == id);
        std::future::ready(Ok(copy.map(|(_, positions)| positions.clone()))).boxed()
    }
}

#[tokio::test]
async fn a_converted_ledger_checks_the_commits_since_the_served_snapshot() {
    for (operations, has_tracker, expected_code) in [
        (&[Delete(1), Append][..], false, None),
        (&[DropDeletes], false, Some("dropped_delete")),
        (&[Delete(1), Expire], true, None),
        (
            &[MergeManifests, Expire, DropFirstFile, Delete(1)],
            true,
            None,
        ),
        (&[DropDeletes, Expire], true, Some("dropped_delete")),
        (&[Delete(1), Expire], false, Some("acceptance_required")),
    ] {
        let mut scenario = Scenario::start(Kind::Vector, Policy::Strict).await;
        scenario.table.index_and_check().await;
        let (tracker, reader) = (
            scenario.table.index.tracker.clone(),
            scenario.table.index.create_reader(),
        );
        let mut copies = Vec::new();
        for delete in tracker.iter_position_deletes() {
            let positions = reader.load_all_positions(delete).await.unwrap();
            copies.push((delete.to_id(), Arc::unwrap_or_clone(positions)));
        }
        let served = ServedState {
            cursor: Cursor::clone(scenario.ledger.get_cursor()),
            ..ServedState::default()
        };
        scenario.run(operations).await;
        let reader = reader.with_position_copies(Arc::new(PositionCopies(copies)));
        let history = StateHistory::new(reader, scenario.table.build_state().into());
        let ledger =
            history.convert_ledger(Policy::Strict, served, has_tracker.then_some(&tracker));
        scenario.ledger = ledger.await.unwrap();
        scenario.run(&[]).await;
        assert_eq!(
            scenario.hold.as_ref().map(Hold::get_code),
            expected_code,
            "{operations:?}"
        );
    }
}

#[tokio::test]
async fn a_converted_ledger_passes_the_removals_of_an_unpublished_step() {
    for (is_checked, later_operations, expected_code) in [
        (true, &[][..], None),
        (true, &[ReaddFirstFile], Some("readded_file")),
        (false, &[], Some("readded_file")),
    ] {
        let mut scenario = Scenario::start(Kind::CopyOnWrite, Policy::Strict).await;
        let cursor = Cursor::clone(scenario.ledger.get_cursor());
        scenario.first_file = scenario.table.append_rows(&[(APPENDED_KEY, 9)]).await;
        scenario.run(&[Compact]).await;
        let checked = scenario.ledger.get_cursor().snapshot;
        let served = ServedState {
            cursor,
            removed_paths: vec![hash_path(&scenario.first_file.path) as PathHash],
            checked_snapshots: Vec::from_iter(checked.filter(|_| is_checked)),
            ..ServedState::default()
        };
        let history = scenario.table.open_history();
        let ledger = history.convert_ledger(Policy::Strict, served, None);
        scenario.ledger = ledger.await.unwrap();
        scenario.run(later_operations).await;
        assert_eq!(scenario.hold.as_ref().map(Hold::get_code), expected_code);
    }
}
