//! Divides the work in progress between indexes, and an index's part between its callers.
//!
//! The next lookup is of the waiting index with the least work in progress, and of its caller with the
//! least. So a flow that needs less than its share waits only until any lookup ends.

use std::collections::VecDeque;

use foldhash::HashMap;
use tokio::time::Instant;

/// Callers are hashed to this many flows of an index, which bounds the time of a choice.
const CALLER_FLOW_COUNT: u64 = 64;

/// The lookups of one caller on one index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Flow {
    index_id: u64,
    caller_id: u64,
}

impl Flow {
    pub fn new(index_id: u64, caller_hash: u64) -> Self {
        Self {
            index_id,
            caller_id: caller_hash % CALLER_FLOW_COUNT,
        }
    }
}

/// The estimated CPU time in progress, in microseconds.
#[derive(Default)]
pub(crate) struct FlowCosts {
    total: u64,
    /// By index, and without a caller for the index's sum. No entry is zero.
    costs: HashMap<(u64, Option<u64>), u64>,
}

impl FlowCosts {
    pub fn get_total(&self) -> u64 {
        self.total
    }

    pub fn add_cost(&mut self, flow: Flow, change: i64) {
        self.total = self.total.strict_add_signed(change);
        for key in [(flow.index_id, None), (flow.index_id, Some(flow.caller_id))] {
            let cost = self.costs.entry(key).or_default();
            *cost = cost.strict_add_signed(change);
            if *cost == 0 {
                self.costs.remove(&key);
            }
        }
    }

    /// Returns the work that is done until that of `flow` ends, if all flows advance equally.
    pub fn sum_concurrent_costs(&self, flow: Flow) -> u64 {
        let (_, own_cost) = self.get_costs(flow);
        let caller_costs = self.costs.iter().filter(|(key, _)| key.1.is_some());
        caller_costs.map(|(_, cost)| own_cost.min(*cost)).sum()
    }

    /// Returns the costs of the flow's index and of the flow.
    fn get_costs(&self, flow: Flow) -> (u64, u64) {
        let get_cost = |caller_id| self.costs.get(&(flow.index_id, caller_id)).copied();
        (
            get_cost(None).unwrap_or(0),
            get_cost(Some(flow.caller_id)).unwrap_or(0),
        )
    }
}

/// The waiters of one flow, oldest first, with their arrival.
pub(crate) type Waiters<T> = VecDeque<(Instant, T)>;

pub(crate) struct FairQueue<T> {
    /// No queue is empty.
    queues: HashMap<Flow, Waiters<T>>,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        Self {
            queues: HashMap::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn count_waiters(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    pub fn find_earliest_arrival(&self) -> Option<Instant> {
        self.queues.values().map(|waiters| waiters[0].0).min()
    }

    /// Returns whether the index of `flow` has less work in progress than the index of every waiter.
    pub fn is_below_share(&self, flow: Flow, costs: &FlowCosts) -> bool {
        let (index_cost, _) = costs.get_costs(flow);
        (self.queues.keys()).all(|other| index_cost < costs.get_costs(*other).0)
    }

    pub fn push_waiter(&mut self, flow: Flow, now: Instant, waiter: T) {
        let waiters = self.queues.entry(flow).or_default();
        waiters.push_back((now, waiter));
    }

    /// Removes the newest waiter of the flow whose turn it is, or its oldest if `is_overdue` holds
    /// for that one's arrival. Among equal flows, the one that has waited longest has its turn.
    pub fn pop_waiter(
        &mut self,
        costs: &FlowCosts,
        is_overdue: impl FnOnce(Instant) -> bool,
    ) -> Option<(Flow, T)> {
        let queues = self.queues.iter_mut();
        let (&flow, waiters) =
            queues.min_by_key(|(flow, waiters)| (costs.get_costs(**flow), waiters[0].0, **flow))?;
        let oldest = waiters.pop_front_if(|(arrival, _)| is_overdue(*arrival));
        let (_, waiter) = oldest.or_else(|| waiters.pop_back())?;
        if waiters.is_empty() {
            self.queues.remove(&flow);
        }
        Some((flow, waiter))
    }

    /// Lets `remove` remove waiters of each flow.
    pub fn remove_waiters(&mut self, mut remove: impl FnMut(&mut Waiters<T>)) {
        self.queues.retain(|_, waiters| {
            remove(waiters);
            !waiters.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_get_equal_shares_whatever_their_callers_and_callers_divide_them() {
        let flows =
            [(1, 0), (2, 0), (2, 1), (2, 2)].map(|(index, caller)| Flow::new(index, caller));
        let (mut queue, mut costs) = (FairQueue::new(), FlowCosts::default());
        for (flow, count) in flows.into_iter().zip([100, 100, 100, 2]) {
            (0..count).for_each(|_| queue.push_waiter(flow, Instant::now(), ()));
        }
        for _ in 0..40 {
            let (flow, ()) = queue.pop_waiter(&costs, |_| false).unwrap();
            costs.add_cost(flow, 1);
        }
        assert_eq!(flows.map(|flow| costs.get_costs(flow).1), [20, 9, 9, 2]);
        assert_eq!(queue.count_waiters(), 262);
        assert_eq!(costs.sum_concurrent_costs(flows[3]), 8);
        for flow in flows {
            costs.add_cost(flow, -(costs.get_costs(flow).1 as i64));
        }
        assert!(costs.costs.is_empty() && costs.get_total() == 0);
    }
}
