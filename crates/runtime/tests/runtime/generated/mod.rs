//! Generated programs give the same results in the sandbox as in Node.
//!
//! Set `SEEDS=1000..2000` for a longer run. Each seed is one deployment.

mod classes;
mod grammar;
mod modules;

use std::env;
use std::ops::Range;

pub(crate) use self::grammar::{Code, Grammar};
use crate::node::{Program, differences};

/// The rules: `statement` is where a program's statements come from.
pub(crate) const LANGUAGE: [&str; 6] = [
    include_str!("values.grammar"),
    include_str!("built_ins.grammar"),
    include_str!("locales.grammar"),
    include_str!("statements.grammar"),
    include_str!("scopes.grammar"),
    include_str!("objects.grammar"),
];
/// Declares the variables and helpers that those use.
pub(crate) const PREAMBLE: &str = include_str!("preamble.js");

const SEEDS: Range<u64> = 0..8;
const PROGRAMS_PER_SEED: usize = 100;
const STATEMENTS_PER_PROGRAM: usize = 12;

pub(crate) fn seeds() -> Range<u64> {
    let Ok(seeds) = env::var("SEEDS") else { return SEEDS };
    let (first, end) = seeds.split_once("..").expect("SEEDS is like 1000..2000");
    first.parse().unwrap()..end.parse().unwrap()
}

#[track_caller]
fn assert_all_as_in_node(statement: &str) {
    let grammar = Grammar::new(&LANGUAGE);
    let mut found = vec![];
    for seed in seeds() {
        let mut statements = grammar.generate(statement, seed);
        let program = |_| statements.by_ref().take(STATEMENTS_PER_PROGRAM).collect();
        let programs: Vec<Program> = (0..PROGRAMS_PER_SEED).map(program).collect();
        let differences = differences(PREAMBLE, &programs);
        found.extend(differences.iter().map(|it| format!("seed {seed}: {it}")));
    }
    assert!(found.is_empty(), "{} programs differ:\n{}", found.len(), found.join("\n"));
}

#[test]
fn generated_statements_are_as_in_node() {
    assert_all_as_in_node("@statement");
}

#[test]
fn generated_promises_are_as_in_node() {
    assert_all_as_in_node("@awaiting");
}

#[test]
fn generated_expressions_are_as_in_node() {
    assert_all_as_in_node("log(@any);");
}

#[test]
fn generated_numbers_are_as_in_node() {
    assert_all_as_in_node("log(«@number¦@bigint¦@formatted¦@comparison»);");
}

#[test]
fn generated_long_strings_are_as_in_node() {
    assert_all_as_in_node("@with_long_strings");
}

#[test]
fn generated_parameters_are_as_in_node() {
    assert_all_as_in_node("@with_parameters");
}

#[test]
fn generated_sorts_are_as_in_node() {
    assert_all_as_in_node("@sorting");
}

#[test]
fn generated_regular_expressions_are_as_in_node() {
    assert_all_as_in_node("log(«@matching¦@long_matching»);");
}

#[test]
fn generated_dates_are_as_in_node() {
    assert_all_as_in_node("log(@of_date);");
}

#[test]
fn generated_locales_are_as_in_node() {
    assert_all_as_in_node("log(@localized);");
}

#[test]
fn generated_closures_are_as_in_node() {
    assert_all_as_in_node("@with_closures");
}

#[test]
fn generated_sparse_arrays_are_as_in_node() {
    assert_all_as_in_node("@with_sparse_array");
}

#[test]
fn generated_copies_of_objects_are_as_in_node() {
    assert_all_as_in_node("@with_copies");
}
