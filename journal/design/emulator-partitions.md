# The emulator's partitions at 100 peers

## Problem

Each object of the index store has one owner, and any emulator forwards requests to it. At a tenth of `ravel`, nodes took 172-281 s to load 18 GB, against a limit of 110 s. Before the full size, I listed every request that a cluster sends, from the emulators' request logs, and asked what each costs with 240 nodes and 100 peers. Counts at that size are computed.

| Request | Cost before | Change |
|---|---|---|
| A segment's download | The emulators send each byte twice and receive it once | A redirect: once |
| A shard's listing | Every peer executes all of them. The tenth had about 5,000 in six minutes, so 40,000 would be 4 million calls. The slowest peer delays each | One owner for a directory: one call |
| The expiry of a data file | 22 a second, each sent to every peer: 2,200 calls a second from the primary, in bursts that delay the next commit | Concurrent deletions share a call. The writer sends 32 at a time |
| The head, the leader, members, versions | On whichever emulator the hash selects, which also serves data, and may be a slow host | On the primary, which serves no data |
| The catalog and manifests | The leader and the writer. Each node reads them at its start | None |
| Heartbeats | They do not use the store | None |

The head is one object, so one emulator must answer all its reads: 6-12 a second for each node, or up to 3,000. That is the only steady work of the primary that grows with the nodes. The forwarding takes place within the emulated latency of at least 15 ms.

## Downloads

| Option | Result |
|---|---|
| Give nodes the owners' addresses | Rejected: a special case in the product |
| Compute the segments in every emulator | Not built. Merges write real ones, and the emulator would need the index's code |
| Stream the forwarded body | Saves memory and latency, but no transfer |
| **Status 307 to the owner** | Chosen. S3 sends it too, and `object_store` follows it |

The first emulator applies the latency and the limits, and the owner paces and counts the bytes. Reads under 1 MiB are still forwarded, because a new TLS connection costs more than they do. So are reads to which a fault applies. It is an option, because boto3 and PyArrow do not go to the `Location`.

Measured on one machine with three nodes: 112 of 192 segment reads were redirected, and the other 80 were local to the emulator or small. The time on separate machines has not been measured.

## Owners by directory

A hash of the directory would give the fullest of 100 peers about 57 of 4,096 shards, or 21 GB on a disk of 24. So directories that start with a number are dealt out in rounds, which leaves 40 or 41 on each. A node's shards have a common stride, so each round starts at another peer. This replaces the synthesizer's drawing of names.

## The head's rate limit

Each emulator limited its own clients to its share of the rate. That was exact while each node used one emulator. With eight addresses for each node, the head's connection goes to a random one, so some emulators get several times their share, and refuse reads that S3 would admit. The primary now enforces that limit for all.

## Uploads

A completion copied the parts into a new file, which doubled the disk use and took long enough to time out. Parts are now written at their final offsets in one file, and the completion links it. A repeated completion returned `NoSuchUpload`. S3 repeats its success, as [reported against MinIO](https://github.com/minio/minio/issues/13318), and so does the emulator now.
