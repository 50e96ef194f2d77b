# The HTTP client of the lookup path

## Problem

A lookup sends 3 to 60 GETs, hedges included. Through `object_store`, each costs more CPU than
decoding its row group, and the client gives no control over which connections stay open.

## Options

Measured, one 8 s run per row: 16 KiB reads at 5,000 a second on one thread, plaintext, against the
emulator's `brief` profile, with no decoding. **This was a development build (`opt-level = 1`, debug
assertions) on 32 cores with a load average of 50 to 90**, so the CPU figures are upper bounds. They
include the load generator. Repeat in release mode with
`cargo bench -p lakeseek-storage --bench range_reads`.

| Client | Reads | p50 | p99 | GETs per read | CPU per GET |
|---|---|---|---|---|---|
| object_store | 2 | 34.3ms | 619.5ms | 1.00 | 123.7µs |
| RangeReader | 1 | 28.5ms | 57.0ms | 1.13 | 70.7µs |
| RangeReader | 2 | 34.0ms | 54.7ms | 1.61 | 52.5µs |
| RangeReader | 3 | 36.1ms | 55.7ms | 1.79 | 47.2µs |
| RangeReader | 8 | 38.6ms | 57.6ms | 1.90 | 42.2µs |
| RangeReader | 30 | 40.6ms | 57.1ms | 1.98 | 40.1µs |

## Choice

A minimal HTTP/1.1 client on Tokio sockets for lookups, and `object_store` for everything else. The
signature's fixed parts are computed once a second, the response is read into its final buffer, and
losing hedges finish so that their connections stay open. Requests per read are within 0.1 of the
simulation in `hedging.md`.
