//! Object storage for lakeseek: hedged range reads and conditional writes.
