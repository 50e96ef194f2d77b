# An upgrade held for a file that was added only once

## Problem

The test of a downgrade and a second upgrade failed once under load, with "adds a data file again that had been removed". Release 0.3.2 had served commit 135, and the hold named commit 136, an ordinary rewrite.

0.3.2 stores the paths that a step has seen removed before it publishes that step. A leader that stops in between leaves the paths of files that commits after the served one both add and remove. The conversion started at the served commit with all stored paths, so the first addition of such a file looked like its return.

## Decision

Each stored run names the snapshots up to which the commits were checked. The conversion omits the paths that are live in those commits, and the replay then records their removal again.

Ignoring the runs of unpublished versions was rejected: a new run absorbs earlier ones, and so holds older removals too.
