//! Many keys: random 64-bit ids with two rows each, in files that are neither bucketed nor sorted.

use std::io::Write;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use lakeseek_bench::model::{Random, Stream};
use lakeseek_parquet::writer::FileSummary;
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::cluster::Cluster;
use crate::lookups::{Lookup, check_lookups};
use crate::table::{generate_files, index_files};

const KEYS_PER_FILE: u64 = 1_000_000;
const PAGE_ROW_COUNT: usize = 4_096;
const ABSENT_PERCENT: u64 = 2;

#[derive(Clone, Copy, clap::Args)]
pub struct Options {
    #[arg(long = "keys", default_value_t = 420_000_000)]
    key_count: u64,
    /// Lookups in each of three rounds
    #[arg(long = "lookups", default_value_t = 30_000)]
    lookup_count: usize,
}

pub async fn run_scenario(cluster: &mut Cluster, options: Options) -> Result<()> {
    let key_count = options.key_count;
    let files = generate_files(
        cluster,
        key_count.div_ceil(KEYS_PER_FILE),
        move |file_index, output| {
            let start = file_index * KEYS_PER_FILE;
            write_narrow_file(start..key_count.min(start + KEYS_PER_FILE), output)
        },
    )
    .await?;
    index_files(cluster, build_schema(), "ms_played", files).await?;
    cluster.wait_for_merges().await?;
    let sample_lookup = || {
        let ordinal = rand::random_range(0..key_count * (100 + ABSENT_PERCENT) / 100);
        let values = list_values(ordinal)
            .into_iter()
            .filter(|_| ordinal < key_count);
        Lookup {
            parameters: format!("key={}", compute_key(ordinal)),
            expected: values.map(i64::from).collect(),
        }
    };
    for _ in 0..3 {
        evict_segments(cluster)?;
        let lookups = std::iter::repeat_with(sample_lookup).take(options.lookup_count);
        check_lookups(cluster, "empty page cache", lookups).await?;
    }
    println!(
        "{} MiB of segments in the page cache; {}",
        sum_cached_bytes(cluster)? >> 20,
        cluster.describe_usage()?
    );
    Ok(())
}

pub fn compute_key(ordinal: u64) -> i64 {
    Random::new(1, Stream::ListenerId, ordinal).sample_bits() as i64
}

/// Returns the `ms_played` of a key's rows, which identifies the key.
pub fn list_values(ordinal: u64) -> [i32; 2] {
    [ordinal as i32; 2]
}

fn build_schema() -> SchemaRef {
    let fields = [
        ("listener_id", DataType::Int64, 1),
        ("ms_played", DataType::Int32, 2),
    ]
    .map(|(name, data_type, field_id)| {
        let metadata = [(PARQUET_FIELD_ID_META_KEY.into(), field_id.to_string())];
        Field::new(name, data_type, false).with_metadata(metadata.into())
    });
    Arc::new(Schema::new(fields.to_vec()))
}

pub fn write_narrow_file(
    ordinals: std::ops::Range<u64>,
    output: impl Write + Send,
) -> Result<FileSummary> {
    let keys = ordinals
        .clone()
        .flat_map(|ordinal| [compute_key(ordinal); 2]);
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(keys)),
        Arc::new(Int32Array::from_iter_values(ordinals.flat_map(list_values))),
    ];
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_data_page_row_count_limit(PAGE_ROW_COUNT)
        .build();
    let mut writer = ArrowWriter::try_new(output, build_schema(), Some(properties))?;
    writer.write(&RecordBatch::try_new(build_schema(), columns)?)?;
    Ok(FileSummary::from_metadata(
        &writer.finish()?,
        writer.bytes_written() as u64,
    ))
}

/// Returns a path for each segment file that a node has open.
fn list_open_segments(cluster: &Cluster) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for process in &cluster.processes {
        for entry in fs_err::read_dir(format!("/proc/{}/fd", process.get_process_id()))? {
            let target = std::fs::read_link(entry?.path()).unwrap_or_default();
            if target
                .extension()
                .is_some_and(|extension| extension == "seg")
            {
                paths.push(target.display().to_string());
            }
        }
    }
    Ok(paths)
}

/// Removes the nodes' segments from the page cache, which needs no privileges.
fn evict_segments(cluster: &Cluster) -> Result<()> {
    for path in list_open_segments(cluster)? {
        fs_err::File::open(&path)?.sync_data()?;
        let arguments = [
            &format!("if={path}"),
            "iflag=nocache",
            "count=0",
            "status=none",
        ];
        ensure!(
            Command::new("dd").args(arguments).status()?.success(),
            "dd cannot evict {path}"
        );
    }
    Ok(())
}

fn sum_cached_bytes(cluster: &Cluster) -> Result<u64> {
    let output = Command::new("fincore")
        .args(["--bytes", "--noheadings", "--output=RES"])
        .args(list_open_segments(cluster)?)
        .output()?;
    ensure!(
        output.status.success(),
        "fincore ended with {}",
        output.status
    );
    let sizes = String::from_utf8(output.stdout)?;
    sizes
        .split_whitespace()
        .map(|size| Ok(size.parse::<u64>()?))
        .sum()
}
