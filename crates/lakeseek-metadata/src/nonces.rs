//! Detects that one number names two versions.
//!
//! After a restore of the index store, a leader with a slow clock can issue a lost version's number
//! again. So each version also has a random *nonce*, which accompanies every stored reference to it.
//! A node accepts only the first nonce that it sees for a number, and can then key its caches by
//! numbers alone.

use std::collections::BTreeMap;

use lakeseek_types::Version;

/// At the highest rate of publications, these are the versions of more than two hours.
const MAX_NONCE_COUNT: usize = 4096;

/// `None` if the object was written by a release before 0.3.1.
pub type VersionNonce = Option<u64>;

/// By version and incarnation.
#[derive(Default)]
pub(crate) struct KnownNonces(BTreeMap<(Version, u64), u64>);

impl KnownNonces {
    /// Returns false if `version` is known with another nonce.
    pub fn record_nonce(&mut self, incarnation: u64, version: Version, nonce: u64) -> bool {
        let known = *self.0.entry((version, incarnation)).or_insert(nonce);
        if self.0.len() > MAX_NONCE_COUNT {
            self.0.pop_first();
        }
        known == nonce
    }
}
