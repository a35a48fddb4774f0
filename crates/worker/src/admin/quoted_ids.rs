//! Finding out whether any id is stored under a name with quotes, which costs each run a claim.
//!
//! Only releases from before cluster versions made such names. So they can only have come with an
//! upgrade or a load, and each of those ends by looking.

use futures::future::try_join_all;
use leaseflow_protocol::Space;
use leaseflow_protocol::load::LoadStage;
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::version::ClusterVersion;

use crate::shell::{Shell, misfit};

/// Tells the membership service what it finds.
pub(crate) async fn look_for(shell: &Shell) -> Result<(), Problem> {
    let view = shell.current_view().await?;
    let load = view.load.unwrap_or_default();
    if view.version < ClusterVersion::QUOTED_IDS || load.stage == LoadStage::Loading {
        return Ok(());
    }
    let found = try_join_all(shell.store.layout().shards().map(|it| has_any(shell, it))).await?;
    let note =
        MetaRequest::NoteQuotedIds { has_any: found.contains(&true), load_revision: load.revision };
    shell.ask_store(Request::Meta(note)).await;
    Ok(())
}

async fn has_any(shell: &Shell, shard: Shard) -> Result<bool, Problem> {
    let mut cursor = None;
    loop {
        let scan = RecordRequest::Scan { space: Space::Id, prefix: '"'.into(), cursor };
        match shell.ask_store(Request::Records(shard, scan)).await {
            Reply::Page { images, cursor: next @ Some(_) } if images.is_empty() => cursor = next,
            Reply::Page { images, .. } => return Ok(!images.is_empty()),
            _ => return Err(misfit()),
        }
    }
}
