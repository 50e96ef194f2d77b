//! A client for the Iceberg REST catalog protocol.

mod auth;
mod vending;

use std::collections::HashMap;

use bytes::Bytes;
use iceberg::spec::TableMetadata;
use lakeseek_storage::{ServiceSigner, Storage};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{ETAG, HeaderMap, IF_NONE_MATCH};
use reqwest::{Client, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::OnceCell;

use super::http::{build_client, send_signed};
use super::{CatalogError, LoadedTable, MetadataCommit, RestCatalogConfig, TableName};
use auth::Authenticator;

const DEFAULT_NAMESPACE_SEPARATOR: &str = "%1F";
const RESERVED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'~');

pub(super) struct RestCatalog {
    name: String,
    config: RestCatalogConfig,
    /// `{uri}/v1`.
    api_url: String,
    client: Client,
    headers: HeaderMap,
    authenticator: Authenticator,
    signer: Option<ServiceSigner>,
    routes: OnceCell<Routes>,
}

/// The URL layout that the server's configuration endpoint prescribes.
struct Routes {
    namespaces_url: String,
    namespace_separator: String,
}

impl Routes {
    fn format_namespace_url(&self, namespace: &str) -> String {
        let levels: Vec<String> = namespace.split('.').map(encode_segment).collect();
        format!(
            "{}/{}",
            self.namespaces_url,
            levels.join(&self.namespace_separator)
        )
    }

    fn format_table_url(&self, name: TableName<'_>) -> String {
        format!(
            "{}/tables/{}",
            self.format_namespace_url(name.namespace),
            encode_segment(name.table)
        )
    }
}

impl RestCatalog {
    pub fn new(
        name: &str,
        config: &RestCatalogConfig,
        storage: &Storage,
    ) -> Result<Self, CatalogError> {
        reqwest::Url::parse(&config.uri)
            .map_err(|error| CatalogError::InvalidConfig(format!("uri is not a URL: {error}")))?;
        let headers = HeaderMap::try_from(&HashMap::<_, _>::from_iter(config.headers.clone()))
            .map_err(|error| CatalogError::InvalidConfig(format!("headers: {error}")))?;
        let api_url = format_api_url(&config.uri);
        let signer = (config.signing_name.as_ref())
            .map(|service| ServiceSigner::new(storage, service, config.signing_region.as_deref()))
            .transpose()?;
        Ok(Self {
            name: name.to_owned(),
            config: config.clone(),
            authenticator: Authenticator::new(config, &api_url)?,
            api_url,
            client: build_client()?,
            signer,
            headers,
            routes: OnceCell::new(),
        })
    }

    pub async fn load_table(
        &self,
        name: TableName<'_>,
        cached: Option<LoadedTable>,
    ) -> Result<LoadedTable, CatalogError> {
        let url = self.get_routes().await?.format_table_url(name);
        let mut request = self.client.get(url);
        if let Some(etag) = cached.as_ref().and_then(|cached| cached.etag.as_ref()) {
            request = request.header(IF_NONE_MATCH, etag);
        }
        let response = self.send_request(request).await?;
        match (response.status(), cached) {
            (StatusCode::NOT_MODIFIED, Some(cached)) => Ok(cached),
            (StatusCode::NOT_FOUND, _) => Err(name.to_not_found_error(&self.name)),
            _ => parse_table_response(response).await,
        }
    }

    pub async fn create_namespace(&self, namespace: &str) -> Result<(), CatalogError> {
        let url = &self.get_routes().await?.namespaces_url;
        let body = json!({"namespace": Vec::from_iter(namespace.split('.')), "properties": {}});
        let response = self.send_request(self.client.post(url).json(&body)).await?;
        if response.status() != StatusCode::CONFLICT {
            check_status(response).await?;
        }
        Ok(())
    }

    pub async fn create_table(
        &self,
        name: TableName<'_>,
        metadata: &TableMetadata,
    ) -> Result<(), CatalogError> {
        let mut properties = metadata.properties().clone();
        properties.insert(
            "format-version".to_owned(),
            (metadata.format_version() as u8).to_string(),
        );
        let body = json!({
            "name": name.table,
            "location": metadata.location(),
            "schema": metadata.current_schema(),
            "partition-spec": metadata.default_partition_spec(),
            "write-order": metadata.default_sort_order(),
            "stage-create": false,
            "properties": properties,
        });
        self.add_table(name, "tables", &body).await
    }

    pub async fn register_table(
        &self,
        name: TableName<'_>,
        metadata_location: &str,
    ) -> Result<(), CatalogError> {
        let body = json!({"name": name.table, "metadata-location": metadata_location});
        self.add_table(name, "register", &body).await
    }

