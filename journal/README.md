# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. It
describes the code of its time; `docs/` describes the present. `scripts/generate_journal_index.py`
writes this page.

## Design

- [What stopped nodes may have served](design/absent-nodes.md)
- [Access control](design/access-control.md)
- [Assumptions that no check can replace](design/assumptions.md)
- [Background transfers beside lookups](design/background-transfers.md)
- [Benchmark design](design/benchmark-design.md)
- [Vended credentials and start-up checks](design/catalog-credentials.md)
- [Trusting a catalog's replies](design/catalog-verification.md)
- [The schedule of CI](design/ci-schedule.md)
- [Client routing and failover](design/client-failover.md)
- [Three clouds behind one `Storage`](design/cloud-stores.md)
- [The cluster record](design/cluster-record.md)
- [Writing small row groups quickly](design/clustered-writer.md)
- [Catalog clients and snapshot commits](design/commits.md)
- [Keys of several columns](design/composite-keys.md)
- [Connections to the store after a stall](design/connection-pool.md)
- [Noticing a rewrite that copies deleted rows](design/copied-rows.md)
- [The cost of the reference customer](design/cost-model.md)
- [Holding the rows of fresh small files in the index](design/covering-rows.md)
- [Splitting the server](design/crate-split.md)
- [Date functions, time zones and further aggregates](design/date-functions.md)
- [Which lookup runs next, and what stalls it](design/decode-scheduling.md)
- [One index for the equality deletes of a partition](design/delete-groups.md)
- [One replay for every Delta Lake version](design/delta-lake-replay.md)
- [Delta Lake](design/delta-lake.md)
- [The emulator's partitions at 100 peers](design/emulator-partitions.md)
- [A cheap range GET in the emulator](design/emulator.md)
- [Other indexes, other callers, and expired files](design/fair-shares.md)
- [A bound on the indexing lag of each fault](design/fault-lag-bounds.md)
- [Fault plans](design/fault-plans.md)
- [Filters and aggregates](design/filters.md)
- [A witness for a guest whose clocks miss a freeze](design/frozen-guests.md)
- [Hedging on busy machines](design/hedging-on-busy-machines.md)
- [Hedging](design/hedging.md)
- [Checking the promises on real processes](design/history-checker.md)
- [Included columns](design/included-columns.md)
- [Which index a node may answer from](design/index-identity.md)
- [Lookups without the index store](design/index-store-outage.md)
- [Indexing: steps, resumption and rebuilds](design/indexing.md)
- [Joins to a resident index](design/joins.md)
- [Predicting a table's lookup cost from a sample](design/layout-advisor.md)
- [Converting the served records of 0.3.2 to a ledger](design/ledger-conversion.md)
- [One ledger for the life of an index](design/ledger-identity.md)
- [Storing the ledger, and running it in the leader](design/ledger-storage.md)
- [The ledger's check](design/ledger.md)
- [Load balancing on unequal machines](design/load-balancing.md)
- [Publish only versions that replicas have loaded](design/loaded-versions.md)
- [The lookup path](design/lookup-path.md)
- [Membership, election and RPC](design/membership-and-rpc.md)
- [One memory budget, and admission by cost](design/memory-and-admission.md)
- [The metadata envelope](design/metadata-envelope.md)
- [What the ledger does without a file](design/missing-files.md)
- [Rebuild the indexes of old releases, and exclude their processes](design/old-releases.md)
- [Rewriting a live table](design/optimizer.md)
- [Outliers](design/outliers.md)
- [Overload](design/overload.md)
- [Reading less of other writers' pages](design/page-slices.md)
- [Decoding one key's rows from Parquet pages](design/parquet-decoding.md)
- [A backfill that answers as it goes](design/partial-backfill.md)
- [Probes, value blocks and hot keys within the memory budget](design/probe-memory.md)
- [Purges that cost what was erased](design/purge-cost.md)
- [Purging erased keys, and what `erased` means](design/purging.md)
- [Python and TypeScript clients](design/python-and-typescript-clients.md)
- [Placement by ranges, loaded before they are routed](design/range-placement.md)
- [The HTTP client of the lookup path](design/range-read-client.md)
- [Planning reads and decoding as they arrive](design/read-planning.md)
- [Files that every engine reads](design/reader-compatibility.md)
- [Reloading the configuration](design/reloading.md)
- [Repairing index objects](design/repair.md)
- [Restarts and failover without late lookups](design/restarts.md)
- [The size of the rollback and start-check code](design/rollback-code-size.md)
- [One rollback rule](design/rollback-rule.md)
- [Upgrading one node at a time](design/rolling-upgrades.md)
- [Runs: the index of long histories](design/run-encoding.md)
- [One segment format, sorted by bit-reversed hash](design/segment-format.md)
- [Shard replicas: a committed base and a local tail](design/shard-replicas.md)
- [A layout that Spark writes and analysts can share](design/shared-layout.md)
- [One retry policy, hedge helper and topology](design/shared-mechanisms.md)
- [Simulating indexers, replicas and lookups](design/simulation.md)
- [Snapshot diff and file tracking](design/snapshot-diff.md)
- [Recognizing a restored index store](design/start-check.md)
- [Scheduling a step, and one budget for background transfers](design/step-scheduling.md)
- [Ending a hold after a gap without the member list](design/succession.md)
- [The synthesized index](design/synthesized-index.md)
- [The table-format boundary](design/table-format-boundary.md)
- [The clustered writer's default layout](design/table-layout.md)
- [Not harming the table](design/table-safety.md)
- [A store that throttles](design/throttling.md)
- [OpenTelemetry spans](design/tracing.md)
- [Unreadable and irregular files](design/unreadable-files.md)
- [Upkeep: merging a table under continuous appends](design/upkeep.md)
- [Verifying exactness through a running cluster](design/verification.md)
- [Version publication: shrinking the confirmation window](design/version-publication.md)
- [The virtual table](design/virtual-table.md)
- [Voters: a publication for which no lookup waits](design/voters.md)
- [A watched file, and indexes that fail alone](design/watched-configuration.md)
- [Keeping P2 and P4 when evidence is lost](design/watermark.md)
- [`write` infers nothing](design/write-infers-nothing.md)

## Measurements

- [The baseline](measurements/baseline.md)
- [Benchmark results against the targets](measurements/benchmark-results.md)
- [What the fixes since 0.2.0 cost in speed](measurements/cost-of-fixes.md)
- [What the ledger and the confirmation of lookups cost](measurements/cost-of-the-ledger.md)
- [What a lookup costs on separate machines](measurements/cost-on-separate-machines.md)
- [Measurements of 0.1.0](measurements/earlier-measurements.md)
- [Faults at peak](measurements/faults-at-peak.md)
- [The cost of the load generator and the emulator](measurements/harness-cost.md)
- [Scaling the index: placement, disk probes, live sets and backfills](measurements/index-scale.md)
- [The size of an index, for `advise`](measurements/index-size.md)
- [One hour of ingest](measurements/ingest.md)
- [The leader at 9 PB, and commits of 10 TB](measurements/leader-and-large-commits.md)
- [Twice the lookups for each core: where the time goes, and why the target is missed](measurements/lookup-cpu.md)
- [Running on many machines](measurements/many-machines.md)
- [Thousands of shards, added nodes and splits](measurements/many-shards.md)
- [Ordinary use causes no hold](measurements/ordinary-use.md)
- [`ravel` on one machine: scanned tables, both variants, and an hour](measurements/ravel-on-one-machine.md)
- [Release 0.3.2 on `ravel`, at 2 TB](measurements/ravel.md)
- [The manual's figures, measured again for 0.4.0](measurements/release-0.4.0.md)
- [Serving CPU, a cold index and TLS](measurements/serving-cpu.md)
- [Where the time goes on separate machines](measurements/where-the-time-goes.md)

## Bugs

- [An abandoned version made replicas lose their copies](bugs/abandoned-version-loses-copies.md)
- [An acceptance covered too few or too many late served files](bugs/acceptance-and-late-files.md)
- [An acceptance covered a rollback that the dry run had not seen](bugs/acceptance-of-unreviewed-rollback.md)
- [An added index did not always hold as the others of its table did](bugs/added-index-decides-differently.md)
- [An added index inherited from the wrong index, or too little](bugs/added-index-inherits-too-little.md)
- [A job that cannot reach the index store never commits beside another writer](bugs/address-check-starves-commits.md)
- [The Delta Lake script of `advise` duplicated rows and changed values](bugs/advised-delta-script-changes-rows.md)
- [The advised merge script never merged after the advised change to months](bugs/advised-merge-uses-earlier-period.md)
- [The scripts of `advise` changed rows](bugs/advised-scripts-change-rows.md)
- [Merged manifests hid an ancestor in format version 1](bugs/ancestor-behind-merged-manifests.md)
- [The upgrade kept a skipped delete if its file was unreadable](bugs/audit-passes-unreadable-file.md)
- [Each upgraded node repeated the audit of an index of 0.3.2](bugs/audit-repeats-on-each-node.md)
- [ClickHouse's paths on S3 were read as local files](bugs/bare-keys-read-as-local-paths.md)
- [A bound beyond the range of `timestamp_ns` was clamped](bugs/bound-beyond-nanosecond-range.md)
- [`from` and `to` with a UTC offset returned another day](bugs/bounds-ignore-column-without-zone.md)
- [A build's purges came too late, or never ended](bugs/build-purge-schedule.md)
- [A build took time in proportion to data files times equality deletes](bugs/build-time-files-times-deletes.md)
- [The cap on `Retry-After` made transfers fail during the store's pause](bugs/capped-retry-after-fails-transfers.md)
- [The documented catalog move refused lookups](bugs/catalog-move-refuses-lookups.md)
- [Under frequent commits, the catalog did not end a start check](bugs/catalog-proof-under-commits.md)
- [Catalog signatures ignored clock skew](bugs/catalog-signature-ignores-clock-skew.md)
- [A catalog's token was sent with a byte order mark](bugs/catalog-token-has-bom.md)
- [The check of missed commits deadlocked](bugs/catching-up-deadlocks.md)
- [Catching up killed each leader in turn, and checked commits one at a time](bugs/catching-up-exceeds-max-memory.md)
- [Catching up made nodes refuse lookups](bugs/catching-up-refuses-lookups.md)
- [Change data gives `unknown` after a log cleanup](bugs/change-data-gives-unknown.md)
- [The checker's test waited for a node that could not answer](bugs/checker-test-waits-for-defective-node.md)
- [Replacing the HTTP clients stalled lookups once a minute](bugs/client-renewal-stalls-lookups.md)
- [An idle client moved to another cluster](bugs/client-switches-cluster.md)
- [Clients dropped parameters, and accepted a short batch](bugs/clients-drop-parameters.md)
- [Clients failed although a healthy node was reachable](bugs/clients-miss-healthy-nodes.md)
- [Clients refused needlessly, or added load](bugs/clients-refuse-needlessly.md)
- [Six mismatches with the cloud services](bugs/cloud-service-mismatches.md)
- [A coinciding value excused a copied row, and correct updates held](bugs/coinciding-value-excused-copy.md)
- [The collection of a table's last index forgot its deletes](bugs/collection-forgets-deletes.md)
- [`verify` and `optimize` keep all equality deletes for each file](bugs/commands-copy-every-equality-delete.md)
- [A later commit stored a purged key again](bugs/commit-stores-purged-key.md)
- [A commit through `path_mappings` named files that other engines could not find](bugs/commit-through-path-mapping.md)
- [A compaction that applied one equality delete could lose another](bugs/compaction-loses-equality-delete.md)
- [A compaction that missed a copy-on-write delete restored its rows](bugs/compaction-misses-copy-on-write-delete.md)
- [Concurrent footer reads exceeded `max_memory`](bugs/concurrent-footers-exceed-max-memory.md)
- [An upgrade held for a file that was added only once](bugs/conversion-after-an-unpublished-step.md)
- [The conversion drops a hold of 0.3.2](bugs/conversion-drops-hold.md)
- [The conversion forgets the removals that an accepted rollback had undone](bugs/conversion-forgets-undone-removals.md)
- [Records that were copied from another table evicted those of `write`](bugs/copied-write-records-evict-new-ones.md)
- [An index on the copy of a Delta Lake table was held from its start](bugs/copy-of-delta-table-holds.md)
- [A copied row passed as a reverted update](bugs/copy-passes-as-reverted-update.md)
- [The search for copied rows exceeded `max_memory`](bugs/copy-search-exceeded-memory.md)
- [A corrupt footer was read as a file with fewer row groups](bugs/corrupt-footer-drops-row-groups.md)
- [A leader's corrupt reads started a rebuild](bugs/corrupt-reads-start-rebuild.md)
- [Corrupted replies reported the index store as lost](bugs/corrupted-replies-report-store-as-lost.md)
- [`get --format csv` changed text](bugs/csv-changes-text.md)
- [A first build never ended after the loss of one of its objects](bugs/damaged-build-never-ends.md)
- [A version with a damaged delta was published](bugs/damaged-delta-is-published.md)
- [Some damaged value objects were never repaired](bugs/damaged-values-are-not-reported.md)
- [The node without a lease check gave no old answer](bugs/defective-node-refuses.md)
- [A delete that is labelled `append`](bugs/delete-labelled-append.md)
- [A delete was resolved against changed bytes](bugs/delete-resolved-against-changed-file.md)
- [Many local Delta Lake tables stopped a node's indexing](bugs/delta-kernel-threads.md)
- [An index on a Delta Lake table followed a reused column id](bugs/delta-lake-index-follows-a-reused-column-id.md)
- [After a lost index store, a Delta Lake index took another column as its key](bugs/delta-lake-lost-store-moves-key-column.md)
- [A Delta Lake log with a missing commit was fresh for 2 minutes](bugs/delta-lake-missing-commit-is-fresh.md)
- [A Delta Lake log that lacked a commit was served as fresh](bugs/delta-lake-missing-commit-is-not-reported.md)
- [`rollback_policy = "follow"` missed a replaced Delta Lake commit](bugs/delta-lake-replaced-commit-is-not-followed.md)
- [An index that is blocked at an invalid Delta Lake commit refuses lookups after a restart](bugs/delta-lake-restart-at-invalid-commit.md)
- [A superseded Delta Lake commit held a correct index during the upgrade](bugs/delta-lake-superseded-conflict-holds.md)
- [A Delta Lake table id hid removed files from the ledger](bugs/delta-lake-table-id-hides-files.md)
- [A truncated Delta Lake commit was indexed without its later actions](bugs/delta-lake-truncated-commit.md)
- [The ledger could wait for a Delta Lake version for ever](bugs/delta-lake-version-cache-deadlock.md)
- [A Delta Lake version had other files on a running leader than on a starting one](bugs/delta-lake-version-depends-on-replay.md)
- [A denied deletion of the damage report stopped indexing](bugs/denied-deletion-of-damage-report.md)
- [Denied manifests of an earlier snapshot blocked indexing](bugs/denied-history-blocks-indexing.md)
- [A new leader applied no delete while listings were denied](bugs/denied-listing-stops-new-leader.md)
- [A denial of vended credentials was only logged](bugs/denied-vending-is-no-denial.md)
- [A directory whose table had moved to a catalog was served as fresh](bugs/directory-moves-to-catalog.md)
- [Distant times were recorded in the null partition](bugs/distant-times-in-null-partition.md)
- [The time for a downgrade lasted 1-2 s](bugs/downgrade-window-closes-at-once.md)
- [A drop and a rewrite in one poll inflated `included_bytes`](bugs/drop-with-rewrite-inflates-included-bytes.md)
- [A dropped audit branch held the index of a ref that never moved (open after a restart)](bugs/dropped-branch-holds-other-ref.md)
- [A dropped included column ended cursors](bugs/dropped-column-ends-cursors.md)
- [A commit that dropped a delete file brought its rows back](bugs/dropped-delete-file.md)
- [Inverted bounds and unknown targets dropped deletes](bugs/dropped-deletes.md)
- [A dropped included column disabled the others](bugs/dropped-included-column-disables-the-others.md)
- [A dropped table stopped a rolling upgrade](bugs/dropped-table-stops-upgrade.md)
- [The dry run keeps every compared row in memory](bugs/dry-run-holds-every-row.md)
- [The dry run misses a dropped delete that no leader saw (open)](bugs/dry-run-misses-dropped-delete.md)
- [The dry run omits restored rows whose key has changed](bugs/dry-run-omits-moved-rows.md)
- [The dry run of `accept-rollback` printed ambiguous keys](bugs/dry-run-prints-ambiguous-keys.md)
- [`optimize` broke DuckDB's inserts without notice](bugs/duckdb-inserts-break-unannounced.md)
- [An indexer of 0.2.0 ends a hold during an upgrade (partly open)](bugs/earlier-leader-ends-hold.md)
- [Ejections ended within a second, and began on a few misses](bugs/ejections-flap.md)
- [A filter on `extract(epoch)` missed nanosecond rows](bugs/epoch-filter-rounds-nanoseconds.md)
- [An equality delete hid a dropped position delete](bugs/equality-delete-hides-dropped-positions.md)
- [A delete during a build stored an erased key again](bugs/erased-key-stored-by-a-build.md)
- [The erasure report had the key in file paths](bugs/erasure-report-has-key.md)
- [A removed file passed after its path had been evicted](bugs/evicted-path-of-live-file.md)
- [Under lag, expired files refused lookups](bugs/expired-files-under-lag.md)
- [Spark's DELETE and an expiry caused a hold](bugs/expired-merged-delete-holds.md)
- [`REPLACE TABLE` and an expiry caused a hold](bugs/expired-replacement-holds.md)
- [An expiry during a hold hid a file that was added again (partly open)](bugs/expiry-during-hold.md)
- [An expiry during the replay held despite `require_proof_of_descent = false`](bugs/expiry-during-replay-holds.md)
- [An expiry ended the hold for a rewrite's missing file](bugs/expiry-ends-hold-for-missing-file.md)
- [A rewrite and an expiry hid restored rows (partly open)](bugs/expiry-hides-restored-rows.md)
- [An explicit `--url` that equals the default was ignored](bugs/explicit-default-url-is-ignored.md)
- [One failed log write ended indexing or merging for good](bugs/failed-log-write-stops-tasks.md)
- [A failed publication during a rebuild caused a lasting hold](bugs/failed-publication-holds-rebuild.md)
- [Failed merges and hung backfills raised no alert](bugs/failed-purges-raise-no-alert.md)
- [A leader that could not write the head reported nothing](bugs/failed-sessions-unreported.md)
- [One failed write at start-up stopped a node](bugs/failed-start-check-stops-node.md)
- [A fault test demanded answers from files that it had deleted](bugs/fault-test-expires-served-files.md)
- [A fault test required recovery where the index must hold](bugs/fault-test-outlasts-retention.md)
- [A shard's first merge takes several times the CPU time of 0.3.2 (open)](bugs/first-merge-takes-several-passes.md)
- [A first page's cursor named a replaced joined version](bugs/first-page-has-replaced-join-digest.md)
- [The fixed part of `max_memory` is not enforced](bugs/fixed-memory-part-is-not-enforced.md)
- [Field ids of other writers selected wrong columns](bugs/foreign-field-ids.md)
- [Removals were lost with the index store](bugs/forgotten-removals.md)
- [The served record knew only the last snapshot](bugs/forgotten-rollbacks.md)
- [A forked Python client forgot the discovered nodes](bugs/forked-client-forgets-nodes.md)
- [`format` left the index refused if the leader had another catalog address](bugs/format-with-another-address.md)
- [A starting node forwarded a lookup that its veto refuses](bugs/forwarding-evades-the-veto.md)
- [A frozen node ignored a jump of the store's `Date`](bugs/frozen-node-ignores-date-jump.md)
- [A common ancestor with a future time hid a source conflict](bugs/future-ancestor-hides-conflict.md)
- [Generated clients sent a type's name as the key](bugs/generated-clients-send-type-name.md)
- [A guessed row identity restored similar rows, and held correct updates](bugs/guessed-row-identity.md)
- [A Hadoop table was served as fresh behind a missing version](bugs/hadoop-version-gap.md)
- [A busy node starved new TLS connections, including its health checks](bugs/handshake-pacing-starves-new-connections.md)
- [Hedges made a download time out](bugs/hedges-time-out-downloads.md)
- [A held index kept erased values](bugs/held-index-keeps-erased-values.md)
- [A held index never closed its gaps](bugs/held-index-keeps-its-gaps.md)
- [A held index missed `purge_deadline`, and restarts postponed its purge](bugs/held-index-misses-short-purge-deadline.md)
- [A held or blocked index refused every lookup after a restart (open)](bugs/held-index-refuses-after-restart.md)
- [A held index did not retry a restored file](bugs/held-index-retries-no-file.md)
- [An index held after its file tracker was lost](bugs/hold-during-tracker-reconstruction.md)
- [The procedure for a hold deleted live keys, and served erased ones](bugs/hold-procedure-erased-live-keys.md)
- [An index holds although its table was never rolled back (open)](bugs/hold-without-history.md)
- [A huge page exceeded `max_memory`](bugs/huge-page-exceeds-max-memory.md)
- [A hung or outdated connection stopped polling for good](bugs/hung-catalog-connections.md)
- [Idle connections held the lookups' memory](bugs/idle-connections-hold-memory.md)
- [An idle node refused pages of included columns](bugs/idle-node-refuses-included-pages.md)
- [Clients repeated a batch that could never pass the rate limit](bugs/impossible-batch-gets-429.md)
- [Indexing included lists of unequal length exceeded `max_memory`](bugs/included-lists-exceed-max-memory.md)
- [After a rename, a move or `init`, an index gets another ledger](bugs/index-gets-second-ledger.md)
- [Correcting the indexes in which statistics skipped deletes](bugs/indexes-with-skipped-deletes.md)
- [Indexing of included values exceeded `max_memory`](bugs/indexing-exceeds-max-memory.md)
- [Parameters of a JDBC URI were ignored, and logged](bugs/jdbc-parameters-ignored.md)
- [A job committed files that had been deleted](bugs/job-commits-deleted-files.md)
- [A job copies a file that its index refuses as overwritten](bugs/job-copies-refused-bytes.md)
- [`write` and `optimize` commit to a catalog that the index has left](bugs/jobs-commit-to-retired-catalog.md)
- [A tenant's token read another tenant's row through a join](bugs/join-reads-another-tenant.md)
- [The first load of a joined index outlasted its segments](bugs/joined-index-load-outlasts-its-segments.md)
- [After a restore, the first node to start ignored the stopped ones](bugs/joint-restore-ignores-stopped-nodes.md)
- [A joint restore returned erased rows, although two lost metadata files existed](bugs/joint-restore-misses-lost-commits.md)
- [A key claim followed a change of `key_column`](bugs/key-claim-follows-key-column.md)
- [A key of another type selected another key](bugs/key-of-another-type.md)
- [`verify` reported misread keys as erased](bugs/keys-file-misread.md)
- [Skewed or stepped wall clocks made stale answers look fresh](bugs/lag-depends-on-wall-clocks.md)
- [A lagging replica reported a lost value object, and recoveries took minutes](bugs/lagging-replica-reports-lost-values.md)
- [An indexer on a lagging catalog replica blocked the leader](bugs/lagging-voter-blocks-indexing.md)
- [Large footers exceeded `max_memory`](bugs/large-footers-exceed-max-memory.md)
- [A recreated table imported a file that its predecessor had committed unseen](bugs/late-file-of-dropped-table.md)
- [A commit after the leader's last poll looked like a copy of the catalog](bugs/late-poll-reports-conflict.md)
- [An index held after a change of leader](bugs/late-removals-of-replaced-leader.md)
- [Served files that arrived after a rebuild were not compared](bugs/late-served-files.md)
- [A rollback was followed although evidence of it survived](bugs/late-served-records.md)
- [Commits to a restored catalog cancelled the evidence of lost ones](bugs/later-commits-cancel-a-veto.md)
- [A leader that alone got status 503 kept its term](bugs/leader-with-status-503-keeps-its-term.md)
- [The leadership check did not see what the leader saw](bugs/leadership-check-uses-other-client.md)
- [The ledger repeated work for each file](bugs/ledger-repeats-work-for-each-file.md)
- [A storage location did not cover its own directory](bugs/location-misses-its-own-directory.md)
- [A change after the cursor of a long history gave no 409](bugs/long-history-change-gives-no-409.md)
- [A lookup of long lists exceeded `max_memory`](bugs/long-lists-exceed-max-memory.md)
- [A long URL got a bare 414](bugs/long-url-gets-bare-414.md)
- [A long URL got a bare 414 over HTTP/1.0](bugs/long-url-over-http-1-0.md)
- [One lookup took several times `max_memory`](bugs/lookups-exceed-max-memory.md)
- [Lookups followed no redirect of the store](bugs/lookups-follow-no-redirect.md)
- [Identity partition values were read as null](bugs/lost-identity-partition-values.md)
- [A head that was lost just after a publication refused everything](bugs/lost-pending-head-refuses.md)
- [A lost shard refused the keys of all shards](bugs/lost-shard-refuses-other-keys.md)
- [The machine's identity was sent to an endpoint outside the cloud](bugs/machine-identity-sent-to-other-endpoint.md)
- [One unusual manifest entry blocked indexing](bugs/manifest-entry-blocks-indexing.md)
- [Many deletes exceeded the RPC and memory limits](bugs/many-deletes-block-indexing.md)
- [Many indexes delayed a start, and kept an added table from being served](bugs/many-indexes-delay-a-start.md)
- [`get` and `mcp` altered a map with a reserved key](bugs/map-with-reserved-json-key.md)
- [`lakeseek mcp` did not answer malformed requests](bugs/mcp-ignores-malformed-requests.md)
- [Followers did not restore a corrupt member list](bugs/member-list-not-restored.md)
- [A merge ended a cursor at an unchanged version](bugs/merge-ends-cursor-of-small-entry.md)
- [A merge of one key exceeded `max_memory`](bugs/merge-of-one-key-exceeds-max-memory.md)
- [Merging duplicate position deletes causes a hold (open)](bugs/merged-duplicates-cause-hold.md)
- [`min_snapshot_id` accepted a Delta Lake commit that was replaced within a second](bugs/min-snapshot-accepts-replaced-commit.md)
- [`min_snapshot_id` accepted a version of a replaced Delta Lake table](bugs/min-snapshot-accepts-replaced-table.md)
- [`min_snapshot_id` accepted a version of a restored Delta Lake log](bugs/min-snapshot-accepts-restored-log.md)
- [`min_snapshot_id` accepted a commit that was rolled back](bugs/min-snapshot-accepts-rollback.md)
- [A configuration mismatch hid the hold for an earlier table](bugs/mismatch-hides-hold.md)
- [`verify` and MCP took a misread key for the key](bugs/misread-keys-count-as-erased.md)
- [A missing bucket counted as a deleted object](bugs/missing-bucket-counts-as-deleted.md)
- [Commits of ClickHouse, Paimon and Sail were held as gaps](bugs/missing-parent-ids-hold-index.md)
- [A mistyped file's bounds excluded its own keys](bugs/mistyped-bounds-exclude-keys.md)
- [Nodes of 0.2.0 and later releases refuse each other's cursors](bugs/mixed-releases-refuse-cursors.md)
- [A new index served the rows for which another one held](bugs/new-index-bypasses-hold.md)
- [Clients failed with 403 while a new index was rolled out](bugs/new-index-gets-403.md)
- [A node with thousands of new shards never merged or purged](bugs/new-shards-never-merge.md)
- [A node without the index store delayed purges](bugs/node-without-store-delays-purges.md)
- [Peers and commands crossed clusters](bugs/nothing-names-a-cluster.md)
- [An old disk makes every node refuse after a loss of the index store (open)](bugs/old-disk-refuses-lookups.md)
- [After a rename, another table with the old name became the source](bugs/old-table-name-stays-accepted.md)
- [An older staged snapshot followed a later one in format version 1](bugs/older-staged-snapshot-of-version-1.md)
- [One invalid bound made every `optimize` and `write` fail](bugs/one-bound-fails-every-rewrite.md)
- [One denied indexer made all nodes refuse lookups](bugs/one-indexer-marks-files-unreadable.md)
- [One node with corrupt reads discarded intact values](bugs/one-node-discards-intact-values.md)
- [Plain `optimize` moved files out of an upsert writer's spec](bugs/optimize-breaks-upsert-writer.md)
- [`optimize` drops a delete file that another partition needs](bugs/optimize-drops-shared-delete-file.md)
- [`optimize` never commits on a large table whose inputs get deletes](bugs/optimize-never-commits-beside-deletes.md)
- [`optimize` put old rows in place of a file that was added again](bugs/optimize-replaces-readded-file.md)
- [A removed file returned under another spelling of its path](bugs/other-spelling-of-removed-file.md)
- [One node with an old disk made the whole cluster refuse an index](bugs/outdated-column-record-refuses-all-lookups.md)
- [An outdated source counted as current](bugs/outdated-source-counts-as-current.md)
- [An overwrite was served once the file's commit had expired](bugs/overwrite-after-expired-commit.md)
- [An overwritten file was served although the node's inputs showed the change](bugs/overwrite-before-first-read.md)
- [An overwrite by PyIceberg or Daft restored an erased key](bugs/overwrite-of-several-snapshots.md)
- [The refusal of an overwritten file was lost](bugs/overwrite-refusal-lost.md)
- [Whether an overwritten file was refused depended on the index that read it](bugs/overwrite-verdict-belongs-to-bytes.md)
- [An overwritten data file was indexed again](bugs/overwritten-file-is-indexed-again.md)
- [Paced scans outlasted the table's retention](bugs/paced-scans-outlast-retention.md)
- [Huge pages of deletes and lists exceeded `max_memory`](bugs/pages-of-deletes-exceed-max-memory.md)
- [An identity partition replaces a stored column, and `optimize` makes that permanent](bugs/partition-replaces-stored-column.md)
- [A changed partition type blocked indexing or restored rows](bugs/partition-type-change.md)
- [A partitioned node served a restored backup](bugs/partitioned-node-serves-backup.md)
- [One partly broken node blocked all commits](bugs/partly-broken-leader-keeps-its-term.md)
- [A partly overwritten data file was served behind an unreadable delete](bugs/partly-overwritten-file-is-served.md)
- [A partly written configuration file turned authentication off](bugs/partly-written-file-grants-access.md)
- [Errors showed paths, partition values and passwords](bugs/paths-and-passwords-in-errors.md)
- [A leader that was paused inside a local write was never replaced](bugs/paused-leader-keeps-local-lock.md)
- [Replicas deleted a generation whose first version was pending](bugs/pending-generation-is-collected.md)
- [Merged segments took every descriptor while they awaited their upload](bugs/pending-uploads-exhaust-descriptors.md)
- [A short outage during a publication refused lookups until writes succeeded](bugs/pending-version-needs-a-write.md)
- [A node got more shards than the load limit](bugs/placement-exceeds-load-limit.md)
- [Cached plans exceeded `max_memory`](bugs/plan-caches-exceed-max-memory.md)
- [Promoting a partition's source caused a hold](bugs/promoted-partition-holds.md)
- [Purging behind an unreadable delete refused unrelated keys](bugs/purge-refuses-unrelated-keys.md)
- [The Python client failed other threads](bugs/python-signals-and-late-threads.md)
- [A shared Python client sent another thread's token](bugs/python-token-of-another-thread.md)
- [`HTTPS://` sent the token in plaintext](bugs/python-uppercase-https.md)
- [A reload truncated JSON answers](bugs/raised-response-limit-truncates-rows.md)
- [Rate limits differed from the manual](bugs/rate-limits-differ-from-manual.md)
- [A file that was added again returned its deleted rows](bugs/readded-files.md)
- [A schema change made the served index drop columns that still existed](bugs/rebuild-drops-live-columns.md)
- [A rebuilt ledger held every commit for an hour](bugs/rebuilt-ledger-holds-every-commit.md)
- [A job deleted the files of a registered copy or a catalog branch](bugs/recovery-deletes-files-of-copies.md)
- [SIGHUP rejected a valid change of the key or order column](bugs/reload-rejects-column-change.md)
- [A relocated table hid a dropped delete, and was refused until its next commit](bugs/relocated-snapshot.md)
- [The old keys of a remapped file were not purged](bugs/remapped-file-is-not-purged.md)
- [A removal under a leader of 0.2.0 was forgotten](bugs/removal-under-old-leader.md)
- [Stored removals caused a permanent hold after damage to the index store](bugs/removals-newer-than-record.md)
- [A rebuild returns rows that a delete removed by a forgotten default](bugs/removed-default-restores-rows.md)
- [A removed index stayed while no other index had objects](bugs/removed-index-stays.md)
- [A removed JWT section stayed in force](bugs/removed-jwt-section-stays-in-force.md)
- [A rename selected another column of imported files](bugs/rename-selects-other-column.md)
- [Names stood in for column identities](bugs/renamed-key-column.md)
- [The logged remedy for a renamed table failed](bugs/renamed-table-remedy-fails.md)
- [A repair made an archived file unreadable for all shards](bugs/repair-discards-archived-files.md)
- [A repair from a copy with a lost value object never ended](bugs/repair-from-copy-never-ends.md)
- [`--repartition` took an expired history for the absence of writers at risk](bugs/repartition-misses-expired-writers.md)
- [A repeated `write` appended its rows twice](bugs/repeated-write-appends-twice.md)
- [A replaced SQLite catalog was not noticed](bugs/replaced-sqlite-file.md)
- [Replicas declined probes after the loss of the head](bugs/replicas-decline-after-head-loss.md)
- [Every replica repeated a slow merge](bugs/replicas-repeat-slow-merges.md)
- [A REST reply with other field ids read null values](bugs/rest-reply-renumbers-fields.md)
- [A restarted node ended cursors after a compaction](bugs/restarted-node-ends-cursor.md)
- [Frequent restarts postponed the deletion of purged values](bugs/restarts-postpone-value-deletion.md)
- [A restore ended the hold of a reset branch or tag](bugs/restore-ends-hold-of-reset-ref.md)
- [A restored backup ended a hold for files](bugs/restore-ends-hold.md)
- [A restore lowers `version` with correct clocks (open)](bugs/restore-lowers-version.md)
- [One commit to a restored Delta Lake log cancelled every veto](bugs/restored-delta-log-cancels-a-veto.md)
- [A resumed node does not replace a lost manifest (open)](bugs/resumed-node-refuses-lost-manifest.md)
- [Retries multiplied the throttled reads of the head](bugs/retried-head-reads.md)
- [`Retry-After` turned half a second of 503 into 30 s of refusals](bugs/retry-after-outlasts-store-fault.md)
- [An index that returned during a hold made nodes unready](bugs/returning-index-fails-readiness.md)
- [A returning index served its old version after one failed read](bugs/returning-index-passes-after-error.md)
- [Starting nodes refuse a current index after a restore (open)](bugs/returning-index-refused-after-restore.md)
- [An overwrite that changed a column's type held the index](bugs/retyping-overwrite-holds.md)
- [A revocation was rejected with the rest of the file](bugs/revocation-shares-the-reload.md)
- [`--rewrite-all` succeeded and left deleted values in live files](bugs/rewrite-all-leaves-deleted-values.md)
- [A rewrite that ignored a delete brought erased rows back](bugs/rewrite-copied-deleted-rows.md)
- [`optimize` made the rows of an overwritten file permanent](bugs/rewrite-copies-overwritten-file.md)
- [A rewrite hid a file that was added again](bugs/rewrite-hides-added-file.md)
- [`optimize` made a rolled-back delete permanent](bugs/rewrite-keeps-rolled-back-delete.md)
- [A rewrite lost row ids after an upgrade to version 3](bugs/rewrite-loses-row-lineage.md)
- [A rewrite made the hold for a dropped delete last (open)](bugs/rewrite-makes-hold-last.md)
- [`optimize` nulled a column that was restored during its rewrite](bugs/rewrite-uses-outdated-schema.md)
- [`verify --forget-node` accepts a running node](bugs/running-node-is-forgotten.md)
- [The topology listed a second joining node early](bugs/second-joining-node-listed-early.md)
- [Commits to a second registration held the index at its next start](bugs/second-registration-holds-index.md)
- [Segments took every descriptor](bugs/segments-exhaust-descriptors.md)
- [The served deletes were lost with the index store](bugs/served-deletes-lost-with-store.md)
- [A large `min_shard_count` exceeded `max_memory`](bugs/shard-count-exceeds-max-memory.md)
- [A backup with newer shard manifests refused lookups until the next commit](bugs/shards-newer-than-head.md)
- [An outage of 4 to 9 s held all nodes until the catalog or an operator ended the hold](bugs/short-outage-holds-all-nodes.md)
- [One caller's short timeouts ejected a healthy node](bugs/short-timeouts-eject-healthy-node.md)
- [Metrics, `/ready`, `check` and SIGHUP reported success for a node that refuses](bugs/signals-miss-a-refusing-node.md)
- [Silent connections to the store stalled indexing for minutes](bugs/silent-store-connections.md)
- [A build's purge depended on the time of its batches (partly open)](bugs/slow-batch-delays-build-purge.md)
- [With a slow store, a running peer ended no start hold](bugs/slow-store-prevents-peer-confirmation.md)
- [Small answers were refused](bugs/small-answers-refused.md)
- [A batch of hundreds of reads took the connections of single lookups](bugs/small-batches-delay-lookups.md)
- [A small answer of lists was refused](bugs/small-list-answer-refused.md)
- [A Spark stream skipped about every eighth `write`](bugs/spark-stream-skips-appends.md)
- [An intact data file with few live rows stayed refused after an unreadable delete (partly open)](bugs/sparse-row-group-stays-refused.md)
- [A staged delete held the index of a tag or branch](bugs/staged-delete-holds-index-of-ref.md)
- [A user's `report#1` in a local index store was deleted](bugs/staged-file-cleanup-deletes-user-files.md)
- [Handshakes with a stalled store took every descriptor](bugs/stalled-handshakes-exhaust-descriptors.md)
- [After an accepted rollback, a node could not start without an indexer](bugs/start-after-accepted-rollback.md)
- [A starting node was reported as an incompatible release](bugs/starting-peer-seems-incompatible.md)
- [Row group statistics hid NaN from other engines](bugs/statistics-hide-nan.md)
- [A writer's statistics skipped deletes and hid keys from `verify`](bugs/statistics-skip-deletes.md)
- [The status page showed false states](bugs/status-page-false-states.md)
- [The status page showed an earlier request's rows under new values](bugs/status-page-shows-earlier-request.md)
- [An indexing step waited for its slowest node, and a new leader repeated it](bugs/step-waits-for-slowest-node.md)
- [A leader published a copy's commit after the voter on the original had stopped](bugs/stopped-voter-on-idle-original.md)
- [One rejected file stopped indexing, and error bodies leaked session tokens](bugs/storage-errors-differ-by-path.md)
- [Connections to the store ignored the open-file limit](bugs/store-connections-exhaust-descriptors.md)
- [A string column with the key's former name prevents `erased` (open)](bugs/string-namesake-gives-unknown.md)
- [A summary omitted rows after the order column was dropped](bugs/summary-after-dropped-order-column.md)
- [`summary` read all included values](bugs/summary-reads-all-included-values.md)
- [A copy of the table passed as the index's source](bugs/table-copy-passes-as-source.md)
- [Tables that releases before 0.3.2 may have damaged](bugs/tables-damaged-by-earlier-releases.md)
- [A TCP check of the RPC port prolonged a store outage](bugs/tcp-check-holds-index.md)
- [A test took new rows of an erased key for returned ones](bugs/test-appends-erased-key.md)
- [A test waited for a hold that lasts 2 s](bugs/test-waits-for-transient-hold.md)
- [A node with many cores exceeded its memory limit](bugs/threads-exceed-memory-limit.md)
- [A TLS connection closed after a large request body](bugs/tls-closes-after-large-body.md)
- [The header row of a token file was a valid token](bugs/token-file-accepts-labels.md)
- [Separator lines were valid tokens](bugs/token-file-accepts-separators.md)
- [The OAuth2 request lacked the configured headers](bugs/token-request-omits-headers.md)
- [Errors showed secrets in a URL's query](bugs/token-url-shows-its-query.md)
- [The file tracker kept the hash of an erased partition](bugs/tracker-keeps-partition-hash.md)
- [A truncated manifest list was served, and committed on](bugs/truncated-manifest-list.md)
- [A wrong bucket hid a file's rows](bugs/trusted-buckets.md)
- [The tutorial deleted live files](bugs/tutorial-deletes-live-files.md)
- [The TypeScript client dropped inherited options](bugs/typescript-drops-inherited-options.md)
- [The TypeScript client dropped a function or NaN in the options](bugs/typescript-drops-invalid-options.md)
- [Objects that nothing collected](bugs/uncollected-objects.md)
- [A late indexer's served files cause no hold in three cases (open)](bugs/uncompared-late-copies.md)
- [Reports that led to no change](bugs/unconfirmed-reports.md)
- [A compaction before an expiry and a lost store caused a false hold](bugs/undated-removal-holds.md)
- [A build kept the records of a file that it had not finished](bugs/unfinished-file-is-not-purged.md)
- [An unknown lag fired the alert on snapshot retention](bugs/unknown-lag-fires-retention-alert.md)
- [A row count of -1 made `optimize` and `write` fail](bugs/unknown-row-count-fails-commits.md)
- [Five more sequences returned the rows of a dropped delete](bugs/unnoticed-dropped-deletes.md)
- [The bounds of a file that was never opened excluded its keys](bugs/unopened-mistyped-file.md)
- [One unreadable delete file blocked indexing, or refused unrelated keys](bugs/unreadable-delete-affects-too-much.md)
- [An unreadable delete file made the merge of other ones cause a hold](bugs/unreadable-delete-fails-other-merges.md)
- [An unreadable delete held a replacement that had none of the old rows](bugs/unreadable-delete-holds-replacement.md)
- [The values of an unreadable delete file stayed](bugs/unreadable-delete-misses-purge.md)
- [An unreadable delete was not purged without an indexer, or in files of 0.2.0](bugs/unreadable-delete-needs-indexer.md)
- [One failed read let a faulty rewrite pass for good](bugs/unreadable-file-passed-copy.md)
- [After the upgrade, the keys of an archived import had no rows](bugs/unreadable-import-has-no-entries.md)
- [An unreadable manifest delays all later deletes (open)](bugs/unreadable-manifest.md)
- [An unreadable delete file that replaces another causes a hold (open)](bugs/unreadable-replacement-holds.md)
- [An unused acceptance covered a later drop of the same delete](bugs/unused-acceptance.md)
- [Unusual values and encodings were refused](bugs/unusual-values-are-refused.md)
- [The bounds of an unreadable file gave partial answers](bugs/unverified-bounds.md)
- [A dry run that cannot write its list counts as a review](bugs/unwritten-dry-run-counts-as-review.md)
- [A merge-on-read update of restored rows ended their hold](bugs/update-ends-hold.md)
- [An identity partition on a `uuid` failed with an Avro error](bugs/uuid-partition-fails-late.md)
- [VACUUM, a log cleanup or a lost file held the index](bugs/vacuum-holds-index.md)
- [Valid maps, annotations, delete files and members were refused](bugs/valid-layouts-are-refused.md)
- [A `variant` with an infinite date got 422](bugs/variant-with-infinite-date.md)
- [Vended credentials expired after a reload, and missed new directories](bugs/vended-credentials-not-renewed.md)
- [Vended credentials ignored two stores, the catalog's endpoint and shorter prefixes](bugs/vending-ignores-stores-and-settings.md)
- [`verify` failed, or stayed `unknown`, on healthy Delta Lake tables](bugs/verify-fails-on-healthy-delta-tables.md)
- [`verify` failed on a corrupt delta that no version needs](bugs/verify-fails-on-unused-delta.md)
- [`verify --key` says `erased` although a current manifest is lost](bugs/verify-ignores-lost-manifest.md)
- [`verify` said `erased` while a copy remained](bugs/verify-misses-copies.md)
- [`verify --key` ignored a removed index of a recreated table](bugs/verify-misses-index-of-earlier-table.md)
- [`verify --key` said `erased` after the key column was replaced](bugs/verify-misses-replaced-key-column.md)
- [`verify --key` said `erased` after the key column's type changed](bugs/verify-misses-retyped-key-column.md)
- [`verify --key` says `erased` if rows move to the key column during its search](bugs/verify-misses-rows-that-change-column.md)
- [`verify` omitted a stopped node after a loss of the index store](bugs/verify-misses-stopped-node.md)
- [`verify --key` gives no result on a large, live table](bugs/verify-never-ends-on-a-large-live-table.md)
- [`verify --key` required the key column in every equality delete](bugs/verify-requires-key-in-deletes.md)
- [`verify` did not search the records of killed jobs](bugs/verify-skips-job-records.md)
- [`verify` said `erased` while a manifest held the key](bugs/verify-skips-metadata.md)
- [`verify --key` said `unknown` for every key beside a removed index](bugs/verify-skips-removed-index.md)
- [`verify --key` stayed `unknown` beside an index by another key](bugs/verify-stays-unknown.md)
- [`verify --key` took what it had not searched for free of the key](bugs/verify-takes-unsearched-for-absent.md)
- [`verify --key` says `unknown` if an upsert's delete file is compacted during its search](bugs/verify-unknown-after-short-lived-delete.md)
- [`write` and `optimize` failed after an upgrade from version 1 to 3](bugs/version-1-snapshot-fails-writers.md)
- [Version numbers repeated after a restore](bugs/versions-repeat-after-restore.md)
- [A rejected snapshot was published once its voter paused](bugs/vote-forgets-rejection.md)
- [One waiting lookup turned off a node's load shedding](bugs/waiting-lookup-disables-shedding.md)
- [A waiting lookup returned rows from after its token's revocation](bugs/waiting-lookup-outlives-its-token.md)
- [Deletes wait for the rebuild after a key is widened (open)](bugs/widened-key-delays-deletes.md)
- [`write` appended a file twice under two names](bugs/write-appends-file-twice.md)
- [`write --create` changed the type of a column](bugs/write-creates-other-types.md)
- [`write` dropped the unit of durations](bugs/write-drops-duration-units.md)
- [`write` failed after its commit if it could not print](bugs/write-fails-after-commit.md)
- [`write` stored nulls for a column that was only in directory names](bugs/write-nulls-absent-columns.md)
- [`write` stored null for a pandas index](bugs/write-nulls-pandas-index.md)
- [`write` stored null for the columns of partition directories](bugs/write-nulls-partition-columns.md)
- [`write` stored null for a column in unnamed partition directories](bugs/write-nulls-unnamed-partitions.md)
- [`write` appended dropped columns, and the rows of a dropped table](bugs/write-reads-dropped-columns.md)
- [`write` appended the removed files of another table](bugs/write-reads-other-tables.md)
- [`write` appended the deleted rows of a table that was created in place](bugs/write-reads-table-created-in-place.md)
- [`write` took the table's own files as inputs](bugs/write-reads-table-files.md)
- [`write` created a dropped branch again, without the table's rows](bugs/write-recreates-dropped-branch.md)
- [`write` refused a table's live files after a failed creation](bugs/write-refuses-after-failed-creation.md)
- [`write` refused INT96 for a `timestamptz` column](bugs/write-refuses-int96.md)
- [`write` reported a repetition for rows that the table lacked](bugs/write-reports-unproven-repetition.md)
- [`write` shifted the dates of Spark's legacy calendar](bugs/write-shifts-legacy-dates.md)
- [`write` omitted some inputs of a directory](bugs/write-skips-inputs.md)
- [Upgraded nodes served the wrong entries of earlier releases](bugs/wrong-entries-after-upgrade.md)
- [A zone's freeze started a burst of handshakes, and nodes refused lookups](bugs/zone-freeze-starts-handshake-burst.md)
