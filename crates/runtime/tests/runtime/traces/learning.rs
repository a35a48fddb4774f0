//! Sharing traces, and finding one wrong.
//!
//! A sandbox that is given the traces of other code stands in for a fault in the recorder.

use std::thread;
use std::time::Duration;

use leaseflow_protocol::workflow::{Ending, Runner};
use leaseflow_runtime::{Sandbox, Traces, Tracing};

use super::pair::{Books, UNCHECKED};
use crate::support::{aborted_saying, committed, invocation, load, main_with};

fn sharing(bodies: [&str; 2], tracing: Tracing) -> ([Sandbox; 2], Traces) {
    let mut sandboxes = bodies.map(|body| load(&main_with(body)));
    let traces = Sandbox::trace(&mut sandboxes, tracing).unwrap();
    (sandboxes, traces)
}

fn call(sandbox: &mut Sandbox, arguments: &str) -> Ending {
    sandbox.run(invocation("main", arguments), &mut Books::default())
}

#[test]
fn a_path_is_learned_on_another_thread_for_every_sandbox() {
    let ([mut one, mut other], traces) = sharing(["return a + 1"; 2], Tracing::default());
    call(&mut one, "1");
    let is_learned = |_| {
        thread::sleep(Duration::from_millis(10));
        traces.stats()[0].paths == 1
    };
    assert!((0..6_000).any(is_learned));
    assert_eq!(call(&mut other, "5"), committed("6"));
    assert_eq!((traces.stats()[0].traced, traces.stats()[0].interpreted), (1, 1));
}

#[test]
fn a_check_that_finds_a_difference_gives_the_interpreters_result_and_turns_traces_off() {
    let every_run = Tracing { runs_per_check: 1, ..UNCHECKED };
    let ([mut one, mut other], traces) = sharing(["return a + 2", "return a * 2"], every_run);
    call(&mut one, "1");
    assert_eq!(call(&mut other, "2"), committed("4"));
    assert_eq!((traces.stats()[0].checked, traces.stats()[0].differences), (1, 0));
    assert_eq!(call(&mut other, "5"), committed("10"));
    call(&mut one, "1");
    assert_eq!((traces.stats()[0].differences, traces.stats()[0].paths), (1, 0));
}

#[test]
fn a_recording_that_differs_is_never_used() {
    let ([_, mut other], traces) = sharing(["tx.put('a', a)", "tx.put('b', a)"], UNCHECKED);
    (0..3).for_each(|_| _ = call(&mut other, "1"));
    assert_eq!((traces.stats()[0].traced, traces.stats()[0].differences), (0, 1));
}

#[test]
fn a_run_is_stopped_if_its_trace_made_a_wrong_call_before_it_left() {
    for wrong in ["tx.put('a', 2); return a > 1", "return a > 1"] {
        let ([mut one, mut other], traces) =
            sharing(["tx.put('a', 1); return a > 1", wrong], UNCHECKED);
        call(&mut one, "1");
        assert_eq!(call(&mut other, "2"), Ending::Stopped);
        assert_eq!(call(&mut other, "2"), committed("true"));
        assert_eq!(traces.stats()[0].differences, 1);
    }
}

#[test]
fn a_full_tree_is_forgotten_once_other_paths_are_the_usual_ones() {
    let ([mut sandbox, _], traces) = sharing(["return { [a]: 1 }"; 2], UNCHECKED);
    (0..300).for_each(|name| _ = call(&mut sandbox, &format!("\"n{name}\"")));
    assert!(traces.stats()[0].obstacle.as_ref().unwrap().starts_with("too many paths"));
    (0..1_000).for_each(|_| _ = call(&mut sandbox, r#""usual""#));
    assert!(traces.stats()[0].traced > 700);
}

#[test]
fn a_run_that_passes_its_cpu_limit_is_no_difference() {
    // The loop stands in for whatever slowed the interpreter.
    let bodies = ["tx.put('a', 1); return a > 1", "for (;;);"];
    let every_run = Tracing { runs_per_check: 1, ..UNCHECKED };
    // It is checked, it is a sample of a new path, or it has left its trace.
    for (tracing, arguments) in [(every_run, "1"), (every_run, "2"), (UNCHECKED, "2")] {
        let ([mut one, mut slow], traces) = sharing(bodies, tracing);
        call(&mut one, "1");
        let ending = call(&mut slow, arguments);
        assert!(aborted_saying(&ending, "limit_exceeded", "CPU"), "{ending:?}");
        assert_eq!((traces.stats()[0].differences, traces.stats()[0].paths), (0, 1));
    }
}

#[test]
fn a_pattern_that_runs_away_without_backtracking_still_passes_the_cpu_limit() {
    let pattern = (0..3).fold(".{0,200}".into(), |it: String, _| format!("(?:(?={it}).){{0,200}}"));
    let body = format!("return /{pattern}/.test(a)");
    let ([mut sandbox, _], traces) = sharing([&body; 2].map(String::as_str), UNCHECKED);
    (0..2).for_each(|_| _ = call(&mut sandbox, r#""x""#));
    assert_eq!(traces.stats()[0].traced, 1);
    let ending = call(&mut sandbox, &format!("{:?}", "x".repeat(1000)));
    assert!(aborted_saying(&ending, "limit_exceeded", "CPU"), "{ending:?}");
}
