//! Serving an HTTP port that only reports, such as a store node's.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use futures::future::{Either, ok};
use futures::{StreamExt, stream};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use leaseflow_tls::{Port, Stream, Transport};
use tokio::net::TcpListener;

use crate::{FromNode, Hosts, turn_away_other_origins};

const CONNECTIONS_MAX: usize = 4096;
const HEAD_BYTES_MAX: usize = 64 << 10;
/// Longer than clients' pools keep a connection, so that they are the ones to close it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves `router` until it is dropped, which closes every connection.
pub async fn serve(listener: TcpListener, transport: Transport, hosts: Hosts, router: Router) {
    let callers = stream::unfold(listener, async |listener| {
        loop {
            match listener.accept().await {
                Ok((caller, _)) => return Some((caller, listener)),
                Err(error) => tracing::warn!("cannot accept a connection: {error}"),
            }
            tokio::time::sleep(ACCEPT_PAUSE).await;
        }
    });
    let streams = pin!(transport.accept_all(Port::Http, callers));
    let answering = |stream| answer(stream, hosts, router.clone());
    streams.for_each_concurrent(CONNECTIONS_MAX, answering).await;
}

async fn answer(stream: Stream, hosts: Hosts, router: Router) {
    let (router, is_node) = (TowerToHyperService::new(router), stream.is_node());
    let service = service_fn(move |mut request: hyper::Request<_>| {
        if let Some(refusal) = turn_away_other_origins(&request, hosts) {
            return Either::Left(ok::<_, Infallible>(refusal));
        }
        if is_node {
            request.extensions_mut().insert(FromNode);
        }
        Either::Right(router.call(request))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(HEAD_BYTES_MAX);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!("an HTTP connection ended: {error}");
    }
}
