//! No bytes from outside crash the process, and all JSON survives a round trip.
//!
//! Set `PROPTEST_CASES` for a longer run.

use std::cell::RefCell;

use leaseflow_protocol::number::{check_numbers, is_inexact_integer};
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner};
use leaseflow_runtime::{Bundle, Limits, Sandbox};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::Value as Json;

use crate::support::*;

const SETTLE: &str = include_str!("../../examples/settle.ts");

fn any_json() -> impl Strategy<Value = Json> {
    let text = || vec(any::<char>(), 0..12).prop_map(String::from_iter);
    let leaf = prop_oneof![
        Just(Json::Null),
        any::<bool>().prop_map(Json::from),
        (-1_i64 << 53..=1 << 53).prop_map(Json::from),
        any::<f64>().prop_filter("a fraction", |number| number.fract() != 0.0).prop_map(Json::from),
        text().prop_map(Json::from),
    ];
    leaf.prop_recursive(5, 64, 6, move |inner| {
        let name = prop_oneof![text(), "[0-9]{1,11}|__proto__|toJSON|length"];
        prop_oneof![
            vec(inner.clone(), 0..6).prop_map(Json::from),
            btree_map(name, inner, 0..6).prop_map(Json::from_iter)
        ]
    })
}

fn damaged(original: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    vec((any::<Index>(), prop_oneof![0..128_u8, any::<u8>()]), 1..4).prop_map(move |changes| {
        let mut bytes = original.clone();
        changes.into_iter().for_each(|(place, byte)| *place.get_mut(&mut bytes) = byte);
        bytes
    })
}

fn load_and_run_all(bundle: &Bundle) {
    let Ok(mut sandbox) = Sandbox::load(bundle, Limits::default()) else { return };
    for workflow in sandbox.workflows() {
        assert_ne!(run(&mut sandbox, &workflow), Ending::UnknownWorkflow);
    }
}

#[test]
fn json_survives_arguments_a_key_and_a_result() {
    let sandbox = RefCell::new(load(&main_with("tx.put('k', a); return tx.get('k')")));
    proptest!(|(json in any_json())| {
        let arguments = serde_json::to_string_pretty(&json).unwrap();
        let ending = sandbox.borrow_mut().run(invocation("main", &arguments), &mut Keys::default());
        let Ending::Finished(Outcome::Committed { result }) = ending else { panic!("{ending:?}") };
        prop_assert_eq!(serde_json::from_slice::<Json>(&result).unwrap(), json);
    });
}

#[test]
fn damaged_json_is_an_exception_or_gives_json() {
    let sandbox = RefCell::new(load(&main_with("return a")));
    let original = r#"{"a":[1,-2.5e3,true,null],"b\n":{"c":"é\u00e9\ud83d\ude00"}}"#;
    proptest!(|(arguments in damaged(original.into()))| {
        let invocation = Invocation { arguments: &arguments, ..invocation("main", "") };
        match sandbox.borrow_mut().run(invocation, &mut Keys::default()) {
            Ending::Finished(Outcome::Committed { result }) => {
                prop_assert!(serde_json::from_slice::<Json>(&result).is_ok());
            }
            ending => prop_assert!(aborted_saying(&ending, "exception", ""), "{ending:?}"),
        }
    });
}

/// JSON in unusual spellings, and text that is nearly JSON.
fn any_spelling() -> impl Strategy<Value = String> {
    let string = r#""([a1é😀/]|\\["\\/bfnrt]|\\u(00[0e]9|d83d|DE00|2028)|plain ascii){0,4}""#;
    let number = r"-?(0|[1-9][0-9]{0,17})(\.[0-9]{1,16})?([eE][+-]?[0-9]{1,3})?";
    let rubbish = r#"[-+.01eE"\\u,:\]}\x00\x0c\n]{0,4}|tru"#;
    let leaf = prop_oneof![6 => string, 6 => number, 1 => "true|false|null", 1 => rubbish];
    leaf.prop_recursive(3, 16, 4, move |inner| {
        let member = (string, inner.clone()).prop_map(|(name, value)| format!("{name} :\t{value}"));
        prop_oneof![
            vec(inner, 0..4).prop_map(|items| format!("[{}\r\n]", items.join(" ,"))),
            vec(member, 0..4).prop_map(|members| format!(" {{ {}}} ", members.join(","))),
        ]
    })
}

#[test]
fn a_value_is_read_as_json_parse_would_unless_it_would_be_rounded() {
    let sandbox = RefCell::new(load(&main_with(
        "const signed = (_, value) => (Object.is(value, -0) ? 'minus zero' : value);
        const attempt = (read) => { try { return JSON.stringify(read(), signed) } catch {} };
        return [attempt(() => tx.get('k')) ?? null, attempt(() => JSON.parse(a)) ?? null]",
    )));
    proptest!(|(text in any_spelling())| {
        let mut keys = Keys([("k".into(), text.as_str().into())].into());
        let arguments = serde_json::to_string(&text).unwrap();
        let ending = sandbox.borrow_mut().run(invocation("main", &arguments), &mut keys);
        let Ending::Finished(Outcome::Committed { result }) = ending else { panic!("{ending:?}") };
        let [read, parsed]: [Option<String>; 2] = serde_json::from_slice(&result).unwrap();
        prop_assert_eq!(read, parsed.filter(|_| check_numbers(text.as_bytes()).is_ok()));
    });
}

#[test]
fn a_number_is_written_as_json_stringify_would_and_can_be_read_again() {
    let main = main_with("tx.put('k', a); return JSON.stringify(tx.get('k'))");
    let sandbox = RefCell::new(load(&main));
    let between_two_spellings = (1_i64 << 51..1 << 52).prop_map(|quarters| quarters as f64 / 4.0);
    let near_a_change_of_notation =
        (1.0..10.0, -9..24).prop_map(|(digits, power): (f64, i32)| digits * 10_f64.powi(power));
    let numbers = prop_oneof![any::<f64>(), between_two_spellings, near_a_change_of_notation];
    proptest!(|(number in numbers.prop_filter("exact", |number| !is_inexact_integer(*number)))| {
        let (arguments, mut keys) = (format!("{number:e}"), Keys::default());
        let ending = sandbox.borrow_mut().run(invocation("main", &arguments), &mut keys);
        prop_assert_eq!(ending, committed(&format!("\"{}\"", keys.0["k"].escape_ascii())));
    });
}

proptest! {
    #[test]
    fn any_bytes_after_the_header_are_safe(body in vec(prop_oneof![0..4_u8, any::<u8>()], 0..40)) {
        if let Ok(bundle) = Bundle::decode(&[b"leaseflow-bundle\x01", &body[..]].concat()) {
            load_and_run_all(&bundle);
        }
    }

    #[test]
    fn a_damaged_bundle_is_safe(
        bytes in damaged(compile_files(&[("main.ts", SETTLE)]).unwrap().encode().to_vec())
    ) {
        if let Ok(bundle) = Bundle::decode(&bytes) {
            load_and_run_all(&bundle);
        }
    }

    #[test]
    fn damaged_source_is_safe(bytes in damaged(SETTLE.into())) {
        if let Ok(bundle) = compile_files(&[("main.ts", &String::from_utf8_lossy(&bytes))]) {
            load_and_run_all(&bundle);
        }
    }
}
