//! The OpenAPI document. Schemas come from the wire types, methods from the router, and refusals
//! from `ErrorCode`.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use http::Method;
use lakeseek_query::{ErrorCode, Operation};
use lakeseek_types::wire::{
    ARROW_CONTENT_TYPE, AcceptSourceRequest, AcceptSourceResponse, BatchResponse, ClusterStatus,
    ErrorResponse, IndexStatus, LookupRequest, Order, RowsResponse, SummaryResponse, Topology,
    headers,
};
use serde_json::{Map, Value, json};
use strum::VariantArray;
use utoipa::openapi::{Ref, RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use super::Route;
use super::response::get_status;

pub(super) static DOCUMENT: LazyLock<Value> = LazyLock::new(build_document);

/// Path, operation id without its method, and summary.
const ENDPOINTS: &[(&str, &str, &str)] = &[
    ("/v1/indexes/{index}/rows", "Rows", "The rows of one key"),
    (
        "/v1/indexes/{index}/rows:batch",
        "Batch",
        "The rows of many keys, from one snapshot",
    ),
    (
        "/v1/indexes/{index}/aggregate",
        "Aggregate",
        "Aggregates of one key's rows, by group",
    ),
    (
        "/v1/indexes/{index}/summary",
        "Summary",
        "The row count, order bounds and configured sums of one key",
    ),
    (
        "/v1/indexes/{index}",
        "IndexStatus",
        "The state of one index",
    ),
    (
        "/v1/indexes/{index}/accept-head",
        "AcceptHead",
        "Serve a held index as it is, until all nodes have stopped. Needs an admin token",
    ),
    (
        "/v1/indexes/{index}/accept-source",
        "AcceptSource",
        "Add an address at which nodes may load the index's table. Needs an admin token",
    ),
    ("/v1/status", "Status", "The nodes and indexes"),
    (
        "/v1/topology",
        "Topology",
        "The nodes that have loaded each range of keys. Honors If-None-Match",
    ),
    ("/health", "Health", "Whether the process responds"),
    (
        "/ready",
        "Readiness",
        "Whether every index can answer, apart from those that are in their first build or held",
    ),
    ("/metrics", "Metrics", "Prometheus metrics"),
];

/// Name, JSON Schema type, and whether every answer has it.
const ANSWER_HEADERS: &[(&str, &str, bool)] = &[
    (headers::SNAPSHOT_ID, "string", false),
    (headers::SNAPSHOT_TIMESTAMP_MS, "integer", false),
    (headers::REQUEST_ID, "string", true),
    (headers::NODE_ID, "integer", true),
    (headers::SCHEMA_ID, "integer", true),
    (headers::VERSION, "integer", true),
    (headers::STALE, "boolean", true),
    (headers::STALE_REASON, "string", false),
    (headers::LAG_MS, "integer", true),
    (headers::JOINED_SNAPSHOTS, "string", false),
    (headers::ROW_COUNT, "integer", true),
    (headers::NEXT_CURSOR, "string", false),
    (headers::CACHE, "string", true),
    (headers::UTILIZATION, "integer", true),
];

/// The named schemas that the document refers to.
#[derive(Default)]
struct Components(Vec<(String, RefOr<Schema>)>);

impl Components {
    /// Registers `T`, and returns the `content` of a JSON body of that type.
    fn register_body<T: ToSchema>(&mut self) -> Value {
        self.0.push((T::name().into(), T::schema()));
        T::schemas(&mut self.0);
        json!({"application/json": {"schema": Ref::from_schema_name(T::name())}})
    }
}

fn build_document() -> Value {
    let mut components = Components::default();
    let mut paths = json!({});
    for (path, name, summary) in ENDPOINTS {
        let route = Route::parse(path).expect("every documented path has a route");
        for (method, verb) in [(Method::GET, "get"), (Method::POST, "post")] {
            if route.allows_method(&method) {
                let mut operation = describe_request(route, &method, &mut components);
                operation["operationId"] = json!(format!("{verb}{name}"));
                operation["summary"] = json!(summary);
                operation["responses"] = describe_responses(route, &mut components);
                paths[path][verb] = operation;
            }
        }
    }
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "lakeseek",
            "version": env!("CARGO_PKG_VERSION"),
            "license": {"name": env!("CARGO_PKG_LICENSE"), "identifier": env!("CARGO_PKG_LICENSE")},
        },
        // The empty requirement represents a cluster without authentication.
        "security": [{"bearer": []}, {}],
        "paths": paths,
        "components": {
            "schemas": BTreeMap::from_iter(components.0),
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    })
}

