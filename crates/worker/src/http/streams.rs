//! Answers that are streamed, and how a client can tell that it has all of one.
//!
//! A failure breaks a stream off before its last chunk. Any hop that has no chunks hides that, so a
//! client may also ask for a last line.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use leaseflow_net::lines::{END_LINE, JSON_LINES, MARKED_JSON_LINES};
use leaseflow_protocol::request::Problem;
use tokio::time::sleep;

use super::call::{Call, malformed};
use crate::clients::limits::STREAM_PATIENCE;

pub(super) fn check_can_stream(call: &Call) -> Result<(), Problem> {
    // It has no chunks, so a stream that breaks off would end just as a whole one does.
    if call.version < Version::HTTP_11 {
        let advice = "use HTTP/1.1, as with `proxy_http_version 1.1` in nginx";
        return Err(malformed(format!("HTTP/1.0 cannot show that a stream is whole; {advice}")));
    }
    Ok(())
}

/// Closes the connection if its stream, which has `state`, lies unread while `is_due` holds. It is
/// not polled then, so nothing else would free what it has in hand.
pub(super) fn hang_up_if<State: Send + Sync + 'static>(
    call: &Call,
    state: &Arc<State>,
    is_due: impl Fn(&State) -> bool + Send + 'static,
) {
    let (state, connection) = (Arc::downgrade(state), call.connection.clone());
    call.shell.tasks.spawn(async move {
        while let Some(is_due) = state.upgrade().map(|state| is_due(&state)) {
            if is_due && connection.unread_for() > STREAM_PATIENCE {
                return connection.close();
            }
            sleep(STREAM_PATIENCE / 5).await;
        }
    });
}

pub(super) fn streamed_lines(
    call: &Call,
    lines: impl Stream<Item = Result<Vec<u8>, Problem>> + Send + 'static,
) -> Response {
    if !call.accepts(MARKED_JSON_LINES) {
        return streamed(JSON_LINES, lines);
    }
    streamed(MARKED_JSON_LINES, lines.chain(stream::iter([Ok(END_LINE.to_vec())])))
}

/// Nothing is sent after the first error.
pub(super) fn streamed(
    content_type: &'static str,
    chunks: impl Stream<Item = Result<Vec<u8>, Problem>> + Send + 'static,
) -> Response {
    let chunks = chunks.map_err(|problem| {
        tracing::warn!("an export, a backup or a feed broke off: {}", problem.message);
        io::Error::other(problem.message)
    });
    ([(header::CONTENT_TYPE, content_type)], Body::from_stream(chunks)).into_response()
}
