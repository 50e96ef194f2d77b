//! Maps the offsets of a file to the fragments that compute them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;

use super::block::Block;
use super::footer::{MAGIC, encode_envelope};
use super::fragment::{Fragment, Patch};
use crate::model::Partitioning;

/// One copy of `block` for each of `cohorts`, which are relative to the file's first cohort.
#[derive(Clone, Debug)]
pub struct BlockRun {
    pub block: Arc<Block>,
    pub cohorts: Range<u32>,
}

#[derive(Debug)]
enum Section {
    Constant(Fragment),
    Data(BlockRun),
    /// The footer entries of the run whose data starts at `data_start`.
    Footer {
        run: BlockRun,
        data_start: u64,
    },
}

impl Section {
    fn count_bytes(&self) -> u64 {
        (match self {
            Self::Constant(fragment) => fragment.bytes.len(),
            Self::Data(run) => run.cohorts.len() * run.block.data.bytes.len(),
            Self::Footer { run, .. } => run.cohorts.len() * run.block.footer.bytes.len(),
        }) as u64
    }
}

#[derive(Debug, Default)]
pub struct Layout {
    /// With their file offsets.
    sections: Vec<(u64, Section)>,
    pub size: u64,
    /// The offset at which the data ends and the footer starts.
    pub footer_start: u64,
}

impl Layout {
    pub(super) fn new(runs: &[BlockRun], partitioning: Partitioning) -> Result<Self> {
        let mut layout = Self::default();
        layout.push_section(Section::Constant(MAGIC.to_vec().into()));
        let mut footers = Vec::new();
        for run in runs {
            footers.push(Section::Footer {
                run: run.clone(),
                data_start: layout.size,
            });
            layout.push_section(Section::Data(run.clone()));
        }
        layout.footer_start = layout.size;
        let sum_blocks = |count: fn(&Block) -> u64| {
            runs.iter()
                .map(|run| run.cohorts.len() as u64 * count(&run.block))
                .sum()
        };
        let (head, tail) = encode_envelope(
            partitioning,
            sum_blocks(|block| block.row_count),
            sum_blocks(|block| block.row_groups.len() as u64),
            footers.iter().map(Section::count_bytes).sum(),
        )?;
        layout.push_section(Section::Constant(head.into()));
        footers
            .into_iter()
            .for_each(|section| layout.push_section(section));
        layout.push_section(Section::Constant(tail.into()));
        Ok(layout)
    }

    fn push_section(&mut self, section: Section) {
        let start = self.size;
        self.size += section.count_bytes();
        self.sections.push((start, section));
    }

    /// `get_listener_id` takes a cohort, relative to the file's first one, and a slot.
    pub fn read_bytes(
        &self,
        mut offset: u64,
        mut output: &mut [u8],
        get_listener_id: impl Fn(u32, usize) -> i64,
    ) {
        while !output.is_empty() {
            let part = self.find_part(offset, output.len());
            let target = (output.split_off_mut(..part.range.len())).expect("`part` fits `output`");
            part.fragment
                .read_bytes(part.range.start, target, part.block_start, |slot| {
                    get_listener_id(part.cohort, slot)
                });
            offset += target.len() as u64;
        }
    }

    /// Returns the byte range of each row group.
    pub fn list_row_groups(&self) -> Vec<Range<u64>> {
        let mut ranges = Vec::new();
        for (section_start, section) in &self.sections {
            let Section::Data(BlockRun { block, cohorts }) = section else {
                continue;
            };
            for copy_index in 0..cohorts.len() {
                let start = section_start + (copy_index * block.data.bytes.len()) as u64;
                ranges.extend((block.row_groups.iter()).map(|it| start + it.start..start + it.end));
            }
        }
        ranges
    }

    /// Passes `visit` each patch that overlaps `range`, after its file offset and its cohort.
    pub fn visit_patches(&self, mut range: Range<u64>, mut visit: impl FnMut(u64, u32, Patch)) {
        while !range.is_empty() {
            let part = self.find_part(range.start, (range.end - range.start) as usize);
            let fragment_start = range.start - part.range.start as u64;
            for (offset, patch) in part.fragment.iter_patches(part.range.clone()) {
                visit(fragment_start + offset as u64, part.cohort, patch);
            }
            range.start += part.range.len() as u64;
        }
    }

    /// Returns up to `max_length` bytes of the fragment at `offset`.
    fn find_part(&self, offset: u64, max_length: usize) -> FragmentPart<'_> {
        let index = self.sections.partition_point(|(start, _)| *start <= offset) - 1;
        let (section_start, section) = &self.sections[index];
        let (run, fragment, data_start) = match section {
            Section::Constant(fragment) => (None, fragment, section_start),
            Section::Data(run) => (Some(run), &run.block.data, section_start),
            Section::Footer { run, data_start } => (Some(run), &run.block.footer, data_start),
        };
        let section_offset = (offset - section_start) as usize;
        let copy_index = section_offset / fragment.bytes.len();
        let start = section_offset % fragment.bytes.len();
        let block_bytes = run.map_or(0, |run| run.block.data.bytes.len());
        FragmentPart {
            fragment,
            range: start..fragment.bytes.len().min(start + max_length),
            block_start: data_start + (copy_index * block_bytes) as u64,
            cohort: run.map_or(0, |run| run.cohorts.start) + copy_index as u32,
        }
    }
}

/// Consecutive bytes of one copy of `fragment`.
struct FragmentPart<'a> {
    fragment: &'a Fragment,
    range: Range<usize>,
    /// The file offset of the data of the copy's block.
    block_start: u64,
    cohort: u32,
}
