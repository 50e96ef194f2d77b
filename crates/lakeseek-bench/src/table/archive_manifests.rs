//! Commits the archive files of the virtual table in one snapshot, with computed manifests.
//!
//! The `iceberg` crate takes 46 us for an entry, which is 15 minutes at 9 PB. So it writes only the
//! manifest of the first files. The others have its header, and entries that are encoded here.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::io::FileIO;
use iceberg::spec::{
    Datum, FieldSummary, MAIN_BRANCH, ManifestFile, ManifestListWriter, Operation, Snapshot,
    SnapshotReference, SnapshotRetention, Summary,
};
use lakeseek_layout::commit::{TableUpdate, TableWriter};
use lakeseek_layout::writer::{ColumnSummary, FileSummary};
use lakeseek_types::varint::{encode_zigzag, write_varint};

use crate::model::VirtualTable;
use crate::virtual_files::{FileShape, VirtualFile};

/// As many as `TableWriter` puts in one manifest.
const FILES_PER_MANIFEST: u64 = 4_096;
const UPLOAD_CONCURRENCY: usize = 32;
const SYNC_MARKER_BYTES: usize = 16;
/// From `key_metadata` to `content_size_in_bytes`.
const TRAILING_NULL_FIELD_COUNT: usize = 8;
const BUFFER_PATH: &str = "memory:///manifest-list";

/// The archive files from `first_number` on.
pub struct ArchiveManifests {
    pub model: Arc<VirtualTable>,
    pub written_unix_ms: u64,
    pub first_number: u64,
}

type FileSizes = HashMap<FileShape, u64>;

impl ArchiveManifests {
    pub fn get_file(&self, number: u64) -> VirtualFile {
        VirtualFile::from_archive_number(&self.model, number, self.written_unix_ms)
    }

    /// Returns the index of the manifest that has the file `number`, if one of these has.
    pub fn find_manifest(&self, number: u64) -> Option<usize> {
        Some((number.checked_sub(self.first_number)? / FILES_PER_MANIFEST) as usize)
    }

    /// Appends all files to `table`, whose only manifest is `template`. Returns the paths of the new
    /// manifests.
    pub async fn commit_files(
        self: &Arc<Self>,
        table: &mut TableWriter,
        template: ManifestFile,
        sizes: &FileSizes,
    ) -> Result<Vec<String>> {
        let (storage, metadata) = (table.storage(), table.metadata());
        let parent = metadata.current_snapshot().context("the table is empty")?;
        let (snapshot_id, sequence_number) = (
            rand::random_range(1..i64::MAX),
            metadata.next_sequence_number(),
        );
        let header = extract_header(storage.get(&template.manifest_path).await?)?;
        let (directory, end_number) = (
            metadata.metadata_location()?,
            self.model.count_archive_files(),
        );
        let starts = (self.first_number..end_number).step_by(FILES_PER_MANIFEST as usize);
        let uploads = stream::iter(starts).map(|start| {
            let (archive, header, storage) = (self.clone(), header.clone(), storage.clone());
            let sizes = sizes.clone();
            let mut manifest = ManifestFile {
                manifest_path: format!("{directory}/{:032x}-m0.avro", rand::random::<u128>()),
                added_snapshot_id: snapshot_id,
                sequence_number,
                min_sequence_number: sequence_number,
                ..template.clone()
            };
            async move {
                let numbers = start..end_number.min(start + FILES_PER_MANIFEST);
                let encode = move || {
                    archive
                        .encode_manifest(&header, numbers, &sizes, &mut manifest)
                        .map(|it| (manifest, it))
                };
                let (manifest, bytes) = tokio::task::spawn_blocking(encode).await??;
                storage.put(&manifest.manifest_path, bytes.into()).await?;
                anyhow::Ok(manifest)
            }
        });
        let manifests: Vec<_> = uploads.buffered(UPLOAD_CONCURRENCY).try_collect().await?;
        let paths = manifests
            .iter()
            .map(|it| it.manifest_path.clone())
            .collect();
        let snapshot = Snapshot::builder()
            .with_snapshot_id(snapshot_id)
            .with_parent_snapshot_id(Some(parent.snapshot_id()))
            .with_sequence_number(sequence_number)
            .with_timestamp_ms(
                chrono::Utc::now()
                    .timestamp_millis()
                    .max(metadata.last_updated_ms()),
            )
            .with_manifest_list(format!("{directory}/snap-{snapshot_id}-0-archive.avro"))
            .with_summary(self.build_summary(parent.summary(), &manifests, sizes))
            .with_schema_id(metadata.current_schema_id())
            .build();
        let list = encode_manifest_list(&snapshot, [template].into_iter().chain(manifests));
        storage.put(snapshot.manifest_list(), list.await?).await?;
        let updates = vec![
            TableUpdate::AddSnapshot { snapshot },
            TableUpdate::SetSnapshotRef {
                ref_name: MAIN_BRANCH.into(),
                reference: SnapshotReference::new(
                    snapshot_id,
                    SnapshotRetention::branch(None, None, None),
                ),
            },
        ];
        let is_applied = table.try_update_metadata(Vec::new(), updates).await?;
        ensure!(is_applied, "another writer has changed {}", table.name());
        Ok(paths)
    }

