//! The order of Chinese characters among themselves.
//!
//! The collator's own data differs from Node's in two ways. To save room, it has by code point those
//! that a locale does not place, where Node has them by radical and strokes. And its Chinese orders
//! are a later CLDR's. So a comparison that two ideographs decide is made from the tables here.

use std::cmp::Ordering;
use std::sync::LazyLock;
use std::{iter, ptr};

use icu_collator::CollatorBorrowed;
use icu_locale_core::LanguageIdentifier;
use icu_normalizer::DecomposingNormalizerBorrowed;

use super::long_texts;
use crate::isolate::must_stop;

/// Each ideograph's place in an order, by its code point.
type Places = LazyLock<Vec<(char, u32)>>;

static BY_RADICAL: Places = LazyLock::new(|| places(include_str!("en.txt")));
static BY_PINYIN: Places = LazyLock::new(|| places(include_str!("zh.txt")));
static BY_STROKES: Places = LazyLock::new(|| places(include_str!("zh-Hant.txt")));

/// A sign for the first ideograph. Japanese and Korean leave it, and put those they place before it.
const FIRST_UNPLACED: &str = "\u{1f229}";
/// In pinyin, the first ideograph of each word has another sound, and comes just after this one.
const WORDS: [(&str, char); 3] = [("重庆", '虫'), ("沈阳", '弞'), ("藏文", '銺')];

/// In a table `A-C` is a range, and `A=B` have one place.
fn places(table: &str) -> Vec<(char, u32)> {
    let (mut places, mut previous, mut latest) = (Vec::new(), '\0', ('\0', 0));
    for character in table.chars().filter(|it| *it != '\n') {
        match (previous, character) {
            (_, '-' | '=') => {}
            ('-', last) => places.extend((latest.0..=last).zip(latest.1..).skip(1)),
            _ => places.push((character, latest.1 + u32::from(previous != '='))),
        }
        (previous, latest) = (character, places.last().copied().unwrap_or(latest));
    }
    places.sort_unstable();
    places
}

fn may_hold_one(character: char) -> bool {
    matches!(character, '\u{2e80}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{1f200}'..='\u{1f2ff}' | '\u{20000}'..)
}

struct Listed {
    /// That of its sign in the text.
    offset: usize,
    /// What comes before it in that sign.
    before: String,
    /// With whether it comes just after that place.
    place: (u32, bool),
}

pub(super) struct Ideographs {
    /// The locale's collator, but blind to accents and case.
    pub by_letters: CollatorBorrowed<'static>,
    places: &'static Places,
    /// If so, its table has the whole order.
    is_chinese: bool,
}

impl Ideographs {
    /// `locale.js` leaves Chinese a script or a region only if that stands for the traditional order.
    pub(super) fn new(by_letters: CollatorBorrowed<'static>, locale: &LanguageIdentifier) -> Self {
        let is_chinese = locale.language.as_str() == "zh";
        let places = match (is_chinese, locale.script, locale.region) {
            (false, ..) => &BY_RADICAL,
            (true, None, None) => &BY_PINYIN,
            (true, ..) => &BY_STROKES,
        };
        Self { by_letters, places, is_chinese }
    }

    /// The order of two texts, if the first letters that differ are both in the table.
    pub(super) fn decide(&self, texts: [&str; 2]) -> Option<Ordering> {
        let [ones, others] = texts.map(|text| self.listed(text));
        let (one, other) = ones.zip(others).find(|(one, other)| one.place != other.place)?;
        let start = |text: &str, it: &Listed| [&text[..it.offset], &it.before].concat();
        let before = long_texts::compare(
            &self.by_letters,
            [&start(texts[0], &one), &start(texts[1], &other)],
        );
        before.is_eq().then(|| one.place.cmp(&other.place))
    }

    fn listed(&self, text: &str) -> impl Iterator<Item = Listed> {
        let signs = text.char_indices().filter(|(_, it)| may_hold_one(*it) && !must_stop());
        signs.filter_map(|(offset, sign)| self.look_up(text, offset, sign))
    }

    /// One may be part of a sign, as in ㈱, which a locale need not move with the ideograph.
    fn look_up(&self, text: &str, offset: usize, sign: char) -> Option<Listed> {
        let mut before = String::new();
        let word = WORDS.iter().find(|(word, _)| text[offset..].starts_with(word));
        if let Some((_, previous)) = word.filter(|_| ptr::eq(self.places, &BY_PINYIN)) {
            return Some(Listed { offset, before, place: (self.place_of(*previous)?, true) });
        }
        let place = self.place_of(sign).or_else(|| {
            let normalizer = DecomposingNormalizerBorrowed::new_nfkd();
            let parts = normalizer.normalize_iter(iter::once(sign));
            let place = parts.inspect(|part| before.push(*part)).find_map(|it| self.place_of(it));
            before.pop().and(place)
        })?;
        let is_listed = self.is_chinese
            || !before.is_empty()
            || self.by_letters.compare(sign.encode_utf8(&mut [0; 4]), FIRST_UNPLACED).is_ge();
        is_listed.then_some(Listed { offset, before, place: (place, false) })
    }

    fn place_of(&self, ideograph: char) -> Option<u32> {
        let found = self.places.binary_search_by_key(&ideograph, |it| it.0);
        found.ok().map(|at| self.places[at].1)
    }
}
