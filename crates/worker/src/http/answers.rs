//! Bounding what an HTTP answer holds until its client has read it.
//!
//! The HTTP library is given a small piece at a time, and keeps no more than a connection's own
//! bytes. The rest of a whole answer is a loan. A stream is bounded by its permit, so whatever takes
//! that away must close the connection too.

use std::sync::Arc;
use std::task::Poll;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::request::Problem;

use super::spelling::Failure;
use crate::clients::budget::{Budget, Loan, Purpose};
use crate::clients::connection::Connection;
use crate::clients::limits::{LARGE_CEILING_BYTES, OWN_BYTES, unread};

pub(super) const PIECE_BYTES: usize = 16 << 10;

/// Room for an answer of `bytes`, unless it needs none.
pub(super) fn borrow(
    backlog: &Arc<Budget>,
    connection: &Arc<Connection>,
    bytes: usize,
) -> Result<Option<Loan>, Problem> {
    if bytes <= OWN_BYTES {
        return Ok(None);
    }
    let mut loan = backlog.lend(connection, Purpose::Sending);
    if loan.resize(bytes, LARGE_CEILING_BYTES) { Ok(Some(loan)) } else { Err(unread()) }
}

/// `response`, or one that says that there is no room for it.
pub(super) fn bounded(
    mut response: Response,
    backlog: &Arc<Budget>,
    connection: Arc<Connection>,
) -> Response {
    let Some(bytes) = response.body().size_hint().exact() else {
        return response.map(|body| in_pieces(body, move |bytes| connection.note_poll(bytes > 0)));
    };
    match borrow(backlog, &connection, bytes as usize) {
        Ok(None) => response,
        Ok(Some(mut loan)) => {
            response.headers_mut().insert(CONTENT_LENGTH, bytes.into());
            response.map(|body| in_pieces(body, move |bytes| loan.advance(bytes)))
        }
        Err(problem) => Failure::Unknown(problem).into_response(),
    }
}

/// The pieces are copies, so that the last does not keep the whole. `note` is told of each poll,
/// with the bytes that it gave.
fn in_pieces(body: Body, mut note: impl FnMut(usize) + Send + 'static) -> Body {
    let split = |mut chunk: Bytes| {
        stream::iter(std::iter::from_fn(move || {
            let piece = chunk.split_to(chunk.len().min(PIECE_BYTES));
            (!piece.is_empty()).then(|| Ok::<_, axum::Error>(Bytes::copy_from_slice(&piece)))
        }))
    };
    let mut pieces = body.into_data_stream().map_ok(split).try_flatten();
    Body::from_stream(stream::poll_fn(move |context| {
        let polled = pieces.poll_next_unpin(context);
        note(if let Poll::Ready(Some(Ok(piece))) = &polled { piece.len() } else { 0 });
        polled
    }))
}
