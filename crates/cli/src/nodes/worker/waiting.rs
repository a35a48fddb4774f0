//! A worker's life before the store has answered it.
//!
//! A worker learns the store's shape from the store, and cannot start without
//! it. Meanwhile its port says that the process is up, and what it waits for.

use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::routing::get;
use axum::{Json, Router};
use leaseflow_net::access::serve;
use leaseflow_protocol::store::Unavailable;
use leaseflow_worker::{Config, Worker};
use serde_json::json;
use tokio::net::TcpListener;

use super::store::{Args, Opened};

const PAUSE_FIRST: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// Tries for as long as it takes. `listen` is free again when this returns.
pub(super) async fn connect(store: &Args, config: &Config) -> Result<Opened> {
    let &Config { listen, ref transport, .. } = config;
    if let Ok(opened) = store.open(transport).await? {
        return Ok(opened);
    }
    let listener = TcpListener::from_std(leaseflow_net::bind(listen)?)?;
    // No token can be checked yet, so whatever a secured worker says here is public.
    let discreet = || "waiting for the store; the worker's log says why".to_owned();
    let router = router(if transport.is_secured() { discreet() } else { store.awaited() });
    tokio::select! {
        opened = keep_trying(|| store.open(transport)) => opened,
        () = serve(listener, transport.clone(), router) => Err(anyhow!("{listen} closed")),
    }
}

/// Repeats `attempt` while the store is unavailable, and logs each new reason.
pub(super) async fn keep_trying<T, Attempt: Future<Output = Result<Result<T, Unavailable>>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T> {
    let (mut pause, mut reported) = (PAUSE_FIRST, None);
    loop {
        tokio::time::sleep(pause).await;
        pause = PAUSE_MAX.min(pause * 2);
        match attempt().await? {
            Ok(value) => return Ok(value),
            Err(error) if reported.as_ref() != Some(&error) => {
                tracing::warn!("{error}; waiting for it");
                reported = Some(error);
            }
            Err(_) => {}
        }
    }
}

/// Waits until the store is another incarnation, and connects to that. It never gives up, since
/// whatever is wrong may be a restore that is still going on.
pub(super) async fn reconnect(opened: &Opened, worker: &Worker) -> Opened {
    opened.store(&None).superseded().await;
    if worker.has_had_a_view() {
        tracing::warn!("the store is a new incarnation, and may have gone back; starting afresh");
    } else {
        // As in a new store, whose founders each draw one.
        tracing::info!("the store was still starting when this worker met it; starting afresh");
    }
    let mut reported = None;
    loop {
        match opened.successor().await {
            Ok(successor) => return successor,
            Err(error) if reported.as_ref() != Some(&error) => {
                tracing::warn!("{error}; waiting for it");
                reported = Some(error);
            }
            Err(_) => {}
        }
        tokio::time::sleep(PAUSE_MAX).await;
    }
}

fn router(message: String) -> Router {
    // No connection may be kept, or its client would never reach the worker that follows.
    let close = [(CONNECTION, "close")];
    let body = json!({"status": "unknown", "code": "unavailable", "message": message});
    Router::new()
        .route("/healthz", get((close.clone(), "ok\n")))
        .route("/metrics", get((close.clone(), "# EOF\n")))
        .fallback((StatusCode::SERVICE_UNAVAILABLE, close, Json(body)))
}
