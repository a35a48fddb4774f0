//! One simulation, from start to end.
//!
//! 1. Clients send bursts of requests while faults strike and backups are taken.
//! 2. The faults end, and every id must reach an outcome.
//! 3. The healed cluster must serve a burst with no excuse but overload, and
//!    then come to rest with nothing left over.
//! 4. Every worker and every leader dies in the middle of a last burst. Once they are back,
//!    every key is read and every id is sent again.
//! 5. Some seeds go on to set an id window, and suffer again.
//! 6. Some go on to emit events and schedule timers, and suffer once more.

use std::collections::BTreeSet;
use std::mem;

use leaseflow_engine::Engine;
use leaseflow_protocol::request::Operation;
use tracing::debug;

use crate::agenda::MS;
use crate::check::check;
use crate::counting::COUNTERS;
use crate::history::History;
use crate::tally::Tally;
use crate::violation::{Checked, require};
use crate::world::{Event, World};

/// How long a cluster with no faults may take over anything that it is waited for.
const PATIENCE_US: u64 = 30_000 * MS;
/// A second in which fewer requests than this end is *slow*. With one append in flight
/// and one workflow in each, the slowest network still allows about 50.
const ENDINGS_PER_SECOND_MIN: u64 = 20;
/// A tiny window may allow fewer. With no cache and no hints, a job has so many claims in turn.
const CLAIMS_IN_TURN: u64 = 4;
/// A wait for clients may outlast the patience only if no more of its seconds were slow.
const SLOW_SECONDS_MAX: u64 = 10;
/// How often a wait looks at whether it is over.
const GLANCE_US: u64 = 20 * MS;
/// By this long after the last fault, its late messages have come and its expiries been passed.
const AFTERMATH_US: u64 = 4500 * MS;
/// A cache whose idle timeout is at most this is waited for until it is empty.
const IDLE_TIMEOUT_MS_MAX: u32 = 1000;

impl World {
    pub(crate) fn run(mut self) -> Checked<(History, Tally)> {
        self.await_membership()?;
        self.suffer()?;
        self.await_clients()?;
        self.await_membership()?;

        debug!("{} phase: the healed cluster serves", self.now_us());
        self.clients.expect_service = true;
        self.plan_burst(0);
        self.await_clients()?;
        self.await_rest()?;

        debug!("{} phase: everything restarts", self.now_us());
        self.clients.expect_service = false;
        let burst_us = self.plan_burst(0);
        self.run_for(burst_us)?;
        self.restart_everything()?;
        self.await_clients()?;
        self.read_everything()?;
        self.await_rest()?;

        check(&self.history)?;
        if self.dice.chance(0.25) {
            self.run_with_id_window()?;
        }
        if self.dice.chance(0.3) {
            self.run_with_queues()?;
        }
        if let Some(archiving) = self.store.meta().view().archive {
            self.wait_until(|world| world.check_archive_has_all_through(archiving.tick_max()))?;
        }
        (0..self.workers.len()).for_each(|worker| self.stop(worker));
        Ok((self.history, self.tally))
    }

    /// One seed in ten has no faults, and so no excuse for a slow answer.
    pub(crate) fn suffer(&mut self) -> Checked {
        let is_calm = self.dice.chance(0.1) && self.faults.over_us <= self.now_us();
        let duration_us = self.dice.within(500 * MS..=6000 * MS);
        let fault_chance = if is_calm { 0.0 } else { self.dice.pick(&[0.1, 0.3, 0.8]) };
        self.clients.expect_service = is_calm;
        if !is_calm {
            self.network.add_noise(&mut self.dice);
            self.faults.are_on = true;
            self.faults.budget = self.dice.within(2..=24);
            self.faults.failover_budget = self.dice.within(1..=24);
        }
        // Faults do most harm when there is work in flight.
        for _ in 0..self.dice.within(4..=30) {
            let start_us = self.dice.within(0..=duration_us);
            let burst_us = self.plan_burst(start_us);
            if self.dice.chance(fault_chance) {
                let delay_us = start_us + self.dice.within(0..=burst_us + 10 * MS);
                self.agenda.after(delay_us, Event::Fault(None));
            }
            if self.dice.chance(0.15) {
                let delay_us = start_us + self.dice.within(0..=burst_us);
                self.plan_backup(delay_us);
            }
        }
        // Placement takes seconds of unbroken traffic to make up its mind.
        if self.dice.chance(0.25) {
            for _ in 0..duration_us / self.dice.within(4 * MS..=20 * MS) {
                let delay_us = self.dice.within(0..=duration_us);
                self.plan_new_request(delay_us);
            }
        }
        self.run_for(duration_us + 1000 * MS)?;
        self.faults.are_on = false;
        self.run_for(self.faults.over_us.saturating_sub(self.now_us()))?;
        debug!("{} phase: the faults are over", self.now_us());
        self.network.quieten();
        self.run_for(if is_calm { 0 } else { AFTERMATH_US })
    }

