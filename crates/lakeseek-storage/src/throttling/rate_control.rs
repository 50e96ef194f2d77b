//! The share of its demand that a node sends to one prefix.
//!
//! All nodes see about the same share of throttled responses, so shares need no coordination, as
//! rates would. Hedges are given up first, and whole lookups only then.
//!
//! Retries keep a shortfall pending, so even a small one soon throttles a large share of requests.
//! A small share that stays small therefore does not depend on this cluster's rate, and no refusal
//! would lower it. It is left to the retries.
//!
//! While lookups are refused, each retry takes the place of a new read, whose lookup is refused. That
//! refuses exactly the shortfall, without a gain that could overshoot. To save most of those retries,
//! the share that the store accepted in one period, and slightly more, is admitted in the next.

use std::ops::Range;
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
/// Some lookups get through to a store that accepts nothing, to find out when it does again.
const MIN_ADMITTED_SHARE: f64 = 0.01;
/// The change of the hedged share in a window, for each excess throttled share.
const HEDGE_GAIN: f64 = 1.0;
/// The window while lookups are refused. It outlasts most retries of the previous one.
const REFUSAL_PERIOD: Duration = Duration::from_millis(500);
/// A period is futile if its throttled share is about the earlier one. After this many in a row, the
/// admitted share rises again, until that has an effect.
const MAX_FUTILE_PERIOD_COUNT: u32 = 3;
const UNCHANGED_RATIOS: Range<f64> = 0.7..1.4;
/// A period with no larger throttled share is within the noise of `REFUSING_THROTTLED_SHARE`.
const MAX_SETTLED_THROTTLED_SHARE: f64 = 0.06;
/// While the throttling stays severe, a lower share is tried again after this many.
const TRIAL_INTERVAL_PERIOD_COUNT: u32 = 20;
/// For this long, throttled responses are due to the hedges that were in flight, and refuse no lookup.
const HEDGE_DRAIN_TIME: Duration = Duration::from_millis(100);
/// In T seconds without a throttled response, the admitted share rises by about this fraction
/// times T squared.
const RELEASE_FACTOR: f64 = 0.12;
/// A small throttled share may have another cause, so the admitted share also rises with the cube of
/// the periods of a [`Plateau`]. It doubles in the period of this number.
const DOUBLING_PERIOD_COUNT: f64 = 25.0;
/// A store that saves up unused rate throttles nothing for a while, so hedges resume only after this
/// time without a throttled response. That then takes up to a second.
const RECOVERY_DELAY: Duration = Duration::from_secs(3);
/// A control that has seen no throttled response for this long has recovered, and is removed.
const IDLE_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct RateControl {
    mode: Mode,
    mean_throttled_share: f64,
    window_start: Instant,
    response_count: f64,
    throttled_count: f64,
    /// The reads of admitted and of refused lookups.
    offered_read_count: f64,
    last_throttled_at: Instant,
}

#[derive(Clone, Copy)]
enum Mode {
    /// With the share of planned hedges that is sent.
    Hedging(f64),
    Refusing(Refusal),
}

#[derive(Clone, Copy)]
struct Refusal {
    admitted_share: f64,
    /// The throttled requests for which no read has been refused yet.
    owed_read_count: f64,
    /// That of the last period that was not futile. `None` in the first, which has the backlog that started it.
    last_throttled_share: Option<f64>,
    futile_period_count: u32,
    plateau: Plateau,
    /// The end of the last period that showed a shortfall.
    last_shortfall_at: Instant,
}

/// The latest periods whose throttled shares were about the same.
#[derive(Clone, Copy, Default)]
struct Plateau {
    period_count: f64,
    mean_throttled_share: f64,
}

impl Plateau {
    fn add_period(&mut self, throttled_share: f64, response_count: f64) {
        let change = throttled_share - self.mean_throttled_share;
        let deviation = (self.mean_throttled_share / response_count.max(1.0)).sqrt();
        if change.abs() > REFUSING_THROTTLED_SHARE + 3.0 * deviation {
            self.period_count = 0.0;
        }
        self.period_count += 1.0;
        self.mean_throttled_share += change / self.period_count;
    }
}

