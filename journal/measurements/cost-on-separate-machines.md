# What a lookup costs on separate machines

## The question

The tenth took 1,100 us in the process and as much outside it for each lookup ([where-the-time-goes.md](where-the-time-goes.md)), against 440 us in all on one machine. Is the cost outside the process for each byte, or for each packet and wake-up? How much of the lateness comes from hedges, and how much from indexing? Loopback has no such cost, so one machine cannot tell. Six nodes with their share of the table and of the load are enough: two in each zone.
