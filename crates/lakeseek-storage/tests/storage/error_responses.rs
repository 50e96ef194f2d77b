//! Error responses, on the lookup path and on the general path of every service.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_storage::{
    PutCondition, PutOutcome, RangeReader, ReadOptions, ReadPurpose, ReadUsage, ReaderConfig,
    RejectionKind, Result, Storage, StorageConfig, StorageError,
};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::Instant;

use crate::range_reader::{build_options, build_request};

const URLS: [&str; 3] = ["s3://bucket/a", "gs://bucket/a", "abfss://bucket/a"];
const CONTENT: &str = "data";
const OBJECT_HEADERS: &str =
    "etag: \"1\"\r\nx-goog-generation: 1\r\nlast-modified: Fri, 01 Jan 2021 00:00:00 GMT\r\n";

/// A server that answers with the next of its replies, and then with the object.
struct ScriptedStore {
    config: StorageConfig,
    /// The arrival time and the head of each request.
    requests: Arc<Mutex<Vec<(Instant, String)>>>,
}

/// A status, header lines and a body. `None` leaves the request unanswered.
type Reply = Option<(u16, &'static str, String)>;

fn build_error(status: u16, code: &str, headers: &'static str) -> Reply {
    Some((
        status,
        headers,
        format!("<Error><Code>{code}</Code></Error>"),
    ))
}

impl ScriptedStore {
    async fn start(replies: Vec<Reply>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let mut config = StorageConfig::with_placeholder_keys(&endpoint);
        (config.gcs.endpoint, config.gcs.token) = (Some(endpoint.clone()), Some("dummy".into()));
        config.azure.endpoint = Some(endpoint);
        config.azure.account_name = Some("account".into());
        config.azure.account_key = Some("ZHVtbXk=".into());
        let requests = Arc::<Mutex<Vec<(Instant, String)>>>::default();
        let (log, replies) = (requests.clone(), Arc::new(replies));
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (log, replies) = (log.clone(), replies.clone());
                tokio::spawn(async move {
                    let (mut socket, mut head) = (BufReader::new(socket), String::new());
                    while !head.ends_with("\r\n\r\n") {
                        if socket.read_line(&mut head).await? == 0 {
                            return Ok(0);
                        }
                    }
                    let object = match head.contains("range: bytes") {
                        true => (206, "content-range: bytes 0-3/4\r\n", CONTENT.into()),
                        false => (200, "", CONTENT.into()),
                    };
                    let reply = {
                        let mut log = log.lock();
                        log.push((Instant::now(), head));
                        replies.get(log.len() - 1).cloned().unwrap_or(Some(object))
                    };
                    if let Some((status, headers, body)) = reply {
                        let length_header = match headers.contains("content-length") {
                            true => String::new(),
                            false => format!("content-length: {}\r\n", body.len()),
                        };
                        let response = format!(
                            "HTTP/1.1 {status} X\r\nconnection: close\r\n{OBJECT_HEADERS}{headers}\
                             {length_header}\r\n{body}"
                        );
                        socket.write_all(response.as_bytes()).await?;
                    }
                    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
                });
            }
        });
        Self { config, requests }
    }

    async fn read_object(&self, url: &str, is_lookup: bool, usage_label: &str) -> Result<()> {
        let storage = Storage::new(self.config.clone()).unwrap();
        let usage = ReadUsage::new(usage_label, ReadPurpose::Lookup);
        let bytes = if is_lookup {
            let config = ReaderConfig {
                latency_target: Duration::from_secs(10),
                ..ReaderConfig::default()
            };
            let reader = RangeReader::new(storage, config);
            let options = ReadOptions {
                usage: Some(usage),
                ..build_options()
            };
            let request = build_request(url, CONTENT.as_bytes(), 0..4);
            reader.read_all(vec![request], options).await?.remove(0)
        } else {
            storage.with_usage(usage).get_range(url, 0..4).await?
        };
        assert_eq!(bytes, CONTENT);
        Ok(())
    }
}

#[tokio::test]
async fn temporary_refusals_are_retried_and_others_are_not() {
    for is_lookup in [true, false] {
        for (status, code, is_temporary) in [
            (400, "ExpiredToken", true),
            (400, "KMS.ThrottlingException", true),
            (403, "RequestTimeTooSkewed", true),
            (403, "AccessDenied", false),
        ] {
            let store = ScriptedStore::start(vec![build_error(status, code, "")]).await;
            let result = store.read_object(URLS[0], is_lookup, "refusals").await;
            let is_rejected = matches!(result, Err(StorageError::Rejected { .. }));
            assert_eq!(
                (result.is_ok(), is_rejected),
                (is_temporary, !is_temporary),
                "{code}"
            );
        }
    }
}

