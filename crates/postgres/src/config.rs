//! What a worker or a tool chooses when it opens the store.

use std::collections::BTreeMap;
use std::time::Duration;

use leaseflow_protocol::store::Incarnation;
use leaseflow_protocol::version::Versions;

use crate::{Durability, Rosters};

/// A worker whose appends wait several times as long is expired.
const PATIENCE_DEFAULT: Duration = Duration::from_secs(1);

/// Where the store is, and what is asked of it.
#[derive(Clone)]
pub struct Config {
    /// One for each shard, always in the same order. Each names all the shard's servers.
    pub urls: Vec<String>,
    /// Connection parameters, by libpq's names, for the URLs that lack them.
    pub defaults: BTreeMap<String, String>,
    /// Whether a server on another machine must prove who it is, unless an `sslmode` says otherwise.
    pub is_secured: bool,
    /// The cluster that must be there already, if it is known.
    pub cluster_id: Option<u64>,
    /// What a commit must mean.
    pub durability: Durability,
    /// An operator's word that `synchronous_standby_names` has an entry for the primary itself.
    pub is_primary_listed: bool,
    /// An operator's word that a standby which no URL names is the only server of its name, and has
    /// safe settings.
    pub trusts_standby_names: bool,
    /// What is known of each shard's standbys. Clones share it, so that it outlasts a failover.
    pub rosters: Rosters,
    /// Whether every shard must be marked as a drill's copy. If not, none may be.
    pub is_drill: bool,
    /// Whether calls are to fail once the store is another incarnation, as a worker's must.
    pub is_bound_to_incarnation: bool,
    /// If so, how long appends wait for another shard to say whether it has been restored.
    pub patience: Duration,
    /// The incarnation that this worker has seen end, whose other workers it need not wait for.
    pub predecessor: Option<Incarnation>,
    /// The code in a refusal, by which an operator says that those shards belong together.
    pub confirmation: Option<String>,
    /// What this worker speaks.
    pub versions: Versions,
}

impl Config {
    /// Takes any cluster, and demands that commits reach a majority.
    pub fn new(urls: Vec<String>) -> Self {
        Self {
            urls,
            defaults: BTreeMap::new(),
            is_secured: false,
            cluster_id: None,
            durability: Durability::Majority,
            is_primary_listed: false,
            trusts_standby_names: false,
            rosters: Rosters::default(),
            is_drill: false,
            is_bound_to_incarnation: false,
            patience: PATIENCE_DEFAULT,
            predecessor: None,
            confirmation: None,
            versions: Versions::own(),
        }
    }
}
