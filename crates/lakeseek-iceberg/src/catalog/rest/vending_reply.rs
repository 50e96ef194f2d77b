//! Parses the credentials in the reply to a load, and the directories to which they apply.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use lakeseek_storage::{DelegatedAccess, DelegatedCredential, DelegatedSettings, Service, Storage};
use object_store::aws::AwsCredential;
use object_store::gcp::GcpCredential;
use serde::Deserialize;
use serde_json::Value;

use crate::catalog::CatalogError;

const PATH_STYLE_PROPERTY: &str = "s3.path-style-access";
const CROSS_REGION_PROPERTY: &str = "s3.cross-region-access-enabled";
/// The properties that say where requests go. None of them is a secret.
const DESTINATION_PROPERTIES: [&str; 6] = [
    "s3.endpoint",
    "client.region",
    "s3.region",
    PATH_STYLE_PROPERTY,
    CROSS_REGION_PROPERTY,
    "gcs.service.host",
];
const LOCATION_PROPERTIES: [&str; 4] = [
    "write.data.path",
    "write.metadata.path",
    "write.object-storage.path",
    "write.folder-storage.path",
];

type Properties = HashMap<String, Value>;
/// By directory, where requests go. Unlike the keys, it is the same in every reply.
pub(super) type Destinations = BTreeMap<String, (Service, DelegatedAccess)>;

/// The parts of a `loadTable` response that hold credentials.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct VendingResponse {
    metadata: TableLocations,
    config: Option<Properties>,
    storage_credentials: Option<Vec<PrefixCredential>>,
    #[serde(skip)]
    pub catalog_properties: CatalogProperties,
    /// By directory.
    #[serde(skip)]
    bucket_regions: HashMap<String, String>,
}

/// The destination properties in the reply of the catalog's configuration endpoint.
#[derive(Clone, Default, PartialEq)]
pub(super) struct CatalogProperties {
    overrides: Properties,
    defaults: Properties,
}

impl CatalogProperties {
    pub fn from_reply(reply: &Value) -> Self {
        let [overrides, defaults] = ["overrides", "defaults"].map(|section| {
            let find_property = |name: &str| Some((name.into(), reply[section].get(name)?.clone()));
            DESTINATION_PROPERTIES
                .into_iter()
                .filter_map(find_property)
                .collect()
        });
        Self {
            overrides,
            defaults,
        }
    }
}

/// A credential, with the text of its expiry in Unix milliseconds.
type ExpiringCredential = (Result<DelegatedCredential, CatalogError>, Option<String>);

#[derive(Deserialize)]
struct PrefixCredential {
    prefix: String,
    config: Properties,
}

/// The members of a table's metadata that name directories.
#[derive(Deserialize)]
pub(super) struct TableLocations {
    location: String,
    #[serde(default)]
    properties: Value,
}

impl TableLocations {
    pub fn list_directories(&self) -> impl Iterator<Item = String> {
        let others = LOCATION_PROPERTIES
            .iter()
            .filter_map(|name| self.properties[name].as_str());
        others.chain([&*self.location]).map(format_directory)
    }
}

impl VendingResponse {
    /// Returns the properties for `directory` in the protocol's order of precedence. Those of its
    /// prefixes end with the longest one that has a credential for `service`.
    fn list_properties(&self, directory: &str, service: Service) -> Vec<&Properties> {
        let has_credential = |it: &&Properties| parse_credential(it, directory, service).is_some();
        let list_matches = |url: &str| {
            let mut entries = Vec::from_iter(self.storage_credentials.iter().flatten());
            entries.retain(|entry| url.starts_with(&entry.prefix));
            entries.sort_by_key(|entry| entry.prefix.len());
            let mut matches = Vec::from_iter(entries.iter().rev().map(|entry| &entry.config));
            let index = matches.iter().position(has_credential);
            matches.truncate(index.unwrap_or(0) + 1);
            matches.extend(&self.config);
            matches
        };
        let matches = list_matches(directory);
        match matches.iter().any(has_credential) {
            true => matches,
            // A catalog may name only the table's location for keys that cover all its directories.
            false => list_matches(&format_directory(&self.metadata.location)),
        }
    }

    /// Returns the credential for `directory`, and the time until it expires.
    pub fn find_credential(
        &self,
        directory: &str,
        service: Service,
    ) -> Result<(DelegatedCredential, Duration), CatalogError> {
        let mut properties = self.list_properties(directory, service).into_iter();
        let (credential, expiry) = properties
            .find_map(|properties| parse_credential(properties, directory, service))
            .ok_or_else(|| CatalogError::NoVendedCredentials(directory.to_owned()))?;
        let expiry_ms = expiry
            .and_then(|text| text.parse().ok())
            .unwrap_or(u64::MAX);
        let lifetime_ms =
            expiry_ms.saturating_sub(lakeseek_runtime::get_wall_time().timestamp_millis() as u64);
        Ok((credential?, Duration::from_millis(lifetime_ms)))
    }

