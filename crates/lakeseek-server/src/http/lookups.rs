//! The `rows`, `rows:batch`, `aggregate` and `summary` endpoints.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::Duration;

use http::request::Parts;
use http::{HeaderValue, Method};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use lakeseek_query::{
    ErrorCode, IndexService, LookupError, Operation, Outcome, Query, build_shortage_error,
};
use lakeseek_runtime::Reservation;
use lakeseek_types::redaction::{redact_serde_message, redact_urls};
use lakeseek_types::wire::{KEY_ENCODING_HEADER, KeyText, LookupRequest, headers};
use prometheus::{HistogramVec, IntCounterVec, register_histogram_vec, register_int_counter_vec};

use super::Api;
use super::forwarding::{ForwardingCause, Lookup};
use super::negotiation::choose_format;
use super::request_id::RequestId;
use super::response::{EncodedAnswer, HttpResponse, build_answer, get_status};
use crate::auth::Caller;
use crate::config::Limits;
use crate::encode::{Format, encode_content};
use crate::telemetry::LookupSpan;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of connections bounds the memory of smaller bodies.
const MAX_UNRESERVED_BODY_BYTES: u64 = 16 << 10;

static LOOKUPS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "lakeseek_lookups_total",
        "Lookups by outcome: ok, cached or the refusal's code",
        &["index", "outcome"]
    )
    .expect("the metric name is unique")
});
static DURATION: LazyLock<HistogramVec> = LazyLock::new(|| {
    let buckets = vec![
        0.001, 0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.06, 0.08, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 5.0,
    ];
    register_histogram_vec!(
        "lakeseek_lookup_duration_seconds",
        "Time from a lookup's arrival to its answer",
        &["index"],
        buckets
    )
    .expect("the metric name is unique")
});

pub(super) async fn handle_lookup(
    api: &Api,
    caller: &Caller,
    index: &str,
    operation: Operation,
    head: &Parts,
    body: Incoming,
    (request_id, round_trip): (RequestId, Duration),
) -> Result<HttpResponse, LookupError> {
    let service = api.find_index(index)?;
    let limits = &api.config.limits;
    let mut is_starting = false;
    let result = async {
        // It also covers the parsed request, for as long as the lookup waits.
        let mut request_memory = api.context.memory.create_empty_reservation();
        let mut request = read_request(head, body, limits, &mut request_memory).await?;
        let format = match operation {
            Operation::Summary => Format::Json,
            _ => choose_format(&head.headers),
        };
        request.explain = request.explain.filter(|_| format == Format::Json);
        let mut query = Query::new(operation, request, &api.engine.settings)?;
        let key_columns = &service.get_configured_definition().key_columns;
        query.permission = caller.find_key_permission(key_columns)?;
        query.caller_hash = caller.get_share_hash();
        query.read_account = Some(caller.read_account.clone());
        if let Some(value) = head.headers.get(KEY_ENCODING_HEADER) {
            let encodings = value.as_bytes().split(|byte| *byte == b',');
            let parse_name = |name: &[u8]| (name != b"any").then_some(name == b"base64");
            query.binary_parts = encodings.map(<[u8]>::trim_ascii).map(parse_name).collect();
        }
        query.client_round_trip = round_trip;
        let find_key_codec = || service.versions.get_last_active()?.find_key_codec();
        let key_count = query.iter_requested_keys().len();
        caller.charge_lookups(key_count, query.permission.as_ref(), find_key_codec)?;
        let span = LookupSpan::start(&head.headers, index, &mut query);
        let lookup = Lookup {
            api,
            index_name: index,
            index: &api.indexes[index],
            query: &query,
            format,
        };
        let cause = lookup.find_forwarding_cause();
        is_starting = cause == Some(ForwardingCause::Starting);
        let result = lookup.answer_or_forward(cause).await;
        if result.is_ok() {
            DURATION
                .with_label_values(&[index])
                .observe(query.record_answer(&api.engine.settings).as_secs_f64());
        }
        if let Some(span) = span {
            let answer = result.as_ref().map_err(|error| error.code);
            span.finish(
                &query,
                answer.map(|it| (&it.snapshot, it.output.row_count, it.is_cached)),
            );
        }
        Ok::<_, LookupError>((result?, format))
    }
    .await;
    let outcome = match &result {
        Ok((answer, _)) if answer.is_cached => "cached",
        Ok(_) => "ok",
        Err(error) => {
            api.refusals.record_refusal(index, request_id, error);
            error.code.into()
        }
    };
    LOOKUPS.with_label_values(&[index, outcome]).inc();
    match result {
        Ok((mut answer, format)) => {
            if caller.is_key_scoped() {
                hide_file_paths(&mut answer);
            }
            let mut response = build_answer(answer, format);
            if is_starting {
                let value = HeaderValue::from_static("starting");
                response.headers_mut().insert(headers::NODE_STATE, value);
            }
            Ok(response)
        }
        Err(mut error)
            if get_status(error.code).is_server_error()
                || error.code == ErrorCode::UnreadableFile =>
        {
            error.message = match caller.is_key_scoped() {
                true if error.code == ErrorCode::UnreadableFile => {
                    "a file that may hold the key's rows cannot be read".into()
                }
                true => "the lookup cannot be answered now; retry".into(),
                false => redact_urls(&error.message),
            };
            Err(error)
        }
        Err(error) => Err(error),
    }
}

