//! Rewrites the annotations that the specification accepts and the `parquet` crate rejects. No leaf's
//! levels or stored values change.

use std::sync::Arc;

use lakeseek_types::varint::write_varint;
use parquet::basic::{ConvertedType, LogicalType, Repetition};
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

use crate::error::Result;
use crate::format::reader::ByteReader;
use crate::format::thrift;

/// The Thrift field header of `FileMetaData.schema`.
const SCHEMA_FIELD_HEADER: u8 = 2 << 4 | thrift::LIST;
/// The header of a list of structs whose length follows.
const LONG_LIST_HEADER: u8 = 15 << 4 | thrift::STRUCT;
// The field ids of `SchemaElement`.
const TYPE_FIELD: i16 = 1;
const CONVERTED_TYPE_FIELD: i16 = 6;
const SCALE_FIELD: i16 = 7;
const LOGICAL_TYPE_FIELD: i16 = 10;
// Zigzag-encoded values of those fields.
const BYTE_ARRAY: &[u8] = &[2 * 6];
const FIXED_LEN_BYTE_ARRAY: &[u8] = &[2 * 7];
const DECIMAL: &[u8] = &[2 * 5];

/// The id, the Thrift type and the encoded value of each field of a schema element.
type Element<'a> = Vec<(i16, u8, &'a [u8])>;

/// Parses a Thrift list of schema elements.
pub(crate) fn decode_elements(mut reader: ByteReader) -> Result<SchemaDescriptor> {
    let mut elements = Vec::new();
    reader.read_struct_list(|reader| {
        let mut element = Element::new();
        reader.read_struct(|reader, field_id, field_type| {
            let start = reader.remaining;
            reader.skip_field(field_type)?;
            element.push((
                field_id,
                field_type,
                &start[..start.len() - reader.remaining.len()],
            ));
            Ok(())
        })?;
        elements.push(normalize_element(element)?);
        Ok(())
    })?;
    let mut footer = vec![SCHEMA_FIELD_HEADER, LONG_LIST_HEADER];
    write_varint(&mut footer, elements.len() as u64);
    for element in elements {
        for (field_id, field_type, value) in element {
            footer.push(field_type);
            write_varint(&mut footer, 2 * field_id as u64);
            footer.extend_from_slice(value);
        }
        footer.push(0);
    }
    let root = ParquetMetaDataReader::decode_schema(&footer)?.root_schema_ptr();
    Ok(SchemaDescriptor::new(normalize_maps(&root)?))
}

fn normalize_element(mut element: Element) -> Result<Element> {
    element.retain(|(field_id, ..)| (TYPE_FIELD..=LOGICAL_TYPE_FIELD).contains(field_id));
    let find_value = |field_id| Some(element.iter().rfind(|field| field.0 == field_id)?.2);
    let Some(physical_type) = find_value(TYPE_FIELD) else {
        return Ok(element);
    };
    if let Some(logical_type) = find_value(LOGICAL_TYPE_FIELD) {
        let mut is_ignored = false;
        ByteReader::new(logical_type).read_struct(|reader, type_id, field_type| {
            is_ignored = match type_id {
                // STRING, ENUM, JSON and BSON.
                1 | 4 | 12 | 13 => physical_type != BYTE_ARRAY,
                // UUID.
                14 => physical_type != FIXED_LEN_BYTE_ARRAY,
                // The last known type is GEOGRAPHY.
                _ => type_id > 18,
            };
            reader.skip_field(field_type)
        })?;
        element.retain(|(field_id, ..)| !is_ignored || *field_id != LOGICAL_TYPE_FIELD);
    } else if find_value(CONVERTED_TYPE_FIELD) == Some(DECIMAL) && find_value(SCALE_FIELD).is_none()
    {
        element.push((SCALE_FIELD, thrift::I32, &[0]));
    }
    Ok(element)
}

/// Gives a two-level list of maps a third level, and removes `MAP_KEY_VALUE` from a group of entries.
fn normalize_maps(node: &TypePtr) -> Result<TypePtr> {
    let Type::GroupType { basic_info, fields } = node.as_ref() else {
        return Ok(node.clone());
    };
    let is_map = |node: &Type| {
        matches!(
            node.get_basic_info().converted_type(),
            ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE
        )
    };
    let normalize_child = |child| {
        let child = normalize_maps(child)?;
        let info = child.get_basic_info();
        if is_map(node) || !is_map(&child) || info.repetition() != Repetition::REPEATED {
            return Ok(child);
        }
        let is_element =
            basic_info.converted_type() == ConvertedType::LIST && child.get_fields().len() == 1;
        let mut builder = Type::group_type_builder(child.name())
            .with_id(info.has_id().then(|| info.id()))
            .with_fields(child.get_fields().to_vec());
        if is_element {
            let element = builder
                .with_logical_type(Some(LogicalType::Map))
                .with_repetition(Repetition::REQUIRED);
            builder =
                Type::group_type_builder("list").with_fields(vec![Arc::new(element.build()?)]);
        }
        Ok(Arc::new(
            builder.with_repetition(Repetition::REPEATED).build()?,
        ))
    };
    Ok(Arc::new(Type::GroupType {
        basic_info: basic_info.clone(),
        fields: fields.iter().map(normalize_child).collect::<Result<_>>()?,
    }))
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType;
    use parquet::arrow::parquet_to_arrow_schema;
    use parquet::schema::parser::parse_message_type;

    use super::*;

    #[test]
    fn annotations_that_readers_must_accept_or_ignore_are_decoded() {
        let root = [0x2c, 0x48, 1, b'r', 0x15, 2, 0];
        let optional_int32 = [0x15, 2, 0x25, 2, 0x18, 1, b'c'];
        let cases: [(&[u8], _); 4] = [
            // DECIMAL with precision 9 and no scale.
            (&[0x25, 10, 0x25, 18], DataType::Decimal128(9, 0)),
            // UUID, the logical type 99, and DATE.
            (&[0x6c, 0xec, 0, 0], DataType::Int32),
            (&[0x6c, 0x0c, 0xc6, 1, 0, 0], DataType::Int32),
            (&[0x6c, 0x6c, 0, 0], DataType::Date32),
        ];
        for (annotation, expected) in cases {
            let elements = [&root[..], &optional_int32, annotation, &[0]].concat();
            let descriptor = decode_elements(ByteReader::new(&elements)).unwrap();
            let schema = parquet_to_arrow_schema(&descriptor, None).unwrap();
            assert_eq!(schema.field(0).data_type(), &expected);
        }
    }

    #[test]
    fn legacy_maps_get_an_equivalent_layout() {
        let entries = "{ required int32 key; optional int32 value; }";
        let map = format!("group array (MAP) {{ repeated group map (MAP_KEY_VALUE) {entries} }}");
        for (stored, expected) in [
            (
                format!("(LIST) {{ repeated {map} }}"),
                format!("(LIST) {{ repeated group list {{ required {map} }} }}"),
            ),
            (
                format!("{{ repeated group map (MAP_KEY_VALUE) {entries} }}"),
                format!("{{ repeated group map {entries} }}"),
            ),
        ] {
            let [stored, expected] = [stored, expected].map(|group| {
                Arc::new(
                    parse_message_type(&format!("message m {{ optional group c {group} }}"))
                        .unwrap(),
                )
            });
            assert_eq!(normalize_maps(&stored).unwrap(), expected);
            parquet_to_arrow_schema(&SchemaDescriptor::new(expected), None).unwrap();
        }
    }
}
