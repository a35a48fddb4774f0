//! The replies to logged requests, which are read from the table once those are applied.

use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::expiry::is_unexpired;
use leaseflow_protocol::limits::LONG_PAGE_KEYS_MAX;
use leaseflow_protocol::store::{Claimed, Listing, RecordRequest, Reply};
use leaseflow_protocol::{AfterImage, Key, Record, Value};

use super::{Loaded, Records};
use crate::{PAGE_BYTES, Table};

/// Bounds the work of one page of a scan or a listing, which the group's entries wait behind.
const SCAN_RECORDS_MAX: usize = 2 << 10;

impl Records {
    /// The reply to a request that has just been [applied](Self::apply).
    pub fn answer<T: Table>(&self, table: &T, request: &RecordRequest) -> Result<Reply, T::Error> {
        Ok(match request {
            RecordRequest::Claim { keys, .. } => {
                // A free key's value comes with its grant. If it came here too, the taker might be
                // idle for so long that it was unregistered before it could ask for that.
                let shown = |it: Record| if it.holder.is_some() { it } else { Record::default() };
                let records = self.read(table, keys)?.into_iter().map(shown);
                Reply::Claimed(records.map(Claimed::Record).collect())
            }
            RecordRequest::Read(keys) => Reply::Records(self.read(table, keys)?),
            RecordRequest::Scan { space, prefix, cursor } => {
                self.scan(table, &Key::new(*space, prefix), cursor.as_ref())?
            }
            RecordRequest::List(listing) => list(table, listing, false, 0)?,
            RecordRequest::ListReverse(listing) => list(table, listing, true, 0)?,
            RecordRequest::ListUnexpired { listing, reverse, now_ms } => {
                list(table, listing, *reverse, *now_ms)?
            }
            RecordRequest::WriteBack(_)
            | RecordRequest::Load(_)
            | RecordRequest::Retire(_)
            | RecordRequest::AdvanceLoad(_)
            | RecordRequest::RetireSlots { .. } => Reply::Done,
            RecordRequest::BeginLoad if self.load == Loaded::Finally => Reply::Done,
            RecordRequest::BeginLoad => {
                Reply::Token(self.low_water_wanted.max(self.low_water_mark))
            }
            RecordRequest::RetireThrough(_) => Reply::Traces(self.traces()),
            RecordRequest::EndLoad { .. }
            | RecordRequest::ForgetIds { .. }
            | RecordRequest::ForgetExpired { .. } => {
                Reply::Page { images: Vec::new(), cursor: None }
            }
        })
    }

    fn read<T: Table>(&self, table: &T, keys: &[Key]) -> Result<Vec<Record>, T::Error> {
        let read = |key| {
            // The same on every replica, whichever rows it has dropped.
            let stored = table.get(key)?.filter(|record| !self.is_obsolete(key, record));
            Ok(self.in_effect(key, stored.unwrap_or_default()))
        };
        keys.iter().map(read).collect()
    }

    /// The cursor is the last key looked at. Nothing follows one that no scan gave out.
    fn scan<T: Table>(
        &self,
        table: &T,
        prefix: &Key,
        cursor: Option<&Value>,
    ) -> Result<Reply, T::Error> {
        let mut images = Vec::new();
        let after = cursor
            .cloned()
            .and_then(Key::decode)
            .filter(|key| key.encoded().starts_with(prefix.encoded()));
        if cursor.is_some() && after.is_none() {
            return Ok(Reply::Page { images, cursor: None });
        }
        let mut bytes = 0;
        for (index, image) in table.scan(prefix, after.as_ref()).enumerate() {
            let AfterImage { key, record } = image?;
            let record = self.in_effect(&key, record);
            if record.has_any_value() {
                bytes += key.encoded().len() + record.value_bytes();
                images.push(AfterImage { key: key.clone(), record });
            }
            if bytes >= PAGE_BYTES || index + 1 >= SCAN_RECORDS_MAX {
                return Ok(Reply::Page { images, cursor: Some(key.encoded().into()) });
            }
        }
        Ok(Reply::Page { images, cursor: None })
    }
}

fn list<T: Table>(
    table: &T,
    listing: &Listing,
    reverse: bool,
    now_ms: u64,
) -> Result<Reply, T::Error> {
    if reverse {
        page_of(listing, now_ms, table.reversed_from(&listing.last()))
    } else {
        page_of(listing, now_ms, table.sorted_from(&listing.first()))
    }
}

fn page_of<E>(
    listing: &Listing,
    now_ms: u64,
    rows: impl Iterator<Item = Result<AfterImage, E>>,
) -> Result<Reply, E> {
    let limit = usize::from(listing.limit.min(LONG_PAGE_KEYS_MAX));
    let (mut page, mut bytes) = (KeyPage::default(), 0);
    for (index, image) in rows.enumerate() {
        let AfterImage { key, record } = image?;
        if !key.name().starts_with(&listing.prefix) {
            break;
        }
        if page.keys.len() >= limit
            || index >= SCAN_RECORDS_MAX.max(2 * limit)
            || bytes >= PAGE_BYTES
        {
            page.next = Some(key.name().to_owned());
            break;
        }
        if record.value.is_some_and(|value| is_unexpired(&value, now_ms)) {
            bytes += key.name().len();
            page.keys.push(key.name().to_owned());
        }
    }
    Ok(Reply::Keys(page))
}
