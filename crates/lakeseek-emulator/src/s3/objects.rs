//! GetObject, HeadObject, PutObject, CopyObject and DeleteObject.

use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use serde_json::json;
use tempfile::NamedTempFile;

use super::xml::{build_xml_response, format_timestamp};
use super::{S3Error, S3Result};
use crate::request::{Request, decode_path};
use crate::response::{Response, Source};
use crate::store::{ObjectHeaders, Precondition, Store, StoreError};

const COPY_SOURCE_HEADER: &str = "x-amz-copy-source";
const COPY_BUFFER_BYTES: usize = 1 << 20;

pub(super) fn get_object(store: &Store, request: &Request) -> S3Result {
    if let Some(objects) = store.select_virtual_objects(&request.path) {
        let (headers, object) = objects.open_object(&request.path)?;
        return build_get_response(request, &headers, Source::Virtual(object));
    }
    let (object, file) = store.open_object(&request.path)?;
    build_get_response(request, &object.headers, Source::File(file))
}

fn build_get_response(request: &Request, object: &ObjectHeaders, source: Source) -> S3Result {
    check_etag(object, request.get_header("if-match"))?;
    let response = if request
        .get_header("if-none-match")
        .is_some_and(|etag| object.matches_etag(etag))
    {
        Response::new(304)
    } else if let Some(range) = resolve_range(request.get_header("range"), object.size)? {
        Response::from_source(206, source, range.clone()).with_header(
            "Content-Range",
            format_args!("bytes {}-{}/{}", range.start, range.end - 1, object.size),
        )
    } else {
        Response::from_source(200, source, 0..object.size)
    };
    Ok(response
        .with_header("ETag", &object.etag)
        .with_header("Last-Modified", &object.last_modified_header)
        .with_header("Accept-Ranges", "bytes")
        .with_header("Content-Type", "binary/octet-stream"))
}

fn check_etag(object: &ObjectHeaders, if_match: Option<&str>) -> Result<(), StoreError> {
    match if_match {
        Some(etag) if !object.matches_etag(etag) => Err(StoreError::PreconditionFailed),
        _ => Ok(()),
    }
}

/// Returns `None` for the whole object. Like S3, ignores a malformed or multi-range header.
fn resolve_range(header: Option<&str>, size: u64) -> Result<Option<Range<u64>>, S3Error> {
    match header.and_then(|header| parse_range(header, size)) {
        Some(range) if range.is_empty() => Err(S3Error::new(
            416,
            "InvalidRange",
            format!("the range is outside the object's {size} bytes"),
        )),
        range => Ok(range),
    }
}

/// Returns the length of the range of `request`, if it names both ends.
pub(crate) fn count_requested_bytes(request: &Request) -> Option<u64> {
    let range = parse_range(request.get_header("range")?, u64::MAX)?;
    (range.end != u64::MAX).then_some(range.end - range.start)
}

fn parse_range(header: &str, size: u64) -> Option<Range<u64>> {
    match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix_length) => Some(size.saturating_sub(suffix_length.parse().ok()?)..size),
        (first, "") => Some(first.parse().ok()?..size),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..last.saturating_add(1).min(size))
        }
    }
}

pub(super) fn put_object(store: &Store, request: &Request) -> S3Result {
    let staged = stage_content(store, request)?;
    let object = store.commit_object(&request.path, staged, None, parse_precondition(request)?)?;
    Ok(build_put_response(
        request,
        "CopyObjectResult",
        &object.headers.etag,
    ))
}

/// A copy reports its ETag in an XML document named `copy_root`, an upload in a header.
pub(super) fn build_put_response(request: &Request, copy_root: &str, etag: &str) -> Response {
    if request.get_header(COPY_SOURCE_HEADER).is_none() {
        return Response::new(200).with_header("ETag", etag);
    }
    build_xml_response(
        copy_root,
        json!({"ETag": etag, "LastModified": format_timestamp(SystemTime::now())}),
    )
}

/// Returns the path that `request` copies, if it is a copy.
pub(crate) fn parse_copy_source(request: &Request) -> Result<Option<String>, S3Error> {
    let source = request.get_header(COPY_SOURCE_HEADER);
    source
        .map(|source| decode_path(source.split('?').next().unwrap_or_default()))
        .transpose()
        .map_err(|error| S3Error::new(400, "InvalidArgument", error))
}

/// Writes the body of a PUT, or the object that it copies, to a temporary file.
pub(super) fn stage_content(store: &Store, request: &Request) -> Result<NamedTempFile, S3Error> {
    let Some(source_path) = parse_copy_source(request)? else {
        return Ok(store.stage_file(&request.body)?);
    };
    if store.is_virtual(&source_path) {
        return Err(StoreError::VirtualObject(source_path).into());
    }
    let (object, file) = store.open_object(&source_path)?;
    let object = &object.headers;
    check_etag(object, request.get_header("x-amz-copy-source-if-match"))?;
    let range = resolve_range(request.get_header("x-amz-copy-source-range"), object.size)?
        .unwrap_or(0..object.size);
    let mut staged = store.stage_file(&[])?;
    let mut buffer = Vec::new();
    for offset in range.clone().step_by(COPY_BUFFER_BYTES) {
        buffer.resize(COPY_BUFFER_BYTES.min((range.end - offset) as usize), 0);
        file.read_exact_at(&mut buffer, offset)?;
        staged.write_all(&buffer)?;
    }
    Ok(staged)
}

pub(super) fn parse_precondition(request: &Request) -> Result<Precondition<'_>, S3Error> {
    match (
        request.get_header("if-match"),
        request.get_header("if-none-match"),
    ) {
        (None, None) => Ok(Precondition::None),
        (Some(etag), None) => Ok(Precondition::Matches(etag)),
        (None, Some("*")) => Ok(Precondition::Absent),
        _ => Err(S3Error::new(
            501,
            "NotImplemented",
            "a write accepts either If-Match or If-None-Match: *",
        )),
    }
}

pub(super) fn delete_object(store: &Store, request: &Request) -> S3Result {
    store.delete_object(&request.path, parse_precondition(request)?)?;
    Ok(Response::new(204))
}
