//! Which peer of a partitioned store owns which objects.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::catalog;

/// An emulator's part of a store that is divided between several. This is the body of
/// `GET /_control/partitioning`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partitioning {
    /// The objects whose `BUCKET/KEY` starts with this are spread over the peers.
    pub prefix: String,
    /// If set, only this many path components after `prefix` select the owner. The first peer then
    /// owns the objects that have fewer, and no others.
    pub depth: Option<usize>,
    /// Off by default, because most S3 clients follow no redirect. It saves two of the three
    /// transfers of a node's download. See `journal/design/emulator-partitions.md`.
    pub redirects_large_reads: bool,
    /// Every peer has the same list, in the same order.
    pub peer_urls: Vec<String>,
    /// The index of this emulator in `peer_urls`.
    pub peer_index: usize,
}

impl Partitioning {
    /// Returns the index in `peer_urls` of the owner of the object `path`.
    pub fn find_owner(&self, path: &str) -> usize {
        let peer_count = self.peer_urls.len() as u64;
        let relative_path = path.strip_prefix(&self.prefix);
        let Some(relative_path) = relative_path.filter(|_| !path.starts_with(catalog::PATH_PREFIX))
        else {
            return 0;
        };
        let Some(depth) = self.depth else {
            return (xxh3_64(path.as_bytes()) % peer_count) as usize;
        };
        let mut components = relative_path.split_inclusive('/');
        let parent_length = (components.by_ref().take(depth.saturating_sub(1)))
            .map(str::len)
            .sum();
        match components.next() {
            Some(name) if peer_count > 1 => {
                1 + select_peer(&relative_path[..parent_length], name, peer_count - 1) as usize
            }
            _ => 0,
        }
    }

    /// Returns the owner of all paths that start with `path_prefix`, if they have only one.
    pub(crate) fn find_only_owner(&self, path_prefix: &str) -> Option<usize> {
        match path_prefix.strip_prefix(&self.prefix) {
            Some(relative_path) => (relative_path.matches('/').count() >= self.depth?)
                .then(|| self.find_owner(path_prefix)),
            None => (!self.prefix.starts_with(path_prefix)).then_some(0),
        }
    }
}

/// Directories whose names start with consecutive numbers get equal shares: a hash would give the
/// fullest of 100 peers 40% more than its share of 4,096. Each round starts at another peer, so that
/// numbers with a common stride are spread too.
fn select_peer(parent: &str, name: &str, peer_count: u64) -> u64 {
    let digits = name.split(|it: char| !it.is_ascii_digit()).next();
    let number = digits.and_then(|digits| digits.parse::<u64>().ok());
    match number.filter(|_| name.ends_with('/')) {
        Some(number) => {
            let first_peer = xxh3_64_with_seed(parent.as_bytes(), number / peer_count) % peer_count;
            (first_peer + number % peer_count) % peer_count
        }
        None => xxh3_64_with_seed(name.as_bytes(), xxh3_64(parent.as_bytes())) % peer_count,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn build_partitioning(peer_count: usize) -> Partitioning {
        Partitioning {
            prefix: "store/index/".into(),
            depth: Some(2),
            peer_urls: vec![String::new(); peer_count],
            ..Partitioning::default()
        }
    }

    #[test]
    fn numbered_directories_get_equal_shares_and_strides_are_spread() {
        let partitioning = build_partitioning(65);
        let find_owner =
            |number| partitioning.find_owner(&format!("store/index/shards/{number}-of-4096/a"));
        let mut counts = [0; 65];
        (0..4_096).for_each(|number| counts[find_owner(number)] += 1);
        assert_eq!((counts[0], &counts[1..]), (0, &[64; 64][..]));
        assert!(BTreeSet::from_iter((0..4_096).step_by(64).map(find_owner)).len() > 32);
    }

    #[test]
    fn a_prefix_has_one_owner_only_if_all_its_paths_do() {
        let partitioning = build_partitioning(9);
        let owner = partitioning.find_owner("store/index/shards/7/x/y");
        assert_eq!(partitioning.find_owner("store/index/shards/7/z"), owner);
        assert_eq!(partitioning.find_owner("store/index/head"), 0);
        for (prefix, expected) in [
            ("store/index/shards/7/", Some(owner)),
            ("store/index/shards/7/x", Some(owner)),
            ("store/index/shards/7", None),
            ("store/index/", None),
            ("store/ind", None),
            ("store/table/", Some(0)),
        ] {
            assert_eq!(partitioning.find_only_owner(prefix), expected, "{prefix}");
        }
    }
}
