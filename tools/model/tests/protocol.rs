//! Each model holds whole, and breaks without any one of its rules.

use clap::ValueEnum;
use leaseflow_model::{Model, cuts, deposits, leases, soft};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn assert_holds<M: Model>() {
    for (name, scenario) in M::SCENARIOS {
        if let Some(counterexample) = scenario.explore(None).counterexample {
            panic!("the protocol breaks in the scenario of {name}:\n{counterexample}");
        }
    }
}

fn assert_needs_every_rule<M: Model>() {
    for &rule in M::Rule::value_variants() {
        let witness = M::witness(rule);
        let holds_whole = M::SCENARIOS.iter().any(|&(_, scenario)| scenario == witness);
        assert!(holds_whole, "add the witness of {rule:?} to the standard scenarios");
        let Some(counterexample) = witness.explore(Some(rule)).counterexample else {
            panic!("nothing breaks without {rule:?}; give it a larger witness, or drop the rule");
        };
        println!("Without {rule:?}:\n{counterexample}\n");
    }
}

#[test]
fn the_whole_protocol_is_strictly_serializable() {
    assert_holds::<leases::Scenario>();
}

#[test]
fn every_rule_is_needed() {
    assert_needs_every_rule::<leases::Scenario>();
}

#[test]
fn a_soft_grant_is_never_wrong() {
    assert_holds::<soft::Scenario>();
}

#[test]
fn every_rule_of_soft_claims_is_needed() {
    assert_needs_every_rule::<soft::Scenario>();
}

#[test]
fn every_cut_is_whole_and_consistent() {
    assert_holds::<cuts::Scenario>();
}

#[test]
fn every_rule_of_cuts_is_needed() {
    assert_needs_every_rule::<cuts::Scenario>();
}

#[test]
fn no_deposit_lets_an_old_disk_vote() {
    assert_holds::<deposits::Scenario>();
}

#[test]
fn every_rule_of_deposits_is_needed() {
    assert_needs_every_rule::<deposits::Scenario>();
}

#[test]
fn a_counterexample_is_a_shortest_one_told_in_words() {
    let verdict = leases::Scenario::RECOVERY.explore(Some(leases::Rule::AnswerAfterAppend));
    let expected = "  \
  1. A begins attempt 1 to get x.
  2. A's claim of x for attempt 1 reaches the store. The reply is [nothing, stamp 1.0, held by A].
  3. A adopts x = [nothing, stamp 1.0, held by A] from the store's reply for attempt 1.
  4. Recovery seals A's journal.
  5. A runs a transaction that changes x from nothing to 1. It appends entry 1.
  6. A runs a transaction that reads x as 1.
Wrong: A committed a transaction that read x as 1, but the commits that ran before it left nothing.";
    assert_eq!(verdict.counterexample.map(|story| story.to_string()).as_deref(), Some(expected));
}
