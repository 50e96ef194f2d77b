//! The S3 API with path-style addressing. Checksums are not verified.

mod deletion;
mod listing;
mod multipart;
mod objects;
mod parts;
mod signature;
mod xml;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use http::Method;
use parking_lot::RwLock;
use serde_json::json;

use crate::request::Request;
use crate::response::Response;
use crate::store::Store;
pub(crate) use deletion::{BatchDeletion, DeletionFailure};
pub(crate) use listing::{ListedItem, ListingQuery};
use multipart::Uploads;
pub(crate) use objects::{count_requested_bytes, parse_copy_source};
pub(crate) use signature::find_access_key_id;
pub(crate) use xml::S3Error;
use xml::{build_xml_response, format_timestamp};

const MAX_KEY_BYTES: usize = 1024;

/// Query parameters that select an unsupported operation. Ignoring one would execute a different
/// operation: `PUT ?tagging` would overwrite the object.
const UNSUPPORTED_SUBRESOURCES: &str = "accelerate acl analytics attributes cors encryption \
    intelligent-tiering inventory legal-hold lifecycle logging metrics notification object-lock \
    ownershipControls policy policyStatus publicAccessBlock renameObject replication \
    requestPayment restore retention select tagging torrent versioning versions website";

type S3Result = Result<Response, S3Error>;

pub(crate) struct S3Service {
    store: Arc<Store>,
    uploads: Uploads,
    /// Secret keys by access key id.
    pub credentials: RwLock<HashMap<String, String>>,
}

/// An operation on many objects of a bucket.
pub(crate) enum BucketOperation {
    List(ListingQuery),
    Delete(BatchDeletion),
}

pub(crate) fn is_object_read(request: &Request) -> bool {
    matches!(request.method, Method::GET | Method::HEAD) && !request.split_path().1.is_empty()
}

impl BucketOperation {
    fn parse(bucket: &str, request: &Request) -> Result<Option<Self>, S3Error> {
        let has_parameter = |name| request.get_parameter(name).is_some();
        Ok(match request.method {
            Method::GET if !has_parameter("location") && !has_parameter("uploads") => {
                Some(Self::List(ListingQuery::parse(bucket, request)?))
            }
            Method::POST if has_parameter("delete") => {
                Some(Self::Delete(BatchDeletion::parse(bucket, request)?))
            }
            _ => None,
        })
    }
}

impl S3Service {
    pub fn new(store: Arc<Store>, credentials: HashMap<String, String>) -> Self {
        Self {
            store,
            uploads: Uploads::default(),
            credentials: RwLock::new(credentials),
        }
    }

    pub fn handle_request(&self, request: &Request) -> Response {
        if let Err(error) = self.check_request(request) {
            return error.into_response();
        }
        let result = match request.split_path() {
            ("", "") if request.method == Method::GET => Ok(self.list_buckets()),
            (bucket, "") => self.handle_bucket_request(bucket, request),
            (_, key) if key.len() > MAX_KEY_BYTES => Err(S3Error::new(
                400,
                "KeyTooLongError",
                "the key exceeds 1,024 bytes",
            )),
            _ => self.handle_object_request(request),
        };
        result.unwrap_or_else(S3Error::into_response)
    }

    /// Returns `None` for any other request, and for one that [`Self::handle_request`] refuses.
    pub fn parse_bucket_operation(&self, request: &Request) -> Option<BucketOperation> {
        let bucket = request.split_path().0;
        self.check_request(request).ok()?;
        self.store.check_bucket(bucket).ok()?;
        BucketOperation::parse(bucket, request).ok()?
    }

    fn check_request(&self, request: &Request) -> Result<(), S3Error> {
        signature::verify_signature(request, &self.credentials.read())?;
        let is_unsupported = !request.parameters.is_empty()
            && UNSUPPORTED_SUBRESOURCES
                .split(' ')
                .any(|name| request.get_parameter(name).is_some());
        if is_unsupported {
            return Err(build_unsupported_error(request));
        }
        Ok(())
    }

    fn list_buckets(&self) -> Response {
        let describe_bucket =
            |name| json!({"Name": name, "CreationDate": format_timestamp(UNIX_EPOCH)});
        let buckets = Vec::from_iter(self.store.list_buckets().into_iter().map(describe_bucket));
        build_xml_response(
            "ListAllMyBucketsResult",
            json!({"Buckets": {"Bucket": buckets}}),
        )
    }

    fn handle_bucket_request(&self, bucket: &str, request: &Request) -> S3Result {
        if request.method == Method::PUT {
            self.store.create_bucket(bucket)?;
            return Ok(Response::new(200).with_header("Location", format_args!("/{bucket}")));
        }
        self.store.check_bucket(bucket)?;
        match BucketOperation::parse(bucket, request)? {
            Some(BucketOperation::List(query)) => {
                return Ok(query.build_response(request, &query.list_items(&self.store)));
            }
            Some(BucketOperation::Delete(deletion)) => {
                return Ok(deletion.build_response(&deletion.delete_objects(&self.store)));
            }
            None => {}
        }
        match request.method {
            Method::HEAD => Ok(Response::new(200).with_header("x-amz-bucket-region", "us-east-1")),
            Method::GET if request.get_parameter("location").is_some() => {
                Ok(build_xml_response("LocationConstraint", json!({})))
            }
            Method::DELETE => Ok(self
                .store
                .delete_bucket(bucket)
                .map(|()| Response::new(204))?),
            _ => Err(build_unsupported_error(request)),
        }
    }

    fn handle_object_request(&self, request: &Request) -> S3Result {
        let store = &self.store;
        match (&request.method, request.get_parameter("uploadId")) {
            (_, None) if request.get_parameter("partNumber").is_some() => {
                Err(build_unsupported_error(request))
            }
            (&Method::GET | &Method::HEAD, None) => objects::get_object(store, request),
            (&Method::PUT, None) => objects::put_object(store, request),
            (&Method::DELETE, None) => objects::delete_object(store, request),
            (&Method::POST, None) if request.get_parameter("uploads").is_some() => {
                self.uploads.create_upload(store, request)
            }
            (&Method::PUT, Some(_)) => self.uploads.put_part(store, request),
            (&Method::POST, Some(_)) => self.uploads.complete_upload(store, request),
            (&Method::DELETE, Some(_)) => self.uploads.abort_upload(request),
            _ => Err(build_unsupported_error(request)),
        }
    }
}

fn build_unsupported_error(request: &Request) -> S3Error {
    S3Error::new(
        501,
        "NotImplemented",
        format!(
            "the emulator does not implement this {} operation",
            request.method
        ),
    )
}
