//! Inflicting faults. Each ends by itself.

use leaseflow_engine::Engine;
use leaseflow_machines::Claim;
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Request, Shard};
use tracing::debug;

use crate::agenda::MS;
use crate::faults::Fault;
use crate::network::{Cut, Node};
use crate::store_client::Order;
use crate::violation::Checked;
use crate::world::{Event, World};

impl World {
    /// Faults at random times seldom land within the few milliseconds of a recovery.
    pub(crate) fn consider_ambush(&mut self, worker: usize, order: &Order) {
        let is_recovering = match order {
            Order::Serve(Request::Journal(_, JournalRequest::Seal)) => true,
            Order::Serve(Request::Records(_, RecordRequest::Retire(_))) => true,
            Order::Resend(_, resend) => !resend.grants.is_empty() && self.dice.chance(0.2),
            _ => false,
        };
        if is_recovering && self.faults.are_on && self.dice.chance(self.faults.ambush_chance) {
            self.tally.add("ambushes", 1);
            self.agenda.after(self.dice.magnitude(1..=20 * MS), Event::Fault(Some(worker)));
        }
    }

    /// A claim *overtakes* another worker's grant when it brings word that the key was freed since.
    /// The earlier grant matters again only if its write-back is slower than the claimer's whole
    /// recovery, and random faults seldom arrange both.
    pub(crate) fn consider_overtaking(&mut self, claimer: usize, shard: Shard, claim: &Claim) {
        let Some(leader) = &self.groups[usize::from(shard.0)].leader else { return };
        let freed = claim.known.iter().filter(|image| image.record.holder.is_none());
        let earlier = freed.flat_map(|it| leader.grants.iter().filter(|grant| grant.key == it.key));
        let mut givers = earlier.filter_map(|grant| self.worker_with(grant.record.holder?));
        if let Some(giver) = givers.find(|giver| *giver != claimer)
            && self.faults.are_on
            && self.faults.budget > 0
            && self.dice.chance(self.faults.ambush_chance)
        {
            self.tally.add("overtaken_grants_stranded", 1);
            self.faults.budget -= 1;
            let until_us = self.now_us() + self.dice.within(200 * MS..=2000 * MS);
            self.faults.over_us = self.faults.over_us.max(until_us);
            self.agenda.after(1, Event::Strand { giver, claimer, shard, until_us });
        }
    }

    pub(crate) fn strand(&mut self, giver: usize, claimer: usize, shard: Shard, until_us: u64) {
        debug!("{} fault: {claimer} dies, and {giver} cannot reach {shard:?}", self.now_us());
        let (from, to) = (vec![Node::Worker(giver)], vec![Node::Records(shard)]);
        self.network.cut(Cut { from, to, until_us, holds: false });
        self.crash(claimer, true, self.now_us());
    }

    pub(crate) fn strike(&mut self, victim: Option<usize>) -> Checked {
        let Some(budget) = self.faults.budget.checked_sub(1).filter(|_| self.faults.are_on) else {
            return Ok(());
        };
        self.faults.budget = budget;
        let (fault, name) = self.dice.pick(&self.faults.mix);
        let victim = victim.unwrap_or_else(|| self.dice.below(self.workers.len()));
        let duration_us = match self.dice.below(200) {
            0 => 60_000 * MS,
            1..100 => self.dice.magnitude(MS..=1000 * MS),
            _ => self.dice.within(500 * MS..=4000 * MS),
        };
        let until_us = self.now_us() + duration_us;
        debug!("{} fault: {fault:?} on worker {victim} until {until_us}", self.now_us());
        self.tally.add(name, 1);
        self.faults.over_us = self.faults.over_us.max(until_us);
        self.inflict(fault, victim, until_us)
    }

