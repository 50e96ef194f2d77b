//! Acts as the cluster's first leader: stores the metadata of the first version, and publishes it.

use std::io::{BufWriter, Seek, Write};
use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use lakeseek_cluster::{Cluster, Publisher};
use lakeseek_metadata::{
    CoveringUsage, FileIdSet, IndexDefinition, IndexPaths, IndexTotals, LiveFileChanges,
    Reindexing, SnapshotRef, TrackerLog, VersionManifest, write_object,
};
use lakeseek_server::Config;
use lakeseek_source::{FileTracker, TableState};
use lakeseek_storage::Storage;
use lakeseek_types::{NodeInfo, Roles};
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;

pub struct Leader {
    storage: Storage,
    cluster: Cluster,
    publisher: Publisher,
    pub paths: IndexPaths,
}

impl Leader {
    /// No node may be running, because this one accepts connections on loopback only.
    pub async fn start(config: &Config, storage: &Storage) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let node = NodeInfo {
            id: rand::random::<u32>().into(),
            url: String::new(),
            rpc_address: listener.local_addr()?.to_string(),
            zone: String::new(),
            roles: Roles {
                serve: false,
                index: true,
            },
        };
        let (index_store, name) = (&config.index_store, &config.indexes[0].name);
        let cluster = Cluster::start(node, listener, storage.clone(), index_store, None).await?;
        let mut leadership = cluster.subscribe_leadership();
        let epoch = *leadership.wait_for(Option::is_some).await?;
        let publisher = (cluster.open_publisher(name, epoch.unwrap_or_default())).await?;
        Ok(Self {
            storage: storage.clone(),
            paths: IndexPaths::new(index_store, name, publisher.get_state().incarnation),
            cluster,
            publisher,
        })
    }

    /// Allocates the ids of the files of `tracker`, and returns the version that has them all.
    pub async fn plan_version(
        &mut self,
        state: &TableState,
        definition: IndexDefinition,
        tracker: &FileTracker,
        (estimated_index_bytes, shard_bits): (u64, u8),
    ) -> Result<VersionManifest> {
        let totals = tracker.get_totals();
        let (generation, _) = self.publisher.allocate(0).await?;
        let (version, file_ids) = self.publisher.allocate(totals.data_file_count).await?;
        ensure!(file_ids.start == 0, "the index store is not empty");
        let mut reindexing = Reindexing::for_new_generation();
        reindexing.checked_files.0.insert_range(file_ids);
        reindexing.checked_files.0.optimize();
        let mut covering = CoveringUsage::default();
        covering.included.has_exact_variants = true;
        Ok(VersionManifest {
            version,
            parent: None,
            earlier_ancestors: Vec::new(),
            generation,
            table_uuid: state.table_uuid.clone(),
            snapshot: state.snapshot.as_ref().map(SnapshotRef::from),
            // The nodes' leader adds it in the next version.
            ledger: None,
            schema: state.schema.clone(),
            definition,
            shard_bits,
            deltas: Vec::new(),
            live_file_changes: LiveFileChanges::from_checkpoint(version),
            tracker_log: TrackerLog {
                checkpoint: Some(version),
                changes: Vec::new(),
            },
            totals: IndexTotals {
                file_count: totals.data_file_count,
                table_bytes: totals.size_bytes,
                estimated_index_bytes,
            },
            covering,
            unclustered_files: Default::default(),
            unreadable_files: Default::default(),
            reindexing,
            vended_hash: None,
            bucket_view: Default::default(),
            nonce: Some(rand::random()),
            ancestor_nonces: Vec::new(),
        })
    }

    /// Stores `manifest` and the checkpoints that it names.
    pub async fn store_version(
        &self,
        manifest: &VersionManifest,
        tracker: FileTracker,
    ) -> Result<()> {
        let (storage, version) = (&self.storage, manifest.version);
        let paths = self.paths.generation(manifest.generation);
        let write_checkpoint = move || {
            let mut file = tempfile::tempfile()?;
            let mut writer = BufWriter::new(&file);
            tracker.write_checkpoint(&mut writer)?;
            writer.flush()?;
            drop(writer);
            file.rewind().map(|()| file)
        };
        let file = (spawn_blocking(write_checkpoint).await?).context("cannot write the tracker")?;
        (storage.upload_open_file(&paths.tracker_checkpoint_url(version), file.into())).await?;
        let mut live_files = FileIdSet::default();
        live_files.0.insert_range(0..manifest.totals.file_count);
        live_files.0.optimize();
        write_object(storage, &paths.live_files_url(version), &live_files).await?;
        Ok(write_object(storage, &self.paths.manifest_url(version), manifest).await?)
    }

    /// Activates `manifest`, whose snapshot was current at `polled_at_unix_ms`, and leaves the cluster.
    pub async fn publish_version(
        mut self,
        manifest: &VersionManifest,
        polled_at_unix_ms: u64,
    ) -> Result<()> {
        (self.publisher.publish(manifest.version, polled_at_unix_ms)).await?;
        self.cluster.leave().await;
        self.cluster.stop();
        Ok(())
    }
}
