//! Encodes the rows of an answer as an Arrow stream or as JSON.

mod ipc;
mod json;
mod summary;
mod temporal;

use bytes::Bytes;
use lakeseek_query::{Content, KeyPage, LookupError, TransientMemory, check_response_size};
use lakeseek_types::wire::KeyText;

use json::{write_rows, write_serialized};

/// Less spare capacity is not worth a copy.
const MAX_SPARE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Format {
    Json,
    Arrow,
}

/// The part of a response that does not depend on the version.
#[derive(Clone)]
pub struct Output {
    /// An Arrow stream, or the members of the JSON object that follow `row_count`.
    pub body: Bytes,
    pub row_count: u64,
    pub next_cursor: Option<String>,
}

/// `batch_keys` are the keys of a batch lookup, as the request spelled them. A summary is JSON.
/// JSON encoding fails early at `max_bytes`. The caller checks the size of a complete body.
pub fn encode_content(
    content: Content,
    format: Format,
    batch_keys: Option<&[KeyText]>,
    max_bytes: usize,
    memory: TransientMemory,
) -> Result<Output, LookupError> {
    let (schema, mut pages) = match content {
        Content::Summary(summary) => return summary::encode_summary(&summary),
        Content::Rows { schema, pages } => (schema, pages),
    };
    let mut body = match format {
        Format::Arrow => ipc::encode_stream(&schema, pages.iter().map(|page| &page.rows))?,
        Format::Json => {
            let sizes = pages.iter().map(|page| page.rows.get_array_memory_size());
            let mut body = Vec::with_capacity(2 * sizes.sum::<usize>().min(max_bytes));
            let mut covered_bytes = MAX_SPARE_BYTES;
            let mut check_size = |byte_count| {
                check_response_size(byte_count, max_bytes)?;
                if byte_count > covered_bytes {
                    covered_bytes = byte_count + byte_count / 4;
                    // A buffer that grows is copied.
                    memory.resize(2 * byte_count)?;
                }
                Ok(())
            };
            match batch_keys {
                None => write_page_members(&pages[0], &mut body, &mut check_size)?,
                Some(keys) => write_batch_members(keys, &pages, &mut body, &mut check_size)?,
            }
            body
        }
    };
    if body.capacity() > 2 * body.len() + MAX_SPARE_BYTES {
        body.shrink_to_fit();
    }
    Ok(Output {
        body: body.into(),
        row_count: pages.iter().map(|page| page.rows.num_rows() as u64).sum(),
        next_cursor: pages
            .pop()
            .filter(|_| batch_keys.is_none())
            .and_then(|page| page.next_cursor),
    })
}

fn write_page_members(
    page: &KeyPage,
    body: &mut Vec<u8>,
    check_size: &mut impl FnMut(usize) -> Result<(), LookupError>,
) -> Result<(), LookupError> {
    body.extend(br#""next_cursor":"#);
    write_serialized(&page.next_cursor, body);
    body.extend(br#","rows":"#);
    write_rows(&page.rows, body, check_size)
}

fn write_batch_members(
    keys: &[KeyText],
    pages: &[KeyPage],
    body: &mut Vec<u8>,
    check_size: &mut impl FnMut(usize) -> Result<(), LookupError>,
) -> Result<(), LookupError> {
    body.extend(br#""results":["#);
    for (index, (key, page)) in keys.iter().zip(pages).enumerate() {
        body.extend((index > 0).then_some(b','));
        body.extend(br#"{"key":"#);
        write_serialized(key, body);
        body.extend(br#","row_count":"#);
        write_serialized(&page.rows.num_rows(), body);
        body.push(b',');
        write_page_members(page, body, check_size)?;
        body.push(b'}');
    }
    body.push(b']');
    Ok(())
}
