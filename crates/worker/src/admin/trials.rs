//! Beginning, changing and ending a [trial](leaseflow_protocol::trial), and reporting on it.
//!
//! The store adds the workers' findings up. So they outlast a worker, and it is the store that
//! stops a trial which has failed.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::access::wrong_or_revoked;
use leaseflow_protocol::membership::{DeploymentId, Member};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::trial::{DIFFERENCES_MAX, Findings, TrialRequest, TrialState, TrialStatus};
use leaseflow_protocol::version::ClusterVersion;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::deployments::await_served;
use super::rollout::{self, ROLLOUT_POLL_INTERVAL};
use crate::peers::SampleClient;
use crate::reads::catching_up::WORKERS_AT_ONCE_MAX;
use crate::shell::{Shell, misfit};
use crate::stats::trial::TrialTally;

const REPORT_PAUSE_MIN: Duration = Duration::from_millis(100);
/// So the store gets about a hundred reports a second at most, however many workers there are.
const REPORT_PAUSE_PER_WORKER: Duration = Duration::from_millis(10);
/// How many differences all the workers' reports have together, in one round.
const REPORTED_DIFFERENCES_MAX: usize = 4 * DIFFERENCES_MAX;

/// Gives the latest trial, as `request` has left it.
pub(crate) async fn ask(
    shell: &Shell,
    request: TrialRequest,
) -> Result<Option<Box<TrialStatus>>, Problem> {
    match shell.ask_store(Request::Meta(MetaRequest::Trial(Box::new(request)))).await {
        Reply::Trial(status) => Ok(status),
        Reply::Revoked => Err(wrong_or_revoked()),
        _ => Err(misfit()),
    }
}

/// Returns once every live worker has loaded the trial, or it has ended.
pub(crate) async fn begin(shell: &Shell, request: TrialRequest) -> Result<DeploymentId, Problem> {
    let id = match shell.ask_store(Request::Meta(MetaRequest::Trial(Box::new(request)))).await {
        Reply::Deployed(id) => id,
        Reply::Refused(problem) => return Err(problem),
        Reply::Revoked => return Err(wrong_or_revoked()),
        _ => return Err(misfit()),
    };
    let is_loading = |it: Box<TrialStatus>| it.trial.deployment == id && !it.loading.is_empty();
    while ask(shell, TrialRequest::Status).await?.is_some_and(is_loading) {
        sleep(ROLLOUT_POLL_INTERVAL).await;
    }
    Ok(id)
}

/// Returns once every worker goes by the new share.
pub(crate) async fn set(
    shell: &Shell,
    (id, percent): (DeploymentId, u8),
    request: TrialRequest,
) -> Result<Box<TrialStatus>, Problem> {
    let status = expect(id, ask(shell, request).await?, &[TrialState::Open])?;
    if status.trial.percent != percent {
        let message =
            format!("the share was set to {}% meanwhile, and stays", status.trial.percent);
        return Err(Problem::new(Code::BadRequest, message));
    }
    rollout::complete(shell).await.map(|()| status)
}

/// Returns once every worker serves the deployment that ended the trial.
pub(crate) async fn end(
    shell: &Shell,
    (id, promotes): (DeploymentId, bool),
    request: TrialRequest,
) -> Result<Box<TrialStatus>, Problem> {
    use TrialState::{Failed, Promoted, Stopped};
    let states: &[_] = if promotes { &[Promoted] } else { &[Stopped, Failed] };
    let status = expect(id, ask(shell, request).await?, states)?;
    await_served(shell, status.ended_by.ok_or_else(misfit)?).await.map(|()| status)
}

fn expect(
    id: DeploymentId,
    status: Option<Box<TrialStatus>>,
    states: &[TrialState],
) -> Result<Box<TrialStatus>, Problem> {
    let why = match status.filter(|status| status.trial.deployment == id) {
        Some(status) if states.contains(&status.state) => return Ok(status),
        Some(status) if status.state == TrialState::Promoted => "has been promoted",
        Some(status) if status.state == TrialState::Failed => "has stopped itself",
        Some(_) => "has been stopped",
        None => "is not the latest",
    };
    let message = format!("trial {} {why}, so nothing changed; see `leaseflow trial status`", id.0);
    Err(Problem::new(Code::BadRequest, message))
}

