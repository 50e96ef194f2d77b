//! The URLs of an index's objects.
//!
//! ```text
//! indexes/NAME/head
//! indexes/NAME/ledger                                       names the ledger of the table
//! indexes/NAME/{served,watermark,removed/*,served-files/*}  what a ledger is converted from
//! indexes/NAME/positions/*                                  copies of position deletes
//! indexes/NAME/source                                       the accepted addresses of the table
//! indexes/NAME/unconfigured                                 written when no node had the index
//! indexes/NAME/INCARNATION/build                            an unpublished generation
//! indexes/NAME/INCARNATION/versions/VERSION                 version manifests
//! indexes/NAME/INCARNATION/GENERATION/checkpoints/VERSION.* live file ids and file tracker state
//! indexes/NAME/INCARNATION/GENERATION/deltas/[a-p/]VERSION-* delta segments
//! indexes/NAME/INCARNATION/GENERATION/shards/...            shard manifests and merged segments
//! indexes/NAME/INCARNATION/GENERATION/build                 an unpublished large commit
//! indexes/NAME/INCARNATION/GENERATION/damaged               a request to rebuild
//! indexes/NAME/INCARNATION/GENERATION/compared              files that release 0.3 has compared
//! ```

use lakeseek_index::SegmentInfo;
use lakeseek_storage::{ReadPurpose, ReadUsage, join_url};
use lakeseek_types::{FileId, Shard, Version};
use serde::{Deserialize, Serialize};

/// A segment up to this size is read whole, with one GET for all of a node's shards.
pub const SMALL_SEGMENT_BYTES: u64 = 1 << 20;
/// The first segment format that release 0.3.2 does not read.
const FIRST_SPREAD_FORMAT: u32 = 4;

/// Returns the parent of every index's directory.
pub fn build_indexes_url(index_store: &str) -> String {
    join_url(index_store, "indexes")
}

/// Returns the read counters of the index that stores `url`, which is below one of its incarnations.
pub fn find_read_usage(url: &str, purpose: ReadPurpose) -> ReadUsage {
    ReadUsage::new(find_index_name(url).unwrap_or_default(), purpose)
}

/// Returns whether nodes own `path`, which is relative to [`build_indexes_url`].
pub fn is_index_object(path: &str) -> bool {
    match Vec::from_iter(path.splitn(3, '/'))[..] {
        [
            _,
            "head" | "ledger" | "served" | "source" | "unconfigured" | "watermark",
        ] => true,
        [_, "positions", name] => is_incarnation(name),
        [_, "served-files", _] => true,
        [_, "removed", name] => name
            .split_once('-')
            .is_some_and(|(_, suffix)| is_incarnation(suffix)),
        [_, incarnation, _] => is_incarnation(incarnation),
        _ => false,
    }
}

fn is_incarnation(text: &str) -> bool {
    text.len() == 16 && u64::from_str_radix(text, 16).is_ok()
}

fn find_index_name(url: &str) -> Option<&str> {
    let segments = Vec::from_iter(url.split('/'));
    segments.windows(3).find_map(|window| match *window {
        ["indexes", name, incarnation] if is_incarnation(incarnation) => Some(name),
        _ => None,
    })
}

/// The objects of one incarnation of an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexPaths {
    index_url: String,
    incarnation: u64,
}

/// The role of an object below an index's URL, as far as garbage collection is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    OtherIncarnation,
    Manifest {
        version: Version,
    },
    /// A delta or checkpoint, written for `version`.
    Versioned {
        generation: Version,
        version: Version,
    },
    /// The stored state of an unpublished generation or commit. Its plan has key bounds.
    Build,
    /// An object of one of `shard_count` shards.
    Shard {
        generation: Version,
        shard_count: u32,
    },
    PageDirectories {
        generation: Version,
        file_id: FileId,
    },
    /// Any other object of a generation.
    Unversioned {
        generation: Version,
    },
}

impl IndexPaths {
    pub fn new(index_store_url: &str, index_name: &str, incarnation: u64) -> Self {
        Self {
            index_url: join_url(&build_indexes_url(index_store_url), index_name),
            incarnation,
        }
    }

    /// The parent of `head` and of every incarnation.
    pub fn index_url(&self) -> &str {
        &self.index_url
    }

    pub fn ledger_link_url(&self) -> String {
        format!("{}/ledger", self.index_url)
    }

    /// Where releases up to 0.3.2 kept the hashes of removed files.
    pub fn removed_paths_url(&self) -> String {
        format!("{}/removed", self.index_url)
    }

