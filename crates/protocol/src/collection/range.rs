//! What `range` asks for.

use std::collections::BTreeMap;

use serde_json::Value as Json;
use serde_json::value::RawValue;

use super::{Misuse, SortKey};
use crate::limits::{RANGE_ENTRIES_DEFAULT, RANGE_ENTRIES_MAX};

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

    /// Reads the options, as JSON. One that is `null` is left out, and of a repeated one the last
    /// counts, as in JavaScript.
    pub fn parse(json: &[u8]) -> Result<Self, Misuse> {
        let options: BTreeMap<String, &RawValue> =
            serde_json::from_slice(json).map_err(|_| OPTIONS)?;
        let (mut start, mut end) = (Vec::new(), Self::END.to_vec());
        let reverse = options.get("reverse").is_some_and(|text| text.get() == "true");
        let mut limit = RANGE_ENTRIES_DEFAULT;
        for (name, text) in &options {
            let value: &Json = &serde_json::from_str(text.get()).map_err(|_| OPTIONS)?;
            // From its text, since `value` may have rounded a number.
            let bound = |suffix: &[u8]| {
                SortKey::parse(text.get().as_bytes()).map(|key| [key.encoded(), suffix].concat())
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
                    limit = (value.as_f64().filter(|limit| limit.fract() == 0.0))
                        .map(|limit| limit as usize)
                        .filter(|limit| (1..=RANGE_ENTRIES_MAX).contains(limit))
                        .ok_or(c"a range's limit must be a whole number from 1 to 1000")?;
                }
                _ => return Err(OPTIONS),
            }
        }
        Ok(Self { start, end, reverse, limit })
    }
}

#[test]
fn options_mean_what_they_would_once_javascript_had_parsed_them() {
    let parse = |json: &str| Range::parse(json.as_bytes());
    for (written, parsed) in [
        (r#"{"limit":2.0}"#, r#"{"limit":2}"#),
        (r#"{ "limit" : 1e3 , "reverse" : true }"#, r#"{"limit":1000,"reverse":true}"#),
        (r#"{"from":["a"],"fr\u006fm":["b"]}"#, r#"{"from":["b"]}"#),
        (r#"{"prefix":null,"prefix":[1]}"#, r#"{"prefix":[1]}"#),
    ] {
        assert_eq!(parse(written), Ok(parse(parsed).unwrap()), "{written}");
    }
    for limit in ["2.5", "0.0", "-1", "1e30", "\"2\""] {
        assert!(parse(&format!(r#"{{"limit":{limit}}}"#)).is_err(), "{limit}");
    }
}
