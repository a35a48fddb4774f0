//! The archive, as far as the store knows of it: which cuts are complete, and which are written.
//!
//! Each tenure uploads its own transactions of each [`Tick`] as one *segment*, and [reports](Report)
//! that. A tick that all have reported is *resolved*. The oldest worker then writes its [`Cut`],
//! which names its segments. Whatever breaks the run of cuts leaves a [`Gap`], and begins a new
//! [`Timeline`].

pub mod claim;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::claim::{Lineage, NextHead, Predecessor};
use crate::access::TokenHash;
use crate::guard::GuardRequest;
use crate::membership::DeploymentId;
use crate::self_describing::is_default;
use crate::standby::{Following, StandbyRequest};
use crate::store::Shard;
use crate::time::{Archiving, Tick, Timeline};
use crate::version::ClusterVersion;
use crate::{IdWindow, Tenure, Value};

/// A request about the archive. One that names a timeline changes nothing in any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveRequest {
    /// → `Reply::Archive`, as do all that name no other reply
    Status,
    /// Gives the cluster this name as an [owner](Archiving::owner), unless it has one.
    Name(String),
    /// Turns it on, or changes how long it keeps things, or turns it off.
    Set {
        /// `None` for off.
        setting: Option<Setting>,
        /// The latest timeline that the archive has already.
        after: Timeline,
        /// [`Progress::settings`], as the caller saw it. If it has risen, nothing changes.
        seen: u64,
        /// The token that asked. If it is off the list, nothing changes. → `Reply::Revoked`
        by: Option<TokenHash>,
    },
    /// → `Reply::Archived`, or `Reply::Done` if the tenure owes that timeline nothing
    Report(Report),
    /// Says that some transactions can never be uploaded, and why. → `Reply::Done`
    Break(Timeline, String),
    /// As `MetaRequest::Retire`, for a tenure whose journal is left untrimmed. → `Reply::Done`
    Retire(Tenure),
    /// Says that such a journal is now trimmed. → `Reply::Done`
    Trimmed(Tenure),
    /// Says that the cuts through this one are in the archive.
    Written(Timeline, Tick),
    /// Says that every journal has been written back since this cut, and asks for a base after it.
    Scan(Timeline, Tick),
    /// Says how far one shard's part of that base has got.
    Scanned {
        /// Which.
        timeline: Timeline,
        /// The cut that the base is after.
        after: Tick,
        /// Whose records.
        shard: Shard,
        /// What is in the archive.
        scanned: Scanned,
    },
    /// Says that the timeline has a base.
    Restorable {
        /// Which.
        timeline: Timeline,
        /// The cut that the base is after.
        after: Tick,
        /// Its first cut that can be restored, in Unix milliseconds.
        from_ms: u64,
        /// The same for the whole archive.
        earliest_ms: u64,
    },
    /// About another cluster's, which this one follows.
    Standby(StandbyRequest),
    /// As [`Self::Report`], with the encoded [portions](crate::totals::Portions) of some segments.
    ReportWithPortions(Report, BTreeMap<Tick, Value>),
    /// As [`Self::Status`], with the cuts that are to be written next.
    Resolved,
    /// Begins the [term](claim::Term) of this keeper, if its tenure is the oldest.
    Keep(Tenure, u64),
    /// Says that some times cannot be restored. If they have no end, the timeline ends.
    Lost(Timeline, Gap),
    /// Ends the timeline for one that is later than a rival's, and whose clock is well past its reading.
    Overtake(Timeline, (Timeline, u64)),
    /// Turns it off, since a rival writes it.
    Yield(Timeline),
    /// Says why the archive is not at its URL, or that it is again.
    Absent(Timeline, Option<String>),
    /// About the lease under which this cluster serves.
    Guard(GuardRequest),
    /// Lets this cluster succeed a rival, unless [`Progress::settings`] has risen from this number.
    Succeed(Predecessor, u64),
    /// Notes a head before it is written, if its keeper's term lasts.
    Announce(Timeline, NextHead),
}

impl ArchiveRequest {
    /// The first cluster version that has this request.
    pub fn version(&self) -> ClusterVersion {
        match self {
            Self::ReportWithPortions(..) | Self::Resolved => ClusterVersion::REPORTED_PORTIONS,
            Self::Keep(..)
            | Self::Lost(..)
            | Self::Overtake(..)
            | Self::Yield(_)
            | Self::Absent(..) => ClusterVersion::AUDITS,
            Self::Guard(_)
            | Self::Standby(StandbyRequest::WantGuard(_) | StandbyRequest::Guarded(_)) => {
                ClusterVersion::GUARDS
            }
            Self::Succeed(..) | Self::Announce(..) => ClusterVersion::PREDECESSORS,
            _ => ClusterVersion::ARCHIVE,
        }
    }
}

/// What was reported of some segments' portions: their bytes, or `None` if the store had no room for
/// those. Any other segment has its portions in an object beside it, if it has any.
pub type ReportedPortions = BTreeMap<Tick, BTreeMap<Tenure, Option<Value>>>;

/// How far the scan of one shard has got. Further is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scanned {
    /// Whether it has ended.
    pub is_whole: bool,
    /// How many it has copied.
    pub keys: u64,
}

/// What an operator chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Setting {
    /// `file:///a/shared/folder` or `s3://bucket/prefix`.
    pub url: String,
    /// How far back a restore can go.
    pub keep_ms: u64,
}

/// What `PUT /v1/archive` takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Order {
    /// As in [`Setting`].
    pub url: String,
    /// The same. With none, an archive keeps what it did, and a new one 30 days.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep_ms: Option<u64>,
    /// As in [`Seen`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

