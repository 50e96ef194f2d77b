//! `lakeseek bench`: runs a scenario and prints its report.

pub use lakeseek_bench::harness::BenchOptions as Arguments;
use lakeseek_bench::harness::run_benchmark;

use crate::memory::delay_memory_release;

/// Fails, after printing the report, if any answer was wrong.
pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    delay_memory_release();
    let Some(report) = run_benchmark(arguments, lakeseek_synthesis::synthesize_index)? else {
        return Ok(());
    };
    if let Some(reason) = &report.void_reason {
        tracing::warn!("This run is void: {reason}");
    }
    let output = if arguments.json {
        serde_json::to_string(&report)?
    } else {
        report.format_text()?
    };
    println!("{output}");
    anyhow::ensure!(
        report.wrong_answers == 0,
        "{} answers were wrong",
        report.wrong_answers
    );
    Ok(())
}
