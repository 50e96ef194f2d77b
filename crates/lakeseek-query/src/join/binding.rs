//! Resolves the names of joins, and reads the joined columns of decoded rows.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StructArray};
use arrow::datatypes::{DataType, Fields};
use lakeseek_index::resident::Matches;
use lakeseek_source::{Field, FieldIds, FieldType, TableSchema};
use lakeseek_types::wire::JoinConfig;
use parking_lot::Mutex;

use super::execution::PinnedVersion;
use super::loading::select_fields;
use crate::error::{ErrorCode, LookupError, Result};
use crate::expression::ColumnPath;
use crate::memory::{ROW_COPY_COUNT, TransientMemory};
use crate::{Operation, Query, QueryLimits};

/// Binds each join that a request uses once.
pub(crate) struct JoinBinder<'a> {
    query: &'a Query,
    bound_joins: RefCell<Vec<Arc<BoundJoin>>>,
}

/// A join, as one version of each index determines it.
pub(crate) struct BoundJoin {
    /// A struct of the joined columns, with the name of the join.
    pub field: Field,
    /// The column whose values are keys of the joined index.
    pub key_column: ColumnPath,
    members: Fields,
    /// For each member, its index among the resident columns.
    column_indexes: Vec<usize>,
    pin: Arc<PinnedVersion>,
    limits: QueryLimits,
    memory: TransientMemory,
    /// Whether the joined columns of a batch of rows can outlast the join of the next.
    keeps_columns: bool,
    /// The root of `key_column` in the last batch, which its other joined columns need too.
    last_matches: Mutex<Option<(ArrayRef, Arc<Matches>)>>,
}

impl<'a> JoinBinder<'a> {
    pub fn new(query: &'a Query) -> Self {
        Self {
            query,
            bound_joins: RefCell::default(),
        }
    }

    /// Returns `None` if the index has no join `name`.
    pub fn bind_join(&self, name: &str, schema: &TableSchema) -> Result<Option<Arc<BoundJoin>>> {
        let Some(joins) = self.query.joins.get() else {
            return Ok(None);
        };
        let Some(join) = joins.find_join(name) else {
            return Ok(None);
        };
        let mut bound_joins = self.bound_joins.borrow_mut();
        if let Some(bound) = bound_joins.iter().find(|bound| bound.field.name == name) {
            return Ok(Some(bound.clone()));
        }
        let pin = joins.pin_version(join)?;
        let (key_column, members) = resolve_join(&join.config, schema, &pin.version.fields)?;
        let (column_indexes, members): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        let to_arrow = |member: &Field| member.to_arrow(FieldIds::Omit);
        let bound = Arc::new(BoundJoin {
            members: members.iter().map(to_arrow).collect::<Result<_, _>>()?,
            field: Field::optional(key_column.root_field_id, name, FieldType::Struct(members)),
            key_column,
            column_indexes,
            pin,
            limits: joins.limits.clone(),
            memory: self.query.memory.create_transient(),
            keeps_columns: self.query.operation == Operation::Batch,
            last_matches: Mutex::default(),
        });
        bound_joins.push(bound.clone());
        Ok(Some(bound))
    }

    /// Returns a hash of the definitions, schemas and rows of the bound joins, or 0 without any. It
    /// is equal on all nodes.
    pub fn compute_digest(&self) -> u128 {
        let hash_join = |bound: &Arc<BoundJoin>| {
            let definition = (&bound.field, bound.key_column.field.name());
            let content = (definition, bound.pin.version.table.get_digest());
            let bytes = postcard::to_stdvec(&content).expect("a field is serializable");
            xxhash_rust::xxh3::xxh3_128(&bytes)
        };
        let bound_joins = self.bound_joins.borrow();
        bound_joins
            .iter()
            .map(hash_join)
            .fold(0, u128::wrapping_add)
    }
}

