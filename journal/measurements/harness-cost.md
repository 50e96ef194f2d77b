# The cost of the load generator and the emulator

Large runs need as many cores for them as for the nodes. The aim was a generator three times cheaper. **It is about 1.9 times cheaper, so the aim is missed.**

All figures are measured: `ravel` over TLS on loopback, 3,000 lookups/s for 8-10 s, with the `bench-dev` profile, on a machine that was overloaded by other work. Each cell has three runs. The generators ran alternately, and the emulators one after the other. The old and the new build also differ in their Rust client.

| CPU us for each lookup | Two cores | One core |
|---|---|---|
| Before | 305, 291, 275 | 269, 230, 230 |
| Arrivals from a `timerfd` in the runtime, in place of a sleeping thread | 287, 269, 294 | |
| And the values of only a tenth digested | 207, 179, 191 | 142, 156, 157 |

The other nine tenths have their snapshot checked, and their row count, which comes from the headers of the Arrow messages. The model counts the expected rows without generating them.

The timer's gain is within the noise. A thread's wake-up had been expected to cost much more than that of `epoll`.

On two cores, 8% of the remaining time is the oracle, and 39% the kernel, of which half is wake-ups and context switches. The rest is the Rust client with `hyper` and `rustls`, in a flat profile. A minimal client takes 39-63 us, but the gates apply to the project's client, with its routing and failover. One runtime for each core would save the 40 us between the two columns, and divide each client's connections and health statistics by the number of cores. It was not built. Instead a generator starts one thread for each 2,500 lookups/s. At 2,000/s, one core took 157 us for each lookup and three took 199 (one run each).

What remains on one core is 40% kernel, 8% oracle, and a flat profile of the client, in which no function has over 4%. Sending on a timer's tick would save wake-ups, but would add its delay to every measured latency. The emulator's profile is alike: 47% kernel, of which half is wake-ups, and 10% copies and encryption.

CPU time was not what made the generators late. On hosts that lost under 3% to the hypervisor, they sent 0.1% of the lookups over 2 ms late, against 14% on hosts that lost up to 57%. So the driver now measures the hosts first, and reports each generator's and emulator's own delay.

| CPU us for each GET | |
|---|---|
| Before | 123, 123, 104 |
| One reused buffer for each thread, and fewer checks of a virtual file's name | 86, 92, 99 |

Those two changes were not timed separately. A response of over 256 KiB is now read from its file on a blocking thread, because a partition of the index store exceeds the page cache, and a disk read delayed every other reply of its thread.

On separate machines, [the network](cost-on-separate-machines.md) costs about as much again outside the process, which no change here affects.
