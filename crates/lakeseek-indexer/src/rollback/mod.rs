//! Keeps an index from following a rollback of its table that could restore removed rows.
//!
//! `check` compares the table with the record of what was last served. The leader's `guard` runs it
//! at every poll, and `acceptance` runs it for the operator. `removed_paths` finds the files
//! that an ordinary commit adds again.

mod acceptance;
mod check;
mod guard;
mod held_repair;
mod hold;
#[cfg(test)]
mod model;
mod removed_paths;
mod restored_keys;

pub use acceptance::PendingRollback;
pub(crate) use check::find_logged_rollback;
pub(crate) use guard::RollbackGuard;
pub(crate) use held_repair::repair_held_index;
