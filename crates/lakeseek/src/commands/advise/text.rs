//! The advisor's report as text.

use std::io::{self, Write};
use std::path::Path;

use lakeseek_indexer::IndexConfig;
use lakeseek_layout::advise::{
    Advice, AdviseOptions, IncludedReport, LayoutReport, Recommendation, SparkAdvice, StoreReport,
    TableReport,
};

use crate::commands::table_writing::format_size;
use crate::text_table::write_table;

/// Included values above this share of the table are most of it.
const MOST_PERCENT: f64 = 50.0;
/// Three replicas, and as much again for merges and failed nodes.
const DISK_TO_INDEX_RATIO: u64 = 6;

type FormatCell = fn(&LayoutReport) -> Option<String>;

/// A row without cells is left out.
const ROWS: [(&str, FormatCell); 18] = [
    ("Whole history: reads", |layout| {
        Some(format!("{:.1}", layout.reads_per_lookup))
    }),
    ("  bytes", |layout| {
        Some(format_size(layout.bytes_per_lookup as u64).to_string())
    }),
    ("  GETs with hedges", |layout| {
        Some(format!("{:.1}", layout.gets_per_lookup))
    }),
    ("  CPU time", |layout| {
        Some(format!("{:.2} ms", layout.cpu_ms_per_lookup))
    }),
    ("  p99 latency", |layout| {
        Some(format!("{:.0} ms", layout.p99_ms))
    }),
    ("  per million", |layout| {
        Some(format!("${:.2}", layout.dollars_per_million))
    }),
    ("92 days: reads", |layout| {
        Some(format!("{:.1}", layout.window.as_ref()?.reads_per_lookup))
    }),
    ("  p99 latency", |layout| {
        Some(format!("{:.0} ms", layout.window.as_ref()?.p99_ms))
    }),
    ("Newest 92 days: reads", |layout| {
        Some(format!(
            "{:.1}",
            layout.newest_window.as_ref()?.reads_per_lookup
        ))
    }),
    ("  p99 latency", |layout| {
        Some(format!("{:.0} ms", layout.newest_window.as_ref()?.p99_ms))
    }),
    ("  per million", |layout| {
        Some(format!(
            "${:.2}",
            layout.newest_window.as_ref()?.dollars_per_million
        ))
    }),
    ("Query on a period: bytes", |layout| {
        Some(format!("{:.1}x", layout.period_bytes_ratio))
    }),
    ("  DuckDB's GETs, at least", |layout| {
        Some(format!("{:.0}", layout.row_groups_per_period.max(1.0)))
    }),
    ("Full scan: bytes", |layout| {
        Some(format!("{:.1}x", layout.scan_bytes_ratio))
    }),
    ("  DuckDB's CPU time, 2 columns", |layout| {
        Some(format!("{:.1}x", layout.aggregate_time_ratio))
    }),
    ("Table size", |layout| {
        Some(format_size(layout.table_bytes).to_string())
    }),
    ("Index size", |layout| {
        Some(format_size(layout.index_bytes).to_string())
    }),
    ("  disks of all nodes", |layout| {
        Some(format_size(DISK_TO_INDEX_RATIO * layout.index_bytes).to_string())
    }),
];

pub(super) struct Report<'a> {
    pub advice: &'a Advice,
    pub options: &'a AdviseOptions,
    pub index: &'a IndexConfig,
    pub config_path: &'a Path,
}

