//! The read path under faults.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lakeseek_emulator::{Fault, FaultRule};
use lakeseek_storage::{
    AttemptOutcome, AttemptTrace, RangeReader, ReadOptions, ReadRequest, ReadTrace, ReaderConfig,
    Result, Storage, StorageConfig, StorageError,
};
use lakeseek_types::ByteRange;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

use crate::TestStore;

const URL: &str = "s3://bucket/file";
const UNHEDGED: f64 = 0.0;

pub fn generate_content(length: usize) -> Bytes {
    let mut content = vec![0; length];
    rand::Rng::fill(&mut lakeseek_runtime::Random, content.as_mut_slice());
    content.into()
}

pub fn build_request(url: &str, content: &[u8], span: Range<usize>) -> ReadRequest {
    ReadRequest {
        url: url.into(),
        range: ByteRange::from_bytes(span.start as u64, &content[span]).unwrap(),
    }
}

pub fn build_options() -> ReadOptions {
    let arrival = Instant::now();
    ReadOptions {
        client_round_trip: Duration::ZERO,
        arrival,
        deadline: arrival + Duration::from_secs(50),
        trace: Some(ReadTrace::default()),
        usage: None,
    }
}

struct Fixture {
    store: TestStore,
    reader: RangeReader,
    content: Bytes,
}

impl Fixture {
    async fn start(hedge_budget: f64) -> Self {
        let (store, content) = (TestStore::start(), generate_content(20_000));
        store.storage.put(URL, content.clone()).await.unwrap();
        let reader = RangeReader::new(
            store.storage.clone(),
            ReaderConfig {
                hedge_budget,
                ..ReaderConfig::default()
            },
        );
        Self {
            store,
            reader,
            content,
        }
    }

    fn inject_fault(&self, fault: Fault, max_count: u64) {
        self.store
            .emulator
            .add_fault(FaultRule::new("bucket", fault).with_max_count(max_count));
    }

    /// Reads two adjacent ranges and checks them. Also returns the outcome of each request.
    async fn read_ranges(&self, options: ReadOptions) -> (Result<()>, Vec<AttemptOutcome>) {
        // No gap: a bit that is flipped between the ranges is correctly ignored.
        let spans = [100..10_000, 10_000..20_000];
        let requests = spans
            .clone()
            .map(|span| build_request(URL, &self.content, span));
        let result = self.reader.read_all(requests.into(), options.clone()).await;
        let attempts = options.trace.unwrap().list_attempts();
        (
            result.map(|actual| assert_eq!(actual, spans.map(|span| self.content.slice(span)))),
            attempts.iter().map(|attempt| attempt.outcome).collect(),
        )
    }
}

#[tokio::test]
async fn transient_faults_are_retried_and_persistent_ones_are_refused() {
    let errors = [400, 500, 503].map(|status| Fault::Error { status });
    for fault in [
        Fault::Disconnect,
        Fault::Truncate,
        Fault::ShortBody,
        Fault::FlipBit,
    ]
    .into_iter()
    .chain(errors)
    {
        let fixture = Fixture::start(UNHEDGED).await;
        fixture.inject_fault(fault, 1);
        let (result, outcomes) = fixture.read_ranges(build_options()).await;
        assert!(result.is_ok(), "{fault:?}: {result:?}");
        assert_eq!(
            outcomes,
            [AttemptOutcome::Failed, AttemptOutcome::Won],
            "{fault:?}"
        );

        fixture.inject_fault(fault, u64::MAX);
        let (result, outcomes) = fixture.read_ranges(build_options()).await;
        assert!(
            matches!(
                result,
                Err(StorageError::Corrupt { .. } | StorageError::Unavailable { .. })
            ),
            "{fault:?}: {result:?}"
        );
        assert!((3..=6).contains(&outcomes.len()), "{fault:?}: {outcomes:?}");
    }
}

#[tokio::test]
async fn throttled_bucket_refuses_lookups_before_their_reads_and_others_do_not() {
    let fixture = Fixture::start(UNHEDGED).await;
    fixture.inject_fault(Fault::Error { status: 503 }, u64::MAX);
    let admit_lookup = |url| {
        let request = build_request(url, &fixture.content, 0..1);
        let reader = &fixture.reader;
        reader.admit_lookup(&reader.plan_reads(&[request]))
    };
    let error = loop {
        if let Some(error) = (0..10).find_map(|_| admit_lookup(URL).err()) {
            break error;
        }
        let reads = (1..20).map(|length| {
            let request = build_request(URL, &fixture.content, 0..length);
            fixture.reader.read_all(vec![request], build_options())
        });
        for result in futures::future::join_all(reads).await {
            assert!(result.unwrap_err().is_throttled());
        }
    };
    assert!(matches!(error, StorageError::Throttled { .. }));
    assert!((0..100).all(|_| admit_lookup("s3://other-bucket/file").is_ok()));
}

