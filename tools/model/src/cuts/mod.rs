//! Commit times and cuts: the archive has a consistent state at the end of each tick.
//!
//! Tenures time their transactions by Lamport clocks, and upload them. The archive is turned on while
//! they run, and each hears of that in its own time. A base is scanned a key at a time, with no
//! snapshot. No state may have a cut that lacks a transaction, that has one without another which it
//! saw, or that a base restores wrongly. What [`leases`](crate::leases) and [`soft`](crate::soft)
//! check is taken for granted, so a key has one holder, and moves only once its last write is durable.
//!
//! | Module | Says |
//! |---|---|
//! | `state` | The variables, and what it means to be right |
//! | `steps` | Every step |
//! | `scenario` | The rules, and the bounds within which each is checked |

mod scenario;
mod state;
mod steps;

pub use self::scenario::{Rule, Scenario};
use self::state::World;
use crate::{Model, Verdict, search};

impl Model for Scenario {
    type Rule = Rule;

    const SCENARIOS: &[(&str, Self)] = &Self::ALL;

    fn witness(rule: Rule) -> Self {
        rule.witness()
    }

    fn explore(&self, without: Option<Rule>) -> Verdict {
        search::explore(self, World::new(self, without))
    }
}
