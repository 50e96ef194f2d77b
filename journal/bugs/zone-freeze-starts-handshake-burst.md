# A zone's freeze started a burst of handshakes, and nodes refused lookups

**Found by** the run at 9 PB with a lost zone, and reproduced on six nodes with 135 clients.

**Symptom.** A surviving node went from 315 to 1,205 connections, and refused a third of the lookups. A second freeze, with those connections open, refused none.

**Cause.** More load raised the latency. Each client then opened a connection for every waiting request, up to 4 at a time. A node computed 4 handshakes in each turn of its event loop, so they lengthened every turn. That raised the latency again, and the load controller answered the delay by shedding lookups.

**Fix.** A node's thread computes one handshake in 8 turns. Idle turns take microseconds, so handshakes get whatever lookups leave, and never lengthen consecutive turns. That ceiling [starved a steady rate](handshake-pacing-starves-new-connections.md), and now rises with the demand. The three clients run one handshake for each 4 waiting requests. In Python, a waiting request now also takes a freed connection while the handshakes are slow.

| Rejected | Why |
|---|---|
| A fixed 5% of the node's time | It would limit an idle node behind a proxy without keep-alive |
| A request waits a mean latency before it opens a connection | That lookup is late, and small pools run empty without any fault |

**Measured** on one node with one core, at 2,200 lookups/s and about 65% busy, which gets 2,000 TLS hellos at once. The ranges are over the 2 s after 15 bursts, in three alternating runs of release builds on a shared machine. This shows only the node's part, and the handshakes were not timed.

| Build | Late or refused | Refused |
|---|---|---|
| Before | 32-81% | 0-53%, median 16% |
| After | 0-2% | 0% |

The freeze of six nodes is not settled. Other jobs overloaded the machine, so 11 of 15 attempts with the fix and 5 of 6 without it were void, most with refusals in both builds. The valid ones refused nothing with either.

**Tests.** `handshakes_take_turns_and_only_an_ejected_node_drops_their_backlog`, `a_few_waiting_requests_share_one_handshake`, `test_handshakes_are_limited_but_stalled_ones_admit_others`.

**Cost.** None on an open connection. On a saturated node, a new connection waits longer. A client that suddenly needs up to 12 more connections opens them in more rounds.

**On a quieter host** (`6aa1a7b7`). Alone, four freezes refused nothing, and a node went from about 310 to at most 467 connections. Beside another load test, one freeze still took a node from 309 to 1,284 connections, and refused 91% in one second. The reproduction passed, because it voids such an attempt. Five passes in a row have not been shown.
