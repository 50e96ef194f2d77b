//! Runs the requests of one read: the first, its hedges and its retries.
//!
//! They fill one [`Download`], so a hedge or retry of a started body asks only for the rest. Losers
//! are left to respond, because cancelling a request closes its connection, and because their
//! latencies are the tail that the planner must learn.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use lakeseek_runtime::prefetch_value;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until};

use super::in_flight::Registration;
use super::merge::MergedRead;
use super::metrics::METRICS;
use super::source::{Failure, Source};
use super::trace::{AttemptOutcome, ReadTracer};
use crate::hedging::{ExtraRequest, HedgePlan, HedgePlanner, MAX_STRAGGLER_HEDGES, ResponseSample};
use crate::http::{BodyTarget, Download};
use crate::{ReadUsage, Result, Storage, StorageError};

const MAX_FAILURE_COUNT: u32 = 6;
/// A checksum that fails repeatedly means that the file was overwritten.
const MAX_CORRUPT_COUNT: u32 = 3;
const BASE_BACKOFF: Duration = Duration::from_millis(10);
/// How often a pending read checks that a lookup still waits for it.
pub(super) const WAITER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds a read that a succession of lookups keeps waiting for.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const DUPLICATE_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct HedgedRead<'a> {
    pub planner: &'a Mutex<HedgePlanner>,
    pub plan: HedgePlan,
    pub download: Download,
    pub started_at: Instant,
    pub storage: &'a Storage,
    pub source: Source,
    pub read: &'a MergedRead,
    pub tracer: Option<ReadTracer>,
    pub usage: Option<ReadUsage>,
}

/// The pending timers and the counters of a read.
struct Progress {
    next_planned_index: usize,
    straggler_at: Instant,
    retry_at: Option<Instant>,
    waiter_check_at: Instant,
    is_straggler: bool,
    straggler_hedge_count: usize,
    failure_count: u32,
    corrupt_count: u32,
}

/// The requests in progress. They are few, so polling all costs less than the second wake-up that
/// `FuturesUnordered` gives its task after every event.
struct Attempts<F>(SmallVec<[Pin<Box<F>>; 3]>);

impl<F: Future> Attempts<F> {
    fn push(&mut self, attempt: F) {
        self.0.push(Box::pin(attempt));
    }

    fn len(&self) -> usize {
        self.0.len()
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the next attempt that ends. Never returns while there is none.
    fn wait_for_next(&mut self) -> impl Future<Output = F::Output> {
        poll_fn(|context| {
            self.0.iter().for_each(|attempt| prefetch_value(&**attempt));
            for index in 0..self.0.len() {
                if let Poll::Ready(output) = self.0[index].as_mut().poll(context) {
                    self.0.swap_remove(index);
                    return Poll::Ready(output);
                }
            }
            Poll::Pending
        })
    }
}

impl HedgedRead<'_> {
    pub async fn run(&self, mut registration: Registration) {
        let mut progress = Progress {
            next_planned_index: 0,
            straggler_at: self.started_at + self.plan.straggler_delay,
            retry_at: None,
            waiter_check_at: self.started_at + WAITER_CHECK_INTERVAL,
            is_straggler: false,
            straggler_hedge_count: 0,
            failure_count: 0,
            corrupt_count: 0,
        };
        let mut attempts = Attempts(SmallVec::new());
        attempts.push(self.run_attempt(None));
        // Hedges with a delay of zero go out with the first request, not at the next timer tick.
        while let Some(request) = self.take_due_request(&mut progress, self.started_at) {
            attempts.push(self.run_attempt(Some(request)));
        }
        let mut timer = pin!(sleep_until(self.get_next_wakeup(&progress)));
        let result = loop {
            tokio::select! {
                biased;
                result = attempts.wait_for_next() => match result {
                    Ok(Some(bytes)) => break Ok(bytes),
                    Ok(None) if attempts.is_empty() && progress.retry_at.is_none() => {
                        // The response that this one gave way to has failed since.
                        progress.retry_at = Some(Instant::now());
                    }
                    Ok(None) => {}
                    Err(failure) => {
                        if let Err(error) = self.handle_failure(&mut progress, failure, attempts.len()) {
                            break Err(error);
                        }
                    }
                },
                () = &mut timer => {
                    let now = Instant::now();
                    if now - self.started_at >= READ_TIMEOUT {
                        break Err(StorageError::Timeout { url: self.read.url.to_string() });
                    }
                    if now >= progress.waiter_check_at {
                        if registration.close_if_unused() {
                            return self.record_unanswered(attempts.len());
                        }
                        progress.waiter_check_at = now + WAITER_CHECK_INTERVAL;
                    }
                    while let Some(request) = self.take_due_request(&mut progress, now) {
                        attempts.push(self.run_attempt(Some(request)));
                    }
                }
            }
            timer.as_mut().reset(self.get_next_wakeup(&progress));
        };
        registration.send_result(result);
        if !progress.is_straggler {
            self.planner.lock().record_read(false);
        }
        if !attempts.is_empty() {
            timer
                .as_mut()
                .reset(Instant::now() + DUPLICATE_DRAIN_TIMEOUT);
        }
        while !attempts.is_empty() {
            tokio::select! {
                biased;
                _ = attempts.wait_for_next() => {}
                () = &mut timer => return self.record_unanswered(attempts.len()),
            }
        }
    }

