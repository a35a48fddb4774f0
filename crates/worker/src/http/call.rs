//! One HTTP call as its handler sees it: what was sent, none of which can be trusted, and by whom.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Query};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri, Version};
use leaseflow_net::access::{Caller, GuardWait, tokens};
use leaseflow_protocol::Id;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::limits::{ARGUMENTS_BYTES_MAX, TIMEOUT_MS_DEFAULT};
use leaseflow_protocol::request::{Code, Problem};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use super::arriving::Arrival;
use super::hangup::Socket;
use super::spelling::Failure;
use super::target::Unheeded;
use crate::audit;
use crate::clients::budget::Reservation;
use crate::clients::connection::Connection;
use crate::shell::Shell;

/// How long a call that must work in an outage waits for its event of the audit log.
const AUDIT_PATIENCE_MS: u32 = 1000;

pub(super) struct Call {
    pub shell: Arc<Shell>,
    pub caller: Caller,
    pub socket: Socket,
    pub connection: Arc<Connection>,
    pub version: Version,
    uri: Uri,
    headers: HeaderMap,
    received: Instant,
    /// How long it waited for its token to be looked up in the store.
    token_wait: Duration,
}

impl FromRequestParts<Arc<Shell>> for Call {
    type Rejection = Failure;

    async fn from_request_parts(head: &mut Parts, shell: &Arc<Shell>) -> Result<Self, Failure> {
        let Ok(caller) = Caller::from_request_parts(head, shell).await;
        let socket = *head.extensions.get().expect("its connection has added it");
        let connection = head.extensions.remove().expect("its connection has added it");
        let wait = head.extensions.get().copied().unwrap_or_default();
        Self::new(head, shell.clone(), (socket, connection), (caller, wait))
    }
}

impl Call {
    pub(super) fn new(
        head: &mut Parts,
        shell: Arc<Shell>,
        (socket, connection): (Socket, Arc<Connection>),
        (caller, GuardWait(token_wait)): (Caller, GuardWait),
    ) -> Result<Self, Failure> {
        if let Some(Unheeded(problem)) = head.extensions.remove() {
            return Err(Failure::Refused(problem));
        }
        let (uri, headers) = (mem::take(&mut head.uri), mem::take(&mut head.headers));
        let (received, version) = (Instant::now() - token_wait, head.version);
        connection.note_call(&caller);
        Ok(Self { shell, caller, socket, connection, version, uri, headers, received, token_wait })
    }

    /// What is between `/v1/COLLECTION/` and `suffix` in the path.
    pub(super) fn subject(&self, suffix: &str) -> Result<String, Problem> {
        let subject = self.uri.path().splitn(4, '/').nth(3).and_then(|it| it.strip_suffix(suffix));
        let subject = subject.ok_or_else(|| malformed(format!("the path must end in {suffix}")))?;
        let decoded = percent_decode_str(subject).decode_utf8();
        decoded.map(String::from).map_err(|_| malformed("the path must be percent-encoded UTF-8"))
    }

