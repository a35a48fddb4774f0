//! Who is in the cluster: the part of the store contract about tenures.
//!
//! The roster decides when to give up on a tenure, and sealing its journal is
//! what makes that safe. It also carries what every tenure must hear of before
//! something may happen: a cut, and the horizon of the id window.

use serde::{Deserialize, Serialize};

use crate::{Cut, IdWindow, Tenure};

/// Numbers deployments from 1. Zero means that nothing is deployed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeploymentId(pub u64);

/// What is remembered of a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deployment {
    /// Its number.
    pub id: DeploymentId,
    /// When the store took it, by the store's clock.
    pub deployed_unix_ms: u64,
    /// The same for deployments of the same code. In hexadecimal.
    pub digest: String,
    /// Whether the store still has its code, so that it can be rolled back to.
    pub has_code: bool,
}

/// How a worker introduces itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// For people, such as `worker-0`.
    pub name: String,
    /// Where clients reach it.
    pub url: String,
    /// Where other workers reach it. One address has one live tenure.
    pub peer_address: String,
    /// How long it may go without renewing.
    pub lease_timeout_ms: u32,
}

/// Why the roster gave up on a tenure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It stopped renewing.
    Expired,
    /// It missed a renewal, and its address refuses connections.
    Gone,
    /// It renews, but most other workers cannot reach it.
    Unreachable,
    /// It renews, but cannot commit, while most other workers can.
    Stalled,
    /// Another tenure began at its address.
    Replaced,
    /// It asked to leave.
    Resigned,
}

/// A tenure that is not yet retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub tenure: Tenure,
    /// Its worker.
    pub profile: Profile,
    /// `None` while it is live. Otherwise it is waiting to be recovered.
    pub verdict: Option<Verdict>,
    /// The deployment that it last said it serves.
    pub serving: DeploymentId,
}

/// The roster at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Rises whenever anything else here changes.
    pub revision: u64,
    /// Every tenure that has begun and is not retired, in order of id.
    pub members: Vec<Member>,
    /// How many tenures have ever begun.
    pub tenures_begun: u32,
    /// A few live tenures that somebody cannot reach. Every worker should try them.
    pub suspects: Vec<Tenure>,
    /// The code that every worker should serve.
    pub deployment: DeploymentId,
    /// The latest cut. Every earlier one has ended.
    pub cut: Cut,
    /// Whether somebody is still reading it.
    pub is_cut_open: bool,
    /// How long ids are kept.
    pub id_window: IdWindow,
    /// A horizon that every member has heard of. Ids dated before it may be forgotten.
    pub forget_ids_before_ms: u64,
}

impl View {
    /// Whether `cut` is known to have ended. Once true, it stays true.
    pub fn has_cut_ended(&self, cut: Cut) -> bool {
        cut < self.cut || cut == self.cut && !self.is_cut_open
    }

    /// The member for `tenure`, unless it is retired or newer than this view.
    pub fn member(&self, tenure: Tenure) -> Option<&Member> {
        let index = self.members.binary_search_by_key(&tenure, |member| member.tenure).ok()?;
        Some(&self.members[index])
    }

    /// The members that the roster has not given up on.
    pub fn live(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.verdict.is_none())
    }

    /// Whether `tenure` is known to be retired. Once true, it stays true.
    pub fn is_retired(&self, tenure: Tenure) -> bool {
        tenure.0 <= self.tenures_begun && self.member(tenure).is_none()
    }

    /// Whether `tenure` is known to be retired, or on its way there.
    pub fn has_ended(&self, tenure: Tenure) -> bool {
        self.member(tenure).map_or(self.is_retired(tenure), |member| member.verdict.is_some())
    }
}

/// How a reader stands with the cut that it asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutStanding {
    /// Another reader's cut is open.
    Queued,
    /// Some member has yet to enter it.
    Entering(Cut),
    /// Every workflow that is before it is in a journal, or never will be.
    Entered(Cut),
    /// It was ended, or not held in time.
    Ended,
}

/// A worker's sign of life, with what it has seen of the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// Who is renewing.
    pub tenure: Tenure,
    /// The revision of the view that it already has.
    pub revision: u64,
    /// The deployment that it serves.
    pub serving: DeploymentId,
    /// The latest cut that it has entered, with all that it ran before that durable.
    pub cut: Cut,
    /// Tenures that do not answer it. Replaces the list in its last renewal.
    pub silent: Vec<Tenure>,
    /// Tenures whose address refuses its connections.
    pub gone: Vec<Tenure>,
    /// Whether its journal has stopped taking appends.
    pub is_stalled: bool,
}
