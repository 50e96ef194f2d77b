//! `lakeseek get`: one lookup.
//!
//! Standard output has only the rows, in the chosen format. For `table` and `csv`, the snapshot
//! and the explanation go to standard error.

use std::io::{self, BufWriter, Write};

use lakeseek_client::{Columns, Format, KeyText, LookupRequest, Order};
use lakeseek_types::wire::{Explain, ExplainRead, RowsResponse};
use serde_json::Value;

use super::connection::ConnectionArguments;
use crate::csv::write_csv_record;
use crate::text_table::write_table;

const TIMELINE_WIDTH: usize = 30;
const ROW_OPTIONS: [&str; 3] = ["columns", "order", "cursor"];

#[derive(clap::Args)]
pub struct Arguments {
    /// The name of the index.
    index: String,
    /// A value of the index's key column, or one for each of its key columns.
    #[arg(allow_negative_numbers = true, required = true)]
    key: Vec<String>,
    /// Inclusive lower bound on the order column: an integer, a date or an RFC 3339 timestamp.
    #[arg(long, allow_negative_numbers = true)]
    from: Option<String>,
    /// Exclusive upper bound on the order column.
    #[arg(long, allow_negative_numbers = true)]
    to: Option<String>,
    /// Comma-separated column names, with JOIN.COLUMN for joined ones [default: all of the table].
    #[arg(long)]
    columns: Option<String>,
    /// A SQL predicate that rows must satisfy, such as "ms_played > 30000 AND NOT skipped".
    #[arg(long, allow_hyphen_values = true)]
    filter: Option<String>,
    /// An IANA name such as Europe/Stockholm, for date_trunc, extract and times without an offset [default: UTC].
    #[arg(long)]
    time_zone: Option<String>,
    /// Aggregate the rows by these comma-separated terms, such as "date_trunc('month', played_at) AS month".
    #[arg(long, conflicts_with_all = ROW_OPTIONS)]
    group_by: Option<String>,
    /// Compute these instead of returning rows, such as "count,sum(ms_played)" [default: count].
    #[arg(long, conflicts_with_all = ROW_OPTIONS)]
    aggregates: Option<String>,
    /// Sort the groups, as in "count desc" [default: by --group-by].
    #[arg(long, requires = "group_by")]
    order_by: Option<String>,
    /// The direction of the order column [default: asc].
    #[arg(long, value_parser = ["asc", "desc"], ignore_case = true)]
    order: Option<String>,
    /// Fetch one page of this many rows, plus ties, or this many groups [default: all].
    #[arg(long)]
    limit: Option<u64>,
    /// Continue after an earlier page.
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// The output format. In csv, null is an empty field unless it is the only one, an empty string is "", and text that a spreadsheet would evaluate starts with an added apostrophe. json has every value unchanged.
    #[arg(long, default_value = "table")]
    format: OutputFormat,
    /// Show the probe, each read and hedge, and their timing.
    #[arg(long)]
    explain: bool,
    /// Wait, within --timeout, until this Iceberg snapshot or Delta Lake version is served, or a later one.
    #[arg(long, allow_negative_numbers = true)]
    min_snapshot_id: Option<i64>,
    /// Refuse the lookup after this long.
    #[arg(long, default_value = "5s")]
    timeout: humantime::Duration,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum OutputFormat {
    Table,
    Json,
    Csv,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (client, index) = (arguments.connection.create_client()?, &arguments.index);
    let request = LookupRequest {
        key: Some(KeyText(arguments.key.into())),
        from: arguments.from,
        to: arguments.to,
        columns: arguments.columns.map(Columns::CommaSeparated),
        filter: arguments.filter,
        time_zone: arguments.time_zone,
        group_by: arguments.group_by.map(Columns::CommaSeparated),
        aggregates: arguments.aggregates.map(Columns::CommaSeparated),
        order_by: arguments.order_by.map(Columns::CommaSeparated),
        order: arguments
            .order
            .filter(|order| order.eq_ignore_ascii_case("desc"))
            .map(|_| Order::Desc),
        limit: arguments.limit,
        cursor: arguments.cursor,
        min_snapshot_id: arguments.min_snapshot_id,
        explain: arguments.explain.then_some(true),
        timeout_ms: Some(arguments.timeout.as_millis().try_into()?),
        ..LookupRequest::default()
    };
    let is_aggregate = request.group_by.is_some() || request.aggregates.is_some();
    let response: RowsResponse = match request.limit {
        _ if is_aggregate => client
            .get_aggregate(index, &request, Format::Json)
            .await?
            .decode_json()?,
        Some(_) => client
            .get_page(index, &request, Format::Json)
            .await?
            .decode_json()?,
        None => client.get_json_rows(index, &request).await?,
    };
    if arguments.format == OutputFormat::Json {
        return Ok(writeln!(
            io::stdout(),
            "{}",
            serde_json::to_string(&response)?
        )?);
    }
    // JSON objects are unordered, and an empty answer names no columns.
    let mut column_names: Vec<String> = match &request.columns {
        Some(columns) => columns.names().into_iter().map(String::from).collect(),
        None if is_aggregate => {
            let default_aggregates = Columns::CommaSeparated("count".into());
            let aggregates = request.aggregates.as_ref().unwrap_or(&default_aggregates);
            let lists = request.group_by.iter().chain([aggregates]);
            let get_name =
                |term| lakeseek_types::split_alias(term).map_or(term, |(_, alias)| alias);
            lists
                .flat_map(Columns::list_terms)
                .map(get_name)
                .map(String::from)
                .collect()
        }
        None => client
            .get_index_status(index)
            .await?
            .schema
            .into_iter()
            .map(|column| column.name)
            .collect(),
    };
    // The answer decides which columns exist, in case the schema changed in between.
    if let Some(row) = response.rows.first() {
        let ordered_names = std::mem::replace(&mut column_names, row.keys().cloned().collect());
        let find_position = |name: &String| ordered_names.iter().position(|other| other == name);
        column_names.sort_by_cached_key(|name| find_position(name).unwrap_or(usize::MAX));
    }
    write_rows(
        &mut BufWriter::new(io::stdout()),
        arguments.format,
        &column_names,
        &response,
    )?;
    write_footer(&mut io::stderr(), &response)?;
    Ok(())
}

fn write_rows(
    output: &mut impl Write,
    format: OutputFormat,
    column_names: &[String],
    response: &RowsResponse,
) -> io::Result<()> {
    let rows = response.rows.iter().map(|row| {
        column_names.iter().map(|name| match row.get(name)? {
            Value::Null => None,
            Value::String(text) => Some(text.clone()),
            value => Some(value.to_string()),
        })
    });
    if format == OutputFormat::Csv {
        write_csv_record(output, column_names.iter().cloned().map(Some))?;
        for row in rows {
            write_csv_record(output, row)?;
        }
    } else {
        let rows = rows.map(|row| row.map(|cell| cell.unwrap_or_else(|| "null".into())));
        write_table(output, column_names, rows)?;
    }
    output.flush()
}

fn write_footer(output: &mut impl Write, response: &RowsResponse) -> io::Result<()> {
    let snapshot = &response.snapshot;
    writeln!(
        output,
        "\n{} {}, snapshot {}, lag {:.1} s",
        response.row_count,
        if response.row_count == 1 {
            "row"
        } else {
            "rows"
        },
        snapshot.snapshot_id.as_deref().unwrap_or("none"),
        snapshot.lag_ms as f64 / 1000.0
    )?;
    for joined in &snapshot.joined_snapshots {
        let snapshot_id = joined.snapshot_id.as_deref().unwrap_or("none");
        writeln!(output, "join {}: snapshot {snapshot_id}", joined.name)?;
    }
    if let Some(reason) = &snapshot.stale_reason {
        writeln!(output, "warning: this snapshot is stale ({reason})")?;
    }
    if let Some(cursor) = &response.next_cursor {
        writeln!(output, "next page: --cursor {cursor}")?;
    }
    response
        .explain
        .as_ref()
        .map_or(Ok(()), |explain| write_explanation(output, explain))
}

fn write_explanation(output: &mut impl Write, explain: &Explain) -> io::Result<()> {
    let version_source = if explain.confirmed_version {
        "confirmed"
    } else {
        "leased"
    };
    let hedge_count = explain
        .reads
        .iter()
        .filter(|read| read.kind == "hedge")
        .count();
    let phases = [
        (
            "probe",
            explain.probe_end_ms,
            format!(
                "shard: {}, entries: {}, version: {version_source}, source: {}",
                explain.shard, explain.entry_count, explain.source
            ),
        ),
        (
            "read",
            explain.read_end_ms,
            format!(
                "requests: {}, hedges among them: {hedge_count}",
                explain.reads.len()
            ),
        ),
        ("decode", explain.total_ms, String::new()),
    ];
    writeln!(output)?;
    write_table(
        output,
        &["PHASE", "END MS", "DETAIL"],
        phases.map(|(name, end_ms, detail)| [name.into(), format!("{end_ms:.1}"), detail]),
    )?;
    if explain.reads.is_empty() {
        return Ok(());
    }
    let rows = explain.reads.iter().map(|read| {
        [
            read.kind.clone(),
            draw_timeline(read, explain.total_ms),
            format!("{:.1}", read.start_ms),
            read.end_ms
                .map_or("pending".into(), |end_ms| format!("{end_ms:.1}")),
            read.offset.to_string(),
            read.length.to_string(),
            read.path.clone(),
        ]
    });
    writeln!(output)?;
    write_table(
        output,
        &[
            "REQUEST",
            "TIMELINE (# USED, - UNUSED)",
            "START MS",
            "END MS",
            "OFFSET",
            "BYTES",
            "FILE",
        ],
        rows,
    )
}

fn draw_timeline(read: &ExplainRead, total_ms: f64) -> String {
    let to_column = |time_ms: f64| {
        ((time_ms / total_ms * TIMELINE_WIDTH as f64) as usize).min(TIMELINE_WIDTH - 1)
    };
    let start_column = to_column(read.start_ms);
    let length = to_column(read.end_ms.unwrap_or(total_ms)).saturating_sub(start_column) + 1;
    " ".repeat(start_column) + &(if read.used { "#" } else { "-" }).repeat(length)
}
