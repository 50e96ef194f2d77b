//! Multipart uploads. An incomplete upload does not survive a restart.
//!
//! As on S3, a completion can be repeated with the same parts, also while the first is running.

use std::collections::HashMap;
use std::sync::Arc;

use md5::{Digest, Md5};
use parking_lot::{Mutex, RwLock};
use serde::Deserialize;
use serde_json::json;
use uuid::Uuid;

use super::objects::{build_put_response, parse_copy_source, parse_precondition, stage_content};
use super::parts::Parts;
use super::xml::{build_xml_response, parse_xml};
use super::{S3Error, S3Result};
use crate::request::Request;
use crate::response::Response;
use crate::store::{Store, format_etag};

const MAX_PART_NUMBER: u32 = 10_000;
/// Applies to every part except the last.
const MIN_PART_BYTES: u64 = 5 << 20;

enum Upload {
    InProgress(Parts),
    Completed {
        completion: Completion,
        etag: String,
    },
    Aborted,
}

/// The object path and the upload id.
type UploadKey = (String, String);

#[derive(Deserialize, PartialEq)]
struct Completion {
    #[serde(rename = "Part")]
    parts: Vec<CompletedPart>,
}

#[derive(Deserialize, PartialEq)]
struct CompletedPart {
    #[serde(rename = "PartNumber")]
    number: u32,
    #[serde(rename = "ETag")]
    etag: String,
}

#[derive(Default)]
pub(super) struct Uploads {
    /// A part is written under its upload's read lock, so none changes a completed object.
    uploads: Mutex<HashMap<UploadKey, Arc<RwLock<Upload>>>>,
}

impl Uploads {
    pub fn create_upload(&self, store: &Store, request: &Request) -> S3Result {
        store.check_bucket(&request.path)?;
        let upload_id = Uuid::new_v4().simple().to_string();
        let upload = Arc::new(RwLock::new(Upload::InProgress(Parts::create(store)?)));
        (self.uploads.lock()).insert((request.path.clone(), upload_id.clone()), upload);
        let (bucket, key) = request.split_path();
        Ok(build_xml_response(
            "InitiateMultipartUploadResult",
            json!({"Bucket": bucket, "Key": key, "UploadId": upload_id}),
        ))
    }

    pub fn put_part(&self, store: &Store, request: &Request) -> S3Result {
        let number = request
            .get_parameter("partNumber")
            .and_then(|number| number.parse().ok())
            .filter(|number| (1..=MAX_PART_NUMBER).contains(number))
            .ok_or_else(|| {
                S3Error::new(
                    400,
                    "InvalidArgument",
                    "partNumber must be from 1 to 10,000",
                )
            })?;
        let upload = self.find_upload(request)?;
        let Upload::InProgress(parts) = &*upload.read() else {
            return Err(build_missing_upload_error());
        };
        let digest = match parse_copy_source(request)? {
            Some(_) => parts.add_file(number, stage_content(store, request)?)?,
            None => parts.add_bytes(store, number, &request.body)?,
        };
        let etag = format_etag(digest);
        Ok(build_put_response(request, "CopyPartResult", &etag))
    }

    pub fn complete_upload(&self, store: &Store, request: &Request) -> S3Result {
        let upload = self.find_upload(request)?;
        let (mut upload, requested) = (upload.write(), parse_xml(&request.body)?);
        let etag = match &mut *upload {
            Upload::InProgress(parts) => {
                let etag = compute_etag(parts, &requested)?;
                let numbers = Vec::from_iter(requested.parts.iter().map(|part| part.number));
                let (staged, precondition) = (
                    parts.join_parts(store, &numbers)?,
                    parse_precondition(request)?,
                );
                store.commit_object(&request.path, staged, Some(etag.clone()), precondition)?;
                *upload = Upload::Completed {
                    completion: requested,
                    etag: etag.clone(),
                };
                etag
            }
            Upload::Completed { completion, etag } if *completion == requested => etag.clone(),
            _ => return Err(build_missing_upload_error()),
        };
        let (bucket, key) = request.split_path();
        Ok(build_xml_response(
            "CompleteMultipartUploadResult",
            json!({"Bucket": bucket, "Key": key, "ETag": etag}),
        ))
    }

    pub fn abort_upload(&self, request: &Request) -> S3Result {
        let upload = self.find_upload(request)?;
        let mut upload = upload.write();
        let Upload::InProgress(_) = *upload else {
            return Err(build_missing_upload_error());
        };
        *upload = Upload::Aborted;
        self.uploads.lock().remove(&get_upload_key(request));
        Ok(Response::new(204))
    }

    fn find_upload(&self, request: &Request) -> Result<Arc<RwLock<Upload>>, S3Error> {
        let upload = self.uploads.lock().get(&get_upload_key(request)).cloned();
        upload.ok_or_else(build_missing_upload_error)
    }
}

fn get_upload_key(request: &Request) -> UploadKey {
    let upload_id = request.get_parameter("uploadId").unwrap_or_default();
    (request.path.clone(), upload_id.to_owned())
}

fn build_missing_upload_error() -> S3Error {
    S3Error::new(404, "NoSuchUpload", "uploadId is not an upload in progress")
}

/// Fails unless `uploaded` has the parts of `completion`, and they form a valid object.
fn compute_etag(uploaded: &mut Parts, completion: &Completion) -> Result<String, S3Error> {
    if !completion
        .parts
        .is_sorted_by(|left, right| left.number < right.number)
    {
        return Err(S3Error::new(
            400,
            "InvalidPartOrder",
            "part numbers must ascend",
        ));
    }
    let (mut hasher, mut previous_size) = (Md5::new(), MIN_PART_BYTES);
    for CompletedPart { number, etag } in &completion.parts {
        if previous_size < MIN_PART_BYTES {
            return Err(S3Error::new(
                400,
                "EntityTooSmall",
                "only the last part can be under 5 MiB",
            ));
        }
        let part = uploaded
            .get_part(*number)
            .filter(|part| format_etag(part.digest).trim_matches('"') == etag.trim_matches('"'));
        let part = part.ok_or_else(|| {
            S3Error::new(
                400,
                "InvalidPart",
                format!("part {number} with ETag {etag} was not uploaded"),
            )
        })?;
        hasher.update(part.digest);
        previous_size = part.size;
    }
    let part_count = completion.parts.len();
    Ok(format!("\"{:x}-{part_count}\"", hasher.finalize()))
}