    fn is_remote(&self) -> bool {
        !matches!(self.source, Source::File(_))
    }

    fn get_next_planned_time(&self, progress: &Progress) -> Option<Instant> {
        Some(self.started_at + *self.plan.delays.get(progress.next_planned_index)?)
    }

    fn get_next_wakeup(&self, progress: &Progress) -> Instant {
        [self.get_next_planned_time(progress), progress.retry_at]
            .into_iter()
            .flatten()
            .fold(
                progress.straggler_at.min(progress.waiter_check_at),
                Instant::min,
            )
    }

    /// Advances the timers that are due, until one of them yields a request to send.
    fn take_due_request(&self, progress: &mut Progress, now: Instant) -> Option<ExtraRequest> {
        if progress
            .retry_at
            .take_if(|retry_at| *retry_at <= now)
            .is_some()
        {
            return Some(ExtraRequest::Retry);
        }
        loop {
            let planned_time = self
                .get_next_planned_time(progress)
                .filter(|time| *time <= now);
            if planned_time.is_none() && now < progress.straggler_at {
                return None;
            }
            let mut planner = self.planner.lock();
            let is_arriving = self.download.is_arriving(now);
            let (request, is_useful) = if let Some(planned_time) = planned_time {
                if progress.next_planned_index == 0 && planned_time > self.started_at {
                    planner.record_timer_lateness(now - planned_time);
                }
                progress.next_planned_index += 1;
                (
                    ExtraRequest::PlannedHedge,
                    !is_arriving && now < progress.straggler_at,
                )
            } else if is_arriving {
                progress.straggler_at = now + self.plan.stall_time;
                continue;
            } else {
                if !std::mem::replace(&mut progress.is_straggler, true) {
                    planner.record_read(true);
                }
                progress.straggler_at = now + (now - self.started_at);
                let is_useful = progress.retry_at.is_none()
                    && progress.straggler_hedge_count < MAX_STRAGGLER_HEDGES;
                (ExtraRequest::StragglerHedge, is_useful)
            };
            // A duplicate of a local read would wait for the same disk block.
            if is_useful && self.is_remote() && planner.admit_request(&self.read.url, request) {
                progress.straggler_hedge_count += usize::from(planned_time.is_none());
                return Some(request);
            }
        }
    }

    /// Schedules a retry if one is allowed. Returns the error if the read cannot succeed any more.
    fn handle_failure(
        &self,
        progress: &mut Progress,
        failure: Failure,
        pending_count: usize,
    ) -> Result<()> {
        match failure.error {
            StorageError::Corrupt { .. } => progress.corrupt_count += 1,
            StorageError::Unavailable { .. } => {}
            _ => return Err(failure.error),
        }
        progress.failure_count += 1;
        if failure.is_throttled {
            progress.next_planned_index = self.plan.delays.len();
        }
        let now = Instant::now();
        // A throttling store gets no retry beside a pending request.
        if progress.retry_at.is_none()
            && (!failure.is_throttled || pending_count == 0)
            && progress.failure_count < MAX_FAILURE_COUNT
            && progress.corrupt_count < MAX_CORRUPT_COUNT
            && self
                .planner
                .lock()
                .admit_request(&self.read.url, ExtraRequest::Retry)
        {
            // The first retry is immediate, unless the store asked for a lower rate.
            let exponent = progress.failure_count - u32::from(!failure.is_throttled);
            let backoff = BASE_BACKOFF * ((1 << exponent) - 1);
            progress.retry_at =
                Some(now + backoff.mul_f64(lakeseek_runtime::random_range(1.0..2.0)));
        }
        if let Some(delay) = failure.retry_after {
            progress.retry_at = progress.retry_at.map(|time| time.max(now + delay));
            progress.straggler_at = progress.straggler_at.max(now + delay);
        }
        if pending_count == 0 && progress.retry_at.is_none() {
            return Err(failure.error);
        }
        Ok(())
    }