#[tokio::test]
async fn refused_conditional_write_is_repeated() {
    for url in URLS {
        let store = ScriptedStore::start(vec![build_error(429, "SlowDown", "")]).await;
        let storage = Storage::new(store.config).unwrap();
        let outcome = storage.put_if(url, "1".into(), PutCondition::Absent).await;
        assert!(matches!(outcome, Ok(PutOutcome::Written(_))), "{outcome:?}");
    }
}

#[tokio::test]
async fn throttled_conditional_write_is_repeated_but_its_conflict_proves_nothing() {
    let throttled = build_error(503, "SlowDown", "");
    let conflict = build_error(412, "PreconditionFailed", "");
    for (replies, is_written) in [
        (vec![throttled.clone()], true),
        (vec![throttled, conflict], false),
    ] {
        let store = ScriptedStore::start(replies).await;
        let storage = Storage::new(store.config).unwrap();
        match storage
            .put_if(URLS[0], "1".into(), PutCondition::Absent)
            .await
        {
            Ok(outcome) => assert!(is_written && matches!(outcome, PutOutcome::Written(_))),
            Err(error) => assert!(!is_written && error.is_throttled(), "{error}"),
        }
        assert_eq!(store.requests.lock().len(), 2);
    }
}

#[tokio::test]
async fn bucket_region_is_read_from_a_redirect_or_a_denial() {
    for (status, header, expected) in [
        (
            301,
            "x-amz-bucket-region: eu-north-1\r\n",
            Some("eu-north-1"),
        ),
        (
            403,
            "x-amz-bucket-region: eu-north-1\r\n",
            Some("eu-north-1"),
        ),
        (301, "x-amz-bucket-region: store.invalid/\r\n", None),
        (200, "", None),
    ] {
        let store = ScriptedStore::start(vec![Some((status, header, String::new()))]).await;
        let storage = Storage::new(store.config).unwrap();
        let region = storage.read_bucket_region(URLS[0]).await.unwrap();
        assert_eq!(region.as_deref(), expected);
    }
}

#[tokio::test]
async fn no_request_is_sent_before_retry_after() {
    let cases = URLS.into_iter().flat_map(|url| [(url, true), (url, false)]);
    futures::future::join_all(cases.map(async |(url, is_lookup)| {
        let reply = build_error(503, "SlowDown", "retry-after: 1\r\n");
        let store = ScriptedStore::start(vec![reply; 1]).await;
        store
            .read_object(url, is_lookup, "retry-after")
            .await
            .unwrap();
        let requests = store.requests.lock();
        // A lower bound, which a slow machine cannot break.
        assert!(
            requests[1].0 - requests[0].0 >= Duration::from_secs(1),
            "{url} {is_lookup}"
        );
    }))
    .await;
}

#[tokio::test]
async fn requests_are_signed_with_the_time_of_a_store_that_reports_skew() {
    for (is_lookup, header, expected) in [
        (true, "date: Fri, 01 Jan 2021 12:00:00 GMT\r\n", "20210101T"),
        (
            false,
            "date: Sat, 01 Jan 2022 12:00:00 GMT\r\n",
            "20220101T",
        ),
    ] {
        let store =
            ScriptedStore::start(vec![build_error(403, "RequestTimeTooSkewed", header)]).await;
        store.read_object(URLS[0], is_lookup, "skew").await.unwrap();
        assert!(store.requests.lock()[1].1.contains(expected));
    }

    // The corrected clock belongs to the process, so this cannot be a test of its own.
    let (store, sts) = (
        ScriptedStore::start(Vec::new()).await,
        ScriptedStore::start(Vec::new()).await,
    );
    let config = StorageConfig {
        role_arn: Some("arn:aws:iam::1:role/reader".into()),
        sts_endpoint: sts.config.endpoint.clone(),
        ..store.config.clone()
    };
    let result = Storage::new(config).unwrap().get(URLS[0]).await;
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("cannot assume role")
    );
    let head = &sts.requests.lock()[0].1;
    assert!(
        head.contains("x-amz-date: 20220101T") && head.contains("/20220101/"),
        "{head}"
    );
}

#[tokio::test]
async fn retry_after_of_a_write_delays_only_writes() {
    let reply = build_error(503, "SlowDown", "retry-after: 30\r\n");
    let store = ScriptedStore::start(vec![reply]).await;
    let storage = Storage::new(store.config.clone()).unwrap();
    let write_object = || storage.put_if(URLS[0], CONTENT.into(), PutCondition::Absent);
    assert!(write_object().await.is_err());
    let read_twice = async {
        for _ in 0..2 {
            assert_eq!(storage.get(URLS[0]).await.unwrap(), CONTENT);
        }
    };
    tokio::select! {
        _ = write_object() => panic!("the write did not wait"),
        () = read_twice => {}
    }
    let requests = store.requests.lock();
    let methods = Vec::from_iter(requests.iter().map(|(_, head)| &head[..3]));
    assert_eq!(methods, ["PUT", "GET", "GET"]);
}

