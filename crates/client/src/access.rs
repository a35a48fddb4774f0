//! The calls about tokens, issuers and the audit log.

use leaseflow_protocol::access::{NewToken, TokenSpec, TokenSpecs};
use leaseflow_protocol::audit::AUDIT_HEADER;
use leaseflow_protocol::sign_on::{Attempt, Issuer, Issuers, Polled, Prompt, SignIn};
use reqwest::Method;
use serde::Serialize;
use serde::de::IgnoredAny;

use crate::admin::target;
use crate::hosts::{Host, ask_the_system};
use crate::{Client, Credentials, Download, Error};

impl Client {
    /// Makes an access token, and gives its secret. Nothing can show that again.
    pub async fn create_token(&self, spec: &TokenSpec) -> Result<String, Error> {
        Ok(self.call::<NewToken>(Method::POST, "/v1/tokens", json(spec)).await?.token)
    }

    /// All that may be shown of every token that is good.
    pub async fn tokens(&self) -> Result<Vec<TokenSpec>, Error> {
        Ok(self.call::<TokenSpecs>(Method::GET, "/v1/tokens", "").await?.tokens)
    }

    /// Revokes every token called `name`. Nodes normally hear of it within half a second.
    pub async fn revoke_token(&self, name: &str) -> Result<(), Error> {
        let path = target("tokens", name, "");
        self.call::<TokenSpecs>(Method::DELETE, &path, "").await.map(drop)
    }

    /// Lets the JWTs that match `issuer` be exchanged for tokens.
    pub async fn add_issuer(&self, issuer: &Issuer) -> Result<(), Error> {
        self.call::<Issuers>(Method::POST, "/v1/issuers", json(issuer)).await.map(drop)
    }

    /// Every issuer, the oldest first.
    pub async fn issuers(&self) -> Result<Vec<Issuer>, Error> {
        Ok(self.call::<Issuers>(Method::GET, "/v1/issuers", "").await?.issuers)
    }

    /// Removes an issuer, and revokes its tokens.
    pub async fn remove_issuer(&self, name: &str) -> Result<(), Error> {
        self.call::<Issuers>(Method::DELETE, &target("issuers", name, ""), "").await.map(drop)
    }

    /// A client for signing in. It shows no credential, and so does not connect until it is used.
    pub fn for_signing_in(urls: &[String], credentials: &Credentials) -> Result<Self, Error> {
        let anybody = Credentials { token: None, token_file: None, ..credentials.clone() };
        Ok(Self::over(Host::all(urls, &anybody, &ask_the_system())?, 0))
    }

    /// Begins to sign a person in, at the issuer with this name or at the first that can.
    pub async fn sign_in(&self, issuer: Option<String>) -> Result<Prompt, Error> {
        self.call(Method::POST, "/v1/sign-in", json(&SignIn { issuer })).await
    }

    /// Asks once whether that person has agreed.
    pub async fn poll_sign_in(&self, attempt: &Attempt) -> Result<Polled, Error> {
        self.call(Method::POST, "/v1/sign-in/poll", json(attempt)).await
    }

    /// Turns the audit log on or off, at every worker.
    pub async fn set_audited(&self, is_on: bool) -> Result<(), Error> {
        let method = if is_on { Method::PUT } else { Method::DELETE };
        self.call::<IgnoredAny>(method, "/v1/audit", "").await.map(drop)
    }

    /// JSON lines in no order, each an [`AuditEvent`](leaseflow_protocol::audit::AuditEvent), and
    /// whether the log is on.
    pub async fn audit_log(&self, since_unix_ms: u64) -> Result<(Download, bool), Error> {
        let path = format!("/v1/audit?since_unix_ms={since_unix_ms}");
        let (lines, state) = self.export_with_header(&path, AUDIT_HEADER).await?;
        Ok((lines, state == "on"))
    }
}

fn json(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("it is plain data")
}
