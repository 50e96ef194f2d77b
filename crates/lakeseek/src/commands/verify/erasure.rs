//! The evidence that a key was erased.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Context;
use aws_lc_rs::digest::{SHA256, digest};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_client::{Columns, KeyParts, LookupRequest};
use lakeseek_index::included::ColumnSearch;
use lakeseek_metadata::{NodeCopies, NodeRecord, VersionManifest};
use lakeseek_source::Snapshot;
use lakeseek_types::redaction::redact_urls;
use lakeseek_types::{Key, KeyCodec, KeySpec};
use serde::Serialize;

use super::keys_file::KeyDecoder;
use super::{Verifier, format_snapshot_id};
use crate::evidence::{
    IndexCopies, KeySearch, Namesakes, NodeCounts, Retention, StoreSearch, StoredCopies,
    TableCopies, count_node_copies, list_generations, plan_column_search,
};
use crate::progress::Progress;
use crate::text_table::write_table;

const LOOKUP_CONCURRENCY: usize = 16;

/// What `verify --key` or `--keys-file` was asked.
pub(super) struct ErasureRequest {
    pub keys: Vec<RequestedKey>,
    pub request_id: String,
    pub skips_scan: bool,
    pub ignores_deleted_objects: bool,
}

pub(super) struct RequestedKey {
    /// The parts of `--key`, or one line of `--keys-file`.
    pub texts: Vec<String>,
    /// In `--keys-file`.
    pub line: Option<usize>,
}

/// What one search found of all requested keys.
struct Evidence {
    /// The newest version that answered a lookup.
    version: Arc<VersionManifest>,
    served_row_counts: Vec<u64>,
    table: Option<KeySearch>,
    store: StoreSearch,
    retention: Option<Retention>,
    nodes: Vec<NodeCounts>,
    checked_at: SystemTime,
}

/// The configured indexes, by whether they can hold values of the key column.
#[derive(Default)]
struct IndexScope<'a> {
    /// They have that column as their key.
    searched_names: Vec<&'a str>,
    excluded_names: Vec<&'a str>,
    /// The excluded and removed indexes that store that column, each with the URL of its active
    /// generation.
    column_searches: Vec<(String, String, Arc<ColumnSearch>)>,
    /// One for each index with objects that cannot be searched.
    errors: Vec<String>,
}

/// Omits the key, so that the report can be kept after the erasure.
#[derive(Serialize)]
struct Report<'a> {
    request_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<usize>,
    /// Of `REQUEST_ID:KEY`. A key of several parts is a JSON array of strings, without spaces.
    key_sha256: String,
    index: String,
    table: String,
    key_column: String,
    checked_at: String,
    snapshot_id: Option<String>,
    version: u64,
    served_row_count: u64,
    objects: Vec<StoredCopies>,
    /// Why the search of lakeseek's copies is incomplete.
    errors: Vec<String>,
    /// Of the index store.
    retention: Option<Retention>,
    ignores_deleted_objects: bool,
    nodes: Vec<NodeReport<'a>>,
    /// The live rows in the served snapshot. `None` with `--skip-scan`, as is `table_copies`.
    table_row_count: Option<u64>,
    table_copies: Option<TableCopies>,
}

#[derive(Serialize)]
struct NodeReport<'a> {
    #[serde(flatten)]
    node: &'a NodeRecord,
    /// `None` if the node did not answer.
    copies: Option<NodeCopies>,
    error: Option<String>,
}

/// The results for lakeseek's copies, for the table's, and for both.
#[derive(Serialize)]
struct Results {
    #[serde(rename = "lakeseek_result")]
    lakeseek: &'static str,
    #[serde(rename = "table_result")]
    table: &'static str,
    #[serde(rename = "result")]
    combined: &'static str,
}

#[derive(Serialize)]
struct JsonReport<'a> {
    #[serde(flatten)]
    report: &'a Report<'a>,
    #[serde(flatten)]
    results: &'a Results,
}

