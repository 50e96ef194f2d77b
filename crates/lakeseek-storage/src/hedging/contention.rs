//! Estimates how many lookups the CPU time of hedges makes late.
//!
//! A pause or a burst leaves a backlog, which lasts in proportion to the CPU's busy time over its idle
//! time. So hedges multiply the lateness that the node itself causes, and more so on a busy machine.
//! They do no harm on an idle machine, nor on a busy one that has no such lateness. See
//! `journal/design/hedging-on-busy-machines.md`.

use super::MovingAverage;

/// The harm while the node is saturated. The CPU time of a lookup's duplicates then answers more
/// lookups than they would make timely, unless it is more likely than this to have a slow read.
const MAX_HARM: f64 = 0.15;
/// Up to this ratio of busy to idle time, hedges make up for as much of a backlog as they add.
const HARMLESS_BUSY_RATIO: f64 = 1.5;
/// The relative growth of the node's own lateness when all reads are duplicated, for each further unit
/// of that ratio.
const HARM_PER_BUSY_RATIO: f64 = 0.4;
/// Less idle time may be due to the kernel's work for threads of low priority, which lookups preempt.
const MIN_IDLE_SHARE: f64 = 0.1;
/// This much of the node's own lateness may be an error of the store's model, or within the target.
const IGNORED_LATE_SHARE: f64 = 0.003;
/// A period counts as no later than this, so that one pause suspends no hedges for the next seconds.
const MAX_PERIOD_LATE_SHARE: f64 = 0.08;
/// The numbers of periods in the two averages.
const LATE_PERIOD_COUNT: f64 = 24.0;
const BUSY_PERIOD_COUNT: f64 = 4.0;
/// Its multiples, modulo 1, spread most evenly.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

pub(super) struct Contention {
    pub is_saturated: bool,
    busy_share: MovingAverage,
    /// The share of answers that were late, less the share that the store's latency explains.
    own_late_share: MovingAverage,
    period: Period,
    dither_phase: f64,
}

#[derive(Default)]
struct Period {
    answer_count: f64,
    unexplained_late_count: f64,
}

impl Contention {
    pub fn new() -> Self {
        Self {
            is_saturated: false,
            busy_share: MovingAverage::new(0.0, BUSY_PERIOD_COUNT),
            own_late_share: MovingAverage::new(0.0, LATE_PERIOD_COUNT),
            period: Period::default(),
            dither_phase: 0.0,
        }
    }

    /// Returns the share of lookups that would become late if every read were duplicated.
    pub fn estimate_harm(&self) -> f64 {
        if self.is_saturated {
            return MAX_HARM;
        }
        let busy_share = self.busy_share.value;
        let busy_ratio = busy_share / (1.0 - busy_share).max(MIN_IDLE_SHARE);
        let growth = HARM_PER_BUSY_RATIO * (busy_ratio - HARMLESS_BUSY_RATIO).max(0.0);
        (growth * (self.own_late_share.value - IGNORED_LATE_SHARE)).clamp(0.0, MAX_HARM)
    }

    /// Returns the harm, times a factor that varies from call to call. Near the break-even point, a
    /// steady share of the lookups is then hedged, and not all and none in turns.
    pub fn sample_harm(&mut self) -> f64 {
        self.dither_phase = (self.dither_phase + GOLDEN_RATIO).fract();
        match self.is_saturated {
            true => MAX_HARM,
            false => (self.estimate_harm() * (0.5 + self.dither_phase)).min(MAX_HARM),
        }
    }

    /// `late_probability` is that of the read outlasting the latency target, with no duplicate in time.
    pub fn record_read(&mut self, late_probability: f64) {
        self.period.unexplained_late_count -= late_probability;
    }

    pub fn record_answer(&mut self, is_late: bool) {
        self.period.answer_count += 1.0;
        self.period.unexplained_late_count += f64::from(is_late);
    }

    /// Ends a period in which lookups could not have taken `busy_share` of the machine's CPU time.
    pub fn end_period(&mut self, busy_share: f64) {
        let period = std::mem::take(&mut self.period);
        let late_share = period.unexplained_late_count / period.answer_count.max(1.0);
        self.own_late_share
            .add_sample(late_share.clamp(-MAX_PERIOD_LATE_SHARE, MAX_PERIOD_LATE_SHARE));
        self.busy_share.add_sample(busy_share);
    }
}
