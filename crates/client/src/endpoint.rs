//! One worker's HTTP address, and clear words for what goes wrong there.

use std::time::{Duration, Instant};

use leaseflow_protocol::batch;
use reqwest::header::HeaderValue;
use reqwest::{Method, RequestBuilder, StatusCode, Upgraded, Url, header};

use crate::{Code, Credentials, Error, Problem};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Endpoint {
    url: Url,
    http: reqwest::Client,
}

/// A stream that speaks the batched protocol.
pub(crate) struct Stream {
    pub(crate) bytes: Upgraded,
    /// What calls are dated from, if the worker takes dates.
    pub(crate) opened: Option<Instant>,
    /// The id of the worker's cluster, if it says.
    pub(crate) cluster: Option<HeaderValue>,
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
        self.http.request(method, format!("{}{path}", self.url()))
    }

    /// Opens a stream that speaks the batched protocol, or says why not.
    pub(crate) async fn upgrade(&self) -> Result<Stream, Problem> {
        let unavailable = |message| Problem::new(Code::Unavailable, message);
        let url = self.url();
        let request = self.request(Method::GET, batch::PATH).header(batch::DATED, "1");
        let request =
            request.header(header::CONNECTION, "upgrade").header(header::UPGRADE, batch::UPGRADE);
        let Ok(response) = tokio::time::timeout(CONNECT_TIMEOUT, request.send()).await else {
            return Err(unavailable(format!(
                "{url} does not answer; check the address and the network"
            )));
        };
        let response = response.map_err(|error| unavailable(self.explain(&error)))?;
        match response.status() {
            StatusCode::SWITCHING_PROTOCOLS => {
                let opened = response.headers().contains_key(batch::DATED).then(Instant::now);
                let cluster = response.headers().get(batch::CLUSTER).cloned();
                let bytes = response.upgrade().await;
                let bytes = bytes.map_err(|error| unavailable(self.explain(&error)))?;
                Ok(Stream { bytes, opened, cluster })
            }
            StatusCode::UPGRADE_REQUIRED => Err(unavailable(format!(
                "{url} does not speak {}; use a client of the same version as the cluster",
                batch::UPGRADE
            ))),
            status => {
                let said = tokio::time::timeout(CONNECT_TIMEOUT, response.json()).await;
                Err(said
                    .ok()
                    .and_then(Result::ok)
                    .unwrap_or_else(|| unavailable(self.not_a_worker(status))))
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

    pub(crate) fn not_a_worker(&self, status: StatusCode) -> String {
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
