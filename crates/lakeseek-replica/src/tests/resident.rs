//! The inventory of a joined index must be read before merges retire its segments.

use std::time::Duration;

use arrow::datatypes::DataType;
use lakeseek_index::resident::RowInventory;
use tokio::time::Instant;

use super::harness::Change::AddFile;
use super::harness::TestLeader;

const KEY_COUNT: u64 = 1_000;
/// Exceeds the simulated store's own latency.
const READ_DELAY: Duration = Duration::from_secs(2);

#[tokio::test(start_paused = true)]
async fn inventory_of_many_shards_takes_one_round_of_manifests_and_one_of_segments() {
    let mut leader = TestLeader::start(6).await;
    let replica = leader.start_replica(1).await;
    let key_count = KEY_COUNT;
    leader.publish_changes(&[AddFile { key_count }]).await;
    leader.wait_until_merged().await;
    drop(replica);

    let (node, state) = (&leader.node, leader.node.load_state(&leader.model).await);
    let slow_prefix = (state.paths.url().to_string(), READ_DELAY);
    node.process.world.conditions.lock().slow_prefixes = vec![slow_prefix];
    let inventory = RowInventory::new(state.manifest.version, DataType::Utf8, 1 << 20);
    let started_at = Instant::now();
    let result = node.prober.collect_rows(&state, None, inventory).await;
    let duration = started_at.elapsed();

    let (groups, _) = result.unwrap().finish();
    let row_counts = groups.iter().map(|group| group.positions.len());
    assert_eq!(row_counts.sum::<u64>(), KEY_COUNT);
    assert!(
        (2 * READ_DELAY..4 * READ_DELAY).contains(&duration),
        "{duration:?}"
    );
}
