//! Admission control. A lookup holds one permit, which is charged its estimated CPU time.
//!
//! Lookups that can meet the latency target share the limit of the load controller, and wait here
//! while it is reached. Indexes and callers get [fair shares](crate::fair_queue), and the newest lookup
//! of each goes first, because it can still be timely. A backlog that a burst or a pause left
//! is answered late. One that grows or stands starts the shedding, and for as long as
//! that goes on, a lookup is refused as soon as it could no longer be timely. Those that had waited
//! long before it started are still answered, because their refusal would be late too.
//!
//! Longer lookups run at low priority. They are refused if their wait would be too long.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::cost::{BASE_COST, Cost};
use crate::error::{ErrorCode, LookupError, Result};
use crate::fair_queue::{FairQueue, Flow, FlowCosts};

/// A long lookup waits for a quarter of its timeout, or this multiple of its own cost if that is more.
const MAX_WAIT_PER_COST: u32 = 16;
/// The longest backlog, in multiples of the limit. Each takes about a storage round trip.
const MAX_BACKLOG_FACTOR: u64 = 10;
/// The longest backlog that may stand. Every lookup in it is late, and is replaced by a new one.
const MAX_STANDING_BACKLOG_FACTOR: u64 = 2;
/// A backlog stands once the queue has not been empty for this long.
const STANDING_BACKLOG_TIME: Duration = Duration::from_secs(1);
/// A lookup that has waited this long goes before newer ones, and one that still waits at twice this
/// age starts the shedding.
const MAX_BACKLOG_WAIT: Duration = Duration::from_millis(500);
/// Shedding ends this long after the last refusal.
const SHEDDING_PERIOD: Duration = Duration::from_millis(300);
/// For this long, a backlog of one limit restarts it. Clients lift their windows meanwhile.
const QUICK_SHEDDING_PERIOD: Duration = Duration::from_millis(1_500);
/// During a stall, clients queue the lookups that their connections cannot take. That backlog is no
/// overload, and ends within the default timeout. It arrives on the connections of the stalled lookups,
/// so for this long, as many waiters as were stalled at once do not count toward the start of shedding.
const CATCH_UP_PERIOD: Duration = Duration::from_secs(5);
/// A late lookup goes before all others once less than this remains of its timeout. Otherwise it would
/// wait for the whole backlog of the clients, which is younger.
const URGENT_REMAINING_TIME: Duration = Duration::from_secs(2);
/// The averages are over about this many lookups.
const MEAN_LOOKUP_COUNT: f64 = 64.0;

pub(crate) struct Admission {
    state: Mutex<State>,
    thread_count: u32,
    latency_target: Duration,
}

/// Its costs are in microseconds.
struct State {
    limit: u64,
    short_costs: FlowCosts,
    long_costs: FlowCosts,
    /// Of the short lookups that ended since the last sample.
    completed_cost: u64,
    /// Of the lookups that arrived since then, at `mean_cost`.
    arrived_cost: u64,
    /// What a lookup is charged until its probe tells its cost.
    mean_cost: f64,
    late_share: f64,
    pressure: Pressure,
    is_saturated: bool,
    waiters: FairQueue<oneshot::Sender<Permit>>,
    /// Lookups that are late already, by deadline. Until `URGENT_REMAINING_TIME`, they get only what new
    /// lookups leave of their index's share. They are never shed.
    late_waiters: VecDeque<(Instant, Flow, oneshot::Sender<Permit>)>,
    /// When `waiters` was last empty.
    drained_at: Instant,
    /// The waiters that arrived before this are not shed.
    shedding_since: Instant,
    shedding_until: Instant,
    quick_shedding_until: Instant,
    /// Those of the last `CATCH_UP_PERIOD`, oldest first.
    stalls: VecDeque<Stall>,
}

/// Lookups that have waited at the same time for something other than admission.
struct Stall {
    /// When the first one resumed.
    ended_at: Instant,
    lookup_count: usize,
}

