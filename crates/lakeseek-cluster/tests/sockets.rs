//! Nodes on real loopback sockets, with TLS.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lakeseek_cluster::rpc::{FIRST_BULK_METHOD, RpcError};
use lakeseek_cluster::{BootTime, Cluster, ClusterError, find_running_nodes};
use lakeseek_storage::{Storage, StorageConfig};
use lakeseek_types::{NodeInfo, Roles};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(60);
const STORE_URL: &str = "s3://bucket/index";
const ECHO_METHOD: u8 = 16;

fn bind_listener() -> std::net::TcpListener {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    listener
}

async fn start_node_on(
    listener: std::net::TcpListener,
    storage: &Storage,
    store_url: &str,
) -> Cluster {
    let node = NodeInfo {
        id: lakeseek_runtime::random(),
        url: String::new(),
        rpc_address: listener.local_addr().unwrap().to_string(),
        zone: String::new(),
        roles: Roles::ALL,
    };
    let listener = TcpListener::from_std(listener).unwrap();
    let cluster = Cluster::start(node, listener, storage.clone(), store_url, None)
        .await
        .unwrap();
    cluster
        .rpc()
        .register(ECHO_METHOD, async |request| Ok(request));
    cluster
}

async fn start_node(storage: &Storage) -> Cluster {
    start_node_on(bind_listener(), storage, STORE_URL).await
}

async fn copy_store(storage: &Storage, copy: &Storage) {
    for object in storage.list(STORE_URL).await.unwrap() {
        let bytes = storage.get(&object.url).await.unwrap();
        copy.put(&object.url, bytes).await.unwrap();
    }
}

async fn start_pair() -> (Cluster, Cluster) {
    let storage = Storage::in_memory();
    tokio::join!(start_node(&storage), start_node(&storage))
}

async fn call_node(
    client: &Cluster,
    server: &Cluster,
    method: u8,
    request: impl Into<Bytes>,
) -> Result<Bytes, RpcError> {
    client
        .rpc()
        .call(&server.node().rpc_address, method, request.into(), TIMEOUT)
        .await
}

async fn wait_until_reachable(client: &Cluster, server: &Cluster) {
    let retry_calls = async {
        while call_node(client, server, ECHO_METHOD, "").await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, retry_calls)
        .await
        .expect("the server should become reachable");
}

#[tokio::test]
async fn concurrent_calls_get_their_own_replies_in_any_order() {
    let (client, server) = start_pair().await;
    server
        .rpc()
        .register(FIRST_BULK_METHOD, async |request: Bytes| {
            sleep(Duration::from_millis(request.len() as u64 % 17)).await;
            Ok(request)
        });
    join_all((0..1000).chain([20 << 20]).map(async |length| {
        let request = vec![length as u8; length];
        assert!(
            call_node(&client, &server, FIRST_BULK_METHOD, request.clone())
                .await
                .unwrap()
                == request
        );
    }))
    .await;
}

