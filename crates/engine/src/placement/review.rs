//! The optional moves: those made for affinity or to spread load, not for any one workflow.
//!
//! Moving a hot key is cheap, but the cold keys of its workflows then follow it,
//! each with a claim and a handoff. So it is those that the budgets count. While
//! a budget is spent nothing optional moves, and work goes to the keys instead.

use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::roster::View;

use super::{Placement, Pull, Reason, Resident};
use crate::Config;
use crate::message::Message;

const REVIEW_INTERVAL_MS: u64 = 500;
/// A hint that its holder has not repeated for this long is dropped.
const HINT_LIFETIME_MS: u64 = 10_000;
/// A worker whose workflows wait this long for an executor, on average, is offered no keys.
const BUSY_WAIT_MS: f32 = 1.0;
/// One whose workflows wait this long, for this many reviews in a row, sheds keys.
const OVERLOADED_WAIT_MS: f32 = 3.0;
const OVERLOADED_REVIEWS: u32 = 3;
/// A worker that shed keys counts as busy for this long, or they would come straight back.
const SHED_MEMORY_MS: u64 = 30_000;
/// One review sheds keys until it has passed this share of the worker's load.
const SHED_SHARE: f32 = 0.1;

/// What this worker has been through since the last review.
#[derive(Default)]
pub(crate) struct Strain {
    pub runs: u64,
    /// The sum of their waits for an executor.
    pub waited_ms: u64,
    pub handoffs: u64,
    /// The most keys that any one record shard has owed us.
    pub shard_backlog: usize,
}

#[derive(Default)]
pub(super) struct Load {
    pub strain: Strain,
    pub busy_until_ms: u64,
    overloaded_reviews: u32,
    is_leaving: bool,
}

impl Placement {
    pub(crate) fn strain(&mut self) -> &mut Strain {
        &mut self.load.strain
    }

    pub(crate) fn is_busy(&self, now_ms: u64) -> bool {
        now_ms < self.load.busy_until_ms
    }

    /// Notes what another worker last said about its load.
    pub(crate) fn handle_load(&mut self, worker: Tenure, is_busy: bool) {
        if is_busy {
            self.busy.insert(worker);
        } else {
            self.busy.remove(&worker);
        }
    }

    /// Now and then, ages the statistics and chooses the keys that should move.
    /// Gives the hints to send, to those workers alone that use the keys.
    pub(crate) fn review(
        &mut self,
        now_ms: u64,
        config: &Config,
        view: &View,
    ) -> Vec<(Tenure, Message)> {
        let elapsed_ms = now_ms - self.reviewed_ms;
        if elapsed_ms < REVIEW_INTERVAL_MS {
            return Vec::new();
        }
        self.reviewed_ms = now_ms;
        self.hints.retain(|_, hint| now_ms < hint.heard_ms + HINT_LIFETIME_MS);
        self.forget_idle_portions(now_ms);
        self.residents.retain(|_, resident| resident.usage.decay(elapsed_ms));
        self.busy.retain(|tenure| !view.has_ended(*tenure));

        let strain = mem::take(&mut self.load.strain);
        let spent = strain.handoffs as f32 * 1000.0 / elapsed_ms as f32;
        let store_has_room = strain.shard_backlog < config.shard_claims_max;
        let budget = if store_has_room { config.moves_per_second_max as f32 - spent } else { 0.0 };
        let must_shed = self.weigh(&strain, now_ms);
        if self.load.is_leaving {
            self.bequeath(view);
        } else {
            self.invite(now_ms, config, view, budget, must_shed);
        }
        self.hints_to_send().chain(self.reminders(view)).collect()
    }

    /// From now on every hot key is shed, whatever the budgets, and none is offered here.
    pub(crate) fn leave(&mut self, view: &View) {
        (self.load.is_leaving, self.load.busy_until_ms) = (true, u64::MAX);
        self.bequeath(view);
    }

