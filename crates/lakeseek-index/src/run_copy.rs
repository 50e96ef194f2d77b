//! Copies runs to another file that has the same row groups, without decoding each range.

use lakeseek_types::{Entry, FileId, Key};

use crate::error::Result;
use crate::key_records::KeyRecords;
use crate::position::compute_position;
use crate::run::Run;
use crate::segment::Segment;

/// A run as a segment stores it.
pub struct StoredRun {
    run: Run,
    /// Where `run.payload` has the checksums of the ranges.
    checksum_offset: usize,
}

impl StoredRun {
    /// Returns the entry of each range.
    pub fn list_entries(&self) -> Result<Vec<Entry>> {
        let decoded = self.run.decode()?;
        let entries = decoded.ranges.iter().map(|it| decoded.build_entry(it));
        Ok(entries.collect())
    }

    /// Returns the same run in the file `file_id`, with the next of `checksums` for each range.
    pub(crate) fn copy_to_file(
        &self,
        file_id: FileId,
        checksums: &mut impl Iterator<Item = u32>,
    ) -> Run {
        let mut payload = self.run.payload.to_vec();
        let (targets, _) = payload[self.checksum_offset..].as_chunks_mut();
        for (target, checksum) in targets[..self.run.range_count].iter_mut().zip(checksums) {
            *target = checksum.to_le_bytes();
        }
        Run {
            file_id,
            rows: self.run.rows.clone(),
            payload: payload.into(),
            ..self.run
        }
    }
}

impl Segment {
    /// Returns the runs of `key`, whether live or not.
    pub fn list_runs(&self, key: &Key) -> Result<Vec<StoredRun>> {
        let mut records = KeyRecords::default();
        if let Some(body) = self.find_key(key.as_bytes(), compute_position(key.as_bytes()))? {
            records.read_body(&body, 0)?;
        }
        let locate_checksums = |(_, run): (usize, Run)| {
            let checksum_offset = run.decode()?.checksum_offset;
            Ok(StoredRun {
                run,
                checksum_offset,
            })
        };
        records.runs.into_iter().map(locate_checksums).collect()
    }
}