/// What the load controller has observed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pressure {
    None,
    /// The node's own queues are long.
    Delay,
    /// Lookups accumulate while they wait for the store or the index.
    Stall,
}

/// Charges a lookup's cost until it is dropped.
pub(crate) struct Permit {
    admission: Arc<Admission>,
    flow: Flow,
    admitted_at: Instant,
    charge: Mutex<Charge>,
}

#[derive(Clone, Copy)]
enum Charge {
    Estimated(u64),
    Short(u64),
    Long(u64),
}

impl Admission {
    pub fn new(thread_count: usize, latency_target: Duration) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(State {
                limit: u64::MAX,
                short_costs: FlowCosts::default(),
                long_costs: FlowCosts::default(),
                completed_cost: 0,
                arrived_cost: 0,
                mean_cost: BASE_COST.as_micros() as f64,
                late_share: 0.0,
                pressure: Pressure::None,
                is_saturated: false,
                waiters: FairQueue::new(),
                late_waiters: VecDeque::new(),
                drained_at: Instant::now(),
                shedding_since: Instant::now(),
                shedding_until: Instant::now(),
                quick_shedding_until: Instant::now(),
                stalls: VecDeque::new(),
            }),
            thread_count: thread_count as u32,
            latency_target,
        })
    }

    /// Admits a lookup before its probe. `deadline` is its timeout.
    pub async fn admit_lookup(self: &Arc<Self>, flow: Flow, deadline: Instant) -> Result<Permit> {
        let (now, receiver) = {
            let (now, mut state) = (Instant::now(), self.state.lock());
            state.arrived_cost += state.mean_cost as u64;
            if state.short_costs.get_total() < state.limit {
                return Ok(self.create_permit(&mut state, flow, now));
            }
            let (sender, receiver) = oneshot::channel();
            if state.waiters.is_empty() {
                state.drained_at = now;
            }
            state.waiters.push_waiter(flow, now, sender);
            (now, receiver)
        };
        match Box::pin(timeout((deadline - now) / 2, receiver)).await {
            Ok(Ok(permit)) => Ok(permit),
            _ if self.state.lock().pressure == Pressure::Stall => Err(ErrorCode::StorageUnavailable.with_message(
                "the node has too many lookups that wait for object storage",
            )),
            Ok(Err(_)) => Err(LookupError {
                is_shedding: true,
                ..ErrorCode::Overloaded.with_message(
                    "the node gets more lookups than its CPU or network can answer; send fewer",
                )
            }),
            Err(_) => Err(ErrorCode::Overloaded.with_message(
                "the lookup waited half of timeout_ms behind others; retry later or on another node",
            )),
        }
    }

    /// Admits a lookup that has waited for something else since `wait_start`, once the node has capacity
    /// to spare or `deadline` is near.
    pub async fn admit_late_lookup(
        self: &Arc<Self>,
        flow: Flow,
        wait_start: Instant,
        deadline: Instant,
    ) -> Permit {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            let index = state.late_waiters.partition_point(|it| it.0 <= deadline);
            state.late_waiters.insert(index, (deadline, flow, sender));
            state.record_stall(wait_start);
        }
        self.admit_waiters();
        receiver.await.expect("a late waiter is never shed")
    }

    /// Returns whether a lookup of `cost` can meet the latency target.
    pub fn is_short(&self, cost: Cost) -> bool {
        cost.is_short(self.latency_target)
    }

    /// Returns how long a lookup may wait for memory.
    pub fn get_max_wait(&self, deadline: Instant, is_short: bool) -> Duration {
        let max_wait = deadline.saturating_duration_since(Instant::now()) / 4;
        match is_short {
            true => max_wait.min(self.latency_target / 2),
            false => max_wait,
        }
    }

    /// Names the node's load as the cause of a timeout, if lookups are queueing for the CPU.
    pub fn attribute_error(&self, deadline: Instant, error: LookupError) -> LookupError {
        let may_be_caused_by_load = matches!(
            error.code,
            ErrorCode::Timeout | ErrorCode::StorageUnavailable | ErrorCode::IndexUnavailable
        ) && Instant::now() >= deadline;
        let state = self.state.lock();
        let has_queue = state.is_saturated
            || error.code == ErrorCode::Timeout && state.long_costs.get_total() > 0;
        match may_be_caused_by_load && has_queue {
            true => {
                ErrorCode::Overloaded.with_message(format_args!("the node is saturated: {error}"))
            }
            false => error,
        }
    }

    /// Returns the cost of the short lookups in progress, and of those that ended since the last call.
    pub fn take_costs(&self) -> (u64, u64) {
        let mut state = self.state.lock();
        (
            state.short_costs.get_total(),
            std::mem::take(&mut state.completed_cost),
        )
    }

    /// Returns the estimated cost of the lookups that arrived since the last call.
    pub fn take_arrived_cost(&self) -> u64 {
        std::mem::take(&mut self.state.lock().arrived_cost)
    }

    /// Returns the share of the recent short lookups that missed the latency target once admitted.
    pub fn get_late_share(&self) -> f64 {
        self.state.lock().late_share
    }

    pub fn is_queueing(&self) -> bool {
        self.state.lock().is_queueing(Instant::now())
    }

    /// Admits and sheds waiting lookups. Returns whether the node has no capacity to spare.
    pub fn apply_limit(self: &Arc<Self>, limit: u64, pressure: Pressure) -> bool {
        self.state.lock().limit = limit;
        self.admit_waiters();
        let (now, mut state) = (Instant::now(), self.state.lock());
        let stalled_count = state.count_stalled_lookups(now);
        let waiters = &mut state.waiters;
        waiters.remove_waiters(|waiters| waiters.retain(|(_, sender)| !sender.is_closed()));
        let max_wait = waiters.find_earliest_arrival().map(|time| now - time);
        let backlog_count = waiters.count_waiters().saturating_sub(stalled_count);
        let backlog_cost = backlog_count as u64 * state.mean_cost as u64;
        let backlog_factor = if now < state.quick_shedding_until {
            1
        } else if now - state.drained_at > STANDING_BACKLOG_TIME {
            MAX_STANDING_BACKLOG_FACTOR
        } else {
            MAX_BACKLOG_FACTOR
        };
        if now >= state.shedding_until {
            state.shedding_since = now.checked_sub(self.latency_target / 2).unwrap_or(now);
        }
        let is_overloaded = now < state.shedding_until
            || backlog_cost > limit.saturating_mul(backlog_factor)
            || backlog_count > 0 && max_wait > Some(2 * MAX_BACKLOG_WAIT);
        if is_overloaded {
            let (shedding_since, mut shed_count) = (state.shedding_since, 0);
            state.waiters.remove_waiters(|waiters| {
                let late_count =
                    waiters.partition_point(|(time, _)| now - *time > self.latency_target / 4);
                let kept_count = waiters.partition_point(|(time, _)| *time < shedding_since);
                shed_count += waiters
                    .drain(kept_count.min(late_count)..late_count)
                    .count();
            });
            if shed_count > 0 {
                state.shedding_until = now + SHEDDING_PERIOD;
                state.quick_shedding_until = now + QUICK_SHEDDING_PERIOD;
            }
        }
        state.pressure = pressure;
        state.is_saturated =
            pressure == Pressure::Delay || pressure == Pressure::None && state.is_queueing(now);
        state.is_saturated
    }

    fn create_permit(self: &Arc<Self>, state: &mut State, flow: Flow, now: Instant) -> Permit {
        let charge = Charge::Estimated(state.mean_cost as u64);
        state.add_charge(flow, charge, 1);
        Permit {
            admission: self.clone(),
            flow,
            admitted_at: now,
            charge: Mutex::new(charge),
        }
    }

    fn admit_waiters(self: &Arc<Self>) {
        loop {
            let mut state = self.state.lock();
            if state.short_costs.get_total() >= state.limit {
                return;
            }
            let now = Instant::now();
            let Some((flow, sender)) = state.pop_waiter(now) else {
                return;
            };
            if !sender.is_closed() {
                let permit = self.create_permit(&mut state, flow, now);
                drop(state);
                // The permit is released if its lookup has just ended.
                let _ = sender.send(permit);
            }
        }
    }
}

