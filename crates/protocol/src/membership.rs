//! Group membership: the part of the store contract about which workers are alive.
//!
//! The *membership service* is a replicated state machine in the store. A worker begins a
//! [`Tenure`] there, keeps it with heartbeats ([`Renewal`]s), and is sent a [`View`] of all the
//! others.
//!
//! ```text
//!   live ── expired ──▶ ended ── journal sealed and redone ──▶ retired
//! ```
//!
//! Expiry is only a failure detector's guess, and changes nothing by itself. Sealing the journal is
//! what makes it safe. A view also carries what every tenure must acknowledge before something may
//! happen: a new snapshot epoch, the horizon of the id window, and a change of the access tokens.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::guard::Guard;
use crate::load::Load;
use crate::problem::{Code, Problem};
use crate::time::Archiving;
use crate::trial::Trial;
use crate::version::{ClusterVersion, Program};
use crate::{IdWindow, SnapshotEpoch, Tenure};

/// How many workers are asked whether one can be reached, however many there are.
const PROBERS_MAX: usize = 15;

/// Numbers deployments from 1. Zero means that nothing is deployed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DeploymentId(pub u64);

/// What is remembered of a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Deployment {
    /// Its number.
    pub id: DeploymentId,
    /// When the store took it, by the store's clock.
    pub deployed_unix_ms: u64,
    /// The same for deployments of the same code. In hexadecimal.
    pub digest: String,
    /// Whether the store still has its code, so that it can be rolled back to.
    pub has_code: bool,
    /// Who deployed it, and why.
    pub note: Note,
}

crate::self_describing!(Deployment);

/// What is said of a deployment. The worker that takes it keeps each part short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Note {
    /// Whoever the caller says that it is.
    pub author: String,
    /// The name of the token that it showed, which it cannot choose.
    pub token: Option<String>,
    /// For people.
    pub message: String,
}

crate::self_describing!(Note);

/// How a worker introduces itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Profile {
    /// For people, such as `worker-0`.
    pub name: String,
    /// Where clients reach it.
    pub url: String,
    /// Where other workers reach it. One address has one live tenure.
    pub peer_address: String,
    /// How long it may go without renewing.
    pub lease_timeout_ms: u32,
    /// What it runs.
    #[serde(default = "Program::unversioned")]
    pub program: Program,
    /// Where it runs, as the store nodes there name it.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub zone: Option<String>,
}

crate::self_describing!(Profile);

/// Why a tenure was expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpiryReason {
    /// It stopped renewing.
    Expired,
    /// It missed a renewal, and its address refuses connections.
    Gone,
    /// It renews, but most of its [`probers`] cannot reach it.
    Unreachable,
    /// It renews, but cannot commit, while most other workers can.
    Stalled,
    /// Another tenure began at its address.
    Replaced,
    /// It asked to leave.
    Resigned,
    /// It kept a record group's new leader waiting for its grants.
    Awaited,
    /// The store has become another incarnation, or a restore into it has begun or ended.
    Superseded,
}

/// A tenure that is not yet retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Member {
    /// Its id.
    pub tenure: Tenure,
    /// Its worker.
    pub profile: Profile,
    /// `None` while it is live. Otherwise it is waiting to be recovered.
    #[serde(rename = "verdict")]
    pub expiry_reason: Option<ExpiryReason>,
    /// The deployment that it last said it serves.
    pub serving: DeploymentId,
}

crate::self_describing!(Member);

