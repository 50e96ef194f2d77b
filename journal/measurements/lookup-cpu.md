# Twice the lookups for each core: where the time goes, and why the target is missed

The target was 2,800 lookups/s of `main --tls` on one core, from 1,400. At 85% utilization, that allows 300 µs. **It is missed.** A core now holds about 1,900/s, because stalls cost less. The CPU time of a lookup is level with 0.3.2: the gains here only repay what the witness, the connection reserve and forwarding add.

[A second round](#a-second-round) made `ravel` a quarter cheaper than in 0.3.2 and `long-history` 7%, and left `main` level. [A third round](#a-third-round) gained nothing measurable. It has the current profile of five scenarios, and traces what remains of the difference from 0.3.2. The sections before them describe the first round.

All figures are measured on AMD EPYC virtual machines, unless labelled. No answer was wrong. "Idle" is an otherwise unused 32-core machine with release builds, eight scenarios side by side and runs of about 25 s. "Busy" is a shared machine with builds without link-time optimization. A *pair* is two nodes on one core at once, with `latency_target = "80ms"`, so that both send the same GETs. Pairs resolve about 1.5%.

## CPU time

One profile each, at the start (`20f3192a`), busy, at 2,000 lookups/s offered. That of `ravel` is of a later release build, at 1,500/s with 1.9 GETs, because the first was overloaded. The floor is a scenario's own kernel, cipher and zstd time. A minimal program that does only that work for `main` took 135 µs when saturated, and 170-225 µs at 1,400/s, on a faster machine.

| µs per lookup | `main` | `long-history` | `ravel` | Can code remove it? |
|---|--:|--:|--:|---|
| Kernel: waking the peers, and their TCP input | 50 | 50 | 45 | No. Loopback only |
| Kernel: send, receive, epoll, connections | 55 | 47 | 61 | No: one call for each message |
| Cipher and handshakes | 29 | 27 | 26 | A tenth |
| zstd | 52 | 72 | 55 | Only by a larger table |
| **Floor** | **186** | **196** | **187** | |
| Parquet decoding, checksums, Arrow | 46 | 39 | 32 | A third, without arrays (estimated) |
| Probe, with its `preadv2` | 15 | 34 | 26 | In `long-history`, by reading less of a key |
| HTTP server and authentication | 30 | 29 | 34 | Half, without hyper (estimated) |
| TLS framing, copies, allocator | 48 | 47 | 36 | A tenth |
| Tokio and clocks | 27 | 22 | 35 | |
| Range client and hedging | 20 | 18 | 15 | |
| Planning; unattributed; background | 54 | 51 | 73 | |
| **Total** | **425** | **435** | **437** | |

`long-history` sends half the GETs of `main`, but its row groups are larger, and its probe copied tens of kilobytes.

For `main`, callgrind counts under 200,000 instructions in the 180 µs of the last five rows, which is under half an instruction per cycle. A lookup runs 2,100 functions, most of them once, with 190 allocations and 93 clock reads. Parsing a timestamp takes 3 µs, although its input is in the cache. So **much of the time is in fetching code**, which was spread over 1,600 pages. The machines have no performance counters to confirm it. A test program shows the effect. It calls 1,500 functions of 200 bytes once each (medians of 600, five runs):

| µs for one pass | Adjacent functions | Each on its own page | The same in huge pages |
|---|--:|--:|--:|
| Repeated at once | 12-14 | 22-36 | 13-20 |
| After reading 2 MB | 14-25 | 33-45 | 26-29 |
| After sleeping for 300 µs | 34-47 | 60-97 | 78-97 |

So a sleep makes the same code three times slower, and scattering it doubles that again. This is why a lookup is cheaper at a higher rate.

## Latency

Mean milliseconds in each stage, from `lakeseek_lookup_stage_seconds_total`, idle, in two runs of the final build. The timely lookups' mean stands in for the median, and the late ones for the slowest.

| | Share | Admission | Probe | Read | Decode queue | Decode and encode | Witness |
|---|--:|--:|--:|--:|--:|--:|--:|
| `main` at 1,900/s, 86% busy: timely | 99.3% | 0.1 | 0.02 | 26.8 | 2.5-2.6 | 0.12 | 4.6-5.0 |
| Late | 0.7% | 3-7 | 0.02 | 53-56 | 21-24 | 0.2 | 0.2-0.5 |
| `long-history` at 2,600/s, 94% busy: timely | 96-97% | 0.5 | 0.02 | 28 | 6 | 0.12 | 0 |
| Late | 3-4% | 224 | 0.02 | 34-36 | 53-59 | 0.13 | 0 |

The limit is the store: a median of 27.5 ms for one read and 33 ms for two (computed). A cached answer has no read, and waits about as long for its witness. A lookup's own work is 0.5% of its latency. In `main`, a late lookup is one whose read was slow and which then gave way in the decode queue. In `long-history` the core is full, and the late ones waited for admission. The breakdown of `ravel` is missing: its run did not end within the time allowed.

## Changes

| Change | Its own effect on CPU time | Kept |
|---|---|---|
| Link the hot functions next to each other, by exact names | -5.7% and -8.4% in two busy pairs | |
| The same by globs, from a build with v0 symbol names | -4.3%, -2.8% and -5.9% in idle pairs. Release builds have legacy names, so only 386 KB of C and standard functions matched | |
| **The same with legacy names** | -3.7% and -5.3% in idle pairs | Yes |
| rustls's unbuffered API towards the store | 546 to 549 µs in a busy pair: **none**. Copies fell by 3 µs in the idle profiles. I had guessed 15 µs, from the 28 that a record layer of our own had saved. But rustls 0.23 still copies each record, and the copies that went were within the cache | Yes: an idle connection holds no buffer, and a large body is not read 4 KiB at a time |
| AES-128 before AES-256 | -8, +7 and -8 µs in idle pairs; the cipher's samples fell by 3 µs | Yes |
| Prefetching a connection's TLS and HTTP state | -2, -1 and +5 µs in idle pairs | No; `9db2e075` has it |
| A lookup that waits for a witness is woken once, not every 3 ms | 3 µs, estimated from the profile | Yes |
| RFC 3339 bounds skip the format interpreter | 1 µs in `main` and 3 in `ravel`, estimated from the profile | Yes |
| Error constructors are cold | Not measured | Yes |
| Explicit stages, attempt options, one cost estimate, and timing of the stages | Not measured; it adds seven clock reads | Yes, for the structure |
| Late lookups decode last | None. With six pauses of 50 ms at 2,000/s, 1,667 and 2,085 lookups were late, against 3,213, 3,244 and 2,450 without it. **The late ones are later:** the p99 of those runs was 211-224 ms, against 112-171 | Yes |

The list of functions has globs without hashes, so it survives builds, and a stale line does nothing. A glob for `Future::poll` of a generic type would match thousands of instances, so such functions are left out: they have 13% of the samples. Matching takes the linker 13 s. Sorting the list by samples per byte would touch 871 pages in place of 877 (simulated from one profile), because link-time optimization leaves large functions of which little runs. `-C symbol-mangling-version=v0` would make the list exact, but `cargo install` ignores the project's flags.

| Not built | Why |
|---|---|
| An HTTP server of our own | hyper and `http` take about 30 µs with their callees, of which a parser would keep 10. That is 4% (estimated), for hand-written code at the one port that strangers reach |
| No task for each read | A read's task is about 2 µs. Without it, each reply would poll the lookup's whole connection. It was built before, and gained nothing (`serving-cpu.md`) |
| Decoding into the response, without arrays | 3% (estimated). Filters, sorting and JSON need the arrays, so it would be a second decoder |
| Code in huge pages | The test program gains nothing after a sleep, probably because the host maps the guest in 4 KiB pages |
| Spinning before a sleep | It would keep the code warm only while there is idle time, which is not what limits the rate |
| Compressed answers | zstd would cost about 40 µs for 14 KB (estimated). That pays only behind a tunnel |

The first three together would save under a tenth (estimated), and a saturated core takes 300-390 µs, depending on the machine. The floor is over 40% of the profile, and the rest has no part above 11%. So twice the rate needs fewer GETs or less compression, which `latency_target` and the table's layout decide.

## The 10% since 0.3.2

`cost-of-the-ledger.md` left it untraced. In idle pairs with one harness, the build without the link order took 460, 491 and 494 µs, against 442, 480 and 469 for 0.3.2: **4%**, although it had gained the connection reserve and throttling meanwhile. The rest of the 10% did not show; the order of the runs, and the harness, differed between the commits then.

| Part, mean of three profiles | Added µs |
|---|--:|
| The HTTP client and unattributed library code. The likely cause is the reads of the head through `object_store`: 0.04 for each lookup at this rate, of about 200 µs | 11 |
| Wake-ups of lookups that wait for a witness, in Tokio, the server and `cluster` | 7 |
| The range client, which now includes TLS and throttling; the query path | 6 |
| Background threads, with the ledger's polls | 3, within the noise |
| Kernel, cipher and copies | -6 |

Of the three candidates, parsing `Date` takes 0.3 µs, the ledger at most 3, and the whole of the split `source` crate 2. The head reads are a fixed cost of each publication, so their share falls with the rate.

## Result

Idle, with `--tls` and 200,000 listeners (100 in `long-history`), against `55022cdf` under one harness. The sides alternated three times, but the last run of the new side was lost to a timeout. This machine was about 15% slower than that of the pairs in the previous section.

```sh
lakeseek bench main --tls --listeners 200000 --files-per-hour 8000 --nodes 1 --rate 1900 --warmup 6s --duration 24s
```

| Scenario | Target | CPU µs, 0.3.2 | Now | Late or refused, %, 0.3.2 | Now | p99 ms, 0.3.2 | Now |
|---|--:|---|---|---|---|---|---|
| `main`, 1,400/s | | 494, 503, 468 | 478, 494 | 1.3, 2.1, 1.1 | 0.4, 0.3 | 63, 85, 61 | 57, 57 |
| `main`, 1,900/s | 2,800 | 455, 459, 446 | 451, 453 | 6.0, 5.1, 5.6 | 0.8, 1.1 | 227, 114, 254 | 59, **60.4** |
| `long-history`, 2,600/s | 4,000 | 374, 379, 372 | 366, 369 | 11, 12, 7.7 | 3.7, 5.4 | Over 500 | **Refusals** |
| `one-read`, 3,200/s | 4,500 | 302, 310, 303 | 299, 304 | 10, 9.7, 8.2 | 5.7, 6.4 | Refusals | **Refusals** |
| `monthly`, 32 KiB, 330/s | 500 | 1,990, 2,034, 1,936 | 1,928, 2,039 | 8.2, 5.2, 5.8 | 1.0, 2.9 | 284, 226, 166 | 59, **103** |
| `main`, 2,000/s, six pauses of 50 ms | | 440, 451, 443 | 446, 449 | 13, 13, 9.8 | 3.5, 4.3 | 541, 384, 372 | 211, 224 |

`main` sent 3.3-3.4 GETs, against 3.2-3.5. After a pause, the worst second had 141-246 late lookups, against 212-1,421, and the target is 130. The connection pool's changes have a share in these gains. Two pairs gave 527 against 520 µs for 0.3.2, and 542 against 503; their GETs differed by -0.2 and +0.15.

Offered 5,000/s, a node answered 2,766 and 2,541, and the target is 4,500. On the faster machine, with the first link order, it had answered 2,845-3,252, against 3,021-3,338 for 0.3.2. There, 2,800/s kept the core full, with 7-15% late against 13-21%.

## The five scenarios side by side

Measured on a virtual machine with 32 cores: release builds of 0.3.2 and `2e44342d`, alternately, three runs of 50 s each. No answer was wrong. Each cell has the runs of 0.3.2, then those of `2e44342d`. **The host was noisy:** the virtual CPUs waited for it for 0.4, 303 and 63 s, and for 3, 289 and 11 s. So the second pair mostly measures the host, and the third favors the new build.

| Scenario, on one core | CPU µs for each lookup | p99 ms | p99.9 ms | GETs |
|---|---|---|---|---|
| `main --tls`, 1,400/s | 443, 572, 541; 485, 580, 507 | 607, refusals, 63; 57, refusals, 57 | 842, refusals, 123; 64, refusals, 64 | 3.2, 3.0, 3.5; 3.2, 2.7, 3.2 |
| `main`, 2,000/s | 332, 415, 384; 379, 429, 391 | 58, refusals, 59; 57, refusals, 57 | 556, refusals, 90; 64, refusals, 64 | 3.2, 2.8, 3.1; 3.1, 2.2, 3.2 |
| `long-history --tls`, 2,000/s | 361, 455, 424; 404, 443, 406 | 59, refusals, 72; **538**, refusals, 52 | 85, refusals, 127; **refusals**, refusals, 74 | 1.3, 1.3, 1.5; 1.4, 1.1, 1.4 |
| `monthly --tls`, 32 KiB, 250/s | 1,782, 2,388, 2,234; 2,080, 2,591, 2,150 | 110, 225, 80; 54, 79, 54 | 236, 468, 160; 71, 135, 71 | 14.6, 13.9, 14.9; 14.3, 14.3, 14.2 |

Offered 8,000/s, two cores answered 6,054, 3,416 and 4,682, against 5,196, 3,488 and 4,920 now. **These runs show no gain in CPU time.** The medians of `main --tls` are 541 and 507 µs, inside the range of 0.3.2, and in the quietest pair the new build took 9-17% more in every scenario. The tails are shorter, except in the first run of `long-history`, which refused 485 lookups for an unknown reason. On a quieter machine, the earlier `e32ccab8` took 447-459 µs for `main --tls`, against 451-479.

## A second round

It started from `ravel` as it is deployed: two cores at 500 lookups/s, with `row_groups_per_range = 2`. **Twice the rate is still missed.**

### Wake-ups

At that rate, a node's serving threads took 720 µs for a lookup with two workers, 577 with one, and 746 on one core at 250/s (busy, one run each). So a thread for each core would gain nothing: each would be as cold. A preloaded library counted system calls, and sampled the stacks of wake-ups.

| For each lookup | Before | After |
|---|--:|--:|
| Wake-ups of the other worker, by futex and eventfd | 1.36 | 0.93, 0.99 |
| Of those, because the connection's task woke itself | 0.60 | 0 |
| Because a woken worker found a task, and then woke the first again | 0.52 | 0.47-0.68 |
| Sleeps | 2.9-3.0 | 2.5-2.6 |

hyper passes a request's body through a channel inside one task. Tokio takes that wake-up for a yield, and calls another worker. `absorb_self_wakes` polls again instead. Its gain in CPU time was within the noise of single runs (680-700 µs, against 720-823). The rest starts from batches of ready sockets and of confirmations, and is Tokio's design.

**Wrong guess:** that one serving thread would then be best on two cores. On 15 separate machines, `TOKIO_WORKER_THREADS=1` had 7.6% late lookups and refusals, against 1.8% (one run each). It also leaves one background worker, so the cause is not isolated. Blocking a surplus worker in Tokio's park hook was rejected by reading: it still counts as searching, so a task from another thread would wake nobody.

### Changes

| Change | Its own effect | Kept |
|---|---|---|
| The order column of one row group excludes the others of its range, whose headers are parsed once; a limit narrows the rows before the other columns are decoded | -6.2%, +0.6% and -6.5% of `ravel` in busy pairs, with the previous change. GETs differed by -0.14, +0.17 and -0.25, at about 25 µs each, so about 4% remain. zstd fell from 58 of 462 µs to 40 of 392, in builds with and without link-time optimization | Yes |
| A page with a filter is read in growing rounds | The first 10 matches among 100,000 rows: 10.6-11.6 ms of CPU time to 1.2-1.5. For a key of 21 MB, 0.25 MB are read (computed). A rare match costs up to two more round trips | Yes |
| A miss in a small file table reads 64 KiB of it | Misses fell from over 20 to at most 3 in a test of 2,000 files. **Not measured on a disk.** On separate machines, 55-75% of the probes still wait, as they must for their key block | Yes |
| JSON timestamps and member names in fixed blocks | 100,000 rows of two columns: 18.5-21.2 ms to 13.0-14.8. For all columns, within the noise | Yes |
| Adjacent equal group keys skip the hash table; no allocation for a repeated distinct value; a sort without null checks | Within the noise | Yes |
| A new list of hot functions | It covers 81% of the program's samples in `ravel`, and the old one 77%. Not timed | Yes |
| Profile-guided optimization, by `scripts/build-with-profile` of `03708cf8` | **No result.** The instrumented program took over 1,600 CPU-seconds to link, and then rustc 1.95 crashed in LLVM's `AsmPrinter` while it linked with the profile. A first attempt on 32 cores had not ended after 1,000 s | No |

| Not built | Why |
|---|---|
| Compressed or dictionary-encoded answers | A fit over three roles of separate machines gave 75 µs a packet and only 1.2 µs a kB, not 7. LZ4 would save about 15 µs for 25 (estimated), and an answer is already one packet there |
| Skipping the key column of a run | About 3 µs (estimated), for the last check that no row has another key |
| An HTTP server of our own; decoding without arrays | hyper and the server have 27 µs, and Arrow 8 |

### Profile and roofline

A release build, on one busy core at 1,500/s with 1.1 GETs. Samples are grouped by symbol.

| µs per lookup of `ravel` | | Can code remove it? |
|---|--:|---|
| Kernel | 114 | No. Part of it is the peers' input on loopback |
| zstd | 40 | Only by a larger table |
| Cipher, hashes and checksums | 20 | No |
| **Floor** | **174** | |
| Parquet and Arrow | 27 | A third (estimated) |
| hyper and the server | 27 | Half (estimated) |
| rustls, copies and the allocator | 29 | A tenth |
| Tokio and clocks | 22 | |
| Query; probe; range client | 19; 12; 13 | |
| Standard library, other crates and unnamed code | 69 | |
| **Total** | **392** | |

The target of 4,000/s allows 210 µs at 85% utilization, of which the floor takes 174. Profiles of `monthly` and `stock-window` without link-time optimization have the same form: the kernel, zstd and the cipher are 43% and 61%, and no other part has 6%, apart from library code. In `monthly`, a third of zstd's time builds the entropy tables of pages of which a few rows are read.

### Against 0.3.2

`docs/operating/performance.md` has most of the table, from `scripts/measure_one_core.py`. With all 32 cores in use, 0.3.2 took 10-15% more CPU time than in the earlier runs. These rows are not there:

| | 0.3.2 | Now | Target |
|---|---|---|---|
| `main` at 2,400/s, late or refused | 21-26% | 10-18% | 1% at 2,800 |
| `main` offered 6,000/s, answers | 2,595, 2,561, 2,182 | 2,436, 2,519, 2,506 | 4,500 |
| `main` at 2,000/s, late in the 3 s around each of 12 pauses | 633-2,576 | 335-1,967 | 130 |
| `one-read` at 3,200/s, late or refused | 7-23% | 5-19% | 1% at 4,500 |
| `stock-window` at 100/s, late; Delta Lake | 9-12% | 6-13%; 3-11% | 1% |

`monthly` at 350/s took 8-12% more CPU time than 0.3.2 in each pair of runs, with 0.7-1.2 more GETs and a fifth of the late lookups.

The time limit of those runs cut off `ravel`, so it has three busy pairs of release builds, at 700/s each with one row group in a range. 0.3.2 took 588, 599 and 571 µs, and this build 433, 445 and 429: **a quarter less**, probably most of it from the runs of the index. **But its p99 was 355, 278 and 3,120 ms, against 63-69.** [Throttled reads of the head](../bugs/retried-head-reads.md) explain the first two, and expired files probably the third.

### Other interfaces

`tests/benchmarks/features.py` found one large gap, the filter above. What remains, for 100,000 rows: a join takes 0.3-0.5 µs a row, an aggregate 0.2-0.4, JSON 0.2-0.3 more than Arrow, and `lakeseek get` 5-6 µs. Python's dictionaries and JavaScript's `JSON.parse` take 3 µs a row. `write` and `optimize` take 3 µs a row, with no function above a sixth of it. `summary` takes 4 ms on a store without latency, because a lookup without reads waits for a witness.

## A third round

One series above had 9-17% more CPU time than 0.3.2. This round traced that, and looked for costs that the first two had left. **Twice the rate is still missed, and a node that follows commits takes up to 7% more than 0.3.2 at low rates.** The figures are of `1429e898`. No answer was wrong.

### Distance from the roofline

`perf record -e cpu-clock -g` on the node's core for 15 s, with a release build and `--tls`. Samples are grouped by symbol, and kernel samples below `net_rx_action` count as the peers'. The machine had 32 idle cores, except for `ravel`, which ran on a shared one with a faster cipher. Two further profiles, taken while the host withheld CPU time, had totals 30-70% higher and about the same shares.

| µs per lookup | `main` | `long-history` | `ravel` | `monthly`, 32 KiB | `stock-window` |
|---|--:|--:|--:|--:|--:|
| Lookups/s; GETs | 1,400; 3.2 | 2,000; 1.4 | 1,500; 1.2 | 250; 14.9 | 70; 13.2 |
| Kernel: the peers' TCP input and wake-ups, on loopback only | 71 | 55 | 46 | 150 | 266 |
| Kernel: the rest | 74 | 47 | 47 | 238 | 701 |
| Cipher, handshakes and checksums | 47 | 35 | 20 | 224 | 1,234 |
| Decompression | 57 | 72 | 47 | 464 | 2,458 |
| **Floor** | **249** | **209** | **160** | **1,076** | **4,659** |
| Parquet and Arrow | 35 | 22 | 21 | 88 | 118 |
| Query and probe | 26 | 29 | 29 | 51 | 69 |
| Range client and hedging | 18 | 11 | 10 | 60 | 94 |
| HTTP server and JSON | 27 | 24 | 23 | 41 | 62 |
| TLS framing, copies, allocator | 37 | 27 | 23 | 122 | 651 |
| Tokio and clocks | 25 | 16 | 17 | 74 | 153 |
| Standard library and other crates | 45 | 39 | 37 | 106 | 186 |
| Other threads: indexing and merging | 13 | 1 | 14 | 288 | In the rows above |
| **Total** | **475** | **377** | **336** | **1,907** | **5,993** |
| Total over floor | 1.9 | 1.8 | 2.1 | 1.8 | 1.3 |
| What the target rate allows, at 85% utilization | 304 | 212 | 212 | 1,700 | 8,500 |

`main` would have to do everything above its floor in a quarter of the time, and `long-history` in none. `monthly` is 12% above its allowance, which is less than its indexing. `stock-window` has the CPU time for its target, but its p99 was 61 ms at 70/s: one lookup's 6 ms are too much beside its 13 GETs.

A lookup of `main` makes 3.6 `send`, 4.7 `recv`, 1.2 `writev`, 1.3 `epoll_wait`, 1.0 `preadv2` and 0.5 `setsockopt` calls. It sends 5.4 packets, wakes 1.6 threads, and sleeps 0.4 times (shared machine, 3.5 GETs). That is one call for each message. A GET costs about 50 µs in all, of which 7 are the handshake after every hundredth. So the hedges of `main` take about 60 µs.

### The difference from 0.3.2

Five scenarios side by side for 50 s, with release builds, alternately. The host withheld 231, 136 and 0.7 s of CPU time from the runs of 0.3.2, and 273, 0.7 and 992 s from the others. **So only the last run of 0.3.2 and the second of this build can be compared.** They are in bold.

| Scenario | CPU µs, 0.3.2 | Now | p99 ms, 0.3.2 | Now | Refused, 0.3.2 | Now |
|---|---|---|---|---|---|---|
| `main --tls`, 1,400/s | 589, 594, **480** | 592, **455**, 684 | 98, 83, **61** | 86, **57**, refusals | 0, 0, **0** | 0, **0**, 33,917 |
| `main`, 2,000/s | 425, 425, **350** | 431, **352**, 605 | 416, 62, **57** | 537, **57**, refusals | 492, 0, **0** | 488, **0**, 61,885 |
| `long-history --tls`, 2,000/s | 456, 458, **379** | 446, **356**, 551 | 540, 164, **64** | refusals, **45**, refusals | 715, 0, **0** | 1,354, **0**, 58,085 |
| `monthly --tls`, 250/s | 2,535, 2,511, **1,871** | 2,586, **1,876**, 2,564 | 135, 123, **58** | 58, **55**, refusals | 0, 0, **0** | 0, **0**, 1,764 |
| Two cores offered 8,000/s: answers | 3,604, 4,027, **5,487** | 3,648, **5,841**, 1,151 | | | | |

All scenarios of a run move together, by up to 30%, so alternating runs cannot resolve 5% on these machines. The 9-17% were such a run. Pairs can, because both nodes share one core at once. Each had its own release's harness, and about half the rate.

| Pair | µs, 0.3.2 | Now | Difference, % |
|---|---|---|---|
| `main --tls`, 700/s | 668, 477, 550 | 681, 482, 552 | +2.0, +1.1, +0.3 |
| The same with `latency_target = "90ms"`, for equal GETs | 606, 441, 523 | 642, 456, 529 | **+5.9, +3.4, +1.2** |
| `main`, 900/s | 516, 376, 397 | 539, 383, 416 | **+4.5, +2.1, +4.8** |
| `long-history --tls`, 850/s | 567, 419, 451 | 553, 413, 439 | -2.3, -1.4, -2.5 |
| `monthly --tls`, 150/s | 2,806, 2,023, 2,432 | 2,902, 2,126, 2,615 | **+3.4, +5.1, +7.5** |

`long-history` has no commits, and is cheaper. The other differences are a cost for each second, of about 10-25 ms, so their share falls with the rate. Call trees of a pair of `monthly` at 60/s, without link-time optimization, show it:

| ms of CPU time each second | 0.3.2 | Now | Cause |
|---|--:|--:|---|
| The cluster's tasks | 2 | 12 | 20 reads of the head a second through `object_store`, as witnesses |
| Background threads | 24 | 35 | More and smaller GETs, probably from pacing; 1 ms of it is the table's polls with the ledger |
| `/proc/stat`, of 32 CPUs | 0 | 2 | Balancing, ejection and hedging read the machine's load |

Each of them buys a guarantee or a shorter tail. **Wrong guess:** that the cheaper generator and emulator sleep more, so that the node pays for more wake-ups. 0.3.2 took 563 µs under the new harness and 582 under its own.

**The 485 refusals** of `long-history` cannot be traced, because that run kept no log. A stall gives the same picture: after one pause of 500 ms at 2,000/s, the node shed 297 lookups as `overloaded`, and after 1 s, 2,208. At 1,500/s, 600 ms caused none. 0.3.2 does it too: its first run above refused 715, with the same p99 of 540 ms.

### Changes

| Change | Its own effect | Kept |
|---|---|---|
| `box_future` for the branches that few lookups take. The disassembly showed stack frames of 64 KiB for a probe, 24 for a request and 17 for its preparation, and a poll touches each of their pages | **None:** +1.0% and -0.8% in pairs without link-time optimization. I had guessed 2-4%. The stack is probably the one memory that stays in the cache | Yes: the probe's frame and the preparation's are under 4 KiB, and a request's future has 7.8 KB, from 9.6 |
| A footer's integers and strings are skipped without a call | Not measured. The skipping took 2.3 ms a second in `monthly`, or 0.5% at 250/s | Yes |
| A new list of hot functions | It covers 83% of the samples, from 81%. Release builds with all three changes, and that day's other commits, took 3.8% and 1.4% **more** than the earlier one, on a loaded machine | Yes |
| The list by exact names, which includes generic functions | -3.0% and -3.4%, with the same objects linked again. The sampled code fell from 794 to 682 pages | No. The names' hashes depend on the compiler, the profile, the version and the features, so they would fit one build command |
| `--icf=all` for the linker | 5% less code. Not timed | No |

| Not built | Why |
|---|---|
| Reads of the head through the range client | About 0.4% of `main` and 0.8% of `monthly` (estimated). They would wait for connections behind lookups, and count as the traffic from which a witness is expected |
| Scans through the range client | Its pool reopens 32 idle connections every 5 s, which would cost about what the cheaper GETs save (estimated) |
| A waker for each request of a read, so that a hedge's events do not poll the others | 0.5% (estimated), less an allocation for each GET |
| Fewer clock reads; cached metric labels; fewer allocations for headers | Under 0.4% each, by the profile |
| X25519 without ML-KEM | About 1% of `main`, for the loss of post-quantum key exchange |

The load generator was profiled again. Without the oracle, it took about 165 µs at 1,200/s. The kernel had about 65 of them and the client's own code 25, so [a third of the original cost](harness-cost.md) needs another client than the one that the gates apply to.
