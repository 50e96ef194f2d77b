//! Tests of the segment format through the public API.

mod corruption;
mod included;
mod model;
mod readahead;
mod resident;
mod runs;
mod sizes;
mod workloads;
