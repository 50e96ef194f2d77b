//! Keeps this node's record in the index store, and reports the copies of a key that it holds.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::rpc::methods::{COUNT_COLUMN_COPIES_METHOD, COUNT_COPIES_METHOD};
use lakeseek_index::included::{ColumnSearch, KeyCounts};
use lakeseek_metadata::{CountRequest, NodeCopies, NodeRecord, forget_node};
use lakeseek_query::ResidentIndex;
use lakeseek_runtime::{RetryPolicy, exit_on_panic};
use lakeseek_types::NodeId;
use tokio::time::{sleep, timeout};

use crate::context::NodeContext;
use crate::http::{Api, SharedApi};
use crate::known_nodes::track_known_nodes;

/// Restores the record after the index store was lost, or a running node was forgotten.
const REGISTRATION_INTERVAL: Duration = Duration::from_mins(10);
const TERM_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Records this node in the index store, and answers `CountRequest`s. `replaced_node_ids` are
/// the nodes whose data directories this one has deleted.
pub(crate) fn register_node(api: &SharedApi, replaced_node_ids: Vec<NodeId>) {
    let context = api.load().context.clone();
    track_known_nodes(&context);
    context.background.spawn(exit_on_panic(maintain_record(
        context.clone(),
        replaced_node_ids,
    )));
    let (rpc, key_api, column_api) = (context.cluster.rpc(), api.clone(), api.clone());
    rpc.register_typed(COUNT_COPIES_METHOD, move |request| {
        count_with_retries(key_api.load_full(), Arc::new(request))
    });
    rpc.register_typed(COUNT_COLUMN_COPIES_METHOD, move |request| {
        count_column_copies(column_api.load_full(), request)
    });
}

async fn maintain_record(context: Arc<NodeContext>, replaced_node_ids: Vec<NodeId>) {
    for node_id in replaced_node_ids {
        let index_store = &context.config.index_store;
        if let Err(error) = forget_node(&context.storage, index_store, node_id).await {
            tracing::warn!(node_id, %error, "cannot remove the node record; see verify --forget-node");
        }
    }
    let node = context.cluster.node();
    let record = NodeRecord {
        id: node.id,
        url: node.url.clone(),
        host: gethostname::gethostname().to_string_lossy().into_owned(),
        data_directory: context.data_directory.display().to_string(),
        rpc_address: node.rpc_address.clone(),
        release: Some(env!("CARGO_PKG_VERSION").into()),
    };
    let write_record = || record.write(&context.storage, &context.config.index_store);
    let get_epoch = || context.cluster.get_leader().map(|leader| leader.epoch);
    loop {
        let epoch = get_epoch();
        let _ = RetryPolicy::URGENT
            .run(write_record, |error| {
                tracing::debug!(%error, "cannot write the node record; retrying");
                true
            })
            .await;
        // A loss or restore of the index store also starts a new term.
        let wait_for_new_term = async {
            while get_epoch().is_none_or(|current| Some(current) == epoch) {
                sleep(TERM_POLL_INTERVAL).await;
            }
        };
        let _ = timeout(REGISTRATION_INTERVAL, wait_for_new_term).await;
    }
}

/// The cached rows of an index by another key of the same table, or of one that joins `index_name`,
/// can hold any key of that.
fn remove_unsearchable_results(api: &Api, index_name: &str) {
    let own = api.indexes[index_name].service.versions.get_last_active();
    for (name, index) in api.indexes.iter() {
        let other = index.service.versions.get_last_active();
        let joins = index.service.joins.load();
        if joins.iter().any(|join| join.config.index == index_name)
            || own.as_ref().zip(other).is_none_or(|(own, other)| {
                own.table_uuid == other.table_uuid && own.definition.key != other.definition.key
            })
        {
            api.results.remove_results(name);
        }
    }
}

fn find_resident(api: &Api, index_name: &str) -> Option<Arc<ResidentIndex>> {
    api.indexes.values().find_map(|index| {
        let joins = index.service.joins.load();
        let join = joins.iter().find(|join| join.config.index == index_name)?;
        Some(join.resident.clone())
    })
}

fn may_hold_copies<Target>(api: &Api, request: &CountRequest<Target>) -> Result<bool, String> {
    if request.node_id != api.context.cluster.node().id {
        return Err("another node has this address now".into());
    }
    // A node deletes the segments of unconfigured indexes when it starts or reloads.
    Ok(api.indexes.contains_key(&request.index_name))
}

async fn count_column_copies(
    api: Arc<Api>,
    request: CountRequest<ColumnSearch>,
) -> Result<KeyCounts, String> {
    if !may_hold_copies(&api, &request)? {
        return Ok(KeyCounts::new());
    }
    // Cached rows can hold any column, and are not searched.
    api.results.remove_results(&request.index_name);
    let prober = api.indexes[&request.index_name].service.prober.clone();
    let count_copies = move || prober.count_column_copies(&request.target);
    let joined = api.context.background.spawn_blocking(count_copies).await;
    let result = joined.map_err(|error| error.to_string())?;
    result.map_err(|error| error.to_string())
}

/// A segment cannot be searched while a merge or download is writing it.
async fn count_with_retries(
    api: Arc<Api>,
    request: Arc<CountRequest>,
) -> Result<NodeCopies, String> {
    if !may_hold_copies(&api, &request)? {
        return Ok(NodeCopies::default());
    }
    let count_copies = || async {
        let (shared_api, request) = (api.clone(), request.clone());
        let task = api.context.background.spawn_blocking(move || {
            let (name, key) = (&request.index_name, &request.target);
            remove_unsearchable_results(&shared_api, name);
            anyhow::Ok(NodeCopies {
                record_count: shared_api.indexes[name]
                    .service
                    .prober
                    .count_local_copies(key)?,
                cached_result_count: shared_api.results.count_results(name, key)
                    + find_resident(&shared_api, name).map_or(0, |it| it.count_key_rows(key)),
            })
        });
        task.await?
    };
    let result = RetryPolicy::CONFLICT.run(count_copies, |_| true).await;
    result.map_err(|error| error.to_string())
}
