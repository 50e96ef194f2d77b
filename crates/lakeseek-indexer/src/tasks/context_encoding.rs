//! The layout of a [`TaskContext`] in a request to a worker.
//!
//! Requests are decoded by position, and a leader of release 0.3.2 sends them too, so this layout is
//! fixed. A key of several parts is a marker in place of the only part, followed by all parts.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use lakeseek_metadata::{
    ConfiguredDefinition, GenerationPaths, IncludedColumn, IndexDefinition, RetypedColumns,
};
use lakeseek_source::TableSchema;
use lakeseek_types::{InvalidKeySpec, KeyNames, KeySpec, Version};
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::batch::TaskContext;
use crate::tasks::covering::CoveringPlan;

#[derive(Serialize, Deserialize)]
#[serde(remote = "TaskContext")]
pub(super) struct WorkerContext {
    paths: GenerationPaths,
    version: Version,
    schema: Arc<TableSchema>,
    #[serde(with = "WorkerDefinition")]
    definition: IndexDefinition,
    covering: CoveringPlan,
}

/// The fields that determine the records.
#[derive(Serialize, Deserialize)]
#[serde(remote = "IndexDefinition")]
struct WorkerDefinition {
    #[serde(
        serialize_with = "serialize_parts",
        deserialize_with = "deserialize_parts"
    )]
    key: KeySpec,
    order_field_id: Option<i32>,
    sum_field_ids: Vec<i32>,
    missing_sum_columns: Vec<String>,
    earlier_sum_field_ids: Vec<Vec<i32>>,
    included_columns: Option<Vec<IncludedColumn>>,
    excluded_percent: Option<u64>,
    #[serde(with = "WorkerSettings")]
    configured: ConfiguredDefinition,
    #[serde(skip)]
    retyped_columns: RetypedColumns,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ConfiguredDefinition")]
struct WorkerSettings {
    catalog: Option<String>,
    table: String,
    reference: String,
    #[serde(
        serialize_with = "serialize_parts",
        deserialize_with = "deserialize_parts"
    )]
    key_columns: KeyNames,
    order_column: Option<String>,
    sum_columns: Vec<String>,
    included_columns: Vec<String>,
}

trait PartList: Sized {
    type Part: PartialEq + Serialize + DeserializeOwned;

    fn build_marker() -> Self::Part;
    fn get_parts(&self) -> &[Self::Part];
    fn from_parts(parts: Vec<Self::Part>) -> Result<Self, InvalidKeySpec>;
}

impl PartList for KeySpec {
    type Part = i32;

    fn build_marker() -> i32 {
        i32::MIN
    }

    fn get_parts(&self) -> &[i32] {
        self.field_ids()
    }

    fn from_parts(parts: Vec<i32>) -> Result<Self, InvalidKeySpec> {
        Self::new(&parts)
    }
}

impl PartList for KeyNames {
    type Part = String;

    fn build_marker() -> String {
        "\0".into()
    }

    fn get_parts(&self) -> &[String] {
        self
    }

    fn from_parts(parts: Vec<String>) -> Result<Self, InvalidKeySpec> {
        Self::new(parts)
    }
}

fn serialize_parts<L: PartList, S: Serializer>(list: &L, output: S) -> Result<S::Ok, S::Error> {
    match list.get_parts() {
        [part] if *part != L::build_marker() => part.serialize(output),
        parts => (L::build_marker(), parts).serialize(output),
    }
}

fn deserialize_parts<'de, L: PartList, D: Deserializer<'de>>(input: D) -> Result<L, D::Error> {
    input.deserialize_tuple(2, PartVisitor(PhantomData))
}

struct PartVisitor<L>(PhantomData<L>);

impl<'de, L: PartList> Visitor<'de> for PartVisitor<L> {
    type Value = L;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the parts of a key")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<L, A::Error> {
        let parts = match input.next_element()? {
            Some(part) if part != L::build_marker() => vec![part],
            _ => input.next_element()?.unwrap_or_default(),
        };
        L::from_parts(parts).map_err(Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Request(#[serde(with = "WorkerDefinition")] IndexDefinition);

    #[test]
    fn one_part_has_the_layout_of_release_0_3_2_and_several_are_decoded() {
        let mut definition = IndexDefinition {
            key: KeySpec::from_field_id(3),
            order_field_id: Some(2),
            ..IndexDefinition::default()
        };
        definition.configured.key_columns = "id".into();
        let encode = |definition: &IndexDefinition| {
            postcard::to_stdvec(&Request(definition.clone())).unwrap()
        };
        assert_eq!(
            encode(&definition),
            b"\x06\x01\x04\0\0\0\0\0\0\0\0\x02id\0\0\0"
        );
        for (field_ids, names) in [(&[3][..], &["id"][..]), (&[5, 3], &["tenant", "user.id"])] {
            definition.key = KeySpec::new(field_ids).unwrap();
            let names = names.iter().map(|name| name.to_string());
            definition.configured.key_columns = KeyNames::new(names.collect()).unwrap();
            let Request(decoded) = postcard::from_bytes(&encode(&definition)).unwrap();
            assert_eq!(decoded, definition);
        }
    }
}
