# The cost of the load generator and the emulator

Large runs need as many cores for them as for the nodes. The aim was a generator three times cheaper. **It is 1.5 times cheaper, so the aim is missed.**

All figures are measured: `ravel` over TLS on loopback, 3,000 lookups/s for 8-10 s, with the `bench-dev` profile, on a machine that was overloaded by other work. Each cell has three runs. The generators ran alternately, and the emulators one after the other. The old and the new build also differ in their Rust client.

| CPU us for each lookup | Two cores | One core |
|---|---|---|
| Before | 305, 291, 275 | 269, 230, 230 |
| Arrivals from a `timerfd` in the runtime, in place of a sleeping thread | 287, 269, 294 | |
| And the values of only a tenth digested | 207, 179, 191 | 142, 156, 157 |

The other nine tenths have their snapshot checked, and their row count, which comes from the headers of the Arrow messages. The model counts the expected rows without generating them.

The timer's gain is within the noise. A thread's wake-up had been expected to cost much more than that of `epoll`.

On two cores, 8% of the remaining time is the oracle, and 39% the kernel, of which half is wake-ups and context switches. The rest is the Rust client with `hyper` and `rustls`, in a flat profile. A minimal client takes 39-63 us, but the gates apply to the project's client, with its routing and failover. One runtime for each core would save the 40 us between the two columns, and divide each client's connections and health statistics by the number of cores. It was not built.

| CPU us for each GET | |
|---|---|
| Before | 123, 123, 104 |
| One reused buffer for each thread, and fewer checks of a virtual file's name | 86, 92, 99 |

Those two changes were not timed separately. A response of over 256 KiB is now read from its file on a blocking thread, because a partition of the index store exceeds the page cache, and a disk read delayed every other reply of its thread.

On the two-core test machines, the network costs about 7 us for each kB outside the process. That is 150 us for an answer and 200 for a GET (computed), which no change here affects.
