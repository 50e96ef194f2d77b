//! Groups rows, and sorts the groups. Memory grows with the groups, not with the rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::row::{Row, RowConverter, Rows};
use foldhash::HashMap;
use lakeseek_types::wire::LookupRequest;

use super::accumulator::Accumulator;
use super::aggregate::Aggregate;
use super::column_path::{ColumnPath, create_converter, normalize_floats};
use super::operand::{Operand, Scope};
use super::terms::{list_terms, parse_with_alias};
use crate::error::{ErrorCode, Result};

const MAX_GROUP_COUNT: usize = 100_000;

pub(crate) struct Aggregation {
    group_columns: Vec<Operand>,
    aggregates: Vec<Aggregate>,
    /// Output columns, each with whether it descends. The group columns break all ties.
    sort_keys: Vec<(usize, bool)>,
    limit: Option<usize>,
    pub(super) schema: SchemaRef,
}

pub(crate) struct Aggregator {
    aggregation: Arc<Aggregation>,
    converter: RowConverter,
    group_keys: Rows,
    group_indexes: HashMap<Box<[u8]>, usize>,
    accumulators: Vec<Accumulator>,
}

impl Aggregation {
    pub(super) fn new(request: &LookupRequest, scope: Scope<'_>) -> Result<Self> {
        let (mut group_columns, mut aggregates) = (Vec::new(), Vec::new());
        let (mut fields, mut canonical_texts) = (Vec::new(), Vec::new());
        for term in list_terms("group_by", &request.group_by)? {
            let parse = |text: &str| Operand::from_text(text, "group_by", scope);
            let (operand, text, alias) = parse_with_alias(term, parse)?;
            fields.push(operand.field.clone().with_name(alias.unwrap_or(text)));
            canonical_texts.push(operand.to_string());
            group_columns.push(operand.require_primitive("group_by")?);
        }
        let mut calls = list_terms("aggregates", &request.aggregates)?;
        calls.extend(calls.is_empty().then_some("count"));
        for term in calls {
            let (aggregate, _, alias) =
                parse_with_alias(term, |text| Aggregate::parse(text, scope))?;
            fields.push(
                aggregate
                    .field
                    .clone()
                    .with_name(alias.unwrap_or(aggregate.field.name())),
            );
            canonical_texts.push(aggregate.to_canonical_text());
            aggregates.push(aggregate);
        }
        let names: Vec<_> = fields.iter().map(|field| field.name().as_str()).collect();
        if let Some(index) = (0..names.len()).find(|&index| names[..index].contains(&names[index]))
        {
            return Err(ErrorCode::BadRequest.with_message(format_args!(
                "group_by and aggregates name {:?} twice",
                names[index]
            )));
        }
        let mut sort_keys: Vec<_> = list_terms("order_by", &request.order_by)?
            .into_iter()
            .map(|term| parse_sort_key(term, &names, &canonical_texts, scope))
            .collect::<Result<_>>()?;
        sort_keys.extend((0..group_columns.len()).map(|index| (index, false)));
        Ok(Self {
            group_columns,
            aggregates,
            sort_keys,
            limit: request.limit.map(|limit| limit as usize),
            schema: Arc::new(Schema::new(fields)),
        })
    }

    pub(super) fn list_columns(&self) -> impl Iterator<Item = &ColumnPath> {
        let inputs = self
            .aggregates
            .iter()
            .flat_map(|aggregate| &aggregate.operands);
        self.group_columns
            .iter()
            .chain(inputs)
            .map(|operand| &operand.column)
    }
}

/// `term` has one of the output `names`, or any spelling of an output's expression.
fn parse_sort_key(
    term: &str,
    names: &[&str],
    canonical_texts: &[String],
    scope: Scope<'_>,
) -> Result<(usize, bool)> {
    let find_index = |text: &str| {
        let unquoted = text
            .strip_prefix('"')
            .and_then(|text| text.strip_suffix('"'));
        let find_name = |name: &str| names.iter().position(|other| *other == name);
        find_name(text)
            .or_else(|| find_name(unquoted?))
            .or_else(|| {
                let canonical_text = match Aggregate::parse(text, scope) {
                    Ok(aggregate) => aggregate.to_canonical_text(),
                    Err(_) => Operand::from_text(text, "order_by", scope)
                        .ok()?
                        .to_string(),
                };
                canonical_texts
                    .iter()
                    .position(|other| *other == canonical_text)
            })
    };
    let with_direction = || {
        let (name, direction) = term.trim().rsplit_once(' ')?;
        let is_descending = direction.eq_ignore_ascii_case("desc");
        let index = find_index(name.trim_end())?;
        (is_descending || direction.eq_ignore_ascii_case("asc")).then_some((index, is_descending))
    };
    find_index(term)
        .map(|index| (index, false))
        .or_else(with_direction)
        .ok_or_else(|| {
            ErrorCode::BadRequest.with_message(format_args!(
                "order_by has {term:?}; expected one of {}, with an optional asc or desc",
                names.join(", ")
            ))
        })
}

