//! ListObjects and ListObjectsV2.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use percent_encoding::utf8_percent_encode;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::S3Error;
use super::signature::ENCODED_IN_PATH;
use super::xml::{build_xml_response, format_timestamp};
use crate::request::Request;
use crate::response::Response;
use crate::store::Store;

const MAX_PAGE_KEYS: usize = 1000;

/// The parameters that select the items of one page.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListingQuery {
    bucket: String,
    prefix: String,
    delimiter: Option<String>,
    start_key: String,
    max_keys: usize,
}

/// A key with its object, or a common prefix without one.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListedItem {
    pub key: String,
    object: Option<ListedObject>,
}

#[derive(Serialize, Deserialize)]
struct ListedObject {
    size: u64,
    etag: String,
    modified: std::time::SystemTime,
}

impl ListingQuery {
    pub(super) fn parse(bucket: &str, request: &Request) -> Result<Self, S3Error> {
        let delimiter = request.get_parameter("delimiter");
        Ok(Self {
            bucket: bucket.to_owned(),
            prefix: request
                .get_parameter("prefix")
                .unwrap_or_default()
                .to_owned(),
            delimiter: delimiter.filter(|text| !text.is_empty()).map(str::to_owned),
            start_key: parse_start_key(request)?,
            max_keys: parse_max_keys(request)?,
        })
    }

    /// Returns what the path of every listed object starts with.
    pub fn format_path_prefix(&self) -> String {
        format!("{}/{}", self.bucket, self.prefix)
    }

    /// Returns the items of the page, and the first item of the next page if there is one.
    pub fn list_items(&self, store: &Store) -> Vec<ListedItem> {
        let (delimiter, start_key) = (self.delimiter.as_deref(), self.start_key.clone());
        iterate_items(store, &self.bucket, &self.prefix, delimiter, start_key)
            .take(self.max_keys.saturating_add(1))
            .collect()
    }

    /// `items` are in order, and extend past the page unless it is the last one.
    pub fn build_response(&self, request: &Request, items: &[ListedItem]) -> Response {
        let is_v2 = request.get_parameter("list-type") == Some("2");
        let delimiter = self.delimiter.as_deref();
        let (page, later_items) = items.split_at(self.max_keys.min(items.len()));
        let next_start_key = later_items
            .first()
            .and(page.last())
            .map(|item| item.key.as_str());

        let encoding_type = request.get_parameter("encoding-type");
        let encode_key = |key: &str| match encoding_type {
            Some(_) => utf8_percent_encode(key, ENCODED_IN_PATH).to_string(),
            None => key.to_owned(),
        };
        let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
        for ListedItem { key, object } in page {
            match object {
                Some(object) => contents.push(json!({
                    "Key": encode_key(key),
                    "LastModified": format_timestamp(object.modified),
                    "ETag": object.etag,
                    "Size": object.size,
                    "StorageClass": "STANDARD",
                })),
                None => common_prefixes.push(json!({"Prefix": encode_key(key)})),
            }
        }
        let members = json!({
            "Name": self.bucket,
            "Prefix": encode_key(&self.prefix),
            "Delimiter": delimiter.map(encode_key),
            "EncodingType": encoding_type,
            "MaxKeys": self.max_keys,
            "KeyCount": is_v2.then_some(page.len()),
            "IsTruncated": next_start_key.is_some(),
            "Marker": request.get_parameter("marker").map(encode_key),
            "StartAfter": request.get_parameter("start-after").map(encode_key),
            "ContinuationToken": request.get_parameter("continuation-token"),
            "NextMarker": next_start_key.filter(|_| !is_v2 && delimiter.is_some()).map(encode_key),
            "NextContinuationToken":
                next_start_key.filter(|_| is_v2).map(|key| URL_SAFE_NO_PAD.encode(key)),
            "Contents": contents,
            "CommonPrefixes": common_prefixes,
        });
        build_xml_response("ListBucketResult", members)
    }
}

fn parse_max_keys(request: &Request) -> Result<usize, S3Error> {
    let max_keys = request
        .get_parameter("max-keys")
        .map_or(Ok(MAX_PAGE_KEYS), str::parse);
    max_keys
        .map(|count| count.min(MAX_PAGE_KEYS))
        .map_err(|error| S3Error::new(400, "InvalidArgument", format!("max-keys: {error}")))
}

/// Returns the key after which the listing starts.
fn parse_start_key(request: &Request) -> Result<String, S3Error> {
    let Some(token) = request.get_parameter("continuation-token") else {
        let key = request
            .get_parameter("start-after")
            .or(request.get_parameter("marker"));
        return Ok(key.unwrap_or_default().to_owned());
    };
    let key = URL_SAFE_NO_PAD
        .decode(token)
        .ok()
        .and_then(|key| String::from_utf8(key).ok());
    key.ok_or_else(|| S3Error::new(400, "InvalidArgument", "continuation-token is malformed"))
}

/// Iterates over the keys and common prefixes greater than `start_key`, in byte order.
fn iterate_items(
    store: &Store,
    bucket: &str,
    prefix: &str,
    delimiter: Option<&str>,
    start_key: String,
) -> impl Iterator<Item = ListedItem> {
    let path_prefix = format!("{bucket}/{prefix}");
    let mut cursor = format!("{bucket}/{start_key}");
    let mut previous_key = start_key;
    std::iter::from_fn(move || {
        loop {
            let (path, object) = store.find_next_object(&path_prefix, &cursor)?;
            let common_prefix_end = delimiter.and_then(|delimiter| {
                let offset = path[path_prefix.len()..].find(delimiter)?;
                Some(path_prefix.len() + offset + delimiter.len())
            });
            let item_path = &path[..common_prefix_end.unwrap_or(path.len())];
            cursor = match common_prefix_end {
                // Skips the other keys under the common prefix.
                Some(_) => format!("{item_path}{}", char::MAX).max(path.clone()),
                None => path.clone(),
            };
            let key = &item_path[bucket.len() + 1..];
            if *key > *previous_key {
                key.clone_into(&mut previous_key);
                return Some(ListedItem {
                    key: key.to_owned(),
                    object: common_prefix_end.is_none().then(|| ListedObject {
                        size: object.headers.size,
                        etag: object.headers.etag.clone(),
                        modified: object.headers.modified,
                    }),
                });
            }
        }
    })
}
