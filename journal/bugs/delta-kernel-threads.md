# Many local Delta Lake tables stopped a node's indexing

**Found by** one of two runs of all tests: `test_every_readable_table_is_served_exactly`, with 28 indexes, never became ready.

**Cause.** The kernel runs on a blocking thread and waits there for its reads. A read of a local file needs a blocking thread too. The background runtime has 12 plus two for each worker, here 28, so 28 concurrent loads left none for any read.

| Option | Outcome |
|---|---|
| A new thread for each call of the kernel | Not built. Nothing would bound their memory |
| At most 8 calls at once in a process | Chosen. Eight tables whose store hangs delay the others until their reads time out |

**Test.** `TOKIO_WORKER_THREADS=1` leaves 14 blocking threads, which makes the deadlock likely in that test.
