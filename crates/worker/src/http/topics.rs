//! Receiving a topic's events, changing their leases, acknowledging them, and looking at them.

use std::collections::HashMap;
use std::convert::Infallible;
use std::mem;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::stream;
use leaseflow_engine::{Event, Receive, Stamp};
use leaseflow_protocol::audit::{AUDIT_RECORD, AUDIT_TOPIC};
use leaseflow_protocol::failure::DEAD_LETTERS;
use leaseflow_protocol::limits::{ARGUMENTS_BYTES_MAX, EVENTS_PER_CALL_MAX};
use leaseflow_protocol::number::whole_number;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::workflow::is_topic;
use serde::{Deserialize, Deserializer, de};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::call::{Call, malformed};
use super::spelling::{self, Failure};
use crate::driver::queues::OnBehalf;
use crate::shell::Shell;

const COMMITTED: &[u8] = br#"{"status":"committed"}"#;
const WAIT_MS_MAX: u64 = 60_000;
const LEASE_MS_MAX: u64 = 12 * 3600 * 1000;
/// How often an empty topic is looked at, while a consumer waits.
const POLL_INTERVAL: Duration = Duration::from_millis(15);
/// Together they outlast most round trips.
const PROBES: u32 = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
struct Receiving {
    #[serde(deserialize_with = "whole")]
    max: u64,
    #[serde(deserialize_with = "whole")]
    wait_ms: u64,
    #[serde(deserialize_with = "whole")]
    lease_ms: u64,
}

/// Many languages write 1.5 * 1000 as `1500.0`.
fn whole<'de, D: Deserializer<'de>>(source: D) -> Result<u64, D::Error> {
    let text = serde_json::Number::deserialize(source)?.to_string();
    let number = whole_number(&text).and_then(|number| number.try_into().ok());
    number.ok_or_else(|| de::Error::custom(format!("{text} is not a whole number, from 0 up")))
}

