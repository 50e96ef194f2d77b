# Keys of several columns

**Problem.** A multi-tenant table could be keyed by its user column only. A token for user 7 then read that id in all 200 tenants, and a lookup read every tenant's partition. A key inside a struct could not be indexed at all.

## The encoding

The index treats a key as bytes, so only their meaning had to change.

| Option | Outcome |
|---|---|
| A separator | Ambiguous for binary parts, unless it is escaped, in three clients |
| Arrow's row format | Keeps the order, which segments in hash order do not need. `int` and `long` differ in it, so a widening would change every key, and its layout is not stable |
| No length for fixed-width parts | Saves a byte each. Splitting a key would then need the types, which replicas and bounds checks do not have |
| Hash only the leading part, for prefix lookups | Rejected on paper: one large tenant is one hot shard. A second index does that job |
| **A varint length before each part but the last** | Chosen. One part is then today's bytes, with no special case |

No Iceberg bucket is a hash of such a key. So a repair cannot skip buckets, and a partial backfill is off. `optimize` buckets by one part, which still puts a key in one bucket, and divides a partition by the leading part's bounds, or by the hash of the whole key if those are one value.

## Members

The first idea was a list of paths beside each list of field ids, in the scan, the deletes, the lookup plan and `verify`. Instead, the projection accepts a member's field id and returns a flat column, with the nulls of its structs. No caller knows about members.

A path that is reduced to one member would give the wrong position in files without field ids, because the position follows from the lowest id among the siblings. The planner now takes that from the schema.

## Stored forms

`key_field_id` and `key_column` are a value for one part, and a list for several. Requests to workers are decoded by position, and a leader of 0.3.2 still sends them, so there a marker precedes the list. One member is a plain id, which 0.3.2 would take for a dropped column. So the manifest's format version follows the schema too, not only the part count.

## Tokens

Binding `key_claim` to the first part by position was rejected. Adding `tenant_id` before `user_id` would silently give user 7 all of tenant 7. `key_claims` names the columns, and each listed index must use every claim: otherwise an index on `user.id` alone undoes the tenant's claim.

The first version missed that a token is tried against each section in turn. A section for a tenant's service, or for all keys, would have accepted the tokens of that tenant's users. Such a pair is now refused.

## Erasure evidence

Searching each part alone would never report `erased`, because the tenant stays. So a copy is a row or record with all parts. Another index is searched if its own key has all parts but one. With two parts among its included values the rows would have to be aligned across columns; that is not built, and the result is `unknown`.

## Cost

Measured with callgrind, one run each, on 2 million rows of 10,000 keys in a local Delta Lake table. A scan counts the whole process until the first version, less 233 instructions a row for an empty start. A lookup returns 200 rows of three columns as JSON, with all of the node's background work. CPU times varied threefold between identical runs on the shared machine, so none is quoted.

| Key | Scan, sorted file | Scan, shuffled file | Lookup |
|---|---|---|---|
| `long`, before | 285 a row | 845 | 1,079,000 |
| `long` | 288 | 848 | 1,083,000 |
| `string`, before | 529 | 1,661 | 1,108,000 |
| `string` | 421 | 1,484 | 1,111,000 |
| (`long`, `long`) | 352 | 1,341 | 1,098,000 |
| (`string`, `long`) | 452 | 1,585 | 1,116,000 |
| (`string`, member) | 774 | | 1,208,000 |

The later build also has a CPU load sampler, which accounts for 2 to 3 instructions a row.

- Parts are encoded once for each run of equal keys, into one buffer. That alone took shuffled strings from 1,661 to 1,491, probably because each 19-byte key was allocated.
- In sorted files, the bounds of a string were computed over all rows. Taking only the first row of each run gave 542 to 421 for `string`, and 606 to 452 for (`string`, `long`).
- A shuffled file with two integers loses the 8-byte inline key of the sorter, and costs about what a string does.
- A member costs the decoding of its whole struct, which goes through the `parquet` crate's nested reader: over 300 instructions a row for two members. The decoder selects only top-level columns, and that was not changed.
