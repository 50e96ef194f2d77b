//! Streams the columns of a delete file in the Avro format, a few blocks at a time.

use arrow::array::ArrayRef;
use futures::stream::{self, StreamExt, TryStreamExt};
use lakeseek_storage::Storage;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::delete_file::LeafBatches;
use crate::avro::container::MAX_BLOCK_BYTES;
use crate::avro::{AvroFile, read_avro_columns};
use crate::{DeleteFile, Field, TableError};

const READ_BYTES: u64 = 8 << 20;

/// Divides a file into valid Avro files, each with its header and some of its blocks.
struct PartReader {
    storage: Storage,
    file: DeleteFile,
    unread: std::ops::Range<u64>,
    /// The header, and the start of a block.
    buffer: Vec<u8>,
}

impl PartReader {
    async fn read_part(&mut self) -> Result<Option<Vec<u8>>, TableError> {
        let path = &self.file.path;
        while !self.unread.is_empty() {
            let end = self.unread.end.min(self.unread.start + READ_BYTES);
            let bytes = self.storage.get_range(path, self.unread.start..end).await;
            let bytes = bytes.map_err(|error| TableError::storage(path, error))?;
            self.buffer.extend_from_slice(&bytes);
            self.unread.start = end;
            if self.unread.is_empty() {
                return Ok(Some(std::mem::take(&mut self.buffer)));
            }
            let blocks = AvroFile::find_whole_blocks(&self.buffer);
            if let Some(blocks) = blocks.filter(|blocks| !blocks.is_empty()) {
                let rest = [&self.buffer[..blocks.start], &self.buffer[blocks.end..]].concat();
                self.buffer.truncate(blocks.end);
                return Ok(Some(std::mem::replace(&mut self.buffer, rest)));
            }
            if self.buffer.len() > MAX_BLOCK_BYTES {
                let reason =
                    format!("an Avro block is invalid, or exceeds {MAX_BLOCK_BYTES} bytes");
                return Err(TableError::corrupt(path, reason));
            }
        }
        Ok(None)
    }
}

/// Streams the primitive fields at the ends of `paths`.
pub(super) async fn stream_avro_columns(
    storage: &Storage,
    file: &DeleteFile,
    paths: &[Field],
) -> Result<LeafBatches, TableError> {
    let size = storage.get_size(&file.path).await;
    let reader = PartReader {
        storage: storage.clone(),
        file: file.clone(),
        unread: 0..size.map_err(|error| TableError::storage(&file.path, error))?,
        buffer: Vec::new(),
    };
    let parts = stream::try_unfold(reader, |mut reader| async move {
        Ok::<_, TableError>(reader.read_part().await?.map(|part| (part, reader)))
    });
    let (own_file, paths) = (file.clone(), paths.to_vec());
    let batches = parts.map_ok(move |part| decode_part(part, own_file.clone(), paths.clone()));
    Ok(check_row_count(batches.try_flatten().boxed(), file.clone()))
}

/// An Avro file that is truncated between two blocks is still well-formed.
fn check_row_count(batches: LeafBatches, file: DeleteFile) -> LeafBatches {
    let stream = stream::try_unfold(
        (batches, file, 0),
        |(mut batches, file, row_count)| async move {
            let batch: Option<Vec<ArrayRef>> = batches.try_next().await?;
            if batch.is_none() && row_count < file.record_count {
                let reason = format!(
                    "it has {row_count} rows, but its manifest entry records {}",
                    file.record_count
                );
                return Err(TableError::corrupt(&file.path, reason));
            }
            Ok(batch.map(|leaves| {
                let row_count = row_count + leaves[0].len() as u64;
                (leaves, (batches, file, row_count))
            }))
        },
    );
    stream.boxed()
}

fn decode_part(bytes: Vec<u8>, file: DeleteFile, paths: Vec<Field>) -> LeafBatches {
    let (sender, receiver) = mpsc::channel(1);
    let path = file.path.clone();
    let decoder = spawn_blocking(move || {
        read_avro_columns(&bytes, &file, &paths, |leaves| {
            let result = sender.blocking_send(leaves.to_vec());
            result.map_err(|_| TableError::corrupt(&file.path, "reading was cancelled"))
        })
    });
    let state = (receiver, decoder, path);
    let stream = stream::try_unfold(state, |(mut receiver, decoder, path)| async move {
        match receiver.recv().await {
            Some(leaves) => Ok(Some((leaves, (receiver, decoder, path)))),
            // Only the decoder's result tells the end of the file from a failure.
            None => match decoder.await {
                Ok(result) => result.map(|()| None),
                Err(error) => Err(TableError::corrupt(&path, error.to_string())),
            },
        }
    });
    stream.boxed()
}
