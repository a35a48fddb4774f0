//! What each node keeps for the [controller](super), and what that tells people.

use std::collections::BTreeMap;
use std::time::Duration;

use leaseflow_protocol::overview::Healing;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::shape::NodeIndex;

/// A command that has asked for no step in this long is taken to have ended.
const COMMAND_SILENCE_MAX: Duration = Duration::from_secs(8);
const SETTLING_MAX: Duration = Duration::from_secs(60);

/// When a store changes itself. It goes by those of the node that leads its meta group.
#[derive(Clone, Copy, Debug)]
pub struct HealingConfig {
    /// How long a node is silent before its replicas are made again. With `None`, nothing moves by itself.
    pub replace_after: Option<Duration>,
    /// Record groups whose tables are larger than this are split.
    pub split_above_bytes: u64,
    /// Whether journal groups are added until each zone can lead one.
    pub adds_journal_groups: bool,
}

impl Default for HealingConfig {
    fn default() -> Self {
        Self {
            replace_after: Some(Duration::from_secs(300)),
            split_above_bytes: 16 << 30,
            adds_journal_groups: false,
        }
    }
}

impl HealingConfig {
    /// How long a node is up before it is given a share that nothing is waiting for.
    pub(super) fn settling(&self) -> Duration {
        self.replace_after.map_or(SETTLING_MAX, |delay| delay.min(SETTLING_MAX))
    }
}

/// An operator's last word on holding healing off. The latest wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pause {
    pub revision: u64,
    /// By the store's time.
    pub until_ms: u64,
}

/// Another node that has stopped answering this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    /// Its index.
    pub node: NodeIndex,
    /// For how long.
    pub ms: u64,
}

#[derive(Default)]
pub struct HealingState {
    pub config: HealingConfig,
    /// What the controller last said, while it is this node's.
    pub report: Mutex<Option<Healing>>,
    silent_since: Mutex<BTreeMap<NodeIndex, Instant>>,
    commanded_at: Mutex<Option<Instant>>,
}

impl HealingState {
    pub fn new(config: HealingConfig) -> Self {
        Self { config, ..Self::default() }
    }

    pub(crate) fn record_gossip(&self, node: NodeIndex, has_answered: bool) {
        let mut silent_since = self.silent_since.lock();
        if has_answered {
            silent_since.remove(&node);
        } else {
            silent_since.entry(node).or_insert_with(Instant::now);
        }
    }

    pub(crate) fn silences(&self) -> Vec<Silence> {
        let silence = |(&node, since): (_, &Instant)| Silence {
            node,
            ms: since.elapsed().as_millis() as u64,
        };
        self.silent_since.lock().iter().map(silence).collect()
    }

    pub(crate) fn record_command(&self) {
        *self.commanded_at.lock() = Some(Instant::now());
    }

    /// Whether an operator's command is moving replicas.
    pub(crate) fn is_commanded(&self) -> bool {
        self.commanded_at.lock().is_some_and(|at| at.elapsed() < COMMAND_SILENCE_MAX)
    }
}
