# Replacing the HTTP clients stalled lookups once a minute

**Found by** timing the fixes since 0.4.0 against that release: five scenarios of `lakeseek bench` side by side on 32 cores, for 50 s, alternately and three times each.

| Median | 0.4.0 | With the fixes, before this one |
|---|---|---|
| CPU time of a lookup of `main --tls` | 497 µs | 505 µs; the ranges overlap |
| Its p99, at 1,400 lookups/s on one core | 57.1 ms | 57.4 ms |
| p99 and p99.9 of `long-history`, at 2,000/s on one core | 50 and 78 ms | 58 and 246 ms |
| The same of `main` without TLS | 58 and 111 ms | 60 and 244 ms. One run refused 1,477 lookups |

**Cause.** The pools of the store and the catalog are [replaced every minute](outdated-source-counts-as-current.md). A new client reads the system's certificates, and a trace showed five such reads on the threads of the runtime, 60 s after the start. A core that is 80% busy takes long to work off such a pause. That this explains the whole difference is a guess: `main --tls`, at 70%, did not show it.

My first guess was the new budget for transfers, and my second that the connections of lookups were replaced too. On S3 they are not. On GCS and Azure they are, and that was not timed.

**Fix.** A blocking thread builds the client.

**Test.** None, because it would assert a speed.

**Cost.** Requests of that client wait while it is built. The CPU time remains.

**Measured afterwards**, in six alternating runs of `841d72e4` and `efc67813`. No difference exceeds the spread, and no answer was wrong.

| | 0.4.0 | With the fix |
|---|---|---|
| CPU time of a lookup, `main` | 466 us | 461 us |
| p99, `main` | 57.05 ms | 57.05 ms |
| p99.9, `main` without TLS | 63.4 ms | 63.7 ms |
| p99.9, `long-history` | 66.6 ms | 65.8 ms |

Four more alternating runs, of `841d72e4` and `c4f7f4f3`, include the later fixes of shedding, handshakes and descriptors. The medians were 471 and 471 us, and the p99 57.0 and 57.1 ms. The p99 of `long-history` was 46.4 and 51.9 ms, within the first build's range of 42.7 to 54.8.
