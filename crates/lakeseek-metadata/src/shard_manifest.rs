//! The shard manifest, which lists the merged segments of one shard.

use lakeseek_index::{ProbeQuery, ProbeTarget, SegmentRef};
use lakeseek_types::{BodyError, Version, decode_named_fields};
use serde::{Deserialize, Serialize};

use crate::manifest::find_segment_violation;
use crate::{Gap, StoredFormat, VersionManifest, VersionNonce, v1};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardManifest {
    /// Increases with every commit.
    pub sequence: u64,
    /// The segments hold every delta up to this version, and answer for no earlier one. It has been
    /// active. 0 before the first commit.
    pub floor: Version,
    #[serde(default)]
    pub floor_nonce: VersionNonce,
    /// Oldest first.
    pub segments: Vec<SegmentRef>,
    /// This many leading segments are the *parts* of the oldest one, and share no key position.
    #[serde(default)]
    pub part_count: usize,
    pub committed_at_unix_ms: i64,
    /// The floor of the last purge.
    pub purged_version: Version,
    pub purged_at_unix_ms: i64,
    /// How many of `IndexDefinition::list_retired_columns` have no value left in the shard.
    #[serde(default)]
    pub cleared_column_count: usize,
    /// Identifies the columns and covering rows that the last merge of all segments kept.
    #[serde(default)]
    pub kept_values_hash: Option<u64>,
    #[serde(default)]
    pub gaps: Vec<Gap>,
}

impl ShardManifest {
    /// Returns how many segments a probe never touches, because it needs one part at most.
    pub fn count_extra_parts(&self) -> usize {
        self.part_count.saturating_sub(1)
    }

    /// Returns whether the shard lacks records that `query` needs at `version`.
    pub fn has_open_gap(&self, version: &VersionManifest, query: ProbeQuery) -> bool {
        self.gaps.iter().any(|gap| {
            let is_affected = match query.target {
                ProbeTarget::Values => true,
                // A shared directory is one record, and its caller notices if that is missing.
                ProbeTarget::Directory => false,
                ProbeTarget::Entries | ProbeTarget::Page(_) | ProbeTarget::Rows(_) => {
                    !gap.has_entries
                }
            };
            is_affected
                && gap.contains_key(version.definition.key, query.key)
                && !version.reindexing.has_closed_gap(gap)
        })
    }
}

impl StoredFormat for ShardManifest {
    const MAGIC: [u8; 4] = *b"LSSM";
    const FORMAT_VERSION: u8 = 3;

    /// A reader of version 2 would ignore the gaps, and answer without their rows.
    fn choose_format_version(&self) -> u8 {
        2 + u8::from(!self.gaps.is_empty())
    }

    fn upgrade_body(version: u8, body: &[u8]) -> Option<Result<Self, BodyError>> {
        match version {
            2 => Some(decode_named_fields(body)),
            _ => v1::upgrade_body::<v1::ShardManifest, _>(version, body),
        }
    }

    fn find_violation(&self) -> Option<&'static str> {
        (self.purged_version > self.floor)
            .then_some("purged_version exceeds floor")
            .or((self.part_count > self.segments.len()).then_some("part_count exceeds segments"))
            .or_else(|| find_segment_violation(&self.segments))
    }
}
