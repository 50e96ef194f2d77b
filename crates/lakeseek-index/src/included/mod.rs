//! Included columns: copies of some columns' values, stored key by key.
//!
//! A row starts *inline*, in the `covering_rows` of its entry. A [`ValueRewriter`] later moves it to
//! a *block* of a *value object* in the index store, and leaves a [`ValueBlock`] in the segment.
//! Every row keeps its file id and position, so a version's live files and deletes decide whether
//! it is visible. Without included columns, the entries of the newest small files can hold all their
//! columns as *covering rows*, which stay inline until they are evicted. The crate's README has the encodings.

mod address;
mod arrays;
mod block;
mod block_only;
mod column_search;
mod covering;
mod integers;
mod levels;
mod objects;
mod rewrite;
mod rows;

pub(crate) use address::{BlockAddress, read_addresses, write_addresses};
pub use address::{Level, ValueBlock, ValueObject, get_segment_name};
pub(crate) use arrays::build_array;
pub use arrays::{EncodedRows, build_key_array};
pub use block::contains_block;
pub use block_only::FoundRow;
pub use column_search::{ColumnSearch, KeyCounts, PartSources};
pub(crate) use covering::clear_covering_columns;
pub use covering::{CoveringDecoder, CoveringEncoder, CoveringHeader};
pub use objects::FinishedObject;
pub use rewrite::{KeyBatch, LostBlocks, RewriteOptions, ValueRead, ValueRewriter};
pub(crate) use rows::Value;
pub use rows::{InlineRows, RowBuffer, hash_row};
