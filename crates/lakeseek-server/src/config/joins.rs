//! Validates the `[[indexes.joins]]` sections, and derives what is resident from them.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use lakeseek_indexer::IndexConfig;
use lakeseek_types::wire::JoinConfig;

use super::Config;
use super::ranges::check_size;

const MAX_JOIN_COUNT: usize = 16;

impl Config {
    fn iter_joins_to(&self, name: &str) -> impl Iterator<Item = &JoinConfig> {
        let joins = self.indexes.iter().flat_map(|index| &index.joins);
        joins.filter(move |join| join.index == name)
    }

    pub(crate) fn iter_joined_indexes(&self) -> impl Iterator<Item = &IndexConfig> {
        (self.indexes.iter()).filter(|index| self.iter_joins_to(&index.name).next().is_some())
    }

    /// Returns the columns that the joins to index `name` list, or `None` if one uses all.
    pub(crate) fn list_resident_columns(&self, name: &str) -> Option<BTreeSet<String>> {
        let lists = self.iter_joins_to(name).map(|join| join.columns.as_ref());
        let lists: Vec<_> = lists.collect::<Option<_>>()?;
        Some(lists.into_iter().flatten().cloned().collect())
    }

    pub(super) fn validate_joins(&self, index: &IndexConfig) -> anyhow::Result<()> {
        if let Some(size) = index.max_resident_size {
            check_size("max_resident_size", size, ByteSize::kib(1))?;
        }
        ensure!(
            index.joins.len() <= MAX_JOIN_COUNT,
            "it has {} joins; expected at most {MAX_JOIN_COUNT}",
            index.joins.len()
        );
        for (position, join) in index.joins.iter().enumerate() {
            let earlier_joins = &index.joins[..position];
            ensure!(
                earlier_joins.iter().all(|other| other.name != join.name),
                "two joins are named {:?}",
                join.name
            );
            (self.validate_join(join)).with_context(|| format!("join {:?}", join.name))?;
        }
        Ok(())
    }

    fn validate_join(&self, join: &JoinConfig) -> anyhow::Result<()> {
        ensure!(
            join.name.starts_with(|first: char| !first.is_ascii_digit())
                && (join.name.bytes()).all(|byte| byte.is_ascii_alphanumeric() || byte == b'_'),
            "name must be ASCII letters, digits or '_', and not start with a digit"
        );
        ensure!(
            join.name != join.column,
            "name equals column, which would hide the join; choose another name"
        );
        ensure!(
            join.columns.as_ref().is_none_or(|names| !names.is_empty()),
            "columns is empty; omit it to join all columns"
        );
        let joined = self.indexes.iter().find(|index| index.name == join.index);
        let joined = joined
            .with_context(|| format!("there is no [[indexes]] section named {:?}", join.index))?;
        ensure!(
            joined.key_columns.len() == 1,
            "index {:?} has a key of several columns, which a joined index cannot have",
            join.index
        );
        ensure!(
            joined.included_columns.is_empty(),
            "index {:?} has included_columns, which a joined index cannot have",
            join.index
        );
        Ok(())
    }
}