    fn build_summary(
        &self,
        parent: &Summary,
        manifests: &[ManifestFile],
        sizes: &FileSizes,
    ) -> Summary {
        let numbers = self.first_number..self.model.count_archive_files();
        let get_size = |number: u64| sizes[&self.get_file(number).shape];
        let mut properties = parent.additional_properties.clone();
        for (name, added) in [
            ("data-files", numbers.end - numbers.start),
            ("files-size", numbers.map(get_size).sum()),
            (
                "records",
                manifests.iter().flat_map(|it| it.added_rows_count).sum(),
            ),
        ] {
            let total = properties.entry(format!("total-{name}")).or_default();
            *total = (total.parse().unwrap_or(0) + added).to_string();
            properties.insert(format!("added-{name}"), added.to_string());
        }
        Summary {
            operation: Operation::Append,
            additional_properties: properties,
        }
    }

    /// Returns an Avro file of one block, and sets the counts and bounds of `manifest`.
    fn encode_manifest(
        &self,
        header: &[u8],
        numbers: Range<u64>,
        sizes: &FileSizes,
        manifest: &mut ManifestFile,
    ) -> Result<Vec<u8>> {
        let (mut block, mut row_count, mut bounds) = (Vec::new(), 0, [i32::MAX, 0]);
        for number in numbers.clone() {
            let file = self.get_file(number);
            let summary = file.summarize_rows(&self.model, sizes[&file.shape]);
            let (url, partition) = (
                file.format_url(&self.model),
                file.get_partition(&self.model),
            );
            write_entry(
                &mut block,
                manifest.added_snapshot_id,
                &url,
                partition,
                &summary,
            );
            row_count += summary.record_count;
            bounds = [bounds[0].min(partition), bounds[1].max(partition)];
        }
        let mut output = header.to_vec();
        write_long(&mut output, (numbers.end - numbers.start) as i64);
        write_bytes(&mut output, &block);
        output.extend_from_slice(&header[header.len() - SYNC_MARKER_BYTES..]);
        manifest.manifest_length = output.len() as i64;
        manifest.added_files_count = Some((numbers.end - numbers.start) as u32);
        manifest.added_rows_count = Some(row_count);
        manifest.partitions = Some(vec![FieldSummary {
            contains_null: false,
            contains_nan: Some(false),
            lower_bound: Some(Datum::int(bounds[0]).to_bytes()?),
            upper_bound: Some(Datum::int(bounds[1]).to_bytes()?),
        }]);
        Ok(output)
    }
}

/// The header of an Avro file ends with the marker that also ends each block.
fn extract_header(file: Bytes) -> Result<Bytes> {
    let marker: &[u8; SYNC_MARKER_BYTES] = file.last_chunk().context("a manifest is truncated")?;
    let offset = file.windows(SYNC_MARKER_BYTES).position(|it| it == marker);
    Ok(file.slice(..offset.unwrap_or_default() + SYNC_MARKER_BYTES))
}

async fn encode_manifest_list(
    snapshot: &Snapshot,
    manifests: impl Iterator<Item = ManifestFile>,
) -> Result<Bytes> {
    let buffer = FileIO::new_with_memory();
    let mut writer = ManifestListWriter::v2(
        buffer.new_output(BUFFER_PATH)?.writer().await?,
        snapshot.snapshot_id(),
        snapshot.parent_snapshot_id(),
        snapshot.sequence_number(),
    );
    writer.add_manifests(manifests)?;
    writer.close().await?;
    Ok(buffer.new_input(BUFFER_PATH)?.read().await?)
}

/// Appends an added data file, in the `manifest_entry` schema of the `iceberg` crate. An optional
/// field starts with 1 if it is present, and is 0 otherwise.
fn write_entry(
    output: &mut Vec<u8>,
    snapshot_id: i64,
    url: &str,
    partition: i32,
    file: &FileSummary,
) {
    let write_longs =
        |output: &mut _, values: &[i64]| values.iter().for_each(|it| write_long(output, *it));
    let write_map = |output: &mut _,
                     columns: &[ColumnSummary],
                     write_value: &dyn Fn(&mut _, &ColumnSummary)| {
        write_longs(output, &[1, columns.len() as i64]);
        for column in columns {
            write_long(output, column.field_id.into());
            write_value(output, column);
        }
        if !columns.is_empty() {
            write_long(output, 0);
        }
    };
    // The status, the snapshot, two inherited sequence numbers, and the content.
    write_longs(output, &[1, 1, snapshot_id, 0, 0, 0]);
    write_bytes(output, url.as_bytes());
    write_bytes(output, b"PARQUET");
    write_longs(
        output,
        &[
            1,
            partition.into(),
            file.record_count as i64,
            file.size_bytes as i64,
        ],
    );
    // The sizes, the counts of values, of nulls and of NaNs, and the bounds.
    write_map(output, &[], &|_, _| {});
    write_map(output, &file.columns, &|output, _| {
        write_long(output, file.record_count as i64)
    });
    write_map(output, &file.columns, &|output, it| {
        write_long(output, it.null_count as i64)
    });
    write_map(output, &[], &|_, _| {});
    for is_upper in [false, true] {
        write_map(output, &file.columns, &|output, column| {
            let bounds = column
                .bounds
                .as_ref()
                .expect("a summarized column has bounds");
            write_bytes(output, if is_upper { &bounds.1 } else { &bounds.0 });
        });
    }
    write_longs(output, &[0; TRAILING_NULL_FIELD_COUNT]);
}

fn write_long(output: &mut Vec<u8>, value: i64) {
    write_varint(output, encode_zigzag(value));
}

fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_long(output, bytes.len() as i64);
    output.extend_from_slice(bytes);
}
