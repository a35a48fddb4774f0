//! Soft claims: a record group's leader grants a free key from memory, with no log entry.
//!
//! The worker's client keeps the grant until it is in the record, and resends it to any new
//! leader, which grants nothing until all have done so. Lustre recovers its locks this way.
//!
//! There is one key, and up to three leaders in turn. A deposed one answers claims for ever.
//! No state may have two holders that could commit, or one that lacks the last write. The rules
//! that [`leases`](crate::leases) checks are taken for granted.
//!
//! | Module | Says |
//! |---|---|
//! | `state`, `steps` | The variables, what it means to be right, and every step |
//! | `table` | How a replica stores the key: merge operands and tombstones |
//! | `group` | What is replicated, and how leaders succeed one another |
//! | `leader` | What a leader does from memory: grants, and its own proposals |
//! | `client` | What the store's client does in each worker: keeping and resending |
//! | `worker` | The engine and recovery, which do not know a soft grant from any other |
//! | `rule`, `scenario` | What is checked |

mod client;
mod group;
mod leader;
mod rule;
mod scenario;
mod state;
mod steps;
mod table;
mod worker;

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
