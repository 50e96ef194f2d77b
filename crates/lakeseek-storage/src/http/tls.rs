//! A TLS client stream on rustls's unbuffered API.
//!
//! rustls's own buffer belongs to one connection, so it has left the CPU cache when a response
//! arrives, and it grows by 4 KiB for each read. This stream receives a whole response with one system
//! call, and holds a buffer only while that has bytes. So idle connections take no memory, and the next
//! buffer is one that was freed a moment ago. `journal/measurements/lookup-cpu.md` has the figures.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustls::client::UnbufferedClientConnection;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncryptError, InsufficientSizeError, UnbufferedStatus,
};
use rustls::{CipherSuite, ClientConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// The capacity of the buffer for one read of the socket.
const RECEIVE_BYTES: usize = 64 << 10;
/// The most plaintext that one write accepts, which is that of one record.
const MAX_WRITE_BYTES: usize = 16 << 10;
/// Covers a record's header, nonce, content type and tag.
const RECORD_OVERHEAD_BYTES: usize = 32;

/// Returns rustls's default algorithms, with AES-128 before AES-256 in TLS 1.3, as in browsers and
/// at S3. It has ten rounds in place of fourteen, and its handshake's SHA-256 runs in hardware.
pub fn build_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    let suites = &mut provider.cipher_suites;
    suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

pub(super) struct TlsStream<S> {
    socket: S,
    /// Received bytes that `connection` has not consumed.
    ciphertext: BytesMut,
    /// Decrypted bytes that did not fit in the reader's buffer.
    plaintext: BytesMut,
    /// Records that `socket` has not accepted.
    output: BytesMut,
    has_peer_closed: bool,
    connection: UnbufferedClientConnection,
}

/// What to encrypt once the received records have been processed.
#[derive(Clone, Copy)]
enum Message<'a> {
    None,
    Data(&'a [u8]),
    CloseNotify,
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    #[cfg(target_os = "linux")]
    pub fn get_socket(&self) -> &S {
        &self.socket
    }

    /// Returns when the handshake is complete.
    pub async fn connect(
        config: Arc<ClientConfig>,
        server_name: ServerName<'static>,
        socket: S,
    ) -> io::Result<Self> {
        let connection = UnbufferedClientConnection::new(config, server_name);
        let mut stream = Self {
            socket,
            ciphertext: BytesMut::new(),
            plaintext: BytesMut::new(),
            output: BytesMut::new(),
            has_peer_closed: false,
            connection: connection.map_err(io::Error::other)?,
        };
        poll_fn(|context| stream.poll_handshake(context)).await?;
        Ok(stream)
    }

    fn poll_handshake(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            let result = self.process_records(None, Message::None);
            // After a failure, `output` has the alert for the peer.
            let sending = self.poll_send(context);
            result?;
            ready!(sending)?;
            if !self.connection.is_handshaking() {
                return Poll::Ready(Ok(()));
            }
            if self.has_peer_closed {
                return Poll::Ready(Err(build_eof_error()));
            }
            ready!(self.poll_receive(context))?;
        }
    }

    /// Decrypts the complete records of `ciphertext`, until `target` is full. Appends rustls's replies
    /// to `output`, and then `message`. Without a `target`, `plaintext` gets the application data.
    fn process_records(
        &mut self,
        mut target: Option<&mut ReadBuf>,
        message: Message,
    ) -> io::Result<()> {
        let mut is_done = false;
        while !is_done {
            let UnbufferedStatus { mut discard, state } =
                self.connection.process_tls_records(&mut self.ciphertext);
            match state {
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(record) = traffic.next_record() {
                        let record = record.map_err(convert_error)?;
                        let mut payload = record.payload;
                        if let Some(target) = &mut target {
                            move_bytes(&mut payload, target);
                            is_done = target.remaining() == 0;
                        }
                        self.plaintext.extend_from_slice(payload);
                        discard += record.discard;
                    }
                }
                Ok(ConnectionState::EncodeTlsData(mut data)) => {
                    append_records(&mut self.output, 0, |buffer| data.encode(buffer))?;
                }
                // Later records follow those in `output`, so they need not wait for the socket.
                Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
                Ok(ConnectionState::PeerClosed) => self.has_peer_closed = true,
                Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                    match message {
                        Message::None => {}
                        Message::Data(bytes) => {
                            let length = bytes.len() + RECORD_OVERHEAD_BYTES;
                            append_records(&mut self.output, length, |buffer| {
                                traffic.encrypt(bytes, buffer)
                            })?;
                        }
                        Message::CloseNotify => {
                            append_records(&mut self.output, RECORD_OVERHEAD_BYTES, |buffer| {
                                traffic.queue_close_notify(buffer)
                            })?;
                        }
                    }
                    is_done = true;
                }
                Ok(_) if matches!(message, Message::Data(_)) => {
                    return Err(io::ErrorKind::NotConnected.into());
                }
                Ok(_) => is_done = true,
                Err(error) => {
                    self.ciphertext.advance(discard);
                    self.append_alert();
                    return Err(convert_error(error));
                }
            }
            self.ciphertext.advance(discard);
        }
        release_if_empty(&mut self.ciphertext);
        Ok(())
    }

    /// Appends the alert that rustls has queued for an error, if any.
    #[cold]
    fn append_alert(&mut self) {
        if self.connection.wants_write()
            && let Ok(ConnectionState::EncodeTlsData(mut data)) = self
                .connection
                .process_tls_records(&mut self.ciphertext)
                .state
        {
            // The caller reports the error that caused the alert.
            let _ = append_records(&mut self.output, 0, |buffer| data.encode(buffer));
        }
    }

    /// Appends the socket's bytes to `ciphertext`. rustls bounds the incomplete message before them.
    fn poll_receive(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut buffer = std::mem::take(&mut self.ciphertext);
        buffer.reserve(match buffer.len() {
            length if length < RECEIVE_BYTES / 2 => RECEIVE_BYTES - length,
            _ => RECEIVE_BYTES,
        });
        let result = pin!(self.socket.read_buf(&mut buffer)).poll(context);
        if !buffer.is_empty() {
            self.ciphertext = buffer;
        }
        Poll::Ready(match ready!(result)? {
            0 => Err(build_eof_error()),
            _ => Ok(()),
        })
    }

    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.output.advance(length),
            }
        }
        release_if_empty(&mut self.output);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    /// The stream ends only with the peer's `close_notify`, so a truncated one is an error.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = target.filled().len();
        if !self.plaintext.is_empty() {
            move_bytes(&mut self.plaintext, target);
            release_if_empty(&mut self.plaintext);
        }
        while target.remaining() > 0 {
            if !self.ciphertext.is_empty() {
                self.process_records(Some(target), Message::None)?;
            }
            if target.filled().len() > initial_length || self.has_peer_closed {
                break;
            }
            ready!(self.poll_receive(context))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    /// The bytes reach the socket at the next write or flush.
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(context))?;
        let length = bytes.len().min(MAX_WRITE_BYTES);
        self.process_records(None, Message::Data(&bytes[..length]))?;
        Poll::Ready(Ok(length))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // rustls sends only one `close_notify`, however often this is polled.
        self.process_records(None, Message::CloseNotify)?;
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// An error of a function that writes records to a buffer.
trait RecordError: std::error::Error + Send + Sync + 'static {
    /// Returns the size that the buffer needs, if that is the cause.
    fn get_shortage(&self) -> Option<InsufficientSizeError>;
}

