//! What the client has observed about a zone.
//!
//! When a zone freezes, finding each of its nodes silent would make one lookup late for each. So the
//! first silent node makes its whole zone unavailable, unless another node there has just responded.
//! The next lookups for the zone go elsewhere and start health checks, and any response ends that. If
//! only the one node has failed, this diverts the lookups of one round trip.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use lakeseek_types::NodeInfo;

/// By name.
pub(crate) type Zones = HashMap<String, Arc<Zone>>;

#[derive(Default)]
pub(crate) struct Zone {
    /// Whether the client is in this zone.
    pub is_local: bool,
    is_silent: AtomicBool,
    response_count: AtomicU64,
}

impl Zone {
    pub fn record_response(&self) {
        self.response_count.fetch_add(1, Relaxed);
        self.is_silent.store(false, Relaxed);
    }

    pub fn record_silence(&self) {
        self.is_silent.store(true, Relaxed);
    }

    pub fn count_responses(&self) -> u64 {
        self.response_count.load(Relaxed)
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }
}

/// Returns the zones of the serving `nodes`, if there are several. Those of `known_zones` keep their
/// state.
pub(crate) fn build_zones(
    nodes: &[NodeInfo],
    own_name: Option<&str>,
    known_zones: &Zones,
) -> Zones {
    let serving_nodes = nodes.iter().filter(|node| node.roles.serve);
    let names = BTreeSet::from_iter(serving_nodes.map(|node| &node.zone));
    if names.len() < 2 {
        return Zones::new();
    }
    let find_zone = |name: &String| {
        let zone = known_zones.get(name).cloned().unwrap_or_else(|| {
            Arc::new(Zone {
                is_local: own_name == Some(name),
                ..Zone::default()
            })
        });
        (name.clone(), zone)
    };
    names.into_iter().map(find_zone).collect()
}
