//! What lets a client tell where its calls arrive, and how.
//!
//! An address may come to lead to another cluster, which knows none of the first one's ids. So a
//! call may name the only cluster that is to take it, and an answer names the cluster that gave it.
//! An answer also says if its request came with no copy of its target. A client that sent one then
//! knows that a proxy could change a name unnoticed.

use axum::http::{HeaderValue, Request};
use axum::response::{IntoResponse, Response};
use leaseflow_net::access::Failure;
use leaseflow_protocol::admin::TARGET_HEADER;
use leaseflow_protocol::batch::CLUSTER;
use leaseflow_protocol::request::{Code, Problem};

use super::target::repeated;
use crate::shell::Shell;

/// Clients leave a target that is several times as long out of `Accept`.
const SHORT_TARGET_BYTES_MAX: usize = 1024;

/// The headers that an answer is given.
pub(super) struct Bearings {
    cluster: Option<HeaderValue>,
    is_closed: bool,
    lacks_target: bool,
}

impl Bearings {
    pub(super) fn of<B>(request: &Request<B>, shell: &Shell) -> Option<Self> {
        let target = request.uri().path_and_query()?.as_str();
        target.starts_with("/v1/").then(|| Self {
            cluster: shell.config.cluster_id.parse().ok(),
            is_closed: shell.is_replaced() || shell.standing.borrow().view.is_closed(),
            lacks_target: target.len() <= SHORT_TARGET_BYTES_MAX
                && repeated(request.headers(), TARGET_HEADER, "target=").is_none(),
        })
    }

    pub(super) fn mark(bearings: Option<Self>, mut response: Response) -> Response {
        let Some(Self { cluster, is_closed, lacks_target }) = bearings else { return response };
        let marks = [
            (CLUSTER, cluster),
            ("leaseflow-closed", is_closed.then(|| HeaderValue::from_static("true"))),
            (TARGET_HEADER, lacks_target.then(|| HeaderValue::from_static("missing"))),
        ];
        for (name, value) in marks {
            if let Some(value) = value {
                response.headers_mut().insert(name, value);
            }
        }
        response
    }
}

/// The answer to a call that is for another cluster.
pub(super) fn refusal<B>(request: &Request<B>, shell: &Shell) -> Option<Response> {
    let own = &shell.config.cluster_id;
    let wanted = repeated(request.headers(), CLUSTER, "cluster=").filter(|it| it != own)?;
    let message = format!(
        "this worker is of cluster {own}, and the call is for {wanted:.64}; have the URLs lead to \
         only one cluster"
    );
    let refusal = Failure::Refused(Problem::new(Code::Unavailable, message)).into_response();
    Some(Bearings::mark(Bearings::of(request, shell), refusal))
}
