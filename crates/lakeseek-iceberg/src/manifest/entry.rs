//! Manifest entries, with inherited values filled in.

use std::collections::HashMap;

use bytes::Bytes;
use lakeseek_source::avro::container::{AvroFile, DecodeError, Decoder};
use lakeseek_source::avro::schema::AvroType;
use lakeseek_source::avro::values::{convert_value, normalize_value};
use lakeseek_source::manifest::{FileBounds, ManifestEntry, ManifestFile, find_partition_type};
use lakeseek_source::{
    DataFile, DeleteKind, FieldType, Partition, PartitionField, PartitionValue, Scalar, TableError,
    TableSchema,
};

const STATUS_EXISTING: i64 = 0;
const STATUS_ADDED: i64 = 1;
const STATUS_DELETED: i64 = 2;
const CONTENT_DATA: i64 = 0;
const CONTENT_POSITION_DELETES: i64 = 1;
const CONTENT_EQUALITY_DELETES: i64 = 2;

/// The fields of an entry as they are stored.
#[derive(Default)]
struct RawEntry<'a> {
    status: Option<i64>,
    snapshot_id: Option<i64>,
    has_sequence_column: bool,
    sequence_number: Option<i64>,
    file_sequence_number: Option<i64>,
    content: Option<i64>,
    path: Option<&'a str>,
    format: Option<&'a str>,
    partition_values: Option<Bytes>,
    record_count: Option<i64>,
    size_bytes: Option<i64>,
    equality_ids: Vec<i32>,
    referenced_path: Option<&'a str>,
    content_offset: Option<i64>,
    content_size_bytes: Option<i64>,
    first_row_id: Option<i64>,
    row_group_count: u32,
    bounds: FileBounds,
}

/// Returns the live entries of a manifest.
pub(super) fn parse_manifest(
    bytes: &[u8],
    manifest: &ManifestFile,
    specs: &HashMap<i32, Vec<PartitionField>>,
    schema: &TableSchema,
    bounded_field_ids: &[i32],
) -> Result<Vec<ManifestEntry>, DecodeError> {
    let file = AvroFile::parse(bytes)?;
    let spec_id = manifest
        .spec_id
        .or_else(|| file.get_header("partition-spec-id")?.parse().ok())
        .unwrap_or(0);
    let (spec_id, spec) = i32::try_from(spec_id)
        .ok()
        .and_then(|id| specs.get_key_value(&id))
        .ok_or_else(|| format!("the table has no partition spec {spec_id}"))?;
    let bounded_field_ids = (!manifest.holds_deletes).then_some(bounded_field_ids);
    let reader = EntryReader {
        manifest,
        spec_id: *spec_id,
        spec,
        partition_types: spec
            .iter()
            .map(|field| find_partition_type(field, schema))
            .collect(),
        bounded_field_ids,
    };

    let mut entries = Vec::<ManifestEntry>::new();
    file.read_records(|decoder, record_type| {
        entries.extend(reader.read_entry(decoder, record_type)?);
        Ok(())
    })?;
    // An Avro file that is truncated between two blocks is still well-formed. Writers get lengths
    // or counts wrong, so only both together are evidence.
    let expected = manifest.count_live_entries();
    let live_count = entries.iter().filter(|entry| !entry.is_removed).count();
    if (live_count as i64) < expected && (bytes.len() as i64) < manifest.size_bytes {
        return Err(format!(
            "it has {live_count} live entries, but the manifest list records {expected}"
        )
        .into());
    }
    if let Some(mut next_row_id) = manifest.first_row_id {
        for entry in entries
            .iter_mut()
            .filter(|entry| entry.first_row_id.is_none())
        {
            entry.first_row_id = Some(next_row_id);
            next_row_id = next_row_id.saturating_add_unsigned(entry.file.record_count);
        }
    }
    Ok(entries)
}

struct EntryReader<'a> {
    manifest: &'a ManifestFile,
    spec_id: i32,
    spec: &'a [PartitionField],
    /// One for each field of `spec`.
    partition_types: Vec<Option<FieldType>>,
    /// `None` selects all columns.
    bounded_field_ids: Option<&'a [i32]>,
}

