//! Reading records for operators, without moving a lease.
//!
//! A record lags its holder's journal by a round of write-back. So a reader either
//! looks in that journal too, or first has every journal written back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use leaseflow_engine::{Redo, Scan, Split};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::admin::Lease;
use leaseflow_protocol::expiry::{deadline_of, is_tombstone};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{RecordRequest, Reply, Request, Store};
use leaseflow_protocol::{Key, Record, Tenure, Value};

use crate::shell::{Shell, ask, current_view, misfit};

/// A key that moves faster than it can be followed is reported where it was last seen.
const HANDOFFS_FOLLOWED_MAX: usize = 4;
const REDOS_AT_ONCE_MAX: usize = 8;
const REDO_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn lease(shell: &Shell, key: Key) -> Result<Lease, Problem> {
    let mut record = read(shell.store.as_ref(), &key).await?;
    for _ in 0..HANDOFFS_FOLLOWED_MAX {
        let Some(holder) = record.holder else { break };
        let journaled = last_journaled(shell, holder, &key).await?;
        // What was trimmed from the journal in the meantime is in the record.
        let stored = read(shell.store.as_ref(), &key).await?;
        let newest = std::cmp::max_by_key(journaled, stored, Record::stamp);
        let has_moved = newest.token > record.token;
        // An early release changes the holder, and not the token.
        record = std::cmp::max_by_key(record, newest, Record::stamp);
        if !has_moved {
            break;
        }
    }
    let mut name = None;
    if let Some(holder) = record.holder {
        let view = shell.current_view().await?;
        name = view.member(holder).map(|member| member.profile.name.clone());
    }
    let deadline_ms =
        deadline_of(key.space(), record.value.as_deref().filter(|it| !is_tombstone(it)));
    Ok(Lease { holder: name, token: record.token, deadline_ms })
}

pub(crate) async fn read(store: &dyn Store, key: &Key) -> Result<Record, Problem> {
    let shard = store.layout().shard_of(key);
    match ask(store, Request::Records(shard, RecordRequest::Read(vec![key.clone()]))).await {
        Reply::Records(mut records) => records.pop().ok_or_else(misfit),
        _ => Err(misfit()),
    }
}

/// With one call to each of their shards.
pub(crate) async fn read_all(
    store: &dyn Store,
    keys: &[Key],
) -> Result<BTreeMap<Key, Record>, Problem> {
    let mut by_shard = BTreeMap::<_, Vec<Key>>::new();
    for key in BTreeSet::from_iter(keys) {
        by_shard.entry(store.layout().shard_of(key)).or_default().push(key.clone());
    }
    let read = async |(shard, keys): (_, Vec<Key>)| match ask(
        store,
        Request::Records(shard, RecordRequest::Read(keys.clone())),
    )
    .await
    {
        Reply::Records(records) => Ok(keys.into_iter().zip(records)),
        _ => Err(misfit()),
    };
    Ok(all_or_first_error(by_shard.into_iter().map(read)).await?.into_iter().flatten().collect())
}

/// What a split key stands for, if its escrows have the values that `value_of` finds in their records.
pub(crate) async fn total(
    store: &dyn Store,
    (name, split): (&str, &Split),
    value_of: impl Fn(Record) -> Option<Value>,
) -> Result<Value, Problem> {
    let records =
        all_or_first_error(split.escrows(name).iter().map(|key| read(store, key))).await?;
    let escrows: Vec<_> = records.into_iter().map(value_of).collect();
    let is_whole = escrows.iter().all(|it| it.as_deref().is_some_and(|it| split.fits(it)));
    if !is_whole && current_view(store).await?.is_closed() {
        let message = format!("only a part of the key {name:?} is loaded yet; try again");
        return Err(Problem::new(Code::Unavailable, message));
    }
    Ok(split.total(escrows))
}

/// The default record if the journal's tail does not mention `key`.
async fn last_journaled(shell: &Shell, tenure: Tenure, key: &Key) -> Result<Record, Problem> {
    let (mut last, mut scan) = (Record::default(), Scan::default());
    let bytes = |reply: &Reply| match reply {
        Reply::Entries { entries, .. } => entries.iter().map(|(_, entry)| entry.len()).sum(),
        _ => 0,
    };
    while let Some(read) = scan.request() {
        let page = shell.ask_store(Request::Journal(tenure, read));
        let Reply::Entries { entries, end } = shell.limits.reads.journals.take(page, bytes).await
        else {
            return Err(misfit());
        };
        let images = scan.take(&entries, end).ok_or_else(misfit)?.into_iter();
        let records = images.filter(|image| image.key == *key).map(|image| image.record);
        last = records.fold(last, |last, record| std::cmp::max_by_key(last, record, Record::stamp));
    }
    Ok(last)
}

/// Puts every write that has been acknowledged so far into its record, with no help from the workers.
/// That is costly, so whatever clients can ask for [catches up](super::catching_up) instead.
pub(crate) async fn write_back_every_journal(store: &dyn Store) -> Result<(), Problem> {
    // A tenure that is not in this view either is written back or has acknowledged nothing.
    let members = current_view(store).await?.members;
    write_back_journals(store, members.iter().map(|member| member.tenure).collect()).await;
    Ok(())
}

pub(super) async fn write_back_journals(store: &dyn Store, tenures: Vec<Tenure>) {
    let each = |tenure| settle(store, Redo::new(tenure, store.layout().clone()));
    stream::iter(tenures).for_each_concurrent(REDOS_AT_ONCE_MAX, each).await;
}

pub(crate) async fn settle(store: &dyn Store, mut redo: Redo) {
    let origin = Instant::now();
    let now_ms = || origin.elapsed().as_millis() as u64;
    let mut calls = FuturesUnordered::new();
    while !redo.is_done() {
        while let Some((call, request)) = redo.poll(now_ms()) {
            let reply = store.call(request);
            calls.push(async move { (call, reply.await) });
        }
        tokio::select! {
            Some((call, reply)) = calls.next() => redo.handle(now_ms(), call, reply),
            () = tokio::time::sleep(REDO_POLL_INTERVAL) => {}
        }
    }
}