    fn inflict(&mut self, fault: Fault, victim: usize, until_us: u64) -> Checked {
        let one = vec![Node::Worker(victim)];
        let workers: Vec<_> = (0..self.workers.len()).map(Node::Worker).collect();
        let journals = (0..Node::JOURNAL_SHARDS).map(Node::Journals);
        let records = self.store.layout().shards().map(Node::Records);
        let store: Vec<_> = journals.chain(records).chain([Node::Meta]).collect();
        let shard = vec![self.dice.pick(&store)];
        let group = Shard(self.dice.below(self.groups.len()) as u16);
        match fault {
            Fault::Kill => self.crash(victim, true, until_us),
            Fault::PowerLoss => self.crash(victim, false, until_us),
            Fault::RestartAll => {
                for worker in 0..workers.len() {
                    let restart_us = self.dice.within(self.now_us()..=until_us);
                    self.crash(worker, false, restart_us);
                }
                if self.dice.chance(0.5) {
                    self.restart_store()?;
                }
            }
            Fault::Pause => self.workers[victim].paused_until_us = until_us,
            Fault::StuckExecutors => self.workers[victim].executors_stuck_until_us = until_us,
            Fault::ClockJump => self.jump_clock(victim),
            Fault::FalseRefusal => self.refuse_everyone(victim),
            Fault::Isolate => self.cut(one, [workers, store].concat(), until_us),
            Fault::CutFromAllButJournals => {
                self.cut(one, [workers, vec![Node::Meta]].concat(), until_us)
            }
            Fault::CutFromStore => self.cut(one, store, until_us),
            Fault::CutFromShard => self.cut(one, shard, until_us),
            Fault::Partition => {
                let is_with_victim = |node: &Node| *node == one[0] || self.dice.chance(0.25);
                let (near, far) = workers.into_iter().partition(is_with_victim);
                self.cut(near, far, until_us);
            }
            Fault::ShardOutage => self.cut(workers, shard, until_us),
            Fault::StoreOutage => self.cut(workers, store, until_us),
            Fault::Failover => self.depose(group, until_us)?,
            Fault::FailoverWithWorker => {
                self.depose(group, until_us)?;
                let fault = self.dice.pick(&[Fault::PowerLoss, Fault::Pause]);
                self.inflict(fault, victim, until_us)?;
            }
            Fault::Transfer => self.begin_transfer(group),
            Fault::RestartStore => self.restart_store()?,
        }
        Ok(())
    }

    pub(super) fn crash(&mut self, victim: usize, refuses: bool, restart_us: u64) {
        if refuses {
            self.refuse_everyone(victim);
        }
        self.stop(victim);
        self.workers[victim].refuses = refuses;
        self.agenda.at(restart_us, Event::Start(victim));
    }

    fn refuse_everyone(&mut self, victim: usize) {
        let Some(tenure) = self.workers[victim].engine().and_then(Engine::tenure) else { return };
        for caller in (0..self.workers.len()).filter(|caller| *caller != victim) {
            self.refuse_connection(victim, tenure, caller);
        }
    }

    fn jump_clock(&mut self, victim: usize) {
        let jump_ms = self.dice.magnitude(10..=10_000_000);
        let error_ms = jump_ms as i64 * self.dice.pick(&[-1, 1]);
        match self.dice.below(3) {
            0 => self.workers[victim].clock_lead_ms += jump_ms,
            1 => self.workers[victim].wall_clock_error_ms = error_ms,
            _ => self.store_clock_error_ms = error_ms,
        }
    }

    /// Cuts one way, the other, or both.
    pub(crate) fn cut(&mut self, near: Vec<Node>, far: Vec<Node>, until_us: u64) {
        let holds = self.dice.chance(0.4);
        let (outward, inward) = self.dice.pick(&[(true, true), (true, false), (false, true)]);
        debug!("cut {near:?} from {far:?}: outward {outward}, inward {inward}, holds {holds}");
        if outward {
            self.network.cut(Cut { from: near.clone(), to: far.clone(), until_us, holds });
        }
        if inward {
            self.network.cut(Cut { from: far, to: near, until_us, holds });
        }
    }
}
