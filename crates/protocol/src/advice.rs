//! Routing hints, like Redis Cluster's `MOVED`: where a client should send its next request to skip
//! a hop.
//!
//! A client cannot work out a workflow's keys, since that takes user code. But a hot key is nearly
//! always named after one argument, as `fees/oslo` is after `"city":"oslo"`. So a hint names that
//! argument, by its [`ArgumentHash`].

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Only the start of the arguments is searched.
const SEARCHED_BYTES_MAX: usize = 1024;

/// A digest of a workflow's name, a member's name, and a string or number under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArgumentHash(u64);

/// Requests with this value in their arguments run at that worker. Following it is never necessary.
///
/// The value is spelled out, so that a client needs no hash function of ours.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// The workflow's name.
    pub workflow: String,
    /// The last member's name before the value, at any depth. Empty if there is none.
    pub member: String,
    /// A string's contents or a number's digits, as the arguments spell them.
    pub value: String,
    /// Which worker. If it is empty, earlier advice about this value should be forgotten.
    pub url: String,
    /// Of two pieces of advice that fit one request, the stronger is right.
    pub strength: u64,
}

impl Advice {
    /// Advice to send requests like this one to `url`, if `key` is named after an argument.
    pub fn new(
        key: &str,
        workflow: &str,
        arguments: &[u8],
        url: &str,
        strength: u64,
    ) -> Option<Self> {
        let retraction = Self::to_forget(workflow, longest_in(key, arguments)?);
        Some(Self { url: url.to_owned(), strength, ..retraction })
    }

    /// Advice to forget the route for `clue`, if that is in `arguments`.
    pub fn retracting(clue: ArgumentHash, workflow: &str, arguments: &[u8]) -> Option<Self> {
        let place = argument_hashes(workflow, arguments).position(|(other, _)| other == clue)?;
        Some(Self::to_forget(workflow, values(arguments).nth(place)?))
    }

    fn to_forget(workflow: &str, (member, value): (&[u8], &[u8])) -> Self {
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        let (workflow, url) = (workflow.to_owned(), String::new());
        Self { workflow, member: text(member), value: text(value), url, strength: 0 }
    }

    /// Which requests it is for.
    pub fn argument_hash(&self) -> ArgumentHash {
        ArgumentHash::of(
            xxh3_64(self.workflow.as_bytes()),
            self.member.as_bytes(),
            self.value.as_bytes(),
        )
    }
}

impl ArgumentHash {
    /// Of the longest value in `arguments` that appears in the name of `key`.
    pub fn to(key: &str, workflow: &str, arguments: &[u8]) -> Option<Self> {
        let (member, value) = longest_in(key, arguments)?;
        Some(Self::of(xxh3_64(workflow.as_bytes()), member, value))
    }

    fn of(workflow: u64, member: &[u8], value: &[u8]) -> Self {
        Self(xxh3_64_with_seed(value, xxh3_64_with_seed(member, workflow)))
    }
}

/// Each string and number in `arguments`, as it is spelled. Any bytes are safe to pass.
pub fn argument_hashes<'a>(
    workflow: &str,
    arguments: &'a [u8],
) -> impl Iterator<Item = (ArgumentHash, &'a [u8])> + use<'a> {
    let workflow = xxh3_64(workflow.as_bytes());
    values(arguments).map(move |(member, value)| (ArgumentHash::of(workflow, member, value), value))
}

/// A value that is under two members is no clue. One of them may be the same in every request, which
/// would then all be sent to one worker, or be refused with one key's.
fn longest_in<'a>(key: &str, arguments: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let appears = |value: &[u8]| str::from_utf8(value).is_ok_and(|value| key.contains(value));
    let found = values(arguments).filter(|(_, value)| !value.is_empty() && appears(value));
    let (member, value) = found.max_by_key(|(_, value)| value.len())?;
    let is_ambiguous = values(arguments).any(|other| other.1 == value && other.0 != member);
    (!is_ambiguous).then_some((member, value))
}

/// Each string and number in `arguments`, after the name of the last member before it.
fn values(arguments: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let (mut member, mut rest) = (&[][..], &arguments[..arguments.len().min(SEARCHED_BYTES_MAX)]);
    std::iter::from_fn(move || {
        loop {
            let text;
            (text, rest) = next_scalar(rest)?;
            if !rest.trim_ascii_start().starts_with(b":") {
                return Some((member, text));
            }
            member = text;
        }
    })
}

/// The next string's contents or number's digits, and what follows it.
fn next_scalar(json: &[u8]) -> Option<(&[u8], &[u8])> {
    let json = &json[json.iter().position(|byte| *byte == b'"' || byte.is_ascii_digit())?..];
    let Some(string) = json.strip_prefix(b"\"") else {
        return Some(json.split_at(json.iter().take_while(|byte| byte.is_ascii_digit()).count()));
    };
    let (end, _) = crate::measure_string(string)?;
    Some((&string[..end], &string[end + 1..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has(argument_hash: ArgumentHash, workflow: &str, arguments: &str) -> bool {
        argument_hashes(workflow, arguments.as_bytes()).any(|(other, _)| other == argument_hash)
    }

    #[test]
    fn a_clue_is_a_value_under_a_member_of_one_workflow() {
        let arguments = br#"{"note":"a \" 7","fare":1,"city" : 17}"#;
        let argument_hash = ArgumentHash::to("fees/17", "settle", arguments).unwrap();
        assert!(has(argument_hash, "settle", r#"{"city":17,"fare":9}"#));
        assert!(!has(argument_hash, "settle", r#"{"city":9,"fare":17}"#));
        assert!(!has(argument_hash, "refund", r#"{"city":17}"#));
        let advice = Advice::new("fees/17", "settle", arguments, "", 1).unwrap();
        assert_eq!(
            (&*advice.member, &*advice.value, advice.argument_hash()),
            ("city", "17", argument_hash)
        );
        assert_eq!(ArgumentHash::to("total", "settle", arguments), None);
    }

    #[test]
    fn a_value_under_two_members_is_no_clue() {
        let member = |arguments: &str| {
            Advice::new("fees/1", "settle", arguments.as_bytes(), "", 1).map(|it| it.member)
        };
        assert_eq!(member(r#"{"city":1,"tariff":1}"#), None);
        assert_eq!(member(r#"{"cities":[1,1],"tariff":2}"#).unwrap(), "cities");
    }
}
