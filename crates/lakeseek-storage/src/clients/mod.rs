//! Builds and caches the `object_store` clients of one `[storage]` section.

mod adapter;
mod azure;
mod connections;
mod direct;
mod gcs;
mod retry_after;
mod s3;
pub(crate) mod signature;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use object_store::{ObjectStore, RetryConfig};
use tokio::runtime;
use url::Url;

use self::adapter::AdapterConnector;
pub(crate) use self::adapter::{ErrorObserver, Upload, decode_listed_key, escape_key};
use self::azure::AzureClients;
use self::direct::DirectClient;
use self::gcs::GcsClients;
pub(crate) use self::s3::S3Clients;
use crate::credentials::delegated::DelegatedProvider;
use crate::http::{HttpClient, HttpObject};
use crate::object_url::{RemoteObject, Service};
use crate::{RejectionKind, Result, StorageConfig, StorageError};

pub(crate) type BoxedError = Box<dyn std::error::Error + Send + Sync>;

/// It allows for the largest transfer.
const REQUEST_TIMEOUT: &str = "120s";

/// Whether a client repeats failed requests.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Retries {
    Enabled,
    /// For lookups, which schedule their own, and for conditional writes: the retry of a write that
    /// succeeded would report a conflict.
    Disabled,
}

impl Retries {
    fn to_config(self) -> RetryConfig {
        RetryConfig {
            max_retries: if self == Self::Enabled { 5 } else { 0 },
            retry_timeout: Duration::from_secs(30),
            ..RetryConfig::default()
        }
    }
}

/// A connection is driven by the runtime that opened it. Each runtime has its own clients, so
/// that a low-priority runtime never delays another's requests.
type ClientKey = (runtime::Id, Service, String, Retries);

pub(crate) struct StoreClients {
    pub config: StorageConfig,
    pub s3: S3Clients,
    gcs: GcsClients,
    azure: AzureClients,
    connector: AdapterConnector,
    direct_client: DirectClient,
    clients: ArcSwap<HashMap<ClientKey, Arc<dyn ObjectStore>>>,
    /// `None` if the settings need `object_store`.
    lookup_client: OnceLock<Option<HttpClient>>,
}

impl StoreClients {
    /// Sends no request. `provider` replaces the credentials that `config` selects for its store.
    pub fn new(config: StorageConfig, provider: Option<DelegatedProvider>) -> Result<Self> {
        let connector = AdapterConnector::default();
        let (mut gcs, mut azure) = (
            GcsClients::new(&config.gcs)?,
            AzureClients::new(&config.azure)?,
        );
        let mut s3_credentials = None;
        match provider {
            Some(DelegatedProvider::S3(provider)) => s3_credentials = Some(provider as _),
            Some(DelegatedProvider::Gcs(provider)) => gcs = gcs.with_credentials(provider),
            Some(DelegatedProvider::Azure(provider)) => azure = azure.with_credentials(provider),
            None => {}
        }
        Ok(Self {
            s3: S3Clients::new(&config, s3_credentials)?,
            gcs,
            azure,
            config,
            direct_client: DirectClient::new(connector.clone()),
            connector,
            clients: ArcSwap::default(),
            lookup_client: OnceLock::new(),
        })
    }

    /// Returns whether a response of `service` can be corrupted without notice.
    pub fn needs_comparison(&self, service: Service) -> bool {
        !self.config.trust_http_transport && is_plain_http(self.get_endpoint(service))
    }

    /// Returns what selects the store of `object`, apart from its URL.
    pub fn describe_endpoint(&self, object: &RemoteObject) -> Option<String> {
        match self.get_endpoint(object.service) {
            Some(url) => {
                Some(url.origin().ascii_serialization() + url.path().trim_end_matches('/'))
            }
            None if object.service == Service::Azure && !object.bucket.contains('@') => {
                Some(format!("account {}", self.azure.default_account.as_ref()?))
            }
            None => None,
        }
    }

    /// Returns `None` for the cloud's standard endpoints.
    pub fn get_endpoint(&self, service: Service) -> Option<&Url> {
        match service {
            Service::S3 => self.s3.endpoint.as_ref(),
            Service::Gcs => self.gcs.endpoint.as_ref(),
            Service::Azure => self.azure.endpoint.as_ref(),
        }
    }

