//! Serves one connection: executes each request and applies latency and faults to its reply.
//!
//! A request takes effect when it arrives, and its whole latency passes before the reply. A read
//! therefore returns the oldest data that a linearizable store may return.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use http::Method;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::partitioning::REDIRECTED_PARAMETER;
use crate::request::Request;
use crate::response::{Corruption, Delivery, Response};
use crate::s3::{self, S3Error};
use crate::server::State;
use crate::tls::{MAX_REQUESTS_PER_CONNECTION, Stream, accept_stream};
use crate::{Fault, LatencyProfile, RequestCounts, catalog, control};

const READ_BUFFER_BYTES: usize = 2048;

pub(crate) struct Connection {
    state: Arc<State>,
    stream: BufReader<Stream>,
    id: u64,
    /// The requests that may follow the current one.
    remaining_request_count: u64,
}

impl Connection {
    /// Serves requests until the client or a fault closes the connection.
    pub async fn serve(state: Arc<State>, stream: std::net::TcpStream, id: u64) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let stream = accept_stream(TcpStream::from_std(stream)?, state.tls.as_ref()).await?;
        let remaining_request_count = match stream {
            Stream::Left(_) => u64::MAX,
            Stream::Right(_) => MAX_REQUESTS_PER_CONNECTION,
        };
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let mut connection = Self {
            state,
            stream,
            id,
            remaining_request_count,
        };
        loop {
            let request = match Request::read(&mut connection.stream).await {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    let response = S3Error::new(400, "BadRequest", error).into_response();
                    return connection
                        .send_now(response.with_header("Connection", "close"))
                        .await;
                }
                result => result?,
            };
            connection.remaining_request_count -= 1;
            let mut keep_alive = request.keep_alive && connection.remaining_request_count > 0;
            match request.path.strip_prefix(control::PATH_PREFIX) {
                // These can block, as the S3 requests that cause them do.
                Some(resource) if resource.starts_with("peer/") => {
                    let (state, resource) = (connection.state.clone(), resource.to_owned());
                    let handle = move || control::handle_request(&state, &resource, &request);
                    let response = tokio::task::spawn_blocking(handle).await?;
                    connection.send_now(response).await?
                }
                Some(resource) => {
                    let response = control::handle_request(&connection.state, resource, &request);
                    connection.send_now(response).await?
                }
                None if request.is_forwarded() => {
                    connection.serve_forwarded_request(request).await?
                }
                None if request.get_parameter(REDIRECTED_PARAMETER).is_some() => {
                    connection.serve_redirected_read(request).await?
                }
                None => keep_alive &= connection.emulate_request(Arc::new(request)).await?,
            }
            if !keep_alive {
                return connection.stream.shutdown().await;
            }
        }
    }

    async fn send_now(&mut self, response: Response) -> io::Result<()> {
        self.send_response(response, &Delivery::without_delay())
            .await
            .map(drop)
    }

    async fn send_response(
        &mut self,
        mut response: Response,
        delivery: &Delivery,
    ) -> io::Result<Duration> {
        if self.remaining_request_count == 0 {
            response = response.with_header("Connection", "close");
        }
        response.send(self.stream.get_mut(), delivery).await
    }

    /// The emulator that forwarded `request` counts it, and applies latency and faults.
    async fn serve_forwarded_request(&mut self, request: Request) -> io::Result<()> {
        let delivery = Delivery {
            includes_body: request.method != Method::HEAD,
            ..Delivery::without_delay()
        };
        let response = execute_request(&self.state, &Arc::new(request)).await?;
        self.send_response(response, &delivery).await.map(drop)
    }

    /// The emulator that redirected `request` has counted it, but not its bytes.
    async fn serve_redirected_read(&mut self, request: Request) -> io::Result<()> {
        let (state, request) = (&self.state, Arc::new(request));
        let delivery = Delivery {
            bytes_per_second: state.profile.read().bytes_per_second.map(NonZeroU64::get),
            includes_body: request.method != Method::HEAD,
            ..Delivery::without_delay()
        };
        let response = execute_request(state, &request).await?;
        let counts = RequestCounts {
            get_bytes: delivery.count_body_bytes(&response),
            ..RequestCounts::default()
        };
        (state.recorder).add_counts(request.split_path().0, self.id, counts);
        self.send_response(response, &delivery).await.map(drop)
    }

    /// Serves an S3 or catalog request. Returns whether the connection stays open.
    async fn emulate_request(&mut self, request: Arc<Request>) -> io::Result<bool> {
        let state = &self.state;
        let uptime = state.start_time.elapsed();
        let record = state.recorder.log_arrival(&request, self.id, uptime);
        let is_s3 = !is_catalog_request(&request);
        let profile = if is_s3 {
            *state.profile.read()
        } else {
            LatencyProfile::default()
        };
        let rule = state.faults.find_rule(&request);
        let is_throttled = rule.is_none()
            && is_s3
            && s3::is_object_read(&request)
            && !has_pooled_limit(state, &request)
            && !state.throttle.admit_request(
                &request.path,
                false,
                profile.max_gets_per_second_per_prefix,
                uptime,
            );
        let fault = rule
            .as_ref()
            .map(|active| active.rule.fault)
            .or(is_throttled.then_some(Fault::Error { status: 503 }));

        let mut delivery = self.plan_delivery(&request, &profile, fault, uptime);
        let is_tls = matches!(self.stream.get_ref(), Stream::Right(_));
        let peers = state.peers.as_ref().filter(|_| is_s3 && fault.is_none());
        let response = match peers.and_then(|peers| peers.build_redirect(state, &request, is_tls)) {
            Some(redirect) => Some(redirect),
            None => execute_with_fault(state, &request, fault).await?,
        };
        if is_s3 {
            let response_bytes = response
                .as_ref()
                .map_or(0, |response| delivery.count_body_bytes(response));
            let is_refused = response.as_ref().is_some_and(|it| it.status == 503);
            let counts = RequestCounts {
                throttled: (is_refused && rule.is_none()).into(),
                faults: rule.is_some().into(),
                ..RequestCounts::from_request(&request, response_bytes)
            };
            state
                .recorder
                .add_counts(request.split_path().0, self.id, counts);
        }
        if let (Some(record), Some(response)) = (&record, &response) {
            let mut record = record.lock();
            record.status = Some(response.status);
            record.range = (response.status == 206).then(|| response.range.clone());
        }
        if let (Some(rule), Some(Fault::HoldReply)) = (rule, fault) {
            rule.hold_until_removed().await;
            delivery.first_byte_time = delivery.first_byte_time.max(Instant::now());
        }
        let Some(response) = response else {
            return Ok(false);
        };
        if let Some(record) = record {
            record.lock().reply_us =
                Some((delivery.first_byte_time - state.start_time).as_micros() as u64);
        }
        let delay = self.send_response(response, &delivery).await?;
        if is_s3 && s3::is_object_read(&request) {
            (self.state.recorder).add_delay(request.split_path().0, delay);
        }
        Ok(fault != Some(Fault::Truncate))
    }

    fn plan_delivery(
        &self,
        request: &Request,
        profile: &LatencyProfile,
        fault: Option<Fault>,
        uptime: Duration,
    ) -> Delivery {
        let bytes_per_second = match fault {
            Some(Fault::Bandwidth { bytes_per_second }) => Some(bytes_per_second.get()),
            _ => profile.bytes_per_second.map(NonZeroU64::get),
        };
        let upload_seconds =
            bytes_per_second.map_or(0.0, |rate| request.body.len() as f64 / rate as f64);
        let mut latency = profile.sample_latency(&mut rand::rng(), &request.path, self.id, uptime)
            + Duration::from_secs_f64(upload_seconds);
        if let Some(Fault::DelayRequest { delay_ms } | Fault::DelayReply { delay_ms }) = fault {
            latency += Duration::from_millis(delay_ms.into());
        }
        if let Some(Fault::Slow { factor }) = fault {
            latency *= factor.into();
        }
        Delivery {
            first_byte_time: self.state.start_time + uptime + latency,
            bytes_per_second,
            includes_body: request.method != Method::HEAD,
            corruption: match fault {
                Some(Fault::Truncate) => Some(Corruption::Truncate),
                Some(Fault::FlipBit) => Some(Corruption::FlipBit),
                _ => None,
            },
        }
    }
}

