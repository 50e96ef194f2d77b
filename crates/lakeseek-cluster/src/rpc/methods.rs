//! The ids of the other crates' RPC methods. This crate uses those below 16.
//!
//! Nodes of different releases call each other during an upgrade, so never change or reuse an id.

pub const PROBE_METHOD: u8 = 16;
pub const PRELOAD_METHOD: u8 = 17;
pub const GROUP_PRELOAD_METHOD: u8 = 18;
// 19 is retired.
pub const REPAIR_SHARD_METHOD: u8 = 20;
pub const ANNOUNCE_DAMAGE_METHOD: u8 = 21;
pub const REPORT_BLOCKS_METHOD: u8 = 22;
pub const EXCHANGE_PLACEMENT_METHOD: u8 = 23;
pub const ANNOUNCE_COMMIT_METHOD: u8 = 24;
pub const REPORT_LOAD_METHOD: u8 = 25;
pub const REPORT_HEALTH_METHOD: u8 = 28;
pub const LIST_EJECTED_METHOD: u8 = 29;

// Bulk methods start at 32, which is retired.
pub const MERGE_DELTAS_METHOD: u8 = 33;
pub const PURGE_DELTAS_METHOD: u8 = 34;
pub const RUN_BATCH_METHOD: u8 = 35;
pub const FORWARD_LOOKUP_METHOD: u8 = 44;
pub const FIND_SNAPSHOT_METHOD: u8 = 50;
// 51 to 54 are retired.
pub const COUNT_COLUMN_COPIES_METHOD: u8 = 55;
pub const COUNT_COPIES_METHOD: u8 = 56;
pub const LIST_LOADABLE_METHOD: u8 = 57;
pub const RESTORE_VERSION_METHOD: u8 = 58;
pub const LIST_KNOWN_NODES_METHOD: u8 = 59;
pub const IS_NEW_LEDGER_METHOD: u8 = 60;
pub const GET_TABLE_POSITION_METHOD: u8 = 61;
pub const REQUEST_POLL_METHOD: u8 = 62;
pub const READ_VALUES_METHOD: u8 = 63;
pub const SHARE_COLUMNS_METHOD: u8 = 64;
