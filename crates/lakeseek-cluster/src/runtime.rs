//! One node's clocks, randomness and task spawning. A simulation runs many nodes on one thread, and
//! gives each its own.

use std::sync::Arc;

use futures::future::BoxFuture;
use lakeseek_runtime::{Source, exit_on_panic};
use tokio_util::sync::CancellationToken;

/// The nondeterministic services of one node.
pub trait Runtime: Source {
    fn spawn(&self, task: BoxFuture<'static, ()>);
}

pub(crate) struct SystemRuntime(pub tokio::runtime::Handle);

impl Source for SystemRuntime {}

impl Runtime for SystemRuntime {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(exit_on_panic(task));
    }
}

/// Spawns tasks that all end when `shutdown` is cancelled.
#[derive(Clone)]
pub(crate) struct TaskGroup {
    pub runtime: Arc<dyn Runtime>,
    pub shutdown: CancellationToken,
}

impl TaskGroup {
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self {
            runtime,
            shutdown: CancellationToken::new(),
        }
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let shutdown = self.shutdown.clone();
        self.runtime.spawn(Box::pin(async move {
            shutdown.run_until_cancelled(task).await;
        }));
    }
}
