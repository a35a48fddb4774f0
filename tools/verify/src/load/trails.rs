//! What the feed has said of each key since the last export, to hold its history to.
//!
//! A history must have just the feed's lines for its key, with the copy's values before and after each.
//! A value at a time must be the copy's at that cut.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use leaseflow_client::{Client, unix_ms};
use leaseflow_protocol::history::{Held, HistoryQuery, Line, Transition};
use rand::seq::IndexedRandom;
use serde_json::Value;

/// A key's later changes are not kept, so that a long run's memory is bounded.
const STEPS_MAX: usize = 2000;
/// Few, so that most histories have several pages.
const PAGE_LINES: u16 = 150;
const RECENT_MS: u64 = 3000;

/// What a line says besides its changes: its cursor, time, id and caller.
pub(super) type Heading = [Option<String>; 4];

/// One change. A value is `Null` where there is none.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Step {
    pub heading: Heading,
    pub sort_key: String,
    pub before: Value,
    pub after: Value,
}

#[derive(Default)]
pub(super) struct Trails {
    /// The cursor and the date of each cut.
    cuts: Vec<(String, u64)>,
    /// Each with the number of its cut.
    steps: BTreeMap<String, Vec<(usize, Step)>>,
}

impl Trails {
    pub(super) fn handle_cut(&mut self, cursor: &str, date_ms: u64) {
        // Until then the feed leaves out what the export has.
        if cursor.split('-').count() == 4 {
            self.cuts.push((cursor.to_owned(), date_ms));
        }
    }

    pub(super) fn handle_change(&mut self, key: &str, step: Step) {
        let (cut, steps) = (self.cuts.len(), self.steps.entry(key.to_owned()).or_default());
        let has_room = steps.len() < STEPS_MAX || steps.last().is_some_and(|last| last.0 == cut);
        steps.extend((cut > 0 && has_room).then_some((cut, step)));
    }

    /// Otherwise the feed is catching up, which no check should slow.
    pub(super) fn is_recent(&self) -> bool {
        self.cuts.last().is_some_and(|(_, date_ms)| unix_ms().abs_diff(*date_ms) < RECENT_MS)
    }

    /// Checks some cuts of any one key, and gives how many changes those had. A [`leaseflow_client::Error`]
    /// says nothing of the history. `committed` has the feed's ids. It `is_calm` once the faults are over.
    pub(super) async fn check_any(
        &self,
        client: &Client,
        committed: &HashSet<String>,
        is_calm: bool,
    ) -> Result<u64> {
        // Busy keys are the ones that are split, and are far fewer.
        let (keys, power) = (Vec::from_iter(&self.steps), rand::random_range(0..3));
        let chosen = keys.choose_weighted(&mut rand::rng(), |it| (it.1.len() as f64).powi(power));
        let Ok(&(key, steps)) = chosen else { return Ok(0) };
        let is_full = steps.len() >= STEPS_MAX;
        let last = steps.last().filter(|_| is_full).map_or(usize::MAX, |(cut, _)| *cut);
        let last = last.min(self.cuts.len().saturating_sub(1 + usize::from(is_calm)));
        if last == 0 {
            return Ok(0);
        }
        let first = rand::random_range(1..=last);
        let within = steps.iter().filter(|(cut, _)| (first..=last).contains(cut));
        let expected = Vec::from_iter(within.map(|(_, step)| step.clone()));
        let [(after, after_ms), (end, end_ms)] = [&self.cuts[first - 1], &self.cuts[last]];
        // A date names its cut only if no clock goes back, even after the last cut that has been seen.
        let is_dated = is_calm && self.cuts.is_sorted_by(|one, next| one.1 < next.1);
        let mut query = HistoryQuery { limit: Some(PAGE_LINES), ..HistoryQuery::default() };
        query.after = Some(format!("{after}.{end}"));
        let Some(found) = read(client, key, query.clone(), committed).await? else { return Ok(0) };
        ensure_same(key, &found, &expected)?;
        if is_dated {
            (query.after, query.since_unix_ms, query.until_unix_ms) =
                (None, Some(after_ms + 1), Some(*end_ms));
            let Some(found) = read(client, key, query, committed).await? else { return Ok(0) };
            ensure_same(key, &found, &expected)?;
            if let Some(Step { after, .. }) = expected.last().filter(|it| it.sort_key == "null") {
                let then = value_of(&client.get_at(key, *end_ms).await?)?;
                ensure!(
                    then == *after,
                    "{key} was {after} by the feed at {end_ms}, and not {then}"
                );
            }
        }
        Ok(expected.len() as u64)
    }
}

/// The values that a history does not know are `None`.
type Found = (Heading, String, [Option<Value>; 2]);

fn value_of(held: &Held) -> Result<Value> {
    Ok(held
        .value
        .as_ref()
        .map(|it| serde_json::from_str(it.get()))
        .transpose()?
        .unwrap_or_default())
}

/// `None` if it has a gap, which the feed will come to.
async fn read(
    client: &Client,
    key: &str,
    mut query: HistoryQuery,
    committed: &HashSet<String>,
) -> Result<Option<Vec<Found>>> {
    let mut found = Vec::new();
    loop {
        let page = client.history(key, &query).await?;
        for Line { cursor, at, id, caller, aborted, changes, gap, .. } in page.lines {
            if gap.is_some() {
                return Ok(None);
            }
            let has_committed = id.as_ref().is_some_and(|id| committed.contains(id));
            ensure!(
                aborted.is_none() || !has_committed,
                "the history of {key} has {id:?} as aborted"
            );
            let heading = [Some(cursor), at, id, caller];
            for Transition { sort_key, before, after, .. } in changes {
                let sort_key = value_of(&Held { value: sort_key, expires_at_ms: None })?;
                let [before, after] =
                    [before, after].map(|it| it.as_ref().map(value_of).transpose());
                found.push((heading.clone(), sort_key.to_string(), [before?, after?]));
            }
        }
        query.after = page.next;
        if query.after.is_none() {
            return Ok(Some(found));
        }
    }
}

fn ensure_same(key: &str, found: &[Found], expected: &[Step]) -> Result<()> {
    for ((heading, sort_key, values), step) in found.iter().zip(expected) {
        let mut pairs = values.iter().zip([&step.before, &step.after]);
        ensure!(
            (heading, sort_key) == (&step.heading, &step.sort_key)
                && pairs.all(|(found, expected)| found.as_ref().is_none_or(|it| it == expected)),
            "the history of {key} has {heading:?} {sort_key} {values:?}, and the feed {step:?}"
        );
    }
    let (found, expected) = (found.len(), expected.len());
    ensure!(found == expected, "the history of {key} has {found} changes, and the feed {expected}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_may_not_lack_add_or_misstate_a_change() {
        let step = Step {
            heading: Heading::default(),
            sort_key: "null".into(),
            before: 1.into(),
            after: 2.into(),
        };
        let found = |before: u32| {
            (Heading::default(), "null".into(), [before, 2].map(|it| Some(it.into())))
        };
        let is_same =
            |found: &[Found]| ensure_same("k", found, std::slice::from_ref(&step)).is_ok();
        assert!(is_same(&[found(1)]));
        assert!(!is_same(&[found(0)]) && !is_same(&[]) && !is_same(&[found(1), found(1)]));
    }
}
