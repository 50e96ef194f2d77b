# A watched file, and indexes that fail alone

**Problem.** Adding an index was a rollout of every pod, and one misspelled table stopped the start or the reload of all others.

| An index fails its check | Option | Outcome |
|---|---|---|
| Unbuilt | Leave it out, and retry | Rejected. It needs a second kind of index in the status, the metrics and the joins |
| | **Start it** | The leader already retries, and reports the cause |
| Built, at a start, with unusable catalog settings | Leave it out | Rejected. An index that no node has is deleted after 12 hours, so one missing variable could cost a backfill |
| | **Start it with a source that fails each load** | It behaves as in a catalog outage |
| Built, at a reload | **Keep its previous settings** | Its catalog's section cannot be old for it and new for others, so then nothing is applied |

A node still exits if every index fails, so a first start with one index names its mistake at once.

A node whose built index has another source stays unready, which stops a rollout at its first node. If all nodes have that mistake, that took the healthy indexes out of the load balancer. A peer that could serve the index would end the node's hold, so the node is ready once that has lasted 10 s.

The file is polled by content, as certificates are, which survives the link swaps of Kubernetes. Two polls must agree, because the first half of a file can be valid, and would remove indexes.

Watching is on by default, and so changes a released procedure: editing a shared file and then restarting one node at a time now changes all at once. The tests use that procedure, and turn watching off.

A first version let `format` write the cluster record although one table failed. An existing test forbids that, so it now only continues with the other ledgers.

**A changed source.** An old reproduction, which restarts one node at a time with a catalog address that nobody has accepted, showed a cost of watching. All nodes applied the file within 2 s, so the index refused everywhere, and no rollout was left to stop. A reload ran the checks of a start, which only log another source or an unreachable catalog. Now a built index keeps its previous settings until the changed ones pass every check, and the retry applies them after `accept-source`. SIGHUP reaches one node, and stays as it was.
