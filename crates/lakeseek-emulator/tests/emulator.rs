//! The emulator over real sockets, through `object_store` and plain HTTP.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use lakeseek_emulator::{
    Counters, Distribution, Emulator, EmulatorConfig, Fault, FaultRule, LatencyProfile, TlsFiles,
};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, WriteMultipart};
use reqwest::{Client, Method, RequestBuilder};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

struct Fixture {
    emulator: Emulator,
    store: AmazonS3,
    client: Client,
    directory: TempDir,
}

impl Fixture {
    fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap())
    }

    fn start_in(directory: TempDir) -> Self {
        let emulator =
            Emulator::start(EmulatorConfig::new(directory.path()).with_bucket("lake")).unwrap();
        let store = AmazonS3Builder::new()
            .with_endpoint(emulator.endpoint())
            .with_allow_http(true)
            .with_bucket_name("lake")
            .with_access_key_id("test")
            .with_secret_access_key("test")
            .build()
            .unwrap();
        Self {
            emulator,
            store,
            client: Client::new(),
            directory,
        }
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client
            .request(method, format!("{}/{path}", self.emulator.endpoint()))
    }

    /// Returns the status. Like `get_text`, it never retries.
    async fn put_text(&self, path: &str, body: &str) -> reqwest::Result<u16> {
        let response = self
            .build_request(Method::PUT, path)
            .body(body.to_owned())
            .send()
            .await?;
        Ok(response.status().as_u16())
    }

    async fn get_text(&self, path: &str) -> reqwest::Result<String> {
        self.build_request(Method::GET, path)
            .send()
            .await?
            .error_for_status()?
            .text()
            .await
    }

    /// Sends `request` in small writes and returns everything that the emulator replies.
    async fn send_raw(&self, request: &str) -> String {
        let mut stream = tokio::net::TcpStream::connect(self.emulator.address())
            .await
            .unwrap();
        stream.set_nodelay(true).unwrap();
        for chunk in request.as_bytes().chunks(7) {
            stream.write_all(chunk).await.unwrap();
        }
        stream.shutdown().await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }
}

