//! Tenures, keys and records, each small enough to count through.

use std::fmt::{self, Display, Formatter};
use std::ops::{Index, IndexMut};

pub(crate) const TENURES_MAX: usize = 3;
pub(crate) const KEYS_MAX: usize = 2;

/// One life of a worker: A, B or C.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Tenure(pub u8);

/// x or y. Each has a record shard to itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key(pub u8);

/// No two writes store the same number, so a value names the write that made it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Value(pub Option<u8>);

/// Orders all the states that one key's record has ever had.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Stamp {
    /// Rises with each change of holder.
    pub token: u8,
    /// Rises with each change that a holder journals.
    pub version: u8,
}

/// A key's value and its lease.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Record {
    pub stamp: Stamp,
    pub holder: Option<Tenure>,
    pub value: Value,
    pub sharers: Tenures,
}

impl Record {
    pub(crate) fn pass_to(&mut self, holder: Option<Tenure>) {
        self.holder = holder;
        self.stamp.token += 1;
    }

    pub(crate) fn names(&self, tenure: Tenure) -> bool {
        self.holder == Some(tenure)
    }
}

/// A set of tenures.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Tenures(u8);

impl Tenures {
    pub(crate) const NONE: Self = Self(0);

    pub(crate) fn contains(self, tenure: Tenure) -> bool {
        self.0 & (1 << tenure.0) != 0
    }

    pub(crate) fn insert(&mut self, tenure: Tenure) {
        self.0 |= 1 << tenure.0;
    }

    pub(crate) fn remove(&mut self, tenure: Tenure) {
        self.0 &= !(1 << tenure.0);
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = Tenure> {
        (0..TENURES_MAX as u8).map(Tenure).filter(move |&tenure| self.contains(tenure))
    }
}

pub(crate) type PerTenure<T> = [T; TENURES_MAX];
pub(crate) type PerKey<T> = [T; KEYS_MAX];

pub(crate) const KEYS: PerKey<Key> = [Key(0), Key(1)];

impl<T> Index<Tenure> for PerTenure<T> {
    type Output = T;

    fn index(&self, tenure: Tenure) -> &T {
        &self[usize::from(tenure.0)]
    }
}

impl<T> IndexMut<Tenure> for PerTenure<T> {
    fn index_mut(&mut self, tenure: Tenure) -> &mut T {
        &mut self[usize::from(tenure.0)]
    }
}

impl<T> Index<Key> for PerKey<T> {
    type Output = T;

    fn index(&self, key: Key) -> &T {
        &self[usize::from(key.0)]
    }
}

impl<T> IndexMut<Key> for PerKey<T> {
    fn index_mut(&mut self, key: Key) -> &mut T {
        &mut self[usize::from(key.0)]
    }
}

impl Display for Tenure {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(["A", "B", "C"][*self])
    }
}

impl Display for Key {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(["x", "y"][*self])
    }
}

impl Display for Value {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(number) => write!(formatter, "{number}"),
            None => formatter.write_str("nothing"),
        }
    }
}

impl Display for Stamp {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "stamp {}.{}", self.token, self.version)
    }
}

impl Display for Record {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}, {}", self.value, self.stamp)?;
        if let Some(holder) = self.holder {
            write!(formatter, ", held by {holder}")?;
        }
        for sharer in self.sharers.iter() {
            write!(formatter, ", shared with {sharer}")?;
        }
        formatter.write_str("]")
    }
}
