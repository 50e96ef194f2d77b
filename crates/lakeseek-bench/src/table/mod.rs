//! Writes the model as an Iceberg table: base files on disk, then live changes through S3.
//! A Delta Lake log can repeat its commits, so that both formats are measured on the same files.

mod archive_manifests;
mod base;
mod batch;
mod contents;
mod create;
mod delta_log;
mod encode;
mod inventory;
mod live;
mod padding;
mod search;
mod tracks;
mod upload;
mod virtual_writer;
mod writer;

pub use base::generate_base_files;
pub use batch::{SCHEMA, build_batch};
pub use delta_log::{DeltaChange, DeltaLogWriter};
pub use encode::{
    FileLayout, SHARED_ROW_GROUP_BYTES, build_clustered_options, encode_clustered_file,
    encode_file, encode_shared_template,
};
use lakeseek_iceberg::catalog::{Catalog, CatalogConfig};
use lakeseek_storage::{Storage, StorageConfig};
pub use live::LiveTable;
pub use tracks::{TRACKS_TABLE_NAME, create_tracks_table};
pub use virtual_writer::{BaseFiles, VirtualWriter};
pub use writer::ChangeWriter;

use crate::model::{Partitioning, Population};

pub const CATALOG_NAME: &str = "lake";
pub const TABLE_NAME: &str = "ravel.history";
/// The S3 bucket that holds the table.
pub const TABLE_BUCKET: &str = "ravel-lake";
pub const TABLE_DIRECTORY: &str = "ravel-lake/history";

/// Where the writer finds the object store and the catalog.
#[derive(Clone, Debug)]
pub struct TableEndpoints {
    pub storage_endpoint: String,
    /// An `http` URL names a REST catalog; any other, a SQL catalog.
    pub catalog_uri: String,
}

impl TableEndpoints {
    pub async fn connect_catalog(&self) -> anyhow::Result<Catalog> {
        let storage = Storage::new(StorageConfig::with_placeholder_keys(&self.storage_endpoint))?;
        Ok(Catalog::connect(
            CATALOG_NAME,
            &CatalogConfig::from_uri(&self.catalog_uri),
            storage,
        )
        .await?)
    }
}

/// Returns `S3_BUCKET/KEY` of a file in the prefix of `partition`.
pub fn format_file_path(partitioning: Partitioning, partition: i32, file_stem: &str) -> String {
    let directory = match partitioning {
        Partitioning::Bucket => format!("listener_id_bucket={partition}"),
        Partitioning::Month => {
            format!(
                "played_at_month={}-{:02}",
                1970 + partition / 12,
                partition % 12 + 1
            )
        }
        Partitioning::Day => {
            let day = chrono::NaiveDate::from_epoch_days(partition).unwrap_or_default();
            format!("played_at_day={day}")
        }
    };
    format!("{TABLE_DIRECTORY}/data/{directory}/{file_stem}.parquet")
}

fn format_base_file_path(population: &Population, (bucket, tier_index): (u32, usize)) -> String {
    let partition = population.get_partition(bucket, population.tiers[tier_index].start);
    let number = match population.partitioning {
        Partitioning::Bucket => tier_index,
        Partitioning::Month | Partitioning::Day => bucket as usize,
    };
    format_file_path(
        population.partitioning,
        partition,
        &format!("base-{number:02}"),
    )
}
