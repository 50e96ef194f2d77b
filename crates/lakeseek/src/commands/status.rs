//! `lakeseek status`: the nodes and indexes of a cluster, as one node sees them.

use std::io::{self, Write};
use std::time::Duration;

use bytesize::ByteSize;
use lakeseek_cluster::UNKNOWN_LAG_MS;
use lakeseek_types::wire::{ClusterStatus, IndexStatus};

use super::connection::ConnectionArguments;
use crate::text_table::write_table;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the complete status as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let status = arguments.connection.create_client()?.get_status().await?;
    let output = &mut io::stdout();
    if arguments.json {
        return Ok(writeln!(
            output,
            "{}",
            serde_json::to_string_pretty(&status)?
        )?);
    }
    write_nodes(output, &status)?;
    writeln!(output)?;
    let header = [
        "INDEX",
        "STATE",
        "SNAPSHOT",
        "LAG",
        "FILES",
        "TABLE SIZE",
        "SHARDS",
        "LOCAL SEGMENTS",
    ];
    write_table(output, &header, status.indexes.iter().map(format_index))?;
    Ok(status
        .indexes
        .iter()
        .try_for_each(|index| write_notices(output, index))?)
}

fn write_nodes(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    let mut rows: Vec<_> = status
        .nodes
        .iter()
        .map(|node| {
            let roles = [
                ("serve", node.roles.serve),
                ("index", node.roles.index),
                ("leader", status.leader_id == Some(node.id)),
                ("starting", status.starting_node_ids.contains(&node.id)),
                ("ejected", status.ejected_node_ids.contains(&node.id)),
            ];
            let role_names: Vec<_> = roles
                .into_iter()
                .filter_map(|(name, is_held)| is_held.then_some(name))
                .collect();
            [
                node.url.clone(),
                node.id.to_string(),
                role_names.join(","),
                node.zone.clone(),
            ]
        })
        .collect();
    rows.sort();
    write_table(output, &["NODE", "ID", "ROLES", "ZONE"], rows)?;
    status.lost_nodes.iter().try_for_each(|node| {
        let lost_at = node.lost_at.format("%Y-%m-%d %H:%M:%S UTC");
        writeln!(output, "node {} was lost at {lost_at}", node.url)
    })
}

fn format_index(index: &IndexStatus) -> [String; 8] {
    let snapshot = index.snapshot.as_ref();
    let state = match snapshot.and_then(|snapshot| snapshot.stale_reason.as_ref()) {
        _ if index.held.is_some() => "held".into(),
        _ if !index.ready => "not ready".into(),
        Some(reason) => format!("stale ({reason})"),
        None => "ready".into(),
    };
    [
        index.name.clone(),
        state,
        snapshot
            .and_then(|snapshot| snapshot.snapshot_id.clone())
            .unwrap_or("-".into()),
        snapshot.map_or("-".into(), |snapshot| match snapshot.lag_ms {
            UNKNOWN_LAG_MS => "unknown".into(),
            lag_ms => format!("{:.1} s", lag_ms as f64 / 1000.0),
        }),
        index.file_count.to_string(),
        ByteSize(index.table_bytes).to_string(),
        index.shard_count.to_string(),
        format!(
            "{} ({})",
            index.segments.segment_count,
            ByteSize(index.segments.segment_bytes)
        ),
    ]
}

fn write_notices(output: &mut impl Write, index: &IndexStatus) -> io::Result<()> {
    if let Some(progress) = &index.progress {
        let estimate = progress
            .estimated_remaining_seconds
            .map_or(String::new(), |seconds| {
                format!(
                    ", about {} left",
                    humantime::format_duration(Duration::from_secs(seconds))
                )
            });
        writeln!(
            output,
            "\n{}: indexed {} of {}{estimate}",
            index.name,
            ByteSize(progress.completed_bytes),
            ByteSize(progress.total_bytes)
        )?;
    }
    if let Some(held) = &index.held {
        writeln!(output, "\n{held}")?;
    } else if let (Some(reason), None) = (&index.not_ready_reason, &index.blocked) {
        writeln!(output, "\n{}: {reason}", index.name)?;
    }
    if let Some(refusals) = &index.recent_refusals {
        writeln!(
            output,
            "\n{}: lookups that this node refused in the last minute: {}. The latest: {}: {}",
            index.name, refusals.count, refusals.code, refusals.message
        )?;
    }
    for join in &index.joins {
        let state = join.error.clone().unwrap_or_else(|| {
            let size = ByteSize(join.resident_bytes);
            format!("{} rows take {size} on this node", join.row_count)
        });
        let (name, joined) = (&index.name, &join.index);
        writeln!(output, "\n{name}: join {} to {joined}: {state}", join.name)?;
    }
    if let Some(file) = index.unreadable_files.first() {
        writeln!(
            output,
            "\n{}: lookups that need an unreadable file are refused ({} in all): {}",
            index.name, index.unreadable_file_count, file.message
        )?;
    }
    if let Some(layout) = index
        .layout
        .filter(|item| item.merge_backlog_reads_per_key >= 0.05)
    {
        /// As in the alert `LakeseekMergesBehind`. Merging by size leaves up to 4.
        const MAX_BACKLOG_READS: f64 = 6.0;
        writeln!(
            output,
            "\n{}: a key takes {:.1} reads in the newest period; the merge backlog is {:.1} reads per key and {}",
            index.name,
            layout.newest_reads_per_key,
            layout.merge_backlog_reads_per_key,
            ByteSize(layout.merge_backlog_bytes)
        )?;
        if layout.merge_backlog_reads_per_key > MAX_BACKLOG_READS {
            writeln!(
                output,
                "  merges are behind the appends; run `lakeseek optimize`"
            )?;
        }
    }
    if index.unclustered_file_count > 0 {
        writeln!(
            output,
            "\n{}: {} of {} files ({} of {}) are unsorted or have large row groups, which slows \
             lookups; see `lakeseek advise`",
            index.name,
            index.unclustered_file_count,
            index.file_count,
            ByteSize(index.unclustered_bytes),
            ByteSize(index.table_bytes)
        )?;
        if let Some(file) = &index.newest_unclustered_file {
            writeln!(output, "  newest: {file}")?;
        }
    }
    if let Some(blocked) = &index.blocked {
        writeln!(
            output,
            "\n{}: blocked ({}): {}",
            index.name, blocked.reason, blocked.message
        )?;
        if let Some(file) = &blocked.file {
            writeln!(output, "  file: {file}")?;
        }
    }
    Ok(())
}
