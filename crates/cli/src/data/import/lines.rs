//! Reading an import's lines.
//!
//! Whatever a worker would refuse is caught here, where the line's number is known.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::vec;

use leaseflow_protocol::collection::{Entry, SortKey};
use leaseflow_protocol::expiry::{whole_ms, with_deadline};
use leaseflow_protocol::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use leaseflow_protocol::number::check_numbers;
use leaseflow_protocol::workflow::count_of;
use leaseflow_protocol::{Value, check_json, member_text};
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::IgnoredAny;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {number}: {reason}. Every line before it was imported, and none from it on")]
pub(super) struct BadLine {
    number: u64,
    reason: String,
}

/// How the files begin that are given to `import` by mistake, and what to say of each.
const OTHER_FORMATS: [(&[u8], &str); 7] = [
    (b"\x1f\x8b", "compressed with gzip; pipe it through `gunzip -c` into `leaseflow import -`"),
    (
        b"\x28\xb5\x2f\xfd",
        "compressed with zstd; pipe it through `zstd -dc` into `leaseflow import -`",
    ),
    (b"\xfd7zXZ", "compressed with xz; pipe it through `xz -dc` into `leaseflow import -`"),
    (b"BZh", "compressed with bzip2; pipe it through `bunzip2 -c` into `leaseflow import -`"),
    (b"PK\x03\x04", "a zip archive or a spreadsheet; unpack it, or convert it to JSON lines"),
    (b"leaseflow backup ", "a backup; use `leaseflow restore`"),
    (b"[", "a JSON array; put one object on each line, as `jq -c '.[]'` does"),
];
const READ_BUFFER_BYTES: usize = 512 << 10;
/// Fewer are not worth waking a thread for.
const TASK_LINES_MIN: usize = 64;
/// In 2001. No export has an earlier deadline, so that is in seconds, or is a length of time.
const DEADLINE_MS_MIN: u64 = 1_000_000_000_000;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Pair {
    key: String,
    #[serde(rename = "value")]
    _value: IgnoredAny,
    #[serde(rename = "sortKey", default, deserialize_with = "is_present")]
    is_entry: bool,
    #[serde(rename = "expiresAtMs")]
    deadline_ms: Option<f64>,
}

/// Even as `null`, which must not turn an entry into a key.
fn is_present<'de, D: serde::Deserializer<'de>>(member: D) -> Result<bool, D::Error> {
    IgnoredAny::deserialize(member).map(|_| true)
}

type Parsed = Result<(String, Value), BadLine>;

/// The names and values in `input`. Blank lines are skipped.
pub(super) struct Lines<R> {
    input: BufReader<R>,
    /// Of the last line that was read.
    number: u64,
    parsed: vec::IntoIter<Option<Parsed>>,
    pub value_bytes_max: usize,
}

impl<R: Read> Lines<R> {
    pub(super) fn new(input: R) -> Self {
        let input = BufReader::with_capacity(READ_BUFFER_BYTES, input);
        Self { input, number: 0, parsed: Default::default(), value_bytes_max: VALUE_BYTES_MAX }
    }

    /// Waits for a line, and parses it in parallel with all that came with it. `None` at the end.
    fn parse_more(&mut self) -> Option<Vec<Option<Parsed>>> {
        // Room for the largest key and value, however they are spaced and escaped.
        let (value_bytes_max, line_bytes_max) =
            (self.value_bytes_max, self.value_bytes_max + VALUE_BYTES_MAX);
        let (mut text, mut spans) = (Vec::with_capacity(2 * READ_BUFFER_BYTES), Vec::new());
        while spans.is_empty() || self.input.buffer().contains(&b'\n') {
            self.number += 1;
            let mut bounded = self.input.by_ref().take(line_bytes_max as u64 + 1);
            let span = match bounded.read_until(b'\n', &mut text) {
                Ok(0) => break,
                read => read.map(|bytes| text.len() - bytes..text.len()),
            };
            spans.push((self.number, span));
        }
        let pair_in = |span: io::Result<Range<usize>>| {
            let whole = &text[span.map_err(|error| format!("cannot be read: {error}"))?];
            // Files that have been joined have a mark at the start of each.
            let line = whole.strip_prefix(BYTE_ORDER_MARK).unwrap_or(whole).trim_ascii();
            let pair = if whole.len() > line_bytes_max {
                Err(format!("it is longer than {line_bytes_max} bytes"))
            } else {
                (!line.is_empty()).then(|| parse(line, value_bytes_max)).transpose()
            };
            pair.map_err(|reason| other_format(line).unwrap_or(reason))
        };
        let parsed = spans.into_par_iter().with_min_len(TASK_LINES_MIN).map(|(number, span)| {
            pair_in(span).map_err(|reason| BadLine { number, reason }).transpose()
        });
        (parsed.len() > 0).then(|| parsed.collect())
    }
}

impl<R: Read> Iterator for Lines<R> {
    type Item = Parsed;

    fn next(&mut self) -> Option<Parsed> {
        loop {
            match self.parsed.by_ref().flatten().next() {
                None => self.parsed = self.parse_more()?.into_iter(),
                parsed => return parsed,
            }
        }
    }
}

