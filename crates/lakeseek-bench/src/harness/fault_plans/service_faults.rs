//! Faults of the store and the table, and the load of another index.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use lakeseek_emulator::{Fault, FaultRule, RateLimit};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::PlanRun;
use crate::deployment::{INDEX_BUCKET, OTHER_INDEX_NAME};
use crate::load::RoundRobinClient;
use crate::model::Column;
use crate::oracle::ResponseFormat;
use crate::process::Signal;
use crate::table::TABLE_DIRECTORY;

const ADMITTED_READ_FRACTION: f64 = 0.96;
const INDEX_STORE_OUTAGE: Duration = Duration::from_secs(7);
/// The step of an outage includes this much of the time after it.
const INDEX_STORE_RECOVERY: Duration = Duration::from_secs(3);
const BATCH_KEY_COUNT: usize = 200;
const BATCH_KEYS_PER_LOOKUP: f64 = 1.25;

impl PlanRun<'_> {
    pub(super) async fn throttle_data_reads(
        &self,
        read_rate: f64,
        duration: Duration,
    ) -> Result<()> {
        let emulator = &self.driver.deployment.emulator;
        let admitted_rate = NonZeroU32::new((ADMITTED_READ_FRACTION * read_rate) as u32);
        let limit = RateLimit {
            prefix: format!("{TABLE_DIRECTORY}/data/"),
            gets_per_second: admitted_rate.unwrap_or(NonZeroU32::MIN),
            partition_count: Some(NonZeroU32::MIN),
            is_pooled: false,
        };
        let fault = async {
            let usual_limits = self.driver.list_rate_limits();
            emulator
                .set_rate_limits([&[limit][..], &usual_limits].concat())
                .await?;
            sleep(duration).await;
            emulator.set_rate_limits(usual_limits).await
        };
        self.run_step("store_throttling", fault).await
    }

    pub(super) async fn fail_index_store(&self) -> Result<()> {
        let rule = FaultRule::new(&format!("{INDEX_BUCKET}/"), Fault::Error { status: 500 });
        let fault = async {
            self.driver
                .deployment
                .emulator
                .apply_fault(&rule, INDEX_STORE_OUTAGE)
                .await?;
            sleep(INDEX_STORE_RECOVERY).await;
            Ok(())
        };
        self.run_step("index_store_outage", fault).await
    }

    /// The step lasts from the commit until an answer reflects it, or should have.
    pub(super) async fn compact_table(&self) -> Result<()> {
        let commit = self.driver.table.compact_and_expire().await;
        let fault = self.driver.wait_until_served(commit).map(Ok);
        self.run_step("compaction_with_expiry", fault).await
    }

    pub(super) async fn add_index(&self, duration: Duration) -> Result<()> {
        let fault = async {
            let deployment = self.driver.deployment;
            deployment.add_other_index(Column::TrackId.get_name())?;
            for node in &deployment.nodes {
                node.send_signal(Signal::SIGHUP)?;
            }
            sleep(duration).await;
            let has_index = async || deployment.has_index(OTHER_INDEX_NAME).await;
            self.wait_until("a node has loaded the added index", has_index)
                .await
        };
        self.run_step("other_index_backfill", fault).await
    }

    /// The batches are a load, not a measurement: their answers are neither timed nor checked.
    pub(super) async fn send_batches(&self, lookup_rate: f64, duration: Duration) -> Result<()> {
        let client = Arc::new(RoundRobinClient::start(
            &self.driver.deployment.build_client_config(),
        )?);
        let period_seconds = BATCH_KEY_COUNT as f64 / (BATCH_KEYS_PER_LOOKUP * lookup_rate);
        let fault = async {
            let (end, mut batches) = (Instant::now() + duration, JoinSet::new());
            let mut interval =
                tokio::time::interval(Duration::from_secs_f64(period_seconds).min(duration));
            while interval.tick().await < end {
                let (client, request) = (
                    client.clone(),
                    self.driver.generator.sample_batch(BATCH_KEY_COUNT),
                );
                batches.spawn(async move {
                    let path = format!("/v1/indexes/{OTHER_INDEX_NAME}/rows:batch");
                    client
                        .send_lookup(&path, &request, ResponseFormat::Arrow, None)
                        .await
                        .err()
                });
            }
            let refusals = batches.join_all().await;
            ensure!(
                refusals.contains(&None),
                "every batch was refused, such as with {:?}",
                refusals[0]
            );
            Ok(())
        };
        self.run_step("other_index_batches", fault).await
    }
}
