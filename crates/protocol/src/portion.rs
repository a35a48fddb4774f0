//! A plain value that is split among workers, because its runs only add to some of its numbers.
//!
//! Its own key, and each worker's escrow, holds a [`Portion`]: the value as it was when it was
//! split, and what has been added there since. The whole value is that base, plus all of those.
//!
//! JavaScript adds exactly only below 2^53. The bounds here keep every true number below that, at
//! every step of every run, so sums are the same in any order and no `put` would have thrown.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::time::{TICK_MS, Tick, Timeline};
use crate::{SnapshotEpoch, Tag, Value};

/// No larger number is split.
const BASE_MAX: i64 = 1 << 52;
/// The most that one portion may gain or lose. There are at most 1,025 of them.
const PORTION_MAX: i64 = 1 << 41;
/// The most that one step of a run may add or subtract. A trace has under 2^11 steps.
pub const AMOUNT_MAX: f64 = (1_u64 << 39) as f64;
/// No longer value is split, since each portion has a copy.
pub const BASE_BYTES_MAX: usize = 512;
/// A sum is at most this much longer than any other number.
const GROWTH_BYTES_MAX: usize = 16;
/// What an escrow's name has before that of its user's key.
pub const OWNER_BYTES: usize = 8;
/// After an hour with no write, a portion can only be merged. So cuts need not keep its total for ever.
pub(crate) const IDLE_TICKS_MAX: u64 = 3_600_000 / TICK_MS;

/// Some of a value's [`numbers`]: a bit for each of the first 64.
pub type Places = u64;

/// While the archive is on, a split serves only the timeline and the snapshot that it began in.
/// So the feed has all that was added, and the feed's order agrees with any export's.
/// The tick is that of a run, or of a portion's last write.
pub type Era = Option<(Timeline, SnapshotEpoch, Tick)>;

fn origin(era: Era) -> Option<(Timeline, SnapshotEpoch)> {
    era.map(|(timeline, snapshot, _)| (timeline, snapshot))
}

/// Where each number is in well-formed JSON, with its bit among [`Places`], or 0 after the 64th.
pub fn numbers(json: &[u8]) -> impl Iterator<Item = (Places, Range<usize>)> {
    let (mut at, mut next_bit) = (0, 1_u64);
    std::iter::from_fn(move || {
        let mut is_in_string = false;
        loop {
            match (json.get(at)?, is_in_string) {
                (b'"', _) => is_in_string = !is_in_string,
                (b'\\', true) => at += 1,
                (b'-' | b'0'..=b'9', false) => break,
                _ => {}
            }
            at += 1;
        }
        let (start, bit) = (at, next_bit);
        while matches!(json.get(at), Some(b'-' | b'+' | b'.' | b'e' | b'E' | b'0'..=b'9')) {
            at += 1;
        }
        next_bit <<= 1;
        Some((bit, start..at))
    })
}

fn numbers_at(json: &[u8], places: Places) -> impl Iterator<Item = Range<usize>> {
    numbers(json).filter(move |(bit, _)| places & bit != 0).map(|(_, span)| span)
}

fn integer(digits: &[u8]) -> Option<i64> {
    str::from_utf8(digits).ok()?.parse().ok()
}

/// One holder's part of a split value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    era: Era,
    base: Value,
    places: Places,
    /// One for each of the places.
    added: SmallVec<[i64; 2]>,
}

impl Portion {
    /// An empty portion of `base`, as a workflow wrote that, if any of the `places` can be split.
    pub fn open(base: Value, places: Places, era: Era) -> Option<Self> {
        (base.len() <= BASE_BYTES_MAX).then_some(())?;
        let fits =
            |span| integer(&base[span]).is_some_and(|it| (-BASE_MAX..BASE_MAX).contains(&it));
        let fitting = numbers(&base).filter_map(|(bit, span)| fits(span).then_some(bit));
        let places = places & fitting.sum::<Places>();
        let added = SmallVec::from_elem(0, places.count_ones() as usize);
        (places != 0).then_some(Self { era, base, places, added })
    }

    /// Another of the same value, with nothing added.
    pub fn sibling(&self) -> Self {
        Self { added: SmallVec::from_elem(0, self.added.len()), ..self.clone() }
    }

    /// The portion that a stored value begins with, if any, and the bytes after it.
    pub fn decode(stored: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(Tag::Portion.strip(stored)?).ok()
    }

    /// As it is stored, before `rest`.
    pub fn encode(&self, rest: &[u8]) -> Value {
        let tag = SmallVec::<[u8; 128]>::from_slice(&[Tag::Portion as u8]);
        let mut stored = postcard::to_extend(self, tag).expect("it is plain data");
        stored.extend_from_slice(rest);
        stored[..].into()
    }

    /// As a run of that era would write it, if such a run may use it.
    pub fn used_in(self, era: Era) -> Option<Self> {
        let has_lapsed = era.is_some_and(|(.., tick)| self.has_lapsed(tick));
        (origin(self.era) == origin(era) && !has_lapsed).then_some(Self { era, ..self })
    }

    pub(crate) fn has_lapsed(&self, now: Tick) -> bool {
        self.era.is_some_and(|(.., written)| now.0.saturating_sub(written.0) > IDLE_TICKS_MAX)
    }

    /// Whether both could be of one split.
    pub fn is_sibling_of(&self, other: &Self) -> bool {
        (origin(self.era), &self.base, self.places)
            == (origin(other.era), &other.base, other.places)
    }

    /// The numbers that are split. All else in its value is true.
    pub fn places(&self) -> Places {
        self.places
    }

    /// How much longer the whole value may be than this one's.
    pub fn growth_bytes_max(&self) -> usize {
        self.added.len() * GROWTH_BYTES_MAX
    }

    /// What the key would hold if no other portion had been added to.
    pub fn value(&self) -> Value {
        let (mut json, mut copied) = (SmallVec::<[u8; 128]>::new(), 0);
        for (span, added) in numbers_at(&self.base, self.places).zip(&self.added) {
            let sum = integer(&self.base[span.clone()]).unwrap_or(0).saturating_add(*added);
            json.extend_from_slice(&self.base[copied..span.start]);
            json.extend_from_slice(itoa::Buffer::new().format(sum).as_bytes());
            copied = span.end;
        }
        json.extend_from_slice(&self.base[copied..]);
        json[..].into()
    }

    /// This portion with that [value](Self::value), if it can have it.
    pub fn with_value(&self, json: &[u8]) -> Option<Self> {
        let added = |(before, after)| {
            let added = integer(&json[after])?.checked_sub(integer(&self.base[before])?)?;
            (-PORTION_MAX..=PORTION_MAX).contains(&added).then_some(added)
        };
        let spans = numbers_at(&self.base, self.places).zip(numbers_at(json, self.places));
        let changed = Self { added: spans.map(added).collect::<Option<_>>()?, ..self.clone() };
        (changed.added.len() == self.added.len() && *changed.value() == *json).then_some(changed)
    }

    /// Adds what `other` has added, or with a `sign` of -1 takes that away.
    pub fn add(&mut self, other: &Self, sign: i64) {
        for (sum, added) in self.added.iter_mut().zip(&other.added) {
            *sum = sum.saturating_add(added.saturating_mul(sign));
        }
    }
}