    /// Returns how long the burst lasts.
    fn plan_burst(&mut self, start_us: u64) -> u64 {
        let burst_us = self.dice.magnitude(MS..=1000 * MS);
        for _ in 0..self.dice.within(5..=60) {
            let delay_us = start_us + self.dice.within(0..=burst_us);
            self.plan_new_request(delay_us);
        }
        burst_us
    }

    pub(crate) fn restart_everything(&mut self) -> Checked {
        for worker in 0..self.workers.len() {
            self.stop(worker);
            self.agenda.after(self.dice.magnitude(MS..=500 * MS), Event::Start(worker));
        }
        self.restart_store()
    }

    pub(crate) fn read_everything(&mut self) -> Checked {
        self.await_membership()?;
        self.history.final_restart = Some(self.history.next_moment());
        let written = self.history.runs.iter().flat_map(|run| &run.writes);
        let mut keys: BTreeSet<String> = written.map(|(key, _)| key.clone()).collect();
        keys.extend(COUNTERS.map(String::from));
        let mut requests = Vec::new();
        for (request, operation) in self.history.requests.iter().enumerate() {
            if let Operation::Import { pairs, .. } = operation {
                keys.extend(pairs.iter().map(|(key, _)| key.clone()));
            }
            requests.extend(operation.id().map(|_| request));
        }
        requests.extend(keys.into_iter().map(|key| self.add_read(key)));
        for (place, request) in requests.into_iter().enumerate() {
            self.insist_on(request, place as u64 * 200);
        }
        self.await_clients()
    }

    /// Runs until `check` passes, and fails as it does if that takes too long.
    pub(crate) fn wait_until(&mut self, check: impl Fn(&Self) -> Checked) -> Checked {
        let deadline_us = self.now_us() + PATIENCE_US;
        while check(self).is_err() && self.now_us() < deadline_us {
            self.run_for(GLANCE_US)?;
        }
        check(self)
    }

    /// A long queue may take longer than the patience to drain, but a stall may not.
    pub(crate) fn await_clients(&mut self) -> Checked {
        let (began_us, mut ended_before) = (self.now_us(), self.clients.ended);
        let mut slow_seconds = 0;
        while !self.clients.are_done() {
            let is_in_time = self.now_us() < began_us + PATIENCE_US;
            let is_draining = slow_seconds <= SLOW_SECONDS_MAX;
            let waiting = || self.clients.waiting(&self.history.calls);
            require!(is_in_time || is_draining, Progress, "requests {:?} never ended", waiting());
            self.run_for(GLANCE_US)?;
            if (self.now_us() - began_us).is_multiple_of(1000 * MS) {
                let ended =
                    self.clients.ended - mem::replace(&mut ended_before, self.clients.ended);
                slow_seconds += u64::from(ended < self.endings_per_second_min());
            }
        }
        Ok(())
    }

    fn endings_per_second_min(&self) -> u64 {
        // One flow may have half of a worker's room.
        let jobs: usize = self.workers.iter().map(|it| it.config.ready_jobs_max.div_ceil(2)).sum();
        let job_us = CLAIMS_IN_TURN * self.network.claim_round_trip_us();
        ENDINGS_PER_SECOND_MIN.min(jobs as u64 * 1000 * MS / job_us)
    }

    pub(crate) fn await_membership(&mut self) -> Checked {
        self.wait_until(Self::check_membership)
    }

    pub(crate) fn await_rest(&mut self) -> Checked {
        self.wait_until(|world| {
            world.check_membership()?;
            world.check_workers_at_rest()?;
            let bytes = world.store.journals().untrimmed_bytes();
            require!(bytes == 0, Progress, "{bytes} bytes of journal were never trimmed");
            let view = world.store.meta().view();
            let is_live = |tenure| !view.has_ended(tenure);
            world.groups.iter().try_for_each(|group| group.check_at_rest(is_live))
        })?;
        self.ledger.check_written_back(&self.groups)
    }

    /// Every worker has a live tenure, and every other tenure has been retired.
    fn check_membership(&self) -> Checked {
        let view = self.store.meta().view();
        for (index, worker) in self.workers.iter().enumerate() {
            let tenure =
                worker.engine().filter(|engine| engine.is_ready()).and_then(Engine::tenure);
            let is_live = tenure.is_some_and(|tenure| !view.has_ended(tenure));
            require!(is_live, Progress, "worker {index} never became ready");
        }
        let is_settled = view.members.len() == self.workers.len() && view.suspects.is_empty();
        require!(is_settled, Progress, "the membership service never settled: {view:?}");
        Ok(())
    }

    fn check_workers_at_rest(&self) -> Checked {
        for (index, worker) in self.workers.iter().enumerate() {
            let gauges = worker.engine().map(Engine::gauges).unwrap_or_default();
            let is_emptied = worker.config.idle_timeout_ms <= IDLE_TIMEOUT_MS_MAX;
            let is_at_rest = gauges.jobs == 0
                && gauges.journal_bytes == 0
                && gauges.cached_bytes <= worker.config.cache_bytes_max
                && (gauges.cached_keys == 0 || gauges.cached_bytes > 0 && !is_emptied);
            require!(is_at_rest, Progress, "worker {index} never came to rest: {gauges:?}");
        }
        Ok(())
    }
}
