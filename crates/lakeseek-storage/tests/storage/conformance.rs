//! One suite for every backend, and the behavior of writes under faults.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lakeseek_emulator::{Fault, FaultRule};
use lakeseek_storage::{
    PutCondition, PutOutcome, RangeReader, ReaderConfig, Storage, StorageConfig, join_url,
};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tempfile::TempDir;

use crate::TestStore;
use crate::range_reader::{build_options, build_request, generate_content};

async fn check_objects(storage: &Storage, root_url: &str) {
    let url = join_url(root_url, "objects/day=a%2Fb/c d+é#?.parquet");
    let content = generate_content(300_000);
    let reader = RangeReader::new(storage.clone(), ReaderConfig::default());
    let spans = [200_000..300_000, 5..9, 7..20, 100_000..100_000];
    let requests = Vec::from(
        spans
            .clone()
            .map(|span| build_request(&url, &content, span)),
    );
    assert!(storage.get(&url).await.unwrap_err().is_not_found());
    // After the first failure, the other read can still run, and `reader` would share its result.
    assert!(
        RangeReader::new(storage.clone(), ReaderConfig::default())
            .read_all(requests.clone(), build_options())
            .await
            .unwrap_err()
            .is_not_found()
    );
    // A short range takes one read, which ends before its failure is returned.
    let read_short_range = || reader.read_all(vec![requests[1].clone()], build_options());
    assert!(read_short_range().await.unwrap_err().is_not_found());

    storage.put(&url, content.clone()).await.unwrap();
    assert_eq!(read_short_range().await.unwrap(), [content.slice(5..9)]);
    assert_eq!(storage.get(&url).await.unwrap(), content);
    assert_eq!(storage.get_range(&url, 3..8).await.unwrap(), content[3..8]);
    assert!(storage.get_range(&url, 299_999..300_001).await.is_err());
    assert!(storage.get_range(&url, 1..1 << 60).await.is_err());
    assert_eq!(
        reader
            .read_all(requests.clone(), build_options())
            .await
            .unwrap(),
        spans.map(|span| content.slice(span))
    );

    storage
        .put(&join_url(root_url, "objects-other"), Bytes::new())
        .await
        .unwrap();
    let directory_url = join_url(root_url, "objects");
    let listing = storage.list(&directory_url).await.unwrap();
    assert_eq!(
        listing
            .iter()
            .map(|object| (&object.url, object.size))
            .collect::<Vec<_>>(),
        [(&url, 300_000)]
    );
    storage.put(&url, content.slice(..250_000)).await.unwrap();
    assert!(reader.read_all(requests, build_options()).await.is_err());
    storage.delete(&url).await.unwrap();
    storage.delete(&url).await.unwrap();
    assert_eq!(storage.list(&directory_url).await.unwrap(), []);
    assert_eq!(
        storage.list(&join_url(root_url, "absent/")).await.unwrap(),
        []
    );
}

async fn check_file_transfer(storage: &Storage, root_url: &str) {
    let (directory, url) = (TempDir::new().unwrap(), join_url(root_url, "large"));
    let source_path = directory.path().join("source");
    for length in [0, 17 << 20] {
        let content = generate_content(length);
        std::fs::write(&source_path, &content).unwrap();
        storage.upload_file(&url, &source_path).await.unwrap();
        assert!(storage.get(&url).await.unwrap() == content);
    }
}

async fn increment_counter(storage: &Storage, url: &str) {
    loop {
        let (value, condition) = match storage.get_tagged(url).await.unwrap() {
            Some((bytes, etag)) => (bytes[0], PutCondition::Matches(etag)),
            None => (0, PutCondition::Absent),
        };
        if storage
            .put_if(url, vec![value + 1].into(), condition)
            .await
            .unwrap()
            != PutOutcome::Conflict
        {
            return;
        }
    }
}

async fn check_conditions(storage: &Storage, root_url: &str) {
    let url = join_url(root_url, "state/conditions");
    let write_if = async |text: &'static str, condition| {
        storage.put_if(&url, text.into(), condition).await.unwrap()
    };
    let PutOutcome::Written(first_tag) = write_if("1", PutCondition::Absent).await else {
        panic!("the creation of {url} conflicted");
    };
    assert_eq!(
        write_if("2", PutCondition::Absent).await,
        PutOutcome::Conflict
    );
    let condition = PutCondition::Matches(first_tag);
    let PutOutcome::Written(tag) = write_if("3", condition.clone()).await else {
        panic!("the update of {url} conflicted");
    };
    assert_eq!(write_if("4", condition).await, PutOutcome::Conflict);
    assert_eq!(
        storage.get_tagged(&url).await.unwrap(),
        Some(("3".into(), tag.clone()))
    );

    let (_, http_tag) = storage.get_if_changed(&url, None).await.unwrap().unwrap();
    if http_tag.is_some() {
        assert_eq!(storage.get_if_changed(&url, http_tag).await.unwrap(), None);
    }
    storage.delete(&url).await.unwrap();
    assert_eq!(
        write_if("5", PutCondition::Matches(tag)).await,
        PutOutcome::Conflict
    );
    assert_eq!(storage.get_tagged(&url).await.unwrap(), None);
}

pub async fn check_backend(storage: &Storage, root_url: &str) {
    check_objects(storage, root_url).await;
    check_file_transfer(storage, root_url).await;
    check_conditions(storage, root_url).await;
    let counter_url = join_url(root_url, "state/counter");
    join_all((0..16).map(|_| increment_counter(storage, &counter_url))).await;
    assert_eq!(storage.get(&counter_url).await.unwrap()[..], [16]);
}

