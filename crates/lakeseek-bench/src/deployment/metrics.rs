//! The nodes' metrics, in the text format of Prometheus.

use std::collections::BTreeMap;

const PRIMARY_READS_METRIC: &str = r#"lakeseek_storage_requests_total{kind="primary"}"#;
const LATE_LOOKUPS_METRIC: &str = r#"lakeseek_staged_lookups_total{late="true"}"#;
const LATE_STAGE_PREFIX: &str = r#"lakeseek_lookup_stage_seconds_total{late="true",stage=""#;

/// The page of each node that has answered.
pub struct MetricPages(pub Vec<String>);

/// The answered lookups that were late on their node, since the nodes started.
#[derive(Clone, Debug, Default)]
pub struct LateLookups {
    count: f64,
    seconds_by_stage: BTreeMap<String, f64>,
}

impl MetricPages {
    /// Returns the metric `name`, which includes any labels, from each page that has it.
    pub fn list_values(&self, name: &str) -> Vec<f64> {
        let find_value = |page: &String| {
            page.lines()
                .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
        };
        self.0.iter().filter_map(find_value).collect()
    }

    /// Returns the data reads, without hedges and retries, of each node.
    pub fn list_primary_read_counts(&self) -> Vec<f64> {
        self.list_values(PRIMARY_READS_METRIC)
    }

    pub fn sum_late_lookups(&self) -> LateLookups {
        let mut seconds_by_stage = BTreeMap::new();
        let lines = self.0.iter().flat_map(|page| page.lines());
        for (stage, seconds) in
            lines.filter_map(|line| line.strip_prefix(LATE_STAGE_PREFIX)?.split_once("\"} "))
        {
            *seconds_by_stage.entry(stage.into()).or_default() += seconds.parse().unwrap_or(0.0);
        }
        LateLookups {
            count: self.list_values(LATE_LOOKUPS_METRIC).iter().sum(),
            seconds_by_stage,
        }
    }
}

impl LateLookups {
    /// Returns the mean milliseconds that the late lookups since `start` spent in each stage.
    pub fn compute_stage_means_since(&self, start: &Self) -> BTreeMap<String, f64> {
        let count = (self.count - start.count).max(1.0);
        let compute_mean = |(stage, seconds): (&String, &f64)| {
            let seconds = seconds - start.seconds_by_stage.get(stage).unwrap_or(&0.0);
            (stage.clone(), (1e4 * seconds / count).round() / 10.0)
        };
        self.seconds_by_stage.iter().map(compute_mean).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stage_means_cover_the_late_lookups_of_all_nodes_since_the_start() {
        let read_nodes = |count: u32, seconds: f64| {
            let page = format!(
                "{LATE_LOOKUPS_METRIC} {count}\n{LATE_STAGE_PREFIX}read\"}} {seconds}\n\
                 lakeseek_lookup_stage_seconds_total{{late=\"false\",stage=\"probe\"}} {count}\n"
            );
            MetricPages(vec![page; 2]).sum_late_lookups()
        };
        let means = read_nodes(12, 1.25).compute_stage_means_since(&read_nodes(2, 0.5));
        assert_eq!(means, BTreeMap::from([("read".into(), 75.0)]));
    }
}
