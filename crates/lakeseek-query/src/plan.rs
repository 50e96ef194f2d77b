//! What follows from a schema and a column selection, computed once and cached.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::SchemaRef;
use lakeseek_metadata::{IndexDefinition, VersionManifest};
use lakeseek_parquet::{FileSchema, RowDecoder};
use lakeseek_source::{Projection, TableSchema};
use lakeseek_types::wire::Columns;
use lakeseek_types::{
    FileRecord, Key, KeyCodec, KeyColumns, OrderType, PerKeyPart, UnsupportedColumnType,
    read_order_values,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use crate::binding::OrderSetting;
use crate::error::{ErrorCode, Result};
use crate::expression::ColumnPath;
use crate::included::{ColumnSource, LayoutPlan, find_sources, plan_layouts};
use crate::plan_cache::PlanCache;

/// A parsed schema takes up to this many times its stored bytes.
const SCHEMA_EXPANSION_RATIO: usize = 32;
/// What a plan holds for each column that it decodes.
const BYTES_PER_COLUMN: usize = 1 << 10;

/// By the id of a column plan, and the hash of a physical schema.
pub(crate) type FilePlanCache = PlanCache<(u128, u128), FilePlan>;

/// The columns that a request needs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Selection {
    All,
    Named(Columns),
    SumColumns,
    FieldIds(Vec<i32>),
}

pub(crate) struct ColumnPlan {
    table_schema: Arc<TableSchema>,
    /// Equal on all nodes for one table schema and order column, whatever the selection.
    pub schema_hash: u64,
    /// The columns of decoded batches: the output columns, then key and order if not among them.
    decoded_field_ids: Vec<i32>,
    pub decoded_schema: SchemaRef,
    pub output_schema: SchemaRef,
    /// With this node's order column.
    pub definition: IndexDefinition,
    /// Whether the version has another order column than `definition`.
    pub has_other_order: bool,
    pub key_codec: KeyCodec,
    /// The index of each part of the key in decoded batches.
    key_indexes: PerKeyPart<usize>,
    pub order_column: Option<OrderColumn>,
    /// For each decoded column, if the index holds the values of all.
    pub included_sources: Option<Vec<ColumnSource>>,
    pub covering_layouts: Vec<LayoutPlan>,
    /// Identifies this plan in `file_plans`.
    id: u128,
    file_plans: Arc<FilePlanCache>,
}

#[derive(Clone, Copy)]
pub(crate) struct OrderColumn {
    /// In decoded batches.
    pub index: usize,
    pub order_type: OrderType,
}

/// How to produce decoded batches from files with one physical schema.
pub(crate) struct FilePlan {
    pub decoder: RowDecoder,
    pub projection: Projection,
    /// Whether the result of `projection` can depend on the file's partition.
    pub uses_partition: bool,
    /// The order column among `decoder`'s, if `projection` keeps its values.
    pub stored_order_index: Option<usize>,
    /// One for each of `decoder`'s columns.
    pub column_decoders: Vec<RowDecoder>,
    /// The key and order columns, if the files store them, in the order of decoded batches.
    pub implied_columns: Vec<ImpliedColumn>,
    /// Element `mask - 1` does without the `implied_columns` whose bits are set in `mask`.
    pub partial_plans: Vec<PartialPlan>,
}

/// A column whose values the index may determine, so that it need not be read.
pub(crate) struct ImpliedColumn {
    /// In `FilePlan::column_decoders`.
    pub stored_index: usize,
    pub decoded_index: usize,
}

/// How to produce the columns that are read, when some are not.
pub(crate) struct PartialPlan {
    pub stored_schema: SchemaRef,
    pub projection: Projection,
}

