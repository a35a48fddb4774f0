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
