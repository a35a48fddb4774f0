//! From an HTTP connection to a router.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use crate::tls::{Exposure, PeerCertificate, Port, Stream, Transport};
use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::CACHE_CONTROL;
use axum::response::{IntoResponse, Response};
use futures::future::{Either, ok};
use futures::{StreamExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use leaseflow_protocol::request::{Code, Problem};
use tokio::net::TcpListener;

use crate::access::Failure;
use crate::access::browsers::turn_away_other_origins;

const HEAD_BYTES_MAX: usize = 64 << 10;
/// Each takes about 100 bytes for as long as its request waits, however short it is.
const HEADERS_MAX: usize = 256;
/// So many are read, to be refused in JSON. From 6,554 names on, ones that were chosen to collide
/// can make the library's table outgrow its limit, and it then panics.
const PARSED_HEADERS_MAX: usize = 6500;
/// Longer than clients' pools and load balancers keep a connection, so that they are the ones to
/// close it. Otherwise a request may meet the close, and its outcome is unknown.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(20 * 60);

/// What each request of one connection passes through.
pub struct Entrance {
    router: TowerToHyperService<Router>,
    exposure: Exposure,
    certificate: Option<PeerCertificate>,
}

impl Entrance {
    /// The way from `stream` to `router`.
    pub fn new(router: Router, transport: &Transport, stream: &Stream) -> Self {
        let (exposure, certificate) = (transport.exposure, stream.certificate().cloned());
        Self { router: TowerToHyperService::new(router), exposure, certificate }
    }

    /// The way from the same stream to another router.
    pub fn leading_to(&self, router: Router) -> Self {
        Self {
            router: TowerToHyperService::new(router),
            certificate: self.certificate.clone(),
            ..*self
        }
    }

    /// Gives the refusal if `request` may go no further. Otherwise adds what the connection has shown.
    pub fn screen<B>(&self, request: &mut hyper::Request<B>) -> Option<Response> {
        if request.headers().len() > HEADERS_MAX {
            let message = format!("a request may have at most {HEADERS_MAX} headers");
            return Some(Failure::Refused(Problem::new(Code::TooLarge, message)).into_response());
        }
        if let Some(certificate) = &self.certificate {
            request.extensions_mut().insert(certificate.clone());
        }
        turn_away_other_origins(request, self.exposure)
    }

    /// Answers `request`.
    pub fn call(
        &self,
        mut request: hyper::Request<Incoming>,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        if let Some(refusal) = self.screen(&mut request) {
            return Either::Left(ok(refusal));
        }
        Either::Right(self.router.call(request))
    }
}

/// HTTP with the bounds that every node's port has.
pub fn bounded_http() -> http1::Builder {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(HEAD_BYTES_MAX);
    http.max_headers(PARSED_HEADERS_MAX);
    http
}

/// Keeps caches from storing an answer, unless it says how they may. A stored one would be stale.
pub fn uncached(mut response: Response) -> Response {
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

/// Serves a port that only reports, such as a store node's, until it is dropped.
pub async fn serve(listener: TcpListener, transport: Transport, router: Router) {
    let streams = pin!(transport.clone().listen(Port::Http, listener, Ok));
    let answering = |stream| answer(stream, &transport, router.clone());
    streams.for_each_concurrent(None, answering).await;
}

async fn answer(stream: Stream, transport: &Transport, router: Router) {
    let entrance = Entrance::new(router, transport, &stream);
    let service = service_fn(move |request| entrance.call(request).map_ok(uncached));
    if let Err(error) = bounded_http().serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!("an HTTP connection ended: {error}");
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_outlasts_a_balancers_quarter_of_an_hour() {
        let (mut client, server) = duplex(1 << 10);
        let service = TowerToHyperService::new(Router::<()>::new());
        tokio::spawn(bounded_http().serve_connection(TokioIo::new(server), service));
        for _ in 0..2 {
            sleep(Duration::from_secs(15 * 60 + 1)).await;
            client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            assert_ne!(client.read(&mut [0; 1 << 10]).await.unwrap(), 0);
        }
        let since = Instant::now();
        client.read_to_end(&mut Vec::new()).await.unwrap();
        assert!(since.elapsed() < Duration::from_secs(3600));
    }
}
