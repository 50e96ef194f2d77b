//! The Rust client against the three nodes of `lakeseek demo`.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int32Type;
use lakeseek_client::{Client, Format, KeyText, LookupRequest};
use rustix::process::{Pid, Signal};

struct Demo(Child);

impl Demo {
    fn start() -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lakeseek"));
        command.args(["demo", "--listeners", "200"]);
        Self(command.stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Returns the node URL and the key of the printed `curl` line.
    fn read_example(&mut self) -> Option<(String, KeyText)> {
        let mut lines = BufReader::new(self.0.stdout.as_mut()?)
            .lines()
            .map_while(Result::ok);
        let line = lines.find(|line| line.contains("curl '"))?;
        let (url, path) = line.split_once('\'')?.1.split_once("/v1/")?;
        let key = path.split_once("key=")?.1.split_once('&')?.0;
        Some((url.into(), KeyText(key.into())))
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        rustix::process::kill_process(Pid::from_child(&self.0), Signal::INT).unwrap();
        self.0.wait().unwrap();
    }
}

fn list_durations(batches: &[RecordBatch]) -> Vec<Option<i64>> {
    batches
        .iter()
        .flat_map(|batch| batch["ms_played"].as_primitive::<Int32Type>())
        .map(|value| value.map(i64::from))
        .collect()
}

#[tokio::test]
async fn arrow_pages_batches_and_summary_agree_with_json_rows() -> anyhow::Result<()> {
    let mut demo = Demo::start();
    let (url, key) = demo.read_example().expect("the demo prints a curl line");
    let client = Client::from_url(&url)?;
    client.refresh_topology().await?;
    let request = LookupRequest {
        key: Some(key.clone()),
        from: Some("2019-03-01".into()),
        to: Some("2019-06-01".into()),
        timeout_ms: Some(60_000),
        ..LookupRequest::default()
    };
    let rows = client.get_json_rows("history", &request).await?.rows;
    let expected: Vec<_> = rows.iter().map(|row| row["ms_played"].as_i64()).collect();
    assert!(rows.len() > 200);
    assert!(rows.iter().all(|row| row["listener_id"] == key.0[0]));

    let paged_request = LookupRequest {
        limit: Some(100),
        ..request.clone()
    };
    let pages = client.get_rows("history", &paged_request).await?.batches;
    assert!(pages.len() > 2);
    assert_eq!(list_durations(&pages), expected);

    let summary = client.get_summary("history", &request).await?;
    assert_eq!(summary.row_count, rows.len() as u64);
    assert_eq!(summary.min, rows[0]["played_at"]);
    assert_eq!(summary.max, rows[rows.len() - 1]["played_at"]);

    let batch_request = LookupRequest {
        key: None,
        keys: Some(vec![KeyText("1".into()), key]),
        ..request
    };
    let results = client
        .get_json_batch("history", &batch_request)
        .await?
        .results;
    assert_eq!((results[0].rows.len(), &results[1].rows), (0, &rows));
    let response = client
        .get_batch("history", &batch_request, Format::Arrow)
        .await?;
    let (_, batches) = response.decode_arrow()?;
    assert_eq!((batches.len(), batches[0].num_rows()), (2, 0));
    assert_eq!(list_durations(&batches), expected);

    let error = client
        .get_rows("missing", &paged_request)
        .await
        .unwrap_err();
    assert_eq!(error.code(), Some("unknown_index"));
    Ok(())
}
