//! Publishing code to the cluster, and following what is published.
//!
//! The engine hears of a deployment only once every thread here serves it, and tells the
//! membership service once all that ran on older code is durable. So when a view says that all
//! serve it, no older code will commit.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_protocol::Value;
use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::admin::Deployments;
use leaseflow_protocol::load::REPLACED;
use leaseflow_protocol::membership::{DeploymentId, Note, View};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_protocol::trial::{Trial, TrialRequest};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::workflow::Runner;
use leaseflow_runtime::{Bundle, Limits, LoadError, Sandbox};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::admin::rollout::ROLLOUT_POLL_INTERVAL;
use crate::admin::trials;
use crate::inbox::{Deployment, Input};
use crate::shell::{Shell, ask, misfit};
use crate::threads::sandboxes::Sandboxes;

const RELOAD_PAUSE: Duration = Duration::from_secs(1);

/// Loads each deployment that a view names, and each trial. One task does both, so that no trial
/// can be loaded after the deployment that ended it.
pub(crate) async fn follow(shell: Arc<Shell>) {
    let (mut standing, mut tried) = (shell.standing.subscribe(), DeploymentId(0));
    loop {
        let serving = shell.deployment.borrow().id;
        let is_untried = |trial: &Trial| trial.deployment > tried.max(serving);
        let has_news = |view: &View| {
            view.deployment > serving || view.trial.as_deref().is_some_and(is_untried)
        };
        let newer = standing.wait_for(|standing| has_news(&standing.view)).await;
        let view = newer.map(|standing| standing.view.clone()).expect("the shell has the sender");
        let trial = view.trial.as_deref().filter(|_| view.deployment <= serving);
        let id = trial.map_or(view.deployment, |trial| trial.deployment);
        let loaded = match trial.cloned() {
            Some(trial) => serve_trial(&shell, trial).await.map(|()| tried = id),
            None => serve(&shell, &view).await.map(|trial| tried = tried.max(trial)),
        };
        if let Err(reason) = loaded {
            tracing::error!("cannot serve deployment {}, and will try again: {reason}", id.0);
            sleep(RELOAD_PAUSE).await;
        }
    }
}

/// Gives the number of the trial that it has loaded too, or 0.
async fn serve(shell: &Arc<Shell>, view: &View) -> Result<DeploymentId, String> {
    let (id, log_console, traces) =
        (view.deployment, shell.config.log_console, shell.config.traces);
    let switch = move |it: &Sandboxes, bundle: &Bundle| it.switch(id, bundle, log_console, traces);
    let workflows = load(shell, id, switch).await?;
    tracing::info!("serving deployment {}: {}", id.0, workflows.join(", "));
    // First, or a worker that has just started would make runs of its share that nobody counts.
    let tried = match view.trial.as_deref() {
        Some(trial) if serve_trial(shell, trial.clone()).await.is_ok() => trial.deployment,
        _ => DeploymentId(0),
    };
    shell.deployment.send_replace(Deployment { id, workflows });
    shell.tell_engine(Input::Deployed(id));
    Ok(tried)
}

async fn serve_trial(shell: &Arc<Shell>, trial: Trial) -> Result<(), String> {
    let (id, log_console, traces) =
        (trial.deployment, shell.config.log_console, shell.config.traces);
    let add =
        move |it: &Sandboxes, bundle: &Bundle| it.add_trial(trial, bundle, log_console, traces);
    let tally = load(shell, id, add).await?;
    tracing::info!("loaded trial {}", id.0);
    shell.tasks.spawn(trials::keep_reporting(shell.clone(), tally));
    Ok(())
}

async fn load<T: Send + 'static>(
    shell: &Shell,
    id: DeploymentId,
    install: impl FnOnce(&Sandboxes, &Bundle) -> Result<T, LoadError> + Send + 'static,
) -> Result<T, String> {
    let Reply::Code(Some(code)) = shell.ask_store(Request::Meta(MetaRequest::Code(id))).await
    else {
        return Err("the store no longer has its code".to_owned());
    };
    let sandboxes = shell.sandboxes.clone();
    off_the_runtime(move || {
        let bundle = Bundle::decode(&code).map_err(|error| error.to_string())?;
        install(&sandboxes, &bundle).map_err(|error| error.to_string())
    })
    .await
}

/// What some code serves.
pub(crate) struct Names {
    /// With the queries.
    pub(crate) workflows: Vec<String>,
    queries: Vec<String>,
}

/// Loads `code` and throws it away, to name its workflows.
/// `permit` lasts as long as the loading, even if the caller gives up.
pub(crate) async fn try_out(
    code: Value,
    limits: Limits,
    permit: OwnedSemaphorePermit,
) -> Result<Names, Problem> {
    off_the_runtime(move || {
        let _permit = permit;
        let bundle = Bundle::decode(&code)
            .map_err(|error| Problem::new(Code::BadRequest, error.to_string()))?;
        let load = |bundle: &Bundle| {
            Sandbox::load(bundle, limits).map_err(|error| {
                let ours = matches!(error, LoadError::System(_));
                Problem::new(
                    if ours { Code::Unavailable } else { Code::BadRequest },
                    error.to_string(),
                )
            })
        };
        // Version 26's rules would take a plain counter, and then abort each of its runs.
        if !limits.is_accepted && bundle.is_from_before_version_27() {
            load(&bundle.clone().marked_as_new())?;
        }
        let sandbox = load(&bundle)?;
        let workflows = sandbox.workflows();
        let queries = workflows.iter().filter(|name| sandbox.is_query(name)).cloned().collect();
        Ok(Names { workflows, queries })
    })
    .await
}

