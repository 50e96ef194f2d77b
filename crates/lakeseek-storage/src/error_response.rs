//! Classifies the error responses of object stores, for lookups and for `object_store` alike.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use chrono::DateTime;

use crate::{RejectionKind, StorageError, signing_clock};

/// MinIO asks for 60 s with every 503, however brief its fault is. Lookups, leases and terms cannot
/// wait that long, and one request a second for each read does not keep a store overloaded.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(1);
/// Bounds the effect of a wrong header.
const MAX_REQUESTED_PAUSE: Duration = Duration::from_secs(30);
/// Codes that come with status 400 or 403, and ask for a lower rate.
const THROTTLING_CODES: [&str; 7] = [
    "KMS.ThrottlingException",
    "RequestLimitExceeded",
    "RequestThrottled",
    "SlowDown",
    "Throttling",
    "ThrottlingException",
    "TooManyRequestsException",
];
/// The error codes of S3 and Azure for an object in an archive storage class.
const ARCHIVED_CODES: [&str; 3] = ["InvalidObjectState", "BlobArchived", "BlobBeingRehydrated"];
/// The error codes of S3, GCS and Azure.
const MISSING_BUCKET_CODES: [&str; 3] = ["NoSuchBucket", "ContainerNotFound", "FilesystemNotFound"];
const CLOCK_SKEW_CODE: &str = "RequestTimeTooSkewed";
/// Codes that come with status 400 or 403, and after which a newly signed request can succeed.
const TRANSIENT_CODES: [&str; 5] = [
    "ExpiredToken",
    "RequestExpired",
    "RequestTimeout",
    CLOCK_SKEW_CODE,
    "TokenRefreshRequired",
];

#[derive(Clone, Debug)]
pub(crate) struct ErrorResponse {
    status: u16,
    /// The rest of the body is left out, because it can echo credentials.
    code: String,
    pub retry_after: Option<Duration>,
    /// What `Retry-After` asks for, which can exceed `retry_after`. Zero without the header.
    pub requested_pause: Duration,
}

impl fmt::Display for ErrorResponse {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let description = format!("status {} {}", self.status, self.code);
        formatter.write_str(description.trim_end())?;
        match self.status {
            301 => formatter.write_str(", as for a bucket in another region"),
            _ => Ok(()),
        }
    }
}

impl std::error::Error for ErrorResponse {}

/// A failed request of a lookup.
pub(crate) struct Failure {
    pub error: StorageError,
    pub is_throttled: bool,
    pub retry_after: Option<Duration>,
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Self {
        Self {
            error,
            is_throttled: false,
            retry_after: None,
        }
    }
}

impl ErrorResponse {
    /// Also corrects the signing clock if the response reports its skew.
    pub fn parse(status: u16, body: &Bytes, headers: &ErrorHeaders) -> Self {
        let body = String::from_utf8_lossy(body);
        let code: String = find_element(&body, "Code")
            .unwrap_or_default()
            .chars()
            .take_while(|character| character.is_ascii_alphanumeric() || *character == '.')
            .take(64)
            .collect();
        let parse_date = |text: &Option<String>| {
            Some(DateTime::parse_from_rfc2822(text.as_ref()?).ok()?.to_utc())
        };
        let server_time = parse_date(&headers.date);
        if let Some(server_time) =
            server_time.filter(|_| code == CLOCK_SKEW_CODE || signing_clock::reports_skew(&body))
        {
            signing_clock::set_time(server_time);
        }
        let retry_after = headers.retry_after.as_ref().and_then(|text| {
            let seconds = text.trim().parse().ok().map(Duration::from_secs);
            let now = server_time.unwrap_or_else(signing_clock::get_time);
            seconds.or_else(|| (parse_date(&headers.retry_after)? - now).to_std().ok())
        });
        Self {
            status,
            code,
            retry_after: retry_after.map(|delay| delay.min(MAX_RETRY_AFTER)),
            requested_pause: retry_after.unwrap_or_default().min(MAX_REQUESTED_PAUSE),
        }
    }

    /// Returns `None` if the object is absent, or if a retry may succeed.
    pub fn get_rejection(&self) -> Option<RejectionKind> {
        Some(match self.status {
            405 | 501 => RejectionKind::Unsupported,
            404 if MISSING_BUCKET_CODES.contains(&&*self.code) => RejectionKind::MissingBucket,
            404 | 408 | 500.. => return None,
            _ if self.is_temporary_refusal() => return None,
            _ if ARCHIVED_CODES.contains(&self.code.as_str()) => RejectionKind::Archived,
            401 | 403 => RejectionKind::Denied,
            416 => RejectionKind::OutOfRange,
            _ => RejectionKind::Other,
        })
    }

    pub fn is_throttled(&self) -> bool {
        matches!(self.status, 429 | 503) || THROTTLING_CODES.contains(&self.code.as_str())
    }

    /// Returns whether the store did not execute the request, and may accept a repetition.
    pub fn is_temporary_refusal(&self) -> bool {
        let code = self.code.as_str();
        self.status == 429
            || matches!(self.status, 400 | 403)
                && (THROTTLING_CODES.contains(&code) || TRANSIENT_CODES.contains(&code))
    }

    pub fn to_failure(&self, url: &str) -> Failure {
        let error = match self.get_rejection() {
            Some(kind @ RejectionKind::Archived) => StorageError::rejected(url, kind, &self.code),
            Some(kind) => StorageError::rejected(url, kind, self),
            None if self.status == 404 => StorageError::NotFound { url: url.into() },
            None => StorageError::unavailable(url, self.clone()),
        };
        Failure {
            error,
            is_throttled: self.is_throttled() || self.retry_after.is_some(),
            retry_after: self.retry_after,
        }
    }
}

/// The headers of an error response that affect its handling.
#[derive(Debug, Default)]
pub(crate) struct ErrorHeaders {
    date: Option<String>,
    retry_after: Option<String>,
}

impl ErrorHeaders {
    pub fn collect<'a>(headers: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Self {
        let mut collected = Self::default();
        for (name, value) in headers {
            let text = || Some(String::from_utf8_lossy(value).into_owned());
            if name.eq_ignore_ascii_case("date") {
                collected.date = text();
            } else if name.eq_ignore_ascii_case("retry-after") {
                collected.retry_after = text();
            }
        }
        collected
    }
}

fn find_element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = xml.split_once(&format!("<{name}>"))?;
    rest.split('<').next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_seconds_or_a_date_and_has_a_maximum() {
        for (value, expected_seconds) in [
            ("0", Some(0)),
            ("Fri, 01 Jan 2021 00:00:00 GMT", Some(0)),
            ("Fri, 01 Jan 2021 00:00:07 GMT", Some(1)),
            ("60", Some(1)),
            ("soon", None),
        ] {
            let headers = ErrorHeaders::collect([
                ("Date", &b"Fri, 01 Jan 2021 00:00:00 GMT"[..]),
                ("Retry-After", value.as_bytes()),
            ]);
            let delay = ErrorResponse::parse(503, &Bytes::new(), &headers).retry_after;
            assert_eq!(delay, expected_seconds.map(Duration::from_secs));
        }
    }
}
