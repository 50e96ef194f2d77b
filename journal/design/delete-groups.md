# One index for the equality deletes of a partition

**Problem.** A build [took time in proportion to data files times equality deletes](../bugs/build-time-files-times-deletes.md). The product was in four places: the plan's lists, their encoding, the reads of the delete files, and the hash set that each data file built from them.

| Option | Verdict |
|---|---|
| Index the files without the deletes on the key, and record those afterwards, as a served index does | A rebuild would store every erased key again, with its rows' included values, until the next purge. It also leaves the deletes on other columns |
| Keep the lists, and cache the merged set | The lists alone limit a step to 2 million pairs |
| Read the deletes once for each batch | Still a product, with the number of batches |
| A filter of short hashes that selects the delete files for the exact comparison | A large data file has a row of nearly every delete file |
| A shared list, and one index of it on each worker | Chosen |

**Design.** Deletes with one partition and column set are sorted from the newest to the oldest, so those that apply to a file are a prefix. A task points to the `DeleteGroup`, and a request has it once. The index maps each deleted row to the first file that has it, which answers for every prefix.

The index stores a 128-bit hash, with a random seed, instead of the row. So its size is known from the manifests, and it holds no erased key. For 10^13 rows and 10^8 deleted ones, a collision has a probability of about 10^-18.

Whatever the index lacks takes the earlier path: unreadable files, files with more rows than recorded, and the oldest files beyond the memory bound. So failures, withheld rows and comparisons with the index needed no second implementation.

A group is encoded in a task's list of indexes, after a marker that 0.4.0 rejects as out of range. That release can therefore fail on such a task or stored plan, but cannot run it without its deletes. The leader forms no groups while it has such an indexer.
