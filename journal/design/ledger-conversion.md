# Converting the served records of 0.3.2 to a ledger

**Problem.** A cluster must upgrade one node at a time, under commits, without a command. A leader of 0.3.2 needs its served records, and an upgraded one needs a ledger. Creating a ledger from the table would waive every earlier delete, so it must come from what was served.

## Who leads meanwhile

| Option | Outcome |
|---|---|
| Upgraded indexers do not lead until all members are upgraded | Commits stop if the indexers are upgraded first, or the last old indexer fails while old serving nodes remain |
| The same, but only while an old *indexer* is a member | An old indexer that restarts still meets a converted store, so it needs all of the last option, and a change to the election too |
| The first upgraded leader converts, and stops old leaders at once | Old indexers still win elections, and then publish nothing. It also ends the downgrade window |
| An upgraded leader keeps writing served records | That keeps most of the deleted code |
| **Any indexer leads, and the conversion can be repeated** | Chosen |

Two properties of 0.3.2 make that possible. Its serving nodes derive a served record from each manifest, so they need no leader to write one. And its leader takes the head's manifest as the last record.

So the ledger is a set of new objects, which 0.3.2 ignores, and a manifest gains one optional field. A version without that field shows that an old leader has published. The next upgraded leader then moves the cursor to that version, as at the first conversion. Replaying from the older cursor would be sound too, but holds if commits have expired meanwhile.

An old leader would lack the removals that only the ledger has seen. So until the format level rises, an upgraded leader also stores them as runs in the old format. A hold needs the same care, which I first dismissed because 0.3.2 would find the cause again. A review showed that it does not after a compaction and an expiry: it published 106 erased rows, and the next conversion moved the cursor past them. Writing the hold into the served record would need that release's evidence for it. So a holding ledger stores a run with an unknown format version instead. An old leader reads every run before it publishes, and so publishes nothing, while old nodes keep answering. That costs no commit, since the hold stops them anyway. While an old process leads, its known bugs apply, as they did before the upgrade.

Once the level has risen, the leader replaces `indexes/NAME/served` by an empty object of format version 2. A node of 0.3.2 that returns can read neither that nor the leader object, so it neither answers nor leads.

## What is converted

| From | To |
|---|---|
| The last served record, the 0.1.0 watermark, or the head's manifest if that is newer | The cursor |
| That version's file tracker and position copies, or else the table | The cursor's files and deleted positions |
| The runs of removed paths of all indexes at that address, configured or not | The hashes. The table's history and the watermark cover lost runs |
| Records of earlier tables | The retired table ids |
| A stored first build | A cursor at its snapshot, since a backup does not show whether it was published later |
| A hold that a replay finds again, such as a lagging catalog | Nothing, so it can still end by itself |
| A hold for files, an unchecked or incomplete record, or any hold without `require_proof_of_descent` | A hold that only an acceptance ends |

Indexes of one table may have served different snapshots. Each converts for itself, and moves the shared cursor only forward, so their order does not matter. It starts from another index's record if that is newer and ahead. A review showed why: an index that returned at the upgrade matched a table that had been rolled back to its old snapshot.

A backup from before the conversion is converted again. That gives an old cursor, whose replay checks everything since. My first version missed one case, which a ported test found: the table was rolled back to exactly the backup's snapshot, so the replay started at the last entry of the snapshot log. The conversion now holds for any later snapshot in that log which the record does not list as abandoned. The rebuild of a lost checkpoint had the same mistake. Converted ledgers have epoch 0 and a fixed id, so the disks' vetoes still apply.

**Not converted.** The served records on disks. An offline node's record can be from before an acceptance under 0.3.2, and would cause a needless hold. An acceptance that 0.3.2 has stored but not yet published must be repeated.
