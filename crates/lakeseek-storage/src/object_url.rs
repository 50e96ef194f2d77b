//! Parses object URLs. Nothing is percent-decoded, because Iceberg paths are literal.

use std::path::{Component, PathBuf};

use crate::{Result, StorageError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ObjectUrl {
    /// An absolute path without `.` or `..` components.
    Local(PathBuf),
    Remote(RemoteObject),
}

/// A kind of object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Service {
    S3,
    Gcs,
    Azure,
}

impl Service {
    pub fn from_scheme(scheme: &str) -> Option<Self> {
        let mut services = [Self::S3, Self::Gcs, Self::Azure].into_iter();
        services.find(|service| service.list_schemes().contains(&scheme))
    }

    pub fn list_schemes(self) -> &'static [&'static str] {
        match self {
            Self::S3 => &["s3", "s3a", "s3n"],
            Self::Gcs => &["gs", "gcs"],
            Self::Azure => &["abfss", "abfs", "wasbs", "wasb"],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RemoteObject {
    pub service: Service,
    /// For Azure, `CONTAINER@ACCOUNT.blob.DOMAIN`, or `CONTAINER` if the URL names no account.
    pub bucket: String,
    pub key: String,
}

/// A table's metadata chooses the host of its URLs, so credentials go to no other domain.
pub(crate) const AZURE_DOMAINS: [&str; 5] = [
    "core.windows.net",
    "core.chinacloudapi.cn",
    "core.usgovcloudapi.net",
    "fabric.microsoft.com",
    "storage.azure.net",
];

impl ObjectUrl {
    pub fn parse(url: &str) -> Result<Self> {
        if let Some(path) = url.strip_prefix("file:") {
            let path = match path.strip_prefix("//localhost") {
                Some(absolute_path) if absolute_path.starts_with('/') => absolute_path,
                _ => path.strip_prefix("//").unwrap_or(path),
            };
            return Self::parse_local(url, path);
        }
        let Some((scheme, location)) = url.split_once("://") else {
            return Self::parse_local(url, url);
        };
        let Some(service) = Service::from_scheme(scheme) else {
            let reason = format!(
                "scheme {scheme:?} is not s3, gs, abfss or file; map it with storage.path_mappings"
            );
            return Err(StorageError::invalid_url(url, reason));
        };
        let (authority, key) = location.split_once('/').unwrap_or((location, ""));
        let bucket = match authority.split_once('@') {
            Some((container, host)) if service == Service::Azure && is_bucket_name(container) => {
                let host = find_blob_host(host).ok_or_else(|| {
                    StorageError::invalid_url(
                        url,
                        "expected a host like ACCOUNT.dfs.core.windows.net",
                    )
                })?;
                format!("{container}@{host}")
            }
            _ if is_bucket_name(authority) => authority.into(),
            _ => return Err(StorageError::invalid_url(url, "invalid bucket name")),
        };
        let key = key.into();
        Ok(Self::Remote(RemoteObject {
            service,
            bucket,
            key,
        }))
    }

    fn parse_local(url: &str, path: &str) -> Result<Self> {
        let absolute_path =
            std::path::absolute(path).map_err(|error| StorageError::invalid_url(url, error))?;
        let mut normalized_path = PathBuf::new();
        for component in absolute_path.components() {
            if component == Component::ParentDir {
                normalized_path.pop();
            } else {
                normalized_path.push(component);
            }
        }
        Ok(Self::Local(normalized_path))
    }
}

fn is_bucket_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    !name.is_empty() && name.bytes().all(is_allowed)
}

/// Returns the Blob host of the Azure account that has the Blob or Data Lake host `host`.
fn find_blob_host(host: &str) -> Option<String> {
    // The account's name can be followed by a DNS zone, as in `account.z18`.
    let (account, domain) = host.split_once(".dfs.").or(host.split_once(".blob."))?;
    (is_bucket_name(account) && AZURE_DOMAINS.contains(&domain))
        .then(|| format!("{account}.blob.{domain}"))
}

/// Appends `relative_path` to `base_url`, with one separator between them.
pub fn join_url(base_url: &str, relative_path: &str) -> String {
    format!(
        "{}/{}",
        base_url.trim_end_matches('/'),
        relative_path.trim_start_matches('/')
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_azure_host_may_have_a_dns_zone_but_no_other_domain() {
        let host = find_blob_host("lake.z18.dfs.storage.azure.net");
        assert_eq!(host.as_deref(), Some("lake.z18.blob.storage.azure.net"));
        assert_eq!(
            find_blob_host("lake.z18.dfs.storage.azure.net.invalid"),
            None
        );
        assert_eq!(find_blob_host("store.invalid#.dfs.storage.azure.net"), None);
    }

    #[test]
    fn parses_every_spelling_of_a_local_path() {
        for url in [
            "/a/b%20",
            "file:/a/b%20",
            "file:///a//c/../b%20",
            "file://localhost/a/b%20",
        ] {
            assert_eq!(
                ObjectUrl::parse(url).unwrap(),
                ObjectUrl::Local("/a/b%20".into())
            );
        }
    }

    #[test]
    fn s3_keys_are_literal() {
        let expected = ObjectUrl::Remote(RemoteObject {
            service: Service::S3,
            bucket: "b".into(),
            key: "day=a%2Fb/c#?".into(),
        });
        assert_eq!(ObjectUrl::parse("s3a://b/day=a%2Fb/c#?").unwrap(), expected);
    }

    #[test]
    fn rejects_unknown_schemes_and_invalid_buckets() {
        for url in [
            "hdfs://a/b",
            "s3:///key",
            "s3://a@b/key",
            "abfss://c@a.dfs.example.invalid/key",
            "",
        ] {
            assert!(ObjectUrl::parse(url).is_err(), "{url}");
        }
    }
}
