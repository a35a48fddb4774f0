//! Cluster versions, which let a cluster be upgraded one node at a time.
//!
//! A cluster has one version, as in CockroachDB. A program reads all that any earlier release
//! stored, but writes and sends only what the cluster's version allows, so the previous program can
//! run beside it, or be put back. These always hold:
//!
//! - The version only rises, and only once every node speaks the next.
//! - Each entry of a replicated log names its version. A state machine goes by that, and never by
//!   its own program's, so replicas agree.
//! - A process that meets a version which it does not speak stops, and never guesses.
//!
//! Old layouts are in [`compat`](crate::compat). `CONTRIBUTING.md` says how to change a format.

use std::sync::OnceLock;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::problem::{Code, Problem};

/// What a cluster may store and send. A feature has a constant here while any code depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Of whatever names no version. It is read, and never spoken.
    pub const UNVERSIONED: Self = Self(19);
    /// Control types describe themselves. A cluster has this once a later program has opened it.
    pub const BASE: Self = Self(20);
    /// Most renewals are sent and logged as a [`Heartbeat`](crate::membership::Heartbeat).
    pub const HEARTBEATS: Self = Self(21);
    /// A value may have a deadline.
    pub const EXPIRY: Self = Self(22);
    /// The store keeps rows that were written once in files of their own, and snapshots have those.
    pub const GENERATIONS: Self = Self(22);
    /// The store heals itself, and its nodes vouch for one that has stopped cleanly.
    pub const HEALING: Self = Self(22);
    /// Store nodes tell workers when their disks are nearly full.
    pub const FULL_DISKS: Self = Self(22);
    /// Commits can be [timed](crate::time), [archived](crate::archive) and [loaded](crate::load).
    pub const ARCHIVE: Self = Self(22);
    /// A segment's portions are reported to the store with it.
    pub const REPORTED_PORTIONS: Self = Self(23);
    /// An archive has a [head](crate::archive::claim), and what it is found to lack becomes a gap.
    pub const AUDITS: Self = Self(23);
    /// Each zone leads its share of the journals, and a worker may choose a tenure in its own.
    pub const ZONES: Self = Self(22);
    /// A view says whether [ids are stored with quotes](crate::membership::View::has_quoted_ids).
    pub const QUOTED_IDS: Self = Self(23);
    /// Each incarnation has a [salt](crate::membership::View::salt), and checks the queues.
    pub const SALTS: Self = Self(23);
    /// A [standby](crate::standby) crosses gaps, and its ids' horizon is only its primary's. A load
    /// begins again if the store may have gone back.
    pub const HANDSHAKE: Self = Self(23);
    /// A table keeps the fingerprints of the entries that each member is not known to have.
    pub const BACKLOGS: Self = Self(23);
    /// Workers' clocks bound the store's time, a value may be [sheltered](crate::expiry::sheltered),
    /// and the clock of events' leases does not go back with the store.
    pub const TIME_BOUNDS: Self = Self(23);
    /// Cuts are dated by the workers' clocks while the store's has gone back, and a standby takes
    /// none for later than its own clock.
    pub const STEADY_DATES: Self = Self(24);
    /// A store node's marker keeps the deposits that it holds, and the groups that it has joined.
    pub const MARKER_NOTES: Self = Self(24);
    /// The store remembers that a node which was removed has been added again.
    pub const READMISSIONS: Self = Self(24);
    /// Store nodes tell workers when their reserve of disk is nearly spent.
    pub const SPENT_RESERVES: Self = Self(24);
    /// A restore's batches are [requests of their own](crate::store::RecordRequest::Load).
    pub const FENCED_LOADS: Self = Self(25);
    /// A tenure names its zone, and a [silent zone](crate::store::MetaRequest::ReportSilentZone)
    /// is expired in one step.
    pub const SILENT_ZONES: Self = Self(26);
    /// The store [asks for a second host's clock](crate::store::Reply::LoneClock) after a restart.
    pub const SECOND_CLOCKS: Self = Self(26);
    /// A primary that has a standby serves only under a lease, by its [guard](crate::guard).
    pub const GUARDS: Self = Self(26);
    /// A new store notes which [creation](crate::membership::View::creation) it is.
    pub const CREATIONS: Self = Self(26);
    /// `archive start` names [the rival](crate::archive::claim::Predecessor) that a store may succeed,
    /// and a keeper announces [each head](crate::archive::claim::NextHead).
    pub const PREDECESSORS: Self = Self(26);
    /// The note of a check of the queues names [what it checked](crate::membership::Checked).
    pub const NAMED_CHECKS: Self = Self(26);
    /// Several cuts are written at once, so an archive's readers look for a hole among the last.
    pub const OVERLAPPING_CUTS: Self = Self(26);
    /// The store keeps the time until which each cut is [whole](crate::archive::Progress::whole_ms).
    pub const WHOLE_DATES: Self = Self(27);
    /// A token may have an end, a maker and prefixes. There are issuers, and an audit log.
    pub const CREDENTIALS: Self = Self(26);
    /// New code may be given a [trial](crate::trial).
    pub const TRIALS: Self = Self(26);
    /// A crowded store's clients open streams on a standing connection to each node.
    pub const STREAMS: Self = Self(26);
    /// A candidate asks for a vote on the connection of its pre-vote.
    pub const ONE_DIAL_ELECTIONS: Self = Self(26);
    /// The store refuses a plain deploy while a trial is open, and a check of a trial asks every worker.
    pub const CHECKED_TRIALS: Self = Self(27);
    /// A new deployment's own code may not change what its module had when it loaded.
    pub const MODULE_STATE: Self = Self(27);
    /// A store that goes on without some nodes gives up what only their placement maps say.
    pub const RULINGS: Self = Self(27);
    /// A worker says [which machine](crate::store::MachineId) its clock is on. A store that has stood
    /// still is not believed once its witness leaves, and the ids' horizon heeds the workers' clocks.
    pub const MACHINE_VOTES: Self = Self(27);
    /// The last release's. A worker serves no earlier one: it raises such a cluster to this first.
    pub const OLDEST_SERVED: Self = Self(26);
    /// The last of these.
    pub const NEWEST: Self = Self(27);

    /// Refuses `feature` unless this, the cluster's version, is the one `needed` or a later one.
    pub fn require(self, needed: Self, feature: &str) -> Result<(), Problem> {
        if self >= needed {
            return Ok(());
        }
        let message = format!(
            "{feature} needs cluster version {needed}, and this cluster is at {self}; upgrade \
             every node, and run `leaseflow upgrade finalize`"
        );
        Err(Problem::new(Code::UpgradePending, message))
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::UNVERSIONED
    }
}

