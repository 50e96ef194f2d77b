//! A version has the same files wherever the replay began, or is unreadable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lakeseek_delta_lake::DeltaSource;
use lakeseek_source::{TableError, TableReader, TableSource, plan_scan};
use lakeseek_storage::Storage;
use rand::prelude::*;
use serde_json::{Value, json};

const LOCATION: &str = "s3://lake/table";
const CHECKPOINT_SUFFIX: &str = "checkpoint.3a0d65cd-4056-49b8-937b-95f9e3ee90e5.json";

/// By file name, the cardinality of its deletion vector, or zero.
type Files = BTreeMap<String, u64>;

struct Log {
    storage: Storage,
    next_version: u64,
}

fn build_definition(column_type: Value) -> [Value; 2] {
    let features = ["deletionVectors", "v2Checkpoint"];
    let field = json!({"name": "id", "type": column_type, "nullable": true, "metadata": {}});
    [
        json!({"protocol": {
            "minReaderVersion": 3, "minWriterVersion": 7,
            "readerFeatures": features, "writerFeatures": features,
        }}),
        json!({"metaData": {
            "id": "table", "format": {"provider": "parquet", "options": {}},
            "schemaString": json!({"type": "struct", "fields": [field]}).to_string(),
            "partitionColumns": [], "configuration": {},
        }}),
    ]
}

fn build_action(kind: &str, name: &str, cardinality: u64) -> Value {
    let vector = (cardinality > 0).then(|| {
        json!({
            "storageType": "p", "pathOrInlineDv": format!("{LOCATION}/{name}-{cardinality}.bin"),
            "offset": 1, "sizeInBytes": 40, "cardinality": cardinality,
        })
    });
    json!({kind: {
        "path": name, "partitionValues": {}, "size": 100, "modificationTime": 0,
        "dataChange": true, "deletionVector": vector,
    }})
}

fn build_files(names: &[&str]) -> Files {
    names.iter().map(|name| (name.to_string(), 0)).collect()
}

impl Log {
    async fn create() -> Self {
        let mut log = Self {
            storage: Storage::in_memory(),
            next_version: 0,
        };
        log.commit_actions(&build_definition("long".into())).await;
        log
    }

    async fn write_file(&self, name: &str, actions: &[Value]) {
        let text = String::from_iter(actions.iter().map(|action| format!("{action}\n")));
        let url = format!("{LOCATION}/_delta_log/{name}");
        self.storage.put(&url, text.into()).await.unwrap();
    }

    async fn write_commit(&self, version: u64, actions: &[Value]) {
        self.write_file(&format!("{version:020}.json"), actions)
            .await;
    }

    async fn commit_actions(&mut self, actions: &[Value]) {
        self.write_commit(self.next_version, actions).await;
        self.next_version += 1;
    }

    async fn write_checkpoint(&self, version: u64, files: &Files) {
        let mut actions = vec![json!({"checkpointMetadata": {"version": version}})];
        actions.extend(build_definition("long".into()));
        actions.extend((files.iter()).map(|(name, count)| build_action("add", name, *count)));
        self.write_file(&format!("{version:020}.{CHECKPOINT_SUFFIX}"), &actions)
            .await;
    }

    fn open_source(&self) -> DeltaSource {
        DeltaSource::new(&self.storage, LOCATION)
    }

    /// Reads `version`, or else the newest one.
    async fn read_files(
        &self,
        source: &DeltaSource,
        version: Option<u64>,
    ) -> Result<Files, TableError> {
        let state = source.load().await?;
        let id = version.unwrap_or(self.next_version - 1).cast_signed();
        let state = state.at_snapshot(state.find_snapshot(id).unwrap());
        let scans = plan_scan(&TableReader::new(self.storage.clone()), &state).await?;
        Ok(Files::from_iter(scans.iter().map(|scan| {
            let name = scan.file.path.rsplit('/').next().unwrap();
            (
                name.into(),
                scan.deletes.iter().map(|it| it.record_count).sum(),
            )
        })))
    }

    async fn read_error(&self, source: &DeltaSource) -> String {
        self.read_files(source, None).await.unwrap_err().to_string()
    }
}

/// Commits a change of `files`. `conflicts` has the names whose last change was stated ambiguously.
async fn commit_random_change(
    log: &mut Log,
    files: &mut Files,
    conflicts: &mut BTreeSet<String>,
    random: &mut StdRng,
) {
    let new_name = format!("file-{}", log.next_version);
    let chosen = files.iter().nth(random.random_range(0..files.len().max(1)));
    let (name, count) = chosen.map_or((String::new(), 0), |(name, count)| (name.clone(), *count));
    let mut actions = vec![build_action("add", &new_name, 0)];
    match random.random_range(0..12) {
        _ if files.is_empty() => {}
        0 | 1 => {
            let mut removal = build_action("remove", &name, count);
            removal["remove"]["path"] = name
                .replace('-', ["-", "%2D"].choose(random).unwrap())
                .into();
            actions.push(removal);
            conflicts.remove(&name);
            files.remove(&name);
        }
        2..5 => {
            actions.push(build_action("remove", &name, count));
            actions.push(build_action("add", &name, count + 1));
            conflicts.remove(&name);
            files.insert(name, count + 1);
        }
        5 => {
            actions.push(build_action("remove", &name, u64::from(count == 0)));
            files.remove(&name);
            conflicts.insert(name);
        }
        6 => {
            actions.extend(["remove", "add"].map(|kind| build_action(kind, &name, count)));
            conflicts.insert(name);
        }
        7 => actions.extend(build_definition("long".into())),
        _ => {}
    }
    files.insert(new_name, 0);
    log.commit_actions(&actions).await;
}

