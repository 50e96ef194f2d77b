//! Binds a request's filter, member columns and aggregates to a version's schema.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use lakeseek_metadata::VersionManifest;
use lakeseek_types::OrderRange;
use lakeseek_types::wire::Columns;

use super::aggregation::Aggregation;
use super::column_path::ColumnPath;
use super::filter::Filter;
use super::operand::Scope;
use crate::binding::OrderSetting;
use crate::error::{ErrorCode, Result};
use crate::join::JoinBinder;
use crate::{Operation, Query};

pub(crate) struct Refinement {
    /// The table's columns that must be decoded.
    pub field_ids: Vec<i32>,
    /// Holds every row that matches the request's filter.
    pub range: OrderRange,
    /// `None` if every row in `range` matches.
    filter: Option<Filter>,
    output_columns: Vec<ColumnPath>,
    pub aggregation: Option<Arc<Aggregation>>,
    pub output_schema: SchemaRef,
    /// Equal on all nodes for equal joins to equal rows. Zero without a join.
    pub join_digest: u128,
}

impl Refinement {
    /// Returns `None` if the request only selects whole columns.
    pub fn new(
        query: &Query,
        manifest: &VersionManifest,
        order: OrderSetting,
    ) -> Result<Option<Self>> {
        let (request, condition) = (&query.request, query.condition.as_ref());
        let is_aggregate = query.operation == Operation::Aggregate;
        let has_dot = |columns: &Columns| match columns {
            Columns::CommaSeparated(text) => text.contains('.'),
            Columns::List(names) => names.iter().any(|name| name.contains('.')),
        };
        let has_members =
            query.joins.get().is_some() || request.columns.as_ref().is_some_and(has_dot);
        if condition.is_none() && !is_aggregate && !has_members {
            return Ok(None);
        }
        let schema = &manifest.schema;
        let scope = Scope {
            schema,
            time_zone: &query.time_zone,
            joins: &JoinBinder::new(query),
        };
        let filter = condition
            .map(|condition| Filter::bind(condition, scope))
            .transpose()?;
        let (range, is_range_exact) = match (&filter, manifest.definition.order_field_id, order) {
            (Some(filter), Some(field_id), OrderSetting::Indexed) => {
                filter.bound_order_column(field_id, false)
            }
            _ => (OrderRange::ALL, false),
        };
        let filter = filter.filter(|_| !is_range_exact);
        let aggregation = is_aggregate
            .then(|| Aggregation::new(request, scope))
            .transpose()?;
        let names = match &request.columns {
            Some(columns) => columns.names(),
            None if is_aggregate => Vec::new(),
            None => schema
                .fields
                .iter()
                .map(|field| field.name.as_str())
                .collect(),
        };
        let mut output_columns: Vec<ColumnPath> = Vec::new();
        for name in names {
            if output_columns
                .iter()
                .all(|column| column.field.name() != name)
            {
                output_columns.push(scope.resolve_name(name)?);
            }
        }
        let output_schema = match &aggregation {
            Some(aggregation) => aggregation.schema.clone(),
            None if output_columns.is_empty() => {
                return Err(ErrorCode::BadRequest
                    .with_message("columns is empty; omit it to get all columns"));
            }
            None => {
                let fields = output_columns.iter().map(|column| column.field.clone());
                Arc::new(Schema::new(fields.collect::<Vec<_>>()))
            }
        };
        let mut field_ids: Vec<_> = output_columns
            .iter()
            .chain(filter.iter().flat_map(Filter::list_columns))
            .chain(aggregation.iter().flat_map(Aggregation::list_columns))
            .map(|column| column.root_field_id)
            .collect();
        field_ids.sort_unstable();
        field_ids.dedup();
        Ok(Some(Self {
            field_ids,
            range,
            filter,
            output_columns,
            aggregation: aggregation.map(Arc::new),
            output_schema,
            join_digest: scope.joins.compute_digest(),
        }))
    }

    /// Returns whether rows in `range` can fail the filter, so that their count proves nothing.
    pub fn has_filter(&self) -> bool {
        self.filter.is_some()
    }

    pub fn has_join(&self) -> bool {
        self.join_digest != 0
    }

    pub fn filter_rows(&self, batch: RecordBatch) -> Result<RecordBatch> {
        Ok(match &self.filter {
            Some(filter) => filter_record_batch(&batch, &filter.evaluate(&batch)?)?,
            None => batch,
        })
    }

    pub fn select_output(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let columns = self
            .output_columns
            .iter()
            .map(|column| column.read_values(batch));
        Ok(RecordBatch::try_new(
            self.output_schema.clone(),
            columns.collect::<Result<_>>()?,
        )?)
    }
}
