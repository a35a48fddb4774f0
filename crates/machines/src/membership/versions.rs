//! The membership service's part in an [upgrade](leaseflow_protocol::version).
//!
//! It knows what every worker speaks, so it can shut out the previous release in one step with
//! finding that none is left. A tenure that has ended still counts, since it may run until it is sealed.

use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::version::{ClusterVersion, Versions};

use super::Membership;

impl Membership {
    pub(crate) fn enter(&mut self, version: ClusterVersion) {
        if version > self.version {
            (self.version, self.version_floor) = (version, self.version_floor.max(version));
            // Revision 0 says that no worker has ever been here.
            if self.revision > 0 {
                self.revision += 1;
                self.expect_old_data();
            }
        }
    }

    /// An upgrade or a load may bring the ids and timers of any release, until a worker has looked.
    pub(crate) fn expect_old_data(&mut self) {
        if self.version >= ClusterVersion::QUOTED_IDS {
            (self.has_quoted_ids, self.has_unchecked_queues) = (true, true);
        }
    }

    pub(crate) fn note_no_quoted_ids(&mut self) {
        self.revision += u64::from(std::mem::take(&mut self.has_quoted_ids));
    }

    /// A worker must speak the cluster's version, and the one that it is about to have.
    pub(crate) fn check_versions(
        &self,
        Profile { name, program, .. }: &Profile,
    ) -> Result<(), Problem> {
        if self.version == ClusterVersion::UNVERSIONED {
            return Ok(());
        }
        let (version, floor) = (self.version, self.version_floor);
        if program.versions.oldest > version {
            let message = format!(
                "{name} runs {program}, and the cluster is at version {version}; upgrade it with an \
                 earlier release first, and run `leaseflow upgrade finalize`"
            );
            return Err(Problem::new(Code::UpgradePending, message));
        }
        let cluster = Versions { oldest: floor, newest: floor };
        let met = program.versions.meet(name, cluster, "the cluster");
        met.map_err(|message| Problem::new(Code::Unavailable, message))
    }

    pub(crate) fn raise_version_floor(&mut self, floor: ClusterVersion) -> Result<(), Problem> {
        if floor <= self.version_floor {
            return Ok(());
        }
        let mut profiles = self.members.values().map(|state| &state.member.profile);
        let message = match profiles.find(|profile| profile.program.versions.newest < floor) {
            Some(Profile { name, program, .. }) => format!("{name} still runs {program}"),
            // Nothing would then show that any program has that version.
            None if self.members.is_empty() => "no worker is running".to_owned(),
            None => {
                (self.version_floor, self.revision) = (floor, self.revision + 1);
                return Ok(());
            }
        };
        Err(Problem::new(Code::UpgradePending, message))
    }
}
