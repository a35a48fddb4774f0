//! Keeping a new incarnation from taking a shard that a running one still uses.
//!
//! A worker that names a copy of one shard, and the others themselves, sees just what it would after
//! a restore of that one. Its succession would stop the live workers, and move their last commits
//! into the copy. The difference is that the old incarnation is still *whole*: all its shards answer.
//!
//! So each worker leaves a heartbeat in every shard for as long as that is so, and none joins while
//! another incarnation's is recent. Not even an operator's code overrules that. While no
//! worker is running, it is `topology` that stops the mistake.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use leaseflow_protocol::store::RecordRequest;
use tokio::time::sleep;

use crate::binding::Binding;
use crate::calls::batch::Batch;
use crate::database::Database;
use crate::error::in_shard;
use crate::pool::Pool;
use crate::{Config, Error};

const INTERVAL: Duration = Duration::from_secs(1);
/// A heartbeat is recent for so many times a worker's patience with one shard.
const LIFETIME_IN_PATIENCES: f64 = 5.0;
/// A few may still arrive after their incarnation has ended.
const RIVAL_BEATS_MAX: usize = 6;
/// A copy of the row is of another life. The server's clock may have been set either way.
const FIND_RIVAL: &str = "select beat_at from leaseflow.heartbeat \
    where incarnation <> all ($1) and life = current_setting('leaseflow.life') \
    and abs(date_part('epoch', now() - beat_at)) < $2";

/// Takes a pool for each shard. Renewals go only to the first, and a restore check believes a deposed
/// primary. So these calls may also be the only way to hear of a new one at the others.
pub(crate) async fn keep_beating(pools: Vec<&Pool>) -> Infallible {
    loop {
        // The last round's answers would not do, since this worker may have been paused.
        let touch = |pool: &&Pool| pool.call(Batch::Records(RecordRequest::Read(Vec::new())));
        if join_all(pools.iter().map(touch)).await.iter().all(Result::is_ok) {
            join_all(pools.iter().map(|pool| pool.call(Batch::Heartbeat))).await;
        }
        sleep(INTERVAL).await;
    }
}

/// Waits until no other incarnation's heartbeat is recent, and is refused if one goes on.
pub(crate) async fn outlast_rivals(
    databases: &[Database],
    bindings: &[Binding],
    config: &Config,
) -> Result<(), Error> {
    for (index, (database, binding)) in (0..).zip(databases.iter().zip(bindings)) {
        outlast_rival(database, binding, config).await.map_err(in_shard(index))?;
    }
    Ok(())
}

async fn outlast_rival(
    database: &Database,
    binding: &Binding,
    config: &Config,
) -> Result<(), Error> {
    let mut session = database.connect_bound(binding).await?;
    let own = [binding.incarnation].into_iter().chain(config.predecessor);
    let own: Vec<_> = own.map(|incarnation| incarnation.to_string()).collect();
    let lifetime = config.patience.as_secs_f64() * LIFETIME_IN_PATIENCES;
    let mut beats = Vec::<SystemTime>::new();
    while let Some(row) = session.call(FIND_RIVAL, &[&own, &lifetime]).await?.pop() {
        beats.push(row.try_get(0)?);
        beats.dedup();
        if beats.len() > RIVAL_BEATS_MAX {
            let reason = "running workers use it with another copy of some other shard; for a \
                          drill, name copies of all the shards, and after a restore, stop the old \
                          servers first";
            return Err(Error::Refused(reason.to_owned()));
        }
        sleep(INTERVAL).await;
    }
    Ok(())
}
