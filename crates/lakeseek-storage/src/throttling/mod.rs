//! Adapts the request rate to a store that throttles. Pure computation: callers pass the time in.
//!
//! A store does not say which prefix its limit applies to. So a directory that is throttled more than
//! the others has a [`RateControl`] of its own. All other directories of a bucket share one, which
//! reacts sooner because it sees more responses.
//!
//! There is no state while nothing is throttled, and it is bounded for any number of
//! directories. See `journal/design/throttling.md`.

mod candidates;
mod rate_control;
#[cfg(test)]
mod simulation;

use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use prometheus::{IntGauge, register_int_gauge};
use tokio::time::Instant;

use self::candidates::Candidates;
use self::rate_control::RateControl;
use crate::hedging::ExtraRequest;

/// The most directories with a control of their own.
const MAX_DIRECTORY_COUNT: usize = 64;

static THROTTLED_PREFIXES: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "lakeseek_storage_throttled_prefixes",
        "Buckets and directories for which the node sends fewer hedges, or refuses lookups"
    )
    .expect("the metric name is unique")
});

/// Its keys are hashes of prefixes.
#[derive(Default)]
pub(crate) struct Throttling {
    buckets: HashMap<u64, (RateControl, Candidates)>,
    directories: HashMap<u64, RateControl>,
    reviewed_at: Option<Instant>,
    /// Of all controls, at `reviewed_at`.
    min_hedge_share: Option<f64>,
    /// What this instance has added to `THROTTLED_PREFIXES`.
    limited_count: i64,
}

impl Throttling {
    /// Returns the URL whose prefix refuses a lookup that reads `urls`, if one does. `random` is
    /// uniform in 0..1. One number serves all reads, so that a lookup with many is not starved.
    pub fn find_refusing_url<'a>(
        &mut self,
        now: Instant,
        urls: impl ExactSizeIterator<Item = &'a str>,
        random: impl FnOnce() -> f64,
    ) -> Option<&'a str> {
        if !self.has_controls() {
            return None;
        }
        self.review_controls(now);
        let (read_count, mut strictest) = (urls.len(), (0.0, None));
        for url in urls {
            let share = self.find_control(url).map_or(0.0, |it| it.offer_read(now));
            if share > strictest.0 {
                strictest = (share, Some(url));
            }
        }
        let url = strictest.1?;
        let control = self.find_control(url)?;
        (!control.admit_lookup(now, read_count, random())).then_some(url)
    }

    /// Returns whether `request` for `url` may be sent. `random` is uniform in 0..1.
    pub fn admit_request(
        &mut self,
        url: &str,
        request: ExtraRequest,
        random: impl FnOnce() -> f64,
    ) -> bool {
        let hedge_share = self
            .find_control(url)
            .map_or(1.0, |it| it.get_hedge_share());
        match request {
            ExtraRequest::PlannedHedge => hedge_share >= 1.0 || random() < hedge_share,
            // These are few, and each saves hundreds of milliseconds, so they stop last.
            ExtraRequest::StragglerHedge => hedge_share > 0.0,
            ExtraRequest::Retry => true,
        }
    }

    pub fn record_response(&mut self, now: Instant, url: &str, is_throttled: bool) {
        if !is_throttled && !self.has_controls() {
            return;
        }
        let (directory, bucket) = (hash_directory(url), hash_bucket(url));
        if let Some(control) = self.directories.get_mut(&directory) {
            return control.record_response(now, is_throttled);
        }
        if is_throttled {
            let create_bucket = || (RateControl::new(now), Candidates::default());
            self.buckets.entry(bucket).or_insert_with(create_bucket);
        }
        if let Some((control, candidates)) = self.buckets.get_mut(&bucket) {
            control.record_response(now, is_throttled);
            if candidates.record_response(directory, is_throttled)
                && self.directories.len() < MAX_DIRECTORY_COUNT
            {
                self.directories.insert(directory, control.split(now));
            }
        }
    }

    /// Returns whether a prefix had lost over a tenth of its hedges at the last review.
    pub fn limits_hedges(&self) -> bool {
        self.min_hedge_share.is_some_and(|share| share < 0.9)
    }

    fn has_controls(&self) -> bool {
        !self.buckets.is_empty() || !self.directories.is_empty()
    }

    fn find_control(&mut self, url: &str) -> Option<&mut RateControl> {
        if !self.has_controls() {
            return None;
        }
        let control = self.directories.get_mut(&hash_directory(url));
        control.or_else(|| Some(&mut self.buckets.get_mut(&hash_bucket(url))?.0))
    }

    /// Lets the prefixes recover that get no response, removes idle controls, and sets the metrics.
    fn review_controls(&mut self, now: Instant) {
        if self
            .reviewed_at
            .is_some_and(|time| now < time + rate_control::MAX_WINDOW)
        {
            return;
        }
        self.reviewed_at = Some(now);
        let is_needed = |control: &mut RateControl| {
            control.end_window_if_due(now);
            !control.is_idle(now)
        };
        self.buckets.retain(|_, (control, _)| is_needed(control));
        self.directories.retain(|_, control| is_needed(control));
        let bucket_controls = || self.buckets.values().map(|(control, _)| control);
        let controls = || bucket_controls().chain(self.directories.values());
        self.min_hedge_share = controls()
            .map(RateControl::get_hedge_share)
            .reduce(f64::min);
        let limited_count = controls().filter(|it| it.get_hedge_share() < 1.0).count() as i64;
        THROTTLED_PREFIXES.add(limited_count - self.limited_count);
        self.limited_count = limited_count;
    }
}

fn hash_directory(url: &str) -> u64 {
    FixedState::default().hash_one(url.rsplit_once('/').unwrap_or_default().0)
}

fn hash_bucket(url: &str) -> u64 {
    FixedState::default().hash_one(url.split('/').nth(2))
}
