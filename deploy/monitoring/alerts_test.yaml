# Run with `promtool test rules`.
rule_files: [alerts.yaml]
tests:
  - name: a leader is lost during a catalog outage, and the retention is no longer reported
    interval: 1m
    input_series:
      - { series: 'lakeseek_build_info{job="a"}', values: 1x60 }
      - { series: 'lakeseek_cluster_is_leader{job="a"}', values: 1 1 0x58 }
      - { series: 'lakeseek_lag_seconds{job="a", index="history"}', values: 0+60x60 }
      - series: 'lakeseek_snapshot_retention_seconds{job="a", index="history"}'
        values: 3600 3600 stale
    promql_expr_test:
      - { expr: ALERTS, eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="LakeseekNoLeader"}', value: 1 }
          - { labels: '{alertname="LakeseekLagHigh"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="LakeseekNoLeader"}', value: 1 }
          - { labels: '{alertname="LakeseekLagNearSnapshotRetention"}', value: 1 }
  - name: appends accumulate in one table until they are merged
    interval: 1m
    input_series:
      - { series: 'lakeseek_newest_reads_per_key{job="a", index="history"}', values: 20x80 }
      - series: 'lakeseek_merge_backlog_reads_per_key{job="a", index="history"}'
        values: 4x10 16x60 4x10
    promql_expr_test:
      - expr: count(ALERTS{alertname="LakeseekMergesBehind", alertstate="firing"})
        eval_time: 60m
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: 'ALERTS{alertname="LakeseekMergesBehind"}', eval_time: 80m, exp_samples: [] }
  - name: another writer undoes the layout of one table until it is compacted
    interval: 1m
    input_series:
      - series: 'lakeseek_unclustered_ratio{job="a", index="history"}'
        values: 0x10 0.04x60 0x10
      - { series: 'lakeseek_unclustered_ratio{job="a", index="unsorted"}', values: 1x80 }
    promql_expr_test:
      - expr: count by (index) (ALERTS{alertname="LakeseekLayoutDegraded", alertstate="firing"})
        eval_time: 60m
        exp_samples: [{ labels: '{index="history"}', value: 1 }]
      - { expr: 'ALERTS{alertname="LakeseekLayoutDegraded"}', eval_time: 80m, exp_samples: [] }
  - name: one node's deletions keep failing, and another's fail once
    interval: 1m
    input_series:
      - { series: 'lakeseek_failed_deletions_total{instance="a"}', values: 0+1x80 }
      - { series: 'lakeseek_failed_deletions_total{instance="b"}', values: 0 1x80 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="LakeseekDeletionsFailing", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]
  - name: one node's merges keep failing, and another's fail once
    interval: 1m
    input_series:
      - { series: 'lakeseek_shard_errors_total{instance="a"}', values: 0+20x60 }
      - { series: 'lakeseek_shard_errors_total{instance="b"}', values: 0 1x60 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]
  - name: one backfill progresses, and another hangs while its table grows
    interval: 1m
    input_series:
      - { series: 'lakeseek_index_ready{job="a", index="running"}', values: 0x30 }
      - { series: 'lakeseek_index_ready{job="a", index="hung"}', values: 0x30 }
      - { series: 'lakeseek_indexing_remaining_bytes{job="a", index="running"}', values: 99-1x30 }
      - { series: 'lakeseek_indexing_remaining_bytes{job="a", index="hung"}', values: 99+1x30 }
    promql_expr_test:
      - expr: count by (index) (ALERTS{alertname="LakeseekIndexNotReady", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{index="hung"}', value: 1 }]
  - name: optimize fails and restarts for two hours, while that of another table succeeds
    interval: 10m
    input_series:
      - series: 'lakeseek_optimize_last_success_timestamp_seconds{job="a", table="failing"}'
        values: 0 600 1200 0 _ _ 0 _ _ 0x5 9000
      - { series: 'lakeseek_optimize_interval_seconds{job="a", table="failing"}', values: 600x15 }
      - series: 'lakeseek_optimize_last_success_timestamp_seconds{job="a", table="working"}'
        values: 0+600x15
      - { series: 'lakeseek_optimize_interval_seconds{job="a", table="working"}', values: 600x15 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 100m, exp_samples: [] }
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 120m
        exp_samples: [{ labels: '{alertname="LakeseekOptimizeOverdue", table="failing"}', value: 1 }]
      - { expr: ALERTS, eval_time: 151m, exp_samples: [] }
