//! The lease protocol: handoffs, journals, write-backs, shares and recovery.
//!
//! With the whole protocol, every history must be strictly serializable. Claims are durable
//! here, and an empty record is removed at once, as on PostgreSQL. How our own store does
//! both without a log entry is in [`soft`](crate::soft).
//!
//! | Module | Says |
//! |---|---|
//! | `network` | What is sent |
//! | `state`, `steps` | The variables, and every step that can change them |
//! | `custody`, `commit`, `sharing` | What a worker does |
//! | `store` | What the store and recovery do |
//! | `ledger` | What it means to be right |
//! | `rule`, `budget`, `scenario` | What is checked |

mod budget;
mod commit;
mod custody;
mod ledger;
mod network;
mod rule;
mod scenario;
mod sharing;
mod state;
mod steps;
mod store;

pub use self::budget::Budget;
pub use self::rule::Rule;
pub use self::scenario::Scenario;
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
