//! The bytes of one read, which all of its requests fill together.
//!
//! Whichever response is furthest appends, and the others skip what is already there. A later request
//! asks only for the rest. The read's checksums cover the result, whatever its sources.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

/// A body that is this many times slower than the store's usual ones is worth a hedge.
const MAX_SLOWDOWN: f64 = 3.0;

pub(crate) struct Download {
    pub length: usize,
    stall_time: Duration,
    transfer_seconds_per_byte: f64,
    state: Mutex<DownloadState>,
    /// The masks of the addresses that its requests have gone to.
    pub(super) used_addresses: AtomicU64,
}

#[derive(Default)]
pub(super) struct DownloadState {
    pub body: BytesMut,
    /// The length of `body`, also after it has been taken.
    pub position: usize,
    /// The first and the latest time at which `body` grew, if it was then incomplete.
    progress_times: Option<(Instant, Instant)>,
}

impl Download {
    pub fn new(length: usize, stall_time: Duration, transfer_seconds_per_byte: f64) -> Self {
        Self {
            length,
            stall_time,
            transfer_seconds_per_byte,
            state: Mutex::default(),
            used_addresses: AtomicU64::default(),
        }
    }

    /// Returns the number of bytes that have arrived.
    pub fn get_position(&self) -> usize {
        self.state.lock().position
    }

    /// Returns whether the body has started, and is arriving at about the usual rate.
    pub fn is_arriving(&self, now: Instant) -> bool {
        let state = self.state.lock();
        let allowed_seconds = MAX_SLOWDOWN * self.transfer_seconds_per_byte * state.position as f64;
        state.progress_times.is_some_and(|(first, latest)| {
            now - latest < self.stall_time
                && now - first < self.stall_time + Duration::from_secs_f64(allowed_seconds)
        })
    }

    /// Appends those of `bytes`, which belong at `offset`, that continue the body.
    pub fn write_at(&self, offset: usize, bytes: BytesMut) {
        let mut state = self.state.lock();
        let Some(known_length) = state
            .position
            .checked_sub(offset)
            .filter(|length| *length < bytes.len())
        else {
            return;
        };
        if state.position == 0 {
            state.body = bytes;
        } else {
            state.body.extend_from_slice(&bytes[known_length..]);
        }
        state.record_progress(self.length);
    }

    /// Like `write_at`, but allocates the whole body at its first chunk.
    pub fn write_chunk(&self, offset: usize, chunk: Bytes) {
        let mut bytes = BytesMut::from(chunk);
        if offset == 0 && self.get_position() == 0 {
            bytes.reserve(self.length.saturating_sub(bytes.len()));
        }
        self.write_at(offset, bytes);
    }

    /// Returns the complete body, once.
    pub fn take_body(&self) -> Option<Bytes> {
        let body = &mut self.state.lock().body;
        (body.len() == self.length).then(|| std::mem::take(body).freeze())
    }

    /// Starts over, after the body failed its checksum.
    pub fn reset(&self) {
        *self.state.lock() = DownloadState::default();
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, DownloadState> {
        self.state.lock()
    }
}

impl DownloadState {
    /// Call it after appending to `body`. Drops any bytes beyond `length`.
    pub fn record_progress(&mut self, length: usize) {
        self.body.truncate(length);
        self.position = self.body.len();
        if self.position < length {
            let now = Instant::now();
            self.progress_times.get_or_insert((now, now)).1 = now;
        }
    }
}
