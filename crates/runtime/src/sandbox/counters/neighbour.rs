//! Making up another request like a given one, to rehearse before it.

use serde_json::Value as Json;

/// Every text and whole number of a request, changed a little.
pub(super) struct Neighbour {
    pub arguments: Vec<u8>,
    pub id: Option<String>,
}

impl Neighbour {
    /// Gives nothing if there is nothing to change.
    pub(super) fn of(arguments: &[u8], id: Option<&str>) -> Option<Self> {
        let given: Json = serde_json::from_slice(arguments).ok()?;
        let mut changed = given.clone();
        change(&mut changed);
        let arguments = changed.to_string().into_bytes();
        (changed != given || id.is_some()).then(|| Self { arguments, id: id.map(next_text) })
    }
}

fn change(value: &mut Json) {
    match value {
        Json::String(text) => *text = next_text(text),
        Json::Number(number) => {
            if let Some(next) = number.as_i64().and_then(|it| it.checked_add(1)) {
                *number = next.into();
            }
        }
        Json::Array(items) => items.iter_mut().for_each(change),
        Json::Object(members) => members.values_mut().for_each(change),
        Json::Null | Json::Bool(_) => {}
    }
}

/// Only the last character changes, to one of its kind, so that a UUID or an address stays one.
fn next_text(text: &str) -> String {
    let mut text = text.to_owned();
    let last = match text.pop() {
        Some('0') | None => '1',
        Some('1'..='9') => '0',
        Some('A') => 'B',
        Some('B'..='Z') => 'A',
        Some('a') => 'b',
        Some(_) => 'a',
    };
    text.push(last);
    text
}
