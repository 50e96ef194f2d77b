//! Emulator processes and node processes on this machine.

mod config;
mod emulator;
mod metrics;
mod node;
mod tls;

use std::collections::BTreeSet;
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, select_ok};
use lakeseek_client::ClientConfig;
use lakeseek_types::wire::{ClusterStatus, IndexStatus};
use tokio::time::{Instant, sleep};

use crate::model::Column;
use crate::process::find_free_addresses;
use crate::table::TableEndpoints;
pub use emulator::{EmulatorGroup, StoreTraffic};
pub use metrics::{LateLookups, MetricPages};
pub use node::Node;
use node::NodeSpec;
pub use tls::{ListenerTokens, TlsCredentials};

pub const INDEX_NAME: &str = "history";
/// An index that only competes with the measured one.
pub const OTHER_INDEX_NAME: &str = "other";
/// The S3 bucket that holds the index store.
pub const INDEX_BUCKET: &str = "ravel-index";
const INDEX_STORE_URL: &str = "s3://ravel-index/prod";
/// The emulator's data directory, relative to the run's directory.
pub const STORE_DIRECTORY: &str = "store";
pub const CATALOG_FILE: &str = "catalog.db";

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct DeploymentSpec {
    /// The first node listens on this port if it is free.
    pub preferred_port: Option<u16>,
    /// The `lakeseek` executable for the nodes.
    pub server_binary: PathBuf,
    /// Has the catalog, in place of the run's directory.
    pub catalog_directory: Option<PathBuf>,
    /// A storage profile's name or file.
    pub profile: String,
    /// At least 1. The nodes are spread evenly over the emulators.
    pub emulator_count: usize,
    pub emulator_arguments: Vec<String>,
    pub emulator_cpus: Vec<usize>,
    /// One list per node. An empty list leaves a process unpinned.
    pub node_cpus: Vec<Vec<usize>>,
    /// This many of the last nodes are not started with the others.
    pub spare_node_count: usize,
    pub cache_bytes_per_node: u64,
    pub settings: Vec<toml::Table>,
    /// Nodes reach the store over HTTPS, and require TLS and a JWT of their clients.
    pub uses_tls: bool,
    /// Nodes also accept the tokens of [`Deployment::create_listener_tokens`].
    pub uses_listener_tokens: bool,
    /// Spreads the nodes evenly over this many zones.
    pub zone_count: Option<usize>,
    /// Gives each node a configuration file with an access key and an emulator of its own.
    pub has_node_configs: bool,
    /// Adds [`OTHER_INDEX_NAME`], with the key `listener_id`.
    pub has_other_index: bool,
}

/// All processes are killed when this is dropped.
#[derive(Debug)]
pub struct Deployment {
    pub nodes: Vec<Node>,
    pub emulator: EmulatorGroup,
    pub endpoints: TableEndpoints,
    pub config_path: PathBuf,
    spare_node_count: usize,
    tls: Option<TlsCredentials>,
    http_client: reqwest::Client,
}

impl Deployment {
    /// Starts the emulator and writes the nodes' configuration in `directory`.
    pub async fn start(directory: &Path, spec: &DeploymentSpec) -> Result<Self> {
        let tls = spec
            .uses_tls
            .then(|| TlsCredentials::generate(directory, &[Ipv4Addr::LOCALHOST.to_string()]))
            .transpose()?;
        let roots = tls
            .iter()
            .map(|tls| reqwest::Certificate::from_pem(tls.certificate_pem.as_bytes()));
        let http_client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only(roots.collect::<Result<Vec<_>, _>>()?)
            .timeout(STATUS_TIMEOUT)
            .build()?;
        let emulator =
            EmulatorGroup::start(directory, spec, tls.as_ref(), http_client.clone()).await?;
        let catalog_directory = spec.catalog_directory.as_deref().unwrap_or(directory);
        let catalog_path = fs_err::canonicalize(catalog_directory)?.join(CATALOG_FILE);
        let catalog_uri = format!("sqlite://{}", catalog_path.display());
        let write_config = |file_name: &str, storage_endpoint: &str, access_key_id: &str| {
            let endpoints = TableEndpoints {
                storage_endpoint: storage_endpoint.to_owned(),
                catalog_uri: catalog_uri.clone(),
            };
            let mut settings = vec![toml::toml! { storage.access_key_id = access_key_id }];
            settings.extend(
                tls.iter()
                    .map(|tls| tls.build_settings(storage_endpoint, spec)),
            );
            settings.extend(spec.settings.clone());
            let path = directory.join(file_name);
            fs_err::write(
                &path,
                config::render_config(&endpoints, spec.cache_bytes_per_node, &settings)?,
            )?;
            anyhow::Ok((path, endpoints))
        };
        let (config_path, endpoints) =
            write_config("lakeseek.toml", &emulator.endpoints[0], "placeholder")?;
        let preferred = spec
            .preferred_port
            .and_then(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok());
        let mut addresses = find_free_addresses(spec.node_cpus.len())?;
        if let Some(listener) = preferred {
            addresses[0] = listener.local_addr()?;
        }
        let mut nodes = Vec::new();
        for (node_index, (address, cpus)) in addresses.into_iter().zip(&spec.node_cpus).enumerate()
        {
            let name = format!("node-{node_index}");
            let storage_endpoint = &emulator.endpoints[node_index % emulator.endpoints.len()];
            nodes.push(Node::new(NodeSpec {
                binary: spec.server_binary.clone(),
                config_path: match spec.has_node_configs {
                    true => write_config(&format!("{name}.toml"), storage_endpoint, &name)?.0,
                    false => config_path.clone(),
                },
                address,
                data_directory: directory.join(&name),
                log_path: directory.join(format!("{name}.log")),
                cpus: cpus.clone(),
                zone: spec.zone_count.map(|count| node_index % count),
                access_key_id: name,
                certificate_path: tls.as_ref().map(|tls| tls.certificate_path.clone()),
            }));
        }
        let deployment = Self {
            nodes,
            emulator,
            endpoints,
            config_path,
            spare_node_count: spec.spare_node_count,
            tls,
            http_client,
        };
        if spec.has_other_index {
            deployment.add_other_index(Column::ListenerId.get_name())?;
        }
        Ok(deployment)
    }

