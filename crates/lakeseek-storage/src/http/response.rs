//! Reads one HTTP/1.1 response. Memory is bounded by the caller's limit, not by the headers.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::task::{Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use httparse::Status;
use tokio::io::{AsyncRead, AsyncReadExt};

const TYPICAL_HEAD_BYTES: usize = 1024;
const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADER_COUNT: usize = 96;
const MAX_ERROR_BODY_BYTES: usize = 64 << 10;
/// A longer body is allocated only once its response has started.
const MAX_PREALLOCATED_BYTES: usize = 128 << 10;

#[derive(Debug, Default)]
pub(crate) struct Response {
    pub status: u16,
    pub body: Bytes,
    pub is_connection_reusable: bool,
}

impl Response {
    /// Describes an error response by status and S3 error code. The rest of the body is left out,
    /// because it can echo credentials.
    pub fn describe_error(&self) -> String {
        let body = String::from_utf8_lossy(&self.body);
        let code = body.split_once("<Code>").map_or("", |(_, rest)| rest);
        let code: String = code
            .chars()
            .take_while(char::is_ascii_alphanumeric)
            .take(64)
            .collect();
        format!("status {} {code}", self.status).trim_end().into()
    }
}

enum Framing {
    Length(usize),
    Chunked,
    UntilClose,
}

/// Reads a response, and calls `on_first_byte` when it starts to arrive.
pub(super) async fn read_response(
    stream: &mut (impl AsyncRead + Unpin),
    mut max_body_length: usize,
    on_first_byte: impl FnOnce(),
) -> io::Result<Response> {
    let capacity = max_body_length.min(MAX_PREALLOCATED_BYTES) + TYPICAL_HEAD_BYTES;
    let buffer = read_first_bytes(stream, capacity).await?;
    let mut reader = BufferedReader { stream, buffer };
    on_first_byte();
    let (mut response, framing) = reader.parse_prefix(parse_head).await?;
    if response.status >= 300 {
        max_body_length = MAX_ERROR_BODY_BYTES;
    }
    response.body = match framing {
        Framing::Length(length) => reader.read_bytes(length, max_body_length).await?,
        Framing::Chunked => reader.read_chunks(max_body_length).await?,
        Framing::UntilClose => {
            response.is_connection_reusable = false;
            reader.read_until_close(max_body_length).await?
        }
    };
    response.is_connection_reusable &= reader.buffer.is_empty();
    Ok(response)
}

/// Holds no buffer while it waits. A buffer that is allocated when the bytes arrive is memory that
/// was freed a moment ago, and is still in the CPU cache.
async fn read_first_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    capacity: usize,
) -> io::Result<BytesMut> {
    poll_fn(|context| {
        let mut buffer = BytesMut::with_capacity(capacity);
        Poll::Ready(
            match ready!(pin!(stream.read_buf(&mut buffer)).poll(context))? {
                0 => Err(io::ErrorKind::UnexpectedEof.into()),
                _ => Ok(buffer),
            },
        )
    })
    .await
}

type Parsed<T> = io::Result<Status<(usize, T)>>;

fn parse_head(bytes: &[u8]) -> Parsed<(Response, Framing)> {
    let mut headers = [const { std::mem::MaybeUninit::uninit() }; MAX_HEADER_COUNT];
    let mut head = httparse::Response::new(&mut []);
    let status = httparse::ParserConfig::default()
        .parse_response_with_uninit_headers(&mut head, bytes, &mut headers)
        .map_err(io::Error::other)?;
    let Status::Complete(head_length) = status else {
        return Ok(Status::Partial);
    };
    let mut response = Response {
        status: head.code.unwrap_or_default(),
        is_connection_reusable: head.version == Some(1),
        ..Response::default()
    };
    let mut framing = Framing::UntilClose;
    for header in head.headers {
        let has_name = |name| header.name.eq_ignore_ascii_case(name);
        if has_name("content-length") && !matches!(framing, Framing::Chunked) {
            let length = str::from_utf8(header.value)
                .ok()
                .and_then(|text| text.parse().ok());
            framing =
                Framing::Length(length.ok_or_else(|| io::Error::other("invalid Content-Length"))?);
        } else if has_name("transfer-encoding") {
            framing = Framing::Chunked;
        } else if has_name("connection") && header.value.eq_ignore_ascii_case(b"close") {
            response.is_connection_reusable = false;
        }
    }
    Ok(Status::Complete((head_length, (response, framing))))
}

fn parse_chunk_size(bytes: &[u8]) -> Parsed<u64> {
    httparse::parse_chunk_size(bytes).map_err(|_| io::Error::other("invalid chunk size"))
}

