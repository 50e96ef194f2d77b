# `format` left the index refused if the leader had another catalog address

**Found by** one of four repeated runs of the fault group `index_store`, whose nodes each reach the catalog through their own proxy.

**Symptom.** After the loss of the whole store and `lakeseek format`, every node but one still asked for `format`.

**Cause.** A ledger's id is a hash of the table's address. `format` created the ledger of its own configuration, and the leader looked for that of another accepted address. The link that normally leads from one to the other had been lost too. The other runs probably passed because the leader was still the first node.

| Option | Outcome |
|---|---|
| Give the test's nodes one address | Hides the bug |
| A leader without a ledger continues the most advanced one of the same table UUID and ref | Built, and refuted by a review. I had argued that any such ledger is a valid, older cursor. But after a branch reset and the loss of the root, the head and all disks, 106 erased rows returned without a command |
| `format` points a lost or dangling link at its ledger, if the index has several addresses | Built, and replaced by the fix below |

**Test.** `test_format_takes_another_address_than_the_leaders`.

## An outdated ledger replaced a lost one

**Symptom.** Each leader with another address copied the ledger to its own id, and left the original behind. After the loss of the current root, the head and the disks, and the reset of a branch, a leader at the old address continued the old ledger. The erased key returned, although nobody had restored anything. A move of the catalog with `accept-source --replace` and back had the same result.

| Option | Outcome |
|---|---|
| Leave the catalog out of the id | Rejected. Tables of one name in two catalogs would share a ledger, and a renamed table would still get a second one |
| Hash the table's UUID | Rejected. A recreated table would lose the watermark of its predecessor, and a copy would share the original's ledger |
| Keep copying, and mark the original as superseded | Rejected. Each change of leader would copy the whole ledger, and a held index still builds from the outdated cursor |
| Use the ledger of any accepted address, and delete a ledger that the index has left | Chosen |

The source record lists the accepted addresses, so every node and command finds the same ledger without a new stored object. `format` no longer writes a link. A copy remains for a change of `require_proof_of_descent`, for an address that has been replaced, and for a lost source record. The leader deletes the original once a version of the copy is active, unless another index uses it. An earlier deletion would let a starting node miss that the active version is outdated, which the original's root records.

**Test.** `test_no_outdated_ledger_replaces_a_lost_one`. Without the fix, the erased key returns in two of its three cases, and the third asks for no `format`.
