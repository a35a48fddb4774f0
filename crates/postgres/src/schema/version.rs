//! The [cluster version](leaseflow_protocol::version) on PostgreSQL.
//!
//! Every worker replays the meta log, so each is a replica, and must stop at an entry that it cannot
//! read. Each shard also has the version in its tables, so that a worker which lacks it is refused
//! before it writes anything, even if the shard with the log has been restored from before an upgrade.

use std::sync::atomic::{AtomicU32, Ordering};

use leaseflow_protocol::compat::Unreadable;
use leaseflow_protocol::version::{ClusterVersion, Versions};
use tokio::sync::SetOnce;

use crate::Error;
use crate::database::Database;
use crate::error::in_shard;
use crate::schema::identity::is_unused;
use crate::schema::migrations;
use crate::session::Session;

/// What all of one worker's connections know of versions.
pub(crate) struct Versioning {
    /// The last that this worker speaks.
    pub newest: ClusterVersion,
    /// The latest that it has seen in the tables.
    in_force: AtomicU32,
    /// Why it can go no further.
    pub halt: SetOnce<Error>,
}

impl Versioning {
    /// Refuses a cluster of a later version than this worker speaks. It writes nothing.
    pub(crate) async fn check(databases: &[Database], own: Versions) -> Result<(), Error> {
        for (index, database) in (0..).zip(databases) {
            let surveying = async { migrations::survey(&mut database.connect().await?).await };
            check_speaks(own, surveying.await.map_err(in_shard(index))?.0)?;
        }
        Ok(())
    }

    /// Applies the migrations that any shard lacks. A cluster that no worker has used is given this
    /// worker's newest version.
    pub(crate) async fn open(databases: &[Database], own: Versions) -> Result<Self, Error> {
        let mut in_force = None;
        for (index, database) in (0..).zip(databases) {
            let opening = async {
                let mut session = database.connect().await?;
                if let (version, true) = migrations::survey(&mut session).await? {
                    return Ok(version);
                }
                let first = match in_force {
                    Some(version) => version,
                    None if is_unused(&mut session).await? => own.newest,
                    None => ClusterVersion::BASE,
                };
                migrations::apply(&mut session, first).await?;
                Ok(migrations::survey(&mut session).await?.0)
            };
            let version = opening.await.map_err(in_shard(index))?;
            check_speaks(own, version)?;
            in_force = in_force.max(Some(version));
        }
        let in_force = in_force.unwrap_or(ClusterVersion::BASE).0.into();
        Ok(Self { newest: own.newest, in_force, halt: SetOnce::new() })
    }

    pub(crate) fn in_force(&self) -> ClusterVersion {
        ClusterVersion(self.in_force.load(Ordering::Relaxed))
    }

    /// Call it once every shard has been [raised](raise).
    pub(crate) fn enforce(&self, version: ClusterVersion) {
        self.in_force.fetch_max(version.0, Ordering::Relaxed);
    }

    /// Fails every later call too. A worker that went on renewing would keep its keys, and never hear
    /// of a deploy or a revocation.
    pub(crate) fn halt(&self, why: Unreadable) -> Error {
        let error = Error::Refused(format!("the membership service's log {why}"));
        self.halt.set(error.clone()).ok();
        error
    }
}

/// Has one shard refuse workers that lack `version`.
pub(crate) async fn raise(session: &mut Session, version: ClusterVersion) -> Result<(), Error> {
    let script = format!(
        "select leaseflow.check_copy();
        update leaseflow.meta_checkpoint set cluster_version = greatest(cluster_version, {version})"
    );
    session.run_script(&script).await?;
    migrations::survey(session).await.map(drop)
}

fn check_speaks(own: Versions, version: ClusterVersion) -> Result<(), Error> {
    let cluster = Versions { oldest: version, newest: version.max(ClusterVersion::BASE) };
    own.meet("this worker", cluster, "the cluster").map_err(Error::Refused)
}
