//! The members that stopped without leaving, which the coordinator keeps in `cluster/members`.

use std::time::Duration;

use lakeseek_types::NodeInfo;
use serde::{Deserialize, Serialize};

use super::{MEMBERS_PATH, MembersRecord, Membership};
use crate::store::Stored;

const RETENTION: Duration = Duration::from_hours(24);
/// A status must not wait for an index store that does not answer.
const READ_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostMember {
    pub node: NodeInfo,
    pub lost_at_unix_ms: u64,
}

impl MembersRecord {
    /// Returns the successor of this record. A loss is forgotten when a node with its id or URL
    /// returns, when others have restored the member count, or after [`RETENTION`].
    pub(super) fn build_next(
        &self,
        nodes: Vec<NodeInfo>,
        newly_lost: &[LostMember],
        unix_time: Duration,
    ) -> Self {
        let oldest_ms = unix_time.saturating_sub(RETENTION).as_millis() as u64;
        let is_replaced =
            |lost: &NodeInfo, other: &NodeInfo| lost.id == other.id || lost.url == other.url;
        let mut lost = self.lost.clone();
        lost.retain(|it| {
            !newly_lost
                .iter()
                .any(|new| is_replaced(&it.node, &new.node))
        });
        lost.extend_from_slice(newly_lost);
        lost.retain(|it| {
            it.lost_at_unix_ms >= oldest_ms && !nodes.iter().any(|node| is_replaced(&it.node, node))
        });
        let expected_count = match newly_lost {
            [] => self.expected_count,
            _ => nodes.len() + lost.len(),
        };
        lost.drain(..(nodes.len() + lost.len()).saturating_sub(expected_count.max(nodes.len())));
        Self {
            nodes,
            lost,
            expected_count,
            ..Self::default()
        }
    }
}

impl Membership {
    /// Returns the result of the previous call if the index store does not answer.
    pub async fn list_lost_members(&self) -> Vec<LostMember> {
        let read = self
            .context
            .store
            .read_record::<MembersRecord>(MEMBERS_PATH);
        if let Ok(Ok(Stored::Valid(record, _))) = tokio::time::timeout(READ_TIMEOUT, read).await {
            *self.last_read_losses.lock() = record.lost;
        }
        self.last_read_losses.lock().clone()
    }
}

#[cfg(test)]
mod tests {
    use lakeseek_types::{NodeId, Roles};

    use super::*;

    fn build_node(id: NodeId) -> NodeInfo {
        NodeInfo {
            id,
            url: format!("http://node-{id}"),
            rpc_address: String::new(),
            zone: String::new(),
            roles: Roles::ALL,
        }
    }

    #[test]
    fn loss_lasts_until_the_node_returns_or_is_replaced_or_expires() {
        let update = |record: &MembersRecord, ids: &[NodeId], lost_ids: &[NodeId], time| {
            let build_loss = |id: &NodeId| LostMember {
                node: build_node(*id),
                lost_at_unix_ms: 0,
            };
            let nodes = ids.iter().copied().map(build_node).collect();
            let next = record.build_next(
                nodes,
                &Vec::from_iter(lost_ids.iter().map(build_loss)),
                time,
            );
            (Vec::from_iter(next.lost.iter().map(|it| it.node.id)), next)
        };
        let (_, record) = update(&MembersRecord::default(), &[1, 3], &[2], Duration::ZERO);
        let (_, record) = update(&record, &[1], &[3], Duration::ZERO);
        let cases: [(&[NodeId], _, &[NodeId]); 6] = [
            (&[1], RETENTION, &[2, 3]),
            (&[], Duration::ZERO, &[2, 3]),
            (&[1, 3], Duration::ZERO, &[2]),
            (&[1, 4], Duration::ZERO, &[3]),
            (&[1, 4, 5, 6], Duration::ZERO, &[]),
            (&[1], 2 * RETENTION, &[]),
        ];
        for (ids, time, expected) in cases {
            assert_eq!(update(&record, ids, &[], time).0, expected, "{ids:?}");
        }
    }
}
