//! Runs the two phases of a lookup at a given version.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use lakeseek_cluster::{BootTime, ClusterError, HeadWatcher};
use lakeseek_metadata::{VersionLog, VersionState, find_read_usage};
use lakeseek_replica::Prober;
use lakeseek_runtime::box_future;
use lakeseek_storage::{ReadPurpose, ReadUsage};
use lakeseek_types::Version;

use crate::aggregate::execute_aggregate;
use crate::continuation::Continuation;
use crate::error::{ErrorCode, Result};
use crate::expression::Refinement;
use crate::fair_queue::Flow;
use crate::layout_monitor::LayoutMonitor;
use crate::missing_files::MissingFiles;
use crate::plan::{ColumnPlan, Selection};
use crate::prepare::PreparedLookup;
use crate::probing::{AttemptOptions, IndexReader};
use crate::result::{FindCached, Outcome};
use crate::rows::execute_rows;
use crate::stage::Stage;
use crate::summary::execute_summary;
use crate::{IndexBinding, Join, Operation, Query, QueryEngine};

/// The generation, the schema fingerprint, the columns, [`AttemptOptions::bypasses_values`], and the
/// index's fingerprint salt.
pub(crate) type PlanKey = (Version, u64, Selection, bool, u128);

/// Answers the lookups on one index.
pub struct IndexService {
    pub(crate) engine: Arc<QueryEngine>,
    pub head: HeadWatcher,
    pub versions: Arc<VersionLog>,
    pub prober: Arc<Prober>,
    pub layout: LayoutMonitor,
    pub joins: ArcSwap<Vec<Join>>,
    pub(crate) binding: IndexBinding,
    /// Separates this index's fingerprints from those of other indexes.
    fingerprint_salt: u128,
    usage: OnceLock<ReadUsage>,
    pub(crate) missing_files: MissingFiles,
}

#[derive(Clone)]
pub(crate) struct Execution<T> {
    pub lookup: Arc<PreparedLookup>,
    pub outcome: Outcome<T>,
}

impl IndexService {
    pub fn new(
        engine: Arc<QueryEngine>,
        head: HeadWatcher,
        versions: Arc<VersionLog>,
        prober: Arc<Prober>,
        binding: IndexBinding,
    ) -> Self {
        Self {
            engine,
            head,
            versions,
            prober,
            binding,
            fingerprint_salt: lakeseek_runtime::random(),
            layout: LayoutMonitor::default(),
            joins: ArcSwap::default(),
            usage: OnceLock::new(),
            missing_files: MissingFiles::default(),
        }
    }

    pub(crate) fn get_flow(&self, query: &Query) -> Flow {
        Flow::new(self.fingerprint_salt as u64, query.caller_hash)
    }

    pub(crate) async fn confirm_version(&self, arrival: BootTime) -> Result<Version> {
        self.head
            .confirm_version(arrival)
            .await
            .map_err(|error| match error {
                ClusterError::StoreUnavailable { .. } => {
                    ErrorCode::VersionUnavailable.with_message(error)
                }
                _ => ErrorCode::NotReady.with_message(error),
            })
    }

    pub(crate) async fn load_state(&self, version: Version) -> Result<Arc<VersionState>> {
        match self.versions.get_cached(version) {
            Some(state) => Ok(state),
            None => box_future(|| self.prober.load_version(version))
                .await
                .map_err(|error| ErrorCode::IndexUnavailable.with_message(error)),
        }
    }

