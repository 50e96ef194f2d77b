//! Bodies and headers of the HTTP API.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::json_rows::deserialize_rows;
use crate::key_text::take_text;
pub use crate::key_text::{KeyParts, KeyText};
use crate::{KeyCodec, KeyType, NodeId, NodeInfo, Version};

pub const ARROW_CONTENT_TYPE: &str = "application/vnd.apache.arrow.stream";
/// A request header: `base64` if the caller passed its keys as bytes, and `text` if as other values.
/// Several comma-separated values apply to one part each, with `any` for a part that was a string.
pub const KEY_ENCODING_HEADER: &str = "lakeseek-key-encoding";
/// A `stale_reason`: the next version is published once replicas have loaded it.
pub const REPLICAS_LOADING: &str = "replicas_loading";
/// A `stale_reason`: the table has a commit that could bring removed rows back.
pub const ROLLBACK: &str = "rollback";
/// A `stale_reason`: only a joined snapshot is stale.
pub const JOINED_INDEX: &str = "joined_index";
/// A `stale_reason` that refuses lookups: the catalog restricts reads of the table.
pub const READ_RESTRICTED: &str = "read_restricted";
/// A `stale_reason` that refuses lookups: the catalog has denied access for an hour.
pub const ACCESS_REVOKED: &str = "access_revoked";

/// Response header names. A header whose value would be null is absent.
pub mod headers {
    pub const SNAPSHOT_ID: &str = "lakeseek-snapshot-id";
    /// Milliseconds since 1970.
    pub const SNAPSHOT_TIMESTAMP_MS: &str = "lakeseek-snapshot-timestamp-ms";
    pub const SCHEMA_ID: &str = "lakeseek-schema-id";
    pub const VERSION: &str = "lakeseek-version";
    pub const STALE: &str = "lakeseek-stale";
    pub const STALE_REASON: &str = "lakeseek-stale-reason";
    pub const LAG_MS: &str = "lakeseek-lag-ms";
    /// The `joined_snapshots` of a JSON answer, as JSON.
    pub const JOINED_SNAPSHOTS: &str = "lakeseek-joined-snapshots";
    pub const ROW_COUNT: &str = "lakeseek-row-count";
    /// `hit` if the rows came from the result cache, else `miss`.
    pub const CACHE: &str = "lakeseek-cache";
    /// On every response: how busy the node's CPUs have recently been, in percent.
    pub const UTILIZATION: &str = "lakeseek-utilization";
    /// On an `overloaded` refusal whose cause is the rate of all lookups, not the size of this one.
    pub const SHEDDING: &str = "lakeseek-shedding";
    /// The value of [`SHEDDING`] if the store limits that rate, so that no other node would answer.
    pub const SHEDDING_STORE: &str = "store";
    /// From a node that should get no lookups: `starting`, `ejected`, `isolated` or `draining`.
    pub const NODE_STATE: &str = "lakeseek-node-state";
    pub const NEXT_CURSOR: &str = "lakeseek-next-cursor";
    /// On every response, so that a client can verify that an advertised address leads to that node.
    pub const NODE_ID: &str = "lakeseek-node-id";
    /// On every response: the trace id of the request's `traceparent`, or else a random id.
    pub const REQUEST_ID: &str = "lakeseek-request-id";
}

/// The direction of the order column. The default is `asc`. Null values come last in both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    #[default]
    #[serde(alias = "ASC", alias = "Asc")]
    Asc,
    #[serde(alias = "DESC", alias = "Desc")]
    Desc,
}

/// Column names: a list, or one comma-separated string.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(untagged)]
pub enum Columns {
    CommaSeparated(String),
    List(Vec<String>),
}

/// A derived implementation buffers the input, and formats an error for each variant that it tries.
impl<'de> Deserialize<'de> for Columns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let invalid = "columns, group_by, aggregates and order_by must each be a comma-separated \
                       string or a list of strings";
        let take_name = |value| match value {
            Value::String(name) => Ok(name),
            _ => Err(serde::de::Error::custom(invalid)),
        };
        match Value::deserialize(deserializer)? {
            Value::Array(values) => {
                let names = values.into_iter().map(take_name);
                names.collect::<Result<_, _>>().map(Self::List)
            }
            value => take_name(value).map(Self::CommaSeparated),
        }
    }
}

impl Columns {
    pub fn names(&self) -> Vec<&str> {
        match self {
            Self::CommaSeparated(text) => text.split(',').map(str::trim).collect(),
            Self::List(names) => names.iter().map(String::as_str).collect(),
        }
    }

