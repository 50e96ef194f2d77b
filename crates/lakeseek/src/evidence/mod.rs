//! The evidence that `lakeseek verify` collects: what a scan of the table finds, what the index
//! store holds, and what each node holds.

mod column_search;
mod file_search;
mod namesakes;
mod nodes;
mod retention;
mod segment_probes;
mod store;
mod table_copies;
mod table_scan;

pub use column_search::plan_column_search;
pub use namesakes::{IndexCopies, Namesakes};
pub use nodes::{NodeCounts, count_node_copies, forget_stopped_nodes};
pub use retention::Retention;
pub use store::{StoreSearch, StoredCopies, StoredIndex, list_generations};
pub use table_copies::{KeySearch, TableCopies};
pub use table_scan::TableScan;
