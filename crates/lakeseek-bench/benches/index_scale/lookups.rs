//! Sends lookups, checks every answer, and reports the nodes' local probe times.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;

use crate::cluster::Cluster;

const CONCURRENCY: usize = 2;
const PROBE_METRIC: &str = "lakeseek_local_probe_duration_seconds";
const PROBE_BUCKET_COUNT: i32 = 13;

pub struct Lookup {
    /// The query string.
    pub parameters: String,
    /// The `ms_played` of each row, in order.
    pub expected: Vec<i64>,
}

/// Fails at the first refusal or wrong answer.
pub async fn check_lookups(
    cluster: &Cluster,
    name: &str,
    lookups: impl Iterator<Item = Lookup>,
) -> Result<()> {
    let (before, start) = (read_probe_counters(cluster).await?, Instant::now());
    stream::iter(lookups.zip(cluster.urls.iter().cycle()))
        .map(Ok)
        .try_for_each_concurrent(CONCURRENCY, |(lookup, url)| {
            check_lookup(cluster, url, lookup)
        })
        .await?;
    let after = read_probe_counters(cluster).await?;
    let changes: Vec<f64> = after
        .iter()
        .zip(before)
        .map(|(new, old)| new - old)
        .collect();
    let (probe_count, probe_seconds, miss_count) = (changes[0], changes[1], changes[2]);
    let find_quantile_ms = |quantile: f64| {
        (list_bucket_bounds().zip(&changes[3..]))
            .find(|(_, count)| **count >= quantile * probe_count)
            .map_or(f64::INFINITY, |(bound, _)| bound * 1e3)
    };
    println!(
        "{name}: all answers right in {:.1?}; {probe_count} probes, {miss_count} waited for the disk; \
         mean {:.3} ms, p50 <= {} ms, p99 <= {} ms",
        start.elapsed(),
        probe_seconds * 1e3 / probe_count,
        find_quantile_ms(0.5),
        find_quantile_ms(0.99)
    );
    Ok(())
}

async fn check_lookup(cluster: &Cluster, node_url: &str, lookup: Lookup) -> Result<()> {
    let Lookup {
        parameters,
        expected,
    } = lookup;
    let url = format!(
        "{node_url}/v1/indexes/history/rows?columns=ms_played&timeout_ms=30000&{parameters}"
    );
    let answer: Value = cluster.http_client.get(url).send().await?.json().await?;
    let actual: Option<Vec<i64>> = (answer["rows"].as_array())
        .and_then(|rows| rows.iter().map(|row| row["ms_played"].as_i64()).collect());
    ensure!(
        actual.as_ref() == Some(&expected),
        "{parameters} gave {answer}; expected {expected:?}"
    );
    Ok(())
}

fn list_bucket_bounds() -> impl Iterator<Item = f64> {
    (0..PROBE_BUCKET_COUNT).map(|exponent| 0.001 / 64.0 * 2_f64.powi(exponent))
}

/// Returns the count and total seconds of probes, the count of disk waits, then each bucket.
async fn read_probe_counters(cluster: &Cluster) -> Result<Vec<f64>> {
    let totals = [
        format!("{PROBE_METRIC}_count"),
        format!("{PROBE_METRIC}_sum"),
        "lakeseek_probe_disk_waits_total".into(),
    ];
    let buckets =
        list_bucket_bounds().map(|bound| format!("{PROBE_METRIC}_bucket{{le=\"{bound}\"}}"));
    stream::iter(totals.into_iter().chain(buckets))
        .then(async |series| cluster.sum_metric(&series).await)
        .try_collect()
        .await
}
