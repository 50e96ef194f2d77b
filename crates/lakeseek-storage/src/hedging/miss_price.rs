//! The number of requests that preventing one late lookup is worth.
//!
//! It is the Lagrange multiplier of "at most `late_share` of the lookups are late". Every lookup minimizes its
//! requests plus this price times its miss probability, so the allowed misses go where hedging costs
//! most. The price follows the answers that were really late, whatever the cause.

use std::time::Duration;

use tokio::time::Instant;

use super::MovingAverage;

const MIN_PRICE: f64 = 5.0;
/// A node starts by hedging well, and hedges less as timely answers accumulate.
const INITIAL_PRICE: f64 = 400.0;
const MAX_PRICE: f64 = 1200.0;
/// This many misses beyond the allowed ones multiply the price by e.
const MISSES_PER_E_FOLD: f64 = 4.0;
/// The least that is allowed with little traffic, relative to `late_share`.
const MIN_RELATIVE_MISS_SHARE: f64 = 0.7;
/// With more unavoidable misses, relative to `late_share`, its slack up to the p99 is lost too.
const MAX_RELATIVE_UNAVOIDABLE_SHARE: f64 = 2.0;
/// The p99 should hold in periods of this length. An incident is made up for about as long.
const PERIOD: Duration = Duration::from_secs(20);
/// How far a period's misses may exceed their mean. With little traffic, this is a larger share.
const MISS_COUNT_MARGIN: f64 = 3.0;

/// A network that takes milliseconds also delays some answers by tens of them: with round trips of 4 ms,
/// clients counted 1% more late answers than their nodes. Between these round trips, relative to the
/// target, the part of `late_share` that is left to such delays rises from nothing to the most.
const NEAR_ROUND_TRIP: f64 = 0.015;
const DISTANT_ROUND_TRIP: f64 = 0.05;
const MAX_UNSEEN_PART: f64 = 0.8;

pub(super) struct MissPrice {
    late_share: f64,
    /// The misses beyond the allowed ones; zero at `MIN_PRICE`.
    excess_misses: f64,
    /// The misses beyond `MAX_PRICE`. They lower the allowed share until they are made up for.
    miss_debt: f64,
    /// The answers of about the last `PERIOD`.
    answer_count: f64,
    last_answer_at: Option<Instant>,
    /// The part of `late_share` that is left to delays which the node cannot see.
    unseen_part: MovingAverage,
    /// The share of lookups that were late and that no hedge could have made timely.
    unavoidable_share: MovingAverage,
}

impl MissPrice {
    pub fn new(late_share: f64) -> Self {
        Self {
            late_share,
            excess_misses: to_excess_misses(INITIAL_PRICE),
            miss_debt: 0.0,
            answer_count: 0.0,
            last_answer_at: None,
            unseen_part: MovingAverage::new(0.0, 256.0),
            unavoidable_share: MovingAverage::new(0.0, 1024.0),
        }
    }

    pub fn get_price(&self) -> f64 {
        (MIN_PRICE * (self.excess_misses / MISSES_PER_E_FOLD).exp()).min(MAX_PRICE)
    }

    /// Forgets the misses of a store that was slow as a whole.
    pub fn reset_price(&mut self) {
        self.excess_misses = to_excess_misses(INITIAL_PRICE);
        self.miss_debt = 0.0;
    }

    /// Records a client's round trip, as a share of the latency target.
    pub fn record_round_trip(&mut self, relative_time: f64) {
        let part = (relative_time - NEAR_ROUND_TRIP) / (DISTANT_ROUND_TRIP - NEAR_ROUND_TRIP);
        self.unseen_part
            .add_sample(MAX_UNSEEN_PART * part.clamp(0.0, 1.0));
    }

    /// `is_avoidable` says whether more hedges could have made a late answer timely.
    pub fn record_answer(&mut self, now: Instant, is_late: bool, is_avoidable: bool) {
        let idle_time = now - self.last_answer_at.replace(now).unwrap_or(now);
        self.answer_count = 1.0 + self.answer_count * (-idle_time.div_duration_f64(PERIOD)).exp();
        self.unavoidable_share.add_sample(is_late && !is_avoidable);
        // The other lookups then hold the target among themselves.
        if !is_avoidable
            && self.unavoidable_share.value > MAX_RELATIVE_UNAVOIDABLE_SHARE * self.late_share
        {
            return;
        }
        let allowed_share = (self.late_share - MISS_COUNT_MARGIN / self.answer_count)
            .max(MIN_RELATIVE_MISS_SHARE * self.late_share)
            * (1.0 - self.unseen_part.value);
        // Making up for an incident at the highest price would add load when the node can least take it.
        let repayment = (self.miss_debt / self.answer_count).min(allowed_share / 3.0);
        let excess = self.excess_misses + f64::from(is_late) - allowed_share + repayment;
        self.excess_misses = excess.clamp(0.0, to_excess_misses(MAX_PRICE));
        let overflow = (excess - self.excess_misses).max(0.0);
        self.miss_debt =
            (self.miss_debt + overflow - repayment).min(allowed_share * self.answer_count);
    }
}

fn to_excess_misses(price: f64) -> f64 {
    MISSES_PER_E_FOLD * (price / MIN_PRICE).ln()
}
