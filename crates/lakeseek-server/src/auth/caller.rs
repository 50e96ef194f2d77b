//! The permissions of an authenticated caller.

use std::num::NonZeroU32;
use std::sync::{Arc, LazyLock};

use lakeseek_query::{ErrorCode, LookupError};
use lakeseek_types::KeyType;
use prometheus::{IntCounter, IntCounterVec, register_int_counter_vec};
use xxhash_rust::xxh3::xxh3_64;

use super::rate_limiter::SubjectLimiters;
use super::{TokenDigest, compute_digest};
use crate::config::ALL_INDEXES;

static REQUESTED_KEYS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "lakeseek_caller_keys_total",
        "Keys requested, by token name or JWT issuer",
        &["caller"]
    )
    .expect("the metric name is unique")
});

#[derive(Clone)]
pub struct Caller {
    indexes: Arc<[String]>,
    /// Whether the caller may read metrics and the status of every index.
    pub can_monitor: bool,
    /// Whether the caller may change the state of an index.
    pub is_admin: bool,
    /// The text form of the only key that the caller may read.
    pub permitted_key: Option<Arc<str>>,
    /// Whether `permitted_key` applies only to the first key column that the index has had.
    pub needs_first_key_column: bool,
    /// Selects the caller's limit among `rate_limiters`.
    pub(super) subject: TokenDigest,
    name_hash: u64,
    rate_limiters: Option<Arc<SubjectLimiters>>,
    requested_keys: IntCounter,
}

impl Caller {
    pub(super) fn new(
        name: &str,
        indexes: &[String],
        can_monitor: bool,
        rate: Option<NonZeroU32>,
    ) -> Self {
        Self {
            indexes: indexes.into(),
            can_monitor,
            is_admin: false,
            permitted_key: None,
            needs_first_key_column: false,
            subject: TokenDigest::default(),
            name_hash: xxh3_64(name.as_bytes()),
            rate_limiters: rate.map(|rate| Arc::new(SubjectLimiters::new(rate))),
            requested_keys: REQUESTED_KEYS.with_label_values(&[name]),
        }
    }

    /// Identifies the caller for fair shares. The key-scoped tokens of one issuer count as one caller.
    pub fn get_share_hash(&self) -> u64 {
        match self.is_key_scoped() {
            true => self.name_hash,
            false => self.name_hash ^ xxh3_64(&self.subject),
        }
    }

    pub(super) fn new_anonymous(rate: Option<NonZeroU32>) -> Self {
        Self {
            is_admin: true,
            ..Self::new("anonymous", &[ALL_INDEXES.into()], true, rate)
        }
    }

    pub fn can_read_index(&self, index: &str) -> bool {
        self.indexes
            .iter()
            .any(|name| name == index || name == ALL_INDEXES)
    }

    pub fn can_inspect_index(&self, index: &str) -> bool {
        self.can_monitor || self.can_read_index(index)
    }

    /// A caller that is limited to one key acts for an end user, who is not told storage paths,
    /// table sizes or the causes of failures.
    pub fn is_key_scoped(&self) -> bool {
        self.permitted_key.is_some()
    }

    /// Counts `key_count` lookups against the caller's rate limit. All spellings of a claimed key
    /// in the index's key type share one limit.
    pub fn charge_lookups(
        &self,
        key_count: usize,
        get_key_type: impl FnOnce() -> Option<KeyType>,
    ) -> Result<(), LookupError> {
        self.requested_keys.inc_by(key_count as u64);
        let Some(limiters) = &self.rate_limiters else {
            return Ok(());
        };
        let rate = limiters.rate_per_second;
        if key_count > rate.get() as usize {
            return Err(ErrorCode::RateLimited.with_message(format_args!(
                "a batch of {key_count} keys exceeds max_lookups_per_second ({rate}); split it"
            )));
        }
        let canonical_key = self.permitted_key.as_ref().and_then(|text| {
            let key_type = get_key_type()?;
            key_type.format_key(&key_type.parse_key(text).ok()?)
        });
        let subject = canonical_key.map_or(self.subject, |text| compute_digest(&text));
        limiters
            .try_acquire(&subject, key_count.max(1) as u64)
            .map_err(|wait| {
                let mut error = ErrorCode::RateLimited.with_message(format_args!(
                    "the caller exceeds max_lookups_per_second ({rate})"
                ));
                error.retry_after = Some(wait);
                error
            })
    }
}