impl RecordError for EncodeError {
    fn get_shortage(&self) -> Option<InsufficientSizeError> {
        match self {
            Self::InsufficientSize(shortage) => Some(*shortage),
            _ => None,
        }
    }
}

impl RecordError for EncryptError {
    fn get_shortage(&self) -> Option<InsufficientSizeError> {
        match self {
            Self::InsufficientSize(shortage) => Some(*shortage),
            _ => None,
        }
    }
}

/// Appends the bytes of `write_records`, which needs a buffer of about `length` bytes.
fn append_records<E: RecordError>(
    output: &mut BytesMut,
    mut length: usize,
    mut write_records: impl FnMut(&mut [u8]) -> Result<usize, E>,
) -> io::Result<()> {
    let start = output.len();
    loop {
        output.resize(start + length, 0);
        let result = write_records(&mut output[start..]);
        output.truncate(start + result.as_ref().map_or(0, |length| *length));
        match result {
            Ok(_) => return Ok(()),
            Err(error) => match error.get_shortage() {
                Some(shortage) if shortage.required_size > length => {
                    length = shortage.required_size;
                }
                _ => return Err(io::Error::other(error)),
            },
        }
    }
}

/// Moves as much of `source` as fits. `source` is contiguous.
fn move_bytes(source: &mut impl Buf, target: &mut ReadBuf) {
    let length = source.remaining().min(target.remaining());
    target.put_slice(&source.chunk()[..length]);
    source.advance(length);
}

fn release_if_empty(buffer: &mut BytesMut) {
    if buffer.is_empty() {
        *buffer = BytesMut::new();
    }
}

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

