//! Converts keys to the values of the other columns that have had the key column's name, and
//! attributes the copies of those values to the keys.

use std::collections::BTreeSet;

use lakeseek_source::{Field, TableSchema, TableState};
use lakeseek_types::{Key, KeyCodec, KeySpec, KeyType};

use super::{NodeCounts, StoreSearch};

/// Another column that has had the key column's name, or such a column or the key column in
/// another type.
pub struct Namesake {
    /// Contains `field`.
    pub schema: TableSchema,
    pub field: Field,
    pub key_type: KeyType,
    /// Whether the column now has another type than `field`.
    pub is_retyped: bool,
    pub values: Vec<Key>,
    /// For each of `values`, the index of the key that it equals.
    pub key_indexes: Vec<usize>,
}

#[derive(Default)]
pub struct Namesakes {
    pub columns: Vec<Namesake>,
    /// One for each column whose search cannot prove that a key is absent.
    pub errors: Vec<String>,
}

impl Namesakes {
    /// `keys` are values of the columns `spec` of `served_schema`, and `key_texts` are the
    /// requested spellings.
    pub fn find(
        table: &TableState,
        served_schema: &TableSchema,
        spec: KeySpec,
        codec: &KeyCodec,
        keys: &[Key],
        key_texts: &[String],
    ) -> Self {
        let mut namesakes = Self::default();
        if !served_schema.is_plain_key(spec) {
            let fields = spec
                .field_ids()
                .iter()
                .filter_map(|id| served_schema.find_column(*id));
            let reused = fields.filter(|field| {
                table.iter_other_types(field).next().is_some()
                    || !table.list_namesake_columns(field.id).is_empty()
            });
            namesakes.errors.extend(reused.map(|field| {
                format!(
                    "the key column {:?} has had another type or field id, in which a key of several \
                     columns or of a struct member is not searched",
                    field.name
                )
            }));
            return namesakes;
        }
        let (key_field_id, key_type) = (spec.get_leading_id(), codec.part_types()[0]);
        let list_retyped = |field_id, schema: &TableSchema| {
            let schemas = table.list_retyped_schemas(schema, field_id).into_iter();
            schemas.map(move |schema| (field_id, schema, true))
        };
        let mut columns = Vec::from_iter(list_retyped(key_field_id, served_schema));
        for (field_id, schema) in table.list_namesake_columns(key_field_id) {
            columns.extend(list_retyped(field_id, &schema));
            columns.push((field_id, schema, false));
        }
        for (field_id, schema, is_retyped) in columns {
            let field = schema.find_by_id(field_id).cloned();
            let column_type = field.as_ref().and_then(Field::key_type);
            if !column_type.is_some_and(|other| has_known_conversion(key_type, other)) {
                namesakes.errors.push(format!(
                    "the column with field id {field_id} has had the key column's name, and a type with no certain conversion from the key's"
                ));
            }
            let Some((field, column_type)) = field.zip(column_type) else {
                continue;
            };
            let pairs = keys
                .iter()
                .zip(key_texts)
                .enumerate()
                .flat_map(|(index, (key, text))| {
                    let values = convert_key(key, text, key_type, column_type);
                    values.into_iter().map(move |value| (value, index))
                });
            let (values, key_indexes) = pairs.unzip();
            namesakes.columns.push(Namesake {
                schema,
                field,
                key_type: column_type,
                is_retyped,
                values,
                key_indexes,
            });
        }
        namesakes
    }
}

/// What the index store and the nodes hold of one column's values.
pub struct IndexCopies {
    pub store: StoreSearch,
    pub nodes: Vec<NodeCounts>,
}

impl IndexCopies {
    /// Adds `other`, the copies of `column.values`, to these copies of `keys`.
    pub fn add_copies(&mut self, other: Self, column: &Namesake, keys: &[Key]) {
        for (value, index) in column.values.iter().zip(&column.key_indexes) {
            let objects = self.store.copies.entry(keys[*index].clone()).or_default();
            for found in other.store.copies.get(value).into_iter().flatten() {
                if objects.iter().all(|object| object.url != found.url) {
                    objects.push(found.clone());
                }
            }
        }
        self.store.errors.extend(other.store.errors);
        self.store.errors.sort_unstable();
        self.store.errors.dedup();
        for (node, result) in other.nodes {
            let Some((_, totals)) = self.nodes.iter_mut().find(|(own, _)| own.id == node.id) else {
                self.nodes
                    .push((node, Err("it joined during the search".into())));
                continue;
            };
            match (totals, result) {
                (Ok(totals), Ok(counts)) => {
                    for (copies, index) in counts.iter().zip(&column.key_indexes) {
                        totals[*index].record_count += copies.record_count;
                        totals[*index].cached_result_count += copies.cached_result_count;
                    }
                }
                (totals, Err(error)) => *totals = Err(error),
                (Err(_), Ok(_)) => {}
            }
        }
    }
}

/// Returns whether [`convert_key`] gives every value of `column_type` that equals a key. Bytes can
/// be in any encoding, and so can a date in a number. A string has many spellings of another type.
fn has_known_conversion(key_type: KeyType, column_type: KeyType) -> bool {
    use KeyType::{Binary, Date, Decimal, Fixed, Int, Long, String};
    match (key_type, column_type) {
        (Binary | Fixed { .. }, Binary | Fixed { .. }) | (String, String) => true,
        (Binary | Fixed { .. }, _)
        | (_, Binary | Fixed { .. } | String)
        | (Date, Int | Long | Decimal { .. })
        | (Int | Long | Decimal { .. }, Date) => false,
        _ => true,
    }
}

/// Returns the values of `column_type` that `text`, or a canonical spelling of `key`, denotes.
fn convert_key(key: &Key, text: &str, key_type: KeyType, column_type: KeyType) -> BTreeSet<Key> {
    let canonical_text = key_type.format_key(key);
    let has_fraction = matches!(key_type, KeyType::Decimal { scale } if scale > 0);
    let shortest_text = canonical_text
        .as_deref()
        .filter(|_| has_fraction)
        .map(|text| text.trim_end_matches('0').trim_end_matches('.'));
    [Some(text), canonical_text.as_deref(), shortest_text]
        .into_iter()
        .filter_map(|text| column_type.parse_key(text?).ok())
        .collect()
}
