//! The arrow-rs peer of `tests/benchmarks/peers.py`: the ordinary Parquet reader behind the `rows`
//! endpoint, with every footer and page index in memory and one round of reads per lookup.
//!
//! Usage: `arrow_peer STORE_DIRECTORY S3_ENDPOINT SNAPSHOT_ID`

use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use lakeseek_storage::{Storage, StorageConfig};
use lakeseek_types::wire::{LookupRequest, headers};
use lakeseek_types::{Key, OrderBounds, OrderRange, OrderType, read_order_values};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, RowSelection};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DATA_PREFIX: &str = "ravel-lake/history/data";
/// The key and the order column are the first two of the table.
const FILTER_COLUMNS: [&str; 2] = ["listener_id", "played_at"];
const MAX_GAP_BYTES: u64 = 64 << 10;

/// A file sorted by listener, with the bounds of its row groups.
struct DataFile {
    reader: ObjectReader,
    metadata: ArrowReaderMetadata,
    listener_bounds: Vec<OrderBounds>,
    time_bounds: Vec<OrderBounds>,
}

#[derive(Clone)]
struct ObjectReader {
    storage: Storage,
    url: Arc<str>,
}

impl AsyncFileReader for ObjectReader {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.get_byte_ranges(vec![range])
            .map_ok(|mut buffers| buffers.remove(0))
            .boxed()
    }

    fn get_byte_ranges(
        &mut self,
        ranges: Vec<Range<u64>>,
    ) -> BoxFuture<'_, ParquetResult<Vec<Bytes>>> {
        async move {
            let buffers = object_store::coalesce_ranges(
                &ranges,
                |range| self.storage.get_range(&self.url, range),
                MAX_GAP_BYTES,
            );
            buffers
                .await
                .map_err(|error| ParquetError::External(error.into()))
        }
        .boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, ParquetResult<Arc<ParquetMetaData>>> {
        unreachable!("readers are built from cached metadata")
    }
}

fn zip_bounds(mins: ArrayRef, maxes: ArrayRef) -> Result<Vec<OrderBounds>> {
    let (mins, maxes) = (read_order_values(&mins)?, read_order_values(&maxes)?);
    Ok(std::iter::zip(mins.values(), maxes.values())
        .map(|(&min, &max)| OrderBounds {
            min,
            max,
            has_nulls: false,
        })
        .collect())
}

fn search_bounds(bounds: &[OrderBounds], value: i64) -> Range<usize> {
    bounds.partition_point(|item| item.max < value)
        ..bounds.partition_point(|item| item.min <= value)
}

impl DataFile {
    fn open(path: &Path, reader: ObjectReader) -> Result<Self> {
        let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Optional);
        let metadata = ArrowReaderMetadata::load(&std::fs::File::open(path)?, options)?;
        let [listener_bounds, time_bounds] = FILTER_COLUMNS.map(|name| {
            let converter =
                StatisticsConverter::try_new(name, metadata.schema(), metadata.parquet_schema())?;
            let groups = metadata.metadata().row_groups();
            zip_bounds(
                converter.row_group_mins(groups)?,
                converter.row_group_maxes(groups)?,
            )
        });
        Ok(Self {
            reader,
            listener_bounds: listener_bounds?,
            time_bounds: time_bounds?,
            metadata,
        })
    }

    /// Selects the rows of the pages that can hold the listener, if the file has a page index.
    fn select_pages(&self, group: usize, listener_id: i64) -> Option<RowSelection> {
        let metadata = self.metadata.metadata();
        let (bounds, offsets) = (metadata.column_index()?, metadata.offset_index()?);
        let converter = StatisticsConverter::try_new(
            FILTER_COLUMNS[0],
            self.metadata.schema(),
            self.metadata.parquet_schema(),
        )
        .ok()?;
        let mins = converter.data_page_mins(bounds, offsets, [&group]).ok()?;
        let maxes = converter.data_page_maxes(bounds, offsets, [&group]).ok()?;
        let pages = search_bounds(&zip_bounds(mins, maxes).ok()?, listener_id);
        let row_count = metadata.row_group(group).num_rows() as usize;
        let find_first_row = |page: usize| {
            offsets[group][0]
                .page_locations
                .get(page)
                .map_or(row_count, |page| page.first_row_index as usize)
        };
        Some(RowSelection::from_consecutive_ranges(
            std::iter::once(find_first_row(pages.start)..find_first_row(pages.end)),
            row_count,
        ))
    }

    async fn read_row_group(
        &self,
        group: usize,
        listener_id: i64,
        range: OrderRange,
        columns: &[usize],
    ) -> Result<Vec<RecordBatch>> {
        let mut builder = ParquetRecordBatchStreamBuilder::new_with_metadata(
            self.reader.clone(),
            self.metadata.clone(),
        )
        .with_row_groups(vec![group])
        .with_batch_size(32_768)
        .with_projection(ProjectionMask::roots(
            self.metadata.parquet_schema(),
            columns.iter().copied().chain([0, 1]),
        ));
        if let Some(selection) = self.select_pages(group, listener_id) {
            builder = builder.with_row_selection(selection);
        }
        let batches: Vec<_> = builder.build()?.try_collect().await?;
        let filter_batch = |batch: &RecordBatch| {
            let (ids, times) = (
                read_order_values(batch.column(0))?,
                read_order_values(batch.column(1))?,
            );
            let mask: BooleanArray = std::iter::zip(&ids, &times)
                .map(|(id, time)| id == Some(listener_id) && range.contains(time))
                .collect();
            let indexes = columns.iter().map(|index| {
                batch
                    .schema_ref()
                    .index_of(self.metadata.schema().field(*index).name())
            });
            Ok(filter_record_batch(
                &batch.project(&indexes.collect::<Result<Vec<_>, _>>()?)?,
                &mask,
            )?)
        };
        batches.iter().map(filter_batch).collect()
    }
}

