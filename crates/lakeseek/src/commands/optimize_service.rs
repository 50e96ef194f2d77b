//! `lakeseek optimize --interval`: repeats the runs, and reports them to probes and to Prometheus.

use std::net::SocketAddr;
use std::time::Duration;

use lakeseek_layout::LayoutError;
use lakeseek_layout::optimize::{OptimizeReport, Optimizer};
use lakeseek_server::monitoring::{Readiness, start_monitoring};
use prometheus::{Gauge, IntCounterVec, register_gauge_vec, register_int_counter_vec};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::sync::CancellationToken;

use super::table_writing::show_progress;

pub(super) struct OptimizeService {
    table: String,
    period: Duration,
    readiness: watch::Sender<Readiness>,
    last_success: Gauge,
    last_duration: Gauge,
    runs: IntCounterVec,
    files: IntCounterVec,
    bytes: IntCounterVec,
}

impl OptimizeService {
    /// It is not ready until [`Self::repeat_runs`].
    pub async fn start(
        table: &str,
        period: Duration,
        listen: Option<SocketAddr>,
    ) -> anyhow::Result<Self> {
        let register_gauge = |name: &str, help: &str| {
            anyhow::Ok(register_gauge_vec!(name, help, &["table"])?.with_label_values(&[table]))
        };
        let register_counters = |name: &str, help: &str, label, values: [&str; 2]| {
            let counters = register_int_counter_vec!(name, help, &["table", label])?;
            for value in values {
                counters.with_label_values(&[table, value]);
            }
            anyhow::Ok(counters)
        };
        register_gauge(
            "lakeseek_optimize_interval_seconds",
            "The value of --interval",
        )?
        .set(period.as_secs_f64());
        let service = Self {
            table: table.into(),
            period,
            readiness: watch::Sender::new(Err("the table is being opened")),
            last_success: register_gauge(
                "lakeseek_optimize_last_success_timestamp_seconds",
                "When a run of this process last ended without an error; 0 before that",
            )?,
            last_duration: register_gauge(
                "lakeseek_optimize_last_duration_seconds",
                "The duration of the last successful run",
            )?,
            runs: register_counters(
                "lakeseek_optimize_runs_total",
                "Runs that have ended",
                "outcome",
                ["succeeded", "failed"],
            )?,
            files: register_counters(
                "lakeseek_optimize_files_total",
                "Files that successful runs have removed and added",
                "change",
                ["removed", "added"],
            )?,
            bytes: register_counters(
                "lakeseek_optimize_bytes_total",
                "The size of the files that successful runs have removed and added",
                "change",
                ["removed", "added"],
            )?,
        };
        if let Some(address) = listen {
            let address = start_monitoring(address, service.readiness.subscribe()).await?;
            tracing::info!("listening on http://{address}");
        }
        Ok(service)
    }

    /// Passes each run's report to `print_report`. It ends on `cancellation` or a permanent error.
    pub async fn repeat_runs(
        &self,
        mut optimizer: Optimizer,
        cancellation: &CancellationToken,
        print_report: impl Fn(&OptimizeReport) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (period, progress) = (self.period, optimizer.progress());
        let mut interval = tokio::time::interval(period);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.set_readiness(Ok(()));
        while (cancellation.run_until_cancelled(interval.tick()).await).is_some() {
            let started_at = Instant::now();
            match show_progress(progress.clone(), optimizer.run(cancellation)).await {
                Ok(report) => {
                    self.record_success(&report, started_at.elapsed());
                    print_report(&report)?;
                }
                Err(LayoutError::Cancelled) => break,
                Err(error) if error.is_permanent() => return Err(error.into()),
                Err(error) => {
                    tracing::warn!(%error, "the run failed; the next one starts within {period:?}");
                    self.runs.with_label_values(&[&*self.table, "failed"]).inc();
                    // The error can name files, and the endpoint takes no token.
                    self.set_readiness(Err("the last run failed; see the log"));
                }
            }
        }
        Ok(())
    }

    fn set_readiness(&self, readiness: Readiness) {
        self.readiness.send_modify(|current| *current = readiness);
    }

    fn record_success(&self, report: &OptimizeReport, duration: Duration) {
        let now = lakeseek_runtime::get_wall_time().timestamp_millis();
        self.last_success.set(now as f64 / 1e3);
        self.last_duration.set(duration.as_secs_f64());
        for (counters, label, value) in [
            (&self.files, "removed", report.removed_file_count),
            (&self.files, "added", report.added_file_count),
            (&self.bytes, "removed", report.removed_bytes),
            (&self.bytes, "added", report.added_bytes),
            (&self.runs, "succeeded", 1),
        ] {
            counters
                .with_label_values(&[&*self.table, label])
                .inc_by(value);
        }
        self.set_readiness(Ok(()));
    }
}