impl Default for Receiving {
    fn default() -> Self {
        Self { max: 100, wait_ms: 0, lease_ms: 30_000 }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Acknowledging {
    ids: Vec<String>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Peeking {
    #[serde(deserialize_with = "whole")]
    max: u64,
}

impl Default for Peeking {
    fn default() -> Self {
        Self { max: 10 }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Releasing {
    ids: Vec<String>,
    #[serde(deserialize_with = "whole")]
    receipt: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Leasing {
    events: Vec<Held>,
    #[serde(deserialize_with = "whole")]
    lease_ms: u64,
}

/// It may have an event's other fields too.
#[derive(Deserialize)]
struct Held {
    id: String,
    #[serde(deserialize_with = "whole")]
    attempt: u64,
}

/// The line of consumers that wait for each topic. Only the first looks, however many there are.
#[derive(Default)]
pub(super) struct Waiting(parking_lot::Mutex<HashMap<String, Weak<tokio::sync::Mutex<()>>>>);

impl Waiting {
    fn line(&self, topic: &str) -> Arc<tokio::sync::Mutex<()>> {
        let mut lines = self.0.lock();
        lines.get(topic).and_then(Weak::upgrade).unwrap_or_else(|| {
            let line = Arc::default();
            lines.retain(|_, line| line.strong_count() > 0);
            lines.insert(topic.to_owned(), Arc::downgrade(&line));
            line
        })
    }
}

pub(super) async fn receive(
    waiting: Extension<Arc<Waiting>>,
    call: Call,
    body: Body,
) -> Result<Response, Failure> {
    let Receiving { max, wait_ms, lease_ms } = call.json(body, ARGUMENTS_BYTES_MAX).await?;
    let (topic, shell) = (topic(&call, "/receive")?, &*call.shell);
    check("max", max, 1..=EVENTS_PER_CALL_MAX as u64)?;
    check("waitMs", wait_ms, 0..=WAIT_MS_MAX)?;
    check("leaseMs", lease_ms, 1..=LEASE_MS_MAX)?;
    let deadline = Instant::now() + Duration::from_millis(wait_ms);
    let (ask, line) = (Receive { max: max as usize, lease_ms }, waiting.line(&topic));
    let (host, mut turn) = (OnBehalf { shell, caller: call.caller.clone() }, None);
    let events = loop {
        call.caller.confirm()?;
        let (events, has_more) =
            shell.queues.receive(&host, &topic, ask).await.map_err(|problem| {
                match problem.code {
                    // It was given nothing, and asking again cannot change that.
                    Code::Unauthenticated => Failure::Refused(problem),
                    _ => Failure::Unknown(problem),
                }
            })?;
        if !events.is_empty() {
            break events;
        } else if has_more {
            continue;
        }
        let pause = async {
            let due = Instant::now() + POLL_INTERVAL;
            if turn.is_none() {
                turn = Some(line.lock().await);
            }
            sleep_until(due).await;
        };
        tokio::select! {
            paused = timeout_at(deadline, pause) => if paused.is_err() { break events },
            () = call.socket.hung_up() => break events,
        }
    };
    if events.is_empty() || !call.socket.has_stopped_sending() {
        return Ok(spelling::json(StatusCode::OK, spell(&events)));
    }
    let body = Undelivered { shell: call.shell.clone(), topic, events }.after_probes();
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

/// Events for a caller that may have gone. They are given back unless they are sent.
struct Undelivered {
    shell: Arc<Shell>,
    topic: String,
    events: Vec<Event>,
}

impl Undelivered {
    /// Only writing tells a caller that has gone from one that has just stopped sending. The first
    /// resets the connection, which drops this body while it is still sending spaces.
    fn after_probes(self) -> Body {
        let pieces = stream::unfold((0, self), async |(sent, mut this)| {
            if (1..=PROBES).contains(&sent) {
                sleep(PROBE_INTERVAL).await;
            }
            let piece = match sent {
                0..PROBES => b" ".to_vec(),
                PROBES => spell(&mem::take(&mut this.events)),
                _ => return None,
            };
            Some((Ok::<_, Infallible>(piece), (sent + 1, this)))
        });
        Body::from_stream(pieces)
    }
}

impl Drop for Undelivered {
    fn drop(&mut self) {
        let (shell, topic) = (self.shell.clone(), mem::take(&mut self.topic));
        let Some(receipt) = self.events.first().map(|event| event.receipt) else { return };
        let ids: Vec<_> = self.events.drain(..).map(|event| event.id).collect();
        self.shell.tasks.spawn(async move {
            // If this fails, their leases run out.
            drop(shell.queues.release(&shell.host(), &topic, &ids, receipt).await);
        });
    }
}

pub(super) async fn acknowledge(call: Call, body: Body) -> Result<Response, Failure> {
    let (Acknowledging { ids }, _reservation) =
        call.reserved_json(body, ARGUMENTS_BYTES_MAX).await?;
    let (topic, shell) = (topic(&call, "/ack")?, &*call.shell);
    check("the number of ids", ids.len() as u64, 0..=EVENTS_PER_CALL_MAX as u64)?;
    let host = OnBehalf { shell, caller: call.caller.clone() };
    shell.queues.acknowledge(&host, &topic, &ids).await.map_err(Failure::Unknown)?;
    Ok(spelling::json(StatusCode::OK, COMMITTED.to_vec()))
}

pub(super) async fn release(call: Call, body: Body) -> Result<Response, Failure> {
    let (Releasing { ids, receipt }, _reservation) =
        call.reserved_json(body, ARGUMENTS_BYTES_MAX).await?;
    let (topic, shell) = (topic(&call, "/release")?, &*call.shell);
    check("the number of ids", ids.len() as u64, 0..=EVENTS_PER_CALL_MAX as u64)?;
    check("receipt", receipt, 1..=u64::MAX)?;
    let host = OnBehalf { shell, caller: call.caller.clone() };
    shell.queues.release(&host, &topic, &ids, receipt).await.map_err(Failure::Unknown)?;
    Ok(spelling::json(StatusCode::OK, COMMITTED.to_vec()))
}

pub(super) async fn lease(call: Call, body: Body) -> Result<Response, Failure> {
    let (Leasing { events, lease_ms }, _reservation) =
        call.reserved_json(body, ARGUMENTS_BYTES_MAX).await?;
    let (topic, shell) = (topic(&call, "/lease")?, &*call.shell);
    check("the number of events", events.len() as u64, 0..=EVENTS_PER_CALL_MAX as u64)?;
    check("leaseMs", lease_ms, 0..=LEASE_MS_MAX)?;
    let checked = |Held { id, attempt }| {
        check("attempt", attempt, 1..=u16::MAX.into()).map(|()| (id, attempt as u16))
    };
    let events = events.into_iter().map(checked).collect::<Result<_, _>>()?;
    let host = OnBehalf { shell, caller: call.caller.clone() };
    let lost = shell.queues.set_leases(&host, &topic, events, lease_ms).await;
    let answer =
        serde_json::json!({ "status": "committed", "lost": lost.map_err(Failure::Unknown)? });
    Ok(spelling::json(StatusCode::OK, answer.to_string().into_bytes()))
}

pub(super) async fn peek(call: Call, body: Body) -> Result<Response, Failure> {
    let Peeking { max } = call.json(body, ARGUMENTS_BYTES_MAX).await?;
    let (topic, shell) = (topic(&call, "/peek")?, &*call.shell);
    check("max", max, 1..=EVENTS_PER_CALL_MAX as u64)?;
    match topic.as_str() {
        AUDIT_TOPIC => call.audit("read-audit", "").await?,
        DEAD_LETTERS => call.audit("dead-letters", "").await?,
        _ => call.audit_read("peek", &topic).await?,
    }
    let unread = || Problem::new(Code::Unavailable, "the store cannot be reached; try again");
    let peeking =
        async { shell.queues.peek(&shell.host(), &topic, max as usize).await.ok_or_else(unread) };
    let events = call.ask(peeking).await?;
    Ok(spelling::json(StatusCode::OK, [spell_list(&events), b"}".into()].concat()))
}

fn topic(call: &Call, verb: &str) -> Result<String, Problem> {
    let refusal = || malformed("a topic's name is 1 to 128 letters, digits and the marks - _ . :");
    let topic = Some(call.subject(verb)?).filter(|topic| is_topic(topic)).ok_or_else(refusal)?;
    if topic == AUDIT_RECORD {
        return Err(malformed(format!(
            "that is no topic; consume {AUDIT_TOPIC}, or run `leaseflow audit`"
        )));
    }
    Ok(topic)
}

fn check(what: &str, number: u64, range: RangeInclusive<u64>) -> Result<(), Problem> {
    let refusal = || malformed(format!("{what} must be from {} to {}", range.start(), range.end()));
    range.contains(&number).then_some(()).ok_or_else(refusal)
}

fn spell(events: &[Event]) -> Vec<u8> {
    let mut body = spell_list(events);
    if let Some(Event { receipt, .. }) = events.first() {
        body.extend(format!(r#","receipt":{receipt}"#).as_bytes());
    }
    body.push(b'}');
    body
}

/// The start of an answer, which lacks its last brace.
fn spell_list(events: &[Event]) -> Vec<u8> {
    let mut body = br#"{"events":["#.to_vec();
    for (place, Event { id, value, attempt, stamp, .. }) in events.iter().enumerate() {
        let comma = if place == 0 { "" } else { "," };
        body.extend(format!(r#"{comma}{{"id":"{id}","attempt":{attempt},"#).as_bytes());
        if let Some(Stamp { unix_ms, traceparent }) = stamp {
            body.extend(format!(r#""emittedAtMs":{unix_ms},"#).as_bytes());
            if let Some(traceparent) = traceparent {
                body.extend(
                    format!(r#""traceparent":{},"#, serde_json::json!(traceparent)).as_bytes(),
                );
            }
        }
        for piece in [br#""value":"#, &value[..], b"}"] {
            body.extend_from_slice(piece);
        }
    }
    body.push(b']');
    body
}
