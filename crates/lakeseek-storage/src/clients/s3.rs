//! Builds S3 clients from the configuration and the environment.

use std::collections::HashMap;
use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpRequestBody};
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use serde::Deserialize;
use url::{Position, Url};

use super::signature::SigningScope;
use super::{
    AdapterConnector, BoxedError, REQUEST_TIMEOUT, is_plain_http, parse_optional_endpoint,
};
use crate::aws_partitions::format_s3_endpoint;
use crate::credentials::{
    create_session_provider, is_option_set, is_variable_true, select_credentials,
};
use crate::{Result, StorageConfig, StorageError, get_aws_domain, is_aws_endpoint, join_url};

pub(crate) struct S3Clients {
    builder: AmazonS3Builder,
    /// `None` for the standard endpoints of AWS.
    pub endpoint: Option<Url>,
    /// Whether the bucket is a subdomain of `endpoint`.
    uses_virtual_hosts: bool,
    pub region: String,
    /// `None` for unsigned requests.
    pub credentials: Option<AwsCredentialProvider>,
    /// By directory bucket.
    sessions: Mutex<HashMap<String, AwsCredentialProvider>>,
}

impl S3Clients {
    pub fn new(config: &StorageConfig, credentials: Option<AwsCredentialProvider>) -> Result<Self> {
        let mut builder = AmazonS3Builder::from_env();
        let region = config
            .region
            .clone()
            .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Region))
            .unwrap_or_else(|| "us-east-1".into());
        let endpoint = config
            .endpoint
            .clone()
            .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
            .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
        let uses_fips = endpoint.is_none() && is_variable_true("AWS_USE_FIPS_ENDPOINT");
        let endpoint = endpoint.or_else(|| format_s3_endpoint(&region, uses_fips));
        let endpoint = parse_optional_endpoint(endpoint)?;
        let timeout_key = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        builder = builder
            .with_region(&region)
            .with_disable_bulk_delete(true)
            .with_config(timeout_key, REQUEST_TIMEOUT);
        let credentials = match credentials {
            Some(credentials) => Some(credentials),
            None => select_credentials(config, &builder, endpoint.as_ref(), &region)?,
        };
        builder = match &credentials {
            Some(credentials) => builder.with_credentials(credentials.clone()),
            None => builder.with_skip_signature(true),
        };
        Ok(Self {
            builder,
            uses_virtual_hosts: endpoint.is_some() && (config.virtual_hosted_style || uses_fips),
            endpoint,
            region,
            credentials,
            sessions: Mutex::default(),
        })
    }

    /// Returns whether `bucket` is a directory bucket of S3 Express One Zone.
    pub fn is_express(&self, bucket: &str) -> bool {
        (bucket.ends_with("--x-s3") || bucket.ends_with("--xa-s3"))
            && (is_aws_endpoint(self.endpoint.as_ref())
                || is_option_set(&self.builder, &AmazonS3ConfigKey::S3Express))
    }

    /// Returns false if the settings select an option that only `object_store` implements.
    pub fn uses_plain_requests(&self) -> bool {
        let keys = [
            AmazonS3ConfigKey::RequestPayer,
            AmazonS3ConfigKey::UseDualstackEndpoint,
            AmazonS3ConfigKey::Client(ClientConfigKey::ProxyUrl),
        ];
        let customer_key = "aws_sse_customer_key_base64".parse().ok();
        !self.uses_virtual_hosts
            && !keys
                .into_iter()
                .chain(customer_key)
                .any(|key| is_option_set(&self.builder, &key))
    }

    fn format_endpoint(&self, bucket: &str) -> Option<String> {
        let url = self.endpoint.as_ref()?;
        let (scheme, host) = (url.scheme(), &url[Position::BeforeHost..]);
        Some(match self.uses_virtual_hosts {
            true => format!("{scheme}://{bucket}.{}", host.trim_end_matches('/')),
            false => url.to_string(),
        })
    }

    pub(super) fn format_bucket_url(&self, bucket: &str) -> String {
        match self.format_endpoint(bucket) {
            Some(url) if self.uses_virtual_hosts => url + "/",
            Some(url) => join_url(&url, bucket),
            None => format!("https://s3.{}.amazonaws.com/{bucket}", self.region),
        }
    }

    /// Returns a `GetBucketVersioning` request.
    pub(super) async fn build_settings_request(&self, bucket: &str) -> Result<HttpRequest> {
        let url = self.format_bucket_url(bucket);
        let mut request = http::Request::get(format!("{url}?versioning"))
            .body(HttpRequestBody::empty())
            .map_err(|error| StorageError::invalid_url(&url, error))?;
        if let Some(provider) = &self.credentials {
            let convert_error = |error| StorageError::from_object_store(&url, error);
            let credential = provider.get_credential().await.map_err(convert_error)?;
            AwsAuthorizer::new(&credential, "s3", &self.region)
                .try_authorize(&mut request, None)
                .map_err(convert_error)?;
        }
        Ok(request)
    }

    /// The regional endpoints of AWS serve no directory bucket.
    fn format_zonal_endpoint(&self, bucket: &str) -> Result<String> {
        let host = self
            .endpoint
            .as_ref()
            .and_then(Url::host_str)
            .unwrap_or_default();
        if host.starts_with("s3express-") {
            return Ok(format!("https://{bucket}.{host}"));
        }
        let zone = bucket
            .rsplit("--")
            .nth(1)
            .filter(|_| bucket.matches("--").count() > 1);
        let zone = zone.ok_or_else(|| {
            StorageError::invalid_config(format!("directory bucket {bucket} names no zone"))
        })?;
        let is_dual_stack = is_option_set(&self.builder, &AmazonS3ConfigKey::UseDualstackEndpoint);
        let stack = if is_dual_stack { ".dualstack" } else { "" };
        let fips = if host.starts_with("s3-fips.") {
            "-fips"
        } else {
            ""
        };
        let (region, domain) = (&self.region, get_aws_domain(&self.region));
        Ok(format!(
            "https://{bucket}.s3express{fips}-{zone}{stack}.{region}.{domain}"
        ))
    }

    fn get_session(&self, bucket: &str, bucket_url: &str) -> Option<AwsCredentialProvider> {
        let credentials = self.credentials.clone()?;
        let create_provider = || create_session_provider(bucket_url, &self.region, credentials);
        let mut sessions = self.sessions.lock();
        Some(
            sessions
                .entry(bucket.into())
                .or_insert_with(create_provider)
                .clone(),
        )
    }

    pub(super) fn build_client(
        &self,
        bucket: &str,
        retry: RetryConfig,
        connector: AdapterConnector,
    ) -> Result<Arc<dyn ObjectStore>> {
        let (mut endpoint, mut uses_virtual_hosts) =
            (self.format_endpoint(bucket), self.uses_virtual_hosts);
        let (mut credentials, mut scope) = (
            self.credentials.clone(),
            SigningScope::new("s3", &self.region),
        );
        if self.is_express(bucket) {
            let is_aws = is_aws_endpoint(self.endpoint.as_ref());
            let bucket_url = match endpoint.filter(|_| !is_aws) {
                Some(url) if uses_virtual_hosts => url,
                Some(url) => join_url(&url, bucket),
                None => self.format_zonal_endpoint(bucket)?,
            };
            credentials = self.get_session(bucket, &bucket_url);
            scope = SigningScope::for_session(&self.region);
            (endpoint, uses_virtual_hosts) = (Some(bucket_url), true);
        }
        let mut builder = self
            .builder
            .clone()
            .with_bucket_name(bucket)
            .with_s3_express(false)
            .with_retry(retry)
            .with_http_connector(connector.with_signer(credentials.clone(), scope));
        if let Some(credentials) = credentials {
            builder = builder.with_credentials(credentials);
        }
        if let Some(endpoint) = endpoint {
            builder = builder
                .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                .with_virtual_hosted_style_request(uses_virtual_hosts)
                .with_allow_http(is_plain_http(self.endpoint.as_ref()));
        }
        Ok(Arc::new(
            builder.build().map_err(StorageError::invalid_config)?,
        ))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct VersioningConfiguration {
    /// Absent only if versioning has never been enabled. A suspension keeps the earlier versions.
    status: Option<String>,
}

pub(super) fn parse_retention(reply: &[u8]) -> Result<Option<String>, BoxedError> {
    let configuration: VersioningConfiguration = quick_xml::de::from_reader(reply)?;
    let status = configuration.status.filter(|status| !status.is_empty());
    Ok(status.map(|status| format!("versioning ({status})")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn virtual_hosted_style_puts_the_bucket_in_the_host() {
        let config = StorageConfig {
            virtual_hosted_style: true,
            ..StorageConfig::with_placeholder_keys("https://store.invalid:9000")
        };
        let clients = S3Clients::new(&config, None).unwrap();
        let endpoint = clients.format_endpoint("lake").unwrap();
        assert_eq!(endpoint, "https://lake.store.invalid:9000");
        assert!(!clients.uses_plain_requests());
    }

    #[test]
    fn express_applies_only_to_directory_buckets_on_aws() {
        let config = StorageConfig::with_placeholder_keys("https://store.invalid");
        let mut clients = S3Clients::new(&config, None).unwrap();
        assert!(!clients.is_express("index--use1-az4--x-s3"));
        clients.endpoint = None;
        assert!(clients.is_express("index--use1-az4--x-s3") && !clients.is_express("lake"));
        assert_eq!(
            clients
                .format_zonal_endpoint("index--use1-az4--x-s3")
                .unwrap(),
            "https://index--use1-az4--x-s3.s3express-use1-az4.us-east-1.amazonaws.com"
        );
        assert!(clients.format_zonal_endpoint("index--x-s3").is_err());
        for (host, zonal_name) in [
            ("s3", "s3express-use1-az4"),
            ("s3-fips", "s3express-fips-use1-az4"),
            (
                "s3express-use1-az4.dualstack",
                "s3express-use1-az4.dualstack",
            ),
        ] {
            clients.endpoint = format!("https://{host}.us-east-1.amazonaws.com")
                .parse()
                .ok();
            let bucket = "index--use1-az4--x-s3";
            assert!(clients.is_express(bucket));
            let expected = format!("https://{bucket}.{zonal_name}.us-east-1.amazonaws.com");
            assert_eq!(clients.format_zonal_endpoint(bucket).unwrap(), expected);
        }
    }
}
