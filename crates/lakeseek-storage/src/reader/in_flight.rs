//! Lets concurrent reads of the same immutable bytes share one set of requests.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tokio::sync::oneshot;

use super::merge::MergedRead;
use crate::Result;

type ResultSender = oneshot::Sender<Result<Bytes>>;
pub(super) type ResultReceiver = oneshot::Receiver<Result<Bytes>>;
type Waiters = SmallVec<[ResultSender; 1]>;

/// The waiters of each read. The key includes the checksums, so every waiter gets verified bytes.
#[derive(Clone, Default)]
pub(super) struct InFlightReads(Arc<Mutex<foldhash::HashMap<Arc<MergedRead>, Waiters>>>);

/// The duty to run a read. Dropping it fails the waiters, so that no entry outlives its task.
pub(super) struct Registration {
    reads: InFlightReads,
    /// `None` once the entry is removed; the key may then belong to a newer read.
    read: Option<Arc<MergedRead>>,
}

impl InFlightReads {
    /// Adds a waiter. Returns a registration if the caller must run the read.
    pub fn join_read(&self, read: &Arc<MergedRead>) -> (ResultReceiver, Option<Registration>) {
        let (sender, receiver) = oneshot::channel();
        match self.0.lock().entry(read.clone()) {
            Entry::Occupied(mut entry) => {
                entry.get_mut().push(sender);
                (receiver, None)
            }
            Entry::Vacant(entry) => {
                entry.insert(smallvec![sender]);
                (
                    receiver,
                    Some(Registration {
                        reads: self.clone(),
                        read: Some(read.clone()),
                    }),
                )
            }
        }
    }
}

impl Registration {
    fn remove_waiters(&mut self) -> Waiters {
        self.read
            .take()
            .and_then(|read| self.reads.0.lock().remove(&read))
            .unwrap_or_default()
    }

    /// Returns true if no waiter is left. The read then ends without a result.
    pub fn close_if_unused(&mut self) -> bool {
        if let Some(read) = self.read.clone()
            && let Entry::Occupied(mut entry) = self.reads.0.lock().entry(read)
        {
            entry.get_mut().retain(|waiter| !waiter.is_closed());
            if entry.get().is_empty() {
                entry.remove();
                self.read = None;
            }
        }
        self.read.is_none()
    }

    pub fn send_result(mut self, result: Result<Bytes>) {
        for waiter in self.remove_waiters() {
            // The waiter may have timed out.
            let _ = waiter.send(result.clone());
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.remove_waiters();
    }
}