#[tokio::test(start_paused = true)]
async fn every_starting_version_gives_the_files_of_a_cold_load() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..12 {
        let (mut log, mut random) = (Log::create().await, StdRng::seed_from_u64(seed));
        let (mut files, mut conflicts) = (Files::new(), BTreeSet::new());
        let (mut sources, mut history) = (Vec::new(), vec![Some(Files::new())]);
        for version in 1..12 {
            commit_random_change(&mut log, &mut files, &mut conflicts, &mut random).await;
            let is_readable = conflicts.is_empty();
            // Some sources see the commit before its checkpoint.
            for source in sources.iter().filter(|_| random.random()) {
                let expected = is_readable.then(|| files.clone());
                let actual = log.read_files(source, None).await.ok();
                assert_eq!(actual, expected, "seed {seed}, version {version}");
            }
            if random.random_ratio(1, 3) {
                let drops_file = random.random_ratio(1, 3) && files.pop_first().is_some();
                outcomes.insert((is_readable, drops_file));
                log.write_checkpoint(version, &files).await;
                conflicts.clear();
            }
            history.push(conflicts.is_empty().then(|| files.clone()));
            sources.push(log.open_source());
            for source in &sources {
                let actual = log.read_files(source, None).await.ok();
                assert_eq!(
                    Some(&actual),
                    history.last(),
                    "seed {seed}, version {version}"
                );
            }
        }
        for source in [&sources[0], sources.last().unwrap()] {
            for (version, expected) in history.iter().enumerate().rev() {
                let actual = log.read_files(source, Some(version as u64)).await.ok();
                assert_eq!(&actual, expected, "seed {seed}, earlier version {version}");
            }
        }
    }
    assert_eq!(outcomes.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_that_is_written_after_later_commits_is_compared() {
    let mut log = Log::create().await;
    let source = log.open_source();
    for name in ["a", "b", "c"] {
        log.commit_actions(&[build_action("add", name, 0)]).await;
        log.read_files(&source, None).await.unwrap();
    }
    log.write_checkpoint(2, &build_files(&["b"])).await;
    let files = log.read_files(&source, None).await.unwrap();
    assert_eq!(files, build_files(&["b", "c"]));
}

#[tokio::test(start_paused = true)]
async fn a_defect_that_a_later_commit_removes_needs_no_checkpoint() {
    let mut log = Log::create().await;
    let source = log.open_source();
    log.commit_actions(&[0, 1].map(|count| build_action("add", "a", count)))
        .await;
    assert!(log.read_error(&source).await.contains("lists it twice"));
    log.commit_actions(&[0, 0].map(|count| build_action("remove", "a", count)))
        .await;
    log.commit_actions(&build_definition(json!({"type": "udt"})))
        .await;
    log.commit_actions(&build_definition("long".into())).await;
    for source in [source, log.open_source()] {
        let files = log.read_files(&source, None).await.unwrap();
        assert_eq!(files, [("a".into(), 1)].into());
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_ends_when_a_later_commit_removes_its_file() {
    let conflicts = [
        vec![build_action("remove", "a", 0), build_action("add", "a", 0)],
        vec![build_action("remove", "a", 1)],
    ];
    for actions in conflicts {
        let mut log = Log::create().await;
        let source = log.open_source();
        log.commit_actions(&[build_action("add", "a", 0)]).await;
        log.commit_actions(&actions).await;
        assert!(log.read_error(&source).await.contains("readers disagree"));
        log.commit_actions(&[build_action("add", "b", 0)]).await;
        assert!(log.read_error(&source).await.contains("readers disagree"));
        log.commit_actions(&[build_action("remove", "a", 0)]).await;
        for source in [source, log.open_source()] {
            let files = log.read_files(&source, None).await.unwrap();
            assert_eq!(files, build_files(&["b"]));
            assert!(log.read_files(&source, Some(3)).await.is_err());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_commit_is_unreadable_until_it_is_complete() {
    let actions = [
        json!({"commitInfo": {"operationMetrics": {"numRemovedFiles": "1"}}}),
        build_action("add", "b", 0),
        build_action("remove", "a", 0),
    ];
    for (action_count, reason) in [(0, "empty"), (1, "truncated"), (2, "truncated")] {
        let mut log = Log::create().await;
        let source = log.open_source();
        log.commit_actions(&[build_action("add", "a", 0)]).await;
        log.read_files(&source, None).await.unwrap();
        log.commit_actions(&actions[..action_count]).await;
        assert!(log.read_error(&source).await.contains(reason));
        log.commit_actions(&[build_action("add", "c", 0)]).await;
        assert!(log.read_error(&log.open_source()).await.contains(reason));
        log.write_commit(2, &actions).await;
        let files = log.read_files(&source, None).await.unwrap();
        assert_eq!(files, build_files(&["b", "c"]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_with_fewer_actions_than_its_metrics_count_is_unreadable() {
    let change_file =
        json!({"cdc": {"path": "e", "partitionValues": {}, "size": 1, "dataChange": false}});
    let all_metrics = [
        json!({"numRemovedFiles": "2", "numAddedFiles": "3", "numFiles": "9"}),
        json!({"num_target_files_removed": 2, "num_target_files_added": 3}),
    ];
    for metrics in all_metrics {
        let mut actions = vec![
            json!({"commitInfo": {"operationMetrics": metrics}}),
            change_file.clone(),
        ];
        actions.extend(["a", "b"].map(|name| build_action("remove", name, 0)));
        actions.extend(["c", "d"].map(|name| build_action("add", name, 0)));
        let mut log = Log::create().await;
        log.commit_actions(&["a", "b"].map(|name| build_action("add", name, 0)))
            .await;
        log.commit_actions(&actions).await;
        let files = log.read_files(&log.open_source(), None).await.unwrap();
        assert_eq!(files, build_files(&["c", "d"]));
        for _ in 0..2 {
            for action_count in 1..actions.len() {
                log.write_commit(2, &actions[..action_count]).await;
                assert!(
                    log.read_error(&log.open_source())
                        .await
                        .contains("truncated")
                );
            }
            actions[1..].reverse();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_commit_before_the_last_one_is_noticed() {
    let mut log = Log::create().await;
    let source = log.open_source();
    for name in ["a", "b"] {
        log.commit_actions(&[build_action("add", name, 0)]).await;
        log.read_files(&source, None).await.unwrap();
    }
    log.write_commit(1, &[build_action("add", "c", 0)]).await;
    let files = log.read_files(&source, None).await.unwrap();
    assert_eq!(files, build_files(&["b", "c"]));
}

#[tokio::test(start_paused = true)]
async fn a_json_checkpoint_that_is_shorter_than_its_hint_is_not_used() {
    for hint in [
        json!({"version": 1, "size": 5}),
        json!({"version": 1, "numOfAddFiles": 2}),
    ] {
        let mut log = Log::create().await;
        let (source, expected) = (log.open_source(), build_files(&["a", "b"]));
        log.commit_actions(&["a", "b"].map(|name| build_action("add", name, 0)))
            .await;
        log.read_files(&source, None).await.unwrap();
        log.write_file("_last_checkpoint", &[hint]).await;
        log.write_checkpoint(1, &build_files(&["a"])).await;
        assert_eq!(log.read_files(&source, None).await.unwrap(), expected);
        assert!(
            log.read_error(&log.open_source())
                .await
                .contains("truncated")
        );
        log.write_checkpoint(1, &expected).await;
        let files = log.read_files(&log.open_source(), None).await.unwrap();
        assert_eq!(files, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_load_after_a_missing_commit_fails() {
    let mut log = Log::create().await;
    let source = log.open_source();
    source.load().await.unwrap();
    log.next_version += 1;
    log.commit_actions(&[build_action("add", "b", 0)]).await;
    let error = source.load().await.unwrap_err().to_string();
    assert!(error.contains("contiguous"), "{error}");
    log.write_commit(1, &[build_action("add", "a", 0)]).await;
    let files = log.read_files(&source, None).await.unwrap();
    assert_eq!(files, build_files(&["a", "b"]));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_is_not_polled_blocks_no_other() {
    let log = Log::create().await;
    let state = log.open_source().load().await.unwrap();
    let list_manifests = || Box::pin(state.list_manifests(&log.storage, state.snapshot.as_ref()));
    let mut suspended = [list_manifests(), list_manifests()];
    for call in &mut suspended {
        assert!(futures::poll!(call).is_pending());
    }
    let result = tokio::time::timeout(Duration::from_secs(60), list_manifests()).await;
    assert!(result.unwrap().unwrap().is_empty());
}

/// Undoing the second `add` of `a` gives a version 1 without that file.
#[tokio::test(start_paused = true)]
async fn an_inferred_version_is_never_scanned() {
    let mut log = Log::create().await;
    for _ in 0..2 {
        log.commit_actions(&[build_action("add", "a", 0)]).await;
    }
    log.write_checkpoint(2, &build_files(&["a"])).await;
    let first_url = format!("{LOCATION}/_delta_log/{:020}.json", 0);
    log.storage.delete(&first_url).await.unwrap();
    let source = log.open_source();
    let state = source.load().await.unwrap();
    let infer = (state.format).infer_manifests(&log.storage, state.find_snapshot(1).unwrap());
    assert!(infer.await.unwrap().is_empty());
    assert!(
        log.read_files(&source, Some(1))
            .await
            .unwrap_err()
            .is_deleted()
    );
    let files = log.read_files(&source, None).await.unwrap();
    assert_eq!(files, build_files(&["a"]));
}
