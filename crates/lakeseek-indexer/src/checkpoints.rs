//! Reads and writes checkpoints, which can be too large for memory.

use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::VersionError;
use lakeseek_storage::Storage;
use tempfile::NamedTempFile;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::error::{IndexingError, Result};

/// A larger checkpoint is written through the local disk, which may be full, and is read in parts.
const MAX_IN_MEMORY_BYTES: u64 = 32 << 20;
const PART_BYTES: u64 = 4 << 20;
const MAX_CONCURRENT_PARTS: usize = 8;
/// A larger object is read in only some checks, so their mean cost is bounded.
const MEAN_VERIFIED_BYTES: u64 = 256 << 10;

/// Returns whether this check should read the object at `url`. Fails if it is missing.
pub(crate) async fn sample_object(storage: &Storage, url: &str) -> Result<bool> {
    Ok(lakeseek_runtime::random_range(0..=storage.get_size(url).await?) <= MEAN_VERIFIED_BYTES)
}

pub(crate) fn convert_decode_error(url: &str, error: impl ToString) -> IndexingError {
    VersionError::Corrupt {
        url: url.into(),
        reason: error.to_string(),
    }
    .into()
}

/// Lets a blocking thread decode a checkpoint during its download.
struct PartReader {
    parts: mpsc::Receiver<Bytes>,
    part: Bytes,
}

impl Read for PartReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.part.is_empty() {
            self.part = self.parts.blocking_recv().unwrap_or_default();
        }
        (&mut self.part).reader().read(buffer)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct CheckpointStore<'a> {
    pub storage: &'a Storage,
    pub temporary_directory: &'a Path,
}

impl CheckpointStore<'_> {
    pub async fn read_checkpoint<T: Send + 'static, E: ToString + Send + 'static>(
        self,
        url: &str,
        decode: fn(&mut dyn Read) -> Result<T, E>,
    ) -> Result<T> {
        let size_bytes = self.storage.get_size(url).await?;
        let result = if size_bytes <= MAX_IN_MEMORY_BYTES {
            decode(&mut &self.storage.get(url).await?[..])
        } else {
            let (sender, parts) = mpsc::channel(1);
            let decoding = spawn_blocking(move || {
                let part = Bytes::new();
                decode(&mut PartReader { parts, part })
            });
            // A failed download truncates the input, and must not count as a corrupt checkpoint.
            self.download_parts(url, size_bytes, sender).await?;
            decoding.await?
        };
        result.map_err(|error| convert_decode_error(url, error))
    }

    pub async fn write_checkpoint(
        self,
        url: &str,
        estimated_bytes: u64,
        encode: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        if estimated_bytes <= MAX_IN_MEMORY_BYTES {
            let mut bytes = Vec::new();
            encode(&mut bytes).expect("writing to a Vec cannot fail");
            return Ok(self.storage.put(url, bytes.into()).await?);
        }
        let file = self.create_temporary_file()?;
        let write_file = move || {
            let mut writer = BufWriter::new(file.as_file());
            encode(&mut writer)?;
            writer.flush()?;
            drop(writer);
            Ok(file)
        };
        let file = spawn_blocking(write_file)
            .await?
            .map_err(|cause| self.convert_file_error(cause))?;
        Ok(self.storage.upload_file(url, file.path()).await?)
    }

    /// Ends early once `sender` has no receiver.
    async fn download_parts(
        self,
        url: &str,
        size_bytes: u64,
        sender: mpsc::Sender<Bytes>,
    ) -> Result<()> {
        let mut parts = stream::iter((0..size_bytes).step_by(PART_BYTES as usize))
            .map(|start| {
                self.storage
                    .get_range(url, start..size_bytes.min(start + PART_BYTES))
            })
            .buffered(MAX_CONCURRENT_PARTS);
        while let Some(part) = parts.try_next().await?
            && sender.send(part).await.is_ok()
        {}
        Ok(())
    }

    fn create_temporary_file(self) -> Result<NamedTempFile> {
        std::fs::create_dir_all(self.temporary_directory)
            .and_then(|()| NamedTempFile::new_in(self.temporary_directory))
            .map_err(|cause| self.convert_file_error(cause))
    }

    fn convert_file_error(self, cause: io::Error) -> IndexingError {
        IndexingError::TemporaryFile {
            directory: self.temporary_directory.display().to_string(),
            cause,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const URL: &str = "s3://index/checkpoint";

    fn read_all(reader: &mut dyn Read) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        match bytes.len() as u64 > MAX_IN_MEMORY_BYTES {
            true => Ok(bytes),
            false => Err(io::Error::other("truncated")),
        }
    }

    #[tokio::test]
    async fn a_large_checkpoint_is_decoded_without_the_local_disk() {
        let content =
            Bytes::from_iter((0..MAX_IN_MEMORY_BYTES + 7).map(|offset| (offset % 251) as u8));
        let storage = Storage::in_memory();
        storage.put(URL, content.clone()).await.unwrap();
        let store = CheckpointStore {
            storage: &storage,
            temporary_directory: Path::new("/dev/null"),
        };
        assert!(store.read_checkpoint(URL, read_all).await.unwrap() == content);
        let rejection = store
            .read_checkpoint(URL, |_| Err::<(), _>("invalid"))
            .await;
        assert!(rejection.unwrap_err().is_index_damage());
    }
}