impl ColumnPlan {
    pub fn new(
        manifest: &VersionManifest,
        order: OrderSetting,
        selection: &Selection,
        file_plans: Arc<FilePlanCache>,
    ) -> Result<Self> {
        let mut definition = manifest.definition.clone();
        let mut schema_hash =
            xxh3_64(&postcard::to_stdvec(&manifest.schema).expect("a schema is serializable"));
        let has_other_order = order != OrderSetting::Indexed;
        if let OrderSetting::Other { field_id } = order {
            definition.order_field_id = None;
            definition.retyped_columns.order_field_id = field_id;
            // A cursor holds a value of the order column, so nodes with another one must refuse it.
            schema_hash = xxh3_64_with_seed(&field_id.unwrap_or(0).to_le_bytes(), schema_hash);
        }
        let schema = &match selection {
            // A refinement has checked the type of each member that it uses.
            Selection::FieldIds(_) => Arc::new(manifest.schema.mask_unsupported_members()),
            _ => manifest.schema.clone(),
        };
        let mut field_ids = match selection {
            Selection::All => schema.field_ids(),
            Selection::Named(columns) => resolve_columns(schema, columns)?,
            Selection::FieldIds(field_ids) => field_ids.clone(),
            Selection::SumColumns => definition.list_answer_sum_ids(),
        };
        let output_schema = schema.build_arrow_schema(&field_ids)?;
        let key_ids = definition.key.field_ids().iter();
        let key_indexes = key_ids
            .map(|id| insert_unique(&mut field_ids, *id))
            .collect();
        let order_index = definition
            .get_answer_order_id()
            .map(|id| insert_unique(&mut field_ids, id));
        let decoded_schema = schema.build_arrow_schema(&field_ids)?;
        let order_column = order_index
            .map(|index| {
                OrderType::try_from(decoded_schema.field(index).data_type())
                    .map(|order_type| OrderColumn { index, order_type })
            })
            .transpose()?;
        let key_codec = schema.find_key_codec(definition.key).ok_or_else(|| {
            ErrorCode::UnsupportedColumn.with_message("the key column's type cannot be a key")
        })?;
        Ok(Self {
            table_schema: schema.clone(),
            schema_hash,
            included_sources: find_sources(manifest, &field_ids).filter(|_| !has_other_order),
            covering_layouts: plan_layouts(manifest, &field_ids),
            decoded_field_ids: field_ids,
            decoded_schema,
            output_schema,
            definition,
            has_other_order,
            key_codec,
            key_indexes,
            order_column,
            id: lakeseek_runtime::random(),
            file_plans,
        })
    }

    /// Includes `selection`, which a cache keeps as the key.
    pub fn estimate_bytes(&self, selection: &Selection) -> usize {
        let selection_bytes = match selection {
            Selection::Named(Columns::CommaSeparated(text)) => text.len(),
            Selection::Named(Columns::List(names)) => names
                .iter()
                .map(|name| size_of::<String>() + name.len())
                .sum(),
            _ => 0,
        };
        selection_bytes + BYTES_PER_COLUMN * self.decoded_field_ids.len()
    }

