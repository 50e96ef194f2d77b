//! The arrow-rs peer of `tests/benchmarks/peers.py`: the ordinary Parquet reader behind the `rows`
//! endpoint, with every footer and page index in memory and one round of reads per lookup.
//!
//! It reads through lakeseek's own `RangeReader`, so that it can be given the same hedging. That
//! reader verifies what it returns, so the checksums of all pages are computed at the start.
//!
//! Usage: `arrow_peer hedged|unhedged STORE_DIRECTORY S3_ENDPOINT SNAPSHOT_ID`

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use lakeseek_storage::{
    RangeReader, ReadOptions, ReadRequest, ReaderConfig, Storage, StorageConfig,
};
use lakeseek_types::wire::{LookupRequest, headers};
use lakeseek_types::{ByteRange, Key, OrderBounds, OrderRange, OrderType, read_order_values};
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, RowSelection};
use parquet::arrow::push_decoder::{ParquetPushDecoder, ParquetPushDecoderBuilder};
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData};
use tokio::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DATA_PREFIX: &str = "ravel-lake/history/data";
/// The key and the order column are the first two of the table.
const FILTER_COLUMNS: [&str; 2] = ["listener_id", "played_at"];
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// A file sorted by listener, with the bounds of its row groups.
struct DataFile {
    url: Arc<str>,
    checksums: HashMap<Range<u64>, ByteRange>,
    metadata: ArrowReaderMetadata,
    listener_bounds: Vec<OrderBounds>,
    time_bounds: Vec<OrderBounds>,
}