impl Report<'_> {
    pub fn write_all(&self, output: &mut impl Write) -> io::Result<()> {
        let advice = self.advice;
        writeln!(
            output,
            "{}\n\n{}\n",
            describe_store(&advice.store),
            describe_table(&advice.table)
        )?;
        self.write_comparison(output)?;
        writeln!(
            output,
            "A period is one of the table's {} partitions. Beside the first way, the newest 92 days\n\
             assume frequent appends that {} merges.\n\n{}\n\n\
             1. Change nothing. Lookups are exact on any layout.\n",
            advice.table.partition_count,
            if self.is_delta_lake() {
                "a compaction"
            } else {
                "`lakeseek optimize --interval`"
            },
            self.describe_recommendation()
        )?;
        self.write_shared_way(output)?;
        writeln!(
            output,
            "\n{}\n\n{}",
            self.describe_serving_way(),
            self.describe_included_way()
        )
    }

    /// Returns a few lines: the cost of a lookup now, and what to do about it.
    pub fn summarize(&self) -> String {
        let Advice { store, current, .. } = self.advice;
        let mut lines = vec![format!(
            "A lookup of a whole history will take about {}; latency_target is {} ms.",
            describe_lookup(current),
            store.latency_target_ms
        )];
        if !store.is_target_reachable {
            lines.push(describe_store(store));
        }
        lines.push(self.describe_recommendation());
        let command = match self.advice.recommendation {
            Recommendation::Keep => return lines.join("\n"),
            _ if self.is_delta_lake() => None,
            Recommendation::Merge => {
                Some(self.format_command("optimize", "").trim_end().to_owned())
            }
            Recommendation::Shared => Some(self.format_shared_command()),
            Recommendation::Monthly => None,
            Recommendation::Serving => Some(self.format_serving_command()),
        };
        lines.extend(command.map(|command| format!("  {command} --dry-run")));
        lines.push(format!(
            "To compare the ways, also included columns for a table that cannot change:\n  {}",
            self.format_command("advise", "--columns COLUMN,...")
        ));
        lines.join("\n")
    }

    fn is_delta_lake(&self) -> bool {
        self.options.delta_location.is_some()
    }

    fn format_command(&self, name: &str, options: &str) -> String {
        let path = self.config_path.to_string_lossy();
        let path = shlex::try_quote(&path).unwrap_or(path.clone());
        format!(
            "lakeseek {name} {} --config {path} {options}",
            self.index.name
        )
    }

    fn format_shared_command(&self) -> String {
        let size = match self.advice.row_group_bytes {
            size_bytes if size_bytes % 1_024 == 0 => format!("{}KiB", size_bytes >> 10),
            size_bytes => format!("{size_bytes}B"),
        };
        let options = format!("--layout shared --configure-table --row-group-size {size}");
        self.format_command("optimize", &options)
    }

    fn format_serving_command(&self) -> String {
        self.format_command(
            "optimize",
            &format!(
                "--repartition --buckets {}",
                self.advice.recipes.bucket_count
            ),
        )
    }

    fn write_comparison(&self, output: &mut impl Write) -> io::Result<()> {
        let advice = self.advice;
        let ways = [
            ("1. As it is", Some(&advice.current)),
            ("2. Shared", Some(&advice.ordinary_writer)),
            ("By month", advice.monthly.as_ref()),
            (
                "3. Serving",
                Some(&advice.optimized).filter(|_| !self.is_delta_lake()),
            ),
            (
                "One read",
                Some(&advice.one_read.lookups).filter(|_| !self.is_delta_lake()),
            ),
            (
                "4. Included",
                advice.included.as_ref().map(|included| &included.lookups),
            ),
        ];
        let ways = ways
            .into_iter()
            .filter_map(|(name, layout)| Some((name, layout?)));
        let (names, layouts): (Vec<_>, Vec<_>) = ways.unzip();
        let rows = ROWS.into_iter().filter_map(|(label, format_cell)| {
            let cells = layouts.iter().map(|layout| format_cell(layout));
            [Some(label.to_owned())]
                .into_iter()
                .chain(cells)
                .collect::<Option<Vec<_>>>()
        });
        let title = match self.options.columns.len() {
            0 => "Predicted, all columns",
            _ => "Predicted, named columns",
        };
        let targets = advice.current.latency_targets.iter().enumerate();
        let target_rows = targets.map(|(index, target)| {
            let label = format!("Whole history, target {:.0} ms", target.latency_target_ms);
            let cells = layouts.iter().map(|layout| {
                let cost = &layout.latency_targets[index];
                format!(
                    "{:.1} GETs, ${:.2}",
                    cost.gets_per_lookup, cost.dollars_per_million
                )
            });
            Vec::from_iter([label].into_iter().chain(cells))
        });
        write_table(
            output,
            &[&[title], &names[..]].concat(),
            rows.chain(target_rows),
        )
    }

    fn describe_recommendation(&self) -> String {
        let advice = self.advice;
        let (action, layout) = match (advice.recommendation, &advice.monthly) {
            (Recommendation::Keep, _) => return "Recommendation: change nothing.".to_owned(),
            (Recommendation::Merge, _) => {
                return format!(
                    "Recommendation: compact now, and keep it up with `lakeseek optimize --interval 10m`.\n\
                     Unmerged appends add {:.1} reads to a lookup of the newest rows; merging keeps that at 4 or less.",
                    advice.table.unmerged_files_per_key
                );
            }
            (Recommendation::Monthly, Some(monthly)) => {
                ("the shared layout, in partitions of a month", monthly)
            }
            (Recommendation::Serving, _) => (
                "the serving layout, which slows queries on a period",
                &advice.optimized,
            ),
            _ => (
                "the shared layout, which keeps the partitions",
                &advice.ordinary_writer,
            ),
        };
        format!(
            "Recommendation: {action}.\nA lookup then takes {}.",
            describe_lookup(layout)
        )
    }

    fn write_shared_way(&self, output: &mut impl Write) -> io::Result<()> {
        let Advice {
            table,
            recipes,
            row_group_sizes,
            ..
        } = self.advice;
        writeln!(
            output,
            "2. Shared: sort each partition by key, in medium row groups that Spark then keeps writing.\n\
             Larger row groups (--row-group-size) save DuckDB requests, and cost lookups bytes. The default is the\n\
             largest size up to 112 KiB that meets latency_target on this machine's network, or else the fastest:\n"
        )?;
        let rows = row_group_sizes.iter().map(|report| {
            [
                match report.size_bytes == self.advice.row_group_bytes {
                    true => format!("{} KiB (chosen)", report.size_bytes >> 10),
                    false => format!("{} KiB", report.size_bytes >> 10),
                },
                format!("{:.1}", report.reads_per_lookup),
                format_size(report.bytes_per_lookup as u64).to_string(),
                format!("{:.0} ms", report.p99_ms),
                format!("{:.0}", report.row_groups_per_period.max(1.0)),
            ]
        });
        write_table(
            output,
            &[
                "Row group",
                "Reads per lookup",
                "Bytes per lookup",
                "p99",
                "DuckDB's GETs for a period, at least",
            ],
            rows,
        )?;
        let spark = match &recipes.spark {
            SparkAdvice::DeltaLake(recipes) => return self.write_delta_lake_way(output, recipes),
            SparkAdvice::Scripts(scripts) => Ok(scripts),
            SparkAdvice::Omitted {
                spark_omission_reason,
            } => Err(spark_omission_reason),
        };
        writeln!(
            output,
            "\nTrino plans as many splits for files from Spark or PyIceberg, and no table property prevents it.\n\
             Files from lakeseek have no split offsets, so let lakeseek compact a table that Trino reads."
        )?;
        let monthly_sql = spark
            .ok()
            .and_then(|scripts| scripts.spark_monthly_sql.as_ref());
        if let Some((partitions, script)) = table.short_partitions.as_ref().zip(monthly_sql) {
            writeln!(
                output,
                "\n{}\n-- For months, first run this in Spark SQL\n{script}",
                partitions.compare_with_months()
            )?;
        }
        writeln!(
            output,
            "\n# With lakeseek; add --dry-run to see the effects, or --interval 1h to merge later appends\n{}\n",
            self.format_shared_command(),
        )?;
        let recipes = match spark {
            Ok(scripts) => scripts,
            Err(reason) => return writeln!(output, "There is no script for Spark: {reason}."),
        };
        writeln!(
            output,
            "-- With Spark SQL\n{}\n\n{}",
            recipes.spark_sql,
            match &recipes.pyspark_merge {
                Some(script) => format!(
                    "# With PySpark, after each append: merge runs by size, into at most 5\n{script}"
                ),
                None => format!(
                    "-- Spark can select runs only by a time column, so this rewrites everything; prefer lakeseek\n{}",
                    recipes.spark_compaction_sql
                ),
            },
        )
    }

    fn describe_serving_way(&self) -> String {
        if self.is_delta_lake() {
            return "3. Serving: needs buckets of the key, which only an Iceberg table has.".into();
        }
        let table = &self.advice.table;
        let mut lines = vec!["3. Serving: dedicate the table to lookups, in buckets of the key and small row groups.".to_owned()];
        if table.partition_count > 1 {
            lines.push(format!(
                "It replaces {} partitions, which affects every writer; see --dry-run.",
                table.partition_count
            ));
        }
        if table.is_key_uuid {
            lines.push("DuckDB 1.5.5 computes wrong buckets for a uuid key, so its filters on the key would miss rows.".to_owned());
        }
        lines.push(self.format_serving_command());
        let one_read = &self.advice.one_read;
        lines.push(format!(
            "For one read, set covering_rows_percent = {}, and add --one-read --interval 10m. Rewriting {}% of the table\n\
             a day then costs ${:.2} a month, and covering the appends on the nodes up to ${:.2}. It saves ${:.2} per\n\
             million whole histories.",
            one_read.covering_rows_percent,
            one_read.daily_rewrite_percent,
            one_read.rewrite_dollars_per_month,
            one_read.max_ssd_dollars_per_month,
            (self.advice.optimized.dollars_per_million - one_read.lookups.dollars_per_million).max(0.0)
        ));
        lines.join("\n")
    }

    fn describe_included_way(&self) -> String {
        const TITLE: &str =
            "4. Included columns: leave the table alone, and copy some columns into the index.";
        let Some(included) = &self.advice.included else {
            return format!(
                "{TITLE}\nName the columns that lookups need with --columns, to see the price."
            );
        };
        let IncludedReport {
            value_bytes,
            percent_of_table,
            storage_dollars_per_month,
            ..
        } = *included;
        let mut lines = vec![
            TITLE.to_owned(),
            format!(
                "The copy is {}, {percent_of_table:.0}% of the table, for ${storage_dollars_per_month:.2} a month.",
                format_size(value_bytes)
            ),
        ];
        if percent_of_table > MOST_PERCENT {
            lines.push("That is most of the table: in effect a second copy of it.".to_owned());
        }
        let shared = &self.advice.ordinary_writer;
        let added_bytes = shared
            .table_bytes
            .saturating_sub(self.advice.table.size_bytes);
        if added_bytes < value_bytes {
            lines.push(format!(
                "Try a sort order first, if the table can have one on this key: the shared layout adds {} of storage.",
                format_size(added_bytes)
            ));
        }
        let sort_columns = Vec::from_iter(self.options.writer.list_sort_columns());
        let names = self
            .options
            .columns
            .iter()
            .filter(|name| !sort_columns.contains(&name.as_str()));
        let names = Vec::from_iter(names.cloned());
        // With no other column, the order column turns included columns on.
        let names = if names.is_empty() {
            self.options.columns.clone()
        } else {
            names
        };
        lines.push(format!(
            "# In the index's section of the configuration\nincluded_columns = {}",
            toml::Value::from(names)
        ));
        if percent_of_table > self.index.max_included_percent {
            // The indexer samples other files, so the budget has a margin.
            lines.push(format!(
                "max_included_percent = {:.0}",
                (1.2 * percent_of_table).ceil()
            ));
        }
        lines.join("\n")
    }
}