    pub(super) fn query<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        // Otherwise a malformed name would be taken for the one with U+FFFD in its place.
        let decoded = percent_decode_str(self.uri.query().unwrap_or_default()).decode_utf8();
        decoded.map_err(|_| malformed("the query must be percent-encoded UTF-8"))?;
        Ok(Query::try_from_uri(&self.uri).map_err(|error| malformed(error.body_text()))?.0)
    }

    pub(super) fn header(&self, name: &'static str) -> Result<Option<&str>, Problem> {
        let mut values = self.headers.get_all(name).into_iter();
        match (values.next().map(|value| value.to_str()), values.next()) {
            (None, _) => Ok(None),
            (Some(Ok(text)), None) => Ok(Some(text)),
            _ => Err(malformed(format!("the {name} header must be sent once, in visible ASCII"))),
        }
    }

    /// Whether `Accept` names just this type, with its parameters.
    pub(super) fn accepts(&self, media_type: &str) -> bool {
        let lists = self.headers.get_all("accept").into_iter().flat_map(|list| list.to_str());
        let mut named = lists.flat_map(|list| list.split(','));
        named.any(|it| it.split(';').map(str::trim).eq(media_type.split("; ")))
    }

    pub(super) fn milliseconds(&self, header: &'static str) -> Result<Option<u64>, Problem> {
        let parsed = self.header(header)?.map(str::parse).transpose();
        parsed.map_err(|_| malformed(format!("{header} must be a whole number of milliseconds")))
    }

    pub(super) fn number(&self, header: &'static str) -> Result<Option<u64>, Problem> {
        let parsed = self.header(header)?.map(str::parse).transpose();
        parsed.map_err(|_| malformed(format!("{header} must be a whole number")))
    }

    /// The id as it was sent. The engine checks its length and its characters.
    pub(super) fn id(&self, name: String) -> Result<Id, Problem> {
        Ok(Id { name, first_sent_ms: self.milliseconds("leaseflow-first-sent")? })
    }

    pub(super) fn timeout_ms(&self) -> Result<u32, Problem> {
        let given = self.milliseconds("leaseflow-timeout-ms")?;
        Ok(given.map_or(TIMEOUT_MS_DEFAULT, |timeout_ms| timeout_ms.try_into().unwrap_or(u32::MAX)))
    }

    /// Its timeout, less what the check of its token has taken.
    pub(super) fn left_ms(&self) -> Result<u32, Problem> {
        Ok(self.timeout_ms()?.saturating_sub(self.token_wait.as_millis() as u32))
    }

    pub(super) fn reserve(&self, bytes: usize) -> Result<Reservation, Problem> {
        self.shell.memory.reserve_for(Some(&self.connection), bytes)
    }

    /// Reads a body of at most `bytes_max`. Its sender may have held it back until its token was
    /// revoked.
    pub(super) async fn read(
        &self,
        body: Body,
        bytes_max: usize,
    ) -> Result<(Vec<u8>, Reservation), Problem> {
        let arrival = Arrival::new(&self.shell.memory, &self.connection, &self.caller);
        let body = arrival.body(body, bytes_max).await?;
        let reservation = self.reserve(body.len())?;
        self.caller.confirm().map(|()| (body, reservation))
    }

    /// Asks the store whether its token is still good. Work that does not pass through the engine
    /// needs this, since no revocation waits for a worker whose tenure is sealed.
    pub(super) async fn confirm_afresh(&self) -> Result<(), Problem> {
        let late = "the store did not answer in time to check the token";
        self.within(late, self.caller.confirm_with_store(Duration::MAX)).await
    }

    /// Fails unless it may read every key that begins with `prefix`.
    pub(super) fn check_may_read(&self, prefix: &str) -> Result<(), Problem> {
        self.caller.rights().check(Need::ReadWithin(prefix))
    }

    /// Logs the call, on a secured worker. While the audit log is on, this fails unless its event
    /// commits there.
    pub(super) async fn audit(&self, action: &str, target: &str) -> Result<(), Problem> {
        self.audit_as(self.caller.rights().holder(), action, target).await
    }

    pub(super) async fn audit_as(
        &self,
        caller: &str,
        action: &str,
        target: &str,
    ) -> Result<(), Problem> {
        self.record(caller, action, target, u32::MAX).await?
    }

    /// The same for a call that takes rights away, which no outage of the records may hold up.
    pub(super) async fn audit_if_able(&self, action: &str, target: &str) -> Result<(), Problem> {
        let rights = self.caller.rights();
        self.record(rights.holder(), action, target, AUDIT_PATIENCE_MS).await.map(drop)
    }

    /// The same as [`Self::audit`], if its token's reads are audited.
    pub(super) async fn audit_read(&self, action: &str, target: &str) -> Result<(), Problem> {
        let is_audited = self.shell.is_audited() && self.caller.rights().audits_reads();
        if is_audited { self.audit(action, target).await } else { Ok(()) }
    }

    /// For a call that needs a cluster with no commits, and so can have no event.
    pub(super) fn log(&self, action: &str) {
        if self.shell.keyring.is_some() {
            audit::log(&audit::event(self.caller.rights().holder(), &self.connection, action, ""));
        }
    }

    /// The inner error is that of the commit.
    async fn record(
        &self,
        caller: &str,
        action: &str,
        target: &str,
        patience_ms: u32,
    ) -> Result<Result<(), Problem>, Problem> {
        if self.shell.keyring.is_none() {
            return Ok(Ok(()));
        }
        // This also brings the news that the log is on, to a worker that was suspended.
        self.confirm_afresh().await?;
        let event = audit::event(caller, &self.connection, action, target);
        audit::log(&event);
        let has_log = async {
            // With no token to confirm, nothing has been asked of the store yet.
            let is_on = match self.caller.token() {
                Some(_) => self.shell.is_audited(),
                None => tokens::read(&*self.shell.store).await.is_audited,
            };
            Ok(is_on && !self.shell.current_view().await?.is_closed())
        };
        if !self.within("the store did not answer in time; check its status", has_log).await? {
            return Ok(Ok(()));
        }
        let left_ms = self.timeout_ms()?.saturating_sub(self.received.elapsed().as_millis() as u32);
        Ok(audit::commit(&self.shell, &event, left_ms.min(patience_ms)).await)
    }

    /// An empty body stands for `{}`.
    pub(super) async fn json<T: DeserializeOwned>(
        &self,
        body: Body,
        bytes_max: usize,
    ) -> Result<T, Problem> {
        self.reserved_json(body, bytes_max).await.map(|(parsed, _)| parsed)
    }

    /// The same for what may be large, and is kept while the call waits.
    pub(super) async fn reserved_json<T: DeserializeOwned>(
        &self,
        body: Body,
        bytes_max: usize,
    ) -> Result<(T, Reservation), Problem> {
        let (body, reservation) = self.read(body, bytes_max).await?;
        let parsed = serde_json::from_slice(if body.is_empty() { b"{}" } else { &body });
        let refused = |error| malformed(format!("the body is refused: {error}"));
        Ok((parsed.map_err(refused)?, reservation))
    }

    /// Refuses a body that says anything, since the call would not heed it.
    pub(super) async fn nothing(&self, body: Body) -> Result<(), Problem> {
        #[derive(serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Empty {}
        self.json::<Option<Empty>>(body, ARGUMENTS_BYTES_MAX).await.map(drop)
    }

    /// Bounds work that does not pass through the engine, and has no effects, by the call's
    /// timeout and by its token's life.
    pub(super) async fn within<T>(
        &self,
        if_late: &str,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let deadline = self.received + Duration::from_millis(self.timeout_ms()?.into());
        timeout_at(deadline, self.caller.while_allowed(work))
            .await
            .unwrap_or_else(|_| Err(Problem::new(Code::Timeout, if_late)))
    }

    /// The same for work that only waits for the store.
    pub(super) async fn ask<T>(
        &self,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let found = self.within("the store did not answer in time; check its status", work).await;
        if !matches!(found, Err(Problem { code: Code::Timeout, .. })) {
            self.confirm_afresh().await?;
        }
        found
    }

    /// The same for work that has effects. Unless it is found malformed, it may have had them.
    pub(super) async fn change<T>(
        &self,
        if_late: &str,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Failure> {
        self.confirm_afresh().await?;
        self.within(if_late, work).await.map_err(|problem| match problem.code {
            Code::BadRequest | Code::UpgradePending | Code::TrialOpen => Failure::Refused(problem),
            _ => Failure::Unknown(problem),
        })
    }

    pub(super) async fn acquire(
        &self,
        limit: &Arc<Semaphore>,
    ) -> Result<OwnedSemaphorePermit, Problem> {
        let permit = async { Ok(limit.clone().acquire_owned().await.expect("it is never closed")) };
        self.within("too many calls of this kind are under way; try again later", permit).await
    }
}

pub(super) fn malformed(message: impl Into<String>) -> Problem {
    Problem::new(Code::BadRequest, message)
}
