//! One key's history, as HTTP asks for it and gives it.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// How far back a history goes, unless it is told.
pub const DEFAULT_SPAN_MS: u64 = 24 * 3_600_000;
/// A page's lines, unless it is told.
pub const DEFAULT_LINES: u16 = 100;
/// And at most.
pub const LINES_MAX: u16 = 1000;

/// What `GET /v1/history/{key}` takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryQuery {
    /// The earliest [`Line::at`].
    pub since_unix_ms: Option<u64>,
    /// The latest. With none, it ends with all that was acknowledged before the call.
    pub until_unix_ms: Option<u64>,
    /// A cursor, which takes the place of the earliest time.
    pub after: Option<String>,
    /// How many lines.
    pub limit: Option<u16>,
}

/// What `GET /v1/past/{key}` takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PastQuery {
    /// It gives the value at the last cut that is dated by then.
    pub at_unix_ms: u64,
}

/// What that gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastValue {
    /// The date of that cut.
    pub at: String,
    /// What the key held then.
    pub held: Held,
}

/// Some of a history, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// In the feed's order.
    pub lines: Vec<Line>,
    /// The cursor to go on after, unless the history has ended.
    pub next: Option<String>,
}

/// A transaction that changed the key, a run that read it and aborted, or a gap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in a line of the feed")]
pub struct Line {
    pub cursor: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub workflow: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deployment: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caller: Option<String>,
    /// The code that it aborted with.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aborted: Option<String>,
    pub changes: Vec<Transition>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gap: Option<Gap>,
}

/// Changes between two times may be missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in a line of the feed")]
pub struct Gap {
    pub from: String,
    pub to: String,
    pub reason: String,
}

/// One change to the key, or to one entry of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Transition {
    /// The entry's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sort_key: Option<Box<RawValue>>,
    /// What was added, if it is a counter.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub add: Option<i128>,
    /// `None` if the archive cannot tell, as just after a gap.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before: Option<Held>,
    /// `None` only for a counter with no [`Self::before`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<Held>,
}

/// What a key or an entry held. The default is nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Held {
    /// Its JSON, which may be `null`.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
    pub value: Option<Box<RawValue>>,
    /// Its deadline.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at_ms: Option<u64>,
}

/// Reads a field whose `null` is a value.
pub fn present<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Box<RawValue>>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}