impl EntryReader<'_> {
    /// Returns `None` for an entry that records a removal.
    fn read_entry(
        &self,
        decoder: &mut Decoder,
        record_type: &AvroType,
    ) -> Result<Option<ManifestEntry>, DecodeError> {
        let mut raw = RawEntry::default();
        for field in decoder.read_fields(record_type)? {
            let avro_type = &field.avro_type;
            match field.name.as_str() {
                "status" => raw.status = decoder.read_long(avro_type)?,
                "snapshot_id" => raw.snapshot_id = decoder.read_long(avro_type)?,
                // Early versions of PyIceberg wrote the second name.
                "sequence_number" | "data_sequence_number" => {
                    raw.has_sequence_column = true;
                    raw.sequence_number = decoder.read_long(avro_type)?
                }
                "file_sequence_number" => {
                    raw.file_sequence_number = decoder.read_long(avro_type)?
                }
                "data_file" => self.read_data_file(decoder, avro_type, &mut raw)?,
                _ => decoder.skip_value(avro_type)?,
            }
        }
        match raw.status {
            Some(STATUS_EXISTING | STATUS_ADDED) => self.build_entry(raw).map(Some),
            // Readers of the table ignore such an entry, so an invalid one is no error.
            Some(STATUS_DELETED) if self.manifest.includes_removed_entries => {
                Ok(self.build_entry(raw).ok())
            }
            Some(STATUS_DELETED) => Ok(None),
            _ => Err("an entry has an invalid status".into()),
        }
    }

    fn read_data_file<'a>(
        &self,
        decoder: &mut Decoder<'a>,
        record_type: &AvroType,
        raw: &mut RawEntry<'a>,
    ) -> Result<(), DecodeError> {
        for field in decoder.read_fields(record_type)? {
            let avro_type = &field.avro_type;
            match field.name.as_str() {
                "content" => raw.content = decoder.read_long(avro_type)?,
                "file_path" => raw.path = decoder.read_string(avro_type)?,
                "file_format" => raw.format = decoder.read_string(avro_type)?,
                "partition" if !self.spec.is_empty() => {
                    raw.partition_values =
                        Some(self.read_partition(decoder, avro_type, raw.content)?)
                }
                "record_count" => raw.record_count = decoder.read_long(avro_type)?,
                "file_size_in_bytes" => raw.size_bytes = decoder.read_long(avro_type)?,
                "referenced_data_file" => raw.referenced_path = decoder.read_string(avro_type)?,
                "content_offset" => raw.content_offset = decoder.read_long(avro_type)?,
                "content_size_in_bytes" => raw.content_size_bytes = decoder.read_long(avro_type)?,
                "first_row_id" => raw.first_row_id = decoder.read_long(avro_type)?,
                "split_offsets" => decoder.read_array(avro_type, |decoder, item_type| {
                    raw.row_group_count = raw.row_group_count.saturating_add(1);
                    decoder.skip_value(item_type)
                })?,
                "equality_ids" => decoder.read_array(avro_type, |decoder, item_type| {
                    raw.equality_ids.push(require_number(
                        decoder.read_long(item_type)?,
                        "equality_ids",
                    )?);
                    Ok(())
                })?,
                "null_value_counts" | "lower_bounds" | "upper_bounds" => raw
                    .bounds
                    .read_statistic(decoder, field, self.bounded_field_ids)?,
                _ => decoder.skip_value(avro_type)?,
            }
        }
        Ok(())
    }

    fn read_partition(
        &self,
        decoder: &mut Decoder,
        record_type: &AvroType,
        content: Option<i64>,
    ) -> Result<Bytes, DecodeError> {
        let fields = decoder.read_fields(record_type)?;
        let mut stored = Vec::with_capacity(fields.len());
        for field in fields {
            stored.push(decoder.read_scalar(&field.avro_type)?);
        }
        let mut values = Vec::with_capacity(self.spec.len());
        for (position, spec_field) in self.spec.iter().enumerate() {
            let index = spec_field
                .field_id
                .and_then(|id| {
                    fields
                        .iter()
                        .position(|field| field.field_id == Some(id.into()))
                })
                .or((fields.len() == self.spec.len()).then_some(position));
            let value = index.and_then(|index| {
                let (value, logical_type) = stored[index].clone();
                match &self.partition_types[position] {
                    Some(field_type) => convert_value(value, logical_type, field_type),
                    None => normalize_value(value, logical_type),
                }
            });
            let value = match value {
                _ if spec_field.transform == "void" => Scalar::Null,
                Some(value) => value,
                // DuckDB can list these under another spec. They are matched by path alone.
                None if content == Some(CONTENT_POSITION_DELETES) => Scalar::Null,
                None => {
                    return Err(format!(
                        "its partition tuples do not match partition spec {}",
                        self.spec_id
                    )
                    .into());
                }
            };
            values.push(PartitionValue {
                identity_field_id: spec_field
                    .source_id
                    .filter(|_| spec_field.transform == "identity"),
                value,
            });
        }
        Ok(Partition {
            spec_id: self.spec_id,
            values,
        }
        .encode())
    }

    fn build_entry(&self, mut raw: RawEntry) -> Result<ManifestEntry, DecodeError> {
        let path = raw.path.ok_or("an entry has no file_path")?;
        let delete_kind = raw.classify_content(path)?;
        if delete_kind.is_some() != self.manifest.holds_deletes {
            return Err(format!("{path} is not of the manifest's content type").into());
        }
        let partition_values = match raw.partition_values {
            Some(values) => values,
            None if self.spec.is_empty() => Partition {
                spec_id: self.spec_id,
                values: Vec::new(),
            }
            .encode(),
            None => return Err(format!("{path} has no partition").into()),
        };
        let can_inherit = raw.status == Some(STATUS_ADDED) || self.manifest.sequence_number == 0;
        let inherited = can_inherit.then_some(self.manifest.sequence_number);
        // As in format version 1.
        let default_sequence_number = (!raw.has_sequence_column).then_some(0);
        // Early imports recorded -1 for an unknown count.
        let record_count = raw.record_count.map(|count| count.max(0));
        raw.bounds
            .retain_columns(self.bounded_field_ids.unwrap_or(&raw.equality_ids));
        Ok(ManifestEntry {
            recorded_time_ms: None,
            file: DataFile {
                path: path.into(),
                size_bytes: require_number(raw.size_bytes, "file_size_in_bytes")?,
                record_count: require_number(record_count, "record_count")?,
                sequence_number: require_number(
                    raw.sequence_number
                        .or(inherited)
                        .or(default_sequence_number),
                    "sequence_number",
                )?,
                partition_values,
            },
            snapshot_id: raw.snapshot_id.or(self.manifest.added_snapshot_id),
            file_sequence_number: raw.file_sequence_number.or(inherited),
            bounds: raw.bounds,
            is_unpartitioned: self.spec.iter().all(|field| field.transform == "void"),
            delete_kind,
            referenced_path: raw.referenced_path.map(String::from),
            first_row_id: raw.first_row_id,
            row_group_count: raw.row_group_count,
            is_removed: raw.status == Some(STATUS_DELETED),
        })
    }
}

