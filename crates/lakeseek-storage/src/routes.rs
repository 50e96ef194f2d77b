//! Chooses the endpoint and identity for an object: those of the longest prefix that has its own.
//!
//! Prefixes come from `[storage.locations]`, and from catalogs that vend a table's credentials.

use std::sync::Arc;

use arc_swap::ArcSwap;
use object_store::aws::AwsCredentialProvider;

use crate::clients::StoreClients;
use crate::object_url::{ObjectUrl, RemoteObject, Service};
use crate::{Result, Storage, StorageConfig, StorageError};

/// How to reach the objects below one S3 prefix. Unset values are those of the configuration.
pub struct DelegatedAccess {
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub virtual_hosted_style: Option<bool>,
    /// It is called for every request, so it must cache.
    pub credentials: AwsCredentialProvider,
}

#[derive(Clone)]
struct Route {
    /// Its key is empty, or ends with a slash.
    prefix: RemoteObject,
    clients: Arc<StoreClients>,
}

pub(crate) struct Routes {
    pub default_clients: Arc<StoreClients>,
    routes: ArcSwap<Vec<Route>>,
}

impl Routes {
    pub fn new(config: &StorageConfig) -> Result<Self> {
        let mut routes = Vec::<Route>::new();
        for (url, section) in &config.locations {
            let reject = |reason: &str| {
                StorageError::invalid_config(format!("storage.locations.{url:?} {reason}"))
            };
            let ObjectUrl::Remote(prefix) = ObjectUrl::parse(&format_directory(url))? else {
                return Err(reject("is not an s3://, gs:// or abfss:// URL"));
            };
            if !section.locations.is_empty() || !section.path_mappings.is_empty() {
                return Err(reject("cannot have locations or path_mappings"));
            }
            if routes.iter().any(|route| route.prefix == prefix) {
                return Err(reject("is another spelling of an earlier location"));
            }
            let clients = Arc::new(StoreClients::new(section.clone(), None)?);
            routes.push(Route { prefix, clients });
        }
        Ok(Self {
            default_clients: Arc::new(StoreClients::new(config.clone(), None)?),
            routes: ArcSwap::from_pointee(routes),
        })
    }

    pub fn find_clients(&self, object: &RemoteObject) -> Arc<StoreClients> {
        self.routes
            .load()
            .iter()
            .filter(|Route { prefix, .. }| {
                (prefix.service, &prefix.bucket) == (object.service, &object.bucket)
                    && (object.key.starts_with(&prefix.key)
                        || prefix.key.strip_suffix('/') == Some(&object.key))
            })
            .max_by_key(|route| route.prefix.key.len())
            .map_or(&self.default_clients, |route| &route.clients)
            .clone()
    }
}

impl Storage {
    /// Returns whether `directory_url` is on S3 and has no settings of its own yet.
    pub fn can_delegate(&self, directory_url: &str) -> bool {
        self.resolve_s3_prefix(directory_url).is_some_and(|prefix| {
            let has_prefix = |route: &Route| route.prefix == prefix;
            let routes = self.get_routes();
            !routes.is_some_and(|routes| routes.routes.load().iter().any(has_prefix))
        })
    }

    /// Makes this handle, its clones and their range readers use `access` below `directory_url`.
    pub fn delegate_access(&self, directory_url: &str, access: DelegatedAccess) -> Result<()> {
        let (Some(prefix), Some(routes)) =
            (self.resolve_s3_prefix(directory_url), self.get_routes())
        else {
            return Ok(());
        };
        let mut config = routes.find_clients(&prefix).config.clone();
        config.endpoint = access.endpoint.or(config.endpoint);
        config.region = access.region.or(config.region);
        config.virtual_hosted_style = access
            .virtual_hosted_style
            .unwrap_or(config.virtual_hosted_style);
        let clients = Arc::new(StoreClients::new(config, Some(access.credentials))?);
        let route = Route { prefix, clients };
        routes
            .routes
            .rcu(|existing| [&existing[..], std::slice::from_ref(&route)].concat());
        Ok(())
    }

    fn resolve_s3_prefix(&self, directory_url: &str) -> Option<RemoteObject> {
        match self.resolve_url(&format_directory(directory_url)) {
            Ok(ObjectUrl::Remote(prefix)) if prefix.service == Service::S3 => Some(prefix),
            _ => None,
        }
    }
}

fn format_directory(url: &str) -> String {
    format!("{}/", url.trim_end_matches('/'))
}
