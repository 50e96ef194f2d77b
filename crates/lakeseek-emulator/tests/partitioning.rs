//! Several emulators form one strongly consistent store.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_emulator::{
    Emulator, EmulatorConfig, Fault, FaultRule, Partitioning, VirtualObject, VirtualObjectSource,
};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion, WriteMultipart};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

const PEER_COUNT: usize = 3;

/// Each byte is the low byte of its offset.
#[derive(Debug)]
struct CountingObjects;

impl VirtualObjectSource for CountingObjects {
    fn contains_path(&self, path: &str) -> bool {
        path.ends_with(".virtual")
    }

    fn needs_preparation(&self, _path: &str) -> bool {
        false
    }

    fn open_object(&self, _path: &str) -> io::Result<Arc<dyn VirtualObject>> {
        Ok(Arc::new(Self))
    }
}

impl VirtualObject for CountingObjects {
    fn get_size(&self) -> u64 {
        1 << 50
    }

    fn get_modified_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH
    }

    fn read_bytes(&self, offset: u64, output: &mut [u8]) {
        for (byte, offset) in output.iter_mut().zip(offset..) {
            *byte = offset as u8;
        }
    }
}

struct Peers {
    emulators: Vec<Emulator>,
    /// One client of each emulator.
    stores: Vec<AmazonS3>,
    directory: TempDir,
}

/// Returns a socket that keeps its port from other tests, and on which an emulator can listen.
fn reserve_port() -> (Socket, SocketAddr) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket
        .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
        .unwrap();
    socket.set_reuse_address(true).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    (socket, address)
}

fn start_peers() -> Peers {
    start_peers_with(Partitioning::default())
}

fn start_peers_with(options: Partitioning) -> Peers {
    let directory = tempfile::tempdir().unwrap();
    let reservations = [(); PEER_COUNT].map(|()| reserve_port());
    let peer_urls = Vec::from_iter(
        reservations
            .iter()
            .map(|(_, address)| format!("http://{address}")),
    );
    let start_peer = |peer_index: usize| {
        let config = EmulatorConfig {
            listen: reservations[peer_index].1,
            partitioning: Some(Partitioning {
                prefix: "lake/index/".into(),
                peer_urls: peer_urls.clone(),
                peer_index,
                ..options.clone()
            }),
            virtual_objects: Some(Arc::new(CountingObjects)),
            ..EmulatorConfig::new(directory.path().join(peer_index.to_string())).with_bucket("lake")
        };
        Emulator::start(config).unwrap()
    };
    let connect_store = |url: &String| {
        AmazonS3Builder::new()
            .with_endpoint(url)
            .with_allow_http(true)
            .with_bucket_name("lake")
            .with_access_key_id("test")
            .with_secret_access_key("test")
            .build()
            .unwrap()
    };
    Peers {
        emulators: (0..PEER_COUNT).map(start_peer).collect(),
        stores: peer_urls.iter().map(connect_store).collect(),
        directory,
    }
}

async fn list_paths(store: &AmazonS3) -> Vec<Path> {
    let paths = store.list(None).map_ok(|object| object.location);
    paths.try_collect().await.unwrap()
}

#[tokio::test]
async fn conditional_writes_through_different_peers_lose_no_increment() {
    const INCREMENT_COUNT: usize = 20;
    let peers = start_peers();
    for name in ["index/a", "index/b", "index/c", "index/d", "table/e"] {
        let path = &Path::from(name);
        let create = async |store: &AmazonS3| {
            store
                .put_opts(path, "0".into(), PutMode::Create.into())
                .await
        };
        let creations = join_all(peers.stores.iter().map(create)).await;
        assert_eq!(creations.iter().flatten().count(), 1);

        let increment = async |store: &AmazonS3| loop {
            let object = store.get(path).await.unwrap();
            let version = UpdateVersion {
                e_tag: object.meta.e_tag.clone(),
                version: None,
            };
            let value: usize = str::from_utf8(&object.bytes().await.unwrap())
                .unwrap()
                .parse()
                .unwrap();
            let body = (value + 1).to_string();
            match store
                .put_opts(path, body.into(), PutMode::Update(version).into())
                .await
            {
                Err(Error::Precondition { .. }) => {}
                result => break drop(result.unwrap()),
            }
        };
        join_all(
            peers
                .stores
                .iter()
                .cycle()
                .take(INCREMENT_COUNT)
                .map(increment),
        )
        .await;
        for store in &peers.stores {
            let bytes = store.get(path).await.unwrap().bytes().await.unwrap();
            assert_eq!(bytes, INCREMENT_COUNT.to_string());
        }
    }
}

