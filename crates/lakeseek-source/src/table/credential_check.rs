//! Obtains vended credentials for a table's new directories before a lookup reads from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;

use crate::TableSource;

/// Bounds the delay of lookups while the catalog does not answer.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct CredentialCheck {
    source: Arc<dyn TableSource>,
    /// The last `vended_hash` for which a renewal was unnecessary, or has been attempted.
    checked_hash: AtomicU64,
    renewal_lock: Mutex<()>,
}

impl CredentialCheck {
    pub fn new(source: Arc<dyn TableSource>) -> Arc<Self> {
        Arc::new(Self {
            source,
            checked_hash: AtomicU64::default(),
            renewal_lock: Mutex::default(),
        })
    }

    /// `vended_hash` is that of the version to read.
    pub async fn wait_for_directories(self: &Arc<Self>, vended_hash: Option<u64>) {
        if let Some(hash) = vended_hash.filter(|hash| !self.is_checked(*hash)) {
            // A task of its own, so that it outlasts a lookup with a short timeout.
            let _ = tokio::spawn(self.clone().renew_credentials(hash)).await;
        }
    }

    fn is_checked(&self, hash: u64) -> bool {
        self.checked_hash.load(Ordering::Acquire) == hash
    }

    async fn renew_credentials(self: Arc<Self>, hash: u64) {
        let _guard = self.renewal_lock.lock().await;
        if !self.is_checked(hash) && self.source.get_vended_hash() != Some(hash) {
            let _ =
                tokio::time::timeout(RENEWAL_TIMEOUT, self.source.renew_vended_credentials()).await;
        }
        self.checked_hash.store(hash, Ordering::Release);
    }
}
