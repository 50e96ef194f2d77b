//! Many files: each key has one small file a day, so it has as many entries as there are days.
//!
//! Only one day's files exist. Each day's directory is a symbolic link to them, and the `day`
//! column is an identity partition value. The nodes open and index every path.

use std::io::BufWriter;
use std::time::Duration;

use anyhow::Result;
use lakeseek_layout::writer::FileSummary;
use serde_json::{Value, json};

use crate::avro::{ManifestEntry, ManifestFile, encode_manifest, encode_manifest_list};
use crate::cluster::Cluster;
use crate::keys::{compute_key, list_values, write_narrow_file};
use crate::lookups::{Lookup, check_lookups};

/// 40,000 files an hour, in a commit every 5 s.
const FILES_PER_COMMIT: usize = 56;
const COMMIT_COUNT: u32 = 10;
const SEASON_DAY_COUNT: u64 = 92;

#[derive(Clone, Copy, clap::Args)]
pub struct Options {
    #[arg(long = "days", default_value_t = 3_000, value_parser = clap::value_parser!(u64).range(SEASON_DAY_COUNT..))]
    day_count: u64,
    #[arg(long, default_value_t = 6_667)]
    files_per_day: u64,
}

pub async fn run_scenario(cluster: &mut Cluster, options: Options) -> Result<()> {
    // A node refuses an index store inside the table's location.
    let directory = cluster.store_directory().join("table");
    let mut table = DailyTable::create(directory.display().to_string(), options)?;
    let settings = format!(
        "order_column = 'day'\nmetadata_location = 'file://{}/metadata.json'",
        table.directory
    );
    cluster.start_nodes(&settings)?;
    println!(
        "indexed {} files in {:.1?}; {}",
        options.day_count * options.files_per_day,
        cluster.wait_for_snapshot(1).await?,
        cluster.describe_usage()?
    );
    cluster.wait_for_merges().await?;

    let (start_cpu_time, mut max_delay) = (cluster.sum_cpu_time()?, Duration::ZERO);
    for _ in 0..COMMIT_COUNT {
        max_delay = max_delay.max(cluster.wait_for_snapshot(table.replace_files()?).await?);
    }
    println!(
        "a commit that replaces {FILES_PER_COMMIT} files: {:.0?} of CPU, readable within {max_delay:.1?}",
        (cluster.sum_cpu_time()? - start_cpu_time) / COMMIT_COUNT
    );
    check_lookups(
        cluster,
        "one season",
        sample_lookups(options, SEASON_DAY_COUNT).take(2_000),
    )
    .await?;
    check_lookups(
        cluster,
        "all days",
        sample_lookups(options, options.day_count).take(20),
    )
    .await?;
    println!("{}", cluster.describe_usage()?);

    cluster.start_nodes(&settings)?;
    println!(
        "after all nodes were killed, the next commit was readable in {:.1?}; {}",
        cluster.wait_for_snapshot(table.replace_files()?).await?,
        cluster.describe_usage()?
    );
    Ok(())
}

fn sample_lookups(options: Options, day_count: u64) -> impl Iterator<Item = Lookup> {
    std::iter::repeat_with(move || {
        let ordinal = rand::random_range(0..options.files_per_day);
        let first_day = rand::random_range(0..=options.day_count - day_count);
        Lookup {
            parameters: format!(
                "key={}&from={first_day}&to={}",
                compute_key(ordinal),
                first_day + day_count
            ),
            expected: list_values(ordinal)
                .map(i64::from)
                .repeat(day_count as usize),
        }
    })
}

/// A table with one manifest per day. A snapshot's id is its sequence number.
struct DailyTable {
    directory: String,
    /// The name and summary of each physical file.
    files: Vec<(String, FileSummary)>,
    manifests: Vec<ManifestFile>,
    snapshots: Vec<Value>,
}

impl DailyTable {
    fn create(directory: String, options: Options) -> Result<Self> {
        fs_err::create_dir_all(format!("{directory}/data"))?;
        let write_file = |ordinal| {
            let name = format!("{:032x}.parquet", rand::random::<u128>());
            let output = BufWriter::new(fs_err::File::create(format!("{directory}/data/{name}"))?);
            Ok((name, write_narrow_file(ordinal..ordinal + 1, output)?))
        };
        let mut table = Self {
            files: (0..options.files_per_day)
                .map(write_file)
                .collect::<Result<_>>()?,
            directory,
            manifests: Vec::new(),
            snapshots: Vec::new(),
        };
        table.manifests = (0..options.day_count)
            .map(|day| table.write_manifest(day))
            .collect::<Result<_>>()?;
        table.commit_snapshot()?;
        Ok(table)
    }

