//! The loop that moves the world through time, and what each [`Event`] does to it.
//!
//! A part of the world keeps its state in a module of its own, which knows nothing of the whole.
//! What touches several parts is here.

mod archiving;
mod backups;
mod clients;
mod failovers;
mod faults;
mod groups;
mod store;
mod workers;

use crate::agenda::MS;
use crate::violation::{Checked, require};
use crate::world::{Event, World};

/// Far more than any healthy simulation needs, so a livelock fails rather than hangs.
const EVENTS_MAX: u64 = 5_000_000;

impl World {
    pub(crate) fn run_for(&mut self, duration_us: u64) -> Checked {
        let limit_us = self.now_us() + duration_us;
        while let Some(event) = self.agenda.next_until(limit_us) {
            self.events += 1;
            require!(self.events < EVENTS_MAX, Progress, "the cluster never calms down");
            match event {
                Event::NewRequest => self.new_request(),
                Event::Send(request) => self.send_request(request),
                Event::Input(worker, input) => self.receive(worker, input),
                Event::Poll(worker) => self.poll(worker)?,
                Event::Start(worker) => self.start(worker),
                Event::Store(_, order) if self.splits.drops(&order, self.now_us()) => {}
                Event::Store(caller, order) => self.serve(caller, order)?,
                Event::Commit(shard) => self.commit(shard)?,
                Event::Propose(shard, entry) if self.group(shard).leader.is_some() => {
                    self.propose(shard, *entry);
                }
                Event::Tend(shard) => self.tend(shard)?,
                Event::Failover(shard) if self.faults.are_on => {
                    let until_us = self.now_us() + self.dice.magnitude(1..=1000 * MS);
                    self.depose(shard, until_us)?;
                }
                Event::Propose(..) | Event::Failover(_) => {}
                Event::Elected(shard) => self.elect(shard),
                Event::Fault(victim) => self.strike(victim)?,
                Event::Strand { giver, claimer, shard, until_us } => {
                    self.strand(giver, claimer, shard, until_us);
                }
                Event::Upload(upload) => self.land_upload(*upload)?,
                Event::Kill(worker) => self.crash(worker, true, self.now_us()),
                Event::Reclaim => self.reclaim()?,
                Event::WriteCuts => self.write_cuts()?,
                Event::Backup(backup) => self.back_up(backup)?,
            }
        }
        Ok(())
    }
}
