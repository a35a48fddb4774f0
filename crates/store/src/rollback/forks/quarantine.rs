//! Quarantining the data of a node that has a replica whose log is not its group's.
//!
//! A fork is found in one group, but a node's data goes as a whole. So it goes only when nobody wants
//! the log of any replica that has stopped, and the other nodes have all that the rest have committed.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::raft::context::Context;
use crate::raft::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn discard_settled_forks(
    context: &Context,
    replicas: impl Fn() -> Vec<Arc<Replica>>,
) -> io::Result<Infallible> {
    loop {
        sleep(CHECK_INTERVAL).await;
        if settled_fork(replicas()).is_none() {
            continue;
        }
        let ends = replicas().iter().filter_map(|replica| replica.last_commit()).collect();
        let (directory, me) = (context.directory.copy(), context.identity.index);
        // Another may be found meanwhile.
        if directory.has_all_of(me, &ends).await
            && let Some(reason) = settled_fork(replicas())
        {
            context.disk.condemn(reason);
            return std::future::pending().await;
        }
    }
}

/// Why some replica has stopped, if the log of none that has is wanted.
fn settled_fork(mut stopped: Vec<Arc<Replica>>) -> Option<String> {
    stopped.retain(|replica| replica.fork().reason().is_some());
    let reason = stopped.first()?.fork().reason()?;
    stopped.iter().all(|replica| replica.fork().is_settled()).then(|| reason.to_owned())
}
