//! Runs one client call per JSON line on standard input, for tests/clients/test_clients.py.

use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Int32Type, Int64Type};
use futures::future::try_join_all;
use lakeseek_client::{
    Client, ClientConfig, ClientError, Format, KeyText, LookupRequest, Result, SnapshotInfo,
};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    urls: Vec<String>,
    timeout_ms: u64,
    min_hedge_delay_ms: Option<u64>,
    max_attempts: Option<usize>,
    max_connections_per_node: Option<usize>,
    routing: Option<bool>,
    zone: Option<String>,
    token: Option<String>,
    ca: Option<String>,
}

fn create_client(options: Options) -> Result<Client> {
    let defaults = ClientConfig::new(options.urls);
    Client::new(ClientConfig {
        timeout: Duration::from_millis(options.timeout_ms),
        min_hedge_delay: options
            .min_hedge_delay_ms
            .map_or(defaults.min_hedge_delay, Duration::from_millis),
        max_attempts: options.max_attempts.unwrap_or(defaults.max_attempts),
        max_connections_per_node: options
            .max_connections_per_node
            .unwrap_or(defaults.max_connections_per_node),
        bearer_token: options.token,
        ca_certificates_pem: options.ca.map(String::into_bytes),
        routing: options.routing.unwrap_or(defaults.routing),
        zone: options.zone,
        ..defaults
    })
}

fn describe_rows(
    snapshot: &SnapshotInfo,
    node_url: &str,
    batches: &[RecordBatch],
    cursor: Option<&str>,
) -> Value {
    let rows = batches.iter().flat_map(|batch| {
        let keys = batch["listener_id"].as_primitive::<Int64Type>().iter();
        keys.zip(batch["ms_played"].as_primitive::<Int32Type>())
            .map(|(key, duration)| json!({"listener_id": key, "ms_played": duration}))
    });
    let rows = Vec::from_iter(rows);
    json!({"snapshot_id": snapshot.snapshot_id, "schema_id": snapshot.schema_id, "joined_snapshots": snapshot.joined_snapshots, "node_url": node_url, "next_cursor": cursor, "rows": rows})
}

async fn run_call(
    client: &Client,
    (method, index, request): (String, String, LookupRequest),
) -> Result<Value> {
    Ok(match method.as_str() {
        "get_rows" => {
            let rows = client.get_rows(&index, &request).await?;
            describe_rows(&rows.snapshot, &rows.node_url, &rows.batches, None)
        }
        "get_rows_concurrently" => {
            let get_rows = async |key: &KeyText| {
                let request = LookupRequest {
                    key: Some(key.clone()),
                    timeout_ms: request.timeout_ms,
                    ..LookupRequest::default()
                };
                let rows = client.get_rows(&index, &request).await?;
                Ok::<_, ClientError>(describe_rows(
                    &rows.snapshot,
                    &rows.node_url,
                    &rows.batches,
                    None,
                ))
            };
            json!(try_join_all(request.keys.iter().flatten().map(get_rows)).await?)
        }
        "get_page" => {
            let page = client.get_page(&index, &request, Format::Arrow).await?;
            let (_, batches) = page.decode_arrow()?;
            describe_rows(
                &page.snapshot,
                &page.node_url,
                &batches,
                page.next_cursor.as_deref(),
            )
        }
        "get_aggregate" => {
            let answer = client
                .get_aggregate(&index, &request, Format::Arrow)
                .await?;
            describe_rows(
                &answer.snapshot,
                &answer.node_url,
                &answer.decode_arrow()?.1,
                None,
            )
        }
        "get_batch" => {
            let answer = client.get_batch(&index, &request, Format::Arrow).await?;
            answer
                .decode_arrow()?
                .1
                .chunks(1)
                .map(|batches| describe_rows(&answer.snapshot, &answer.node_url, batches, None))
                .collect()
        }
        "get_summary" => json!(client.get_summary(&index, &request).await?),
        "get_index_status" => json!(client.get_index_status(&index).await?),
        "get_status" => json!(client.get_status().await?),
        _ => return Err(ClientError::InvalidArgument(method)),
    })
}

fn describe_error(error: &ClientError) -> Value {
    let name = match error {
        ClientError::Refused {
            status,
            code,
            message,
        } => {
            return json!({"name": "RefusedError", "status": status, "code": code, "message": message});
        }
        ClientError::InvalidArgument(_) => "TypeError",
        ClientError::InvalidResponse(_) => "InvalidResponseError",
        ClientError::Unreachable { .. } | ClientError::Timeout(_) => "UnavailableError",
    };
    json!({"name": name, "message": error.to_string()})
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = std::env::args().nth(1).ok_or("expected options as JSON")?;
    let client = create_client(serde_json::from_str(&options)?)?;
    for line in std::io::stdin().lines() {
        match run_call(&client, serde_json::from_str(&line?)?).await {
            Ok(result) => println!("{}", json!({"result": result})),
            Err(error) => println!("{}", json!({"error": describe_error(&error)})),
        }
    }
    Ok(())
}
