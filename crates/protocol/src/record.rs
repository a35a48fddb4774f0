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
    /// Tenures that may be reading `value` from their own caches. Nobody
    /// writes the key until each has let go or has been retired.
    pub sharers: Box<[Tenure]>,
}

impl Record {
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
        self.value.is_none() && self.holder.is_none() && self.sharers.is_empty()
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