#[tokio::test]
async fn listings_and_batch_deletions_cover_every_peer() {
    let peers = start_peers();
    let mut paths = Vec::from_iter(
        (0..1_100).map(|number| Path::from(format!("index/{}/{number}", number % 7))),
    );
    paths.push("table/file".into());
    paths.sort();
    let writes = paths.iter().zip(peers.stores.iter().cycle());
    stream::iter(writes)
        .for_each_concurrent(16, async |(path, store)| {
            drop(store.put(path, "x".into()).await.unwrap())
        })
        .await;
    for peer_index in 0..PEER_COUNT {
        let directory = peers.directory.path().join(format!("{peer_index}/lake"));
        assert!((25..80).contains(&directory.join("index/0").read_dir().unwrap().count()));
        assert_eq!(directory.join("table/file").exists(), peer_index == 0);
    }
    for store in &peers.stores {
        assert_eq!(list_paths(store).await, paths);
        let listing = store
            .list_with_delimiter(Some(&"index".into()))
            .await
            .unwrap();
        assert_eq!(
            (listing.common_prefixes.len(), listing.objects.len()),
            (7, 0)
        );
    }

    let deleted = paths.split_off(500);
    let deletions = peers.stores[1].delete_stream(stream::iter(deleted.clone()).map(Ok).boxed());
    assert_eq!(deletions.try_collect::<Vec<_>>().await.unwrap(), deleted);
    assert_eq!(list_paths(&peers.stores[2]).await, paths);
    // A forwarded request counts only where the client sent it.
    let put_counts = peers
        .emulators
        .iter()
        .map(|emulator| emulator.get_counters().total.puts);
    assert_eq!(put_counts.sum::<u64>(), 1_101);
}

#[tokio::test]
async fn multipart_uploads_and_new_buckets_work_through_any_peer() {
    let peers = start_peers();
    for (number, store) in peers.stores.iter().enumerate() {
        let mut upload =
            WriteMultipart::new(store.put_multipart(&"index/large".into()).await.unwrap());
        upload.write(&vec![number as u8; 6 << 20]);
        upload.finish().await.unwrap();
        let range = peers.stores[0]
            .get_range(&"index/large".into(), 5 << 20..6 << 20)
            .await;
        assert_eq!(range.unwrap(), vec![number as u8; 1 << 20]);
    }
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let format_url = |index: usize, path| format!("{}/{path}", peers.emulators[index].endpoint());
    for (index, path) in [(1, "new"), (2, "new/key")] {
        assert_eq!(
            client
                .put(format_url(index, path))
                .send()
                .await
                .unwrap()
                .status(),
            200
        );
    }
    assert_eq!(
        client
            .delete(format_url(0, "new"))
            .send()
            .await
            .unwrap()
            .status(),
        501
    );
}

#[tokio::test]
async fn every_peer_computes_a_virtual_object_until_one_deletes_it() {
    let peers = start_peers();
    let path = Path::from("table/file.virtual");
    for store in &peers.stores {
        assert_eq!(store.head(&path).await.unwrap().size, 1 << 50);
        let bytes = store
            .get_range(&path, (1 << 40) + 7..(1 << 40) + 10)
            .await
            .unwrap();
        assert_eq!(bytes[..], [7, 8, 9]);
    }
    peers.stores[1].delete(&path).await.unwrap();
    for store in &peers.stores {
        assert!(matches!(
            store.head(&path).await,
            Err(Error::NotFound { .. })
        ));
    }
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let delete_and_check = async |number| {
        let path = Path::from(format!("table/{number}.virtual"));
        let url = format!("{}/lake/{path}", peers.emulators[1].endpoint());
        assert_eq!(client.delete(url).send().await.unwrap().status(), 204);
        for store in &peers.stores {
            let result = store.head(&path).await;
            assert!(matches!(result, Err(Error::NotFound { .. })));
        }
    };
    join_all((0..32).map(delete_and_check)).await;
}

