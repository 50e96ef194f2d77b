//! Divides the entries of a page with a filter into rounds of reads. Pure computation.
//!
//! Row counts cannot show where such a page ends. So a long history is read from the page's start in
//! ever larger rounds, until the page is full. A further round misses the latency target, as reading
//! all entries at once would.

use lakeseek_types::Entry;

use crate::paging::PageRequest;

/// Of the first round. Decoding them takes about a millisecond.
const MIN_ROUND_ROW_COUNT: u64 = 8_192;
/// Of a round's rows over those of the previous one, or over `limit`.
const GROWTH_FACTOR: u64 = 16;
/// A round takes all remaining entries if they have at most this multiple of its rows.
const MAX_EXCESS_FACTOR: u64 = 4;

/// The entries of one key that have not been read, and that the page may need.
pub(crate) struct PageSearch {
    /// By their first rank.
    candidates: Vec<Candidate>,
    round_row_count: u64,
}

struct Candidate {
    first_rank: i64,
    index: usize,
    row_count: u64,
}

impl PageSearch {
    /// `entries` are those that overlap `page`, with their indexes.
    pub fn new<'a>(page: PageRequest, entries: impl Iterator<Item = (usize, &'a Entry)>) -> Self {
        let mut candidates = Vec::from_iter(entries.map(|(index, entry)| Candidate {
            first_rank: page.to_rank(page.to_first_and_last(&entry.order_bounds).0),
            index,
            row_count: entry.rows.row_count(),
        }));
        candidates.sort_by_key(|candidate| candidate.first_rank);
        let row_count = page.limit.unwrap_or(u64::MAX).saturating_mul(GROWTH_FACTOR);
        Self {
            candidates,
            round_row_count: row_count.max(MIN_ROUND_ROW_COUNT),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Returns the ascending indexes of the entries to read next.
    pub fn take_round(&mut self) -> Vec<usize> {
        let total_count: u64 = self.candidates.iter().map(|it| it.row_count).sum();
        let mut missing_count = match total_count / MAX_EXCESS_FACTOR <= self.round_row_count {
            true => u64::MAX,
            false => self.round_row_count,
        };
        self.round_row_count = self.round_row_count.saturating_mul(GROWTH_FACTOR);
        // The page cannot end before the first rank of an entry that was read.
        let mut last_rank = i64::MIN;
        let is_in_round = |candidate: &&Candidate| {
            if missing_count > 0 {
                last_rank = candidate.first_rank;
            }
            missing_count = missing_count.saturating_sub(candidate.row_count);
            candidate.first_rank == last_rank
        };
        let length = self.candidates.iter().take_while(is_in_round).count();
        let mut indexes = Vec::from_iter(self.candidates.drain(..length).map(|it| it.index));
        indexes.sort_unstable();
        indexes
    }

    /// Records that the rows so far fill the page by `last_rank`, and that a later row matches.
    pub fn end_page_at(&mut self, last_rank: i64) {
        self.candidates.retain(|it| it.first_rank <= last_rank);
    }
}

#[cfg(test)]
mod tests {
    use lakeseek_types::wire::Order;
    use lakeseek_types::{Location, OrderBounds, OrderRange, SmallRowGroup};

    use super::*;

    const ENTRY_ROW_COUNT: u64 = 1_024;

    /// Entry `index` has the order values of `get_bounds(index)`.
    fn start_search(order: Order, count: i64, get_bounds: fn(i64) -> OrderBounds) -> PageSearch {
        let entries = Vec::from_iter((0..count).map(|index| Entry {
            rows: (0..ENTRY_ROW_COUNT).into(),
            order_bounds: get_bounds(index),
            ..Entry::new(0, Location::RowGroup(SmallRowGroup::default()))
        }));
        let page = PageRequest {
            range: OrderRange::ALL,
            order,
            after: None,
            limit: Some(10),
            has_filter: true,
        };
        PageSearch::new(page, entries.iter().enumerate())
    }

    fn get_overlapping_bounds(index: i64) -> OrderBounds {
        OrderBounds {
            min: 10 * index,
            max: 10 * index + 25,
            has_nulls: false,
        }
    }

    #[test]
    fn rounds_grow_from_the_start_of_the_page() {
        let mut search = start_search(Order::Desc, 1_000, get_overlapping_bounds);
        for expected in [992..1_000, 864..992, 0..864] {
            assert!(!search.is_complete());
            assert_eq!(search.take_round(), Vec::from_iter(expected));
        }
        assert!(search.is_complete());
    }

    #[test]
    fn a_full_page_needs_only_the_entries_that_start_within_it() {
        for (last_value, expected) in [(79, 0..0), (80, 8..9), (94, 8..10)] {
            let mut search = start_search(Order::Asc, 1_000, get_overlapping_bounds);
            assert_eq!(search.take_round(), Vec::from_iter(0..8));
            search.end_page_at(last_value);
            assert_eq!(search.take_round(), Vec::from_iter(expected));
            assert!(search.is_complete());
        }
    }

    #[test]
    fn few_or_unordered_entries_take_one_round() {
        for mut search in [
            start_search(Order::Asc, 32, get_overlapping_bounds),
            start_search(Order::Desc, 1_000, |_| OrderBounds::UNKNOWN),
        ] {
            search.take_round();
            assert!(search.is_complete());
        }
    }
}
