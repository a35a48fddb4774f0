//! Who uses a hot key and how, and so its weight in deciding where work runs.

use leaseflow_protocol::Tenure;
use serde::{Deserialize, Serialize};

use super::heat::{HOT_USES, decay_factor, per_second};
use crate::health::SPELL_MS_MIN;
use crate::ids::Priority;

/// A key stays hot down to this count, so that it does not flicker.
const COOLED_USES: f32 = 2.0;
/// A worker's share is forgotten below this count.
const FORGOTTEN_USES: f32 = 0.05;
/// From this count, a key that all workers use alike still has a home worth keeping.
const SETTLED_USES: f32 = 128.0;
/// A hotter key that leads this share of a key's uses may have drawn it from its own work.
const DRAWING_SHARE_MIN: f32 = 1.0 / 32.0;
/// One move from a slow holder is forgotten in this time.
const SLOW_MOVE_MEMORY_MS: f32 = 600_000.0;
/// No key weighs as much as an escalated job.
const KEY_STRENGTH_MAX: u64 = u64::MAX / 2;

/// How strongly a key draws work to its holder, rather than going to the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Weight {
    pub strength: u64,
    /// Clients are not sent to its holder. If all came there, it could never be split, nor be
    /// moved to where its work enters.
    pub withholds_advice: bool,
}

impl Weight {
    /// Less than any key's: for work that should never move a key.
    pub(crate) const NONE: Self = Self::of(0);
    /// Between that and the next: for a watch, which shares a cold key. If it took the key, watches
    /// at two workers would wake each other for ever.
    pub(crate) const WATCH: Self = Self { strength: 0, withholds_advice: true };
    /// That of a key which is not hot.
    pub(crate) const COLD: Self = Self::of(1);
    /// More than any key's: for work that cannot travel.
    pub(crate) const FIXED: Self = Self::of(u64::MAX);

    pub(crate) const fn of(strength: u64) -> Self {
        Self { strength, withholds_advice: false }
    }

    /// That of the jobs that escalate at `worker`. It is more than any key's,
    /// and an older tenure's is more than a younger one's.
    pub(crate) fn escalated_at(worker: Tenure) -> Self {
        Self::of(Self::FIXED.strength - 1 - u64::from(worker.0))
    }

    pub(crate) fn is_of_hot_key(self) -> bool {
        self > Self::COLD && self.strength <= KEY_STRENGTH_MAX
    }

    /// Whether a key of this weight at `holder` draws work from one of `other` at `rival`. A tie
    /// between hot keys goes to the older tenure, or the two workers would swap them for ever.
    pub(crate) fn beats(self, holder: Tenure, other: Self, rival: Tenure) -> bool {
        self > other || self == other && self.is_of_hot_key() && holder < rival
    }

    pub(crate) fn times(self, factor: u64) -> Self {
        Self { strength: self.strength.saturating_mul(factor).min(KEY_STRENGTH_MAX), ..self }
    }

    pub(crate) fn is_escalated(self) -> bool {
        (Self::escalated_at(Tenure(u32::MAX))..Self::FIXED).contains(&self)
    }
}

/// How badly a key is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// That of the oldest workflow that waits for the key.
    pub priority: Priority,
    /// The workflows would rather travel to the key, if it has more weight than this.
    pub hottest: Weight,
    /// A read lease will not do.
    pub exclusive: bool,
    /// The asker only lent the key.
    pub is_lender: bool,
}

impl Terms {
    pub(crate) fn only_watches(self) -> bool {
        self.hottest == Weight::WATCH && !self.exclusive
    }

    /// Terms that satisfy both.
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            priority: self.priority.min(other.priority),
            hottest: self.hottest.max(other.hottest),
            exclusive: self.exclusive || other.exclusive,
            is_lender: self.is_lender || other.is_lender,
        }
    }
}