    /// Where releases up to 0.3.2 kept an inherited or restored file tracker.
    pub fn served_files_url(&self) -> String {
        format!("{}/served-files", self.index_url)
    }

    /// Where releases up to 0.3.2 kept the last served snapshots.
    pub fn served_records_url(&self) -> String {
        format!("{}/served", self.index_url)
    }

    pub fn source_url(&self) -> String {
        format!("{}/source", self.index_url)
    }

    /// Where release 0.1.0 kept its only served record.
    pub fn watermark_url(&self) -> String {
        format!("{}/watermark", self.index_url)
    }

    pub fn manifest_url(&self, version: Version) -> String {
        self.object_url(format_args!("versions/{version}"))
    }

    pub fn build_url(&self) -> String {
        self.object_url("build")
    }

    pub fn generation(&self, generation: Version) -> GenerationPaths {
        GenerationPaths {
            url: self.object_url(generation),
        }
    }

    /// Returns `None` for an object that is never collected, such as `head`.
    pub fn classify_url(&self, url: &str) -> Option<ObjectKind> {
        let mut parts = url
            .strip_prefix(&self.index_url)?
            .strip_prefix('/')?
            .split('/');
        let incarnation =
            u64::from_str_radix(parts.next().filter(|part| part.len() == 16)?, 16).ok()?;
        if incarnation != self.incarnation {
            return Some(ObjectKind::OtherIncarnation);
        }
        Some(match (parts.next()?, parts.next().unwrap_or_default()) {
            ("build", "") | (_, "build") => ObjectKind::Build,
            ("versions", version) => ObjectKind::Manifest {
                version: version.parse().ok()?,
            },
            (generation, "deltas" | "checkpoints") => ObjectKind::Versioned {
                generation: generation.parse().ok()?,
                version: parts.next_back()?.split(['-', '.']).next()?.parse().ok()?,
            },
            (generation, "shards") => ObjectKind::Shard {
                generation: generation.parse().ok()?,
                shard_count: GenerationPaths::parse_shard_count(parts.next()?)?,
            },
            (generation, "directories") => ObjectKind::PageDirectories {
                generation: generation.parse().ok()?,
                file_id: parts.next()?.parse().ok()?,
            },
            (_, "") => return None,
            (generation, _) => ObjectKind::Unversioned {
                generation: generation.parse().ok()?,
            },
        })
    }

    fn object_url(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{:016x}/{name}", self.index_url, self.incarnation)
    }
}

/// The objects of one generation: one build of one index definition on one table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GenerationPaths {
    url: String,
}

impl GenerationPaths {
    /// Returns the paths of a copy of `generation` below `directory_url`.
    pub fn from_directory(directory_url: &str, generation: Version) -> Self {
        Self {
            url: format!("{directory_url}/{generation}"),
        }
    }

    /// Differs between any two generations, also of different indexes or incarnations.
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn find_index_name(&self) -> Option<&str> {
        find_index_name(&self.url)
    }

    /// Compares incarnation and generation, because nodes may spell the index store differently.
    pub fn is_same_generation(&self, other: &Self) -> bool {
        self.url
            .rsplit('/')
            .take(2)
            .eq(other.url.rsplit('/').take(2))
    }

