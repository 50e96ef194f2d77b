//! Nodes join a cluster under load, which moves and splits its shards.

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::Result;
use lakeseek_emulator::{Fault, FaultRule};

use super::PlanRun;
use crate::deployment::{INDEX_BUCKET, Node};

/// Makes a node load 100 MB for as long as it loads 8 GB from S3.
const SEGMENT_BYTES_PER_SECOND: NonZeroU64 = NonZeroU64::new(1_000_000).unwrap();

impl PlanRun<'_> {
    /// Starts the spare nodes. Segments are slow for `duration`, and the step lasts until the nodes
    /// have loaded them.
    pub(super) async fn add_nodes(&self, name: &'static str, duration: Duration) -> Result<()> {
        let deployment = self.driver.deployment;
        let (_, nodes) = deployment.split_spare_nodes();
        let bytes_per_second = SEGMENT_BYTES_PER_SECOND;
        let mut rule = FaultRule::new(INDEX_BUCKET, Fault::Bandwidth { bytes_per_second });
        (rule.suffix, rule.method) = (".seg".into(), Some("GET".into()));
        let fault = async {
            nodes.iter().try_for_each(Node::start)?;
            deployment.emulator.apply_fault(&rule, duration).await?;
            let nodes = Vec::from_iter(nodes);
            let has_loaded = async || deployment.has_loaded_shards(&nodes).await;
            self.wait_until("the added nodes have loaded their shards", has_loaded)
                .await
        };
        self.run_step(name, fault).await
    }
}
