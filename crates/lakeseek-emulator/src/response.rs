//! Builds and sends HTTP/1.1 responses.

use std::cell::Cell;
use std::fmt::{Display, Write as _};
use std::fs::File;
use std::io::{self, Write as _};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::StatusCode;
use httpdate::HttpDate;
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;

use crate::VirtualObject;
use crate::tls::Stream;

/// A body is paced in writes of this size. A smaller one shares one write with the head.
const WRITE_BYTES: u64 = 256 * 1024;
/// Tokio rounds a deadline up to a millisecond tick and then sleeps for whole milliseconds, so a
/// timer is this late on average.
pub(crate) const MEAN_TIMER_LATENESS: Duration = Duration::from_millis(1);

thread_local! {
    /// The buffer of the thread's last write. Reusing it saves allocating and zeroing each body.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) enum Source {
    Memory(Bytes),
    File(Arc<File>),
    Virtual(Arc<dyn VirtualObject>),
}

/// Damage to a body in transit.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Corruption {
    /// Only the first half is sent.
    Truncate,
    FlipBit,
}

/// When and how a response is sent.
pub(crate) struct Delivery {
    pub first_byte_time: Instant,
    pub bytes_per_second: Option<u64>,
    /// False for a HEAD request.
    pub includes_body: bool,
    pub corruption: Option<Corruption>,
}

impl Delivery {
    pub fn without_delay() -> Self {
        Self {
            first_byte_time: Instant::now(),
            bytes_per_second: None,
            includes_body: true,
            corruption: None,
        }
    }

    /// How many bytes of the body of `response` are sent.
    pub fn count_body_bytes(&self, response: &Response) -> u64 {
        match self.corruption {
            _ if !self.includes_body => 0,
            Some(Corruption::Truncate) => response.content_length() / 2,
            _ => response.content_length(),
        }
    }

    /// Returns the time at which the byte at `offset` is due.
    async fn wait_for_byte(&self, offset: u64) -> Instant {
        let transfer_seconds = self
            .bytes_per_second
            .map_or(0.0, |rate| offset as f64 / rate as f64);
        let deadline = self.first_byte_time + Duration::from_secs_f64(transfer_seconds);
        if deadline > Instant::now() + MEAN_TIMER_LATENESS {
            tokio::time::sleep_until(deadline - MEAN_TIMER_LATENESS).await;
        }
        deadline
    }
}

pub(crate) struct Response {
    pub status: u16,
    /// The part of `source` that forms the body.
    pub range: Range<u64>,
    source: Source,
    /// Header lines, without `Content-Length`.
    headers: String,
}

impl Response {
    pub fn new(status: u16) -> Self {
        Self {
            status,
            range: 0..0,
            source: Source::Memory(Bytes::new()),
            headers: String::with_capacity(256),
        }
    }

    pub fn from_bytes(status: u16, body: Bytes) -> Self {
        Self {
            range: 0..body.len() as u64,
            source: Source::Memory(body),
            ..Self::new(status)
        }
    }

    pub fn from_text(status: u16, content_type: &str, text: String) -> Self {
        Self::from_bytes(status, text.into()).with_header("Content-Type", content_type)
    }

    pub fn from_json(status: u16, value: &serde_json::Value) -> Self {
        Self::from_text(status, "application/json", value.to_string())
    }

    pub fn from_source(status: u16, source: Source, range: Range<u64>) -> Self {
        Self {
            range,
            source,
            ..Self::new(status)
        }
    }

    pub fn with_header(mut self, name: &str, value: impl Display) -> Self {
        // Writing to a `String` cannot fail.
        let _ = write!(self.headers, "{name}: {value}\r\n");
        self
    }

    /// Sends the response at the pace of `delivery`. Returns how late its first write began.
    pub async fn send(&self, stream: &mut Stream, delivery: &Delivery) -> io::Result<Duration> {
        let mut first_delay = None;
        let body_bytes = delivery.count_body_bytes(self);
        let flipped_offset = (delivery.corruption == Some(Corruption::FlipBit) && body_bytes > 0)
            .then(|| rand::random_range(0..body_bytes));
        for start in (0..body_bytes.max(1)).step_by(WRITE_BYTES as usize) {
            let end = body_bytes.min(start + WRITE_BYTES);
            let deadline = delivery.wait_for_byte(end).await;
            let head = if start == 0 {
                self.format_head()?
            } else {
                Vec::new()
            };
            let (mut buffer, length) = (SPARE_BUFFER.take(), head.len() + (end - start) as usize);
            buffer.resize(buffer.len().max(length), 0);
            buffer[..head.len()].copy_from_slice(&head);
            let (offset, target) = (self.range.start + start, head.len()..length);
            match &self.source {
                // A download of a large object may wait for the disk, and must not delay small reads.
                Source::File(file) if body_bytes > WRITE_BYTES => {
                    let file = file.clone();
                    let read =
                        move || (file.read_exact_at(&mut buffer[target], offset)).map(|()| buffer);
                    buffer = tokio::task::spawn_blocking(read).await??;
                }
                source => source.read_bytes(offset, &mut buffer[target])?,
            }
            let chunk = &mut buffer[head.len()..length];
            if let Some(offset) = flipped_offset.filter(|offset| (start..end).contains(offset)) {
                chunk[(offset - start) as usize] ^= 1 << rand::random_range(0..8);
            }
            first_delay.get_or_insert_with(|| deadline.elapsed());
            stream.write_all(&buffer[..length]).await?;
            SPARE_BUFFER.set(buffer);
            stream.flush().await?;
            if end < body_bytes {
                // A large body must not delay the other connections of this thread.
                tokio::task::yield_now().await;
            }
        }
        Ok(first_delay.unwrap_or_default())
    }

    pub fn content_length(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn format_head(&self) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::with_capacity(self.headers.len() + 128);
        let reason = StatusCode::from_u16(self.status)
            .ok()
            .and_then(|status| status.canonical_reason());
        write!(
            buffer,
            "HTTP/1.1 {} {}\r\n{}",
            self.status,
            reason.unwrap_or("Unknown"),
            self.headers
        )?;
        write!(buffer, "Date: {}\r\n", HttpDate::from(SystemTime::now()))?;
        if !matches!(self.status, 204 | 304) {
            write!(buffer, "Content-Length: {}\r\n", self.content_length())?;
        }
        write!(buffer, "\r\n")?;
        Ok(buffer)
    }
}

impl Source {
    fn read_bytes(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        match self {
            Source::File(file) => file.read_exact_at(output, offset)?,
            Source::Virtual(object) => object.read_bytes(offset, output),
            Source::Memory(bytes) => {
                output.copy_from_slice(&bytes[offset as usize..][..output.len()])
            }
        }
        Ok(())
    }
}
