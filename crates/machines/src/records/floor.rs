//! The token that a new record starts from, which is above any that its key has had.
//!
//! One number would do, but it would rise with every removal, and no forecast of a new
//! record would survive until its claim was applied. So recent removals are remembered
//! one by one, and the floor that all other keys share rises only now and then.

use std::collections::BTreeMap;

use leaseflow_protocol::{Key, Token};
use serde::{Deserialize, Serialize};

/// Several full write-backs' worth. It is saved with every checkpoint, at about 12 bytes each.
const RECENT_REMOVALS_MAX: usize = 8192;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Floor {
    shared: Token,
    /// By the key's hash. A collision only makes a token higher.
    recent: BTreeMap<u64, Token>,
    recent_max: usize,
}

impl Default for Floor {
    fn default() -> Self {
        Self::remembering(RECENT_REMOVALS_MAX)
    }
}

impl Floor {
    pub(crate) fn remembering(recent_max: usize) -> Self {
        Self { shared: Token::default(), recent: BTreeMap::new(), recent_max }
    }

    /// No less than the token of any record of `key` that was removed.
    pub(crate) fn of(&self, key: &Key) -> Token {
        self.shared.max(self.recent.get(&key.stable_hash()).copied().unwrap_or_default())
    }

    /// The same for every key.
    pub(crate) fn highest(&self) -> Token {
        self.recent.values().copied().fold(self.shared, Token::max)
    }

    /// Whether this many removals would leave the floor of every other key as it is.
    pub(crate) fn outlasts(&self, removals: usize) -> bool {
        self.recent.len() + removals <= self.recent_max
    }

    pub(crate) fn record_removal(&mut self, key: &Key, token: Token) {
        self.recent.insert(key.stable_hash(), token.max(self.of(key)));
        if self.recent.len() > self.recent_max {
            self.shared = self.highest();
            self.recent.clear();
        }
    }

    /// For when any number of records are removed at once.
    pub(crate) fn raise(&mut self, token: Token) {
        self.shared = self.shared.max(token);
    }
}
