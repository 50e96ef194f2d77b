//! Finds the files of a table's `_delta_log`, and relates the kernel's URLs to those of the store.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use delta_kernel::path::ParsedLogPath;
use delta_kernel::{FileMeta, Version};
use futures::future::try_join_all;
use lakeseek_source::{LoadFailure, TableError};
use lakeseek_storage::{Storage, join_url};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use roaring::RoaringTreemap;
use url::Url;
use xxhash_rust::xxh3::xxh3_64;

use crate::checkpoint::Checkpoint;

/// The kernel sees every table here, so that no character of a location needs an escape.
pub(crate) static KERNEL_ROOT: LazyLock<Url> =
    LazyLock::new(|| Url::parse("memory://delta-table/").expect("the URL is valid"));
pub(crate) const LOG_DIRECTORY: &str = "_delta_log";
const MAX_PROBE_COUNT: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct CommitFile {
    /// By the store's clock.
    pub time_ms: i64,
    pub size_bytes: u64,
    /// `None` unless it is from a listing. Azure spells a tag differently in a listing and a header.
    pub etag_hash: Option<u64>,
}

impl CommitFile {
    /// Returns whether `later`, a later description of the same file, shows another write.
    pub fn is_replaced_by(&self, later: &Self) -> bool {
        let etag_hashes = self.etag_hash.zip(later.etag_hash);
        self.size_bytes != later.size_bytes || etag_hashes.is_some_and(|(old, new)| old != new)
    }
}

pub(crate) type CommitFiles = BTreeMap<Version, CommitFile>;

/// The commits and checkpoints from some version on. It omits the optional files, namely checksums
/// and compacted commits, because writers get them wrong and a restored log can keep outdated ones.
#[derive(Clone, Default)]
pub(crate) struct LogListing {
    pub commits: CommitFiles,
    pub checkpoints: BTreeMap<Version, Checkpoint>,
}

impl LogListing {
    /// Returns the files in the order of their names, as the kernel requires.
    pub fn list_files(&self) -> Vec<FileMeta> {
        let commits = self.commits.iter().map(|(version, file)| {
            let path = format!("{LOG_DIRECTORY}/{version:020}.json");
            let url = KERNEL_ROOT.join(&path).expect("the path is valid");
            FileMeta::new(url, file.time_ms, file.size_bytes)
        });
        let parts = self.checkpoints.values().flat_map(|it| &it.files);
        let mut files = Vec::from_iter(commits.chain(parts.map(|file| file.location.clone())));
        files.sort_by(|left, right| left.location.cmp(&right.location));
        files
    }

    /// Returns the oldest version whose files follow from this listing.
    pub fn find_first_readable_version(&self) -> Option<Version> {
        let checkpoints = self.checkpoints.keys().copied();
        checkpoints.chain(self.commits.get(&0).map(|_| 0)).min()
    }

    /// Returns the newest version that has a commit or a checkpoint.
    pub fn find_last_version(&self) -> Option<Version> {
        let last_checkpoint = self.checkpoints.keys().next_back();
        last_checkpoint
            .max(self.commits.keys().next_back())
            .copied()
    }

    pub fn find_last_checkpoint(&self, versions: impl RangeBounds<Version>) -> Option<&Checkpoint> {
        Some(self.checkpoints.range(versions).next_back()?.1)
    }
}

#[derive(Clone)]
pub(crate) struct DeltaLog {
    pub storage: Storage,
    /// The table's directory, without a trailing slash.
    pub location: String,
    /// Those whose commit, when it was last fetched, had an action with `dataChange = true`.
    pub changing_versions: Arc<Mutex<RoaringTreemap>>,
}

impl DeltaLog {
    pub fn build_directory_url(&self) -> String {
        join_url(&self.location, LOG_DIRECTORY)
    }

    pub fn build_commit_url(&self, version: Version) -> String {
        format!("{}/{version:020}.json", self.build_directory_url())
    }

