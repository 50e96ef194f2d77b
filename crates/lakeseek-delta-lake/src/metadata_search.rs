//! Finds keys in the files of a log: in statistics, partition values, paths, and the predicates of
//! the statements that made the commits.
//!
//! The search walks every value of a file, so it also covers actions that the kernel ignores.

use std::collections::{BTreeSet, HashMap};

use delta_kernel::KernelError;
use delta_kernel::arrow::json::LineDelimitedWriter;
use lakeseek_source::inventory::{MetadataContent, MetadataSearcher, ObjectKind, RecordedFile};
use lakeseek_source::schema::is_same_name;
use lakeseek_source::{Scalar, TableError};
use lakeseek_types::{Key, KeyType};
use serde_json::{Deserializer, Value};

use crate::format::DeltaFormat;
use crate::log::{DeltaLog, LOG_DIRECTORY, LogListing};
use crate::partition::PartitionColumn;
use crate::spellings::{has_literal, list_spellings};

/// The actions that name a data file. `allFiles` is the list of a checksum file.
const FILE_ACTIONS: [&str; 4] = ["add", "remove", "cdc", "allFiles"];

/// A writer can put any text into these, such as a request's description or a whole statement.
const FREE_TEXT_PARENTS: [&str; 4] = ["commitInfo", "txn", "domainMetadata", "tags"];
/// The members of `commitInfo` that engines fill. Any other is a user's, and is searched for every key.
const COMMIT_INFO_MEMBERS: [&str; 19] = [
    "clientVersion",
    "clusterId",
    "engineInfo",
    "inCommitTimestamp",
    "isBlindAppend",
    "isolationLevel",
    "job",
    "kernelVersion",
    "notebook",
    "operation",
    "operationMetrics",
    "operationParameters",
    "readVersion",
    "tags",
    "timestamp",
    "txnId",
    "userId",
    "userName",
    "version",
];
/// A shorter spelling counts only in those and in a statement, because other text has such words and counts.
const MIN_DISTINCTIVE_BYTES: usize = 8;

pub(crate) fn classify_object(url: &str) -> Option<ObjectKind> {
    let name = url.rsplit('/').next()?;
    let is_hadoop_checksum = name.starts_with('.') && name.ends_with(".crc");
    if is_hadoop_checksum || name.starts_with("deletion_vector_") && name.ends_with(".bin") {
        return Some(ObjectKind::NoValues);
    }
    if url.contains(&format!("/{LOG_DIRECTORY}/")) {
        return Some(ObjectKind::Metadata);
    }
    // No checkpoint lists such a file, so it outlasts the record of its partition values.
    url.rfind("/_change_data/").map(ObjectKind::PartitionedRows)
}

pub(crate) async fn search_file(
    format: &DeltaFormat,
    searcher: &MetadataSearcher,
    url: &str,
) -> Result<MetadataContent, TableError> {
    let (log, key_field) = (&format.log, &searcher.key_field);
    let json = match url.ends_with(".parquet") {
        true => read_parquet_as_json(log, url).await?.into(),
        false => log.read_json_file(url, None).await?,
    };
    let physical_names = format.definition.physical_names.iter();
    let schema = &format.definition.schema;
    let root_id = schema.find_root_id(key_field.id);
    let other_columns = physical_names.filter(|(field_id, _)| **field_id != root_id);
    let other_members = (root_id != key_field.id).then(|| {
        let members = schema.list_members().into_iter();
        let mut names = Vec::from_iter(members.filter_map(|it| schema.find_mapped_name(it.id)));
        names.retain(|name| Some(*name) != schema.find_mapped_name(key_field.id));
        names
    });
    let key_type = key_field.key_type();
    let mut keys_by_spelling = HashMap::<_, Vec<_>>::new();
    for key in searcher.keys.iter() {
        for spelling in key_type.iter().flat_map(|it| list_spellings(*it, key)) {
            keys_by_spelling.entry(spelling).or_default().push(key);
        }
    }
    let physical_name = searcher.state.schema.find_mapped_name(key_field.id);
    let mut search = ValueSearch {
        log,
        searcher,
        other_names: other_columns.map(|(_, name)| name).collect(),
        other_members,
        partition_column: (physical_name.filter(|_| root_id == key_field.id))
            .and_then(|name| PartitionColumn::from_key_field(key_field, name)),
        keys_by_spelling,
        free_texts: BTreeSet::new(),
        has_invalid_statistics: false,
        keys_by_float: HashMap::new(),
        content: MetadataContent::default(),
    };
    if let Some(key_type @ KeyType::Decimal { .. }) = key_type {
        for key in searcher.keys.iter() {
            let text = key_type.format_key(key).unwrap_or_default();
            let bits = text.parse().map_or(0, f64::to_bits);
            let keys = search.keys_by_float.entry(bits).or_default();
            keys.push(key.clone());
        }
    }
    for value in Deserializer::from_slice(&json).into_iter() {
        let value = value.map_err(|_| TableError::corrupt(url, "it is not JSON"))?;
        search.visit_value("", &value, None);
    }
    let free_text = Vec::from_iter(std::mem::take(&mut search.free_texts)).join("\n");
    search.search_free_text(&free_text, MIN_DISTINCTIVE_BYTES);
    if search.has_invalid_statistics {
        return Err(TableError::corrupt(
            url,
            "it has statistics that are not JSON",
        ));
    }
    Ok(search.content)
}

