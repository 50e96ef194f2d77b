//! Finds keys outside a table's rows. The table's format reads each metadata file.

use std::collections::BTreeSet;
use std::sync::Arc;

use lakeseek_storage::Storage;
use lakeseek_types::{Key, KeyType};
use percent_encoding::percent_decode_str;

use crate::{Field, KeySet, Scalar, TableState};

/// What an object in a table's directories can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    /// Bounds, partition values or paths.
    Metadata,
    NoValues,
    /// Rows, whose partition values are the `NAME=VALUE` directories from this offset of the URL on.
    PartitionedRows(usize),
}

/// A data or delete file, as a metadata file describes it.
#[derive(Clone)]
pub struct RecordedFile {
    pub path: String,
    pub size_bytes: Option<u64>,
}

/// What one metadata file holds.
#[derive(Default)]
pub struct MetadataContent {
    /// Each has the data or delete file from which it was copied, if that is known.
    pub keys: Vec<(Key, Option<RecordedFile>)>,
    /// The data and delete files that it records, removed ones included.
    pub file_paths: Vec<String>,
    /// By file path, the key column's partition value, unless the table's manifests have all of them
    /// in the column's current type.
    pub partition_values: Vec<(String, Scalar)>,
    /// The directories that the table had when the file was current.
    pub locations: Vec<String>,
    pub previous_metadata_urls: Vec<String>,
}

pub struct MetadataSearcher {
    pub storage: Storage,
    pub state: TableState,
    pub key_field: Field,
    pub keys: Arc<KeySet>,
    /// All names that the key column has had.
    column_names: BTreeSet<String>,
}

impl MetadataSearcher {
    pub fn new(
        storage: &Storage,
        state: &TableState,
        key_field: &Field,
        keys: Arc<KeySet>,
    ) -> Self {
        Self {
            storage: storage.clone(),
            state: state.clone(),
            key_field: key_field.clone(),
            keys,
            column_names: state.iter_column_names(key_field.id).cloned().collect(),
        }
    }

    /// Returns the keys in each `NAME=VALUE` of a path, or of the paths in JSON text.
    pub fn find_partition_keys(&self, text: &str) -> Vec<Key> {
        let Some(key_type) = self.key_field.key_type() else {
            return Vec::new();
        };
        let mut keys = Vec::new();
        for (name, value) in text
            .split(['/', '"'])
            .filter_map(|part| part.split_once('='))
        {
            // That is the prefix of a partition in a snapshot summary.
            let name = name.strip_prefix("partitions.").unwrap_or(name);
            // Iceberg encodes a space as `+`, and Hive encodes neither.
            for plus in ["+", " "] {
                let [name, value] = [name, value].map(|part| {
                    let part = part.replace('+', plus);
                    percent_decode_str(&part).decode_utf8_lossy().into_owned()
                });
                let length = match key_type {
                    KeyType::String => value.chars().count(),
                    _ => usize::MAX,
                };
                let is_key = self.column_names.contains(&name)
                    || self.state.partition_specs.values().flatten().any(|field| {
                        field.name == name
                            && field.source_id == Some(self.key_field.id)
                            && field.preserves_length(length)
                    });
                let key = is_key.then(|| key_type.parse_key(&value).ok()).flatten();
                keys.extend(key.filter(|key| self.keys.contains(key)));
            }
        }
        keys
    }

    /// Returns the key column's value in the directories of `path`, if its text has only one meaning.
    pub(super) fn parse_partition_value(&self, path: &str) -> Option<Scalar> {
        let field = &self.key_field;
        let name = self.state.schema.find_mapped_name(field.id)?;
        let mut directories = path.split('/').rev().skip(1);
        let text = directories.find_map(|it| it.strip_prefix(name.as_str())?.strip_prefix('='))?;
        let text = percent_decode_str(text).decode_utf8().ok()?;
        match field.key_type()? {
            _ if text == "__HIVE_DEFAULT_PARTITION__" => Some(Scalar::Null),
            // Writers differ in how often they escape a character, and in what `+` means.
            _ if text.contains(['%', '+']) => None,
            KeyType::String => Some(Scalar::Bytes(text.as_bytes().into())),
            key_type @ (KeyType::Int | KeyType::Long | KeyType::Date) => {
                let key = key_type.parse_key(&text).ok()?;
                Some(Scalar::Long(i64::from_le_bytes(
                    key.as_bytes().try_into().ok()?,
                )))
            }
            key_type @ KeyType::Decimal { .. } => {
                (key_type.parse_key(&text).ok()?.to_decimal()).map(Scalar::Decimal)
            }
            _ => None,
        }
    }

    pub fn convert_value(&self, value: &Scalar) -> Option<Key> {
        match value {
            Scalar::Bytes(bytes) if self.key_field.key_type()? == KeyType::String => {
                Some(Key::from_bytes(String::from_utf8_lossy(bytes).as_bytes()))
            }
            _ => value.to_key(),
        }
    }
}
