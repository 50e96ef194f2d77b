//! Divides a range that spans several row groups, by walking their page headers.

use arrow::array::RecordBatch;
use bytes::Bytes;
use lakeseek_types::{ByteRange, Location, RowSet, SmallRowGroup};

use super::{RowDecoder, RowFilter, RowPart};
use crate::error::{Result, ensure_valid};
use crate::leaf_pages::LeafPages;

/// A [`RowPart`] of one row group.
struct OwnedPart<'a> {
    decoder: &'a RowDecoder,
    location: Location,
    rows: RowSet,
    buffers: Vec<Bytes>,
}

impl RowPart<'_> {
    #[inline]
    pub(super) fn has_several_row_groups(&self) -> bool {
        matches!(self.location, Location::RowGroup(group) if group.list_row_groups().is_some())
    }
}

impl RowDecoder {
    /// Like [`Self::decode_parts`], if a part has several row groups.
    pub(super) fn decode_shared_ranges(
        &self,
        parts: &[RowPart],
        filter: Option<RowFilter>,
    ) -> Result<RecordBatch> {
        let mut owned_parts = Vec::with_capacity(2 * parts.len());
        for part in parts {
            split_part(part, &mut owned_parts)?;
        }
        let parts = owned_parts.iter().map(|part| RowPart {
            decoder: part.decoder,
            location: &part.location,
            rows: &part.rows,
            buffers: &part.buffers,
        });
        self.decode_parts(&Vec::from_iter(parts), filter)
    }
}

fn split_part<'a>(part: &RowPart<'a>, output: &mut Vec<OwnedPart<'a>>) -> Result<()> {
    let mut add_part = |location, rows, buffers| {
        output.push(OwnedPart {
            decoder: part.decoder,
            location,
            rows,
            buffers,
        });
    };
    let (Location::RowGroup(shared), true) = (part.location, part.has_several_row_groups()) else {
        add_part(
            part.location.clone(),
            part.rows.clone(),
            part.buffers.into(),
        );
        return Ok(());
    };
    let (leaf_count, mut buffers) = (part.decoder.file_schema.leaves.len(), part.buffers.to_vec());
    let (mut first_row, mut offset) = (shared.first_row, shared.range.offset);
    let mut remaining_rows = part.rows.clone();
    for row_count in shared.list_row_groups().into_iter().flatten() {
        let mut group = SmallRowGroup {
            first_row,
            row_count,
            ..SmallRowGroup::default()
        };
        first_row = first_row.saturating_add(row_count);
        let is_last = !part.location.contains_row(first_row);
        // A decoder without columns has no buffer.
        let mut group_buffers = Vec::with_capacity(1);
        for bytes in &mut buffers {
            let length = match is_last {
                true => bytes.len(),
                false => LeafPages::measure_row_group(&group, leaf_count, bytes)?,
            };
            // The caller has verified the checksum of the whole range.
            group.range = ByteRange {
                offset,
                length: length as u32,
                checksum: 0,
            };
            offset = group.range.end();
            group_buffers.push(bytes.split_to(length));
        }
        let rows = remaining_rows.difference(&(first_row..u64::MAX).into());
        remaining_rows = remaining_rows.difference(&rows);
        add_part(Location::RowGroup(group), rows, group_buffers);
    }
    ensure_valid!(
        remaining_rows.is_empty(),
        "rows {remaining_rows:?} are outside the row groups of their range"
    );
    Ok(())
}
