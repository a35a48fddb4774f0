//! Taking a call of a workflow straight to its handler.
//!
//! Nearly all calls are of that kind. The router, its layers and its extensions would box and clone
//! more for each than the handler does. The checks are the same ones, in the same order.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use leaseflow_net::access::let_in;
use percent_encoding::percent_decode_str;

use super::call::Call;
use super::hangup::Socket;
use super::{needs, operations};
use crate::clients::connection::Connection;
use crate::shell::Shell;

pub(super) fn takes(request: &Request<Incoming>) -> bool {
    let name = request.uri().path().strip_prefix(needs::WORKFLOWS);
    request.method() == Method::POST && name.is_some_and(|name| !name.is_empty())
}

pub(super) async fn run(
    shell: Arc<Shell>,
    link: (Socket, Arc<Connection>),
    request: Request<Incoming>,
) -> Result<Response, Infallible> {
    let (mut head, mut body) = request.map(Body::new).into_parts();
    let mut checked = Default::default();
    if let Some(keyring) = shell.keyring.clone() {
        let path = percent_decode_str(head.uri.path()).decode_utf8_lossy();
        checked = match let_in(&head, &mut body, keyring, needs::to_run(&path)).await {
            Ok(checked) => checked,
            Err(failure) => return Ok(failure.into_response()),
        };
    }
    Ok(match Call::new(&mut head, shell, link, checked) {
        Ok(call) => operations::run(call, body).await.into_response(),
        Err(failure) => failure.into_response(),
    })
}