/// Sends this worker's findings of one trial to the store.
pub(crate) struct Reporter {
    tally: Arc<TrialTally>,
    /// The last report's number, and the tenure that it was of. It is locked while one is on its way.
    last: tokio::sync::Mutex<(u64, Option<Tenure>)>,
}

impl Reporter {
    /// Returns once the store has all that was found before this call. `false` if there is no tenure.
    async fn report(&self, shell: &Shell) -> bool {
        let (sequence, known_as) = &mut *self.last.lock().await;
        let Some(tenure) = shell.standing.borrow().tenure else { return false };
        let mut findings = self.tally.take();
        findings.latest_differences.truncate(REPORTED_DIFFERENCES_MAX.div_ceil(workers(shell)));
        if known_as.replace(tenure) != Some(tenure) || findings != Findings::default() {
            *sequence += 1;
            let (deployment, sequence) = (self.tally.trial.deployment, *sequence);
            let report = TrialRequest::Report { deployment, tenure, sequence, findings };
            shell.ask_store(Request::Meta(MetaRequest::Trial(Box::new(report)))).await;
        }
        true
    }
}

fn workers(shell: &Shell) -> usize {
    shell.standing.borrow().view.live().count().max(1)
}

/// Reports until no sandbox has the trial, and all that it found is with the store.
pub(crate) async fn keep_reporting(shell: Arc<Shell>, tally: Arc<TrialTally>) {
    let reporter = Arc::new(Reporter { tally, last: Default::default() });
    *shell.trial_reporter.lock() = Arc::downgrade(&reporter);
    loop {
        let is_over = Arc::strong_count(&reporter.tally) == 1;
        if reporter.report(&shell).await && is_over {
            return;
        }
        sleep(REPORT_PAUSE_MIN + REPORT_PAUSE_PER_WORKER * workers(&shell) as u32).await;
    }
}

/// Says whether the store now has all that this worker had found.
pub(crate) async fn report_here(shell: &Arc<Shell>) -> bool {
    let Some(reporter) = shell.trial_reporter.lock().upgrade() else { return true };
    let ((tell, told), own) = (oneshot::channel(), shell.clone());
    // A caller that gives up must not drop the findings that have been taken.
    shell.tasks.spawn(async move { _ = tell.send(reporter.report(&own).await) });
    told.await.unwrap_or(false)
}

/// Returns once the store has all that any live worker had found. The caller bounds the wait.
pub(crate) async fn hear_from_all(shell: &Arc<Shell>) -> Result<(), Problem> {
    let view = shell.current_view().await?;
    let waits = Vec::from_iter(view.live().map(|member| hear_from(shell, member)));
    stream::iter(waits).buffer_unordered(WORKERS_AT_ONCE_MAX).try_collect().await
}

async fn hear_from(shell: &Arc<Shell>, member: &Member) -> Result<(), Problem> {
    let (Member { tenure, profile, .. }, mut client) = (member, SampleClient::default());
    if profile.program.versions.newest < ClusterVersion::CHECKED_TRIALS {
        let why = format!(
            "{} runs an earlier release, which cannot be asked for its findings; upgrade it",
            profile.name
        );
        return Err(Problem::new(Code::UpgradePending, why));
    }
    loop {
        let (is_own, has_ended) = {
            let standing = shell.standing.borrow();
            (standing.tenure == Some(*tenure), standing.view.has_ended(*tenure))
        };
        let has_reported = match is_own {
            true => report_here(shell).await,
            false => has_ended || client.report_trial(shell, member).await == Some(true),
        };
        if has_reported {
            return Ok(());
        }
        sleep(REPORT_PAUSE_MIN).await;
    }
}
