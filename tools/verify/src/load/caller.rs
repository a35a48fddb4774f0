//! Sends one request to one worker, once, and records it with its answer.
//!
//! Each call goes over HTTP or the batched protocol, by the toss of a coin. The
//! times recorded enclose the whole exchange, so they can only understate how
//! calls were ordered.

use std::time::Duration;

use anyhow::Result;
use leaseflow_client::{Answer, Connection, Credentials, Operation, Problem};
use reqwest::StatusCode;
use serde::Deserialize;
use tokio::sync::Semaphore;

use crate::Feature;
use crate::history::{Call, Event, Mirror, Outcome, Purpose, Recorder, Reply, Request, Transport};
use crate::workload::Number;

/// Each takes a socket. Beyond this, calls go by the batched protocol.
const HTTP_CALLS_PER_WORKER_MAX: usize = 64;
/// What a worker says when it wakes from a long pause is what we most want to hear.
const HTTP_PATIENCE: Duration = Duration::from_secs(90);

/// Who sends a request, and how.
#[derive(Clone, Copy)]
pub(super) struct Envelope {
    pub number: Number,
    pub purpose: Purpose,
    pub worker: usize,
    pub timeout: Duration,
}

pub(super) struct Caller {
    /// Begins every key and id, so that runs against one cluster do not meet.
    pub prefix: String,
    workers: Vec<Worker>,
    http: reqwest::Client,
    pub recorder: Recorder,
    /// What the workers belong to, if not to the cluster itself.
    pub mirror: Option<Mirror>,
}

struct Worker {
    connection: Connection,
    http_calls: Semaphore,
}

impl Caller {
    pub(super) fn new(
        urls: &[String],
        credentials: &Credentials,
        recorder: Recorder,
    ) -> Result<Self> {
        let worker = |url: &String| {
            let http_calls = Semaphore::new(HTTP_CALLS_PER_WORKER_MAX);
            Ok(Worker { connection: Connection::new_with(url, credentials)?, http_calls })
        };
        // A repeat made behind our back would look like the cluster's fault.
        let http = credentials.http(&urls[0])?.retry(reqwest::retry::never());
        Ok(Self {
            prefix: format!("verify-{:08x}-", rand::random::<u32>()),
            workers: urls.iter().map(worker).collect::<Result<_>>()?,
            http: http.timeout(HTTP_PATIENCE).build()?,
            recorder,
            mirror: None,
        })
    }

    pub(super) fn worker_count(&self) -> usize {
        self.workers.len()
    }

    /// Returns whether the answer was final.
    pub(super) async fn call(&self, envelope: Envelope, request: &Request) -> bool {
        let Envelope { number, purpose, worker, timeout } = envelope;
        let Worker { connection, http_calls } = &self.workers[worker];
        let socket = http_calls.try_acquire().ok().filter(|_| rand::random());
        let sent_us = self.recorder.now_us();
        let (transport, reply) = if socket.is_some() {
            let reply = self.over_http(connection.url(), envelope, request).await;
            (Transport::Http, reply.unwrap_or_else(|_| Reply::Unknown("no_answer".into())))
        } else {
            let answer = connection.call(self.operation(number, request), timeout).await;
            (Transport::Batched, reply_of(answer))
        };
        let (answered_us, is_final) = (self.recorder.now_us(), reply.is_final());
        if let Reply::Decided { outcome: Outcome::Committed { .. }, replayed: false } = reply
            && matches!(request, Request::Run { job, .. } if job.is_on_collections())
            && purpose != Purpose::Final
        {
            self.recorder.count(Feature::Collections, 1);
        }
        let request = request.clone();
        let call =
            Call { number, purpose, worker, transport, sent_us, answered_us, request, reply };
        let event = match self.mirror {
            Some(mirror) => Event::CallAt(mirror, call),
            None => Event::Call(call),
        };
        self.recorder.record(event).await;
        is_final
    }

    fn id(&self, id: Number) -> String {
        format!("{}{id}", self.prefix)
    }

