//! Times small reads at random offsets of the table's data files.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_storage::Storage;
use lakeseek_table::DataFile;

use crate::error::Result;

const READ_BYTES: u64 = 16 << 10;
const CONCURRENT_READS: usize = 16;

/// Returns the ascending durations of `read_count` reads, or nothing if there are no `files`.
pub(super) async fn time_cold_reads(
    storage: &Storage,
    files: &[DataFile],
    read_count: usize,
) -> Result<Vec<Duration>> {
    // The first reads open connections, which a server keeps open, so they are not counted.
    time_reads(
        storage,
        files.iter().rev().cycle().take(2 * CONCURRENT_READS),
    )
    .await?;
    let mut latencies = time_reads(storage, files.iter().cycle().take(read_count)).await?;
    latencies.sort_unstable();
    Ok(latencies)
}

async fn time_reads(
    storage: &Storage,
    files: impl Iterator<Item = &DataFile>,
) -> Result<Vec<Duration>> {
    stream::iter(files)
        .map(|file| time_read(storage, file))
        .buffer_unordered(CONCURRENT_READS)
        .try_collect()
        .await
}

async fn time_read(storage: &Storage, file: &DataFile) -> Result<Duration> {
    match time_random_range(storage, &file.path, file.size_bytes).await {
        // Some writers record a wrong size in the manifest.
        Err(_) => time_random_range(storage, &file.path, storage.get_size(&file.path).await?).await,
        result => result,
    }
}

async fn time_random_range(storage: &Storage, path: &str, size_bytes: u64) -> Result<Duration> {
    let length = size_bytes.clamp(1, READ_BYTES);
    let offset = rand::random_range(0..=size_bytes.saturating_sub(length));
    let start = Instant::now();
    storage.get_range(path, offset..offset + length).await?;
    Ok(start.elapsed())
}
