//! Keeping a comparison of long texts within the CPU limit.
//!
//! The collator takes squared time on some texts, and never touches the guest's heap, so revoking
//! that does not stop it. It can be stopped as it writes a sort key, which it does letter by letter.
//! That leaves what it takes for one letter: a run of combining marks, or a number.

use std::cmp::Ordering;
use std::iter;

use icu_collator::{CollationKeySink, CollatorBorrowed};
use icu_normalizer::DecomposingNormalizerBorrowed;
use icu_normalizer::properties::CanonicalCombiningClassMapBorrowed;

use crate::isolate::must_stop;

/// No text of this length takes more than a few milliseconds.
const SHORT_BYTES_MAX: usize = 1024;
/// The most marks in a row that any language needs, by Unicode's Stream-Safe Text Format.
const USUAL_RUN_MAX: usize = 30;
/// That of one run of about 2,000, which takes some 20 ms.
const RUNS_COST_MAX: usize = 2_000_000;
/// The most that cutting a text can change at the end of its sort key.
const CUT_KEY_BYTES: usize = 32;
const HEAD_BYTES: usize = 256;

/// Texts in the same order as these: only their heads, if letters differ well within those.
pub(super) fn shorten<'a>(by_letters: &CollatorBorrowed<'_>, texts: [&'a str; 2]) -> [&'a str; 2] {
    if texts.iter().all(|text| text.len() <= SHORT_BYTES_MAX) {
        return texts;
    }
    let heads = texts.map(|text| match text.len() {
        ..=HEAD_BYTES => text,
        _ => text[..text.floor_char_boundary(HEAD_BYTES)].trim_end_matches(char::is_numeric),
    });
    let keys = heads.map(|head| sort_key(by_letters, head));
    let shared = keys[0].iter().zip(&keys[1]).take_while(|(one, other)| one == other).count();
    let is_enough =
        |at: usize| heads[at].len() == texts[at].len() || shared + CUT_KEY_BYTES < keys[at].len();
    if is_enough(0) && is_enough(1) { heads } else { texts }
}

/// Whether a text's runs of marks and of digits take only a moment in all.
pub(super) fn has_short_runs(text: &str, is_numeric: bool) -> bool {
    let classes = CanonicalCombiningClassMapBorrowed::new();
    let normalizer = DecomposingNormalizerBorrowed::new_nfd();
    // One by one, since to sort a long run of marks is slow too.
    let mut parts = (text.chars().take_while(|_| !must_stop()))
        .flat_map(|it| normalizer.normalize_iter(iter::once(it)));
    let (mut run, mut cost) = (0_usize, 0);
    text.len() <= SHORT_BYTES_MAX
        || !is_numeric && text.is_ascii()
        || parts.all(|it| {
            run =
                if classes.get_u8(it) != 0 || is_numeric && it.is_numeric() { run + 1 } else { 0 };
            cost += run.saturating_sub(USUAL_RUN_MAX);
            cost <= RUNS_COST_MAX
        })
}

/// It gives up, with any answer, once the guest has run out of time and so can never be told.
pub(super) fn compare(collator: &CollatorBorrowed<'_>, texts: [&str; 2]) -> Ordering {
    if texts.iter().all(|text| text.len() <= SHORT_BYTES_MAX) {
        return collator.compare(texts[0], texts[1]);
    }
    let [one, other] = texts.map(|text| sort_key(collator, text));
    one.cmp(&other)
}

fn sort_key(collator: &CollatorBorrowed<'_>, text: &str) -> Vec<u8> {
    collator.write_sort_key_to(text, &mut UntilStopped).unwrap_or_default()
}

struct UntilStopped;

impl CollationKeySink for UntilStopped {
    type Error = ();
    type State = Vec<u8>;
    type Output = Vec<u8>;

    fn write(&mut self, key: &mut Vec<u8>, bytes: &[u8]) -> Result<(), ()> {
        key.extend_from_slice(bytes);
        if must_stop() { Err(()) } else { Ok(()) }
    }

    fn finish(&mut self, key: Vec<u8>) -> Result<Vec<u8>, ()> {
        Ok(key)
    }
}