#[tokio::test]
async fn only_azure_limits_the_reads_of_one_object() {
    let storage = Storage::new(ScriptedStore::start(Vec::new()).await.config).unwrap();
    let rates = URLS.map(|url| storage.get_max_read_rate(url));
    assert_eq!(rates, [None, None, Some(2_000)]);
}

#[tokio::test]
async fn unanswered_lookup_is_hedged_on_every_service() {
    futures::future::join_all(URLS.map(async |url| {
        let store = ScriptedStore::start(vec![None]).await;
        store.read_object(url, true, "hedges").await.unwrap();
    }))
    .await;
}

#[tokio::test]
async fn usage_counts_every_request_and_the_bytes_received() {
    for url in URLS {
        for is_lookup in [true, false] {
            let store = ScriptedStore::start(vec![build_error(500, "InternalError", "")]).await;
            let label = format!("{url}-{is_lookup}");
            store.read_object(url, is_lookup, &label).await.unwrap();
            let text = prometheus::TextEncoder
                .encode_to_string(&prometheus::gather())
                .unwrap();
            for (name, value) in [("gets", 2), ("read_bytes", CONTENT.len())] {
                let labels = format!("index={label:?},purpose=\"lookup\"");
                let line = format!("lakeseek_index_storage_{name}_total{{{labels}}} {value}\n");
                assert!(text.contains(&line), "{line}");
            }
        }
    }
}

#[tokio::test]
async fn archived_objects_are_recognized() {
    for (url, status, code) in [
        (URLS[0], 403, "InvalidObjectState"),
        (URLS[2], 409, "BlobArchived"),
    ] {
        for is_lookup in [true, false] {
            let store = ScriptedStore::start(vec![build_error(status, code, "")]).await;
            let error = store
                .read_object(url, is_lookup, "archived")
                .await
                .unwrap_err();
            assert!(error.is_archived(), "{error}");
        }
    }
}

#[tokio::test]
async fn azure_deletion_addresses_the_blob() {
    let store = ScriptedStore::start(vec![build_error(500, "InternalError", "")]).await;
    let storage = Storage::new(store.config.clone()).unwrap();
    storage
        .delete("abfss://bucket/day=a%2Fb/c d")
        .await
        .unwrap();
    let requests = store.requests.lock();
    assert!(
        requests[1]
            .1
            .starts_with("DELETE /bucket/day=a%252Fb/c%20d "),
        "{requests:?}"
    );
}

#[tokio::test]
async fn stalled_body_is_continued_on_every_service() {
    futures::future::join_all(URLS.map(async |url| {
        let stalled_headers = "content-range: bytes 0-3/4\r\ncontent-length: 4\r\n";
        let replies = vec![
            Some((206, stalled_headers, "da".into())),
            Some((206, "content-range: bytes 2-3/4\r\n", "ta".into())),
        ];
        let store = ScriptedStore::start(replies).await;
        store.read_object(url, true, "stalls").await.unwrap();
        assert!(store.requests.lock()[1].1.contains("bytes=2-3"), "{url}");
    }))
    .await;
}

#[tokio::test]
async fn both_paths_classify_a_response_alike_and_omit_its_body() {
    use RejectionKind::{Denied, Other, OutOfRange, Unsupported};
    let cases = [
        (301, Some(Other)),
        (400, Some(Other)),
        (403, Some(Denied)),
        (405, Some(Unsupported)),
        (412, Some(Other)),
        (416, Some(OutOfRange)),
        (500, None),
    ];
    let body = "<Error><Code>Any</Code><Token-0>session-token</Token-0></Error>";
    let paths = URLS.into_iter().flat_map(|url| [(url, true), (url, false)]);
    futures::future::join_all(paths.map(async |(url, is_lookup)| {
        for (status, expected) in cases {
            let store = ScriptedStore::start(vec![Some((status, "", body.into())); 100]).await;
            let result = store.read_object(url, is_lookup, "kinds").await;
            let error = result.unwrap_err();
            assert_eq!(error.get_rejection(), expected, "{error}");
            assert!(!format!("{error} {error:?}").contains("session-token"));
        }
    }))
    .await;
}

#[tokio::test]
async fn a_location_covers_its_own_directory() {
    let default_store = ScriptedStore::start(vec![build_error(403, "AccessDenied", "")]).await;
    let mut config = default_store.config;
    let section = ScriptedStore::start(Vec::new()).await.config;
    config.locations.insert(URLS[0].into(), section);
    let storage = Storage::new(config).unwrap();
    assert_eq!(storage.get(URLS[0]).await.unwrap(), CONTENT);
    assert!(storage.get("s3://bucket/ab").await.is_err());
}
