//! Telling a client where to send its next request, so that it skips a hop.
//!
//! A client cannot work out a workflow's keys, since that takes user code. But a
//! hot key is nearly always named after something in the arguments, such as
//! `"city":"oslo"`. That *argument hash* is what a worker's advice is about.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Only the start of the arguments is searched.
const SEARCHED_BYTES_MAX: usize = 1024;

/// A digest of a workflow's name, a member's name, and a string or number under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArgumentHash(u64);

/// Requests with this argument hash run at that worker. Following it is never necessary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// Which requests.
    pub argument_hash: ArgumentHash,
    /// Which worker.
    pub url: String,
    /// Of two pieces of advice that fit one request, the stronger is right.
    pub strength: u64,
}

impl ArgumentHash {
    /// The longest argument hash in `arguments` that appears in the name of `key`.
    pub fn to(key: &str, workflow: &str, arguments: &[u8]) -> Option<Self> {
        let appears = |text: &[u8]| str::from_utf8(text).is_ok_and(|text| key.contains(text));
        let found = argument_hashes(workflow, arguments)
            .filter(|(_, text)| !text.is_empty() && appears(text));
        found.max_by_key(|(_, text)| text.len()).map(|(argument_hash, _)| argument_hash)
    }
}

/// Each string and number in `arguments`, as it is spelled. Any bytes are safe to pass.
pub fn argument_hashes<'a>(
    workflow: &str,
    arguments: &'a [u8],
) -> impl Iterator<Item = (ArgumentHash, &'a [u8])> + use<'a> {
    let workflow = xxh3_64(workflow.as_bytes());
    let (mut member, mut rest) = (workflow, &arguments[..arguments.len().min(SEARCHED_BYTES_MAX)]);
    std::iter::from_fn(move || {
        loop {
            let text;
            (text, rest) = next_scalar(rest)?;
            if !rest.trim_ascii_start().starts_with(b":") {
                return Some((ArgumentHash(xxh3_64_with_seed(text, member)), text));
            }
            member = xxh3_64_with_seed(text, workflow);
        }
    })
}

/// The next string's contents or number's digits, and what follows it.
fn next_scalar(json: &[u8]) -> Option<(&[u8], &[u8])> {
    let json = &json[json.iter().position(|byte| *byte == b'"' || byte.is_ascii_digit())?..];
    let Some(string) = json.strip_prefix(b"\"") else {
        return Some(json.split_at(json.iter().take_while(|byte| byte.is_ascii_digit()).count()));
    };
    let mut is_escaped = false;
    let end = string.iter().position(|byte| {
        let is_end = *byte == b'"' && !is_escaped;
        is_escaped = *byte == b'\\' && !is_escaped;
        is_end
    })?;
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
        assert_eq!(ArgumentHash::to("total", "settle", arguments), None);
    }
}
