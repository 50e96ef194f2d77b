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

## Each change on 15 nodes

Measured in one run of 40 to 60 s each, on the same machines: 560 TB with a synthesized index, commits, 7,500 lookups/s over TLS, and builds without link-time optimization. It took 25 core-hours. No answer was wrong. The median node lost 7-13% of its time to the hypervisor, and in each run one generator lost half. That generator made most of the clients' lateness, so the nodes' own clocks are the better comparison. Steal also changed between runs, which is enough to explain a difference of one point.

| Build | Late at the nodes | Within 60 ms at the clients | Bytes across zones | Packets/s of a node | Median freshness |
|---|---:|---:|---:|---:|---:|
| New routing, unpaced scans | 9.8% | 71% | 2.7% | 5,250 | 12 s |
| **Paced scans** | 2.4% | 85% | 0.3% | 5,860 | 23 s |
| **Also voters, and less decoding** | 1.8% | 73% | 1.0% | 5,670 | 19 s |
| That with one serving thread | 7.6% | 70%; 0.14% refused | 9.1% | 5,510 | 21 s |
| That with the losers of hedges reset | 3.0% | 76% | 0.5% | 6,910 | 16 s |

One serving thread saves 7% of the process's time, but a machine that loses a third of its time then has no second core to catch up on. Resetting losers saves a quarter of the bytes, and costs a fifth more packets and a tenth more CPU time.

**Wrong guess:** that generators with 8 cores would be stalled less than those with 3. They lost 16-52% while they used a sixth of their cores.
