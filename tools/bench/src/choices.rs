//! What a run can be asked for: a scenario, a system to run it on, and a protocol to reach that by.

use std::fmt;

use clap::ValueEnum;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Scenario {
    /// Rides settle, and each city's enter at its own workers
    Steady,
    /// Every ride enters at a random worker
    Scattered,
    /// 30% only read, and all read a tariff that is rewritten each second
    Mixed,
    /// More rides draw on one global promo, which runs out
    HotPromo,
    /// As hot-promo, and the promo's holder is stopped for 3 s
    PausedOwner,
    /// storm-wake, then storm-reroute
    Storm,
    /// Idle cities become the busiest, on cold keys
    StormWake,
    /// Every city's entry worker changes
    StormReroute,
    /// Each worker wants thousands of other workers' keys a second
    StormFlood,
    /// A multiple of the sustainable rate, then half of it
    Overload,
    /// One key is offered a multiple of what it can take
    HotKey,
    /// Short spikes of orders that each touch several hot keys
    Spikes,
    /// The store node that leads most groups is killed
    KilledLeader,
    /// That node and a worker are killed together
    KilledLeaderAndWorker,
    /// That node is stopped cleanly, and started again
    RestartedStore,
    /// Two store nodes are frozen for 330 ms, ten times, while each id goes to two workers
    StalledStores,
    /// The store node that leads most groups is frozen for 30 ms in every 60
    SlowStore,
    /// Other programs take half the cores for 10 s
    BusyHost,
    /// lost-zone-killed, then lost-zone-silent
    LostZone,
    /// Every node of one zone is killed, and started again after a third of the run
    LostZoneKilled,
    /// One zone is cut off in silence for a third of the run
    LostZoneSilent,
    /// Every node of one zone is frozen for a third of the run
    LostZoneFrozen,
    /// Every node is restarted in turn on a later program, and the upgrade is finalized
    RollingUpgrade,
    /// Transfers between random accounts at random workers, with no locality at all
    Uniform,
    /// Transfers among 100,000 accounts, over half of which touch the hottest
    Skewed,
    /// The cost of a lease move, beside a local hit and a store read
    Transfer,
    /// The next five, which are other applications than Kestrel's
    Shapes,
    /// Each request writes three hot keys of a thousand
    HotSets,
    /// Each request finds the keys that it writes by reading two others in turn
    Indirect,
    /// Reads of whole sets of 64 keys, beside their writers
    WideReads,
    /// Reads of any 64 keys, beside their writers
    ScatteredReads,
    /// Reads and writes of values of 50 KB
    LargeValues,
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no scenario is hidden").get_name())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum System {
    /// A workflow in TypeScript
    Leaseflow,
    /// A stored function, retried when it fails to serialize
    PostgresSerializable,
    /// The same function, relying on row locks
    PostgresReadCommitted,
    /// The same again, but many rides share one wait for a standby, and hold no locks in it
    PostgresPipelined,
    /// A Lua script, which can lose acknowledged rides in a failover
    Redis,
}

impl fmt::Display for System {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no system is hidden").get_name())
    }
}

/// How requests reach the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protocol {
    Batched,
    /// Batched, through a client that learns where requests run.
    Routed,
    Http,
}
