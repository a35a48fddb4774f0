//! Taking arguments apart into their shape, and the strings and numbers that fill it.

use std::hash::{BuildHasher, Hasher};

use foldhash::quality::RandomState;
use leaseflow_protocol::measure_string;
use smallvec::SmallVec;

/// Every integer with this many digits is exact in JavaScript, and is printed as it was read.
const DIGITS_MAX: usize = 15;
/// Room for the usual arguments' values, with no allocation.
const USUAL_VALUES: usize = 16;

pub(super) struct Outline<'a> {
    /// A digest of the workflow's name, and of all in its arguments but `values`.
    pub shape: u64,
    /// Each string and number that JavaScript would print as it is spelled here, in order.
    /// Not `""` and `0`, which are part of the shape, since code so often tests for them.
    pub values: SmallVec<[&'a str; USUAL_VALUES]>,
}

impl<'a> Outline<'a> {
    /// Any text is safe to pass, but only JSON gives a shape that means something.
    pub(super) fn new(workflow: &str, json: &'a str, digests: &RandomState) -> Self {
        let (mut shape, mut values) = (digests.build_hasher(), SmallVec::new());
        shape.write(workflow.as_bytes());
        let (mut digested, mut place) = (0, 0);
        while let Some(first) = json.as_bytes().get(place) {
            let (start, rest) =
                (place + usize::from(*first == b'"'), &json.as_bytes()[place + 1..]);
            let (end, is_verbatim) = match first {
                b'"' => measure_string(rest).unwrap_or((rest.len(), false)),
                b'-' | b'0'..=b'9' => measure_number(&json.as_bytes()[place..]),
                _ => {
                    place += 1;
                    continue;
                }
            };
            let text = &json[start..start + end];
            place = json.len().min(start + end + usize::from(*first == b'"'));
            let is_name = json[place..].trim_ascii_start().starts_with(':');
            if !(is_name || text.is_empty() || *first == b'0' && end == 1) {
                shape.write(&json.as_bytes()[digested..start]);
                shape.write_u8(is_verbatim.into());
                digested = start + end;
                values.extend(is_verbatim.then_some(text));
            }
        }
        shape.write(&json.as_bytes()[digested..]);
        Self { shape: shape.finish(), values }
    }
}

/// The length of a number, and whether it is a few digits and nothing else.
fn measure_number(text: &[u8]) -> (usize, bool) {
    let is_part = |byte: &&u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
    let length = text.iter().take_while(is_part).count();
    (length, length <= DIGITS_MAX && text[..length].iter().all(u8::is_ascii_digit))
}

#[cfg(test)]
mod tests {
    use proptest::proptest;

    use super::*;

    #[test]
    fn values_are_those_that_print_as_they_are_spelled() {
        let json = r#"{"a" : "é1", "b":[17, 1.0, -0, "\"", true, "", 0, "0"], "c":1e3}"#;
        assert_eq!(Outline::new("w", json, &RandomState::default()).values[..], ["é1", "17", "0"]);
    }

    #[test]
    fn all_else_is_the_shape() {
        let digests = RandomState::default();
        let shape = |json| Outline::new("w", json, &digests).shape;
        assert_eq!(shape(r#"{"a":["x",1,1.5]}"#), shape(r#"{"a":["yy",22,-3]}"#));
        let others = ["[1]", "[0]", "[1.5]", "[1,1]", "[true]", "[false]", r#"["1"]"#, r#"[""]"#];
        let shapes = others.into_iter().chain([r#"{"a":1}"#, r#"{"b":1}"#]).map(shape);
        assert_eq!(shapes.collect::<foldhash::HashSet<_>>().len(), 10);
        assert_ne!(shape("1"), Outline::new("v", "1", &digests).shape);
    }

    proptest! {
        #[test]
        fn no_text_causes_a_panic(text in r#"["\\0-2é:e -]{0,12}"#) {
            Outline::new("w", &text, &RandomState::default());
        }
    }
}