    /// Returns `None` if the minimal HTTP client cannot read `object`.
    pub fn resolve_http_object(&self, object: &RemoteObject) -> Result<Option<HttpObject>> {
        if object.service != Service::S3 || self.s3.is_express(&object.bucket) {
            return Ok(None);
        }
        let build_client = || {
            self.s3
                .uses_plain_requests()
                .then(|| HttpClient::new(&self.s3))
        };
        let client = self.lookup_client.get_or_init(build_client).as_ref();
        client
            .map(|client| client.resolve_object(&object.bucket, &object.key))
            .transpose()
    }

    /// Deletes one Azure blob. `object_store` would send a Blob Batch request, which addresses the
    /// container, so that a SAS for a directory cannot authorize it.
    pub async fn delete_blob(&self, url: &str, object: &RemoteObject) -> Result<()> {
        let request = self.azure.build_deletion(object).await?;
        self.direct_client
            .send_request(url, request)
            .await
            .map(drop)
    }

    /// S3 names the region in its reply to `HeadBucket`, even if it redirects or denies the request.
    pub async fn read_bucket_region(&self, url: &str, bucket: &str) -> Result<Option<String>> {
        let bucket_url = self.s3.format_bucket_url(bucket);
        let headers = self.direct_client.read_headers(url, &bucket_url).await?;
        let region = headers
            .get("x-amz-bucket-region")
            .and_then(|it| it.to_str().ok());
        // The region becomes part of a host name.
        let is_name = |it: &&str| {
            it.bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        };
        Ok(region.filter(is_name).map(String::from))
    }

    /// Returns the setting by which the bucket keeps deleted objects. Azure's versioning shows only
    /// in the headers of an object.
    pub async fn read_retention(&self, url: &str, object: &RemoteObject) -> Result<Option<String>> {
        let (request, parse_reply): (_, fn(&[u8]) -> _) = match object.service {
            // Directory buckets have no versioning.
            Service::S3 if self.s3.is_express(&object.bucket) => return Ok(None),
            Service::S3 => (
                self.s3.build_settings_request(&object.bucket).await?,
                s3::parse_retention,
            ),
            Service::Gcs => (
                self.gcs.build_settings_request(&object.bucket).await?,
                gcs::parse_retention,
            ),
            Service::Azure => (
                self.azure.build_settings_request(&object.bucket).await?,
                azure::parse_retention,
            ),
        };
        let reply = match self.direct_client.send_request(url, request).await {
            // A store that does not implement the setting cannot have had it.
            Err(error) if error.get_rejection() == Some(RejectionKind::Unsupported) => {
                return Ok(None);
            }
            result => result?,
        };
        parse_reply(&reply).map_err(|error| StorageError::unavailable(url, error))
    }

    pub fn get_client(
        &self,
        service: Service,
        bucket: String,
        retries: Retries,
    ) -> Result<Arc<dyn ObjectStore>> {
        let key = (runtime::Handle::current().id(), service, bucket, retries);
        if let Some(client) = self.clients.load().get(&key) {
            return Ok(client.clone());
        }
        let (bucket, retry) = (&key.2, retries.to_config());
        let connector = (self.connector.clone()).with_retries(retries == Retries::Enabled);
        let client = match service {
            Service::S3 => self.s3.build_client(bucket, retry, connector),
            Service::Gcs => self.gcs.build_client(bucket, retry, connector),
            Service::Azure => self.azure.build_client(bucket, retry, connector),
        }?;
        self.clients.rcu(|clients| {
            let mut clients = HashMap::clone(clients);
            clients.insert(key.clone(), client.clone());
            clients
        });
        Ok(client)
    }
}

pub(crate) fn parse_endpoint(endpoint: &str) -> Result<Url> {
    Url::parse(endpoint)
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| {
            StorageError::invalid_config(format!("endpoint {endpoint:?} is not an http(s) URL"))
        })
}

fn parse_optional_endpoint(endpoint: Option<String>) -> Result<Option<Url>> {
    endpoint.as_deref().map(parse_endpoint).transpose()
}

fn is_plain_http(endpoint: Option<&Url>) -> bool {
    endpoint.is_some_and(|url| url.scheme() == "http")
}

/// Returns whether `endpoint` is the cloud's own, to which a machine's identity may be sent.
pub(crate) fn is_cloud_endpoint(endpoint: Option<&Url>, domains: &[&str]) -> bool {
    endpoint.is_none_or(|url| {
        let host = url.host_str().unwrap_or_default();
        let is_subdomain = |domain| host.strip_suffix(domain).is_some_and(|s| s.ends_with('.'));
        domains.iter().copied().any(is_subdomain)
    })
}