impl Verifier<'_> {
    /// Prints a report for each key, and returns whether the search was complete and found no copy.
    pub(super) async fn check_erasure(
        &self,
        request: &ErasureRequest,
        is_json: bool,
    ) -> anyhow::Result<bool> {
        let decoder = KeyDecoder::new(&self.key_codec, &request.keys);
        let keys = request.keys.iter().map(|key| self.parse_key(&decoder, key));
        let (keys, texts): (Vec<_>, Vec<_>) = keys.collect::<anyhow::Result<_>>()?;
        let evidence = self
            .collect_evidence(&keys, &texts, request.skips_scan)
            .await?;
        let (mut output, mut summary_lines, mut is_erased) =
            (io::BufWriter::new(io::stdout().lock()), Vec::new(), true);
        for (key_index, key) in keys.iter().enumerate() {
            let report =
                self.build_erasure_report(request, &evidence, key_index, key, &texts[key_index]);
            let results = report.classify_results();
            let is_key_erased = matches!(results.combined, "erased" | "purged");
            is_erased &= is_key_erased;
            if is_json {
                let object = JsonReport {
                    report: &report,
                    results: &results,
                };
                serde_json::to_writer(&mut output, &object)?;
                writeln!(output)?;
                continue;
            }
            // The last report shows what was searched, which is the same for all keys.
            if !is_key_erased || is_erased && key_index + 1 == keys.len() {
                report.write_text(&mut output, &results)?;
            }
            if let Some(line) = report.line {
                summary_lines.push([line.to_string(), report.key_sha256, results.combined.into()]);
            }
        }
        if !summary_lines.is_empty() {
            writeln!(output)?;
            write_table(
                &mut output,
                &["LINE", "KEY_SHA256", "RESULT"],
                summary_lines,
            )?;
        }
        output.flush()?;
        Ok(is_erased)
    }

    /// Returns the key with its text.
    fn parse_key(&self, decoder: &KeyDecoder, key: &RequestedKey) -> anyhow::Result<(Key, String)> {
        let parse_parts = || {
            let texts = decoder.decode_key(key)?;
            anyhow::Ok((
                self.key_codec.parse_key(&texts)?,
                KeyParts::from(texts).to_string(),
            ))
        };
        parse_parts().with_context(|| match key.line {
            Some(line) => format!("line {line} of --keys-file"),
            None => "--key".into(),
        })
    }

    async fn collect_evidence(
        &self,
        keys: &[Key],
        key_texts: &[String],
        skips_scan: bool,
    ) -> anyhow::Result<Evidence> {
        let (mut version, mut served_row_counts) = (self.first_version.clone(), Vec::new());
        let spec = version.definition.key;
        let key_names = version.schema.find_key_names(spec);
        let request = LookupRequest {
            columns: key_names.map(|names| Columns::List(names.to_vec())),
            ..self.request.clone()
        };
        let progress = Progress::start(keys.len(), "keys looked up");
        // A node would cache a batch in which any key has rows, and with it the erased keys.
        let lookups = stream::iter(keys).map(|key| self.look_up_key(key, &request));
        let mut answers = lookups.buffered(LOOKUP_CONCURRENCY);
        while let Some(answer) = answers.try_next().await? {
            progress.add_count(1);
            served_row_counts.push(answer.digest.row_count);
            version = std::cmp::max_by_key(version, answer.version, |manifest| manifest.version);
        }
        drop(progress);
        let retention = self.stored.find_retention(version.version).await;
        let load_table = async {
            let source = self.open_source().await?;
            let state = source.load().await?.load_schema_history().await?;
            anyhow::Ok((source, Arc::new(state)))
        };
        let state = load_table.await;
        let mut namesakes = Namesakes::default();
        match &state {
            Ok((_, state)) => {
                namesakes = Namesakes::find(
                    state,
                    &version.schema,
                    spec,
                    &self.key_codec,
                    keys,
                    key_texts,
                );
            }
            // No column precedes the table's first schema.
            Err(_) if version.schema.schema_id == 0 => {}
            Err(error) => namesakes.errors.push(redact_urls(&format!(
                "the columns that have had the key column's name are unknown: {error}"
            ))),
        }
        let current = (state.as_ref().ok()).and_then(|(_, state)| state.snapshot.clone());
        let mut table = None;
        if !skips_scan {
            let (source, state) = state?;
            let search = KeySearch::run(&*source, &self.reader, state, &version, keys, &namesakes);
            table = Some(search.await?);
        }
        let mut indexes = self
            .search_indexes(spec, &self.key_codec, false, keys, current.as_ref())
            .await?;
        indexes.store.errors.extend(namesakes.errors);
        for column in namesakes
            .columns
            .iter()
            .filter(|column| !column.values.is_empty())
        {
            let codec = KeyCodec::from_iter([column.key_type]);
            let search = self.search_indexes(
                KeySpec::from_field_id(column.field.id),
                &codec,
                column.is_retyped,
                &column.values,
                current.as_ref(),
            );
            indexes.add_copies(search.await?, column, keys);
        }
        Ok(Evidence {
            store: indexes.store,
            nodes: indexes.nodes,
            checked_at: SystemTime::now(),
            version,
            served_row_counts,
            table,
            retention,
        })
    }

    /// Searches all indexes for `keys`, which are values of the columns `spec`. If
    /// `is_retyped`, only the indexes in which they still have the types of `codec` can hold them.
    /// `current` was the table's snapshot after the lookups.
    async fn search_indexes(
        &self,
        spec: KeySpec,
        codec: &KeyCodec,
        is_retyped: bool,
        keys: &[Key],
        current: Option<&Snapshot>,
    ) -> anyhow::Result<IndexCopies> {
        let mut scope = self.classify_indexes(spec, codec, is_retyped, keys).await?;
        let plans = (self.stored).await_earlier_plans(current, &scope.excluded_names, self.timeout);
        scope.errors.extend(plans.await?);
        // Copies move only from the index store to nodes, so the store is searched first.
        let mut store = self.stored.find_copies(keys, &scope.excluded_names).await?;
        store.errors.extend(scope.errors);
        let mut searches = Vec::new();
        for (name, url, search) in &scope.column_searches {
            self.stored
                .find_column_copies(url, search, &mut store)
                .await?;
            searches.push((name.as_str(), search.clone()));
        }
        let (index_store, names) = (&self.config.index_store, &scope.searched_names);
        let nodes = count_node_copies(self.storage, index_store, names, &searches, keys).await?;
        Ok(IndexCopies { store, nodes })
    }

    async fn classify_indexes(
        &self,
        spec: KeySpec,
        codec: &KeyCodec,
        is_retyped: bool,
        keys: &[Key],
    ) -> anyhow::Result<IndexScope<'_>> {
        let (mut scope, own) = (IndexScope::default(), &self.first_version);
        let mut names = self.stored.list_index_names().await?;
        names.extend(self.config.indexes.iter().map(|index| index.name.clone()));
        for name in names {
            // `None` for a removed index.
            let index = self.config.indexes.iter().find(|index| index.name == name);
            let listing = list_generations(self.storage, &self.config.index_store, &name).await;
            let stored = listing.unwrap_or_else(|error| {
                scope.errors.push(format!("index {name}: {error:#}"));
                Default::default()
            });
            let has_same_source =
                index.is_some_and(|index| index.describe_table() == self.index.describe_table());
            let is_unidentified = index.is_none() && stored.active.is_none();
            let is_removed_from_source = index.is_none()
                && stored.active.as_ref().is_some_and(|version| {
                    version.definition.configured.table == own.definition.configured.table
                });
            let version = stored
                .active
                .filter(|version| version.table_uuid == own.table_uuid);
            let has_other_type = is_retyped
                && version
                    .as_ref()
                    .and_then(|version| version.schema.find_by_id(spec.get_leading_id()))
                    .is_some_and(|field| field.key_type() != Some(codec.part_types()[0]));
            if has_other_type {
                scope
                    .excluded_names
                    .extend(index.map(|index| index.name.as_str()));
                continue;
            }
            let has_same_key = name == self.index.name && spec == own.definition.key
                || version
                    .as_ref()
                    .is_some_and(|version| version.definition.key == spec);
            let stores_column = |version: &VersionManifest, field_id: i32| {
                let definition = &version.definition;
                let root_id = version.schema.find_root_id(field_id);
                (index.is_none_or(|index| index.covering_rows_percent > 0.0)
                    || version.covering.sum_bytes() > 0)
                    && definition.included_columns.is_none()
                    || definition.list_field_ids().contains(&field_id)
                    || definition.iter_included_ids().any(|id| id == root_id)
            };
            // Searching an index also removes its cached rows, which can have a namesake.
            let storing_version = version.as_ref().filter(|it| {
                let stores_key = spec.field_ids().iter().all(|id| stores_column(it, *id));
                !has_same_key && (stores_key || it.definition.key == own.definition.key)
            });
            match storing_version.map(|version| plan_column_search(version, spec, codec, keys)) {
                Some(Some(search)) => {
                    scope
                        .column_searches
                        .push((name.clone(), stored.active_url, search.into()))
                }
                Some(None) => scope.errors.push(format!(
                    "index {name}: its included columns or covering rows hold several of the key's \
                     columns, or a struct with one, which are not searched"
                )),
                None => {}
            }
            // Another generation may have another key column.
            let reason = match version {
                _ if stored.has_replaced => {
                    Some("objects of its earlier build are not deleted yet")
                }
                Some(_) => stored.has_unpublished.then_some("it is being rebuilt"),
                None if is_removed_from_source => Some(
                    "its objects are of an earlier table of this name, and are not deleted yet",
                ),
                None => (has_same_source || is_unidentified).then_some("its build is unfinished"),
            };
            scope
                .errors
                .extend(reason.map(|reason| format!("index {name}: {reason}")));
            let names = match has_same_key {
                true => &mut scope.searched_names,
                false => &mut scope.excluded_names,
            };
            names.extend(index.map(|index| index.name.as_str()));
        }
        Ok(scope)
    }

    fn build_erasure_report<'a>(
        &self,
        request: &ErasureRequest,
        evidence: &'a Evidence,
        key_index: usize,
        key: &Key,
        key_text: &str,
    ) -> Report<'a> {
        let nodes = evidence.nodes.iter().map(|(node, result)| NodeReport {
            node,
            copies: result.as_ref().ok().map(|copies| copies[key_index]),
            error: result.as_ref().err().cloned(),
        });
        let salted_key = format!("{}:{key_text}", request.request_id);
        let definition = &evidence.version.definition;
        let configured = &definition.configured;
        let key_names = evidence.version.schema.find_key_names(definition.key);
        let table_copies = evidence
            .table
            .as_ref()
            .map(|search| search.describe_copies(key));
        Report {
            request_id: request.request_id.clone(),
            line: request.keys[key_index].line,
            key_sha256: hex::encode(digest(&SHA256, salted_key.as_bytes())),
            index: self.index.name.clone(),
            table: configured.table.clone(),
            key_column: key_names
                .as_ref()
                .unwrap_or(&configured.key_columns)
                .to_string(),
            checked_at: humantime::format_rfc3339_seconds(evidence.checked_at).to_string(),
            snapshot_id: format_snapshot_id(&evidence.version),
            version: evidence.version.version,
            served_row_count: evidence.served_row_counts[key_index],
            objects: evidence.store.copies.get(key).cloned().unwrap_or_default(),
            errors: evidence.store.errors.clone(),
            retention: evidence.retention.clone(),
            ignores_deleted_objects: request.ignores_deleted_objects,
            nodes: nodes.collect(),
            table_row_count: table_copies.as_ref().map(|copies| copies.live_row_count),
            table_copies,
        }
    }
}