    async fn add_table(
        &self,
        name: TableName<'_>,
        endpoint: &str,
        body: &Value,
    ) -> Result<(), CatalogError> {
        let namespace_url = self
            .get_routes()
            .await?
            .format_namespace_url(name.namespace);
        let request = self.client.post(format!("{namespace_url}/{endpoint}"));
        let response = self.send_request(request.json(body)).await?;
        if response.status() == StatusCode::CONFLICT {
            return Err(CatalogError::TableAlreadyExists(name.to_string()));
        }
        check_status(response).await.map(drop)
    }

    pub async fn drop_table(&self, name: TableName<'_>) -> Result<(), CatalogError> {
        let url = self.get_routes().await?.format_table_url(name);
        let response = self.send_request(self.client.delete(url)).await?;
        if response.status() == StatusCode::NOT_FOUND {
            return Err(name.to_not_found_error(&self.name));
        }
        check_status(response).await.map(drop)
    }

    pub async fn commit_table(
        &self,
        name: TableName<'_>,
        commit: MetadataCommit<'_>,
    ) -> Result<Option<LoadedTable>, CatalogError> {
        let url = self.get_routes().await?.format_table_url(name);
        let response = self
            .send_request(self.client.post(url).json(&commit))
            .await?;
        match response.status() {
            StatusCode::CONFLICT => Ok(None),
            StatusCode::NOT_FOUND => Err(name.to_not_found_error(&self.name)),
            _ => parse_table_response(response).await.map(Some),
        }
    }

    async fn get_routes(&self) -> Result<&Routes, CatalogError> {
        self.routes.get_or_try_init(|| self.fetch_routes()).await
    }

    /// The server's overrides take precedence over the configuration, and that over its defaults.
    async fn fetch_routes(&self) -> Result<Routes, CatalogError> {
        let request = self
            .client
            .get(format!("{}/config", self.api_url))
            .query(&[("warehouse", &self.config.warehouse)]);
        let response = check_status(self.send_request(request).await?).await?;
        let server_config: Value = response.json().await?;
        let get_property = |key: &str, configured| {
            let get_from = |section: &str| server_config[section][key].as_str();
            get_from("overrides")
                .or(configured)
                .or(get_from("defaults"))
        };
        let api_url = format_api_url(
            server_config["overrides"]["uri"]
                .as_str()
                .unwrap_or(&self.config.uri),
        );
        let prefix = get_property("prefix", self.config.prefix.as_deref()).unwrap_or_default();
        Ok(Routes {
            namespaces_url: match prefix.trim_matches('/') {
                "" => format!("{api_url}/namespaces"),
                prefix => format!("{api_url}/{prefix}/namespaces"),
            },
            namespace_separator: get_property("namespace-separator", None)
                .unwrap_or(DEFAULT_NAMESPACE_SEPARATOR)
                .to_owned(),
        })
    }

    /// Sends `request`, and once more with a new token if the server rejects the current one.
    async fn send_request(&self, request: RequestBuilder) -> Result<Response, CatalogError> {
        let retry = request.try_clone();
        let response = self.send_authenticated(request).await?;
        // The protocol uses 419 for an expired token.
        if let (401 | 419, Some(retry)) = (response.status().as_u16(), retry)
            && self.authenticator.invalidate_token().await
        {
            return self.send_authenticated(retry).await;
        }
        Ok(response)
    }

    async fn send_authenticated(&self, request: RequestBuilder) -> Result<Response, CatalogError> {
        let request = request.headers(self.headers.clone());
        let request = self
            .authenticator
            .authenticate(&self.client, request)
            .await?;
        match &self.signer {
            Some(signer) => send_signed(request, signer).await,
            None => Ok(request.send().await?),
        }
    }
}

fn format_api_url(uri: &str) -> String {
    format!("{}/v1", uri.trim_end_matches('/'))
}

fn encode_segment(segment: &str) -> String {
    utf8_percent_encode(segment, RESERVED_CHARACTERS).to_string()
}

async fn check_status(response: Response) -> Result<Response, CatalogError> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let path = response.url().path().to_owned();
    let body: Value = response.json().await.unwrap_or_default();
    // AWS puts its message at the top level. The further lines of a signature error repeat the
    // request, with its session token.
    let message = (body["error"]["message"]
        .as_str()
        .or(body["message"].as_str()))
    .and_then(|message| message.lines().next())
    .or(status.canonical_reason());
    Err(CatalogError::Status {
        path,
        status: status.as_u16(),
        message: message.unwrap_or_default().to_owned(),
    })
}

async fn parse_table_response(response: Response) -> Result<LoadedTable, CatalogError> {
    #[derive(Deserialize)]
    #[serde(rename_all = "kebab-case")]
    struct TableResponse {
        metadata_location: String,
        metadata: Box<RawValue>,
    }

    let response = check_status(response).await?;
    let etag = response
        .headers()
        .get(ETAG)
        .and_then(|etag| etag.to_str().ok())
        .map(str::to_owned);
    let table: TableResponse = response.json().await?;
    Ok(LoadedTable {
        metadata_location: table.metadata_location,
        metadata: Bytes::from(Box::<str>::from(table.metadata).into_string()),
        etag,
    })
}
