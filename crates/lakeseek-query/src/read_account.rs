//! Attributes a lookup's reads to its caller, and bounds their number.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering::Relaxed;

use lakeseek_storage::CallerUsage;
use serde::{Deserialize, Serialize};

use crate::error::{ErrorCode, Result};
use crate::probing::IndexReader;

/// What all lookups of one token name or JWT issuer share. A forwarded lookup carries it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Terms", into = "Terms")]
pub struct ReadAccount {
    terms: Terms,
    pub(crate) usage: CallerUsage,
}

#[derive(Clone, Serialize, Deserialize)]
struct Terms {
    caller_name: String,
    max_reads: Option<NonZeroU32>,
}

impl ReadAccount {
    pub fn new(caller_name: &str, max_reads: Option<NonZeroU32>) -> Self {
        let caller_name = caller_name.into();
        Terms {
            caller_name,
            max_reads,
        }
        .into()
    }
}

impl IndexReader<'_> {
    /// Counts `added_count` reads before they start, and refuses the lookup if it has too many.
    pub fn charge_reads(self, added_count: usize) -> Result<()> {
        let read_count = self.read_count.fetch_add(added_count, Relaxed) + added_count;
        let account = self.query.read_account.as_ref();
        match account.and_then(|account| account.terms.max_reads) {
            Some(limit) if read_count > limit.get() as usize => Err(ErrorCode::TooManyReads
                .with_message(format_args!(
                    "the lookup needs more reads than the caller's max_reads ({limit}); \
                     use limit, from, to, fewer columns or fewer keys"
                ))),
            _ => Ok(()),
        }
    }
}

impl From<Terms> for ReadAccount {
    fn from(terms: Terms) -> Self {
        let usage = CallerUsage::new(&terms.caller_name);
        Self { terms, usage }
    }
}

impl From<ReadAccount> for Terms {
    fn from(account: ReadAccount) -> Self {
        account.terms
    }
}
