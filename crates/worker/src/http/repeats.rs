//! Which HTTP calls are safe for a proxy to send again after an `unknown`.
//!
//! A call that is not named here is not, so forgetting one repeats nothing.

use axum::http::{Method, Request};

/// Whether a second copy has no further effect, and gets as true an answer as the first.
pub(super) fn is_repeatable<B>(request: &Request<B>) -> bool {
    let call = request.uri().path().strip_prefix("/v1/").and_then(|rest| rest.split_once('/'));
    match call {
        _ if matches!(*request.method(), Method::GET | Method::HEAD) => true,
        Some(("workflows", _)) => request.headers().contains_key("idempotency-key"),
        // Events that were leased to a lost answer are offered again.
        Some(("outcomes" | "watch" | "dry-runs" | "ranges" | "topics", _)) => true,
        _ => false,
    }
}
