//! The sources of temporary AWS keys that `object_store` lacks.

use std::sync::Arc;

use bytes::Bytes;
use chrono::{DateTime, TimeDelta, Utc};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Request, StatusCode};
use object_store::aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector};
use object_store::{ClientOptions, CredentialProvider};
use serde::Deserialize;
use tokio::sync::Mutex;
use url::Url;

use crate::clients::BoxedError;
use crate::clients::signature::{EXPRESS_SERVICE, SigningScope, replace_signature};
use crate::error_response::{ErrorHeaders, ErrorResponse};
use crate::{Secret, signing_clock};

const RENEWAL_MARGIN: TimeDelta = TimeDelta::minutes(10);
/// The keys of a session last 5 minutes.
const SESSION_RENEWAL_MARGIN: TimeDelta = TimeDelta::minutes(2);

#[derive(Debug)]
pub(super) enum KeySource {
    AssumeRole {
        endpoint: Url,
        region: String,
        role_arn: String,
        external_id: Option<String>,
        credentials: AwsCredentialProvider,
    },
    /// `CreateSession` of an S3 Express bucket.
    Session {
        bucket_url: String,
        region: String,
        credentials: AwsCredentialProvider,
    },
    /// A container endpoint whose token, if any, is in the environment instead of a file.
    Container { url: String, token: Option<Secret> },
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct TemporaryKeys {
    access_key_id: String,
    secret_access_key: Secret,
    #[serde(alias = "Token")]
    session_token: Secret,
    expiration: DateTime<Utc>,
}

#[derive(Deserialize)]
struct AssumeRoleResponse {
    #[serde(rename = "AssumeRoleResult")]
    result: IssuedKeys,
}

#[derive(Deserialize)]
struct IssuedKeys {
    #[serde(rename = "Credentials")]
    keys: TemporaryKeys,
}

impl KeySource {
    pub fn into_provider(self) -> AwsCredentialProvider {
        Arc::new(TemporaryKeyProvider {
            source: self,
            keys: Mutex::default(),
        })
    }

    async fn build_request(&self) -> Result<HttpRequest, BoxedError> {
        match self {
            Self::AssumeRole {
                endpoint,
                region,
                role_arn,
                external_id,
                credentials,
            } => {
                let form = url::form_urlencoded::Serializer::new(String::new())
                    .append_pair("Action", "AssumeRole")
                    .append_pair("Version", "2011-06-15")
                    .append_pair("RoleArn", role_arn)
                    .append_pair("RoleSessionName", "lakeseek")
                    .extend_pairs(external_id.iter().map(|id| ("ExternalId", id)))
                    .finish();
                let request = Request::post(endpoint.as_str())
                    .header(CONTENT_TYPE, "application/x-www-form-urlencoded")
                    .body(HttpRequestBody::from(form))?;
                sign_request(request, credentials, &SigningScope::new("sts", region)).await
            }
            Self::Session {
                bucket_url,
                region,
                credentials,
            } => {
                let request =
                    Request::get(format!("{bucket_url}/?session")).body(HttpRequestBody::empty())?;
                sign_request(
                    request,
                    credentials,
                    &SigningScope::new(EXPRESS_SERVICE, region),
                )
                .await
            }
            Self::Container { url, token } => {
                let mut request = Request::get(url);
                if let Some(token) = token {
                    request = request.header(AUTHORIZATION, token.expose());
                }
                Ok(request.body(HttpRequestBody::empty())?)
            }
        }
    }

    async fn fetch_keys(&self) -> Result<TemporaryKeys, BoxedError> {
        let body = fetch_body(self.build_request().await?).await?;
        // A parser's message could quote the keys.
        let keys = match self {
            Self::AssumeRole { .. } => quick_xml::de::from_reader(&body[..])
                .map(|response: AssumeRoleResponse| response.result.keys)
                .ok(),
            Self::Session { .. } => quick_xml::de::from_reader(&body[..])
                .map(|response: IssuedKeys| response.keys)
                .ok(),
            Self::Container { .. } => serde_json::from_slice(&body).ok(),
        };
        Ok(keys.ok_or("the reply has no keys")?)
    }

    fn describe_failure(&self, error: &BoxedError) -> String {
        match self {
            Self::AssumeRole { role_arn, .. } => format!("cannot assume role {role_arn}: {error}"),
            Self::Session { bucket_url, .. } => {
                format!("cannot create a session of {bucket_url}: {error}")
            }
            Self::Container { url, .. } => format!("cannot get credentials from {url}: {error}"),
        }
    }
}

async fn sign_request(
    mut request: HttpRequest,
    credentials: &AwsCredentialProvider,
    scope: &SigningScope,
) -> Result<HttpRequest, BoxedError> {
    let credential = credentials.get_credential().await?;
    // The first signature adds the payload's hash, and the second has the corrected time.
    AwsAuthorizer::new(&credential, &scope.service, &scope.region)
        .try_authorize(&mut request, None)?;
    replace_signature(&mut request, &credential, scope, signing_clock::get_time())?;
    Ok(request)
}

/// Sends `request` once, and returns the body of a successful reply.
pub(super) async fn fetch_body(request: HttpRequest) -> Result<Bytes, BoxedError> {
    let options = ClientOptions::new().with_allow_http(true);
    let client = ReqwestConnector::default().connect(&options)?;
    let (head, body) = client.execute(request).await?.into_parts();
    let body = body.bytes().await?;
    if head.status != StatusCode::OK {
        let headers = head
            .headers
            .iter()
            .map(|(name, value)| (name.as_str(), value.as_bytes()));
        let error =
            ErrorResponse::parse(head.status.as_u16(), &body, &ErrorHeaders::collect(headers));
        return Err(error.to_string().into());
    }
    Ok(body)
}

#[derive(Debug)]
struct TemporaryKeyProvider {
    source: KeySource,
    keys: Mutex<Option<TemporaryKeys>>,
}

#[async_trait::async_trait]
impl CredentialProvider for TemporaryKeyProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut cache = self.keys.lock().await;
        let margin = match self.source {
            KeySource::Session { .. } => SESSION_RENEWAL_MARGIN,
            _ => RENEWAL_MARGIN,
        };
        let keys = match &*cache {
            Some(keys) if keys.expiration - signing_clock::get_time() > margin => keys,
            _ => cache.insert(self.source.fetch_keys().await.map_err(|error| {
                object_store::Error::Generic {
                    store: "S3",
                    source: self.source.describe_failure(&error).into(),
                }
            })?),
        };
        Ok(Arc::new(AwsCredential {
            key_id: keys.access_key_id.clone(),
            secret_key: keys.secret_access_key.expose().into(),
            token: Some(keys.session_token.expose().into()),
        }))
    }
}