    /// Adds [`OTHER_INDEX_NAME`] to the nodes' configuration files.
    pub fn add_other_index(&self, key_column: &str) -> Result<()> {
        self.add_index(&config::build_other_index(key_column))
    }

    /// Appends an `[[indexes]]` section to the nodes' configuration files.
    pub fn add_index(&self, section: &toml::Table) -> Result<()> {
        let section = toml::to_string(section)?;
        for path in BTreeSet::from_iter(self.nodes.iter().map(|node| &node.spec.config_path)) {
            write!(
                fs_err::OpenOptions::new().append(true).open(path)?,
                "\n{section}"
            )?;
        }
        Ok(())
    }

    /// Returns `None` without TLS.
    pub fn create_listener_tokens(&self) -> Option<ListenerTokens> {
        self.tls
            .as_ref()
            .map(TlsCredentials::create_listener_tokens)
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.split_spare_nodes()
            .0
            .iter()
            .map(Node::get_url)
            .collect()
    }

    pub fn build_client_config(&self) -> ClientConfig {
        ClientConfig {
            bearer_token: self.tls.as_ref().map(|tls| tls.token.clone()),
            ca_certificates_pem: self
                .tls
                .as_ref()
                .map(|tls| tls.certificate_pem.clone().into()),
            ..ClientConfig::new(self.list_urls())
        }
    }

    /// Returns the initial nodes and the spare ones.
    pub fn split_spare_nodes(&self) -> (&[Node], &[Node]) {
        self.nodes
            .split_at(self.nodes.len() - self.spare_node_count)
    }

