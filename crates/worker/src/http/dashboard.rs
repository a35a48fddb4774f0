//! The dashboard's files, which are built into the program.
//!
//! They hold no data. The page gets that from the API, as any client does.

use axum::http::{Uri, header};
use axum::response::{IntoResponse, Response};

/// Nothing inline, nothing from elsewhere, no framing, and no string ever parsed as HTML.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'; \
                      trusted-types 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../../../dashboard/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "icon.svg",
    "theme.css",
    "layout.css",
    "parts.css",
    "api.js",
    "chart.js",
    "dom.js",
    "feed.js",
    "format.js",
    "health.js",
    "main.js",
    "parts.js",
    "runs.js",
    "text.js",
    "trial.js",
    "pages/deployments.js",
    "pages/failures.js",
    "pages/history.js",
    "pages/keys.js",
    "pages/leases.js",
    "pages/nodes.js",
    "pages/outcomes.js",
    "pages/overview.js",
    "pages/run.js",
    "pages/workflows.js",
];

pub(super) async fn file(uri: Uri) -> Response {
    let wanted = uri.path().strip_prefix("/dashboard/").unwrap_or("index.html");
    let Some((name, text)) = FILES.iter().find(|(name, _)| *name == wanted) else {
        return super::spelling::no_such_call(uri).await;
    };
    let content_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        // After an upgrade, old files would not fit the new API.
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, *text).into_response()
}
