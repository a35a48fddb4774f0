//! Parsing a rehearsal's JSON within a bound, since no limit of the guest's holds here.
//!
//! A tree can take eighty times the memory of its text, and a caller may choose that text.

use std::iter;

use serde_json::Value as Json;
use xxhash_rust::xxh3::xxh3_64;

/// Of all the trees of one run's effects together.
const PARTS_MAX: usize = 1 << 16;
/// Begins what stands for a value that was not parsed.
const WHOLE: &str = "\0whole ";

/// How many more items and members may be parsed.
pub(super) struct Budget(usize);

impl Default for Budget {
    fn default() -> Self {
        Self(PARTS_MAX)
    }
}

impl Budget {
    /// Gives nothing for text that has too many parts, or is nested too deeply.
    pub(super) fn try_parse(&mut self, json: &[u8]) -> Option<Json> {
        self.0 = self.0.checked_sub(parts_of(json))?;
        serde_json::from_slice(json).ok()
    }

    /// What cannot be parsed is compared whole, by a digest. That is spelled in letters, since a
    /// difference in digits alone is taken for a count.
    pub(super) fn parse(&mut self, json: &[u8]) -> Json {
        self.try_parse(json).unwrap_or_else(|| {
            let digest = iter::successors(Some(xxh3_64(json)), |it| Some(it >> 4)).take(16);
            let letters = digest.map(|it| char::from(b'a' + (it & 15) as u8));
            String::from_iter(WHOLE.chars().chain(letters)).into()
        })
    }
}

/// Parses a value that is held only briefly.
pub(super) fn parse(json: &[u8]) -> Json {
    Budget::default().parse(json)
}

pub(super) fn is_whole(value: &Json) -> bool {
    value.as_str().is_some_and(|it| it.starts_with(WHOLE))
}

/// About how many items and members it has, and never fewer.
fn parts_of(json: &[u8]) -> usize {
    let (mut parts, mut is_in_text, mut is_escaped) = (0, false, false);
    for byte in json {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_text = !is_in_text,
            b',' | b'[' | b'{' if !is_in_text => parts += 1,
            _ => {}
        }
    }
    parts
}