    /// Like `names`, but a comma between a function's arguments does not end a term.
    pub fn list_terms(&self) -> Vec<&str> {
        match self {
            Self::CommaSeparated(text) => crate::split_terms(text),
            Self::List(_) => self.names(),
        }
    }
}

/// The parameters of `rows`, `aggregate` and `summary` (with `key`) and of `rows:batch` (with `keys`).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LookupRequest {
    /// A value of the key column as a string, spelled as in JSON rows. For several key columns, a list
    /// with one for each; a URL repeats the parameter.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Value)]
    pub key: Option<KeyText>,
    /// Keys as in `key`: each a string, or a list of strings for several key columns.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Value>>)]
    pub keys: Option<Vec<KeyText>>,
    /// The inclusive lower bound on the order column: an integer, a date or an RFC 3339 timestamp.
    #[serde(
        default,
        deserialize_with = "deserialize_bound",
        skip_serializing_if = "Option::is_none"
    )]
    pub from: Option<String>,
    /// The exclusive upper bound on the order column.
    #[serde(
        default,
        deserialize_with = "deserialize_bound",
        skip_serializing_if = "Option::is_none"
    )]
    pub to: Option<String>,
    /// The columns to return, with dots for members of structs. The default is all.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub columns: Option<Columns>,
    /// A SQL predicate that rows must satisfy, such as `device = 'phone' AND ms_played > 30000`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<String>,
    /// An IANA name such as `Europe/Stockholm`, for `date_trunc`, `extract` and times without a UTC
    /// offset. It applies to `timestamptz` columns. The default is UTC.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_zone: Option<String>,
    /// The columns, or `date_trunc` or `extract` of them, whose values form the groups of
    /// `aggregate`, each with an optional `AS name`. The default is one group.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub group_by: Option<Columns>,
    /// `count` (the default), `count(x)`, `count(distinct x)`, `sum(x)`, `avg(x)`, `min(x)`, `max(x)`,
    /// `min_by(x, y)` or `max_by(x, y)`, each with an optional `AS name`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub aggregates: Option<Columns>,
    /// Output columns of `aggregate`, each with an optional `asc` or `desc`. The default is `group_by`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub order_by: Option<Columns>,
    /// The direction of the order column. The default is `asc`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<Order>,
    /// The rows in a page, which ties can exceed. In a batch, it applies to each key. For
    /// `aggregate`, it is the number of groups.
    #[schema(minimum = 1)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u64>,
    /// The `next_cursor` of the previous page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// Waits until the index has reached this `version`.
    #[schema(value_type = Option<u64>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_version: Option<Version>,
    /// Waits until the index serves this commit or a later one: an Iceberg snapshot id, or a Delta
    /// Lake version.
    #[serde(
        default,
        deserialize_with = "deserialize_snapshot_id",
        serialize_with = "serialize_snapshot_id",
        skip_serializing_if = "Option::is_none"
    )]
    #[schema(value_type = Option<String>)]
    pub min_snapshot_id: Option<i64>,
    /// Refuses an answer with a higher `lag_ms`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_lag_ms: Option<u64>,
    /// Refuses the lookup after this long. The default is 5,000.
    #[schema(minimum = 1)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Adds `explain` to a JSON answer, and bypasses the result cache.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub explain: Option<bool>,
}

fn deserialize_bound<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<String>, D::Error> {
    let invalid = "from and to must be strings or integers";
    let take_bound = |value| take_text(value).ok_or_else(|| serde::de::Error::custom(invalid));
    Option::deserialize(deserializer)?
        .map(take_bound)
        .transpose()
}

/// Takes a string, as answers have, or an integer.
fn deserialize_snapshot_id<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<i64>, D::Error> {
    let invalid = "min_snapshot_id must be a 64-bit integer, or a string of one";
    let parse_id = |value| {
        let id = take_text(value).and_then(|text| text.parse().ok());
        id.ok_or_else(|| serde::de::Error::custom(invalid))
    };
    Option::deserialize(deserializer)?.map(parse_id).transpose()
}

#[expect(clippy::ref_option, reason = "serde requires this signature")]
fn serialize_snapshot_id<S: serde::Serializer>(
    id: &Option<i64>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    id.map(|id| id.to_string()).serialize(serializer)
}

