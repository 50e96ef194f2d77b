# What a lookup costs on separate machines

## The question

The tenth took 1,100 us in the process and as much outside it for each lookup ([where-the-time-goes.md](where-the-time-goes.md)), against 440 us in all on one machine. Is the cost outside the process for each byte, or for each packet and wake-up? How much of the lateness comes from hedges, and how much from indexing? Loopback has no such cost, so one machine cannot tell. Six nodes with their share of the table and of the load are enough: two in each zone.

## Without and with commits

Measured in one run each, on `b26caeb2` without link-time optimization: 225 TB with a synthesized index, 3,000 lookups/s over TLS, six two-core nodes, five emulators and two generators. It took 5.5 core-hours. No answer was wrong.

| | No commits, 40 s | Commits, 60 s |
|---|---:|---:|
| Within 60 ms, at the clients | 98.4% | 88.2% |
| The same, by the nodes' clocks | 99.4% | 93.3% |
| Late lookups in the worst second | 3.4% | 37% |
| Answer bytes across zones | 4.6% | 44% |
| Hedges for each read | 0.81 | 0.87 |
| Lookups that waited for a confirmation | 5% | 24% |
| A node's idle time | 36-60% | 33-50% |
| Packets for each lookup, in and out | 8 | 11 |

So indexing causes most of the lateness, although it adds only a tenth to the CPU time. It comes in bursts, and the clients answer each burst by leaving their zone.

The time outside the process, over nodes, emulators and generators, fits **75 us for each packet and 1.2 us for each kB**. The earlier figure of 7 us for each kB was a wrong guess: it divided the whole cost by the bytes. A hedge therefore costs about 300 us, and closing a loser's connection would cost more packets than its body.

## The second question

Paced scans, routing by the machine's CPU time and the new hedge rule each gain in a simulation whose costs were fitted to that run. Do they gain on the machines, and what does each gain by itself? Do one serving thread, or resetting a hedge's loser, save packets and wake-ups there? Routing within a zone needs five nodes in it, so this takes 15 nodes.
