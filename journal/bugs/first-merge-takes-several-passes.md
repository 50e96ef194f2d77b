# A shard's first merge takes several times the CPU time of 0.3.2 (open)

**Found by** an independent check of the limits.

**Symptom.** The first merges of 30 million keys took 10.7 and 12.0 s of user time, against 2.3 and 3.1 s with release 0.3.2.

**Suspected cause.** The merge's output was merged again into parts, and a trial of their size could take a third pass.

**Change.** `PartMerge` writes the parts straight from the inputs. It starts again with fewer only if they are too small, or repeat too much of the file table.

**Result.** 8.3 s against 9.7 s before, in one run of both release builds on a busy host. I had expected a third, so the further passes were not the main cost. The reproduction passed at first only because my build of 0.3.2 was unoptimized, and took 54 s.

**Not tried.** The check's profile had 18% in the set of referenced rows, which every merge of 32 or more shards or parts fills. Forming runs is also new since 0.3.2. Profile again before the next change.

**Test.** `a_segment_is_split_into_parts_unless_those_would_repeat_its_directories` counts the parts that are written.
