//! The HTTP calls that make, list and revoke access tokens.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Uri};
use leaseflow_net::access::tokens;
use leaseflow_protocol::access::{NewToken, TokenSpecs};

use super::deadlines::{STORE_IS_LATE, by, deadline};
use super::reading;
use super::spelling::Failure;
use crate::shell::Shell;

/// Every node keeps every token's name and scopes in memory.
const GRANT_BYTES_MAX: usize = 4 << 10;
const CHANGE_IS_LATE: &str = "the store did not answer in time; list the tokens to see what it did";

pub(super) async fn create(
    State(shell): State<Arc<Shell>>,
    request: Request,
) -> Result<Json<NewToken>, Failure> {
    let (head, body) = request.into_parts();
    let (body, _reservation) = reading::body(body, GRANT_BYTES_MAX, &shell.memory).await?;
    let spec = serde_json::from_slice(&body);
    let spec = spec.map_err(|error| reading::malformed(format!("the body is wrong: {error}")))?;
    let creating = async { Ok(tokens::create(shell.store.as_ref(), spec).await) };
    let created = by(deadline(&head.headers)?, CHANGE_IS_LATE, creating).await;
    Ok(Json(created.map_err(Failure::Unknown)??))
}

pub(super) async fn list(
    State(shell): State<Arc<Shell>>,
    headers: HeaderMap,
) -> Result<Json<TokenSpecs>, Failure> {
    let listing = async { Ok(tokens::list(shell.store.as_ref()).await) };
    Ok(Json(by(deadline(&headers)?, STORE_IS_LATE, listing).await?))
}

pub(super) async fn revoke(
    State(shell): State<Arc<Shell>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Json<TokenSpecs>, Failure> {
    let name = reading::decode(reading::path_tail(&uri))?;
    let revoking = async { Ok(tokens::revoke(shell.store.as_ref(), &name).await) };
    let revoked = by(deadline(&headers)?, CHANGE_IS_LATE, revoking).await;
    Ok(Json(revoked.map_err(Failure::Unknown)??))
}