/// The cluster versions that a process can take part in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[display("cluster versions {oldest} to {newest}")]
pub struct Versions {
    /// The first.
    pub oldest: ClusterVersion,
    /// The last.
    pub newest: ClusterVersion,
}

static OWN: OnceLock<Versions> = OnceLock::new();

impl Versions {
    /// All that this program has.
    pub const BUILT: Self = Self { oldest: ClusterVersion::BASE, newest: ClusterVersion::NEWEST };

    /// This process's.
    pub fn own() -> Self {
        *OWN.get_or_init(|| Self::BUILT)
    }

    /// Has this process behave as the release whose newest version was `newest`, so that upgrades
    /// can be tested with one program. Call it before anything else.
    pub fn limit_own(newest: ClusterVersion) {
        assert!(Self::BUILT.contains(newest), "this program does not have that version");
        OWN.set(Self { newest, ..Self::BUILT }).expect("no version has been used yet");
    }

    /// Whether `version` is among them.
    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Those that are left in a cluster which has shut out all before `floor`.
    pub fn from_floor(self, floor: ClusterVersion) -> Self {
        Self { oldest: self.oldest.max(floor), ..self }
    }

    /// Fails, and says what to do, unless the process called `name`, which speaks these, has a
    /// version in common with `other`.
    pub fn meet(self, name: &str, other: Self, other_name: &str) -> Result<(), String> {
        let (behind, newest, ahead, oldest) = if self.newest < other.oldest {
            (name, self.newest, other_name, other.oldest)
        } else if other.newest < self.oldest {
            (other_name, other.newest, name, self.oldest)
        } else {
            return Ok(());
        };
        Err(format!(
            "{behind} speaks no cluster version after {newest}, and {ahead} none before {oldest}; \
             run a later release as {behind}"
        ))
    }

    /// The same by the first number of a greeting. If it fails, the rest may have any layout.
    pub fn may_meet(
        self,
        name: &str,
        oldest: ClusterVersion,
        other_name: &str,
    ) -> Result<(), String> {
        let newest = if oldest < ClusterVersion::BASE { oldest } else { ClusterVersion(u32::MAX) };
        self.meet(name, Self { oldest, newest }, other_name)
    }
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[display("{release} ({versions})")]
pub struct Program {
    /// Such as `0.1.0`.
    pub release: String,
    /// What it speaks.
    pub versions: Versions,
}

impl Program {
    /// This release, if it spoke `versions`.
    pub fn speaking(versions: Versions) -> Self {
        Self { release: env!("CARGO_PKG_VERSION").to_owned(), versions }
    }

    /// For a table: the release, and its newest version.
    pub fn briefly(&self) -> String {
        format!("{}/{}", self.release, self.versions.newest)
    }

    /// One that is too old to say.
    pub fn unversioned() -> Self {
        let version = ClusterVersion::UNVERSIONED;
        Self {
            release: "unknown".to_owned(),
            versions: Versions { oldest: version, newest: version },
        }
    }
}

impl Default for Program {
    /// This process's.
    fn default() -> Self {
        Self::speaking(Versions::own())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn versions(oldest: u32, newest: u32) -> Versions {
        Versions { oldest: ClusterVersion(oldest), newest: ClusterVersion(newest) }
    }

    #[test]
    fn two_processes_meet_if_they_have_a_version_in_common_and_the_older_is_named_if_not() {
        assert_eq!(versions(20, 21).meet("a", versions(21, 22), "b"), Ok(()));
        assert!(versions(20, 21).meet("a", versions(22, 23), "b").unwrap_err().ends_with("as a"));
        assert!(versions(22, 23).meet("a", versions(20, 21), "b").unwrap_err().ends_with("as b"));
    }

    #[test]
    fn a_feature_waits_for_its_version() {
        let require = |at| ClusterVersion(at).require(ClusterVersion(22), "expiry");
        assert_eq!(require(21).unwrap_err().code, Code::UpgradePending);
        assert_eq!([require(22), require(23)], [Ok(()), Ok(())]);
    }
}
