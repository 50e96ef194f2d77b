"""DuckDB as a second Iceberg engine."""

from importlib.resources import files
from pathlib import Path

import duckdb


def connect_duckdb(endpoint: str, catalog_url: str, *options: str) -> duckdb.DuckDBPyConnection:
    """Attach the REST catalog as `lake`, with its files on the S3 server at `endpoint`."""
    connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2})
    for name in ("avro", "httpfs", "iceberg"):
        package = Path(str(files(f"duckdb_extension_{name}")))
        connection.load_extension(str(next(package.rglob("*.duckdb_extension"))))
    options += ("AUTHORIZATION_TYPE 'none'", "ACCESS_DELEGATION_MODE 'none'")
    connection.execute(f"""
        CREATE SECRET (TYPE s3, KEY_ID 'dummy', SECRET 'dummy', REGION 'us-east-1',
            ENDPOINT '{endpoint.removeprefix("http://")}', URL_STYLE 'path', USE_SSL false);
        ATTACH 'warehouse' AS lake (TYPE iceberg, ENDPOINT '{catalog_url}', {", ".join(options)});
    """)
    return connection
