//! Reads values that the index holds: covering rows, and included columns.
//!
//! A lookup that needs only included columns reads the key's blocks from the index store. Any other reads
//! the data files, and first those blocks whose rows have no entry. Both scan the blocks in the same
//! admitted rounds.

mod block_only;
mod covering;
mod digest;
mod directories;
mod key_scan;
mod rounds;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock, OnceLock};

use arrow::array::{RecordBatch, RecordBatchOptions};
use lakeseek_index::included::{Level, RowBuffer, build_key_array};
use lakeseek_metadata::{VersionManifest, VersionState};
use lakeseek_types::{FileId, Key, OrderBounds, OrderRange};
use prometheus::{IntCounter, register_int_counter};
use xxhash_rust::xxh3::Xxh3Default;

pub(crate) use self::block_only::BlockOnlyKey;
pub(crate) use self::covering::{LayoutPlan, plan_layouts};
pub(crate) use self::digest::{DigestHeader, PageDigest};
use self::key_scan::{KeyScan, ScanTarget};
use crate::cursor::build_change_error;
use crate::error::Result;
use crate::fetch::FetchReport;
use crate::history::KeyHistory;
use crate::memory::HeldMemory;
use crate::paging::PageRequest;
use crate::plan::ColumnPlan;
use crate::prepare::PreparedLookup;
use crate::probing::{IndexReader, Probed};

static INCLUDED_LOOKUPS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_included_lookups_total",
        "Keys that lookups answered from included columns, without a data read"
    )
    .expect("the metric is registered once")
});

/// The end of each run of row positions, by its file and its start.
pub(crate) type RowRuns = BTreeMap<(FileId, u64), u64>;

/// Where the values of a decoded column are.
#[derive(Clone, Copy)]
pub(crate) enum ColumnSource {
    KeyPart(usize),
    Order,
    /// An index into `IndexDefinition::included_columns`.
    Included(usize),
}

/// Returns the source of each of `field_ids`, or `None` if one is only in the data files.
pub(crate) fn find_sources(
    manifest: &VersionManifest,
    field_ids: &[i32],
) -> Option<Vec<ColumnSource>> {
    let (definition, usage) = (&manifest.definition, &manifest.covering.included);
    let columns = definition.included_columns.as_ref()?;
    let find_source = |&field_id| match Some(field_id) {
        _ if let Some(index) = definition.key.find_part(field_id) => {
            Some(ColumnSource::KeyPart(index))
        }
        id if id == definition.order_field_id => Some(ColumnSource::Order),
        _ if !usage.has_exact_values(&manifest.schema, field_id) => None,
        id => columns
            .iter()
            .position(|column| column.field_id == id)
            .map(ColumnSource::Included),
    };
    field_ids.iter().map(find_source).collect()
}

/// Where the included values of one key are. They hold its visible rows, and may hold others.
pub(crate) struct KeyValues {
    state: Arc<VersionState>,
    key: Key,
    pub probed: Probed,
}

impl KeyValues {
    /// Identifies the stored rows and their visibility.
    fn compute_hash(&self) -> u128 {
        let (manifest, output) = (&self.state.manifest, &self.probed.output);
        // A shard's blocks have only rows that were live when they were written, so their visible
        // rows change only with the deletes or when a file is removed. A delta's blocks can be of a
        // later version.
        let mut hasher = Xxh3Default::new();
        (manifest.generation, &self.key, output).hash(&mut hasher);
        if !output.blocks.is_empty() {
            hasher.write_u64(manifest.covering.included.last_removal_version);
        }
        let has_delta_block = output
            .blocks
            .iter()
            .any(|block| block.level == Level::Delta);
        if has_delta_block || !manifest.unreadable_files.is_empty() {
            hasher.write_u64(manifest.version);
        }
        hasher.digest128()
    }
}

impl KeyHistory {
    fn get_values(&self) -> Arc<KeyValues> {
        self.values.clone().expect("the history has values")
    }

    pub fn from_values(
        state: &Arc<VersionState>,
        key: Key,
        range: OrderRange,
        probed: Probed,
    ) -> Result<Self> {
        Self::check_readable(state, &key, range, &[])?;
        let entry_count = probed.output.blocks.len() + probed.output.inline_rows.len();
        let values = KeyValues {
            state: state.clone(),
            key: key.clone(),
            probed,
        };
        Ok(Self {
            key,
            hits: Vec::new(),
            hash: values.compute_hash(),
            values: Some(Arc::new(values)),
            digest: OnceLock::new(),
            has_later_rows: false,
            entry_count,
            memory: HeldMemory::default(),
        })
    }
}

