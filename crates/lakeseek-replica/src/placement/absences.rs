//! Decides when the ranges of a node that has left the member list go to other nodes.
//!
//! A restart must move nothing, so an absent owner expires only after `rereplication_delay`. The
//! other zones would need half as much disk again for a lost zone, and would load it just when
//! they answer its lookups. So that delay does not run while most of the owner's zone is absent.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tokio::time::Instant;

use super::table::Owner;

/// A zone that stays lost for longer has been retired.
const MAX_ZONE_OUTAGE: Duration = Duration::from_hours(24);

#[derive(Clone, Copy)]
struct Absence {
    started_at: Instant,
    /// The start, or the last time at which the owner's zone was lost.
    counted_from: Instant,
}

/// The absent owners, timed by one coordinator. Its successor starts the delays again.
#[derive(Default)]
pub(super) struct Absences(HashMap<Owner, Absence>);

impl Absences {
    /// Records which `owners` are not `present` now, and returns those that have expired.
    pub fn list_expired_owners(
        &mut self,
        owners: &[Owner],
        present: &[Owner],
        rereplication_delay: Duration,
    ) -> Vec<Owner> {
        // For each zone, the present nodes less half of the owners.
        let mut zone_margins = HashMap::<&str, isize>::new();
        let votes = present.iter().map(|owner| (owner, 2));
        for (owner, weight) in votes.chain(owners.iter().map(|owner| (owner, -1))) {
            *zone_margins.entry(&owner.zone).or_default() += weight;
        }
        // If every zone has shrunk, the cluster was scaled down.
        let has_intact_zone = zone_margins.values().any(|margin| *margin >= 0);
        let (present, now) = (HashSet::<_>::from_iter(present), Instant::now());
        let (previous, mut expired) = (std::mem::take(&mut self.0), Vec::new());
        for owner in owners.iter().filter(|owner| !present.contains(owner)) {
            let mut absence = previous.get(owner).copied().unwrap_or(Absence {
                started_at: now,
                counted_from: now,
            });
            let is_zone_lost = has_intact_zone && zone_margins[&*owner.zone] < 0;
            if is_zone_lost && now < absence.started_at + MAX_ZONE_OUTAGE {
                absence.counted_from = now;
            } else if now >= absence.counted_from + rereplication_delay {
                expired.push(owner.clone());
            }
            self.0.insert(owner.clone(), absence);
        }
        expired
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;
    use crate::placement::table::tests::create_owners;

    const DELAY: Duration = Duration::from_mins(5);

    /// Runs `steps` on 12 owners in three zones: the time since the previous step, the absent node
    /// ids, and the expected number of expired owners.
    async fn check_steps(steps: &[(Duration, &[u64], usize)]) {
        let (owners, mut absences) = (create_owners(0..12, 3), Absences::default());
        for (step, (elapsed, absent_ids, expected_count)) in steps.iter().enumerate() {
            advance(*elapsed).await;
            let mut present = owners.clone();
            present.retain(|owner| !absent_ids.contains(&owner.node_id));
            let expired = absences.list_expired_owners(&owners, &present, DELAY);
            assert_eq!(expired.len(), *expected_count, "step {step}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn node_expires_after_an_uninterrupted_delay() {
        let half = DELAY / 2;
        check_steps(&[
            (half, &[0], 0),
            (half, &[], 0),
            (half, &[0], 0),
            (half, &[0, 1], 0),
            (half, &[0, 1], 1),
        ])
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn delay_starts_once_half_of_a_lost_zone_has_returned() {
        check_steps(&[
            (DELAY, &[0, 3, 6, 9], 0),
            (DELAY, &[0, 3, 6, 9], 0),
            (DELAY, &[0, 3, 6], 0),
            (DELAY / 2, &[0, 3], 0),
            (DELAY / 2, &[0, 3], 2),
        ])
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn retired_zone_and_scaled_down_cluster_expire() {
        check_steps(&[
            (DELAY, &[0, 3, 6, 9], 0),
            (MAX_ZONE_OUTAGE, &[0, 3, 6, 9], 4),
        ])
        .await;
        let absent_ids = Vec::from_iter(3..12);
        check_steps(&[(DELAY, &absent_ids, 0), (DELAY, &absent_ids, 9)]).await;
    }
}
