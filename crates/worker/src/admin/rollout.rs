//! Waiting until a change that views carry is in force at every worker.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{JournalRequest, MetaRequest, Reply, Request};
use tokio::time::sleep;

use crate::shell::{Shell, misfit};

pub(crate) const ROLLOUT_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Returns once every tenure has heeded the view as it is now, or is sealed. The caller bounds the wait.
///
/// One that has been expired can commit until it is sealed. To retire it takes every record group,
/// which a revocation in an outage must not wait for. So it is sealed from here too.
pub(crate) async fn complete(shell: &Shell) -> Result<(), Problem> {
    let heard = Request::Meta(MetaRequest::Heard(shell.current_view().await?.revision));
    let mut sealed = BTreeSet::new();
    loop {
        let Reply::Behind(mut behind) = shell.ask_store(heard.clone()).await else {
            return Err(misfit());
        };
        let view = shell.standing.borrow().view.clone();
        behind.retain(|tenure| !sealed.contains(tenure));
        if behind.is_empty() {
            return Ok(());
        }
        behind.retain(|tenure| view.has_ended(*tenure));
        let seal = async |tenure| {
            let reply = shell.store.call(Request::Journal(tenure, JournalRequest::Seal)).await;
            matches!(reply, Ok(Reply::Journal { sealed: true, .. })).then_some(tenure)
        };
        sealed.extend(join_all(behind.into_iter().map(seal)).await.into_iter().flatten());
        sleep(ROLLOUT_POLL_INTERVAL).await;
    }
}
