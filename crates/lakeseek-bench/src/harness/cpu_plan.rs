//! Divides the available CPUs between the nodes, the emulator and the load generator.

use std::str::FromStr;

/// A list of CPU numbers, written as `0-3,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuList(pub Vec<usize>);

impl FromStr for CpuList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut cpus = Vec::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            match (first.trim().parse::<u16>(), last.trim().parse::<u16>()) {
                (Ok(first), Ok(last)) if first <= last => {
                    cpus.extend((first..=last).map(usize::from))
                }
                _ => {
                    return Err(format!(
                        "{part:?} is not a CPU number or a range such as 0-3"
                    ));
                }
            }
        }
        cpus.sort_unstable();
        cpus.dedup();
        Ok(Self(cpus))
    }
}

/// The CPUs of each process. An empty list leaves a process unpinned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuPlan {
    pub nodes: Vec<Vec<usize>>,
    pub emulator: Vec<usize>,
    /// The load generator, the oracle and the live writer.
    pub load: Vec<usize>,
    /// The number of distinct CPUs in `nodes`.
    pub serving_core_count: usize,
}

impl CpuPlan {
    /// Gives the nodes at most half of `cpus`, shared if that is fewer than they ask for. Nodes
    /// share a CPU with the other processes only if there is a single one.
    pub fn new(cpus: &[usize], node_count: usize, cores_per_node: usize) -> Self {
        let serving_core_count = (node_count * cores_per_node).min(cpus.len() / 2).max(1);
        let (serving, remainder) = cpus.split_at(serving_core_count);
        let remainder = if remainder.is_empty() {
            serving
        } else {
            remainder
        };
        let (emulator, load) = remainder.split_at(remainder.len() / 2);
        let mut serving_cycle = serving.iter().copied().cycle();
        let node_core_count = cores_per_node.min(serving_core_count);
        Self {
            nodes: (0..node_count)
                .map(|_| serving_cycle.by_ref().take(node_core_count).collect())
                .collect(),
            emulator: if emulator.is_empty() { load } else { emulator }.to_vec(),
            load: load.to_vec(),
            serving_core_count,
        }
    }

    /// Lets every process use all `cpus`.
    pub fn share_all(cpus: &[usize], node_count: usize) -> Self {
        Self {
            nodes: vec![cpus.to_vec(); node_count],
            emulator: cpus.to_vec(),
            load: cpus.to_vec(),
            serving_core_count: cpus.len(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_numbers_and_ranges() {
        assert_eq!("4,0-2,1".parse(), Ok(CpuList(vec![0, 1, 2, 4])));
        for text in ["", "3-1", "a", "0-99999999"] {
            assert!(text.parse::<CpuList>().is_err(), "{text}");
        }
    }

    #[test]
    fn nodes_are_pinned_apart_from_other_processes() {
        let plan = CpuPlan::new(&[2, 3, 4, 5, 6, 7, 8, 9], 2, 2);
        assert_eq!(plan.nodes, [[2, 3], [4, 5]]);
        assert_eq!((plan.emulator, plan.load), (vec![6, 7], vec![8, 9]));

        let plan = CpuPlan::new(&[0, 1], 3, 1);
        assert_eq!(plan.nodes, [[0], [0], [0]]);
        assert_eq!(
            (plan.emulator, plan.load, plan.serving_core_count),
            (vec![1], vec![1], 1)
        );

        let plan = CpuPlan::new(&[5], 1, 4);
        assert_eq!((plan.nodes, plan.load), (vec![vec![5]], vec![5]));
    }
}