pub(super) async fn answer_and_encode(
    api: &Api,
    index: &str,
    service: &IndexService,
    query: &Query,
    format: Format,
) -> Result<EncodedAnswer, LookupError> {
    let find_cached = |fingerprint| api.results.get(fingerprint, format);
    let mut answer = service.answer_query(query, &find_cached).await?;
    let is_cached = matches!(answer.outcome, Outcome::Cached(_));
    let mut output = match answer.outcome {
        Outcome::Cached(output) => output,
        Outcome::Computed(result) => {
            let is_cacheable = result.has_decoded_rows();
            let batch_keys = (query.operation == Operation::Batch)
                .then(|| Vec::from_iter(query.iter_requested_keys().cloned()));
            let max_bytes = api.engine.settings.limits.max_response_size.as_u64() as usize;
            let memory = query.create_body_memory();
            let encode = move |content| {
                encode_content(content, format, batch_keys.as_deref(), max_bytes, memory)
            };
            let output = service.finish_lookup(query, result, encode).await?;
            if is_cacheable {
                api.refusals.record_answer(index);
            }
            if is_cacheable && output.body.len() <= max_bytes {
                api.results.record_miss(
                    answer.fingerprint,
                    format,
                    &output,
                    index,
                    answer.keys.iter(),
                );
            }
            output
        }
    };
    drop(answer.keys);
    api.engine
        .settings
        .limits
        .check_response_size(output.body.len())?;
    output.body = query.reserve_response(output.body)?;
    if let Some(explain) = &mut answer.explain {
        explain.total_ms = query.arrival.elapsed().as_micros() as f64 / 1_000.0;
    }
    Ok(EncodedAnswer {
        snapshot: answer.snapshot,
        output,
        is_cached,
        explain: answer.explain,
    })
}

/// Numbers the files in `explain`, whose paths can hold partition values and bucket names.
fn hide_file_paths(answer: &mut EncodedAnswer) {
    let mut numbers = HashMap::new();
    for read in answer
        .explain
        .iter_mut()
        .flat_map(|explain| &mut explain.reads)
    {
        let next_number = numbers.len() + 1;
        let number = numbers.entry(read.path.clone()).or_insert(next_number);
        read.path = format!("file-{number}");
    }
}

async fn read_request(
    head: &Parts,
    body: Incoming,
    limits: &Limits,
    memory: &mut Reservation,
) -> Result<LookupRequest, LookupError> {
    let query_string = head.uri.query().unwrap_or_default();
    if head.method != Method::POST {
        if !body.is_end_stream() && !read_empty_body(body).await {
            return Err(ErrorCode::BadRequest
                .with_message("a GET request takes its parameters in the URL, not in a body"));
        }
        // Decoding would replace invalid bytes, and so look up another key.
        if percent_encoding::percent_decode_str(query_string)
            .decode_utf8()
            .is_err()
        {
            return Err(ErrorCode::BadRequest.with_message("the query string is not UTF-8"));
        }
        return parse_query_string(query_string);
    }
    if !query_string.is_empty() {
        return Err(ErrorCode::BadRequest
            .with_message("a POST request takes its parameters in the JSON body, not in the URL"));
    }
    let max_bytes = limits.max_request_size.as_u64();
    // The body exists as received and as concatenated.
    let byte_count = 2 * body.size_hint().upper().unwrap_or(max_bytes).min(max_bytes);
    if byte_count > MAX_UNRESERVED_BODY_BYTES && !memory.try_resize_for_client(byte_count) {
        // A client that is still sending would get a reset in place of the refusal.
        let mut body = Limited::new(body, max_bytes as usize);
        let discard_body = async { while let Some(Ok(_)) = body.frame().await {} };
        let _ = tokio::time::timeout(BODY_TIMEOUT, discard_body).await;
        return Err(build_shortage_error());
    }
    let collect = Limited::new(body, max_bytes as usize).collect();
    let bytes = match tokio::time::timeout(BODY_TIMEOUT, collect)
        .await
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
    {
        Ok(collected) => collected.to_bytes(),
        Err(error) if error.is::<LengthLimitError>() => {
            return Err(ErrorCode::RequestTooLarge.with_message(format_args!(
                "the body exceeds limits.max_request_size ({})",
                limits.max_request_size
            )));
        }
        Err(error) => {
            return Err(
                ErrorCode::BadRequest.with_message(format_args!("cannot read the body: {error}"))
            );
        }
    };
    serde_json::from_slice(&bytes).map_err(|error| {
        ErrorCode::BadRequest
            .with_message(redact_serde_message(&format!("invalid JSON body: {error}")))
    })
}

/// The parameter `key` is repeated for each part of a key.
fn parse_query_string(text: &str) -> Result<LookupRequest, LookupError> {
    let deserialize_pairs = |text: &str| {
        let pairs = url::form_urlencoded::parse(text.as_bytes());
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs)).map_err(
            |error| {
                ErrorCode::BadRequest.with_message(format_args!("invalid query string: {error}"))
            },
        )
    };
    if text
        .split('&')
        .filter(|pair| pair.starts_with("key"))
        .count()
        < 2
    {
        return deserialize_pairs(text);
    }
    let (mut parts, mut other_pairs) = (Vec::new(), String::with_capacity(text.len()));
    for pair in text.split('&') {
        match url::form_urlencoded::parse(pair.as_bytes()).next() {
            Some((name, value)) if name == "key" => parts.push(value.into_owned()),
            _ => other_pairs.extend([pair, "&"]),
        }
    }
    Ok(LookupRequest {
        key: Some(KeyText(parts.into())),
        ..deserialize_pairs(&other_pairs)?
    })
}

/// Returns whether `body`, whose length may be undeclared, ended without a byte.
async fn read_empty_body(body: Incoming) -> bool {
    let collect = Limited::new(body, 0).collect();
    matches!(tokio::time::timeout(BODY_TIMEOUT, collect).await, Ok(Ok(_)))
}
