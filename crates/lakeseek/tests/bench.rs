//! `lakeseek bench` and `lakeseek demo`, end to end with real processes.
#![cfg(target_os = "linux")]

use std::process::Command;

use serde_json::Value;

/// Returns the standard output, after checking that the command left no file behind.
fn run_lakeseek(arguments: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_lakeseek"));
    let output = command
        .args(arguments.split_whitespace())
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    String::from_utf8(output.stdout).unwrap()
}

fn run_scenario(arguments: &str) -> Value {
    let output = run_lakeseek(&format!("bench {arguments} --warmup 1s --json"));
    let report: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!(report["wrong_answers"], 0);
    assert!(
        report["lookups_per_second"].as_f64().unwrap() > 0.0,
        "{report}"
    );
    assert!(report["checked_answers"].as_u64().unwrap() > 0, "{report}");
    report
}

#[track_caller]
fn assert_refused(arguments: &str, expected: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lakeseek"));
    let output = command
        .arg("bench")
        .args(arguments.split(' '))
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && log.contains(expected),
        "{arguments}: {log}"
    );
}

#[track_caller]
fn assert_positive(report: &Value, fields: &[&str]) {
    for field in fields {
        assert!(report[field].as_f64() > Some(0.0), "{field} in {report}");
    }
}

#[test]
fn answers_are_exact_through_every_kind_of_change_and_a_restart() {
    let report = run_scenario(
        "hot-key --listeners 500 --nodes 3 --rate 150 --duration 25s --files-per-hour 3600 \
         --rewrite-percent-per-hour 18000 --equality-deletes --fault restart:leader@2s+1s",
    );
    assert_eq!(report["faults"][0]["action"], "restart");
    assert!(report["refusals"].is_u64());
    assert_positive(
        &report,
        &[
            "lookups_per_second_per_core",
            "p50_ms",
            "p99_ms",
            "p999_ms",
            "gets_per_lookup",
            "bytes_per_lookup",
            "dollars_per_million",
            "freshness_p99_seconds",
            "max_probed_segments",
            "index_bytes",
            "table_bytes",
            "peak_rss_bytes",
        ],
    );
}

#[test]
fn stock_layout_is_exact_as_json() {
    run_scenario("stock --listeners 500 --nodes 1 --rate 10 --duration 3s --format json");
}

#[test]
fn stock_layout_is_exact_in_time_windows() {
    run_scenario("stock-window --listeners 500 --nodes 1 --rate 20 --duration 2s");
}

/// The first deletes are committed after 5 s, and the first rewrites after 10 s.
const LIVE_RUN: &str = "--listeners 300 --nodes 1 --duration 16s --files-per-hour 3600 \
                        --rewrite-percent-per-hour 7200";

#[test]
fn monthly_layout_is_exact_through_changes() {
    let report = run_scenario(&format!(
        "monthly {LIVE_RUN} --rate 30 --row-group-size 16KiB"
    ));
    assert!(report["commits"].as_u64().unwrap() > 3, "{report}");
}

#[test]
fn a_delta_lake_table_is_exact_through_changes() {
    let report = run_scenario(&format!("main {LIVE_RUN} --rate 30 --delta-lake"));
    assert!(report["commits"].as_u64().unwrap() > 3, "{report}");
    assert_positive(&report, &["freshness_p99_seconds"]);
}

#[test]
fn unsorted_layout_is_exact_through_changes_without_included_columns() {
    run_scenario(&format!(
        "unsorted {LIVE_RUN} --rate 5 --profile none --set index.included_columns=[]"
    ));
}

#[test]
fn one_tier_is_exact_with_covering_rows() {
    let report = run_scenario(&format!(
        "one-read {LIVE_RUN} --rate 50 --optimize-interval 2s --optimize-arguments=--tiers=1"
    ));
    assert_positive(&report, &["optimizer_commits", "optimizer_written_bytes"]);
}

#[test]
fn lookups_by_a_second_key_are_exact_through_changes() {
    let report = run_scenario(&format!("second-key {LIVE_RUN} --rate 5 --profile none"));
    assert_positive(&report, &["index_bytes_per_row", "reads_per_lookup"]);
}

#[test]
fn nodes_and_clients_use_tls() {
    let report = run_scenario("main --listeners 2000 --nodes 2 --rate 100 --duration 3s --tls");
    assert_positive(&report, &["gets_per_lookup", "reads_per_lookup"]);
}

#[test]
fn overload_reports_each_factor() {
    let report =
        run_scenario("monthly --listeners 300 --nodes 1 --rate 20 --duration 2s --overload");
    let periods = report["overload"].as_array().unwrap();
    let rates = periods
        .iter()
        .map(|period| period["offered_rate"].as_f64().unwrap());
    assert_eq!(Vec::from_iter(rates), [40.0, 60.0, 200.0]);
    for figures in periods.iter().chain([&report]) {
        for name in ["goodput_percent", "refusal_p99_ms", "recovery_seconds"] {
            assert!(figures[format!("overload_{name}")].is_number(), "{figures}");
        }
    }
}

