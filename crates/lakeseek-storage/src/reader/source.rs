//! One request to one object, with its failure classified.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use futures::TryStreamExt;
use lakeseek_runtime::box_future;

pub(super) use crate::error_response::Failure;
use crate::http::{BodyTarget, HttpObject};
use crate::{Storage, StorageError, local};

/// The connection of a losing body is closed if more than this remains.
const MAX_DRAINED_BYTES: usize = 1 << 20;

pub(super) enum Source {
    Http(HttpObject),
    File(PathBuf),
    /// For stores and options that the minimal HTTP client does not support.
    General,
}

impl Source {
    /// Adds `span`, which is the part of a read from `target.offset` on, to the read's download.
    /// Returns the length of the body that was left unread.
    pub async fn fetch_span(
        &self,
        storage: &Storage,
        url: &str,
        span: Range<u64>,
        target: BodyTarget<'_>,
        slow_threshold: Duration,
        mut on_first_byte: impl FnMut(),
    ) -> Result<usize, Failure> {
        match self {
            Self::Http(object) => {
                let response = object
                    .send_get(span.clone(), target, slow_threshold, &mut on_first_byte)
                    .await
                    .map_err(|error| StorageError::unavailable(url, error))?;
                match response.status {
                    200 | 206 => return Ok(response.unread_length),
                    // The general client follows redirects.
                    302 | 303 | 307 | 308 => {}
                    _ => return Err(response.parse_error().to_failure(url)),
                }
            }
            Self::File(path) => {
                let read = box_future(|| local::read_range(url, path.clone(), span));
                target.write_body(read.await?);
                return Ok(0);
            }
            Self::General => {}
        }
        box_future(|| stream_span(storage, url, span, target, on_first_byte)).await
    }
}

/// Adds each chunk as it arrives, so that the read's hedges see the progress and ask for the rest.
async fn stream_span(
    storage: &Storage,
    url: &str,
    span: Range<u64>,
    BodyTarget {
        download,
        mut offset,
    }: BodyTarget<'_>,
    on_first_byte: impl FnOnce(),
) -> Result<usize, Failure> {
    let response = storage.send_range_request(url, span.clone()).await?;
    on_first_byte();
    if response.range != span {
        return Ok(0);
    }
    let mut chunks = response.into_stream();
    let convert_error = |error| StorageError::from_object_store(url, error);
    while let Some(chunk) = chunks.try_next().await.map_err(convert_error)? {
        let length = chunk.len();
        download.write_chunk(offset, chunk);
        offset += length;
        let unread_length = download.length.saturating_sub(offset);
        if unread_length > MAX_DRAINED_BYTES && download.get_position() == download.length {
            return Ok(unread_length);
        }
    }
    Ok(0)
}