/// Returns `None` if the connection is to be closed without a reply.
async fn execute_with_fault(
    state: &Arc<State>,
    request: &Arc<Request>,
    fault: Option<Fault>,
) -> io::Result<Option<Response>> {
    match fault {
        Some(Fault::Disconnect) => return Ok(None),
        Some(Fault::Error { status }) => return Ok(Some(build_injected_error(request, status))),
        Some(Fault::DelayRequest { delay_ms }) => {
            tokio::time::sleep(Duration::from_millis(delay_ms.into())).await
        }
        _ => {}
    }
    let mut response = execute_request(state, request).await?;
    match fault {
        Some(Fault::LoseReply) => return Ok(None),
        Some(Fault::ReplaceReply { status }) => response = build_injected_error(request, status),
        Some(Fault::ShortBody) => {
            response.range.end = response.range.start + response.content_length() / 2
        }
        _ => {}
    }
    Ok(Some(response))
}

/// Executes object reads on this thread. Every other request can block, so it uses a thread pool.
async fn execute_request(state: &Arc<State>, request: &Arc<Request>) -> io::Result<Response> {
    let is_object_read = !is_catalog_request(request) && s3::is_object_read(request);
    if let Some(replica) = &state.replica {
        if is_object_read
            && let Some(response) =
                state.read_shared_object(&request.path, || state.s3.handle_request(request))
        {
            return Ok(response);
        }
        return Box::pin(replica.forward_request(request)).await;
    }
    if let Some(peers) = state.peers.as_ref().filter(|_| !request.is_forwarded())
        && let Some(response) = Box::pin(peers.route_request(state, request)).await?
    {
        return Ok(response);
    }
    if is_object_read
        && has_pooled_limit(state, request)
        && !(state.throttle).admit_request(&request.path, true, None, state.start_time.elapsed())
    {
        return Ok(build_injected_error(request, 503));
    }
    let virtual_objects = state.store.virtual_objects.as_ref();
    if is_object_read
        && virtual_objects.is_none_or(|objects| !objects.source.needs_preparation(&request.path))
    {
        return Ok(state.s3.handle_request(request));
    }
    let (state, request) = (state.clone(), request.clone());
    let task = tokio::task::spawn_blocking(move || {
        match request.path.strip_prefix(catalog::PATH_PREFIX) {
            Some(resource) => state.catalog.handle_request(resource, &request),
            None => state.s3.handle_request(&request),
        }
    });
    Ok(task.await?)
}

fn has_pooled_limit(state: &State, request: &Request) -> bool {
    let path = &request.path;
    state.throttle.has_pooled_limit(path)
        && (state.peers.as_ref()).is_some_and(|it| it.partitioning.find_owner(path) == 0)
        && !state.store.is_virtual(path)
}

fn is_catalog_request(request: &Request) -> bool {
    request.path.starts_with(catalog::PATH_PREFIX)
}

fn build_injected_error(request: &Request, status: u16) -> Response {
    let message = format!("emulated failure with status {status}");
    if is_catalog_request(request) {
        return catalog::RestError::new(status, "InjectedFault", message).into_response();
    }
    let code = match status {
        400 => "RequestTimeout",
        403 => "AccessDenied",
        404 => "NoSuchKey",
        409 => "ConditionalRequestConflict",
        412 => "PreconditionFailed",
        429 | 503 => "SlowDown",
        _ => "InternalError",
    };
    S3Error::new(status, code, message).into_response()
}
