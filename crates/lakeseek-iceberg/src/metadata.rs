//! Parses table metadata (format versions 1 to 3) and resolves a branch or tag.
//!
//! Only the fields that reading needs are parsed, and none is rejected for belonging to another
//! format version.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use lakeseek_source::schema::SchemaJson;
use lakeseek_source::table::{ManifestSource, Parent, StatedCounts};
use lakeseek_source::{
    PartitionField, Snapshot, SnapshotPosition, TableError, TableSchema, TableState,
};
use serde::Deserialize;
use serde_json::Value;

use crate::format::IcebergFormat;
use crate::manifest::{ListEvidence, ListSummary};

pub(crate) const MAIN_BRANCH: &str = "main";
const LOCATION_PROPERTIES: [&str; 4] = [
    "write.data.path",
    "write.metadata.path",
    "write.folder-storage.path",
    "write.object-storage.path",
];
/// How many earlier metadata files are searched for the expired parent of a snapshot.
const MAX_SEARCHED_FILE_COUNT: usize = 8;
/// Writers use this id for "no snapshot".
const ABSENT_SNAPSHOT_ID: i64 = -1;
const DEFAULT_SNAPSHOT_RETENTION_MS: u64 = 5 * 24 * 60 * 60 * 1000;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct MetadataJson {
    format_version: u8,
    table_uuid: Option<String>,
    location: Option<String>,
    schema: Option<SchemaJson>,
    schemas: Option<Vec<SchemaJson>>,
    current_schema_id: Option<i32>,
    last_column_id: Option<i32>,
    partition_spec: Option<Vec<PartitionField>>,
    partition_specs: Option<Vec<PartitionSpecJson>>,
    default_spec_id: Option<i32>,
    #[serde(default)]
    properties: Value,
    last_sequence_number: Option<i64>,
    last_updated_ms: Option<i64>,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<SnapshotJson>>,
    refs: Option<HashMap<String, ReferenceJson>>,
    snapshot_log: Option<Vec<SnapshotLogJson>>,
    metadata_log: Option<Vec<MetadataLogJson>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct SnapshotLogJson {
    snapshot_id: Option<i64>,
    timestamp_ms: Option<i64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct MetadataLogJson {
    metadata_file: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct PartitionSpecJson {
    spec_id: i32,
    fields: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct SnapshotJson {
    snapshot_id: i64,
    parent_snapshot_id: Option<i64>,
    sequence_number: Option<i64>,
    timestamp_ms: i64,
    schema_id: Option<i32>,
    manifest_list: Option<String>,
    manifests: Option<Vec<String>>,
    key_id: Option<Value>,
    summary: Option<SummaryJson>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case", default)]
struct SummaryJson {
    operation: Value,
    total_files_size: Value,
    total_data_files: Value,
    total_delete_files: Value,
    total_records: Value,
    added_data_files: Value,
    deleted_data_files: Value,
    added_delete_files: Value,
    removed_delete_files: Value,
}

impl SummaryJson {
    /// Writers omit a count of changes that is zero, but not the total.
    fn to_stated_counts(&self) -> Option<StatedCounts> {
        let sum_counts = |values: [&Value; 2]| {
            let counts = values.into_iter().filter_map(parse_number);
            counts.fold(0, u64::saturating_add)
        };
        parse_number(&self.total_data_files).map(|_| StatedCounts {
            added_file_count: sum_counts([&self.added_data_files, &self.added_delete_files]),
            removed_file_count: sum_counts([&self.deleted_data_files, &self.removed_delete_files]),
            total_file_count: sum_counts([&self.total_data_files, &self.total_delete_files]),
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct ReferenceJson {
    snapshot_id: i64,
    r#type: String,
    max_snapshot_age_ms: Option<u64>,
}

/// Parses table metadata JSON.
/// `reference` is a branch or tag; the default is `main`.
pub fn parse_table_state(
    metadata_location: &str,
    json: &[u8],
    reference: Option<&str>,
) -> Result<TableState, TableError> {
    let path = metadata_location;
    let metadata = MetadataJson::parse(path, json)?;
    let name = reference.unwrap_or(MAIN_BRANCH);
    let reference = metadata
        .refs
        .as_ref()
        .and_then(|references| references.get(name));
    let snapshot_id = match reference {
        Some(reference) => Some(reference.snapshot_id),
        None if name == MAIN_BRANCH => metadata.get_current_id(),
        None => {
            return Err(TableError::UnknownReference {
                path: path.into(),
                reference: name.into(),
            });
        }
    };
    if let (MAIN_BRANCH, Some(main), Some(current_id)) =
        (name, reference, metadata.current_snapshot_id)
        && main.snapshot_id != current_id
    {
        let main_id = main.snapshot_id;
        let reason = format!("current-snapshot-id is {current_id}, but refs.main is {main_id}");
        return Err(TableError::corrupt(path, reason));
    }
    let history = metadata.list_history(snapshot_id);
    if let (Some(id), None) = (snapshot_id, history.first()) {
        return Err(TableError::corrupt(
            path,
            format!("snapshot {id} of {name:?} is not listed"),
        ));
    }

    let is_tag = reference.is_some_and(|reference| reference.r#type.eq_ignore_ascii_case("tag"));
    let tag_schema_id = history
        .first()
        .and_then(|snapshot| snapshot.schema_id)
        .filter(|_| is_tag);
    let retention_ms = reference
        .and_then(|reference| reference.max_snapshot_age_ms)
        .or_else(|| parse_number(&metadata.properties["history.expire.max-snapshot-age-ms"]));
    let mut snapshots_by_id = metadata.convert_snapshots(path);
    let history = Vec::from_iter(history.iter().map(|json| {
        let id = json.snapshot_id;
        let build_error =
            || TableError::corrupt(path, format!("snapshot {id} has no manifest-list"));
        snapshots_by_id.remove(&id).ok_or_else(build_error)
    }));
    let other_snapshots = (metadata.snapshots.iter().flatten())
        .filter_map(|json| snapshots_by_id.remove(&json.snapshot_id));
    let mut snapshots = history.into_iter();
    Ok(TableState {
        format: Arc::new(IcebergFormat),
        metadata_location: path.into(),
        table_uuid: metadata
            .table_uuid
            .clone()
            .or(metadata.location.clone())
            .unwrap_or_default(),
        locations: LOCATION_PROPERTIES
            .iter()
            .filter_map(|name| metadata.properties[name].as_str())
            .chain(metadata.location.as_deref())
            .filter(|location| !location.is_empty())
            .map(String::from)
            .collect(),
        layout_properties: metadata
            .properties
            .as_object()
            .into_iter()
            .flatten()
            .filter(|(name, _)| {
                matches!(name.split('.').next(), Some("write" | "read" | "lakeseek"))
            })
            .filter_map(|(name, value)| Some((name.clone(), value.as_str()?.to_owned())))
            .collect(),
        format_version: metadata.format_version,
        schema: metadata.build_schema(path, tag_schema_id)?.into(),
        column_comments: metadata
            .find_schema(path, tag_schema_id)?
            .collect_comments(),
        field_ids_by_name: metadata.collect_column_names().into(),
        changed_types: SchemaJson::collect_changed_types(
            metadata.schemas.as_deref().unwrap_or_default(),
        )
        .into(),
        snapshot: snapshots.next().transpose()?,
        ancestors: snapshots.collect::<Result<_, _>>()?,
        reference: name.into(),
        other_snapshots: other_snapshots.collect(),
        snapshot_log: metadata
            .snapshot_log
            .iter()
            .flatten()
            .filter(|_| name == MAIN_BRANCH)
            .chain((name != MAIN_BRANCH).then_some(&SnapshotLogJson {
                snapshot_id,
                timestamp_ms: metadata.last_updated_ms,
            }))
            .filter_map(|entry| {
                Some(SnapshotPosition {
                    snapshot_id: entry.snapshot_id?,
                    sequence_number: 0,
                    timestamp_ms: entry.timestamp_ms?,
                })
            })
            .collect(),
        last_sequence_number: metadata.last_sequence_number,
        previous_metadata_locations: metadata.list_previous_locations(path),
        snapshot_retention: Duration::from_millis(
            retention_ms.unwrap_or(DEFAULT_SNAPSHOT_RETENTION_MS),
        ),
        partition_specs: metadata.collect_partition_specs().into(),
        default_spec_id: metadata.default_spec_id.unwrap_or(0),
        location: metadata.location.clone(),
        references: metadata.collect_references(),
        bucket_view: None,
    })
}

/// Returns the snapshots of all refs by id, without requiring a valid schema or ref.
pub fn parse_snapshots(path: &str, json: &[u8]) -> Result<HashMap<i64, Snapshot>, TableError> {
    Ok(MetadataJson::parse(path, json)?.convert_snapshots(path))
}

pub(crate) fn get_file_name(location: &str) -> &str {
    location.rsplit('/').next().unwrap_or(location)
}

pub(crate) fn convert_parent_id(parent_id: i64) -> Parent {
    match parent_id {
        ABSENT_SNAPSHOT_ID => Parent::Root,
        id => Parent::Id(id),
    }
}

impl MetadataJson {
    fn get_current_id(&self) -> Option<i64> {
        (self.current_snapshot_id).filter(|id| *id != ABSENT_SNAPSHOT_ID)
    }

    /// Omits the snapshots that name no manifests.
    fn convert_snapshots(&self, path: &str) -> HashMap<i64, Snapshot> {
        let snapshots = self.snapshots.iter().flatten();
        let snapshots =
            snapshots.filter_map(|json| Some((json, Arc::new(json.to_list_summary()?))));
        let snapshots = Vec::from_iter(snapshots);
        let (mut by_id, mut by_parent_id) = (HashMap::new(), HashMap::new());
        for (json, summary) in &snapshots {
            by_id.insert(Some(json.snapshot_id), summary);
            by_parent_id.insert(json.parent_snapshot_id, summary);
        }
        let previous_paths = self.list_previous_locations(path).into_iter().rev();
        let earlier_paths: Arc<[_]> = previous_paths.take(MAX_SEARCHED_FILE_COUNT).collect();
        let is_first_file = earlier_paths.is_empty()
            && self.metadata_log.as_ref().map(Vec::len) == Some(snapshots.len());
        HashMap::from_iter(snapshots.iter().map(|(json, summary)| {
            let evidence = ListEvidence {
                format_version: self.format_version,
                summary: summary.clone(),
                parent: by_id.get(&json.parent_snapshot_id).copied().cloned(),
                child: by_parent_id.get(&Some(json.snapshot_id)).copied().cloned(),
                earlier_paths: earlier_paths.clone(),
                stated_parent: (json.parent_snapshot_id).map_or(Parent::Unknown, convert_parent_id),
                is_in_first_file: is_first_file,
            };
            (json.snapshot_id, json.to_snapshot(evidence))
        }))
    }

    fn parse(path: &str, json: &[u8]) -> Result<Self, TableError> {
        let metadata: Self =
            serde_json::from_slice(json).map_err(|error| TableError::corrupt(path, error))?;
        match metadata.format_version {
            1..=3 => Ok(metadata),
            version => Err(TableError::unsupported(
                path,
                format!("Iceberg format version {version}"),
            )),
        }
    }

    /// ClickHouse logs the file at `path` itself, without a scheme, for each snapshot that it adds.
    fn list_previous_locations(&self, path: &str) -> Vec<String> {
        let entries = self.metadata_log.iter().flatten();
        let entries = entries.filter(|it| get_file_name(&it.metadata_file) != get_file_name(path));
        entries.map(|entry| entry.metadata_file.clone()).collect()
    }

    fn list_history(&self, mut snapshot_id: Option<i64>) -> Vec<&SnapshotJson> {
        let mut by_id: HashMap<_, _> = self
            .snapshots
            .iter()
            .flatten()
            .map(|snapshot| (snapshot.snapshot_id, snapshot))
            .collect();
        let mut history = Vec::new();
        while let Some(snapshot) = snapshot_id.and_then(|id| by_id.remove(&id)) {
            snapshot_id = snapshot.parent_snapshot_id;
            history.push(snapshot);
        }
        history
    }

    /// Builds schema `schema_id`, or else the current schema.
    fn find_schema(&self, path: &str, schema_id: Option<i32>) -> Result<&SchemaJson, TableError> {
        let schemas = self.schemas.as_deref().unwrap_or_default();
        let schema_id = schema_id.or(self.current_schema_id);
        schemas
            .iter()
            .find(|schema| Some(schema.schema_id) == schema_id)
            .or(self.schema.as_ref())
            .ok_or_else(|| TableError::corrupt(path, "the schema in use is not listed"))
    }

    fn build_schema(&self, path: &str, schema_id: Option<i32>) -> Result<TableSchema, TableError> {
        let schemas = self.schemas.as_deref().unwrap_or_default();
        let mapping = self.properties["schema.name-mapping.default"].as_str();
        let schema = (self.find_schema(path, schema_id)?).to_table_schema(schemas, mapping);
        let mut schema = schema.map_err(|error| {
            TableError::corrupt(path, format!("schema.name-mapping.default: {error}"))
        })?;
        // Earlier format versions have no initial defaults.
        if self.format_version >= 3
            && SchemaJson::lacks_field_ids(schemas, self.last_column_id.unwrap_or(i32::MAX))
        {
            schema.mark_unknown_defaults();
        }
        Ok(schema)
    }

    fn collect_column_names(&self) -> HashMap<String, Vec<i32>> {
        let mut schemas = Vec::from_iter(self.schemas.iter().flatten().chain(&self.schema));
        schemas.sort_by_key(|schema| schema.schema_id);
        let mut ids_by_name = HashMap::<_, Vec<_>>::new();
        let columns = Vec::from_iter(schemas.iter().flat_map(|schema| schema.iter_columns()));
        let column_names = HashSet::<_>::from_iter(columns.iter().map(|(name, _)| name.clone()));
        let members = schemas.into_iter().flat_map(SchemaJson::iter_members);
        let members = members.filter(|(name, _)| !column_names.contains(name));
        for (name, id) in columns.into_iter().chain(members) {
            let ids = ids_by_name.entry(name).or_default();
            ids.retain(|other| *other != id);
            ids.push(id);
        }
        ids_by_name
    }

    fn collect_references(&self) -> BTreeMap<String, i64> {
        let main_id = self.get_current_id();
        let references = self
            .refs
            .iter()
            .flatten()
            .map(|(name, reference)| (name.clone(), reference.snapshot_id));
        main_id
            .map(|id| (MAIN_BRANCH.into(), id))
            .into_iter()
            .chain(references)
            .collect()
    }

    fn collect_partition_specs(&self) -> HashMap<i32, Vec<PartitionField>> {
        match &self.partition_specs {
            Some(specs) if !specs.is_empty() => specs
                .iter()
                .map(|spec| (spec.spec_id, spec.fields.clone()))
                .collect(),
            _ => [(0, self.partition_spec.clone().unwrap_or_default())].into(),
        }
    }
}

impl SnapshotJson {
    fn to_list_summary(&self) -> Option<ListSummary> {
        let manifests = match &self.manifest_list {
            Some(list) => ManifestSource::List(list.clone()),
            None => ManifestSource::Inline(self.manifests.clone()?),
        };
        let default = SummaryJson::default();
        let summary = self.summary.as_ref().unwrap_or(&default);
        Some(ListSummary {
            manifests,
            total_counts: [&summary.total_data_files, &summary.total_delete_files]
                .map(parse_number),
            added_counts: [&summary.added_data_files, &summary.added_delete_files]
                .map(parse_number),
            removed_counts: [&summary.deleted_data_files, &summary.removed_delete_files]
                .map(parse_number),
        })
    }

    fn to_snapshot(&self, evidence: ListEvidence) -> Snapshot {
        let default = SummaryJson::default();
        let summary = self.summary.as_ref().unwrap_or(&default);
        Snapshot {
            snapshot_id: self.snapshot_id,
            parent_snapshot_id: (self.parent_snapshot_id).filter(|id| *id != ABSENT_SNAPSHOT_ID),
            sequence_number: self.sequence_number.unwrap_or(0),
            timestamp_ms: self.timestamp_ms,
            total_size_bytes: parse_number(&summary.total_files_size),
            total_data_file_count: parse_number(&summary.total_data_files),
            total_delete_file_count: parse_number(&summary.total_delete_files),
            total_record_count: parse_number(&summary.total_records),
            is_replace: summary.operation == "replace",
            is_append: summary.operation == "append",
            stated_counts: summary.to_stated_counts(),
            is_encrypted: self.key_id.is_some(),
            manifests: evidence.summary.manifests.clone(),
            format_data: Some(Arc::new(evidence)),
        }
    }
}

/// Properties and summaries hold numbers as strings.
fn parse_number(value: &Value) -> Option<u64> {
    value.as_u64().or_else(|| value.as_str()?.parse().ok())
}