    fn bequeath(&mut self, view: &View) {
        let others = view.live().map(|member| member.tenure).filter(|other| *other != self.tenure);
        let (busy, roomy): (Vec<_>, Vec<_>) = others.partition(|other| self.busy.contains(other));
        let heirs = if roomy.is_empty() { busy } else { roomy };
        for (key, resident) in &mut self.residents {
            let stranger = heirs.get(key.stable_hash() as usize % heirs.len().max(1)).copied();
            let invited = resident.invited.filter(|heir| heirs.contains(heir));
            resident.invited = invited.or(resident.usage.busiest_of(&heirs)).or(stranger);
            resident.is_shed = resident.invited.is_some();
        }
    }

    /// Notes how busy this worker is, and says whether it should shed keys now.
    fn weigh(&mut self, strain: &Strain, now_ms: u64) -> bool {
        let load = &mut self.load;
        let wait_ms = strain.waited_ms as f32 / strain.runs.max(1) as f32;
        load.overloaded_reviews =
            if wait_ms >= OVERLOADED_WAIT_MS { load.overloaded_reviews + 1 } else { 0 };
        if wait_ms >= BUSY_WAIT_MS {
            load.busy_until_ms = load.busy_until_ms.max(now_ms + 2 * REVIEW_INTERVAL_MS);
        }
        let must_shed = load.overloaded_reviews >= OVERLOADED_REVIEWS;
        if must_shed {
            load.overloaded_reviews = 0;
        }
        must_shed
    }

    fn invite(
        &mut self,
        now_ms: u64,
        config: &Config,
        view: &View,
        mut budget: f32,
        must_shed: bool,
    ) {
        let has_room = |worker: &Tenure| *worker != self.tenure && !self.busy.contains(worker);
        let roomy: Vec<Tenure> = view.live().map(|member| member.tenure).filter(has_room).collect();
        let mut anchors = Vec::new();
        for (key, resident) in &mut self.residents {
            (resident.invited, resident.is_shed) = (None, false);
            if resident.usage.is_anchor() {
                anchors.push((resident.usage.uses_per_second(), key, resident));
            }
        }
        anchors.sort_by(|one, other| other.0.total_cmp(&one.0));
        let total: f32 = anchors.iter().map(|(rate, ..)| rate).sum();
        let mut to_shed = if must_shed && !roomy.is_empty() { total * SHED_SHARE } else { 0.0 };

        for (rank, (rate, key, resident)) in anchors.into_iter().enumerate() {
            // A key that is here by chance need not stay, for its work may all be coming too.
            let was_sent = matches!(resident.reason, Reason::Affinity | Reason::Shed);
            if budget <= 0.0 || was_sent && now_ms < resident.since_ms + config.least_stay_ms {
                continue;
            }
            resident.invited =
                resident.usage.favourite(self.tenure).filter(|worker| roomy.contains(worker));
            // The hottest key would only overload somebody else.
            if resident.invited.is_none() && rank > 0 && to_shed > 0.0 {
                let stranger = roomy[key.stable_hash() as usize % roomy.len()];
                resident.invited = resident.usage.busiest_of(&roomy).or(Some(stranger));
                resident.is_shed = true;
                self.load.busy_until_ms = now_ms + SHED_MEMORY_MS;
            }
            if resident.invited.is_some() {
                budget -= rate;
                to_shed -= rate;
            }
        }
    }

    /// A worker that has used a key only once is not told. In a large cluster most have, and
    /// every worker would be writing to every other.
    pub(crate) fn hints_to_send(&self) -> impl Iterator<Item = (Tenure, Message)> + use<> {
        let mut hints = BTreeMap::<_, Vec<_>>::new();
        for (key, Resident { usage, invited, .. }) in &self.residents {
            let is_told = |(worker, uses): &(Tenure, f32)| {
                *worker != self.tenure && (*uses > 1.0 || self.load.is_leaving)
            };
            for (worker, _) in usage.by_entry().filter(is_told) {
                // A worker with no hint asks for the key, which is how it accepts an invitation.
                let pull = if *invited == Some(worker) { Pull::COLD } else { usage.pull() };
                hints.entry(worker).or_default().push((key.clone(), pull));
            }
        }
        hints.into_iter().map(|(worker, hints)| (worker, Message::Hints(hints)))
    }
}
