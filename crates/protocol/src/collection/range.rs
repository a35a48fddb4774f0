//! What `range` asks for.

use serde_json::{Map, Value as Json};

use super::sort_key::{Misuse, SortKey};
use crate::limits::{RANGE_ENTRIES_DEFAULT, RANGE_ENTRIES_MAX};
use crate::member_text;

const OPTIONS: Misuse = c"a range's options are { from, to, prefix, after, reverse, limit }";

/// An interval of encoded sort keys, and how much of it to read from which end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Range {
    /// Inclusive.
    pub start: Vec<u8>,
    /// Exclusive. It may be before the start.
    pub end: Vec<u8>,
    /// The last entry comes first.
    pub reverse: bool,
    /// The most entries to give.
    pub limit: usize,
}

impl Range {
    /// After every sort key, and every item.
    pub const END: &[u8] = &[u8::MAX];

    /// Reads the options, as JSON. One that is `null` is left out.
    pub fn parse(json: &[u8]) -> Result<Self, Misuse> {
        let options: Map<String, Json> = serde_json::from_slice(json).map_err(|_| OPTIONS)?;
        let (mut start, mut end) = (Vec::new(), Self::END.to_vec());
        let reverse = options.get("reverse") == Some(&Json::Bool(true));
        let mut limit = RANGE_ENTRIES_DEFAULT;
        for (name, value) in &options {
            // From its text, since `value` may have rounded a number.
            let bound = |suffix: &[u8]| {
                SortKey::parse(member_text(json, name).unwrap_or_default())
                    .map(|key| [key.encoded(), suffix].concat())
            };
            match (name.as_str(), value) {
                ("from" | "to" | "prefix" | "after" | "reverse" | "limit", Json::Null)
                | ("reverse", Json::Bool(_)) => {}
                ("reverse", _) => return Err(c"a range's reverse must be true or false"),
                ("from", _) => start = start.max(bound(&[])?),
                ("to", _) => end = end.min(bound(&[])?),
                ("after", _) if reverse => end = end.min(bound(&[])?),
                ("after", _) => start = start.max(bound(&[0])?),
                ("prefix", Json::Array(items)) if items.is_empty() => {}
                ("prefix", _) => {
                    (start, end) = (start.max(bound(&[])?), end.min(bound(Self::END)?))
                }
                ("limit", _) => {
                    limit = (value.as_u64().map(|limit| limit as usize))
                        .filter(|limit| (1..=RANGE_ENTRIES_MAX).contains(limit))
                        .ok_or(c"a range's limit must be a whole number from 1 to 1000")?;
                }
                _ => return Err(OPTIONS),
            }
        }
        Ok(Self { start, end, reverse, limit })
    }
}
