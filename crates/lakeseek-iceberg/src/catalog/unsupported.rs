//! Names the table formats and catalogs that lakeseek cannot read, and what to do about each.

use lakeseek_storage::ObjectInfo;
use serde_json::Value;

const USE_ANOTHER_CATALOG: &str = "serve it through an Iceberg REST catalog, or give the index the \
    table's metadata file as metadata_location, which does not follow later commits";

/// What a name or a directory holds instead of an Iceberg table that can be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OtherFormat {
    #[error(
        "it is a Delta Lake table; name its directory as delta_location, or with --delta-location"
    )]
    Delta,
    #[error("it is a Hudi table; run Apache XTable to add Iceberg metadata, and name that table")]
    Hudi,
    #[error(
        "it holds plain Parquet files; register them in an Iceberg table with add_files, which \
         copies no data (see docs/using/iceberg.md)"
    )]
    Parquet,
    #[error("lakeseek reads only Iceberg tables with Parquet data files")]
    Unknown,
}

impl OtherFormat {
    /// Returns `None` if `objects`, which lie below `directory`, show no other format.
    pub(super) fn from_listing(directory: &str, objects: &[ObjectInfo]) -> Option<Self> {
        let has_path = |matches: fn(&str) -> bool| {
            let mut paths = objects
                .iter()
                .filter_map(|object| object.url.strip_prefix(directory));
            paths.any(matches)
        };
        if has_path(|path| path.contains(".metadata.json")) {
            None
        } else if has_path(|path| path.starts_with("/_delta_log/")) {
            Some(Self::Delta)
        } else if has_path(|path| path.starts_with("/.hoodie/")) {
            Some(Self::Hudi)
        } else {
            has_path(|path| path.ends_with(".parquet")).then_some(Self::Parquet)
        }
    }

    pub(super) fn from_glue_table(table: &Value) -> Self {
        let values = [
            &table["Parameters"]["table_type"],
            &table["Parameters"]["spark.sql.sources.provider"],
            &table["Parameters"]["classification"],
            &table["StorageDescriptor"]["InputFormat"],
        ];
        let text = values
            .map(|value| value.as_str().unwrap_or_default())
            .join(" ")
            .to_lowercase();
        [
            ("delta", Self::Delta),
            ("hudi", Self::Hudi),
            ("parquet", Self::Parquet),
        ]
        .into_iter()
        .find_map(|(word, format)| text.contains(word).then_some(format))
        .unwrap_or(Self::Unknown)
    }
}

/// Returns the message for a catalog type or URI scheme that is known and unsupported.
pub fn describe_unsupported_catalog(type_or_scheme: &str) -> Option<String> {
    let (name, advice) = match type_or_scheme.to_ascii_lowercase().as_str() {
        "hive" | "thrift" => (
            "Hive Metastore",
            "serve it through its own Iceberg REST endpoint, which metastore.catalog.servlet.port \
             enables, or through another REST catalog",
        ),
        "mysql" | "mariadb" => ("MySQL", USE_ANOTHER_CATALOG),
        "mssql" | "sqlserver" => ("SQL Server", USE_ANOTHER_CATALOG),
        "oracle" => ("Oracle", USE_ANOTHER_CATALOG),
        "dynamodb" => ("DynamoDB", USE_ANOTHER_CATALOG),
        "bigquery" => ("BigQuery", USE_ANOTHER_CATALOG),
        "nessie" => (
            "native Nessie",
            "set type = \"rest\", with its Iceberg REST endpoint as uri",
        ),
        "hadoop" => (
            "Hadoop",
            "give the index the table's directory as metadata_location",
        ),
        _ => return None,
    };
    Some(format!("{name} catalogs are not supported; {advice}"))
}
