//! Who is sick: another worker, a record group, or this worker's own way to the store.
//!
//! | Module | Asks | By |
//! |---|---|---|
//! | [`reach`] | Does that worker answer? | Pings |
//! | [`trial`] | Can this one commit? | An append that changes nothing |
//! | [`slowness`] | Are its commits slow for it alone? | Having others time theirs |
//! | [`suspects`] | Is that group lost? The answer is an [`Outage`]. | Reading one of its keys |
//! | [`cuts`] | Is it lost to this worker alone? | Having others read them |
//!
//! All of this is belief, and a wrong one costs only time. Each is told what has been seen, and says
//! what to ask next. Whether a tenure ends is the membership service's decision, or that of a seal.

mod cuts;
mod outage;
mod reach;
mod slowness;
mod suspects;
mod trial;

use leaseflow_protocol::store::{Groups, Layout};

use self::cuts::Cuts;
pub(crate) use self::outage::Outage;
pub(crate) use self::reach::Reach;
pub(crate) use self::slowness::SPELL_MS_MIN;
use self::slowness::Slowness;
pub(crate) use self::suspects::LATE_CLAIM_MS;
use self::suspects::Suspects;
pub(crate) use self::trial::TRIAL_MS_MAX;
use self::trial::Trials;

/// How a tenure finds the store. Its [`Reach`] is kept by `peers`, which routes each message by it.
pub(crate) struct Health {
    pub trials: Trials,
    pub slowness: Slowness,
    pub suspects: Suspects,
    pub cuts: Cuts,
}

impl Health {
    pub(crate) fn new(layout: &Layout, groups: &Groups) -> Self {
        let (trials, slowness, cuts) = Default::default();
        Self { trials, slowness, suspects: Suspects::new(layout, groups), cuts }
    }

    /// Whether hot keys would be better off elsewhere, however idle this worker looks.
    pub(crate) fn is_unfit(&self) -> bool {
        self.trials.is_on_trial() || self.cuts.is_cut_off() || self.slowness.is_outpaced()
    }
}
