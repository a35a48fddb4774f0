//! The keys that a tenure holds, shares, wants or has lately given away.
//!
//! It finds lines, counts their bytes, and has the hand of the CLOCK algorithm. Deciding what
//! may be evicted or forgotten is left to the caller.

use std::ops;

use leaseflow_protocol::store::{Groups, RecordGroup, Sequence};
use leaseflow_protocol::{Key, Record, Tenure, Value};

use super::departed::Departed;
use super::index::{Index, Place, hash_of};
use super::line::{Lease, Line};
use super::pages::Pages;
use crate::ids::LineId;

/// A key's line, and its share of an index that has just grown and of the tables left behind.
const LINE_BYTES: usize = size_of::<Line>() + 32;

#[inline(always)]
fn resident_bytes(cached: &Line) -> usize {
    if cached.lease == Lease::None {
        return 0;
    }
    let value_bytes =
        |value: Option<&Value>| value.map_or(0, |it| rounded_up(it.allocated_bytes()));
    LINE_BYTES
        + rounded_up(cached.key.allocated_bytes())
        + value_bytes(cached.record.value.as_ref())
        + value_bytes(cached.record.before_image().and_then(|it| it.value.as_ref()))
}

/// What an allocation really takes. The allocator's sizes come in four steps to each doubling.
fn rounded_up(bytes: usize) -> usize {
    let Some(last) = bytes.checked_sub(1) else { return 0 };
    let step = 1 << ((last | 64).ilog2() - 2);
    (last | (step - 1)) + 1
}

pub(super) struct Cache {
    tenure: Tenure,
    lines: Pages<Line>,
    departed: Departed,
    index: Index,
    resident_bytes: usize,
    hand: usize,
    /// The watched keys whose records or leases have changed.
    pub changed: Vec<Key>,
}

impl Cache {
    pub(super) fn new(tenure: Tenure, groups: &Groups) -> Self {
        Self {
            tenure,
            lines: Pages::new(),
            departed: Departed::new(groups),
            index: Index::new(),
            resident_bytes: 0,
            hand: 0,
            changed: Vec::new(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.lines.len() + self.departed.len()
    }

    /// What the held and shared keys take. The others are bounded by the
    /// number of jobs and the length of the journal.
    pub(super) fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    pub(super) fn get(&self, line: LineId) -> Option<&Line> {
        self.lines.get(line.0)
    }

    /// A key that is packed is not found. It has no lease, and nothing is going on around it.
    pub(super) fn find(&self, key: &Key) -> Option<LineId> {
        let mut lines = self.index.candidates(hash_of(key)).filter_map(Place::line);
        lines.find(|line| self[*line].key == *key)
    }

    /// Prefetches all that finding these keys will read.
    pub(super) fn prefetch_keys<'a>(&self, keys: impl Iterator<Item = &'a Key> + Clone) {
        self.prefetch_index(keys.clone());
        for key in keys {
            if let Some(Place::Line(line)) = self.index.candidates(hash_of(key)).next() {
                self.lines.prefetch(line.0);
            }
        }
    }

    pub(super) fn prefetch_index<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        keys.for_each(|key| self.index.prefetch(hash_of(key)));
    }

    pub(super) fn prefetch(&self, lines: impl Iterator<Item = LineId>) {
        lines.for_each(|line| self.lines.prefetch(line.0));
    }

    pub(super) fn find_or_insert(&mut self, key: &Key, now_ms: u64) -> LineId {
        let (hash, mut unpacked) = (hash_of(key), None);
        for place in self.index.candidates(hash) {
            match place {
                Place::Line(line) if self.lines[line.0].key == *key => return line,
                Place::Line(_) => {}
                Place::Departed(ordinal) => {
                    let insert = |cached| LineId(self.lines.insert(|| cached));
                    unpacked =
                        unpacked.or(self.departed.unpack(key, ordinal, insert).zip(Some(place)));
                }
            }
        }
        if let Some((line, place)) = unpacked {
            self.index.replace(hash, place, Place::Line(line));
            return line;
        }
        let line = LineId(self.lines.insert(|| Line::new(key.clone(), now_ms)));
        self.index.insert(hash, line);
        line
    }

    pub(super) fn remove(&mut self, line: LineId, written_back: Sequence) {
        let cached = &self.lines[line.0];
        assert_eq!(cached.lease, Lease::None, "a lease is given up before it is forgotten");
        assert!(cached.journaled_at <= written_back, "rule 8: its record is up to date");
        assert!(cached.is_idle(), "rule 9: no attempt or job refers to it");
        self.index.remove(hash_of(&cached.key), Place::Line(line));
        self.lines.remove(line.0);
    }

    /// Frees the line of a key that was given away, and keeps what is known of it in less room.
    pub(super) fn pack(&mut self, line: LineId) {
        let cached = &self.lines[line.0];
        assert_eq!(cached.lease, Lease::None, "a lease is given up before it is packed");
        assert!(cached.is_at_rest(), "rule 9: no attempt or job refers to it");
        self.index.replace(hash_of(&cached.key), Place::Line(line), self.departed.pack(cached));
        self.lines.remove(line.0);
    }

    /// See [`Departed::forget`].
    pub(super) fn forget_packed(
        &mut self,
        written_back: (RecordGroup, Sequence),
        budget: &mut usize,
    ) -> Vec<LineId> {
        self.departed.forget(written_back, budget, &mut self.index)
    }

    pub(super) fn regroup(&mut self, groups: &Groups) {
        self.departed.regroup(groups, &mut self.index);
    }

    /// Changes a record. The key is held afterwards if the record names us.
    #[inline]
    pub(super) fn update(&mut self, line: LineId, change: impl FnOnce(&mut Record)) -> &mut Line {
        let tenure = self.tenure;
        self.account(line, |cached| {
            change(&mut cached.record);
            cached.lease =
                if cached.record.holder == Some(tenure) { Lease::Held } else { Lease::None };
        })
    }

    /// Starts reading a key that another tenure holds.
    pub(super) fn take_read_lease(&mut self, line: LineId, record: Record) {
        self.account(line, |cached| (cached.record, cached.lease) = (record, Lease::Shared));
    }

    pub(super) fn drop_read_lease(&mut self, line: LineId) {
        if self[line].lease == Lease::Shared {
            self.account(line, |cached| cached.lease = Lease::None);
        }
    }

    #[inline]
    fn account(&mut self, line: LineId, change: impl FnOnce(&mut Line)) -> &mut Line {
        let cached = &mut self.lines[line.0];
        self.resident_bytes -= resident_bytes(cached);
        change(cached);
        self.resident_bytes += resident_bytes(cached);
        if cached.is_watched {
            cached.is_watched = false;
            self.changed.push(cached.key.clone());
        }
        cached
    }

    /// How many steps take the clock hand all the way round.
    pub(super) fn circumference(&self) -> usize {
        self.lines.capacity()
    }

    /// Moves the clock hand one step, and gives the lease there if nobody is using it.
    pub(super) fn advance_hand(&mut self) -> Option<LineId> {
        self.hand = (self.hand + 1) % self.circumference().max(1);
        let cached = self.lines.get(self.hand as u32)?;
        (cached.lease != Lease::None && cached.is_at_rest()).then_some(LineId(self.hand as u32))
    }
}

impl ops::Index<LineId> for Cache {
    type Output = Line;

    #[inline]
    fn index(&self, line: LineId) -> &Line {
        &self.lines[line.0]
    }
}

impl ops::IndexMut<LineId> for Cache {
    #[inline]
    fn index_mut(&mut self, line: LineId) -> &mut Line {
        &mut self.lines[line.0]
    }
}
