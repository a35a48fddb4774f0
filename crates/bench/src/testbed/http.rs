//! Running and cancelling over plain HTTP, with one request at a time on a connection.

use std::time::Duration;

use anyhow::Result;
use leaseflow_client::{Answer, Code, Credentials, Operation, Outcome, Problem};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;

/// From one sender to one worker. Requests beyond it wait, and that is timed.
const CONNECTIONS_MAX: usize = 256;

pub(super) struct Http {
    client: reqwest::Client,
    urls: Vec<String>,
    connections: Vec<Semaphore>,
}

#[derive(Deserialize)]
struct Body<'a> {
    status: &'a str,
    result: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Abort {
    code: String,
    message: String,
}

impl Http {
    pub(super) fn new(urls: &[String], credentials: &Credentials) -> Result<Self> {
        let connections = urls.iter().map(|_| Semaphore::new(CONNECTIONS_MAX)).collect();
        let client = credentials.http(&urls[0])?.build()?;
        Ok(Self { client, urls: urls.to_vec(), connections })
    }

    pub(super) async fn call(
        &self,
        entry: usize,
        operation: Operation,
        timeout: Duration,
    ) -> Answer {
        let url = &self.urls[entry];
        let first_sent_ms = operation.dated_id().and_then(|id| id.first_sent_ms);
        let request = match operation {
            Operation::Run { workflow, arguments, id } => {
                let request = self.client.post(format!("{url}/v1/workflows/{workflow}"));
                let request = request.header("content-type", "application/json");
                let request = request.body(arguments.to_vec());
                id.into_iter()
                    .fold(request, |request, id| request.header("idempotency-key", id.name))
            }
            Operation::Cancel { id } => {
                self.client.post(format!("{url}/v1/outcomes/{}/cancel", id.name))
            }
            _ => unreachable!("the benchmark only runs and cancels"),
        };
        let request = first_sent_ms
            .into_iter()
            .fold(request, |request, time| request.header("leaseflow-first-sent", time));
        // Timed apart. Otherwise, behind a long line, each request would be sent just before
        // its time ran out and then hung up on, and the sender would do little but reconnect.
        let turn = tokio::time::timeout(timeout, self.connections[entry].acquire());
        let Ok(_connection) = turn.await else {
            return Answer::Unknown(Problem::new(Code::Timeout, "no connection came free"));
        };
        let exchange = async {
            let request = request.header("leaseflow-timeout-ms", timeout.as_millis() as u64);
            let response = request.send().await?;
            let replayed = response.headers().contains_key("idempotent-replayed");
            reqwest::Result::Ok((response.bytes().await?, replayed))
        };
        match tokio::time::timeout(timeout, exchange).await {
            Ok(Ok((body, replayed))) => parse(&body, replayed).unwrap_or_else(|| {
                Answer::Refused(Problem::new(Code::BadRequest, String::from_utf8_lossy(&body)))
            }),
            Ok(Err(error)) => Answer::Unknown(Problem::new(Code::Unavailable, error.to_string())),
            Err(error) => Answer::Unknown(Problem::new(Code::Timeout, error.to_string())),
        }
    }
}

fn parse(body: &[u8], replayed: bool) -> Option<Answer> {
    let Body { status, result } = serde_json::from_slice(body).ok()?;
    let outcome = match status {
        "committed" => Outcome::Committed { result: result.map_or("null", RawValue::get).into() },
        "aborted" => {
            let Abort { code, message } = serde_json::from_slice(body).ok()?;
            Outcome::Aborted { code, message }
        }
        "refused" => return serde_json::from_slice(body).ok().map(Answer::Refused),
        "unknown" => return serde_json::from_slice(body).ok().map(Answer::Unknown),
        _ => return None,
    };
    Some(Answer::Decided { outcome, replayed })
}
