//! What a simulation can find wrong.

use std::fmt;

/// Something that must hold under every fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// Promise 1: what was acknowledged is in the store, and survives a full restart.
    Durability,
    /// Promise 2: one order explains every answer, and agrees with real time.
    StrictSerializability,
    /// Promise 3: the store takes no write from a tenure that has lost the key.
    Fencing,
    /// Promise 4: a request takes effect at most once, and an id has one outcome.
    ExactlyOnce,
    /// Promise 5: a request that was refused or aborted has no effects.
    NoEffects,
    /// A backup holds whole workflows, all that they read from, and all acknowledged before it.
    Snapshot,
    /// Each cut of the archive has whole transactions, all that they saw, and all of their times.
    Cut,
    /// Once the faults end, all work finishes and nothing is left behind.
    Progress,
    /// A rule that the promises rest on, or an assertion in the engine.
    Invariant,
}

/// A [`Property`] that did not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property}: {evidence}")]
pub struct Violation {
    /// Which one.
    pub property: Property,
    /// What was seen.
    pub evidence: String,
}

impl fmt::Display for Property {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Durability => "promise 1 (durability)",
            Self::StrictSerializability => "promise 2 (strict serializability)",
            Self::Fencing => "promise 3 (no stale writer)",
            Self::ExactlyOnce => "promise 4 (exactly once)",
            Self::NoEffects => "promise 5 (an abort has no effects)",
            Self::Snapshot => "a consistent snapshot",
            Self::Cut => "a consistent cut",
            Self::Progress => "progress",
            Self::Invariant => "invariant",
        })
    }
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

/// Returns a violation of the named property, with formatted evidence.
macro_rules! violated {
    ($property:ident, $($evidence:tt)+) => {
        return Err($crate::Violation {
            property: $crate::Property::$property,
            evidence: format!($($evidence)+),
        })
    };
}

/// Returns a violation of the named property unless the condition holds.
macro_rules! require {
    ($condition:expr, $property:ident, $($evidence:tt)+) => {
        match $condition {
            true => {}
            false => $crate::violation::violated!($property, $($evidence)+),
        }
    };
}

pub(crate) use {require, violated};
