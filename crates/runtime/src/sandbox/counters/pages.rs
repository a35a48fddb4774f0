//! Taking the page of a range apart, and putting one together.
//!
//! A rehearsal must read what the real run read, however large. So values stay text, and no
//! budget applies to them.

use std::collections::BTreeMap;

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::SortKey;
use serde_json::value::RawValue;

fn members_of(object: &[u8]) -> BTreeMap<&str, &RawValue> {
    serde_json::from_slice(object).unwrap_or_default()
}

pub(super) fn entries_of(page: &[u8]) -> Vec<(SortKey, Value)> {
    let entries: Option<Vec<&RawValue>> =
        members_of(page).get("entries").and_then(|it| serde_json::from_str(it.get()).ok());
    let entry = |it: &RawValue| {
        let members = members_of(it.get().as_bytes());
        let key = SortKey::parse(members.get("key")?.get().as_bytes()).ok()?;
        Some((key, members.get("value")?.get().as_bytes().into()))
    };
    entries.into_iter().flatten().filter_map(entry).collect()
}

/// A page of these entries. It has a next if there are more, or if the `real` page had one.
pub(super) fn page_like(real: &[u8], entries: &[(&SortKey, &Value)], has_more: bool) -> Value {
    let key_text = |key: &SortKey| String::from_utf8_lossy(&key.to_json()).into_owned();
    let mut page =
        BTreeMap::from_iter(members_of(real).into_iter().map(|it| (it.0, it.1.get().to_owned())));
    let has_next = has_more || page.get("next").is_some_and(|it| it != "null");
    if let Some((last, _)) = entries.last().filter(|_| has_next) {
        page.insert("next", key_text(last));
    }
    let entries = Vec::from_iter(entries.iter().map(|(key, value)| {
        format!(r#"{{"key":{},"value":{}}}"#, key_text(key), String::from_utf8_lossy(value))
    }));
    page.insert("entries", format!("[{}]", entries.join(",")));
    let members = Vec::from_iter(page.iter().map(|(name, it)| format!(r#""{name}":{it}"#)));
    format!("{{{}}}", members.join(",")).into()
}
