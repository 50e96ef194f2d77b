//! Keys in canonical form, and their text form in requests.

use std::fmt;

use arrow::datatypes::{Decimal128Type, DecimalType};
use base64::prelude::{BASE64_STANDARD, Engine};
use chrono::NaiveDate;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema};

use crate::PerKeyPart;
use crate::decimal::parse_decimal;
use crate::temporal::parse_date;
use crate::varint::{read_varint, write_varint};

/// A non-null key value, as the bytes that Iceberg's bucket transform hashes.
///
/// The form does not change when `int` is promoted to `long` or a decimal is widened. A key of several
/// parts is their concatenation, in which each part but the last follows its length as a varint.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(SmallVec<[u8; 16]>);

impl Key {
    /// Builds a string (UTF-8), binary, fixed or UUID (big-endian) key, or any key from `as_bytes`.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    /// Builds a key from the canonical forms of its parts.
    pub fn from_parts(parts: &[impl AsRef<[u8]>]) -> Self {
        let mut bytes = Vec::with_capacity(parts.iter().map(|part| part.as_ref().len() + 1).sum());
        for (index, part) in parts.iter().enumerate() {
            Self::write_part(&mut bytes, part.as_ref(), index + 1 == parts.len());
        }
        Self(bytes.into())
    }

    #[inline]
    pub(crate) fn write_part(output: &mut Vec<u8>, part: &[u8], is_last: bool) {
        if !is_last {
            write_varint(output, part.len() as u64);
        }
        output.extend_from_slice(part);
    }

    /// The inverse of `from_parts`. Returns `None` if the key does not have `part_count` parts.
    #[inline]
    pub fn split_parts(&self, part_count: usize) -> Option<PerKeyPart<&[u8]>> {
        let (mut parts, mut remaining) = (PerKeyPart::new(), self.as_bytes());
        for _ in 1..part_count {
            let length = read_varint(&mut remaining)?.try_into().ok()?;
            parts.push(remaining.split_off(..length)?);
        }
        parts.push(remaining);
        Some(parts)
    }

    /// Builds an int, long or date (days since 1970) key.
    #[inline]
    pub fn from_i64(value: i64) -> Self {
        Self::from_bytes(&value.to_le_bytes())
    }

    /// Builds a decimal key: the shortest big-endian two's complement of the unscaled value.
    pub fn from_decimal(unscaled: i128) -> Self {
        let sign_bit_count = if unscaled < 0 { !unscaled } else { unscaled }.leading_zeros();
        Self::from_bytes(&unscaled.to_be_bytes()[(sign_bit_count as usize - 1) / 8..])
    }

    /// The inverse of `from_decimal`. Returns `None` for an empty key.
    pub fn to_decimal(&self) -> Option<i128> {
        let sign = i128::from(*self.0.first()? as i8 >> 7);
        let append_byte = |value, byte: &u8| value << 8 | i128::from(*byte);
        Some(self.0.iter().fold(sign, append_byte))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns Iceberg's 31-bit bucket hash: `bucket[N]` is this value modulo N.
    pub fn bucket_hash(&self) -> u32 {
        Self::hash_bytes(&self.0)
    }

    /// Returns `bucket_hash` of the key whose canonical form is `bytes`.
    #[inline]
    pub fn hash_bytes(bytes: &[u8]) -> u32 {
        let hash = match bytes.len() {
            // The constant length of an integer key removes all loops.
            8 => compute_murmur3(&bytes[..8]),
            _ => compute_murmur3(bytes),
        };
        hash & 0x7fff_ffff
    }
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// MurmurHash3 (x86, 32 bits) with seed 0. The `murmur3` crate reads through `io::Read`, which is
/// too slow for a hash of every indexed row.
#[inline(always)]
fn compute_murmur3(bytes: &[u8]) -> u32 {
    let scramble = |word: u32| {
        word.wrapping_mul(0xcc9e_2d51)
            .rotate_left(15)
            .wrapping_mul(0x1b87_3593)
    };
    let (words, remainder) = bytes.as_chunks();
    let mut hash = words.iter().fold(0, |hash: u32, word| {
        let mixed = (hash ^ scramble(u32::from_le_bytes(*word))).rotate_left(13);
        mixed.wrapping_mul(5).wrapping_add(0xe654_6b64)
    });
    hash ^= scramble(
        remainder
            .iter()
            .rfold(0, |word, byte| word << 8 | u32::from(*byte)),
    );
    hash ^= bytes.len() as u32;
    hash = (hash ^ hash >> 16).wrapping_mul(0x85eb_ca6b);
    hash = (hash ^ hash >> 13).wrapping_mul(0xc2b2_ae35);
    hash ^ hash >> 16
}

/// Omits the value, which is personal data.
impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Key({} bytes)", self.0.len())
    }
}

/// The type of a key column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum KeyType {
    Int,
    Long,
    String,
    Binary,
    Fixed { length: u32 },
    Uuid,
    Date,
    Decimal { scale: u8 },
}

/// One object, because the Go clients that are generated for a union need a further module.
impl utoipa::PartialSchema for KeyType {
    fn schema() -> RefOr<Schema> {
        let description =
            "int, long, string, binary, fixed (with length), uuid, date or decimal (with scale)";
        ObjectBuilder::new()
            .description(Some(description))
            .property("type", String::schema())
            .required("type")
            .property("length", u32::schema())
            .property("scale", u8::schema())
            .into()
    }
}

impl utoipa::ToSchema for KeyType {}

