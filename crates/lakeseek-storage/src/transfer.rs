//! Uploads local files, in parts.

use std::path::Path;

use object_store::buffered::BufWriter;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::clients::{Retries, Upload};
use crate::{Result, Storage, StorageError};

const TRANSFER_PART_BYTES: usize = 16 << 20;
/// S3's minimum. A part is sent at full speed, so a paced upload has the smallest ones.
const PACED_PART_BYTES: usize = 5 << 20;
/// S3's limit for one multipart upload.
const MAX_PART_COUNT: u64 = 10_000;
const TRANSFER_CONCURRENCY: usize = 4;

impl Storage {
    /// Uploads the local file `source_path`, in parts if it is large.
    pub async fn upload_file(&self, url: &str, source_path: &Path) -> Result<()> {
        let file = tokio::fs::File::open(source_path)
            .await
            .map_err(|error| StorageError::unavailable(&source_path.to_string_lossy(), error))?;
        self.upload_open_file(url, file).await
    }

    /// Uploads `file` from its current position, in parts if it is large.
    pub async fn upload_open_file(&self, url: &str, file: tokio::fs::File) -> Result<()> {
        let (store, path) = self.resolve_store(url, Retries::Enabled)?;
        let metadata = file
            .metadata()
            .await
            .map_err(|error| StorageError::unavailable(url, error))?;
        let mut reader = BufReader::with_capacity(1 << 20, file);
        let mut extensions = http::Extensions::new();
        extensions.insert(Upload);
        let is_paced = self.flow.iter().any(|flow| flow.compute_rate().is_some());
        let part_bytes = choose_part_bytes(metadata.len(), is_paced);
        let mut writer = BufWriter::with_capacity(store, path, part_bytes)
            .with_extensions(extensions)
            .with_max_concurrency(TRANSFER_CONCURRENCY);
        let buffered_bytes = metadata
            .len()
            .min((part_bytes * TRANSFER_CONCURRENCY) as u64);
        let copy = async {
            while let chunk @ [_, ..] = reader.fill_buf().await? {
                let length = chunk.len();
                if let Some(flow) = &self.flow {
                    flow.wait_for_turn(length as u64).await;
                }
                let write = writer.write_all(chunk);
                self.overdue
                    .track_request(url, buffered_bytes, write)
                    .await?;
                reader.consume(length);
            }
            std::io::Result::Ok(())
        };
        if let Err(error) = copy.await {
            // The copy error is the one to report; a failed abort only leaves unused parts.
            let _ = writer.abort().await;
            return Err(StorageError::unavailable(url, error));
        }
        self.overdue
            .track_request(url, buffered_bytes, writer.shutdown())
            .await
            .map_err(|error| StorageError::unavailable(url, error))
    }
}

fn choose_part_bytes(file_bytes: u64, is_paced: bool) -> usize {
    let min_bytes = match is_paced {
        true => PACED_PART_BYTES,
        false => TRANSFER_PART_BYTES,
    };
    min_bytes.max(file_bytes.div_ceil(MAX_PART_COUNT) as usize)
}

#[cfg(test)]
mod tests {
    #[test]
    fn uploads_stay_within_the_part_limits_of_s3() {
        for file_bytes in [0, (16 << 20) * 10_000 + 1, 5 << 40] {
            let part_bytes = super::choose_part_bytes(file_bytes, true) as u64;
            assert!((5 << 20..=5 << 30).contains(&part_bytes));
            assert!(file_bytes.div_ceil(part_bytes) <= 10_000);
        }
    }
}
