//! An archive whose every cut stands for some number of the primary's commits.

use std::collections::BTreeMap;

use leaseflow_promotion::Signs;
use leaseflow_protocol::guard::Marks;
use leaseflow_protocol::standby::{Answer, Pulse};
use leaseflow_protocol::time::{Tick, Timeline};

pub(crate) const PAGES: u64 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Cut {
    pub(crate) unix_ms: u64,
    pub(crate) written_ms: u64,
    pub(crate) commits: usize,
}

#[derive(Default)]
pub(crate) struct Objects {
    pub(crate) cuts: BTreeMap<Tick, Cut>,
    /// The first cut that its base serves. The base is after the one before.
    pub(crate) base: Option<Tick>,
    pub(crate) pulse: Option<Pulse>,
    pub(crate) answer: Option<Answer>,
}

#[derive(Default)]
pub(crate) struct Archive {
    pub(crate) timelines: BTreeMap<Timeline, Objects>,
    pub(crate) promoted: Option<usize>,
    pub(crate) guard_request: Option<[u8; 8]>,
    pub(crate) marks: Marks,
}

impl Archive {
    pub(crate) fn write_in(&mut self, timeline: Timeline) -> &mut Objects {
        self.timelines.entry(timeline).or_default()
    }

    pub(crate) fn latest(&self) -> Timeline {
        *self.timelines.keys().last().unwrap()
    }

    pub(crate) fn latest_base(&self) -> Option<(Timeline, Tick)> {
        self.timelines.iter().rev().find_map(|(timeline, it)| Some((*timeline, it.base?)))
    }

    pub(crate) fn last_cut(&self, timeline: Timeline) -> Tick {
        *self.timelines[&timeline].cuts.keys().last().unwrap()
    }

    pub(crate) fn signs(&self, timeline: Timeline) -> Signs {
        let Objects { ref cuts, pulse, answer, .. } = self.timelines[&timeline];
        let cut = cuts.last_key_value().map(|(tick, cut)| (*tick, cut.unix_ms));
        Signs { timeline, cut, pulse, answer }
    }
}
