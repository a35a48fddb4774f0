//! The loops that take messages from outboxes to their queues: a worker's own, and the sweeper's.
//!
//! Each goes in rounds, of one sort and then a link for each queue. What needs a lost group is
//! *postponed*, and tried again now and then.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;

use super::host::{Host, INDEX_TIMEOUT_MS, RETRY_PAUSE_MS, sleep, steps_within};
use super::state::Queues;
use crate::layers::queues::emptying::{Sort, Sorted};
use crate::layers::queues::format::{OUTBOXES, TIMERS, decode, index_key, registry_key};
use crate::layers::queues::index::Offer;
use crate::layers::queues::sites::Site;
use crate::layers::queues::steps::QueueStep;
use crate::stats::Counter;

/// The pause between rounds of sorting, which is what makes chunks large under load.
const SORT_PAUSE_MS: u64 = 5;
/// No part is given an outbox that is being sorted, so a round takes only so many,
const SORTED_OUTBOXES_MAX: usize = 16;
/// and these besides, in turn, which brings all of them into the cache.
const WARMED_OUTBOXES: u64 = 0xffff;
/// Older jobs go first, and sorting is dated back by this. When it waits, outboxes grow, and
/// each is journaled whole whenever it is written.
const HEAD_START_MS: u64 = 1000;
/// An index in a lost group is served only if some worker has it already. Others wait for this.
const LOST_INDEX_TIMEOUT_MS: u32 = 100;
/// How often what waits for a lost group is tried.
const POSTPONED_MS: u64 = 500;
/// Long enough to find that a group is lost. A tenure whose journal is out of reach takes it all.
const ENDED_TIMEOUT_MS: u32 = 3000;

impl Queues {
    /// Empties this worker's outboxes, for ever.
    pub async fn deliver(&self, host: &impl Host) {
        loop {
            let pause_ms = self.state().postponed.map(|_| POSTPONED_MS);
            host.wait(pause_ms, || self.state().written != 0).await;
            self.flush(host).await;
        }
    }

    /// Empties them until they stay empty, but for what needs a lost group. What an ended tenure
    /// leaves is for the sweeper.
    pub async fn flush(&self, host: &impl Host) {
        let Some(tenure) = self.state().tenure else { return };
        let (mut round, mut written) = {
            let mut state = self.state();
            let sites = [Site::HOME].into_iter().chain(state.spares.iter().copied()).collect();
            (Round::of(tenure, sites, false), state.postponed.take().unwrap_or(0))
        };
        while self.state().tenure == Some(tenure) {
            let turn = {
                let mut state = self.state();
                written |= mem::take(&mut state.written);
                state.turn = (state.turn + WARMED_OUTBOXES.count_ones()) % OUTBOXES;
                state.turn
            };
            let in_turn = (0..OUTBOXES).map(|step| 1 << ((turn + step) % OUTBOXES));
            let chosen: u64 =
                in_turn.filter(|bit| written & bit != 0).take(SORTED_OUTBOXES_MAX).sum();
            round.sort.outboxes = chosen | WARMED_OUTBOXES << turn;
            let is_done = self.sort_and_link(host, &mut round).await == Progress::Done;
            written = written & !chosen | round.sort.outboxes;
            if is_done && written == 0 {
                break;
            }
        }
        let mut state = self.state();
        if state.tenure == Some(tenure) {
            state.spares.extend(round.sort.sites.into_iter().filter(|site| *site != Site::HOME));
            state.postponed = round.postponed;
        }
    }

    /// Takes over the timers of tenures as they end, and empties their outboxes, for ever.
    pub async fn sweep(&self, host: &impl Host) {
        let (mut seen, mut is_done) = (Some([0; 2]), true);
        loop {
            let has_news = || self.state().departures().is_some_and(|it| Some(it) != seen);
            host.wait((!is_done).then_some(POSTPONED_MS), has_news).await;
            seen = self.state().departures();
            is_done = match seen {
                Some([ended, retired]) => self.sweep_once(host).await.is_some() && ended == retired,
                None => true,
            };
        }
    }

    /// `None` if a retired tenure may have left more. While a group is lost, none is retired, so one
    /// that has only ended is swept too. Its keys come as any do, once their shards have recovered
    /// them. They are not deleted, since its worker may still be running, and post more.
    pub(crate) async fn sweep_once(&self, host: &impl Host) -> Option<()> {
        let view = Arc::clone(&self.state().view);
        let (mut tenures, mut is_done) = (BTreeSet::new(), true);
        for site in Site::all() {
            // A retired tenure's journal is written back, so the records have whatever it wrote.
            let registry = self.read_record(host, site.key(&registry_key(), &self.layout)).await;
            if registry != Some(None) {
                // It may have been the only one that was watching the timers.
                self.look_for_timers(host, 0);
            }
            is_done &= registry.is_some();
            tenures.extend(registry.flatten().iter().flat_map(|it| decode::<Vec<Tenure>>(it)));
        }
        let members = view.members.iter().map(|member| member.tenure);
        let may_have_posted = |tenure: &Tenure| !is_done || tenures.contains(tenure);
        let ended: Vec<_> =
            members.filter(|it| view.has_ended(*it)).filter(may_have_posted).collect();
        for tenure in tenures.into_iter().filter(|tenure| view.is_retired(*tenure)) {
            is_done &= self.sweep_tenure(host, tenure, true).await;
        }
        for tenure in ended {
            self.sweep_tenure(host, tenure, false).await;
        }
        is_done.then_some(())
    }

