//! Which calls a primary still takes once its standby has been promoted, or may have been.
//!
//! A route that is not named here is refused, so forgetting one misleads nobody.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use leaseflow_protocol::batch;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use tokio::time::timeout;

use super::spelling::Failure;
use crate::shell::Shell;

pub(super) async fn gate(
    State(shell): State<Arc<Shell>>,
    request: Request,
    next: Next,
) -> Response {
    let (route, method) = (request.extensions().get::<MatchedPath>(), request.method());
    let is_barred = || {
        shell.check_is_not_replaced().is_err()
            && route.is_some_and(|it| !outlasts(&shell, method, it.as_str()))
    };
    if is_barred() {
        // A worker that has just started or woken has no lease until its next look, as runs know.
        let given = request.headers().get("leaseflow-timeout-ms");
        let timeout_ms =
            given.and_then(|it| it.to_str().ok()?.parse().ok()).unwrap_or(TIMEOUT_MS_DEFAULT);
        timeout(Duration::from_millis(timeout_ms.into()), shell.looks.until_looked()).await.ok();
        if let Some(problem) = shell.check_is_not_replaced().err().filter(|_| is_barred()) {
            return Failure::Refused(problem).into_response();
        }
    }
    next.run(request).await
}

fn outlasts(shell: &Shell, method: &Method, route: &str) -> bool {
    let only_reads = matches!(*method, Method::GET | Method::HEAD);
    match route {
        // Its status.
        "/" | "/dashboard/{*file}" | "/healthz" | "/readyz" | "/metrics" | "/v1/status"
        | "/v1/overview" | "/v1/standby" | "/v1/upgrade" | "/v1/deployments" | "/v1/trial"
        | "/v1/tokens" | "/v1/issuers" => only_reads,
        // Its past, which has an end (`archive/replaced.rs`). During a lapse, it cannot tell where.
        "/v1/changes" | "/v1/history/" | "/v1/history/{*key}" | "/v1/past/" | "/v1/past/{*key}" => {
            shell.is_replaced()
        }
        // Signing on to read those, and taking rights away.
        "/v1/tokens/exchange"
        | "/v1/sign-in"
        | "/v1/sign-in/poll"
        | "/v1/tokens/{name}"
        | "/v1/issuers/{name}" => true,
        // An operator ends a lapse with these. They ask the store whether the cluster was replaced.
        "/v1/archive" => true,
        // The engine turns these away, since it must answer `unknown` where another copy may have run.
        "/v1/workflows/{*name}" | "/v1/outcomes/{*id}" | batch::PATH => true,
        _ => false,
    }
}
