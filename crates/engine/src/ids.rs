//! The small names and numbers by which the engine's parts refer to each other's things.

use serde::{Deserialize, Serialize};

/// The shell's name for a client's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

slotmap::new_key_type! {
    /// Names a job within one tenure.
    pub(crate) struct JobId;
    /// Names a watched query and its arguments, within one tenure.
    pub(crate) struct SubscriptionId;
}

/// Names a key's line in the cache. It is stable while anything is going on around the key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LineId(pub u32);

/// One try at acquiring one key. A tenure never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Attempt(pub u64);

/// Decides who gets a contested key: the lowest, which is the oldest. A wrong
/// clock makes this unfair, never unsafe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Priority {
    pub unix_ms: u64,
    pub seed: u64,
}

/// Iterates in the same order on every run, so that a simulation replays.
pub(crate) type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;
pub(crate) type Set<T> = hashbrown::HashSet<T, foldhash::fast::FixedState>;
