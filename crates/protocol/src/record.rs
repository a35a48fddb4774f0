//! What the store knows about a key, and the numbers that order that knowledge.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Key, Value};

/// One life of a worker. Ids rise from 1, and are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenure(pub u32);

impl fmt::Display for Tenure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "tenure {}", self.0)
    }
}

/// Rises each time a key's holder changes. Zero until the key is first claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token(pub u64);

/// Rises each time a holder journals a change to a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

/// Orders all the states that one key's record has ever had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub Token, pub Version);

/// Numbers consistent cuts from 1. Each workflow is either before a cut or after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cut(pub u64);

/// What a key held at a cut, kept by the first write after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Which cut.
    pub cut: Cut,
    /// `None` if the key had no value then.
    pub value: Option<Value>,
}

/// The parts of a [`Record`] that few have. Without them, it takes one word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extras(Option<Box<Rare>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Rare {
    sharers: Box<[Tenure]>,
    past: Option<Past>,
}

impl Extras {
    fn change(&mut self, change: impl FnOnce(&mut Rare)) {
        let mut rare = self.0.take().map_or_else(Rare::default, |rare| *rare);
        change(&mut rare);
        self.0 = (rare != Rare::default()).then(|| Box::new(rare));
    }
}

/// A key's value and its lease. The default is a key that nobody has touched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// `None` if the key was never written, or was deleted.
    pub value: Option<Value>,
    /// The only tenure that may change the key.
    pub holder: Option<Tenure>,
    /// Counts changes of holder.
    pub token: Token,
    /// Counts the holders' changes.
    pub version: Version,
    /// Its [sharers](Self::sharers) and its [past](Self::past).
    pub extras: Extras,
}

impl Record {
    /// Tenures that may be reading `value` from their own caches. Nobody
    /// writes the key until each has let go or has been retired.
    pub fn sharers(&self) -> &[Tenure] {
        self.extras.0.as_ref().map_or(&[], |rare| &rare.sharers)
    }

    /// Replaces the [sharers](Self::sharers).
    pub fn set_sharers(&mut self, sharers: Box<[Tenure]>) {
        self.extras.change(|rare| rare.sharers = sharers);
    }

    /// What the key held at a cut that it has been written since.
    pub fn past(&self) -> Option<&Past> {
        self.extras.0.as_ref()?.past.as_ref()
    }

    /// Replaces the [past](Self::past).
    pub fn set_past(&mut self, past: Option<Past>) {
        self.extras.change(|rare| rare.past = past);
    }

    /// What the key held at `cut`. That must still be open, and this state no
    /// older than the last write before it.
    pub fn value_at(&self, cut: Cut) -> Option<&Value> {
        self.past().filter(|past| past.cut == cut).map_or(&self.value, |past| &past.value).as_ref()
    }

    /// Whether the key has a value, or had one in its past.
    pub fn has_any_value(&self) -> bool {
        self.value.is_some() || self.past().is_some_and(|past| past.value.is_some())
    }

    /// The length of its value, and of its past one.
    pub fn value_bytes(&self) -> usize {
        let past = self.past().and_then(|past| past.value.as_ref());
        self.value.iter().chain(past).map(|value| value.len()).sum()
    }

    /// Where this state stands among all that the key has had.
    pub fn stamp(&self) -> Stamp {
        Stamp(self.token, self.version)
    }

    /// Moves the lease to `holder`, or to nobody, under the next token.
    pub fn pass_to(&mut self, holder: Option<Tenure>) {
        self.holder = holder;
        self.token.0 = self.token.0.saturating_add(1);
    }

    /// Whether the record says nothing that its absence would not.
    pub fn is_vacant(&self) -> bool {
        self.value.is_none() && self.holder.is_none() && self.extras.0.is_none()
    }
}

/// A state that a key's record has had. Journals are made of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fact {
    /// Which key.
    pub key: Key,
    /// Its whole state, so that facts can be applied in any order.
    pub record: Record,
}
