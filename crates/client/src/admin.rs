//! The calls that are not transactions, which go over plain HTTP.
//!
//! Each tries every worker at most once, within one timeout. A deploy that may have been stored is
//! not tried again, since a repeat could undo somebody else's newer one. So could a request
//! that a network delivers late. Hence a deploy or an id window says what it replaces, and only a
//! client that is still there to hear of a newer one can send it again.
//!
//! A change whose token ends while it waits is sent again with the token file's new token, if a
//! second copy can do no harm. Once any copy is in doubt, no refusal of another is reported as one.

use std::fmt::Display;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use leaseflow_net::lines::JSON_LINES;
use leaseflow_protocol::admin::{HEARTBEAT_HEADER, SEEN_REVISION_HEADER, SNAPSHOT_HEADER};
use leaseflow_protocol::limits::{EVENTS_PER_CALL_MAX, LISTING_KEYS_MAX};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::overview::Overview;
use leaseflow_protocol::upgrade::Upgrade;
use leaseflow_protocol::{Tag, item_texts, member_text};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::body::{self, Download};
use crate::client::is_passing;
use crate::endpoint::{Endpoint, Failure};
use crate::{
    Client, Code, Error, IdWindow, KeyPage, KeyQuery, Lease, Problem, Status, Value, unix_ms,
};