/// The snapshot that an answer is exact for, and its freshness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotInfo {
    pub snapshot_id: Option<String>,
    pub snapshot_timestamp: Option<DateTime<Utc>>,
    /// The schema in which the snapshot was read: the table's current one.
    #[serde(default)]
    pub schema_id: i32,
    #[schema(value_type = u64)]
    pub version: Version,
    pub stale: bool,
    /// A snake_case code.
    pub stale_reason: Option<String>,
    pub lag_ms: u64,
    /// One for each join that the lookup has used. `stale` and `lag_ms` cover these too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub joined_snapshots: Vec<JoinedSnapshot>,
}

impl SnapshotInfo {
    pub fn add_joined_snapshots(&mut self, snapshots: Vec<JoinedSnapshot>) {
        for joined in &snapshots {
            self.lag_ms = self.lag_ms.max(joined.lag_ms);
            if joined.stale && !self.stale {
                (self.stale, self.stale_reason) = (true, Some(JOINED_INDEX.into()));
            }
        }
        self.joined_snapshots = snapshots;
    }
}

/// The snapshot of a joined index that an answer is exact for, and its freshness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JoinedSnapshot {
    /// Of the join.
    pub name: String,
    pub index: String,
    pub snapshot_id: Option<String>,
    pub snapshot_timestamp: Option<DateTime<Utc>>,
    pub schema_id: i32,
    #[schema(value_type = u64)]
    pub version: Version,
    pub stale: bool,
    pub stale_reason: Option<String>,
    pub lag_ms: u64,
}

impl JoinedSnapshot {
    pub fn new(name: &str, index: &str, snapshot: &SnapshotInfo) -> Self {
        Self {
            name: name.into(),
            index: index.into(),
            snapshot_id: snapshot.snapshot_id.clone(),
            snapshot_timestamp: snapshot.snapshot_timestamp,
            schema_id: snapshot.schema_id,
            version: snapshot.version,
            stale: snapshot.stale,
            stale_reason: snapshot.stale_reason.clone(),
            lag_ms: snapshot.lag_ms,
        }
    }
}

/// An `[[indexes.joins]]` section: a many-to-one left join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinConfig {
    /// The prefix of the joined columns in a request.
    pub name: String,
    /// The column or struct member whose values are keys of `index`.
    pub column: String,
    pub index: String,
    /// The top-level columns of `index` that lookups may use. The default is all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub columns: Option<Vec<String>>,
}

/// A join of an index, on the answering node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JoinStatus {
    pub name: String,
    pub column: String,
    pub index: String,
    /// The columns that a lookup can name as `NAME.COLUMN`. Empty until they are loaded.
    pub schema: Vec<ColumnInfo>,
    pub row_count: u64,
    pub resident_bytes: u64,
    /// Why the node refuses or forwards the lookups that use this join.
    pub error: Option<String>,
}

pub type JsonRow = serde_json::Map<String, Value>;

/// The JSON answer of `rows`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowsResponse {
    #[serde(flatten)]
    pub snapshot: SnapshotInfo,
    pub row_count: u64,
    pub next_cursor: Option<String>,
    #[schema(value_type = Vec<BTreeMap<String, Value>>)]
    #[serde(deserialize_with = "deserialize_rows")]
    pub rows: Vec<JsonRow>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub explain: Option<Explain>,
}

/// The JSON answer of `rows:batch`. The Arrow answer has one record batch per requested key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchResponse {
    #[serde(flatten)]
    pub snapshot: SnapshotInfo,
    pub row_count: u64,
    /// In the order of the request's `keys`.
    pub results: Vec<BatchResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub explain: Option<Explain>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchResult {
    /// As the request spelled it: a string, or a list of strings.
    #[schema(value_type = Value)]
    pub key: KeyParts,
    pub row_count: u64,
    /// Continues this key through `rows`.
    pub next_cursor: Option<String>,
    #[schema(value_type = Vec<BTreeMap<String, Value>>)]
    #[serde(deserialize_with = "deserialize_rows")]
    pub rows: Vec<JsonRow>,
}

/// The answer of `summary`. Values are spelled as in JSON rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SummaryResponse {
    #[serde(flatten)]
    pub snapshot: SnapshotInfo,
    pub row_count: u64,
    /// The lowest order value, or null.
    pub min: Value,
    /// The highest order value, or null.
    pub max: Value,
    pub sums: BTreeMap<String, Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub explain: Option<Explain>,
}