impl RawEntry<'_> {
    /// Returns `None` for a data file. Readers detect its format and any encryption from its bytes.
    fn classify_content(&self, path: &str) -> Result<Option<DeleteKind>, DecodeError> {
        let format = self.format.ok_or("an entry has no file_format")?;
        match self.content.unwrap_or(CONTENT_DATA) {
            CONTENT_POSITION_DELETES if format.eq_ignore_ascii_case("puffin") => {
                self.referenced_path
                    .ok_or("a deletion vector has no referenced_data_file")?;
                Ok(Some(DeleteKind::Vector {
                    offset: require_number(self.content_offset, "content_offset")?,
                    length: require_number(self.content_size_bytes, "content_size_in_bytes")?,
                }))
            }
            CONTENT_DATA => Ok(None),
            CONTENT_POSITION_DELETES => Ok(Some(DeleteKind::Position)),
            CONTENT_EQUALITY_DELETES if self.equality_ids.is_empty() => {
                Err(format!("{path} has no equality_ids").into())
            }
            CONTENT_EQUALITY_DELETES => {
                let mut field_ids = self.equality_ids.clone();
                field_ids.sort_unstable();
                field_ids.dedup();
                Ok(Some(DeleteKind::Equality { field_ids }))
            }
            content => Err(TableError::unsupported(path, format!("content type {content}")).into()),
        }
    }
}

fn require_number<T: TryFrom<i64>>(value: Option<i64>, name: &str) -> Result<T, DecodeError> {
    value
        .and_then(|value| value.try_into().ok())
        .ok_or_else(|| format!("an entry's {name} is missing or out of range").into())
}
