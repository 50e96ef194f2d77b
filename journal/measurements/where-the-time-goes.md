# Where the time goes on separate machines

## The question for run 1

On one machine with 32 cores, `ravel` at 500 lookups/s for each node leaves two-core nodes 22% busy ([ravel.md](ravel.md)). Loopback hides the cost of the network, which was 60% of the busy time of such machines for `main` ([many-machines.md](many-machines.md)), and at most 9 nodes fit. So one machine cannot answer this: with 24 nodes, TLS and three zones, is a node's time taken by the process, by the network or by waiting, and does the rest of the cluster have room for a lost zone's traffic? The smallest cluster for it is the tenth: 24 two-core nodes, and enough emulators and generators to stay out of the result.
