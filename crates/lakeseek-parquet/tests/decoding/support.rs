//! Indexes files in memory and checks lookups against expected rows.

use std::cell::Cell;
use std::ops::Range;

use arrow::array::{RecordBatch, UInt64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat_batches, take_record_batch};
use arrow::error::ArrowError;
use bytes::Bytes;
use lakeseek_parquet::{
    DecodeError, FileScanner, FileSchema, KeptRows, RowDecoder, RowFilter, ScanError,
};
use lakeseek_types::{Location, RowSet};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::file::properties::WriterProperties;
use rand::prelude::*;

/// Returns `default_count` seeds, or as many as `LAKESEEK_SEED_COUNT` states.
pub fn list_seeds(default_count: u64) -> Range<u64> {
    0..std::env::var("LAKESEEK_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap()
        .block_on(future)
}

pub fn write_file(batch: &RecordBatch, properties: WriterProperties) -> Bytes {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap().into()
}

pub fn read_with_library(file: &Bytes) -> RecordBatch {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let builder =
        ParquetRecordBatchReaderBuilder::try_new_with_options(file.clone(), options).unwrap();
    let schema = builder.schema().clone();
    let batches: Vec<_> = builder.build().unwrap().map(Result::unwrap).collect();
    concat_batches(&schema, &batches).unwrap()
}

pub struct IndexedFile {
    pub schema: FileSchema,
    pub locations: Vec<Location>,
    pub batches: Vec<RecordBatch>,
}

impl IndexedFile {
    pub fn select_all(&self) -> RowDecoder {
        self.schema.select(&list_columns(&self.schema)).unwrap()
    }
}

fn list_columns(schema: &FileSchema) -> Vec<usize> {
    (0..schema.arrow_schema().fields().len()).collect()
}

pub fn index_file(file: &Bytes) -> Result<IndexedFile, ScanError> {
    block_on(async {
        let scanner = FileScanner::open(file.clone(), None).await?;
        let schema = FileSchema::parse(&scanner.physical_schema()).unwrap();
        let mut scan = scanner.scan(&list_columns(&schema))?.with_boundaries(true);
        let mut indexed = IndexedFile {
            schema,
            locations: Vec::new(),
            batches: Vec::new(),
        };
        while let Some(group) = scan.next_row_group().await? {
            indexed.locations.push(group.location);
            indexed
                .batches
                .extend(group.batches.collect::<Result<Vec<_>, _>>()?);
        }
        Ok(indexed)
    })
}

pub fn get_rows(location: &Location) -> Range<u64> {
    location.first_row()..location.first_row() + location.row_count()
}

/// Reads the decoder's ranges and verifies their checksums.
pub fn fetch_buffers(
    file: &Bytes,
    decoder: &RowDecoder,
    location: &Location,
    rows: &RowSet,
) -> Vec<Bytes> {
    let fetch_range = |range: lakeseek_types::ByteRange| {
        let bytes = file.slice(range.offset as usize..range.end() as usize);
        assert!(range.matches(&bytes), "wrong checksum in {range:?}");
        bytes
    };
    decoder
        .list_ranges(location, rows)
        .into_iter()
        .map(fetch_range)
        .collect()
}

pub fn decode_rows(
    file: &Bytes,
    decoder: &RowDecoder,
    location: &Location,
    rows: &RowSet,
) -> Result<RecordBatch, DecodeError> {
    decoder.decode(
        location,
        rows,
        &fetch_buffers(file, decoder, location, rows),
    )
}

/// Returns a number in `1..=max` whose logarithm is about uniform.
pub fn sample_size(random: &mut StdRng, max: u64) -> u64 {
    (max as f64).powf(random.random()).round() as u64
}

/// Returns one run or many, dense or sparse.
pub fn sample_rows(random: &mut StdRng, bounds: Range<u64>) -> RowSet {
    let [max_run_count, max_length, max_gap] =
        [(); 3].map(|()| sample_size(random, bounds.end - bounds.start));
    let mut start = if random.random_bool(0.3) {
        bounds.start
    } else {
        random.random_range(bounds.clone())
    };
    let mut rows = RowSet::default();
    for _ in 0..max_run_count {
        let end = bounds.end.min(start + random.random_range(1..=max_length));
        rows.push_run(start..end);
        start = end + random.random_range(1..=max_gap);
    }
    rows
}

/// Checks a full scan, then lookups of random rows and columns in every row group.
pub fn assert_decodes_exactly(
    file: &Bytes,
    expected: &RecordBatch,
    lookup_count: usize,
    random: &mut StdRng,
) -> IndexedFile {
    let indexed = index_file(file).unwrap();
    assert_same_rows(
        &concat_batches(&indexed.schema.arrow_schema(), &indexed.batches).unwrap(),
        expected,
    );
    let lookup_count = lookup_count.max(indexed.locations.len());
    for location in indexed.locations.iter().cycle().take(lookup_count) {
        let mut columns = list_columns(&indexed.schema);
        columns.shuffle(random);
        columns.truncate(random.random_range(1..=2 * columns.len()));
        let rows = sample_rows(random, get_rows(location));
        let actual = decode_rows(
            file,
            &indexed.schema.select(&columns).unwrap(),
            location,
            &rows,
        )
        .unwrap();
        let indices = UInt64Array::from_iter_values(rows.iter());
        assert_same_rows(
            &actual,
            &take_record_batch(&expected.project(&columns).unwrap(), &indices).unwrap(),
        );
    }
    assert_parts_decode_exactly(file, expected, &indexed, random);
    indexed
}

/// Checks one batch from random rows of the last three row groups, in reverse order.
fn assert_parts_decode_exactly(
    file: &Bytes,
    expected: &RecordBatch,
    indexed: &IndexedFile,
    random: &mut StdRng,
) {
    let decoder = indexed
        .schema
        .select(&list_columns(&indexed.schema))
        .unwrap();
    let inputs: Vec<_> = indexed
        .locations
        .iter()
        .rev()
        .take(3)
        .map(|location| {
            let rows = sample_rows(random, get_rows(location));
            (
                location,
                fetch_buffers(file, &decoder, location, &rows),
                rows,
            )
        })
        .collect();
    let parts: Vec<_> = inputs
        .iter()
        .map(|(location, buffers, rows)| lakeseek_parquet::RowPart {
            decoder: &decoder,
            location,
            rows,
            buffers,
        })
        .collect();
    let indices = UInt64Array::from_iter_values(inputs.iter().flat_map(|(_, _, rows)| rows.iter()));
    assert_same_rows(
        &decoder.decode_parts(&parts, None).unwrap(),
        &take_record_batch(expected, &indices).unwrap(),
    );

    let filter = expected
        .num_columns()
        .checked_sub(1)
        .map(|last| PatternFilter {
            column: indices.len() % (last + 1),
            row_count: Cell::new(0),
        });
    let kept_indices = indices
        .values()
        .iter()
        .enumerate()
        .filter(|(index, _)| filter.is_none() || PatternFilter::is_kept(*index));
    let kept_indices = UInt64Array::from_iter_values(kept_indices.map(|(_, row)| *row));
    let filter = filter.as_ref().map(|filter| filter as &dyn RowFilter);
    assert_same_rows(
        &decoder.decode_parts(&parts, filter).unwrap(),
        &take_record_batch(expected, &kept_indices).unwrap(),
    );
}

/// Keeps rows by their index among all that it has seen.
struct PatternFilter {
    column: usize,
    row_count: Cell<usize>,
}

impl PatternFilter {
    fn is_kept(index: usize) -> bool {
        index % 7 < 3 && index % 100 < 60
    }
}

impl RowFilter for PatternFilter {
    fn get_column(&self) -> usize {
        self.column
    }

    fn estimate_position(&self, _: usize) -> f64 {
        0.0
    }

    fn keep_rows(&self, _: usize, values: &arrow::array::ArrayRef) -> Result<KeptRows, ArrowError> {
        let start = self.row_count.replace(self.row_count.get() + values.len());
        Ok(KeptRows {
            mask: BooleanBuffer::collect_bool(values.len(), |row| Self::is_kept(start + row)),
            needs_earlier_groups: true,
            needs_later_groups: true,
        })
    }
}

fn assert_same_rows(actual: &RecordBatch, expected: &RecordBatch) {
    assert_eq!(actual.schema().fields(), expected.schema().fields());
    for (index, field) in expected.schema().fields().iter().enumerate() {
        assert_eq!(
            actual.column(index),
            expected.column(index),
            "column {}",
            field.name()
        );
    }
}
