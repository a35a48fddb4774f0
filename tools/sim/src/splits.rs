//! Record shards that are split among groups, as far as workers can tell.
//!
//! Each worker hears of each split at a time of its own. One log still serves a whole shard, so a
//! group is lost by dropping the calls that need it.

use leaseflow_protocol::store::{Groups, Layout, RecordGroup, RecordRequest, Request, Shard};
use leaseflow_protocol::{Key, SLOT_COUNT};
use std::borrow::Cow;

use crate::dice::Dice;
use crate::store_client::Order;

/// How often each shard's groups may double.
const DOUBLINGS_MAX: u32 = 3;

pub(crate) struct Splits {
    /// Their own, so that a seed with no splits is as it would be without them.
    dice: Dice,
    /// The groups after each doubling.
    stages: Vec<Groups>,
    /// The chance that a worker hears of one of those at a poll.
    news_chance: f64,
    lost: Option<(RecordGroup, u64)>,
}

impl Splits {
    pub(crate) fn draw(seed: u64, layout: &Layout) -> Self {
        let (mut dice, shards) = (Dice::new(!seed), layout.shards().len());
        let doublings = if dice.chance(0.4) { dice.within(1..=DOUBLINGS_MAX.into()) } else { 0 };
        let stage = |doublings| {
            let part = |slot: usize| slot.reverse_bits() >> (usize::BITS - SLOT_COUNT.ilog2());
            let owner = |slot| slot % shards + shards * (part(slot) % (1_usize << doublings));
            Groups::new(layout, |slot| RecordGroup(owner(slot) as u16))
        };
        let news_chance = dice.pick(&[0.0002, 0.002, 0.1]);
        Self { dice, stages: (1..=doublings).map(stage).collect(), news_chance, lost: None }
    }

    #[cfg(test)]
    pub(crate) fn call_off(&mut self) {
        self.stages.clear();
    }

    pub(crate) fn exist(&self) -> bool {
        !self.stages.is_empty()
    }

    /// What a worker hears now, which it may know already.
    pub(crate) fn news(&mut self) -> Option<Groups> {
        let is_due = self.exist() && self.dice.chance(self.news_chance);
        is_due.then(|| self.stages[self.dice.below(self.stages.len())].clone())
    }

    /// Loses the group of `shard` that has `key`, or else any. `None` if it has only one.
    pub(crate) fn lose(&mut self, shard: Shard, key: &Key, until_us: u64) -> Option<RecordGroup> {
        let groups = self.stages.last()?;
        let siblings: Vec<_> = groups.siblings(RecordGroup(shard.0)).collect();
        let own = Some(groups.group_of(key)).filter(|group| siblings.contains(group));
        let group = own.unwrap_or_else(|| self.dice.pick(&siblings));
        self.lost = Some((group, until_us));
        Some(group)
    }

    /// One that names no key is for all of its shard's groups, unless it makes do with any.
    pub(crate) fn drops(&self, order: &Order, now_us: u64) -> bool {
        let lost = self.lost.filter(|(_, until_us)| now_us < *until_us);
        let Some(((lost, _), groups)) = lost.zip(self.stages.last()) else { return false };
        let (shard, keys): (_, Vec<_>) = match order {
            Order::Serve(Request::Records(_, RecordRequest::RetireSlots { .. })) => return false,
            Order::Serve(Request::Records(shard, request)) => (shard, request.keys().collect()),
            Order::Claim(shard, claim) => (shard, claim.keys.iter().map(Cow::Borrowed).collect()),
            Order::Serve(_) | Order::Resend(..) => return false,
        };
        *shard == groups.shard_of(lost)
            && (keys.is_empty() || keys.iter().any(|key| groups.group_of(key) == lost))
    }
}
