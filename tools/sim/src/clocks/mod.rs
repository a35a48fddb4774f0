//! A simulation of its own, of how workers bound the time. It knows the true time, and judges by that.
//!
//! The workers' clocks and the membership service are the real ones. The store has one clock or
//! three, which may be on the workers' machines. One fault strikes at a time: a machine's clock is
//! wrong, or it is paused with its clocks, or any machines are paused while theirs run on.

mod machine;
#[cfg(test)]
mod votes;

use leaseflow_engine::Host;
use leaseflow_machines::Meta;
use leaseflow_protocol::store::{Reply, Request};
use tracing::debug;

use self::machine::{Machine, Worker};
use crate::dice::Dice;
use crate::violation::{Checked, require};

const START_MS: u64 = 1 << 40;
const STEP_MS: u64 = 10;
/// What the documents allow: twice the tolerance of clocks that agree.
const ERROR_MS_MAX: u64 = 200;
/// What they allow a life to gain from another machine's clock, and from its own worker's.
const GAIN_MS_MAX: [i64; 2] = [2200, 60_200];
/// Longer than a leap is doubted for.
pub(crate) const CALM_MS: u64 = 33_000;
/// By then every worker has read the clocks, and heard what the others made of them.
const SETTLING_MS: u64 = 2500;
/// The meta group's leader counts its peers' clocks on too little in a pause, until its next probes.
const PROBE_INTERVAL_MS: u64 = 100;

pub(crate) struct Cluster {
    dice: Dice,
    true_ms: u64,
    /// The first have a worker each.
    machines: Vec<Machine>,
    workers: Vec<Worker>,
    /// The machines with a store node.
    nodes: Vec<usize>,
    meta: Meta,
    /// When the store was last out, and for how long.
    outage_ms: [u64; 2],
}

