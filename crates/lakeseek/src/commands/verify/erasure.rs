//! The evidence that a key was erased.

use std::io::{self, Write};
use std::time::SystemTime;

use lakeseek_server::verify::{
    KeySelection, NodeCopies, NodeRecord, StoredCopies, count_node_copies,
};
use serde::Serialize;

use super::{Verifier, format_snapshot_id};
use crate::text_table::write_table;

/// Omits the key, so that the report can be kept after the erasure.
#[derive(Serialize)]
struct Report {
    index: String,
    checked_at: String,
    snapshot_id: Option<String>,
    version: u64,
    served_row_count: u64,
    /// `None` with `--skip-scan`.
    table_row_count: Option<u64>,
    objects: Vec<StoredCopies>,
    nodes: Vec<NodeReport>,
}

#[derive(Serialize)]
struct NodeReport {
    #[serde(flatten)]
    node: NodeRecord,
    /// `None` if the node did not answer.
    copies: Option<NodeCopies>,
    error: Option<String>,
}

impl Verifier<'_> {
    /// Prints a report, and returns whether it shows that no copy of the key is left.
    pub(super) async fn check_erasure(
        &self,
        key_text: &str,
        skips_scan: bool,
        is_json: bool,
    ) -> anyhow::Result<bool> {
        let key = self.key_type.parse_key(key_text)?;
        let served = self.look_up_key(&key).await?;
        let mut table_row_count = None;
        if !skips_scan {
            let mut scan = self.open_scan(KeySelection::Key(key.clone())).await?;
            scan.scan_version(&served.version).await?;
            table_row_count = Some(scan.get_digest(&key).row_count);
        }
        // Copies move only from the index store to nodes, so the store is searched first.
        let objects = self.stored.find_copies(&key).await?;
        let index = self.index.name.clone();
        let nodes = count_node_copies(self.storage, &self.config.index_store, &index, &key).await?;
        let nodes = nodes.into_iter().map(|(node, result)| NodeReport {
            node,
            copies: result.as_ref().ok().copied(),
            error: result.err(),
        });
        let report = Report {
            index,
            checked_at: humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
            snapshot_id: format_snapshot_id(&served.version),
            version: served.version.version,
            served_row_count: served.digest.row_count,
            table_row_count,
            objects,
            nodes: nodes.collect(),
        };
        let mut output = io::stdout().lock();
        if is_json {
            let mut object = serde_json::to_value(&report)?;
            object["result"] = report.classify_result().into();
            writeln!(output, "{object}")?;
        } else {
            report.write_text(&mut output)?;
        }
        Ok(report.classify_result() == "erased")
    }
}

impl Report {
    fn classify_result(&self) -> &'static str {
        let mut known_copies = self.nodes.iter().filter_map(|node| node.copies);
        if self.served_row_count > 0 || self.table_row_count > Some(0) {
            "present"
        } else if !self.objects.is_empty()
            || known_copies.any(|copies| copies != NodeCopies::default())
        {
            "purge_pending"
        } else if self.nodes.is_empty() || self.nodes.iter().any(|node| node.copies.is_none()) {
            "unknown"
        } else {
            "erased"
        }
    }

    fn write_text(&self, output: &mut impl Write) -> io::Result<()> {
        let format_rows = |count| format!("{count} rows");
        let mut lines = vec![
            ["lookup".into(), format_rows(self.served_row_count)],
            [
                "table scan".into(),
                self.table_row_count.map_or("skipped".into(), format_rows),
            ],
            [
                "index store".into(),
                format!("{} objects", self.objects.len()),
            ],
        ];
        for StoredCopies { url, record_count } in &self.objects {
            lines.push([url.clone(), format!("{record_count} records")]);
        }
        for NodeReport {
            node,
            copies,
            error,
        } in &self.nodes
        {
            let description = match copies {
                Some(copies) => format!(
                    "{} records, {} cached results",
                    copies.record_count, copies.cached_result_count
                ),
                None => format!("unknown: {}", error.as_deref().unwrap_or_default()),
            };
            let location = format!("node {} ({}:{})", node.id, node.host, node.data_directory);
            lines.push([location, description]);
        }
        write_table(output, &["LOCATION", "COPIES"], lines)?;
        writeln!(
            output,
            "{}: {} (snapshot {}, checked at {})",
            self.index,
            self.classify_result(),
            self.snapshot_id.as_deref().unwrap_or("none"),
            self.checked_at
        )
    }
}
