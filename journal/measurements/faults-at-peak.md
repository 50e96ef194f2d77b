# Faults at peak

All figures are measured with `tests/measure_faults.py`: `main --tls` with 200,000 listeners, on four one-core nodes at 3,200 lookups/s, which keeps them 50-55% busy. Four runs shared 32 virtual CPUs of an AMD EPYC. The build has no link-time optimization. No answer was wrong.

## The causes

One run each, with faults of 12-22 s, before the changes that the last column names. Percentages are within 60 ms, from 2 s after the fault began.

| Row | Result | Where the late or refused lookups were | Change |
|---|---|---|---|
| Rolling restart, round-robin | 98.8, 99.0%; worst second 91-93% | On the node that had just returned, waiting for store connections | [A reserve](../design/restarts.md#the-first-second-behind-a-load-balancer) |
| Packet loss, Python | 97.4% | 36 took over 130 ms, until 10 s into the fault | [The rule for room](../design/outliers.md#room-that-was-counted-twice) |
| Restart, slow CPU and cut, Python | 99.1% | In the restart, 42 of 45 took 60-65 ms | None |
| Slow CPU, round-robin | 98.3%; 99.6% after the removal at 2.8 s | 525 failures, mostly the client's timeouts. It opens a connection for each lookup that finds none free, and a tenth of a core cannot compute their handshakes (inferred) | None |
| Index store down for 7 s | 12.9% refused; 0.04% with a `timeout_ms` of 8,000 | Timeouts of the first lookups | [Their order](../design/index-store-outage.md#the-oldest-lookups-were-answered-last), which this run had in part |
| Compaction with expiry | 17.9% refused; none with 10,000 | Indexing and publishing the 2 GB took 7.7 s | The same, and [an early poll](../design/fair-shares.md#expired-files) |

## The harness's share of the Python figures

The earlier measurement timed its sends with the event loop, whose timer is up to a millisecond late, and shared a CPU with the load generator at equal priority. Nodes hedge so that lookups end just before 60 ms, so each millisecond counts. It now has a precise timer, and reports the time from the call too. The wait before the call costs 0.1-0.3 points.

**What failed:** a niceness of -20. The generator then stalled for up to 170 ms in seconds in which no Python lookup was late, probably because the kernel moved all its threads to the other CPU. The script now uses `SCHED_FIFO`, which has no weight in that balancing.