    /// Sends one request. Returns `None` if another provides the bytes.
    async fn run_attempt(&self, kind: Option<ExtraRequest>) -> Result<Option<Bytes>, Failure> {
        let target = BodyTarget {
            download: &self.download,
            offset: self.download.get_position(),
        };
        if target.offset == self.download.length {
            return Ok(None);
        }
        let (counter, is_hedge) = match kind {
            None => (&METRICS.primary_requests, false),
            Some(ExtraRequest::Retry) => (&METRICS.retry_requests, false),
            Some(_) => (&METRICS.hedge_requests, true),
        };
        counter.inc();
        self.usage.iter().for_each(ReadUsage::record_request);
        let traced_attempt = self
            .tracer
            .as_ref()
            .map(|tracer| (tracer, tracer.start_attempt(is_hedge)));
        let started_at = Instant::now();
        let mut first_byte_at = None;
        let span = self.read.span.start + target.offset as u64..self.read.span.end;
        let length = span.end - span.start;
        let transfer_seconds = length as f64 * self.plan.transfer_seconds_per_byte;
        let slow_threshold =
            self.plan.straggler_delay + Duration::from_secs_f64(2.0 * transfer_seconds);
        let on_first_byte = || first_byte_at = Some(Instant::now());
        let response = self
            .source
            .fetch_span(
                self.storage,
                &self.read.url,
                span,
                target,
                slow_threshold,
                on_first_byte,
            )
            .await;
        let result = response.and_then(|unread_length| {
            let received_length = length - unread_length as u64;
            METRICS.received_bytes.inc_by(received_length);
            if let Some(usage) = &self.usage {
                usage.record_bytes(received_length);
            }
            self.record_response(started_at, first_byte_at, received_length);
            match unread_length {
                0 => self.take_verified_body(),
                _ => Ok(None),
            }
        });
        let outcome = match &result {
            Ok(Some(_)) => AttemptOutcome::Won,
            Ok(None) => AttemptOutcome::Lost,
            Err(failure) => {
                self.record_failure(failure);
                AttemptOutcome::Failed
            }
        };
        if let Some((tracer, index)) = traced_attempt {
            tracer.finish_attempt(index, outcome);
        }
        result
    }

    /// Call it after a whole response. Returns `None` if the body was taken before.
    fn take_verified_body(&self) -> Result<Option<Bytes>, Failure> {
        match self.download.take_body() {
            Some(bytes) if self.read.matches(&bytes) => return Ok(Some(bytes)),
            Some(_) => self.download.reset(),
            None if self.download.get_position() == self.download.length => return Ok(None),
            None => {}
        }
        Err(StorageError::Corrupt {
            url: self.read.url.to_string(),
            offset: self.read.span.start,
            length: self.read.length(),
        }
        .into())
    }

    /// Only remote reads are samples.
    fn record_response(&self, started_at: Instant, first_byte_at: Option<Instant>, length: u64) {
        if self.is_remote() {
            let now = Instant::now();
            let first_byte_time = first_byte_at.unwrap_or(now) - started_at;
            METRICS
                .first_byte_seconds
                .observe(first_byte_time.as_secs_f64());
            let mut planner = self.planner.lock();
            planner
                .throttling
                .record_response(now, &self.read.url, false);
            planner.record_response(ResponseSample {
                started_at,
                first_byte_time,
                transfer_time: now - started_at - first_byte_time,
                // Without a first byte, the transfer time is unknown.
                length: first_byte_at.map_or(0, |_| length),
            });
        }
    }

    /// Records cancelled requests as if they had been answered now, so that the tail includes them.
    fn record_unanswered(&self, request_count: usize) {
        for _ in 0..request_count {
            METRICS.failures.with_label_values(&["timeout"]).inc();
            self.record_response(self.started_at, None, 0);
        }
    }

    fn record_failure(&self, failure: &Failure) {
        let reason = match failure.error {
            _ if failure.is_throttled => {
                let throttling = &mut self.planner.lock().throttling;
                throttling.record_response(Instant::now(), &self.read.url, true);
                "throttled"
            }
            StorageError::NotFound { .. } => "not_found",
            StorageError::Corrupt { .. } => "corrupt",
            StorageError::Rejected { .. } => "rejected",
            _ => "unavailable",
        };
        METRICS.failures.with_label_values(&[reason]).inc();
    }
}
