# Ejections ended within a second, and began on a few misses

**Found by** the run at 9 PB with a lost zone: 383 of 541 ejections ended within 4 s, and one began on 2 misses in 5 lookups.

**Cause.** An ejection began if *most* peers missed at most 5%, and ended if their *pooled* misses exceeded 10% in one interval of 200 ms, or if they were over 88% busy. Both could hold together. With 5 lookups in an interval, 4 misses reached the score.

**Fix.** An ejection ends early only if most peers miss over 10%, in 8 more intervals than not. Busy peers alone end it only after its least time. It begins only after 16 misses since the score was 0.

Requiring busy peers for the early end was rejected: peers whose links are full need the node too. The clients' rule is unchanged, because a client sees too few lookups of one node for a minimum.

**Tests.** `brief_misses_of_all_peers_lasting_misses_of_one_and_busy_peers_shorten_no_ejection`, `a_node_with_few_lookups_is_ejected_only_after_many_misses`.

**Cost.** Overloaded peers get the node back after 1.6 s instead of 0.8 s. A node with under 20 misses a second is ejected later.
