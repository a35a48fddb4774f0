//! A node's HTTP port, which only reports.
//!
//! A secured node shows only whether it is up and ready to a caller with no credential.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use itertools::Itertools;
use leaseflow_net::access::{Keyring, guard};
use leaseflow_protocol::access::Need;
use leaseflow_store::{Client, NodeConfig};
use tokio::net::TcpListener;

use crate::node::Watch;

pub(crate) async fn serve(listener: TcpListener, config: &NodeConfig, watch: Arc<Watch>) {
    let is_secured = config.transport.is_secured();
    let own = config.clone();
    let metrics =
        |watch: State<Arc<Watch>>| async move { watch.metrics.render(&watch.status(), &own) };
    let router = Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(async move |watch: State<Arc<Watch>>| ready(&watch, is_secured)))
        .route("/metrics", get(metrics))
        .route("/v1/status", get(async |watch: State<Arc<Watch>>| Json(watch.status())))
        .with_state(watch);
    let serve = |router| leaseflow_net::access::serve(listener, config.transport.clone(), router);
    if !is_secured {
        return serve(router).await;
    }
    let (keyring, store) = (Arc::<Keyring>::default(), Client::over(config.peer_directory()));
    let guarded = guard(router, keyring.clone(), |head, _| {
        (!matches!(head.uri.path(), "/healthz" | "/readyz")).then_some(Need::Monitor)
    });
    tokio::join!(serve(guarded), keyring.follow(&store));
}

fn ready(watch: &Watch, is_secured: bool) -> (StatusCode, String) {
    let status = watch.status();
    if status.is_ready() {
        return (StatusCode::OK, "ready\n".into());
    }
    if is_secured {
        return (StatusCode::SERVICE_UNAVAILABLE, "not ready; see `leaseflow status`\n".into());
    }
    let advice = status.groups.iter().filter_map(|group| group.advice.as_ref());
    let reasons = status.fault.iter().chain(advice).unique().map(|reason| format!("{reason}\n"));
    (StatusCode::SERVICE_UNAVAILABLE, format!("not ready\n{}", reasons.format("")))
}
