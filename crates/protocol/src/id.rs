//! Clients' ids, which are idempotency keys, and the window after which they are forgotten.
//!
//! An id's value starts with a *date*, which is no earlier than the time that its request was first
//! sent. The *horizon* is the old end of the window. The store forgets only ids that are dated
//! before it, and a request first sent before it never runs (rule 14). Both compare the client's
//! own number with the same rising one, so a wrong clock can get a request refused, but never run
//! twice.

use std::borrow::Cow;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::limits::ID_BYTES_MAX;
use crate::{Fingerprint, Key, Record, Space, Value};

/// A client's name for one request, the same on every retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Id {
    /// Global to the cluster.
    pub name: String,
    /// In Unix milliseconds, by the client's clock. Required once there is an [`IdWindow`].
    pub first_sent_ms: Option<u64>,
}

/// Whether an id can be called this.
pub fn is_id(name: &str) -> bool {
    // With no early exit, it takes sixteen bytes at a time.
    (1..=ID_BYTES_MAX).contains(&name.len())
        && name.bytes().fold(true, |all, byte| all & byte.is_ascii_graphic())
}

/// The id that a client means. One that is spelled as a string of RFC 8941, as the IETF spells an
/// `Idempotency-Key`, is what that string holds. So is one that a library has quoted again.
pub fn unquoted(spelled: &str) -> Cow<'_, str> {
    let mut name = Cow::Borrowed(spelled);
    while let Some(inner) = inside_quotes(&name) {
        name = inner.into();
    }
    name
}

fn inside_quotes(text: &str) -> Option<String> {
    let mut characters = text.strip_prefix('"')?.strip_suffix('"')?.chars();
    let mut inner = String::new();
    while let Some(character) = characters.next() {
        inner.push(match character {
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            '"' => return None,
            plain => plain,
        });
    }
    Some(inner).filter(|inner| !inner.is_empty())
}

/// `name` as a string of RFC 8941.
pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('\\', r"\\").replace('"', "\\\""))
}

impl From<String> for Id {
    fn from(name: String) -> Self {
        Self { name, first_sent_ms: None }
    }
}

impl From<&str> for Id {
    fn from(name: &str) -> Self {
        name.to_owned().into()
    }
}

/// How long ids are kept. The default is for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdWindow {
    /// How far the horizon trails the store's clock. With `None` it stands still.
    pub length_ms: Option<u64>,
    /// No request that was first sent before this runs. It never falls.
    pub horizon_ms: u64,
}

impl IdWindow {
    /// Whether a request must say when it was first sent.
    pub fn is_in_force(&self) -> bool {
        *self != Self::default()
    }

    /// Whether it is too late to run under `id`, which may have been forgotten.
    pub fn has_expired(&self, id: &Id) -> bool {
        id.first_sent_ms.unwrap_or(0) < self.horizon_ms
    }
}

/// Added to a date, this puts it beyond any horizon.
const PIN_MS: u64 = 1 << 63;
/// Pinned, with no date to go back to. Old backups have outcomes like this too.
const UNDATED_PIN_MS: u64 = u64::MAX;

/// The value of a waiting timer's id until it has an outcome, if it is not known what the timer
/// runs: pinned, with nothing after the date.
pub const PLACEHOLDER: [u8; 8] = UNDATED_PIN_MS.to_be_bytes();
/// Goes between that and a timer's fingerprint. No outcome begins so.
const TIMER_TAG: u8 = 2;

/// How a waiting timer's message was last posted. Placeholders of earlier releases lack this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posted {
    /// The [salt](crate::membership::View::salt) then. Under another, the message may be lost.
    pub salt: u32,
    /// When the timer is due.
    pub at_ms: u64,
}

/// The value of the id of a waiting timer with this fingerprint.
pub fn placeholder(timer: Option<Fingerprint>, posted: Posted) -> Value {
    let Some(timer) = timer else { return PLACEHOLDER[..].into() };
    let value = postcard::to_extend(&(TIMER_TAG, timer, posted), PLACEHOLDER.to_vec());
    value.expect("it is plain data").into()
}

fn decode_placeholder<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    postcard::from_bytes(value.strip_prefix(&PLACEHOLDER)?.strip_prefix(&[TIMER_TAG])?).ok()
}

/// The fingerprint in a [`placeholder`].
pub fn waiting_timer(value: &[u8]) -> Option<Fingerprint> {
    decode_placeholder(value)
}

/// The rest of it.
pub fn posted(value: &[u8]) -> Option<Posted> {
    decode_placeholder(value).map(|(_, posted): (Fingerprint, _)| posted)
}

/// Whether it is a placeholder of an earlier release, which says less.
pub fn is_incomplete(value: &[u8]) -> bool {
    is_placeholder(value) && posted(value).is_none()
}

/// Whether an id's value is a [`placeholder`], and so no outcome.
pub fn is_placeholder(value: &[u8]) -> bool {
    value == PLACEHOLDER || waiting_timer(value).is_some()
}

/// The date that keeps an id from being forgotten until it is [unpinned].
pub fn pinned(date_ms: u64) -> u64 {
    PIN_MS + date_ms.min(PIN_MS - 2)
}

/// Whether an id with this date is [pinned].
pub fn is_pinned(date_ms: u64) -> bool {
    date_ms >= PIN_MS
}

/// The date as it was before any pin. No later date may be earlier, or a client whose clock is
/// ahead could retry an id that has been forgotten.
pub fn unpinned(date_ms: u64) -> u64 {
    if date_ms == UNDATED_PIN_MS { 0 } else { date_ms % PIN_MS }
}

/// The start of the value of an id that is dated `date_ms`. Bytes sort as dates do.
pub fn encode_date(date_ms: u64) -> [u8; 8] {
    date_ms.to_be_bytes()
}

/// The date that an id's value starts with, and the rest.
pub fn split_date(value: &[u8]) -> Option<(u64, &[u8])> {
    value.split_first_chunk().map(|(date, rest)| (u64::from_be_bytes(*date), rest))
}

/// The date of a record that the store may one day forget: an id that nobody holds or shares.
pub fn forgettable_date_ms(key: &Key, record: &Record) -> Option<u64> {
    let is_idle_id =
        key.space() == Space::Id && record.holder.is_none() && record.sharers().is_empty();
    split_date(record.value.as_ref().filter(|_| is_idle_id)?).map(|(date_ms, _)| date_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_string_that_is_not_empty_loses_its_quotes() {
        for name in ["a", "\"", "\"\"", "\"a", "a\"", r#""a"b""#, r#""a\b""#, r#""a\""#, r"\"] {
            assert_eq!(unquoted(name), name);
            assert_eq!(unquoted(&quoted(name)), name);
            assert_eq!(unquoted(&quoted(&quoted(name))), name);
        }
    }
}
