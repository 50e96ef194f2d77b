//! The leader's part of indexing: polls each table, plans steps, and publishes versions.

pub(crate) mod agreement;
pub(crate) mod backfill;
pub(crate) mod build;
pub(crate) mod build_state;
pub(crate) mod failures;
pub(crate) mod garbage;
pub(crate) mod held_repair;
pub(crate) mod included;
pub(crate) mod leadership_transfer;
pub(crate) mod poll_request;
pub(crate) mod publication;
pub(crate) mod purging;
pub(crate) mod reindexing;
pub(crate) mod removed_indexes;
pub(crate) mod session;
pub(crate) mod snapshot_vote;
pub(crate) mod source_comparison;
pub(crate) mod table_poll;
mod table_position;
pub(crate) mod term;
mod term_failures;
pub(crate) mod tracker_store;
pub(crate) mod verification;
