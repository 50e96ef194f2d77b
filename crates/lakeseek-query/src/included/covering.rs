//! Decodes covering rows: those of all of a key's covered entries together, as one batch.

use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use lakeseek_index::included::{CoveringDecoder, CoveringHeader, build_key_array};
use lakeseek_metadata::{CoveringLayout, VersionManifest};
use lakeseek_runtime::box_future;
use lakeseek_source::TableSchema;
use lakeseek_types::Entry;
use prometheus::{IntCounter, register_int_counter};

use crate::cost::{Cost, Priority, estimate_step_time};
use crate::error::{ErrorCode, Result};
use crate::fetch::{FetchReport, HitIndex};
use crate::memory::RoundSize;
use crate::prepare::PreparedLookup;
use crate::probing::IndexReader;

/// The most entries that are decoded in one step.
const MAX_STEP_ENTRY_COUNT: usize = 64;
/// A generous estimate.
const EXPANSION_RATIO: u64 = 8;

static COVERED_ENTRIES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_covered_entries_total",
        "Entries that lookups decoded from covering rows, without a data read"
    )
    .expect("the metric is registered once")
});

/// How the covering rows of one layout give a lookup's columns.
pub(crate) struct LayoutPlan {
    layout: CoveringLayout,
    /// The id of the layout's rows once a merge has cleared the columns that the table has lost.
    cleared_id: u64,
    /// For each decoded column, its index in the layout. `None` for the key and for added columns.
    column_indexes: Vec<Option<usize>>,
    has_added_columns: bool,
}

/// Returns a plan for each layout of `manifest` that has the current values of all `field_ids`.
pub(crate) fn plan_layouts(manifest: &VersionManifest, field_ids: &[i32]) -> Vec<LayoutPlan> {
    let (schema, key) = (&manifest.schema, manifest.definition.key);
    let plan_layout = |written: &Arc<TableSchema>| {
        let (layout, mut has_added_columns) = (CoveringLayout::new(written, key), false);
        let find_column = |&field_id| match layout.field_ids.iter().position(|id| *id == field_id) {
            _ if key.find_part(field_id).is_some() => Some(None),
            Some(index) => schema
                .preserves_covering_values(written, field_id)
                .then_some(Some(index)),
            None => {
                has_added_columns = true;
                schema.adds_null_column(written, field_id).then_some(None)
            }
        };
        let column_indexes = field_ids.iter().map(find_column).collect::<Option<_>>()?;
        Some(LayoutPlan {
            cleared_id: layout.compare_schemas(written, schema).cleared_id,
            layout,
            column_indexes,
            has_added_columns,
        })
    };
    let schemas = manifest.covering.iter_schemas(schema);
    schemas.filter_map(plan_layout).collect()
}

impl PreparedLookup {
    /// Returns the index of the layout plan by which `entry` is covered.
    fn find_layout(&self, entry: &Entry) -> Option<usize> {
        let header = CoveringHeader::from_entry(entry)?;
        self.plan.covering_layouts.iter().position(|plan| {
            [plan.layout.id, plan.cleared_id].contains(&header.layout_id)
                && (header.is_whole_file_schema || !plan.has_added_columns)
        })
    }

    /// Removes the covered entries from `hits`, and returns them with their layouts' indexes.
    pub fn take_covered_hits(&self, hits: &mut Vec<HitIndex>) -> Vec<(usize, HitIndex)> {
        let mut covered = Vec::new();
        hits.retain(|hit| {
            let layout_index = self.find_layout(&hit.get_hit(self).entry);
            covered.extend(layout_index.map(|index| (index, *hit)));
            layout_index.is_none()
        });
        covered
    }

    /// `hits` have one history and one layout.
    fn decode_covered_rows(&self, hits: &[(usize, HitIndex)]) -> Result<RecordBatch> {
        let (plan, (layout_index, first_hit)) = (&self.plan, hits[0]);
        let layout_plan = &plan.covering_layouts[layout_index];
        let entries = hits.iter().map(|(_, hit)| &hit.get_hit(self).entry);
        let mut decoder = CoveringDecoder::new(entries.clone(), layout_plan.layout.field_ids.len())
            .map_err(|error| ErrorCode::DataMismatch.with_message(error))?;
        let key = &self.histories[first_hit.history].key;
        let fields = plan.decoded_schema.fields().iter().enumerate();
        let columns = fields.map(|(index, field)| match plan.find_key_part(key, index) {
            Some(part) => build_key_array(&part, decoder.count_rows(), field.data_type()),
            None => decoder.build_array(layout_plan.column_indexes[index], field.data_type()),
        });
        let batch = RecordBatch::try_new(
            plan.decoded_schema.clone(),
            columns.collect::<Result<_, _>>()?,
        )?;
        if entries
            .into_iter()
            .all(|entry| self.page.covers(&entry.order_bounds))
        {
            return Ok(batch);
        }
        self.keep_page_rows(batch)
    }

    /// Returns the row count and the stored bytes of the covering rows of `hits`.
    fn measure_covered_rows(&self, hits: &[(usize, HitIndex)]) -> (u64, u64) {
        let entries = hits.iter().map(|(_, hit)| &hit.get_hit(self).entry);
        entries.fold((0, 0), |(row_count, byte_count), entry| {
            (
                row_count + entry.rows.row_count(),
                byte_count + entry.covering_rows.len() as u64,
            )
        })
    }
}

impl IndexReader<'_> {
    /// Passes the matching rows of the `covered` entries to `consume`, and adds them to `report`.
    pub async fn read_covered_rows(
        self,
        lookup: &Arc<PreparedLookup>,
        covered: &[(usize, HitIndex)],
        report: &mut FetchReport,
        mut consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<()> {
        COVERED_ENTRIES.inc_by(covered.len() as u64);
        report.entry_count += covered.len();
        let (row_count, byte_count) = lookup.measure_covered_rows(covered);
        let priority = Priority::choose(row_count, byte_count);
        report.priority = priority.max(report.priority);
        let groups =
            covered.chunk_by(|left, right| (left.0, left.1.history) == (right.0, right.1.history));
        for hits in groups.flat_map(|group| group.chunks(MAX_STEP_ENTRY_COUNT)) {
            let batch = match priority {
                Priority::Background => {
                    box_future(|| self.decode_in_background(lookup, hits)).await?
                }
                Priority::Serving => lookup.decode_covered_rows(hits)?,
            };
            consume(hits[0].1.history, batch)?;
        }
        Ok(())
    }

    async fn decode_in_background(
        self,
        lookup: &Arc<PreparedLookup>,
        hits: &[(usize, HitIndex)],
    ) -> Result<RecordBatch> {
        let (row_count, byte_count) = lookup.measure_covered_rows(hits);
        let size = RoundSize {
            row_bytes: EXPANSION_RATIO * byte_count,
            ..RoundSize::default()
        };
        let cost = Cost {
            read_count: 0,
            decode_time: estimate_step_time(row_count, byte_count),
        };
        let _resources = self
            .engine
            .fetcher
            .admit_work(self.query, cost, size, 0)
            .await?;
        let (lookup, hits) = (lookup.clone(), hits.to_vec());
        self.run_computation(Priority::Background, move || {
            lookup.decode_covered_rows(&hits)
        })
        .await
    }
}
