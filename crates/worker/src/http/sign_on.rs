//! The HTTP calls that give a token to a caller that has none. Anybody may make them.

use std::sync::Arc;

use axum::body::Body;
use axum::{Extension, Json};
use leaseflow_net::access::{Caller, issuers};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::sign_on::{
    Attempt, Exchange, Exchanged, Issuer, JWT_BYTES_MAX, Polled, Prompt, SignIn,
};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use super::call::{Call, malformed};
use super::spelling::Failure;
use crate::sign_on::{self, DeviceAnswer, Providers};

const BODY_BYTES_MAX: usize = JWT_BYTES_MAX + 1024;
const LATE: &str = "the issuer or the store did not answer in time; try again";

pub(super) struct SignOn {
    providers: Providers,
    /// Changes of the list that race have all but one to begin again, so they take turns.
    storing: Mutex<()>,
}

impl SignOn {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self { providers: Providers::new(), storing: Mutex::default() })
    }

    async fn exchange(
        &self,
        call: &Call,
        issuers: Vec<Issuer>,
        jwt: &str,
    ) -> Result<Exchanged, Problem> {
        let (spec, granted) =
            call.within(LATE, sign_on::judge(&self.providers, issuers, jwt)).await?;
        let (name, expires_unix_ms) = (spec.name.clone(), spec.expires_unix_ms.unwrap_or_default());
        call.audit_as(&name, "sign-in", &super::access::spelled(&spec.scopes)).await?;
        let storing = async {
            let _turn = self.storing.lock().await;
            issuers::give(&*call.shell.store, spec, &granted).await
        };
        // One that is stored too late is of no use to anybody, since nobody has its secret.
        Ok(Exchanged { token: call.within(LATE, storing).await?, name, expires_unix_ms })
    }
}

type Reply<T> = Result<Json<T>, Failure>;

pub(super) async fn exchange(
    state: Extension<Arc<SignOn>>,
    mut call: Call,
    body: Body,
) -> Reply<Exchanged> {
    let (Exchange { jwt }, issuers) = open(&mut call, body).await?;
    Ok(Json(state.exchange(&call, issuers, jwt.trim()).await?))
}

pub(super) async fn begin(
    state: Extension<Arc<SignOn>>,
    mut call: Call,
    body: Body,
) -> Reply<Prompt> {
    let (SignIn { issuer: name }, issuers) = open(&mut call, body).await?;
    let mut failure = None;
    for issuer in issuers.iter().filter(|it| name.as_ref().is_none_or(|name| it.name == *name)) {
        match call.within(LATE, state.providers.begin(issuer)).await {
            Ok(Some(prompt)) => return Ok(Json(prompt)),
            Ok(None) => {}
            Err(problem) => failure = failure.or(Some(problem)),
        }
    }
    Err(failure.unwrap_or_else(no_such_issuer).into())
}

pub(super) async fn poll(
    state: Extension<Arc<SignOn>>,
    mut call: Call,
    body: Body,
) -> Reply<Polled> {
    let (Attempt { issuer: name, device_code }, issuers) = open(&mut call, body).await?;
    let issuer = issuers.iter().find(|it| it.name == name).ok_or_else(no_such_issuer)?;
    Ok(Json(match call.within(LATE, state.providers.poll(issuer, &device_code)).await? {
        DeviceAnswer::Pending { slow_down_ms } => Polled { signed_in: None, slow_down_ms },
        DeviceAnswer::Jwt(jwt) => {
            Polled { signed_in: Some(state.exchange(&call, issuers, &jwt).await?), slow_down_ms: 0 }
        }
    }))
}

/// Reads the body, and gives the issuers as they are now.
async fn open<T: DeserializeOwned>(
    call: &mut Call,
    body: Body,
) -> Result<(T, Vec<Issuer>), Problem> {
    // Its waits would otherwise end for lack of a token. Nothing here goes by its rights.
    call.caller = Caller::default();
    let asked = call.json(body, BODY_BYTES_MAX).await?;
    let keyring = call.shell.keyring.as_ref();
    let keyring =
        keyring.ok_or_else(|| malformed("this cluster is open, and asks for no token"))?;
    Ok((asked, call.within(LATE, keyring.issuers()).await?))
}

fn no_such_issuer() -> Problem {
    malformed("there is no such issuer that lets people sign in; see `leaseflow issuers --help`")
}
