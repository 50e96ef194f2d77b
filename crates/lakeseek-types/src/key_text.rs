//! Keys as requests and answers spell them.

use std::fmt;
use std::ops::Deref;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

/// The key of a request: `KeyText("42".into())`, or `KeyText(["acme", "7"].into())` for an index with
/// several key columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyText(pub KeyParts);

/// The text of each part of a key. JSON bodies may also give integers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(untagged)]
pub enum KeyParts {
    One(String),
    List(Vec<String>),
}

/// Returns the text of a string or an integer.
pub(crate) fn take_text(value: Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text),
        Value::Number(number) if !number.is_f64() => Some(number.to_string()),
        _ => None,
    }
}

impl<'de> Deserialize<'de> for KeyParts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let parts = match Value::deserialize(deserializer)? {
            Value::Array(values) => {
                let texts: Option<_> = values.into_iter().map(take_text).collect();
                texts.map(Self::List)
            }
            value => take_text(value).map(Self::One),
        };
        parts.ok_or_else(|| {
            Error::custom("a key must be a string or an integer, or a list of those")
        })
    }
}

impl Deref for KeyParts {
    type Target = [String];

    fn deref(&self) -> &[String] {
        match self {
            Self::One(text) => std::slice::from_ref(text),
            Self::List(texts) => texts,
        }
    }
}

impl From<String> for KeyParts {
    fn from(text: String) -> Self {
        Self::One(text)
    }
}

impl From<&str> for KeyParts {
    fn from(text: &str) -> Self {
        Self::One(text.into())
    }
}

/// A single part is spelled without a list, which servers of all releases accept.
impl From<Vec<String>> for KeyParts {
    fn from(texts: Vec<String>) -> Self {
        match <[_; 1]>::try_from(texts) {
            Ok([text]) => Self::One(text),
            Err(texts) => Self::List(texts),
        }
    }
}

impl<T: Into<String>, const N: usize> From<[T; N]> for KeyParts {
    fn from(texts: [T; N]) -> Self {
        Vec::from(texts.map(Into::into)).into()
    }
}

/// Writes the text of a single part, and a JSON array for a list.
impl fmt::Display for KeyParts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::One(text) => formatter.write_str(text),
            Self::List(texts) => Value::from(texts.as_slice()).fmt(formatter),
        }
    }
}
