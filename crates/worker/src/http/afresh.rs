//! What becomes of the calls that are in progress when a worker starts afresh.
//!
//! Their engine and their store are gone, so they would only wait for their timeouts.

use std::convert::Infallible;
use std::io;

use axum::body::{Body, HttpBody};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use leaseflow_protocol::request::{Code, Problem};
use tokio::sync::watch;

use super::spelling::Failure;

const MESSAGE: &str = "the store may have gone back, so the worker started afresh; try again";

pub(super) fn problem() -> Problem {
    Problem::new(Code::Unavailable, MESSAGE)
}

pub(super) async fn unless_replaced(
    call: impl Future<Output = Result<Response, Infallible>>,
    mut routers: watch::Receiver<impl Send + Sync + 'static>,
) -> Result<Response, Infallible> {
    let Ok(response) = tokio::select! {
        biased;
        response = call => response,
        Ok(()) = routers.changed() => {
            return Ok(Failure::Unknown(problem()).into_response());
        }
    };
    let is_whole = response.body().size_hint().exact().is_some();
    Ok(if is_whole { response } else { response.map(|body| broken_off(body, routers)) })
}

/// It ends with an error, or its client would take it for complete.
fn broken_off(body: Body, routers: watch::Receiver<impl Send + Sync + 'static>) -> Body {
    let start = (body.into_data_stream(), routers);
    Body::from_stream(stream::unfold(start, async |(mut chunks, mut routers)| {
        let chunk = tokio::select! {
            biased;
            chunk = chunks.next() => chunk?.map_err(io::Error::other),
            Ok(()) = routers.changed() => Err(io::Error::other(MESSAGE)),
        };
        Some((chunk, (chunks, routers)))
    }))
}