/// How a lookup ran. Times are milliseconds since the request arrived.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explain {
    pub shard: String,
    /// True if the node confirmed the version by a reply of a store. Only `clocks_count_pauses` lets a
    /// lease replace that.
    pub confirmed_version: bool,
    /// Where the values came from: `data_files` or `included_columns`.
    #[serde(default)]
    pub source: String,
    pub entry_count: u64,
    pub probe_end_ms: f64,
    pub read_end_ms: f64,
    pub total_ms: f64,
    pub reads: Vec<ExplainRead>,
}

/// One request to object storage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExplainRead {
    pub path: String,
    pub offset: u64,
    pub length: u64,
    /// `primary`, `hedge`, `retry` or `shared`.
    pub kind: String,
    pub start_ms: f64,
    /// Null if the request was still in flight when the lookup ended.
    pub end_ms: Option<f64>,
    /// Whether the answer used this request's bytes.
    pub used: bool,
}

/// The body of every refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ErrorDetail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    pub code: String,
    pub message: String,
    /// As in the node's log.
    #[serde(default)]
    pub request_id: String,
}

/// The answer of `GET /v1/topology`: what a client needs to route a key to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Topology {
    pub nodes: Vec<NodeInfo>,
    /// The indexes that have a version.
    pub indexes: BTreeMap<String, IndexRouting>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IndexRouting {
    /// Of the first key column.
    pub key_type: KeyType,
    /// Of all key columns, if there are several.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_types: Vec<KeyType>,
    /// The number of low bits of a key's hash that select an element of `replicas`. The index can
    /// have more shards than that.
    pub shard_bits: u8,
    /// For each range of keys, the indexes in `nodes` of the replicas that have loaded it.
    pub replicas: Vec<Vec<usize>>,
}

impl IndexRouting {
    pub fn new(codec: &KeyCodec, replicas: Vec<Vec<usize>>) -> Self {
        let types = codec.part_types();
        Self {
            key_type: types[0],
            key_types: if types.len() > 1 {
                types.into()
            } else {
                Vec::new()
            },
            shard_bits: replicas.len().ilog2() as u8,
            replicas,
        }
    }

    pub fn build_key_codec(&self) -> KeyCodec {
        match self.key_types.is_empty() {
            true => KeyCodec::from_iter([self.key_type]),
            false => self.key_types.iter().copied().collect(),
        }
    }
}

/// The answer of `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The node that answered.
    #[schema(value_type = u64)]
    pub node_id: NodeId,
    #[schema(value_type = Option<u64>)]
    pub leader_id: Option<NodeId>,
    pub nodes: Vec<NodeInfo>,
    /// The nodes that stopped without leaving in the last 24 hours, and have not been replaced.
    #[serde(default)]
    pub lost_nodes: Vec<LostNode>,
    /// The outliers among `nodes`, which fail `/ready` and forward their lookups.
    #[serde(default)]
    #[schema(value_type = Vec<u64>)]
    pub ejected_node_ids: Vec<NodeId>,
    /// Those of `nodes` that load or warm up beside peers with traffic, and fail `/ready` until then.
    #[serde(default)]
    #[schema(value_type = Vec<u64>)]
    pub starting_node_ids: Vec<NodeId>,
    pub indexes: Vec<IndexStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostNode {
    #[schema(value_type = u64)]
    pub id: NodeId,
    pub url: String,
    #[schema(value_type = String, format = DateTime)]
    pub lost_at: DateTime<Utc>,
}

/// The body of `POST /v1/indexes/{index}/accept-source`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AcceptSourceRequest {
    /// By default, the address in the answering node's configuration.
    pub source: Option<LoadedSource>,
    /// Make it the only address. If its table is another one, the index is built again.
    pub replace: bool,
}

/// An address of a table, and the UUID of the table that the caller found there.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadedSource {
    /// The catalog's address as `lakeseek check` prints it. Null for a `metadata_location`.
    pub catalog: Option<String>,
    pub table: String,
    pub reference: String,
    pub table_uuid: String,
    /// Where the caller found the catalog, as the refusal of a node prints it. By default, an
    /// accepted address keeps its value, and a new one gets that of the first node to lead with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolved: Option<String>,
}

/// The answer of `POST /v1/indexes/{index}/accept-source`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AcceptSourceResponse {
    pub table_uuid: String,
    /// A description of each accepted address, oldest first.
    pub addresses: Vec<String>,
}

