//! Keeps a node's copy of the served records, and repairs the stored ones from it.

use std::path::Path;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::HeadWatcher;
use lakeseek_storage::Storage;
use lakeseek_types::{BodyError, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    IndexPaths, ServedRecord, ServedRecords, SnapshotRef, StoredFormat, TableRef, VersionError,
    VersionLog, read_intact_object, v1,
};

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Returns the copies of a few peers.
pub async fn load_peer_records(head: &HeadWatcher) -> Vec<ServedRecords> {
    let copies = head.load_served().await.into_iter();
    Vec::from_iter(
        copies.filter_map(|(_, bytes)| ServedRecords::decode("a peer's copy", &bytes).ok()),
    )
}

/// Returns this node's copy of the records.
pub async fn load_local_records(head: &HeadWatcher) -> ServedRecords {
    let copy = head.get_served().await;
    copy.and_then(|(_, bytes)| ServedRecords::decode("the local copy", &bytes).ok())
        .unwrap_or_default()
}

/// Runs on every node, whatever its roles. `reference` is the configured branch or tag.
pub async fn maintain_local_records(
    data_directory: PathBuf,
    reference: String,
    versions: Arc<VersionLog>,
) {
    let (storage, head) = (&versions.storage, &versions.head);
    let (index_store, index_name) = (&versions.index_store_url, &versions.index_name);
    let mut records = load_local_records(head).await;
    if records.get_newest_version().is_none() {
        let path = build_watermark_path(&data_directory, index_store, index_name);
        if let Ok(Some(record)) = read_watermark(storage, &path, &reference).await {
            records.insert(record);
        }
    }
    let url = IndexPaths::new(index_store, index_name, 0).served_records_url();
    let (mut listed, mut heads) = (versions.subscribe(), head.subscribe());
    let (mut saved_records, mut merged_sequence) = (ServedRecords::default(), None);
    loop {
        // A pending version counts, so that the disk has it before any answer does.
        let newest = listed.borrow_and_update().clone();
        if let Some(state) = newest.pending.or(newest.active) {
            records.insert(ServedRecord::from(&*state.manifest));
        }
        if let Some(version) = records.get_newest_version()
            && records != saved_records
        {
            head.record_served(version, records.encode());
            saved_records = records.clone();
        }
        // A lost or restored index store gets a new head.
        let first_sequence = Some(heads.borrow_and_update().map(|head| head.first_sequence));
        if merged_sequence != first_sequence {
            match ServedRecords::update_stored(storage, &url, |stored| stored.merge_copy(&records))
                .await
            {
                Ok((stored, ())) => {
                    records.merge_copy(&stored);
                    merged_sequence = first_sequence;
                    continue;
                }
                Err(error) => tracing::debug!(%error, "cannot merge the served records; retrying"),
            }
        }
        tokio::select! {
            biased;
            _ = listed.changed() => {}
            _ = heads.changed() => {}
            () = tokio::time::sleep(RETRY_DELAY), if merged_sequence != first_sequence => {}
        }
    }
}

/// The single record that release 0.1.0 kept for an index.
#[derive(Serialize, Deserialize)]
struct Watermark {
    version: Version,
    table_uuid: String,
    snapshot: Option<SnapshotRef>,
}

impl StoredFormat for Watermark {
    const MAGIC: [u8; 4] = *b"LSWM";
    const FORMAT_VERSION: u8 = 2;

    fn upgrade_body(version: u8, body: &[u8]) -> Option<Result<Self, BodyError>> {
        v1::upgrade_body::<v1::Watermark, _>(version, body)
    }
}

/// Reads a record of release 0.1.0, which did not name its `reference`.
pub async fn read_watermark(
    storage: &Storage,
    url: &str,
    reference: &str,
) -> Result<Option<ServedRecord>, VersionError> {
    let watermark: Option<Watermark> = read_intact_object(storage, url).await?;
    Ok(watermark.map(|watermark| {
        let table = TableRef {
            table_uuid: watermark.table_uuid,
            reference: reference.into(),
        };
        ServedRecord::new(table, watermark.version, watermark.snapshot)
    }))
}

fn build_watermark_path(data_directory: &Path, index_store: &str, index_name: &str) -> String {
    let store_hash = xxh3_64(index_store.trim_end_matches('/').as_bytes());
    let directory = data_directory.display();
    format!("{directory}/watermarks/{store_hash:016x}/{index_name}")
}
