//! The table's live data files, and the rows in each.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use super::contents::FileContents;
use super::format_base_file_path;
use crate::model::{CommitNumber, Deletion, History, Listener, Population};

/// The current file of one bucket and tier.
struct BaseFile {
    url: String,
    /// The file omits the rows deleted up to this commit.
    written_commit: CommitNumber,
}

struct BucketFiles {
    listeners: Vec<Listener>,
    /// One per tier.
    base_files: Vec<BaseFile>,
    appended_files: BTreeMap<String, FileContents>,
}

/// The rows to delete from one data file.
pub struct DeletedRows {
    pub bucket: u32,
    pub positions: BTreeSet<u64>,
    /// The row count of an appended file. A base file stays in the table even if it has no live row.
    removable_row_count: Option<u64>,
}

impl DeletedRows {
    /// Returns no rows, of a file that stays in the table.
    pub fn new(bucket: u32) -> Self {
        Self {
            bucket,
            positions: BTreeSet::new(),
            removable_row_count: None,
        }
    }

    /// Whether the file can be removed instead of getting a delete file.
    pub fn covers_file(&self) -> bool {
        self.removable_row_count == Some(self.positions.len() as u64)
    }
}

pub struct Inventory {
    population: Population,
    buckets: Vec<BucketFiles>,
}

impl Inventory {
    /// Returns the inventory of the base table.
    pub fn new(population: &Population) -> Self {
        let buckets = (0..)
            .zip(population.group_by_bucket())
            .map(|(bucket, listeners)| BucketFiles {
                listeners,
                base_files: (0..population.tiers.len())
                    .map(|tier_index| BaseFile {
                        url: format!("s3://{}", format_base_file_path(bucket, tier_index)),
                        written_commit: 0,
                    })
                    .collect(),
                appended_files: BTreeMap::new(),
            });
        Self {
            population: population.clone(),
            buckets: buckets.collect(),
        }
    }

    pub fn get_base_url(&self, bucket: u32, tier_index: usize) -> &str {
        &self.buckets[bucket as usize].base_files[tier_index].url
    }

    /// Describes a base file as it was first written.
    pub fn describe_base_file(&self, bucket: u32, tier_index: usize) -> FileContents {
        let listeners = &self.buckets[bucket as usize].listeners;
        FileContents::from_base(
            &self.population,
            bucket,
            listeners,
            self.population.tiers[tier_index],
        )
    }

    /// Records a rewrite at `written_commit`, and returns the URL of the replaced file.
    pub fn replace_base_file(
        &mut self,
        bucket: u32,
        tier_index: usize,
        url: String,
        written_commit: CommitNumber,
    ) -> String {
        let file = &mut self.buckets[bucket as usize].base_files[tier_index];
        std::mem::replace(
            file,
            BaseFile {
                url,
                written_commit,
            },
        )
        .url
    }

    pub fn add_file(&mut self, url: String, contents: FileContents) {
        self.buckets[contents.bucket as usize]
            .appended_files
            .insert(url, contents);
    }

    pub fn remove_file(&mut self, bucket: u32, url: &str) {
        self.buckets[bucket as usize].appended_files.remove(url);
    }

    /// Returns, by file URL, the rows that `deletions` remove from the table as of `commit`.
    pub fn locate_rows(
        &self,
        deletions: &[Deletion],
        history: &History,
        commit: CommitNumber,
    ) -> BTreeMap<String, DeletedRows> {
        let mut rows_by_url = BTreeMap::new();
        for deletion in deletions {
            let bucket = self.population.get_bucket(deletion.listener);
            let files = &self.buckets[bucket as usize];
            let base_files = files
                .base_files
                .iter()
                .enumerate()
                .map(|(tier_index, file)| {
                    let contents = self.describe_base_file(bucket, tier_index);
                    (
                        &file.url,
                        Cow::Owned(contents.apply_deletes(history, file.written_commit)),
                    )
                });
            let appended_files = files
                .appended_files
                .iter()
                .map(|(url, contents)| (url, Cow::Borrowed(contents)));
            for (url, contents) in base_files.chain(appended_files) {
                let positions = contents.find_live_positions(
                    deletion.listener,
                    deletion.range,
                    history,
                    commit,
                );
                if positions.is_empty() {
                    continue;
                }
                let rows = rows_by_url
                    .entry(url.clone())
                    .or_insert_with(|| DeletedRows {
                        bucket,
                        positions: BTreeSet::new(),
                        removable_row_count: files
                            .appended_files
                            .get(url)
                            .map(FileContents::count_rows),
                    });
                rows.positions.extend(positions);
            }
        }
        rows_by_url
    }
}
