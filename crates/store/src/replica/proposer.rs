//! Turning the requests of all a group's clients into entries of its log.
//!
//! An entry costs every replica far more than a request does. So only a few are in
//! flight, and whatever arrives meanwhile shares the next. Nothing waits for a timer:
//! a request that finds the group idle goes at once.
//!
//! Requests are looked up, and claims forecast, without waiting for a turn to propose.
//! Lookups overlap, but requests are forecast and enter the log in the order that they came.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use leaseflow_protocol::Value;
use openraft::raft::ClientWriteResult;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::Replica;
use crate::consensus::{self, Proposal, Raft, Receipt, Types};
use crate::machine::{Found, Lookup, Reading};
use crate::net::Response;

/// For all of a group's clients together. Beyond it, their connections are not read.
pub(super) const SUBMITTED_BYTES_MAX: usize = 32 << 20;
/// A proposal takes no more requests once it has this much.
pub(super) const PROPOSAL_BYTES: usize = 512 << 10;
const PROPOSALS_IN_FLIGHT_MAX: usize = 4;
/// Lookups that may be waiting for the table at once.
const READS_IN_FLIGHT_MAX: usize = 4;
/// A leader that has not heard its quorum for longer may be about to be replaced.
const FORECAST_SILENCE_MAX: Duration = Duration::from_millis(150);

/// Requests that arrived together on one connection.
pub(super) struct Submission {
    pub requests: Vec<Value>,
    /// How many came before them on it.
    pub first_ordinal: u64,
    pub forecasts: mpsc::Sender<Response>,
    /// Dropped if they fail.
    pub replies: oneshot::Sender<Vec<Response>>,
    /// Their size, out of [`SUBMITTED_BYTES_MAX`]. It bounds the queues of submissions, bundles and drafts.
    pub room: OwnedSemaphorePermit,
}

/// Submissions that have been looked up together.
struct Bundle {
    submissions: Vec<Submission>,
    requests: Vec<Value>,
    reading: Reading,
    bytes: usize,
}

/// Requests that have their place in the order.
struct Draft {
    requests: Vec<Value>,
    lookup: Lookup,
    waiters: Vec<Waiter>,
    bytes: usize,
}

struct Waiter {
    /// For each of its requests, the forecast that it was sent.
    forecasts: Vec<Option<Value>>,
    replies: oneshot::Sender<Vec<Response>>,
    _room: OwnedSemaphorePermit,
}

impl Waiter {
    fn new(submission: Submission, forecasts: impl Iterator<Item = Option<Value>>) -> Self {
        let send = |(forecast, ordinal): (Option<Value>, u64)| {
            let response = Response::Forecast(ordinal, forecast.clone()?);
            submission.forecasts.try_send(response).ok().and(forecast)
        };
        let forecasts = forecasts.take(submission.requests.len());
        let forecasts = forecasts.zip(submission.first_ordinal..).map(send).collect();
        Self { forecasts, replies: submission.replies, _room: submission.room }
    }

    /// A client that has hung up will send the same again. But it may have run on a forecast,
    /// and would lose its tenure if another's claim got in first.
    fn is_owed(&self) -> bool {
        !self.replies.is_closed() || self.forecasts.iter().any(Option::is_some)
    }

    fn answer(self, answers: impl Iterator<Item = Value>) {
        let respond = |(forecast, answer): (Option<Value>, Value)| match forecast {
            Some(forecast) if forecast == answer => Response::AsForecast,
            _ => Response::Answer(answer),
        };
        self.replies.send(self.forecasts.into_iter().zip(answers).map(respond).collect()).ok();
    }
}

impl Replica {
    pub(super) async fn propose(&self, raft: &Raft) -> io::Result<Infallible> {
        let (bundles, bundled) = mpsc::unbounded_channel();
        let (drafts, drafted) = mpsc::unbounded_channel();
        tokio::select! {
            biased;
            failure = self.read(bundles) => failure,
            failure = self.draft(raft, bundled, drafts) => failure,
            failure = self.propose_drafts(raft, drafted) => failure,
        }
    }

