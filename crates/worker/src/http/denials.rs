//! Telling the audit log of each HTTP call that is refused for its credential, wherever that happens.

use std::sync::Arc;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderValue, Method, Request, StatusCode, Uri};
use leaseflow_net::access::Rights;
use percent_encoding::percent_decode_str;

use crate::audit;
use crate::clients::connection::Connection;
use crate::shell::Shell;

/// What is kept of a call until its answer shows whether it was refused.
pub(super) struct Attempt {
    shell: Arc<Shell>,
    method: Method,
    uri: Uri,
    authorization: Option<HeaderValue>,
}

impl Attempt {
    /// `None` while the log is off.
    pub(super) fn of<B>(request: &Request<B>, shell: &Arc<Shell>) -> Option<Box<Self>> {
        shell.is_audited().then(|| {
            let (method, uri) = (request.method().clone(), request.uri().clone());
            let authorization = request.headers().get(AUTHORIZATION).cloned();
            Box::new(Self { shell: shell.clone(), method, uri, authorization })
        })
    }

    pub(super) fn handle_answer(&self, status: StatusCode, connection: &Connection) {
        // An SDK knows a worker by how it refuses that path, before it has exchanged its JWT.
        if !matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) || self.uri == "/v1/"
        {
            return;
        }
        let name =
            || self.shell.keyring.as_ref()?.name_in(self.authorization.as_ref()?.to_str().ok()?);
        // Another parameter could be a secret that was sent the wrong way.
        let prefix =
            self.uri.query().and_then(|it| it.split('&').find(|it| it.starts_with("prefix=")));
        let query = prefix.map(|prefix| format!("?{prefix}")).unwrap_or_default();
        let call = format!("{} {}{query}", self.method, self.uri.path());
        let call = percent_decode_str(&call).decode_utf8_lossy();
        audit::note_denial(
            &self.shell,
            name().as_deref().unwrap_or(Rights::STRANGER),
            connection,
            &call,
        );
    }
}
