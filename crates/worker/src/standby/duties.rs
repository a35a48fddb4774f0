//! Which of a standby's work this worker does. Two that do the same at once do no harm.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_protocol::archive::{ArchiveRequest, Status};
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::standby::{Followed, LANES, Promotion, StandbyRequest};
use tokio::time::sleep;

use super::source::Source;
use super::{crossing, lanes, leading, orders, seat};
use crate::archive::progress::tell;
use crate::inbox::Standing;
use crate::loader::{Loader, begin_at_every_shard};
use crate::shell::Shell;

const PAUSE: Duration = Duration::from_secs(1);

#[derive(PartialEq)]
struct Duty {
    load: Load,
    followed: Followed,
    /// Whoever has the first leads.
    lanes: Vec<u64>,
}

fn duty(Standing { view, tenure, .. }: &Standing) -> Option<Duty> {
    let load = view.load.as_deref();
    let load = load.filter(|it| matches!(it.stage, LoadStage::Loading | LoadStage::Ending))?;
    let place = view.live().position(|member| Some(member.tenure) == *tenure)?;
    let lanes: Vec<_> = (place as u64..LANES).step_by(view.live().count()).collect();
    (!lanes.is_empty()).then_some(Duty { load: load.clone(), followed: Followed::of(load)?, lanes })
}

pub(crate) async fn follow(shell: Arc<Shell>) {
    tokio::join!(do_duties(&shell), seat::keep_once_promoted(&shell));
}

async fn do_duties(shell: &Shell) {
    let mut standing = shell.standing.subscribe();
    loop {
        let due = standing.wait_for(|now| duty(now).is_some()).await;
        let Some(due) = due.ok().and_then(|now| duty(&now)) else { return };
        tokio::select! {
            () = async { drop(standing.wait_for(|now| duty(now).as_ref() != Some(&due)).await) } => {}
            _ = insist(shell, || perform(shell, &due)) => {}
            () = watch(shell), if due.lanes[0] == 0 => {}
        }
        *shell.uploads.status.lock() = None;
    }
}

async fn perform(shell: &Shell, duty: &Duty) -> Result<Infallible, Problem> {
    let (Duty { load, followed, lanes }, leads) = (duty, duty.lanes[0] == 0);
    if load.is_in_doubt() {
        if leads {
            crossing::begin_again(shell, followed, load.token).await?;
        }
    } else if load.stage == LoadStage::Loading {
        let mut source = Source::open(shell, followed, load.token).await?;
        // One that opens again has asked for its promotion while it was in doubt.
        if source.following().await.promotion > Promotion::Unasked {
            source = source.sparing(begin_at_every_shard(shell).await?.ended);
        }
        tokio::select! {
            () = lanes::load(&source, lanes) => {}
            () = leading::lead(&source), if leads => {}
        }
    } else if leads {
        Loader { shell, by: None }.open(load.clone(), LoadStage::Ended).await?;
    }
    std::future::pending().await
}

/// Repeats `work` until it succeeds, and tells each failure as the standby's trouble.
pub(super) async fn insist<T, Work: Future<Output = Result<T, Problem>>>(
    shell: &Shell,
    work: impl Fn() -> Work,
) -> T {
    loop {
        let message = match work().await {
            Ok(done) => return done,
            Err(Problem { message, .. }) => message,
        };
        tracing::warn!("the standby is falling behind: {message}");
        shell.uploads.failures.inc();
        tell(shell, ArchiveRequest::Standby(StandbyRequest::Trouble(message))).await;
        sleep(PAUSE).await;
    }
}

/// Its lag raises the archive's alert.
async fn watch(shell: &Shell) {
    loop {
        let lag_ms = orders::status(shell).await.ok().and_then(|status| status.lag_ms);
        *shell.uploads.status.lock() = Some(Status { lag_ms, ..Status::default() });
        sleep(PAUSE).await;
    }
}
