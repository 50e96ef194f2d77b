//! Remembers the data files that have left an index, across rebuilds and replaced tables.
//!
//! Each object below `indexes/NAME/removed/` is an immutable, sorted run of path hashes. A new run
//! absorbs the small ones before it, which are deleted only after it is stored.

use std::collections::BTreeSet;

use lakeseek_metadata::{IndexPaths, StoredFormat, VersionError, read_object, write_object};
use lakeseek_replica::delete_objects;
use lakeseek_storage::Storage;
use lakeseek_table::PathHash;
use lakeseek_types::Version;
use serde::{Deserialize, Serialize};

use crate::error::Result;

const MAX_MERGED_PATH_COUNT: usize = 1 << 18;
/// At least this many paths are kept, and this many for each live file. At 8 bytes each, that is
/// as much memory as the file tracker takes.
const MIN_KEPT_PATH_COUNT: usize = 1_000_000;
const KEPT_PATHS_PER_FILE: usize = 3;

#[derive(Serialize, Deserialize)]
struct Run {
    paths: Vec<PathHash>,
}

impl StoredFormat for Run {
    const MAGIC: [u8; 4] = *b"LSRP";
    const FORMAT_VERSION: u8 = 1;

    fn find_violation(&self) -> Option<&'static str> {
        (!self.paths.is_sorted()).then_some("paths do not ascend")
    }
}

pub(super) struct RemovedPaths {
    directory_url: String,
    /// With their URLs, oldest first.
    runs: Vec<(String, Run)>,
}

impl RemovedPaths {
    pub async fn load(storage: &Storage, paths: &IndexPaths) -> Result<Self> {
        let directory_url = format!("{}/removed", paths.index_url());
        let mut runs = Vec::new();
        for object in storage.list(&directory_url).await? {
            match read_object(storage, &object.url).await {
                Err(error @ VersionError::Corrupt { .. }) => {
                    tracing::warn!(%error, "a record of removed data files is lost");
                }
                run => runs.push((object.url, run?)),
            }
        }
        Ok(Self {
            directory_url,
            runs,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn contains(&self, path: &PathHash) -> bool {
        self.runs
            .iter()
            .any(|(_, run)| run.paths.binary_search(path).is_ok())
    }

    /// Stores `paths`, which `version` with its `file_count` files lacks.
    pub async fn add_paths(
        &mut self,
        storage: &Storage,
        mut paths: BTreeSet<PathHash>,
        version: Version,
        file_count: usize,
    ) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        let mut kept_run_count = self.runs.len();
        for (_, run) in self.runs.iter().rev() {
            if run.paths.len() > 2 * paths.len()
                || run.paths.len() + paths.len() > MAX_MERGED_PATH_COUNT
            {
                break;
            }
            paths.extend(&run.paths);
            kept_run_count -= 1;
        }
        let suffix = lakeseek_runtime::random::<u64>();
        let url = format!("{}/{version:020}-{suffix:016x}", self.directory_url);
        let run = Run {
            paths: Vec::from_iter(paths),
        };
        write_object(storage, &url, &run).await?;
        let mut outdated = self.runs.split_off(kept_run_count);
        self.runs.push((url, run));
        let min_count = MIN_KEPT_PATH_COUNT.max(KEPT_PATHS_PER_FILE * file_count);
        while self.runs[1..]
            .iter()
            .map(|(_, run)| run.paths.len())
            .sum::<usize>()
            >= min_count
        {
            outdated.push(self.runs.remove(0));
        }
        let urls = outdated.into_iter().map(|(url, _)| url).collect();
        if let Err(error) = delete_objects(storage, urls).await {
            tracing::debug!(%error, "cannot delete merged records of removed data files");
        }
        Ok(())
    }
}