/// Covers each range that the decoder can request: a column chunk, a dictionary or a page.
fn compute_checksums(bytes: &[u8], metadata: &ParquetMetaData) -> HashMap<Range<u64>, ByteRange> {
    let mut ranges = Vec::new();
    for (group_index, group) in metadata.row_groups().iter().enumerate() {
        for (column_index, chunk) in group.columns().iter().enumerate() {
            let (start, length) = chunk.byte_range();
            ranges.push(start..start + length);
            let pages = metadata
                .offset_index()
                .and_then(|index| index.get(group_index)?.get(column_index))
                .map_or(&[][..], |index| &index.page_locations);
            ranges.extend(pages.first().map(|page| start..page.offset as u64));
            ranges.extend(pages.iter().map(|page| {
                page.offset as u64..page.offset as u64 + page.compressed_page_size as u64
            }));
        }
    }
    let describe_range = |range: Range<u64>| {
        let content = &bytes[range.start as usize..range.end as usize];
        Some((range.clone(), ByteRange::from_bytes(range.start, content)?))
    };
    ranges.into_iter().filter_map(describe_range).collect()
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
    fn open(path: &Path, url: String) -> Result<Self> {
        let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Optional);
        let bytes = Bytes::from(fs_err::read(path)?);
        let metadata = ArrowReaderMetadata::load(&bytes, options)?;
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
            url: url.into(),
            checksums: compute_checksums(&bytes, metadata.metadata()),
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

    /// Returns the decoder of a row group, and the ranges that it needs.
    fn plan_row_group(
        &self,
        group: usize,
        listener_id: i64,
        columns: &[usize],
    ) -> Result<(ParquetPushDecoder, Vec<Range<u64>>)> {
        let mut builder = ParquetPushDecoderBuilder::new_with_metadata(self.metadata.clone())
            .with_row_groups(vec![group])
            .with_batch_size(32_768)
            .with_projection(ProjectionMask::roots(
                self.metadata.parquet_schema(),
                columns.iter().copied().chain([0, 1]),
            ));
        if let Some(selection) = self.select_pages(group, listener_id) {
            builder = builder.with_row_selection(selection);
        }
        let mut decoder = builder.build()?;
        let ranges = match decoder.try_decode()? {
            DecodeResult::NeedsData(ranges) => ranges,
            _ => Vec::new(),
        };
        Ok((decoder, ranges))
    }

    fn decode_row_group(
        &self,
        mut decoder: ParquetPushDecoder,
        listener_id: i64,
        range: OrderRange,
        columns: &[usize],
    ) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::new();
        while let DecodeResult::Data(batch) = decoder.try_decode()? {
            batches.push(batch);
        }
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

/// Returns each bucket's files in time order. A table with time partitions is one bucket.
fn open_buckets(store_directory: &Path) -> Result<Vec<Vec<DataFile>>> {
    let mut buckets = BTreeMap::<u32, BTreeMap<String, DataFile>>::new();
    for partition in fs_err::read_dir(store_directory.join(DATA_PREFIX))? {
        let partition = partition?;
        let name = partition.file_name().display().to_string();
        let bucket = name.strip_prefix("listener_id_bucket=").unwrap_or("0");
        let files = buckets.entry(bucket.parse()?).or_default();
        for file in fs_err::read_dir(partition.path())? {
            let path = file?.path();
            let url = format!("s3://{}", path.strip_prefix(store_directory)?.display());
            files.insert(url.clone(), DataFile::open(&path, url)?);
        }
    }
    let list_files = |files: BTreeMap<_, _>| files.into_values().collect();
    Ok(buckets.into_values().map(list_files).collect())
}

async fn answer_request(
    reader: &RangeReader,
    buckets: &[Vec<DataFile>],
    snapshot_id: &str,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>> {
    if request.method() == http::Method::GET {
        return Ok(Response::new(r#"{"nodes": [], "indexes": {}}"#.into()));
    }
    let arrival = Instant::now();
    let request: LookupRequest = serde_json::from_slice(&request.collect().await?.to_bytes())?;
    let listener_id: i64 = request
        .key
        .context("key is required")?
        .0
        .to_string()
        .parse()?;
    let parse_bound = |text: Option<String>| {
        text.map(|text| {
            OrderType::Instant {
                unit_nanoseconds: 1_000,
            }
            .parse_bound(&text)
        })
        .transpose()
    };
    let range = OrderRange::from_wide_bounds(parse_bound(request.from)?, parse_bound(request.to)?);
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
    let (mut plans, mut requests) = (Vec::new(), Vec::new());
    for file in files {
        let groups = search_bounds(&file.listener_bounds, listener_id)
            .filter(|group| range.overlaps(&file.time_bounds[*group]));
        for group in groups {
            let (decoder, ranges) = file.plan_row_group(group, listener_id, &columns)?;
            requests.extend(ranges.iter().map(|range| ReadRequest {
                url: file.url.clone(),
                range: file.checksums[range],
            }));
            plans.push((file, decoder, ranges));
        }
    }
    let options = ReadOptions {
        arrival,
        client_round_trip: Duration::ZERO,
        deadline: arrival + READ_TIMEOUT,
        trace: None,
        usage: None,
    };
    let mut buffers = reader
        .read_all(requests, options.clone())
        .await?
        .into_iter();
    let (decode_start, mut batches) = (Instant::now(), Vec::new());
    for (file, mut decoder, ranges) in plans {
        let group_buffers = buffers.by_ref().take(ranges.len()).collect();
        if !ranges.is_empty() {
            decoder.push_ranges(ranges, group_buffers)?;
            batches.extend(file.decode_row_group(decoder, listener_id, range, &columns)?);
        }
    }
    reader.record_answer(&options, decode_start, Default::default());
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
    let [_, mode, store_directory, endpoint, snapshot_id] =
        &*Vec::from_iter(std::env::args()).leak()
    else {
        bail!("usage: arrow_peer hedged|unhedged STORE_DIRECTORY S3_ENDPOINT SNAPSHOT_ID");
    };
    let mut config = ReaderConfig::default();
    match mode.as_str() {
        "hedged" => {}
        "unhedged" => config.hedge_budget = 0.0,
        _ => bail!("the mode is {mode:?}, expected hedged or unhedged"),
    }
    let storage = Storage::new(StorageConfig::with_placeholder_keys(endpoint))?;
    let reader = &*Box::leak(Box::new(RangeReader::new(storage, config)));
    let buckets = &*open_buckets(Path::new(store_directory))?.leak();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    println!("http://{}", listener.local_addr()?);
    let service = hyper::service::service_fn(move |request| async move {
        Ok::<_, Infallible>(
            answer_request(reader, buckets, snapshot_id, request)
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
