//! Records each request of a lookup, for `lakeseek get --explain`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptOutcome {
    /// Still in flight.
    Pending,
    /// Its response was used.
    Won,
    /// It finished after another request for the same range.
    Lost,
    Failed,
    /// The lookup used another lookup's concurrent read, and sent no request.
    Shared,
}

/// One request to the store.
#[derive(Clone, Debug)]
pub struct AttemptTrace {
    /// The same for all requests for one merged range.
    pub read_index: usize,
    pub url: Arc<str>,
    pub offset: u64,
    pub length: u64,
    pub is_hedge: bool,
    /// Measured from the lookup's arrival, as is `finished_after`.
    pub started_after: Duration,
    pub finished_after: Option<Duration>,
    pub outcome: AttemptOutcome,
}

/// Collects the requests of one lookup. Clones share the collection.
#[derive(Clone, Debug, Default)]
pub struct ReadTrace(Arc<Mutex<Vec<AttemptTrace>>>);

impl ReadTrace {
    /// Returns the requests so far, in the order in which they started.
    pub fn list_attempts(&self) -> Vec<AttemptTrace> {
        self.0.lock().clone()
    }
}
