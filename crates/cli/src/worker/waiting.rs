//! A worker's life before any store node has answered it.
//!
//! A worker learns the store's shape from the store, and cannot start without
//! it. Meanwhile its port says that the process is up, and what it waits for.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::routing::get;
use axum::{Json, Router};
use leaseflow_server::StartError;
use leaseflow_store::Client;
use serde_json::json;
use tokio::net::TcpListener;

const PAUSE_FIRST: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// Tries for as long as it takes. `listen` is free again when this returns.
pub(super) async fn connect(stores: &[String], listen: SocketAddr) -> Result<Client> {
    if let Ok(client) = Client::connect(stores).await {
        return Ok(client);
    }
    let listener = TcpListener::bind(listen).await.map_err(|cause| match cause.kind() {
        ErrorKind::AddrInUse => StartError::PortInUse { address: listen },
        _ => StartError::Listen { address: listen, cause },
    })?;
    tokio::select! {
        client = keep_trying(stores) => Ok(client),
        ended = axum::serve(listener, router(stores)) => Err(anyhow!("{listen} closed: {ended:?}")),
    }
}

async fn keep_trying(stores: &[String]) -> Client {
    let (mut pause, mut reported) = (PAUSE_FIRST, None);
    loop {
        tokio::time::sleep(pause).await;
        pause = PAUSE_MAX.min(pause * 2);
        match Client::connect(stores).await {
            Ok(client) => return client,
            Err(error) if reported.as_ref() != Some(&error) => {
                tracing::warn!("{error}; waiting for it");
                reported = Some(error);
            }
            Err(_) => {}
        }
    }
}

fn router(stores: &[String]) -> Router {
    // No connection may be kept, or its client would never reach the worker that follows.
    let close = [(CONNECTION, "close")];
    let message = format!("waiting for a store node at {}; start one", stores.join(" or "));
    let body = json!({"status": "unknown", "code": "unavailable", "message": message});
    Router::new()
        .route("/healthz", get((close.clone(), "ok\n")))
        .route("/metrics", get((close.clone(), "# EOF\n")))
        .fallback((StatusCode::SERVICE_UNAVAILABLE, close, Json(body)))
}