/// Waits until this worker serves `current` or something newer. Names that deployment, unless it
/// has a workflow which `new` lacks, or has only as a query.
pub(crate) async fn check_none_is_removed(
    shell: &Shell,
    current: DeploymentId,
    new: &Names,
) -> Result<DeploymentId, Problem> {
    let mut served = shell.deployment.subscribe();
    let served =
        served.wait_for(|it| it.id >= current).await.expect("the shell has the sender").clone();
    let loaded = shell.sandboxes.any_shared();
    let loss_of = |name: &String| match new.workflows.contains(name) {
        true => (new.queries.contains(name) && !loaded.is_query(name))
            .then(|| format!("{name} (which becomes a query)")),
        false => Some(name.clone()),
    };
    let removed = Vec::from_iter(served.workflows.iter().filter_map(loss_of));
    if removed.is_empty() {
        return Ok(served.id);
    }
    let message = format!(
        "this would remove {}, which clients and timers may still call, so nothing was deployed; \
         if that is meant, pass --allow-removing",
        removed.join(", ")
    );
    Err(Problem::new(Code::BadRequest, message))
}

/// Gives a new deployment the rules of the cluster's version, which all its workers know, whichever
/// release compiled it. Bytes that are no bundle are left for [`try_out`] to refuse.
pub(crate) fn as_new(code: Value, version: ClusterVersion) -> Value {
    let mark = match version >= ClusterVersion::MODULE_STATE {
        true => Bundle::marked_as_new,
        false => Bundle::marked_for_version_26,
    };
    Bundle::decode(&code).map_or(code, |bundle| mark(bundle).encode())
}

/// Refuses code that was accepted, by another cluster, under rules that this one lacks.
pub(crate) fn check_rules(code: &[u8], version: ClusterVersion) -> Result<(), Problem> {
    if Bundle::decode(code).is_ok_and(|it| !it.is_from_before_version_27()) {
        version.require(ClusterVersion::MODULE_STATE, "this deployment")?;
    }
    Ok(())
}

/// Makes `code` current, and waits until every worker serves it or something newer.
/// `None` if it was to replace a deployment that is no longer current, and so did nothing.
/// An open trial makes it fail, unless it `stops_a_trial`.
pub(crate) async fn publish(
    shell: &Shell,
    code: Value,
    note: Note,
    replaces: Option<DeploymentId>,
    by: Option<TokenHash>,
    stops_a_trial: bool,
) -> Result<Option<DeploymentId>, Problem> {
    if shell.is_replaced() {
        return Err(Problem::new(Code::BadRequest, REPLACED));
    }
    let (view, nonce) = (shell.current_view().await?, rand::random());
    let request = match view.trial.filter(|_| !stops_a_trial) {
        Some(open) => return Err(open.refusal()),
        // Only the store can tell whether one has begun since.
        None if !stops_a_trial && view.version >= ClusterVersion::CHECKED_TRIALS => {
            MetaRequest::Trial(Box::new(TrialRequest::DeployUnlessOpen {
                code,
                nonce,
                note,
                replaces,
                by,
            }))
        }
        None => MetaRequest::Deploy { code, nonce, note, replaces, by },
    };
    let id = match shell.ask_store(Request::Meta(request)).await {
        Reply::Refused(problem) => return Err(problem),
        Reply::Deployed(id) => id,
        Reply::Done => return Ok(None),
        Reply::Revoked => return Err(wrong_or_revoked()),
        _ => return Err(misfit()),
    };
    await_served(shell, id).await.map(|()| Some(id))
}

/// Waits until every worker serves `id` or something newer.
pub(crate) async fn await_served(shell: &Shell, id: DeploymentId) -> Result<(), Problem> {
    // One that has been given up on can still commit, on the old code, until it is sealed.
    while shell.current_view().await?.members.iter().any(|member| member.serving < id) {
        sleep(ROLLOUT_POLL_INTERVAL).await;
    }
    Ok(())
}

pub(crate) async fn list(shell: &Shell) -> Result<Deployments, Problem> {
    match shell.ask_store(Request::Meta(MetaRequest::Deployments)).await {
        Reply::Deployments(deployments) => {
            Ok(Deployments { deployments, store_incarnation: shell.store_incarnation() })
        }
        _ => Err(misfit()),
    }
}

/// The code of a deployment that has been current, to publish again.
pub(crate) async fn earlier_code(shell: &Shell, id: DeploymentId) -> Result<Value, Problem> {
    // An open trial has a later number, and only its promotion may make it current.
    let current = shell.current_view().await?.deployment;
    if id > current { Err(no_code(id)) } else { code_of(&*shell.store, id).await }
}

pub(crate) async fn code_of(store: &dyn Store, id: DeploymentId) -> Result<Value, Problem> {
    let Reply::Code(code) = ask(store, Request::Meta(MetaRequest::Code(id))).await else {
        return Err(misfit());
    };
    code.ok_or_else(|| no_code(id))
}

fn no_code(id: DeploymentId) -> Problem {
    let advice = "see `leaseflow deployments` for those that it has";
    let message = format!("the store has no code for deployment {}; {advice}", id.0);
    Problem::new(Code::BadRequest, message)
}

pub(crate) async fn off_the_runtime<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and this task with it.
        Err(Err(_)) => std::future::pending().await,
    }
}
