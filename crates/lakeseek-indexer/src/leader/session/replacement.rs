//! Decides whether the index needs a new generation, and builds it.

use lakeseek_cluster::FormatLevel;
use lakeseek_metadata::{ConfiguredDefinition, IndexDefinition, Origin};
use lakeseek_source::TableState;

use super::Session;
use super::builds::can_follow;
use crate::definition::resolve_definition;
use crate::error::{IndexingError, Result};
use crate::leader::build::Build;
use crate::leader::build_state::BuildState;
use crate::leader::included::exclude_oversized_columns;
use crate::leader::publication::IndexWriter;
use crate::leader::table_poll::{TableCheck, TablePoll};
use crate::sort_columns::SortColumnResolver;
use crate::sort_columns::served::{check_served_columns, load_served_names};

/// The generation that is to serve a definition.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    Current,
    Replacement,
    NewGeneration,
}

impl Session {
    /// Starts, continues or abandons a new generation, as the table and `configured` require.
    pub(super) async fn advance_replacement(
        &mut self,
        poll: &TablePoll,
        configured: &ConfiguredDefinition,
    ) -> Result<()> {
        let mut table = poll.table.clone();
        if self.find_previous_definition(&table).is_none()
            && poll
                .passage
                .link
                .find_field_ids(&table)
                .is_none_or(|ids| ids.is_empty())
        {
            let load = load_served_names(&self.writer.context, &self.writer.index, &poll.table);
            table = Box::pin(load).await?.into();
        }
        let definition = self.resolve_target_definition(poll, &table, configured)?;
        check_served_columns(
            &self.writer.context,
            &self.writer.index,
            &table,
            &definition,
        )?;
        let target = self.choose_target(&definition, &poll.table);
        if target != Target::Replacement && self.builds.get_replacement().is_some() {
            self.writer
                .delete_build(&self.writer.paths.build_url())
                .await;
            self.builds.discard_replacement();
        }
        if target == Target::NewGeneration {
            self.start_generation(&definition, &poll.table).await?;
        } else if let Some(build) = self.builds.iter_mut().last() {
            build.state.adopt_names(definition);
        }
        self.run_replacement(poll).await
    }

    fn resolve_target_definition(
        &self,
        poll: &TablePoll,
        table: &TableState,
        configured: &ConfiguredDefinition,
    ) -> Result<IndexDefinition> {
        let previous = self.find_previous_definition(table);
        let established: Vec<_> = self
            .writer
            .served
            .iter()
            .map(|served| &served.definition)
            .chain(previous)
            .map(|definition| &definition.configured)
            .collect();
        let resolver = SortColumnResolver {
            table,
            index: &self.writer.index.config,
            previous,
            served_field_ids: poll.passage.link.find_field_ids(table),
        };
        let mut definition = resolve_definition(configured, &resolver, Some(&established))?;
        let served = self.writer.served.as_deref();
        let served = served.filter(|served| served.table_uuid == table.table_uuid);
        let earlier = previous
            .into_iter()
            .chain(&self.oversized_definition)
            .chain(served.map(|served| &served.definition));
        exclude_oversized_columns(&mut definition, served, earlier, &self.writer.index.config);
        Ok(definition)
    }

    fn choose_target(&self, definition: &IndexDefinition, table: &TableState) -> Target {
        let can_serve = |Build { state, .. }: &Build| {
            state.definition.has_same_fields(definition)
                && can_follow(state, table)
                && Some(state.generation) != self.damaged_generation
                && state.reindexing.get_origin() == Origin::Current
        };
        if self.builds.get_current().is_some_and(can_serve) {
            Target::Current
        } else if self.builds.get_replacement().is_some_and(can_serve) {
            Target::Replacement
        } else {
            Target::NewGeneration
        }
    }

    async fn start_generation(
        &mut self,
        definition: &IndexDefinition,
        table: &TableState,
    ) -> Result<()> {
        check_key_format_level(&self.writer, definition, table)?;
        let (generation, _) = self.writer.allocate_version(0).await?;
        tracing::info!(
            index = self.writer.index.config.name,
            generation,
            excluded_percent = definition.excluded_percent,
            "building the index"
        );
        let state = BuildState::new(generation, &table.table_uuid, &table.schema, definition);
        self.builds
            .start_replacement(Build::open(&self.writer, state).await?);
        Ok(())
    }

