//! Manifest lists.

use std::collections::HashSet;

use bytes::Bytes;
use lakeseek_source::avro::container::{AvroFile, DecodeError, Decoder};
use lakeseek_source::avro::schema::AvroType;
use lakeseek_source::manifest::ManifestFile;
use lakeseek_source::table::{ManifestSource, Parent};
use lakeseek_source::{Snapshot, TableError};
use lakeseek_storage::Storage;
use xxhash_rust::xxh3::xxh3_128;

use super::reconciliation::reconcile_list;
use crate::metadata::convert_parent_id;

/// Returns the manifests of `snapshot` and the bytes of its list, which are empty if it has none.
/// Readers and writers get every list here, so that none uses a truncated one.
pub async fn load_manifest_list(
    storage: &Storage,
    snapshot: &Snapshot,
) -> Result<(Vec<ManifestFile>, Bytes), TableError> {
    if let Some(path) = snapshot.get_list_path().filter(|_| snapshot.is_encrypted) {
        return Err(TableError::unsupported(path, "encryption"));
    }
    let (mut manifests, bytes) = read_unchecked_list(storage, &snapshot.manifests).await?;
    Box::pin(reconcile_list(storage, snapshot, &manifests, &bytes)).await?;
    let mut ids = HashSet::with_capacity(manifests.len());
    for manifest in &mut manifests {
        let identity = format!(
            "{} {} {}",
            manifest.sequence_number,
            manifest.added_snapshot_id.unwrap_or(0),
            manifest.path
        );
        manifest.id = xxh3_128(identity.as_bytes());
        // A manifest that is listed twice contributes its rows twice.
        while !ids.insert(manifest.id) {
            manifest.id = manifest.id.wrapping_add(1);
        }
    }
    Ok((manifests, bytes))
}

pub(super) async fn read_unchecked_list(
    storage: &Storage,
    source: &ManifestSource,
) -> Result<(Vec<ManifestFile>, Bytes), TableError> {
    match source {
        ManifestSource::Inline(paths) => {
            let manifests = paths.iter().map(|path| ManifestFile {
                path: path.clone(),
                ..ManifestFile::default()
            });
            Ok((manifests.collect(), Bytes::new()))
        }
        ManifestSource::Derived => unreachable!("an Iceberg snapshot has stored manifests"),
        ManifestSource::List(path) => {
            let bytes = storage
                .get(path)
                .await
                .map_err(|error| TableError::storage(path, error))?;
            let manifests = parse_manifest_list(&bytes).map_err(|error| error.with_path(path))?;
            Ok((manifests, bytes))
        }
    }
}

/// What a manifest list records about its snapshot. Expiry cannot change it.
pub(crate) struct ListHeader {
    pub snapshot_id: Option<i64>,
    pub parent: Parent,
    pub sequence_number: Option<i64>,
}

/// Returns `None` if `bytes` is not an Avro file.
pub(crate) fn parse_list_header(bytes: &[u8]) -> Option<ListHeader> {
    let file = AvroFile::parse(bytes).ok()?;
    let parse_number = |name| file.get_header(name)?.parse().ok();
    Some(ListHeader {
        snapshot_id: parse_number("snapshot-id"),
        parent: match file.get_header("parent-snapshot-id") {
            Some(text) => text.parse().map_or(Parent::Root, convert_parent_id),
            None => Parent::Unknown,
        },
        sequence_number: parse_number("sequence-number"),
    })
}

pub fn parse_manifest_list(bytes: &[u8]) -> Result<Vec<ManifestFile>, DecodeError> {
    let mut manifests = Vec::new();
    AvroFile::parse(bytes)?.read_records(|decoder, record_type| {
        manifests.push(read_manifest_file(decoder, record_type)?);
        Ok(())
    })?;
    Ok(manifests)
}

fn read_manifest_file(
    decoder: &mut Decoder,
    record_type: &AvroType,
) -> Result<ManifestFile, DecodeError> {
    let mut manifest = ManifestFile::default();
    let mut is_encrypted = false;
    for field in decoder.read_fields(record_type)? {
        let avro_type = &field.avro_type;
        match field.name.as_str() {
            "manifest_path" => {
                manifest.path = decoder.read_string(avro_type)?.unwrap_or_default().into()
            }
            "manifest_length" => manifest.size_bytes = decoder.read_long(avro_type)?.unwrap_or(0),
            "partition_spec_id" => manifest.spec_id = decoder.read_long(avro_type)?,
            "content" => manifest.holds_deletes = decoder.read_long(avro_type)?.unwrap_or(0) != 0,
            "sequence_number" => {
                manifest.sequence_number = decoder.read_long(avro_type)?.unwrap_or(0)
            }
            "added_snapshot_id" => manifest.added_snapshot_id = decoder.read_long(avro_type)?,
            "added_files_count" | "added_data_files_count" => {
                manifest.added_file_count = decoder.read_long(avro_type)?
            }
            "existing_files_count" | "existing_data_files_count" => {
                manifest.existing_file_count = decoder.read_long(avro_type)?
            }
            "deleted_files_count" | "deleted_data_files_count" => {
                manifest.deleted_file_count = decoder.read_long(avro_type)?
            }
            "first_row_id" => manifest.first_row_id = decoder.read_long(avro_type)?,
            "key_metadata" => {
                is_encrypted = decoder
                    .read_bytes(avro_type)?
                    .is_some_and(|key| !key.is_empty())
            }
            _ => decoder.skip_value(avro_type)?,
        }
    }
    if manifest.path.is_empty() {
        return Err("a record has no manifest_path".into());
    }
    if is_encrypted {
        return Err(TableError::unsupported(&manifest.path, "encryption").into());
    }
    Ok(manifest)
}