#[tokio::test]
async fn object_store_uploads_reads_lists_and_deletes() {
    let Fixture { store, .. } = &Fixture::start();
    let content: Vec<u8> = (0..11_000_000_u32)
        .map(|index| (index % 251) as u8)
        .collect();
    let (original, copy) = (Path::from("a/large object"), Path::from("b/copy&<>"));
    let mut upload = WriteMultipart::new(store.put_multipart(&original).await.unwrap());
    upload.write(&content);
    upload.finish().await.unwrap();
    store.copy(&original, &copy).await.unwrap();

    assert!(store.get(&copy).await.unwrap().bytes().await.unwrap() == content);
    assert_eq!(
        store.get_range(&copy, 7_000_000..7_000_100).await.unwrap(),
        content[7_000_000..7_000_100]
    );
    assert_eq!(
        store
            .list_with_delimiter(None)
            .await
            .unwrap()
            .common_prefixes,
        ["a", "b"].map(Path::from)
    );
    store.delete(&original).await.unwrap();
    let listed: Vec<_> = store.list(None).try_collect().await.unwrap();
    assert_eq!(listed, [store.head(&copy).await.unwrap()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_one_conditional_write_wins() {
    let Fixture { store, .. } = &Fixture::start();
    let path = Path::from("head");
    let mut mode = PutMode::Create;
    for round in 0..20 {
        let writes = (0..8).map(|writer| {
            store.put_opts(
                &path,
                format!("{round}-{writer}").into(),
                mode.clone().into(),
            )
        });
        let mut winners: Vec<_> = join_all(writes).await.into_iter().flatten().collect();
        assert_eq!(winners.len(), 1, "round {round}");
        assert_eq!(store.head(&path).await.unwrap().e_tag, winners[0].e_tag);
        mode = PutMode::Update(winners.remove(0).into());
    }
}

#[tokio::test]
async fn a_completion_copies_no_part_and_can_be_repeated() {
    let fixture = Fixture::start();
    let (store, path) = (&fixture.store, &Path::from("large"));
    let contents = [vec![0; 5 << 20], vec![1; 5 << 20], vec![2; 10]];
    let id = &store.create_multipart(path).await.unwrap();
    let mut parts = BTreeMap::new();
    for index in [1, 2, 0, 1] {
        let part = store.put_part(path, id, index, contents[index].clone().into());
        parts.insert(index, part.await.unwrap());
    }
    let staging_directory = fixture.directory.path().join(".emulator/v1/staging");
    let list_staged_inodes = || {
        let entries = staging_directory.read_dir().unwrap();
        Vec::from_iter(entries.map(|it| it.unwrap().metadata().unwrap().ino()))
    };
    let staged_inodes = list_staged_inodes();

    let parts = Vec::from_iter(parts.into_values());
    let completions = (0..3).map(|_| store.complete_multipart(path, id, parts.clone()));
    let results = join_all(completions).await;
    let etag = store.head(path).await.unwrap().e_tag;
    assert!(results.into_iter().all(|it| it.unwrap().e_tag == etag));
    let file = fixture.directory.path().join("lake/large");
    assert_eq!(staged_inodes, [file.metadata().unwrap().ino()]);
    assert!(list_staged_inodes().is_empty());

    let other_completion = store.complete_multipart(path, id, parts[..1].to_vec());
    assert!(other_completion.await.is_err());
    assert!(store.put_part(path, id, 3, "late".into()).await.is_err());
    assert!(std::fs::read(file).unwrap() == contents.concat());
}

#[tokio::test]
async fn uneven_replaced_and_omitted_parts_form_the_requested_object() {
    const MIN_BYTES: usize = 5 << 20;
    let fixture = Fixture::start();
    let (store, path) = (&fixture.store, &Path::from("large"));
    // Each case has the index and size of each upload, and the number of completed parts.
    let cases: [(&[(usize, usize)], usize); 4] = [
        (&[(1, 10), (0, MIN_BYTES)], 2),
        (&[(0, MIN_BYTES + 1), (1, MIN_BYTES), (2, 10)], 3),
        (&[(0, MIN_BYTES), (1, 10), (0, MIN_BYTES)], 2),
        (&[(0, MIN_BYTES), (1, 10)], 1),
    ];
    for (uploads, part_count) in cases {
        let id = &store.create_multipart(path).await.unwrap();
        let mut parts = BTreeMap::new();
        for (byte, &(index, size)) in (1..).zip(uploads) {
            let content = vec![byte; size];
            let part = store.put_part(path, id, index, content.clone().into());
            parts.insert(index, (part.await.unwrap(), content));
        }
        let (parts, contents): (Vec<_>, Vec<_>) = parts.into_values().take(part_count).unzip();
        store.complete_multipart(path, id, parts).await.unwrap();
        let bytes = store.get(path).await.unwrap().bytes().await.unwrap();
        assert!(bytes == contents.concat(), "{uploads:?}");
    }
}

#[tokio::test]
async fn objects_and_etags_survive_a_restart() {
    let fixture = Fixture::start();
    // All but the first of these keys cannot be plain file names.
    for key in ["a", "a/b", "a/", "c//d", "e/../f", &"g".repeat(1000)] {
        let response = fixture
            .send_raw(&format!(
                "PUT /lake/{key} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{key}",
                key.len()
            ))
            .await;
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }
    fixture
        .put_text("lake/large", &"x".repeat(300_000))
        .await
        .unwrap();
    let listing = fixture.get_text("lake?list-type=2").await.unwrap();
    assert!(
        listing.contains("<KeyCount>7</KeyCount>") && listing.contains("<Key>e/../f</Key>"),
        "{listing}"
    );

    drop(fixture.emulator);
    let restarted = Fixture::start_in(fixture.directory);
    assert_eq!(
        restarted.get_text("lake?list-type=2").await.unwrap(),
        listing
    );
    assert_eq!(restarted.get_text("lake/a/b").await.unwrap(), "a/b");
}

#[tokio::test]
async fn hard_linked_file_is_served_and_never_modified() {
    let directory = tempfile::tempdir().unwrap();
    let source = directory.path().join("source");
    std::fs::write(&source, "original").unwrap();
    std::fs::create_dir_all(directory.path().join("lake/day=1")).unwrap();
    std::fs::hard_link(&source, directory.path().join("lake/day=1/file")).unwrap();
    let fixture = Fixture::start_in(directory);
    assert_eq!(
        fixture.get_text("lake/day%3D1/file").await.unwrap(),
        "original"
    );
    fixture
        .put_text("lake/day=1/file", "changed")
        .await
        .unwrap();
    assert_eq!(std::fs::read_to_string(source).unwrap(), "original");
}

#[tokio::test]
async fn chunked_pipelined_and_malformed_requests_are_handled() {
    let fixture = Fixture::start();
    let signed = "3;chunk-signature=ab\r\nabc\r\n2;chunk-signature=cd\r\nde\r\n0\r\nx-amz-checksum-crc32:x\r\n\r\n";
    let head = "PUT /lake/a HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Encoding: aws-chunked\r\nEmpty:\r\n\r\n";
    let response = fixture
        .send_raw(&format!(
            "{head}{:x}\r\n{signed}\r\n0\r\n\r\nGET /lake/a HTTP/1.1\r\n\r\n",
            signed.len()
        ))
        .await;
    assert!(response.ends_with("\r\n\r\nabcde"), "{response}");

    let response = fixture
        .send_raw("PUT /lake/a HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n")
        .await;
    assert!(response.starts_with("HTTP/1.1 400"), "{response}");
    assert_eq!(
        fixture
            .send_raw("PUT /lake/a HTTP/1.1\r\nContent-Length: 9\r\n\r\nshort")
            .await,
        ""
    );
    assert_eq!(fixture.get_text("lake/a").await.unwrap(), "abcde");
}

#[tokio::test]
async fn read_faults_damage_only_selected_requests() {
    let fixture = Fixture::start();
    for path in ["lake/data/a", "lake/index/a"] {
        fixture.put_text(path, "\0\0\0\0").await.unwrap();
    }
    let inject_once = |fault| {
        fixture
            .emulator
            .add_fault(FaultRule::new("lake/data/", fault).with_max_count(1))
    };

    inject_once(Fault::Error { status: 503 });
    assert!(fixture.get_text("lake/index/a").await.is_ok());
    assert_eq!(
        fixture
            .get_text("lake/data/a")
            .await
            .unwrap_err()
            .status()
            .unwrap(),
        503
    );
    inject_once(Fault::Truncate);
    assert!(fixture.get_text("lake/data/a").await.is_err());
    inject_once(Fault::ShortBody);
    assert_eq!(fixture.get_text("lake/data/a").await.unwrap(), "\0\0");
    inject_once(Fault::FlipBit);
    let flipped = fixture
        .store
        .get_range(&"data/a".into(), 0..4)
        .await
        .unwrap();
    assert_eq!(flipped.iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
    assert_eq!(fixture.get_text("lake/data/a").await.unwrap(), "\0\0\0\0");
    assert_eq!(fixture.emulator.get_counters().total.faults, 4);
}

#[tokio::test]
async fn write_faults_differ_in_whether_the_write_is_applied() {
    let fixture = Fixture::start();
    for (fault, expected) in [
        (Fault::Error { status: 500 }, "old"),
        (Fault::Disconnect, "old"),
        (Fault::LoseReply, "new"),
        (Fault::ReplaceReply { status: 500 }, "new"),
    ] {
        fixture.put_text("lake/head", "old").await.unwrap();
        fixture.emulator.add_fault(
            FaultRule::new("", fault)
                .with_suffix("/head")
                .with_method("PUT"),
        );
        assert_ne!(
            fixture.put_text("lake/head", "new").await.ok(),
            Some(200),
            "{fault:?}"
        );
        assert_eq!(
            fixture.get_text("lake/head").await.unwrap(),
            expected,
            "{fault:?}"
        );
        fixture.emulator.clear_faults();
    }
}

#[tokio::test]
async fn held_replies_are_logged_and_sent_after_release() {
    let fixture = Fixture::start();
    let Fixture {
        emulator, store, ..
    } = &fixture;
    fixture.put_text("lake/a", "0123456789").await.unwrap();
    emulator.reset_counters();
    emulator.start_request_log();
    emulator.hold_replies("lake/");
    let path = Path::from("a");
    let reads = join_all((0..3).map(|_| store.get_range(&path, 2..5)));
    let release = async {
        while emulator.count_held_replies() < 3 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        assert!(
            emulator
                .list_requests()
                .iter()
                .all(|record| record.reply_us.is_none())
        );
        emulator.release_replies();
    };
    let (bodies, released) = tokio::join!(
        reads,
        tokio::time::timeout(Duration::from_secs(60), release)
    );
    released.unwrap();
    assert!(bodies.into_iter().all(|body| body.unwrap() == "234"));

    let records = emulator.list_requests();
    let last_arrival_us = records.iter().map(|record| record.arrival_us).max();
    assert_eq!(records.len(), 3);
    for record in records {
        assert_eq!(
            (record.path.as_str(), record.range, record.status),
            ("lake/a", Some(2..5), Some(206))
        );
        assert!(record.reply_us >= last_arrival_us);
    }
    let counters: Counters =
        serde_json::from_str(&fixture.get_text("_control/counters").await.unwrap()).unwrap();
    assert_eq!(
        (
            counters.total.gets,
            counters.total.puts,
            counters.buckets["lake"].get_bytes
        ),
        (3, 0, 9)
    );
}

#[tokio::test]
async fn profile_schedules_replies_and_throttles_reads() {
    let fixture = Fixture::start();
    fixture.emulator.set_profile(LatencyProfile {
        latency: Distribution::Uniform {
            min_ms: 20.0,
            max_ms: 20.0,
        },
        max_gets_per_second_per_prefix: 1.try_into().ok(),
        ..LatencyProfile::default()
    });
    fixture.emulator.start_request_log();
    fixture.put_text("lake/a", "a").await.unwrap();
    let record = fixture.emulator.list_requests().remove(0);
    assert_eq!(record.reply_us, Some(record.arrival_us + 20_000));

    let results = join_all((0..100).map(|_| fixture.get_text("lake/a"))).await;
    let refused_count = results.iter().filter(|result| result.is_err()).count() as u64;
    assert!((1..100).contains(&refused_count));
    assert_eq!(
        fixture.emulator.get_counters().total.throttled,
        refused_count
    );
}

#[tokio::test]
async fn https_connections_close_after_100_requests_and_http_ones_do_not() {
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let files = TlsFiles {
        certificate_path: directory.path().join("tls.crt"),
        private_key_path: directory.path().join("tls.key"),
    };
    let config = EmulatorConfig {
        tls: Some(files.clone()),
        ..EmulatorConfig::new(directory.path().join("s3")).with_bucket("lake")
    };
    let error = Emulator::start(config.clone()).err().unwrap();
    assert!(error.to_string().contains("tls.crt"), "{error}");
    std::fs::write(files.certificate_path, identity.cert.pem()).unwrap();
    std::fs::write(files.private_key_path, identity.signing_key.serialize_pem()).unwrap();
    let emulator = Emulator::start(config).unwrap();
    let root = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
    let client = Client::builder()
        .no_proxy()
        .tls_certs_only([root])
        .build()
        .unwrap();

    for (scheme, expected_closings) in [("https", vec![100, 200]), ("http", Vec::new())] {
        let url = format!("{scheme}://{}/lake/key", emulator.address());
        let body = vec![7; 300_000];
        client.put(&url).body(body.clone()).send().await.unwrap();
        let mut closings = Vec::new();
        for request_number in 2..=210 {
            let response = client.get(&url).send().await.unwrap();
            closings.extend(response.headers().get("connection").map(|_| request_number));
            assert_eq!(response.bytes().await.unwrap(), body);
        }
        assert_eq!(closings, expected_closings, "{scheme}");
    }
}

#[tokio::test]
async fn a_rule_slows_only_the_requests_of_its_access_key() {
    let fixture = Fixture::start();
    fixture.emulator.set_profile(LatencyProfile {
        latency: Distribution::Uniform {
            min_ms: 5.0,
            max_ms: 5.0,
        },
        ..LatencyProfile::default()
    });
    for (access_key_id, factor) in [("other", 9), ("test", 4)] {
        fixture.emulator.add_fault(FaultRule {
            access_key_id: Some(access_key_id.into()),
            ..FaultRule::new("", Fault::Slow { factor })
        });
    }
    fixture.emulator.start_request_log();
    fixture
        .store
        .put(&"a".into(), "signed".into())
        .await
        .unwrap();
    fixture.get_text("lake/a").await.unwrap();
    let records = fixture.emulator.list_requests();
    let latencies_us = records
        .iter()
        .map(|record| record.reply_us.unwrap() - record.arrival_us);
    assert_eq!(Vec::from_iter(latencies_us), [20_000, 5_000]);
}
