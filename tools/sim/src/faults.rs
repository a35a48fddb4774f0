//! What goes wrong. Each seed has its own few kinds of fault.

use leaseflow_machines::Claim;
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Request};

use crate::agenda::MS;
use crate::dice::Dice;
use crate::store_client::Order;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    /// The process dies, and its machine says so.
    Kill,
    /// The machine goes silent.
    PowerLoss,
    RestartAll,
    Pause,
    StuckExecutors,
    ClockJump,
    /// A firewall makes a live worker look dead.
    FalseRefusal,
    Isolate,
    /// It can still commit, but hears of no revocation and no expiry.
    CutFromAllButJournals,
    CutFromStore,
    CutFromShard,
    Partition,
    ShardOutage,
    StoreOutage,
    /// A record group's leader is deposed, and goes on granting.
    Failover,
    /// A worker loses its power, or is paused, just as a leader is deposed.
    FailoverWithWorker,
    Transfer,
    RestartStore,
}

pub(crate) const FAULTS: [(Fault, &str); 18] = [
    (Fault::Kill, "fault_kill"),
    (Fault::PowerLoss, "fault_power_loss"),
    (Fault::RestartAll, "fault_restart_all"),
    (Fault::Pause, "fault_pause"),
    (Fault::StuckExecutors, "fault_stuck_executors"),
    (Fault::ClockJump, "fault_clock_jump"),
    (Fault::FalseRefusal, "fault_false_refusal"),
    (Fault::Isolate, "fault_isolate"),
    (Fault::CutFromAllButJournals, "fault_cut_from_all_but_journals"),
    (Fault::CutFromStore, "fault_cut_from_store"),
    (Fault::CutFromShard, "fault_cut_from_shard"),
    (Fault::Partition, "fault_partition"),
    (Fault::ShardOutage, "fault_shard_outage"),
    (Fault::StoreOutage, "fault_store_outage"),
    (Fault::Failover, "fault_failover"),
    (Fault::FailoverWithWorker, "fault_failover_with_worker"),
    (Fault::Transfer, "fault_transfer"),
    (Fault::RestartStore, "fault_restart_store"),
];

#[derive(Debug)]
pub(crate) struct Faults {
    pub(crate) mix: Vec<(Fault, &'static str)>,
    /// The chance that a worker is struck just as it recovers another, or resends its grants.
    pub(crate) ambush_chance: f64,
    /// The chance that a leader is deposed just after it grants a key.
    pub(crate) failover_chance: f64,
    /// How many more may be.
    pub(crate) failover_budget: u64,
    /// The longest that a seal is held up, while its tenure runs on past its expiry.
    seal_delay_us: u64,
    /// The chance that a claim loses the records that it carries, which would hide a stale record.
    lead_loss_chance: f64,
    pub(crate) are_on: bool,
    /// How many more may strike.
    pub(crate) budget: u64,
    /// When the last of those so far is over.
    pub(crate) over_us: u64,
}

impl Faults {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            mix: dice.swarm(&FAULTS),
            ambush_chance: dice.pick(&[0.0, 0.1, 0.4]),
            failover_chance: dice.pick(&[0.0, 0.01, 0.05, 0.3]),
            failover_budget: 0,
            seal_delay_us: dice.pick(&[0, 3000 * MS]),
            lead_loss_chance: dice.pick(&[0.0, 0.0, 0.9]),
            are_on: false,
            budget: 0,
            over_us: 0,
        }
    }

    /// From now on, a worker often runs on for seconds with an old view.
    pub(crate) fn dwell_on_old_views(&mut self) {
        let fault = FAULTS.iter().filter(|(it, _)| matches!(it, Fault::CutFromAllButJournals));
        self.mix.extend(fault.cycle().take(2 * self.mix.len()));
        self.seal_delay_us = 3000 * MS;
    }

    /// From now on, most faults take a record shard away.
    #[cfg(test)]
    pub(crate) fn dwell_on_lost_shards(&mut self) {
        let is_loss = |fault: &Fault| matches!(fault, Fault::ShardOutage | Fault::CutFromShard);
        let faults = FAULTS.iter().filter(|(fault, _)| is_loss(fault));
        self.mix.extend(faults.cycle().take(3 * self.mix.len()));
    }

    /// Widens the races that a request to the store is part of. Returns how long it is held up.
    pub(crate) fn meddle(&self, dice: &mut Dice, order: &mut Order) -> u64 {
        match order {
            _ if !self.are_on => {}
            Order::Serve(Request::Journal(_, JournalRequest::Seal)) => {
                return dice.within(self.seal_delay_us / 2..=self.seal_delay_us);
            }
            // So that one recovery overtakes another, or an epoch a resend.
            Order::Serve(Request::Journal(_, JournalRequest::Read { .. })) | Order::Resend(..)
                if dice.chance(0.1) =>
            {
                return dice.magnitude(MS..=1000 * MS);
            }
            Order::Claim(_, Claim { known, .. })
            | Order::Serve(Request::Records(_, RecordRequest::Claim { known, .. })) => {
                known.retain(|_| !dice.chance(self.lead_loss_chance));
            }
            _ => {}
        }
        0
    }
}
