//! The order of texts in a locale.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::str;

use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_collator::{Collator, CollatorBorrowed, CollatorPreferences};
use icu_locale_core::Locale;

/// The collator that a call last used, and its settings. To make one costs more than to compare.
#[derive(Default)]
pub(super) struct LatestCollator(RefCell<Option<Box<Made>>>);

struct Made {
    settings: Vec<u8>,
    collator: CollatorBorrowed<'static>,
}

impl LatestCollator {
    pub(super) fn compare(&self, settings: &[u8], one: &[u8], other: &[u8]) -> Option<Ordering> {
        let mut latest = self.0.borrow_mut();
        if latest.as_ref().is_none_or(|latest| latest.settings != settings) {
            let (preferences, options) = collation(settings)?;
            let collator = Collator::try_new(preferences, options).ok()?;
            *latest = Some(Box::new(Made { settings: settings.to_owned(), collator }));
        }
        let (one, other) = (str::from_utf8(one).ok()?, str::from_utf8(other).ok()?);
        Some(latest.as_ref()?.collator.compare(one, other))
    }
}

fn collation(settings: &[u8]) -> Option<(CollatorPreferences, CollatorOptions)> {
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
    Some((locale.into(), options))
}
