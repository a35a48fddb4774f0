//! Deposits: a replica that stops cleanly leaves its position with its peers, who vouch for its disk.
//!
//! One replica promises things, stops, crashes, reboots and is given any older disk. Its peers may be
//! silent for any time, restart, or change the group's members without it, and its last words may be
//! late. It must never vote with a disk that lacks a promise.

mod scenario;
mod world;

pub use self::scenario::{Rule, Scenario};
use self::world::World;
use crate::{Model, Verdict, search};

impl Scenario {
    const THREE: Self = Self { peers: 2, promises: 2, partings: 2, starts: 3 };
    const FIVE: Self = Self { peers: 4, promises: 1, partings: 1, starts: 2 };
}

impl Model for Scenario {
    type Rule = Rule;

    const SCENARIOS: &[(&str, Self)] =
        &[("three replicas", Self::THREE), ("five replicas", Self::FIVE)];

    fn witness(rule: Rule) -> Self {
        if matches!(rule, Rule::HoldersMakeAQuorum | Rule::EveryHolderVouches) {
            Self::FIVE
        } else {
            Self::THREE
        }
    }

    fn explore(&self, without: Option<Rule>) -> Verdict {
        search::explore(self, World::new(*self, without))
    }
}
