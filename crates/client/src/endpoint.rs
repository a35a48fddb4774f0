//! One worker's HTTP address, and clear words for what goes wrong there.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::future::maybe_done;
use leaseflow_net::lines::MARKED_JSON_LINES;
use leaseflow_protocol::admin::TARGET_HEADER;
use leaseflow_protocol::batch;
use reqwest::header::HeaderValue;
use reqwest::{Method, RequestBuilder, StatusCode, Upgraded, Url, header};
use serde::Deserialize;
use tokio::time::sleep;

use crate::{Code, Credentials, Error, Problem};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A path up to this long is in `Accept` too, for a proxy that drops the headers that it does not know.
const REPEATED_PATH_BYTES_MAX: usize = 4096;

#[derive(Clone)]
pub(crate) struct Endpoint {
    url: Url,
    http: reqwest::Client,
}

/// A stream that speaks the batched protocol.
pub(crate) struct Stream {
    pub(crate) bytes: Upgraded,
    /// The id of the worker's cluster, if it says.
    pub(crate) cluster: Option<HeaderValue>,
}

/// The way that calls take to a worker.
pub(crate) enum Link {
    Upgraded(Stream),
    /// One HTTP request for each.
    Plain {
        cluster: Option<HeaderValue>,
    },
}

impl Link {
    /// The id of the worker's cluster, if it says.
    pub(crate) fn cluster(self) -> Option<HeaderValue> {
        let (Self::Upgraded(Stream { cluster, .. }) | Self::Plain { cluster }) = self;
        cluster
    }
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

impl Endpoint {
    pub(crate) fn new(url: &str, credentials: &Credentials) -> Result<Self, Error> {
        let url = Url::parse(url)
            .ok()
            .filter(|url| matches!(url.scheme(), "http" | "https"))
            .ok_or_else(|| {
                Error::Address(format!(
                    "{url:?} is not a worker's URL, such as http://127.0.0.1:7400"
                ))
            })?;
        let http = credentials.http(url.as_str())?.connect_timeout(CONNECT_TIMEOUT).build();
        Ok(Self { url, http: http.map_err(|error| Error::Address(root_cause(&error)))? })
    }

    pub(crate) fn url(&self) -> &str {
        self.url.as_str().trim_end_matches('/')
    }

    /// `path` must already be percent-encoded.
    pub(crate) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url()));
        let accept = match path.len() {
            ..=REPEATED_PATH_BYTES_MAX => format!("*/*; target=\"{path}\", {MARKED_JSON_LINES}"),
            _ => format!("*/*, {MARKED_JSON_LINES}"),
        };
        request.header(TARGET_HEADER, path).header(reqwest::header::ACCEPT, accept)
    }

    /// Finds a way to make calls, or says why there is none.
    pub(crate) async fn open(&self) -> Result<Link, Problem> {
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
            Some(Ok(cluster)) => Ok(Link::Plain { cluster }),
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
        let Ok(response) = tokio::time::timeout(CONNECT_TIMEOUT, request.send()).await else {
            let message = format!("{url} does not answer; check the address and the network");
            return Err(NoUpgrade::Unanswered(unavailable(message)));
        };
        let response = response.map_err(lost)?;
        match response.status() {
            StatusCode::SWITCHING_PROTOCOLS => {
                let cluster = response.headers().get(batch::CLUSTER).cloned();
                let bytes = response.upgrade().await;
                let bytes = bytes.map_err(lost)?;
                Ok(Stream { bytes, cluster })
            }
            StatusCode::UPGRADE_REQUIRED => Err(NoUpgrade::NotPassed(unavailable(format!(
                "{url} does not speak {}; use a client of the same version as the cluster",
                batch::UPGRADE
            )))),
            status => {
                let said = tokio::time::timeout(CONNECT_TIMEOUT, response.json()).await;
                Err(match said {
                    Ok(Ok(problem)) => NoUpgrade::Failed(problem),
                    _ => NoUpgrade::NotPassed(unavailable(self.not_a_worker(status))),
                })
            }
        }
    }

    pub(crate) fn explain(&self, error: &reqwest::Error) -> String {
        let (url, cause) = (self.url(), root_cause(error));
        let advice = if cause.contains("certificate") {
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
