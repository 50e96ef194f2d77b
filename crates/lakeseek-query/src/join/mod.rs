//! Many-to-one left joins to a *resident* index, whose rows every serving node holds in memory.
//!
//! `resident` follows the joined index's versions, and `loading` reads what each one has changed.
//! A lookup binds the names of joined columns to one loaded version (`binding`), and is answered only
//! once that version is confirmed like the lookup's own (`execution`).

mod binding;
mod execution;
mod loading;
mod resident;

use std::sync::Arc;

pub use binding::check_join;
pub(crate) use binding::{BoundJoin, JoinBinder};
pub(crate) use execution::{QueryJoins, execute_with_joins};
use lakeseek_types::wire::{Columns, JoinConfig, LookupRequest};
pub use resident::{Prerequisite, ResidentIndex, ResidentSettings};

/// One `[[indexes.joins]]` section, with its joined index.
#[derive(Clone)]
pub struct Join {
    pub config: JoinConfig,
    pub resident: Arc<ResidentIndex>,
}

impl Join {
    /// Returns false only if `request` cannot use this join.
    pub(crate) fn is_named_in(&self, request: &LookupRequest) -> bool {
        let has_name = |text: &String| contains_word(text, &self.config.name);
        let lists = [&request.columns, &request.group_by, &request.aggregates];
        request.filter.iter().any(has_name)
            || lists.into_iter().flatten().any(|list| match list {
                Columns::CommaSeparated(text) => has_name(text),
                Columns::List(terms) => terms.iter().any(has_name),
            })
    }
}

fn contains_word(text: &str, word: &str) -> bool {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .any(|other| other == word)
}
