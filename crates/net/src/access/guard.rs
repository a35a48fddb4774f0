//! Checking each call's credential before its handler sees it.
//!
//! A call can be kept waiting after that, by its sender or by the store, so its handler asks
//! the [`Caller`] again after each wait. Only monitoring and unknown tokens wait for the store here.
//! A handler that does not go through the engine must [ask it](Caller::confirm_with_store) itself.
//!
//! Whatever a refusal says, it never repeats the credential.

use std::future::{poll_fn, ready};
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{FromRequestParts, Request};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use futures::StreamExt;
use leaseflow_protocol::access::{Bearer, Need, TokenHash, cannot_check};
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::{Code, Problem};
use tokio::time::{Instant, timeout};

use crate::access::keyring::{Basis, REFRESH_PATIENCE};
use crate::access::{Failure, Keyring, Rights, tokens};
use crate::tls::PeerCertificate;
use crate::unix_ms;

/// How long a refused call's body is read for. Closing a socket on unread bytes
/// resets it, and the client would see that instead of the reason.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

/// No token has this hash, so its bearer has no rights.
const NOBODY: Bearer = Bearer { hash: [0; 32], revision: 0 };

/// How long a [`guard`] kept a call waiting, which counts against its timeout.
#[derive(Clone, Copy, Default)]
pub struct GuardWait(pub Duration);

/// Whoever made a call. A handler takes it as an argument. The default may do anything.
#[derive(Clone, Default)]
pub struct Caller(Option<Credential>);

#[derive(Clone)]
enum Credential {
    Certificate(PeerCertificate),
    Token {
        keyring: Arc<Keyring>,
        bearer: Bearer,
        /// Its token's, which the keyring forgets soon after.
        expires_unix_ms: Option<u64>,
        /// Whether a keyring that is out of date can allow its call.
        only_monitors: bool,
        /// It came to monitor, and the store did not say in time whether its token is good.
        is_unconfirmed: bool,
    },
}

impl Caller {
    /// What it may do now. Ask again for later work, since its credential may be revoked.
    pub fn rights(&self) -> Rights {
        match &self.0 {
            Some(Credential::Token {
                keyring, bearer, expires_unix_ms, is_unconfirmed, ..
            }) => match (keyring.rights(&bearer.hash), *expires_unix_ms) {
                (Rights(Basis::Fresh(spec)), _) if *is_unconfirmed => Rights(Basis::Stale(spec)),
                (Rights(Basis::Unknown), Some(end_ms)) if end_ms <= unix_ms() => {
                    Rights(Basis::Expired(end_ms))
                }
                (rights, _) => rights,
            },
            _ if self.is_shut_out() => Rights(Basis::Unknown),
            _ => Rights(Basis::Everything),
        }
    }

    /// Its credential, if it has one, as other workers can check it.
    pub fn bearer(&self) -> Option<Bearer> {
        match self.0.as_ref()? {
            Credential::Certificate(shown) => shown.bearer(),
            Credential::Token { bearer, .. } => Some(*bearer),
        }
    }

    /// Whether its call is public, so that nothing was asked of it.
    pub fn is_anybody(&self) -> bool {
        self.token() == Some(NOBODY.hash)
    }

    /// Whether it showed a certificate that is no longer good. It can then be sent no answer.
    pub fn is_shut_out(&self) -> bool {
        matches!(&self.0, Some(Credential::Certificate(shown)) if shown.check().is_err())
    }

    /// Fails unless its call would still be let in. A token's scopes never change.
    pub fn confirm(&self) -> Result<(), Problem> {
        match (self.rights(), &self.0) {
            (Rights(Basis::Stale(_)), Some(Credential::Token { only_monitors: false, .. })) => {
                Err(cannot_check())
            }
            (rights, _) => rights.check(Need::Token),
        }
    }

    /// The hash of its token, if it showed one.
    pub fn token(&self) -> Option<TokenHash> {
        let Credential::Token { bearer, .. } = self.0.as_ref()? else { return None };
        Some(bearer.hash)
    }

    /// [`Caller::confirm`] by what the store says now, since this node may have been suspended or
    /// cut off. It fails if the store is silent for `patience`.
    pub async fn confirm_with_store(&self, patience: Duration) -> Result<(), Problem> {
        if let Some(Credential::Token { keyring, .. }) = &self.0 {
            keyring.catch_up(patience).await?;
        }
        self.confirm()
    }

    /// Lets `work` take each of its steps only while [`Caller::confirm`] passes.
    pub async fn while_allowed<T>(
        &self,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let mut work = pin!(work);
        poll_fn(|context| {
            self.confirm()?;
            work.as_mut().poll(context)
        })
        .await
    }

