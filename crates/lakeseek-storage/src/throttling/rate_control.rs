//! The share of its demand that a node sends to one prefix.
//!
//! All nodes see about the same share of throttled responses, so shares need no coordination, as
//! rates would. Hedges are given up first, and whole lookups only then.
//!
//! Retries keep a shortfall pending, so even a small one soon throttles a large share of requests.
//! A small share that stays small therefore does not depend on this cluster's rate, and no refusal
//! would lower it. It is left to the retries.

use std::time::Duration;

use tokio::time::Instant;

/// A window lasts for about a round trip, and longer until it has `MIN_RESPONSE_COUNT`.
const MIN_WINDOW: Duration = Duration::from_millis(50);
pub(super) const MAX_WINDOW: Duration = Duration::from_millis(500);
const MIN_RESPONSE_COUNT: f64 = 32.0;
/// `mean_throttled_share` is over about this many responses.
const MEAN_RESPONSE_COUNT: f64 = 256.0;
/// The throttled shares that hedging and refusing aim for.
const HEDGING_THROTTLED_SHARE: f64 = 0.005;
const REFUSING_THROTTLED_SHARE: f64 = 0.02;
/// Refusals start above this throttled share. Below it, retries lose under 0.1% of the reads.
const SEVERE_THROTTLED_SHARE: f64 = 0.3;
/// Below that share, refusals rise only in this many windows of an episode. If it then goes on, they
/// have had no effect, and fall again.
const MAX_TRIAL_WINDOW_COUNT: u32 = 20;
/// The changes of the shares in a window, for each excess throttled share.
const HEDGE_GAIN: f64 = 1.0;
const REFUSAL_INTEGRAL_GAIN: f64 = 0.1;
/// The same for each change of the throttled share. Without it, retries make the refusals oscillate.
const REFUSAL_PROPORTIONAL_GAIN: f64 = 0.5;
/// In T seconds without a throttled response, the admitted share rises by this times T squared. A slower
/// rise lets the store save up rate, which looks like the end of the limit, and goes to hedges.
const RELEASE_FACTOR: f64 = 0.15;
/// Hedges resume once this share of the demand is estimated to be spare, after `RECOVERY_DELAY`.
const MIN_SPARE_SHARE: f64 = 0.05;
/// A store that saves up unused rate throttles nothing for a while, so the quick recovery starts only
/// after this time without a throttled response. It then takes up to a second.
const RECOVERY_DELAY: Duration = Duration::from_secs(3);
/// While lookups are refused, one still gets through for each read in this time, and in `MAX_WINDOW`.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A control that has seen no throttled response for this long has recovered, and is removed.
const IDLE_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct RateControl {
    mode: Mode,
    mean_throttled_share: f64,
    /// That of the previous window.
    last_throttled_share: f64,
    episode: Episode,
    /// The end of the last window of an episode that had a throttled response.
    last_episode_at: Instant,
    window_start: Instant,
    response_count: f64,
    throttled_count: f64,
    last_throttled_at: Instant,
    next_probe_at: Instant,
}

#[derive(Clone, Copy)]
enum Mode {
    /// With the share of planned hedges that is sent.
    Hedging(f64),
    /// With the share of lookups that is refused, or the negated spare share.
    Refusing(f64),
}

/// The time since `mean_throttled_share` was last below `REFUSING_THROTTLED_SHARE`.
#[derive(Clone, Copy, Default)]
struct Episode {
    /// Since its start, or since its last severe window.
    window_count: u32,
    initial_refused_share: f64,
    max_throttled_share: f64,
}

impl RateControl {
    pub fn new(now: Instant) -> Self {
        Self {
            mode: Mode::Hedging(1.0),
            mean_throttled_share: 0.0,
            last_throttled_share: 0.0,
            episode: Episode::default(),
            last_episode_at: now,
            window_start: now,
            response_count: 0.0,
            throttled_count: 0.0,
            last_throttled_at: now,
            next_probe_at: now,
        }
    }

    /// Returns a control with the same shares, for a part of this one's prefix.
    pub fn split(self, now: Instant) -> Self {
        Self {
            window_start: now,
            response_count: 0.0,
            throttled_count: 0.0,
            ..self
        }
    }

    pub fn get_hedge_share(&self) -> f64 {
        match self.mode {
            Mode::Hedging(share) => share,
            Mode::Refusing(_) => 0.0,
        }
    }

    pub fn get_refused_share(&self) -> f64 {
        match self.mode {
            Mode::Hedging(_) => 0.0,
            Mode::Refusing(share) => share.max(0.0),
        }
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.last_throttled_at > IDLE_TIME
    }

