//! AWS Signature Version 4 at a chosen time, which the signer of `object_store` does not allow.

use std::collections::BTreeMap;

use aws_lc_rs::{digest, hmac};
use chrono::{DateTime, Utc};
use http::header::{AUTHORIZATION, CONTENT_LENGTH, USER_AGENT};
use object_store::aws::AwsCredential;
use object_store::client::HttpRequest;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');

const SECURITY_TOKEN_HEADER: &str = "x-amz-security-token";
pub(crate) const EXPRESS_SERVICE: &str = "s3express";

/// What a signature is valid for.
#[derive(Clone, Debug)]
pub(crate) struct SigningScope {
    pub service: String,
    pub region: String,
    token_header: &'static str,
}

impl SigningScope {
    pub fn new(service: &str, region: &str) -> Self {
        Self {
            service: service.into(),
            region: region.into(),
            token_header: SECURITY_TOKEN_HEADER,
        }
    }

    /// For the keys of an S3 Express session.
    pub fn for_session(region: &str) -> Self {
        Self {
            token_header: "x-amz-s3session-token",
            ..Self::new(EXPRESS_SERVICE, region)
        }
    }
}

/// The values that the S3 signatures of one second share.
pub(crate) struct SigningContext {
    pub timestamp: String,
    pub key: hmac::Key,
    /// The string to sign before the canonical request's hash.
    pub signed_prefix: String,
    /// The value of the `Authorization` header up to the names of the signed headers.
    pub authorization_prefix: String,
}

impl SigningContext {
    pub fn new(credential: &AwsCredential, region: &str, now: DateTime<Utc>) -> Self {
        Self::with_service(credential, "s3", region, now)
    }

    fn with_service(
        credential: &AwsCredential,
        service: &str,
        region: &str,
        now: DateTime<Utc>,
    ) -> Self {
        let timestamp = now.format("%Y%m%dT%H%M%SZ").to_string();
        let scope_parts = [&timestamp[..8], region, service, "aws4_request"];
        let create_key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        let key = scope_parts.iter().fold(
            create_key(format!("AWS4{}", credential.secret_key).as_bytes()),
            |key, part| create_key(hmac::sign(&key, part.as_bytes()).as_ref()),
        );
        let (scope, key_id) = (scope_parts.join("/"), credential.key_id.trim());
        Self {
            key,
            signed_prefix: format!("AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n"),
            authorization_prefix: format!(
                "AWS4-HMAC-SHA256 Credential={key_id}/{scope}, SignedHeaders="
            ),
            timestamp,
        }
    }
}

/// Signs again a request that `object_store` has signed, and whose payload hash is in a header.
pub(crate) fn replace_signature(
    request: &mut HttpRequest,
    credential: &AwsCredential,
    scope: &SigningScope,
    now: DateTime<Utc>,
) -> http::Result<()> {
    let context = SigningContext::with_service(credential, &scope.service, &scope.region, now);
    let headers = request.headers_mut();
    headers.insert("x-amz-date", context.timestamp.parse()?);
    headers.remove(SECURITY_TOKEN_HEADER);
    if let Some(token) = &credential.token {
        headers.insert(scope.token_header, token.trim().parse()?);
    }
    // The HTTP client adds the `Host` header later, without a default port.
    let uri = request.uri();
    let default_port = if uri.scheme_str() == Some("https") {
        ":443"
    } else {
        ":80"
    };
    let authority = uri.authority().map_or("", |authority| authority.as_str());
    let host = authority.strip_suffix(default_port).unwrap_or(authority);
    let mut signed_headers = BTreeMap::from([("host", host.into())]);
    for (name, value) in request.headers() {
        if ![AUTHORIZATION, CONTENT_LENGTH, USER_AGENT].contains(name) {
            signed_headers.insert(name.as_str(), String::from_utf8_lossy(value.as_bytes()));
        }
    }
    let names = Vec::from_iter(signed_headers.keys().copied()).join(";");
    let lines = signed_headers
        .iter()
        .map(|(name, value)| format!("{name}:{}\n", value.trim()));
    let encode_text = |text: &str| utf8_percent_encode(text, ENCODED_CHARACTERS).to_string();
    let query = url::form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
    let query =
        BTreeMap::from_iter(query.map(|(name, value)| (encode_text(&name), encode_text(&value))));
    let query = Vec::from_iter(query.iter().map(|(name, value)| format!("{name}={value}")));
    // Services other than S3 encode the path a second time.
    let path = match &*scope.service {
        "s3" | EXPRESS_SERVICE => uri.path().to_owned(),
        _ => Vec::from_iter(uri.path().split('/').map(encode_text)).join("/"),
    };
    let canonical_request = [
        request.method().as_str(),
        &path,
        &query.join("&"),
        &lines.collect::<String>(),
        &names,
        signed_headers
            .get("x-amz-content-sha256")
            .map_or("", |hash| hash),
    ]
    .join("\n");
    let hash = hex::encode(digest::digest(
        &digest::SHA256,
        canonical_request.as_bytes(),
    ));
    let signature = hex::encode(hmac::sign(
        &context.key,
        (context.signed_prefix + &hash).as_bytes(),
    ));
    let authorization = format!(
        "{}{names}, Signature={signature}",
        context.authorization_prefix
    );
    request
        .headers_mut()
        .insert(AUTHORIZATION, authorization.parse()?);
    Ok(())
}

#[cfg(test)]
mod tests {
    use object_store::aws::AwsAuthorizer;

    use super::*;

    #[test]
    fn replaced_signature_equals_that_of_object_store() {
        let credential = AwsCredential {
            key_id: "id".into(),
            secret_key: "secret".into(),
            token: Some("session/token=".into()),
        };
        for target in [
            "/b//day%3D1/a%20b",
            "/b?prefix=a+b%2F%C3%A9&list-type=2",
            "/b/k?uploads",
        ] {
            let mut request = http::Request::put(format!("http://127.0.0.1:9000{target}"))
                .header("if-match", "\"tag\"")
                .header(CONTENT_LENGTH, 4)
                .body(String::from("body").into())
                .unwrap();
            AwsAuthorizer::new(&credential, "s3", "eu-west-1")
                .try_authorize(&mut request, None)
                .unwrap();
            let expected = request.headers_mut().remove(AUTHORIZATION).unwrap();
            let time = request.headers()["x-amz-date"].to_str().unwrap();
            let time = chrono::NaiveDateTime::parse_from_str(time, "%Y%m%dT%H%M%SZ").unwrap();
            let scope = SigningScope::new("s3", "eu-west-1");
            replace_signature(&mut request, &credential, &scope, time.and_utc()).unwrap();
            assert_eq!(request.headers()[AUTHORIZATION], expected, "{target}");
        }
    }
}