impl Report<'_> {
    fn classify_results(&self) -> Results {
        let mut known_copies = self.nodes.iter().filter_map(|node| node.copies);
        let lakeseek = if self.served_row_count > 0 {
            "present"
        } else if !self.objects.is_empty()
            || known_copies.any(|copies| copies != NodeCopies::default())
        {
            "purge_pending"
        } else if self.nodes.is_empty()
            || !self.errors.is_empty()
            || self.nodes.iter().any(|node| node.copies.is_none())
            || self.retention.is_some() && !self.ignores_deleted_objects
        {
            "unknown"
        } else {
            "purged"
        };
        let table = match &self.table_copies {
            None => "skipped",
            Some(_) if self.table_row_count > Some(0) => "present",
            Some(copies) if !copies.files.is_empty() || !copies.metadata_files.is_empty() => {
                "in_table_files"
            }
            Some(copies) if !copies.errors.is_empty() => "unknown",
            Some(copies) if !copies.retention.is_empty() && !self.ignores_deleted_objects => {
                "unknown"
            }
            Some(_) => "erased",
        };
        let precedence = [
            "present",
            "purge_pending",
            "in_table_files",
            "unknown",
            "erased",
        ];
        let combined = precedence
            .into_iter()
            .find(|name| [lakeseek, table].contains(name));
        Results {
            lakeseek,
            table,
            combined: combined.unwrap_or(lakeseek),
        }
    }

    fn write_text(&self, output: &mut impl Write, results: &Results) -> io::Result<()> {
        writeln!(
            output,
            "request {}: {} of {} with key_sha256 {}\n\ncopies in lakeseek: {}",
            self.request_id, self.key_column, self.table, self.key_sha256, results.lakeseek
        )?;
        write_table(output, &["LOCATION", "COPIES"], self.list_lakeseek_lines())?;
        writeln!(output, "\ncopies in the table: {}", results.table)?;
        if let Some((row_count, copies)) = self.table_row_count.zip(self.table_copies.as_ref()) {
            let lines = list_table_lines(row_count, copies);
            write_table(output, &["LOCATION", "COPIES"], lines)?;
        }
        writeln!(
            output,
            "\n{}: {} (snapshot {}, checked at {})",
            self.index,
            results.combined,
            self.snapshot_id.as_deref().unwrap_or("none"),
            self.checked_at
        )
    }

    fn list_lakeseek_lines(&self) -> Vec<[String; 2]> {
        let mut lines = vec![
            ["lookup".into(), format!("{} rows", self.served_row_count)],
            [
                "index store".into(),
                format!("{} objects", self.objects.len()),
            ],
        ];
        for StoredCopies { url, record_count } in &self.objects {
            lines.push([url.clone(), format!("{record_count} records")]);
        }
        lines.extend(format_errors(&self.errors));
        lines.extend(self.retention.iter().map(format_retention));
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
        lines
    }
}