const HEARTBEATS_PER_TIMEOUT: u32 = 4;
const JOIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// A page of the keys that begin with `prefix`, in order. `start` is empty for
    /// the first page, and then the `next` of the page before.
    pub async fn keys(&self, prefix: &str, start: &str) -> Result<KeyPage, Error> {
        let (prefix, start) = (prefix.to_owned(), Some(start.to_owned()));
        Ok(self.list(&KeyQuery { prefix, start, ..KeyQuery::default() }).await?.0)
    }

    /// A page of any listing, as long as it can be unless `query` has a limit. If that asks for
    /// values, there is one for each key.
    /// A collection has no JSON: its value is only [its tag](leaseflow_protocol::collection::is_collection).
    pub async fn list(&self, query: &KeyQuery) -> Result<(KeyPage, Vec<Value>), Error> {
        self.list_and_advance(&mut query.clone()).await
    }

    /// The same, and makes `query` that of the next page, with the highest limit that it may have.
    /// After the last page it has no `start`.
    pub async fn list_and_advance(
        &self,
        query: &mut KeyQuery,
    ) -> Result<(KeyPage, Vec<Value>), Error> {
        query.limit.get_or_insert(LISTING_KEYS_MAX);
        let response =
            self.request(Method::GET, &format!("/v1/keys?{}", query_of(&*query)), "").await?;
        let body = body::whole(response, self.timeout).await?;
        let page: KeyPage = serde_json::from_slice(&body).map_err(unreadable)?;
        let offer = member_text(&body, "nextLimit").and_then(|it| serde_json::from_slice(it).ok());
        (query.start, query.limit) = (page.next.clone(), offer.or(Some(LISTING_KEYS_MAX)));
        let collections: Vec<String> =
            serde_json::from_slice(member_text(&body, "collections").unwrap_or(b"[]"))
                .map_err(unreadable)?;
        let values = item_texts(member_text(&body, "values").unwrap_or_default());
        let tagged = |(value, name)| match collections.contains(name) {
            true => Value::from(&[Tag::Collection as u8][..]),
            false => Value::from(value),
        };
        let values = values.zip(&page.keys).map(tagged).collect();
        Ok((page, values))
    }

    /// One worker's state, and its view of the others.
    pub async fn status(&self) -> Result<Status, Error> {
        self.call(Method::GET, "/v1/status", "").await
    }

    /// The cluster as its store has it now. A worker that has just started, or started
    /// afresh, has an empty view in its status, and one that has lost the store has an old one.
    pub async fn view(&self) -> Result<View, Error> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let (pool, is_one_joining) = (self.pool(), AtomicBool::new(false));
            let view_at = |endpoint| self.view_at(endpoint, deadline, &is_one_joining);
            let answer = self.at_any_worker(&pool, deadline, true, view_at, |_| true).await;
            if answer.is_ok() || !is_one_joining.into_inner() {
                return answer;
            } else if Instant::now() + JOIN_POLL_INTERVAL >= deadline {
                return Err(none_has_joined());
            }
            tokio::time::sleep(JOIN_POLL_INTERVAL).await;
        }
    }

    async fn view_at(
        &self,
        endpoint: &Endpoint,
        deadline: Instant,
        is_joining: &AtomicBool,
    ) -> Result<View, Error> {
        let get = |path| self.attempt(endpoint, endpoint.request(Method::GET, path), deadline);
        let status: Status = self.json(get("/v1/status").await?).await?;
        if status.tenure.is_none() {
            is_joining.store(true, Relaxed);
            return Err(none_has_joined());
        }
        let status: Status = self.json(get("/v1/status?current=true").await?).await?;
        Ok(status.view)
    }

    /// Who holds the lease of `key`. Asking moves nothing.
    pub async fn lease(&self, key: &str) -> Result<Lease, Error> {
        let path = target("leases", key, "");
        self.call(Method::GET, &path, "").await
    }

    /// Every user key that begins with `prefix`, as JSON lines of `{"key", "value"}`, at one
    /// consistent snapshot that has every write acknowledged before the call.
    pub async fn export(&self, prefix: &str) -> Result<Download, Error> {
        self.lines("export", &format!("?prefix={}", encode(prefix))).await
    }

    /// The same of a standby or an unfinished restore, though what that has loaded is no one cut.
    pub async fn export_as_loaded(&self, prefix: &str) -> Result<Download, Error> {
        self.lines("export", &format!("?as_loaded=true&prefix={}", encode(prefix))).await
    }

    /// Share `number` of `count`, from 1, of an export of every key, and the name of its snapshot.
    /// Ask for one with no `snapshot`, and for the others with that name while it is being read.
    pub async fn export_share(
        &self,
        number: usize,
        count: usize,
        snapshot: Option<&str>,
    ) -> Result<(Download, String), Error> {
        let joined = snapshot.map(|name| format!("&snapshot={}", encode(name))).unwrap_or_default();
        let path = format!("/v1/export?share={number}/{count}{joined}");
        self.export_with_header(&path, SNAPSHOT_HEADER).await
    }

    pub(crate) async fn export_with_header(
        &self,
        path: &str,
        header: &str,
    ) -> Result<(Download, String), Error> {
        let response = self.request(Method::GET, path, "").await?;
        let value = response.headers().get(header).and_then(|it| it.to_str().ok());
        let value = value.ok_or_else(|| unreadable(format!("it has no {header}")))?.to_owned();
        Ok((self.lines_of(response, "export")?, value))
    }

    /// The bytes of a [backup](leaseflow_protocol::backup). It is refused while a restore is open.
    pub async fn backup(&self) -> Result<Download, Error> {
        self.download("backup", "").await
    }

    /// JSON lines, each a [`DeadLetter`](leaseflow_protocol::failure::DeadLetter), as an export's.
    pub async fn dead_letters(&self) -> Result<Download, Error> {
        self.lines("dead-letters", "").await
    }

    /// Leases a topic's next events for a millisecond, and counts them. That takes none away, but
    /// it makes the topic's index drop what it has passed over of those that are acknowledged.
    pub async fn touch_events(&self, topic: &str) -> Result<usize, Error> {
        #[derive(Deserialize)]
        struct Received {
            events: Vec<IgnoredAny>,
        }
        let path = target("topics", topic, "/receive");
        let body = serde_json::json!({ "max": EVENTS_PER_CALL_MAX, "leaseMs": 1 }).to_string();
        let received: Received = self.call(Method::POST, &path, body).await?;
        Ok(received.events.len())
    }

    /// Up to `max` of a topic's events, each as JSON. It leases none.
    pub async fn peek_events(&self, topic: &str, max: usize) -> Result<Vec<String>, Error> {
        #[derive(Deserialize)]
        struct Peeked {
            events: Vec<Box<serde_json::value::RawValue>>,
        }
        let body = serde_json::json!({ "max": max }).to_string();
        let peeked: Peeked =
            self.call(Method::POST, &target("topics", topic, "/peek"), body).await?;
        Ok(peeked.events.iter().map(ToString::to_string).collect())
    }

    /// Removes a topic's events for good.
    pub async fn acknowledge(&self, topic: &str, ids: &[String]) -> Result<(), Error> {
        #[derive(Deserialize)]
        #[serde(tag = "status", rename_all = "snake_case")]
        enum Acknowledged {
            Committed,
        }
        let path = target("topics", topic, "/ack");
        let body = serde_json::json!({ "ids": ids }).to_string();
        self.call::<Acknowledged>(Method::POST, &path, body).await.map(drop)
    }

    /// Runs a workflow with no effects, and gives JSON that says what it would have done.
    pub async fn dry_run(&self, workflow: &str, arguments: String) -> Result<String, Error> {
        let path = target("dry-runs", workflow, "");
        let body = body::whole(self.request(Method::POST, &path, arguments).await?, self.timeout);
        String::from_utf8(body.await?.to_vec()).map_err(unreadable)
    }

    /// The whole cluster, as it was about a second ago.
    pub async fn overview(&self) -> Result<Overview, Error> {
        self.call(Method::GET, "/v1/overview", "").await
    }

    /// The cluster's version, each node's, and what keeps the first from being raised.
    pub async fn upgrade(&self) -> Result<Upgrade, Error> {
        self.call(Method::GET, "/v1/upgrade", "").await
    }

    /// Raises the cluster's version to its nodes' newest, for good. It may be repeated.
    pub async fn finalize_upgrade(&self) -> Result<Upgrade, Error> {
        self.call(Method::POST, "/v1/upgrade/finalize", "").await
    }

    /// Keeps ids for `length_ms` from now on, or for ever, and refuses those first sent before
    /// `horizon_ms` whatever the length. Gives the window as it then stands.
    pub async fn set_id_window(
        &self,
        length_ms: Option<u64>,
        horizon_ms: u64,
    ) -> Result<IdWindow, Error> {
        let deadline = Instant::now() + self.timeout;
        while Instant::now() < deadline {
            let (window, seen) = (IdWindow { length_ms, horizon_ms }, self.view().await?.revision);
            if let Some(set) = self.set_id_window_as_of(seen, window).await? {
                return Ok(set);
            }
        }
        let message = "another id window was set meanwhile, and stays; run it again";
        Err(Error::Refused(Problem::new(Code::Unavailable, message)))
    }

    /// The same, unless another has been set since the view's revision `seen`.
    pub async fn set_id_window_as_of(
        &self,
        seen: u64,
        IdWindow { length_ms, horizon_ms }: IdWindow,
    ) -> Result<Option<IdWindow>, Error> {
        // A worker goes by the floor and the cluster's time. One of the last release takes this horizon.
        let now_ms = unix_ms().min(self.latest_server_ms().await?);
        let trailing_ms = length_ms.map_or(0, |length_ms| now_ms.saturating_sub(length_ms));
        let window = IdWindow { length_ms, horizon_ms: horizon_ms.max(trailing_ms) };
        let body = serde_json::to_vec(&window).expect("a window is plain data");
        let headers = [(SEEN_REVISION_HEADER, seen), ("leaseflow-horizon-floor", horizon_ms)];
        let answer = self.request_if(headers, Method::PUT, "/v1/id-window", body);
        let set: IdWindow = self.json(answer.await?).await?;
        Ok((set.length_ms == length_ms && set.horizon_ms >= horizon_ms).then_some(set))
    }

    /// The end of the second that a worker dates its answer with.
    async fn latest_server_ms(&self) -> Result<u64, Error> {
        let answer = self.request(Method::GET, "/v1/status", "").await?;
        let date = || {
            let date = httpdate::parse_http_date(answer.headers().get("date")?.to_str().ok()?);
            date.ok()?.duration_since(std::time::UNIX_EPOCH).ok()
        };
        Ok((date().ok_or_else(|| unreadable("it has no Date".to_owned()))?.as_secs() + 1) * 1000)
    }

    async fn lines(&self, what: &'static str, query: &str) -> Result<Download, Error> {
        let response = self.request(Method::GET, &format!("/v1/{what}{query}"), "").await?;
        self.lines_of(response, what)
    }

    /// Its type tells them from a proxy's page, and says whether this worker marks their end.
    pub(crate) fn lines_of(
        &self,
        response: Response,
        what: &'static str,
    ) -> Result<Download, Error> {
        let kind = response.headers().get(CONTENT_TYPE);
        let Some(parameters) = kind.and_then(|it| it.to_str().ok()?.strip_prefix(JSON_LINES))
        else {
            return Err(unreadable(format!("it is not {JSON_LINES}, so no worker gave it")));
        };
        let is_marked = parameters.contains("end=marked");
        Ok(body::lines(body::chunks(response, self.timeout, what), is_marked, what))
    }

    async fn download(&self, what: &'static str, query: &str) -> Result<Download, Error> {
        let response = self.request(Method::GET, &format!("/v1/{what}{query}"), "").await?;
        Ok(body::chunks(response, self.timeout, what))
    }

    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        verb: Method,
        path: &str,
        body: impl Into<Bytes>,
    ) -> Result<T, Error> {
        self.json(self.request(verb, path, body).await?).await
    }

    pub(crate) async fn json<T: DeserializeOwned>(&self, response: Response) -> Result<T, Error> {
        serde_json::from_slice(&body::whole(response, self.timeout).await?).map_err(unreadable)
    }

    pub(crate) async fn request(
        &self,
        method: Method,
        path: &str,
        body: impl Into<Bytes>,
    ) -> Result<Response, Error> {
        self.request_if(None, method, path, body).await
    }

    /// Each condition is a header.
    pub(crate) async fn request_if(
        &self,
        conditions: impl IntoIterator<Item = (&'static str, u64)> + Copy,
        method: Method,
        path: &str,
        body: impl Into<Bytes>,
    ) -> Result<Response, Error> {
        let (body, may_repeat, deadline) =
            (body.into(), may_be_repeated(&method, path), Instant::now() + self.timeout);
        let (pool, is_in_doubt) = (self.pool(), AtomicBool::new(false));
        let has_effects = has_effects(&method, path);
        let may_resume = has_effects
            && (conditions.into_iter().next().is_some() || may_be_resumed(&method, path));
        let ask_once = |endpoint| {
            let mut request = Endpoint::request(endpoint, method.clone(), path).body(body.clone());
            for (header, seen) in conditions {
                request = request.header(header, seen);
            }
            self.attempt(endpoint, request, deadline)
        };
        let (ask_once, doubt) = (&ask_once, &is_in_doubt);
        let ask = |endpoint| async move {
            loop {
                let token = Endpoint::token(endpoint);
                let answer = ask_once(endpoint).await;
                let Err(Error::Unknown(Problem { code, .. })) = &answer else { return answer };
                doubt.store(true, Relaxed);
                let has_ended = may_resume && *code == Code::Unauthenticated;
                if !(has_ended
                    && Instant::now() < deadline
                    && endpoint.is_replaced(token.as_ref()).await)
                {
                    return answer;
                }
            }
        };
        let may_go_on = |error: &Error| match error {
            Error::Refused(problem) => is_passing(problem.code),
            Error::Unknown(_) => may_repeat,
            error => matches!(error, Error::Address(_)),
        };
        let answer = self.at_any_worker(&pool, deadline, may_repeat, ask, may_go_on).await;
        answer.map_err(|error| {
            if has_effects && is_in_doubt.load(Relaxed) { in_doubt(error) } else { error }
        })
    }

    async fn attempt(
        &self,
        endpoint: &Endpoint,
        request: RequestBuilder,
        deadline: Instant,
    ) -> Result<Response, Error> {
        endpoint.prepare_token().await.map_err(Error::Refused)?;
        let timeout_ms = (deadline - Instant::now()).as_micros().div_ceil(1000).max(1);
        let request = request.header("leaseflow-timeout-ms", timeout_ms.to_string());
        let heartbeat_ms = (self.timeout / HEARTBEATS_PER_TIMEOUT).as_millis();
        let request = request.header(HEARTBEAT_HEADER, heartbeat_ms.to_string());
        // The worker gets the time to say what held it up.
        let Ok(response) = timeout_at(deadline + self.timeout / 8, endpoint.send(request)).await
        else {
            let message = format!("{} did not answer in time", endpoint.url());
            return Err(Error::Unknown(Problem::new(Code::Timeout, message)));
        };
        let (response, _) = response.map_err(|error| {
            let message = endpoint.explain(&error);
            if error.is_connect() { Error::Address(message) } else { unknown(message) }
        })?;
        let (status, way) = (response.status(), endpoint.check_way(&response));
        if status.is_success() {
            return way.map(|()| response).map_err(Error::Unknown);
        }
        Err(match endpoint.failure(status, &body::whole(response, self.timeout).await?) {
            Failure::Refused(problem) => Error::Refused(problem),
            Failure::Unknown(problem) => Error::Unknown(problem),
        })
    }
}