    /// Advances the replacement once, and publishes it when it matches a snapshot.
    async fn run_replacement(&mut self, poll: &TablePoll) -> Result<()> {
        let (writer, has_current) = (&mut self.writer, self.builds.get_current().is_some());
        let Some(build) = self.builds.get_replacement_mut() else {
            return Ok(());
        };
        let purge_deadline = writer.context.purge_deadline;
        if let Some(duration) = build
            .purge_schedule
            .update_pin(poll, purge_deadline, has_current)
        {
            tracing::warn!(
                index = writer.index.config.name,
                ?duration,
                "the build completes no file between its purges; ignoring new commits for a while"
            );
        }
        let result = build.advance_to_table(writer, poll).await;
        // The pinned snapshot may have expired, and a published generation needs no pin.
        if !matches!(result, Ok(None)) {
            build.purge_schedule.end_pin();
        }
        let plan = match result {
            Err(error @ IndexingError::IncludedBudget { percent, .. }) => {
                tracing::warn!(index = writer.index.config.name, %error, "new included columns are read from the data files");
                let mut definition = build.state.definition.clone();
                definition.excluded_percent = Some(percent);
                self.oversized_definition = Some(definition);
                None
            }
            // It has no replica that could repair it.
            Err(error @ IndexingError::DamagedBuild(_)) => {
                tracing::error!(index = writer.index.config.name, %error, "starting the build again");
                writer.delete_build(&writer.paths.build_url()).await;
                self.builds.discard_replacement();
                return Err(error);
            }
            result => result?,
        };
        // Other indexes may have served later deletes, with which a hold would not let this one catch up.
        if let Some(plan) = plan
            && (writer.served.is_some() || self.poller.confirm_passage().await)
        {
            Box::pin(build.check_expired_files(writer, &plan)).await?;
            let result = writer.publish_build(&mut build.state, &plan).await;
            if build.state.parent.is_some() {
                self.builds.promote_replacement();
            }
            result?;
        }
        Ok(())
    }

    /// Returns this node's settings if they are in force, and otherwise the served columns.
    pub(super) fn choose_configured_definition(&self, table: &TableState) -> ConfiguredDefinition {
        let (agreement, own) = (&self.agreement, &self.agreement.own);
        // Otherwise an operator has replaced the source.
        let served = self.writer.served.as_ref().filter(|served| {
            self.writer
                .index
                .source
                .includes_version(&served.definition.configured)
        });
        let Some(served) = served else {
            return own.clone();
        };
        let with_own_source = |definition: &IndexDefinition| {
            let mut configured = definition.configured.clone();
            configured.copy_source(own);
            configured
        };
        let is_own = |build: &Build| with_own_source(&build.state.definition) == *own;
        // After such a change, nodes with the served settings can no longer answer.
        let is_incompatible = served
            .definition
            .check_settings(own, &table.schema)
            .is_err();
        let is_adopted = self.builds.get_current().is_some_and(is_own)
            || self.builds.get_replacement().is_some_and(is_own) && !agreement.has_mismatch()
            || agreement.all_members_match()
                && !(is_incompatible && agreement.has_recent_departure());
        match is_adopted {
            true => own.clone(),
            false => with_own_source(&served.definition),
        }
    }

    fn find_previous_definition(&self, table: &TableState) -> Option<&IndexDefinition> {
        let replacement = self
            .builds
            .get_replacement()
            .into_iter()
            .map(|build| (&build.state.table_uuid, &build.state.definition));
        let served = self
            .writer
            .served
            .iter()
            .map(|served| (&served.table_uuid, &served.definition));
        replacement
            .chain(served)
            .find_map(|(table_uuid, definition)| {
                (*table_uuid == table.table_uuid).then_some(definition)
            })
    }

    /// A rebuild that is blocked cannot purge the rows that the served generation has removed, or
    /// that a held snapshot restores.
    pub(super) async fn discard_overdue_replacement(&mut self, check: &TableCheck) {
        let writer = &self.writer;
        let is_overdue = |build: &Build| {
            build
                .purge_schedule
                .is_overdue(writer.context.purge_deadline)
        };
        let has_removed_rows = writer.served.is_some() || matches!(check, TableCheck::Held(..));
        if has_removed_rows && self.builds.get_replacement().is_some_and(is_overdue) {
            writer.delete_build(&writer.paths.build_url()).await;
            let index = &writer.index.config.name;
            tracing::warn!(
                index,
                "discarded a rebuild that failed for half of purge_deadline"
            );
            self.builds.discard_replacement();
        }
    }
}

/// A node of release 0.3.2 reads only keys of one top-level column.
fn check_key_format_level(
    writer: &IndexWriter,
    definition: &IndexDefinition,
    table: &TableState,
) -> Result<()> {
    let format_level = writer.context.cluster.get_format_level();
    match table.schema.is_plain_key(definition.key) || format_level >= FormatLevel::V0_4 {
        true => Ok(()),
        false => Err(IndexingError::InvalidDefinition(
            "a key of several columns or of a struct member is indexed once every node has release \
             0.4.0 or a later one, and the format level has risen"
                .into(),
        )),
    }
}
