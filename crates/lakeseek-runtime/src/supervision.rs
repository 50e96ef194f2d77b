//! Ends the process when a task that no other task awaits has panicked.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;

/// Wraps a long-lived task. A node without one of them would look healthy and never recover, so it
/// exits, its peers take over, and its supervisor restarts it.
pub async fn exit_on_panic<T>(task: impl Future<Output = T>) -> T {
    let result = AssertUnwindSafe(task).catch_unwind().await;
    result.unwrap_or_else(|_| {
        tracing::error!("exiting, because a background task panicked");
        std::process::exit(1)
    })
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "LAKESEEK_TEST_IS_CHILD";

    #[tokio::test]
    async fn a_panic_of_a_detached_task_ends_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let _ = tokio::spawn(exit_on_panic(async { panic!("a broken invariant") })).await;
            return;
        }
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("a_panic_of_a_detached_task_ends_the_process");
        let output = command.env(CHILD_VARIABLE, "true").output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
    }
}