impl RateControl {
    pub fn new(now: Instant) -> Self {
        Self {
            mode: Mode::Hedging(1.0),
            mean_throttled_share: 0.0,
            window_start: now,
            response_count: 0.0,
            throttled_count: 0.0,
            offered_read_count: 0.0,
            last_throttled_at: now,
        }
    }

    /// Returns a control with the same shares, for a part of this one's prefix.
    pub fn split(mut self, now: Instant) -> Self {
        self.start_window(now);
        self
    }

    pub fn get_hedge_share(&self) -> f64 {
        match self.mode {
            Mode::Hedging(share) => share,
            Mode::Refusing(_) => 0.0,
        }
    }

    /// Counts a read of a new lookup. Returns the probability that the lookup is refused.
    pub fn offer_read(&mut self, now: Instant) -> f64 {
        self.offered_read_count += 1.0;
        self.get_refused_share(now)
    }

    fn get_refused_share(&self, now: Instant) -> f64 {
        let Mode::Refusing(refusal) = self.mode else {
            return 0.0;
        };
        match refusal.owed_read_count > 0.0 && now - self.last_throttled_at < REFUSAL_PERIOD {
            true => 1.0,
            false => 1.0 - refusal.admitted_share,
        }
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now - self.last_throttled_at > IDLE_TIME
    }

    /// `random` is uniform in 0..1.
    pub fn admit_lookup(&mut self, now: Instant, read_count: usize, random: f64) -> bool {
        let is_admitted = random >= self.get_refused_share(now);
        if let Mode::Refusing(refusal) = &mut self.mode
            && !is_admitted
            && random >= 1.0 - refusal.admitted_share
        {
            refusal.owed_read_count -= read_count as f64;
        }
        is_admitted
    }

    pub fn record_response(&mut self, now: Instant, is_throttled: bool) {
        self.response_count += 1.0;
        if is_throttled {
            self.throttled_count += 1.0;
            self.last_throttled_at = now;
            if let Mode::Refusing(refusal) = &mut self.mode
                && (refusal.last_throttled_share.is_some()
                    || now - self.window_start > HEDGE_DRAIN_TIME)
            {
                refusal.owed_read_count += 1.0;
            }
        }
        self.end_window_if_due(now);
    }

    pub fn end_window_if_due(&mut self, now: Instant) {
        let min_duration = match self.mode {
            Mode::Refusing(_) => REFUSAL_PERIOD,
            Mode::Hedging(_) if self.is_severe() => Duration::ZERO,
            Mode::Hedging(_) if self.response_count < MIN_RESPONSE_COUNT => MAX_WINDOW,
            Mode::Hedging(_) => MIN_WINDOW,
        };
        if now - self.window_start < min_duration {
            return;
        }
        self.mean_throttled_share +=
            self.compute_excess(self.mean_throttled_share, MEAN_RESPONSE_COUNT);
        self.mode = match self.mode {
            Mode::Hedging(_) if self.is_severe() => Mode::Refusing(Refusal {
                admitted_share: 1.0,
                owed_read_count: 0.0,
                last_throttled_share: None,
                futile_period_count: 0,
                plateau: Plateau::default(),
                last_shortfall_at: now,
            }),
            Mode::Hedging(share) => {
                let excess = self.compute_excess(HEDGING_THROTTLED_SHARE, MIN_RESPONSE_COUNT);
                let recovery = 2.0 * self.compute_growth(now, RECOVERY_DELAY);
                Mode::Hedging((share - HEDGE_GAIN * excess + recovery).clamp(0.0, 1.0))
            }
            Mode::Refusing(refusal) => self.end_refusal_period(now, refusal),
        };
        self.start_window(now);
    }