fn describe_lookup(layout: &LayoutReport) -> String {
    format!(
        "{:.0} ms at p99, with {:.1} reads of {} in all and {:.1} ms of CPU time",
        layout.p99_ms,
        layout.reads_per_lookup,
        format_size(layout.bytes_per_lookup as u64),
        layout.cpu_ms_per_lookup
    )
}

fn describe_store(store: &StoreReport) -> String {
    let target_ms = store.latency_target_ms;
    let verdict = if store.is_target_reachable {
        let read_count = store.max_reads_within_target;
        let reads = match store.has_read_limit() {
            true => format!("with {read_count} small reads per lookup, but not with twice as many"),
            false => format!("even with {read_count} small reads per lookup"),
        };
        format!("This store can meet latency_target ({target_ms} ms), {reads}.")
    } else {
        format!(
            "No layout can meet latency_target ({target_ms} ms) on this store: one small read per lookup gives a p99 of {:.0} ms.",
            store.best_p99_ms
        )
    };
    let rates = store
        .request_megabytes_per_second
        .zip(store.burst_megabytes_per_second);
    let bandwidth = match rates {
        Some((request, burst)) => format!(
            "Bytes arrived at {request:.0} MB/s for one request, and {burst:.0} MB/s for 16 at once."
        ),
        None => {
            "The files are too small to measure the bandwidth, so 100 MB/s per request is assumed."
                .to_owned()
        }
    };
    format!(
        "{verdict}\nCold reads from this machine took {:.1} ms at p50 and {:.1} ms at p99 ({} timed).\n{bandwidth}",
        store.read_p50_ms, store.read_p99_ms, store.timed_read_count
    )
}

fn describe_table(table: &TableReport) -> String {
    format!(
        "The table has {} rows in {} files. A key has {:.1} rows in {:.1} files on average.\n\
         Sampled {} keys in {} files, {:.1}% of the files that can hold them.",
        table.row_count,
        table.file_count,
        table.rows_per_key,
        table.files_per_key,
        table.sampled_key_count,
        table.sampled_file_count,
        table.sampled_history_share * 100.0
    )
}
