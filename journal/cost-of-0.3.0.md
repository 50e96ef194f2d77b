# What the fixes of 0.3.0 cost in speed

Four scenarios of `lakeseek bench` ran side by side for 50 s on 32 idle cores. Release builds of `aa1eff8` (0.2.0) and `ea893f7` alternated, three times each. The table has medians.

| Scenario | Measure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| `main`, 2,000/s | CPU µs per lookup | 334 | 342 |
| `yearly`, 600/s | CPU µs per lookup | 834 | 842 |
| `long-history`, 3,000/s | CPU µs per lookup | 280 | 296 |
| `main` on three nodes, 12,000/s offered | Answers per second | 11,177 | 10,585 |

No checked answer was wrong. `long-history` nearly saturates its core: 0.3.0 refused 227, 0 and 2,167 of 150,000 lookups, and 0.2.0 none. The added time was not profiled.

Such refusals are load shedding, not a shortage of memory. In a later run of 0.3.0 at 3,600/s on a busy machine, 978 lookups got `overloaded`. Each logged cause was the CPU's backlog, and lookups had reserved at most 239 MB of their 1,769 MiB, sampled twice a second.
