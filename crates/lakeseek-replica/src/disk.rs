//! The on-disk cache of one shard's segments.
//!
//! Nothing is synced. A file is used only if its metadata matches the manifest, and every block is
//! verified when it is read, so any content that a crash leaves behind is safe.

use std::fs::{self, File};
use std::io::{self, BufWriter, Seek};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lakeseek_index::{IndexError, MergeOptions, Segment, SegmentInfo, SegmentRef, merge_segments};
use lakeseek_storage::Storage;
use lakeseek_types::{Key, Shard};
use tempfile::{NamedTempFile, TempPath};
use tokio::task::spawn_blocking;

use crate::downloader::Downloader;
use crate::error::{ReplicaError, Result, retry_corrupt_read};
use crate::manifest::{ShardStore, get_file_name, list_ancestors};
use crate::pressure::{Pressure, YieldingWriter};
use crate::segment_file::open_segment_file;

pub const WRITE_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub(crate) struct ShardDirectory {
    pub path: PathBuf,
    /// If false, every file is unlinked from its creation.
    persists_segments: bool,
    pressure: Pressure,
}

pub(crate) struct OutputFile {
    file: Arc<File>,
    /// `None` for an unlinked file.
    path: Option<TempPath>,
}

/// The output of a merge.
pub(crate) struct MergedFile {
    pub segment: Segment,
    pressure: Pressure,
    file: Arc<File>,
    /// `None` for an unlinked file.
    path: Option<TempPath>,
}

impl ShardDirectory {
    pub fn new(
        generation_directory: &Path,
        shard: Shard,
        persists_segments: bool,
        pressure: Pressure,
    ) -> Self {
        Self {
            path: generation_directory.join(shard.to_string()),
            persists_segments,
            pressure,
        }
    }

    /// Returns a handle for parts of the oldest segment if `is_part`, and else for other segments.
    pub fn select_kind(&self, is_part: bool) -> Self {
        let mut directory = self.clone();
        directory.pressure.is_for_parts = is_part;
        directory
    }

    fn get_segment_path(&self, segment: &SegmentRef) -> PathBuf {
        self.path.join(get_file_name(&segment.name))
    }

    pub fn convert_error(&self, cause: impl Into<IndexError>) -> ReplicaError {
        ReplicaError::from_cache(&self.path, cause)
    }

    fn create_directory(&self) -> Result<()> {
        fs::create_dir_all(&self.path).map_err(|cause| self.convert_error(cause))
    }

    /// Returns the size of those of `segments` that have no cached copy.
    pub fn count_missing_bytes(&self, segments: &[SegmentRef]) -> u64 {
        let missing = segments
            .iter()
            .filter(|it| !self.get_segment_path(it).exists());
        missing.map(|segment| segment.info.size_bytes).sum()
    }

    /// Fails if the file system has less than `required_bytes` free. One that reports no size passes.
    pub fn check_free_space(&self, required_bytes: u64) -> Result<()> {
        self.create_directory()?;
        let usage = rustix::fs::statvfs(&self.path)
            .ok()
            .filter(|it| it.f_blocks > 0);
        match usage.map(|usage| usage.f_bavail.saturating_mul(usage.f_frsize)) {
            Some(free_bytes) if free_bytes < required_bytes => {
                let message = format!(
                    "another shard needs {required_bytes} bytes of free disk space, but there are {free_bytes}"
                );
                Err(self.convert_error(io::Error::new(io::ErrorKind::StorageFull, message)))
            }
            _ => Ok(()),
        }
    }

    /// Opens the cached copy of `segment`, downloading it if there is no valid one.
    pub async fn load_segment(
        &self,
        store: ShardStore<'_>,
        segment: &SegmentRef,
        downloader: &Downloader,
    ) -> Result<Segment> {
        self.create_directory()?;
        let path = self.get_segment_path(segment);
        // After a split, this node may hold the segment for an ancestor.
        for ancestor in list_ancestors(store.shard) {
            let ancestor_path = self
                .path
                .with_file_name(ancestor.to_string())
                .join(get_file_name(&segment.name));
            if fs::hard_link(ancestor_path, &path).is_ok() {
                break;
            }
        }
        let open_segment = |file| self.open_probed_segment(file, &segment.info);
        if let Ok(Ok(cached)) = File::open(&path).map(Arc::new).map(open_segment) {
            return Ok(cached);
        }
        let url = store.paths.object_url(&segment.name);
        let convert_error = |cause| ReplicaError::from_download(&url, &self.path, cause);
        let _descriptor = downloader.descriptors.reserve_descriptors(1).await;
        retry_corrupt_read(|| async {
            // Unlinking leaves readers of an earlier copy undisturbed.
            remove_path(&path);
            let file = match self.persists_segments {
                true => File::create_new(&path),
                false => create_unlinked_file(&self.path),
            };
            let file = Arc::new(file.map_err(|cause| self.convert_error(cause))?);
            let download = downloader.download_segment(&url, &segment.info, &file, &self.path);
            self.pressure
                .run_transfer(file.clone(), segment.info.size_bytes, download)
                .await?;
            let downloaded = open_segment(file).map_err(convert_error)?;
            spawn_blocking(move || {
                downloaded
                    .verify_checksums(0..u64::MAX)
                    .map(|()| downloaded)
            })
            .await?
            .map_err(convert_error)
        })
        .await
        .inspect_err(|_| remove_path(&path))
    }

