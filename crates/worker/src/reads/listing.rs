//! Listing keys by prefix, in order or in reverse, one page at a time.
//!
//! Keys are hashed over the shards, so every shard has some of every page. Nothing
//! is kept between pages, and any worker can give the next one.
//!
//! A record lags its holder's journal, where its deadline may have been put off, and a run that
//! is waiting may yet put it off. So a key is left out only for a deadline that had passed before
//! every worker made a cutoff, and its journal was then written back.
//!
//! Values come from the records, so that no lease moves. Each was committed, but a page is no
//! snapshot.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryFutureExt;
use leaseflow_engine::{Expired, Host, Split};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::admin::{KeyPage, KeyQuery};
use leaseflow_protocol::expiry::{is_tombstone, is_unexpired, split_deadline};
use leaseflow_protocol::limits::{TIMEOUT_MS_DEFAULT, VALUE_BYTES_MAX};
use leaseflow_protocol::request::{Answer, Operation, Problem};
use leaseflow_protocol::store::{Listing, RecordRequest, Reply, Request};
use leaseflow_protocol::{Key, Record, Value};

use crate::clock::unix_ms;
use crate::reads::catching_up::catch_up;
use crate::reads::cutting_off::{cut_off, outwait_clocks};
use crate::reads::records;
use crate::shell::{Shell, misfit};

const KEYS_DEFAULT: u16 = 100;
/// With its even share, the usual spread of that and this many more, a shard seldom cuts a page short.
const SPARE_KEYS: usize = 16;
/// Bounds a long page for a slow link. No page of the usual length has as much.
const NAMES_BYTES_MAX: usize = 1 << 20;
/// A page ends with the value that takes it past this.
const VALUES_BYTES_MAX: usize = 1 << 20;
/// Bounds the store's replies, whatever the values' sizes.
const READ_KEYS_MAX: usize = 128;

pub(crate) async fn page(shell: &Shell, query: KeyQuery) -> Result<KeyPage, Problem> {
    shell.check_is_not_replaced()?;
    let KeyQuery { prefix, start, limit, reverse, .. } = query;
    let start = start.filter(|start| reverse || !start.is_empty());
    let is_first = start.is_none();
    let start = start.or_else(|| reverse.then(|| Listing::end_of(&prefix))).unwrap_or_default();
    let listing = Listing { prefix, start, limit: limit.unwrap_or(KEYS_DEFAULT) };
    let expired = shell.queues.expired(&shell.host()).await;
    let reads = &shell.limits.reads;
    let write_back = || reads.catching_up.have_done(catch_up(shell, shell.store.as_ref()));
    // Records never go back, so a later page needs no write-back unless a deadline in it is new.
    if is_first {
        write_back().await?;
    }
    // One that is ahead was by clocks that have since been put back.
    let final_ms = Some(reads.final_ms.load(Ordering::Acquire));
    let final_ms = final_ms.filter(|it| *it <= expired.through_ms).unwrap_or(0);
    let new_ms = final_ms..=expired.doubtful_ms.unwrap_or(expired.through_ms);
    if let Some(page) = unless_any_expires(shell, &listing, reverse, new_ms).await? {
        return Ok(page);
    }
    let Expired { through_ms: now_ms, doubtful_ms, .. } =
        shell.queues.settle(&shell.host(), expired).await?;
    outwait_clocks(expired).await;
    reads.cutting_off.have_done(cut_off(shell).map_ok(|()| Duration::ZERO)).await?;
    write_back().await?;
    reads.final_ms.store(now_ms, Ordering::Release);
    let Some(doubtful_ms) = doubtful_ms else {
        return list(shell, &listing, reverse, now_ms).await;
    };
    let page = unless_any_expires(shell, &listing, reverse, now_ms..=doubtful_ms).await?;
    page.ok_or_else(Expired::in_doubt)
}

