//! The HTTP control endpoint. It is exempt from latency and faults, and is not counted or logged.

use serde_json::{Value, json};

use crate::LatencyProfile;
use crate::request::Request;
use crate::response::{Response, Source};
use crate::s3::{BatchDeletion, ListingQuery};
use crate::server::State;

/// A bucket name cannot start with an underscore.
pub(crate) const PATH_PREFIX: &str = "_control/";

pub(crate) fn handle_request(state: &State, resource: &str, request: &Request) -> Response {
    route_request(state, resource, request)
        .unwrap_or_else(|error| Response::from_json(400, &json!({"error": error.to_string()})))
}

fn route_request(state: &State, resource: &str, request: &Request) -> serde_json::Result<Response> {
    let reply = |value: Value| Ok(Response::from_json(200, &value));
    match (request.method.as_str(), resource) {
        ("GET", "counters") => return reply(json!(state.recorder.get_counters())),
        ("GET", "delays") => return reply(json!(state.recorder.get_delays())),
        ("GET", "faults") => return reply(json!(state.faults.list_rules())),
        ("GET", "held") => return reply(json!({"count": state.faults.count_held_replies()})),
        ("GET", "limits") => return reply(json!(*state.throttle.limits.read())),
        ("GET", "partitioning") => {
            return reply(json!(state.peers.as_ref().map(|it| &it.partitioning)));
        }
        ("GET", "profile") => return reply(json!(*state.profile.read())),
        ("GET", "requests") => return reply(json!(state.recorder.list_requests())),
        ("GET", "replication") => {
            let is_synchronized = state
                .replica
                .as_ref()
                .is_none_or(|replica| replica.is_synchronized());
            return reply(json!({"synchronized": is_synchronized}));
        }
        ("POST", "replication/copy") => return Ok(read_copy(state, request)),
        ("POST", "replication/log") => return read_log(state, request),
        ("POST", "peer/list") => {
            let query: ListingQuery = serde_json::from_slice(&request.body)?;
            return reply(json!(query.list_items(&state.store)));
        }
        ("POST", "peer/delete") => {
            let deletion: BatchDeletion = serde_json::from_slice(&request.body)?;
            return reply(json!(deletion.delete_objects(&state.store)));
        }
        ("POST", "peer/delete-virtual") => {
            for path in serde_json::from_slice::<Vec<String>>(&request.body)? {
                if let Some(objects) = state.store.select_virtual_objects(&path) {
                    objects.delete_object(&path);
                }
            }
            return reply(Value::Null);
        }
        ("DELETE", "counters") => state.recorder.reset_counters(),
        ("POST", "faults") => state
            .faults
            .add_rule(serde_json::from_slice(&request.body)?),
        ("DELETE", "faults") => state.faults.clear_rules(),
        ("DELETE", "held") => state.faults.release_replies(),
        ("PUT", "credentials") => {
            *state.s3.credentials.write() = serde_json::from_slice(&request.body)?
        }
        ("PUT", "limits") => {
            *state.throttle.limits.write() = serde_json::from_slice(&request.body)?
        }
        ("PUT", "profile") => *state.profile.write() = parse_profile(&request.body)?,
        ("PUT", "requests") => state.recorder.start_log(),
        ("DELETE", "requests") => state.recorder.stop_log(),
        (method, _) => {
            let message = format!("unknown control request {method} /{}", request.path);
            return Ok(Response::from_json(404, &json!({"error": message})));
        }
    }
    Ok(Response::new(204))
}

/// Returns the shared object whose path is the body of `request`.
fn read_copy(state: &State, request: &Request) -> Response {
    let path = String::from_utf8_lossy(&request.body);
    match state.read_shared_object(&path, || state.store.open_object(&path)) {
        Some(Ok((object, file))) => {
            Response::from_source(200, Source::File(file), 0..object.headers.size)
        }
        _ => Response::from_json(404, &json!({"error": format!("no copy of {path}")})),
    }
}

fn read_log(state: &State, request: &Request) -> serde_json::Result<Response> {
    let poll = serde_json::from_slice(&request.body)?;
    let log = state.store.replication_log.as_ref();
    Ok(match log.and_then(|log| log.handle_poll(&poll)) {
        Some(response) => Response::from_json(200, &json!(response)),
        None => {
            let message = "the primary lacks --replicate, or has restarted since the replica did";
            Response::from_json(409, &json!({"error": message}))
        }
    })
}

/// Accepts the name of a built-in profile, or a profile as JSON.
fn parse_profile(body: &[u8]) -> serde_json::Result<LatencyProfile> {
    let built_in =
        LatencyProfile::from_name(String::from_utf8_lossy(body).trim().trim_matches('"'));
    built_in.map_or_else(|| serde_json::from_slice(body), Ok)
}
