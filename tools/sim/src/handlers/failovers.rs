//! How a record group's leaders come and go.
//!
//! A leader that is deposed may go on answering claims from the state that it last had, above
//! all to the workers that are *loyal* to it, which hear of no successor meanwhile. Of the
//! entries that it had proposed, some are committed, and the rest are lost or come much later.

use leaseflow_machines::{Claim, Grants, LeaderEpoch, SoftAnswer, SoftReply};
use leaseflow_protocol::store::Shard;
use tracing::debug;

use crate::agenda::MS;
use crate::group::{Deposed, Entry, Group, Leader, answer};
use crate::network::Node;
use crate::store_client::Caller;
use crate::violation::Checked;
use crate::worker::Input;
use crate::world::{Event, World};

const DEPOSED_MAX: usize = 2;
const DRAIN_TIMEOUT_US: u64 = 250 * MS;

impl World {
    /// Faults at random times seldom land between a grant and its write-back.
    pub(crate) fn consider_failover(&mut self, taker: usize, shard: Shard) {
        let faults = &mut self.faults;
        if faults.are_on && faults.failover_budget > 0 && self.dice.chance(faults.failover_chance) {
            faults.failover_budget -= 1;
            self.agenda.after(self.dice.magnitude(1..=50 * MS), Event::Failover(shard));
            if self.dice.chance(faults.ambush_chance) {
                self.agenda.after(self.dice.magnitude(1..=50 * MS), Event::Fault(Some(taker)));
            }
        }
    }

    /// The leader, if there is one, goes on answering until `until_us`.
    pub(crate) fn depose(&mut self, shard: Shard, until_us: u64) -> Checked {
        let election_us = self.dice.magnitude(100..=400 * MS);
        self.end_epoch(shard, until_us, election_us)
    }

    fn end_epoch(&mut self, shard: Shard, until_us: u64, election_us: u64) -> Checked {
        let (now_us, loyalty) = (self.now_us(), self.dice.pick(&[0.0, 0.3, 0.7]));
        let loyal = (0..self.workers.len()).filter(|_| self.dice.chance(loyalty)).collect();
        let group = &mut self.groups[usize::from(shard.0)];
        let Some(Leader { mut grants, is_keeping_up, .. }) = group.leader.take() else {
            return Ok(());
        };
        debug!("{now_us} {shard:?} loses its leader, which serves {loyal:?} until {until_us}");
        self.tally.add("failovers_during_grace", (!group.records.awaited().is_empty()).into());
        self.faults.over_us = self.faults.over_us.max(until_us.max(now_us + election_us));
        group.epoch = LeaderEpoch(group.epoch.0 + 1);
        self.agenda.after(election_us, Event::Elected(shard));

        grants.set_draining(false);
        let late = (!is_keeping_up).then(|| grants.poll_upkeep(&group.records, now_us / MS));
        let (records, table) = (group.records.clone(), group.tables[0].clone());
        group.deposed.retain(|deposed| deposed.until_us > now_us);
        group.deposed.insert(0, Deposed { records, table, grants, loyal, until_us });
        group.deposed.truncate(DEPOSED_MAX);
        group.tables.swap(0, 1);

        let mut entries: Vec<_> = group.log.drain(..).map(|(_, entry)| entry).collect();
        entries.push(Entry { directive: late.flatten(), ..Entry::default() });
        let uncommitted = entries.split_off(self.dice.below(entries.len() + 1));
        for entry in uncommitted {
            if self.dice.chance(0.5) {
                let delay_us = election_us + self.dice.magnitude(1..=1000 * MS);
                let entry = Entry { ends_upkeep: false, ..entry };
                self.agenda.after(delay_us, Event::Propose(shard, Box::new(entry)));
            }
        }
        entries.iter().try_for_each(|entry| self.apply_entry(shard, entry).map(drop))
    }

    pub(crate) fn elect(&mut self, shard: Shard) {
        let now_us = self.now_us();
        let Group { records, leader, epoch, limits, .. } = self.group(shard);
        records.enter(*epoch);
        debug!("{now_us} {shard:?} opens {epoch:?}, and awaits {:?}", records.awaited());
        *leader = Some(Leader {
            grants: Grants::new(records, *limits),
            is_keeping_up: false,
            stragglers_since_us: now_us,
            awaited_count: 0,
            transfer_by_us: None,
        });
        self.announce_epoch(shard);
    }

    pub(crate) fn announce_epoch(&mut self, shard: Shard) {
        let epoch = self.group(shard).epoch;
        for worker in 0..self.workers.len() {
            if self.loyalty_of(worker, shard).is_none() {
                for arrival_us in self.arrivals_us(Node::Records(shard), Node::Worker(worker)) {
                    self.agenda
                        .at(arrival_us, Event::Input(worker, Input::LeaderEpoch(shard, epoch)));
                }
            }
        }
    }

    /// The oldest deposed leader that the worker still follows.
    fn loyalty_of(&self, worker: usize, shard: Shard) -> Option<usize> {
        let is_followed =
            |deposed: &Deposed| deposed.until_us > self.now_us() && deposed.loyal.contains(&worker);
        self.groups[usize::from(shard.0)].deposed.iter().rposition(is_followed)
    }

    /// `None` if the claim goes to the real leader.
    pub(crate) fn ask_the_deposed(
        &mut self,
        caller: Caller,
        shard: Shard,
        claim: &Claim,
    ) -> Option<SoftReply> {
        let (now_us, count) = (self.now_us(), self.group(shard).deposed.len());
        let strays = count > 0 && self.dice.chance(0.2);
        let index =
            if strays { self.dice.below(count) } else { self.loyalty_of(caller.worker, shard)? };
        let Deposed { records, table, grants, until_us, .. } =
            &mut self.group(shard).deposed[index];
        let reply =
            (*until_us > now_us).then(|| answer((records, table), grants, claim, now_us))?;
        let granted = reply.answers.iter().filter(|it| matches!(it, SoftAnswer::Granted(_)));
        self.tally.add("grants_by_the_deposed", granted.count() as u64);
        Some(reply)
    }

    pub(crate) fn begin_transfer(&mut self, shard: Shard) {
        let by_us = self.now_us() + DRAIN_TIMEOUT_US;
        if let Some(leader) = &mut self.group(shard).leader {
            leader.grants.set_draining(true);
            leader.transfer_by_us.get_or_insert(by_us);
            self.keep_up(shard);
        }
    }

    pub(crate) fn transfer_if_due(&mut self, shard: Shard) -> Checked {
        let now_us = self.now_us();
        let Group { records, leader, .. } = self.group(shard);
        let Some(by_us) = leader.as_ref().and_then(|leader| leader.transfer_by_us) else {
            return Ok(());
        };
        let is_drained = records.registered().is_empty();
        if !is_drained && now_us < by_us {
            return Ok(());
        }
        self.tally.add("transfers_with_no_grace", is_drained.into());
        let (linger_us, election_us) =
            (self.dice.magnitude(1..=500 * MS), self.dice.magnitude(100..=10 * MS));
        self.end_epoch(shard, now_us + linger_us, election_us)
    }

    /// Every leader loses its memory at once.
    pub(crate) fn restart_store(&mut self) -> Checked {
        for shard in self.store.layout().clone().shards() {
            self.depose(shard, 0)?;
            self.group(shard).deposed.clear();
        }
        Ok(())
    }
}
