//! Leader election, version publication, leases and membership for lakeseek.
