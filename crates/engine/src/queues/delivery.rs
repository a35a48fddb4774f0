//! The loops that take messages from outboxes to their queues: a worker's own, and the sweeper's.
//!
//! Each goes in rounds, of one sort and then a link for each queue. What needs a lost shard is
//! *postponed*, and tried again now and then.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use leaseflow_protocol::Tenure;

use super::emptying::{Sort, Sorted};
use super::format::{OUTBOXES, TIMERS, decode, index_key, registry_key};
use super::index::Pointer;
use super::relay::{Host, INDEX_TIMEOUT_MS, Queues, RETRY_PAUSE_MS, sleep, step, steps_within};
use super::sites::Site;
use super::steps::Step;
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
/// An index in a lost shard is served only if some worker has it already. Others wait for this.
const LOST_INDEX_TIMEOUT_MS: u32 = 100;
/// How often what waits for a lost shard is tried.
const POSTPONED_MS: u64 = 500;

impl Queues {
    /// Empties this worker's outboxes, for ever.
    pub async fn deliver(&self, host: &impl Host) {
        loop {
            let pause_ms = self.state().postponed.map(|_| POSTPONED_MS);
            host.wait(pause_ms, || self.state().written != 0).await;
            self.flush(host).await;
        }
    }

    /// Empties them until they stay empty, but for what needs a lost shard. What an ended tenure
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
            let is_done = self.sort_and_link(host, &mut round).await;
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

    /// Takes over the timers of tenures as they end, and empties their outboxes as they are retired,
    /// for ever. While a shard is lost, none is retired.
    pub async fn sweep(&self, host: &impl Host) {
        let mut swept = Some([0; 2]);
        loop {
            host.wait(None, || self.state().departures().is_some_and(|it| Some(it) != swept)).await;
            let departures = self.state().departures();
            match self.sweep_retired(host).await {
                Some(()) => swept = departures,
                None => sleep(host, RETRY_PAUSE_MS).await,
            }
        }
    }

    /// `None` if the store does not answer.
    pub(crate) async fn sweep_retired(&self, host: &impl Host) -> Option<()> {
        let view = Arc::clone(&self.state().view);
        // A retired tenure's journal is written back, so the records have whatever it wrote.
        let registries = self.read_sites(host, registry_key()).await;
        if registries.as_ref().is_none_or(|it| !it.is_empty()) {
            // It may have been the only one that was watching the timers.
            self.look_for_timers(host, 0);
        }
        let tenures: BTreeSet<_> =
            registries?.iter().flat_map(|it| decode::<Vec<Tenure>>(it)).collect();
        for tenure in tenures.into_iter().filter(|tenure| view.is_retired(*tenure)) {
            self.sweep_tenure(host, tenure).await;
        }
        Some(())
    }

    async fn sweep_tenure(&self, host: &impl Host, tenure: Tenure) {
        let mut round = Round::of(tenure, Site::all(&self.layout).collect(), true);
        loop {
            (round.sort.outboxes, round.postponed) = (u64::MAX, None);
            if self.sort_and_link(host, &mut round).await {
                let Some(_) = round.postponed else { return };
                sleep(host, POSTPONED_MS).await;
            }
        }
    }

    /// Says whether there is nothing left to do, but what is postponed.
    async fn sort_and_link(&self, host: &impl Host, round: &mut Round) -> bool {
        let dated_ms = host.unix_ms().saturating_sub(HEAD_START_MS);
        let sorted = step(host, Step::Sort(round.sort.clone()), dated_ms).await;
        let Ok(Sorted { links, left, postponed, site, events, timers }) = sorted else {
            sleep(host, RETRY_PAUSE_MS).await;
            return false;
        };
        if let Some(site) = site.filter(|site| !round.sort.sites.contains(site)) {
            round.sort.sites.push(site);
            round.sort.sites.sort();
            return false;
        }
        self.state().stats.add(Counter::EventsQueued, events);
        self.state().stats.add(Counter::TimersQueued, timers);
        (round.sort.outboxes, round.sort.linked) = (left, Vec::new());
        postponed.into_iter().for_each(|outboxes| round.postpone(outboxes));
        if links.is_empty() {
            return left == 0;
        }
        let mut queues = BTreeMap::<String, Vec<(u64, Pointer)>>::new();
        for (sort, (queue, pointer)) in links {
            queues.entry(queue).or_default().push((sort, pointer));
        }
        let outage = self.outage();
        let (far, near): (Vec<_>, Vec<_>) =
            queues.into_iter().partition(|(queue, _)| outage.covers(&index_key(queue)));
        self.link(host, &mut round.sort, &near, (dated_ms, INDEX_TIMEOUT_MS)).await;
        self.link(host, &mut round.sort, &far, (dated_ms, LOST_INDEX_TIMEOUT_MS)).await;
        let has_linked = !round.sort.linked.is_empty();
        if !has_linked && near.is_empty() && left == 0 {
            round.postpone(0);
            return true;
        }
        sleep(host, if has_linked { SORT_PAUSE_MS } else { RETRY_PAUSE_MS }).await;
        false
    }

    /// Tells `next` of those that are linked.
    async fn link(
        &self,
        host: &impl Host,
        next: &mut Sort,
        queues: &[(String, Vec<(u64, Pointer)>)],
        (unix_ms, timeout_ms): (u64, u32),
    ) {
        let tenure = next.tenure;
        let link = |(queue, chunks): &(String, Vec<_>)| Step::Link {
            queue: queue.clone(),
            tenure,
            chunks: chunks.clone(),
        };
        let links = queues.iter().map(link).collect();
        let replies = steps_within::<()>(host, links, unix_ms, timeout_ms).await;
        for ((queue, chunks), _) in queues.iter().zip(replies).filter(|(_, it)| it.is_ok()) {
            next.linked.extend(chunks.iter().map(|(_, pointer)| pointer.name));
            if let Some(due) = chunks.iter().map(|it| it.1.due).min().filter(|_| queue == TIMERS) {
                self.look_for_timers(host, due.unix_ms());
            }
        }
    }
}

/// How far the emptying of one tenure's outboxes has got.
struct Round {
    /// The next step.
    sort: Sort,
    /// As in [`Sorted`], for all of its steps so far.
    postponed: Option<u64>,
}

impl Round {
    fn of(tenure: Tenure, sites: Vec<Site>, is_retired: bool) -> Self {
        let sort = Sort { tenure, outboxes: 0, sites, linked: Vec::new(), is_retired };
        Self { sort, postponed: None }
    }

    fn postpone(&mut self, outboxes: u64) {
        *self.postponed.get_or_insert(0) |= outboxes;
    }
}
