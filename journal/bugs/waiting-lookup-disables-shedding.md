# One waiting lookup turned off a node's load shedding

**Found by** an independent check of limits.

**Symptom.** An overloaded node shed nothing, and answered everything after 2.5 s, while a small second table had one lookup in 5 s that waited for an expired file.

**Cause.** Every lookup that resumed after a wait suspended shedding for 5 s. That was meant for [the backlog that clients hold during a stall](../design/index-store-outage.md#the-backlog-after-an-outage).

**Fix.** A client holds a backlog only if its connections are all stalled, and then sends it on those. So for 5 s, as many waiters as were stalled at once do not count toward the start of shedding. Stalls that follow each other do not add up, and a shedding that has started goes on.

The script then passed, but the second table's median was still 1.2 s. A resumed lookup got only spare capacity until its last 2 s, even beside another index's overload. It now goes first if its index has less work in progress than those that wait. That gave a median of 0.8 s, and no refusal instead of 4 in 56 (one run each). I did not measure how much of the rest is the wait for the new version.

Exempting only the stalled index, as the finder suggested, would be wrong: its lookups fill connections that all indexes share.

**Tests.** `a_late_lookup_overtakes_the_backlog_of_a_busier_index`, `a_stall_exempts_no_more_waiters_than_were_stalled_at_once`, `the_backlog_of_a_stall_is_not_shed_until_its_timeouts_have_passed`.

**Cost.** None for a lookup that does not wait.