#[tokio::test]
async fn s3_conforms() {
    check_backend(&TestStore::start().storage, "s3://bucket").await;
}

#[tokio::test]
async fn s3_keys_with_empty_segments_conform() {
    let store = TestStore::start();
    store.emulator.start_request_log();
    check_backend(&store.storage, "s3://bucket//a///b").await;
    assert!(
        store.emulator.list_requests()[0]
            .path
            .starts_with("bucket//a///b/")
    );
}

#[tokio::test]
async fn local_files_conform() {
    let directory = TempDir::new().unwrap();
    check_backend(
        &TestStore::start().storage,
        &format!("file://{}", directory.path().display()),
    )
    .await;
}

#[tokio::test]
async fn memory_conforms() {
    check_backend(&Storage::in_memory(), "s3://bucket/prefix/").await;
}

#[tokio::test]
async fn conditional_write_with_a_lost_reply_is_an_error_not_a_conflict() {
    for fault in [Fault::LoseReply, Fault::ReplaceReply { status: 500 }] {
        let store = TestStore::start();
        store
            .emulator
            .add_fault(FaultRule::new("bucket", fault).with_max_count(1));
        let result = store
            .storage
            .put_if("s3://bucket/head", "1".into(), PutCondition::Absent)
            .await;
        assert!(result.is_err(), "{result:?}");
        assert_eq!(store.storage.get("s3://bucket/head").await.unwrap(), "1");
    }
}

#[tokio::test]
async fn a_range_with_a_short_body_is_read_again() {
    let (store, url, content) = (
        TestStore::start(),
        "s3://bucket/file",
        generate_content(1_000),
    );
    store.storage.put(url, content.clone()).await.unwrap();
    let fault = FaultRule::new("bucket", Fault::ShortBody);
    store.emulator.add_fault(fault.clone().with_max_count(3));
    let bytes = store.storage.get_range(url, 10..900).await.unwrap();
    assert_eq!(bytes, content[10..900]);
    store.emulator.add_fault(fault);
    assert!(store.storage.get_range(url, 10..900).await.is_err());
}

#[tokio::test]
async fn verified_reads_detect_a_flipped_bit() {
    let (store, url, content) = (
        TestStore::start(),
        "s3://bucket/file",
        generate_content(1 << 20),
    );
    let storage = store.storage.with_verified_reads();
    storage.put(url, content.clone()).await.unwrap();
    store
        .emulator
        .add_fault(FaultRule::new("bucket", Fault::FlipBit).with_max_count(2));
    assert!(storage.get(url).await.unwrap() == content);
    store
        .emulator
        .add_fault(FaultRule::new("bucket", Fault::FlipBit).with_max_count(2));
    assert!(storage.get_tagged(url).await.unwrap().unwrap().0 == content);
    store
        .emulator
        .add_fault(FaultRule::new("bucket", Fault::FlipBit));
    assert!(storage.get_range(url, 1..1 << 20).await.is_err());

    let mut config = storage.config().clone();
    config.trust_http_transport = true;
    let trusting_storage = Storage::new(config).unwrap().with_verified_reads();
    assert!(trusting_storage.get(url).await.unwrap() != content);
}

#[tokio::test]
async fn verified_listing_is_exact_or_fails() {
    let (store, directory) = (TestStore::start(), "s3://bucket/inputs");
    let url = format!("{directory}/{}.parquet", "x".repeat(200));
    store.storage.put(&url, "1".into()).await.unwrap();
    let mut success_count = 0;
    for _ in 0..50 {
        store
            .emulator
            .add_fault(FaultRule::new("bucket", Fault::FlipBit).with_max_count(1));
        if let Ok(objects) = store.storage.list_verified(directory).await {
            assert_eq!(Vec::from_iter(objects.iter().map(|item| &item.url)), [&url]);
            success_count += 1;
        }
    }
    assert!(success_count > 0);
}

#[tokio::test(start_paused = true)]
async fn read_limit_is_shared_by_clones() {
    let delay = Duration::from_secs(1);
    let config = ThrottleConfig {
        wait_get_per_call: delay,
        ..ThrottleConfig::default()
    };
    let store = ThrottledStore::new(InMemory::new(), config);
    let storage = Storage::with_object_store(Arc::new(store)).with_read_limit(3);
    let url = "s3://bucket/object";
    storage.put(url, "content".into()).await.unwrap();
    let start = tokio::time::Instant::now();
    join_all((0..12).map(async |_| storage.clone().get(url).await.unwrap())).await;
    // The clock is simulated, so it counts the rounds of reads exactly.
    assert_eq!(start.elapsed(), 4 * delay);
}

#[tokio::test(flavor = "multi_thread")]
async fn local_conditional_writes_stay_atomic_while_a_paused_writer_holds_the_lock() {
    let directory = tempfile::tempdir().unwrap();
    let [path, staged_path] =
        ["counter", "counter.commit#1"].map(|name| directory.path().join(name));
    for path in [&path, &staged_path] {
        std::fs::write(path, [0]).unwrap();
    }
    let object = std::fs::File::open(path).unwrap();
    object.lock().unwrap();
    let storage = Storage::new(StorageConfig::with_placeholder_keys("http://127.0.0.1:1")).unwrap();
    let url = format!("{}/counter", directory.path().display());
    join_all((0..8).map(|_| increment_counter(&storage, &url))).await;
    assert_eq!(storage.get(&url).await.unwrap()[..], [8]);
    assert!(!staged_path.exists());
}