impl State {
    fn is_queueing(&self, now: Instant) -> bool {
        !self.waiters.is_empty() || now < self.shedding_until
    }

    /// Adds a lookup that has waited since `wait_start` to each stall during which it waited.
    fn record_stall(&mut self, wait_start: Instant) {
        let index = self.stalls.partition_point(|it| it.ended_at < wait_start);
        if index == self.stalls.len() {
            self.stalls.push_back(Stall {
                ended_at: Instant::now(),
                lookup_count: 0,
            });
        }
        for stall in self.stalls.range_mut(index..) {
            stall.lookup_count += 1;
        }
    }

    /// Returns the size of the largest recent stall, and forgets the older ones.
    fn count_stalled_lookups(&mut self, now: Instant) -> usize {
        self.stalls.retain(|it| now - it.ended_at < CATCH_UP_PERIOD);
        self.stalls
            .iter()
            .map(|it| it.lookup_count)
            .max()
            .unwrap_or(0)
    }

    fn pop_waiter(&mut self, now: Instant) -> Option<(Flow, oneshot::Sender<Permit>)> {
        let is_overdue = |arrival| now - arrival > MAX_BACKLOG_WAIT;
        let is_urgent = (self.late_waiters.front()).is_some_and(|(deadline, flow, _)| {
            *deadline - now < URGENT_REMAINING_TIME
                || self.waiters.is_below_share(*flow, &self.short_costs)
        });
        if !is_urgent && let Some(waiter) = self.waiters.pop_waiter(&self.short_costs, is_overdue) {
            return Some(waiter);
        }
        let (_, flow, sender) = self.late_waiters.pop_front()?;
        Some((flow, sender))
    }

