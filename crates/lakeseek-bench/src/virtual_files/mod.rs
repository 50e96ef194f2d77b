//! Computes the Parquet files of the virtual table for the emulator.
//!
//! The real writer encodes the rows of one cohort as [`block`]s of row groups. A file is a
//! [`layout`] of such blocks, in which each read patches the keys, `ms_played` and the footer's
//! offsets. The path of a [`file`] states its contents, so the emulator holds nothing per file.
//! `journal/design/virtual-table.md` has the alternatives.

mod block;
mod file;
mod footer;
mod fragment;
mod layout;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use lakeseek_emulator::{VirtualObject, VirtualObjectSource};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::model::{SLOT_COUNT, TimeRange, VirtualTable};
use block::Block;
pub use file::{FileShape, VirtualFile};
pub use fragment::Patch;
use layout::BlockRun;
pub use layout::Layout;

/// The live files of a table have at most about ten layouts, which share about six blocks of 4 MB.
const CACHE_CAPACITY: usize = 64;

/// The data files of one virtual table.
#[derive(Debug)]
pub struct VirtualFiles {
    table: Arc<VirtualTable>,
    archive_layouts: Vec<Arc<Layout>>,
    recent_layouts: Cache<FileShape, Arc<Layout>>,
    /// By hours, and by whether the block has the erasable slot.
    recent_blocks: Cache<(Range<u32>, bool), Arc<Block>>,
}

struct OpenFile {
    table: Arc<VirtualTable>,
    layout: Arc<Layout>,
    file: VirtualFile,
}

impl VirtualFiles {
    /// Encodes the archive of one cohort, which stays in memory, on all cores.
    pub fn new(table: VirtualTable) -> Result<Self> {
        let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let build_layout = |blocks: Vec<Arc<Block>>| {
            let runs = blocks.into_iter().map(|block| BlockRun {
                block,
                cohorts: 0..table.cohorts_per_file,
            });
            Layout::new(&Vec::from_iter(runs), table.partitioning).map(Arc::new)
        };
        let parts = encode_archive(&table, thread_count)?.into_iter();
        Ok(Self {
            archive_layouts: parts.map(build_layout).collect::<Result<_>>()?,
            table: Arc::new(table),
            recent_layouts: Cache::new(CACHE_CAPACITY),
            recent_blocks: Cache::new(CACHE_CAPACITY),
        })
    }

    pub fn get_layout(&self, shape: &FileShape) -> Result<Arc<Layout>> {
        let (hours, erased_count) = match shape {
            FileShape::Archive { part } => return Ok(self.archive_layouts[*part].clone()),
            FileShape::Recent {
                hours,
                erased_count,
            } => (hours, *erased_count),
        };
        self.recent_layouts.get_or_insert_with(shape, || {
            let runs = [
                (0..erased_count, false),
                (erased_count..self.table.cohorts_per_bucket, true),
            ];
            let runs = runs
                .into_iter()
                .filter(|(cohorts, _)| !cohorts.is_empty())
                .map(|(cohorts, has_erasable_slot)| {
                    let block = self.get_recent_block(hours, has_erasable_slot)?;
                    Ok(BlockRun { block, cohorts })
                });
            Layout::new(&runs.collect::<Result<Vec<_>>>()?, self.table.partitioning).map(Arc::new)
        })
    }

    fn get_recent_block(&self, hours: &Range<u32>, has_erasable_slot: bool) -> Result<Arc<Block>> {
        let table = &self.table;
        self.recent_blocks
            .get_or_insert_with(&(hours.clone(), has_erasable_slot), || {
                let series = (0..SLOT_COUNT)
                    .filter(|&slot| has_erasable_slot || slot != table.erasable_slot)
                    .flat_map(|slot| {
                        hours
                            .clone()
                            .map(move |hour| table.get_hour_series(slot, hour))
                    });
                let plays = series.flat_map(|series| series.generate_plays(TimeRange::ALL));
                Block::encode(plays, table.partitioning).map(Arc::new)
            })
    }
}

/// Returns the blocks of each of `table.archive_parts`.
fn encode_archive(table: &VirtualTable, thread_count: usize) -> Result<Vec<Vec<Arc<Block>>>> {
    let mut tasks = Vec::new();
    for (index, part) in table.archive_parts.iter().enumerate() {
        // A file of one cohort can have a block for each slot, which gives more threads work.
        let step = if table.has_files_by_slot() {
            1
        } else {
            SLOT_COUNT
        };
        let starts = part.slots.clone().step_by(step);
        tasks.extend(starts.map(|start| (index, start..start + step)));
    }
    tasks.sort_by_key(|(_, slots)| table.get_archive_series(slots.start).row_count);
    let (tasks, blocks) = (Mutex::new(tasks), Mutex::new(BTreeMap::new()));
    let take_largest_task = || tasks.lock().pop();
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some((index, slots)) = take_largest_task() {
                    let (key, period) = ((index, slots.start), table.archive_parts[index].period);
                    let plays = slots
                        .flat_map(|slot| table.get_archive_series(slot).generate_plays(period));
                    let block = Block::encode(plays, table.partitioning);
                    blocks.lock().insert(key, block);
                }
            });
        }
    });
    let mut parts = vec![Vec::new(); table.archive_parts.len()];
    for ((index, _), block) in blocks.into_inner() {
        parts[index].push(Arc::new(block?));
    }
    Ok(parts)
}

impl VirtualObjectSource for VirtualFiles {
    fn contains_path(&self, path: &str) -> bool {
        VirtualFile::parse_path(&self.table, path).is_some()
    }

    fn needs_preparation(&self, path: &str) -> bool {
        VirtualFile::parse_fields(&self.table, path).is_some_and(|file| {
            matches!(file.shape, FileShape::Recent { .. })
                && !self.recent_layouts.contains_key(&file.shape)
        })
    }

    fn open_object(&self, path: &str) -> io::Result<Arc<dyn VirtualObject>> {
        let file = VirtualFile::parse_fields(&self.table, path).ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(OpenFile {
            table: self.table.clone(),
            layout: self.get_layout(&file.shape).map_err(io::Error::other)?,
            file,
        }))
    }
}

impl VirtualObject for OpenFile {
    fn get_size(&self) -> u64 {
        self.layout.size
    }

    fn get_modified_time(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.file.written_unix_ms)
    }

    fn read_bytes(&self, offset: u64, output: &mut [u8]) {
        self.layout.read_bytes(offset, output, |cohort, slot| {
            self.table
                .get_listener_id(self.file.get_listener(cohort, slot))
        });
    }
}
