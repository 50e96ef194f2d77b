//! The zones of the nodes that answer, for clients that are spread evenly over the same zones.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use lakeseek_client::ClientConfig;
use lakeseek_types::wire::Topology;

use super::round_robin::build_http_client;

/// A zone's index is the rank of its name.
#[derive(Debug, Default)]
pub struct NodeZones {
    names: Vec<String>,
    zones_by_url: HashMap<String, usize>,
    answer_counts: Vec<AtomicU64>,
}

impl NodeZones {
    /// With a `zone_count` of 1, the nodes' zones are ignored.
    pub async fn fetch(config: &ClientConfig, zone_count: usize) -> Result<Self> {
        if zone_count == 1 {
            return Ok(Self::default());
        }
        let url = config.urls.first().context("there is no node URL")?;
        let request =
            build_http_client(config)?.get(format!("{}/v1/topology", url.trim_end_matches('/')));
        let topology: Topology = request.send().await?.error_for_status()?.json().await?;
        let names = BTreeSet::from_iter(topology.nodes.iter().map(|node| &node.zone));
        ensure!(
            names.len() == zone_count,
            "--zones is {zone_count}, but the nodes are in the zones {names:?}"
        );
        let nodes = topology.nodes.iter();
        Ok(Self {
            zones_by_url: nodes
                .map(|node| {
                    (
                        node.url.clone(),
                        names.range::<&String, _>(..&node.zone).count(),
                    )
                })
                .collect(),
            answer_counts: names.iter().map(|_| AtomicU64::new(0)).collect(),
            names: names.into_iter().cloned().collect(),
        })
    }

    pub fn get_name(&self, zone: usize) -> Option<String> {
        self.names.get(zone).cloned()
    }

    /// Returns whether the answer left the zone of the node at `node_url`.
    pub fn record_answer(&self, node_url: &str, client_zone: usize) -> bool {
        let Some(&zone) = self.zones_by_url.get(node_url) else {
            return !self.zones_by_url.is_empty();
        };
        self.answer_counts[zone].fetch_add(1, Ordering::Relaxed);
        zone != client_zone
    }

    /// Returns the answers so far from the zone of the node at `node_url`, and from all zones.
    pub fn count_answers(&self, node_url: &str) -> (u64, u64) {
        let counts = Vec::from_iter(
            self.answer_counts
                .iter()
                .map(|count| count.load(Ordering::Relaxed)),
        );
        let zone_count = self
            .zones_by_url
            .get(node_url)
            .map_or(0, |&zone| counts[zone]);
        (zone_count, counts.iter().sum())
    }
}
