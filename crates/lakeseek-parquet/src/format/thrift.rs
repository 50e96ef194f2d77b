//! The Thrift compact protocol.

use super::reader::ByteReader;
use crate::error::{Result, decode_error, ensure_valid};

pub const TRUE: u8 = 1;
pub const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
pub const I32: u8 = 5;
pub const I64: u8 = 6;
const DOUBLE: u8 = 7;
pub const BINARY: u8 = 8;
pub const LIST: u8 = 9;
const SET: u8 = 10;
const MAP: u8 = 11;
pub const STRUCT: u8 = 12;
const UUID: u8 = 13;

/// Bounds the recursion of skipping unknown fields.
const MAX_DEPTH: u32 = 32;

impl<'a> ByteReader<'a> {
    /// Calls `visit` with each field's id and type. It must read or skip the field's value.
    #[inline(always)]
    pub fn read_struct(
        &mut self,
        mut visit: impl FnMut(&mut Self, i16, u8) -> Result<()>,
    ) -> Result<()> {
        let mut field_id = 0;
        while let Some(field_type) = self.read_field_header(&mut field_id)? {
            visit(self, field_id, field_type)?;
        }
        Ok(())
    }

    /// Advances `field_id` to the next field and returns its type, or `None` at the struct's end.
    #[inline(always)]
    pub fn read_field_header(&mut self, field_id: &mut i16) -> Result<Option<u8>> {
        let header = self.read_byte()?;
        if header == 0 {
            return Ok(None);
        }
        *field_id = match header >> 4 {
            0 => self.read_integer()?,
            delta => field_id.wrapping_add(delta.into()),
        };
        Ok(Some(header & 0x0f))
    }

    /// Calls `visit` at each element of a list of structs. It must read the element.
    pub fn read_struct_list(
        &mut self,
        mut visit: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        (0..self.read_struct_count()?).try_for_each(|_| visit(self))
    }

    /// Reads the header of a list of structs, and returns its length.
    pub fn read_struct_count(&mut self) -> Result<usize> {
        let (length, element_type) = self.read_list_header()?;
        ensure_valid!(
            length == 0 || element_type == STRUCT,
            "expected a list of structs, found Thrift element type {element_type}"
        );
        Ok(length)
    }

    fn read_list_header(&mut self) -> Result<(usize, u8)> {
        let header = self.read_byte()?;
        let length = match header >> 4 {
            15 => self.read_count()?,
            length => length.into(),
        };
        Ok((length, header & 0x0f))
    }

    #[inline(always)]
    pub fn read_binary(&mut self) -> Result<&'a [u8]> {
        let length = self.read_count()?;
        self.read_bytes(length)
    }

    #[inline(always)]
    pub fn skip_field(&mut self, field_type: u8) -> Result<()> {
        self.skip_nested_field(field_type, 0)
    }

    #[inline(always)]
    fn skip_nested_field(&mut self, field_type: u8, depth: u32) -> Result<()> {
        match field_type {
            // A boolean field's value is its type.
            TRUE | FALSE => Ok(()),
            _ => self.skip_value(field_type, depth),
        }
    }

    /// Consumes at least one byte, so that the input's length bounds every loop. Nearly all of a
    /// footer's values are integers and strings, which take less time than a call.
    #[inline(always)]
    fn skip_value(&mut self, value_type: u8, depth: u32) -> Result<()> {
        match value_type {
            I16 | I32 | I64 => self.read_varint().map(drop),
            BINARY => self.read_binary().map(drop),
            _ => self.skip_other_value(value_type, depth),
        }
    }

    fn skip_other_value(&mut self, value_type: u8, depth: u32) -> Result<()> {
        ensure_valid!(
            depth < MAX_DEPTH,
            "Thrift nesting exceeds {MAX_DEPTH} levels"
        );
        match value_type {
            TRUE | FALSE | BYTE => self.read_byte().map(drop),
            DOUBLE => self.read_bytes(8).map(drop),
            UUID => self.read_bytes(16).map(drop),
            LIST | SET => {
                let (length, element_type) = self.read_list_header()?;
                (0..length).try_for_each(|_| self.skip_value(element_type, depth + 1))
            }
            MAP => {
                let length = self.read_count()?;
                let types = if length == 0 { 0 } else { self.read_byte()? };
                (0..length).try_for_each(|_| {
                    self.skip_value(types >> 4, depth + 1)?;
                    self.skip_value(types & 0x0f, depth + 1)
                })
            }
            STRUCT => self.read_struct(|reader, _, field_type| {
                reader.skip_nested_field(field_type, depth + 1)
            }),
            _ => Err(decode_error!(Corrupt, "unknown Thrift type {value_type}")),
        }
    }
}
