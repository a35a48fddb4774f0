//! The order of texts in a locale.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::str;

use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_collator::preferences::CollationNumericOrdering;
use icu_collator::{Collator, CollatorBorrowed, CollatorPreferences};
use icu_locale_core::Locale;

use super::ideographs::Ideographs;
use super::long_texts;

/// The collator that a call last used, and its settings. To make one costs more than to compare.
#[derive(Default)]
pub(super) struct LatestCollator(RefCell<Option<Box<Made>>>);

struct Made {
    settings: Vec<u8>,
    collator: CollatorBorrowed<'static>,
    is_numeric: bool,
    ideographs: Ideographs,
}

/// Why two texts are given no order.
pub(super) enum Unordered {
    /// The settings are not valid, or a text has half of a surrogate pair.
    Invalid,
    TooSlow,
}

impl LatestCollator {
    pub(super) fn compare(
        &self,
        settings: &[u8],
        texts: [&[u8]; 2],
    ) -> Result<Ordering, Unordered> {
        let mut latest = self.0.borrow_mut();
        if latest.as_ref().is_none_or(|latest| latest.settings != settings) {
            *latest = Made::new(settings).map(Box::new);
        }
        let (Some(made), [Ok(one), Ok(other)]) = (&*latest, texts.map(str::from_utf8)) else {
            return Err(Unordered::Invalid);
        };
        let texts = long_texts::shorten(&made.ideographs.by_letters, [one, other]);
        if !texts.iter().all(|text| long_texts::has_short_runs(text, made.is_numeric)) {
            return Err(Unordered::TooSlow);
        }
        Ok(made
            .ideographs
            .decide(texts)
            .unwrap_or_else(|| long_texts::compare(&made.collator, texts)))
    }
}

impl Made {
    fn new(settings: &[u8]) -> Option<Self> {
        let (locale, mut options) = collation(settings)?;
        let preferences = CollatorPreferences::from(&locale);
        let collator = Collator::try_new(preferences, options).ok()?;
        let is_numeric = collator.resolved_options().numeric == CollationNumericOrdering::True;
        (options.strength, options.case_level) = (Some(Strength::Primary), None);
        let ideographs = Ideographs::new(Collator::try_new(preferences, options).ok()?, &locale.id);
        Some(Self { settings: settings.to_owned(), collator, is_numeric, ideographs })
    }
}

fn collation(settings: &[u8]) -> Option<(Locale, CollatorOptions)> {
    let mut settings = str::from_utf8(settings).ok()?.split(' ');
    let locale: Locale = settings.next()?.parse().ok()?;
    let mut options = CollatorOptions::default();
    (options.strength, options.case_level) = match settings.next()? {
        "base" => (Some(Strength::Primary), None),
        "accent" => (Some(Strength::Secondary), None),
        "case" => (Some(Strength::Primary), Some(CaseLevel::On)),
        "variant" => (Some(Strength::Tertiary), None),
        _ => return None,
    };
    options.alternate_handling = (settings.next()? == "true").then_some(AlternateHandling::Shifted);
    Some((locale, options))
}
