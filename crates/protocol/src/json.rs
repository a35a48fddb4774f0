//! Telling whether two requests are the same, as JSON rather than as bytes.
//!
//! The hash must resist an attacker. Whoever can make two requests match can run
//! one, and have the sender of the other told that it committed.

use std::cell::Cell;
use std::{fmt, mem};

use serde::de::{self, DeserializeOwned, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use crate::Value;
use crate::number::{SHORT_INTEGER_END, check_numbers};

/// Ends a string or an array. It is no part of any UTF-8, and begins no value.
const END: u8 = 0xff;
/// Enough that the usual arguments need no allocation.
const USUAL_BYTES: usize = 4 << 10;
const USUAL_MEMBERS: usize = 12;

/// What the one pass over a text has found.
struct Parsed {
    /// See [`Canonical`].
    bytes: Vec<u8>,
    /// Of all its objects.
    members: usize,
    /// Only its spelling can tell whether some number would be rounded.
    has_doubtful_number: bool,
}

thread_local! {
    /// The last text's, which is still in the core's cache.
    static SPARE_BYTES: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

impl Default for Parsed {
    fn default() -> Self {
        Self { bytes: SPARE_BYTES.take(), members: 0, has_doubtful_number: false }
    }
}

impl Drop for Parsed {
    fn drop(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(USUAL_BYTES);
        SPARE_BYTES.set(mem::take(&mut self.bytes));
    }
}

/// A digest of a workflow's name and arguments. Spacing, the order of an
/// object's members and the spelling of numbers and strings do not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// Fails as [`check_json`] does, and on a number that a workflow would round, which
    /// would also match its neighbours.
    pub fn of(workflow: &str, arguments: &[u8]) -> serde_json::Result<Self> {
        Self::with_members(workflow, arguments).map(|(fingerprint, _)| fingerprint)
    }

    /// The same, and how many members the arguments have at all depths.
    pub fn with_members(workflow: &str, arguments: &[u8]) -> serde_json::Result<(Self, usize)> {
        let name = Sha256::new_with_prefix(b"w").chain_update(workflow).chain_update([END]);
        let mut parsed = Parsed::default();
        parse(arguments, &mut parsed)?;
        if parsed.has_doubtful_number {
            check_numbers(arguments).map_err(de::Error::custom)?;
        }
        Ok((Self::finish(name.chain_update(&parsed.bytes)), parsed.members))
    }

    /// A digest of a batch of names and values, byte for byte.
    pub fn of_pairs(pairs: &[(String, Value)]) -> Self {
        let mut hasher = Sha256::new_with_prefix(b"p");
        for part in pairs.iter().flat_map(|(name, value)| [name.as_bytes(), value]) {
            hasher.update((part.len() as u64).to_le_bytes());
            hasher.update(part);
        }
        Self::finish(hasher)
    }

    fn finish(hasher: Sha256) -> Self {
        Self(*hasher.finalize().first_chunk().expect("SHA-256 gives 32 bytes"))
    }
}

/// Fails unless `text` is one JSON value that a workflow can read. Parsing it as a
/// `serde_json::Value` or `RawValue` would not do: they reserve a member's name.
pub fn check_json(text: &[u8]) -> serde_json::Result<()> {
    parse(text, &mut Parsed::default())
}

/// A member of a well-formed object, as it is spelled. `RawValue` would refuse some that a
/// workflow can write.
pub fn member_text<'a>(object: &'a [u8], wanted: &str) -> Option<&'a [u8]> {
    let mut rest = object.trim_ascii_start().strip_prefix(b"{")?;
    loop {
        let (name, _) = take::<String>(&mut rest)?;
        let (IgnoredAny, text) = take(&mut rest)?;
        if name == wanted {
            return Some(text);
        }
    }
}

/// The same for the items of an array.
pub fn item_texts(array: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = array.trim_ascii_start().strip_prefix(b"[").unwrap_or_default();
    std::iter::from_fn(move || take(&mut rest).map(|(IgnoredAny, text)| text))
}

/// For what follows a string's opening quote: the length of its contents, and whether they have
/// no escape. `None` if it does not end. It looks at eight bytes at a time.
#[inline]
pub fn measure_string(text: &[u8]) -> Option<(usize, bool)> {
    const ONES: u64 = u64::MAX / 0xff;
    let (mut length, mut is_verbatim) = (0, true);
    loop {
        if let Some(word) = text.get(length..)?.first_chunk() {
            // The lowest bit that is set is in the first byte that is equal.
            let equal = |byte: u8| {
                let differences = u64::from_le_bytes(*word) ^ (ONES * u64::from(byte));
                differences.wrapping_sub(ONES) & !differences & (ONES << 7)
            };
            let marks = equal(b'"') | equal(b'\\');
            length += marks.trailing_zeros() as usize / 8;
            if marks == 0 {
                continue;
            }
        }
        match text.get(length)? {
            b'"' => return Some((length, is_verbatim)),
            b'\\' => (length, is_verbatim) = (length + 2, false),
            _ => length += 1,
        }
    }
}

/// An imported value keeps its spacing. In JSON, a raw line break is never inside a string.
pub fn on_one_line(json: &[u8]) -> Vec<u8> {
    let mut line = json.to_vec();
    line.retain(|byte| !matches!(byte, b'\n' | b'\r'));
    line
}

