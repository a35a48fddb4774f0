//! The protocol holds whole, and breaks without any one of its rules.

use clap::ValueEnum;
use leaseflow_model::{Rule, Scenario, explore};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn the_whole_protocol_is_strictly_serializable() {
    for (name, scenario) in Scenario::ALL {
        if let Some(counterexample) = explore(&scenario, None).counterexample {
            panic!("the protocol breaks in the scenario of {name}:\n{counterexample}");
        }
    }
}

#[test]
fn every_rule_is_needed() {
    for &rule in Rule::value_variants() {
        let witness = rule.witness();
        let holds_whole = Scenario::ALL.iter().any(|&(_, scenario)| scenario == witness);
        assert!(holds_whole, "add the witness of {rule:?} to Scenario::ALL");
        let Some(counterexample) = explore(&witness, Some(rule)).counterexample else {
            panic!("nothing breaks without {rule:?}; give it a larger witness, or drop the rule");
        };
        println!("Without {rule:?}:\n{counterexample}\n");
    }
}

#[test]
fn a_counterexample_is_a_shortest_one_told_in_words() {
    let verdict = explore(&Scenario::RECOVERY, Some(Rule::AnswerAfterAppend));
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
