//! Catalog operations and snapshot commits.

mod catalogs;
mod format_versions;
mod other_readers;
mod other_writers;
mod rest_authentication;
mod snapshots;
mod support;