/// A read and a dry run have no effects, and a second acknowledgement has none.
fn may_be_repeated(method: &Method, target: &str) -> bool {
    let path = target.split_once('?').map_or(target, |(path, _)| path);
    let call = path.trim_start_matches("/v1/").trim_start_matches("by-name/");
    method.is_safe()
        || call.starts_with("dry-runs")
        || call.starts_with("topics/") && (call.ends_with("/ack") || call.ends_with("/peek"))
}

fn has_effects(method: &Method, target: &str) -> bool {
    let path = target.split_once('?').map_or(target, |(path, _)| path);
    let is_acknowledgement = path.ends_with("/ack") && !path.contains("/dry-runs/");
    is_acknowledgement || !may_be_repeated(method, target) && !path.starts_with("/v1/sign-in")
}

/// Whether a second copy only finishes what the first has begun. One that makes a token or a rule
/// would make another, and one that revokes a name might take the new token too.
fn may_be_resumed(method: &Method, target: &str) -> bool {
    let calls = ["/v1/trials/", "/v1/upgrade/finalize", "/v1/standby/promote"];
    let is_of_tokens = ["/v1/tokens", "/v1/by-name/tokens"].iter().any(|it| target.starts_with(it));
    method.is_idempotent() && !is_of_tokens || calls.iter().any(|it| target.starts_with(it))
}