    /// `sign` is -1 to remove the charge.
    fn add_charge(&mut self, flow: Flow, charge: Charge, sign: i64) {
        let (costs, cost) = match charge {
            Charge::Estimated(cost) | Charge::Short(cost) => (&mut self.short_costs, cost),
            Charge::Long(cost) => (&mut self.long_costs, cost),
        };
        costs.add_cost(flow, sign * cost as i64);
    }
}

impl Permit {
    pub fn is_long(&self) -> bool {
        matches!(*self.charge.lock(), Charge::Long(_))
    }

    /// Charges nothing while `wait` runs, and then is admitted as a late lookup with `deadline`.
    pub async fn suspend_during<T>(
        &self,
        deadline: Instant,
        wait: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.replace_charge(Charge::Estimated(0));
        let wait_start = Instant::now();
        let output = wait.await?;
        let permit = self
            .admission
            .admit_late_lookup(self.flow, wait_start, deadline)
            .await;
        std::mem::swap(&mut *self.charge.lock(), &mut *permit.charge.lock());
        Ok(output)
    }

    /// Returns the previous charge.
    fn replace_charge(&self, charge: Charge) -> Charge {
        let previous_charge = std::mem::replace(&mut *self.charge.lock(), charge);
        let mut state = self.admission.state.lock();
        state.add_charge(self.flow, charge, 1);
        state.add_charge(self.flow, previous_charge, -1);
        previous_charge
    }

