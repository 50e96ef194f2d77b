//! Resolves an index's settings against its table.

use arrow::array::{ArrayRef, new_empty_array};
use lakeseek_metadata::{ConfiguredDefinition, IncludedColumn, IndexDefinition};
use lakeseek_source::{Field, TableState};
use lakeseek_storage::{Location, Storage};
use lakeseek_types::{KeyColumn, KeyNames, KeySpec, OrderType, Sums};

use crate::error::{IndexingError, Result};
use crate::sort_columns::{SortColumnResolver, find_value_column, is_dropped_column};

/// Finds the field ids of the `configured` columns, and checks their types.
///
/// A name that `resolver.previous`, an earlier definition on the same table, has resolved keeps its field id
/// for as long as the field exists, so an index follows a renamed column. `resolver` finds the key
/// and order columns.
///
/// An order or sum column that the table or one of the `established` settings once had is no
/// misspelling. If the table has lost it, it is omitted, because indexing must go on to apply
/// deletes. So is any unknown included column, since the data files can answer in its place.
/// If `established` is `None`, every column must exist.
pub(crate) fn resolve_definition(
    configured: &ConfiguredDefinition,
    resolver: &SortColumnResolver,
    established: Option<&[&ConfiguredDefinition]>,
) -> Result<IndexDefinition> {
    let (table, previous) = (resolver.table, resolver.previous);
    let is_lost = |name: &String, has_column: &dyn Fn(&ConfiguredDefinition) -> bool| {
        let is_dropped = is_dropped_column(table, name);
        established.is_some_and(|others| is_dropped || others.iter().copied().any(has_column))
    };
    let mut definition = IndexDefinition {
        key: resolve_key(&configured.key_columns, resolver)?,
        configured: configured.clone(),
        ..IndexDefinition::default()
    };
    if let Some(name) = &configured.order_column {
        let has_column = |other: &ConfiguredDefinition| other.order_column.as_ref() == Some(name);
        let known_id = resolver.find_order_id(name)?;
        let check_order = |array: ArrayRef| Ok(OrderType::try_from(array.data_type()).map(drop)?);
        match resolve_column(table, "order_column", name, known_id, check_order) {
            Err(_) if is_lost(name, &has_column) => {}
            result => definition.order_field_id = Some(result?),
        }
    }
    for name in &configured.sum_columns {
        let known_id = previous.and_then(|previous| previous.find_sum_id(name));
        let check_sum = |array| Ok(Sums::default().add_rows(&[array], 0..0)?);
        match resolve_column(table, "sum_columns", name, known_id, check_sum) {
            Err(_) if is_lost(name, &|other| other.sum_columns.contains(name)) => {
                definition.missing_sum_columns.push(name.clone());
            }
            result => definition.sum_field_ids.push(result?),
        }
    }
    if !configured.included_columns.is_empty() {
        let columns =
            resolve_included_columns(&definition, table, previous, established.is_none())?;
        definition.included_columns = Some(columns);
    }
    Ok(definition)
}

fn resolve_key(names: &KeyNames, resolver: &SortColumnResolver) -> Result<KeySpec> {
    let (table, setting, mut field_ids) = (resolver.table, names.get_setting(), Vec::new());
    for (part_index, name) in names.iter().enumerate() {
        let known_id = resolver.find_key_id(names, part_index)?;
        let known = known_id.and_then(|id| table.schema.find_column(id));
        let Some(field) = known.or_else(|| table.schema.find_column_by_name(name)) else {
            let fields = [&table.schema.fields[..], &table.schema.list_members()].concat();
            return Err(build_unknown_column_error(setting, name, &fields));
        };
        check_column_type(table, name, field.id, |array| {
            Ok(KeyColumn::new(&array).map(drop)?)
        })?;
        field_ids.push(field.id);
    }
    KeySpec::new(&field_ids).map_err(|error| IndexingError::InvalidDefinition(error.to_string()))
}