    /// Goes on only while that gets somewhere, so that no tenure holds up the others. Says whether
    /// nothing is left.
    pub(super) async fn sweep_tenure(
        &self,
        host: &impl Host,
        tenure: Tenure,
        is_retired: bool,
    ) -> bool {
        let mut round = Round::of(tenure, Site::all().collect(), is_retired);
        round.timeout_ms = if is_retired { round.timeout_ms } else { ENDED_TIMEOUT_MS };
        loop {
            (round.sort.outboxes, round.postponed) = (u64::MAX, None);
            match self.sort_and_link(host, &mut round).await {
                Progress::Done => return round.postponed.is_none(),
                Progress::Stalled => return false,
                Progress::Made => {}
            }
        }
    }

    async fn sort_and_link(&self, host: &impl Host, round: &mut Round) -> Progress {
        let dated_ms = host.unix_ms().saturating_sub(HEAD_START_MS);
        let sort = vec![QueueStep::Sort(round.sort.clone())];
        let sorted = steps_within(host, sort, dated_ms, round.timeout_ms).await.pop();
        let Some(Ok(Sorted { links, left, postponed, site, events, timers })) = sorted else {
            sleep(host, RETRY_PAUSE_MS).await;
            return Progress::Stalled;
        };
        if let Some(site) = site.filter(|site| !round.sort.sites.contains(site)) {
            round.sort.sites.push(site);
            round.sort.sites.sort();
            return Progress::Made;
        }
        self.state().stats.add(Counter::EventsQueued, events);
        self.state().stats.add(Counter::TimersQueued, timers);
        (round.sort.outboxes, round.sort.linked) = (left, Vec::new());
        postponed.into_iter().for_each(|outboxes| round.postpone(outboxes));
        if links.is_empty() {
            return if left == 0 { Progress::Done } else { Progress::Made };
        }
        let outage = self.outage();
        let (far, near): (Vec<_>, Vec<_>) =
            links.into_iter().partition(|(queue, _)| outage.covers(&index_key(queue)));
        self.link(host, &mut round.sort, &near, (dated_ms, INDEX_TIMEOUT_MS)).await;
        self.link(host, &mut round.sort, &far, (dated_ms, LOST_INDEX_TIMEOUT_MS)).await;
        let has_linked = !round.sort.linked.is_empty();
        if !has_linked && near.is_empty() && left == 0 {
            round.postpone(0);
            return Progress::Done;
        }
        sleep(host, if has_linked { SORT_PAUSE_MS } else { RETRY_PAUSE_MS }).await;
        if has_linked || events + timers > 0 { Progress::Made } else { Progress::Stalled }
    }

    /// Tells `next` of those that are linked.
    async fn link(
        &self,
        host: &impl Host,
        next: &mut Sort,
        offers: &[(String, Offer)],
        (unix_ms, timeout_ms): (u64, u32),
    ) {
        let tenure = next.tenure;
        let links =
            offers.iter().cloned().map(|(queue, offer)| QueueStep::Link { queue, tenure, offer });
        let replies = steps_within::<()>(host, links.collect(), unix_ms, timeout_ms).await;
        for ((queue, offer), _) in offers.iter().zip(replies).filter(|(_, it)| it.is_ok()) {
            let pointers = offer.chunks.iter().map(|(_, pointer)| pointer);
            next.linked.extend(pointers.clone().map(|pointer| pointer.name));
            if let Some(due) = pointers.map(|it| it.due).min().filter(|_| queue == TIMERS) {
                self.look_for_timers(host, due.unix_ms());
            }
        }
    }
}

/// What one round did.
#[derive(PartialEq, Eq)]
enum Progress {
    /// There is nothing left to do, but what is postponed.
    Done,
    Made,
    Stalled,
}

/// How far the emptying of one tenure's outboxes has got.
struct Round {
    /// The next step.
    sort: Sort,
    /// As in [`Sorted`], for all of its steps so far.
    postponed: Option<u64>,
    /// For each sort.
    timeout_ms: u32,
}

impl Round {
    fn of(tenure: Tenure, sites: Vec<Site>, is_retired: bool) -> Self {
        let sort = Sort { tenure, outboxes: 0, sites, linked: Vec::new(), is_retired };
        Self { sort, postponed: None, timeout_ms: TIMEOUT_MS_DEFAULT }
    }

    fn postpone(&mut self, outboxes: u64) {
        *self.postponed.get_or_insert(0) |= outboxes;
    }
}
