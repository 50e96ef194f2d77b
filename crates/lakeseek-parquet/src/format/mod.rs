//! Parsers for Parquet's Thrift structures. They borrow their input and skip unused fields.

pub mod footer;
pub mod page;
pub mod reader;
pub mod thrift;
