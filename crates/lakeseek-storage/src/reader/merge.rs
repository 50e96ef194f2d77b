//! Merges nearby ranges of a file into one read.

use std::ops::Range;
use std::sync::Arc;

use lakeseek_types::ByteRange;
use smallvec::{SmallVec, smallvec};

use super::ReadRequest;

/// Transferring a gap of this size costs about the CPU time of one more request, and no fee.
const MAX_GAP_BYTES: u64 = 64 << 10;
/// One connection transfers this in about 10 ms. Longer spans are faster as parallel reads.
const MAX_MERGED_BYTES: u64 = 1 << 20;

/// A contiguous span of a file, with the checksummed ranges in it.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct MergedRead {
    pub url: Arc<str>,
    pub span: Range<u64>,
    ranges: SmallVec<[ByteRange; 2]>,
}

impl MergedRead {
    pub fn length(&self) -> u64 {
        self.span.end - self.span.start
    }

    /// Returns whether `bytes` has the span's length, and every range has its checksum.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.length()
            && self
                .ranges
                .iter()
                .all(|range| range.matches(&bytes[self.locate_range(range)]))
    }

    fn locate_range(&self, range: &ByteRange) -> Range<usize> {
        (range.offset - self.span.start) as usize..(range.end() - self.span.start) as usize
    }

    fn can_include(&self, ReadRequest { url, range }: &ReadRequest) -> bool {
        self.url == *url
            && range.offset.saturating_sub(self.span.end) <= MAX_GAP_BYTES
            && range.end() - self.span.start <= MAX_MERGED_BYTES.max(self.length())
    }
}

/// Where a request's bytes are among the merged reads.
#[derive(Clone, Debug, Default)]
pub(super) struct ReadSlice {
    pub read_index: usize,
    pub range: Range<usize>,
}

/// Returns the reads that cover `requests`, and one slice per request, in order.
pub(super) fn merge_requests(requests: &[ReadRequest]) -> (Vec<MergedRead>, Vec<ReadSlice>) {
    let mut order: SmallVec<[usize; 16]> = (0..requests.len()).collect();
    order.sort_unstable_by_key(|index| (&requests[*index].url, requests[*index].range.offset));
    let mut reads: Vec<MergedRead> = Vec::with_capacity(requests.len());
    let mut slices = vec![ReadSlice::default(); requests.len()];
    for index in order {
        let request @ ReadRequest { url, range } = &requests[index];
        match reads.last_mut() {
            Some(read) if read.can_include(request) => {
                read.span.end = read.span.end.max(range.end());
                read.ranges.push(*range);
            }
            _ => reads.push(MergedRead {
                url: url.clone(),
                span: range.offset..range.end(),
                ranges: smallvec![*range],
            }),
        }
        let read_index = reads.len() - 1;
        slices[index] = ReadSlice {
            read_index,
            range: reads[read_index].locate_range(range),
        };
    }
    (reads, slices)
}

/// Returns the length of each read that a lookup of `ranges` in one file issues.
pub fn list_merged_lengths(ranges: impl Iterator<Item = ByteRange>) -> Vec<u64> {
    let url = Arc::<str>::default();
    let requests: Vec<_> = ranges
        .map(|range| ReadRequest {
            url: url.clone(),
            range,
        })
        .collect();
    merge_requests(&requests)
        .0
        .iter()
        .map(MergedRead::length)
        .collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn build_request((url, offset, length): (&str, u64, u32)) -> ReadRequest {
        ReadRequest {
            url: url.into(),
            range: ByteRange {
                offset,
                length,
                checksum: 0,
            },
        }
    }

    #[test]
    fn merges_only_near_ranges_of_one_file() {
        let requests = [
            ("a", 900, 100),
            ("b", 0, 10),
            ("a", 0, 10),
            ("a", 100_000, 1),
            ("b", 10, 1 << 20),
        ];
        let (reads, _) = merge_requests(&requests.map(build_request));
        let spans: Vec<_> = reads.into_iter().map(|read| read.span).collect();
        assert_eq!(
            spans,
            [0..1000, 100_000..100_001, 0..10, 10..10 + (1 << 20)]
        );
    }

    proptest! {
        #[test]
        fn every_slice_is_its_request(inputs in prop::collection::vec(("[ab]", 0..3_000_000_u64, 0..1_200_000_u32), 0..20)) {
            let requests: Vec<_> = inputs.iter().map(|(url, offset, length)| build_request((url, *offset, *length))).collect();
            let (reads, slices) = merge_requests(&requests);
            for (request, slice) in requests.iter().zip(slices) {
                let read = &reads[slice.read_index];
                prop_assert_eq!(&read.url, &request.url);
                prop_assert_eq!(read.span.start + slice.range.start as u64, request.range.offset);
                prop_assert_eq!(slice.range.len(), request.range.length as usize);
                prop_assert!(slice.range.end as u64 <= read.length());
            }
        }
    }
}
