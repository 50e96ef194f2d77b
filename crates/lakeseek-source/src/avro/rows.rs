//! Reads the columns of delete files in the Avro format.

use arrow::array::ArrayRef;

use super::container::{AvroFile, DecodeError, Decoder};
use super::schema::{AvroField, AvroType};
use super::values::convert_value;
use crate::schema::{convert_scalars, get_leaf, is_same_name};
use crate::{DeleteFile, Field, FieldIds, Scalar, TableError};

const BATCH_ROW_COUNT: usize = 32 << 10;
const BATCH_VALUE_BYTES: usize = 4 << 20;

/// Passes batches of the primitive fields at the ends of `paths` to `visit_batch`.
pub(crate) fn read_avro_columns(
    bytes: &[u8],
    file: &DeleteFile,
    paths: &[Field],
    mut visit_batch: impl FnMut(&[ArrayRef]) -> Result<(), TableError>,
) -> Result<(), TableError> {
    let mut columns = vec![Vec::new(); paths.len()];
    let mut flush_batch = |columns: &mut Vec<Vec<Scalar>>| {
        let arrays = columns.iter_mut().zip(paths).map(|(values, path)| {
            let data_type = get_leaf(path).to_arrow_type(FieldIds::Omit).ok();
            data_type
                .and_then(|data_type| convert_scalars(&std::mem::take(values), &data_type))
                .ok_or_else(|| build_value_error(path).with_path(&file.path))
        });
        visit_batch(&arrays.collect::<Result<Vec<_>, _>>()?)
    };
    let (mut value_bytes, mut targets) = (0, None);
    let read_row = |decoder: &mut Decoder, record_type: &AvroType| {
        let targets = match &mut targets {
            Some(targets) => targets,
            None => targets.insert(resolve_targets(record_type, paths)?),
        };
        columns
            .iter_mut()
            .for_each(|values| values.push(Scalar::Null));
        read_leaves(decoder, record_type, &mut Vec::new(), targets, &mut columns)?;
        for values in &columns {
            if let Some(Scalar::Bytes(value)) = values.last() {
                value_bytes += value.len();
            }
        }
        if columns[0].len() == BATCH_ROW_COUNT || value_bytes >= BATCH_VALUE_BYTES {
            value_bytes = 0;
            flush_batch(&mut columns)?;
        }
        Ok(())
    };
    AvroFile::parse(bytes)
        .and_then(|avro| avro.read_records(read_row))
        .map_err(|error| error.with_path(&file.path))?;
    flush_batch(&mut columns)
}

/// A primitive field, with its index in each enclosing Avro record.
type Target<'a> = (&'a Field, Vec<usize>);

fn resolve_targets<'a>(
    root: &AvroType,
    paths: &'a [Field],
) -> Result<Vec<Target<'a>>, DecodeError> {
    let resolve_target = |mut field: &'a Field| {
        let (mut avro_type, mut indexes) = (root, Vec::new());
        loop {
            let stored = avro_type.get_fields();
            let has_id = |stored: &AvroField| stored.field_id == Some(field.id.into());
            let has_name = |stored: &AvroField| {
                stored.field_id.is_none() && is_same_name(&stored.name, &field.name)
            };
            let index = stored
                .iter()
                .position(has_id)
                .or_else(|| stored.iter().position(has_name))
                .ok_or_else(|| format!("it has no column {:?}", field.name))?;
            indexes.push(index);
            match field.children().first() {
                Some(child) => (field, avro_type) = (child, &stored[index].avro_type),
                None => return Ok((field, indexes)),
            }
        }
    };
    paths.iter().map(resolve_target).collect()
}

/// Overwrites the last value of each of `columns` whose target is in the record at `indexes`.
fn read_leaves(
    decoder: &mut Decoder,
    record_type: &AvroType,
    indexes: &mut Vec<usize>,
    targets: &[Target],
    columns: &mut [Vec<Scalar>],
) -> Result<(), DecodeError> {
    for (index, AvroField { avro_type, .. }) in decoder.read_fields(record_type)?.iter().enumerate()
    {
        indexes.push(index);
        match targets
            .iter()
            .position(|(_, target)| target.starts_with(indexes))
        {
            None => decoder.skip_value(avro_type)?,
            Some(column) if targets[column].1 == *indexes => {
                let (field, (value, logical_type)) =
                    (targets[column].0, decoder.read_scalar(avro_type)?);
                let value = convert_value(value, logical_type, &field.field_type);
                columns[column].pop();
                columns[column].push(value.ok_or_else(|| build_value_error(field))?);
            }
            Some(_) => read_leaves(decoder, avro_type, indexes, targets, columns)?,
        }
        indexes.pop();
    }
    Ok(())
}

fn build_value_error(field: &Field) -> DecodeError {
    format!("column {:?} holds a value of another type", field.name).into()
}
