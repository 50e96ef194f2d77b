//! Writes the log of an unpartitioned Delta Lake table, with deletion vectors and V2 checkpoints.
//!
//! It must be the table's only writer. Its data files are written elsewhere.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use arrow::datatypes::{DataType, Schema, TimeUnit};
use lakeseek_layout::commit::NewFile;
use lakeseek_storage::Storage;
use roaring::RoaringTreemap;
use serde_json::{Value, json};
use uuid::Uuid;

const FEATURES: [&str; 2] = ["deletionVectors", "v2Checkpoint"];
const VECTOR_FILE_VERSION: u8 = 1;
const VECTOR_MAGIC: u32 = 1_681_511_377;

/// One commit. A file is named by its URL, which lies below the table's location.
#[derive(Default)]
pub struct DeltaChange {
    pub added_files: Vec<NewFile>,
    pub removed_urls: Vec<String>,
    /// Further positions to delete from files that stay live.
    pub deleted_positions: Vec<(String, RoaringTreemap)>,
}

struct LoggedFile {
    /// Its last `add` action.
    action: Value,
    deleted_positions: RoaringTreemap,
}

pub struct DeltaLogWriter {
    storage: Storage,
    location: String,
    /// The protocol and the metadata.
    definition: [Value; 2],
    files: BTreeMap<String, LoggedFile>,
    next_version: u64,
}

impl DeltaLogWriter {
    /// Writes nothing before the first commit.
    pub fn new(storage: &Storage, location: &str, schema: &Schema) -> Result<Self> {
        let fields = schema.fields().iter().map(|field| {
            let type_name = format_type(field.data_type())?;
            Ok(json!({"name": field.name(), "type": type_name, "nullable": true, "metadata": {}}))
        });
        let schema = json!({"type": "struct", "fields": fields.collect::<Result<Vec<_>>>()?});
        let protocol = json!({
            "minReaderVersion": 3,
            "minWriterVersion": 7,
            "readerFeatures": FEATURES,
            "writerFeatures": FEATURES,
        });
        let metadata = json!({
            "id": Uuid::new_v4(),
            "format": {"provider": "parquet", "options": {}},
            "schemaString": schema.to_string(),
            "partitionColumns": [],
            "configuration": {"delta.enableDeletionVectors": "true"},
        });
        Ok(Self {
            storage: storage.clone(),
            location: location.into(),
            definition: [json!({"protocol": protocol}), json!({"metaData": metadata})],
            files: BTreeMap::new(),
            next_version: 0,
        })
    }

    pub fn get_next_version(&self) -> u64 {
        self.next_version
    }

    pub async fn commit_change(&mut self, change: DeltaChange) -> Result<()> {
        let time_ms = chrono::Utc::now().timestamp_millis();
        let mut actions = vec![json!({"commitInfo": {"timestamp": time_ms}})];
        actions.extend(
            self.definition
                .iter()
                .filter(|_| self.next_version == 0)
                .cloned(),
        );
        for url in &change.removed_urls {
            let file = self.files.remove(url);
            actions.push(
                json!({"remove": file.with_context(|| format!("{url} is not live"))?.action}),
            );
        }
        self.write_vectors(change.deleted_positions, &mut actions)
            .await?;
        for file in change.added_files {
            let path = file.path.strip_prefix(&format!("{}/", self.location));
            let action = json!({
                "path": path.with_context(|| format!("{} is outside the table", file.path))?,
                "partitionValues": {},
                "size": file.summary.size_bytes,
                "modificationTime": time_ms,
                "dataChange": true,
                "stats": json!({"numRecords": file.summary.record_count}).to_string(),
            });
            actions.push(json!({"add": action}));
            let deleted_positions = RoaringTreemap::new();
            self.files.insert(
                file.path,
                LoggedFile {
                    action,
                    deleted_positions,
                },
            );
        }
        self.write_log_file(&format!("{:020}.json", self.next_version), actions)
            .await?;
        self.next_version += 1;
        Ok(())
    }

    /// Stores the new vectors in one file, and adds the actions that replace the old ones.
    async fn write_vectors(
        &mut self,
        deleted_positions: Vec<(String, RoaringTreemap)>,
        actions: &mut Vec<Value>,
    ) -> Result<()> {
        if deleted_positions.is_empty() {
            return Ok(());
        }
        let vectors_url = format!("{}/deletion_vector_{}.bin", self.location, Uuid::new_v4());
        let mut bytes = vec![VECTOR_FILE_VERSION];
        for (url, positions) in deleted_positions {
            let file = self
                .files
                .get_mut(&url)
                .with_context(|| format!("{url} is not live"))?;
            file.deleted_positions |= positions;
            let mut vector = Vec::from(VECTOR_MAGIC.to_le_bytes());
            file.deleted_positions.serialize_into(&mut vector)?;
            actions.push(json!({"remove": file.action}));
            file.action["deletionVector"] = json!({
                "storageType": "p",
                "pathOrInlineDv": vectors_url,
                "offset": bytes.len(),
                "sizeInBytes": vector.len(),
                "cardinality": file.deleted_positions.len(),
            });
            actions.push(json!({"add": file.action}));
            bytes.extend(u32::try_from(vector.len())?.to_be_bytes());
            bytes.extend(&vector);
            bytes.extend(crc32fast::hash(&vector).to_be_bytes());
        }
        Ok(self.storage.put(&vectors_url, bytes.into()).await?)
    }

    /// Writes a checkpoint of the last commit.
    pub async fn write_checkpoint(&self) -> Result<()> {
        let version = self
            .next_version
            .checked_sub(1)
            .context("the table has no commit")?;
        let mut actions = vec![json!({"checkpointMetadata": {"version": version}})];
        actions.extend(self.definition.clone());
        actions.extend(self.files.values().map(|file| json!({"add": file.action})));
        let hint = json!({"version": version, "size": actions.len()});
        let name = format!("{version:020}.checkpoint.{}.json", Uuid::new_v4());
        self.write_log_file(&name, actions).await?;
        self.write_log_file("_last_checkpoint", vec![hint]).await
    }

    async fn write_log_file(&self, name: &str, actions: Vec<Value>) -> Result<()> {
        let text = String::from_iter(actions.iter().map(|action| format!("{action}\n")));
        let url = format!("{}/_delta_log/{name}", self.location);
        Ok(self.storage.put(&url, text.into()).await?)
    }
}

fn format_type(data_type: &DataType) -> Result<&'static str> {
    Ok(match data_type {
        DataType::Boolean => "boolean",
        DataType::Int32 => "integer",
        DataType::Int64 => "long",
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => "timestamp",
        DataType::Utf8 => "string",
        other => bail!("no column of the benchmark has the type {other}"),
    })
}
