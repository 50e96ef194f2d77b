//! Iceberg catalogs, snapshot diffs, deletes, projection and commits for lakeseek.

pub mod catalog;
pub mod commit;
