//! Shard manifests: `shards/SHARD/manifest` lists the merged segments `shards/SHARD/SEQUENCE-*.seg`.

use std::collections::{BTreeSet, HashMap};
use std::iter::successors;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::{
    Gap, GenerationPaths, ShardManifest, StoredFormat, VersionError, VersionState,
    read_intact_object,
};
use lakeseek_storage::{ObjectInfo, PutCondition, PutOutcome, Storage};
use lakeseek_types::{Shard, Version};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::error::{Result, retry_corrupt_read};

const READ_CONCURRENCY: usize = 32;
/// So few shards read their ancestors' manifests faster than a listing shows which exist.
const MAX_UNLISTED_ANCESTOR_COUNT: usize = 5;
const LISTING_LIFETIME: Duration = Duration::from_secs(5);

/// The shard counts of which a generation has objects. One listing saves each shard without a
/// manifest a read for each of its ancestors.
#[derive(Default)]
pub(crate) struct StoredShardCounts(Mutex<Option<CountListing>>);

struct CountListing {
    paths: GenerationPaths,
    listed_at: Instant,
    /// `None` if the listing has failed.
    counts: Option<BTreeSet<u32>>,
}

impl StoredShardCounts {
    async fn list_counts(&self, store: ShardStore<'_>) -> Option<BTreeSet<u32>> {
        let mut listing = self.0.lock().await;
        listing
            .take_if(|it| it.paths != *store.paths || it.listed_at.elapsed() >= LISTING_LIFETIME);
        if listing.is_none() {
            let names = store
                .storage
                .list_subdirectories(&store.paths.shards_url())
                .await;
            let parse_count = |name: &String| GenerationPaths::parse_shard_count(name);
            *listing = Some(CountListing {
                paths: store.paths.clone(),
                listed_at: Instant::now(),
                counts: names
                    .ok()
                    .map(|names| names.iter().filter_map(parse_count).collect()),
            });
        }
        listing.as_ref()?.counts.clone()
    }
}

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
        match self.read_own_manifest().await? {
            Some(resolved) => Ok(resolved),
            None => self.inherit_manifest(list_ancestors(self.shard)).await,
        }
    }

    /// Like [`Self::resolve_manifest`], but can miss an ancestor's very first manifest. Its deltas may
    /// then be missing, so the result is no evidence of damage.
    pub async fn poll_manifest(
        self,
        stored_counts: &StoredShardCounts,
    ) -> Result<ResolvedManifest> {
        if let Some(resolved) = self.read_own_manifest().await? {
            return Ok(resolved);
        }
        let mut ancestors = list_ancestors(self.shard);
        if ancestors.len() > MAX_UNLISTED_ANCESTOR_COUNT
            && let Some(counts) = stored_counts.list_counts(self).await
        {
            ancestors.retain(|shard| counts.contains(&(1 << shard.bits)));
        }
        self.inherit_manifest(ancestors).await
    }

    async fn inherit_manifest(self, ancestors: Vec<Shard>) -> Result<ResolvedManifest> {
        let mut manifest = ShardManifest::default();
        for shard in ancestors {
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

/// The floors that one garbage collector has read, so that it reads only manifests that changed.
#[derive(Default)]
pub(crate) struct ShardFloors {
    /// By the manifest's URL and its tag in a listing.
    floors: HashMap<(String, String), Version>,
}

impl ShardFloors {
    /// Returns the version up to which every shard of `state` has merged its deltas, or 0. `objects`
    /// is a listing that includes the shards. It records the floors, and reuses those of `previous`.
    pub async fn read_merged_version(
        &mut self,
        previous: &Self,
        storage: &Storage,
        state: &VersionState,
        objects: &[ObjectInfo],
    ) -> Result<Version> {
        let read_floor = |shard| async move {
            let store = ShardStore {
                storage,
                paths: &state.paths,
                shard,
            };
            let url = store.manifest_url();
            let Ok(index) = objects.binary_search_by(|object| object.url.cmp(&url)) else {
                return Ok((None, 0));
            };
            let key = objects[index].etag.clone().map(|etag| (url, etag));
            let floor = match key.as_ref().and_then(|key| previous.floors.get(key)) {
                Some(floor) => Some(*floor),
                None => store.read_own_manifest().await?.map(|it| it.manifest.floor),
            };
            Result::<_>::Ok((key.filter(|_| floor.is_some()), floor.unwrap_or(0)))
        };
        let reads = stream::iter(Shard::list_all(state.manifest.shard_bits)).map(read_floor);
        let floors: Vec<_> = reads
            .buffer_unordered(READ_CONCURRENCY)
            .try_collect()
            .await?;
        let merged_version = floors.iter().map(|(_, floor)| *floor).min();
        self.floors.extend(
            floors
                .into_iter()
                .filter_map(|(key, floor)| Some((key?, floor))),
        );
        Ok(merged_version.unwrap_or(0))
    }
}
