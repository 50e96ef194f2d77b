# A batch of hundreds of reads took the connections of single lookups

**Found by** an independent check of limits.

**Symptom.** In the 0.5 s after a batch of 800 reads on another index, 80-84% of the single lookups were timely. After one of 1,200, it was 99.6%.

**Cause.** Up to 1,000 reads counted as a short lookup. The batch emptied the pool of short lookups, and they waited behind its handshakes.

**Fix.** A batch of over 32 reads, the least reserve of that pool, is a long lookup. A single key keeps the limit of 1,000: if a table's keys have hundreds of reads, the pool grows for them, and they can be timely. So a rare such key among small ones can still delay those.

**Test.** `test_a_batch_of_a_hundred_reads_shares_no_connection_with_single_lookups`.

**Cost.** Batches of 33 to 1,000 reads run at low priority, with fewer hedges. In the finder's case, single lookups are now 99.6% timely, and a batch of 800 reads takes 0.3 to 1.1 s on a busy machine (one run). They also leave the admission limit. An independent check measured batches of 40 keys on one core, one run each: at 600 a second, 81% were timely instead of 98%. At 1,500 a second, the median was 238 ms instead of 52 ms, and the excess was refused without `lakeseek-shedding`.
