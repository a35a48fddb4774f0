//! Kestrel's requests as calls of the example's workflows, and back.

use std::time::Duration;

use anyhow::Result;
use arrayvec::{ArrayString, ArrayVec};
use leaseflow_client::{
    Answer, Code, Connection, Credentials, Id, Operation, Outcome, Pool, Problem,
};
use serde::Serialize;
use serde_json::json;
use uuid::Uuid;

use super::http::Http;
use crate::job::{Call, Names, Reply, Request, Ride, fee_percent};
use crate::load::{Attempt, Gateway};

/// After this long a client tries another worker.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

/// A way to each worker.
pub(crate) struct Clients {
    names: Names,
    transport: Transport,
}

/// How requests reach the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protocol {
    Batched,
    /// Batched, through a client that learns where requests run.
    Routed,
    Http,
}

impl Protocol {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Batched => "batched",
            Self::Routed => "routed batched",
            Self::Http => "http",
        }
    }
}

enum Transport {
    Batched(Vec<Connection>),
    Routed(Pool),
    Http(Http),
}

#[derive(Serialize)]
struct RideArguments {
    id: Option<Uuid>,
    riders: ArrayVec<ArrayString<16>, 4>,
    driver: ArrayString<16>,
    city: ArrayString<16>,
    fare: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    promo: Option<ArrayString<16>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tariff: Option<ArrayString<16>>,
}

#[derive(Serialize)]
struct StatementArguments {
    accounts: ArrayVec<String, 8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tariff: Option<ArrayString<16>>,
}

#[derive(Serialize)]
struct TransferArguments {
    from: String,
    to: String,
    cents: u32,
}

impl Clients {
    /// Must be called within the runtime that will use them.
    pub(crate) fn new(
        urls: &[String],
        credentials: &Credentials,
        names: Names,
        protocol: Protocol,
    ) -> Result<Self> {
        let connect = || {
            urls.iter().map(|url| Connection::new_with(url, credentials)).collect::<Result<_, _>>()
        };
        let transport = match protocol {
            Protocol::Batched => Transport::Batched(connect()?),
            Protocol::Routed => Transport::Routed(Pool::new(connect()?)),
            Protocol::Http => Transport::Http(Http::new(urls, credentials)?),
        };
        Ok(Self { names, transport })
    }

    fn id(&self, call: &Call) -> Option<Id> {
        let name = self.names.id(call.ticket?).into();
        Some(Id { name, first_sent_ms: Some(call.first_sent_ms) })
    }

    fn operation(&self, call @ Call { ticket, request, .. }: &Call) -> Operation {
        let names = self.names;
        let id = ticket.map(|ticket| names.id(ticket));
        let mut text = Vec::with_capacity(256);
        let (workflow, written) = match request {
            Request::Settle(ride) => {
                ("settle", serde_json::to_writer(&mut text, &ride_arguments(names, id, ride)))
            }
            Request::Statement { accounts, reads_tariff } => {
                let accounts = accounts.iter().map(|account| names.key(*account)).collect();
                let tariff = reads_tariff.then(|| names.tariff());
                (
                    "statement",
                    serde_json::to_writer(&mut text, &StatementArguments { accounts, tariff }),
                )
            }
            Request::Transfer(transfer) => {
                let [from, to] = transfer.postings().map(|(account, _)| names.key(account));
                let arguments = TransferArguments { from, to, cents: transfer.cents };
                ("transfer", serde_json::to_writer(&mut text, &arguments))
            }
            Request::PublishTariff { version } => {
                let (name, percent) = (names.tariff(), fee_percent(Some(*version)));
                let arguments = json!({ "name": name, "version": version, "feePercent": percent });
                ("publishTariff", serde_json::to_writer(&mut text, &arguments))
            }
        };
        written.expect("plain data can be written to memory");
        Operation::Run { workflow: workflow.into(), arguments: text.into(), id: self.id(call) }
    }
}

impl Gateway for Clients {
    async fn send(&self, entry: usize, call: &Call) -> Attempt {
        let answer = match &self.transport {
            Transport::Batched(workers) => {
                workers[entry].call(self.operation(call), ATTEMPT_TIMEOUT).await
            }
            Transport::Routed(pool) => {
                pool.call(entry, self.operation(call), ATTEMPT_TIMEOUT).await
            }
            // Boxed, so that the batched protocol's many requests do not carry room for it.
            Transport::Http(http) => {
                Box::pin(http.call(entry, self.operation(call), ATTEMPT_TIMEOUT)).await
            }
        };
        interpret(call, answer)
    }

    async fn cancel(&self, entry: usize, call: &Call) -> Attempt {
        let id = self.id(call).expect("only a call with an id is cancelled");
        let cancel = Operation::Cancel { id };
        let answer = match &self.transport {
            Transport::Routed(pool) => pool.call(entry, cancel, ATTEMPT_TIMEOUT).await,
            Transport::Batched(workers) => workers[entry].call(cancel, ATTEMPT_TIMEOUT).await,
            Transport::Http(http) => http.call(entry, cancel, ATTEMPT_TIMEOUT).await,
        };
        interpret(call, answer)
    }
}

fn ride_arguments(names: Names, id: Option<Uuid>, ride: &Ride) -> RideArguments {
    RideArguments {
        id,
        riders: ride.riders.iter().map(|rider| names.name(*rider)).collect(),
        driver: names.name(ride.driver),
        city: names.name(ride.city),
        fare: ride.fare,
        promo: ride.promo.map(|promo| names.name(promo)),
        tariff: ride.reads_tariff.then(|| names.tariff()),
    }
}

fn interpret(call: &Call, answer: Answer) -> Attempt {
    let open = |problem: &Problem| match problem.code {
        Code::Overloaded => Some(Attempt::Busy),
        Code::Unavailable | Code::Timeout => Some(Attempt::Lost),
        _ => None,
    };
    let attempt = match &answer {
        Answer::Decided { outcome, replayed } => reply(&call.request, outcome)
            .map(|reply| Attempt::Decided { reply, replayed: *replayed }),
        Answer::Unknown(problem) => open(problem),
        // With an id it would be a promise that no copy has committed, which nobody can make.
        Answer::Refused(problem) if call.ticket.is_none() => open(problem),
        _ => None,
    };
    attempt.unwrap_or_else(|| Attempt::Wrong(format!("it was answered with {answer:?}")))
}

fn reply(request: &Request, outcome: &Outcome) -> Option<Reply> {
    match outcome {
        Outcome::Committed { result } => match request {
            Request::Settle(_) => serde_json::from_slice(result).ok().map(Reply::Settled),
            Request::Statement { .. } => serde_json::from_slice(result).ok().map(Reply::Statement),
            Request::Transfer(_) | Request::PublishTariff { .. } => {
                (**result == *b"null").then_some(Reply::Done)
            }
        },
        Outcome::Aborted { code, .. } if code == "insufficient_funds" => Some(Reply::Short),
        Outcome::Aborted { code, .. } if code == "cancelled" => Some(Reply::Cancelled),
        Outcome::Aborted { .. } => None,
    }
}
