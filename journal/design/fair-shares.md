# Other indexes, other callers, and expired files

All figures are measured on three one-core nodes at 3,600 lookups/s of `main`, in three runs of 32 s on an idle machine, unless labelled.

## Fair shares

All lookups shared one queue, so one index's overload shed the lookups of all. The next lookup is now of the index with the least work in progress, and of its caller with the least. A flow below its share therefore waits only until any lookup ends, and the shedding needs no rule of its own. Callers are hashed to 64 flows, and key-scoped tokens count as one, or a token for each listener would make every choice linear. A long lookup counts another flow's backlog only up to its own. Unit tests cover the order; no benchmark overloads one index beside another.

| Fault plan | Timely, each run | Target |
|---|---|---|
| `other-index-batches` | 99.7, 96.7, 98.7% | 99% |
| `other-index-backfill` | 96.7, 97.9, 99.6% | 99% |

These plans do not fill the queue, so fair shares are not what decides them. Their late lookups come in one to three single seconds, and the other seconds are at about 99.6%.

I had assumed that the backfill's share of the CPU was the cause, and planned to pace it. A profile of the nodes' cores (shared machine, 2,400/s) says otherwise:

| Second of the backfill | Background threads' share of a core | In the kernel's zeroing of new pages | Late lookups |
|---|---|---|---|
| 1 to 3 | 29-72% | 16-36% | 138-1,225 a second |
| 6 | 12-63% | Under 5% | 35 |

A fresh huge page takes 10 ms on this virtual machine ([measured earlier](decode-scheduling.md#page-faults)), and no priority interrupts that. The emulator had the same faults in second 4, which had 1,981 late. So the heap's growth is the likely cause here, and backfills are not paced. Second 7 had 452 late without either, while other jobs used the generator's cores. Machines that keep their memory may show another cause.

A later measurement, with 100,000 listeners on an idle machine, met the target in three runs of three: 99.1, 99.7 and 99.3% for the batches, and 99.4, 99.7 and 99.6% for the backfill. Nothing was changed for these plans, and the build before the [changes to hedging](hedging-on-busy-machines.md) had 99.5-99.7% in two runs. Its third had 84 and 90%, while the hypervisor took a third of the time. So the misses above were probably the machine's.

## Expired files

A lookup that finds its file gone now waits for a later version. It gives up its permit meanwhile, and resumes on spare capacity. A file that is really lost must not make every lookup wait for its timeout. So a node remembers when it first missed each file, and refuses at once after a later catalog read has left the version unchanged. It also does if indexing is blocked or 30 s behind.

| `compaction-with-expiry` | Refused during the fault |
|---|---|
| Before (shared machine, 2,400/s, one run) | 77% |
| After | 22, 35, 23% |

**The target of no refusal is missed.** Indexing the whole table and publishing it took about 6 s, which exceeds the timeout of 5 s. The waiting lookups also hold the one client's 256 connections to each node, so most refusals are `overloaded`, and lookups that need no expired file wait too. Asking the leader to poll at once would save half a second on average, and was not built.

[Paced scans](background-transfers.md) then made that worse: they protected lookups that were waiting for them. A waiting lookup now lifts its node's pacing, and the backlog that follows is [not shed](index-store-outage.md#the-backlog-after-an-outage). The two were measured together, in one run each of debug builds on a shared machine, with `--listeners 30000 --rate 600`.

| Build | Until the new version was served | Refused |
|---|---|---|
| With paced scans | 9.5 s | 39% |
| With both changes | 5.4 s | 3.7%, all in the first second |

What is refused is the time by which the poll, the scan and the 2.1 s of the publication exceed the timeout. No setting bounds that: these three cores take 17 s to scan the default table of `main`, and a lookup cannot be answered from files that no version has indexed. A table must keep its old files for longer than its largest rewrite takes to index.

Two changes followed. A leader whose own lookup finds a file missing now polls the catalog at once, which saves half of `poll_interval` on average (computed). Other nodes do not tell it, because any leader that serves meets such a file within milliseconds of a large rewrite. And the waiting lookups are [no longer answered last](index-store-outage.md#the-oldest-lookups-were-answered-last). Answering them from the pending version would save 2.1 s, but another node could still answer from the older one afterwards. [faults-at-peak.md](../measurements/faults-at-peak.md) has the result.

## The share of late lookups

`late_percent` is the constraint of the [miss price](hedging.md).

| Simulated, 1-3 reads | 0.2% | 0.5% | 0.8% | 2% |
|---|---|---|---|---|
| Requests per read | 1.73 | 1.47 | 1.22 | 1.05 |

`long-history --tls` at 1,000/s has 1.00 reads per lookup, so there is no read to save. It took 1.48 GETs, 1.45 with `late_percent = 0.65`, and 1.09 with a target of 65 ms (shared machine, one run each). **The goal of 1.4 at 60 ms is missed.** If a duplicate at 40 ms comes too late, halving the 1% of slow reads takes an early duplicate of every second read, or 1.48 GETs.
