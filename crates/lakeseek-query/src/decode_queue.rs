//! Schedules decoding after I/O, in the order that [`DecodeSchedule`] chooses.
//!
//! Sending a read or a hedge takes microseconds, and any delay to it is lost from the hedging
//! window. Decoding takes far longer, and most lookups reach it with time to spare. So each turn of
//! a serving thread's event loop handles all ready I/O and only one decode. A backlog then delays
//! the lookups that can afford it, and its wait time measures the node's load.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use lakeseek_runtime::exit_on_panic;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::decode_schedule::{DecodeSchedule, TurnRequest};

pub struct DecodeQueue {
    state: Mutex<State>,
    waiter_added: Notify,
}

struct State {
    /// By the lookup's arrival and a sequence number, with the time at which each was queued.
    waiters: BTreeMap<(Instant, u64), (Arc<Waiter>, Instant)>,
    sequence_number: u64,
    schedule: DecodeSchedule,
    /// The start and the estimated time of the last turn, if others were waiting.
    backlog_turn: Option<(Instant, Duration)>,
    /// When a timely lookup last went before a late one.
    overtaken_at: Option<Instant>,
    total_wait: Duration,
    turn_count: u32,
}

/// As a waker, it queues its lookup in place of running it.
struct Waiter {
    queue: Arc<DecodeQueue>,
    request: TurnRequest,
    /// The waker of the lookup's task, unless that has ended.
    state: Mutex<(Stage, Option<Waker>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Waiting,
    Queued,
    Granted,
}

/// Keeps a cancelled lookup from using up a turn.
struct WaiterGuard(Arc<Waiter>);

impl DecodeQueue {
    /// Starts one dispatcher for each of the current runtime's `thread_count` threads.
    pub fn start(thread_count: usize, latency_target: Duration) -> Arc<Self> {
        let queue = Arc::new(Self {
            state: Mutex::new(State {
                waiters: BTreeMap::new(),
                sequence_number: 0,
                schedule: DecodeSchedule::new(latency_target),
                backlog_turn: None,
                overtaken_at: None,
                total_wait: Duration::ZERO,
                turn_count: 0,
            }),
            waiter_added: Notify::new(),
        });
        for _ in 0..thread_count {
            tokio::spawn(exit_on_panic(queue.clone().dispatch_turns()));
        }
        queue
    }

    /// Returns when the lookup may use the CPU.
    pub(crate) async fn acquire_decode_slot(self: &Arc<Self>, request: TurnRequest) {
        self.acquire_slot_after(request, async {}).await;
    }

    /// Like awaiting `input` and then [`Self::acquire_decode_slot`], but wakes the task only once.
    pub(crate) async fn acquire_slot_after(
        self: &Arc<Self>,
        request: TurnRequest,
        input: impl Future<Output = ()>,
    ) {
        let waiter = WaiterGuard(Arc::new(Waiter {
            queue: self.clone(),
            request,
            state: Mutex::new((Stage::Waiting, None)),
        }));
        let (waker, mut input, mut has_input) = (Waker::from(waiter.0.clone()), pin!(input), false);
        let poll_turn = |context: &mut Context| {
            let mut state = waiter.0.state.lock();
            let is_granted = state.0 == Stage::Granted;
            if is_granted {
                state.0 = Stage::Waiting;
            }
            if !(state.1.as_ref()).is_some_and(|waker| waker.will_wake(context.waker())) {
                state.1 = Some(context.waker().clone());
            }
            drop(state);
            let mut input_context = Context::from_waker(&waker);
            has_input = has_input || input.as_mut().poll(&mut input_context).is_ready();
            match (has_input, is_granted) {
                (true, true) => return Poll::Ready(()),
                (true, false) => waker.wake_by_ref(),
                (false, _) => {}
            }
            Poll::Pending
        };
        poll_fn(poll_turn).await;
    }

    /// Counts a wait for a background thread like one for a turn.
    pub(crate) fn record_wait(&self, wait: Duration) {
        let mut state = self.state.lock();
        state.total_wait += wait;
        state.turn_count += 1;
    }

    /// Counts what a lookup of several turns waited after its last read. That of a postponed lookup is
    /// omitted: it ends when the backlog has gone, and says nothing about new lookups.
    pub(crate) fn record_final_wait(&self, arrival: Instant, wait: Duration) {
        if !self.state.lock().schedule.is_postponed(arrival.elapsed()) {
            self.record_wait(wait);
        }
    }

    /// Returns the mean wait of the turns since the previous call.
    pub(crate) fn take_mean_wait(&self) -> Duration {
        let mut state = self.state.lock();
        std::mem::take(&mut state.total_wait) / std::mem::take(&mut state.turn_count).max(1)
    }

