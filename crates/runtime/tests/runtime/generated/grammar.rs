//! Making programs from a seed and a grammar. Nothing here knows what will run them.
//!
//! In a grammar, `name:` begins a rule, and each indented line below it is one way to write it.
//! What follows the colon is written instead once the text is deeply nested, so that it ends.
//!
//! | In a rule | Gives |
//! |---|---|
//! | `@name` | One of the ways to write that rule |
//! | `«a¦b¦c»` | One of those |
//! | `⟦a¦b⟧` | `a` in TypeScript, and `b` in JavaScript |

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const DEPTH_MAX: u32 = 7;

/// The same code in both languages.
#[derive(Clone, Default)]
pub(crate) struct Code {
    pub typescript: String,
    pub javascript: String,
}

pub(crate) struct Grammar<'a>(HashMap<&'a str, Rule<'a>>);

struct Rule<'a> {
    when_deep: &'a str,
    ways: Vec<&'a str>,
}

impl<'a> Grammar<'a> {
    /// A later rule replaces an earlier one of its name, so a grammar can be narrowed.
    pub(crate) fn new(texts: &[&'a str]) -> Self {
        let (mut rules, mut latest) = (HashMap::new(), "");
        let lines = texts.iter().flat_map(|text| text.lines());
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
            if let Some(way) = line.strip_prefix("  ") {
                rules.entry(latest).and_modify(|rule: &mut Rule<'_>| rule.ways.push(way));
            } else {
                let (name, when_deep) = line.split_once(':').expect("a rule begins with `name:`");
                rules.insert(name, Rule { when_deep: when_deep.trim(), ways: vec![] });
                latest = name;
            }
        }
        Self(rules)
    }

    /// Endless ways to write `text`, which are the same for the same seed.
    pub(crate) fn generate(&self, text: &'a str, seed: u64) -> impl Iterator<Item = Code> {
        let mut random = StdRng::seed_from_u64(seed);
        std::iter::repeat_with(move || {
            let depth = random.random_range(2..=DEPTH_MAX);
            self.write(text, depth, &mut random)
        })
    }

    fn write(&self, mut text: &str, depth: u32, random: &mut StdRng) -> Code {
        let mut code = Code::default();
        loop {
            let (plain, marked) = text.split_at(text.find(['@', '«', '⟦']).unwrap_or(text.len()));
            code.typescript += plain;
            code.javascript += plain;
            if marked.is_empty() {
                return code;
            }
            let part;
            (part, text) = self.write_mark(marked, depth, random);
            code.typescript += &part.typescript;
            code.javascript += &part.javascript;
        }
    }

    /// Writes the mark that `text` begins with, and gives the text after it.
    fn write_mark<'t>(&self, text: &'t str, depth: u32, random: &mut StdRng) -> (Code, &'t str) {
        if let Some(text) = text.strip_prefix('@') {
            let end = text.find(|it: char| !it.is_ascii_lowercase() && it != '_');
            let (name, rest) = text.split_at(end.unwrap_or(text.len()));
            let rule = self.0.get(name).unwrap_or_else(|| panic!("there is no rule {name}"));
            let is_deep = depth == 0 && !rule.when_deep.is_empty();
            let way = if is_deep { rule.when_deep } else { rule.ways.choose(random).unwrap() };
            return (self.write(way, depth.saturating_sub(1), random), rest);
        }
        let (parts, rest) = split_brackets(text);
        if text.starts_with('«') {
            return (self.write(parts.choose(random).unwrap(), depth, random), rest);
        }
        let (typescript, javascript) = (parts[0].into(), parts.get(1).unwrap_or(&"").to_string());
        (Code { typescript, javascript }, rest)
    }
}

/// The parts in the brackets that `text` begins with, and the text after them.
fn split_brackets(text: &str) -> (Vec<&str>, &str) {
    let (mut parts, mut start, mut level) = (vec![], 0, 0);
    for (at, character) in text.char_indices() {
        let after = at + character.len_utf8();
        match (character, level) {
            ('«' | '⟦', 0) => (start, level) = (after, 1),
            ('«' | '⟦', _) => level += 1,
            ('¦', 1) => parts.push(&text[std::mem::replace(&mut start, after)..at]),
            ('»' | '⟧', 1) => return ([parts, vec![&text[start..at]]].concat(), &text[after..]),
            ('»' | '⟧', _) => level -= 1,
            _ => {}
        }
    }
    panic!("a bracket is not closed in {text}")
}