    /// Charges the lookup for its next reads and their decoding, in place of the earlier charge.
    /// Refuses a long lookup that would wait too long for `deadline`.
    pub fn charge_work(&self, deadline: Instant, cost: Cost, is_short: bool) -> Result<()> {
        let (admission, cost) = (&self.admission, cost.estimate_cpu_time());
        let own_cost = cost.as_micros() as u64;
        let previous_charge = self.replace_charge(match is_short {
            true => Charge::Short(own_cost),
            false => Charge::Long(own_cost),
        });
        // A long lookup with less work left than before is ahead of those that arrived since.
        if is_short || matches!(previous_charge, Charge::Long(cost) if own_cost < cost) {
            return Ok(());
        }
        // The backlog of another flow counts only as far as this flow has one.
        let other_cost = admission
            .state
            .lock()
            .long_costs
            .sum_concurrent_costs(self.flow)
            - own_cost;
        // Sorting and encoding take about as long as decoding.
        let wait = Duration::from_micros(2 * other_cost) / admission.thread_count;
        let remaining_time = deadline.saturating_duration_since(Instant::now());
        let max_wait = (remaining_time / 4)
            .max(cost * MAX_WAIT_PER_COST)
            .min(remaining_time.saturating_sub(cost / admission.thread_count));
        if wait > max_wait {
            return Err(ErrorCode::Overloaded.with_message(format_args!(
                "the lookup would wait {wait:.0?} for the CPU, and timeout_ms allows {max_wait:.0?}; \
                 retry later or on another node"
            )));
        }
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (charge, mut state) = (*self.charge.get_mut(), self.admission.state.lock());
        state.add_charge(self.flow, charge, -1);
        let cost = match charge {
            Charge::Short(cost) => cost,
            Charge::Estimated(_) | Charge::Long(_) => BASE_COST.as_micros() as u64,
        };
        state.completed_cost += cost;
        state.mean_cost += (cost as f64 - state.mean_cost) / MEAN_LOOKUP_COUNT;
        let is_late = matches!(charge, Charge::Short(_))
            && self.admitted_at.elapsed() > self.admission.latency_target;
        state.late_share += (f64::from(is_late) - state.late_share) / MEAN_LOOKUP_COUNT;
        if !state.waiters.is_empty() || !state.late_waiters.is_empty() {
            drop(state);
            self.admission.admit_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use tokio::time::advance;

    use super::*;

    /// Admits one lookup at a time.
    const LIMIT: u64 = 100;

    async fn start_lookups(
        admission: &Arc<Admission>,
        count: usize,
    ) -> Vec<BoxFuture<'_, Result<Permit>>> {
        let deadline = Instant::now() + Duration::from_secs(5);
        let mut lookups = Vec::from_iter(
            (0..count).map(|_| admission.admit_lookup(Flow::default(), deadline).boxed()),
        );
        for lookup in &mut lookups {
            assert!(lookup.now_or_never().is_none());
        }
        lookups
    }

    async fn fill_node() -> (Arc<Admission>, Permit) {
        let admission = Admission::new(1, Duration::from_millis(60));
        admission.apply_limit(LIMIT, Pressure::None);
        let permit = admission
            .admit_lookup(Flow::default(), Instant::now())
            .await
            .unwrap();
        (admission, permit)
    }

    /// Resumes `count` lookups that have waited together for 100 ms.
    async fn resume_lookups(admission: &Arc<Admission>, count: usize) {
        let wait_start = Instant::now() + Duration::from_millis(1);
        advance(Duration::from_millis(100)).await;
        for _ in 0..count {
            let lookup = admission.admit_late_lookup(Flow::default(), wait_start, Instant::now());
            assert!(lookup.now_or_never().is_none());
        }
    }

    fn build_cost(decode_time: Duration) -> Cost {
        Cost {
            read_count: 1,
            decode_time,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_answered_in_full_and_the_newest_first() {
        let (admission, mut permit) = fill_node().await;
        let mut lookups = start_lookups(&admission, 10).await;
        advance(Duration::from_millis(400)).await;
        assert!(admission.apply_limit(LIMIT, Pressure::None));
        drop(lookups.remove(5));
        while let Some(newest) = lookups.pop() {
            drop(permit);
            permit = newest.now_or_never().unwrap().unwrap();
        }
        drop(permit);
        assert!(!admission.apply_limit(LIMIT, Pressure::None));
        assert_eq!(admission.take_costs().0, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_a_stall_is_not_shed_until_its_timeouts_have_passed() {
        let (admission, _permit) = fill_node().await;
        resume_lookups(&admission, 11).await;
        for (idle_time, is_shed) in [(Duration::ZERO, false), (CATCH_UP_PERIOD, true)] {
            advance(idle_time).await;
            let lookups = start_lookups(&admission, 11).await;
            advance(Duration::from_millis(20)).await;
            admission.apply_limit(LIMIT, Pressure::None);
            for lookup in lookups {
                let refusal = lookup.now_or_never().and_then(Result::err);
                assert_eq!(refusal.is_some_and(|error| error.is_shedding), is_shed);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_exempts_no_more_waiters_than_were_stalled_at_once() {
        for (stall_sizes, is_shed) in [(&[1][..], true), (&[5; 8], true), (&[40, 1], false)] {
            let (admission, _permit) = fill_node().await;
            for size in stall_sizes {
                resume_lookups(&admission, *size).await;
            }
            let lookups = start_lookups(&admission, 40).await;
            advance(Duration::from_millis(20)).await;
            admission.apply_limit(LIMIT, Pressure::None);
            for lookup in lookups {
                let refusal = lookup.now_or_never().and_then(Result::err);
                assert_eq!(refusal.is_some(), is_shed, "{stall_sizes:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_growing_backlog_is_shed_and_then_lookups_wait_only_briefly() {
        let (admission, _permit) = fill_node().await;
        for (count, idle_ms, is_shed) in [
            (11, 0, true),
            (1, 0, true),
            (1, 400, false),
            (2, 0, true),
            (9, 2_000, false),
        ] {
            advance(Duration::from_millis(idle_ms)).await;
            let lookups = start_lookups(&admission, count).await;
            advance(Duration::from_millis(20)).await;
            admission.apply_limit(LIMIT, Pressure::None);
            for lookup in lookups {
                let refusal = lookup.now_or_never().and_then(Result::err);
                assert_eq!(refusal.is_some_and(|error| error.is_shedding), is_shed);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_standing_backlog_sheds_new_lookups_unless_it_is_short() {
        for (backlog_length, is_shed) in [(1, false), (2, true)] {
            let (admission, mut permit) = fill_node().await;
            let mut lookups = start_lookups(&admission, backlog_length).await;
            // One lookup arrives for each that ends, so none waits for a second.
            for _ in 0..4 {
                advance(Duration::from_millis(240)).await;
                lookups.extend(start_lookups(&admission, 1).await);
                drop(permit);
                let (index, result) = lookups
                    .iter_mut()
                    .enumerate()
                    .find_map(|(index, lookup)| Some((index, lookup.now_or_never()?)))
                    .unwrap();
                drop(lookups.remove(index));
                permit = result.unwrap();
            }
            advance(Duration::from_millis(30)).await;
            let mut newest = start_lookups(&admission, 1).await.remove(0);
            advance(Duration::from_millis(20)).await;
            admission.apply_limit(LIMIT, Pressure::None);
            let result = (&mut newest).now_or_never();
            assert_eq!(result.is_some_and(|result| result.is_err()), is_shed);
            assert!(lookups.remove(0).now_or_never().is_none());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_lookup_leaves_the_limit_to_short_ones_and_is_refused_by_its_wait() {
        let (admission, first) = fill_node().await;
        let (deadline, second_time) = (
            Instant::now() + Duration::from_secs(5),
            Duration::from_millis(20),
        );
        first
            .charge_work(deadline, build_cost(Duration::from_secs(2)), false)
            .unwrap();
        let second = admission
            .admit_lookup(Flow::default(), deadline)
            .now_or_never()
            .unwrap()
            .unwrap();
        let error = second
            .charge_work(deadline, build_cost(second_time), false)
            .unwrap_err();
        assert!(error.code == ErrorCode::Overloaded && !error.is_shedding);
    }

    #[tokio::test(start_paused = true)]
    async fn another_index_or_caller_overtakes_a_backlog_of_short_or_long_lookups() {
        for flow in [Flow::new(1, 0), Flow::new(0, 1)] {
            let (admission, first) = fill_node().await;
            admission.apply_limit(2 * LIMIT, Pressure::None);
            let deadline = Instant::now() + Duration::from_secs(5);
            let second = admission.admit_lookup(Flow::default(), deadline).await;
            let mut other = admission.admit_lookup(flow, deadline).boxed();
            assert!((&mut other).now_or_never().is_none());
            let _backlog = start_lookups(&admission, 10).await;
            drop(second);
            let other = other.now_or_never().unwrap().unwrap();
            let charge = |permit: &Permit, milliseconds| {
                permit.charge_work(
                    deadline,
                    build_cost(Duration::from_millis(milliseconds)),
                    false,
                )
            };
            charge(&first, 2_000).unwrap();
            charge(&other, 20).unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_suspended_lookup_takes_no_capacity_and_resumes_last_without_being_shed() {
        let (admission, permit) = fill_node().await;
        let (sender, receiver) = oneshot::channel();
        let deadline = Instant::now() + Duration::from_secs(8);
        let mut suspension = permit.suspend_during(deadline, receiver.map(Ok)).boxed();
        assert!((&mut suspension).now_or_never().is_none());
        let other = admission
            .admit_lookup(Flow::default(), Instant::now())
            .await;
        sender.send(()).unwrap();
        assert!((&mut suspension).now_or_never().is_none());
        advance(Duration::from_secs(3)).await;
        assert!(!admission.apply_limit(LIMIT, Pressure::None));
        let newest = start_lookups(&admission, 1).await.remove(0);
        drop(other);
        assert!((&mut suspension).now_or_never().is_none());
        newest.now_or_never().unwrap().unwrap();
        assert!(suspension.now_or_never().is_some());
        assert_eq!(admission.take_costs().0, LIMIT);
    }

    #[tokio::test(start_paused = true)]
    async fn late_lookups_overtake_new_ones_in_the_order_of_their_near_deadlines() {
        let (admission, mut permit) = fill_node().await;
        let [mut distant, mut later, mut earlier] = [5_000, 900, 500].map(|remaining_ms| {
            let deadline = Instant::now() + Duration::from_millis(remaining_ms);
            let lookup = admission.admit_late_lookup(Flow::default(), Instant::now(), deadline);
            lookup.map(Ok).boxed()
        });
        for lookup in [&mut distant, &mut later, &mut earlier] {
            assert!(lookup.now_or_never().is_none());
        }
        let newest = start_lookups(&admission, 1).await.remove(0);
        for lookup in [earlier, later, newest, distant] {
            drop(permit);
            permit = lookup.now_or_never().unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_lookup_overtakes_the_backlog_of_a_busier_index() {
        let (admission, _first) = fill_node().await;
        admission.apply_limit(2 * LIMIT, Pressure::None);
        let (now, deadline) = (Instant::now(), Instant::now() + Duration::from_secs(5));
        let second = admission.admit_lookup(Flow::default(), deadline).await;
        let _backlog = start_lookups(&admission, 10).await;
        let mut late_lookup = admission
            .admit_late_lookup(Flow::new(1, 0), now, deadline)
            .boxed();
        assert!((&mut late_lookup).now_or_never().is_none());
        drop(second);
        assert!(late_lookup.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_lookup_that_is_finishing_is_not_refused_for_newer_ones() {
        let (admission, first) = fill_node().await;
        let deadline = Instant::now() + Duration::from_secs(5);
        let charge = |permit: &Permit, milliseconds| {
            permit.charge_work(
                deadline,
                build_cost(Duration::from_millis(milliseconds)),
                false,
            )
        };
        charge(&first, 600).unwrap();
        let second = admission
            .admit_lookup(Flow::default(), deadline)
            .await
            .unwrap();
        charge(&second, 2_000).unwrap();
        charge(&first, 50).unwrap();
        assert!(charge(&first, 60).unwrap_err().code == ErrorCode::Overloaded);
    }
}
