//! A table of data files without rows, whose ledger is old and large enough to evict paths.

use async_trait::async_trait;
use futures::executor::block_on;
use futures::stream::{self, BoxStream, StreamExt};
use lakeseek_source::{DataFile, DeleteFile, FileScan, PathHash, Snapshot, TableError};
use roaring::RoaringTreemap;

use crate::history::hash_literal_path;
use crate::known_paths::{KnownPaths, REMOVAL_RECORD_MARKER};
use crate::*;

/// The paths of each snapshot. Its index is its id, and the id of its only group.
#[derive(Clone)]
struct Table(Vec<Vec<&'static str>>);

fn build_snapshot(index: usize) -> Snapshot {
    Snapshot {
        parent_snapshot_id: index.checked_sub(1).map(|index| index as i64),
        ..Snapshot::from_list(index as i64, index as i64 + 1, String::new())
    }
}

#[async_trait]
impl TableHistory for Table {
    fn get_head(&self) -> Head {
        Head {
            table_id: "table".into(),
            snapshot: Some(build_snapshot(self.0.len() - 1).to_position()),
            log_entry: None,
            last_sequence_number: self.0.len() as i64,
            metadata_path: String::new(),
            list_path: None,
            oldest_metadata_path: String::new(),
            max_timestamp_ms: 0,
        }
    }

    async fn load_history(
        &self,
        _: &(dyn for<'a> Fn(&'a History) -> bool + Sync),
    ) -> Result<History, TableError> {
        let mut history = History::default();
        for index in (0..self.0.len()).rev() {
            history.add_parent(&build_snapshot(index), "");
        }
        Ok(history)
    }

    async fn open_snapshot(&self, id: i64) -> Result<Box<dyn SnapshotFiles>, TableError> {
        Ok(Box::new(Self(self.0[..=id as usize].to_vec())))
    }

    async fn is_rewrite(&self, _: i64) -> Result<bool, TableError> {
        Ok(false)
    }

    fn retains_files(&self, _: i64) -> bool {
        true
    }

    fn get_file_reader(&self) -> &dyn FileReader {
        self
    }
}

impl SnapshotFiles for Table {
    fn list_groups(&self) -> Vec<GroupRef> {
        vec![GroupRef {
            id: self.0.len() as GroupId - 1,
            has_deletes: false,
            is_new: true,
            entry_count: None,
        }]
    }

    fn read_groups(
        &self,
        ids: Vec<GroupId>,
    ) -> BoxStream<'_, Result<(GroupId, Vec<ListedFile>), TableError>> {
        let build_file = |path: &&str| ListedFile {
            kind: ListedKind::Data(DataFile {
                path: (*path).into(),
                size_bytes: 0,
                record_count: 0,
                sequence_number: 1,
                partition_values: Default::default(),
            }),
            origin: Origin::Unknown,
            is_removed: false,
            recorded_time_ms: None,
        };
        let read = move |id| Ok((id, self.0[id as usize].iter().map(build_file).collect()));
        stream::iter(ids).map(read).boxed()
    }
}

#[async_trait]
impl FileReader for Table {
    fn hash_spellings(&self, path: &str) -> Vec<PathHash> {
        vec![hash_literal_path(path)]
    }

    /// As after a restore from a backup.
    async fn get_modified_time_ms(&self, _: &str) -> Result<i64, TableError> {
        Ok(i64::MAX)
    }

    async fn load_positions(
        &self,
        _: &DeleteFile,
        _: Option<PathHash>,
    ) -> Result<Vec<(PathHash, RoaringTreemap)>, TableError> {
        unreachable!("the table has no deletes")
    }

    async fn match_equality_deletes(&self, _: &FileScan) -> Result<RoaringTreemap, TableError> {
        unreachable!("the table has no deletes")
    }

    async fn read_row_count(&self, _: &DataFile) -> Result<u64, TableError> {
        unreachable!("the table has no rewrites")
    }

    async fn search_deleted_rows(&self, _: &RowComparison) -> Result<SearchResult, TableError> {
        unreachable!("the table has no deletes")
    }
}

impl Table {
    fn commit_paths(&mut self, paths: &[&'static str], ledger: &mut Ledger) -> Option<Hold> {
        self.0.push(paths.to_vec());
        block_on(ledger.advance(self, Policy::Strict)).unwrap()
    }
}

/// Returns a run from 1970 with `old_hashes`, and a later one that lets the next step evict it.
fn build_old_paths(old_hashes: &[PathHash]) -> KnownPaths {
    let mut paths = KnownPaths::default();
    paths.insert_paths(
        (0..2_100_000).chain(old_hashes.iter().copied()).collect(),
        1,
    );
    paths.insert_paths((3_000_000..4_000_000).collect(), 2);
    paths
}

#[test]
fn a_removed_file_is_known_although_the_run_of_its_addition_is_evicted() {
    for removal in ["before_eviction", "after_eviction", "acceptance"] {
        let mut table = Table(vec![vec!["kept", "erased"]]);
        let mut ledger = block_on(Ledger::create(&table, Policy::Strict)).unwrap();
        let [kept, erased] = ["kept", "erased"].map(hash_literal_path);
        ledger.known_paths = build_old_paths(&[kept, erased, REMOVAL_RECORD_MARKER]);
        if removal == "acceptance" {
            table.0.push(vec!["kept"]);
            ledger = block_on(ledger.accept(&table, Policy::Strict)).unwrap();
        } else if removal == "after_eviction" {
            assert_eq!(table.commit_paths(&["kept", "erased"], &mut ledger), None);
        }
        assert_eq!(table.commit_paths(&["kept"], &mut ledger), None);
        assert!(!ledger.known_paths.contains(0), "the run was not evicted");
        assert!(ledger.known_paths.contains(kept));
        assert!(ledger.known_paths.contains(REMOVAL_RECORD_MARKER));
        let hold = table.commit_paths(&["kept", "erased"], &mut ledger);
        assert!(matches!(hold, Some(Hold::ReaddedFile { .. })), "{removal}");
    }
}

#[test]
fn a_ledger_that_has_evicted_live_paths_is_completed() {
    for readded in ["erased", "kept"] {
        let mut table = Table(vec![vec!["kept", "erased"], vec!["kept"]]);
        let mut ledger = block_on(Ledger::create(&table, Policy::Strict)).unwrap();
        ledger.known_paths = build_old_paths(&[]);
        assert_eq!(table.commit_paths(&["kept", "new"], &mut ledger), None);
        assert!(ledger.known_paths.contains(hash_literal_path(readded)));
        assert_eq!(table.commit_paths(&["new"], &mut ledger), None);
        let hold = table.commit_paths(&["new", readded], &mut ledger);
        assert!(matches!(hold, Some(Hold::ReaddedFile { .. })), "{readded}");
    }
}

#[test]
fn the_steps_of_a_long_replay_are_dropped_once_they_outgrow_a_checkpoint() {
    let paths = Vec::from_iter((0..10_000).map(|number| &*number.to_string().leak()));
    let (mut table, mut ledger) = (Table(Vec::new()), Ledger::default());
    assert!(table.commit_paths(&paths, &mut ledger).is_none());
    assert!(!ledger.take_change().unwrap().is_discarded());
    table.0.extend((1..60).map(|count| paths[count..].to_vec()));
    assert!(table.commit_paths(&paths[60..], &mut ledger).is_none());
    assert!(ledger.take_change().unwrap().is_discarded());
    assert!(table.commit_paths(&paths, &mut ledger).is_some());
}
