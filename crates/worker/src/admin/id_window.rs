//! Changing how long ids are kept, for the whole cluster.

use leaseflow_engine::Expired;
use leaseflow_protocol::IdWindow;
use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use crate::admin::rollout;
use crate::shell::{Shell, misfit};

/// Keeps the horizon behind the lower bound on the time, since it never falls. With `floor_ms`, it is
/// the window's length behind that bound, and no earlier than the floor.
pub(crate) async fn dated(
    shell: &Shell,
    window: IdWindow,
    floor_ms: Option<u64>,
) -> Result<IdWindow, Problem> {
    let floor = IdWindow { horizon_ms: floor_ms.unwrap_or(window.horizon_ms), ..window };
    let length_ms = floor_ms.and(window.length_ms);
    let is_new = floor.horizon_ms > shell.standing.borrow().view.id_window.horizon_ms;
    if !is_new && length_ms.is_none() {
        return Ok(floor);
    }
    let (queues, host) = (&shell.queues, shell.host());
    let Expired { through_ms, doubtful_ms, .. } =
        queues.settle(&host, queues.expired(&host).await).await?;
    if is_new && floor.horizon_ms > through_ms {
        let message = "that horizon is in the cluster's future; check the clock that it came from";
        let is_in_doubt = Some(floor.horizon_ms) <= doubtful_ms;
        return Err(if is_in_doubt {
            Expired::in_doubt()
        } else {
            Problem::new(Code::BadRequest, message)
        });
    }
    let trailing_ms = length_ms.map_or(0, |it| through_ms.saturating_sub(it));
    Ok(IdWindow { horizon_ms: floor.horizon_ms.max(trailing_ms), ..window })
}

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
