//! The objects that can be written again at any time, since the store has what they say.
//!
//! They seldom change, so each is also written again with every base. No object that a restore needs
//! is then much older than the oldest base, and a bucket's rule for old objects spares them all.

use leaseflow_archive::{Archive, Error, Name, Start, unless_lost};
use leaseflow_protocol::Value;
use leaseflow_protocol::archive::Status;
use leaseflow_protocol::archive::claim::Head;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::time::{Tick, Timeline};

use crate::shell::Shell;

pub(super) fn start(first: Tick, status: &Status) -> Start {
    let reason = status.gaps.last().map_or("the archive was started", |gap| &gap.reason);
    Start { first, reason: reason.to_owned() }
}

/// Says whether the archive then has the code. The store keeps only the latest few.
pub(super) async fn save_code(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
    id: DeploymentId,
) -> Result<bool, Error> {
    let code: Option<Value> = match shell.ask_store(Request::Meta(MetaRequest::Code(id))).await {
        Reply::Code(Some(code)) => Some(code),
        _ => unless_lost(archive.get(timeline, Name::Code(id)).await)?.flatten(),
    };
    let is_saved = code.is_some();
    archive.put(timeline, Name::Code(id), [code]).await.map(|()| is_saved)
}

/// Gives their revision. It writes nothing if that is `known`.
pub(super) async fn save_tokens(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
    known: Option<u64>,
) -> Result<Option<u64>, Error> {
    let Reply::Tokens(tokens) = shell.ask_store(Request::Meta(MetaRequest::Tokens { known })).await
    else {
        return Ok(known);
    };
    let revision = tokens.revision;
    archive.put(timeline, Name::Tokens(revision), [tokens]).await.map(|()| Some(revision))
}

/// Makes them all new.
pub(super) async fn renew(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
) -> Result<(), Error> {
    archive.change_identity(archive.identity().await?).await?;
    if let Some(start) = unless_lost(archive.get::<Start>(timeline, Name::Start).await)? {
        archive.put(timeline, Name::Start, [start]).await?;
    }
    if let Some(head) = unless_lost(archive.get::<Head>(timeline, Name::FirstHead).await)? {
        archive.put(timeline, Name::FirstHead, [head]).await?;
    }
    let deployment = shell.standing.borrow().view.deployment;
    if deployment > DeploymentId(0) {
        save_code(shell, archive, timeline, deployment).await?;
    }
    save_tokens(shell, archive, timeline, None).await.map(drop)
}

/// Writes the tokens and the timeline's start, if they are lost.
pub(super) async fn mend(
    shell: &Shell,
    archive: &Archive,
    timeline: Timeline,
    status: &Status,
) -> Result<(), Error> {
    if archive.tokens().await.is_err_and(|error| error.is_loss()) {
        save_tokens(shell, archive, timeline, None).await?;
    }
    if archive.loss_of(timeline, Name::Start).await?.is_some()
        && let Some(&first) = archive.bases(timeline).await?.first()
    {
        archive.put(timeline, Name::Start, [start(first, status)]).await?;
    }
    Ok(())
}
