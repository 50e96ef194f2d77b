//! Finds the addresses of a host that answer much more slowly than the others.
//!
//! Such an address gets no new connection for a while, and loses its open ones at a bounded rate. A
//! store that is slow as a whole has none.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A period ends at this many responses for each address, on average. All addresses share it, so that a
/// stall of the node counts for them alike.
const PERIOD_RESPONSE_COUNT: u32 = 400;
/// An address with fewer responses in a period is not compared.
const MIN_RESPONSE_COUNT: u32 = 100;
/// An outlier's slow share exceeds this, plus `OUTLIER_FACTOR` times the median of all addresses.
const MIN_OUTLIER_SHARE: f64 = 0.04;
const OUTLIER_FACTOR: f64 = 3.0;
const EJECTION_TIME: Duration = Duration::from_secs(30);

pub(super) struct AddressHealth {
    /// Has one bit set. Addresses share it only if there are over 64.
    pub mask: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    response_count: u32,
    slow_count: u32,
    ejected_until: Option<Instant>,
}

impl State {
    fn is_ejected(&self, now: Instant) -> bool {
        self.ejected_until.is_some_and(|time| now < time)
    }
}

impl AddressHealth {
    pub fn new(number: usize) -> Self {
        Self {
            mask: 1 << (number % 64),
            state: Mutex::default(),
        }
    }

    pub fn is_ejected(&self, now: Instant) -> bool {
        self.state.lock().is_ejected(now)
    }

    /// Returns whether the address is ejected.
    pub fn record_response(&self, now: Instant, is_slow: bool) -> bool {
        let mut state = self.state.lock();
        if state.is_ejected(now) {
            return true;
        }
        state.response_count += 1;
        state.slow_count += u32::from(is_slow);
        false
    }
}

/// Ends the period if it is complete. Then ejects the slowest of `addresses` if it is an outlier,
/// unless half of them are ejected.
pub(super) fn eject_outlier(addresses: &[&AddressHealth], now: Instant) {
    let response_counts = addresses.iter().map(|it| it.state.lock().response_count);
    if response_counts.sum::<u32>() < PERIOD_RESPONSE_COUNT * addresses.len() as u32 {
        return;
    }
    let mut shares = Vec::from_iter(addresses.iter().filter_map(|&address| {
        let mut state = address.state.lock();
        let response_count = std::mem::take(&mut state.response_count);
        let share = f64::from(std::mem::take(&mut state.slow_count)) / f64::from(response_count);
        (response_count >= MIN_RESPONSE_COUNT).then_some((share, address))
    }));
    shares.sort_by(|left, right| left.0.total_cmp(&right.0));
    let ejected_count = addresses.iter().filter(|it| it.is_ejected(now)).count();
    if let Some(&(share, slowest)) = shares.last()
        && share > MIN_OUTLIER_SHARE + OUTLIER_FACTOR * shares[(shares.len() - 1) / 2].0
        && ejected_count < addresses.len() / 2
    {
        slowest.state.lock().ejected_until = Some(now + EJECTION_TIME);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_outliers_are_ejected_and_at_most_half_and_not_for_long() {
        let cases: [(&[u32], &[usize]); 5] = [
            (&[1, 1, 2, 20], &[3]),
            (&[1, 4, 1, 1], &[]),
            (&[30, 50, 40, 60], &[]),
            (&[0, 0, 5, 20, 90], &[3, 4]),
            (&[100], &[]),
        ];
        for (slow_percents, expected) in cases {
            let now = Instant::now();
            let addresses = Vec::from_iter((0..slow_percents.len()).map(AddressHealth::new));
            for _ in 0..10 {
                for (address, percent) in addresses.iter().zip(slow_percents) {
                    for index in 0..PERIOD_RESPONSE_COUNT {
                        address.record_response(now, index % 100 < *percent);
                    }
                }
                eject_outlier(&Vec::from_iter(&addresses), now);
            }
            let ejected = (0..addresses.len()).filter(|index| addresses[*index].is_ejected(now));
            assert_eq!(Vec::from_iter(ejected), expected);
            assert!(
                !addresses
                    .iter()
                    .any(|it| it.is_ejected(now + EJECTION_TIME))
            );
        }
    }
}
