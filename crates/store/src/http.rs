//! A node's HTTP port, which only reports.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use itertools::Itertools;

use crate::node::Watch;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) fn router(watch: Arc<Watch>) -> Router {
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(metrics))
        .route("/v1/status", get(async |State(watch): State<Arc<Watch>>| Json(watch.status())))
        .with_state(watch)
}

async fn ready(State(watch): State<Arc<Watch>>) -> (StatusCode, String) {
    let status = watch.status();
    if status.is_ready() {
        return (StatusCode::OK, "ready\n".into());
    }
    let advice = status.groups.iter().filter_map(|group| group.advice.as_ref());
    let reasons = status.fault.iter().chain(advice).unique().map(|reason| format!("{reason}\n"));
    (StatusCode::SERVICE_UNAVAILABLE, format!("not ready\n{}", reasons.format("")))
}

async fn metrics(State(watch): State<Arc<Watch>>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPEN_METRICS)], watch.metrics.render(&watch.status()))
}
