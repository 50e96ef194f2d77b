//! Scans the virtual table once, for any number of later runs.
//!
//! A saved index is the store and the catalog before the first change. A run's store has hard links
//! to its objects, which the emulator never modifies, and the run's nodes start with empty disks.
//! An index is bound to the address of its catalog, so all runs use the one in the index's directory.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::report::ScanReport;
use super::{BenchOptions, CpuPlan, build_deployment_spec, measure_backfill, wait_for_merges};
use crate::deployment::{CATALOG_FILE, Deployment, STORE_DIRECTORY};
use crate::run_context::RunContext;
use crate::scenario::Workload;
use crate::table::{BaseFiles, VirtualWriter, generate_base_files};

/// Is written last.
const DESCRIPTION_FILE: &str = "index.json";
const BASE_CATALOG_FILE: &str = "base-catalog.db";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Saved index")]
pub struct SavedIndexOptions {
    /// Scan the table of ravel on all CPUs, save its index in this new directory, and send no lookups
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["part", "synthesize_index", "emulators", "fault_plan"])]
    pub save_index: Option<PathBuf>,
    /// Serve the index of an earlier --save-index, which needs the file system of --data-dir
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["part", "synthesize_index", "emulators", "save_index"])]
    pub load_index: Option<PathBuf>,
}

impl SavedIndexOptions {
    pub fn get_directory(&self) -> Option<&PathBuf> {
        self.save_index.as_ref().or(self.load_index.as_ref())
    }
}

#[derive(Serialize, Deserialize)]
pub struct SavedIndex {
    table_fingerprint: u64,
    pub base_files: BaseFiles,
    pub scan: ScanReport,
}

impl SavedIndex {
    /// Creates and scans the table, and saves the result in `directory`.
    pub async fn create(
        context: &RunContext,
        options: &BenchOptions,
        workload: &Workload,
        cpu_plan: &CpuPlan,
        directory: &Path,
    ) -> Result<()> {
        ensure!(
            workload.schedule.virtual_table.is_some(),
            "--save-index needs the scenario ravel"
        );
        fs_err::create_dir(directory)?;
        // This fails before the scan, if `directory` is on another file system.
        let link_path = directory.join(DESCRIPTION_FILE);
        fs_err::hard_link(
            tempfile::NamedTempFile::new_in(&context.directory)?,
            &link_path,
        )?;
        fs_err::remove_file(&link_path)?;

        let store_directory = context.directory.join(STORE_DIRECTORY);
        generate_base_files(workload, &context.directory, &store_directory).await?;
        let spec = build_deployment_spec(options, workload, cpu_plan, 0)?;
        let deployment = Deployment::start(&context.directory, &spec).await?;
        let endpoints = deployment.endpoints.clone();
        let writer = VirtualWriter::create(workload.clone(), endpoints).await?;
        let base_files = writer.into_base_files().await?;
        let cluster = measure_backfill(options, cpu_plan, &deployment, None).await?;
        wait_for_merges(&deployment, options).await?;
        deployment.drain_nodes().await?;
        drop(deployment);

        let index = Self {
            table_fingerprint: compute_table_fingerprint(workload),
            base_files,
            scan: cluster.scan,
        };
        link_files(&store_directory, &directory.join(STORE_DIRECTORY))?;
        fs_err::copy(
            directory.join(CATALOG_FILE),
            directory.join(BASE_CATALOG_FILE),
        )?;
        Ok(fs_err::write(link_path, serde_json::to_vec(&index)?)?)
    }

    /// Puts the saved store in `run_directory`, and resets the catalog. Also returns a lock on that.
    pub fn load(
        directory: &Path,
        workload: &Workload,
        run_directory: &Path,
    ) -> Result<(Self, File)> {
        let file = fs_err::File::open(directory.join(DESCRIPTION_FILE))?.into_file();
        (file.try_lock()).with_context(|| format!("another run uses {}", directory.display()))?;
        let index: Self = serde_json::from_reader(&file)?;
        ensure!(
            index.table_fingerprint == compute_table_fingerprint(workload),
            "the index in {} is of another table; pass the table's options of its --save-index",
            directory.display()
        );
        link_files(
            &directory.join(STORE_DIRECTORY),
            &run_directory.join(STORE_DIRECTORY),
        )?;
        fs_err::copy(
            directory.join(BASE_CATALOG_FILE),
            directory.join(CATALOG_FILE),
        )?;
        Ok((index, file))
    }
}

fn compute_table_fingerprint(workload: &Workload) -> u64 {
    xxhash_rust::xxh3::xxh3_64(format!("{:?}", workload.schedule.virtual_table).as_bytes())
}

fn link_files(source: &Path, target: &Path) -> Result<()> {
    fs_err::create_dir_all(target)?;
    for entry in fs_err::read_dir(source)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => link_files(&entry.path(), &target.join(entry.file_name()))?,
            false => fs_err::hard_link(entry.path(), target.join(entry.file_name()))?,
        }
    }
    Ok(())
}
