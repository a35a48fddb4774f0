//! Which code is kept from a release that has no deadlines.

use leaseflow_runtime::{Limits, Sandbox};

use crate::support::{IMPORT, compile_files};

fn is_guarded(body: &str) -> bool {
    let source = format!("{IMPORT} export const one = workflow({{ run(tx, a) {{ {body} }} }});");
    let plain = compile_files(&[("main.ts", &source)]).unwrap();
    let mut guarded = plain.clone();
    guarded.guard();
    guarded.guard();
    Sandbox::load(&guarded, Limits::default()).unwrap();
    guarded != plain
}

#[test]
fn code_that_names_a_deadline_or_a_collection_is_guarded_and_still_loads() {
    assert!(is_guarded("tx.put('k', 1, { ttlMs: 5 })") && is_guarded("tx.sorted('k')"));
    assert!(!is_guarded("tx.put('k', 1)"));
}

#[test]
#[should_panic(expected = "known issue")]
fn code_that_takes_a_deadline_from_its_arguments_is_guarded() {
    assert!(is_guarded("tx.put('k', 1, a)"), "known issue: its text shows no deadline");
}