    /// Converts a URI of the log, which is percent-encoded and may be relative, to a literal path.
    pub fn resolve_path(&self, uri: &str) -> String {
        let uri = uri.strip_prefix(KERNEL_ROOT.as_str()).unwrap_or(uri);
        let path = percent_decode_str(uri).decode_utf8_lossy();
        let has_scheme = uri.split_once(":/").is_some_and(|(scheme, _)| {
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte);
            scheme.bytes().all(is_allowed)
        });
        match self.location.split_once("://") {
            _ if has_scheme => path.into(),
            _ if !uri.starts_with('/') => format!("{}/{path}", self.location),
            Some((scheme, rest)) => {
                let (authority, _) = rest.split_once('/').unwrap_or((rest, ""));
                format!("{scheme}://{authority}{path}")
            }
            None => path.into(),
        }
    }

    /// Returns the absolute path in `uri`, if `uri` has the scheme and authority of the table. Spark
    /// treats the two as one file.
    pub fn strip_authority<'a>(&self, uri: &'a str) -> Option<&'a str> {
        let (scheme, rest) = self.location.split_once("://").unwrap_or(("file", ""));
        let (authority, _) = rest.split_once('/').unwrap_or((rest, ""));
        let rest = uri.strip_prefix(scheme)?.strip_prefix(':')?;
        let path = match rest.strip_prefix("//") {
            Some(rest) => rest.strip_prefix(authority)?,
            None => authority.is_empty().then_some(rest)?,
        };
        path.starts_with('/').then_some(path)
    }

    /// Lists the log from `first_version` on.
    pub async fn list_from(&self, first_version: Version) -> Result<LogListing, TableError> {
        let (directory, offset) = (self.build_directory_url(), format!("{first_version:020}"));
        let objects = self.storage.list_from(&directory, Some(&offset)).await;
        let (mut commits, mut parts) = (CommitFiles::new(), Vec::new());
        for object in objects.map_err(|error| TableError::storage(&directory, error))? {
            let name = object.url[directory.len()..].trim_start_matches('/');
            let time_ms = self.truncate_time(object.last_modified.timestamp_millis());
            let url = KERNEL_ROOT.join(&format!("{LOG_DIRECTORY}/{name}")).ok();
            let file = url
                .filter(|_| !name.contains('/'))
                .and_then(|url| ParsedLogPath::new(FileMeta::new(url, time_ms, object.size)))
                .filter(|file| file.version >= first_version);
            match file {
                Some(file) if file.is_commit() => {
                    let commit = CommitFile {
                        time_ms,
                        size_bytes: object.size,
                        etag_hash: object.etag.map(|etag| xxh3_64(etag.as_bytes())),
                    };
                    commits.insert(file.version, commit);
                }
                Some(file) if file.is_checkpoint() && object.size > 0 => parts.push(file),
                _ => {}
            }
        }
        Ok(LogListing {
            commits,
            checkpoints: Checkpoint::group_files(parts),
        })
    }

    /// Reads a JSON file, which has no end marker. So the reply must have `listed_bytes`, or else the
    /// size that the store reports afterwards.
    pub async fn read_json_file(
        &self,
        url: &str,
        listed_bytes: Option<u64>,
    ) -> Result<Bytes, TableError> {
        let convert_error = |error| TableError::storage(url, error);
        let bytes = self.storage.get(url).await.map_err(convert_error)?;
        let read_bytes = bytes.len() as u64;
        let size_bytes = match listed_bytes.filter(|size| *size == read_bytes) {
            Some(size) => size,
            None => self.storage.get_size(url).await.map_err(convert_error)?,
        };
        if read_bytes == size_bytes {
            return Ok(bytes);
        }
        Err(TableError::Catalog {
            table: self.location.clone(),
            kind: LoadFailure::Transient,
            source: format!("a read of {url} returned {read_bytes} bytes, but it has {size_bytes}")
                .into(),
        })
    }

    /// `commits` may lack `version`, which costs another request.
    pub async fn fetch_commit(
        &self,
        version: Version,
        commits: &CommitFiles,
    ) -> Result<Bytes, TableError> {
        let listed_bytes = commits.get(&version).map(|file| file.size_bytes);
        let url = self.build_commit_url(version);
        let bytes = self.read_json_file(&url, listed_bytes).await?;
        self.record_data_change(version, &bytes);
        Ok(bytes)
    }

    /// Lists enough of the log to read `version`, or else the newest one. The listing starts up to
    /// `history_count` versions earlier.
    pub async fn list_for_version(
        &self,
        version: Option<Version>,
        history_count: u64,
    ) -> Result<LogListing, TableError> {
        let hint = self.read_checkpoint_hint().await?;
        let hint = hint["version"].as_u64().unwrap_or(0);
        let first_version = hint
            .min(version.unwrap_or(hint))
            .saturating_sub(history_count);
        let listing = self.list_from(first_version).await?;
        let readable = listing.find_first_readable_version();
        match readable.is_some_and(|first| version.is_none_or(|version| first <= version)) {
            false if first_version > 0 => self.list_from(0).await,
            _ => Ok(listing),
        }
    }

    /// Returns `_last_checkpoint`, or null. That file can be outdated or incomplete.
    pub async fn read_checkpoint_hint(&self) -> Result<serde_json::Value, TableError> {
        let url = format!("{}/_last_checkpoint", self.build_directory_url());
        let bytes = match self.storage.get_if_changed(&url, None).await {
            Err(error) if error.is_not_found() => None,
            result => result.map_err(|error| TableError::storage(&url, error))?,
        };
        let (bytes, _) = bytes.unwrap_or_default();
        Ok(serde_json::from_slice(&bytes).unwrap_or_default())
    }

    /// Returns the consecutive commits from `first_version` on, or at least `max_count` of them.
    /// Unlike a listing, which Azure cannot start at an offset, it costs no more in a longer log.
    pub async fn probe_commits(
        &self,
        first_version: Version,
        max_count: usize,
    ) -> Result<CommitFiles, TableError> {
        let (mut commits, mut start) = (CommitFiles::new(), first_version);
        while commits.len() < max_count {
            let end = start + (commits.len() as u64).clamp(1, MAX_PROBE_COUNT);
            let probes = (start..end).map(|version| self.find_commit_file(version));
            for (version, file) in (start..end).zip(try_join_all(probes).await?) {
                let Some(file) = file else {
                    return Ok(commits);
                };
                commits.insert(version, file);
            }
            start = end;
        }
        Ok(commits)
    }

    async fn find_commit_file(&self, version: Version) -> Result<Option<CommitFile>, TableError> {
        let url = self.build_commit_url(version);
        match self.storage.get_object_info(&url).await {
            Ok(object) => Ok(Some(CommitFile {
                time_ms: self.truncate_time(object.last_modified.timestamp_millis()),
                size_bytes: object.size,
                etag_hash: None,
            })),
            Err(error) if error.is_not_found() => Ok(None),
            Err(error) => Err(TableError::storage(&url, error)),
        }
    }

    /// A commit's time is part of its identity. A listing can have milliseconds, but
    /// `Last-Modified` has none.
    fn truncate_time(&self, time_ms: i64) -> i64 {
        match self.storage.is_local(&self.location) {
            true => time_ms,
            false => time_ms - time_ms.rem_euclid(1000),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_are_decoded_once_and_resolved_against_the_location() {
        for (location, uri, expected) in [
            ("s3://b/t%41", "a=x%253Ay/f%20g", "s3://b/t%41/a=x%3Ay/f g"),
            ("s3://b/t", "time=10:30:/f", "s3://b/t/time=10:30:/f"),
            ("s3://b/t", "gs://other/f%2B", "gs://other/f+"),
            ("s3://b/t", "/u/f", "s3://b/u/f"),
            ("/data/t", "file:/data/u/f", "file:/data/u/f"),
            ("file:///data/t", "/data/u/f", "file:///data/u/f"),
            ("/data/t", "memory://delta-table/x/v.bin", "/data/t/x/v.bin"),
        ] {
            let log = DeltaLog {
                changing_versions: Default::default(),
                storage: Storage::in_memory(),
                location: location.into(),
            };
            assert_eq!(log.resolve_path(uri), expected);
        }
    }

    #[test]
    fn only_the_authority_of_the_table_is_stripped() {
        for (location, uri, expected) in [
            ("s3://b/t", "s3://b/u/f", Some("/u/f")),
            ("s3://b/t", "s3://b2/u/f", None),
            ("s3://b/t", "s3:/u/f", None),
            ("s3://b/t", "file:/u/f", None),
            ("/data/t", "file:/u/f", Some("/u/f")),
            ("/data/t", "file://host/u/f", None),
            ("file:///data/t", "file:///u/f", Some("/u/f")),
            ("file:///data/t", "file:f", None),
        ] {
            let log = DeltaLog {
                changing_versions: Default::default(),
                storage: Storage::in_memory(),
                location: location.into(),
            };
            assert_eq!(log.strip_authority(uri), expected, "{uri}");
        }
    }
}
