//! Reading records for operators, without moving a lease.
//!
//! A record lags its holder's journal by a round of write-back, so both calls
//! here look at journals first.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use leaseflow_engine::{Entry, Settlement, Split};
use leaseflow_protocol::admin::Lease;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Reply, Request, Sequence, Shard};
use leaseflow_protocol::{Fact, Key, Record, Space, Tenure, Value};
use tokio::time::timeout;

use crate::shell::{Shell, misfit};

/// A key that moves faster than it can be followed is reported where it was last seen.
const HANDOFFS_FOLLOWED_MAX: usize = 4;
const SETTLEMENTS_AT_ONCE_MAX: usize = 8;
const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn lease(shell: &Shell, key: Key) -> Result<Lease, Problem> {
    let mut record = read(shell, &key).await?;
    for _ in 0..HANDOFFS_FOLLOWED_MAX {
        let Some(holder) = record.holder else { break };
        let journaled = last_journaled(shell, holder, &key).await?;
        // What was trimmed from the journal in the meantime is in the record.
        let stored = read(shell, &key).await?;
        let newest = std::cmp::max_by_key(journaled, stored, Record::stamp);
        if newest.token <= record.token {
            break;
        }
        record = newest;
    }
    let mut name = None;
    if let Some(holder) = record.holder {
        let view = shell.current_view().await?;
        name = view.member(holder).map(|member| member.profile.name.clone());
    }
    Ok(Lease { holder: name, token: record.token })
}

async fn read(shell: &Shell, key: &Key) -> Result<Record, Problem> {
    let shard = shell.store.layout().shard_of(key);
    match shell.ask_store(Request::Records(shard, RecordRequest::Read(vec![key.clone()]))).await {
        Reply::Records(mut records) => records.pop().ok_or_else(misfit),
        _ => Err(misfit()),
    }
}

/// The default record if the journal's tail does not mention `key`.
async fn last_journaled(shell: &Shell, tenure: Tenure, key: &Key) -> Result<Record, Problem> {
    let (mut last, mut after, mut first_end) = (Record::default(), Sequence::default(), None);
    while first_end.is_none_or(|end| after < end) {
        let request = Request::Journal(tenure, JournalRequest::Read { after });
        let Reply::Entries { entries, end } = shell.ask_store(request).await else {
            return Err(misfit());
        };
        first_end.get_or_insert(end);
        after = entries.last().map_or(end, |(sequence, _)| *sequence);
        for (_, entry) in entries {
            let facts = Entry::decode(&entry).ok_or_else(misfit)?.into_facts();
            last =
                facts.into_iter().rfind(|fact| fact.key == *key).map_or(last, |fact| fact.record);
        }
    }
    Ok(last)
}

/// Puts every write that has been acknowledged so far into its record.
pub(crate) async fn write_back_every_journal(shell: &Shell) -> Result<(), Problem> {
    // A tenure that is not in this view either is written back or has acknowledged nothing.
    let tenures = shell.current_view().await?.members.into_iter().map(|member| member.tenure);
    let each = |tenure| write_back(shell, tenure);
    stream::iter(tenures).for_each_concurrent(SETTLEMENTS_AT_ONCE_MAX, each).await;
    Ok(())
}

async fn write_back(shell: &Shell, tenure: Tenure) {
    let origin = Instant::now();
    let now_ms = || origin.elapsed().as_millis() as u64;
    let mut settlement = Settlement::new(tenure, shell.store.layout().clone());
    let mut calls = FuturesUnordered::new();
    while !settlement.is_done() {
        while let Some((errand, request)) = settlement.poll(now_ms()) {
            let reply = shell.store.call(request);
            calls.push(async move { (errand, reply.await) });
        }
        tokio::select! {
            Some((errand, reply)) = calls.next() => settlement.handle(now_ms(), errand, reply),
            () = tokio::time::sleep(SETTLEMENT_POLL_INTERVAL) => {}
        }
    }
}

/// Every user key that has a value. A page is read only when the last has been taken.
pub(crate) fn scan(shell: Arc<Shell>) -> impl Stream<Item = Result<Vec<Fact>, Problem>> {
    stream::iter(shell.store.layout().shards()).flat_map(move |shard| {
        let first: Option<Option<Value>> = Some(None);
        stream::try_unfold((shell.clone(), first), move |(shell, next)| async move {
            let Some(cursor) = next else { return Ok(None) };
            let (facts, cursor) = page(&shell, shard, cursor).await?;
            Ok(Some((facts, (shell, cursor.map(Some)))))
        })
    })
}

async fn page(
    shell: &Shell,
    shard: Shard,
    cursor: Option<Value>,
) -> Result<(Vec<Fact>, Option<Value>), Problem> {
    let request = Request::Records(shard, RecordRequest::Scan { space: Space::User, cursor });
    match timeout(PAGE_TIMEOUT, shell.ask_store(request)).await {
        Ok(Reply::Page { facts, cursor }) => Ok((with_totals(shell, facts).await?, cursor)),
        Ok(_) => Err(misfit()),
        Err(_) => Err(Problem::new(Code::Timeout, "the store stopped answering during a scan")),
    }
}

/// Shows each split counter as the plain number that it stands for.
async fn with_totals(shell: &Shell, mut facts: Vec<Fact>) -> Result<Vec<Fact>, Problem> {
    for Fact { key, record } in &mut facts {
        if let Some(split) = record.value.as_deref().and_then(Split::decode) {
            let keys = split.portions(key.name());
            let portions = try_join_all(keys.iter().map(|portion| read(shell, portion))).await?;
            record.value = Some(split.total(portions.into_iter().map(|portion| portion.value)));
        }
    }
    Ok(facts)
}
