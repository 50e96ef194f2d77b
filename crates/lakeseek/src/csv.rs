//! CSV in which text stays text.
//!
//! The `csv` crate cannot quote an empty string and leave null bare, which is how PostgreSQL, DuckDB
//! and Spark tell them apart.

use std::io::{self, Write};
use std::sync::LazyLock;

use regex::Regex;

/// Leading apostrophes count, so that the added one can be removed without ambiguity.
static FORMULA: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^['\s]*[=+\-@\t\r]").expect("the pattern is valid"));
/// The spellings of numbers, dates and timestamps that start with a sign.
static SIGNED_VALUE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(-\d+(\.\d+)?(e[+-]?\d+)?|-Infinity|[+-]\d{4,}-\d\d-\d\d(T[\d:.]+Z?)?)$")
        .expect("the pattern is valid")
});

/// A cell of `None` is null.
pub fn write_csv_record(
    output: &mut impl Write,
    cells: impl Iterator<Item = Option<String>>,
) -> io::Result<()> {
    let fields = cells.map(|cell| cell.map(format_field).unwrap_or_default());
    match Vec::from_iter(fields).join(",") {
        // Readers skip a blank line.
        line if line.is_empty() => writeln!(output, "\"\""),
        line => writeln!(output, "{line}"),
    }
}

fn format_field(mut text: String) -> String {
    if FORMULA.is_match(&text) && !SIGNED_VALUE.is_match(&text) {
        text.insert(0, '\'');
    }
    // Spreadsheets of some locales also split at semicolons and tabs.
    if text.is_empty() || text.contains([',', '"', '\n', '\r', ';', '\t']) {
        return format!("\"{}\"", text.replace('"', "\"\""));
    }
    text
}
