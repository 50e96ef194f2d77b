//! The comments of a table's columns. They are no part of its schema, because they change no value.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Every version of an index stores the comments, so longer ones are cut.
const MAX_COMMENT_BYTES: usize = 512;

/// By the field id of a top-level column. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnComments(Arc<BTreeMap<i32, String>>);

impl ColumnComments {
    pub fn get(&self, field_id: i32) -> Option<&str> {
        self.0.get(&field_id).map(String::as_str)
    }
}

impl<'a> FromIterator<(i32, &'a str)> for ColumnComments {
    fn from_iter<T: IntoIterator<Item = (i32, &'a str)>>(comments: T) -> Self {
        let comments = comments.into_iter().filter(|(_, text)| !text.is_empty());
        let cut_text = |text: &str| text[..text.floor_char_boundary(MAX_COMMENT_BYTES)].to_owned();
        Self(Arc::new(
            comments.map(|(id, text)| (id, cut_text(text))).collect(),
        ))
    }
}