async fn read_parquet_as_json(log: &DeltaLog, url: &str) -> Result<Vec<u8>, TableError> {
    let size_bytes = log.storage.get_size(url).await;
    let (size_bytes, path) = (
        size_bytes.map_err(|error| TableError::storage(url, error))?,
        url.to_owned(),
    );
    log.run_kernel(url, &LogListing::default(), HashMap::new(), move |engine| {
        let metadata = engine.read_parquet_metadata(&path, size_bytes)?;
        let mut writer = LineDelimitedWriter::new(Vec::new());
        for batch in engine.read_parquet_batches(path, metadata, None)? {
            writer.write(&batch?).map_err(KernelError::from)?;
        }
        Ok(writer.into_inner())
    })
    .await
}

struct ValueSearch<'a> {
    log: &'a DeltaLog,
    searcher: &'a MetadataSearcher,
    /// The physical names of the other columns. The key column may have had any name but these.
    other_names: Vec<&'a String>,
    /// Those of the other members, if the key column is a member of a struct.
    other_members: Option<Vec<&'a String>>,
    /// The key column, whether or not the current version is partitioned by it.
    partition_column: Option<PartitionColumn>,
    keys_by_spelling: HashMap<String, Vec<&'a Key>>,
    /// The strings below `FREE_TEXT_PARENTS`.
    free_texts: BTreeSet<String>,
    has_invalid_statistics: bool,
    /// Decimal keys, by the bits of the nearest `f64`. The JSON parser rounds their statistics to that.
    keys_by_float: HashMap<u64, Vec<Key>>,
    content: MetadataContent,
}

