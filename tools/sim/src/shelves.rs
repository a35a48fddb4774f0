//! Sorted collections, seen by the checks as plain keys.
//!
//! The key `shelf/0#17` is slot 17 of the collection `shelf/0`. A range is noted as a read of every
//! slot that it covers, the empty ones too. So a phantom is a read that missed a write.

use std::ops;

use leaseflow_engine::{collection_of_page, entries_in};
use leaseflow_protocol::collection::{Entry, Range, SortKey};
use leaseflow_protocol::workflow::{SortedCall, Stop, Transaction};
use leaseflow_protocol::{Key, Space, Value, item_texts, member_text};
use serde_json::json;

/// With long sort keys, a few entries make a tree.
const PADDING_BYTES: usize = 400;

pub(crate) fn key_of(shelf: &str, slot: u64) -> String {
    format!("{shelf}#{slot}")
}

fn sort_key(slot: u64) -> serde_json::Value {
    json!([slot, "-".repeat(PADDING_BYTES)])
}

fn slot_of(sort_key: &[u8]) -> u64 {
    serde_json::from_slice::<(u64, String)>(sort_key).expect("a sort key is kept as it was put").0
}

pub(crate) fn slot_key(shelf: &str, sort_key: &[u8]) -> Key {
    Key::user(&key_of(shelf, slot_of(sort_key)))
}

/// The collection and the sort key, if `key` is a slot.
pub(crate) fn locate(key: &str) -> Option<(&str, SortKey)> {
    let (shelf, slot) = key.split_once('#')?;
    Some((shelf, SortKey::parse(sort_key(slot.parse().ok()?).to_string().as_bytes()).ok()?))
}

/// Reads a slot, or a plain key.
pub(crate) fn get(transaction: &mut dyn Transaction, key: &str) -> Result<Option<Value>, Stop> {
    match locate(key) {
        Some((shelf, key)) => transaction.sorted(shelf, SortedCall::Get(key)),
        None => transaction.get(key),
    }
}

pub(crate) fn set(
    transaction: &mut dyn Transaction,
    key: &str,
    value: Option<Value>,
) -> Result<(), Stop> {
    let Some((shelf, key)) = locate(key) else { return transaction.set(key, value) };
    let call = match value {
        Some(value) => SortedCall::Put(Entry::new(key, value).expect("a cell is small")),
        None => SortedCall::Delete(key),
    };
    transaction.sorted(shelf, call).map(drop)
}

/// What each of the slots holds, by one range.
pub(crate) fn range(
    transaction: &mut dyn Transaction,
    shelf: &str,
    slots: ops::Range<u64>,
) -> Result<Vec<(String, Option<Value>)>, Stop> {
    let options = json!({"from": [slots.start], "to": [slots.end], "reverse": slots.end % 2 == 1});
    let range = Range::parse(options.to_string().as_bytes()).expect("the options are good");
    let page = transaction.sorted(shelf, SortedCall::Range(range))?.expect("a range gives a page");
    let mut found = Vec::from_iter(slots.clone().map(|slot| (key_of(shelf, slot), None)));
    for entry in item_texts(member_text(&page, "entries").unwrap_or_default()) {
        let slot = slot_of(member_text(entry, "key").unwrap_or_default());
        found[(slot - slots.start) as usize].1 = member_text(entry, "value").map(Value::from);
    }
    Ok(found)
}

/// The slots that a stored key holds, if it is a leaf.
pub(crate) fn slots_in(key: &Key, value: &Value) -> Vec<(Key, Value)> {
    if !matches!(key.space(), Space::User | Space::Page) {
        return Vec::new();
    }
    let shelf = collection_of_page(key.name()).filter(|_| key.space() == Space::Page);
    let shelf = shelf.unwrap_or(key.name());
    entries_in(value).map(|(sort_key, value)| (slot_key(shelf, &sort_key), value.into())).collect()
}
