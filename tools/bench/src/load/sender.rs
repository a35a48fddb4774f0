//! One thread of the generator: it sends what its pacer releases, has each answer
//! judged, and records it.
//!
//! If the books are to be read, every id that it issued has a final outcome on its page when it
//! returns. Ids that it gave up on are cancelled to get one, but stay infinitely late.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::FutureExt;
use futures::future::join;
use futures::stream::{FuturesUnordered, StreamExt};
use leaseflow_client::RetryBudget;
use slab::Slab;
use tokio::task::unconstrained;

use super::exchange::Exchange;
use super::pacer::Pacer;
use super::timeline::Ending;
use super::{Attempt, Gateway, GivenUp, Load, Timeline};
use crate::check::{Bounds, Page};
use crate::job::{Call, Reply, Request};
use crate::traffic::{Arrival, Class};

/// A request due beyond this is not sent, and counts as infinitely late.
const WAITING_MAX: usize = 250_000;
const CANCELS_AT_ONCE: usize = 2048;
const CANCEL_PATIENCE: Duration = Duration::from_secs(120);

pub(super) struct Sender<'a> {
    load: &'a Load,
    page: Page,
    timeline: Timeline,
    given_up: VecDeque<Sent>,
    /// Since progress was last shown.
    committed: u64,
}

struct Sent {
    call: Call,
    bounds: Bounds,
    class: Class,
    due: Duration,
    entry: usize,
}

impl<'a> Sender<'a> {
    pub(super) fn new(load: &'a Load, page: Page) -> Self {
        let has_event = !load.traffic.plan.event_s.is_empty();
        let timeline = if has_event { Timeline::with_tenths() } else { Timeline::default() };
        Self { load, page, timeline, given_up: VecDeque::new(), committed: 0 }
    }

    /// Nearly all requests are only posted. One gets a future if it has a copy, or is sent again.
    pub(super) async fn run<G: Gateway>(
        mut self,
        gateway: &G,
        mut pacer: Pacer,
    ) -> Result<(Page, Timeline)> {
        let (load, budget) = (self.load, &RetryBudget::default());
        let (mut waiting, mut has_arrivals) = (FuturesUnordered::new(), true);
        let (mut posted, mut answers) = (Slab::<Sent>::new(), Vec::new());
        let mut cancels = FuturesUnordered::new();
        loop {
            let has_ended = !has_arrivals && posted.is_empty() && waiting.is_empty();
            while cancels.len() < CANCELS_AT_ONCE
                && let Some(sent) = self.next_to_cancel(has_ended)
            {
                cancels.push(cancel(load, gateway, sent));
            }
            // Answers come first, so that a sender that falls behind only sends late. Under
            // tokio's budget, each few of them would cost a poll of all the others.
            tokio::select! {
                biased;
                () = gateway.collect(&mut answers), if !posted.is_empty() => {
                    let (ended, mut outcomes) = (Instant::now(), 0);
                    for (tag, answer) in answers.drain(..) {
                        let sent = posted.remove(tag);
                        let attempt = G::interpret(&sent.call, answer);
                        let first = Exchange { attempt, ended, resent: 0 };
                        if first.is_open() {
                            waiting.push(send(load, gateway, budget, sent, Way::After(first)));
                        } else {
                            outcomes += 1;
                            self.finish(sent, first, None);
                        }
                    }
                    budget.record_first_tries(outcomes);
                }
                Some((sent, original, copy)) = unconstrained(waiting.next()) => {
                    self.finish(sent, original, copy);
                }
                Some((sent, attempt)) = unconstrained(cancels.next()) => {
                    self.finish_cancel(&sent, attempt)?;
                }
                waited = pacer.wait(), if has_arrivals => {
                    has_arrivals = waited?;
                    let (now, unix_ms) = (load.start.elapsed(), leaseflow_client::unix_ms());
                    for arrival in pacer.release(now) {
                        let Arrival { class, due, copy_entry, .. } = arrival;
                        self.timeline.send_lags.record(Some(now.saturating_sub(due)));
                        if waiting.len() + posted.len() >= WAITING_MAX {
                            self.timeline.unsent += 1;
                            self.timeline.record(Ending { class, due, answered: None, resent: 0 });
                            continue;
                        }
                        let (sent, tag) = (self.prepare(arrival, unix_ms), posted.vacant_key());
                        if copy_entry.is_none() && gateway.post(sent.entry, &sent.call, tag) {
                            posted.insert(sent);
                        } else {
                            let way = copy_entry.map_or(Way::Alone, Way::WithCopyTo);
                            waiting.push(send(load, gateway, budget, sent, way));
                        }
                    }
                    load.committed.fetch_add(std::mem::take(&mut self.committed), Relaxed);
                }
                else => break,
            }
        }
        Ok((self.page, self.timeline))
    }

    fn prepare(
        &mut self,
        Arrival { due, entry, class, mut request, .. }: Arrival,
        first_sent_ms: u64,
    ) -> Sent {
        if let Request::PublishTariff { version } = &mut request {
            *version = self.load.referee.next_tariff_version();
        }
        let ticket = (!request.is_read_only()).then(|| self.page.issue_ticket());
        let bounds = self.load.referee.bounds(&request);
        let call = Call { ticket, first_sent_ms, request };
        Sent { call, bounds, class, due, entry }
    }