impl ValueSearch<'_> {
    /// `value` is that of the member `name`, in an action on the data file `file`.
    fn visit_value(&mut self, name: &str, value: &Value, file: Option<&RecordedFile>) {
        if FREE_TEXT_PARENTS.contains(&name) {
            self.add_free_texts(value);
        }
        match value {
            Value::Object(members) if name != "nullCount" => {
                let uri = value["path"]
                    .as_str()
                    .filter(|_| FILE_ACTIONS.contains(&name));
                let own_file = uri.map(|uri| RecordedFile {
                    path: self.log.resolve_path(uri),
                    size_bytes: value["size"].as_u64(),
                });
                for (member_name, member) in members {
                    if [
                        "minValues",
                        "maxValues",
                        "partitionValues",
                        "partitionValues_parsed",
                    ]
                    .contains(&name)
                    {
                        self.compare_column_value(member_name, member, file);
                    }
                    match member.as_str() {
                        Some(text) if own_file.is_some() && member_name == "stats" => {
                            self.search_statistics(text, own_file.as_ref())
                        }
                        _ => self.visit_value(member_name, member, own_file.as_ref().or(file)),
                    }
                    if name == "commitInfo" && !COMMIT_INFO_MEMBERS.contains(&member_name.as_str())
                    {
                        self.search_free_text(&member.to_string(), 0);
                    }
                }
                if let Some(RecordedFile { path, .. }) = own_file {
                    let partition_value = self.parse_partition_value(&value["partitionValues"]);
                    (self.content.partition_values)
                        .extend(partition_value.map(|it| (path.clone(), it)));
                    let keys = self.searcher.find_partition_keys(&path).into_iter();
                    self.content.keys.extend(keys.map(|key| (key, None)));
                    self.content.file_paths.push(path);
                }
            }
            Value::Array(items) => items
                .iter()
                .for_each(|item| self.visit_value(name, item, file)),
            Value::String(text) if is_statement_text(name) => {
                self.search_text(text, 0);
                // Spark nests a list of predicates as JSON, which has escapes of its own.
                if let Ok(nested @ (Value::Array(_) | Value::Object(_))) =
                    serde_json::from_str(text)
                {
                    self.visit_value(name, &nested, file);
                }
            }
            _ => {}
        }
    }

    fn search_statistics(&mut self, text: &str, file: Option<&RecordedFile>) {
        match parse_statistics(text) {
            Some(statistics) => self.visit_value("stats", &statistics, file),
            None => self.has_invalid_statistics |= !text.is_empty(),
        }
    }

    /// Unlike in a statement, an underscore can separate words, as in `erase_42`.
    fn search_free_text(&mut self, text: &str, min_spelling_bytes: usize) {
        self.search_text(text, min_spelling_bytes);
        self.search_text(&text.replace('_', " "), min_spelling_bytes);
    }

    fn add_free_texts(&mut self, value: &Value) {
        match value {
            Value::Object(members) => members.values().for_each(|it| self.add_free_texts(it)),
            Value::Array(items) => items.iter().for_each(|it| self.add_free_texts(it)),
            Value::String(text) if text.len() >= MIN_DISTINCTIVE_BYTES => {
                self.free_texts.insert(text.clone());
            }
            _ => {}
        }
    }

    fn search_text(&mut self, text: &str, min_spelling_bytes: usize) {
        let spellings = self.keys_by_spelling.iter();
        let found =
            spellings.filter(|(it, _)| it.len() >= min_spelling_bytes && has_literal(text, it));
        let keys = found.flat_map(|(_, keys)| keys);
        (self.content.keys).extend(keys.map(|key| (Key::clone(key), None)));
    }

    /// Returns `None` if `values` lacks the key column, or has it in another type.
    fn parse_partition_value(&self, values: &Value) -> Option<Scalar> {
        let (column, values) = (self.partition_column.as_ref()?, values.as_object()?);
        let mut namesakes = values
            .iter()
            .filter(|(name, _)| is_same_name(name, &column.physical_name));
        let value = values
            .get(&column.physical_name)
            .or_else(|| Some(namesakes.next()?.1))?;
        column.parse_value(value.as_str().unwrap_or_default())
    }

    fn compare_column_value(&mut self, name: &str, value: &Value, file: Option<&RecordedFile>) {
        let is_other_column = self.other_names.iter().any(|other| *other == name);
        if is_other_column && !is_same_name(&self.searcher.key_field.name, name) {
            return;
        }
        self.compare_value(value, file);
    }

    fn compare_value(&mut self, value: &Value, file: Option<&RecordedFile>) {
        if let (Value::Object(members), Some(other_names)) = (value, self.other_members.clone()) {
            let members = members
                .iter()
                .filter(|(name, it)| it.is_object() || !other_names.contains(name));
            return members.for_each(|(_, member)| self.compare_value(member, file));
        }
        let text = value
            .as_str()
            .map_or_else(|| value.to_string(), String::from);
        let key_type = self.searcher.key_field.key_type();
        let parsed = key_type.and_then(|key_type| key_type.parse_key(&text).ok());
        // The log has a binary partition value as its bytes.
        let candidates = parsed.into_iter().chain([Key::from_bytes(text.as_bytes())]);
        let is_binary = key_type == Some(KeyType::Binary);
        let spelled = self.keys_by_spelling.get(&text).filter(|_| is_binary);
        let candidates = candidates.chain(spelled.into_iter().flatten().map(|key| Key::clone(key)));
        let rounded = value.as_f64().filter(|_| value.is_f64());
        let rounded = rounded.and_then(|number| self.keys_by_float.get(&number.to_bits()));
        let candidates = candidates.chain(rounded.into_iter().flatten().cloned());
        let keys = candidates.filter(|key| !value.is_null() && self.searcher.keys.contains(key));
        self.content
            .keys
            .extend(keys.map(|key| (key, file.cloned())));
    }
}

/// Matches the members that quote a statement, such as `matchedPredicates` or a constraint.
fn is_statement_text(name: &str) -> bool {
    name.to_lowercase().contains("predicate")
        || name.starts_with("delta.constraints.")
        || ["replaceWhere", "userMetadata", "expr"].contains(&name)
}

/// Also accepts the bare `NaN` and `Infinity` that some writers give a floating-point column.
fn parse_statistics(text: &str) -> Option<Value> {
    if let Ok(value) = serde_json::from_str(text) {
        return Some(value);
    }
    let (mut json, mut is_in_string) = (String::new(), false);
    for part in text.split_inclusive('"') {
        if is_in_string {
            json += part;
            let content = part.strip_suffix('"').unwrap_or(part);
            let backslash_count = content.len() - content.trim_end_matches('\\').len();
            is_in_string = backslash_count % 2 == 1;
        } else {
            let tokens = ["-Infinity", "Infinity", "NaN"].into_iter();
            json += &tokens.fold(part.to_owned(), |part, token| part.replace(token, "null"));
            is_in_string = true;
        }
    }
    serde_json::from_str(&json).ok()
}