/// Returns each bucket's files in time order.
fn open_buckets(store_directory: &Path, storage: &Storage) -> Result<Vec<Vec<DataFile>>> {
    let open_bucket = |bucket| {
        let prefix = format!("{DATA_PREFIX}/listener_id_bucket={bucket}");
        (0..store_directory.join(&prefix).read_dir()?.count())
            .map(|index| format!("{prefix}/base-{index:02}.parquet"))
            .map(|key| {
                DataFile::open(
                    &store_directory.join(&key),
                    ObjectReader {
                        storage: storage.clone(),
                        url: format!("s3://{key}").into(),
                    },
                )
            })
            .collect()
    };
    (0..store_directory.join(DATA_PREFIX).read_dir()?.count())
        .map(open_bucket)
        .collect()
}

async fn answer_request(
    buckets: &[Vec<DataFile>],
    snapshot_id: &str,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>> {
    if request.method() == http::Method::GET {
        return Ok(Response::new(r#"{"nodes": [], "indexes": {}}"#.into()));
    }
    let request: LookupRequest = serde_json::from_slice(&request.collect().await?.to_bytes())?;
    let listener_id: i64 = request.key.context("key is required")?.0.parse()?;
    let parse_bound = |text: Option<String>| {
        text.map(|text| {
            OrderType::Instant {
                unit_nanoseconds: 1_000,
            }
            .parse_bound(&text)
        })
        .transpose()
    };
    let range = OrderRange {
        from: parse_bound(request.from)?,
        to: parse_bound(request.to)?,
    };
    let files = &buckets[Key::from_i64(listener_id).bucket_hash() as usize % buckets.len()];
    let schema = files[0].metadata.schema();
    let columns: Vec<_> = match &request.columns {
        Some(columns) => columns
            .names()
            .iter()
            .map(|name| schema.index_of(name))
            .collect::<Result<_, _>>()?,
        None => (0..schema.fields().len()).collect(),
    };
    let mut reads = Vec::new();
    for file in files {
        let groups = search_bounds(&file.listener_bounds, listener_id)
            .filter(|group| range.overlaps(&file.time_bounds[*group]));
        reads.extend(groups.map(|group| file.read_row_group(group, listener_id, range, &columns)));
    }
    let batches = try_join_all(reads).await?.concat();
    let mut writer = StreamWriter::try_new(Vec::new(), &schema.project(&columns)?)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(Response::builder()
        .header(headers::SNAPSHOT_ID, snapshot_id)
        .header(headers::VERSION, 1)
        .header(headers::STALE, "false")
        .header(headers::LAG_MS, 0)
        .header(
            headers::ROW_COUNT,
            batches.iter().map(RecordBatch::num_rows).sum::<usize>(),
        )
        .body(writer.into_inner()?.into())?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, store_directory, endpoint, snapshot_id] = &*Vec::from_iter(std::env::args()).leak()
    else {
        anyhow::bail!("usage: arrow_peer STORE_DIRECTORY S3_ENDPOINT SNAPSHOT_ID");
    };
    let storage = Storage::new(StorageConfig::with_placeholder_keys(endpoint))?;
    let buckets = &*open_buckets(Path::new(store_directory), &storage)?.leak();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    println!("http://{}", listener.local_addr()?);
    let service = hyper::service::service_fn(move |request| async move {
        Ok::<_, Infallible>(
            answer_request(buckets, snapshot_id, request)
                .await
                .expect("the lookup failed"),
        )
    });
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        tokio::spawn(
            hyper::server::conn::http1::Builder::new()
                .serve_connection(hyper_util::rt::TokioIo::new(stream), service),
        );
    }
}