/// Returns the join's column of `schema`, and those of `resident_fields` that it lists, with their
/// indexes.
pub(super) fn resolve_join(
    config: &JoinConfig,
    schema: &TableSchema,
    resident_fields: &[Field],
) -> Result<(ColumnPath, Vec<(usize, Field)>)> {
    let build_error = |cause: &dyn std::fmt::Display| {
        ErrorCode::UnsupportedColumn.with_message(format_args!("join {:?}: {cause}", config.name))
    };
    if schema.find_by_name(&config.name).is_some() {
        return Err(build_error(
            &"the table has a column of that name; rename the join",
        ));
    }
    let key_column = ColumnPath::from_name(schema, &config.column);
    let key_column = key_column.map_err(|error| build_error(&error))?;
    let key_field = &resident_fields[0];
    let key_type = key_field.to_arrow(FieldIds::Omit)?;
    if !are_keys_comparable(key_column.field.data_type(), key_type.data_type()) {
        return Err(build_error(&format_args!(
            "column {:?} does not have the type of {:?}, the key of index {}, which is {}",
            config.column, key_field.name, config.index, key_field.field_type
        )));
    }
    let is_listed =
        |field: &Field| (config.columns.as_ref()).is_none_or(|it| it.contains(&field.name));
    let fields = resident_fields.iter().cloned().enumerate();
    let members = Vec::from_iter(fields.filter(|(_, field)| is_listed(field)));
    let is_missing = |name: &&String| members.iter().all(|(_, field)| field.name != **name);
    match config.columns.iter().flatten().find(is_missing) {
        Some(name) => Err(build_error(&format_args!(
            "columns lists {name:?}, which is no readable column of index {}",
            config.index
        ))),
        None => Ok((key_column, members)),
    }
}

/// Fails as a lookup would, if the schemas do not allow the join. `key_name` is of `joined_schema`.
pub fn check_join(
    config: &JoinConfig,
    schema: &TableSchema,
    (joined_schema, key_name): (&TableSchema, &str),
) -> Result<()> {
    let fields = select_fields(joined_schema, joined_schema.find_by_name(key_name), None)?;
    resolve_join(config, schema, &fields).map(drop)
}

/// Returns whether equal values of both types have equal encodings.
fn are_keys_comparable(left: &DataType, right: &DataType) -> bool {
    use DataType::{Binary, Decimal128, FixedSizeBinary, Int32, Int64};
    match (left, right) {
        (Int32 | Int64, Int32 | Int64) => true,
        (Binary, FixedSizeBinary(_)) | (FixedSizeBinary(_), Binary) => true,
        (Decimal128(_, left_scale), Decimal128(_, right_scale)) => left_scale == right_scale,
        _ => left == right,
    }
}

impl BoundJoin {
    /// Returns one member, or for `None` the struct of all, which is null without a match.
    pub fn read_values(
        &self,
        batch: &RecordBatch,
        member_index: Option<usize>,
    ) -> Result<ArrayRef> {
        let matches = self.find_matches(batch)?;
        let check_bytes = |byte_count| {
            self.limits.check_response_size(byte_count)?;
            self.memory.add_bytes(ROW_COPY_COUNT as usize * byte_count)
        };
        let build_member = |index: usize| {
            let (column, data_type) = (self.column_indexes[index], self.members[index].data_type());
            (self.pin.version.table).build_column(&matches, column, data_type, check_bytes)
        };
        let Some(index) = member_index else {
            let columns = (0..self.members.len()).map(build_member);
            let (columns, nulls) = (columns.collect::<Result<_>>()?, matches.build_validity());
            let values = StructArray::try_new(self.members.clone(), columns, Some(nulls))?;
            return Ok(Arc::new(values));
        };
        build_member(index)
    }

    fn find_matches(&self, batch: &RecordBatch) -> Result<Arc<Matches>> {
        let (root, mut last) = (self.key_column.get_root(batch)?, self.last_matches.lock());
        if let Some((_, matches)) = last.as_ref().filter(|(it, _)| Arc::ptr_eq(it, root)) {
            return Ok(matches.clone());
        }
        let table = &self.pin.version.table;
        let matches = Arc::new(table.find_rows(&self.key_column.read_values(batch)?)?);
        self.pin.record_matches(&matches);
        if matches.has_duplicate {
            return Err(self.build_duplicate_error());
        }
        match self.keeps_columns {
            true => self.memory.add_bytes(matches.count_memory_bytes())?,
            false => self.memory.resize(matches.count_memory_bytes())?,
        }
        *last = Some((root.clone(), matches.clone()));
        Ok(matches)
    }

    fn build_duplicate_error(&self) -> LookupError {
        ErrorCode::AmbiguousJoin.with_message(format_args!(
            "join {:?}: a value of {:?} matches several rows of index {}, whose key must be unique",
            self.field.name,
            self.key_column.field.name(),
            self.pin.resident.name
        ))
    }
}