fn build_eof_error() -> io::Error {
    let message = "the peer closed the connection without a TLS close_notify";
    io::Error::new(io::ErrorKind::UnexpectedEof, message)
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::default_provider;
    use rustls::version::{TLS12, TLS13};
    use rustls::{RootCertStore, ServerConfig, SupportedProtocolVersion};
    use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
    use tokio_rustls::TlsAcceptor;

    use super::*;

    type ServerStream = tokio_rustls::server::TlsStream<DuplexStream>;

    /// The pipe between the two streams holds `pipe_bytes`. The certificate is for `localhost`.
    async fn connect_streams(
        version: &'static SupportedProtocolVersion,
        pipe_bytes: usize,
        server_name: &'static str,
    ) -> (
        io::Result<TlsStream<DuplexStream>>,
        io::Result<ServerStream>,
    ) {
        let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let private_key = identity.signing_key.serialize_der().try_into().unwrap();
        let mut server_config = ServerConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[version])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], private_key)
            .unwrap();
        // The server would wait until its tickets are read, which the client does after its handshake.
        server_config.send_tls13_tickets = usize::from(pipe_bytes > 1_000);
        // Handshake messages then span records too.
        server_config.max_fragment_size = (pipe_bytes < 1_000).then_some(100);
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let client_config = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let (client, server) = duplex(pipe_bytes);
        tokio::join!(
            TlsStream::connect(
                client_config.into(),
                server_name.try_into().unwrap(),
                client
            ),
            TlsAcceptor::from(Arc::new(server_config)).accept(server)
        )
    }

    fn build_content(length: usize) -> Vec<u8> {
        (0..length).map(|index| (index % 251) as u8).collect()
    }

    #[tokio::test]
    async fn messages_survive_any_segmentation_and_key_updates_and_leave_no_buffer() {
        let (request, response) = (build_content(40_000), build_content(200_000));
        for version in [&TLS12, &TLS13] {
            for (pipe_bytes, read_bytes) in [(7, 4_099), (5_000, 100), (1 << 20, 70_000)] {
                let (client, server) = connect_streams(version, pipe_bytes, "localhost").await;
                let (mut client, mut server) = (client.unwrap(), server.unwrap());
                for _ in 0..3 {
                    let exchange_messages = async {
                        client.write_all(&request).await.unwrap();
                        client.flush().await.unwrap();
                        let mut actual = vec![0; response.len()];
                        for part in actual.chunks_mut(read_bytes) {
                            client.read_exact(part).await.unwrap();
                        }
                        assert!(actual == response);
                    };
                    let answer_request = async {
                        let mut actual = vec![0; request.len()];
                        server.read_exact(&mut actual).await.unwrap();
                        assert!(actual == request);
                        if version == &TLS13 {
                            server.get_mut().1.refresh_traffic_keys().unwrap();
                        }
                        server.write_all(&response).await.unwrap();
                        server.flush().await.unwrap();
                    };
                    tokio::join!(exchange_messages, answer_request);
                    let buffers = [&client.ciphertext, &client.plaintext, &client.output];
                    assert_eq!(buffers.map(BytesMut::capacity), [0; 3]);
                }
            }
        }
    }

    #[tokio::test]
    async fn only_close_notify_ends_the_stream_without_an_error() {
        for sends_close_notify in [true, false] {
            let (client, server) = connect_streams(&TLS13, 1 << 20, "localhost").await;
            let (mut server, mut actual) = (server.unwrap(), Vec::new());
            server.write_all(b"body").await.unwrap();
            if sends_close_notify {
                server.shutdown().await.unwrap();
            }
            drop(server);
            let result = client.unwrap().read_to_end(&mut actual).await;
            let expected = (!sends_close_notify).then_some(io::ErrorKind::UnexpectedEof);
            assert_eq!(result.err().map(|error| error.kind()), expected);
            assert_eq!(actual, b"body");
        }
    }

    #[tokio::test]
    async fn shutdown_sends_close_notify() {
        let (client, server) = connect_streams(&TLS13, 1 << 20, "localhost").await;
        client.unwrap().shutdown().await.unwrap();
        assert_eq!(server.unwrap().read(&mut [0]).await.unwrap(), 0);
    }

    #[tokio::test]
    async fn a_forged_record_is_an_error() {
        let (client, server) = connect_streams(&TLS13, 1 << 20, "localhost").await;
        let (mut socket, _) = server.unwrap().into_inner();
        let record = [&[23, 3, 3, 0, 32][..], &[0; 32]].concat();
        socket.write_all(&record).await.unwrap();
        let error = client.unwrap().read(&mut [0]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }

    #[tokio::test]
    async fn a_certificate_for_another_name_fails_the_handshake_with_an_alert() {
        let (client, server) = connect_streams(&TLS13, 1 << 20, "example.com").await;
        let client_error = client.err().unwrap().to_string();
        assert!(client_error.contains("certificate"), "{client_error}");
        let server_error = server.unwrap_err().to_string();
        assert!(server_error.contains("BadCertificate"), "{server_error}");
    }
}