#[test]
fn cold_index_counts_disk_reads_or_explains_the_missing_cgroup() {
    let output = Command::new(env!("CARGO_BIN_EXE_lakeseek"))
        .args("bench cold-index --listeners 500 --padding-keys 500000 --rate 50".split(' '))
        .args("--warmup 0s --duration 2s --json".split(' '))
        .env("TMPDIR", env!("CARGO_TARGET_TMPDIR"))
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    if !output.status.success() {
        assert!(log.contains("cannot create a cgroup"), "{log}");
        return;
    }
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_positive(&report, &["checked_answers"]);
    assert!(report["disk_reads_per_lookup"].is_number(), "{report}");
    assert!(
        report["index_bytes"].as_u64().unwrap() > 500_000,
        "{report}"
    );
}

#[test]
fn long_histories_are_exact_in_time_windows() {
    run_scenario(
        "long-history --listeners 4 --rows-per-listener 50000 --nodes 1 --rate 50 --duration 2s",
    );
}

#[test]
fn demo_answers_from_three_nodes() {
    let output = run_lakeseek("demo --port 0 --listeners 500 --duration 0s");
    assert_eq!(
        output.matches("303 rows from snapshot").count(),
        3,
        "{output}"
    );
    assert!(output.contains("curl 'http://127.0.0.1:"), "{output}");
    assert!(output.contains("Status page:"), "{output}");
}

#[test]
fn answers_are_exact_while_the_optimizer_rewrites_the_table() {
    run_scenario(
        "hot-key --listeners 500 --nodes 1 --rate 50 --duration 20s --files-per-hour 3600 \
         --rewrite-percent-per-hour 18000 --equality-deletes --optimize-interval 1s",
    );
}

const SMALL_VIRTUAL_TABLE: &str = "ravel --table-size 20MB --rows-per-listener 2000 --buckets 2";
const SMALL_STORED_TABLE: &str = "main --listeners 500 --files-per-hour 3600";

fn list_step_names(report: &Value) -> Vec<&str> {
    let steps = report["fault_steps"].as_array().unwrap().iter();
    steps.map(|step| step["name"].as_str().unwrap()).collect()
}

#[test]
fn virtual_table_is_exact_on_a_partitioned_store_and_reports_every_gate() {
    let report = run_scenario(&format!(
        "{SMALL_VIRTUAL_TABLE} --nodes 2 --zones 2 --emulators 2 --tls --rate 100 --duration 12s \
         --retention 5s"
    ));
    assert!(report["holds"].is_object());
    assert_eq!(report["gates"].as_array().unwrap().len(), 12);
    assert!(report["worst_minute_timely_percent"].is_number());
    assert_positive(
        &report,
        &[
            "scanned_table_bytes",
            "cross_zone_bytes_percent",
            "index_store_gets_per_lookup",
            "index_percent_of_table",
        ],
    );
}

#[test]
fn saved_index_serves_later_runs_of_its_table_with_their_changes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index").display().to_string();
    let options = format!("{SMALL_VIRTUAL_TABLE} --nodes 1");
    assert_eq!(
        run_lakeseek(&format!("bench {options} --save-index {path}")),
        ""
    );
    let reports = [(); 2].map(|()| {
        run_scenario(&format!(
            "{options} --load-index {path} --rate 50 --duration 6s --retention 1s"
        ))
    });
    assert_positive(&reports[0], &["scanned_table_bytes"]);
    assert_eq!(
        reports[0]["backfill_seconds"],
        reports[1]["backfill_seconds"]
    );
    assert_refused(
        &format!("{options} --seed 7 --load-index {path}"),
        "is of another table",
    );
}

#[test]
fn zone_outage_runs_every_step_past_the_duration() {
    let report = run_scenario(&format!(
        "{SMALL_STORED_TABLE} --nodes 3 --zones 3 --fault-plan zone-outage --client round-robin \
         --tls --token-per-listener --rate 100 --duration 4s"
    ));
    assert_eq!(
        list_step_names(&report),
        [
            "zone_freeze",
            "zone_return",
            "slow_store_path",
            "rolling_restart"
        ]
    );
    assert_positive(&report, &["zone_recovery_seconds"]);
    let last_end_seconds = report["fault_steps"][3]["end_seconds"].as_f64();
    assert!(
        report["duration_seconds"].as_f64() >= last_end_seconds.map(f64::floor),
        "{report}"
    );
}

#[test]
fn answers_are_exact_in_each_single_fault() {
    for (plan, table) in [
        ("failing-data-reads", SMALL_STORED_TABLE),
        ("slow-cpu", SMALL_STORED_TABLE),
        ("other-index-backfill", SMALL_STORED_TABLE),
        ("compaction-with-expiry", SMALL_STORED_TABLE),
    ] {
        let report = run_scenario(&format!(
            "{table} --nodes 2 --fault-plan {plan} --rate 50 --duration 2s"
        ));
        assert_eq!(list_step_names(&report), [plan.replace('-', "_")]);
    }
}

#[test]
fn contradicting_options_are_refused() {
    for (arguments, expected) in [
        (
            "main --table-size 1TB",
            "--table-size applies only to ravel",
        ),
        ("ravel --listeners 5", "--listeners does not apply to ravel"),
        ("ravel --table-size 1kB", "a virtual table of 1000 bytes"),
        ("main --fault-plan zone-outage", "needs --zones"),
        ("main --zones 3 --nodes 2", "--zones is 3, but --nodes is 2"),
        ("yearly --fault-plan compaction-with-expiry", "live changes"),
        ("main --tls --token-per-listener", "--client round-robin"),
    ] {
        assert_refused(arguments, expected);
    }
}