    fn finish(&mut self, sent: Sent, original: Exchange, copy: Option<Exchange>) {
        // The wait is the original's even if its copy was quicker: a copy is no hedge.
        let mut first: Option<(&Reply, bool, Instant)> = None;
        for exchange in [Some(&original), copy.as_ref()].into_iter().flatten() {
            match (&exchange.attempt, first) {
                (Attempt::Busy | Attempt::Lost, _) => {}
                (Attempt::Wrong(description), _) => self.object(&sent, description),
                (Attempt::Decided { reply, replayed }, None) => {
                    self.accept(&sent, reply);
                    first = Some((reply, *replayed, exchange.ended));
                }
                (Attempt::Decided { reply, replayed }, Some((first, first_replayed, _))) => {
                    if sent.call.ticket.is_none() {
                        self.accept(&sent, reply);
                    } else if reply != first {
                        self.object(&sent, &format!("its copies disagree: {first:?}, {reply:?}"));
                    } else if !replayed && !first_replayed {
                        self.object(&sent, "both of its copies ran");
                    }
                }
            }
        }
        let answered = first.map(|(reply, _, at)| (at - self.load.start, reply.is_commit()));
        let Sent { class, due, .. } = sent;
        self.timeline.record(Ending { class, due, answered, resent: original.resent });
        match answered {
            Some((_, true)) => self.committed += 1,
            None if sent.call.ticket.is_some() && self.load.given_up != GivenUp::Dropped => {
                self.given_up.push_back(sent)
            }
            _ => {}
        }
    }

    fn next_to_cancel(&mut self, has_ended: bool) -> Option<Sent> {
        let due = self.given_up.front()?.due;
        let is_time = match self.load.given_up {
            GivenUp::CancelledAfter(delay) => self.load.start.elapsed() >= due + delay,
            GivenUp::CancelledAtTheEnd | GivenUp::Dropped => false,
        };
        (has_ended || is_time).then(|| self.given_up.pop_front())?
    }

    fn finish_cancel(&mut self, sent: &Sent, attempt: Attempt) -> Result<()> {
        match attempt {
            Attempt::Decided { reply: Reply::Cancelled, .. } => {}
            Attempt::Decided { reply, .. } => self.accept(sent, &reply),
            Attempt::Wrong(description) => self.object(sent, &description),
            Attempt::Busy | Attempt::Lost => bail!(
                "{:?} could not even be cancelled within {CANCEL_PATIENCE:?}, so the books \
                 cannot be checked; see the nodes' logs",
                sent.call
            ),
        }
        Ok(())
    }

    fn accept(&mut self, sent: &Sent, reply: &Reply) {
        if let Err(fault) = self.load.referee.judge(&sent.call.request, sent.bounds, reply) {
            self.object(sent, &format!("{fault}: {reply:?}, {:?}", sent.bounds));
        }
        self.page.record(&sent.call, reply);
    }

    fn object(&mut self, sent: &Sent, fault: &str) {
        let Sent { call, due, entry, .. } = sent;
        self.page.violations.add(format!("{call:?}, due at {due:.3?} at entry {entry}: {fault}"));
    }
}

async fn cancel(load: &Load, gateway: &impl Gateway, sent: Sent) -> (Sent, Attempt) {
    let attempt_at = async |entry| {
        let entry = load.traffic.avoid_lost(entry, rand::random::<u16>().into());
        gateway.cancel(entry, &sent.call).await
    };
    let (entry_count, deadline) = (load.traffic.worker_count, Instant::now() + CANCEL_PATIENCE);
    let first = Exchange::new(attempt_at(sent.entry).await);
    // So few are out at once that they need no common budget.
    let budget = RetryBudget::default();
    let last = first.persist(sent.entry, entry_count, deadline, &budget, attempt_at).await;
    (sent, last.attempt)
}

enum Way {
    Alone,
    WithCopyTo(usize),
    /// It was posted, and this came of that.
    After(Exchange),
}

async fn send(
    load: &Load,
    gateway: &impl Gateway,
    budget: &RetryBudget,
    sent: Sent,
    way: Way,
) -> (Sent, Exchange, Option<Exchange>) {
    let persist = async |first: Exchange, entry| {
        if !first.is_open() {
            budget.record_outcome(false);
            return first;
        }
        let deadline = load.start + sent.due + load.traffic.plan.patience;
        let attempt_at = async |entry| {
            let entry = load.traffic.avoid_lost(entry, rand::random::<u16>().into());
            gateway.send(entry, &sent.call).await
        };
        // A sender may keep thousands of these futures, so all but the usual path is boxed.
        Box::pin(first.persist(entry, load.traffic.worker_count, deadline, budget, attempt_at))
            .await
    };
    let to =
        async |entry| persist(Exchange::new(gateway.send(entry, &sent.call).await), entry).await;
    let (original, copy) = match way {
        Way::Alone => (to(sent.entry).await, None),
        Way::WithCopyTo(entry) => Box::pin(join(to(sent.entry), to(entry).map(Some))).await,
        Way::After(first) => (persist(first, sent.entry).await, None),
    };
    (sent, original, copy)
}
