//! Which values in the arguments really tell a hot key's requests from others.
//!
//! Advice and quotas go by a *clue*: a value that appears in the key's name. That is a guess. The
//! value may also be in requests that lack the key, as a currency or a region is, and the key may
//! cease to draw work, as a tariff does once it is only read. Such a clue would send all of a
//! workflow to one worker, or have all of it refused for one key's sake.
//!
//! So each worker checks clues against a sample of the requests that enter there. A clue *holds* for
//! the keys that all of those with it have lately had. One that holds for no key that draws work is
//! retracted, by the very worker that it floods.

use leaseflow_protocol::Key;
use leaseflow_protocol::advice::{ArgumentHash, argument_hashes};
use smallvec::SmallVec;

use super::directory::Placement;
use crate::ids::Map;

/// Only so many of a request's hot keys are looked at.
const KEYS_MAX: usize = 16;
/// A forwarded request counts for one, since those are no fair sample. A key that was once missing
/// must be seen until its count is full, so in 16 samples in a row.
const SAMPLE_COUNT: u8 = 16;

#[derive(Default)]
struct Evidence {
    requests: u8,
    /// The hash of each hot key of the last of them, and how many in a row have had it.
    streaks: SmallVec<[(u64, u8); 2]>,
}

impl Evidence {
    fn record(&mut self, keys: &[&Key], count: u8) {
        let hashes = keys.iter().map(|key| key.stable_hash());
        self.streaks = hashes.map(|key| (key, self.streak(key).saturating_add(count))).collect();
        self.requests = self.requests.saturating_add(count);
    }

    fn streak(&self, key: u64) -> u8 {
        self.streaks.iter().find(|(other, _)| *other == key).map_or(0, |(_, streak)| *streak)
    }

    fn holds_for(&self, key: &Key) -> bool {
        self.streak(key.stable_hash()) == self.requests
    }
}

#[derive(Default)]
pub(crate) struct Clues(Map<ArgumentHash, Evidence>);

impl Clues {
    /// Whether nothing is known against taking `clue` for a sign of `key`.
    pub(crate) fn holds(&self, clue: ArgumentHash, key: &Key) -> bool {
        self.0.get(&clue).is_none_or(|evidence| evidence.holds_for(key))
    }

    fn watch(&mut self, clue: ArgumentHash, clues_max: usize) -> &mut Evidence {
        if self.0.len() >= clues_max && !self.0.contains_key(&clue) {
            self.0.clear();
        }
        self.0.entry(clue).or_default()
    }
}

impl Placement {
    /// Notes a request with `clue` that was forwarded for `hottest`, and says if that clue holds.
    pub(crate) fn check_clue(&mut self, clue: ArgumentHash, hottest: &Key, keys: &[Key]) -> bool {
        let keys = self.hot_among(keys);
        let evidence = self.clues.watch(clue, self.hot_keys_max);
        evidence.record(&keys, 1);
        evidence.holds_for(hottest)
    }

    /// Notes a request that was picked at random, and gives those of its clues that mislead.
    pub(crate) fn sample_clues(
        &mut self,
        workflow: &str,
        arguments: &[u8],
        keys: &[Key],
    ) -> Vec<ArgumentHash> {
        let keys = self.hot_among(keys);
        for clue in keys.iter().filter_map(|key| ArgumentHash::to(key.name(), workflow, arguments))
        {
            self.clues.watch(clue, self.hot_keys_max);
        }
        let mut misleading = Vec::new();
        for (clue, _) in argument_hashes(workflow, arguments) {
            let Some(evidence) = self.clues.0.get_mut(&clue) else { continue };
            evidence.record(&keys, SAMPLE_COUNT);
            let told = keys.iter().copied().filter(|key| self.clues.holds(clue, key));
            misleading.extend(self.hottest(told).is_none().then_some(clue));
        }
        misleading
    }

    /// The hottest comes first, so that it is not left out.
    fn hot_among<'a>(&self, keys: &'a [Key]) -> SmallVec<[&'a Key; KEYS_MAX]> {
        let hottest =
            self.hottest(keys.iter()).and_then(|it| keys.iter().find(|key| **key == it.key));
        let is_hot = |key: &Key| self.residents.contains_key(key) || self.routes.contains_key(key);
        let others = keys.iter().filter(|key| Some(*key) != hottest && is_hot(key));
        hottest.into_iter().chain(others).take(KEYS_MAX).collect()
    }
}
