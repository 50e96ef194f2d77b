//! Runs the conformance suite against each table format.

mod delta_lake;
mod iceberg;

use arrow::datatypes::{DataType, Field, Schema};
use lakeseek_conformance::{FILE_RECORD_COUNT, FILE_SIZE_BYTES};
use lakeseek_layout::commit::{FileContent, NewFile};
use lakeseek_layout::writer::FileSummary;

mod memory {
    lakeseek_conformance::define_tests!(lakeseek_conformance::MemoryTable);
}

fn build_schema() -> Schema {
    Schema::new(vec![Field::new("id", DataType::Int64, true)])
}

fn describe_files(paths: Vec<String>) -> Vec<NewFile> {
    let summary = FileSummary {
        record_count: FILE_RECORD_COUNT,
        size_bytes: FILE_SIZE_BYTES,
        ..FileSummary::default()
    };
    let describe_file = |path| NewFile::new(path, FileContent::Data, summary.clone());
    paths.into_iter().map(describe_file).collect()
}
