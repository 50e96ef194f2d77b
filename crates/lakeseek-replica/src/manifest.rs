//! Shard manifests: `shards/SHARD/manifest` lists the merged segments `shards/SHARD/SEQUENCE-*.seg`.

use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::{
    Gap, GenerationPaths, ShardManifest, StoredFormat, VersionError, VersionState,
    read_intact_object,
};
use lakeseek_storage::{PutCondition, PutOutcome, Storage};
use lakeseek_types::{Shard, Version};

use crate::error::{Result, retry_corrupt_read};

const READ_CONCURRENCY: usize = 32;

/// The manifest that applies to a shard.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ResolvedManifest {
    pub manifest: ShardManifest,
    /// The condition of the shard's next commit.
    condition: PutCondition,
}

impl ResolvedManifest {
    /// Returns whether the shard has no manifest of its own yet.
    pub fn is_inherited(&self) -> bool {
        self.condition == PutCondition::Absent
    }
}

/// The objects of one shard in the index store.
#[derive(Clone, Copy)]
pub(crate) struct ShardStore<'a> {
    pub storage: &'a Storage,
    pub paths: &'a GenerationPaths,
    pub shard: Shard,
}

impl ShardStore<'_> {
    /// The prefix of the names of the shard's objects.
    pub fn directory_name(self) -> String {
        GenerationPaths::build_shard_directory_name(self.shard) + "/"
    }

    pub fn directory_url(self) -> String {
        self.paths.shard_directory_url(self.shard)
    }

    pub fn manifest_url(self) -> String {
        self.paths.shard_manifest_url(self.shard)
    }

    pub fn generate_segment_name(self, sequence: u64) -> String {
        GenerationPaths::generate_segment_name(self.shard, sequence)
    }

    /// Returns the shard's own manifest, else that of the nearest shard that it was split from, else
    /// the empty manifest, whose tail is every delta of the generation.
    pub async fn resolve_manifest(self) -> Result<ResolvedManifest> {
        if let Some(resolved) = self.read_own_manifest().await? {
            return Ok(resolved);
        }
        let mut manifest = ShardManifest::default();
        for shard in list_ancestors(self.shard) {
            if let Some(resolved) = (Self { shard, ..self }).read_own_manifest().await? {
                manifest = resolved.manifest;
                break;
            }
        }
        Ok(ResolvedManifest {
            manifest,
            condition: PutCondition::Absent,
        })
    }

    async fn read_own_manifest(self) -> Result<Option<ResolvedManifest>> {
        let url = self.manifest_url();
        retry_corrupt_read(|| async {
            let Some((bytes, etag)) = self.storage.get_tagged(&url).await? else {
                return Ok(None);
            };
            Ok(Some(ResolvedManifest {
                manifest: ShardManifest::decode(&url, &bytes).map_err(VersionError::from)?,
                condition: PutCondition::Matches(etag),
            }))
        })
        .await
    }

    /// Returns what a commit from a copy of `known` replaces, unless the stored manifest
    /// no longer has `damaged_sequence`, or its floor exceeds `max_floor`.
    pub async fn prepare_repair(
        self,
        known: &ShardManifest,
        max_floor: Version,
        damaged_sequence: u64,
    ) -> Result<Option<ResolvedManifest>> {
        // This read comes first, so the commit fails if the manifest changes after it.
        let tagged = self.storage.get_tagged(&self.manifest_url()).await?;
        let stored = match self.resolve_manifest().await {
            Err(error) if error.get_damaged_url().is_some() => ShardManifest::default(),
            result => result?.manifest,
        };
        if stored.sequence != damaged_sequence || stored.floor > max_floor {
            return Ok(None);
        }
        // A lost manifest may have been ahead of both. Its segments must become garbage too.
        let objects = self.storage.list(&self.directory_url()).await?;
        let sequence = objects
            .iter()
            .filter_map(|object| parse_segment_sequence(&object.url))
            .fold(known.sequence.max(stored.sequence), u64::max);
        Ok(Some(ResolvedManifest {
            manifest: ShardManifest {
                sequence,
                ..known.clone()
            },
            condition: tagged.map_or(PutCondition::Absent, |(_, etag)| {
                PutCondition::Matches(etag)
            }),
        }))
    }

    /// Replaces `previous`. Returns `None` if another commit came first.
    pub async fn commit_manifest(
        self,
        previous: &ResolvedManifest,
        manifest: ShardManifest,
    ) -> Result<Option<ResolvedManifest>> {
        // Garbage collection deletes the deltas below the floor, and segments by their sequence.
        assert!(manifest.floor >= previous.manifest.floor);
        assert!(manifest.sequence > previous.manifest.sequence);
        Ok(
            match self
                .storage
                .put_if(
                    &self.manifest_url(),
                    manifest.encode(),
                    previous.condition.clone(),
                )
                .await?
            {
                PutOutcome::Written(etag) => Some(ResolvedManifest {
                    manifest,
                    condition: PutCondition::Matches(etag),
                }),
                PutOutcome::Conflict => None,
            },
        )
    }

    /// Returns the lowest floor among the shards that this one splits into at `shard_bits`, or 0 if
    /// one has no manifest of its own.
    pub async fn read_lowest_floor(self, shard_bits: u8) -> Result<Version> {
        let shards: Vec<_> = Shard::list_all(shard_bits)
            .filter(|shard| Shard::from_hash(shard.index, self.shard.bits) == self.shard)
            .collect();
        let manifests: Vec<_> = stream::iter(shards)
            .map(|shard| Self { shard, ..self }.read_own_manifest())
            .buffer_unordered(READ_CONCURRENCY)
            .try_collect()
            .await?;
        Ok(manifests
            .into_iter()
            .map(|resolved| Some(resolved?.manifest.floor))
            .min()
            .flatten()
            .unwrap_or(0))
    }
}

/// Returns the shards that `shard` was split from, nearest first.
pub(crate) fn list_ancestors(shard: Shard) -> Vec<Shard> {
    successors(shard.parent(), |shard| shard.parent()).collect()
}

pub(crate) fn get_file_name(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |(_, name)| name)
}

/// Returns the `sequence` of a name from `generate_segment_name`.
pub(crate) fn parse_segment_sequence(url: &str) -> Option<u64> {
    get_file_name(url).split_once('-')?.0.parse().ok()
}

/// Returns the gaps of all shards whose manifests are intact.
pub async fn read_gaps(
    storage: &Storage,
    paths: &GenerationPaths,
    shard_bits: u8,
) -> Result<Vec<Gap>, VersionError> {
    let read_shard_gaps = |shard| async move {
        let manifest =
            read_intact_object::<ShardManifest>(storage, &paths.shard_manifest_url(shard)).await?;
        Ok(manifest.unwrap_or_default().gaps)
    };
    let reads = stream::iter(Shard::list_all(shard_bits)).map(read_shard_gaps);
    reads.buffered(READ_CONCURRENCY).try_concat().await
}

/// Returns the version up to which every shard of `state` has merged its deltas, or 0.
pub(crate) async fn read_merged_version(
    storage: &Storage,
    state: &VersionState,
) -> Result<Version> {
    let root = ShardStore {
        storage,
        paths: &state.paths,
        shard: Shard { bits: 0, index: 0 },
    };
    root.read_lowest_floor(state.manifest.shard_bits).await
}
