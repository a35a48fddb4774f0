//! What every node's `/metrics` has in common.

use std::sync::OnceLock;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::tls::Transport;

static DROPPED_LOG_LINES: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>> = OnceLock::new();

/// Has each scrape ask `count` how many lines the process's log has dropped.
pub fn count_dropped_log_lines(count: impl Fn() -> u64 + Send + Sync + 'static) {
    DROPPED_LOG_LINES.get_or_init(|| Box::new(count));
}

/// What this process has used.
#[derive(Default)]
pub struct Usage {
    /// Since it started.
    pub cpu_seconds: f64,
    /// Now.
    pub resident_bytes: u64,
}

impl Usage {
    /// `None` without `/proc`.
    pub fn read() -> Option<Self> {
        let stat = procfs::process::Process::myself().and_then(|process| process.stat()).ok()?;
        let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        Some(Self { cpu_seconds, resident_bytes: stat.rss * procfs::page_size() })
    }
}

/// The answer to a scrape: `registry`, with the process's version, certificate and [`Usage`].
pub fn scrape(mut registry: Registry, transport: &Transport) -> Response {
    let version = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    registry.register("leaseflow_build", "The version that is running", version);
    if let Some(seconds) = transport.expiry_seconds() {
        let (name, help) = ("leaseflow_certificate_expiry_timestamp_seconds", "When it expires");
        registry.register(name, help, ConstGauge::new(seconds as i64));
    }
    if let Some(count) = DROPPED_LOG_LINES.get() {
        let help = "Lines that standard error did not take in time";
        registry.register("leaseflow_log_lines_dropped", help, ConstCounter::new(count()));
    }
    if let Some(Usage { cpu_seconds, resident_bytes }) = Usage::read() {
        let resident = ConstGauge::new(resident_bytes as i64);
        registry.register("process_cpu_seconds", "CPU time used", ConstCounter::new(cpu_seconds));
        registry.register("process_resident_memory_bytes", "Resident memory", resident);
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, content_type)], text).into_response()
}
