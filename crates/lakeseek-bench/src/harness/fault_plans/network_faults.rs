//! Faults that drop one node's packets. Each node has its own group id, by which rules select its
//! sockets, and connection tracking extends that to the packets that it receives.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::PlanRun;
use crate::deployment::Node;
use crate::process::set_packet_rules;

const LOSS_PERCENT: u32 = 5;
/// The bits of a connection's mark: whether one end is the faulty node, and whether one is another.
const FAULTY_NODE_BIT: u32 = 1;
const OTHER_NODE_BIT: u32 = 2;

impl PlanRun<'_> {
    pub(super) async fn lose_packets(&self, node: &Node, duration: Duration) -> Result<()> {
        let rule =
            format!("ct mark & {FAULTY_NODE_BIT} != 0 numgen random mod 100 < {LOSS_PERCENT} drop");
        self.drop_packets("packet_loss", node, &rule, duration)
            .await
    }

    /// The node still receives from the other nodes, and reaches the clients and the store.
    pub(super) async fn cut_one_way(&self, node: &Node, duration: Duration) -> Result<()> {
        let both_bits = FAULTY_NODE_BIT | OTHER_NODE_BIT;
        let rule = format!("ct mark {both_bits} meta mark {FAULTY_NODE_BIT} drop");
        self.drop_packets("one_way_cut", node, &rule, duration)
            .await
    }

    async fn drop_packets(
        &self,
        name: &'static str,
        node: &Node,
        input_rule: &str,
        duration: Duration,
    ) -> Result<()> {
        let mark_packets = |sender: &Node| {
            let group_id = sender.get_group_id();
            let is_faulty = group_id == node.get_group_id();
            let bit = if is_faulty {
                FAULTY_NODE_BIT
            } else {
                OTHER_NODE_BIT
            };
            format!("meta skgid {group_id} meta mark set {bit} ct mark set ct mark | {bit}\n")
        };
        let output_rules = String::from_iter(self.driver.deployment.nodes.iter().map(mark_packets));
        let fault = async {
            set_packet_rules(&output_rules, input_rule)?;
            sleep(duration).await;
            set_packet_rules("", "")
        };
        self.run_node_step(name, &[node], fault).await
    }
}