/// What `DELETE /v1/archive` takes as its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Seen {
    /// The [`Status::revision`] that its sender saw, so that a call which is late undoes no later one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    /// End the [guard](crate::guard) even if the archive cannot be reached to tell the standby.
    #[serde(default, skip_serializing_if = "is_default")]
    pub abandon_standby: bool,
}

impl From<&Setting> for Order {
    fn from(Setting { url, keep_ms }: &Setting) -> Self {
        Self { url: url.clone(), keep_ms: Some(*keep_ms), revision: None }
    }
}

/// How far one tenure's uploads have got. All of it only rises, so reports may come in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uploaded {
    /// All that it will ever commit up to the end of this tick is durable, and in the archive.
    pub closed: Option<Tick>,
    /// It may trim what it committed up to here, uploaded or not, so its end would leave a gap.
    pub exposed: Option<Tick>,
}

/// From a tenure, or from whoever uploads the tail of one that is retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Where it uploads to.
    pub timeline: Timeline,
    /// Whose transactions.
    pub tenure: Tenure,
    /// The tick that its clock is in.
    pub tick: Tick,
    /// What it has done, and would like to expose.
    pub uploaded: Uploaded,
    /// The closed ticks that have segments, each with whether it was left well after its end.
    pub segments: Vec<(Tick, bool)>,
}

/// A consistent state: the cut before, and the segments of one more tick.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// By the store's wall clock. No transaction in it began later. It may lack some that began much
    /// earlier, after the time until which it is [whole](Progress::whole_ms).
    pub unix_ms: u64,
    /// Those that have segments.
    pub tenures: BTreeSet<Tenure>,
    /// The one that was current.
    pub deployment: DeploymentId,
    /// Its horizon is past every id that had been forgotten.
    pub id_window: IdWindow,
}

/// A time that cannot be restored to, and of which the feed may lack commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Gap {
    /// The time until which the last cut before it is whole, in Unix milliseconds.
    pub from_ms: u64,
    /// The first that can be restored after it, once there is one.
    pub to_ms: Option<u64>,
    /// For people.
    pub reason: String,
}

/// What `GET /v1/archive` gives. Times are in Unix milliseconds, by the store's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Status {
    /// `None` while it is off.
    pub url: Option<String>,
    /// How far back it keeps things.
    pub keep_ms: Option<u64>,
    /// The first cut that can be restored.
    pub earliest_ms: Option<u64>,
    /// The time until which the last is whole.
    pub latest_ms: Option<u64>,
    /// How long ago that was, or else how long ago the archive was started.
    pub lag_ms: Option<u64>,
    /// How many keys the next base has so far, while one is being made.
    pub scanned_keys: Option<u64>,
    /// The latest few, oldest first.
    pub gaps: Vec<Gap>,
    /// The workers whose uploads the next cut has been waiting for.
    pub waiting_for: Vec<String>,
    /// Why it vouches for no time at all: the archive is not at its URL, or another cluster wrote it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub trouble: Option<String>,
    /// Whether the cluster serves only under a [lease](crate::guard), since it has a standby.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_guarded: bool,
    /// How often it has been started or stopped. A worker fills it in.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revision: Option<u64>,
}

impl Status {
    /// Whether the latest cuts can be restored.
    pub fn has_base(&self) -> bool {
        self.latest_ms.is_some() && self.gaps.iter().all(|gap| gap.to_ms.is_some())
    }

    /// Whether it says that any of these times can be restored.
    pub fn offers_any_of(&self, times: &Gap) -> bool {
        let Some((earliest_ms, latest_ms)) = self.earliest_ms.zip(self.latest_ms) else {
            return false;
        };
        let first_ms = earliest_ms.max(times.from_ms + 1);
        let last_ms = times.to_ms.map_or(latest_ms, |to_ms| latest_ms.min(to_ms.saturating_sub(1)));
        let covers = |gap: &Gap| gap.from_ms < first_ms && gap.to_ms.is_none_or(|it| it > last_ms);
        first_ms <= last_ms && !self.gaps.iter().any(covers)
    }
}

/// All that the store knows of the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Progress {
    /// For operators.
    pub status: Status,
    /// How often the setting has been changed.
    pub settings: u64,
    /// Empty until the cluster has been [named](ArchiveRequest::Name).
    pub owner: String,
    /// `None` while it is off.
    pub archiving: Option<Archiving>,
    /// The timeline's last cut that is in the archive.
    pub written: Option<Tick>,
    /// The next few after that, if they are resolved. Once there is [`ArchiveRequest::Resolved`], only
    /// that gives them, so no earlier release can write a cut without its portions.
    pub resolved: Vec<(Tick, Cut)>,
    /// Of those cuts' segments.
    #[serde(default, skip_serializing_if = "is_default")]
    pub portions: ReportedPortions,
    /// For each of those cuts, the time until which it is *whole*: it has every transaction that began
    /// earlier. That is before its date if the store stalled.
    #[serde(default, skip_serializing_if = "is_default")]
    pub whole_ms: BTreeMap<Tick, u64>,
    /// How many shards the base that is being made has all of.
    pub scanned_shards: usize,
    /// How far this cluster has followed another's.
    pub standby: Following,
    /// The store's wall clock.
    pub wall_ms: u64,
    /// Who has kept the archive.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lineage: Lineage,
    /// The rival that this cluster may succeed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub predecessor: Option<Predecessor>,
    /// The last that was [announced](ArchiveRequest::Announce) since the archive was turned on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub next_head: Option<NextHead>,
}

crate::self_describing!(Progress);

impl Archiving {
    /// No transaction that had begun when this was made is in a later tick (rule 19).
    pub fn tick_max(&self) -> Tick {
        Tick::at(self.clock_ms).next()
    }
}
