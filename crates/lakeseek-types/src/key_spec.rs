//! The columns of a key: their names, their field ids, and the text form of their values.
//!
//! A key has one to four *parts*. Each is a top-level column or a member of a struct.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{InvalidKey, Key, KeyType};

pub const MAX_KEY_PART_COUNT: usize = 4;

/// One value for each part of a key.
pub type PerKeyPart<T> = SmallVec<[T; MAX_KEY_PART_COUNT]>;

/// A key of one part is stored as a plain value, as releases up to 0.3.2 did.
#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected one column, or a list of columns")]
enum OneOrMany<T> {
    One(T),
    Many(Vec<T>),
}

impl<T: Clone> From<&[T]> for OneOrMany<T> {
    fn from(items: &[T]) -> Self {
        match items {
            [item] => Self::One(item.clone()),
            _ => Self::Many(items.into()),
        }
    }
}

impl<T> From<OneOrMany<T>> for Vec<T> {
    fn from(items: OneOrMany<T>) -> Self {
        match items {
            OneOrMany::One(item) => vec![item],
            OneOrMany::Many(items) => items,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum InvalidKeySpec {
    #[error("key_columns has {0} columns; expected 1 to {MAX_KEY_PART_COUNT}")]
    PartCount(usize),
    #[error("parts {0} and {1} of key_columns are the same column")]
    RepeatedColumn(usize, usize),
}

fn check_parts<T: PartialEq>(parts: &[T]) -> Result<(), InvalidKeySpec> {
    if !(1..=MAX_KEY_PART_COUNT).contains(&parts.len()) {
        return Err(InvalidKeySpec::PartCount(parts.len()));
    }
    for (index, part) in parts.iter().enumerate() {
        if let Some(first_index) = parts[..index].iter().position(|other| other == part) {
            return Err(InvalidKeySpec::RepeatedColumn(first_index + 1, index + 1));
        }
    }
    Ok(())
}

/// The field ids of a key's parts. That of a struct member is the member's own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "OneOrMany<i32>", into = "OneOrMany<i32>")]
pub struct KeySpec {
    /// The unused elements are zero.
    field_ids: [i32; MAX_KEY_PART_COUNT],
    part_count: u8,
}

impl KeySpec {
    pub fn new(field_ids: &[i32]) -> Result<Self, InvalidKeySpec> {
        check_parts(field_ids)?;
        Ok(Self {
            field_ids: std::array::from_fn(|index| field_ids.get(index).copied().unwrap_or(0)),
            part_count: field_ids.len() as u8,
        })
    }

    pub const fn from_field_id(field_id: i32) -> Self {
        Self {
            field_ids: [field_id, 0, 0, 0],
            part_count: 1,
        }
    }

    pub fn field_ids(&self) -> &[i32] {
        &self.field_ids[..self.part_count()]
    }

    pub fn part_count(&self) -> usize {
        self.part_count.into()
    }

    /// Returns `None` if the key has several parts. No bucket of a table is then a hash of the key.
    pub fn get_single_id(&self) -> Option<i32> {
        (self.part_count == 1).then_some(self.field_ids[0])
    }

    /// Returns the field whose bounds stand for those of the key.
    pub fn get_leading_id(&self) -> i32 {
        self.field_ids[0]
    }

    /// Returns the value of [`Self::get_leading_id`] in `key`, which has these parts.
    pub fn get_leading_part<'a>(&self, key: &'a Key) -> &'a [u8] {
        let parts = key.split_parts(self.part_count());
        parts.map_or(key.as_bytes(), |parts| parts[0])
    }

    /// Returns the index of the part that has `field_id`.
    pub fn find_part(&self, field_id: i32) -> Option<usize> {
        self.field_ids().iter().position(|id| *id == field_id)
    }

    /// Returns whether `field_ids` are exactly the parts, in any order.
    pub fn has_same_columns(&self, field_ids: &[i32]) -> bool {
        field_ids.len() == self.part_count()
            && self.field_ids().iter().all(|id| field_ids.contains(id))
    }
}

impl Default for KeySpec {
    fn default() -> Self {
        Self::from_field_id(0)
    }
}

impl fmt::Debug for KeySpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.field_ids().fmt(formatter)
    }
}

impl TryFrom<OneOrMany<i32>> for KeySpec {
    type Error = InvalidKeySpec;

    fn try_from(field_ids: OneOrMany<i32>) -> Result<Self, InvalidKeySpec> {
        Self::new(&Vec::from(field_ids))
    }
}

impl From<KeySpec> for OneOrMany<i32> {
    fn from(spec: KeySpec) -> Self {
        spec.field_ids().into()
    }
}

/// The names of a key's parts, with dots for struct members.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "OneOrMany<String>", into = "OneOrMany<String>")]
pub struct KeyNames(Vec<String>);

impl KeyNames {
    pub fn new(names: Vec<String>) -> Result<Self, InvalidKeySpec> {
        check_parts(&names)?;
        Ok(Self(names))
    }

