//! The lakeseek node: lookup path, indexer, merger and HTTP API.
