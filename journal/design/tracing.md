# OpenTelemetry spans

**Problem.** `traceparent` only became the request id, so a caller's trace ended at the node.

| Option | Outcome |
|---|---|
| `tracing` spans with `tracing-opentelemetry` | Not built. Every stage's future would carry and enter a span, also when tracing is off, and shared or hedged reads have no single parent |
| **Build the spans after the lookup, from its stage timeline and the reads of `explain`** | Chosen. Off, it costs one load of a static, and one branch for each stage. Not measured |

The exporter uses the node's `reqwest` on the background runtime. The crates' default client would enable `reqwest/blocking`, and gRPC would add `tonic`. This way seven crates are added, and no feature of an existing one changes.

Paths can hold partition values, and messages can quote a filter, so neither is exported. The test partitions its table by the key, and searches the exported bytes for it.

A forwarded lookup has one `forward` span. The peer does not continue the trace.
