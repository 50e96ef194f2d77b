# The lookup path

All figures are measured, on a virtual machine whose other cores were compiling or benchmarking. The
same build varied between 300 and 440 µs per lookup, so gains under about 5% could not be resolved.
`docs/performance.md` has the total gain over the baseline.

## Roofline and profile

The target of 2,500 lookups/s allows 400 µs, and holding the p99 needs the core under about 80%, so
320 µs. The floor from measured parts is about 175 µs. One profile of `main` at 356 µs:

| Part | Share |
|---|---|
| Kernel: 4.2 round trips. A third of it is waking the emulator and the client over loopback | 33% |
| zstd | 17% |
| Allocator, mostly one cache miss on the free list | 9% |
| Parquet decoding | 8% |
| Runtime and futures | 6% |
| Signing, checksums, hedging | 4% |
| Arrow arrays and IPC | 4% |
| Probe | 1% |
| Copies, HTTP, idle and others | 18% |

The remaining gap is the kernel and decompression. Not tried: io_uring, and discarding the bodies of
losing hedges without copying them.

## Changes

| Change | Its own effect | Kept |
|---|---|---|
| glibc or jemalloc (with and without huge pages) for mimalloc, with response buffers allocated on arrival | mimalloc 393, 414, 423 µs; glibc 402, 410, 427; jemalloc 427, 426, 425; with huge pages 394, 436. No gain | Only the late buffers, which hold no memory while waiting |
| Decode queue: all ready I/O before each decode, oldest lookup first, admission by queue wait | No CPU gain. Goodput at 3x load 1,484 to 1,755/s, but at 2x 2,095 to 1,860/s (one run each). GETs per answer under overload 3.8-4.0 to 3.4, because local queueing no longer looks like a slow store | Yes |
| Lookups without reads count towards the p99; a larger allowed miss share at three reads | 3.45, 3.53 to 3.35, 3.39 GETs | Yes |
| One batch from all of a key's row groups, in place of a concatenation | 432, 440 to 437, 431 µs: within noise. I had guessed 8% | Yes; it removes a copy |
| No planned hedges for a lookup too large to meet the target | `stock`: 185 to 132 GETs and 34 to 26 MB, on tables of different size | Yes |
| The allocator keeps free memory for longer than 1 s | 348-382 µs in six runs, against 331-351 in five. A node's peak RSS in `main` is about 500 MB, against 215 MB at the baseline | Yes, 60 s |
| Admission tolerates a sixth of the target in the queue, not an eighth, and recovers faster | Not measured by itself | Yes |

## Background priority

A test program ran 260 µs tasks at 65% utilization beside a busy thread on one core. The p99 of
their start delay was 4.1 ms with the busy thread at nice 10, the same with shorter time slices or
`SCHED_BATCH`, 2.4 ms at nice 19 and 0.7 ms with `SCHED_IDLE`. Nice 10 stays: 4 ms fits in most
lookups' slack, and the other two would starve indexing on a saturated core.

## Design choices without a built alternative

- **Deletes are resolved by indexers**, not kept as predicates for lookups. Lookups have one
  mechanism, covering values stay exact, and merges purge everything. The cost is a scan of the
  candidate files' equality columns for each equality delete that is not on the key alone.
- **The cache holds encoded answers**, under a hash of the probed entries, and admits an answer on
  its second miss. A hit costs no decoding, and uniform keys evict nothing (0.2% hits).
- **No dictionary cache.** At 2% of the table it would hold few of the dictionaries that uniform keys
  need. This is an estimate.
- **No partial page reads.** The checksum covers a whole page, so a prefix could not be verified. Only
  the needed prefix is decompressed (`parquet-decoding.md`).
- **No response compression.** It was not measured. It would cost CPU on loopback, and may pay on a
  slow network.
