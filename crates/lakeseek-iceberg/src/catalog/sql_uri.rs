//! Parses the database URIs that SQLAlchemy, JDBC and libpq users already have.

use std::path::{Path, PathBuf};

use lakeseek_storage::format_absolute_path;

use super::postgres_uri::{PostgresServer, parse_postgres_uri};
use super::{CatalogError, describe_unsupported_catalog};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Database {
    Sqlite(PathBuf),
    Postgres(PostgresServer),
}

impl Database {
    /// Returns the file or the server, without credentials.
    pub fn format_address(&self) -> String {
        match self {
            Self::Sqlite(path) => format_absolute_path(path),
            Self::Postgres(server) => server.address.clone(),
        }
    }
}

pub(super) fn parse_database_uri(uri: &str) -> Result<Database, CatalogError> {
    let uri = uri.strip_prefix("jdbc:").unwrap_or(uri);
    let (scheme, remainder) = uri.split_once(':').unwrap_or_default();
    // SQLAlchemy appends the Python driver, as in `postgresql+psycopg2`.
    match scheme.split('+').next() {
        Some("sqlite") => parse_sqlite_path(remainder).map(Database::Sqlite),
        Some("postgres" | "postgresql") => parse_postgres_uri(remainder).map(Database::Postgres),
        name => Err(CatalogError::InvalidConfig(
            name.and_then(describe_unsupported_catalog)
                .unwrap_or_else(|| {
                    format!("uri has scheme {scheme:?}; expected sqlite or postgresql")
                }),
        )),
    }
}

fn parse_sqlite_path(remainder: &str) -> Result<PathBuf, CatalogError> {
    let remainder = remainder.split('?').next().unwrap_or_default();
    if matches!(remainder.trim_start_matches('/'), "" | ":memory:") {
        return Err(CatalogError::InvalidConfig(
            "uri must name a SQLite file, not an in-memory database".to_owned(),
        ));
    }
    if let Some(path) = remainder.strip_prefix("///") {
        return resolve_three_slash_path(Path::new(path));
    }
    Ok(remainder
        .trim_start_matches("file:")
        .trim_start_matches("//")
        .into())
}

/// `sqlite:///a/b.db` is relative for SQLAlchemy and absolute for most other programs. Prefers the
/// interpretation whose file exists, then the one whose directory exists, and on a tie SQLAlchemy's.
/// Fails if both files exist, because they are two catalogs.
fn resolve_three_slash_path(path: &Path) -> Result<PathBuf, CatalogError> {
    let candidates = [Path::new(".").join(path), Path::new("/").join(path)];
    if let [Ok(relative), Ok(absolute)] = candidates.each_ref().map(|path| path.canonicalize())
        && relative != absolute
    {
        return Err(CatalogError::InvalidConfig(format!(
            "uri can mean {} or {}; write sqlite:/// before the absolute path",
            relative.display(),
            absolute.display()
        )));
    }
    let has_directory = |candidate: &&PathBuf| candidate.parent().is_some_and(Path::is_dir);
    Ok(candidates
        .iter()
        .find(|candidate| candidate.is_file())
        .or_else(|| candidates.iter().find(has_directory))
        .unwrap_or(&candidates[1])
        .clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_sqlite_spellings() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog.db");
        for prefix in [
            "sqlite:",
            "sqlite://",
            "sqlite:///",
            "sqlite+pysqlite:///",
            "jdbc:sqlite:",
            "jdbc:sqlite:file:",
        ] {
            let uri = format!("{prefix}{}?timeout=5", path.display());
            assert_eq!(
                parse_database_uri(&uri).unwrap(),
                Database::Sqlite(path.clone()),
                "{uri}"
            );
        }
        assert_eq!(
            parse_database_uri("sqlite:///catalog.db").unwrap(),
            Database::Sqlite("./catalog.db".into())
        );
    }

    #[test]
    fn parses_postgres_spellings() {
        for scheme in [
            "postgres",
            "postgresql",
            "postgresql+psycopg2",
            "jdbc:postgresql",
        ] {
            let database = parse_database_uri(&format!("{scheme}://host/lake?user=a")).unwrap();
            assert!(
                matches!(database, Database::Postgres(server) if server.url == "postgres://host/lake?user=a")
            );
        }
    }

    #[test]
    fn rejects_other_databases_without_printing_the_password() {
        let message = parse_database_uri("mysql://user:secret@host/lake")
            .unwrap_err()
            .to_string();
        assert!(
            message.contains("MySQL") && !message.contains("secret"),
            "{message}"
        );
        assert!(parse_database_uri("sqlite:///:memory:").is_err());
    }
}
