//! Random access to the bytes of a segment.

use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;

use crate::error::{IndexError, Result, ensure_valid};

/// The bytes of one segment. The reader verifies everything that a source returns.
pub trait SegmentSource: Send + Sync {
    /// Returns the bytes of `range`, which lies within the segment's size.
    fn read_range(&self, range: Range<u64>) -> Result<Bytes>;
}

impl SegmentSource for Bytes {
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        ensure_valid(range.end <= self.len() as u64, "truncated object")?;
        Ok(self.slice(range.start as usize..range.end as usize))
    }
}

impl SegmentSource for File {
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        match self.read_exact_at(&mut buffer, range.start) {
            Ok(()) => Ok(buffer.into()),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(IndexError::Corrupt("truncated file"))
            }
            Err(error) => Err(error.into()),
        }
    }
}