#[tokio::test]
async fn failures_are_classified_and_leave_the_connection_usable() {
    let (client, server) = start_pair().await;
    server.rpc().register(17, async |_| Err("declined".into()));
    server.rpc().register(18, |_| std::future::pending());
    let no_handler_message = format!(
        "method 19 has no handler on this node, which is starting, lacks the role, or runs another \
         release ({})",
        env!("CARGO_PKG_VERSION")
    );
    for (method, expected) in [(17, "declined"), (19, &no_handler_message)] {
        let error = call_node(&client, &server, method, "").await.unwrap_err();
        assert!(matches!(error, RpcError::Rejected { message, .. } if message == expected));
    }
    let call = client.rpc().call(
        &server.node().rpc_address,
        18,
        Bytes::new(),
        Duration::from_millis(10),
    );
    assert!(matches!(call.await, Err(RpcError::Timeout { .. })));
    assert_eq!(
        call_node(&client, &server, ECHO_METHOD, "a").await.unwrap(),
        "a"
    );

    let (result, ()) = tokio::join!(call_node(&client, &server, 18, ""), async { server.stop() });
    assert!(
        matches!(result, Err(RpcError::Unreachable { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn slow_handler_outlasts_the_ping_timeout() {
    let (client, server) = start_pair().await;
    server.rpc().register(FIRST_BULK_METHOD, async |request| {
        sleep(Duration::from_secs(8)).await;
        Ok(request)
    });
    assert_eq!(
        call_node(&client, &server, FIRST_BULK_METHOD, "a")
            .await
            .unwrap(),
        "a"
    );
}

#[tokio::test]
async fn node_of_another_cluster_and_plaintext_client_are_rejected() {
    let (server, untrusted_node) = (
        start_node(&Storage::in_memory()).await,
        start_node(&Storage::in_memory()).await,
    );
    assert!(matches!(
        call_node(&untrusted_node, &server, ECHO_METHOD, "a").await,
        Err(RpcError::Unreachable { .. })
    ));

    let mut socket = TcpStream::connect(&server.node().rpc_address)
        .await
        .unwrap();
    let frame = [&[4, 0, 0, 0][..], &[0; 9], &[ECHO_METHOD], b"echo"].concat();
    socket.write_all(&frame).await.unwrap();
    let mut response = Vec::new();
    let _ = socket.read_to_end(&mut response).await;
    assert!(!response.ends_with(b"echo"));
}

#[tokio::test]
async fn node_on_a_copy_at_the_same_location_gets_another_key() {
    let (storage, copy) = (Storage::in_memory(), Storage::in_memory());
    let server = start_node(&storage).await;
    let members_url = format!("{STORE_URL}/cluster/members");
    while storage.get(&members_url).await.is_err() {
        sleep(Duration::from_millis(20)).await;
    }
    let nodes = find_running_nodes(&storage, STORE_URL).await.unwrap();
    assert_eq!(nodes, [server.node().clone()]);

    // The second copy overwrites the store of a running node.
    let mut client = None;
    for _ in 0..2 {
        copy_store(&storage, &copy).await;
        if client.is_none() {
            client = Some(start_node(&copy).await);
        }
        for method in [ECHO_METHOD, FIRST_BULK_METHOD] {
            let result = call_node(client.as_ref().unwrap(), &server, method, "a").await;
            assert!(matches!(result, Err(RpcError::Unreachable { .. })));
        }
    }
}

#[tokio::test]
async fn node_on_a_copy_that_starts_alone_gets_another_key() {
    let (storage, copy) = (Storage::in_memory(), Storage::in_memory());
    let original = start_node(&storage).await;
    find_running_nodes(&storage, STORE_URL).await.unwrap();
    original.stop();
    copy_store(&storage, &copy).await;
    let (client, server) = (start_node(&copy).await, start_node(&storage).await);
    let result = call_node(&client, &server, ECHO_METHOD, "a").await;
    assert!(matches!(result, Err(RpcError::Unreachable { .. })));
}

#[tokio::test]
async fn client_reconnects_to_a_node_that_restarted_after_the_key_was_lost() {
    let (storage, listener) = (Storage::in_memory(), bind_listener());
    let client = start_node(&storage).await;
    let server = start_node_on(listener.try_clone().unwrap(), &storage, STORE_URL).await;
    wait_until_reachable(&client, &server).await;
    server.stop();
    storage
        .delete(&format!("{STORE_URL}/cluster/tls-identity"))
        .await
        .unwrap();
    let server = start_node_on(listener, &storage, STORE_URL).await;
    wait_until_reachable(&client, &server).await;
    wait_until_reachable(&server, &client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn published_version_is_confirmed_on_every_node_of_a_file_store() {
    let directory = tempfile::tempdir().unwrap();
    let store_url = format!("file://{}", directory.path().display());
    let storage = Storage::new(StorageConfig::with_placeholder_keys("http://127.0.0.1:1")).unwrap();
    let nodes =
        join_all((0..3).map(|_| start_node_on(bind_listener(), &storage, &store_url))).await;
    for node in &nodes {
        timeout(
            TIMEOUT,
            node.subscribe_members()
                .wait_for(|members| members.len() == 3),
        )
        .await
        .unwrap()
        .unwrap();
        let result = node
            .open_head("history")
            .confirm_version(BootTime::now())
            .await;
        assert!(matches!(result, Err(ClusterError::NoActiveVersion { .. })));
    }
    let mut publisher = nodes[0].open_publisher("history", 1).await.unwrap();
    for _ in 0..2 {
        let (version, _) = publisher.allocate(5).await.unwrap();
        publisher.publish(version, 0).await.unwrap();
        nodes[0]
            .open_head("history")
            .record_catalog_read(version, BootTime::now());
        for node in &nodes {
            assert_eq!(
                node.open_head("history")
                    .confirm_version(BootTime::now())
                    .await
                    .unwrap(),
                version
            );
        }
    }
    nodes.iter().for_each(Cluster::stop);
}
