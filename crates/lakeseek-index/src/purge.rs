//! Finds the segments that a purge must rewrite. `journal/design/purge-cost.md` has the alternatives.

use bytes::Bytes;
use lakeseek_types::Shard;

use crate::builder::SegmentBuilder;
use crate::error::Result;
use crate::key_records::KeyRecords;
use crate::merge::{KeyCursor, list_file_ids};
use crate::position::{Position, compute_position_range};
use crate::probe::LiveFileSet;
use crate::segment::Segment;

/// The deletes of all segments of a shard.
pub struct PendingDeletes {
    /// A full merge of any segment with this one applies and drops all deletes of its keys.
    pub segment: Segment,
    keys: Vec<(Position, Bytes)>,
}

impl PendingDeletes {
    pub fn collect(segments: &[Segment], shard: Shard) -> Result<Self> {
        let (mut builder, mut keys) = (SegmentBuilder::default(), Vec::new());
        for segment in segments.iter().filter(|it| it.info().delete_count > 0) {
            let mut cursor = KeyCursor::new(segment.clone(), compute_position_range(shard));
            while let Some(position) = cursor.read_next_key()? {
                let deletes = KeyRecords::read_deletes(cursor.get_body())?;
                if !deletes.is_empty() {
                    let key = Bytes::copy_from_slice(&cursor.get_key());
                    builder.add_deletes(&key, deletes);
                    keys.push((position, key));
                }
            }
        }
        let segment = Segment::from_bytes(builder.finish()?.0)?;
        Ok(Self { segment, keys })
    }

    /// Returns whether `segment` has a record of a key with deletes, or of a file that is not live.
    /// An engine may have erased rows by rewriting that file.
    pub fn needs_purge(&self, segment: &Segment, live_files: &dyn LiveFileSet) -> Result<bool> {
        for (position, key) in &self.keys {
            if segment.find_key(key, *position)?.is_some() {
                return Ok(true);
            }
        }
        let file_ids = list_file_ids(segment)?;
        Ok(file_ids.iter().any(|file_id| !live_files.contains(file_id)))
    }
}