    /// Returns the configuration key that has these names.
    pub fn get_setting(&self) -> &'static str {
        match self.len() {
            1 => "key_column",
            _ => "key_columns",
        }
    }
}

impl Deref for KeyNames {
    type Target = [String];

    fn deref(&self) -> &[String] {
        &self.0
    }
}

impl From<&str> for KeyNames {
    fn from(name: &str) -> Self {
        Self(vec![name.into()])
    }
}

impl From<&String> for KeyNames {
    fn from(name: &String) -> Self {
        name.as_str().into()
    }
}

impl Default for KeyNames {
    fn default() -> Self {
        "".into()
    }
}

impl fmt::Display for KeyNames {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.join(", "))
    }
}

/// Spells the names as a configuration does.
impl fmt::Debug for KeyNames {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self[..] {
            [name] => name.fmt(formatter),
            names => names.fmt(formatter),
        }
    }
}

impl TryFrom<OneOrMany<String>> for KeyNames {
    type Error = InvalidKeySpec;

    fn try_from(names: OneOrMany<String>) -> Result<Self, InvalidKeySpec> {
        Self::new(names.into())
    }
}

impl From<KeyNames> for OneOrMany<String> {
    fn from(names: KeyNames) -> Self {
        names[..].into()
    }
}

/// Converts between keys and the texts of their parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyCodec(PerKeyPart<KeyType>);

impl KeyCodec {
    pub fn part_types(&self) -> &[KeyType] {
        &self.0
    }

    pub fn check_part_count(&self, found: usize) -> Result<(), InvalidKey> {
        match self.0.len() {
            expected if expected == found => Ok(()),
            expected => Err(InvalidKey::PartCount { found, expected }),
        }
    }

    /// Parses each of `texts` as [`KeyType::parse_key`] does.
    pub fn parse_key(&self, texts: &[impl AsRef<str>]) -> Result<Key, InvalidKey> {
        self.check_part_count(texts.len())?;
        if let [key_type] = self.0[..] {
            return key_type.parse_key(texts[0].as_ref());
        }
        let parts = (self.0.iter().zip(texts).zip(1..)).map(|((key_type, text), number)| {
            let part = key_type.parse_key(text.as_ref());
            part.map_err(|_| InvalidKey::Part(number, *key_type))
        });
        Ok(Key::from_parts(
            &parts.collect::<Result<PerKeyPart<_>, _>>()?,
        ))
    }

    /// The inverse of `parse_key`. Returns `None` if `key` does not have these types.
    pub fn format_key(&self, key: &Key) -> Option<Vec<String>> {
        let parts = self.0.iter().zip(key.split_parts(self.0.len())?);
        let texts = parts.map(|(key_type, part)| key_type.format_key(&Key::from_bytes(part)));
        texts.collect()
    }
}

impl FromIterator<KeyType> for KeyCodec {
    fn from_iter<I: IntoIterator<Item = KeyType>>(types: I) -> Self {
        Self(types.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The encoding has an inverse, so different parts give different keys.
        #[test]
        fn a_key_splits_into_its_parts(parts in vec(vec(any::<u8>(), 0..300), 1..=4)) {
            let key = Key::from_parts(&parts);
            prop_assert_eq!(&key.split_parts(parts.len()).unwrap()[..], &parts[..]);
        }
    }

    #[test]
    fn a_key_of_one_part_keeps_its_bytes_and_its_stored_form() {
        let codec = KeyCodec::from_iter([KeyType::Long]);
        assert_eq!(codec.parse_key(&["7"]).unwrap(), Key::from_i64(7));
        let stored = rmp_serde::to_vec(&(KeySpec::from_field_id(3), KeyNames::from("id")));
        assert_eq!(stored.unwrap(), rmp_serde::to_vec(&(3, "id")).unwrap());
    }

    #[test]
    fn errors_name_the_part_and_the_part_count() {
        let codec = KeyCodec::from_iter([KeyType::String, KeyType::Long]);
        let describe_error = |texts: &[&str]| codec.parse_key(texts).unwrap_err().to_string();
        assert_eq!(
            describe_error(&["acme"]),
            "the key has 1 part(s), but the index has 2 key column(s)"
        );
        assert_eq!(
            describe_error(&["acme", "x"]),
            "part 2 of the key is not a signed integer of at most 64 bits"
        );
        let key = codec.parse_key(&["acme", " 007"]).unwrap();
        assert_eq!(codec.format_key(&key).unwrap(), ["acme", "7"]);
    }

    #[test]
    fn a_spec_has_one_to_four_distinct_columns() {
        for field_ids in [&[][..], &[1, 2, 3, 4, 5], &[1, 2, 1]] {
            assert!(KeySpec::new(field_ids).is_err());
        }
        let spec = KeySpec::new(&[5, 2]).unwrap();
        assert!(spec.has_same_columns(&[2, 5]));
        for field_ids in [&[5][..], &[5, 5], &[5, 2, 3]] {
            assert!(!spec.has_same_columns(field_ids));
        }
    }
}
