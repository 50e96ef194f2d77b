# A busy node starved new TLS connections, including its health checks

**Found by** an independent check of the [handshake pacing](zone-freeze-starts-handshake-burst.md), which no release had.

**Symptom.** One busy core got 400 new connections a second from a caller without keep-alive. Their lookups took 3.5 s or failed, and 12 of 14 `/health` probes exceeded 3 s, although the node shed nothing. Before the pacing, all were answered.

**Cause.** One handshake in 8 turns is about 200 a second on a busy thread. Any higher rate filled the queue up to the handshake timeout.

**Fix.** A handshake also releases its permit if it gets a token. Tokens accrue at twice the mean rate of hellos in the last 4 s. So a burst is spread over 2.8 s at most, and a steady rate waits for nothing after that time.

Ending the pacing for handshakes that have waited long would make every steady handshake wait that long. Taking the newest first would save the health checks, but not the other half of the callers.

**Test.** `handshakes_take_turns_and_only_an_ejected_node_drops_their_backlog`. Its bound for a burst now includes the tokens, which are none for short turns.

**Cost.** A large burst takes more of a busy node's time. Measured with release builds on a shared machine, one run each, with five bursts of 2,000 hellos at 2,200 lookups/s:

| Build | `/health` within 3 s, at 400 new connections a second | Late in the 2 s after a burst | Refused then |
|---|---|---|---|
| No pacing | 14 of 14 | 47-86% | 0-60%, median 42% |
| Fixed pacing | 2 of 14 | 0-11% | 0% |
| With tokens | 14 of 14 | 1-99%, median 24% | 0% |
