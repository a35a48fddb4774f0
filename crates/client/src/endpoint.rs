//! One worker's HTTP address, and clear words for what goes wrong there.

use std::future::{pending, ready};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::maybe_done;
use leaseflow_net::lines::MARKED_JSON_LINES;
use leaseflow_protocol::admin::TARGET_HEADER;
use leaseflow_protocol::batch;
use leaseflow_protocol::sign_on::{Exchange, Exchanged};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::HeaderValue;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Upgraded, Url, header};
use serde::Deserialize;
use tokio::time::sleep;

use crate::home::{Home, Sighting, check_target_arrived};
use crate::hosts::{LookUp, ask_the_system};
use crate::token_file::READ_INTERVAL;
use crate::{Answer, Code, Credentials, Error, Problem, TokenFile};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a worker waits for an issuer.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(8);
/// A path up to this long is in `Accept` too, for a proxy that drops the headers that it does not know.
const REPEATED_PATH_BYTES_MAX: usize = 4096;

#[derive(Clone)]
pub(crate) struct Endpoint {
    url: Url,
    /// If it keeps to one of the addresses of the URL's name.
    address: Option<SocketAddr>,
    http: reqwest::Client,
    /// Only if the URL is `https`.
    token_file: Option<TokenFile>,
    /// With none, it takes whichever cluster is there.
    home: Option<Arc<Home>>,
}

/// A stream that speaks the batched protocol.
pub(crate) struct Stream {
    pub(crate) bytes: Upgraded,
    pub(crate) sighting: Option<Sighting>,
    /// The one from a token file that it was opened with.
    pub(crate) token: Option<HeaderValue>,
}

/// The way that calls take to a worker.
pub(crate) enum Link {
    Upgraded(Stream),
    /// One HTTP request for each.
    Plain {
        sighting: Option<Sighting>,
    },
}

pub(crate) enum NoUpgrade {
    /// No other way would fare better.
    Failed(Problem),
    Unanswered(Problem),
    /// The answer may be a proxy's doing.
    NotPassed(Problem),
}

/// How a worker says in JSON that a request has no outcome.
#[derive(Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(crate) enum Failure {
    Refused(Problem),
    Unknown(Problem),
}

struct Resolver(LookUp);

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let finding = self.0(name.as_str());
        Box::pin(async move { Ok(Box::new(finding.await?.into_iter()) as Addrs) })
    }
}

impl Endpoint {
    pub(crate) fn new(url: &str, credentials: &Credentials) -> Result<Self, Error> {
        Self::resolving(url, credentials, ask_the_system())
    }

    /// The worker at one of its name's addresses.
    pub(crate) fn at(&self, address: SocketAddr, credentials: &Credentials) -> Result<Self, Error> {
        let only: LookUp = Arc::new(move |_| Box::pin(ready(Ok(vec![address]))));
        let there = Self::resolving(self.url(), credentials, only)?;
        Ok(Self { address: Some(address), home: self.home.clone(), ..there })
    }

    /// The same address, for only that cluster, or for any.
    pub(crate) fn of(&self, home: Option<Arc<Home>>) -> Self {
        Self { home, ..self.clone() }
    }

    pub(crate) fn home(&self) -> Option<&Arc<Home>> {
        self.home.as_ref()
    }

    /// Asks which cluster is there, whichever it is.
    pub(crate) async fn sight(&self) -> Option<Sighting> {
        let any = self.of(None);
        let (response, _) = any.send(any.request(Method::GET, "/v1/")).await.ok()?;
        if let Some(sighting) = Sighting::of(response.headers()) {
            return Some(sighting);
        }
        // An older worker says so only here.
        let (Link::Upgraded(Stream { sighting, .. }) | Link::Plain { sighting }) =
            any.open().await.ok()?;
        sighting
    }

    /// Fails if an answer shows that its request went astray.
    pub(crate) fn check_way(&self, response: &Response) -> Result<(), Problem> {
        check_target_arrived(self.url(), response.headers())?;
        self.home.as_ref().map_or(Ok(()), |home| home.check(self.url(), response.headers()))
    }

    /// The token file's present token.
    pub(crate) fn token(&self) -> Option<HeaderValue> {
        self.token_file.as_ref()?.token()
    }

    /// Whether the token file gives another than `token`, once it has been read again.
    pub(crate) async fn is_replaced(&self, token: Option<&HeaderValue>) -> bool {
        let Some(file) = &self.token_file else { return false };
        Box::pin(file.replace(token, self)).await
    }

