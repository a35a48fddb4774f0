//! Kestrel's requests as calls of the example's workflows, and back.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use arrayvec::{ArrayString, ArrayVec};
use futures::FutureExt;
use futures::future::Either;
use leaseflow_client::{
    Answer, Code, Completions, Connection, Credentials, Id, Operation, Outcome, Pool, Problem,
};
use serde::Serialize;
use serde_json::json;

use super::http::Http;
use crate::choices::Protocol;
use crate::job::{Call, Kind, Names, Order, Reply, Request, Ride, fee_percent};
use crate::load::{Attempt, Gateway};

/// After this long a client tries another worker.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

/// A way to each worker.
pub(crate) struct Clients {
    names: Names,
    /// One for each zone. A request's client is in the zone of its entry worker.
    transports: Vec<Transport>,
    completions: Completions,
    /// Where arguments are written, which so stays in the core's cache.
    text: RefCell<Vec<u8>>,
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
    Http(Vec<Http>),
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

pub(super) fn pool(urls: &[String], dialled: &[String], credentials: &Credentials) -> Result<Pool> {
    let connections = dialled.iter().map(|url| Connection::new_with(url, credentials));
    Ok(Pool::advertised_as(connections.collect::<Result<_, _>>()?, urls))
}

impl Clients {
    /// Must be called within the runtime that will use them.
    pub(crate) fn new(
        urls: &[String],
        dialled_urls: &[Vec<String>],
        credentials: &Credentials,
        names: Names,
        protocol: Protocol,
    ) -> Result<Self> {
        let transport = |dialled: &Vec<String>| {
            let connections = dialled.iter().map(|url| Connection::new_with(url, credentials));
            Ok(match protocol {
                Protocol::Batched => Transport::Batched(connections.collect::<Result<_, _>>()?),
                Protocol::Routed => Transport::Routed(pool(urls, dialled, credentials)?),
                Protocol::Http => Transport::Http(
                    dialled.iter().map(|url| Http::new(url, credentials)).collect::<Result<_>>()?,
                ),
            })
        };
        let transports = dialled_urls.iter().map(transport).collect::<Result<_>>()?;
        Ok(Self {
            names,
            transports,
            completions: Completions::default(),
            text: RefCell::default(),
        })
    }

    fn id(&self, call: &Call) -> Option<Id> {
        let name = self.names.id(call.ticket?).hyphenated().encode_lower(&mut [0; 36]).to_owned();
        Some(Id { name, first_sent_ms: Some(call.first_sent_ms) })
    }

    fn operation(&self, call: &Call) -> Operation {
        let names = self.names;
        let id = self.id(call);
        let text = &mut *self.text.borrow_mut();
        text.clear();
        let (workflow, written) = match &call.request {
            Request::Settle(ride) => {
                write_ride(text, names, &id.as_ref().expect("a ride has an id").name, ride);
                ("settle", Ok(()))
            }
            Request::Statement { accounts, reads_tariff } => {
                let accounts = accounts.iter().map(|account| names.key(*account)).collect();
                let tariff = reads_tariff.then(|| names.tariff());
                (
                    "statement",
                    serde_json::to_writer(&mut *text, &StatementArguments { accounts, tariff }),
                )
            }
            Request::Transfer(transfer) => {
                let [from, to] = transfer.postings().map(|(account, _)| names.key(account));
                let arguments = TransferArguments { from, to, cents: transfer.cents };
                ("transfer", serde_json::to_writer(&mut *text, &arguments))
            }
            Request::Order(Order { buyer, sellers, cents }) => {
                let key = |index: &u32| names.key(Kind::Savings.account(*index));
                let to: Vec<_> = sellers.iter().map(key).collect();
                let arguments = json!({ "from": key(buyer), "to": to, "cents": cents });
                ("order", serde_json::to_writer(&mut *text, &arguments))
            }
            Request::PublishTariff { version } => {
                let (name, percent) = (names.tariff(), fee_percent(Some(*version)));
                let arguments = json!({ "name": name, "version": version, "feePercent": percent });
                ("publishTariff", serde_json::to_writer(&mut *text, &arguments))
            }
        };
        written.expect("plain data can be written to memory");
        Operation::Run { workflow: workflow.into(), arguments: text[..].into(), id }
    }

    /// The future is small, since a sender keeps thousands.
    fn call(&self, entry: usize, operation: Operation) -> impl Future<Output = Answer> {
        match &self.transports[entry % self.transports.len()] {
            Transport::Batched(workers) => {
                Either::Left(workers[entry].call(operation, ATTEMPT_TIMEOUT))
            }
            Transport::Routed(pool) => {
                Either::Right(pool.call(entry, operation, ATTEMPT_TIMEOUT).boxed_local())
            }
            Transport::Http(workers) => {
                Either::Right(workers[entry].call(operation, ATTEMPT_TIMEOUT).boxed_local())
            }
        }
    }
}

impl Gateway for Clients {
    fn send(&self, entry: usize, call: &Call) -> impl Future<Output = Attempt> {
        self.call(entry, self.operation(call)).map(|answer| interpret(call, answer))
    }

    fn post(&self, entry: usize, call: &Call, tag: usize) -> bool {
        let (operation, to) = (|| self.operation(call), &self.completions);
        match &self.transports[entry % self.transports.len()] {
            Transport::Batched(workers) => {
                workers[entry].post(&operation(), ATTEMPT_TIMEOUT, to, tag)
            }
            Transport::Routed(pool) => pool.post(entry, &operation(), ATTEMPT_TIMEOUT, to, tag),
            Transport::Http(_) => return false,
        }
        true
    }

    async fn collect(&self, answers: &mut Vec<(usize, Answer)>) {
        self.completions.take(answers).await;
    }

    fn interpret(call: &Call, answer: Answer) -> Attempt {
        interpret(call, answer)
    }

    async fn cancel(&self, entry: usize, call: &Call) -> Attempt {
        let id = self.id(call).expect("only a call with an id is cancelled");
        interpret(call, self.call(entry, Operation::Cancel { id }).await)
    }
}

/// Written by hand, which takes a third of serde's time. Nothing in it needs an escape.
pub(super) fn write_ride(out: &mut Vec<u8>, names: Names, id: &str, ride: &Ride) {
    let mut put = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
    put(&[br#"{"id":""#, id.as_bytes(), br#"","riders":[""#, &names.digits(ride.riders[0])]);
    ride.riders[1..].iter().for_each(|rider| put(&[br#"",""#, &names.digits(*rider)]));
    put(&[br#""],"driver":""#, &names.digits(ride.driver)]);
    put(&[br#"","city":""#, &names.digits(ride.city)]);
    put(&[br#"","fare":"#, itoa::Buffer::new().format(ride.fare).as_bytes()]);
    if let Some(promo) = ride.promo {
        put(&[br#","promo":""#, &names.digits(promo), b"\""]);
    }
    if ride.reads_tariff {
        put(&[br#","tariff":""#, names.tariff().as_bytes(), b"\""]);
    }
    put(&[b"}"]);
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
            Request::Transfer(_) | Request::Order(_) | Request::PublishTariff { .. } => {
                (**result == *b"null").then_some(Reply::Done)
            }
        },
        Outcome::Aborted { code, .. } if code == "insufficient_funds" => Some(Reply::Short),
        Outcome::Aborted { code, .. } if code == "cancelled" => Some(Reply::Cancelled),
        Outcome::Aborted { .. } => None,
    }
}