/// The cluster's membership at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct View {
    /// Rises whenever anything else here changes.
    pub revision: u64,
    /// Every tenure that has begun and is not retired, in order of id.
    pub members: Vec<Member>,
    /// How many tenures have ever begun, with the numbers that were skipped.
    pub tenures_begun: u32,
    /// A few live tenures that somebody cannot reach. Their probers should try them.
    pub suspects: Vec<Tenure>,
    /// The code that every worker should serve.
    pub deployment: DeploymentId,
    /// New code that gets a share of the runs beside that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trial: Option<Box<Trial>>,
    /// The latest snapshot. Every earlier one has ended.
    #[serde(rename = "cut")]
    pub snapshot: SnapshotEpoch,
    /// Whether somebody is still reading it.
    #[serde(rename = "is_cut_open")]
    pub is_snapshot_open: bool,
    /// How long ids are kept.
    pub id_window: IdWindow,
    /// About the time now, if there is a window. An id with this date is kept for a whole one.
    #[serde(default)]
    pub id_date_ms: u64,
    /// A horizon that every member has heard of. Ids dated before it may be forgotten.
    pub forget_ids_before_ms: u64,
    /// What every worker may store and send.
    #[serde(default)]
    pub version: ClusterVersion,
    /// No worker that speaks only earlier versions may join. It rises just before `version` does.
    #[serde(default)]
    pub version_floor: ClusterVersion,
    /// That of the list of access tokens.
    #[serde(default)]
    pub tokens_revision: u64,
    /// The expiry horizon: the store may drop idle keys whose deadlines are before this.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub expired_before_ms: u64,
    /// A store node that is needed, and whose disk is too full for writes.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub full_node: Option<String>,
    /// Such a node has no room even for the outcomes of runs that only read.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_reserve_spent: bool,
    /// Where every tenure must upload its commits, if anywhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<Box<Archiving>>,
    /// Set while a standby may count on this cluster's lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard: Option<Box<Guard>>,
    /// Retired tenures whose journals are yet to be uploaded and trimmed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unarchived: Vec<Tenure>,
    /// The restore into this cluster, if there has been one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<Box<Load>>,
    /// This incarnation's own, and so the same for all of a tenure. Layers put it in the names of
    /// new keys, so that nothing which a store that went back has left is taken for one of them.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub salt: u32,
    /// Tells this store from one that was created before it under the same id, in every incarnation.
    /// A store that was created before cluster version 26 has none.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub creation: Option<NonZeroU32>,
    /// Nobody has checked the queues since the store was upgraded or loaded, or may have gone back.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub has_unchecked_queues: bool,
    /// Some id may be stored under a name with [quotes](crate::id::quoted), by an early release.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub has_quoted_ids: bool,
    /// Set while the time is unknown, since it rests on one host's clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_clocks: Option<Box<AwaitedClocks>>,
}

crate::self_describing!(View);

/// The hosts that had workers before a restart, and have not been heard since. Any second host will do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedClocks(pub Vec<String>);

/// Which records a check has scanned. A load or a new incarnation of the store makes them others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    /// That of the [load](View::load).
    pub load_revision: u64,
    /// [That of the incarnation](View::salt).
    pub salt: u32,
}

impl View {
    /// What a check that begins now would scan.
    pub fn checked(&self) -> Checked {
        Checked { load_revision: self.load.as_ref().map_or(0, |it| it.revision), salt: self.salt }
    }

    /// Whether nothing may run, because a restore has not ended, or a standby was promoted.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.load.as_ref().is_some_and(|load| load.stage.is_closed() || load.is_replaced())
    }

    /// Whether the cluster has seen its standby's promotion, so that all it has may be stale.
    pub fn is_replaced(&self) -> bool {
        self.load.as_ref().is_some_and(|load| load.is_replaced())
    }

    /// Fails if so.
    pub fn check_is_not_replaced(&self) -> Result<(), Problem> {
        if self.is_replaced() {
            Err(Problem::new(Code::Unavailable, self.why_closed()))
        } else {
            Ok(())
        }
    }

    /// The guard under which a worker serves only while it has a lease, if there is one.
    #[inline]
    pub fn guard_in_force(&self) -> Option<&Guard> {
        self.guard.as_deref().filter(|guard| !guard.is_abandoned)
    }

    /// Whether it is a standby that has yet to open.
    pub fn is_standby(&self) -> bool {
        self.load.as_ref().is_some_and(|load| load.is_standby() && load.stage.is_closed())
    }

    /// What a request is told if so.
    pub fn why_closed(&self) -> &'static str {
        self.load.as_ref().map_or("", |load| load.why_closed())
    }

    /// Whether some member may still run the code of an earlier deployment.
    pub fn is_deploying(&self) -> bool {
        self.members.iter().any(|member| (1..self.deployment.0).contains(&member.serving.0))
    }

    /// Whether `snapshot` is known to have ended. Once true, it stays true.
    pub fn has_snapshot_ended(&self, snapshot: SnapshotEpoch) -> bool {
        snapshot < self.snapshot || snapshot == self.snapshot && !self.is_snapshot_open
    }

    /// The member for `tenure`, unless it is retired or newer than this view.
    pub fn member(&self, tenure: Tenure) -> Option<&Member> {
        let index = self.members.binary_search_by_key(&tenure, |member| member.tenure).ok()?;
        Some(&self.members[index])
    }

    /// The members that have not been expired.
    pub fn live(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.expiry_reason.is_none())
    }

    /// The [`probers`] of `tenure`.
    pub fn probers(&self, tenure: Tenure) -> Vec<Tenure> {
        probers(tenure, self.live().map(|member| member.tenure))
    }

    /// Whether `tenure` is known to be retired. Once true, it stays true.
    pub fn is_retired(&self, tenure: Tenure) -> bool {
        tenure.0 <= self.tenures_begun && self.member(tenure).is_none()
    }

    /// Whether `tenure` is known to be retired, or on its way there.
    pub fn has_ended(&self, tenure: Tenure) -> bool {
        self.member(tenure).map_or(self.is_retired(tenure), |member| member.expiry_reason.is_some())
    }
}

