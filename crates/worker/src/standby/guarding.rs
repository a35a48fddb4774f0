//! The primary's side of the [guard](leaseflow_protocol::guard), which [`Guardian`] decides.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_archive::{Archive, Error};
use leaseflow_promotion::{GUARD_REQUEST_INTERVAL_MS, Guardian, PULSE_INTERVAL_MS, Ward};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::guard::{Guard, GuardRequest, Marks};
use leaseflow_protocol::load::REPLACED;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::Archiving;
use tokio::time::{sleep, timeout};

use crate::archive::progress::{POLL_INTERVAL, tell};
use crate::clock::steady_ms;
use crate::inbox::Standing;
use crate::shell::Shell;

const INTERVAL: Duration = Duration::from_millis(PULSE_INTERVAL_MS);
/// An archive that is out of reach must still be possible to stop.
const LIFT_TIMEOUT: Duration = Duration::from_secs(4);

async fn change(shell: &Shell, request: GuardRequest) {
    tell(shell, ArchiveRequest::Guard(request)).await;
}

/// A duty of the archive's keeper.
pub(crate) async fn keep(shell: &Shell, archiving: &Archiving) -> Result<Infallible, Error> {
    let mut guardian = Guardian::default();
    let mut listed: Option<(Marks, u64)> = None;
    loop {
        if shell.config.is_drill || shell.is_replaced() {
            sleep(INTERVAL).await;
            continue;
        }
        let (archive, now_ms) = (shell.uploads.reach(archiving).await?, steady_ms());
        let (request, view) =
            (archive.guard_request().await?, shell.standing.borrow().view.clone());
        // A listing is dear, so a cluster that has no standby makes only one.
        let has_standby = request.is_some() || view.guard.is_some();
        listed.take_if(|(_, ms)| has_standby && now_ms >= *ms + GUARD_REQUEST_INTERVAL_MS);
        let (marks, _) = match listed {
            Some(listed) => listed,
            None => *listed.insert((archive.guard_marks().await?, now_ms)),
        };
        match guardian.poll(now_ms, view.guard_in_force(), (request.as_deref(), marks)) {
            Ward::Rest => sleep(INTERVAL).await,
            ward => {
                carry_out(shell, archiving, ward).await?;
                listed = None;
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}

/// It writes only where this cluster's head is, so a copy never vouches for the live cluster.
async fn carry_out(shell: &Shell, archiving: &Archiving, ward: Ward) -> Result<(), Error> {
    let open = || shell.uploads.open(archiving);
    match ward {
        Ward::Rest => {}
        Ward::Raise(after) => change(shell, GuardRequest::Raise(after)).await,
        Ward::Mark(number) => {
            if is_heard(shell, archiving, number).await {
                open().await?.mark_guard(number).await?;
                tracing::info!("this cluster has a standby, so it now serves only under a lease");
            }
        }
        Ward::Withdraw => open().await?.withdraw_guard_request().await?,
        Ward::Lift(number) => {
            if open().await?.lift_guard(number).await? {
                change(shell, GuardRequest::Lift(number)).await;
                tracing::warn!("no standby asks for a guard any more, so it is lifted");
            }
        }
    }
    Ok(())
}

async fn is_heard(shell: &Shell, archiving: &Archiving, number: u64) -> bool {
    let Ok(view) = shell.current_view().await else { return false };
    let heard = Request::Meta(MetaRequest::Heard(view.revision));
    view.guard_in_force().is_some_and(|it| it.number == number && it.url == archiving.url)
        && shell.ask_store(heard).await == Reply::Behind(Vec::new())
}

/// Call it before the archive turns itself off. The store may have gone back to before its guard.
pub(crate) async fn recall(shell: &Shell, archive: &Archive) -> Result<(), Error> {
    if !shell.config.is_drill && archive.guard_marks().await?.is_guarded() {
        change(shell, GuardRequest::Raise(0)).await;
    }
    Ok(())
}

async fn lift_in_archive(guard: &Guard) -> Result<bool, Error> {
    let lift =
        async { Archive::open_as(&guard.url, &guard.owner).await?.lift_guard(guard.number).await };
    let late = |_| Error::Unavailable(format!("{} did not answer", guard.url));
    timeout(LIFT_TIMEOUT, lift).await.map_err(late)?
}

/// Tells the standby that `guard` ends, for `archive stop`. Gives what the store may then be told.
pub(crate) async fn release(
    shell: &Shell,
    guard: &Guard,
    may_abandon: bool,
) -> Result<GuardRequest, Problem> {
    let refused = |message| Err(Problem::new(Code::BadRequest, message));
    // The guard in a drill's store is the live cluster's, and so is its archive.
    let lifted = if shell.config.is_drill { Ok(true) } else { lift_in_archive(guard).await };
    match lifted {
        Ok(true) => Ok(GuardRequest::Lift(guard.number)),
        Ok(false) => refused(REPLACED.to_owned()),
        Err(_) if may_abandon => Ok(GuardRequest::Abandon(guard.number)),
        Err(error) => refused(format!(
            "a standby counts on this cluster's lease, and cannot be told that it ends: {error}; \
             make sure that the standby has not been promoted and never will be, and add \
             --abandon-standby"
        )),
    }
}

/// The oldest worker tells the archive of a guard that was abandoned, as soon as it can.
pub(crate) async fn tell_of_abandoned(shell: Arc<Shell>) {
    let duty = |Standing { view, tenure, .. }: &Standing| {
        let is_oldest = view.live().next().is_some_and(|oldest| Some(oldest.tenure) == *tenure);
        view.guard.clone().filter(|it| it.is_abandoned && is_oldest && !shell.config.is_drill)
    };
    let mut standing = shell.standing.subscribe();
    loop {
        let due = standing.wait_for(|now| duty(now).is_some()).await;
        let Some(guard) = due.ok().and_then(|now| duty(&now)) else { return };
        let tell = async {
            Archive::open_as(&guard.url, &guard.owner).await?.mark_lifted(guard.number).await
        };
        match tell.await {
            Ok(()) => change(&shell, GuardRequest::Lift(guard.number)).await,
            Err(error) => tracing::debug!("the abandoned standby has yet to be told: {error}"),
        }
        sleep(INTERVAL).await;
    }
}