fn list_table_lines(row_count: u64, copies: &TableCopies) -> Vec<[String; 2]> {
    let (found_count, searched_count) = (copies.files.len(), copies.searched_file_count);
    let mut lines = vec![
        ["table scan".into(), format!("{row_count} rows")],
        [
            "files".into(),
            format!("{found_count} with the key (searched all {searched_count} that can)"),
        ],
    ];
    lines.extend(copies.files.iter().map(|file| {
        [
            file.path.to_string(),
            format!("{} rows ({})", file.row_count, file.kind),
        ]
    }));
    let metadata_files = copies.metadata_files.iter();
    lines.extend(metadata_files.map(|path| [path.clone(), "a bound or a partition value".into()]));
    lines.extend(copies.snapshots.iter().map(|snapshot| {
        let mut location = format!("snapshot {}", snapshot.snapshot_id);
        if !snapshot.references.is_empty() {
            location += &format!(" ({})", snapshot.references.join(", "));
        }
        [location, format!("{} files", snapshot.file_count)]
    }));
    lines.extend(format_errors(&copies.errors));
    lines.extend(copies.retention.iter().map(format_retention));
    lines
}

fn format_errors(errors: &[String]) -> impl Iterator<Item = [String; 2]> {
    errors
        .iter()
        .map(|error| ["not searched".into(), error.clone()])
}

fn format_retention(Retention { bucket, reason }: &Retention) -> [String; 2] {
    [
        format!("deleted objects of {bucket}"),
        format!("not searched: {reason}"),
    ]
}