/// What a change's failure is, once a copy of it may have arrived.
fn in_doubt(error: Error) -> Error {
    let code = match &error {
        Error::Refused(problem) | Error::Unknown(problem) => problem.code,
        Error::Address(_) | Error::IdReused { .. } => Code::Unavailable,
    };
    let again = if matches!(error, Error::Unknown(_)) { "" } else { "a second try has failed: " };
    let message =
        format!("it is not known whether this took effect, so check that first: {again}{error}");
    Error::Unknown(Problem::new(code, message))
}

/// The path and query of a call about `name`, which is in the path only if no proxy would tidy it.
pub(crate) fn target(collection: &str, name: &str, verb: &str) -> String {
    let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    if name.split(['.', ':']).all(|word| !word.is_empty() && word.bytes().all(is_plain)) {
        format!("/v1/{collection}/{name}{verb}")
    } else {
        format!("/v1/by-name/{collection}{verb}?name={}", encode(name))
    }
}

pub(crate) fn encode(text: &str) -> impl Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

pub(crate) fn query_of(query: impl Serialize) -> String {
    serde_urlencoded::to_string(query).expect("a query is plain data")
}

fn none_has_joined() -> Error {
    let message = "no worker has joined the cluster yet; see `leaseflow status`";
    Error::Refused(Problem::new(Code::Unavailable, message))
}

pub(crate) fn unreadable(error: impl Display) -> Error {
    unknown(format!("the answer is unreadable: {error}"))
}

fn unknown(message: String) -> Error {
    Error::Unknown(Problem::new(Code::Unavailable, message))
}