    pub(crate) fn resolving(
        url: &str,
        credentials: &Credentials,
        look_up: LookUp,
    ) -> Result<Self, Error> {
        let url = Url::parse(url)
            .ok()
            .filter(|url| matches!(url.scheme(), "http" | "https"))
            .ok_or_else(|| {
                Error::Address(format!(
                    "{url:?} is not a worker's URL, such as http://127.0.0.1:7400"
                ))
            })?;
        let http = credentials.http(url.as_str())?.connect_timeout(CONNECT_TIMEOUT);
        let http = http.dns_resolver(Arc::new(Resolver(look_up))).build();
        let token_file = credentials.token_file.clone().filter(|_| url.scheme() == "https");
        Ok(Self {
            url,
            address: None,
            http: http.map_err(|error| Error::Address(root_cause(&error)))?,
            token_file,
            home: None,
        })
    }

    /// Fails if there is a token file, and it has never given a token.
    pub(crate) async fn prepare_token(&self) -> Result<(), Problem> {
        let Some(file) = &self.token_file else { return Ok(()) };
        Box::pin(file.keep_fresh(self)).await
    }

    /// Whether `answer` is a refusal of `token`, and the token file now gives another.
    pub(crate) async fn is_mended(&self, answer: &Answer, token: Option<&HeaderValue>) -> bool {
        let (Answer::Refused(why) | Answer::Unknown(why)) = answer else { return false };
        why.code == Code::Unauthenticated && self.is_replaced(token).await
    }

    /// Makes a token's refusal one that will pass, if its successor is only delayed.
    pub(crate) fn excuse(&self, problem: &mut Problem) {
        if problem.code == Code::Unauthenticated
            && let Some(delay) = self.token_file.as_ref().and_then(TokenFile::delay)
        {
            *problem = delay;
        }
    }

    /// Ends once the token file gives another than `token`.
    pub(crate) async fn token_changed(&self, token: Option<&HeaderValue>) {
        let Some(file) = &self.token_file else { return pending().await };
        while file.token().as_ref() == token {
            sleep(READ_INTERVAL / 4).await;
            _ = self.prepare_token().await;
        }
    }

    /// Sends a request with the token file's token, which it gives too. One that is refused for its
    /// token has had no effects, so it is sent once more if there is another by then.
    pub(crate) async fn send(
        &self,
        request: RequestBuilder,
    ) -> reqwest::Result<(Response, Option<HeaderValue>)> {
        let Some(file) = &self.token_file else { return Ok((request.send().await?, None)) };
        let send = async |request: RequestBuilder| {
            let token = file.token();
            let headers = token.iter().map(|token| (header::AUTHORIZATION, token.clone()));
            Ok((request.headers(headers.collect()).send().await?, token))
        };
        let again = request.try_clone();
        let (response, token) = send(request).await?;
        if let Some(again) = again.filter(|_| response.status() == StatusCode::UNAUTHORIZED)
            && Box::pin(file.replace(token.as_ref(), self)).await
        {
            return send(again).await;
        }
        Ok((response, token))
    }

