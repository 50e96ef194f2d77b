//! Rules that select requests and make them fail.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::request::Request;

/// What happens to a selected request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    /// Replies with an HTTP error without executing the request. 503 is `SlowDown`.
    Error { status: u16 },
    /// Closes the connection without executing the request.
    Disconnect,
    /// Executes the request, then closes the connection without a reply.
    LoseReply,
    /// Executes the request, then replies with an HTTP error.
    ReplaceReply { status: u16 },
    /// Closes the connection after half of the body.
    Truncate,
    /// Sends half of the body with a matching `Content-Length`.
    ShortBody,
    /// Inverts one random bit of the response body.
    FlipBit,
    /// Executes the request late, even if the client has disconnected by then.
    DelayRequest { delay_ms: u32 },
    /// Executes the request at once and replies late.
    DelayReply { delay_ms: u32 },
    /// Multiplies the latency that the profile gives the request.
    Slow { factor: u16 },
    /// Replaces the profile's speed of the request and response bodies.
    Bandwidth { bytes_per_second: NonZeroU64 },
    /// Executes the request at once and replies when the rule is removed.
    HoldReply,
}

/// Applies a fault to the requests that meet all of its conditions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultRule {
    pub fault: Fault,
    /// A prefix of `BUCKET/KEY`. `_catalog/` selects the REST catalog.
    #[serde(default)]
    pub prefix: String,
    /// A suffix of `BUCKET/KEY`.
    #[serde(default)]
    pub suffix: String,
    /// An HTTP method. Defaults to all.
    pub method: Option<String>,
    /// The access key that signed the request, which can identify one client. Defaults to all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub access_key_id: Option<String>,
    /// Defaults to 1.
    pub probability: Option<f64>,
    /// The rule applies to at most this many requests.
    pub max_count: Option<u64>,
}

impl FaultRule {
    /// Applies `fault` to every request whose `BUCKET/KEY` starts with `prefix`.
    pub fn new(prefix: &str, fault: Fault) -> Self {
        Self {
            fault,
            prefix: prefix.to_owned(),
            suffix: String::new(),
            method: None,
            access_key_id: None,
            probability: None,
            max_count: None,
        }
    }

    #[must_use]
    pub fn with_suffix(self, suffix: &str) -> Self {
        Self {
            suffix: suffix.to_owned(),
            ..self
        }
    }

    #[must_use]
    pub fn with_method(self, method: &str) -> Self {
        Self {
            method: Some(method.to_owned()),
            ..self
        }
    }

    #[must_use]
    pub fn with_max_count(self, max_count: u64) -> Self {
        Self {
            max_count: Some(max_count),
            ..self
        }
    }

    fn selects(&self, request: &Request) -> bool {
        request.path.starts_with(&self.prefix)
            && request.path.ends_with(&self.suffix)
            && self
                .method
                .as_ref()
                .is_none_or(|method| method.eq_ignore_ascii_case(request.method.as_str()))
            && (self.access_key_id.is_none()
                || self.access_key_id.as_deref() == crate::s3::find_access_key_id(request))
            && self
                .probability
                .is_none_or(|probability| rand::random::<f64>() < probability)
    }
}

pub(crate) struct ActiveRule {
    pub rule: FaultRule,
    selected_count: AtomicU64,
    held_count: AtomicU64,
    removed: CancellationToken,
}

impl ActiveRule {
    pub async fn hold_until_removed(&self) {
        self.held_count.fetch_add(1, Ordering::SeqCst);
        self.removed.cancelled().await;
    }
}

/// The active rules. The first one that selects a request applies.
#[derive(Default)]
pub(crate) struct FaultInjector {
    rules: RwLock<Vec<Arc<ActiveRule>>>,
}

impl FaultInjector {
    pub fn add_rule(&self, rule: FaultRule) {
        self.rules.write().push(Arc::new(ActiveRule {
            rule,
            selected_count: AtomicU64::new(0),
            held_count: AtomicU64::new(0),
            removed: CancellationToken::new(),
        }));
    }

    pub fn list_rules(&self) -> Vec<FaultRule> {
        self.rules
            .read()
            .iter()
            .map(|active| active.rule.clone())
            .collect()
    }

    pub fn clear_rules(&self) {
        self.rules
            .write()
            .drain(..)
            .for_each(|active| active.removed.cancel());
    }

    pub fn release_replies(&self) {
        self.rules
            .write()
            .extract_if(.., |active| active.rule.fault == Fault::HoldReply)
            .for_each(|active| active.removed.cancel());
    }

    pub fn count_held_replies(&self) -> usize {
        self.rules
            .read()
            .iter()
            .map(|active| active.held_count.load(Ordering::SeqCst) as usize)
            .sum()
    }

    pub fn find_rule(&self, request: &Request) -> Option<Arc<ActiveRule>> {
        let rules = self.rules.read();
        let mut selecting = rules.iter().filter(|active| active.rule.selects(request));
        selecting
            .find(|active| {
                active.rule.max_count.is_none_or(|max_count| {
                    active.selected_count.fetch_add(1, Ordering::Relaxed) < max_count
                })
            })
            .cloned()
    }
}
