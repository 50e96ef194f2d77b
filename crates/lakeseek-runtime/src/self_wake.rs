//! Keeps a task that wakes itself on its thread.
//!
//! Tokio takes a wake-up during a poll for a yield, and wakes another worker to steal the task. hyper
//! causes one for each request body, which it passes through a channel within the connection's task.
//! `journal/measurements/lookup-cpu.md` has the cost.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// A future that still wakes itself after this many polls yields to other tasks.
const MAX_POLL_COUNT: usize = 2;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 1 << 1;

#[derive(Default)]
struct WakeFilter {
    flags: AtomicU8,
    task_waker: AtomicWaker,
}

impl Wake for WakeFilter {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.flags.fetch_or(WOKEN, AcqRel) & POLLING == 0 {
            self.task_waker.wake();
        }
    }
}

/// Polls `future` again at once if it was woken during a poll, in place of waking its task.
pub fn absorb_self_wakes<F: Future>(mut future: Pin<&mut F>) -> impl Future<Output = F::Output> {
    let filter = Arc::<WakeFilter>::default();
    let waker = Waker::from(filter.clone());
    poll_fn(move |context| {
        filter.task_waker.register(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            filter.flags.swap(POLLING, Acquire);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            if filter.flags.swap(IDLE, AcqRel) & WOKEN == 0 || poll.is_ready() {
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::channel::{mpsc, oneshot};
    use futures::{SinkExt, StreamExt};

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn only_repeated_and_later_wakes_reach_the_task() {
        for (mut self_wake_count, expected_count) in [(0, 0), (1, 0), (2, 1)] {
            let (sender, mut receiver) = oneshot::channel();
            let future = pin!(poll_fn(|context| {
                if self_wake_count > 0 {
                    self_wake_count -= 1;
                    context.waker().wake_by_ref();
                }
                Pin::new(&mut receiver).poll(context)
            }));
            let (mut future, counter) = (pin!(absorb_self_wakes(future)), Arc::default());
            let waker = Waker::from(Arc::<WakeCounter>::clone(&counter));
            let context = &mut Context::from_waker(&waker);
            assert!(future.as_mut().poll(context).is_pending());
            assert_eq!(counter.0.load(Relaxed), expected_count);
            sender.send(7).unwrap();
            assert_eq!(counter.0.load(Relaxed), expected_count + 1);
            assert_eq!(future.poll(context), Poll::Ready(Ok(7)));
        }
    }

    #[test]
    fn no_wake_from_another_thread_is_lost() {
        const MESSAGE_COUNT: usize = 2_000;
        let (mut sender, receiver) = mpsc::channel(0);
        let producer = std::thread::spawn(move || {
            (0..MESSAGE_COUNT).try_for_each(|_| futures::executor::block_on(sender.send(())))
        });
        let count = futures::executor::block_on(absorb_self_wakes(pin!(receiver.count())));
        assert_eq!((count, producer.join().unwrap()), (MESSAGE_COUNT, Ok(())));
    }
}
