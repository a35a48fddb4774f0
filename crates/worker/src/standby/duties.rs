//! Which of a standby's work this worker does. Two that do the same at once do no harm.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_archive::Archive;
use leaseflow_protocol::archive::{ArchiveRequest, Status};
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::standby::{Followed, LANES, StandbyRequest};
use tokio::time::sleep;

use super::source::Source;
use super::{lanes, leading, orders};
use crate::archive::progress::tell;
use crate::inbox::Standing;
use crate::loader::Loader;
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
    let (shell, mut standing) = (&*shell, shell.standing.subscribe());
    loop {
        let due = standing.wait_for(|now| duty(now).is_some()).await;
        let Some(due) = due.ok().and_then(|now| duty(&now)) else { return };
        tokio::select! {
            () = async { drop(standing.wait_for(|now| duty(now).as_ref() != Some(&due)).await) } => {}
            () = insist(shell, || perform(shell, &due)) => {}
            () = watch(shell), if due.lanes[0] == 0 => {}
        }
        *shell.uploads.status.lock() = None;
    }
}

async fn perform(shell: &Shell, duty: &Duty) -> Result<Infallible, Problem> {
    let (Duty { load, followed, lanes }, leads) = (duty, duty.lanes[0] == 0);
    if load.stage == LoadStage::Loading {
        let archive = Archive::open_as(&followed.url, &followed.owner).await?;
        let source = &Source { shell, archive, followed, token: load.token };
        tokio::select! {
            () = insist(shell, || lanes::load(source, lanes)) => {}
            () = insist(shell, || leading::release(source)), if leads => {}
            () = insist(shell, || leading::tidy(source)), if leads => {}
        }
    } else if leads {
        Loader { shell, by: None }.open(load.clone(), LoadStage::Ended).await?;
    }
    std::future::pending().await
}

async fn insist<Work: Future<Output = Result<Infallible, Problem>>>(
    shell: &Shell,
    work: impl Fn() -> Work,
) {
    loop {
        let Err(Problem { message, .. }) = work().await;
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