/// Who uses a hot key, and how.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// Uses by the worker that the workflows entered at, in order of tenure.
    by_entry: Vec<(Tenure, f32)>,
    uses: f32,
    /// The sum of the squares in `by_entry`.
    squares: f32,
    /// Uses by workflows that had no hotter key.
    as_hottest: f32,
    /// How many uses it takes to make up for its writes, if it is to be shared.
    write_cost: f32,
    loans: f32,
    /// How often it has lately left a holder for a faster one.
    slow_moves: f32,
    /// Stands in for its weight until the counts have caught up: what that was at a holder that
    /// failed, or what it will be once those who wait have used it.
    expected: f32,
    /// Workflows have added to it or taken from it.
    is_counter: bool,
    /// It is a split counter, which most of its users no longer need.
    is_split: bool,
    /// It is a plain value that is split, or is about to be. Each home finds that out for itself.
    #[serde(skip)]
    pub(super) is_spread_out: bool,
    /// It may belong at another worker, which shows only while clients go their own way.
    #[serde(skip)]
    pub(super) may_be_astray: bool,
    /// It has only just become hot, and it is too soon to tell where its work enters.
    #[serde(skip)]
    pub(super) is_new: bool,
}

impl Usage {
    pub(super) fn new(entry: Tenure) -> Self {
        let uses = HOT_USES;
        let by_entry = vec![(entry, uses)];
        Self {
            by_entry,
            uses,
            squares: uses * uses,
            as_hottest: 0.0,
            write_cost: 0.0,
            loans: 0.0,
            slow_moves: 0.0,
            expected: 0.0,
            is_counter: false,
            is_split: false,
            is_spread_out: false,
            may_be_astray: false,
            is_new: false,
        }
    }

    pub(super) fn inheriting(self, weight: Weight) -> Self {
        Self { expected: weight.strength as f32, ..self }
    }

    /// As if the holder and each of `workers` had used it once. These are not counted as uses,
    /// since nothing shows yet whether they are reads. A key that writers queue for is no longer
    /// read-mostly, however many read it before, or it would go round them one write at a time.
    pub(super) fn record_waiters(&mut self, workers: usize, has_writers: bool) {
        if has_writers {
            self.write_cost = self.write_cost.max(self.uses);
        }
        self.expected = self.expected.max((1.0 + workers as f32).powi(3));
    }

    pub(super) fn record_use(&mut self, entry: Tenure, hottest: Weight) {
        // The weight has drifted a little since the workflow was routed.
        self.as_hottest += f32::from(self.weight().strength >= hottest.strength / 3 * 2);
        self.add_uses(entry, 1.0);
    }

    /// Makes sure of a few uses for each sharer, without counting them again and again.
    /// That outweighs rare writes, but not frequent ones.
    pub(super) fn record_sharers(&mut self, holder: Tenure, sharers: usize) {
        let uses_min = HOT_USES * (2 + sharers) as f32;
        self.add_uses(holder, (uses_min - self.uses).max(0.0));
    }

    fn add_uses(&mut self, entry: Tenure, uses: f32) {
        let search = self.by_entry.binary_search_by_key(&entry, |(tenure, _)| *tenure);
        let place = search.unwrap_or_else(|place| {
            self.by_entry.insert(place, (entry, 0.0));
            place
        });
        let count = &mut self.by_entry[place].1;
        self.squares += (2.0 * *count + uses) * uses;
        *count += uses;
        self.uses += uses;
    }

    pub(super) fn record_writes(&mut self, cost: f32, is_split: bool) {
        self.write_cost += cost;
        self.is_split = is_split;
    }

    pub(super) fn record_count(&mut self) {
        self.is_counter = true;
    }

    pub(super) fn is_split(&self) -> bool {
        self.is_split
    }

    pub(super) fn record_loan(&mut self) {
        self.loans += 1.0;
    }

    pub(super) fn loans(&self) -> f32 {
        self.loans
    }

    pub(super) fn record_slow_move(&mut self) {
        self.slow_moves += 1.0;
    }

    /// For how long its holder must have been slow, before it leaves.
    pub(super) fn patience_ms(&self) -> u64 {
        (SPELL_MS_MIN as f32 * self.slow_moves.exp2()) as u64
    }

    /// Ages the counts, and says whether the key is still hot.
    pub(super) fn decay(&mut self, elapsed_ms: u64) -> bool {
        let factor = decay_factor(elapsed_ms);
        self.by_entry.retain_mut(|(_, count)| {
            *count *= factor;
            *count >= FORGOTTEN_USES
        });
        self.uses = self.by_entry.iter().map(|(_, count)| count).sum();
        self.squares = self.by_entry.iter().map(|(_, count)| count * count).sum();
        for count in
            [&mut self.as_hottest, &mut self.write_cost, &mut self.loans, &mut self.expected]
        {
            *count *= factor;
        }
        self.slow_moves = (self.slow_moves - elapsed_ms as f32 / SLOW_MOVE_MEMORY_MS).max(0.0);
        self.uses >= COOLED_USES
    }