    pub fn plan_file(&self, file: &FileRecord) -> Result<Arc<FilePlan>> {
        let key = (self.id, xxh3_128(&file.physical_schema));
        if let Some(plan) = self.file_plans.get(&key) {
            return Ok(plan);
        }
        let describe =
            |error| ErrorCode::DataMismatch.with_message(format_args!("{}: {error}", file.path));
        let file_schema = FileSchema::parse(&file.physical_schema)
            .map_err(describe)?
            .with_raw_values();
        let plan_projection = |field_ids: &[i32]| {
            self.table_schema
                .plan_projection(&file_schema.arrow_schema(), field_ids)
                .map_err(|error| {
                    ErrorCode::UnreadableFile.with_message(format_args!("{}: {error}", file.path))
                })
        };
        let select_columns = |columns: &[usize]| file_schema.select(columns).map_err(describe);
        let projection = plan_projection(&self.decoded_field_ids)?;
        let source_columns = projection.source_columns();
        let project_without = |omitted_indexes: &[usize]| {
            let mut field_ids = self.decoded_field_ids.clone();
            for &index in omitted_indexes.iter().rev() {
                field_ids.remove(index);
            }
            plan_projection(&field_ids)
        };
        let order_index = self.order_column.map(|column| column.index);
        let mut implied_columns = Vec::new();
        for decoded_index in BTreeSet::from_iter(
            order_index
                .into_iter()
                .chain(self.key_indexes.iter().copied()),
        ) {
            let others = project_without(&[decoded_index])?;
            let stored_index = source_columns
                .iter()
                .position(|column| others.source_columns().binary_search(column).is_err());
            implied_columns.extend(stored_index.map(|stored_index| ImpliedColumn {
                stored_index,
                decoded_index,
            }));
        }
        let plan_partially = |mask: usize| {
            let omitted_indexes: Vec<_> = implied_columns
                .iter()
                .enumerate()
                .filter_map(|(bit, column)| (mask >> bit & 1 == 1).then_some(column.decoded_index))
                .collect();
            let projection = project_without(&omitted_indexes)?;
            Ok(PartialPlan {
                stored_schema: select_columns(projection.source_columns())?.arrow_schema(),
                projection,
            })
        };
        let partial_plans = (1..1 << implied_columns.len())
            .map(plan_partially)
            .collect::<Result<_>>()?;
        let (decoder, uses_partition) =
            (select_columns(source_columns)?, projection.uses_partition());
        let stored_order_index = self
            .order_column
            .filter(|_| !uses_partition)
            .and_then(|order| {
                let mut columns = implied_columns.iter();
                let index = columns
                    .find(|column| column.decoded_index == order.index)?
                    .stored_index;
                let stored_type =
                    OrderType::try_from(decoder.arrow_schema().field(index).data_type());
                (stored_type.ok()? == order.order_type).then_some(index)
            });
        let plan = Arc::new(FilePlan {
            decoder,
            stored_order_index,
            column_decoders: source_columns
                .chunks(1)
                .map(select_columns)
                .collect::<Result<_>>()?,
            implied_columns,
            partial_plans,
            uses_partition,
            projection,
        });
        // Each column's decoder has a mask of all leaves.
        let column_bytes = BYTES_PER_COLUMN + file.physical_schema.len() / 8;
        let byte_count = SCHEMA_EXPANSION_RATIO * file.physical_schema.len()
            + plan.column_decoders.len() * column_bytes;
        self.file_plans.insert(key, plan.clone(), byte_count);
        Ok(plan)
    }

    /// Returns whether column `decoded_index` is a part of the key.
    pub fn is_key_column(&self, decoded_index: usize) -> bool {
        self.key_indexes.contains(&decoded_index)
    }

    /// Returns the value that `key` has in column `decoded_index`, if that is one of its parts.
    pub fn find_key_part(&self, key: &Key, decoded_index: usize) -> Option<Key> {
        let part_index = self
            .key_indexes
            .iter()
            .position(|index| *index == decoded_index)?;
        Some(Key::from_bytes(
            key.split_parts(self.key_indexes.len())?[part_index],
        ))
    }

    /// Returns whether every row of a decoded batch holds `key`.
    pub fn has_only_key(
        &self,
        batch: &RecordBatch,
        key: &Key,
    ) -> Result<bool, UnsupportedColumnType> {
        let arrays = self.key_indexes.iter().map(|index| batch.column(*index));
        Ok(KeyColumns::new(arrays)?.contains_only(key))
    }

    /// Returns the order values of a decoded batch, if the index has an order column.
    pub fn read_order_values(&self, batch: &RecordBatch) -> Result<Option<Int64Array>> {
        Ok(self
            .order_column
            .map(|column| read_order_values(batch.column(column.index)))
            .transpose()?)
    }
}

/// Returns the index of `field_id`, appending it if absent.
fn insert_unique(field_ids: &mut Vec<i32>, field_id: i32) -> usize {
    field_ids
        .iter()
        .position(|id| *id == field_id)
        .unwrap_or_else(|| {
            field_ids.push(field_id);
            field_ids.len() - 1
        })
}

fn resolve_columns(schema: &TableSchema, columns: &Columns) -> Result<Vec<i32>> {
    let mut field_ids = Vec::new();
    for name in columns.names() {
        insert_unique(
            &mut field_ids,
            ColumnPath::from_name(schema, name)?.root_field_id,
        );
    }
    if field_ids.is_empty() {
        return Err(
            ErrorCode::BadRequest.with_message("columns is empty; omit it to get all columns")
        );
    }
    Ok(field_ids)
}