    /// Creates a temporary file. Its segment stays readable after that is deleted.
    pub fn create_output(&self) -> Result<OutputFile> {
        self.create_directory()?;
        let create = || -> std::io::Result<_> {
            if !self.persists_segments {
                return Ok((create_unlinked_file(&self.path)?, None));
            }
            let (file, path) = NamedTempFile::new_in(&self.path)?.into_parts();
            Ok((file, Some(path)))
        };
        let (file, path) = create().map_err(|cause| self.convert_error(cause))?;
        let file = Arc::new(file);
        Ok(OutputFile { file, path })
    }

    pub fn create_writer(&self, output: &OutputFile) -> BufWriter<YieldingWriter> {
        BufWriter::with_capacity(
            WRITE_BUFFER_BYTES,
            self.pressure.create_writer(output.file.clone()),
        )
    }

    fn open_probed_segment(
        &self,
        file: Arc<File>,
        info: &SegmentInfo,
    ) -> lakeseek_index::Result<Segment> {
        open_segment_file(file, info, self.pressure.is_cache_scarce.clone())
    }

    pub async fn upload_segment(
        &self,
        storage: &Storage,
        url: &str,
        merged: &MergedFile,
    ) -> Result<()> {
        let open_reader = || -> std::io::Result<_> {
            let mut file = merged.file.try_clone()?;
            file.rewind()?;
            Ok(file)
        };
        let reader = open_reader().map_err(|cause| self.convert_error(cause))?;
        let (upload, size_bytes) = (
            storage.upload_open_file(url, reader.into()),
            merged.segment.info().size_bytes,
        );
        Ok(merged
            .pressure
            .run_transfer(merged.file.clone(), size_bytes, upload)
            .await?)
    }

    /// Opens the segment that was written to `output`.
    pub fn open_output(&self, output: OutputFile, info: &SegmentInfo) -> Result<MergedFile> {
        let OutputFile { file, path } = output;
        let segment = self
            .open_probed_segment(file.clone(), info)
            .map_err(|cause| self.convert_error(cause))?;
        Ok(MergedFile {
            segment,
            pressure: self.pressure.clone(),
            file,
            path,
        })
    }

    /// Merges `inputs` into a temporary file.
    pub fn merge_to_file(&self, inputs: &[Segment], options: MergeOptions) -> Result<MergedFile> {
        let output = self.create_output()?;
        let info = merge_segments(inputs, options, self.create_writer(&output));
        self.open_output(output, &info.map_err(|cause| self.convert_error(cause))?)
    }

    /// Keeps `merged` as the cached copy of `segment`.
    pub fn store_segment(&self, merged: MergedFile, segment: &SegmentRef) -> Result<Segment> {
        if let Some(path) = merged.path {
            path.persist(self.get_segment_path(segment))
                .map_err(|error| self.convert_error(error.error))?;
        }
        Ok(merged.segment)
    }

    /// Unlinks every file but the copies of `segments`. Open segments stay readable.
    pub fn retain_segments(&self, segments: &[SegmentRef]) {
        retain_children(&self.path, |path| {
            segments
                .iter()
                .any(|segment| self.get_segment_path(segment) == path)
        });
    }
}

/// Creates a file without a name in `directory`, which need not exist.
pub fn create_unlinked_file(directory: &Path) -> std::io::Result<File> {
    fs::create_dir_all(directory)?;
    tempfile::tempfile_in(directory)
}

/// Removes the files and directories in `directory` that do not satisfy `is_retained`.
pub(crate) fn retain_children(directory: &Path, is_retained: impl Fn(&Path) -> bool) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if !is_retained(&entry.path()) {
            remove_path(&entry.path());
        }
    }
}

fn remove_path(path: &Path) {
    let result = if path.is_dir() {
        fs::remove_dir_all(path)
    } else {
        fs::remove_file(path)
    };
    if let Err(error) = result
        && error.kind() != std::io::ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "cannot remove cached segments");
    }
}

/// Passes the path of every file below `path` to `visit`, whether its segment is in use or not.
pub(crate) fn visit_cached_files(
    path: &Path,
    visit: &mut impl FnMut(&Path) -> lakeseek_index::Result<()>,
) -> lakeseek_index::Result<()> {
    match path.is_dir() {
        true => fs::read_dir(path)?.try_for_each(|entry| visit_cached_files(&entry?.path(), visit)),
        false => visit(path),
    }
}

/// Returns `None` if the file has been deleted. Fails while a merge or download is writing it.
pub(crate) fn open_cached_segment(path: &Path) -> lakeseek_index::Result<Option<Segment>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let size_bytes = file.metadata()?.len();
    Segment::from_source(Arc::new(file), size_bytes).map(Some)
}

/// Returns the number of records of `key` in all segment files below `directory`.
pub(crate) fn count_cached_records(directory: &Path, key: &Key) -> lakeseek_index::Result<usize> {
    let mut record_count = 0;
    visit_cached_files(directory, &mut |path| {
        let is_in_key_shard = || {
            let directory = path.parent().unwrap_or(path);
            (0..32).any(|bits| directory.ends_with(Shard::from_key(key, bits).to_string()))
        };
        record_count += match open_cached_segment(path) {
            // Some merge or download is nearly always writing a file for another shard.
            Err(_) if !is_in_key_shard() => 0,
            segment => segment?.map_or(Ok(0), |segment| segment.count_records(key))?,
        };
        Ok(())
    })?;
    Ok(record_count)
}
