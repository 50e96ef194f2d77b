# Runs: the index of long histories

## Problem

With 21 MB per key, a key has about 850 row groups, and each took an entry of 60 bytes. The index was 0.244% of the table (measured at 2 TB), so 22 TB at 9 PB. A page of the newest 300 rows decoded and hashed all 850 entries.

## Design

A key's consecutive row groups in one file are packed by column; `crates/lakeseek-index/README.md` has the layout.

| Question | Rejected | Chosen |
|---|---|---|
| Order bounds | One rounded fence between two ranges. A window in a pause would read a row group, and a fence would keep part of an erased neighbor's time | Each range's own bounds, rounded outwards to a grid. That costs one more bit |
| The grid | From the mean span: one pause of years makes it coarser than all other ranges | From the first octile of the distances |
| Ends of a history | Ranges with fields for partial row groups and for exact bounds | The first and last row group stay entries, so `summary` of a whole history still reads nothing |
| Pages | Rounded bounds overlap, so every page that ends in or next to a run would read one more row group | A run is rounded only if its ranges are strictly ordered, and the probe ends the page by that order. Ties give a run with exact bounds |
| Cursors | A hash of all entries needs all entries | A sum of `hash(end) - hash(start)` over row intervals, in which a run is one term. Cursors with the earlier hash stay valid |
| Forming runs in every merge | Rounding changes which entries overlap a window, which ends its cursor | Only when a file is indexed, and once when a segment of an earlier format is merged |
| Several row groups in a range | Storing each one's length | The decoder walks the page headers |