    /// Resolves a name that is relative to the generation, such as `SegmentRef::name`.
    pub fn object_url(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    pub fn deltas_url(&self) -> String {
        self.object_url("deltas")
    }

    /// Returns a name that no other attempt at the same work uses.
    pub fn generate_delta_name(version: Version) -> String {
        format!(
            "deltas/{version}-{:016x}.seg",
            lakeseek_runtime::random::<u64>()
        )
    }

    /// Like [`Self::generate_delta_name`], for a finished segment. Each node reads a large one in
    /// several ranges, all at the same moment, so those are spread over 16 prefixes of the store.
    pub fn generate_spread_delta_name(version: Version, info: &SegmentInfo) -> String {
        let name = Self::generate_delta_name(version);
        // Release 0.3.2 collects no subdirectory, and has left once segments have this format.
        if info.size_bytes <= SMALL_SEGMENT_BYTES || info.format_version < FIRST_SPREAD_FORMAT {
            return name;
        }
        let letter = char::from(lakeseek_runtime::random_range(b'a'..b'q'));
        name.replacen('/', &format!("/{letter}/"), 1)
    }

    pub fn shards_url(&self) -> String {
        self.object_url("shards")
    }

    /// The parent of a shard's objects, relative to the generation.
    pub fn build_shard_directory_name(shard: Shard) -> String {
        format!("shards/{shard}")
    }

    /// Returns the shard count in the name of a subdirectory of [`Self::shards_url`].
    pub fn parse_shard_count(directory_name: &str) -> Option<u32> {
        directory_name.rsplit('-').next()?.parse().ok()
    }

    pub fn shard_directory_url(&self, shard: Shard) -> String {
        self.object_url(&Self::build_shard_directory_name(shard))
    }

    pub fn shard_manifest_url(&self, shard: Shard) -> String {
        format!("{}/manifest", self.shard_directory_url(shard))
    }

    /// Returns a unique name for a segment that only the manifest with `sequence` may introduce.
    pub fn generate_segment_name(shard: Shard, sequence: u64) -> String {
        let directory = Self::build_shard_directory_name(shard);
        let suffix = lakeseek_runtime::random::<u64>();
        format!("{directory}/{sequence}-{suffix:016x}.seg")
    }

    pub fn page_directories_url(&self, file_id: FileId) -> String {
        self.object_url(&format!("directories/{file_id}"))
    }

    pub fn compared_files_url(&self) -> String {
        self.object_url("compared")
    }

    pub fn audit_progress_url(&self) -> String {
        self.object_url("audit")
    }

    pub fn live_files_url(&self, version: Version) -> String {
        self.object_url(&format!("checkpoints/{version}.live"))
    }

    pub fn tracker_checkpoint_url(&self, version: Version) -> String {
        self.object_url(&format!("checkpoints/{version}.tracker"))
    }

    pub fn tracker_change_url(&self, version: Version) -> String {
        self.object_url(&format!("checkpoints/{version}.change"))
    }

    pub fn step_output_url(&self, version: Version) -> String {
        self.object_url(&format!("checkpoints/{version}.step"))
    }

    pub fn build_url(&self) -> String {
        self.object_url("build")
    }

    pub fn damage_report_url(&self) -> String {
        self.object_url("damaged")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_name_precedes_the_incarnation() {
        for name in ["history", "indexes"] {
            let url = IndexPaths::new("s3://indexes/a", name, 0xff).build_url();
            assert_eq!(find_index_name(&url), Some(name));
        }
    }

    #[test]
    fn only_large_deltas_of_the_new_format_are_spread() {
        let paths = IndexPaths::new("s3://bucket", "history", 1);
        for (size_bytes, format_version, depth) in [(2 << 20, 4, 2), (2 << 20, 3, 1), (9, 4, 1)] {
            let info = SegmentInfo {
                size_bytes,
                format_version,
                ..SegmentInfo::default()
            };
            let name = GenerationPaths::generate_spread_delta_name(9, &info);
            assert_eq!(name.matches('/').count(), depth, "{name}");
            let expected = ObjectKind::Versioned {
                generation: 7,
                version: 9,
            };
            assert_eq!(
                paths.classify_url(&paths.generation(7).object_url(&name)),
                Some(expected)
            );
        }
    }

    #[test]
    fn urls_are_classified_by_their_role() {
        let paths = IndexPaths::new("s3://bucket/prod/", "history", 0xab);
        let generation = paths.generation(7);
        let versioned = Some(ObjectKind::Versioned {
            generation: 7,
            version: 9,
        });
        let cases = [
            (
                paths.manifest_url(9),
                Some(ObjectKind::Manifest { version: 9 }),
            ),
            (
                generation.object_url(&GenerationPaths::generate_delta_name(9)),
                versioned,
            ),
            (generation.tracker_change_url(9), versioned),
            (
                generation.object_url("shards/0-of-4/manifest"),
                Some(ObjectKind::Shard {
                    generation: 7,
                    shard_count: 4,
                }),
            ),
            (
                generation.damage_report_url(),
                Some(ObjectKind::Unversioned { generation: 7 }),
            ),
            (
                IndexPaths::new("s3://bucket/prod", "history", 1).build_url(),
                Some(ObjectKind::OtherIncarnation),
            ),
            (
                IndexPaths::new("s3://bucket/prod", "history2", 1).build_url(),
                None,
            ),
            (paths.build_url(), Some(ObjectKind::Build)),
            (generation.build_url(), Some(ObjectKind::Build)),
            (format!("{}/head", paths.index_url()), None),
        ];
        for (url, expected) in cases {
            assert_eq!(paths.classify_url(&url), expected, "{url}");
        }
    }
}