#[tokio::test]
async fn a_large_read_is_redirected_to_the_owner_and_counted_once() {
    let peers = start_peers_with(Partitioning {
        depth: Some(1),
        redirects_large_reads: true,
        ..Partitioning::default()
    });
    let (path, content) = (Path::from("index/0/large"), vec![7; 2 << 20]);
    let first_store = &peers.stores[0];
    first_store.put(&path, content.into()).await.unwrap();
    let count_reads = || {
        let totals = peers.emulators.iter().map(|it| it.get_counters().total);
        let (get_counts, byte_counts): (Vec<_>, Vec<_>) =
            totals.map(|it| (it.gets, it.get_bytes)).unzip();
        (get_counts, byte_counts[0], byte_counts[1] + byte_counts[2])
    };
    let bytes = first_store.get_range(&path, 1..1 + (1 << 20)).await;
    assert_eq!(bytes.unwrap(), vec![7; 1 << 20]);
    assert_eq!(count_reads(), (vec![1, 0, 0], 0, 1 << 20));
    first_store.get_range(&path, 0..10).await.unwrap();
    assert_eq!(count_reads(), (vec![2, 0, 0], 10, 1 << 20));

    // Only the emulator that the client contacts has the fault, so it must see the body.
    peers.emulators[0].add_fault(FaultRule::new("lake/", Fault::FlipBit));
    let bytes = first_store.get_range(&path, 0..1 << 20).await.unwrap();
    assert_eq!(bytes.iter().filter(|byte| **byte != 7).count(), 1);
}

#[tokio::test]
async fn the_clients_of_all_peers_share_a_pooled_limit() {
    let peers = start_peers_with(Partitioning {
        depth: Some(2),
        ..Partitioning::default()
    });
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let limits = r#"[{"prefix": "lake/index/", "gets_per_second": 1, "is_pooled": true},
        {"prefix": "lake/index/", "gets_per_second": 1000000}]"#;
    for emulator in &peers.emulators {
        let url = format!("{}/_control/limits", emulator.endpoint());
        client.put(url).body(limits).send().await.unwrap();
    }
    let count_refusals = async |name| {
        let reads = peers.emulators.iter().cycle().take(30).map(|emulator| {
            client
                .get(format!("{}/lake/index/{name}", emulator.endpoint()))
                .send()
        });
        let responses = join_all(reads).await.into_iter();
        responses
            .filter(|it| it.as_ref().unwrap().status() == 503)
            .count() as u64
    };
    let start = Instant::now();
    let refusal_count = count_refusals("head").await;
    assert!(30 - refusal_count <= 1 + start.elapsed().as_secs());
    assert_eq!(count_refusals("shards/0/manifest").await, 0);
    let totals = peers.emulators.iter().map(|it| it.get_counters().total);
    assert_eq!(totals.map(|it| it.throttled).sum::<u64>(), refusal_count);
}

#[tokio::test]
async fn a_directory_at_the_partition_depth_is_listed_without_the_other_peers() {
    let mut peers = start_peers_with(Partitioning {
        depth: Some(1),
        ..Partitioning::default()
    });
    let paths = ["index/0/a", "index/0/b/c", "index/1/a", "table/a"].map(Path::from);
    for path in &paths {
        peers.stores[0].put(path, "x".into()).await.unwrap();
    }
    assert_eq!(list_paths(&peers.stores[0]).await, paths);
    let has_directory = |index| peers.directory.path().join(format!("{index}/lake/index/1"));
    let other_owner = (1..PEER_COUNT).find(|index| has_directory(*index).exists());
    drop(peers.emulators.remove(other_owner.unwrap()));
    for (directory, expected) in [("index/0", &paths[..2]), ("table", &paths[3..])] {
        let listing = peers.stores[0].list(Some(&directory.into()));
        let listed: Vec<_> = listing
            .map_ok(|it| it.location)
            .try_collect()
            .await
            .unwrap();
        assert_eq!(listed, expected);
    }
}

#[test]
fn a_peer_index_outside_the_list_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let config = EmulatorConfig {
        partitioning: Some(Partitioning::default()),
        ..EmulatorConfig::new(directory.path())
    };
    let error = Emulator::start(config).err().unwrap();
    assert_eq!(error.to_string(), "peer_index is 0, but there are 0 peers");
}