/// How many data files a lookup reads, from a sample of the answering node's keys.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LayoutStatus {
    pub sampled_key_count: u64,
    /// The mean over the keys with rows in the newest 92 days, or over whole histories if the order
    /// column has no times. Covering rows take no read.
    pub newest_reads_per_key: f64,
    /// The reads of a whole history that merges would save: those beyond one for each partition or
    /// time tier.
    pub merge_backlog_reads_per_key: f64,
    /// An estimate of the table's bytes that await those merges.
    pub merge_backlog_bytes: u64,
}

/// The answer of `GET /v1/indexes/{index}`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IndexStatus {
    pub name: String,
    /// Whether the answering node can serve lookups.
    pub ready: bool,
    /// Absent while `ready` is false.
    #[serde(flatten)]
    pub snapshot: Option<SnapshotInfo>,
    /// The names of `key_columns`, separated by commas.
    pub key_column: String,
    /// In the order of a key's parts, with dots for members of structs.
    #[serde(default)]
    pub key_columns: Vec<String>,
    pub order_column: Option<String>,
    pub schema: Vec<ColumnInfo>,
    #[serde(default)]
    pub joins: Vec<JoinStatus>,
    pub file_count: u64,
    pub table_bytes: u64,
    /// The files that are not sorted by the key or have large row groups, which slows lookups.
    #[serde(default)]
    pub unclustered_file_count: u64,
    /// An estimate of their size.
    #[serde(default)]
    pub unclustered_bytes: u64,
    /// The one that was added last, unless it has been removed.
    #[serde(default)]
    pub newest_unclustered_file: Option<String>,
    /// Null if the answering node holds no key, or if the index has included columns.
    #[serde(default)]
    pub layout: Option<LayoutStatus>,
    /// An upper bound of the bytes of rows that lookups can take from the index.
    #[serde(default)]
    pub covering_bytes: u64,
    /// The columns besides the key and order columns that lookups can take from the index.
    #[serde(default)]
    pub included_columns: Vec<String>,
    /// An estimate of the size of their values in the index store.
    #[serde(default)]
    pub included_bytes: u64,
    /// Why the configured included columns are not in effect, if they outgrew their budget.
    #[serde(default)]
    pub included_error: Option<String>,
    pub shard_count: u64,
    pub segments: SegmentStatus,
    /// Progress of a backfill or a large commit.
    pub progress: Option<IndexingProgress>,
    /// Why the table's current snapshot is not being indexed.
    pub blocked: Option<BlockedStatus>,
    /// The files of the served snapshot that could not be indexed. Lookups that need one are refused.
    #[serde(default)]
    pub unreadable_file_count: u64,
    /// The first 100 of those files.
    #[serde(default)]
    pub unreadable_files: Vec<UnreadableFileStatus>,
    /// Why the answering node refuses an index that has a version, until `accept-head` or until
    /// indexing catches up.
    pub held: Option<String>,
    /// Why `ready` is false.
    pub not_ready_reason: Option<String>,
    /// Its kind: `building`, `held`, `store_unavailable` or `other`.
    pub not_ready_code: Option<String>,
    /// Null if the answering node refused no lookup in the last minute, apart from invalid ones.
    pub recent_refusals: Option<RecentRefusals>,
}

/// The number of refusals, and the cause of a recent one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecentRefusals {
    /// Whether the refusals have ended.
    #[serde(default)]
    pub recovered: bool,
    pub count: u64,
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ColumnInfo {
    pub id: i32,
    pub name: String,
    /// The Iceberg type.
    #[serde(rename = "type")]
    pub type_name: String,
    pub required: bool,
    /// The first 512 bytes of the column's comment in the table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnreadableFileStatus {
    pub file: String,
    pub message: String,
}

/// The part of an index that the answering node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SegmentStatus {
    pub local_shard_count: u64,
    pub segment_count: u64,
    pub max_segments_per_shard: u64,
    pub segment_bytes: u64,
    /// The size of the value objects of these shards in the index store.
    #[serde(default)]
    pub value_bytes: u64,
    /// The node's shards that lack the active version.
    #[serde(default)]
    pub lagging_shard_count: u64,
    /// The shards that the node holds only until their new replicas have loaded them.
    #[serde(default)]
    pub retained_shard_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IndexingProgress {
    pub completed_bytes: u64,
    pub total_bytes: u64,
    pub estimated_remaining_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockedStatus {
    /// The code that answers carry as `stale_reason`.
    pub reason: String,
    pub message: String,
    pub file: Option<String>,
}
