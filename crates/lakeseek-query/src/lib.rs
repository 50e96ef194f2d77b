//! The lookup path: choose a version, probe the index, read byte ranges and decode them.
//!
//! A lookup has two phases. *Preparing* probes the index and yields a fingerprint that determines
//! the answer's rows. *Executing* reads and decodes them. Equal fingerprints therefore share a
//! cached result, and share the work when a lookup must cover two versions.
//!
//! | Stage | Module |
//! |---|---|
//! | Queue | `admission` |
//! | Version, confirm | `version_choice`, which repeats the stages between them with other options |
//! | Probe | `prepare`, `history`, `probing` |
//! | Read | `reading`, `fetch`, `included` |
//! | Decode queue, decode | `decode_queue`, `decode_task`; `rows`, `aggregate` or `summary` |
//! | Encode | The caller, through [`IndexService::finish_lookup`] |
//!
//! `stage` times them, and `cost` has the estimate by which they are admitted and scheduled.

#![forbid(unsafe_code)]

mod admission;
mod aggregate;
mod background_queue;
mod binding;
mod continuation;
mod cost;
mod cursor;
mod decode_queue;
mod decode_rate;
mod decode_schedule;
mod decode_task;
mod demand;
mod engine;
mod error;
mod executor;
mod explain;
mod expression;
mod fair_queue;
mod fetch;
mod history;
mod included;
mod join;
mod key_permission;
mod large_lookups;
mod layout_monitor;
mod limits;
mod load_controller;
mod load_monitor;
mod memory;
mod min_snapshot;
mod missing_files;
mod page_filter;
mod page_search;
mod paging;
mod plan;
mod plan_cache;
mod prepare;
mod probing;
mod query;
mod read_account;
mod reading;
mod result;
mod rows;
mod service;
mod shared_pages;
mod stage;
mod summary;
mod version_choice;

pub use binding::IndexBinding;
pub use engine::{QueryEngine, QuerySettings};
pub use error::{ErrorCode, LookupError};
pub use executor::IndexService;
pub use join::{Join, Prerequisite, ResidentIndex, ResidentSettings, check_join};
pub use key_permission::KeyPermission;
pub use limits::{QueryLimits, RequestLimits, check_response_size};
pub use memory::{TransientMemory, build_shortage_error};
pub use query::{Operation, Query};
pub use read_account::ReadAccount;
pub use result::{
    Answer, AnswerKeys, Content, FindCached, KeyPage, LookupResult, Outcome, Summary,
};