/// Ranks workers, the lowest first, for looking after `tenure`. Each tenure gets another order,
/// and workers keep their places in it as others come and go.
pub fn rendezvous_hash(tenure: Tenure, worker: Tenure) -> u64 {
    xxh3_64_with_seed(&worker.0.to_le_bytes(), tenure.0.into())
}

/// The first few others in that order, who vote for all on whether `tenure` can be reached.
pub fn probers(tenure: Tenure, live: impl Iterator<Item = Tenure>) -> Vec<Tenure> {
    let others = live.filter(|other| *other != tenure);
    let mut line: Vec<_> = others.map(|other| (rendezvous_hash(tenure, other), other)).collect();
    line.sort_unstable();
    line.into_iter().take(PROBERS_MAX).map(|(_, prober)| prober).collect()
}

/// A view, for a worker that has an older one. Whole views for every worker at every change
/// would cost the cube of their number, just when many are coming and going.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// With only those members that have changed.
    pub view: View,
    /// Every member, in order of id.
    pub tenures: Vec<Tenure>,
}

impl Changes {
    /// The whole view. `known` is the one that the changes follow, or any between the two.
    /// `None` if it lacks a member, as it may once the store has lost writes.
    pub fn applied_to(self, known: &View) -> Option<View> {
        let member = |tenure: &Tenure| self.view.member(*tenure).or(known.member(*tenure)).cloned();
        let members = self.tenures.iter().map(member).collect::<Option<_>>()?;
        Some(View { members, ..self.view })
    }
}

/// Why a tenure has not committed for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stall {
    /// The store is still at work on its calls, and may only be busy.
    Waiting,
    /// Some of its calls have got no reply.
    Failing,
}

/// How a reader stands with the snapshot that it asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotStatus {
    /// Another reader's snapshot is open.
    Queued,
    /// Some member has yet to enter it.
    Entering(SnapshotEpoch),
    /// Every workflow that is before it is in a journal, or never will be.
    Entered(SnapshotEpoch),
    /// It was ended, or not held in time.
    Ended,
}

/// A worker's heartbeat, with what it has seen of the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Renewal {
    /// Who is renewing.
    pub tenure: Tenure,
    /// The revision of a view that it already has, and whose list of tokens it has enforced.
    pub revision: u64,
    /// The deployment that it serves.
    pub serving: DeploymentId,
    /// The latest snapshot that it has entered, with all that it ran before that durable.
    pub snapshot: SnapshotEpoch,
    /// Tenures that do not answer it. Replaces the list in its last renewal.
    pub silent: Vec<Tenure>,
    /// Tenures whose address refuses its connections.
    pub gone: Vec<Tenure>,
    /// Set if its journal has stopped taking appends.
    pub stall: Option<Stall>,
}

crate::self_describing!(Renewal);

/// A [`Renewal`] with nothing to complain of. It needs no names, and so is a tenth of the size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat(Tenure, u64, DeploymentId, SnapshotEpoch);

impl Heartbeat {
    /// `None` if it would leave anything out.
    pub fn of(renewal: &Renewal) -> Option<Self> {
        let heartbeat = Self(renewal.tenure, renewal.revision, renewal.serving, renewal.snapshot);
        (Renewal::from(heartbeat) == *renewal).then_some(heartbeat)
    }
}

impl From<Heartbeat> for Renewal {
    fn from(Heartbeat(tenure, revision, serving, snapshot): Heartbeat) -> Self {
        let (silent, gone, stall) = Default::default();
        Self { tenure, revision, serving, snapshot, silent, gone, stall }
    }
}
