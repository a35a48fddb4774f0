//! Standing in for `keys`.

use leaseflow_protocol::workflow::Runner;
use leaseflow_runtime::{KeyPatterns, Limits, Sandbox};

use crate::support::{bundle, invocation};

const REQUESTS: usize = 10_000;

/// How many times `keys` was called, and how many hints were not what it returns.
fn calls_and_mistakes(keys: &str, arguments: impl Fn(usize) -> String) -> (usize, usize) {
    let bundle = bundle(&format!("export const main = workflow({{ keys: {keys}, run() {{}} }});"));
    let mut sandbox = Sandbox::load(&bundle, Limits::default()).unwrap();
    let (mut patterns, mut calls, mut mistakes) = (KeyPatterns::new(&bundle), 0, 0);
    for arguments in (0..REQUESTS).map(arguments) {
        let truth = sandbox.keys(invocation("main", &arguments));
        assert!(!truth.is_empty());
        let hint = patterns.keys(invocation("main", &arguments), || {
            calls += 1;
            truth.clone()
        });
        mistakes += usize::from(hint != truth);
    }
    (calls, mistakes)
}

#[test]
fn keys_that_are_made_of_arguments_are_seldom_called_for() {
    let keys =
        "(a) => [...a.to.map((to) => `inbox:${to}/${a.day}`), a.copy ? `to:${a.copy}` : 'all']";
    let (calls, mistakes) = calls_and_mistakes(keys, |number| {
        let to: Vec<_> = (0..=number % 3).map(|place| format!("é{place}x{number}")).collect();
        let copy = if number % 5 == 0 { String::new() } else { format!("c{number}") };
        serde_json::json!({ "to": to, "day": 1000 + number, "copy": copy }).to_string()
    });
    assert!(calls < REQUESTS / 10, "{calls}");
    assert_eq!(mistakes, 0);
}

#[test]
fn keys_that_look_at_a_value_are_soon_always_called_for() {
    let keys = "(a) => a.cents % 101 ? [a.from] : [a.from, 'audit']";
    let arguments = |number| format!(r#"{{"from":"n{number}","cents":{}}}"#, number + 1);
    let (calls, mistakes) = calls_and_mistakes(keys, arguments);
    assert!(mistakes > 0 && mistakes <= REQUESTS / 101, "{mistakes}");
    let often = keys.replace("101", "21");
    let (often_calls, mistakes) = calls_and_mistakes(&often, arguments);
    assert!(often_calls > calls && often_calls > REQUESTS / 2 && mistakes < 256);
}

#[test]
fn nothing_from_one_request_is_in_the_hint_of_another() {
    let name = |number| format!(r#""{}""#, if number < REQUESTS / 2 { "ANNIKA" } else { "BJORN" });
    assert_eq!(calls_and_mistakes("(name) => [name.toLowerCase()]", name), (REQUESTS, 0));
}