    pub(super) fn by_entry(&self) -> impl Iterator<Item = (Tenure, f32)> {
        self.by_entry.iter().copied()
    }

    pub(super) fn uses_per_second(&self) -> f32 {
        per_second(self.uses)
    }

    /// How many workers would give the same evenness of use with equal shares.
    pub(super) fn spread(&self) -> f32 {
        self.uses * self.uses / self.squares
    }

    /// Spread outweighs rate. A key that one worker wants can be lent and come
    /// straight back, but one that all want would never be at home.
    pub(super) fn weight(&self) -> Weight {
        if self.is_read_mostly() {
            return Weight::COLD;
        }
        if self.is_split && self.is_spread_out {
            // It can be added to anywhere, so any other hot key decides where work runs.
            return Weight { strength: 2, withholds_advice: true };
        }
        let withholds_advice =
            self.is_counter || self.is_spread_out || self.may_be_astray || self.is_new;
        let strength = (self.uses * self.spread().powi(2)).max(self.expected) as u64;
        Weight { strength: strength.clamp(2, KEY_STRENGTH_MAX), withholds_advice }
    }

    pub(super) fn is_read_mostly(&self) -> bool {
        self.uses >= self.write_cost + 1.5 * HOT_USES && !self.is_split
    }

    /// Whether it decides where its workflows run, rather than following a hotter key.
    pub(super) fn is_hottest(&self) -> bool {
        self.as_hottest * 2.0 > self.uses && self.weight() > Weight::COLD
    }

    pub(super) fn uses_at(&self, worker: Tenure) -> f32 {
        let place = self.by_entry.binary_search_by_key(&worker, |(tenure, _)| *tenure);
        place.map_or(0.0, |place| self.by_entry[place].1)
    }

    /// Whether it belongs at `holder`, and is used there more often than it is borrowed.
    pub(super) fn is_worth_returning(&self, holder: Tenure) -> bool {
        let belongs = self.uses >= SETTLED_USES || 2.0 * self.uses_at(holder) > self.uses;
        belongs && self.uses > 2.0 * self.loans + HOT_USES
    }

    /// Whether so many of its uses are enough to have brought it here.
    pub(super) fn may_be_drawn_by(&self, uses: f32) -> bool {
        uses > DRAWING_SHARE_MIN * self.uses
    }

    /// Whether a real share of its work is forwarded to `holder`, and no few workers stand out in that.
    pub(super) fn is_scattered(&self, holder: Tenure, worker_count: usize) -> bool {
        let forwarded = self.uses - self.uses_at(holder);
        let each_max = forwarded * 2.0 / worker_count.clamp(3, 8) as f32;
        forwarded > HOT_USES.max(self.uses / 10.0)
            && self.by_entry().all(|(worker, uses)| worker == holder || uses <= each_max)
    }

    /// The one of `workers` that sends most of its workflows, if any sends some.
    pub(super) fn busiest_of(&self, workers: &[Tenure]) -> Option<Tenure> {
        let shares =
            self.by_entry.iter().filter(|(tenure, _)| workers.binary_search(tenure).is_ok());
        shares.max_by(|one, other| one.1.total_cmp(&other.1)).map(|(tenure, _)| *tenure)
    }

    /// The worker that sends most of its workflows, if that is clearly not `holder`.
    pub(super) fn favourite(&self, holder: Tenure) -> Option<Tenure> {
        let own = self.uses_at(holder);
        let (best, count) = self.by_entry.iter().max_by(|one, other| one.1.total_cmp(&other.1))?;
        // The gain must stand out from chance, and be a real share of the key's traffic.
        let gain = count - own;
        (gain > own && gain > 2.0 * (count + own).sqrt() && gain > self.uses / 10.0)
            .then_some(*best)
    }
}

/// Why a hot key is where it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Reason {
    BecameHot,
    Affinity,
    Shed,
    Demand,
    Inherited,
}
