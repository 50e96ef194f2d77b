//! Passes a node's `VersionLog::request_poll` to the leader, so that neither a lookup of an expired
//! file nor a start hold waits for `poll_interval`.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::Cluster;
use lakeseek_cluster::rpc::methods::REQUEST_POLL_METHOD;
use lakeseek_metadata::VersionLog;
use lakeseek_runtime::RetryPolicy;
use tokio::time::sleep;

use crate::node::StartedIndexes;

/// A node combines the requests of this time into one call.
const MIN_CALL_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn register_handler(cluster: &Cluster, indexes: StartedIndexes) {
    (cluster.rpc()).register_typed(REQUEST_POLL_METHOD, move |index_name: String| {
        if let Some((_, index)) = indexes.lock().get(&index_name) {
            index.versions.poll_requested.notify_one();
        }
        std::future::ready(Ok(()))
    });
}

/// A request without a leader is dropped, because each term begins with a poll.
pub(crate) async fn forward_requests(cluster: Cluster, name: String, versions: Arc<VersionLog>) {
    let call_leader = || async {
        let Some(leader) = cluster.get_leader() else {
            return Ok(());
        };
        let address = &leader.node.rpc_address;
        (cluster.rpc())
            .call_typed(address, REQUEST_POLL_METHOD, &name, CALL_TIMEOUT)
            .await
    };
    loop {
        versions.poll_needed.notified().await;
        // A leader of release 0.4.0 lacks the method.
        if let Err(error) = RetryPolicy::TRANSIENT.run(call_leader, |_| true).await {
            tracing::debug!(index = name, %error, "cannot request a poll from the leader");
        }
        sleep(MIN_CALL_INTERVAL).await;
    }
}