    async fn dispatch_turns(self: Arc<Self>) {
        loop {
            self.waiter_added.notified().await;
            while let Some((waiter, has_others)) = self.pop_next() {
                let has_later_turn = waiter.request.turn_time < waiter.request.remaining_time;
                if waiter.grant_turn() && (has_others || has_later_turn) {
                    // Resumes after the turn, and after the runtime has polled for I/O.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Also returns whether others remain.
    fn pop_next(&self) -> Option<(Arc<Waiter>, bool)> {
        let state = &mut *self.state.lock();
        let has_others = state.waiters.len().checked_sub(1)? > 0;
        let now = Instant::now();
        if let Some((started_at, turn_time)) = state.backlog_turn.take() {
            state.schedule.record_turn(turn_time, now - started_at);
        }
        let key = match has_others {
            true => state.choose_waiter(now)?,
            false => *state.waiters.first_key_value()?.0,
        };
        let (waiter, enqueued_at) = state.waiters.remove(&key)?;
        state.backlog_turn = has_others.then_some((now, waiter.request.turn_time));
        // The wait of a late lookup that others overtook says nothing about new lookups.
        let was_postponed = state.overtaken_at >= Some(enqueued_at)
            && (state.schedule.get_late_arrivals(now)).is_some_and(|late| late.contains(&key.0));
        if waiter.request.is_single_turn && !was_postponed {
            state.total_wait += now - enqueued_at;
            state.turn_count += 1;
        }
        Some((waiter, has_others))
    }
}

impl State {
    fn choose_waiter(&mut self, now: Instant) -> Option<(Instant, u64)> {
        let mut first_key = *self.waiters.first_key_value()?.0;
        if let Some(late) = self.schedule.get_late_arrivals(now)
            && late.contains(&first_key.0)
            && let Some((timely_key, _)) = self.waiters.range((late.end, 0)..).next()
        {
            (first_key, self.overtaken_at) = (*timely_key, Some(now));
        }
        let mut candidates = self.waiters.range(first_key..);
        let requests = candidates.clone().map(|(_, (waiter, _))| waiter.request);
        let index = self.schedule.choose_request(now, requests);
        Some(*candidates.nth(index)?.0)
    }
}

impl Waiter {
    /// Returns false if the lookup has ended.
    fn grant_turn(&self) -> bool {
        let (_, waker) = std::mem::replace(&mut *self.state.lock(), (Stage::Granted, None));
        waker.map(Waker::wake).is_some()
    }
}

impl Wake for Waiter {
    fn wake(self: Arc<Self>) {
        let mut own_state = self.state.lock();
        if own_state.0 != Stage::Waiting {
            return;
        }
        own_state.0 = Stage::Queued;
        drop(own_state);
        let mut state = self.queue.state.lock();
        state.sequence_number += 1;
        let key = (self.request.arrival, state.sequence_number);
        state.waiters.insert(key, (self.clone(), Instant::now()));
        drop(state);
        self.queue.waiter_added.notify_one();
    }
}

impl Drop for WaiterGuard {
    fn drop(&mut self) {
        *self.0.state.lock() = (Stage::Granted, None);
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    const TARGET: Duration = Duration::from_millis(60);

    fn build_request(arrival: Instant) -> TurnRequest {
        TurnRequest::for_single_turn(arrival, Duration::from_micros(100))
    }

    /// Queues lookups of `ages_ms` at once, and returns the ages in the order of their turns.
    async fn list_turns(ages_ms: &[u64]) -> Vec<u64> {
        let queue = &DecodeQueue::start(1, TARGET);
        tokio::time::advance(Duration::from_secs(1)).await;
        let acquire_decode_slot = |&age_ms| async move {
            let arrival = Instant::now() - Duration::from_millis(age_ms);
            queue.acquire_decode_slot(build_request(arrival)).await;
            age_ms
        };
        let turns = FuturesUnordered::from_iter(ages_ms.iter().map(acquire_decode_slot));
        turns.collect().await
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_lookup_decodes_first() {
        assert_eq!(list_turns(&[1, 59, 2, 59]).await, [59, 59, 2, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_lookup_waits_for_timely_ones_but_not_for_ever() {
        let expected = [250, 59, 30, 100, 61];
        assert_eq!(list_turns(&[61, 30, 250, 100, 59]).await, expected);
    }

    #[tokio::test]
    async fn a_lookup_is_polled_once_to_wait_and_once_to_decode() {
        let (queue, (sender, receiver)) = (
            DecodeQueue::start(1, TARGET),
            tokio::sync::oneshot::channel(),
        );
        let lookup = tokio::spawn(async move {
            let input = async { receiver.await.unwrap() };
            let mut wait = pin!(queue.acquire_slot_after(build_request(Instant::now()), input));
            let mut poll_count = 0;
            poll_fn(|context| {
                poll_count += 1;
                wait.as_mut().poll(context).map(|()| poll_count)
            })
            .await
        });
        tokio::task::yield_now().await;
        sender.send(()).unwrap();
        assert_eq!(lookup.await.unwrap(), 2);
    }
}