impl Aggregator {
    pub fn new(aggregation: Arc<Aggregation>) -> Self {
        let columns = aggregation.group_columns.iter();
        let converter = create_converter(columns.map(|column| column.field.data_type()));
        Self {
            group_keys: converter.empty_rows(0, 0),
            converter,
            group_indexes: HashMap::default(),
            accumulators: aggregation
                .aggregates
                .iter()
                .map(Accumulator::new)
                .collect(),
            aggregation,
        }
    }

    pub fn add_rows(&mut self, batch: &RecordBatch) -> Result<()> {
        let group_indexes = self.assign_groups(batch)?;
        let group_count = self.count_groups();
        for (accumulator, aggregate) in self
            .accumulators
            .iter_mut()
            .zip(&self.aggregation.aggregates)
        {
            accumulator.add_rows(aggregate, batch, &group_indexes, group_count)?;
        }
        Ok(())
    }

    /// Returns the bytes of the group keys and of the values that the aggregates hold.
    pub fn count_held_bytes(&self) -> usize {
        self.group_keys.size()
            + self
                .accumulators
                .iter()
                .map(Accumulator::count_held_bytes)
                .sum::<usize>()
    }

    /// Returns the bytes that the groups take beside the values of the answer.
    pub fn count_state_bytes(&self) -> usize {
        let index_bytes = self.group_indexes.capacity() * size_of::<(Box<[u8]>, usize)>();
        index_bytes
            + self
                .accumulators
                .iter()
                .map(Accumulator::count_state_bytes)
                .sum::<usize>()
    }

    /// Without `group_by` there is one group, even of no rows.
    fn count_groups(&self) -> usize {
        match self.aggregation.group_columns.is_empty() {
            true => 1,
            false => self.group_keys.num_rows(),
        }
    }

    fn assign_groups(&mut self, batch: &RecordBatch) -> Result<Vec<usize>> {
        let group_columns = &self.aggregation.group_columns;
        if group_columns.is_empty() {
            return Ok(vec![0; batch.num_rows()]);
        }
        let columns: Vec<_> = group_columns
            .iter()
            .map(|column| column.read_comparable_values(batch))
            .collect::<Result<_>>()?;
        let keys = self.converter.convert_columns(&columns)?;
        let mut find_group = |key: Row<'_>| {
            if let Some(index) = self.group_indexes.get(key.data()) {
                return Ok(*index);
            }
            let index = self.group_keys.num_rows();
            if index == MAX_GROUP_COUNT {
                return Err(ErrorCode::TooManyGroups.with_message(format_args!(
                    "group_by gives more than {MAX_GROUP_COUNT} groups; use from, to or filter"
                )));
            }
            self.group_indexes.insert(key.data().into(), index);
            self.group_keys.push(key);
            Ok(index)
        };
        let mut indexes = Vec::with_capacity(keys.num_rows());
        // Rows are mostly in time order, so those of one period are adjacent.
        let mut previous = None;
        for key in &keys {
            let index = match previous {
                Some((previous_key, index)) if key == previous_key => index,
                _ => find_group(key)?,
            };
            previous = Some((key, index));
            indexes.push(index);
        }
        Ok(indexes)
    }

    pub fn finish(self) -> Result<RecordBatch> {
        let (aggregation, group_count) = (&self.aggregation, self.count_groups());
        let mut columns = self.converter.convert_rows(&self.group_keys)?;
        for (accumulator, aggregate) in self.accumulators.into_iter().zip(&aggregation.aggregates) {
            columns.push(accumulator.finish(aggregate, group_count)?);
        }
        let groups = RecordBatch::try_new(aggregation.schema.clone(), columns)?;
        if group_count <= 1 {
            return Ok(groups);
        }
        let build_sort_column = |&(index, descending): &(usize, bool)| SortColumn {
            values: normalize_floats(groups.column(index).clone()),
            options: Some(SortOptions {
                descending,
                nulls_first: false,
            }),
        };
        let sort_columns: Vec<_> = aggregation
            .sort_keys
            .iter()
            .map(build_sort_column)
            .collect();
        let indexes = lexsort_to_indices(&sort_columns, aggregation.limit)?;
        Ok(take_record_batch(&groups, &indexes)?)
    }
}
