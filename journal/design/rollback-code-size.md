# The size of the rollback and start-check code

## Problem

The ledger was to replace 8,500 lines of rollback and start-check code by at most half as many. The estimate was 3,600. **That target is missed: the code has the size that it had.**

## Method

`wc -l` of each file whose only job is rollbacks or the start check. Comments, blank lines and inline tests count. Models and test directories do not, nor do the callers in other files. The review of 0.3.2 gave only four subtotals, and these files of `55022cdf` reproduce each of them exactly:

| Part of 0.3.2 | Files | Lines |
|---|---|---:|
| Guard | The indexer's `rollback/`, without `model.rs` | 3,954 |
| Served records | `served_records`, `served_copy` | 1,163 |
| History | The tracker's `ancestry`, `copied_rows`, `descent`, `dropped_deletes`, `path_search`, `paths`, `redaction`, `rollback`, `spellings` | 2,339 |
| Start check | `start_check`, `last_seen`, `indexer_check`, `announcement`, `known_indexers` | 1,072 |
| **Total** | | **8,528** |

## The count of 0.4.0

| Part | Files | Lines | What it prevents or allows |
|---|---|---:|---|
| The check | The ledger crate's `check`, `commit`, `equality`, `files`, `known_paths`, `plan`, `replay`, `ledger`, `hold`, `encoding`, `lib` | 2,052 | A commit that restores rows is not published, and ordinary expiry causes no hold |
| A table's past | Its `history` and `state_history`; the source crate's `table/history`, `file_identity` and `spellings`; Iceberg's `history` | 831 | One check for both formats. Earlier metadata files close the gaps of an expiry |
| Creation and acceptance | `creation`, `restored_rows`, the indexer's `acceptance` | 917 | The watermark for the history before a ledger, and the keys of the dry run |
| Storage | The indexer's `attachment`, `identity`, `keeper`, `link`, `mod`, `replay`, `root`, `store` | 1,592 | No other leader, address, setting or damaged object evades a hold |
| Veto | `veto`, `version_gate`, `ledger_position` | 321 | A node refuses what a restored ledger would publish |
| Cluster record | Both `cluster_record` modules | 534 | A lost store does not look like a new one |
| Upgrade from 0.3.2 | `conversion`, `served_records`, `served_files`, `earlier_members` | 749 | An upgrade needs no command, and a leader of 0.3.2 keeps a hold |
| Retained from `rollback/` | `position_copies`, `held_repair` | 345 | Purges and repairs while a delete is unreadable, or the index is held |
| Start check | `start_check`, `hold`, `last_seen`, `proofs`, `succession`, `takeover` | 1,225 | A restored head is not served, and a short outage needs no catalog |
| **Total** | | **8,566** | |

An earlier count of about 7,150 had only 756 lines for the start check, and named no files. Delta Lake's history shares its files with the rest of that format, and is in neither count.

## What was removed

A search for public functions without a caller outside tests found four, with about 30 lines: the suspect file ids of the deleted merge audit and their test of the clock, the ledger's count of acceptances, and the detection of an RPC method that an old release lacks. A search for repeated runs of five lines found only declarations of stored formats, constants and imports.

| Candidate | Lines | Why it stays |
|---|---:|---|
| The upgrade from 0.3.2 | 749 | It can go once a later release no longer upgrades from that one |
| `position_copies`, since the ledger has the positions too | 256 | Only the leader has the ledger, and `rollback_policy = "follow"` has none. Workers read the copies |
| The dry run | 235 | An operator must know which keys to erase again |
| Grants, in `succession` and `takeover` | About 200 | Every failover would delay commits by 8 s |
| Gaps that provably restore nothing | About 200 | Each expiry beside live appends would hold the index |

Together those would leave about 6,900 lines, so no such trade reaches the target.

## What the estimate missed

It priced the rule, and 2,052 lines are near its 1,950 for the ledger, replay, ancestry and deletes. It had nothing for storing a ledger under two leaders and several addresses, for the veto or for the cluster record: 2,447 lines. The gain is elsewhere: one default, which is to hold, and one pure check that the model calls.