/// Omits the key and order columns, which every row has.
fn resolve_included_columns(
    definition: &IndexDefinition,
    table: &TableState,
    previous: Option<&IndexDefinition>,
    is_strict: bool,
) -> Result<Vec<IncludedColumn>> {
    let configured = &definition.configured;
    let mut columns = Vec::new();
    for name in &configured.included_columns {
        let known_id = previous.and_then(|previous| previous.find_included_id(name));
        let is_implied_name =
            configured.key_columns.contains(name) || Some(name) == configured.order_column.as_ref();
        let field_id = match resolve_column(table, "included_columns", name, known_id, |_| Ok(())) {
            Err(_) if !is_strict || is_implied_name => continue,
            result => result?,
        };
        if !is_implied_name
            && definition.key.find_part(field_id).is_none()
            && Some(field_id) != definition.order_field_id
        {
            let (name, field_id) = (name.clone(), Some(field_id));
            columns.push(IncludedColumn { name, field_id });
        }
    }
    Ok(columns)
}

fn resolve_column(
    table: &TableState,
    setting: &str,
    name: &str,
    known_id: Option<i32>,
    check_type: impl Fn(ArrayRef) -> anyhow::Result<()>,
) -> Result<i32> {
    let schema = &table.schema;
    let Some(field) = find_value_column(table, name, known_id) else {
        if let Some((parent, _)) = name.split_once('.')
            && schema.find_by_name(parent).is_some_and(|field| {
                matches!(field.field_type, lakeseek_source::FieldType::Struct(_))
            })
        {
            return Err(IndexingError::InvalidDefinition(format!(
                "{setting} names {name:?}, a member of the struct {parent:?}; only top-level columns \
                 are supported"
            )));
        }
        return Err(build_unknown_column_error(setting, name, &schema.fields));
    };
    check_column_type(table, name, field.id, check_type)?;
    Ok(field.id)
}

fn build_unknown_column_error(setting: &str, name: &str, fields: &[Field]) -> IndexingError {
    let mut names: Vec<_> = fields.iter().map(|field| &field.name).collect();
    names.sort_by_cached_key(|candidate| strsim::damerau_levenshtein(candidate, name));
    names.truncate(3);
    IndexingError::InvalidDefinition(format!(
        "{setting} names {name:?}, which is not a column of the table; the nearest names are \
         {names:?}"
    ))
}

fn check_column_type(
    table: &TableState,
    name: &str,
    field_id: i32,
    check_type: impl Fn(ArrayRef) -> anyhow::Result<()>,
) -> Result<()> {
    (table.schema.build_arrow_schema(&[field_id]))
        .map_err(Into::into)
        .and_then(|selected| check_type(new_empty_array(selected.field(0).data_type())))
        .map_err(|error| IndexingError::InvalidDefinition(format!("column {name:?}: {error}")))
}

/// Returns how `location` overlaps one of the locations of `table`, if it does.
pub(crate) fn describe_overlap(
    storage: &Storage,
    location: &Location,
    table: &TableState,
) -> Option<String> {
    table.locations.iter().find_map(|url| {
        let table_location = storage.resolve_location(url);
        if table_location.contains(location) {
            return Some(format!(
                "is inside the table's location {url}, where orphan-file removal would delete it"
            ));
        }
        location.contains(&table_location).then(|| {
            format!("contains the table's location {url}, so deleting it would delete the table")
        })
    })
}

/// Fails if the index store and `table` overlap, because each has a cleanup that deletes the
/// other's files.
pub(crate) fn check_index_location(
    storage: &Storage,
    index_store: &str,
    table: &TableState,
) -> Result<()> {
    let location = Location::from_url(storage.config(), index_store);
    match describe_overlap(storage, &location, table) {
        Some(overlap) => Err(IndexingError::InvalidDefinition(format!(
            "index_store {overlap}; stop all nodes, move the objects below {index_store} to a \
             prefix of their own, and set index_store to that prefix"
        ))),
        None => Ok(()),
    }
}