/// Takes a name or a value with its text from well-formed JSON, and the mark that follows it.
fn take<'a, T: DeserializeOwned>(rest: &mut &'a [u8]) -> Option<(T, &'a [u8])> {
    let mut items = serde_json::Deserializer::from_slice(rest).into_iter();
    let item = items.next()?.ok()?;
    let (text, after) = rest.split_at(items.byte_offset());
    *rest = after.trim_ascii_start().get(1..)?;
    Some((item, text.trim_ascii_start()))
}

fn parse(text: &[u8], parsed: &mut Parsed) -> serde_json::Result<()> {
    // Checked as a whole, which costs about as much as each of its strings would.
    let text = str::from_utf8(text).map_err(de::Error::custom)?;
    let mut parser = serde_json::Deserializer::from_str(text);
    Canonical(parsed).deserialize(&mut parser)?;
    parser.end()
}

/// Appends a value as it is parsed, in a form that only an equal value has or begins with.
struct Canonical<'a>(&'a mut Parsed);

impl Canonical<'_> {
    #[inline]
    fn push<E>(self, kind: u8, contents: &[u8]) -> Result<(), E> {
        self.0.bytes.push(kind);
        self.0.bytes.extend_from_slice(contents);
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Canonical<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        parser.deserialize_any(self)
    }
}

impl<'de> de::Visitor<'de> for Canonical<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.push(b'0', &[])
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.push(b'b', &[value.into()])
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        self.0.has_doubtful_number |= value.unsigned_abs() >= SHORT_INTEGER_END;
        self.push(b'i', &i128::from(value).to_le_bytes())
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        self.0.has_doubtful_number |= value >= SHORT_INTEGER_END;
        self.push(b'i', &i128::from(value).to_le_bytes())
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        self.0.has_doubtful_number = true;
        if value.fract() == 0.0 && value.abs() < 1e30 {
            self.push(b'i', &(value as i128).to_le_bytes())
        } else {
            self.push(b'f', &value.to_le_bytes())
        }
    }

    fn visit_str<E>(self, value: &str) -> Result<(), E> {
        Canonical(self.0).push(b's', value.as_bytes())?;
        self.push(END, &[])
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        self.0.bytes.push(b'[');
        while items.next_element_seed(Canonical(self.0))?.is_some() {}
        self.push(END, &[])
    }

    /// An object becomes its hash, or sorting would move the deepest bytes once for each level.
    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        let (start, mut members) = (self.0.bytes.len(), SmallVec::<[_; USUAL_MEMBERS]>::new());
        let mut next = start;
        while object.next_key_seed(Canonical(self.0))?.is_some() {
            let name = next..self.0.bytes.len();
            object.next_value_seed(Canonical(self.0))?;
            members.push((name, next..self.0.bytes.len()));
            next = self.0.bytes.len();
        }
        self.0.members += members.len();
        // Of two members with one name the last counts, as it does for the workflow.
        members.reverse();
        let bytes = &mut self.0.bytes;
        // Names soon differ, so a call of `memcmp` would cost more.
        members
            .sort_by(|(one, _), (other, _)| bytes[one.clone()].iter().cmp(&bytes[other.clone()]));
        members.dedup_by_key(|(name, _)| &bytes[name.clone()]);
        let mut hasher = Sha256::new();
        members.iter().for_each(|(_, whole)| hasher.update(&bytes[whole.clone()]));
        bytes.truncate(start);
        self.push(b'{', &hasher.finalize())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(arguments: &str) -> Fingerprint {
        Fingerprint::of("pay", arguments.as_bytes()).unwrap()
    }

    #[test]
    fn a_string_ends_at_its_first_quote_that_is_not_escaped() {
        for (before, after) in (0..20).flat_map(|before| (0..20).map(move |after| (before, after)))
        {
            for middle in ["", "é#]", r#"\""#, r"\\"] {
                let contents = ["a".repeat(before), middle.into(), "#".repeat(after)].concat();
                assert_eq!(measure_string(contents.as_bytes()), None);
                for end in ["\"", r##""#\"1234567""##] {
                    let measured = measure_string([&contents, end].concat().as_bytes());
                    assert_eq!(measured, Some((contents.len(), !middle.contains('\\'))));
                }
            }
        }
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
        assert_ne!(of(r#"["a","b"]"#), of(r#"["asb"]"#));
        assert_ne!(of("[[1],2]"), of("[[1,2]]"));
        assert_ne!(of("1"), Fingerprint::of("refund", b"1").unwrap());
    }

    #[test]
    fn it_stays_the_same_since_outcomes_keep_it() {
        let Fingerprint(bytes) = of(r#"{"to":["bo",null],"cents":250}"#);
        assert_eq!(u128::from_be_bytes(bytes), 0x92ceeb4e_1abdc49e_68f1b336_91eebbfe);
    }

    #[test]
    fn a_collision_of_a_fast_hash_is_none_here() {
        // These swap the factors of one of xxh3's multiplications.
        let [first, second] = ["A\u{e0}A\u{20001}b=MT$%f#", "@\u{e0}A\u{20001}c=MT$%f#"]
            .map(|start| of(&format!(r#""{start} and so it ends.""#)));
        assert_ne!(first, second);
    }

    #[test]
    fn malformed_and_bottomless_json_is_an_error() {
        for bad in ["", "{", "1 2", &"[".repeat(100_000)] {
            assert!(Fingerprint::of("pay", bad.as_bytes()).is_err());
        }
    }
}