    /// Fails unless the call in `head` has a credential that meets `need`.
    async fn of(head: &Parts, keyring: Arc<Keyring>, need: Need<'_>) -> Result<Self, Problem> {
        let Some(token) = token_in(head) else {
            let message = "this node needs a token; pass --token, set LEASEFLOW_TOKEN, \
                           or send `Authorization: Bearer TOKEN`";
            let shown = head.extensions.get().cloned().map(Credential::Certificate);
            return shown
                .map(|shown| Self(Some(shown)))
                .ok_or_else(|| Problem::new(Code::Unauthenticated, message));
        };
        // First, since the list may drop it during any wait below.
        tokens::check_stated_end(token)?;
        let (hash, mut is_unconfirmed) = (tokens::hash(token), false);
        if matches!(keyring.rights(&hash).0, Basis::Unknown) {
            // It may have been made a moment ago, through another node.
            in_time(head, keyring.look_up(REFRESH_PATIENCE)).await??;
        } else if need == Need::Monitor {
            is_unconfirmed = in_time(head, keyring.catch_up_unless_silent()).await?.is_err();
        }
        Self::admit(keyring, hash, need, is_unconfirmed).map(|(caller, _)| caller)
    }

    /// The caller that a [`guard`] would let in with no wait, on the token in `authorization`. It is
    /// not for monitoring, which always waits. A node with no keyring is open.
    pub fn if_known(
        keyring: Option<&Arc<Keyring>>,
        authorization: Option<&str>,
        need: Need<'_>,
    ) -> Option<(Self, Rights)> {
        let Some(keyring) = keyring else { return Some((Self(None), Rights(Basis::Everything))) };
        let hash = tokens::hash(bearer_token(authorization?)?);
        Self::admit(keyring.clone(), hash, need, false).ok()
    }

    fn admit(
        keyring: Arc<Keyring>,
        hash: TokenHash,
        need: Need<'_>,
        is_unconfirmed: bool,
    ) -> Result<(Self, Rights), Problem> {
        let (rights, bearer) = keyring.admit(hash);
        let only_monitors = matches!(need, Need::Token | Need::Monitor);
        rights.check(need)?;
        let expires_unix_ms = rights.token().and_then(|spec| spec.expires_unix_ms);
        let token =
            Credential::Token { keyring, bearer, expires_unix_ms, only_monitors, is_unconfirmed };
        Ok((Self(Some(token)), rights))
    }
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = std::convert::Infallible;

    /// Behind a [`guard`], every call has one. An open node trusts all.
    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Self::Rejection> {
        Ok(head.extensions.get().cloned().unwrap_or(Self(None)))
    }
}

/// Puts every route of `router`, and its fallbacks, behind `keyring`. A call for which
/// `need_of` gives `None` is public. It is given the call, and its path decoded.
pub fn guard(
    router: Router,
    keyring: Arc<Keyring>,
    need_of: for<'a> fn(&Parts, &'a str) -> Option<Need<'a>>,
) -> Router {
    router.layer(from_fn(move |request: Request, next: Next| {
        let keyring = keyring.clone();
        async move {
            let (mut head, mut body) = request.into_parts();
            let path = percent_encoding::percent_decode_str(head.uri.path()).decode_utf8_lossy();
            let Some(need) = need_of(&head, &path) else {
                let nobody = Credential::Token {
                    keyring,
                    bearer: NOBODY,
                    expires_unix_ms: None,
                    only_monitors: true,
                    is_unconfirmed: false,
                };
                head.extensions.insert(Caller(Some(nobody)));
                return next.run(Request::from_parts(head, body)).await;
            };
            match let_in(&head, &mut body, keyring, need).await {
                Ok((caller, wait)) => {
                    head.extensions.insert(wait);
                    head.extensions.insert(caller);
                    next.run(Request::from_parts(head, body)).await
                }
                Err(failure) => failure.into_response(),
            }
        }
    }))
}

/// What a [`guard`] does for one call. If that is turned away, its `body` is read and dropped.
pub async fn let_in(
    head: &Parts,
    body: &mut Body,
    keyring: Arc<Keyring>,
    need: Need<'_>,
) -> Result<(Caller, GuardWait), Failure> {
    let began = Instant::now();
    let problem = match Caller::of(head, keyring, need).await {
        Ok(caller) => return Ok((caller, GuardWait(began.elapsed()))),
        Err(problem) => problem,
    };
    let discarding = mem::take(body).into_data_stream().all(|chunk| ready(chunk.is_ok()));
    _ = timeout(DISCARD_TIMEOUT, discarding).await;
    let has_id = head.headers.contains_key("idempotency-key");
    // Another copy of it may have got past a node that could check.
    if matches!(problem.code, Code::Unavailable | Code::Timeout)
        && (has_id || matches!(need, Need::Cancel | Need::Outcome))
    {
        return Err(Failure::Unknown(problem));
    }
    Err(Failure::Refused(problem))
}

/// Bounds a check by the call's timeout. It is for the handler to refuse one that is malformed.
async fn in_time<T>(head: &Parts, check: impl Future<Output = T>) -> Result<T, Problem> {
    let given =
        head.headers.get("leaseflow-timeout-ms").and_then(|it| it.to_str().ok()?.parse().ok());
    let allowed = Duration::from_millis(given.unwrap_or(TIMEOUT_MS_DEFAULT).into());
    let message = "the store did not answer in time to check the token";
    timeout(allowed, check).await.map_err(|_| Problem::new(Code::Timeout, message))
}

fn token_in(head: &Parts) -> Option<&str> {
    bearer_token(head.headers.get(AUTHORIZATION)?.to_str().ok()?)
}

pub(super) fn bearer_token(authorization: &str) -> Option<&str> {
    let (scheme, token) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
