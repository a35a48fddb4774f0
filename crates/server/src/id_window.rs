//! Changing how long ids are kept, for the whole cluster.

use leaseflow_protocol::IdWindow;
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use crate::shell::{Shell, misfit};

/// Gives the window as it then stands, which is another's if two were set at once.
pub(crate) async fn set(shell: &Shell, window: IdWindow) -> Result<IdWindow, Problem> {
    let revision = shell.current_view().await?.revision;
    match shell.ask_store(Request::Meta(MetaRequest::SetIdWindow { window, revision })).await {
        Reply::View(view) => Ok(view.id_window),
        _ => Err(misfit()),
    }
}
