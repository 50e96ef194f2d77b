//! Searches the listed files of a table for some keys, many at a time.

use std::collections::HashMap;
use std::num::NonZero;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use lakeseek_source::inventory::{InventoryFile, find_key_positions};
use lakeseek_source::{SearchedKeys, TableError, TableReader, TableSchema, TableState};
use lakeseek_types::Key;
use roaring::RoaringTreemap;
use tokio::sync::Semaphore;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

/// A search mostly waits for small reads.
const MAX_CONCURRENCY: u64 = 128;
/// A decoded footer is not reserved from the budget. So only this many searches, beyond one for each
/// core, are of files with `LARGE_FILE_BYTES` or more.
const EXTRA_LARGE_FILE_COUNT: u64 = 8;
const LARGE_FILE_BYTES: u64 = 64 << 20;

/// What the search of one listed file has shown.
pub(super) enum FileOutcome {
    /// The positions of each key's rows, of which there are none if only a dictionary page has it.
    Found(HashMap<Key, RoaringTreemap>),
    Absent,
    /// It no longer exists, and a file that was written since may have its rows.
    Deleted(TableError),
    NotSearched(TableError),
}

/// The values of some columns, and the schema that reads them.
#[derive(Clone)]
pub(super) struct FileSearcher {
    pub reader: TableReader,
    pub schema: Arc<TableSchema>,
    pub keys: Arc<SearchedKeys>,
    /// Whether the columns only had the key's name.
    pub is_namesake: bool,
}

impl FileSearcher {
    /// Yields the outcomes in any order. `table` has listed `files`.
    pub fn search_files(
        &self,
        table: &Arc<TableState>,
        files: Vec<InventoryFile>,
    ) -> impl Stream<Item = Result<(InventoryFile, FileOutcome), JoinError>> + use<> {
        let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get) as u64;
        let large_file_count = thread_count + EXTRA_LARGE_FILE_COUNT;
        let open_kib = Semaphore::new((large_file_count * (LARGE_FILE_BYTES >> 10)) as usize);
        let context = Arc::new((self.clone(), table.clone(), open_kib));
        let start_search = move |item: InventoryFile| {
            let context = context.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let (searcher, table, open_kib) = &*context;
                let size_bytes = match item.file.size_bytes {
                    0 => LARGE_FILE_BYTES,
                    size_bytes => size_bytes.min(LARGE_FILE_BYTES),
                };
                let _permits = open_kib.acquire_many((size_bytes >> 10) as u32).await;
                let outcome = searcher.search_file(table.clone(), &item).await;
                (item, outcome)
            }))
        };
        let concurrency = MAX_CONCURRENCY.max(large_file_count) as usize;
        (stream::iter(files).map(start_search)).buffer_unordered(concurrency)
    }

    async fn search_file(&self, table: Arc<TableState>, item: &InventoryFile) -> FileOutcome {
        let keys = self.keys.clone();
        match find_key_positions(&self.reader, &self.schema, item, keys, table).await {
            Ok(found) if found.is_empty() => FileOutcome::Absent,
            Ok(found) => FileOutcome::Found(found),
            Err(error) if error.is_deleted() => FileOutcome::Deleted(error),
            Err(error) => FileOutcome::NotSearched(error),
        }
    }
}
