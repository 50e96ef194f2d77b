# Many local Delta Lake tables stopped a node's indexing

**Found by** one of two runs of all tests: `test_every_readable_table_is_served_exactly`, with 28 indexes, never became ready.

**Cause.** The kernel runs on a blocking thread and waits there for its reads. A read of a local file needs a blocking thread too. The background runtime has 12 plus two for each worker, here 28, so 28 concurrent loads left none for any read.

| Option | Outcome |
|---|---|
| A new thread for each call of the kernel | Not built. Nothing would bound their memory |
| At most 8 calls at once in a process | Chosen. Eight tables whose store hangs delay the others until their reads time out |

**Test.** `test_more_local_tables_than_blocking_threads_are_served`, with 60 tables. That many deadlocked in 4 of 4 runs without the fix, and a debugger showed the kernel's threads waiting for reads. My first guess at a trigger, the 28 tables with only 14 threads, passed 3 of 3.