/// The page, if it would be the same by any of these times.
async fn unless_any_expires(
    shell: &Shell,
    listing: &Listing,
    reverse: bool,
    times_ms: RangeInclusive<u64>,
) -> Result<Option<KeyPage>, Problem> {
    let mut page = list(shell, listing, reverse, *times_ms.start()).await?;
    let later = list(shell, listing, reverse, *times_ms.end()).await?;
    if later == page {
        return Ok(Some(page));
    }
    let later = HashSet::<_>::from_iter(later.keys);
    // A write between the two reads also makes them differ, so only a record can tell.
    let missing = Vec::from_iter(page.keys.iter().filter(|it| !later.contains(*it)).cloned());
    for names in missing.chunks(READ_KEYS_MAX) {
        if has_expiring(&mut page, names, &read_records(shell, names).await?, *times_ms.end()) {
            return Ok(None);
        }
    }
    Ok(Some(page))
}

/// Whether one of `names` expires by `at_ms`. `page` loses those that are gone, as they may have.
fn has_expiring(
    page: &mut KeyPage,
    names: &[String],
    stored: &BTreeMap<Key, Value>,
    at_ms: u64,
) -> bool {
    let value_of = |name: &String| stored.get(&Key::user(name));
    let gone = BTreeSet::from_iter(names.iter().filter(|name| value_of(name).is_none()));
    page.keys.retain(|name| !gone.contains(name));
    names.iter().filter_map(value_of).any(|value| !is_unexpired(value, at_ms))
}

async fn read_records(shell: &Shell, names: &[String]) -> Result<BTreeMap<Key, Value>, Problem> {
    let size = |read: &Result<BTreeMap<Key, Record>, Problem>| {
        read.iter().flat_map(BTreeMap::values).map(Record::value_bytes).sum()
    };
    let keys = Vec::from_iter(names.iter().map(|name| Key::user(name)));
    let reading = records::read_all(shell.store.as_ref(), &keys);
    let stored = shell.limits.reads.values.take(reading, size).await?;
    let values = stored.into_iter().filter_map(|(key, record)| Some((key, record.value?)));
    Ok(values.filter(|(_, value)| !is_tombstone(value)).collect())
}

/// A page as the records have it, less the keys whose deadlines are no later than `now_ms`.
async fn list(
    shell: &Shell,
    listing: &Listing,
    reverse: bool,
    now_ms: u64,
) -> Result<KeyPage, Problem> {
    let (shards, limit) = (shell.store.layout().shards(), usize::from(listing.limit));
    let even = limit / shards.len();
    let share = limit.min(even + even / 16 + 4 * even.isqrt() + SPARE_KEYS) as u16;
    let listing = Listing { limit: share, ..listing.clone() };
    let request = RecordRequest::ListUnexpired { listing, reverse, now_ms };
    let ask = async |shard| match shell.ask_store(Request::Records(shard, request.clone())).await {
        Reply::Keys(page) => Ok(page),
        _ => Err(misfit()),
    };
    let pages = shell.limits.reads.pages.take(all_or_first_error(shards.map(ask)), |_| 0).await;
    let (mut page, mut bytes) = (KeyPage::merge(pages?, limit, reverse), 0);
    let fits = |name: &&String| {
        bytes += name.len();
        bytes <= NAMES_BYTES_MAX
    };
    let count = page.keys.iter().take_while(fits).count();
    page.next = page.keys.drain(count..).next().or(page.next);
    Ok(page)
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
        let mut stored = read_records(shell, names).await?;
        for name in names {
            if bytes >= VALUES_BYTES_MAX {
                page.next = Some(name.clone());
                return Ok(values);
            }
            let value = stored.remove(&Key::user(name));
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

#[cfg(test)]
mod tests {
    use leaseflow_protocol::expiry::with_deadline;

    use super::*;

    #[test]
    fn a_listing_waits_only_for_a_key_whose_deadline_is_in_doubt() {
        let names = ["deleted", "held", "plain"].map(String::from);
        let stored = BTreeMap::from([
            (Key::user("held"), with_deadline(Value::from(&b"1"[..]), Some(2000))),
            (Key::user("plain"), Value::from(&b"1"[..])),
        ]);
        let mut page = KeyPage { keys: names.to_vec(), next: None };
        assert!(!has_expiring(&mut page, &names, &stored, 1000));
        assert_eq!(page.keys, ["held", "plain"]);
        assert!(has_expiring(&mut page, &names, &stored, 3000));
    }
}
