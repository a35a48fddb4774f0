//! Setting aside the data of a node that has a replica whose log is not its group's.
//!
//! A fork is found in one group, but a node's data goes as a whole. So it goes only when nobody wants
//! the log of any replica that has stopped, and the other nodes have all that the rest have committed.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Host;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Host {
    pub(super) async fn discard_settled_forks(self: Arc<Self>) -> io::Result<Infallible> {
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.settled_fork().is_none() {
                continue;
            }
            let ends = self.replicas().iter().filter_map(|replica| replica.last_commit()).collect();
            let (directory, me) = (self.context.directory.copy(), self.context.identity.index);
            // Another may be found meanwhile.
            if directory.has_all_of(me, &ends).await
                && let Some(reason) = self.settled_fork()
            {
                self.context.disk.condemn(reason);
                return std::future::pending().await;
            }
        }
    }

    /// Why some replica has stopped, if the log of none that has is wanted.
    fn settled_fork(&self) -> Option<String> {
        let mut stopped = self.replicas();
        stopped.retain(|replica| replica.fork().reason().is_some());
        let reason = stopped.first()?.fork().reason()?;
        stopped.iter().all(|replica| replica.fork().is_settled()).then(|| reason.to_owned())
    }
}
