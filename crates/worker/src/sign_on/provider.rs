//! Calls to an OpenID Connect issuer: for its keys, and for the device flow (RFC 8628).
//!
//! Strangers can cause these, so each is bounded in time, size and number.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::jwk::Jwk;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::sign_on::{Attempt, Issuer, Prompt};
use reqwest::{Client, RequestBuilder, Url, redirect};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, OnceCell, Semaphore};
use tokio::time::{Instant, timeout};

use crate::admin::deployments::off_the_runtime;

const PATIENCE: Duration = Duration::from_secs(3);
/// So a key that its issuer has withdrawn is trusted for no longer than this.
const KEYS_KEPT_FOR: Duration = Duration::from_secs(300);
/// However many JWTs name unknown keys, an issuer is asked no more often than this.
const FETCH_PAUSE: Duration = Duration::from_secs(1);
const ANSWER_BYTES_MAX: usize = 256 << 10;
const KEYS_MAX: usize = 100;
const DEVICE_CALLS_MAX: usize = 8;
/// Asked for where the issuer has them, since rules match on the claims that they bring.
const SCOPES: [&str; 3] = ["profile", "email", "groups"];

pub(crate) struct Providers {
    /// For `http` and for `https`.
    clients: [OnceCell<Client>; 2],
    /// By URL. Each has one fetch under way at most.
    known: parking_lot::Mutex<HashMap<String, Arc<Mutex<Known>>>>,
    device_calls: Semaphore,
}

#[derive(Default)]
struct Known {
    provider: Option<(Instant, Arc<Provider>)>,
    failure: Option<(Instant, Problem)>,
}

pub(super) struct Provider {
    metadata: Metadata,
    pub keys: Vec<Jwk>,
}

#[derive(Deserialize)]
struct Metadata {
    issuer: String,
    jwks_uri: String,
    device_authorization_endpoint: Option<String>,
    token_endpoint: Option<String>,
    #[serde(default)]
    scopes_supported: Vec<String>,
}

pub(crate) enum DeviceAnswer {
    Jwt(String),
    Pending { slow_down_ms: u64 },
}

/// How OAuth's endpoints answer.
#[derive(Deserialize)]
#[serde(untagged)]
enum OrError<T> {
    Error { error: String },
    Done(T),
}

impl Providers {
    pub(crate) fn new() -> Self {
        let (clients, known) = Default::default();
        Self { clients, known, device_calls: Semaphore::new(DEVICE_CALLS_MAX) }
    }

    /// The issuer at `url`. It is asked again if it lacks the key with this id.
    pub(super) async fn with_key(
        &self,
        url: &str,
        id: Option<&str>,
    ) -> Result<Arc<Provider>, Problem> {
        let known = self.known.lock().entry(url.to_owned()).or_default().clone();
        let mut known = known.lock().await;
        if let Some((fetched, provider)) = &known.provider {
            let has_it =
                id.is_none() || provider.keys.iter().any(|it| it.common.key_id.as_deref() == id);
            if fetched.elapsed() < if has_it { KEYS_KEPT_FOR } else { FETCH_PAUSE } {
                return Ok(provider.clone());
            }
        }
        if let Some((_, problem)) =
            known.failure.as_ref().filter(|(at, _)| at.elapsed() < FETCH_PAUSE)
        {
            return Err(problem.clone());
        }
        // Set beforehand too, or callers that hang up would each cause a fetch.
        known.failure = Some((Instant::now(), unusable(url, "it has yet to answer")));
        let fetched = in_time(url, self.fetch(url)).await.map(Arc::new);
        known.failure = fetched.as_ref().err().map(|problem| (Instant::now(), problem.clone()));
        fetched.inspect(|provider| known.provider = Some((Instant::now(), provider.clone())))
    }

    async fn fetch(&self, url: &str) -> Result<Provider, String> {
        #[derive(Deserialize)]
        struct KeySet {
            keys: Vec<serde_json::Value>,
        }
        let discovery = format!("{}/.well-known/openid-configuration", url.trim_end_matches('/'));
        let http = self.client(url).await?;
        let metadata: Metadata = answer_to(http.get(discovery)).await?;
        if metadata.issuer != url {
            return Err(format!("it calls itself {:.200}; add it by that URL", metadata.issuer));
        }
        let KeySet { keys } = answer_to(http.get(check_url(&metadata.jwks_uri)?)).await?;
        // A set may have kinds of key that nothing here can use.
        let keys = keys.into_iter().filter_map(|key| serde_json::from_value(key).ok());
        Ok(Provider { metadata, keys: keys.take(KEYS_MAX).collect() })
    }