#[tokio::test]
async fn denied_request_is_not_retried() {
    let fixture = Fixture::start(UNHEDGED).await;
    fixture.inject_fault(Fault::Error { status: 403 }, 1);
    let (result, _) = fixture.read_ranges(build_options()).await;
    assert!(
        matches!(result, Err(StorageError::Rejected { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn hedges_overtake_requests_that_never_return() {
    let fixture = Fixture::start(1.5).await;
    fixture.inject_fault(Fault::HoldReply, 3);
    let (result, outcomes) = fixture.read_ranges(build_options()).await;
    result.unwrap();
    assert!((4..=5).contains(&outcomes.len()), "{outcomes:?}");
}

#[tokio::test]
async fn shared_read_survives_the_timeout_of_the_lookup_that_started_it() {
    let fixture = Fixture::start(UNHEDGED).await;
    fixture.store.emulator.hold_replies("bucket");
    let first_lookup = async {
        let deadline = Instant::now() + Duration::from_millis(700);
        let (result, _) = fixture
            .read_ranges(ReadOptions {
                deadline,
                ..build_options()
            })
            .await;
        assert!(
            matches!(result, Err(StorageError::Timeout { .. })),
            "{result:?}"
        );
        fixture.store.emulator.release_replies();
    };
    let ((), (result, outcomes)) =
        futures::join!(first_lookup, fixture.read_ranges(build_options()));
    result.unwrap();
    assert_eq!(outcomes, [AttemptOutcome::Shared]);
    assert_eq!(fixture.store.emulator.get_counters().total.gets, 1);
}

#[tokio::test]
async fn reads_with_different_checksums_are_not_shared() {
    let fixture = Fixture::start(UNHEDGED).await;
    let read_as = |content: &[u8]| {
        fixture
            .reader
            .read_all(vec![build_request(URL, content, 0..100)], build_options())
    };
    let (current, overwritten) = futures::join!(read_as(&fixture.content), read_as(&[0; 100]));
    assert_eq!(current.unwrap(), [&fixture.content[..100]]);
    assert!(matches!(overwritten, Err(StorageError::Corrupt { .. })));
}

#[tokio::test]
async fn different_reads_are_not_shared_and_reuse_connections() {
    let fixture = Fixture::start(UNHEDGED).await;
    fixture.store.emulator.start_request_log();
    let read_span = |span| {
        let request = build_request(URL, &fixture.content, span);
        fixture.reader.read_all(vec![request], build_options())
    };
    for _ in 0..2 {
        futures::try_join!(read_span(0..100), read_span(100..200)).unwrap();
    }
    let requests = fixture.store.emulator.list_requests();
    let connections: std::collections::HashSet<_> = requests
        .iter()
        .map(|request| request.connection_id)
        .collect();
    assert_eq!(requests.len(), 4);
    assert!(connections.len() <= 2);
}

#[tokio::test]
async fn a_long_range_is_read_in_parts_and_verified_as_a_whole() {
    let fixture = Fixture::start(UNHEDGED).await;
    let content = generate_content(2_400_000);
    fixture
        .store
        .storage
        .put(URL, content.clone())
        .await
        .unwrap();
    for flipped_count in [0, 1, u64::MAX] {
        if flipped_count > 0 {
            fixture.inject_fault(Fault::FlipBit, flipped_count);
        }
        // A new reader assumes the same bandwidth each time.
        let config = ReaderConfig {
            hedge_budget: UNHEDGED,
            ..ReaderConfig::default()
        };
        let reader = RangeReader::new(fixture.store.storage.clone(), config);
        let (request, options) = (
            build_request(URL, &content, 5..content.len()),
            build_options(),
        );
        let result = reader.read_all(vec![request], options.clone()).await;
        if flipped_count == u64::MAX {
            assert!(matches!(result, Err(StorageError::Corrupt { .. })));
            continue;
        }
        assert!(result.unwrap() == [content.slice(5..)]);
        let attempts = options.trace.unwrap().list_attempts();
        assert_eq!(attempts.len() as u64, 3 + flipped_count);
    }
}

/// Accepts connections until one sends a request. Returns it with the first offset of its range.
async fn accept_request(listener: &TcpListener) -> (TcpStream, usize) {
    let mut heads = FuturesUnordered::new();
    loop {
        tokio::select! {
            Ok((mut socket, _)) = listener.accept() => heads.push(async move {
                let mut head = Vec::new();
                while !head.ends_with(b"\r\n\r\n") {
                    head.push(socket.read_u8().await.ok()?);
                }
                let head = String::from_utf8(head).ok()?;
                let (offset, _) = head.split_once("bytes=")?.1.split_once('-')?;
                Some((socket, offset.parse().ok()?))
            }),
            Some(Some(request)) = heads.next() => return request,
        }
    }
}

#[tokio::test]
async fn connections_for_an_expected_load_are_open_before_it_arrives() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let storage = Storage::new(StorageConfig::with_placeholder_keys(endpoint)).unwrap();
    let reader = RangeReader::new(storage, ReaderConfig::default());
    reader.prepare_for_load(100.0);
    let plan = reader.plan_reads(&[build_request(URL, b"x", 0..1)]);
    let _reads = reader.start_reads(plan, &build_options(), Duration::ZERO);
    // The usual reserve is 32. A connection that the pool has closed does not count.
    let wait_for_connections = async {
        let mut sockets = Vec::new();
        while sockets.len() < 64 {
            sockets.push(listener.accept().await.unwrap().0);
            sockets.retain(|socket| !matches!(socket.try_read(&mut [0; 1024]), Ok(0)));
        }
    };
    let result = tokio::time::timeout(Duration::from_mins(1), wait_for_connections);
    result.await.unwrap();
}

#[tokio::test]
async fn a_stalled_body_is_continued_from_where_it_stopped() {
    const STALL_OFFSET: usize = 150_000;
    let content = generate_content(200_000);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let storage = Storage::new(StorageConfig::with_placeholder_keys(endpoint)).unwrap();
    let reader = RangeReader::new(storage, ReaderConfig::default());
    // Only a request that starts at the stall gets the bytes after it.
    let serve_requests = async {
        let mut sockets = Vec::new();
        loop {
            let (mut socket, offset) = accept_request(&listener).await;
            let end = if offset == STALL_OFFSET {
                content.len()
            } else {
                STALL_OFFSET
            };
            let length = content.len() - offset;
            let head = format!("HTTP/1.1 206 OK\r\ncontent-length: {length}\r\n\r\n");
            let response = [head.as_bytes(), &content[offset..end]].concat();
            socket.write_all(&response).await.unwrap();
            sockets.push(socket);
        }
    };
    let request = build_request(URL, &content, 0..content.len());
    tokio::select! {
        result = reader.read_all(vec![request], build_options()) => {
            assert!(result.unwrap() == [&content]);
        }
        () = serve_requests => {}
    }
}

#[tokio::test]
async fn losing_bodies_are_skipped_and_their_connections_stay_usable() {
    let fixture = Fixture::start(1.5).await;
    let content = generate_content(300_000);
    let TestStore {
        storage, emulator, ..
    } = &fixture.store;
    storage.put(URL, content.clone()).await.unwrap();
    let is_pending = |attempt: &AttemptTrace| attempt.outcome == AttemptOutcome::Pending;
    for _ in 0..3 {
        emulator.hold_replies("bucket");
        let options = build_options();
        let trace = options.trace.clone().unwrap();
        let release_replies = async {
            while trace.list_attempts().len() < 2 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            emulator.release_replies();
        };
        let request = build_request(URL, &content, 0..content.len());
        let (result, ()) = futures::join!(
            fixture.reader.read_all(vec![request], options),
            release_replies
        );
        assert!(result.unwrap() == [&content]);
        while trace.list_attempts().iter().any(is_pending) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let outcomes: Vec<_> = trace
            .list_attempts()
            .iter()
            .map(|attempt| attempt.outcome)
            .collect();
        assert!(outcomes.contains(&AttemptOutcome::Lost), "{outcomes:?}");
        assert!(!outcomes.contains(&AttemptOutcome::Failed), "{outcomes:?}");
    }
}
