//! Divides a range that spans several row groups, by walking their page headers.

use std::borrow::Cow;

use lakeseek_types::RowSet;

use super::{ParsedRowGroup, RowDecoder, RowPart, Selection};
use crate::error::{Result, ensure_valid};
use crate::format::reader::ByteReader;
use crate::leaf_pages::LeafPages;

impl RowDecoder {
    /// Appends the row groups of `part`, which have `row_counts` and are stored in `bytes`.
    pub(super) fn parse_shared_range<'a>(
        &self,
        part: &RowPart<'a>,
        row_counts: impl Iterator<Item = u64>,
        bytes: &'a [u8],
        groups: &mut Vec<ParsedRowGroup<'a>>,
    ) -> Result<()> {
        let (mut reader, selection) = (ByteReader::new(bytes), Selection::from(part.rows));
        let (mut first_row, mut found_count) = (part.location.first_row(), 0);
        for row_count in row_counts {
            let group_rows = first_row..first_row.saturating_add(row_count);
            let mut rows = RowSet::default();
            (selection.intersect(group_rows.clone())).for_each(|run| rows.push_run(run));
            found_count += rows.row_count() as usize;
            let is_last = found_count == selection.row_count;
            // A row group starts after the last leaf of the previous one.
            let leaf_count = match is_last {
                true => self.leaf_mask.len(),
                false => self.file_schema.leaves.len(),
            };
            let pages = LeafPages::parse_flat(&mut reader, group_rows.clone(), leaf_count)?;
            groups.push(ParsedRowGroup::new(
                part,
                first_row,
                pages,
                Cow::Owned(rows),
            )?);
            if is_last {
                break;
            }
            first_row = group_rows.end;
        }
        ensure_valid!(
            found_count == selection.row_count,
            "rows {:?} are outside the row groups of their range",
            part.rows
        );
        Ok(())
    }
}
