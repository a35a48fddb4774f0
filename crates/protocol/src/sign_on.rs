//! Signing on: the rules by which an OpenID Connect issuer's JWTs are exchanged for tokens.
//!
//! What holds a secret is not `Debug`, so that it cannot end up in a log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::access::Scope;

/// A token that a JWT was exchanged for ends with that JWT, or after this long.
pub const EXCHANGED_LIFE_MS_MAX: u64 = 12 * 3600 * 1000;
/// Room for a few hundred groups.
pub const JWT_BYTES_MAX: usize = 16 << 10;

/// One rule. Several may have the same `url`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issuer {
    /// Its tokens are called `NAME/SUBJECT`.
    pub name: String,
    /// Exactly what its JWTs have as `iss`.
    pub url: String,
    /// What they must have in `aud`. For people who sign in, it is also the client's id.
    pub audience: String,
    /// Each of these claims must be that text, or a list which has it.
    pub claims: BTreeMap<String, String>,
    /// What it grants.
    pub scopes: Vec<Scope>,
    /// See [`TokenSpec::audit_reads`](crate::access::TokenSpec::audit_reads).
    #[serde(default)]
    pub audit_reads: bool,
}

/// The answer to each call about issuers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issuers {
    /// The oldest first.
    pub issuers: Vec<Issuer>,
}

/// What `POST /v1/tokens/exchange` takes.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Exchange {
    /// In the compact form.
    pub jwt: String,
}

/// A token that a JWT was exchanged for.
#[derive(Serialize, Deserialize)]
pub struct Exchanged {
    /// The secret.
    pub token: String,
    /// `ISSUER/SUBJECT`.
    pub name: String,
    /// Its end.
    pub expires_unix_ms: u64,
}

/// What `POST /v1/sign-in` takes.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SignIn {
    /// The name of an [`Issuer`]. The default is the first that lets people sign in.
    pub issuer: Option<String>,
}

/// A device flow (RFC 8628) that has begun.
#[derive(Serialize, Deserialize)]
pub struct Prompt {
    /// What to poll with.
    pub attempt: Attempt,
    /// Where the person goes.
    pub url: String,
    /// What they type or confirm there.
    pub user_code: String,
    /// The least time between two polls.
    pub interval_ms: u64,
}

/// What `POST /v1/sign-in/poll` takes.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attempt {
    /// The name of an [`Issuer`].
    pub issuer: String,
    /// The issuer's secret for this attempt.
    pub device_code: String,
}

/// The answer to that.
#[derive(Serialize, Deserialize)]
pub struct Polled {
    /// `None` until the person has agreed.
    pub signed_in: Option<Exchanged>,
    /// What to add to the time between polls, from now on.
    pub slow_down_ms: u64,
}
