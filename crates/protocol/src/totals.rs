//! Adding up a split value's [portions](crate::portion) for the change feed.
//!
//! No worker knows the whole value that a `put` to such a key left. But additions commute, so the
//! feed's own order is a serial order of them, and each one's value is the sum so far.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::feed::{Meaning, Transaction, Write};
use crate::portion::{OWNER_BYTES, Portion};
use crate::time::Tick;
use crate::{Key, Space, Tag, Version};

/// Every split value that may yet be added to, by its name, at one place in the feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Totals(BTreeMap<String, Total>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Total {
    sum: Portion,
    /// By the keys that hold them.
    portions: BTreeMap<Key, Portion>,
}

impl Write {
    /// The user's key whose total this may change.
    pub fn total_of(&self) -> Option<&str> {
        match self.key.space() {
            Space::Escrow => self.key.name().get(OWNER_BYTES..),
            Space::User => Tag::Portion.strip(self.value.as_ref()?).map(|_| self.key.name()),
            _ => None,
        }
    }
}

/// All that one segment does to totals: its last write of each escrow and portion, with the times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Portions {
    transactions: u64,
    /// Each also has its transaction's number.
    last_writes: BTreeMap<Key, (Version, u64, Write)>,
}

impl Portions {
    /// Takes in the segment's next transaction.
    pub fn note(&mut self, transaction: &Transaction) {
        self.transactions += 1;
        for write in transaction.writes.iter().filter(|write| write.total_of().is_some()) {
            let last = (transaction.time, self.transactions, write.clone());
            self.last_writes.insert(write.key.clone(), last);
        }
    }

    /// Whether it changes no total.
    pub fn is_empty(&self) -> bool {
        self.last_writes.is_empty()
    }
}

impl Totals {
    /// Goes on to the next cut, `tick`, given those of its segments in the order of their tenures.
    pub fn advance(&mut self, tick: Tick, segments: &[Portions]) {
        let mut writes = Vec::new();
        for (segment, Portions { last_writes, .. }) in segments.iter().enumerate() {
            let last = last_writes.values();
            writes.extend(last.map(|(time, number, write)| ((time, segment, number), write)));
        }
        writes.sort_by_key(|(place, _)| *place);
        writes.into_iter().for_each(|(_, write)| _ = self.apply(write));
        self.0.retain(|_, total| !total.portions.values().all(|it| it.has_lapsed(tick.next())));
    }

    fn apply(&mut self, write: &Write) -> Option<&Portion> {
        let name = write.total_of()?;
        let Some((portion, _)) = write.value.as_deref().and_then(Portion::decode) else {
            // Escrows are closed only all at once.
            self.0.remove(name);
            return None;
        };
        let empty = || Total { sum: portion.sibling(), portions: BTreeMap::new() };
        let total = self.0.entry(name.to_owned()).or_insert_with(empty);
        if !total.sum.is_sibling_of(&portion) {
            // It has been split again, and the merge was left out.
            *total = empty();
        }
        total.sum.add(&portion, 1);
        if let Some(replaced) = total.portions.insert(write.key.clone(), portion) {
            total.sum.add(&replaced, -1);
        }
        Some(&total.sum)
    }

    /// Takes in the next transaction, and turns each addition in it into the put that it stands for.
    pub fn resolve(&mut self, transaction: &mut Transaction) {
        for write in &mut transaction.writes {
            if let Some(sum) = self.apply(write).filter(|_| write.meaning == Meaning::Portion) {
                let key = Key::user(write.total_of().unwrap_or_default());
                *write = Write { key, value: Some(sum.value()), meaning: Meaning::Set };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SnapshotEpoch;
    use crate::portion::IDLE_TICKS_MAX;
    use crate::time::Timeline;

    #[test]
    fn cuts_keep_a_total_just_as_long_as_any_of_its_portions_can_be_added_to() {
        let era = |tick| Some((Timeline(1), SnapshotEpoch(0), tick));
        let empty = Portion::open("100".into(), 1, era(Tick(0))).unwrap();
        let (mut idle, mut busy, mut totals) = (empty.clone(), empty, Totals::default());
        let mut fed = Vec::new();
        for tick in (0..4 * IDLE_TICKS_MAX).map(Tick) {
            let mut segment = Portions::default();
            if let Some((escrow, portion, value)) =
                match (tick.0 / IDLE_TICKS_MAX, tick.0 % IDLE_TICKS_MAX) {
                    (0, 0) => Some(("0000000afees", &mut idle, "101")),
                    (1, 0) => Some(("0000000bfees", &mut busy, "110")),
                    (2, 0) => Some(("0000000bfees", &mut busy, "120")),
                    _ => None,
                }
            {
                let used = portion.clone().used_in(era(tick)).unwrap();
                *portion = used.with_value(value.as_bytes()).unwrap();
                let (key, value) = (Key::new(Space::Escrow, escrow), Some(portion.encode(&[])));
                let mut transaction = Transaction {
                    time: tick.first_time(),
                    snapshot: SnapshotEpoch(0),
                    workflow: None,
                    writes: vec![Write { key, value, meaning: Meaning::Portion }],
                    explained: Vec::new(),
                };
                segment.note(&transaction);
                totals.clone().resolve(&mut transaction);
                fed.extend(transaction.writes.remove(0).value);
            }
            totals.advance(tick, &[segment]);
            let is_usable = |it: &&Portion| (*it).clone().used_in(era(tick.next())).is_some();
            assert_eq!(
                totals.0.contains_key("fees"),
                [&idle, &busy].iter().any(is_usable),
                "at {tick}"
            );
        }
        assert_eq!(fed, ["101", "111", "121"].map(Into::into));
        assert_eq!(totals, Totals::default());
    }
}
