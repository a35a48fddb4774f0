//! Listing keys by prefix, in order or in reverse, one page at a time.
//!
//! Keys are hashed over the shards, so every shard has some of every page. Nothing
//! is kept between pages, and any worker can give the next one.
//!
//! A page is cut from all the keys that have records, and then loses those that have
//! [expired](super::expiring).
//!
//! Values come from the records, so that no lease moves. Each was committed, but a page is no
//! snapshot.

use std::collections::BTreeSet;
use std::mem;

use leaseflow_engine::{Host, Split};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::admin::{KeyPage, KeyQuery};
use leaseflow_protocol::expiry::split_deadline;
use leaseflow_protocol::limits::{TIMEOUT_MS_DEFAULT, VALUE_BYTES_MAX};
use leaseflow_protocol::request::{Answer, Operation, Problem};
use leaseflow_protocol::store::{Listing, RecordRequest, Reply, Request};
use leaseflow_protocol::{Key, Value};

use crate::clock::unix_ms;
use crate::reads::catching_up::catch_up;
use crate::reads::expiring;
use crate::reads::records::{self, READ_KEYS_MAX};
use crate::shell::{Shell, misfit};

const KEYS_DEFAULT: u16 = 100;
/// With twice its even share and this many more, a shard almost never cuts a page short.
const SPARE_KEYS: u16 = 16;
/// A page ends with the value that takes it past this.
const VALUES_BYTES_MAX: usize = 1 << 20;

pub(crate) async fn page(shell: &Shell, query: KeyQuery) -> Result<KeyPage, Problem> {
    shell.check_is_not_replaced()?;
    let KeyQuery { prefix, start, limit, reverse, .. } = query;
    let start = start.filter(|start| reverse || !start.is_empty());
    let is_first = start.is_none();
    let start = start.or_else(|| reverse.then(|| Listing::end_of(&prefix))).unwrap_or_default();
    let listing = Listing { prefix, start, limit: limit.unwrap_or(KEYS_DEFAULT) };
    let expired = shell.queues.expired(&shell.host()).await;
    // Records never go back, so a later page needs no write-back.
    if is_first {
        shell.limits.reads.catching_up.have_done(catch_up(shell, shell.store.as_ref())).await?;
    }
    let mut page = list(shell, &listing, reverse, expired.map(|_| 0)).await?;
    let Some(expired) = expired.filter(|_| !page.keys.is_empty()) else { return Ok(page) };
    // A write between the two reads also makes them differ, so only a record can tell.
    let last_ms = expired.pending_ms.unwrap_or(0).max(expired.through_ms);
    let lasting = BTreeSet::from_iter(list(shell, &listing, reverse, Some(last_ms)).await?.keys);
    let missing = Vec::from_iter(page.keys.iter().filter(|it| !lasting.contains(*it)).cloned());
    let gone = expiring::gone(shell, &missing, expired).await?;
    page.keys.retain(|name| !gone.contains(name));
    Ok(page)
}

/// A page as the records have it, less the keys whose deadlines are no later than `now_ms`.
async fn list(
    shell: &Shell,
    listing: &Listing,
    reverse: bool,
    now_ms: Option<u64>,
) -> Result<KeyPage, Problem> {
    let (shards, limit) = (shell.store.layout().shards(), listing.limit);
    let share = limit.min(2 * limit / shards.len() as u16 + SPARE_KEYS);
    let listing = Listing { limit: share, ..listing.clone() };
    let request = match now_ms {
        Some(now_ms) => RecordRequest::ListUnexpired { listing, reverse, now_ms },
        None if reverse => RecordRequest::ListReverse(listing),
        None => RecordRequest::List(listing),
    };
    let ask = async |shard| match shell.ask_store(Request::Records(shard, request.clone())).await {
        Reply::Keys(page) => Ok(page),
        _ => Err(misfit()),
    };
    let pages = shell.limits.reads.pages.take(all_or_first_error(shards.map(ask)), |_| 0).await;
    Ok(KeyPage::merge(pages?, limit.into(), reverse))
}

/// One for each key that is left in `page`, which loses those deleted since and any that do not fit.
pub(crate) async fn values(shell: &Shell, page: &mut KeyPage) -> Result<Vec<Value>, Problem> {
    let (mut values, mut bytes) = (Vec::new(), 0);
    let (names, mut read) = (mem::take(&mut page.keys), 0);
    while read < names.len() {
        // About as many as will fill the page, if the rest are like those so far.
        let value_bytes = usize::checked_div(bytes, read).unwrap_or(VALUE_BYTES_MAX).max(1);
        let count = VALUES_BYTES_MAX.saturating_sub(bytes).div_ceil(value_bytes);
        let names = &names[read..names.len().min(read + count.clamp(1, READ_KEYS_MAX))];
        read += names.len();
        let mut stored = records::read_named(shell, names).await?;
        for name in names {
            if bytes >= VALUES_BYTES_MAX {
                page.next = Some(name.clone());
                return Ok(values);
            }
            let value = stored.remove(&Key::user(name)).and_then(|record| record.value);
            let value = match value.as_deref().and_then(Split::decode) {
                Some(split) => gather(shell, name, &split).await?,
                None => value,
            };
            let Some(value) = value else { continue };
            let value = split_deadline(&value).map(|(_, json)| json.into()).unwrap_or(value);
            bytes += value.len();
            page.keys.push(name.clone());
            values.push(value);
        }
    }
    Ok(values)
}

/// A split key's records lag by different amounts, so their sum may be one that never was.
/// But on a standby nothing runs, and that sum is what is loaded.
async fn gather(shell: &Shell, name: &str, split: &Split) -> Result<Option<Value>, Problem> {
    if shell.current_view().await?.is_closed() {
        return records::total(shell.store.as_ref(), (name, split), |it| it.value).await.map(Some);
    }
    let get = vec![Operation::Get { key: name.to_owned() }.into()];
    match shell.host().perform(get, unix_ms(), TIMEOUT_MS_DEFAULT).await.pop() {
        Some(Answer::Found(value)) => Ok(value),
        Some(Answer::Refused(problem) | Answer::Unknown(problem)) => Err(problem),
        _ => Err(misfit()),
    }
}
