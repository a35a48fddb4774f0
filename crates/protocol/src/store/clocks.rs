//! What the store tells a worker of the time.

use serde::{Deserialize, Serialize};

/// The clocks from which a worker works out [the store's time](crate::expiry::StoreTime).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// The store's own wall clock. With several nodes, most of theirs had reached this, but they
    /// may have been far past it, as after a pause.
    pub unix_ms: u64,
    /// The logical clock that events' leases go by.
    pub uptime_ms: u64,
    /// The lower and the upper median of the workers' clocks, if any has lately given its own.
    pub workers_ms: Option<[u64; 2]>,
    /// The least and the most that the median store node's clock shows, if the client hears several
    /// nodes. The client fills this in.
    pub nodes_ms: Option<[u64; 2]>,
    /// The store's clock has leapt, and some worker has not gone along. So its nodes may share one.
    pub is_disputed: bool,
    /// No one machine has most of the nodes that the client hears. The client fills this in too.
    #[serde(skip)]
    pub are_nodes_apart: bool,
}

/// Stands for a kernel's boot id. All containers on a machine have the same, as they have one clock.
/// A reboot changes it. The default is that of a process which has not said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MachineId(pub u64);

impl MachineId {
    /// That of the kernel whose boot id is this text.
    pub fn of(boot_id: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(boot_id))
    }

    /// Whether both are known, and differ.
    pub fn is_apart_from(self, other: Self) -> bool {
        self != other && self != Self::default() && other != Self::default()
    }
}

impl Clocks {
    /// For how long a worker's time counts, by the logical clock. It gives that each second, and this
    /// is long enough for it to come back after the store has.
    pub const TESTIMONY_LIFETIME_MS: u64 = 10_000;
}

/// What the time that a worker gives rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// Its machine's clock, which may have been wrong since that booted.
    OwnClock,
    /// The cluster's clocks have borne it out, and the worker has counted on from there.
    Corroborated,
    /// An operator has said that its machine's clock is right.
    Trusted,
}
