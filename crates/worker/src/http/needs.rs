//! What each HTTP call asks of its caller, on a worker that is secured.
//!
//! A route that is not named here is for administrators, so forgetting one opens nothing.

use axum::extract::MatchedPath;
use axum::http::Method;
use axum::http::request::Parts;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::batch;

pub(super) const WORKFLOWS: &str = "/v1/workflows/";

pub(super) fn to_run(path: &str) -> Need<'_> {
    Need::Run(path.strip_prefix(WORKFLOWS).unwrap_or(path))
}

/// `None` for a call that is public. `path` is decoded.
pub(super) fn of<'a>(head: &Parts, path: &'a str) -> Option<Need<'a>> {
    let Some(route) = head.extensions.get::<MatchedPath>() else { return Some(Need::Token) };
    let only_reads = matches!(head.method, Method::GET | Method::HEAD);
    let to_read = |collection| path.strip_prefix(collection).map_or(Need::Read, Need::ReadWithin);
    Some(match route.as_str() {
        // A load balancer has no token, and these say no more than whether to send work here.
        "/healthz" | "/readyz" => return None,
        // These are the same on every cluster. The page asks for a token.
        route if route == "/" || route.starts_with("/dashboard/") => return None,
        // These give a token to whoever an issuer vouches for.
        "/v1/tokens/exchange" | "/v1/sign-in" | "/v1/sign-in/poll"
            if head.method == Method::POST =>
        {
            return None;
        }
        // Each operation is checked as it is read.
        batch::PATH => Need::Token,
        "/v1/workflows/{*name}" => to_run(path),
        "/v1/watch/{*name}" => Need::Run(path.strip_prefix("/v1/watch/").unwrap_or(path)),
        "/v1/dry-runs/{*name}" => Need::DryRun,
        "/v1/ranges/" | "/v1/ranges/{*key}" => to_read("/v1/ranges/"),
        "/v1/backup" => Need::Backup,
        "/v1/archive" | "/v1/standby" if only_reads => Need::Monitor,
        "/v1/dead-letters" if only_reads => Need::Read,
        "/v1/outcomes/{*id}" if only_reads => Need::Outcome,
        "/v1/outcomes/{*id}" => Need::Cancel,
        route if route.starts_with("/v1/topics/{topic}/") => {
            let named = path.strip_prefix("/v1/topics/").and_then(|rest| rest.rsplit_once('/'));
            Need::Consume(named.map_or(path, |(topic, _)| topic))
        }
        // Each handler checks the very prefix that it has parsed.
        "/v1/keys" | "/v1/export" | "/v1/changes" if only_reads => Need::ReadSome,
        "/v1/keys/" | "/v1/keys/{*key}" if only_reads => to_read("/v1/keys/"),
        "/v1/leases/" | "/v1/leases/{*key}" if only_reads => to_read("/v1/leases/"),
        "/v1/history/" | "/v1/history/{*key}" if only_reads => to_read("/v1/history/"),
        "/v1/past/" | "/v1/past/{*key}" if only_reads => to_read("/v1/past/"),
        "/metrics" | "/v1/status" | "/v1/overview" | "/v1/upgrade" | "/v1/deployments"
            if only_reads =>
        {
            Need::Monitor
        }
        "/v1/deployments" | "/v1/deployments/{number}/rollback" => Need::Deploy,
        "/v1/trial" if only_reads => Need::Monitor,
        route if route.starts_with("/v1/trials") => Need::Deploy,
        _ => Need::Admin,
    })
}
