//! Selects the source of AWS credentials.
//!
//! In order: keys in the configuration; the environment's keys, web identity or container role; a
//! profile with keys in the shared credentials file; the EC2 instance role. With none of the first
//! three, requests to an endpoint outside AWS are unsigned. With `role_arn`, the credentials that
//! result only serve to assume that role.

pub(crate) mod delegated;
mod google;
mod refresh;
mod temporary;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::{CredentialProvider, StaticCredentialProvider};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use self::google::load_federated_credentials;
pub(crate) use self::refresh::refresh_in_background;
use self::temporary::KeySource;
use crate::clients::parse_endpoint;
use crate::{Result, StorageConfig, StorageError, get_aws_domain, is_aws_endpoint};

const PROFILE_RELOAD_INTERVAL: Duration = Duration::from_secs(30);

/// Returns `None` for unsigned requests. Sends no request.
pub(crate) fn select_credentials(
    config: &StorageConfig,
    builder: &AmazonS3Builder,
    endpoint: Option<&url::Url>,
    region: &str,
) -> Result<Option<AwsCredentialProvider>> {
    let credentials = select_base_credentials(config, builder, endpoint)?;
    let Some(role_arn) = config.role_arn.clone() else {
        return match config.external_id.is_some() || config.sts_endpoint.is_some() {
            true => Err(StorageError::invalid_config(
                "external_id and sts_endpoint need role_arn",
            )),
            false => Ok(credentials),
        };
    };
    let credentials = credentials.ok_or_else(|| {
        StorageError::invalid_config(format!("no AWS credentials to assume role {role_arn}"))
    })?;
    let sts_endpoint = config.sts_endpoint.clone();
    let sts_endpoint = sts_endpoint.or(builder.get_config_value(&AmazonS3ConfigKey::StsEndpoint));
    // Stores outside AWS, such as MinIO and Ceph, serve STS at their S3 endpoint.
    let default_endpoint = match endpoint.filter(|_| !is_aws_endpoint(endpoint)) {
        Some(endpoint) => endpoint.to_string(),
        None => format_sts_endpoint(region, is_variable_true("AWS_USE_FIPS_ENDPOINT")),
    };
    let source = KeySource::AssumeRole {
        endpoint: parse_endpoint(&sts_endpoint.unwrap_or(default_endpoint))?,
        region: region.into(),
        role_arn,
        external_id: config.external_id.clone(),
        credentials,
    };
    Ok(Some(refresh_in_background(source.into_provider())))
}

fn format_sts_endpoint(region: &str, uses_fips: bool) -> String {
    // GovCloud's ordinary endpoints are its FIPS endpoints.
    let has_suffix = uses_fips && !region.starts_with("us-gov-") && !region.starts_with("cn-");
    let suffix = if has_suffix { "-fips" } else { "" };
    format!("https://sts{suffix}.{region}.{}", get_aws_domain(region))
}

/// Returns the keys of sessions of the S3 Express bucket at `bucket_url`.
pub(crate) fn create_session_provider(
    bucket_url: &str,
    region: &str,
    credentials: AwsCredentialProvider,
) -> AwsCredentialProvider {
    let source = KeySource::Session {
        bucket_url: bucket_url.into(),
        region: region.into(),
        credentials,
    };
    refresh_in_background(source.into_provider())
}

fn select_base_credentials(
    config: &StorageConfig,
    builder: &AmazonS3Builder,
    endpoint: Option<&url::Url>,
) -> Result<Option<AwsCredentialProvider>> {
    if let Some(credential) = get_configured_keys(config)? {
        return Ok(Some(Arc::new(StaticCredentialProvider::new(credential))));
    }
    if is_option_set(builder, &AmazonS3ConfigKey::SkipSignature) {
        return Ok(None);
    }
    // With half of a pair, `object_store` would use the instance role.
    let is_set = |key| is_option_set(builder, &key);
    let has_environment_source = is_set(AmazonS3ConfigKey::AccessKeyId)
        || is_set(AmazonS3ConfigKey::WebIdentityTokenFile) && is_set(AmazonS3ConfigKey::RoleArn)
        || is_set(AmazonS3ConfigKey::ContainerCredentialsRelativeUri)
        || is_set(AmazonS3ConfigKey::ContainerAuthorizationTokenFile)
            && is_set(AmazonS3ConfigKey::ContainerCredentialsFullUri);
    if !has_environment_source {
        if let Some(url) = builder.get_config_value(&AmazonS3ConfigKey::ContainerCredentialsFullUri)
        {
            let token = std::env::var("AWS_CONTAINER_AUTHORIZATION_TOKEN").ok();
            let source = KeySource::Container {
                url,
                token: token.map(Into::into),
            };
            return Ok(Some(refresh_in_background(source.into_provider())));
        }
        if let Some(provider) = ProfileProvider::from_environment()? {
            return Ok(Some(Arc::new(provider)));
        }
        if is_variable_true("AWS_EC2_METADATA_DISABLED") || !is_aws_endpoint(endpoint) {
            return Ok(None);
        }
    }
    let client = builder
        .clone()
        .with_bucket_name("unused")
        .with_s3_express(false)
        .build();
    let source = client
        .map_err(StorageError::invalid_config)?
        .credentials()
        .clone();
    Ok(Some(refresh_in_background(source)))
}