    /// Starts the initial nodes, and waits until each knows all the others and can answer lookups.
    pub async fn start_nodes(&self, timeout: Duration) -> Result<()> {
        let (nodes, _) = self.split_spare_nodes();
        nodes.iter().try_for_each(Node::start)?;
        let start = Instant::now();
        let mut last_log_time = start;
        for node in nodes {
            while let Err(reason) = self.check_ready(node).await {
                self.check_running()?;
                if start.elapsed() > timeout {
                    bail!(
                        "a node is not ready after {timeout:?}: {reason:#}. {}",
                        node.read_log_tail()
                    );
                }
                if last_log_time.elapsed() > PROGRESS_LOG_INTERVAL {
                    tracing::info!("Waiting for the nodes: {reason:#}");
                    last_log_time = Instant::now();
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Stops the initial nodes gracefully.
    pub async fn drain_nodes(&self) -> Result<()> {
        let (nodes, _) = self.split_spare_nodes();
        nodes.iter().try_for_each(Node::begin_drain)?;
        while nodes.iter().any(Node::is_draining) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Completes only if a process exits unexpectedly.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        loop {
            if let Err(error) = self.check_running() {
                return error;
            }
            sleep(5 * POLL_INTERVAL).await;
        }
    }

    /// Returns the index in `nodes` of the leader.
    pub async fn find_leader(&self) -> Result<usize> {
        let queries = self.nodes.iter().enumerate().map(|(node_index, node)| {
            Box::pin(async move {
                let status = self.fetch_status(node).await?;
                (status.leader_id == Some(status.node_id))
                    .then_some(node_index)
                    .context("no node is the leader")
            })
        });
        Ok(select_ok(queries)
            .await
            .context("cannot find the leader")?
            .0)
    }

    /// Returns the status of the measured index from each node that answers.
    pub async fn list_index_statuses(&self) -> Vec<IndexStatus> {
        self.list_statuses(INDEX_NAME).await
    }

    pub async fn has_index(&self, name: &str) -> bool {
        !self.list_statuses(name).await.is_empty()
    }

    /// Returns whether each of `nodes` has shards, and all of them have the active version.
    pub async fn has_loaded_shards(&self, nodes: &[&Node]) -> bool {
        let metric = format!("lakeseek_lagging_shards{{index=\"{INDEX_NAME}\"}} 0");
        let checks = nodes.iter().map(async |node| {
            let status = self.fetch_index_status(node).await.ok()?;
            let page = self
                .fetch_path(node, "/metrics")
                .await
                .ok()?
                .text()
                .await
                .ok()?;
            let is_current = page.lines().any(|line| line == metric);
            (is_current && status.segments.local_shard_count > 0).then_some(())
        });
        join_all(checks).await.iter().all(Option::is_some)
    }

    pub async fn fetch_index_status(&self, node: &Node) -> Result<IndexStatus> {
        Ok(self
            .fetch_path(node, &format!("/v1/indexes/{INDEX_NAME}"))
            .await?
            .json()
            .await?)
    }

    /// Returns the data reads, without hedges and retries, of each node that answers.
    pub async fn list_primary_read_counts(&self) -> Vec<f64> {
        self.fetch_metrics().await.list_primary_read_counts()
    }

    async fn list_statuses(&self, index_name: &str) -> Vec<IndexStatus> {
        let statuses = join_all(self.nodes.iter().map(|node| self.fetch_status(node))).await;
        statuses
            .into_iter()
            .flatten()
            .flat_map(|status| status.indexes)
            .filter(|status| status.name == index_name)
            .collect()
    }

    /// Returns the metric `name`, which includes any labels, from each node that answers and has it.
    pub async fn list_metric_values(&self, name: &str) -> Vec<f64> {
        self.fetch_metrics().await.list_values(name)
    }

    pub async fn fetch_metrics(&self) -> MetricPages {
        let pages = self
            .nodes
            .iter()
            .map(async |node| self.fetch_path(node, "/metrics").await?.text().await);
        MetricPages(join_all(pages).await.into_iter().flatten().collect())
    }

    /// Calls `report` for each node that ends. Returns when the emulator or the last node has ended.
    pub async fn supervise_nodes(&self, report: impl Fn(&Node, &anyhow::Error)) -> anyhow::Error {
        let mut running: Vec<_> = self.nodes.iter().collect();
        while !running.is_empty() {
            if let Err(error) = self.emulator.check_running() {
                return error;
            }
            running.retain(|node| {
                node.check_running()
                    .inspect_err(|error| report(node, error))
                    .is_ok()
            });
            sleep(5 * POLL_INTERVAL).await;
        }
        anyhow::anyhow!("every node has ended")
    }

    fn check_running(&self) -> Result<()> {
        self.emulator.check_running()?;
        self.nodes.iter().try_for_each(Node::check_running)
    }

    async fn check_ready(&self, node: &Node) -> Result<()> {
        let status = self.fetch_status(node).await?;
        let node_count = self.split_spare_nodes().0.len();
        if status.nodes.len() < node_count {
            bail!("{} of {node_count} nodes have joined", status.nodes.len());
        }
        for index in status.indexes.iter().filter(|index| !index.ready) {
            if let Some(blocked) = &index.blocked {
                bail!("indexing is blocked: {}", blocked.message);
            }
            if let Some(progress) = &index.progress {
                bail!(
                    "{}% indexed",
                    progress.completed_bytes * 100 / progress.total_bytes.max(1)
                );
            }
        }
        self.fetch_path(node, "/ready").await?;
        Ok(())
    }

    async fn fetch_status(&self, node: &Node) -> Result<ClusterStatus> {
        Ok(self.fetch_path(node, "/v1/status").await?.json().await?)
    }

    /// Sends `GET path` to `node`, and fails unless it succeeds.
    pub async fn fetch_path(&self, node: &Node, path: &str) -> reqwest::Result<reqwest::Response> {
        let mut request = self.http_client.get(node.get_url() + path);
        if let Some(tls) = &self.tls {
            request = request.bearer_auth(&tls.token);
        }
        request.send().await?.error_for_status()
    }
}