    fn create_reader<'a>(
        &'a self,
        query: &'a Query,
        options: AttemptOptions,
        read_count: &'a AtomicUsize,
    ) -> IndexReader<'a> {
        IndexReader {
            engine: &self.engine,
            prober: &self.prober,
            query,
            options,
            read_count,
        }
    }

    pub(crate) async fn prepare_lookup(
        &self,
        query: &Query,
        state: &Arc<VersionState>,
        options: AttemptOptions,
    ) -> Result<Arc<PreparedLookup>> {
        let check = self.binding.check_version(&self.versions, &state.manifest);
        let order = query
            .limit_to_deadline(ErrorCode::NotReady, "verifying the index's table", check)
            .await?;
        if query
            .permission
            .as_ref()
            .is_some_and(|it| it.needs_first_key_column)
        {
            let check = self.binding.check_first_key_column(&state.manifest);
            query
                .limit_to_deadline(ErrorCode::NotReady, "verifying the key column", check)
                .await?;
        }
        let refinement = Refinement::new(query, &state.manifest, order)?.map(Arc::new);
        let selection = match (&refinement, &query.request.columns) {
            (Some(refinement), _) => Selection::FieldIds(refinement.field_ids.clone()),
            _ if query.operation == Operation::Summary => Selection::SumColumns,
            (_, Some(columns)) => Selection::Named(columns.clone()),
            (_, None) => Selection::All,
        };
        let key = (
            state.manifest.generation,
            state.schema_fingerprint,
            selection,
            options.bypasses_values,
            // A service has one `order_column`, so `schema_fingerprint` determines `order`.
            self.fingerprint_salt,
        );
        let plan = match self.engine.column_plans.get(&key) {
            Some(plan) => plan,
            None => {
                let mut plan = ColumnPlan::new(
                    &state.manifest,
                    order,
                    &key.2,
                    self.engine.file_plans.clone(),
                )?;
                plan.included_sources.take_if(|_| options.bypasses_values);
                let (byte_count, plan) = (plan.estimate_bytes(&key.2), Arc::new(plan));
                self.engine
                    .column_plans
                    .insert(key, plan.clone(), byte_count);
                plan
            }
        };
        let create_usage = || find_read_usage(state.paths.url(), ReadPurpose::Lookup);
        query.usage.get_or_init(|| {
            let caller = query.read_account.as_ref().map(|it| it.usage.clone());
            self.usage.get_or_init(create_usage).with_caller(caller)
        });
        query.timeline.end_stage(Stage::Version);
        let read_count = AtomicUsize::default();
        let reader = self.create_reader(query, options, &read_count);
        let mut lookup = PreparedLookup::new(reader, plan, refinement, state).await?;
        query.timeline.end_stage_at(Stage::Probe, lookup.probe_end);
        lookup.fingerprint ^= self.fingerprint_salt;
        if let Some(cursor) = lookup.cursor {
            let continuation = Continuation {
                lookup: &lookup,
                cursor,
                versions: &self.versions,
                reader,
            };
            // Included values are compared with the cursor when they are read.
            if lookup.plan.included_sources.is_none() && !lookup.histories[0].matches_cursor(cursor)
            {
                box_future(|| continuation.check_unchanged_rows(state)).await?;
            }
            if lookup.plan.definition.included_columns.is_some() {
                box_future(|| continuation.check_later_rows()).await?;
            }
        }
        Ok(Arc::new(lookup))
    }

    pub(crate) async fn execute_lookup<T>(
        &self,
        query: &Query,
        lookup: Arc<PreparedLookup>,
        find_cached: FindCached<'_, T>,
    ) -> Result<Execution<T>> {
        let read_count = AtomicUsize::default();
        let reader = self.create_reader(query, lookup.options, &read_count);
        let cached = find_cached(lookup.fingerprint).filter(|_| !query.is_explained());
        let outcome = match (cached, query.operation) {
            (Some(cached), _) => Outcome::Cached(cached),
            (None, Operation::Rows | Operation::Batch) => {
                Outcome::Computed(execute_rows(reader, &lookup).await?)
            }
            (None, Operation::Aggregate) => {
                Outcome::Computed(box_future(|| execute_aggregate(reader, &lookup)).await?)
            }
            (None, Operation::Summary) => {
                Outcome::Computed(box_future(|| execute_summary(reader, &lookup)).await?)
            }
        };
        query.timeline.end_stage(Stage::Decode);
        Ok(Execution { lookup, outcome })
    }
}
