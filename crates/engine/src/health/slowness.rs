//! Telling a worker whose own commits are slow from a store that is slow for all.
//!
//! Work on a hot key waits for its holder's commit. So a holder whose commits have all been slow for
//! a while has others time empty appends, and sheds its hot keys to those that are much faster.
//! This is the peer comparison of IASO (Panda et al.).
//!
//! The keys' own work may be what slows a holder, and then an idle worker only looks faster. So a
//! commit behind many bytes is allowed longer, and each such move doubles the wait for a key's next.

use std::collections::BTreeMap;

use leaseflow_protocol::Tenure;

/// A commit that takes this long is slow.
const SLOW_MS: u64 = 200;
/// For how long all must be, before a key moves. That outlasts a failover.
pub(crate) const SPELL_MS_MIN: u64 = 3000;
/// Another worker must be this many times as fast as the fastest of them.
const FASTER_TIMES_MIN: u64 = 4;
/// A timing, here or there, is believed for this long.
const TIMING_MS_MAX: u64 = 5000;

/// A run of slow commits.
struct Spell {
    began_ms: u64,
    latest_ms: u64,
    fastest_ms: u64,
    /// When each worker that is much faster last said so.
    faster: BTreeMap<Tenure, u64>,
}

#[derive(Default)]
pub(crate) struct Slowness(Option<Spell>);

impl Slowness {
    /// `took_ms` is `None` if the commit was not timed.
    pub(crate) fn record_commit(&mut self, took_ms: Option<u64>, now_ms: u64) {
        let Some(took_ms) = took_ms.filter(|took_ms| *took_ms >= SLOW_MS) else {
            self.0 = None;
            return;
        };
        let spell = self.0.get_or_insert_with(|| Spell {
            began_ms: now_ms,
            latest_ms: now_ms,
            fastest_ms: took_ms,
            faster: BTreeMap::new(),
        });
        (spell.latest_ms, spell.fastest_ms) = (now_ms, spell.fastest_ms.min(took_ms));
    }

    pub(crate) fn handle_timed(&mut self, worker: Tenure, took_ms: u64, now_ms: u64) {
        let Some(spell) = &mut self.0 else { return };
        if took_ms <= spell.fastest_ms / FASTER_TIMES_MIN {
            spell.faster.insert(worker, now_ms);
        } else {
            spell.faster.remove(&worker);
        }
    }

    pub(crate) fn review(&mut self, now_ms: u64) {
        self.0.take_if(|spell| now_ms >= spell.latest_ms + TIMING_MS_MAX);
        if let Some(spell) = &mut self.0 {
            spell.faster.retain(|_, heard_ms| now_ms < *heard_ms + TIMING_MS_MAX);
        }
    }

    /// From the first slow commit to the latest. So a stall, whose commits end together, is short.
    pub(crate) fn spell_ms(&self) -> u64 {
        self.0.as_ref().map_or(0, |spell| spell.latest_ms - spell.began_ms)
    }

    /// In order of tenure.
    pub(crate) fn faster(&self) -> impl Iterator<Item = Tenure> {
        self.0.iter().flat_map(|spell| spell.faster.keys().copied())
    }

    pub(crate) fn is_outpaced(&self) -> bool {
        self.faster().next().is_some()
    }
}
