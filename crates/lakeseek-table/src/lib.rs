//! Iceberg catalogs, snapshot diffs, deletes, projection and commits for lakeseek.
