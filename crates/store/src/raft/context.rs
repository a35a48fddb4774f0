//! What all of a node's replicas share.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use leaseflow_protocol::version::ClusterVersion;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, SetOnce};
use tokio::time::Instant;

use crate::control::healing::state::HealingState;
use crate::control::placement::{Boot, PlacementMap};
use crate::health::failover::backoff::HandBacks;
use crate::membership::Nodes;
use crate::metrics::Metrics;
use crate::net::directory::Directory;
use crate::raft::epochs::Epochs;
use crate::rollback::notes::Notebook;
use crate::shape::{Group, Identity, NodeIndex, Tier};
use crate::state_machine::CacheBudget;
use crate::storage::Disk;
use crate::storage::retention::Retention;

pub struct Context {
    pub name: String,
    pub zone: Option<String>,
    pub identity: Identity,
    /// Drawn at random at each start.
    pub boot_id: u64,
    pub directory: Directory,
    pub disk: Arc<dyn Disk>,
    pub log_retained_bytes: u64,
    /// For the changes that each record group has not yet frozen, if there are as many as at first.
    pub buffer_bytes_max: usize,
    pub cache_budget: Arc<CacheBudget>,
    /// Its one permit is held by a replica that is making a checkpoint.
    pub checkpoint_turn: tokio::sync::Semaphore,
    /// Held by the record group that is receiving a snapshot.
    pub snapshot_turn: Mutex<()>,
    /// By tier, and dealt out to its groups. All that a group does stays on one.
    pub runtimes: [Vec<Handle>; 2],
    /// Dealt out to the connections for claims, which so never wait for an entry to be applied.
    pub claim_runtimes: Vec<Handle>,
    /// Answers probes. Behind any other work, a node that is only busy would seem impaired.
    /// A simulation has no other thread.
    pub probe_runtime: Option<Handle>,
    pub epochs: Epochs,
    pub started: Instant,
    pub wall_ms: fn() -> u64,
    pub metrics: Metrics,
    pub saving_placement: Arc<Mutex<()>>,
    pub boot: OwnBoot,
    pub has_gossiped: AtomicBool,
    /// Why each node is turning this one away, so that each reason is logged once.
    pub refusals: parking_lot::Mutex<BTreeMap<NodeIndex, String>>,
    pub is_stopping: AtomicBool,
    pub healing: HealingState,
    pub hand_backs: HandBacks,
    /// As they were last worked out, and the map that they were from.
    pub preferred_leaders: parking_lot::Mutex<(Arc<PlacementMap>, BTreeMap<Group, NodeIndex>)>,
}

/// What a node knows of its present boot.
#[derive(Default)]
pub struct OwnBoot {
    /// Set once its own address has been dialled, and no other node has answered there.
    pub is_alone: SetOnce<()>,
    /// Set once every other founder has been asked for its placement map, whether or not it answered.
    pub has_asked_founders: SetOnce<()>,
    /// Whether its disk is old, by its own marker or a later boot that a peer knows of. Set once one has answered.
    pub is_marker_stale: SetOnce<bool>,
    /// When a peer first answered. Until then, workers may have been unable to reach it too.
    pub connected_at: OnceLock<Instant>,
    /// As its peers are told it.
    pub announced: OnceLock<Boot>,
    /// Set if a peer that was not heard at first turns out to know of a later boot.
    pub is_found_stale: SetOnce<()>,
    /// The nodes that an operator has given up on, and that have not answered since.
    pub given_up: parking_lot::Mutex<Nodes>,
    /// The nodes that had been removed or replaced when it began.
    pub departed_before: OnceLock<Nodes>,
    pub notebook: parking_lot::Mutex<Notebook>,
}

/// How a boot ends once it is found stale. The next has the same disk, and would wait for the same nodes.
#[derive(Debug, thiserror::Error)]
#[error(
    "this node took part with an old disk, and a marker just as old; acknowledged writes may be \
     lost, so workers will start afresh"
)]
pub(crate) struct FoundStale {
    pub given_up: Nodes,
}

impl OwnBoot {
    /// For the boot that follows, in the same process, one that ended with `fault`.
    pub fn after(fault: &io::Error) -> Self {
        let stale = fault.get_ref().and_then(|cause| cause.downcast_ref::<FoundStale>());
        let given_up = stale.map(|stale| stale.given_up.clone()).unwrap_or_default();
        Self { given_up: given_up.into(), ..Self::default() }
    }
}

impl Context {
    /// What its leaders' entries name.
    pub fn version(&self) -> ClusterVersion {
        self.directory.placement().version()
    }

    /// By a clock that never goes back.
    pub(crate) fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// What an entry of `group` is stamped with. Only the meta group goes by that.
    pub(crate) fn entry_time_ms(&self, group: Group) -> u64 {
        let (own_ms, directory) = ((self.wall_ms)(), &self.directory);
        if group != Group::Meta {
            return own_ms;
        }
        let peers = self.other_nodes().into_iter().filter(|node| directory.is_in_use(*node));
        directory.detector.time_ms(own_ms, 1 + peers.count())
    }

    /// For each replica. It is less once the node has more record groups.
    pub(crate) fn buffer_share_bytes(&self) -> usize {
        let groups = self.directory.groups().into_iter();
        let records = groups.filter(|group| matches!(group, Group::Records(_)));
        let at_first = self.identity.shape.groups_per_node(Tier::Records);
        let now = records.filter(|group| self.is_member_of(*group)).count();
        self.buffer_bytes_max * at_first / now.max(at_first)
    }

    /// How much of its log a replica keeps.
    pub(crate) fn log_share_bytes(&self, tier: Tier) -> u64 {
        let first_groups = self.identity.shape.groups_per_node(tier);
        let groups = self.directory.groups().into_iter();
        let alike = groups.filter(|group| group.tier() == tier && *group != Group::Meta);
        Retention { tier, usual_bytes: self.log_retained_bytes, first_groups }
            .share_bytes(alike.filter(|group| self.is_member_of(*group)).count())
    }

    pub fn is_member_of(&self, group: Group) -> bool {
        self.directory.membership(group).nodes().contains(&self.identity.index)
    }

    /// Whether the group is known to have a membership, later than its first, without this node.
    pub(crate) fn has_moved_away(&self, group: Group) -> bool {
        self.directory.placement().moved.contains_key(&group) && !self.is_member_of(group)
    }

    pub(crate) fn is_to_lead(&self, group: Group) -> bool {
        self.preferred_leader(group) == Some(self.identity.index)
    }

    pub(crate) fn preferred_leader(&self, group: Group) -> Option<NodeIndex> {
        let placement = self.directory.placement();
        let (dealt_from, leaders) = &mut *self.preferred_leaders.lock();
        if leaders.is_empty() || !Arc::ptr_eq(dealt_from, &placement) && *dealt_from != placement {
            *leaders = placement.preferred_leaders(self.identity.shape);
        }
        *dealt_from = placement;
        leaders.get(&group).copied()
    }
}
