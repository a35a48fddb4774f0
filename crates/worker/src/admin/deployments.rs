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
use leaseflow_protocol::membership::{DeploymentId, Note};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_runtime::{Bundle, Limits, LoadError, Sandbox};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::admin::rollout::ROLLOUT_POLL_INTERVAL;
use crate::inbox::{Deployment, Input};
use crate::shell::{Shell, ask, misfit};

const RELOAD_PAUSE: Duration = Duration::from_secs(1);

/// Loads each deployment that a view names.
pub(crate) async fn follow(shell: Arc<Shell>) {
    let mut standing = shell.standing.subscribe();
    loop {
        let serving = shell.deployment.borrow().id;
        let newer = standing.wait_for(|standing| standing.view.deployment > serving).await;
        let id = newer.map(|standing| standing.view.deployment).expect("the shell has the sender");
        match load(&shell, id).await {
            Ok(workflows) => {
                tracing::info!("serving deployment {}: {}", id.0, workflows.join(", "));
                shell.deployment.send_replace(Deployment { id, workflows });
                shell.tell_engine(Input::Deployed(id));
            }
            Err(reason) => {
                tracing::error!("cannot serve deployment {}, and will try again: {reason}", id.0);
                sleep(RELOAD_PAUSE).await;
            }
        }
    }
}

async fn load(shell: &Shell, id: DeploymentId) -> Result<Vec<String>, String> {
    let Reply::Code(Some(code)) = shell.ask_store(Request::Meta(MetaRequest::Code(id))).await
    else {
        return Err("the store no longer has its code".to_owned());
    };
    let sandboxes = shell.sandboxes.clone();
    let (log_console, traces) = (shell.config.log_console, shell.config.traces);
    off_the_runtime(move || {
        let bundle = Bundle::decode(&code).map_err(|error| error.to_string())?;
        sandboxes.switch(id, &bundle, log_console, traces).map_err(|error| error.to_string())
    })
    .await
}

/// Loads `code` and throws it away, to name its workflows.
/// `permit` lasts as long as the loading, even if the caller gives up.
pub(crate) async fn try_out(
    code: Value,
    limits: Limits,
    permit: OwnedSemaphorePermit,
) -> Result<Vec<String>, Problem> {
    off_the_runtime(move || {
        let _permit = permit;
        let bundle = Bundle::decode(&code)
            .map_err(|error| Problem::new(Code::BadRequest, error.to_string()))?;
        let sandbox = Sandbox::load(&bundle, limits).map_err(|error| {
            let ours = matches!(error, LoadError::System(_));
            Problem::new(if ours { Code::Unavailable } else { Code::BadRequest }, error.to_string())
        })?;
        Ok(sandbox.workflows())
    })
    .await
}

/// Waits until this worker serves `current` or something newer. Names that deployment, unless it
/// has a workflow which is not among these.
pub(crate) async fn check_none_is_removed(
    shell: &Shell,
    current: DeploymentId,
    workflows: &[String],
) -> Result<DeploymentId, Problem> {
    let mut served = shell.deployment.subscribe();
    let served = served.wait_for(|it| it.id >= current).await.expect("the shell has the sender");
    let removed: Vec<&str> = served
        .workflows
        .iter()
        .filter(|name| !workflows.contains(name))
        .map(|name| &**name)
        .collect();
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

/// Gives a new deployment this release's rules, even if the previous release compiled it.
/// Bytes that are no bundle are left for [`try_out`] to refuse.
pub(crate) fn as_new(code: Value) -> Value {
    Bundle::decode(&code).map_or(code, |bundle| bundle.marked_as_new().encode())
}

/// Makes `code` current, and waits until every worker serves it or something newer.
/// `None` if it was to replace a deployment that is no longer current, and so did nothing.
pub(crate) async fn publish(
    shell: &Shell,
    code: Value,
    note: Note,
    replaces: Option<DeploymentId>,
    by: Option<TokenHash>,
) -> Result<Option<DeploymentId>, Problem> {
    if shell.is_replaced() {
        return Err(Problem::new(Code::BadRequest, REPLACED));
    }
    let request =
        Request::Meta(MetaRequest::Deploy { code, nonce: rand::random(), note, replaces, by });
    let id = match shell.ask_store(request).await {
        Reply::Deployed(id) => id,
        Reply::Done => return Ok(None),
        Reply::Revoked => return Err(wrong_or_revoked()),
        _ => return Err(misfit()),
    };
    // One that has been given up on can still commit, on the old code, until it is sealed.
    while shell.current_view().await?.members.iter().any(|member| member.serving < id) {
        sleep(ROLLOUT_POLL_INTERVAL).await;
    }
    Ok(Some(id))
}

pub(crate) async fn list(shell: &Shell) -> Result<Deployments, Problem> {
    match shell.ask_store(Request::Meta(MetaRequest::Deployments)).await {
        Reply::Deployments(deployments) => {
            Ok(Deployments { deployments, store_incarnation: shell.store_incarnation() })
        }
        _ => Err(misfit()),
    }
}

/// The code of an earlier deployment, to publish again.
pub(crate) async fn code_of(store: &dyn Store, id: DeploymentId) -> Result<Value, Problem> {
    let Reply::Code(code) = ask(store, Request::Meta(MetaRequest::Code(id))).await else {
        return Err(misfit());
    };
    let advice = "see `leaseflow deployments` for those that it has";
    let message = format!("the store has no code for deployment {}; {advice}", id.0);
    code.ok_or_else(|| Problem::new(Code::BadRequest, message))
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
