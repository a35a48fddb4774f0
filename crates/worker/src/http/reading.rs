//! Reading the parts of an HTTP request, none of which can be trusted.

use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, Uri};
use futures::StreamExt;
use leaseflow_protocol::Id;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::{Code, Problem};
use percent_encoding::percent_decode_str;

use crate::limits::{MemoryBudget, Reservation};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// How much of an unwanted body is read and dropped. Closing a socket on unread
/// bytes resets it, and the client would see that instead of the reason.
const DISCARDED_BYTES_MAX: usize = 256 << 20;

/// What follows `/v1/COLLECTION/` in the path, still encoded.
pub(super) fn path_tail(uri: &Uri) -> &str {
    uri.path().splitn(4, '/').nth(3).unwrap_or_default()
}

pub(super) fn decode(encoded: &str) -> Result<String, Problem> {
    let decoded = percent_decode_str(encoded).decode_utf8();
    decoded.map(String::from).map_err(|_| malformed("the path must be percent-encoded UTF-8"))
}

/// The id as it was sent. The engine checks its length and its characters.
pub(super) fn id(headers: &HeaderMap) -> Result<Option<Id>, Problem> {
    let first_sent_ms = first_sent_ms(headers)?;
    Ok(only(headers, "idempotency-key")?.map(|name| Id { name: name.into(), first_sent_ms }))
}

pub(super) fn first_sent_ms(headers: &HeaderMap) -> Result<Option<u64>, Problem> {
    let parsed = only(headers, "leaseflow-first-sent")?.map(str::parse).transpose();
    parsed
        .map_err(|_| malformed("Leaseflow-First-Sent must be a whole number of Unix milliseconds"))
}

/// A trace that is malformed is no reason to refuse a request.
pub(super) fn traceparent(headers: &HeaderMap) -> Option<String> {
    only(headers, "traceparent").ok()?.map(str::to_owned)
}

pub(super) fn timeout_ms(headers: &HeaderMap) -> Result<u32, Problem> {
    let Some(text) = only(headers, "leaseflow-timeout-ms")? else { return Ok(TIMEOUT_MS_DEFAULT) };
    match text.parse::<u64>() {
        Ok(timeout_ms) => Ok(u32::try_from(timeout_ms).unwrap_or(u32::MAX)),
        Err(_) => Err(malformed("Leaseflow-Timeout-Ms must be a whole number of milliseconds")),
    }
}

fn only<'a>(headers: &'a HeaderMap, name: &'static str) -> Result<Option<&'a str>, Problem> {
    let mut values = headers.get_all(name).into_iter();
    match (values.next().map(|value| value.to_str()), values.next()) {
        (None, _) => Ok(None),
        (Some(Ok(text)), None) => Ok(Some(text)),
        _ => Err(malformed(format!("the {name} header must be sent once, in visible ASCII"))),
    }
}

/// Reads a body of at most `bytes_max`. Only bytes that have arrived are
/// charged to `memory`, so announcing a large body reserves nothing.
pub(super) async fn body(
    body: Body,
    bytes_max: usize,
    memory: &MemoryBudget,
) -> Result<(Vec<u8>, Reservation), Problem> {
    let reading = async {
        let mut chunks = body.into_data_stream();
        let mut kept = memory.reserve(0).map(|reservation| (Vec::new(), reservation));
        let mut seen_bytes = 0;
        while seen_bytes <= DISCARDED_BYTES_MAX
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(|error| malformed(format!("the body broke off: {error}")))?;
            seen_bytes += chunk.len();
            if seen_bytes > bytes_max {
                let message = format!("the body is over the limit of {bytes_max} bytes");
                kept = Err(Problem::new(Code::TooLarge, message));
            }
            kept = kept.and_then(|(mut bytes, mut reservation)| {
                memory.grow(&mut reservation, chunk.len())?;
                bytes.extend_from_slice(&chunk);
                Ok((bytes, reservation))
            });
        }
        kept
    };
    let late = |_| Err(malformed(format!("the body did not arrive within {BODY_TIMEOUT:?}")));
    tokio::time::timeout(BODY_TIMEOUT, reading).await.unwrap_or_else(late)
}

pub(super) fn malformed(message: impl Into<String>) -> Problem {
    Problem::new(Code::BadRequest, message)
}
