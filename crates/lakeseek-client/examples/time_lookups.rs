//! Prints the duration of each of many identical lookups, for `scripts/time_clients.py`.

use std::error::Error;
use std::time::Instant;

use lakeseek_client::{Client, LookupRequest};

#[derive(serde::Deserialize)]
struct Job {
    url: String,
    request: LookupRequest,
    format: String,
    row_count: usize,
    lookup_count: usize,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let job: Job = serde_json::from_reader(std::io::stdin())?;
    let client = Client::from_url(&job.url)?;
    let mut durations_ms = Vec::new();
    for _ in 0..job.lookup_count {
        let start = Instant::now();
        let row_count = match job.format.as_str() {
            "arrow" => client.get_rows("history", &job.request).await?.row_count(),
            _ => client
                .get_json_rows("history", &job.request)
                .await?
                .rows
                .len(),
        };
        durations_ms.push(start.elapsed().as_secs_f64() * 1e3);
        assert_eq!(row_count, job.row_count);
    }
    println!("{}", serde_json::to_string(&durations_ms)?);
    Ok(())
}
