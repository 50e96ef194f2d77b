# What the ledger and the confirmation of lookups cost

All figures are measured on an otherwise idle 32-core machine, with release builds, one-core nodes and runs of 50 s. The two sides alternated three times. No answer was wrong.

## Against 0.3.2

The later side has the ledger, the cluster record, the `Date` witness and the query functions.

| Scenario | CPU µs per lookup, 0.3.2 | Now | p99 ms, 0.3.2 | Now |
|---|---|---|---|---|
| `main --tls`, 1,400/s | 442, 474, 493 | 482, 542, 520 | 58, 58, 60 | 62, 60, 59 |
| `main`, 2,000/s | 327, 345, 369 | 358, 401, 382 | 57, 57, 57 | 57, 64, 57 |
| `long-history --tls`, 2,000/s | 352, 382, 404 | 392, 427, 419 | 67, 61, 68 | 58, 70, 78 |
| `monthly --tls`, 250/s | 1,817, 1,985, 2,048 | 1,907, 2,230, 2,118 | 69, 66, 57 | 69, 144, 70 |
| `main --tls`, two overloaded nodes | 325, 357, 372 | 378, 417, 395 | | |

**A lookup takes about 10% more CPU time**, and overloaded nodes answered 4,992 a second against 5,567 (medians). The machine slowed down during the series, and 0.3.2 ran first in each pair, so the true figure may be a few points lower. The second run of the later side also waited for the host's CPUs.

## The witness by itself

One binary, with `clocks_count_pauses` on and off.

| Scenario, with `--tls` | CPU µs, lease alone | Witness | p99 ms, lease alone | Witness | Index store GETs per lookup |
|---|---|---|---|---|---|
| `main`, 500/s | 547, 599, 578 | 590, 632, 617 | 57, 57, 57 | 57, 57, 57 | 0.011; 0.061 |
| `main`, 1,400/s | 430, 472, 467 | 446, 453, 461 | 58, 59, 60 | 60, 58, 59 | 0.004; 0.018 |
| `long-history`, 2,000/s | 351, 376, 375 | 363, 369, 374 | 58, 58, 54 | 59, 49, 62 | 0.002; 0.002 |

The witness adds 1.2 ms to the median of `main`, and 7% of CPU time at 500 lookups/s. At higher rates its CPU time is within the noise.

I had guessed that it explained the 10%. It does not, so **that cost is untraced**. The candidates are the parsing of `Date`, which runs in both modes; the ledger's polls, which count among the node's CPU time; and inlining across the split table crate. [lookup-cpu.md](lookup-cpu.md) later traced 4%, and did not find the rest.

## An hour of ordinary commits

`bench ingest --listeners 30000 --nodes 2 --rate 50`, once, with a development build on a busy machine: 843 commits, no hold, no stale answer and no refusal. All 180,691 answers were right, and the slowest commit was readable after 16 s. That build preceded the last fixes of the conversion and of acceptances.
