//! Changing how long ids are kept, for the whole cluster.

use leaseflow_protocol::IdWindow;
use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use crate::admin::rollout;
use crate::shell::{Shell, misfit};

/// Waits until every worker enforces the window, and gives it as it then stands,
/// which is another's if two were set at once, or one was since the revision `seen`.
pub(crate) async fn set(
    shell: &Shell,
    window: IdWindow,
    seen: Option<u64>,
    by: Option<TokenHash>,
) -> Result<IdWindow, Problem> {
    let view = shell.current_view().await?;
    if view.is_standby() {
        let message = "a standby has its primary's id window; set it there, or after the promotion";
        return Err(Problem::new(Code::BadRequest, message));
    } else if view.is_replaced() {
        return Err(Problem::new(Code::BadRequest, view.why_closed()));
    }
    let revision = view.revision.min(seen.unwrap_or(u64::MAX));
    let request = Request::Meta(MetaRequest::SetIdWindow { window, revision, by });
    match shell.ask_store(request).await {
        Reply::View(view) => rollout::complete(shell).await.map(|()| view.id_window),
        Reply::Revoked => Err(wrong_or_revoked()),
        _ => Err(misfit()),
    }
}
