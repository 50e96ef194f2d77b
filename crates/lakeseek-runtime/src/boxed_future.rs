//! Keeps a branch that few lookups take out of the future that all of them run.
//!
//! `Box::pin(future)` shrinks the enclosing future, but `future` is still built in the caller's stack
//! frame, and its code is inlined there. A poll touches each page of a frame whichever branch it takes,
//! and a probe's frame had 64 KiB. `journal/measurements/lookup-cpu.md` has the measurements.

use std::pin::Pin;
use std::task::{Context, Poll};

/// Returns the result of `create_future` on the heap. Neither its construction nor its polls are inlined.
#[inline(never)]
pub fn box_future<F: Future>(create_future: impl FnOnce() -> F) -> BoxedFuture<F> {
    BoxedFuture(Box::pin(create_future()))
}

/// The result of [`box_future`].
#[must_use]
pub struct BoxedFuture<F>(Pin<Box<F>>);

// SAFETY: this is the bound that the compiler derives. Deriving it takes four steps for each nested
// `BoxedFuture`, which exceeds the default recursion limit.
unsafe impl<F: Send> Send for BoxedFuture<F> {}

impl<F: Future> Future for BoxedFuture<F> {
    type Output = F::Output;

    #[inline(never)]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        self.0.as_mut().poll(context)
    }
}
