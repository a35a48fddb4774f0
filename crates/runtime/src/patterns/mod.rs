//! Telling what a workflow's `keys` would return, without calling it.
//!
//! Nearly every `keys` joins fixed text to some of its arguments, in the same way for all
//! arguments of one shape. Once such a *pattern* has been right for a while, it stands in for
//! most calls, at a tenth of their cost. The rest go on checking it.
//!
//! A pattern is wrong where `keys` looks at what a value is. That costs a second run, as any bad
//! hint does, and a shape whose patterns keep failing is given up on. A pattern holds only places
//! in the arguments and text from the module's own code, so it passes nothing between requests.

mod outline;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use leaseflow_protocol::limits::WORKFLOW_KEYS_MAX;
use leaseflow_protocol::workflow::Invocation;
use leaseflow_protocol::{Key, Space};

use self::outline::Outline;
use crate::Bundle;

const ARGUMENTS_BYTES_MAX: usize = 2 << 10;
const SHAPES_MAX: usize = 256;
const PIECES_MAX: usize = 8;
/// A shape is worth learning after this many calls, and a pattern is trusted after as many more.
const PROOF_CALLS: u64 = 16;
/// So about this many hints are wrong before a pattern is found out, however rare its mistakes.
const CALLS_PER_CHECK: u64 = 32;
/// A check costs as much as fifty hints, so a pattern that has passed hundreds is checked less often.
const CALLS_PER_CHECK_MAX: u64 = 512;
/// A first guess is often wrong by chance, as when two values are equal.
const GUESSES_MAX: u32 = 8;

/// What has been learned about one bundle's `keys` functions.
pub struct KeyPatterns {
    bundle: Bundle,
    digests: RandomState,
    shapes: HashMap<u64, Shape>,
}

#[derive(Default)]
struct Shape {
    calls: u64,
    guesses: u32,
    pattern: Option<Pattern>,
}

struct Pattern {
    keys: Vec<Vec<Piece>>,
    times_right: u64,
}

enum Piece {
    Text(String),
    /// A place among [`Outline::values`].
    Value(usize),
}

impl KeyPatterns {
    /// Knows nothing yet.
    pub fn new(bundle: &Bundle) -> Self {
        Self { bundle: bundle.clone(), digests: RandomState::default(), shapes: HashMap::default() }
    }

    /// What `call`, which calls the workflow's `keys`, returns or most likely would.
    pub fn keys(
        &mut self,
        invocation: Invocation<'_>,
        call: impl FnOnce() -> Vec<Key>,
    ) -> Vec<Key> {
        let small = Some(invocation.arguments).filter(|json| json.len() <= ARGUMENTS_BYTES_MAX);
        let Some(Ok(json)) = small.map(str::from_utf8) else { return call() };
        let Outline { shape, values } = Outline::new(invocation.workflow, json, &self.digests);
        if self.shapes.len() > SHAPES_MAX {
            self.shapes.clear();
        }
        let shape = self.shapes.entry(shape).or_default();
        shape.calls += 1;
        if let Some(pattern) = &shape.pattern
            && pattern.times_right >= PROOF_CALLS
            && !shape.calls.is_multiple_of(pattern.calls_per_check())
        {
            return pattern.fill(&values);
        }
        let keys = call();
        shape.pattern.take_if(|pattern| pattern.fill(&values) != keys);
        if let Some(pattern) = &mut shape.pattern {
            pattern.times_right += 1;
        } else if shape.calls >= PROOF_CALLS && shape.guesses < GUESSES_MAX {
            shape.guesses += 1;
            shape.pattern = Pattern::guess(&keys, &values, &self.bundle);
        }
        keys
    }
}

impl Pattern {
    fn guess(keys: &[Key], values: &[&str], bundle: &Bundle) -> Option<Self> {
        let is_in_code = |piece: &Piece| match piece {
            Piece::Text(text) => bundle.modules.iter().any(|module| module.code.contains(text)),
            Piece::Value(_) => true,
        };
        let guess_key = |key: &Key| {
            Some(cut(key.name(), values))
                .filter(|key| key.len() <= PIECES_MAX && key.iter().all(is_in_code))
        };
        let keys = (keys.len() <= WORKFLOW_KEYS_MAX).then_some(keys)?;
        Some(Self { keys: keys.iter().map(guess_key).collect::<Option<_>>()?, times_right: 0 })
    }

    fn calls_per_check(&self) -> u64 {
        (self.times_right / PROOF_CALLS)
            .next_power_of_two()
            .clamp(CALLS_PER_CHECK, CALLS_PER_CHECK_MAX)
    }

    fn fill(&self, values: &[&str]) -> Vec<Key> {
        let fill_key = |pieces: &Vec<Piece>| {
            let texts = pieces.iter().map(|piece| match piece {
                Piece::Text(text) => text.as_str(),
                Piece::Value(place) => values.get(*place).copied().unwrap_or_default(),
            });
            Key::joined(Space::User, texts)
        };
        // The caller adds the request's id.
        let mut keys = Vec::with_capacity(self.keys.len() + 1);
        keys.extend(self.keys.iter().map(fill_key));
        keys
    }
}

/// Cuts `key` at the longest values that appear in it.
fn cut(mut key: &str, values: &[&str]) -> Vec<Piece> {
    let mut pieces = Vec::new();
    while let Some(first) = key.chars().next() {
        let fitting = values.iter().enumerate().filter(|(_, value)| key.starts_with(**value));
        let longest = fitting.max_by_key(|(_, value)| value.len());
        match (longest, pieces.last_mut()) {
            (Some((place, _)), _) => pieces.push(Piece::Value(place)),
            (None, Some(Piece::Text(text))) => text.push(first),
            (None, _) => pieces.push(Piece::Text(first.into())),
        }
        key = &key[longest.map_or(first.len_utf8(), |(_, value)| value.len())..];
    }
    pieces
}
