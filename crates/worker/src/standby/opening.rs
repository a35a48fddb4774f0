//! Giving a standby its queues and its settings, once every part is loaded.
//!
//! Any of it may be done twice, or after the cluster is open. Records then get the same writes with
//! the same stamps, and each setting is a compare-and-set against a view of a closed cluster.

use futures::future;
use leaseflow_archive::{Name, Part};
use leaseflow_engine::Requeue;
use leaseflow_net::access::{issuers, tokens};
use leaseflow_promotion::ending;
use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::membership::{Note, View};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::Promotion;
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::{AfterImage, IdWindow, Key, Space, Value};
use parking_lot::Mutex;

use super::reopening;
use super::source::{SET_ASIDE, Source};
use crate::loader::Loader;
use crate::shell::Shell;

const CHUNKS: &str = "c/";

pub(super) async fn open(source: &Source<'_>, parts: u64) -> Result<(), Problem> {
    let Source { shell, archive, followed, .. } = source;
    let cut = source.reach(followed.cut_of(parts)).await?;
    let following = source.following().await;
    let is_whole = following.promotion == Promotion::Concluded { is_whole: true };
    if let Err(error) =
        archive.put(followed.timeline, Name::Opened, [(followed.cut_of(parts), is_whole)]).await
    {
        tracing::warn!("the archive will not say where this standby opened: {error}");
    }
    let tenures = requeue(source, parts).await?;
    // Otherwise it has had them, and they may have been changed since.
    if followed.opening.is_none() {
        take_settings(source, &cut).await?;
    }
    let loaded = (*followed, source.token_of(parts));
    while let View { load: Some(load), .. } = shell.current_view().await?
        && let Some(next) = ending(&load, loaded, &following)
    {
        Loader { shell, by: None }.replace(next, tenures).await?;
    }
    Ok(())
}

async fn take_settings(source: &Source<'_>, cut: &Cut) -> Result<(), Problem> {
    let Source { shell, archive, followed, .. } = source;
    set_id_window(shell, cut.id_window).await?;
    if let Some(code) = archive.code(followed.timeline, cut.deployment).await? {
        deploy(shell, code).await?;
    }
    let mut theirs = archive.tokens().await?;
    if archive.was_stopped().await? {
        tracing::warn!(
            "leaving out the primary's tokens, which a stopped archive cannot vouch for"
        );
        theirs.tokens.clear();
        theirs.issuers.clear();
    }
    if shell.current_view().await?.is_standby() {
        tokens::make_way_for(&*shell.store, &theirs).await;
    }
    issuers::inherit(&*shell.store, &theirs).await?;
    tokens::add_restored(&*shell.store, &theirs.tokens, None).await
}

/// It sets it at least once, so that no earlier setting that is still on its way can follow.
async fn set_id_window(shell: &Shell, window: IdWindow) -> Result<(), Problem> {
    let mut view = shell.current_view().await?;
    while view.is_standby() {
        let set = MetaRequest::SetIdWindow { window, revision: view.revision, by: None };
        shell.ask_store(Request::Meta(set)).await;
        view = shell.current_view().await?;
        let IdWindow { length_ms, horizon_ms } = view.id_window;
        if length_ms == window.length_ms && horizon_ms >= window.horizon_ms {
            break;
        }
    }
    Ok(())
}

async fn deploy(shell: &Shell, code: Value) -> Result<(), Problem> {
    loop {
        let view = shell.current_view().await?;
        let deploy = Request::Meta(MetaRequest::Deploy {
            code: code.clone(),
            nonce: rand::random(),
            note: Note { message: "the primary's, at the promotion".to_owned(), ..Note::default() },
            replaces: Some(view.deployment),
            by: None,
        });
        if !view.is_standby() || shell.ask_store(deploy).await != Reply::Done {
            return Ok(());
        }
    }
}

/// Gives how many tenures the queues name. Outboxes are read before chunks, and deleted only when
/// they have become chunks, so whoever does this finds the same messages.
///
/// One that opens again links nothing, since an index that was spared would count a chunk twice. The
/// check of the queues, which follows every load, links those that no index has.
async fn requeue(source: &Source<'_>, parts: u64) -> Result<u32, Problem> {
    let damaged = || Problem::new(Code::BadRequest, "a queue is damaged");
    let (mut outboxes, mut requeue) = (Vec::new(), Requeue::default());
    if source.is_reopening() {
        outboxes = reopening::outboxes(source, parts).await?;
    } else {
        scan(source, SET_ASIDE, |key, value| {
            outboxes.push((key.name()[SET_ASIDE.len()..].to_owned(), value));
        })
        .await?;
        scan(source, CHUNKS, |key, value| drop(requeue.chunk(key.name(), Some(&value)))).await?;
    }
    let aside = outboxes.iter().map(|(name, _)| Key::joined(Space::Queue, [SET_ASIDE, name]));
    let deletions = aside.map(|key| (key, None)).collect();
    let chunks = requeue.outboxes(outboxes).ok_or_else(damaged)?;
    let (links, tenures) =
        if source.is_reopening() { Default::default() } else { requeue.finish() };
    // One above the last cut's.
    let version = (2 + source.followed.cut_of(parts).0 - source.followed.after.0) as u32;
    for writes in [chunks, links, deletions] {
        let mut part = Part::new(version, []);
        writes.iter().for_each(|write| part.load(write));
        for batch in part.batches {
            source.write((parts, version), batch.into_writes().map(Ok)).await?;
        }
    }
    Ok(tenures)
}

async fn scan(
    source: &Source<'_>,
    prefix: &str,
    take: impl FnMut(Key, Value) + Send,
) -> Result<(), Problem> {
    let take = Mutex::new(take);
    let take_page = |images: Vec<AfterImage>| {
        let pairs = images.into_iter().filter_map(|it| Some((it.key, it.record.value?)));
        pairs.for_each(|(key, value)| take.lock()(key, value));
        future::ok(())
    };
    source.scan((Space::Queue, prefix), take_page).await
}