    /// `random` is uniform in 0..1.
    pub fn admit_lookup(&mut self, now: Instant, read_count: usize, random: f64) -> bool {
        let is_admitted = random >= self.get_refused_share() || now >= self.next_probe_at;
        if is_admitted {
            self.next_probe_at = now + MAX_WINDOW.min(PROBE_INTERVAL * read_count as u32);
        }
        is_admitted
    }

    pub fn record_response(&mut self, now: Instant, is_throttled: bool) {
        self.response_count += 1.0;
        if is_throttled {
            self.throttled_count += 1.0;
            self.last_throttled_at = now;
        }
        self.end_window_if_due(now);
    }

    pub fn end_window_if_due(&mut self, now: Instant) {
        let min_duration = match self.response_count < MIN_RESPONSE_COUNT {
            true => MAX_WINDOW,
            false => MIN_WINDOW,
        };
        if now - self.window_start < min_duration {
            return;
        }
        self.mean_throttled_share +=
            self.compute_excess(self.mean_throttled_share, MEAN_RESPONSE_COUNT);
        if self.mean_throttled_share < REFUSING_THROTTLED_SHARE {
            self.episode = Episode {
                initial_refused_share: self.get_refused_share(),
                ..Episode::default()
            };
        } else if self.throttled_count > 0.0 {
            self.last_episode_at = now;
        }
        let (is_severe, episode) = (self.is_severe(), &mut self.episode);
        episode.window_count = (episode.window_count + 1) * u32::from(!is_severe);
        episode.max_throttled_share = episode.max_throttled_share.max(self.mean_throttled_share);
        let recovery = self.compute_recovery(now) - self.compute_recovery(self.window_start);
        self.mode = match self.mode {
            Mode::Hedging(_) if is_severe => Mode::Refusing(0.0),
            Mode::Hedging(share) => {
                let excess = self.compute_excess(HEDGING_THROTTLED_SHARE, MIN_RESPONSE_COUNT);
                Mode::Hedging((share - HEDGE_GAIN * excess + recovery).clamp(0.0, 1.0))
            }
            Mode::Refusing(share) => {
                let share = self.adjust_refused_share(share - self.compute_release(now, share));
                let share = (share - recovery).max(-MIN_SPARE_SHARE);
                match share == -MIN_SPARE_SHARE && now > self.last_episode_at + RECOVERY_DELAY {
                    true => Mode::Hedging(0.0),
                    false => Mode::Refusing(share),
                }
            }
        };
        self.last_throttled_share = self.compute_excess(0.0, MIN_RESPONSE_COUNT);
        (self.window_start, self.response_count, self.throttled_count) = (now, 0.0, 0.0);
    }

    /// Returns how far the window's throttled share exceeds `share`. A window of fewer than `min_count`
    /// responses counts in proportion.
    fn compute_excess(&self, share: f64, min_count: f64) -> f64 {
        (self.throttled_count - share * self.response_count) / self.response_count.max(min_count)
    }

    fn is_severe(&self) -> bool {
        // Three standard deviations of the count.
        let margin = 1.5 * self.response_count.sqrt();
        self.mean_throttled_share > SEVERE_THROTTLED_SHARE
            || self.throttled_count > SEVERE_THROTTLED_SHARE * self.response_count + margin
    }

    fn compute_recovery(&self, time: Instant) -> f64 {
        let duration = time - (self.last_throttled_at + RECOVERY_DELAY);
        2.0 * duration.as_secs_f64().powi(2)
    }

    /// Returns by how much the refused `share` falls in a window that ends at `now`.
    fn compute_release(&self, now: Instant, share: f64) -> f64 {
        let compute_total =
            |time: Instant| RELEASE_FACTOR * (time - self.last_throttled_at).as_secs_f64().powi(2);
        let release = compute_total(now) - compute_total(self.window_start);
        (release * (1.0 - share)).min(share.max(0.0))
    }

    fn adjust_refused_share(&self, share: f64) -> f64 {
        let excess = self.compute_excess(REFUSING_THROTTLED_SHARE, MIN_RESPONSE_COUNT);
        let change = self.compute_excess(0.0, MIN_RESPONSE_COUNT) - self.last_throttled_share;
        let increase = match self.episode.window_count <= MAX_TRIAL_WINDOW_COUNT {
            true => REFUSAL_INTEGRAL_GAIN * excess + REFUSAL_PROPORTIONAL_GAIN * change,
            false => -REFUSAL_INTEGRAL_GAIN * REFUSING_THROTTLED_SHARE,
        };
        // The store has accepted at least this share of the demand.
        let min_admitted_share =
            (1.0 - self.episode.initial_refused_share) * (1.0 - self.episode.max_throttled_share);
        (share + increase * (1.0 - share)).min(share.max(1.0 - min_admitted_share))
    }
}
