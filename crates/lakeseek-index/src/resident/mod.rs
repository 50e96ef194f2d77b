//! Resident tables: every row of an index's table in memory, by key, for joins.
//!
//! A [`RowInventory`] lists what some segments add and delete. The caller reads the added rows from
//! the data files into [`RowBatch`]es, and applies both to a clone of the last [`ResidentTable`].

mod bucket;
mod inventory;
mod table;

pub use bucket::RowBatch;
pub use inventory::{DeletedRows, GroupRows, RowInventory};
pub use table::{Matches, ResidentTable};
