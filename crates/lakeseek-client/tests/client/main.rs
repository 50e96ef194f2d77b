//! Tests of the client against scripted nodes.

mod mock_node;

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use lakeseek_client::wire::{IndexRouting, RowsResponse, Topology};
use lakeseek_client::{Client, ClientConfig, ClientError, KeyText, LookupRequest, Result};
use lakeseek_types::{KeyType, NodeInfo, Roles};
use mock_node::{MockNode, NODE_ID, build_page, build_refusal};

/// Returns settings under which a slow test machine causes no hedge or timeout.
fn build_config(node: &MockNode) -> ClientConfig {
    ClientConfig {
        timeout: Duration::from_secs(60),
        min_hedge_delay: Duration::from_secs(60),
        ..ClientConfig::new([&node.url])
    }
}

async fn look_up_key(client: &Client, key: u32) -> Result<RowsResponse> {
    let request = LookupRequest {
        key: Some(KeyText(key.to_string().into())),
        ..LookupRequest::default()
    };
    client.get_json_rows("history", &request).await
}

/// Starts a seed node and the only replica of the only shard.
async fn start_cluster(min_hedge_delay: Duration) -> (Client, [MockNode; 2]) {
    let nodes = [MockNode::start(None).await, MockNode::start(None).await];
    let infos = [0, NODE_ID]
        .into_iter()
        .zip(&nodes)
        .map(|(id, node)| NodeInfo {
            id,
            url: node.url.clone(),
            roles: Roles::ALL,
            rpc_address: "".into(),
            zone: "".into(),
        });
    let routing = IndexRouting {
        replicas: vec![vec![1]],
        key_type: KeyType::Long,
        key_types: Vec::new(),
        shard_bits: 0,
    };
    let topology = Topology {
        nodes: infos.collect(),
        indexes: [("history".into(), routing)].into(),
    };
    *nodes[0].state.topology.lock() = serde_json::to_value(topology).unwrap();
    let client = Client::new(ClientConfig {
        min_hedge_delay,
        ..build_config(&nodes[0])
    })
    .unwrap();
    client.refresh_topology().await.unwrap();
    (client, nodes)
}

#[tokio::test]
async fn routes_to_the_replica_and_fails_over_when_it_is_killed_mid_request() {
    let (client, [seed, replica]) = start_cluster(Duration::from_secs(60)).await;
    let _pause = replica.state.pause_lock.write().await;
    let kill_replica = async {
        while replica.count_lookups() + seed.count_lookups() < 50 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        replica.task.abort();
    };
    let (result, ()) = tokio::join!(
        try_join_all((0..50).map(|key| look_up_key(&client, key))),
        kill_replica
    );
    result.unwrap();
    assert_eq!((replica.count_lookups(), seed.count_lookups()), (50, 50));
}

#[tokio::test]
async fn sends_no_lookup_to_an_advertised_address_that_has_another_node() {
    let (client, [seed, replica]) = start_cluster(Duration::from_secs(60)).await;
    seed.state.topology.lock()["nodes"][1]["id"] = (NODE_ID + 1).into();
    // The client may ask either node for the topology.
    *replica.state.topology.lock() = seed.state.topology.lock().clone();
    client.refresh_topology().await.unwrap();
    *seed.state.replies.lock() = vec![build_refusal(503, "storage_unavailable")];
    look_up_key(&client, 1).await.unwrap();
    assert_eq!((replica.count_lookups(), seed.count_lookups()), (0, 2));
}

#[tokio::test]
async fn avoids_a_paused_node_until_it_resumes() {
    let (client, [_seed, replica]) = start_cluster(Duration::from_millis(100)).await;
    let pause = replica.state.pause_lock.write().await;
    for _ in 0..2 {
        try_join_all((0..100).map(|key| look_up_key(&client, key)))
            .await
            .unwrap();
    }
    assert!(replica.count_lookups() <= 100);

    drop(pause);
    let look_up_until_used = async {
        while replica.count_lookups() <= 100 {
            look_up_key(&client, 1).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(60), look_up_until_used)
        .await
        .unwrap();
}

#[tokio::test]
async fn pages_large_answers_and_restarts_when_the_history_changes() {
    let node = MockNode::start(None).await;
    *node.state.replies.lock() = vec![
        build_refusal(422, "response_too_large"),
        build_page(1, Some("old")),
        build_refusal(409, "history_changed"),
        build_page(2, Some("new")),
        build_refusal(503, "storage_unavailable"),
        build_page(3, None),
    ];
    let response = look_up_key(&Client::new(build_config(&node)).unwrap(), 1)
        .await
        .unwrap();
    let values: Vec<_> = response
        .rows
        .iter()
        .map(|row| row["value"].clone())
        .collect();
    assert_eq!(values, [2, 3]);
    assert_eq!((response.row_count, response.snapshot.version), (2, 3));
    let lookups = node.state.lookups.lock();
    let cursors: Vec<_> = lookups
        .iter()
        .map(|(lookup, _)| lookup.cursor.as_deref())
        .collect();
    assert_eq!(
        cursors,
        [None, None, Some("old"), None, Some("new"), Some("new")]
    );
}

#[tokio::test]
async fn does_not_amplify_overload_or_repeat_bad_requests() {
    for (status, code, max_request_count) in [(503, "overloaded", 220), (400, "bad_request", 200)] {
        let node = MockNode::start(None).await;
        *node.state.replies.lock() = (0..2000).map(|_| build_refusal(status, code)).collect();
        let client = Client::new(build_config(&node)).unwrap();
        for key in 0..200 {
            assert_eq!(
                look_up_key(&client, key).await.unwrap_err().code(),
                Some(code)
            );
        }
        assert!(node.count_lookups() <= max_request_count);
    }
}

#[tokio::test]
async fn sends_the_token_only_to_a_trusted_server() {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let rcgen::CertifiedKey { cert, signing_key } =
        rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (chain, key) = (
        vec![cert.der().clone()],
        signing_key.serialize_der().try_into().unwrap(),
    );
    let server_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, key);
    let node = MockNode::start(Some(Arc::new(server_config.unwrap()).into())).await;
    let mut config = ClientConfig {
        bearer_token: Some("token".into()),
        ..build_config(&node)
    };
    let result = look_up_key(&Client::new(config.clone()).unwrap(), 1).await;
    assert!(
        matches!(result, Err(ClientError::Unreachable { .. })),
        "{result:?}"
    );
    assert_eq!(node.count_lookups(), 0);

    config.ca_certificates_pem = Some(cert.pem().into());
    look_up_key(&Client::new(config).unwrap(), 1).await.unwrap();
    assert_eq!(
        node.state.lookups.lock()[0].1.as_ref().unwrap(),
        "Bearer token"
    );
}
