//! An Iceberg table in a SQLite catalog.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lakeseek_conformance::{Change, LOCATION, TestTable};
use lakeseek_iceberg::IcebergSource;
use lakeseek_iceberg::catalog::{Catalog, CatalogConfig};
use lakeseek_layout::commit::{EncodedFile, SnapshotChange, TableDefinition, TableWriter};
use lakeseek_source::TableSource;
use lakeseek_storage::Storage;
use tempfile::TempDir;

use crate::{build_schema, describe_files};

const TABLE_NAME: &str = "ravel.history";

lakeseek_conformance::define_tests!(IcebergTable);

struct IcebergTable {
    _directory: TempDir,
    catalog: Catalog,
    writer: TableWriter,
}

async fn create_table(catalog: &Catalog) -> TableWriter {
    let definition = TableDefinition::new(LOCATION, build_schema().into());
    TableWriter::create(catalog, TABLE_NAME, definition)
        .await
        .unwrap()
}

#[async_trait]
impl TestTable for IcebergTable {
    async fn create(storage: &Storage) -> Self {
        let directory = TempDir::new().unwrap();
        let uri = format!("sqlite:///{}/catalog.db", directory.path().display());
        let catalog = Catalog::connect("lake", &CatalogConfig::from_uri(uri), storage.clone())
            .await
            .unwrap();
        Self {
            _directory: directory,
            writer: create_table(&catalog).await,
            catalog,
        }
    }

    async fn recreate(&mut self) {
        self.catalog.drop_table(TABLE_NAME).await.unwrap();
        self.writer = create_table(&self.catalog).await;
    }

    fn open_source(&self) -> Arc<dyn TableSource> {
        Arc::new(IcebergSource::from_catalog(
            self.catalog.clone(),
            TABLE_NAME,
            None,
        ))
    }

    async fn commit_change(&mut self, change: Change) {
        let mut files = describe_files(change.added_paths);
        for (path, positions) in &change.deleted_positions {
            let file =
                EncodedFile::from_position_deletes(positions.iter().map(|it| (path.as_str(), it)));
            files.push(self.writer.upload_file(file.unwrap()).await.unwrap());
        }
        let change = SnapshotChange {
            removed_paths: change.removed_paths,
            ..SnapshotChange::from_added_files(files)
        };
        self.writer.commit(&change).await.unwrap();
    }

    async fn expire_snapshots(&mut self) {
        self.writer.expire_snapshots(Duration::ZERO).await.unwrap();
    }
}