impl Cluster {
    pub(crate) fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let (workers, nodes) = (dice.pick(&[1, 2, 2, 3, 4]), dice.pick(&[1, 3]));
        let first = dice.pick(&[0, 0, workers]);
        Self {
            dice,
            true_ms: START_MS,
            machines: vec![Machine::default(); workers.max(first + nodes)],
            workers: (0..workers).map(Worker::new).collect(),
            nodes: (first..first + nodes).collect(),
            meta: Meta::default(),
            outage_ms: [0; 2],
        }
    }

    pub(crate) fn run(mut self) -> Checked {
        if self.machines.len() > 1 && self.dice.chance(0.5) {
            self.set_a_clock();
        }
        // In a new cluster, the first worker has the only clock until another has given its own.
        let has_wrong_store =
            matches!(self.nodes[..], [it] if self.machines[it].wall_error_ms != 0);
        if has_wrong_store {
            (0..SETTLING_MS / STEP_MS).for_each(|_| self.step());
        } else {
            self.run_for(SETTLING_MS)?;
        }
        for _ in 0..3 {
            // With no other clock to go by, a leap that lasts is believed.
            self.run_for(if self.machines.len() > 1 { CALM_MS } else { 20_000 })?;
            self.machines.iter_mut().for_each(|machine| machine.wall_error_ms = 0);
            self.run_for(CALM_MS)?;
            (0..self.workers.len()).try_for_each(|index| self.check_certainty(index))?;
            self.strike()?;
        }
        Ok(())
    }

    /// Gives whose.
    fn set_a_clock(&mut self) -> usize {
        let signs: &[i64] = if self.machines.len() > 1 { &[-1, 1] } else { &[1] };
        let error_ms = self.dice.magnitude(300..=100_000_000) as i64 * self.dice.pick(signs);
        let victim = self.dice.below(self.machines.len());
        debug!("{} machine {victim} is off by {error_ms} ms", self.true_ms);
        self.machines[victim].wall_error_ms = error_ms;
        victim
    }

    fn strike(&mut self) -> Checked {
        if self.dice.chance(0.4) {
            let victim = self.set_a_clock();
            self.run_for(SETTLING_MS)?;
            // Any other clock is outvoted.
            let mut sure = (0..self.workers.len()).filter(|_| self.nodes != [victim]);
            return sure.try_for_each(|index| self.check_certainty(index));
        }
        let is_frozen = self.machines.len() > 1 && self.dice.chance(0.5);
        let share = if is_frozen { 0.0 } else { self.dice.pick(&[0.5, 1.0]) };
        let pause_ms = self.dice.magnitude(300..=20_000);
        let victim = self.dice.below(self.machines.len());
        for (index, machine) in self.machines.iter_mut().enumerate() {
            if index == victim || self.dice.chance(share) {
                (machine.paused_until_ms, machine.is_frozen) = (self.true_ms + pause_ms, is_frozen);
                debug!("{} machine {index} is {machine:?}", self.true_ms);
            }
        }
        self.run_for(pause_ms + SETTLING_MS)
    }

    fn run_for(&mut self, duration_ms: u64) -> Checked {
        for _ in 0..duration_ms / STEP_MS {
            self.step();
            (0..self.workers.len()).try_for_each(|index| self.check_bounds(index))?;
        }
        Ok(())
    }

    fn is_running(&self, machine: usize) -> bool {
        self.true_ms >= self.machines[machine].paused_until_ms
    }

    /// Those of the store's nodes that are running, in order, if they are most.
    fn node_clocks_ms(&self) -> Option<Vec<u64>> {
        let error_ms = |node: &usize| self.machines[*node].wall_error_ms;
        let running = self.nodes.iter().filter(|node| self.is_running(**node));
        let mut all: Vec<_> =
            running.map(|node| self.true_ms.saturating_add_signed(error_ms(node))).collect();
        all.sort_unstable();
        (2 * all.len() > self.nodes.len()).then_some(all)
    }

    fn step(&mut self) {
        self.true_ms += STEP_MS;
        for machine in &mut self.machines {
            if machine.is_frozen && self.true_ms < machine.paused_until_ms {
                machine.lost_ms += STEP_MS;
                machine.wall_error_ms -= STEP_MS as i64;
            }
        }
        let nodes_ms = self.node_clocks_ms();
        let [out_ms, length_ms] = self.outage_ms;
        let missed_ms = if self.true_ms <= out_ms + PROBE_INTERVAL_MS { length_ms } else { 0 };
        if nodes_ms.is_none() {
            self.outage_ms = [self.true_ms, missed_ms + STEP_MS];
        }
        for index in 0..self.workers.len() {
            if self.is_running(index) {
                nodes_ms.iter().for_each(|nodes_ms| self.serve(index, nodes_ms, missed_ms));
                self.workers[index].poll(self.machines[index], self.true_ms);
            }
        }
    }

    fn serve(&mut self, index: usize, nodes_ms: &[u64], missed_ms: u64) {
        let running = Vec::from_iter(self.nodes.iter().filter(|it| self.is_running(**it)));
        let is_minor = |node| 2 * running.iter().filter(|it| *it == node).count() <= running.len();
        let are_apart = running.iter().all(is_minor);
        let (worker, are_several) = (&mut self.workers[index], nodes_ms.len() > 1);
        let store_ms = nodes_ms[(nodes_ms.len() - 1) / 2] - if are_several { missed_ms } else { 0 };
        worker.keep_tenure(&mut self.meta, store_ms, self.true_ms);
        let is_late = !self.true_ms.is_multiple_of(3) && self.dice.chance(0.3);
        if !is_late && let Some(Request::Meta(request)) = worker.process.call.take() {
            let mut reply = self.meta.apply(request, store_ms);
            if let Reply::Clocks(clocks) = &mut reply {
                clocks.nodes_ms = are_several.then_some([nodes_ms[nodes_ms.len() / 2]; 2]);
                clocks.are_nodes_apart = are_apart;
            }
            worker.process.reply.replace(Some(reply));
        }
    }

    /// For a request that a worker takes now: how far from the true time a life would begin, and
    /// whether two deadlines have passed, of which one just has, and one is about to.
    fn opinion(&self, index: usize) -> (Option<i64>, [Option<bool>; 2]) {
        let process = &self.workers[index].process;
        let (now_ms, steady_ms) = (process.unix_ms(), process.steady_ms());
        let time = process.queues.store_time(now_ms, steady_ms);
        let lag = process.queues.clock_lag(now_ms, steady_ms);
        let start = time.life_start(now_ms, lag);
        let deadlines_ms = [self.true_ms - ERROR_MS_MAX, self.true_ms + ERROR_MS_MAX + 1];
        (
            start.map(|start| start.after_ms(0) as i64 - self.true_ms as i64),
            deadlines_ms.map(|deadline_ms| time.has_passed(deadline_ms, now_ms, lag)),
        )
    }

    /// Whether a key that it finds expired goes at once. Otherwise its run waits for a reading.
    fn would_end(&self, index: usize, deadline_ms: u64) -> bool {
        let process = &self.workers[index].process;
        process.queues.store_time(process.unix_ms(), process.steady_ms()).was_read_past(deadline_ms)
    }

    fn check_bounds(&self, index: usize) -> Checked {
        let (machine, worker) = (self.machines[index], &self.workers[index]);
        let gain_ms_max = GAIN_MS_MAX[usize::from(machine.wall_error_ms > 0)];
        let fault = match self.opinion(index) {
            (Some(error_ms), _) if error_ms > gain_ms_max => "makes a life too long",
            (Some(error_ms), _) if error_ms < -(ERROR_MS_MAX as i64) => "cuts a life short",
            (_, [Some(false), _]) => "shows a key late",
            (_, [_, Some(true)]) if machine.leapt_ms == 0 => "ends a life early",
            _ if self.would_end(index, self.true_ms + ERROR_MS_MAX + 1) => "has read past the time",
            _ => return Ok(()),
        };
        let can_commit =
            self.is_running(index) && self.node_clocks_ms().is_some() && worker.is_live(&self.meta);
        // A run with a deadline waits for a reading. That shows a standstill at once, unless the
        // store stood still too, and has yet to hear another machine.
        let is_excused = machine.is_frozen
            && worker.begun_ms < machine.paused_until_ms
            && self.true_ms < machine.paused_until_ms + SETTLING_MS
            && (worker.read_ms < machine.paused_until_ms
                || self.nodes.iter().all(|it| *it == index));
        let (true_ms, machines, nodes) = (self.true_ms, &self.machines, &self.nodes);
        require!(
            is_excused || !can_commit,
            Invariant,
            "at {true_ms} worker {index} {fault}, with the store on {nodes:?} of {machines:?}"
        );
        Ok(())
    }

    fn check_certainty(&self, index: usize) -> Checked {
        let opinion @ (error_ms, verdicts) = self.opinion(index);
        let is_right = error_ms.is_some_and(|it| it.unsigned_abs() <= ERROR_MS_MAX)
            && verdicts == [Some(true), Some(false)];
        let (machines, nodes) = (&self.machines, &self.nodes);
        require!(
            is_right,
            Progress,
            "worker {index} has {opinion:?}, on {nodes:?} of {machines:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::store::{Incarnation, MetaRequest, Traces};

    use super::*;

    #[test]
    fn no_one_clock_and_no_pause_ends_a_life_early_or_shows_a_key_late() {
        for seed in 0..300 {
            Cluster::new(seed).run().unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        }
    }

    pub(super) const HOUR_MS: i64 = 3_600_000;

    /// The first of two machines has a worker and all of the store's nodes.
    pub(super) fn lopsided(seed: u64) -> Checked<Cluster> {
        let mut cluster = Cluster {
            machines: vec![Machine::default(); 2],
            workers: (0..2).map(Worker::new).collect(),
            nodes: vec![0; if seed.is_multiple_of(2) { 1 } else { 3 }],
            ..Cluster::new(seed)
        };
        cluster.run_for(5000 + 70 * seed)?;
        Ok(cluster)
    }

    #[test]
    fn a_leap_is_not_believed_against_a_worker_that_denies_it_even_if_that_is_paused() -> Checked {
        for seed in 0..20 {
            let mut cluster = lopsided(seed)?;
            cluster.machines[0].wall_error_ms = if seed < 10 { HOUR_MS } else { -HOUR_MS };
            cluster.run_for(2 * CALM_MS)?;
            assert!(seed < 10 || cluster.opinion(1).0.is_some(), "a slow clock bars no life");
            cluster.machines[1].paused_until_ms = cluster.true_ms + CALM_MS;
            cluster.run_for(2 * CALM_MS)?;
            cluster.machines[0].wall_error_ms = 0;
            cluster.run_for(CALM_MS)?;
            (0..2).try_for_each(|index| cluster.check_certainty(index))?;
        }
        Ok(())
    }

    /// The other worker is back `late_ms` after the store.
    fn boot_wrong(seed: u64, error_ms: i64, late_ms: u64) -> Checked {
        let mut cluster = lopsided(seed)?;
        let booted_ms = cluster.true_ms + 5000;
        cluster.workers[0] = Worker::new(0);
        cluster.machines[0].wall_error_ms = error_ms;
        cluster.machines[0].paused_until_ms = booted_ms;
        cluster.machines[1].paused_until_ms = booted_ms + late_ms;
        cluster.run_for(2 * CALM_MS)
    }

    #[test]
    fn a_machine_that_boots_ahead_waits_for_the_other_workers_clocks() -> Checked {
        (0..10).try_for_each(|seed| boot_wrong(seed, HOUR_MS, 900 * seed))
    }

    #[test]
    fn a_machine_that_boots_a_little_ahead_waits_for_them_too() -> Checked {
        for lead_ms in [500, 3000, 45_000] {
            (0..10).try_for_each(|seed| boot_wrong(seed, lead_ms, 900 * seed))?;
        }
        Ok(())
    }

    /// Three machines have a worker each. The first of those, or a fourth, has the whole store.
    pub(super) fn with_three_workers(seed: u64, store: usize) -> Checked<Cluster> {
        let mut cluster = Cluster {
            machines: vec![Machine::default(); 4],
            workers: (0..3).map(Worker::new).collect(),
            nodes: vec![store; if seed.is_multiple_of(2) { 1 } else { 3 }],
            ..Cluster::new(seed)
        };
        cluster.run_for(5000 + 70 * seed)?;
        Ok(cluster)
    }

    #[test]
    fn what_a_worker_reads_before_it_has_a_tenure_lengthens_no_life() -> Checked {
        for seed in 0..10 {
            let mut cluster = with_three_workers(seed, 0)?;
            cluster.workers[0] = Worker::new(0);
            cluster.workers[0].renewed_ms = cluster.true_ms;
            cluster.machines[0].wall_error_ms = HOUR_MS;
            cluster.run_for(CALM_MS)?;
        }
        Ok(())
    }

    #[test]
    fn a_slow_store_that_stalls_cuts_no_life_short_and_shows_no_key_late() -> Checked {
        for seed in 0..120 {
            let store = if seed % 4 < 2 { 0 } else { 3 };
            let mut cluster = with_three_workers(seed, store)?;
            cluster.machines[store].wall_error_ms = cluster.dice.pick(&[-3000, -8000, -HOUR_MS]);
            // In the end, most workers stay away for longer than the store.
            for absence_ms in [0, 0, if store == 0 { 0 } else { CALM_MS }] {
                cluster.run_for(4000 + 10 * seed)?;
                cluster.machines[store].paused_until_ms = cluster.true_ms + 8000;
                for machine in &mut cluster.machines[1..3] {
                    machine.paused_until_ms = cluster.true_ms + absence_ms;
                }
                cluster.run_for(8000 + absence_ms)?;
            }
            cluster.run_for(SETTLING_MS)?;
            cluster.machines[store].wall_error_ms = 0;
            cluster.run_for(CALM_MS)?;
            (0..3).try_for_each(|index| cluster.check_certainty(index))?;
        }
        Ok(())
    }

    #[test]
    fn a_machine_that_boots_behind_begins_no_life_before_the_other_workers_are_back() -> Checked {
        for seed in 0..10 {
            let mut cluster = lopsided(seed)?;
            cluster.workers[0] = Worker::new(0);
            cluster.machines[0].wall_error_ms = -HOUR_MS;
            cluster.machines[1].paused_until_ms = cluster.true_ms + 9000;
            let (tenure, store_ms) = (cluster.workers[1].tenure, cluster.true_ms);
            cluster.meta.apply(MetaRequest::Resign(tenure), store_ms);
            cluster.run_for(CALM_MS)?;
        }
        Ok(())
    }

    #[test]
    fn a_machine_that_boots_ahead_waits_however_late_the_others_are() -> Checked {
        for (seed, late_ms) in (0..10).zip([20_000, HOUR_MS as u64].repeat(5)) {
            [500, 45_000, HOUR_MS].into_iter().try_for_each(|it| boot_wrong(seed, it, late_ms))?;
        }
        Ok(())
    }

    #[test]
    fn a_machine_that_boots_behind_shows_no_key_that_expired_while_it_was_down() -> Checked {
        for (seed, late_ms) in (0..10).zip([3000, 20_000].repeat(5)) {
            [-3000, -HOUR_MS].into_iter().try_for_each(|it| boot_wrong(seed, it, late_ms))?;
        }
        Ok(())
    }

    impl Cluster {
        /// The first machine, which has the store, is down for so long. The second stays down.
        pub(super) fn restart_alone(&mut self, down_ms: u64) {
            self.workers[0] = Worker::new(0);
            self.machines[0].paused_until_ms = self.true_ms + down_ms;
            self.machines[1].paused_until_ms = u64::MAX;
        }

        fn check_is_unknown(&mut self) -> Checked {
            self.run_for(2 * CALM_MS)?;
            assert_eq!(self.opinion(0), (None, [None; 2]));
            assert_eq!(self.meta.view().awaited_clocks.unwrap().0, ["1"]);
            Ok(())
        }

        fn check_is_known(&mut self) -> Checked {
            self.run_for(CALM_MS)?;
            assert!(self.meta.view().awaited_clocks.is_none());
            self.check_certainty(0)
        }
    }

    /// As on a machine with no battery, which saves the time as it stops.
    #[test]
    fn a_clock_that_resumes_where_it_stopped_is_doubted_in_a_new_incarnation() -> Checked {
        let mut cluster = lopsided(0)?;
        cluster.restart_alone(5000);
        cluster.machines[0].wall_error_ms = -5000;
        let (incarnation, traces) = (Incarnation(2), Traces::default());
        cluster.meta.apply(MetaRequest::BeginSuccession { incarnation, traces }, cluster.true_ms);
        let Reply::Succession(Some(begun)) =
            cluster.meta.apply(MetaRequest::Succession, cluster.true_ms)
        else {
            panic!("it has just begun");
        };
        cluster.meta.apply(MetaRequest::CompleteSuccession(begun), cluster.true_ms);
        cluster.check_is_unknown()
    }

    #[test]
    fn so_is_it_after_a_clean_stop() -> Checked {
        let mut cluster = lopsided(0)?;
        cluster.meta.apply(MetaRequest::Resign(cluster.workers[1].tenure), cluster.true_ms);
        cluster.meta.apply(MetaRequest::Resign(cluster.workers[0].tenure), cluster.true_ms);
        cluster.restart_alone(5000);
        cluster.machines[0].wall_error_ms = -5000;
        cluster.check_is_unknown()
    }

    #[test]
    fn the_time_is_known_again_once_a_second_host_is_heard_or_a_clock_is_trusted() -> Checked {
        for seed in 0..4 {
            let mut cluster = lopsided(seed)?;
            cluster.restart_alone(5000);
            cluster.check_is_unknown()?;
            if seed < 2 {
                cluster.workers[1] = Worker::new(1);
                cluster.machines[1].paused_until_ms = 0;
            } else {
                cluster.workers[0].process.queues.trust_clock();
                cluster.check_is_known()?;
                // The flag is needed only once.
                cluster.restart_alone(5000);
            }
            cluster.check_is_known()?;
        }
        Ok(())
    }

    #[test]
    fn a_worker_that_has_run_through_an_outage_needs_no_second_host() -> Checked {
        for seed in 0..4 {
            let mut cluster = lopsided(seed)?;
            cluster.machines[0].paused_until_ms = cluster.true_ms + 5000;
            cluster.machines[1].paused_until_ms = u64::MAX;
            cluster.check_is_known()?;
        }
        Ok(())
    }

    #[test]
    fn a_leap_of_the_only_machine_that_is_left_is_not_believed() -> Checked {
        for (seed, error_ms) in [(0, HOUR_MS), (1, HOUR_MS), (2, -HOUR_MS), (3, -HOUR_MS)] {
            let mut cluster = lopsided(seed)?;
            cluster.machines[1].paused_until_ms = u64::MAX;
            cluster.run_for(CALM_MS)?;
            cluster.machines[0].wall_error_ms = error_ms;
            cluster.check_is_unknown()?;
        }
        Ok(())
    }

    #[test]
    fn a_cluster_that_has_long_run_on_one_host_awaits_no_other() -> Checked {
        let mut cluster = lopsided(0)?;
        cluster.machines[1].paused_until_ms = u64::MAX;
        cluster.run_for(11 * 60_000)?;
        // Each time, it comes back at a new address.
        for address in 2..5 {
            cluster.restart_alone(5000);
            cluster.workers[0] = Worker::new(address);
            cluster.check_is_known()?;
        }
        Ok(())
    }

    #[test]
    fn the_workers_of_one_host_do_not_outvote_another() -> Checked {
        for seed in 0..10 {
            // The first two stand for one machine, which has the store.
            let mut cluster = with_three_workers(seed, 0)?;
            let shared = machine::boot();
            for port in 0..2 {
                cluster.workers[port] = Worker::at(&format!("shared:{port}"), shared);
                cluster.machines[port].wall_error_ms = HOUR_MS;
                cluster.machines[port].paused_until_ms = cluster.true_ms + 5000;
            }
            cluster.run_for(2 * CALM_MS)?;
        }
        Ok(())
    }
}
