# A Delta Lake table id hid removed files from the ledger

## Problem

`deltalake` replaces a table by a commit with another table id, in the same log. The source showed each version of another id as empty, so the ledger never learned its files. A later commit could add such a file again, and its erased rows were served without a hold.

A review had predicted one case: an id that returns, before the first index. The test has four, and all failed. The id may return or go on to a third, and the index may be new, or may have missed those commits between two polls.

## Options

| Option | Result |
|---|---|
| Find the replacing commit by a binary search, and let the watermark cover what precedes it | The first fix. The search assumes that an id never returns, and a running index did not search at all |
| Read the id of every version | Right, but it reads the whole log at each start |
| **Show every version's real files** | Chosen. It deletes the search, and the first version of a table |

The ledger used to start again from an empty table when the id changed, which is why the earlier versions had to look empty. Now it first checks whether the log still has its cursor, with the same time and files. If so, it replays the commits as any others, and takes the new id once it has reached the head. The index is still rebuilt.

**Wrong guess:** that a table id delimits a history. In Delta Lake the log does, and the id is only a field of one action.
