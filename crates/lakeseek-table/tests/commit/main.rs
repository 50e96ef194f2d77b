//! Catalog operations and snapshot commits.

mod catalogs;
mod format_versions;
mod other_readers;
mod rest_authentication;
mod snapshots;
mod support;