/// Parses a line, and yields whether it is empty.
fn parse_line(bytes: &[u8]) -> Parsed<bool> {
    let length = bytes.windows(2).position(|pair| pair == b"\r\n");
    Ok(length.map_or(Status::Partial, |length| {
        Status::Complete((length + 2, length == 0))
    }))
}

fn check_length(length: usize, max_length: usize) -> io::Result<()> {
    if length > max_length {
        return Err(io::Error::other(format!(
            "the response has {length} bytes; expected at most {max_length}"
        )));
    }
    Ok(())
}

struct BufferedReader<'a, S> {
    stream: &'a mut S,
    buffer: BytesMut,
}

impl<S: AsyncRead + Unpin> BufferedReader<'_, S> {
    async fn fill_to(&mut self, length: usize) -> io::Result<()> {
        while self.buffer.len() < length {
            // With spare capacity, the last read is short, which tells Tokio that the socket is
            // drained and saves a system call on the next request.
            self.buffer.reserve(length - self.buffer.len() + 1);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    async fn parse_prefix<T>(&mut self, parse: fn(&[u8]) -> Parsed<T>) -> io::Result<T> {
        loop {
            if let Status::Complete((length, value)) = parse(&self.buffer)? {
                self.buffer.advance(length);
                return Ok(value);
            }
            check_length(self.buffer.len(), MAX_HEAD_BYTES)?;
            self.fill_to(self.buffer.len() + 1).await?;
        }
    }

    async fn read_bytes(&mut self, length: usize, max_length: usize) -> io::Result<Bytes> {
        check_length(length, max_length)?;
        self.fill_to(length).await?;
        Ok(self.buffer.split_to(length).freeze())
    }

    async fn read_chunks(&mut self, max_length: usize) -> io::Result<Bytes> {
        let mut body = Vec::new();
        while let length @ 1.. = self.parse_prefix(parse_chunk_size).await? {
            body.extend_from_slice(
                &self
                    .read_bytes(length as usize, max_length - body.len())
                    .await?,
            );
            if !self.parse_prefix(parse_line).await? {
                return Err(io::Error::other("a chunk is longer than its stated size"));
            }
        }
        while !self.parse_prefix(parse_line).await? {}
        Ok(body.into())
    }

    async fn read_until_close(&mut self, max_length: usize) -> io::Result<Bytes> {
        while self.buffer.len() <= max_length && self.stream.read_buf(&mut self.buffer).await? > 0 {
        }
        self.read_bytes(self.buffer.len(), max_length).await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    const RESPONSES: [&str; 2] = [
        "HTTP/1.1 206 OK\r\nContent-Length: 5\r\n\r\nhello",
        "HTTP/1.1 206 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3;x\r\nllo\r\n0\r\na: b\r\n\r\n",
    ];

    fn parse_response(mut bytes: &[u8], max_body_length: usize) -> io::Result<Response> {
        block_on(read_response(&mut bytes, max_body_length, || ()))
    }

    #[test]
    fn accepts_any_segmentation_and_rejects_any_truncation() {
        for text in RESPONSES {
            for length in 0..text.len() {
                let (front, back) = text.as_bytes().split_at(length);
                let response = block_on(read_response(
                    &mut AsyncReadExt::chain(front, back),
                    5,
                    || (),
                ))
                .unwrap();
                assert_eq!(response.body, "hello");
                assert!(response.is_connection_reusable);
                assert!(parse_response(front, 5).is_err());
            }
            assert!(parse_response(text.as_bytes(), 4).is_err());
        }
    }

    #[test]
    fn connection_is_not_reused_after_close_or_surplus_bytes() {
        for rest in [
            "\r\nhi",
            "content-length: 2\r\n\r\nhi!",
            "connection: close\r\ncontent-length: 2\r\n\r\nhi",
        ] {
            let response =
                parse_response(format!("HTTP/1.1 200 OK\r\n{rest}").as_bytes(), 2).unwrap();
            assert_eq!(response.body, "hi");
            assert!(!response.is_connection_reusable);
        }
    }

    proptest! {
        #[test]
        fn malformed_response_never_exceeds_the_limit(
            index in 0..RESPONSES.len(),
            position: prop::sample::Index,
            insertion in "[0-9a-f]{1,20}|[ -~\r\n]{1,8}",
        ) {
            let mut text = RESPONSES[index].to_string();
            text.insert_str(position.index(text.len()), &insertion);
            if let Ok(response) = parse_response(text.as_bytes(), 5) {
                prop_assert!(response.status >= 300 || response.body.len() <= 5);
            }
        }
    }
}