    fn operation(&self, number: Number, request: &Request) -> Operation {
        match request {
            Request::Run { id, job } => Operation::Run {
                workflow: job.workflow().into(),
                arguments: job.arguments(&self.prefix, number).into(),
                id: id.map(|id| self.id(id).into()),
            },
            Request::Get { key } => Operation::Get { key: format!("{}{key}", self.prefix) },
            Request::Outcome { id } => Operation::Outcome { id: self.id(*id).into() },
            Request::Cancel { id } => Operation::Cancel { id: self.id(*id).into() },
        }
    }

    async fn over_http(&self, url: &str, envelope: Envelope, request: &Request) -> Result<Reply> {
        let mut builder = match request {
            Request::Run { job, .. } => {
                let builder = self.http.post(format!("{url}/v1/workflows/{}", job.workflow()));
                let arguments = job.arguments(&self.prefix, envelope.number);
                builder.header("content-type", "application/json").body(arguments)
            }
            Request::Get { key } => {
                self.http.get(format!("{url}/v1/keys/{}{}", self.prefix, key.replace('/', "%2F")))
            }
            Request::Outcome { id } => self.http.get(format!("{url}/v1/outcomes/{}", self.id(*id))),
            Request::Cancel { id } => {
                self.http.post(format!("{url}/v1/outcomes/{}/cancel", self.id(*id)))
            }
        };
        if let Request::Run { id: Some(id), .. } = request {
            builder = builder.header("idempotency-key", self.id(*id));
        }
        let timeout_ms = envelope.timeout.as_millis().to_string();
        let response = builder.header("leaseflow-timeout-ms", timeout_ms).send().await?;
        let status = response.status();
        let replayed = response.headers().contains_key("idempotent-replayed");
        let body = json(&response.bytes().await?);
        let code = || body["code"].as_str().unwrap_or_default().to_owned();
        let reply = match (request, status, body["status"].as_str()) {
            (Request::Get { .. }, StatusCode::OK, _) => {
                Ok(Reply::Found(Some(body["value"].clone())))
            }
            (Request::Get { .. }, StatusCode::NOT_FOUND, _) => Ok(Reply::Found(None)),
            (Request::Outcome { .. }, StatusCode::NOT_FOUND, _) => Ok(Reply::Undecided),
            (_, StatusCode::UNPROCESSABLE_ENTITY, _) => {
                Outcome::deserialize(&body["original"]).map(Reply::IdReused)
            }
            (_, _, Some("refused")) => Ok(Reply::Refused(code())),
            (_, _, Some("unknown")) => Ok(Reply::Unknown(code())),
            _ => Outcome::deserialize(&body).map(|outcome| Reply::Decided { outcome, replayed }),
        };
        Ok(reply.unwrap_or_else(|_| Reply::Malformed(format!("{status}: {body}"))))
    }
}

fn reply_of(answer: Answer) -> Reply {
    let code = |problem: Problem| {
        serde_json::json!(problem.code).as_str().expect("a code is a string").to_owned()
    };
    let outcome_of = |outcome| match outcome {
        leaseflow_client::Outcome::Committed { result } => {
            Outcome::Committed { result: json(&result) }
        }
        leaseflow_client::Outcome::Aborted { code, message } => Outcome::Aborted { code, message },
    };
    match answer {
        Answer::Decided { outcome, replayed } => {
            Reply::Decided { outcome: outcome_of(outcome), replayed }
        }
        Answer::Held(_) => unreachable!("no batch is sent this way"),
        Answer::Undecided => Reply::Undecided,
        Answer::Found(value) => Reply::Found(value.as_deref().map(json)),
        Answer::IdReused { original } => Reply::IdReused(outcome_of(original)),
        Answer::Refused(problem) => Reply::Refused(code(problem)),
        Answer::Unknown(problem) => Reply::Unknown(code(problem)),
    }
}

/// What is not JSON is kept as a string, for the checker to object to.
fn json(bytes: &[u8]) -> serde_json::Value {
    serde_json::from_slice(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes).into())
}