    /// Asks S3 for the region of each directory for which the catalog enables cross-region access.
    pub async fn read_bucket_regions(&mut self, storage: &Storage) -> Result<(), CatalogError> {
        for (directory, (service, access)) in self.list_destinations(storage) {
            let CatalogProperties {
                overrides,
                defaults,
            } = &self.catalog_properties;
            let mut properties = self.list_properties(&directory, service);
            properties.extend([overrides, defaults]);
            let setting = properties
                .iter()
                .find_map(|it| get_text(it, CROSS_REGION_PROPERTY));
            // An endpoint of the catalog already decides where requests go.
            if setting.is_some_and(|value| value.eq_ignore_ascii_case("true"))
                && access
                    .overrides
                    .endpoint
                    .or(access.defaults.endpoint)
                    .is_none()
                && let Some(region) = storage.read_bucket_region(&directory).await?
            {
                self.bucket_regions.insert(directory, region);
            }
        }
        Ok(())
    }

    pub fn list_destinations(&self, storage: &Storage) -> Destinations {
        let location = format_directory(&self.metadata.location);
        // A prefix above the table, such as its bucket, may also hold other tables or the index store.
        let prefixes = self
            .storage_credentials
            .iter()
            .flatten()
            .filter(|credential| !location.starts_with(&credential.prefix))
            .map(|credential| format_directory(&credential.prefix));
        let find_destination = |directory: String| {
            let service = storage.find_delegable_service(&directory)?;
            let mut properties = self.list_properties(&directory, service);
            properties.push(&self.catalog_properties.overrides);
            let mut access = DelegatedAccess {
                overrides: parse_settings(&properties, service),
                defaults: parse_settings(&[&self.catalog_properties.defaults], service),
            };
            if let Some(region) = self.bucket_regions.get(&directory) {
                access.overrides.region = Some(region.clone());
            }
            Some((directory, (service, access)))
        };
        let directories = self.metadata.list_directories().chain(prefixes);
        directories.filter_map(find_destination).collect()
    }
}

/// Returns `None` if `properties` have no credential for `directory` in `service`.
fn parse_credential(
    properties: &Properties,
    directory: &str,
    service: Service,
) -> Option<ExpiringCredential> {
    let find_text = |name: &str| get_text(properties, name);
    Some(match service {
        Service::S3 => {
            let credential = DelegatedCredential::S3(AwsCredential {
                key_id: find_text("s3.access-key-id")?,
                secret_key: find_text("s3.secret-access-key")?,
                token: find_text("s3.session-token"),
            });
            (Ok(credential), find_text("s3.session-token-expires-at-ms"))
        }
        Service::Gcs => {
            let bearer = find_text("gcs.oauth2.token")?;
            let credential = DelegatedCredential::Gcs(GcpCredential { bearer });
            (Ok(credential), find_text("gcs.oauth2.token-expires-at"))
        }
        Service::Azure => {
            let (token, suffix) =
                list_account_suffixes(directory)
                    .into_iter()
                    .find_map(|suffix| {
                        Some((find_text(&format!("adls.sas-token{suffix}"))?, suffix))
                    })?;
            let credential = DelegatedCredential::from_sas_token(&token).map_err(Into::into);
            (
                credential,
                find_text(&format!("adls.sas-token-expires-at-ms{suffix}")),
            )
        }
    })
}

/// Catalogs end the name of an Azure property with the account's host, its name, or nothing.
fn list_account_suffixes(directory: &str) -> Vec<String> {
    let authority = directory.split('/').nth(2).unwrap_or_default();
    let host = authority.split_once('@').map_or("", |(_, host)| host);
    let account = host.split('.').next().unwrap_or_default();
    let other_hosts = [
        host.replace(".blob.", ".dfs."),
        host.replace(".dfs.", ".blob."),
    ];
    let names = [host, &other_hosts[0], &other_hosts[1], account].map(|name| format!(".{name}"));
    names.into_iter().chain([String::new()]).collect()
}

/// The first of `properties` that has a value takes precedence.
fn parse_settings(properties: &[&Properties], service: Service) -> DelegatedSettings {
    let find_property = |name| properties.iter().find_map(|it| get_text(it, name));
    match service {
        Service::S3 => DelegatedSettings {
            endpoint: find_property("s3.endpoint"),
            region: find_property("client.region").or_else(|| find_property("s3.region")),
            virtual_hosted_style: find_property(PATH_STYLE_PROPERTY).map(|value| {
                value.eq_ignore_ascii_case("false")
                    && needs_virtual_hosts(find_property("s3.endpoint"))
            }),
        },
        Service::Gcs => DelegatedSettings {
            endpoint: find_property("gcs.service.host"),
            ..DelegatedSettings::default()
        },
        Service::Azure => DelegatedSettings::default(),
    }
}

/// An IP address has no subdomains, and AWS also takes the paths that the faster client sends.
fn needs_virtual_hosts(endpoint: Option<String>) -> bool {
    let url = endpoint.and_then(|endpoint| reqwest::Url::parse(&endpoint).ok());
    url.is_some_and(|url| url.domain().is_some() && !lakeseek_storage::is_aws_endpoint(Some(&url)))
}

fn get_text(properties: &Properties, name: &str) -> Option<String> {
    properties.get(name)?.as_str().map(str::to_owned)
}

fn format_directory(url: &str) -> String {
    format!("{}/", url.trim_end_matches('/'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_stores_with_a_domain_need_virtual_hosts() {
        assert!(needs_virtual_hosts(Some("https://store.invalid".into())));
        for endpoint in [
            None,
            Some("http://127.0.0.1:9000"),
            Some("https://s3.amazonaws.com"),
        ] {
            assert!(!needs_virtual_hosts(endpoint.map(String::from)));
        }
    }
}
