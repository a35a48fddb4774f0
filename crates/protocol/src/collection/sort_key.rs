//! Sort keys, in an encoding whose bytes compare as they do. It is stored, so it never changes.
//!
//! A number is a mark and its eight bytes, turned so that they sort. A string is a higher mark, its
//! UTF-8 with one added to each byte, and a zero. No item begins another, so a sort key begins with
//! some items exactly if its bytes begin with theirs.

use std::ffi::CStr;
use std::io::Write;

use crate::limits::{SORT_KEY_BYTES_MAX, SORT_KEY_ITEMS_MAX};
use crate::number::{EXACT_INTEGER_MAX, check_numbers};
use crate::{Value, item_texts};

/// The rule that a call has broken. A workflow gets it as a `TypeError`.
pub type Misuse = &'static CStr;

const NUMBER: u8 = 1;
const STRING: u8 = 2;
const SIGN: u64 = 1 << 63;

const MALFORMED: Misuse = c"a sort key must be an array of 1 to 8 strings and finite numbers";

/// An array of strings and numbers. Numbers come before strings, and a prefix before what extends it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey(Value);

impl SortKey {
    /// `json` must be well formed.
    pub fn parse(json: &[u8]) -> Result<Self, Misuse> {
        let mut encoded = Vec::with_capacity(json.len() + size_of::<f64>());
        for (place, item) in item_texts(json).enumerate() {
            encode_item(item, &mut encoded)
                .filter(|()| place < SORT_KEY_ITEMS_MAX)
                .ok_or(MALFORMED)?;
        }
        if encoded.is_empty() {
            return Err(MALFORMED);
        }
        check_numbers(json).map_err(|_| c"a sort key's number would be rounded; use a string")?;
        let key = Self(encoded.into());
        // As it would be exported, so that an export can always be imported.
        if key.to_json().len() > SORT_KEY_BYTES_MAX {
            return Err(
                c"a sort key is too large: it may be 512 bytes of JSON; use shorter strings",
            );
        }
        Ok(key)
    }

    /// The inverse of [`Self::encoded`], or `None` if these bytes are no sort key.
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        let mut json = Vec::new();
        Self::write_json(encoded, &mut json)?;
        Self::parse(&json).ok().filter(|key| key.encoded() == encoded)
    }

    /// As it is stored.
    pub fn encoded(&self) -> &[u8] {
        &self.0
    }

    /// As users see it.
    pub fn to_json(&self) -> Vec<u8> {
        let mut json = Vec::with_capacity(2 * self.0.len());
        Self::write_json(&self.0, &mut json).expect("it was checked when it was made");
        json
    }

    /// Adds an encoded sort key to `json`, or gives up if it is not one.
    pub fn write_json(mut encoded: &[u8], json: &mut Vec<u8>) -> Option<()> {
        json.push(b'[');
        loop {
            encoded = write_item(encoded, json)?;
            json.push(if encoded.is_empty() { b']' } else { b',' });
            if encoded.is_empty() {
                return Some(());
            }
        }
    }
}

fn encode_item(json: &[u8], encoded: &mut Vec<u8>) -> Option<()> {
    if json.starts_with(b"\"") {
        let text: String = serde_json::from_slice(json).ok()?;
        encoded.push(STRING);
        encoded.extend(text.bytes().map(|byte| byte + 1));
        encoded.push(0);
    } else {
        let number = str::from_utf8(json).ok()?.parse().ok().filter(|it: &f64| it.is_finite())?;
        // The sum turns -0 into 0.
        let bits = (number + 0.0).to_bits();
        encoded.push(NUMBER);
        encoded.extend(if bits & SIGN == 0 { bits | SIGN } else { !bits }.to_be_bytes());
    }
    Some(())
}

/// Gives the items after it.
fn write_item<'a>(encoded: &'a [u8], json: &mut Vec<u8>) -> Option<&'a [u8]> {
    match encoded.split_first()? {
        (&NUMBER, rest) => {
            let (bits, rest) = rest.split_first_chunk()?;
            let bits = u64::from_be_bytes(*bits);
            let number = f64::from_bits(if bits & SIGN == 0 { !bits } else { bits ^ SIGN });
            if number.abs() <= EXACT_INTEGER_MAX && number.fract() == 0.0 {
                write!(json, "{}", number as i64).ok()?;
            } else {
                serde_json::to_writer(json, &number).ok()?;
            }
            Some(rest)
        }
        (&STRING, rest) => {
            let end = rest.iter().position(|byte| *byte == 0)?;
            let text = String::from_utf8(rest[..end].iter().map(|byte| byte - 1).collect()).ok()?;
            serde_json::to_writer(json, &text).ok()?;
            Some(&rest[end + 1..])
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(json: &str) -> Result<SortKey, Misuse> {
        SortKey::parse(json.as_bytes())
    }

    #[test]
    fn sort_keys_compare_item_by_item_and_read_back_the_same() {
        let ascending = r#"[-1.5e+300] [-2] [-0.5] [0] [0,-1] [0,""] [5e-324] [2] [10] [9007199254740992]
            [""] ["",0] ["\u0000"] ["10"] ["2"] ["a"] ["a",9] ["a","b"] ["a\u0000"] ["ab"] ["é"] ["～"] ["😀"]"#;
        let texts: Vec<_> = ascending.split_ascii_whitespace().collect();
        let keys: Vec<_> = texts.iter().map(|text| parse(text).unwrap()).collect();
        assert!(keys.is_sorted_by(|one, next| one.encoded() < next.encoded() && one < next));
        let read = |json: &[u8]| serde_json::from_slice::<serde_json::Value>(json).unwrap();
        for (key, text) in keys.iter().zip(texts) {
            assert_eq!(read(&key.to_json()), read(text.as_bytes()));
            assert_eq!(SortKey::decode(key.encoded()).as_ref(), Some(key));
        }
        assert_eq!(parse(r#" [ -0.0, 1e2, "\u0061" ] "#), parse(r#"[0,100,"a"]"#));
    }

    #[test]
    fn anything_else_is_no_sort_key() {
        let long = format!(r#"["{}"]"#, "x".repeat(SORT_KEY_BYTES_MAX - 3));
        let others = r#"[] 1 "a" {} null [null] [true] [[1]] [1,{}] [1e999] [9007199254740993]"#;
        for text in others.split(' ').chain(["[1,2,3,4,5,6,7,8,9]", &long]) {
            assert!(parse(text).is_err(), "{text}");
        }
        for bytes in [
            &b""[..],
            b"\x01\x80",
            b"\x02b",
            b"\x02\xff\0",
            b"\x03",
            &[1, 255, 255, 0, 0, 0, 0, 0, 0],
        ] {
            assert_eq!(SortKey::decode(bytes), None);
        }
    }
}
