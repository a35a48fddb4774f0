//! One thread of the generator: it sends what its pacer releases, has each answer
//! judged, and records it.
//!
//! If the books are to be read, every id that it issued has a final outcome on its page when it
//! returns. Ids that it gave up on are cancelled to get one, but stay infinitely late.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::join;
use futures::stream::{self, FuturesUnordered, StreamExt};
use leaseflow_client::RetryBudget;
use tokio::task::unconstrained;

use super::exchange::Exchange;
use super::pacer::Pacer;
use super::timeline::Ending;
use super::{Attempt, Gateway, Load, Timeline};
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
    given_up: Vec<Sent>,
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
        Self { load, page, timeline, given_up: Vec::new() }
    }

    pub(super) async fn run(
        mut self,
        gateway: &impl Gateway,
        mut pacer: Pacer,
    ) -> Result<(Page, Timeline)> {
        let budget = &RetryBudget::default();
        let (mut waiting, mut has_arrivals) = (FuturesUnordered::new(), true);
        loop {
            // Answers come first, so that a sender that falls behind only sends late. Under
            // tokio's budget, each few of them would cost a poll of all the others.
            tokio::select! {
                biased;
                Some((sent, original, copy)) = unconstrained(waiting.next()) => {
                    self.finish(sent, original, copy);
                }
                waited = pacer.wait(), if has_arrivals => {
                    has_arrivals = waited?;
                    let now = self.load.start.elapsed();
                    for arrival in pacer.release(now) {
                        let Arrival { class, due, copy_entry, .. } = arrival;
                        self.timeline.send_lags.record(Some(now.saturating_sub(due)));
                        if waiting.len() < WAITING_MAX {
                            let sent = self.prepare(arrival);
                            waiting.push(send(self.load, gateway, budget, sent, copy_entry));
                        } else {
                            self.timeline.unsent += 1;
                            self.timeline.record(Ending { class, due, answered: None, resent: 0 });
                        }
                    }
                }
                else => break,
            }
        }
        self.cancel_given_up(gateway).await?;
        Ok((self.page, self.timeline))
    }

    fn prepare(&mut self, Arrival { due, entry, class, mut request, .. }: Arrival) -> Sent {
        if let Request::PublishTariff { version } = &mut request {
            *version = self.load.referee.next_tariff_version();
        }
        let ticket = (!request.is_read_only()).then(|| self.page.issue_ticket());
        let bounds = self.load.referee.bounds(&request);
        let call = Call { ticket, first_sent_ms: leaseflow_client::unix_ms(), request };
        Sent { call, bounds, class, due, entry }
    }

    fn finish(&mut self, sent: Sent, original: Exchange, copy: Option<Box<Exchange>>) {
        // The wait is the original's even if its copy was quicker: a copy is no hedge.
        let mut first: Option<(&Reply, bool, Instant)> = None;
        for exchange in [Some(&original), copy.as_deref()].into_iter().flatten() {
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
            Some((_, true)) => drop(self.load.committed.fetch_add(1, Relaxed)),
            None if sent.call.ticket.is_some() && self.load.is_audited => self.given_up.push(sent),
            _ => {}
        }
    }

    async fn cancel_given_up(&mut self, gateway: &impl Gateway) -> Result<()> {
        let entry_count = self.load.traffic.worker_count;
        let cancel = |sent: Sent| async move {
            let attempt_at = async |entry| gateway.cancel(entry, &sent.call).await;
            let deadline = Instant::now() + CANCEL_PATIENCE;
            let first = Exchange::new(attempt_at(sent.entry).await);
            // So few are out at once that they need no common budget.
            let budget = RetryBudget::default();
            let last = first.persist(sent.entry, entry_count, deadline, &budget, attempt_at).await;
            (sent, last.attempt)
        };
        let given_up = stream::iter(std::mem::take(&mut self.given_up));
        let mut cancels = given_up.map(cancel).buffer_unordered(CANCELS_AT_ONCE);
        while let Some((sent, attempt)) = unconstrained(cancels.next()).await {
            match attempt {
                Attempt::Decided { reply: Reply::Cancelled, .. } => {}
                Attempt::Decided { reply, .. } => self.accept(&sent, &reply),
                Attempt::Wrong(description) => self.object(&sent, &description),
                Attempt::Busy | Attempt::Lost => bail!(
                    "{:?} could not even be cancelled within {CANCEL_PATIENCE:?}, so the books \
                     cannot be checked; see the nodes' logs",
                    sent.call
                ),
            }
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

/// A sender keeps thousands of these futures, so all but the usual path is boxed. An `async fn`
/// would hold its arguments twice.
#[expect(clippy::manual_async_fn)]
fn send(
    load: &Load,
    gateway: &impl Gateway,
    budget: &RetryBudget,
    sent: Sent,
    copy_entry: Option<usize>,
) -> impl Future<Output = (Sent, Exchange, Option<Box<Exchange>>)> {
    async move {
        if let Some(copy_entry) = copy_entry {
            let to = |entry| exchange(load, gateway, budget, &sent, entry);
            let (original, copy) = Box::pin(join(to(sent.entry), to(copy_entry))).await;
            return (sent, original, Some(Box::new(copy)));
        }
        let original = exchange(load, gateway, budget, &sent, sent.entry).await;
        (sent, original, None)
    }
}

async fn exchange(
    load: &Load,
    gateway: &impl Gateway,
    budget: &RetryBudget,
    sent: &Sent,
    entry: usize,
) -> Exchange {
    let persist = {
        let first = Exchange::new(gateway.send(entry, &sent.call).await);
        if !first.is_open() {
            budget.record_outcome(false);
            return first;
        }
        let deadline = load.start + sent.due + load.traffic.plan.patience;
        let attempt_at = async move |entry| {
            let (choice, at_s) = (rand::random::<u16>().into(), load.start.elapsed().as_secs_f64());
            gateway.send(load.traffic.avoid_lost_zone(entry, choice, at_s), &sent.call).await
        };
        Box::pin(first.persist(entry, load.traffic.worker_count, deadline, budget, attempt_at))
    };
    persist.await
}