    fn get_next_sequence_number(&self) -> u64 {
        self.snapshots.len() as u64 + 1
    }

    /// Replaces some files of the next unchanged day, and returns the snapshot id.
    fn replace_files(&mut self) -> Result<i64> {
        let day = self.snapshots.len();
        self.manifests[day] = self.write_manifest(day as u64)?;
        self.commit_snapshot()
    }

    /// The first `FILES_PER_COMMIT` files are new, and the others are those of the first snapshot.
    fn write_manifest(&self, day: u64) -> Result<ManifestFile> {
        let sequence_number = self.get_next_sequence_number();
        let format_directory = |number| format!("{}/day={day}-{number}", self.directory);
        let directory = format_directory(sequence_number);
        if sequence_number == 1 {
            fs_err::os::unix::fs::symlink("data", directory)?;
        } else {
            // The ledger resolves symbolic links, and would hold these as files that it has seen.
            fs_err::create_dir(&directory)?;
            for (name, _) in self.files.iter().take(FILES_PER_COMMIT) {
                let source = format!("{}/data/{name}", self.directory);
                fs_err::hard_link(source, format!("{directory}/{name}"))?;
            }
        }
        let describe_file = |(file_index, (name, summary)): (usize, &(String, FileSummary))| {
            let sequence_number = if file_index < FILES_PER_COMMIT {
                sequence_number
            } else {
                1
            };
            ManifestEntry {
                path: format!("file://{}/{name}", format_directory(sequence_number)),
                day,
                sequence_number,
                record_count: summary.record_count,
                size_bytes: summary.size_bytes,
            }
        };
        let entries: Vec<_> = self.files.iter().enumerate().map(describe_file).collect();
        let added_files = entries
            .iter()
            .filter(|entry| entry.sequence_number == sequence_number);
        let added_file_count = added_files.count() as u64;
        let path = format_directory(sequence_number) + ".avro";
        let bytes = encode_manifest(&entries, sequence_number);
        fs_err::write(&path, &bytes)?;
        Ok(ManifestFile {
            path,
            size_bytes: bytes.len() as u64,
            sequence_number,
            added_file_count,
            existing_file_count: entries.len() as u64 - added_file_count,
        })
    }

    fn commit_snapshot(&mut self) -> Result<i64> {
        let (directory, snapshot_id) = (&self.directory, self.get_next_sequence_number());
        let list_path = format!("{directory}/list-{snapshot_id}.avro");
        fs_err::write(&list_path, encode_manifest_list(&self.manifests))?;
        self.snapshots.push(json!({
            "snapshot-id": snapshot_id, "sequence-number": snapshot_id, "schema-id": 0,
            "parent-snapshot-id": (snapshot_id > 1).then_some(snapshot_id - 1),
            "timestamp-ms": chrono::Utc::now().timestamp_millis(), "manifest-list": list_path,
            "summary": {"operation": if snapshot_id > 1 { "replace" } else { "append" }},
        }));
        let fields = [(1, "listener_id", "long"), (2, "ms_played", "int"), (3, "day", "long")]
            .map(|(id, name, type_name)| json!({"id": id, "name": name, "required": true, "type": type_name}));
        let partition_field =
            json!({"source-id": 3, "field-id": 1000, "name": "day", "transform": "identity"});
        let metadata = json!({
            "format-version": 2, "table-uuid": "5d3f4a1e-0000-4000-8000-000000000001",
            "location": directory, "current-schema-id": 0,
            "schemas": [{"schema-id": 0, "type": "struct", "fields": fields}],
            "partition-specs": [{"spec-id": 0, "fields": [partition_field]}],
            "current-snapshot-id": snapshot_id, "snapshots": self.snapshots,
        });
        let temporary_path = format!("{directory}/metadata.tmp");
        fs_err::write(&temporary_path, metadata.to_string())?;
        fs_err::rename(temporary_path, format!("{directory}/metadata.json"))?;
        Ok(snapshot_id as i64)
    }
}
