//! Telling whether two requests are the same, as JSON rather than as bytes.

use std::fmt;

use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::Value;

/// A digest of a workflow's name and arguments. Spacing, the order of an
/// object's members and the spelling of numbers and strings do not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// Fails if `arguments` is not one well-formed JSON value.
    pub fn of(workflow: &str, arguments: &[u8]) -> serde_json::Result<Self> {
        let mut parser = serde_json::Deserializer::from_slice(arguments);
        let arguments = Digest.deserialize(&mut parser)?;
        parser.end()?;
        Ok(Self(pair(digest(b's', workflow.as_bytes()), arguments).to_le_bytes()))
    }

    /// A digest of a batch of names and values, byte for byte.
    pub fn of_pairs(pairs: &[(String, Value)]) -> Self {
        let digests = pairs
            .iter()
            .map(|(name, value)| pair(digest(b's', name.as_bytes()), digest(b'v', value)));
        Self(digests.fold(0, pair).to_le_bytes())
    }
}

fn digest(kind: u8, bytes: &[u8]) -> u128 {
    xxh3_128_with_seed(bytes, kind.into())
}

fn pair(first: u128, second: u128) -> u128 {
    digest(b'p', [first.to_le_bytes(), second.to_le_bytes()].as_flattened())
}

/// Digests a value while it is parsed, without building it.
struct Digest;

impl<'de> DeserializeSeed<'de> for Digest {
    type Value = u128;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<u128, D::Error> {
        parser.deserialize_any(self)
    }
}

impl<'de> de::Visitor<'de> for Digest {
    type Value = u128;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<u128, E> {
        Ok(digest(b'0', &[]))
    }

    fn visit_bool<E>(self, value: bool) -> Result<u128, E> {
        Ok(digest(b'b', &[value.into()]))
    }

    fn visit_i64<E>(self, value: i64) -> Result<u128, E> {
        Ok(digest(b'i', &i128::from(value).to_le_bytes()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<u128, E> {
        Ok(digest(b'i', &i128::from(value).to_le_bytes()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<u128, E> {
        Ok(if value.fract() == 0.0 && value.abs() < 1e30 {
            digest(b'i', &(value as i128).to_le_bytes())
        } else {
            digest(b'f', &value.to_le_bytes())
        })
    }

    fn visit_str<E>(self, value: &str) -> Result<u128, E> {
        Ok(digest(b's', value.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<u128, A::Error> {
        let mut whole = digest(b'[', &[]);
        while let Some(item) = items.next_element_seed(Digest)? {
            whole = pair(whole, item);
        }
        Ok(whole)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<u128, A::Error> {
        let mut members = Vec::new();
        while let Some(member) = object.next_entry_seed(Digest, Digest)? {
            members.push(member);
        }
        // Of two members with one name the last counts, as it does for the workflow.
        members.reverse();
        members.sort_by_key(|(name, _)| *name);
        members.dedup_by_key(|(name, _)| *name);
        let start = digest(b'{', &[]);
        Ok(members.into_iter().fold(start, |whole, (name, value)| pair(whole, pair(name, value))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(arguments: &str) -> Fingerprint {
        Fingerprint::of("pay", arguments.as_bytes()).unwrap()
    }

    #[test]
    fn spelling_does_not_matter() {
        assert_eq!(of(r#"{"a":1,"b":["x",100]}"#), of(r#" {"b":["\u0078",1e2], "a":1.0}"#));
        assert_eq!(of(r#"{"a":1,"a":2}"#), of(r#"{"a":2}"#));
    }

    #[test]
    fn meaning_does() {
        let values = ["1", "1.5", "\"1\"", "[1]", "[[1]]", "[1,2]", "[2,1]", "[]", "{}", "null"];
        for (index, first) in values.iter().enumerate() {
            for second in &values[..index] {
                assert_ne!(of(first), of(second), "{first} and {second}");
            }
        }
        assert_ne!(of(r#"{"a":1,"b":2}"#), of(r#"{"a":2,"b":1}"#));
        assert_ne!(of("1"), Fingerprint::of("refund", b"1").unwrap());
    }

    #[test]
    fn malformed_and_bottomless_json_is_an_error() {
        for bad in ["", "{", "1 2", &"[".repeat(100_000)] {
            assert!(Fingerprint::of("pay", bad.as_bytes()).is_err());
        }
    }
}
