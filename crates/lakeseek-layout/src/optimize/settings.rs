//! Plans and commits a change of a table's partition spec, sort order and properties.

use iceberg::TableUpdate;
use iceberg::spec::{TableMetadata, TableMetadataBuildResult};
use lakeseek_runtime::RetryPolicy;
use lakeseek_source::{BoundColumns, LiveFile, TableReader, TableState};

use super::review::Repartitioning;
use super::{ChangeReview, Optimizer, choose_bucket_count, configure, repartition};
use crate::commit::CommitError;
use crate::configuration::ShortPartitions;
use crate::error::{LayoutError, Result};

#[derive(Default)]
pub(super) struct TableSurvey {
    size_bytes: u64,
}

/// A new default partition spec, sort order or set of properties.
pub(super) struct SettingsChange {
    pub metadata: TableMetadata,
    updates: Vec<TableUpdate>,
    pub review: ChangeReview,
}

impl SettingsChange {
    /// `result` was built from the metadata of `earlier`, if there is such a change.
    fn new(earlier: Option<Self>, result: TableMetadataBuildResult, review: ChangeReview) -> Self {
        let (updates, review) = match earlier {
            Some(earlier) => (
                [earlier.updates, result.changes].concat(),
                earlier.review.combine(review),
            ),
            None => (result.changes, review),
        };
        Self {
            metadata: result.metadata,
            updates,
            review,
        }
    }
}

impl Optimizer {
    /// Returns the change of the table's settings that [`Self::run`] will make, so that its owner
    /// can confirm it. After `None`, no later run changes them.
    pub async fn review_change(&mut self) -> Result<Option<ChangeReview>> {
        let change = self.plan_settings_change().await?;
        if change.is_none() {
            self.forget_settings_change();
        }
        Ok(change.map(|change| change.review))
    }

    /// Makes that change without rewriting any file.
    pub async fn change_settings(&mut self) -> Result<()> {
        self.commit_settings_change().await?;
        self.forget_settings_change();
        Ok(())
    }

    /// A later change by the table's owner is not reverted.
    fn forget_settings_change(&mut self) {
        (self.options.repartitions, self.options.configuration) = (false, None);
    }

    /// Refreshes the table. Returns `None` if its settings are to stay.
    pub(super) async fn plan_settings_change(&mut self) -> Result<Option<SettingsChange>> {
        self.table.refresh().await?;
        let (state, columns) = (self.table.parse_state()?, self.columns);
        let writer = &mut self.options.clustering.writer;
        let find_name = |id| Some(state.schema.find_by_id(id)?.name.clone());
        writer.key_columns = state
            .schema
            .find_key_names(columns.key)
            .ok_or_else(|| LayoutError::from_missing_column(&writer.key_columns.to_string()))?;
        if let Some((name, id)) = writer.order_column.as_mut().zip(columns.order_field_id) {
            *name = find_name(id).ok_or_else(|| LayoutError::from_missing_column(name))?;
        }
        let spec_change = self.plan_spec_change().await?;
        let Some(configuration) = &self.options.configuration else {
            return Ok(spec_change);
        };
        let metadata = spec_change
            .as_ref()
            .map_or(self.table.metadata(), |change| &change.metadata);
        let Some((result, mut review)) =
            configure::plan_configuration(metadata, columns, configuration)?
        else {
            return Ok(spec_change);
        };
        let partitions = ShortPartitions::find(&state).filter(|_| spec_change.is_none());
        review
            .effects
            .extend(partitions.map(|partitions| partitions.compare_with_months()));
        Ok(Some(SettingsChange::new(spec_change, result, review)))
    }

    async fn plan_spec_change(&mut self) -> Result<Option<SettingsChange>> {
        if !self.options.repartitions {
            return Ok(None);
        }
        let state = self.table.parse_state()?;
        let key = self.columns.key;
        self.equality_deletes.add_live_deletes(&self.table).await?;
        let survey = match &self.survey {
            Some(survey) => survey,
            None => self
                .survey
                .insert(survey_table(&self.reader, &state).await?),
        };
        let metadata = self.table.metadata();
        let current_field = repartition::find_bucket_field(metadata.default_partition_spec(), key);
        let bucket_count = self
            .options
            .bucket_count
            .map(u32::from)
            .or(current_field.map(|(_, count)| count))
            .unwrap_or_else(|| choose_bucket_count(survey.size_bytes));
        let source_id = repartition::choose_bucket_source(&state, key);
        let result = repartition::plan_spec_change(metadata, source_id, bucket_count)?;
        Ok(result.map(|result| {
            let repartitioning = Repartitioning {
                metadata,
                current_spec: repartition::describe_spec(metadata),
                target_spec: repartition::describe_spec(&result.metadata),
                bucket_count,
                equality_deletes: &self.equality_deletes,
                is_key_uuid: repartition::is_key_uuid(&state, key),
            };
            let review = repartitioning.build_review();
            SettingsChange::new(None, result, review)
        }))
    }

    async fn commit_settings_change(&mut self) -> Result<()> {
        for delay in RetryPolicy::CONFLICT.list_attempt_delays() {
            tokio::time::sleep(delay).await;
            let Some(change) = self.plan_settings_change().await? else {
                return Ok(());
            };
            change.review.check_risks(self.options.accepts_risks)?;
            let requirements = repartition::list_requirements(self.table.metadata());
            if self
                .table
                .try_update_metadata(requirements, change.updates)
                .await?
            {
                tracing::info!(
                    change = change.review.action,
                    "changed the table's settings"
                );
                return Ok(());
            }
        }
        Err(CommitError::TooManyConflicts(self.table.name().to_owned()).into())
    }
}

async fn survey_table(reader: &TableReader, state: &TableState) -> Result<TableSurvey> {
    let mut survey = TableSurvey::default();
    let add_file = |_: &str, file: LiveFile| {
        survey.size_bytes += file.scan.file.size_bytes;
    };
    lakeseek_source::visit_files(reader, state, BoundColumns::default(), add_file).await?;
    Ok(survey)
}
