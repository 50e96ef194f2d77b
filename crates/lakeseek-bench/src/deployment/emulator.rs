//! The `lakeseek emulator` processes of one store, their request counters and their faults.

use std::num::NonZeroU32;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use lakeseek_emulator::{Counters, FaultRule, RateLimit, RequestCounts};
use lakeseek_storage::{Storage, StorageConfig};
use parking_lot::Mutex;
use reqwest::{Method, Response};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::tls::TlsCredentials;
use super::{DeploymentSpec, INDEX_BUCKET, INDEX_STORE_URL, POLL_INTERVAL, STORE_DIRECTORY};
use crate::process::{ChildProcess, find_free_addresses};
use crate::table::TABLE_BUCKET;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);
/// The components of `NAME/INCARNATION/GENERATION/shards/SHARD`.
const SHARD_DIRECTORY_DEPTH: usize = 5;

/// Requests since the emulators started.
#[derive(Clone, Copy, Debug)]
pub struct StoreTraffic {
    /// All reads: data, hedges, index objects and table metadata.
    pub get_count: u64,
    pub get_bytes: u64,
    pub index_get_count: u64,
    pub index_get_bytes: u64,
    /// Requests to the index store at the price of a PUT. The table's writer is not the service.
    pub put_count: u64,
    /// The reads that a rate limit refused, which `get_count` includes.
    pub throttled_count: u64,
}

/// One emulator, or several between which the index store is partitioned.
#[derive(Debug)]
pub struct EmulatorGroup {
    /// Each serves the whole store.
    pub endpoints: Vec<String>,
    processes: Mutex<Vec<ChildProcess>>,
    http_client: reqwest::Client,
}

impl EmulatorGroup {
    pub(super) async fn start(
        directory: &Path,
        spec: &DeploymentSpec,
        tls: Option<&TlsCredentials>,
        http_client: reqwest::Client,
    ) -> Result<Self> {
        let addresses = find_free_addresses(spec.emulator_count)?;
        let endpoints = Vec::from_iter(addresses.iter().map(|address| format!("http://{address}")));
        let mut processes = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            let suffix = if index == 0 {
                String::new()
            } else {
                format!("-{index}")
            };
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["emulator", "--listen", &address.to_string()]);
            command.args(["--profile", &spec.profile, "--bucket", INDEX_BUCKET]);
            command
                .arg("--data-dir")
                .arg(directory.join(format!("{STORE_DIRECTORY}{suffix}")));
            command.args(&spec.emulator_arguments);
            if addresses.len() > 1 {
                command.args([
                    "--partition",
                    &format!("{}/indexes/", INDEX_STORE_URL.trim_start_matches("s3://")),
                    "--partition-depth",
                    &SHARD_DIRECTORY_DEPTH.to_string(),
                    "--redirect-large-reads",
                    "--bucket",
                    TABLE_BUCKET,
                ]);
                command.args([
                    "--peers",
                    &endpoints.join(","),
                    "--peer-index",
                    &index.to_string(),
                ]);
            }
            if let Some(tls) = tls {
                command.arg("--tls-certificate").arg(&tls.certificate_path);
                command.arg("--tls-key").arg(&tls.private_key_path);
            }
            let log_path = directory.join(format!("emulator{suffix}.log"));
            processes.push(ChildProcess::spawn(
                command,
                &spec.emulator_cpus,
                &log_path,
            )?);
        }
        let emulator = Self {
            endpoints,
            processes: processes.into(),
            http_client,
        };
        let wait_until_listening = async {
            while emulator.fetch_traffic().await.is_err() {
                emulator.check_running()?;
                sleep(POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        timeout(STARTUP_TIMEOUT, wait_until_listening)
            .await
            .context("the emulator did not start")??;
        Ok(emulator)
    }

    pub fn check_running(&self) -> Result<()> {
        self.processes
            .lock()
            .iter_mut()
            .try_for_each(ChildProcess::check_running)
    }

    pub fn sum_cpu_time(&self) -> Result<Duration> {
        let mut processes = self.processes.lock();
        processes
            .iter_mut()
            .map(|process| Ok(process.read_usage()?.cpu_time))
            .sum()
    }

    pub async fn fetch_traffic(&self) -> Result<StoreTraffic> {
        let [mut total, mut index] = [RequestCounts::default(); 2];
        for response in self.send_control(Method::GET, "counters", &()).await? {
            let counters: Counters = response.json().await?;
            total += counters.total;
            index += counters
                .buckets
                .get(INDEX_BUCKET)
                .copied()
                .unwrap_or_default();
        }
        Ok(StoreTraffic {
            get_count: total.gets + total.heads,
            get_bytes: total.get_bytes,
            index_get_count: index.gets + index.heads,
            index_get_bytes: index.get_bytes,
            put_count: index.puts + index.lists,
            throttled_count: total.throttled,
        })
    }

    /// Adds `rule`, and after `duration` removes all rules.
    pub async fn apply_fault(&self, rule: &FaultRule, duration: Duration) -> Result<()> {
        self.send_control(Method::POST, "faults", rule).await?;
        sleep(duration).await;
        self.send_control(Method::DELETE, "faults", &())
            .await
            .map(drop)
    }

    /// Each emulator limits the requests of its own clients, so it gets an equal part of `limits`.
    pub async fn set_rate_limits(&self, mut limits: Vec<RateLimit>) -> Result<()> {
        for RateLimit {
            gets_per_second, ..
        } in &mut limits
        {
            let part = gets_per_second.get() / self.endpoints.len() as u32;
            *gets_per_second = NonZeroU32::new(part).unwrap_or(NonZeroU32::MIN);
        }
        self.send_control(Method::PUT, "limits", &limits)
            .await
            .map(drop)
    }

    pub async fn sum_index_store_bytes(&self) -> Result<u64> {
        let storage = Storage::new(StorageConfig::with_placeholder_keys(&self.endpoints[0]))?;
        let objects = storage.list(INDEX_STORE_URL).await?;
        Ok(objects.iter().map(|object| object.size).sum())
    }

    async fn send_control(
        &self,
        method: Method,
        resource: &str,
        body: &impl Serialize,
    ) -> Result<Vec<Response>> {
        let requests = self.endpoints.iter().map(async |endpoint| {
            let url = format!("{endpoint}/_control/{resource}");
            self.http_client
                .request(method.clone(), url)
                .json(body)
                .send()
                .await?
                .error_for_status()
        });
        Ok(try_join_all(requests).await?)
    }
}