fn parse(line: &[u8], value_bytes_max: usize) -> Result<(String, Value), String> {
    let Pair { key, is_entry, deadline_ms, .. } =
        serde_json::from_slice(line).map_err(|error| {
            let rest = line.get(error.column().saturating_sub(1)..).unwrap_or_default();
            match ["NaN", "Infinity"].into_iter().find(|word| rest.starts_with(word.as_bytes())) {
                Some(word) => format!("JSON has no {word}; write null, or a string"),
                None => format!(r#"it is not {{"key": …, "value": …}}: {}"#, cause(&error)),
            }
        })?;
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
    if is_entry || count_of(Some(value)).is_err() {
        check_numbers(value).map_err(|inexact| inexact.to_string())?;
    }
    let deadline_ms = match deadline_ms.map(whole_ms) {
        Some(_) if is_entry => return Err("an entry of a collection cannot expire".to_owned()),
        Some(None | Some(..DEADLINE_MS_MIN)) => {
            let rule = "expiresAtMs must be Unix milliseconds, from 1e12 to 8.64e15";
            return Err(format!("{rule}; multiply Unix seconds by 1000"));
        }
        deadline_ms => deadline_ms.flatten(),
    };
    if is_entry {
        let entry = SortKey::parse(member_text(line, "sortKey").unwrap_or_default())
            .and_then(|sort_key| Entry::new(sort_key, value.into()));
        return Ok((key, entry.map_err(|misuse| misuse.to_string_lossy())?.to_import()));
    }
    Ok((key, with_deadline(value.into(), deadline_ms)))
}

/// For a line that has been refused: what it is instead, if that is plain to see.
fn other_format(line: &[u8]) -> Option<String> {
    let known = OTHER_FORMATS.iter().find(|(start, _)| line.starts_with(start));
    let is_garbled = str::from_utf8(line).is_err_and(|error| error.error_len().is_some());
    let what = match known {
        Some((_, what)) => what,
        None if is_garbled || line.contains(&0) => "not UTF-8 text; save it as UTF-8",
        None if line == b"{" => "an object over several lines; put each on one, as `jq -c .` does",
        None if line.contains(&b'\r') => "several lines, each ended by CR alone; end them with LF",
        None if line.starts_with(b"{") => return None,
        None if line.starts_with(b"#") || !line.iter().any(|byte| b",;\t".contains(byte)) => {
            "not a JSON object; take out any comment or heading"
        }
        None => r#"CSV, or a table like it; convert each row to {"key": …, "value": …}"#,
    };
    Some(format!("it is {what}"))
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
        let line = br#" { "key": "value", "v\u0061lue" : 1.50 }"#;
        assert_eq!(parse(line, VALUE_BYTES_MAX), Ok(("value".into(), "1.50".into())));
    }

    #[test]
    fn a_file_of_another_kind_is_said_to_be_what_it_is() {
        let long_array = format!("[{}]", "1,".repeat(2 * VALUE_BYTES_MAX));
        let cases: [(&[u8], _); 10] = [
            (b"{}\r{}\r", "CR alone"),
            (b"# keys, as of May\n", "comment"),
            (br#"{"key":"a","value":-Infinity}"#, "no Infinity"),
            (b"key,value\nann,5\n", "CSV"),
            (b"\"ann\";5\r\n", "CSV"),
            (b"\x1f\x8b\x08\x00,\x00", "gzip"),
            (long_array.as_bytes(), "JSON array"),
            (b"{\n  \"key\": \"a\",", "several lines"),
            (b"{\"key\":\"a\",\"value\":\"caf\xe9\"}", "UTF-8"),
            (b"leaseflow backup 2\n", "restore"),
        ];
        for (input, kind) in cases {
            let bad = Lines::new(input).next().unwrap().unwrap_err();
            assert!(bad.number == 1 && bad.reason.contains(kind), "{bad}");
        }
    }

    #[test]
    fn a_bad_line_is_named_with_its_fault() {
        let pair = |key: &str, value: &str| format!(r#"{{"key":"{key}","value":{value}}}"#);
        let text = |bytes| format!("\"{}\"", "x".repeat(bytes));
        let cases = [
            (r#"{"key":"a"}"#.to_owned(), "missing field `value`"),
            (r#"{"key":1,"value":1}"#.to_owned(), "expected a string"),
            (r#"{"key":"a","value":1,"ttl":5}"#.to_owned(), "unknown field `ttl`"),
            (pair("a", r#"1,"sortKey":null"#), "a sort key must be"),
            (pair("a", &(text(1020) + r#","sortKey":[1]"#)), "an entry is too large"),
            (pair("a", r#"12345678901234567890,"sortKey":[1]"#), "12345678901234567890"),
            (pair("a", r#"1,"expiresAtMs":-1"#), "expiresAtMs must be"),
            (pair("a", r#"1,"expiresAtMs":0"#), "expiresAtMs must be"),
            (pair("a", r#"1,"expiresAtMs":1900000000"#), "multiply Unix seconds"),
            (pair("a", r#"1,"expiresAtMs":1,"sortKey":[1]"#), "cannot expire"),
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
