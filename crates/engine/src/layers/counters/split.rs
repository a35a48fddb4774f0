//! How a split counter is stored: a pool in its own key, and a key for each worker's escrow.

use leaseflow_protocol::membership::{Member, View};
use leaseflow_protocol::portion::{OWNER_BYTES, Portion};
use leaseflow_protocol::workflow::count_of;
use leaseflow_protocol::{Key, Space, Tag, Value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::stats::Counter;

/// A refill leaves enough for at least this many others.
const REFILLS_IN_POOL_MIN: i128 = 32;
/// An escrow is not worth its trip unless it covers this many takes.
pub(super) const TAKES_PER_REFILL_MIN: i128 = 4;

/// Names a worker's escrows. It comes from the worker's name and the view's salt, so it outlasts
/// tenures, but not an incarnation of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Owner(u32);

impl Owner {
    /// What an escrow's name has before its counter's.
    pub(super) const PREFIX_BYTES: usize = OWNER_BYTES;

    pub(crate) fn named(name: &str, salt: u32) -> Self {
        Self(xxh3_64_with_seed(name.as_bytes(), salt.into()) as u32)
    }

    pub(crate) fn of_member(member: &Member, view: &View) -> Self {
        Self::named(&member.profile.name, view.salt)
    }

    pub(crate) fn escrow_of(self, counter: &str) -> String {
        format!("{:08x}{counter}", self.0)
    }

    #[inline]
    pub(super) fn is_escrow_of(key: &Key, counter: &str) -> bool {
        key.space() == Space::Escrow
            && key.encoded().get(1 + Self::PREFIX_BYTES..) == Some(counter.as_bytes())
    }

    /// Whose escrow `key` is, and of which counter.
    #[inline]
    pub(crate) fn of(key: &Key) -> Option<(Self, &str)> {
        let name = (key.space() == Space::Escrow).then(|| key.name())?;
        let (owner, counter) = name.split_at_checked(Self::PREFIX_BYTES)?;
        Some((Self(u32::from_str_radix(owner, 16).ok()?), counter))
    }
}

/// The value of a user's key while it is split.
#[derive(Debug, Serialize, Deserialize)]
pub struct Split<Kind = Pool> {
    pub(crate) pool: Kind,
    pub(crate) owners: Vec<Owner>,
}

/// What is not in the escrows, for either kind of key.
#[derive(Debug)]
pub enum Pool {
    Count(i128),
    Value(Portion),
}

/// A counter's pool and these escrows together.
pub(super) fn sum(pool: i128, escrows: impl IntoIterator<Item = Option<Value>>) -> i128 {
    let counts = escrows.into_iter().filter_map(|value| count_of(value.as_deref()).ok());
    counts.fold(pool, i128::saturating_add)
}

impl Split<Portion> {
    pub(super) fn encode(&self) -> Value {
        self.pool.encode(&postcard::to_extend(&self.owners, Vec::new()).expect("it is plain data"))
    }
}

impl Split {
    /// `None` if the value is whole.
    pub fn decode(value: &[u8]) -> Option<Self> {
        if let Some(Split { pool, owners }) = Split::of_counter(value) {
            return Some(Self { pool: Pool::Count(pool), owners });
        }
        let (portion, owners) = Portion::decode(value)?;
        Some(Self { pool: Pool::Value(portion), owners: postcard::from_bytes(owners).ok()? })
    }

    pub(crate) fn is_split(value: &[u8]) -> bool {
        Tag::SplitCounter.strip(value).or(Tag::Portion.strip(value)).is_some()
    }

    /// Whether it is a plain value, and not a counter.
    pub(crate) fn is_plain(&self) -> bool {
        matches!(self.pool, Pool::Value(_))
    }

    /// The keys that hold the rest of it.
    pub fn escrows(&self, counter: &str) -> Vec<Key> {
        self.owners.iter().map(|owner| Key::new(Space::Escrow, &owner.escrow_of(counter))).collect()
    }

    /// Whether one of those keys could have this value while it is split so.
    pub fn fits(&self, escrow: &[u8]) -> bool {
        match &self.pool {
            Pool::Count(_) => count_of(Some(escrow)).is_ok(),
            Pool::Value(pool) => {
                Portion::decode(escrow).is_some_and(|(it, _)| it.is_sibling_of(pool))
            }
        }
    }

    /// The whole value as JSON, given the values of those keys.
    pub fn total(&self, escrows: impl IntoIterator<Item = Option<Value>>) -> Value {
        // One that is left from an earlier split of this key may have added to other numbers.
        let escrows = escrows.into_iter().map(|value| value.filter(|it| self.fits(it)));
        match &self.pool {
            Pool::Count(pool) => sum(*pool, escrows).to_string().into(),
            Pool::Value(pool) => {
                let mut total = pool.clone();
                let portions = escrows.filter_map(|it| Some(Portion::decode(&it?)?.0));
                portions.for_each(|portion| total.add(&portion, 1));
                total.value()
            }
        }
    }

    /// What a write did to a counter, if it did more than count.
    #[inline]
    pub(crate) fn events(
        key: &Key,
        before: Option<&[u8]>,
        after: Option<&[u8]>,
    ) -> &'static [Counter] {
        let was_split = before.is_some_and(Self::is_split);
        let is_split = after.is_some_and(Self::is_split);
        match (key.space(), was_split, is_split) {
            (Space::User, false, true) if after.and_then(|it| Tag::Portion.strip(it)).is_some() => {
                &[Counter::Splits, Counter::ValueSplits]
            }
            (Space::User, false, true) => &[Counter::Splits],
            (Space::User, true, false) => &[Counter::Merges],
            (Space::Escrow, ..) if before.is_none() && after.is_some() => &[Counter::Escrows],
            _ => &[],
        }
    }
}

impl Split<i128> {
    /// `None` unless it is a counter that is split.
    pub(crate) fn of_counter(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(Tag::SplitCounter.strip(value)?).ok()
    }

    pub(crate) fn encode(&self) -> Value {
        postcard::to_extend(self, vec![Tag::SplitCounter as u8])
            .expect("a split can be encoded")
            .into()
    }

    /// What an escrow should be given, or `None` if that would not be worth its trip.
    pub(super) fn refill(&self, needed: i128) -> Option<i128> {
        let ways = REFILLS_IN_POOL_MIN.max(2 * self.owners.len() as i128);
        let refill = if needed > 0 { self.pool / ways } else { 0 };
        (refill >= needed * TAKES_PER_REFILL_MIN).then_some(refill)
    }
}