pub(crate) fn is_variable_true(name: &str) -> bool {
    std::env::var(name).is_ok_and(|value| value.eq_ignore_ascii_case("true"))
}

fn get_configured_keys(config: &StorageConfig) -> Result<Option<AwsCredential>> {
    match (&config.access_key_id, &config.secret_access_key) {
        (Some(key_id), Some(secret_key)) => Ok(Some(AwsCredential {
            key_id: key_id.clone(),
            secret_key: secret_key.expose().into(),
            token: config
                .session_token
                .as_ref()
                .map(|token| token.expose().into()),
        })),
        (None, None) => Ok(None),
        _ => Err(StorageError::invalid_config(
            "access_key_id and secret_access_key must be set together",
        )),
    }
}

/// The keys of a profile in the shared credentials file, reloaded so that they can be rotated.
#[derive(Debug)]
struct ProfileProvider {
    path: PathBuf,
    profile: String,
    cache: Mutex<(Instant, Arc<AwsCredential>)>,
}

impl ProfileProvider {
    fn from_environment() -> Result<Option<Self>> {
        let path = std::env::var_os("AWS_SHARED_CREDENTIALS_FILE")
            .map(PathBuf::from)
            .or_else(|| Some(std::env::home_dir()?.join(".aws/credentials")));
        let profile = std::env::var("AWS_PROFILE").ok();
        match (
            path.and_then(|path| Self::open(path, profile.as_deref().unwrap_or("default"))),
            profile,
        ) {
            (None, Some(profile)) => Err(StorageError::invalid_config(format!(
                "AWS_PROFILE {profile:?} has no keys in the shared credentials file; for an SSO or \
                 role profile, set the variables that `aws configure export-credentials` prints"
            ))),
            (provider, _) => Ok(provider),
        }
    }

    fn open(path: PathBuf, profile: &str) -> Option<Self> {
        let cache = Mutex::new((Instant::now(), read_profile(&path, profile)?));
        Some(Self {
            path,
            profile: profile.into(),
            cache,
        })
    }
}

fn read_profile(path: &Path, profile: &str) -> Option<Arc<AwsCredential>> {
    let file = ini::Ini::load_from_file_noescape(path).ok()?;
    let section = file.section(Some(profile))?;
    Some(Arc::new(AwsCredential {
        key_id: section.get("aws_access_key_id")?.into(),
        secret_key: section.get("aws_secret_access_key")?.into(),
        token: section.get("aws_session_token").map(String::from),
    }))
}

#[async_trait::async_trait]
impl CredentialProvider for ProfileProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (loaded_at, credential) = &mut *self.cache.lock();
        if loaded_at.elapsed() >= PROFILE_RELOAD_INTERVAL {
            *loaded_at = Instant::now();
            // The previous keys stay in use while the file is being rewritten.
            if let Some(new_credential) = read_profile(&self.path, &self.profile) {
                *credential = new_credential;
            }
        }
        Ok(credential.clone())
    }
}

pub(crate) fn is_option_set(builder: &AmazonS3Builder, key: &AmazonS3ConfigKey) -> bool {
    is_value_set(builder.get_config_value(key))
}

pub(crate) fn is_value_set(value: Option<String>) -> bool {
    value.is_some_and(|value| value != "false")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn profile_keys_are_reloaded() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let write_keys = |key_id: &str| {
            let text =
                format!("[test]\naws_access_key_id = {key_id}\naws_secret_access_key=a/b=\n");
            std::fs::write(file.path(), text).unwrap();
        };
        write_keys("old");
        assert!(ProfileProvider::open(file.path().into(), "other").is_none());
        let provider = ProfileProvider::open(file.path().into(), "test").unwrap();
        write_keys("new");
        provider.cache.lock().0 -= PROFILE_RELOAD_INTERVAL;
        let credential = provider.get_credential().await.unwrap();
        assert_eq!(
            [&credential.key_id, &credential.secret_key],
            ["new", "a/b="]
        );
    }

    #[test]
    fn sts_endpoint_follows_the_partition_and_the_fips_setting() {
        for (region, uses_fips, expected) in [
            ("us-east-2", false, "sts.us-east-2.amazonaws.com"),
            ("us-east-2", true, "sts-fips.us-east-2.amazonaws.com"),
            ("us-gov-west-1", true, "sts.us-gov-west-1.amazonaws.com"),
            ("eusc-de-east-1", false, "sts.eusc-de-east-1.amazonaws.eu"),
            ("cn-north-1", false, "sts.cn-north-1.amazonaws.com.cn"),
        ] {
            let endpoint = format_sts_endpoint(region, uses_fips);
            assert_eq!(endpoint, format!("https://{expected}"));
        }
    }
}
