//! Making sure that no run which is still waiting brings back a key that a reader leaves out.
//!
//! Every tenure makes a [cutoff](leaseflow_engine::Engine::cut_off), or is sealed. One that is only
//! silent must be waited for, since it may have run a renewal that its journal has yet to get.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_engine::{Cutoff, Expired};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::CLOCK_TOLERANCE_MS;
use leaseflow_protocol::membership::Member;
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{JournalRequest, Reply, Request};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::catching_up::{POLL_INTERVAL, WORKERS_AT_ONCE_MAX};
use crate::clock::steady_ms;
use crate::inbox::Input;
use crate::shell::Shell;

/// Before a worker that did not answer is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Waits until those deadlines have passed by every clock that agrees with this worker's. A cutoff
/// goes by its own worker's, so only a later one covers them.
pub(crate) async fn outwait_clocks(expired: Expired) {
    let left_ms = (expired.steady_ms + CLOCK_TOLERANCE_MS).saturating_sub(steady_ms());
    sleep(Duration::from_millis(left_ms)).await;
}

/// Returns once all that ran before the cutoffs is in the journals. The caller bounds the wait.
pub(crate) async fn cut_off(shell: &Shell) -> Result<(), Problem> {
    let view = shell.current_view().await?;
    let waits = Vec::from_iter(view.members.iter().map(|member| cut_off_at(shell, member)));
    stream::iter(waits).buffer_unordered(WORKERS_AT_ONCE_MAX).try_collect().await
}

async fn cut_off_at(shell: &Shell, member: &Member) -> Result<(), Problem> {
    let (tenure, idle) = (member.tenure, &shell.limits.reads.connections.0);
    let (mut client, mut made) = (idle.lock().remove(&tenure).unwrap_or_default(), None);
    loop {
        let (is_own, has_ended) = {
            let standing = shell.standing.borrow();
            (standing.tenure == Some(tenure), standing.view.has_ended(tenure))
        };
        if has_ended {
            let reply = shell.ask_store(Request::Journal(tenure, JournalRequest::Seal)).await;
            if matches!(reply, Reply::Journal { sealed: true, .. }) {
                return Ok(());
            }
        }
        let answer = match is_own {
            true => cut_off_here(shell, tenure, made).await,
            false => client.cut_off(shell, member, made).await,
        };
        match answer {
            Some((_, true)) => break,
            Some((cutoff, false)) => made = Some(cutoff),
            None => sleep(RETRY_PAUSE).await,
        }
        sleep(POLL_INTERVAL).await;
    }
    idle.lock().insert(tenure, client);
    Ok(())
}

/// See [`leaseflow_engine::Engine::cut_off`].
pub(crate) async fn cut_off_here(
    shell: &Shell,
    tenure: Tenure,
    made: Option<Cutoff>,
) -> Option<(Cutoff, bool)> {
    let (sender, receiver) = oneshot::channel();
    shell.tell_engine(Input::CutOff(tenure, made, sender));
    receiver.await.ok()?
}