    /// Gives a token for a JWT. An error says first whether the worker answered.
    pub(crate) async fn exchange(&self, jwt: &str) -> Result<String, (bool, Problem)> {
        let request = self.request(Method::POST, "/v1/tokens/exchange");
        let request = request.json(&Exchange { jwt: jwt.to_owned() }).timeout(EXCHANGE_TIMEOUT);
        let lost = |error| (false, Problem::new(Code::Unavailable, self.explain(&error)));
        let response = request.send().await.map_err(lost)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(lost)?);
        serde_json::from_slice(&body).map(|Exchanged { token, .. }| token).map_err(|_| {
            let (Failure::Refused(problem) | Failure::Unknown(problem)) =
                self.failure_as_given(status, &body);
            (true, problem)
        })
    }

    pub(crate) fn url(&self) -> &str {
        self.url.as_str().trim_end_matches('/')
    }

    /// Its URL's host, unless that is an address.
    pub(crate) fn name(&self) -> Option<&str> {
        self.url.domain()
    }

    pub(crate) fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    /// The URLs by which its worker may know itself.
    pub(crate) fn aliases(&self) -> impl Iterator<Item = String> {
        let by_address = self.address.and_then(|address| {
            let mut url = self.url.clone();
            url.set_ip_host(address.ip()).ok()?;
            Some(url.as_str().trim_end_matches('/').to_owned())
        });
        by_address.into_iter().chain([self.url().to_owned()])
    }

    /// `path` must already be percent-encoded.
    pub(crate) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut request = self.http.request(method, format!("{}{path}", self.url()));
        let mut accept = "*/*".to_owned();
        if path.len() <= REPEATED_PATH_BYTES_MAX {
            accept += &format!("; target=\"{path}\"");
        }
        if let Some(cluster) = self.home.as_ref().and_then(|home| home.cluster()) {
            accept += &format!("; cluster=\"{cluster}\"");
            request = request.header(batch::CLUSTER, cluster);
        }
        let accept = format!("{accept}, {MARKED_JSON_LINES}");
        request.header(TARGET_HEADER, path).header(reqwest::header::ACCEPT, accept)
    }

    /// Finds a way to make calls, or says why there is none.
    pub(crate) async fn open(&self) -> Result<Link, Problem> {
        self.prepare_token().await?;
        let mut greeting = pin!(maybe_done(self.greet(CONNECT_TIMEOUT)));
        // A proxy may leave an upgrade hanging. To ask only after that would double the wait for
        // a worker that is frozen.
        let meanwhile = async {
            sleep(CONNECT_TIMEOUT / 2).await;
            greeting.as_mut().await;
            pending().await
        };
        let upgraded = tokio::select! {
            upgraded = self.upgrade() => upgraded,
            never = meanwhile => never,
        };
        let problem = match upgraded {
            Ok(stream) => return Ok(Link::Upgraded(stream)),
            Err(NoUpgrade::Failed(problem)) => return Err(problem),
            Err(NoUpgrade::Unanswered(problem)) => problem,
            Err(NoUpgrade::NotPassed(problem)) => {
                greeting.as_mut().await;
                problem
            }
        };
        match greeting.take_output() {
            Some(Ok(sighting)) => Ok(Link::Plain { sighting }),
            Some(Err(refusal)) if refusal.code != Code::Unavailable => Err(refusal),
            _ => Err(problem),
        }
    }

    /// Opens a stream that speaks the batched protocol, or says why not.
    pub(crate) async fn upgrade(&self) -> Result<Stream, NoUpgrade> {
        let unavailable = |message| Problem::new(Code::Unavailable, message);
        let lost = |error| NoUpgrade::Failed(unavailable(self.explain(&error)));
        let url = self.url();
        let request = self.request(Method::GET, batch::PATH);
        let request =
            request.header(header::CONNECTION, "upgrade").header(header::UPGRADE, batch::UPGRADE);
        let Ok(response) = tokio::time::timeout(CONNECT_TIMEOUT, self.send(request)).await else {
            let message = format!("{url} does not answer; check the address and the network");
            return Err(NoUpgrade::Unanswered(unavailable(message)));
        };
        let (response, token) = response.map_err(lost)?;
        self.check_way(&response).map_err(NoUpgrade::Failed)?;
        match response.status() {
            StatusCode::SWITCHING_PROTOCOLS => {
                let sighting = Sighting::of(response.headers());
                let bytes = response.upgrade().await;
                let bytes = bytes.map_err(lost)?;
                Ok(Stream { bytes, sighting, token })
            }
            StatusCode::UPGRADE_REQUIRED => Err(NoUpgrade::NotPassed(unavailable(format!(
                "{url} does not speak {}; use a client of the same version as the cluster",
                batch::UPGRADE
            )))),
            status => {
                let said = tokio::time::timeout(CONNECT_TIMEOUT, response.json()).await;
                Err(match said {
                    Ok(Ok(mut problem)) => {
                        self.excuse(&mut problem);
                        NoUpgrade::Failed(problem)
                    }
                    _ => NoUpgrade::NotPassed(unavailable(self.not_a_worker(status))),
                })
            }
        }
    }

    pub(crate) fn explain(&self, error: &dyn std::error::Error) -> String {
        let (url, cause) = (self.url(), root_cause(error));
        let advice = if cause.contains("UnknownCA") {
            "it does not trust this client's certificate; check --tls-dir or LEASEFLOW_TLS_DIR"
        } else if cause.contains("certificate") {
            "check --ca or LEASEFLOW_CA, and that the node's certificate names this host"
        } else if cause.contains("invalid HTTP") || cause.contains("corrupt message") {
            "check whether its URL begins with http:// or https://"
        } else {
            "check the address, and that the worker is running"
        };
        format!("cannot reach {url}: {cause}; {advice}")
    }

    /// What an answer that is no success means.
    pub(crate) fn failure(&self, status: StatusCode, body: &[u8]) -> Failure {
        let mut failure = self.failure_as_given(status, body);
        if let Failure::Refused(problem) = &mut failure {
            self.excuse(problem);
        }
        failure
    }

    fn failure_as_given(&self, status: StatusCode, body: &[u8]) -> Failure {
        serde_json::from_slice(body).unwrap_or_else(|_| match status {
            StatusCode::PAYLOAD_TOO_LARGE => {
                let advice = "have it take 4 MiB, as with `client_max_body_size 4m` in nginx";
                let message = format!("a proxy at {} takes no body so large; {advice}", self.url());
                Failure::Refused(Problem::new(Code::TooLarge, message))
            }
            _ => Failure::Unknown(Problem::new(Code::Unavailable, self.not_a_worker(status))),
        })
    }

    fn not_a_worker(&self, status: StatusCode) -> String {
        format!(
            "{} is not a Leaseflow worker (it answered {status}); check the address",
            self.url()
        )
    }
}

fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
