//! Bundles that earlier releases stored load, and keep their meaning.

use leaseflow_protocol::workflow::Runner;
use leaseflow_runtime::{Bundle, Limits, Sandbox};

use crate::support::*;

/// Compiled by `bb3b0a76`. `main` gives `++rank`, of its module. `expire` and `put` take their
/// arguments for a deadline, and `schedule` for its options.
fn stored_by_25() -> Bundle {
    Bundle::decode(include_bytes!("stored-by-25.bundle")).unwrap()
}

fn accepted(bundle: &Bundle) -> Sandbox {
    Sandbox::load(bundle, Limits::default().once_accepted()).unwrap()
}

/// It was compiled by `09bb36ff`, where it gives `[[2,2],[2,2],8,["usd"],100]`.
#[test]
fn a_bundle_that_version_22_stored_loads_and_is_run_rightly() {
    let mut sandbox = accepted(&Bundle::decode(include_bytes!("stored-by-22.bundle")).unwrap());
    assert_eq!(run(&mut sandbox, "main"), committed(r#"[[0,1],[1,2],0,["card","usd"],100]"#));
}

/// Those releases added this import to code with a deadline, to keep it from older workers.
#[test]
fn a_bundle_with_the_guard_of_version_22_loads() {
    let guard = r#"import { query as __needsClusterVersion22 } from "leaseflow";"#;
    let source = format!("{IMPORT} {} {guard}", main_with("return 1"));
    let bundle = compile_files(&[("main.mjs", &source)]).unwrap();
    assert_eq!(run(&mut accepted(&bundle), "main"), committed("1"));
}

#[test]
fn a_stored_counter_still_starts_afresh() {
    let mut sandbox = accepted(&stored_by_25());
    (0..2).for_each(|_| assert_eq!(run(&mut sandbox, "main"), committed("1")));
}

#[test]
fn a_length_after_time_zero_means_at_once_only_in_a_stored_bundle() {
    let deployed_anew = Bundle::decode(&stored_by_25().marked_as_new().encode()).unwrap();
    let (mut stored, mut new) = (accepted(&stored_by_25()), accepted(&deployed_anew));
    for ms in [0, 1, 3_600_000, 21 * 86_400_000, 365 * 86_400_000_i64] {
        for (name, arguments) in [
            ("expire", format!("{ms}")),
            ("put", format!("{ms}")),
            ("schedule", format!(r#"{{"atMs":{ms}}}"#)),
            ("schedule", format!(r#"{{"afterMs":{}}}"#, ms - 1_800_000_000_000)),
        ] {
            let call = invocation(name, &arguments);
            assert_eq!(stored.run(call, &mut Keys::default()), committed("null"), "{arguments}");
            assert!(aborted_saying(&new.run(call, &mut Keys::default()), "exception", "2001"));
        }
    }
}

#[test]
fn a_stored_bundle_still_refuses_a_time_in_seconds() {
    let mut sandbox = accepted(&stored_by_25());
    let mut passes = |name, arguments: String| {
        sandbox.run(invocation(name, &arguments), &mut Keys::default()) == committed("null")
    };
    assert!(!passes("put", "1800000061".into()));
    assert!(!passes("schedule", r#"{"atMs":1800000061}"#.into()));
    // Every 1,000th midnight is a whole number of days as a length too.
    let midnights = (20_835..21_835).filter(|day| passes("expire", (day * 86_400).to_string()));
    assert_eq!(midnights.count(), 1);
}
