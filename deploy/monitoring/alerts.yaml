# Prometheus alert rules. Each lakeseek cluster is one `job`.
groups:
  - name: lakeseek
    rules:
      - alert: LakeseekNodeDown
        expr: up{job=~".*lakeseek.*"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: docs/operating/runbook.md#lakeseeknodedown
      - alert: LakeseekIndexNotReady
        expr: >-
          max by (job, index) (lakeseek_index_ready) == 0
          unless max by (job, index) (resets(lakeseek_indexing_remaining_bytes[3m])) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "No node can serve index {{ $labels.index }}, and no backfill is progressing."
          runbook: docs/operating/runbook.md#lakeseekindexnotready
      - alert: LakeseekLookupsRefused
        expr: >-
          sum by (job, index) (rate(lakeseek_lookups_total{outcome=~"not_ready|.*_unavailable|data_mismatch|overloaded|timeout"}[5m]))
          / sum by (job, index) (rate(lakeseek_lookups_total[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the lookups on {{ $labels.index }} are refused."
          runbook: docs/operating/runbook.md#lakeseeklookupsrefused
      - alert: LakeseekLatencyHigh
        expr: >-
          histogram_quantile(0.99, sum by (job, index, le) (rate(lakeseek_lookup_duration_seconds_bucket[5m]))) > 0.1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of {{ $labels.index }} is {{ $value | humanizeDuration }}."
          runbook: docs/operating/runbook.md#lakeseeklatencyhigh
      - alert: LakeseekNoLeader
        expr: >-
          count by (job) (lakeseek_build_info)
          unless count by (job) (lakeseek_cluster_is_leader == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No node leads, so commits are not indexed."
          runbook: docs/operating/runbook.md#lakeseeknoleader
      - alert: LakeseekIndexBlocked
        expr: max by (job, index, reason) (lakeseek_index_blocked) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Indexing of {{ $labels.index }} is blocked: {{ $labels.reason }}."
          runbook: docs/operating/runbook.md#lakeseekindexblocked
      - alert: LakeseekUnreadableFiles
        expr: max by (job, index) (lakeseek_unreadable_files) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Lookups on {{ $labels.index }} that need an unreadable file are refused."
          runbook: docs/operating/runbook.md#lakeseekunreadablefiles
      # A table that was never clustered does not alert.
      - alert: LakeseekLayoutDegraded
        expr: >-
          max by (job, index) (lakeseek_unclustered_ratio)
          - min by (job, index) (min_over_time(lakeseek_unclustered_ratio[7d])) > 0.01
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "A further {{ $value | humanizePercentage }} of the table of {{ $labels.index }} is unclustered."
          runbook: docs/operating/runbook.md#lakeseeklayoutdegraded
      # Merging by size leaves a backlog of up to 4 reads. For the one-read mode, use 0.3.
      - alert: LakeseekMergesBehind
        expr: >-
          avg by (job, index) (lakeseek_newest_reads_per_key)
          and avg by (job, index) (lakeseek_merge_backlog_reads_per_key) > 6
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Appends to {{ $labels.index }} await merges: the newest period takes {{ $value | humanize }} reads per key."
          runbook: docs/operating/runbook.md#lakeseekmergesbehind
      - alert: LakeseekLagHigh
        expr: max by (job, index) (lakeseek_lag_seconds) > 180
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Answers of {{ $labels.index }} may be {{ $value | humanizeDuration }} old."
          runbook: docs/operating/runbook.md#lakeseeklaghigh
      # A new leader learns the retention only from the catalog, so an outage needs the last value.
      - alert: LakeseekLagNearSnapshotRetention
        expr: >-
          max by (job, index) (lakeseek_lag_seconds)
          / (min by (job, index) (lakeseek_snapshot_retention_seconds)
          or min by (job, index) (last_over_time(lakeseek_snapshot_retention_seconds[7d]))) > 0.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The lag of {{ $labels.index }} is {{ $value | humanizePercentage }} of its table's snapshot retention."
          runbook: docs/operating/runbook.md#lakeseeklagnearsnapshotretention
      - alert: LakeseekShardsLagging
        expr: lakeseek_lagging_shards > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks the active version of {{ $value }} shards of {{ $labels.index }}."
          runbook: docs/operating/runbook.md#lakeseekshardslagging
      - alert: LakeseekPurgeOverdue
        expr: lakeseek_purge_overdue_shards > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.index }} on {{ $labels.instance }} may keep erased keys beyond purge_deadline."
          runbook: docs/operating/runbook.md#lakeseekpurgeoverdue
      - alert: LakeseekNodeOutOfService
        expr: avg_over_time(lakeseek_node_ejected[10m]) + avg_over_time(lakeseek_node_isolated[10m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is ejected or isolated for most of the time."
          runbook: docs/operating/runbook.md#lakeseeknodeoutofservice
      - alert: LakeseekShardMaintenanceFailing
        expr: increase(lakeseek_shard_errors_total[5m]) > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot merge or collect shards, so erased values can stay."
          runbook: docs/operating/runbook.md#lakeseekshardmaintenancefailing
      - alert: LakeseekDeletionsFailing
        expr: increase(lakeseek_failed_deletions_total[35m]) > 0
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot delete index objects, so erased values stay."
          runbook: docs/operating/runbook.md#lakeseekdeletionsfailing
      - alert: LakeseekStorageFailing
        expr: >-
          sum by (job) (rate(lakeseek_storage_failures_total[5m]))
          / sum by (job) (rate(lakeseek_storage_requests_total[5m])) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads from object storage fail."
          runbook: docs/operating/runbook.md#lakeseekstoragefailing
      - alert: LakeseekJoinUnavailable
        expr: lakeseek_resident_lagging == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot load the joined index {{ $labels.index }}."
          runbook: docs/operating/runbook.md#lakeseekjoinunavailable
      - alert: LakeseekReloadFailing
        expr: lakeseek_reload_failing == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reload {{ $labels.source }}."
          runbook: docs/operating/runbook.md#lakeseekreloadfailing
      - alert: LakeseekVendedCredentialsFailing
        expr: lakeseek_vended_credentials_failing == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot refresh the credentials of {{ $labels.table }}."
          runbook: docs/operating/runbook.md#lakeseekvendedcredentialsfailing
      - alert: LakeseekCertificateExpiring
        expr: lakeseek_tls_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/operating/runbook.md#lakeseekcertificateexpiring
      - alert: LakeseekOptimizeOverdue
        # A restart resets the timestamp to 0, and can leave scrapes without it.
        expr: >-
          time() - max by (job, table) (max_over_time(lakeseek_optimize_last_success_timestamp_seconds[6h]))
          > 3 * max by (job, table) (max_over_time(lakeseek_optimize_interval_seconds[6h]))
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "No run of optimize on {{ $labels.table }} has succeeded for three intervals and an hour."
          runbook: docs/operating/runbook.md#lakeseekoptimizeoverdue