    fn start_window(&mut self, now: Instant) {
        (self.window_start, self.response_count, self.throttled_count) = (now, 0.0, 0.0);
        self.offered_read_count = 0.0;
    }

    fn end_refusal_period(&mut self, now: Instant, mut refusal: Refusal) -> Mode {
        let throttled_share = self.compute_excess(0.0, MIN_RESPONSE_COUNT);
        let Some(last_share) = refusal.last_throttled_share else {
            refusal.last_throttled_share = Some(f64::INFINITY);
            return Mode::Refusing(refusal);
        };
        let is_settled = throttled_share <= MAX_SETTLED_THROTTLED_SHARE;
        let is_futile = !is_settled && UNCHANGED_RATIOS.contains(&(throttled_share / last_share));
        refusal.futile_period_count =
            (refusal.futile_period_count + 1) % TRIAL_INTERVAL_PERIOD_COUNT * u32::from(is_futile);
        if !is_futile {
            refusal.last_throttled_share = Some(if is_settled {
                f64::INFINITY
            } else {
                throttled_share
            });
        }
        // The reads that were owed for a whole period would be retries that have ended.
        refusal.owed_read_count = refusal.owed_read_count.min(self.throttled_count / 2.0);
        // The first is too low beside the retries of earlier periods, and the second if lookups share reads.
        let accepted_share = f64::max(
            refusal.admitted_share * (1.0 - throttled_share),
            (self.response_count - self.throttled_count)
                / self.offered_read_count.max(MIN_RESPONSE_COUNT),
        );
        refusal
            .plateau
            .add_period(throttled_share, self.response_count);
        let release = RELEASE_FACTOR * self.compute_growth(now, Duration::ZERO)
            + (refusal.plateau.period_count / DOUBLING_PERIOD_COUNT).powi(3);
        let has_no_effect = refusal.futile_period_count >= MAX_FUTILE_PERIOD_COUNT;
        let admitted_share = match has_no_effect {
            true => {
                refusal.admitted_share
                    / (1.0 - throttled_share).powi(MAX_FUTILE_PERIOD_COUNT as i32)
            }
            false => accepted_share * (1.0 + REFUSING_THROTTLED_SHARE + release),
        };
        if admitted_share < 1.0 && self.throttled_count > 0.0 {
            refusal.last_shortfall_at = now;
        }
        refusal.admitted_share = admitted_share.clamp(MIN_ADMITTED_SHARE, 1.0);
        let has_recovered =
            now - refusal.last_shortfall_at.min(self.last_throttled_at) > RECOVERY_DELAY;
        if has_recovered {
            self.mean_throttled_share = 0.0;
        }
        match has_recovered || has_no_effect && admitted_share >= 1.0 && !self.is_severe() {
            true => Mode::Hedging((2.0 * self.compute_growth(now, RECOVERY_DELAY)).min(1.0)),
            false => Mode::Refusing(refusal),
        }
    }

    /// Returns how far the window's throttled share exceeds `share`. A window of fewer than `min_count`
    /// responses counts in proportion.
    fn compute_excess(&self, share: f64, min_count: f64) -> f64 {
        (self.throttled_count - share * self.response_count) / self.response_count.max(min_count)
    }

    fn is_severe(&self) -> bool {
        // Over four standard deviations of the count, because the test is repeated with every response.
        let margin = 2.0 * self.response_count.sqrt();
        self.mean_throttled_share > SEVERE_THROTTLED_SHARE
            || self.throttled_count > SEVERE_THROTTLED_SHARE * self.response_count + margin
    }

    /// Returns by how much the squared seconds since `delay` after the last throttled response grow
    /// in a window that ends at `now`.
    fn compute_growth(&self, now: Instant, delay: Duration) -> f64 {
        let square_time = |time: Instant| {
            (time - (self.last_throttled_at + delay))
                .as_secs_f64()
                .powi(2)
        };
        square_time(now) - square_time(self.window_start)
    }
}