    async fn read(&self, bundles: mpsc::UnboundedSender<Bundle>) -> io::Result<Infallible> {
        let mut submitted = self.submitted.lock().await;
        let mut reads = FuturesOrdered::new();
        loop {
            tokio::select! {
                biased;
                Some(bundle) = reads.next() => drop(bundles.send(bundle?)),
                first = submitted.recv(), if reads.len() < READS_IN_FLIGHT_MAX => {
                    let mut next = Some(first.expect("the replica has the sender"));
                    let (mut submissions, mut bytes) = (Vec::new(), 0);
                    while let Some(submission) = next {
                        bytes += submission.room.num_permits();
                        submissions.push(submission);
                        next = if bytes < PROPOSAL_BYTES { submitted.try_recv().ok() } else { None };
                    }
                    reads.push_back(self.bundle(submissions, bytes));
                }
            }
        }
    }

    async fn bundle(&self, submissions: Vec<Submission>, bytes: usize) -> io::Result<Bundle> {
        let requests = submissions.iter().flat_map(|submission| &submission.requests);
        let requests: Vec<Value> = requests.cloned().collect();
        let reading = self.machine.read_ahead(&requests).await?;
        Ok(Bundle { submissions, requests, reading, bytes })
    }

    async fn draft(
        &self,
        raft: &Raft,
        mut bundled: mpsc::UnboundedReceiver<Bundle>,
        drafts: mpsc::UnboundedSender<Draft>,
    ) -> io::Result<Infallible> {
        loop {
            let Bundle { submissions, requests, reading, bytes } =
                bundled.recv().await.expect("reading never ends");
            let leading = || {
                let leader = consensus::leader_in_touch(raft, FORECAST_SILENCE_MAX);
                self.leading().filter(|_| leader == Some(*raft.node_id()))
            };
            let (lookup, forecasts) = self.machine.line_up(reading, leading).await?;
            let mut forecasts = forecasts.into_iter().chain(iter::repeat(None));
            let waiter = |submission| Waiter::new(submission, &mut forecasts);
            let waiters = submissions.into_iter().map(waiter).collect();
            let bytes = bytes + lookup.bytes();
            drafts.send(Draft { requests, lookup, waiters, bytes }).ok();
        }
    }

    async fn propose_drafts(
        &self,
        raft: &Raft,
        mut drafted: mpsc::UnboundedReceiver<Draft>,
    ) -> io::Result<Infallible> {
        let turns = Arc::new(Semaphore::new(PROPOSALS_IN_FLIGHT_MAX));
        loop {
            let turn = turns.clone().acquire_owned().await.map_err(io::Error::other)?;
            let mut next = Some(drafted.recv().await.expect("drafting never ends"));
            let (mut requests, mut lookups, mut waiters) = (Vec::new(), Vec::new(), Vec::new());
            let mut bytes = 0;
            while let Some(draft) = next {
                if draft.waiters.iter().any(Waiter::is_owed) {
                    bytes += draft.bytes;
                    requests.extend(draft.requests);
                    lookups.push(draft.lookup);
                    waiters.extend(draft.waiters);
                }
                next = if bytes < PROPOSAL_BYTES { drafted.try_recv().ok() } else { None };
            }
            if requests.is_empty() {
                continue;
            }
            let found = Found::take_from(&mut lookups);
            let proposal = Proposal { wall_ms: (self.context.wall_ms)(), requests, found };
            let receipt = Receipt::new(move |result: ClientWriteResult<Types>| {
                drop((turn, lookups));
                let Ok(applied) = result else { return };
                let mut answers = applied.data.into_iter();
                waiters.into_iter().for_each(|waiter| waiter.answer(&mut answers));
            });
            raft.write(proposal.pack()).responder(receipt).await.map_err(io::Error::other)?;
        }
    }
}
