//! Reading an import's lines.
//!
//! Whatever a worker would refuse is caught here, where the line's number is known.

use std::io::{BufRead, Read};

use leaseflow_protocol::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use leaseflow_protocol::number::check_numbers;
use leaseflow_protocol::workflow::count_of;
use leaseflow_protocol::{Value, check_json, member_text};
use serde::Deserialize;
use serde::de::IgnoredAny;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {number}: {reason}. Every line before it was imported, and none from it on")]
pub(super) struct BadLine {
    number: u64,
    reason: String,
}

#[derive(Deserialize)]
struct Pair {
    key: String,
    #[serde(rename = "value")]
    _value: IgnoredAny,
}

/// The names and values in `input`. Blank lines are skipped.
pub(super) struct Lines<R> {
    input: R,
    line: Vec<u8>,
    number: u64,
    pub value_bytes_max: usize,
}

impl<R: BufRead> Lines<R> {
    pub(super) fn new(input: R) -> Self {
        Self { input, line: Vec::new(), number: 0, value_bytes_max: VALUE_BYTES_MAX }
    }

    fn read_pair(&mut self) -> Result<Option<(String, Value)>, String> {
        // Room for the largest key and value, however they are spaced and escaped.
        let line_bytes_max = self.value_bytes_max + VALUE_BYTES_MAX;
        loop {
            self.line.clear();
            self.number += 1;
            let mut bounded = self.input.by_ref().take(line_bytes_max as u64 + 1);
            match bounded.read_until(b'\n', &mut self.line) {
                Err(error) => return Err(format!("cannot be read: {error}")),
                Ok(0) => return Ok(None),
                Ok(bytes) if bytes > line_bytes_max => {
                    return Err(format!("it is longer than {line_bytes_max} bytes"));
                }
                Ok(_) if self.line.trim_ascii().is_empty() => {}
                Ok(_) => return parse(self.line.trim_ascii_end(), self.value_bytes_max).map(Some),
            }
        }
    }
}

impl<R: BufRead> Iterator for Lines<R> {
    type Item = Result<(String, Value), BadLine>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_pair().map_err(|reason| BadLine { number: self.number, reason }).transpose()
    }
}

fn parse(line: &[u8], value_bytes_max: usize) -> Result<(String, Value), String> {
    let Pair { key, .. } = serde_json::from_slice(line)
        .map_err(|error| format!(r#"it is not {{"key": …, "value": …}}: {}"#, cause(&error)))?;
    let value = member_text(line, "value").ok_or("it is not an object")?;
    if key.len() > KEY_BYTES_MAX {
        return Err(format!("the key has {} bytes, over the limit of {KEY_BYTES_MAX}", key.len()));
    }
    if value.len() > value_bytes_max {
        let bytes = value.len();
        return Err(format!("the value has {bytes} bytes, over the limit of {value_bytes_max}"));
    }
    // It has only been skimmed, which lets through numbers and nesting that nothing can hold.
    check_json(value).map_err(|error| format!("the value cannot be stored: {}", cause(&error)))?;
    // A counter is exact at any size. In any other value, such a number would fail every `tx.get`.
    if count_of(Some(value)).is_err() {
        check_numbers(value).map_err(|inexact| inexact.to_string())?;
    }
    Ok((key, value.into()))
}

/// The parser's message without its position, whose "line 1" would mislead.
fn cause(error: &serde_json::Error) -> String {
    let message = error.to_string();
    message.rsplit_once(" at line ").map_or(message.as_str(), |(cause, _)| cause).to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blank_lines_and_line_endings_are_no_trouble() {
        let input = "{\"key\":\"a\",\"value\":null}\r\n\n{\"value\":[1], \"key\":\"\\u0062\"}";
        let pairs: Result<Vec<_>, _> = Lines::new(input.as_bytes()).collect();
        assert_eq!(pairs, Ok(vec![("a".into(), "null".into()), ("b".into(), "[1]".into())]));
    }

    #[test]
    fn a_value_keeps_its_spelling_wherever_it_stands() {
        let line = br#" { "x": {"value": 1}, "v\u0061lue" : 1.50 , "key": "value" }"#;
        assert_eq!(parse(line, VALUE_BYTES_MAX), Ok(("value".into(), "1.50".into())));
    }

    #[test]
    fn a_bad_line_is_named_with_its_fault() {
        let pair = |key: &str, value: &str| format!(r#"{{"key":"{key}","value":{value}}}"#);
        let text = |bytes| format!("\"{}\"", "x".repeat(bytes));
        let cases = [
            (r#"{"key":"a"}"#.to_owned(), "missing field `value`"),
            (r#"{"key":1,"value":1}"#.to_owned(), "expected a string"),
            (pair("a", "1") + "x", "trailing characters"),
            (pair("a", "1e999"), "out of range"),
            (pair("a", r#"{"id":12345678901234567890}"#), "12345678901234567890"),
            (pair("a", "0.12345678901234567891"), "0.12345678901234567891"),
            (pair(&"k".repeat(KEY_BYTES_MAX + 1), "1"), "the key has 513 bytes"),
            (pair("a", &text(VALUE_BYTES_MAX)), "the value has 65538 bytes"),
            (pair("a", &text(2 * VALUE_BYTES_MAX)), "longer than"),
        ];
        for (line, fault) in cases {
            let input = format!("{}\n\n{line}\n", pair("good", "1"));
            let bad = Lines::new(input.as_bytes()).find_map(Result::err).expect(fault);
            assert_eq!(bad.number, 3);
            assert!(bad.reason.contains(fault), "{bad}");
        }
    }
}
