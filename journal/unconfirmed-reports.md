# Reports that led to no change

Independent checks of 0.2.0 left these as suspicions or single observations.

| Report | Result |
|---|---|
| A cached answer outlasts a lowered `max_response_size`; `check` panics on a closed pipe; `.DS_Store` fails `verify` | Run on real processes; each was already fixed |
| A request whose client closes its sending side gets no response | Reproduced, and intended. The server cannot tell that from a client that has left, whose lookup it must cancel |
| Python's `to_dicts` fails after the year 9999 | Reproduced. `datetime` has no such value, and the error says so. `table` has it. Now documented |
| `purge_deadline = "10M"` means months | The manual now lists the units |
| MCP ignores a request with a lone surrogate | Reproduced, and a known issue. Its JSON parser refuses the line, and the MCP library deliberately answers no such line |
| Engines miss `-0.0` for `= 0` after a rewrite | Not with DuckDB and a Bloom filter. Spark was not run |
| A forked Python child with a dead ancestor's process id reuses its session | Not run |
| PyIceberg's dynamic overwrite leaves no sign for `--repartition` | Not run. By the report, that job then fails and changes nothing |
| `verify --key` gives `unknown` for the stopped nodes of a temporary `local-cluster` | True by the code, and safe. `--forget-node` ends it |
| An empty aggregate's CSV header has the terms as typed; `advise --columns` refuses a struct member | Not run. Neither changes a value |
