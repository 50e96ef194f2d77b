//! S3 emulator with latency profiles and fault injection.