    /// `None` if the issuer has no device flow.
    pub(crate) async fn begin(&self, issuer: &Issuer) -> Result<Option<Prompt>, Problem> {
        #[derive(Deserialize)]
        struct Begun {
            device_code: String,
            user_code: String,
            #[serde(alias = "verification_url")]
            verification_uri: String,
            verification_uri_complete: Option<String>,
            interval: Option<u32>,
        }
        let metadata = &self.with_key(&issuer.url, None).await?.metadata;
        let Some(endpoint) = &metadata.device_authorization_endpoint else { return Ok(None) };
        let offered =
            SCOPES.into_iter().filter(|it| metadata.scopes_supported.iter().any(|has| has == it));
        let scope = Vec::from_iter(["openid"].into_iter().chain(offered)).join(" ");
        let begun: Begun = match self.post(issuer, endpoint, &[("scope", &scope)]).await? {
            OrError::Done(begun) => begun,
            OrError::Error { error } => return Err(declined(issuer, &error)),
        };
        let url = begun.verification_uri_complete.unwrap_or(begun.verification_uri);
        Ok(Some(Prompt {
            attempt: Attempt { issuer: issuer.name.clone(), device_code: begun.device_code },
            // The dashboard links to it.
            url: check_url(&url).map_err(|why| unusable(&issuer.url, &why))?.into(),
            user_code: begun.user_code,
            interval_ms: u64::from(begun.interval.unwrap_or(5).max(1)) * 1000,
        }))
    }

    pub(crate) async fn poll(
        &self,
        issuer: &Issuer,
        device_code: &str,
    ) -> Result<DeviceAnswer, Problem> {
        #[derive(Deserialize)]
        struct Tokens {
            id_token: String,
        }
        let provider = self.with_key(&issuer.url, None).await?;
        let endpoint = provider.metadata.token_endpoint.as_deref().unwrap_or_default();
        let grant = ("grant_type", "urn:ietf:params:oauth:grant-type:device_code");
        match self.post(issuer, endpoint, &[grant, ("device_code", device_code)]).await? {
            OrError::Done(Tokens { id_token }) => Ok(DeviceAnswer::Jwt(id_token)),
            OrError::Error { error } => match &*error {
                "authorization_pending" => Ok(DeviceAnswer::Pending { slow_down_ms: 0 }),
                "slow_down" => Ok(DeviceAnswer::Pending { slow_down_ms: 5000 }),
                _ => Err(declined(issuer, &error)),
            },
        }
    }

    async fn post<T: DeserializeOwned>(
        &self,
        issuer: &Issuer,
        endpoint: &str,
        fields: &[(&str, &str)],
    ) -> Result<OrError<T>, Problem> {
        let crowded = |_| Problem::new(Code::Overloaded, "too many are signing in; try again");
        let _permit = self.device_calls.try_acquire().map_err(crowded)?;
        let form = [fields, &[("client_id", &issuer.audience)]].concat();
        let posting = async {
            answer_to(self.client(&issuer.url).await?.post(check_url(endpoint)?).form(&form)).await
        };
        in_time(&issuer.url, posting).await
    }

    /// An issuer that has TLS is never followed to an address that has none.
    async fn client(&self, url: &str) -> Result<&Client, String> {
        let has_tls = check_url(url)?.scheme() == "https";
        let build = move || {
            let builder = Client::builder().redirect(redirect::Policy::none());
            let tls = leaseflow_net::tls::client_config(None, None).map_err(|it| it.to_string())?;
            let builder = if has_tls { builder.https_only(true) } else { builder.no_proxy() };
            builder.use_preconfigured_tls(tls).build().map_err(|error| error.to_string())
        };
        self.clients[usize::from(has_tls)].get_or_try_init(|| off_the_runtime(build)).await
    }
}

/// Whoever could change an issuer's keys on their way could sign anything.
pub(crate) fn check_url(text: &str) -> Result<Url, String> {
    let is_loopback = |host: &str| {
        host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.is_loopback())
    };
    let is_safe = |url: &Url| match url.scheme() {
        "http" => url.host_str().is_some_and(is_loopback),
        scheme => scheme == "https",
    };
    let url = Url::parse(text).ok().filter(is_safe);
    url.ok_or_else(|| format!("{text:.200} must be an https URL, or an http one on loopback"))
}

async fn answer_to<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, String> {
    let explain = |error: reqwest::Error| {
        let causes =
            std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        causes.last().map(ToString::to_string).unwrap_or_default()
    };
    let mut response =
        request.header("accept", "application/json").send().await.map_err(explain)?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(explain)? {
        body.extend_from_slice(&chunk);
        if body.len() > ANSWER_BYTES_MAX {
            return Err(format!("its answer is over {ANSWER_BYTES_MAX} bytes"));
        }
    }
    let (status, path) = (response.status(), response.url().path());
    serde_json::from_slice(&body)
        .map_err(|_| format!("{path} answered {status}, and not as OpenID Connect does"))
}

async fn in_time<T>(
    url: &str,
    call: impl Future<Output = Result<T, String>>,
) -> Result<T, Problem> {
    let answer = timeout(PATIENCE, call).await;
    answer
        .unwrap_or_else(|_| Err("it did not answer in time".into()))
        .map_err(|why| unusable(url, &why))
}

fn unusable(url: &str, why: &str) -> Problem {
    let message =
        format!("cannot use the issuer {url}: {why}; tokens that it has given still work");
    Problem::new(Code::Unavailable, message)
}

fn declined(issuer: &Issuer, error: &str) -> Problem {
    let message = format!(
        "the issuer {} did not sign you in: {:.100}",
        issuer.name,
        error.escape_debug().to_string()
    );
    Problem::new(Code::Forbidden, message)
}