fn describe_request(route: Route<'_>, method: &Method, components: &mut Components) -> Value {
    let mut request = json!({});
    let mut parameters = Vec::new();
    if matches!(
        route,
        Route::Lookup { .. }
            | Route::IndexStatus { .. }
            | Route::AcceptHead { .. }
            | Route::AcceptSource { .. }
    ) {
        let schema = json!({"type": "string"});
        parameters.push(json!({"name": "index", "in": "path", "required": true, "schema": schema}));
    }
    if let Route::Lookup { operation, .. } = route {
        let (key_name, mut properties) = list_parameters(operation);
        if method == Method::POST {
            let schema = json!({
                "type": "object",
                "required": [key_name],
                "properties": properties,
                "additionalProperties": false,
            });
            request["requestBody"] =
                json!({"required": true, "content": {"application/json": {"schema": schema}}});
        } else {
            // Generated clients cannot put a value of any type in a URL. They POST a list of parts.
            properties[key_name]["type"] = "string".into();
            parameters.extend(properties.iter().map(|(name, schema)| {
                json!({
                    "name": name,
                    "in": "query",
                    "required": name == key_name,
                    "explode": false,
                    "schema": schema,
                })
            }));
        }
    }
    if let Route::AcceptHead { .. } = route {
        let schema = json!({"type": "object", "properties": {}});
        request["requestBody"] =
            json!({"required": true, "content": {"application/json": {"schema": schema}}});
    }
    if let Route::AcceptSource { .. } = route {
        let content = components.register_body::<AcceptSourceRequest>();
        request["requestBody"] = json!({"required": true, "content": content});
    }
    request["parameters"] = parameters.into();
    request
}

/// Returns the name of the required parameter of `operation`, and the schemas of all of them.
fn list_parameters(operation: Operation) -> (&'static str, Map<String, Value>) {
    let (key_name, other_name) = match operation {
        Operation::Batch => ("keys", "key"),
        _ => ("key", "keys"),
    };
    let excluded_names = operation.list_excluded_parameters();
    let schema = json!(LookupRequest::schema());
    let mut properties = schema["properties"]
        .as_object()
        .cloned()
        .unwrap_or_default();
    properties.retain(|name, _| name != other_name && !excluded_names.contains(&name.as_str()));
    if let Some(order) = properties.get_mut("order") {
        *order = json!(Order::schema());
    }
    // An optional parameter is omitted, not null.
    for property in properties.values_mut() {
        if let Some(value_type) = property["type"].get(0).cloned() {
            property["type"] = value_type;
        }
    }
    (key_name, properties)
}

fn describe_responses(route: Route<'_>, components: &mut Components) -> Value {
    let is_lookup = matches!(route, Route::Lookup { .. });
    let content = describe_content(route, components);
    let mut responses = json!({"200": {"description": "A complete answer", "content": content}});
    if is_lookup {
        for (name, value_type, is_required) in ANSWER_HEADERS {
            responses["200"]["headers"][name] =
                json!({"required": is_required, "schema": {"type": value_type}});
        }
    }
    let refusal = components.register_body::<ErrorResponse>();
    if !is_lookup {
        responses["default"] = json!({"description": "A refusal", "content": refusal});
        return responses;
    }
    let mut codes_by_status = BTreeMap::<_, Vec<&str>>::new();
    for code in ErrorCode::VARIANTS {
        codes_by_status
            .entry(get_status(*code))
            .or_default()
            .push(code.into());
    }
    for (status, codes) in codes_by_status {
        let description = format!("A refusal. Codes: {}", codes.join(", "));
        responses[status.as_str()] = json!({"description": description, "content": refusal});
    }
    responses
}

fn describe_content(route: Route<'_>, components: &mut Components) -> Value {
    let mut content = match route {
        Route::Lookup { operation, .. } => match operation {
            Operation::Rows | Operation::Aggregate => components.register_body::<RowsResponse>(),
            Operation::Batch => components.register_body::<BatchResponse>(),
            Operation::Summary => return components.register_body::<SummaryResponse>(),
        },
        Route::IndexStatus { .. } | Route::AcceptHead { .. } => {
            return components.register_body::<IndexStatus>();
        }
        Route::AcceptSource { .. } => return components.register_body::<AcceptSourceResponse>(),
        Route::ClusterStatus => return components.register_body::<ClusterStatus>(),
        Route::Topology => return components.register_body::<Topology>(),
        _ => return json!({"text/plain": {"schema": {"type": "string"}}}),
    };
    content[ARROW_CONTENT_TYPE] = json!({});
    content
}