impl IndexReader<'_> {
    /// Passes the matching included rows of each history to `consume`.
    pub async fn read_values(
        self,
        lookup: &PreparedLookup,
        consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<FetchReport> {
        INCLUDED_LOOKUPS.inc_by(lookup.histories.len() as u64);
        let page = lookup.page;
        let start_scan = |(index, history): (usize, &KeyHistory)| {
            let values = history.get_values();
            let digest = (page.limit.is_some() || page.after.is_some()).then(|| {
                let blocks = values.probed.output.blocks.iter();
                let stored_row_count = blocks.map(|block| block.row_count).sum();
                PageDigest::new(
                    lookup.cursor,
                    history.hash,
                    lookup.state.manifest.version,
                    stored_row_count,
                )
            });
            let target = ScanTarget::Values(lookup.plan.clone());
            KeyScan::new(index, values, page, target, digest)
        };
        let scans = lookup.histories.iter().enumerate().map(start_scan);
        let plan = lookup.plan.clone();
        let convert = move |key: &_, buffer: &_, rows: &_| build_batch(&plan, key, buffer, rows);
        let (scans, mut report) = self.scan_keys(scans.collect(), convert, consume).await?;
        report.read_end = report.read_end.max(lookup.probe_end);
        for scan in scans {
            if let Some(digest) = scan.digest {
                if !digest.matches_earlier_rows() {
                    return Err(build_change_error());
                }
                lookup.histories[scan.index].digest.get_or_init(|| digest);
            }
        }
        Ok(report)
    }

    /// Like [`Self::read_values`] for one key, but omits `omitted_runs`, and reads only the blocks
    /// whose bounds `is_needed` accepts.
    pub async fn read_remaining_values(
        self,
        lookup: &PreparedLookup,
        omitted_runs: RowRuns,
        is_needed: impl Fn(&OrderBounds) -> bool,
        consume: impl FnMut(usize, RecordBatch) -> Result<()>,
    ) -> Result<FetchReport> {
        INCLUDED_LOOKUPS.inc();
        let (values, plan) = (lookup.histories[0].get_values(), lookup.plan.clone());
        let target = ScanTarget::Values(plan.clone());
        let mut scan = KeyScan::new(0, values, lookup.page, target, None);
        scan.omit_rows(omitted_runs, is_needed);
        let convert = move |key: &_, buffer: &_, rows: &_| build_batch(&plan, key, buffer, rows);
        let (_, mut report) = self.scan_keys([scan].into(), convert, consume).await?;
        report.read_end = report.read_end.max(lookup.probe_end);
        Ok(report)
    }

    /// Digests all included values of the visible rows of `history` in the range of `page`.
    pub async fn digest_values(
        self,
        plan: &Arc<ColumnPlan>,
        history: &KeyHistory,
        page: PageRequest,
    ) -> Result<u64> {
        let (target, digest) = (
            ScanTarget::Values(plan.clone()),
            PageDigest::new(None, 0, 0, 0),
        );
        let mut scan = KeyScan::new(
            0,
            history.get_values(),
            page.to_whole_range(),
            target,
            Some(digest),
        );
        scan.omit_rows(RowRuns::new(), |bounds| page.range.overlaps(bounds));
        let (scans, _) = self
            .scan_keys([scan].into(), |_, _, _| Ok(()), |_, ()| Ok(()))
            .await?;
        Ok(scans
            .iter()
            .flat_map(|scan| &scan.digest)
            .map(|digest| digest.earlier_sum)
            .sum())
    }
}

fn build_batch(
    plan: &ColumnPlan,
    key: &Key,
    buffer: &RowBuffer,
    rows: &[usize],
) -> Result<RecordBatch> {
    let parts = key.split_parts(plan.definition.key.part_count());
    let parts = parts.expect("`plan.key_codec` has encoded the key");
    let sources = plan.included_sources.iter().flatten();
    let columns = sources
        .zip(plan.decoded_schema.fields())
        .map(|(source, field)| match source {
            ColumnSource::KeyPart(index) => build_key_array(
                &Key::from_bytes(parts[*index]),
                rows.len(),
                field.data_type(),
            ),
            ColumnSource::Order => buffer.build_array(None, rows, field.data_type()),
            ColumnSource::Included(index) => {
                buffer.build_array(Some(*index), rows, field.data_type())
            }
        });
    Ok(RecordBatch::try_new_with_options(
        plan.decoded_schema.clone(),
        columns.collect::<Result<_, _>>()?,
        &RecordBatchOptions::new().with_row_count(Some(rows.len())),
    )?)
}
