//! Values stored in entries, so that some requests need no data read.

mod sums;

pub use sums::{Sum, Sums, UnsupportedSumType};