/// Text that is not a value of the key's types.
#[derive(Debug, thiserror::Error)]
pub enum InvalidKey {
    #[error("key is not {}", .0.describe_text_form())]
    Value(KeyType),
    /// The first part has the number 1.
    #[error("part {} of the key is not {}", .0, .1.describe_text_form())]
    Part(usize, KeyType),
    #[error("the key has {found} part(s), but the index has {expected} key column(s)")]
    PartCount { found: usize, expected: usize },
}

impl KeyType {
    /// Parses a key as requests spell it, which is how JSON rows spell the column.
    ///
    /// Whitespace around a number, date or UUID is ignored. In a string it is part of the key, and
    /// in base64 it may be a `+` that a URL did not escape.
    pub fn parse_key(self, text: &str) -> Result<Key, InvalidKey> {
        let text = match self {
            Self::String | Self::Binary | Self::Fixed { .. } => text,
            _ => text.trim(),
        };
        let decode_base64 = || {
            BASE64_STANDARD
                .decode(text)
                .ok()
                .map(|bytes| Key(bytes.into()))
        };
        let key = match self {
            Self::Int | Self::Long => text.parse().ok().map(Key::from_i64),
            Self::String => Some(Key::from_bytes(text.as_bytes())),
            Self::Binary => decode_base64(),
            Self::Fixed { length } => decode_base64().filter(|key| key.0.len() == length as usize),
            Self::Uuid => uuid::Uuid::parse_str(text)
                .ok()
                .map(|uuid| Key::from_bytes(uuid.as_bytes())),
            Self::Date => parse_date(text).map(|date| Key::from_i64(date.to_epoch_days().into())),
            Self::Decimal { scale } => parse_decimal(text, scale as i8).map(Key::from_decimal),
        };
        key.ok_or(InvalidKey::Value(self))
    }

    /// The inverse of `parse_key`. Returns `None` if `key` is not of this type.
    pub fn format_key(self, key: &Key) -> Option<String> {
        let bytes = key.as_bytes();
        let integer = bytes.try_into().ok().map(i64::from_le_bytes);
        Some(match self {
            Self::Int | Self::Long => integer?.to_string(),
            Self::String => str::from_utf8(bytes).ok()?.to_owned(),
            Self::Binary | Self::Fixed { .. } => BASE64_STANDARD.encode(bytes),
            Self::Uuid => uuid::Uuid::from_slice(bytes).ok()?.to_string(),
            Self::Date => NaiveDate::from_epoch_days(integer?.try_into().ok()?)?.to_string(),
            Self::Decimal { scale } => {
                let unscaled = key.to_decimal()?;
                Decimal128Type::format_decimal(unscaled, Decimal128Type::MAX_PRECISION, scale as i8)
            }
        })
    }

    fn describe_text_form(self) -> String {
        match self {
            Self::Int | Self::Long => "a signed integer of at most 64 bits".into(),
            Self::String => "a string".into(),
            Self::Binary => "base64".into(),
            Self::Fixed { length } => format!("the base64 of {length} bytes"),
            Self::Uuid => "a UUID".into(),
            Self::Date => "a date (YYYY-MM-DD)".into(),
            Self::Decimal { scale } => format!("a decimal with at most {scale} fractional digits"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_match_the_iceberg_specification() {
        let cases = [
            (KeyType::Int, "34", 2017239379_i32),
            (KeyType::Decimal { scale: 2 }, "14.20", -500754589),
            (KeyType::Date, "2017-11-16", -653330422),
            (KeyType::String, "iceberg", 1210000089),
            (
                KeyType::Uuid,
                "f79c3e09-677c-4bbd-a479-3f349cb785e7",
                1488055340,
            ),
            (KeyType::Fixed { length: 4 }, "AAECAw==", -188683207),
        ];
        for (key_type, text, expected) in cases {
            let key = key_type.parse_key(text).unwrap();
            assert_eq!(key.bucket_hash(), (expected & i32::MAX) as u32, "{text}");
            assert_eq!(key_type.format_key(&key).unwrap(), text);
        }
    }

    proptest::proptest! {
        #[test]
        fn hashes_match_the_murmur3_crate(bytes: Vec<u8>) {
            let expected = murmur3::murmur3_32(&mut &bytes[..], 0).unwrap() & 0x7fff_ffff;
            assert_eq!(Key::hash_bytes(&bytes), expected);
        }
    }

    #[test]
    fn whitespace_is_ignored_only_where_it_cannot_be_part_of_the_key() {
        assert_eq!(KeyType::Long.parse_key(" 7\n").unwrap(), Key::from_i64(7));
        let date = KeyType::Date.parse_key("1970-01-02 ").unwrap();
        assert_eq!(date, Key::from_i64(1));
        assert!(KeyType::Date.parse_key("70-01-02").is_err());
        assert_eq!(KeyType::String.parse_key("a ").unwrap().as_bytes(), b"a ");
        assert!(KeyType::Binary.parse_key("    AAAA").is_err());
    }

    #[test]
    fn decimals_are_minimal_and_never_rounded() {
        assert_eq!(Key::from_decimal(0).as_bytes(), [0]);
        assert_eq!(Key::from_decimal(128).as_bytes(), [0, 128]);
        assert_eq!(Key::from_decimal(-128).as_bytes(), [128]);
        let key_type = KeyType::Decimal { scale: 8 };
        assert_eq!(key_type.parse_key("0E-8").unwrap(), Key::from_decimal(0));
        assert!(key_type.parse_key("1E-9").is_err());
    }
}
