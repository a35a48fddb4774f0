//! Giving a standby its queues and its settings, once every part is loaded.
//!
//! Any of it may be done twice, or after the cluster is open. Records then get the same writes with
//! the same stamps, and each setting is a compare-and-set against a view of a closed cluster.

use leaseflow_archive::Part;
use leaseflow_engine::Requeue;
use leaseflow_net::access::tokens;
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::membership::Note;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::StandbyRequest;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request};
use leaseflow_protocol::{AfterImage, IdWindow, Key, Space, Value};
use parking_lot::Mutex;

use super::source::{SET_ASIDE, Source};
use crate::loader::Loader;
use crate::shell::{Shell, misfit};

const CHUNKS: &str = "c/";

pub(super) async fn open(source: &Source<'_>, parts: u64) -> Result<(), Problem> {
    let Source { shell, archive, followed, .. } = source;
    let cut = source.cut(followed.cut_of(parts)).await?;
    source.tell(StandbyRequest::Reached(cut.unix_ms)).await;
    let tenures = requeue(source, parts).await?;
    set_id_window(shell, cut.id_window).await?;
    if let Some(code) = archive.code(followed.timeline, cut.deployment).await? {
        deploy(shell, code).await?;
    }
    tokens::add_restored(&*shell.store, &archive.tokens().await?.tokens, None).await?;
    while let Some(load) = shell.current_view().await?.load
        && load.stage == LoadStage::Loading
    {
        let ending = Load { stage: LoadStage::Ending, token: source.token_of(parts), ..*load };
        Loader { shell, by: None }.replace(ending, tenures).await?;
    }
    Ok(())
}

pub(super) async fn set_id_window(shell: &Shell, window: IdWindow) -> Result<(), Problem> {
    loop {
        let view = shell.current_view().await?;
        let IdWindow { length_ms, horizon_ms } = view.id_window;
        if !view.is_closed() || length_ms == window.length_ms && horizon_ms >= window.horizon_ms {
            return Ok(());
        }
        let set = MetaRequest::SetIdWindow { window, revision: view.revision, by: None };
        shell.ask_store(Request::Meta(set)).await;
    }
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
        if !view.is_closed() || shell.ask_store(deploy).await != Reply::Done {
            return Ok(());
        }
    }
}

/// Gives how many tenures the queues name. Outboxes are read before chunks, and deleted only when
/// they have become chunks, so whoever does this finds the same messages.
async fn requeue(source: &Source<'_>, parts: u64) -> Result<u32, Problem> {
    let damaged = || Problem::new(Code::BadRequest, "a queue is damaged");
    let (mut outboxes, mut deletions, mut requeue) = (Vec::new(), Vec::new(), Requeue::default());
    scan(source.shell, SET_ASIDE, |key, value| {
        outboxes.push((key.name()[SET_ASIDE.len()..].to_owned(), value));
        deletions.push((key, None));
    })
    .await?;
    scan(source.shell, CHUNKS, |key, value| drop(requeue.chunk(key.name(), Some(&value)))).await?;
    let chunks = requeue.outboxes(outboxes).ok_or_else(damaged)?;
    let (links, tenures) = requeue.finish();
    // One above the last cut's.
    let version = (2 + parts - source.followed.pages) as u32;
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
    shell: &Shell,
    prefix: &str,
    take: impl FnMut(Key, Value) + Send,
) -> Result<(), Problem> {
    let take = &Mutex::new(take);
    let of_shard = |shard| async move {
        let mut next = Some(None);
        while let Some(cursor) = next {
            let scan =
                RecordRequest::Scan { space: Space::Queue, prefix: prefix.to_owned(), cursor };
            let Reply::Page { images, cursor } =
                shell.ask_store(Request::Records(shard, scan)).await
            else {
                return Err(misfit());
            };
            let pairs = images
                .into_iter()
                .filter_map(|AfterImage { key, record }| Some((key, record.value?)));
            pairs.for_each(|(key, value)| take.lock()(key, value));
            next = cursor.map(Some);
        }
        Ok(())
    };
    all_or_first_error(shell.store.layout().shards().map(of_shard)).await.map(drop)
}
