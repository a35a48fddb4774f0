//! What a workflow can do, and how it can end.

use std::process::Command;
use std::sync::mpsc;

use leaseflow_protocol::workflow::{Ending, Invocation, Runner};
use leaseflow_runtime::{Limits, Sandbox};

use crate::support::*;

#[test]
fn the_reference_example_moves_money_or_aborts() {
    let reference = include_str!("../../../../docs/reference/workflows.md");
    let example = reference.split("```ts\n").nth(1).unwrap().split("```").next().unwrap();
    let bundle = compile_files(&[("pay.ts", example)]).unwrap();
    let mut sandbox = Sandbox::load(&bundle, Limits::default()).unwrap();
    let pay = invocation("pay", r#"{"from":"ann","to":"bob","cents":70}"#);
    assert_eq!(sandbox.workflows(), ["pay"]);
    assert_eq!(sandbox.keys(pay), ["ann", "bob"].map(leaseflow_protocol::Key::user));

    let mut keys = Keys::default();
    assert_eq!(sandbox.run(pay, &mut keys), aborted("no_wallet", "ann"));
    keys.0.insert("ann".into(), r#"{"cents":100,"tier":"gold"}"#.into());
    assert_eq!(sandbox.run(pay, &mut keys), committed(r#"{"left":30}"#));
    assert_eq!(keys.0["ann"], r#"{"cents":30,"tier":"gold"}"#.into());
    assert_eq!(keys.0["bob"], r#"{"cents":70}"#.into());
    assert_eq!(sandbox.run(pay, &mut keys), aborted("insufficient_funds", "ann is short"));
    assert_eq!(run(&mut sandbox, "toString"), Ending::UnknownWorkflow);
}

#[test]
fn a_workflow_reads_copies_of_its_own_writes() {
    let body = "const { get, put } = tx, value = { n: 1 };
        put('é\\0😀', value); value.n = 2; get('é\\0😀').n = 3; put('null', null);
        const before = get('é\\0😀'); tx.delete('é\\0😀');
        return [before, get('é\\0😀') === undefined, get('null') === null];";
    assert_eq!(run_body(body), committed(r#"[{"n":1},true,true]"#));
}

#[test]
fn a_counter_gives_what_it_has_and_no_more() {
    let body = "const none = [tx.take('k', 5), tx.get('k') === undefined];
        tx.add('k', 7); tx.add('k', -0); tx.put('owed', -3); tx.add('big', 2 ** 53 - 1);
        return [none, tx.take('k', 5), tx.take('k', 5), tx.take('k', 5), tx.get('k'),
            tx.take('owed', 1), tx.get('owed'), tx.take('big', 2 ** 53 - 1)]";
    assert_eq!(run_body(body), committed("[[0,true],5,2,0,0,0,-3,9007199254740991]"));
}

#[test]
fn a_counter_deals_only_in_whole_numbers() {
    for method in ["add", "take"] {
        for amount in ["-1", "0.5", "2 ** 53", "NaN", "Infinity", "'1'", "1n", "undefined"] {
            let ending = run_body(&format!("tx.{method}('k', {amount})"));
            assert!(aborted_saying(&ending, "exception", "TypeError: an amount"), "{amount}");
        }
        for value in ["0.5", "'1'", "null", "{ cents: 1 }"] {
            let ending = run_body(&format!("tx.put('k', {value}); tx.{method}('k', 0)"));
            assert!(aborted_saying(&ending, "exception", "TypeError: the key's value"), "{value}");
        }
    }
}

#[test]
fn a_hint_that_fails_is_empty() {
    for (keys, expected) in [
        ("undefined", &[][..]),
        ("() => ['a', undefined, 7, 'b']", &["a", "b"]),
        ("(a) => ['a', a.missing]", &[]),
        ("() => 'abc'", &[]),
        ("() => abort('no')", &[]),
        ("() => ['a', 'k'.repeat(513)]", &[]),
        ("() => { for (;;); }", &[]),
    ] {
        let mut sandbox =
            load(&format!("export const main = workflow({{ keys: {keys}, run() {{}} }})"));
        assert_eq!(declared(&mut sandbox, "main", "null"), expected, "{keys}");
        assert_eq!(run(&mut sandbox, "main"), committed("null"), "{keys}");
    }
}

#[test]
fn an_object_given_to_abort_is_shown_or_explained() {
    assert_eq!(run_body("abort('no', { short: 5 })"), aborted("no", r#"{"short":5}"#));
    assert_eq!(run_body("abort('no', new Error('why'))"), aborted("no", "Error: why"));
    let ending = run_body("try { abort({ code: 'no' }) } catch {}");
    assert!(aborted_saying(&ending, "exception", "abort needs a code, as a string"), "{ending:?}");
}

#[test]
fn neither_catch_nor_finally_runs_after_a_stop_or_an_abort() {
    for (action, expected) in [
        ("tx.get('not held')", Ending::Stopped),
        ("tx.step('s', () => tx.put('not held', 1))", Ending::Stopped),
        ("new Promise(() => tx.delete('not held'))", Ending::Stopped),
        ("tx.put('k', { get n() { return tx.get('not held') } })", Ending::Stopped),
        ("tx.add('not held', 1)", Ending::Stopped),
        ("tx.take('not held', 1)", Ending::Stopped),
        ("abort('no', 'because')", aborted("no", "because")),
        ("(async () => abort('no'))()", aborted("no", "")),
        ("abort('no', { toString() { throw 1 } })", aborted("no", "")),
    ] {
        let body =
            format!("try {{ {action} }} catch {{}} finally {{ tx.put('ran', 1); return 1 }}");
        let mut keys = Keys::default();
        let ending = load(&main_with(&body)).run(invocation("main", "null"), &mut keys);
        assert_eq!((ending, keys.0.len()), (expected, 0), "{action}");
    }
}

#[test]
fn an_exception_names_its_step_and_its_original_line() {
    let main = format!(
        "{IMPORT} import {{ check }} from './lib/check';
        {}",
        main_with("tx.step('outer', () => tx.step('inner', () => check(a)))")
    );
    let check = "interface Wallet {\n cents: number\n}\n\n\n\
        export function check(wallet: Wallet) {\n return Math.max(\n 0,\n wallet.cents)\n}";
    let bundle = compile_files(&[("main.ts", &main), ("lib/check.ts", check)]).unwrap();
    let ending = run(&mut Sandbox::load(&bundle, Limits::default()).unwrap(), "main");
    let message =
        "TypeError: cannot read property 'cents' of null (in step \"inner\", at lib/check.ts:9)";
    assert_eq!(ending, aborted("exception", message));
}

#[test]
fn anything_can_be_thrown() {
    for (body, message) in [
        ("\n throw 'plain'", "plain (at main.ts:2)"),
        ("\n\n throw { code: 7 }", r#"{"code":7} (at main.ts:3)"#),
        ("tx.step('s', () => {\n throw null })", r#"null (in step "s", at main.ts:2)"#),
        ("try { tx.step('s', () => { throw 1 }) } catch {}\n throw 2", "2 (at main.ts:2)"),
        ("tx.step('s', () => 1);\n throw new Error('late')", "Error: late (at main.ts:2)"),
        ("\n tx.get(7)", "TypeError: a key must be a string; check the arguments (at main.ts:2)"),
        (
            "class Mine extends Error { constructor() { super('mine'); this.name = 'Mine' } }
            throw new Mine()",
            "Mine: mine (at main.ts:2)",
        ),
    ] {
        assert_eq!(run_body(body), aborted("exception", message), "{body}");
    }
    let hostile = run_body("throw new Proxy({}, { getPrototypeOf() { throw 1 } })");
    assert!(aborted_saying(&hostile, "exception", "cannot be shown"), "{hostile:?}");
}

#[test]
fn asynchronous_code_cannot_commit_half_a_workflow() {
    for source in [
        "export const main = workflow({ async run(tx) { tx.put('k', 1) } })".to_owned(),
        main_with("try { tx.step('s', async () => {}) } catch {}"),
        main_with("['k'].forEach(async (key) => { await 0; tx.put(key, 1) })"),
    ] {
        let ending = run(&mut load(&source), "main");
        assert!(aborted_saying(&ending, "exception", "remove async and await"), "{ending:?}");
    }
}

#[test]
fn a_rejection_that_nothing_handles_is_an_exception() {
    let body = "[1].forEach(async () => { tx.put('k', 1);\n throw new Error('lost') })";
    assert_eq!(run_body(body), aborted("exception", "Error: lost (at main.ts:2)"));
    assert_eq!(run_body("Promise.reject(1).catch(() => {})"), committed("null"));
}

#[test]
fn there_is_no_way_out() {
    let body = "return ['fetch', 'setTimeout', 'require', 'process', 'std', 'os', 'performance',
        'Atomics', 'host'].filter((name) => name in globalThis)";
    assert_eq!(run_body(body), committed("[]"));
    assert!(aborted_saying(&run_body("import('fs')"), "exception", "not in the deployment"));
}

#[test]
fn the_clock_is_the_invocations_and_the_zone_is_utc() {
    let body = "class Day extends Date {}
        return [tx.now, Date.now(), +new Date(), +new Day(), +new (new Date(0).constructor)()]";
    assert_eq!(run_body(body), committed(&format!("[{}]", ["1800000000000"; 5].join(","))));

    let body = "return [Date(), new Date(0).getHours(), new Date(0).getTimezoneOffset()]";
    let expected = r#"["Fri Jan 15 2027 08:00:00 GMT+0000 (Coordinated Universal Time)",0,0]"#;
    assert_eq!(run_body(body), committed(expected));

    for one_am in [
        "1970, 0, 1, 1",
        "3600000",
        "new Date(3600000)",
        "new Number(3600000)",
        "new String('1970-01-01T01:00')",
        "['1970-01-01T01:00']",
        "{ valueOf: () => '1970-01-01T01:00' }",
        "{ [Symbol.toPrimitive]: () => '1970-01-01T01:00' }",
        "Object.setPrototypeOf(new Date(3600000), null)",
        "'1970-01-01T01:00'",
        "'1970-01-01 01:00:00'",
        "'1970-01-01T01:00:00.000Z'",
        "'1970-01-01T03:00:00+02:00'",
        "'Jan 1 1970 01:00'",
        "'Dec 31 1969 08:00:00 PM -0500'",
        "'Jan 1 1970 06:30 AM +05:30'",
        "'Jan 1 1970 01:00 (CET in winter)'",
        "'Jan 1 1970 GMT-0100'",
        "'1969-12-31 20:00:00-05:00'",
        "'1969-12-31 20:00:00.000-0500'",
        "'1969-12-31 20:00-05'",
        "'1970-01-01 01:00Z'",
        "'Thu, 01 Jan 1970 01:00:00 GMT'",
        "Date.parse('1970-01-01') + 3600000",
    ] {
        assert_eq!(
            run_body(&format!("return +new Date({one_am})")),
            committed("3600000"),
            "{one_am}"
        );
    }
}

#[test]
fn an_offset_is_never_taken_for_a_second_year() {
    for date in ["Jan 5 2024-0500", "Jan 5 2024 -0500", "Jan 5 2024 +0500", "Jan 5 2024-00"] {
        assert_eq!(run_body(&format!("return isNaN(Date.parse('{date}'))")), committed("true"));
    }
}

/// A process has one zone, and on most machines that run tests it is UTC already.
#[test]
fn the_machines_own_zone_makes_no_difference() {
    let mut in_another_zone = Command::new(std::env::current_exe().unwrap());
    in_another_zone.env("TZ", "IST-5:30").arg("the_zone_is_utc");
    let report = String::from_utf8(in_another_zone.output().unwrap().stdout).unwrap();
    assert!(report.contains("ok. 1 passed"), "{report}");
}

#[test]
fn randomness_follows_the_seed() {
    let mut sandbox = load(&main_with(
        "const draws = Array.from({ length: 1000 }, Math.random);
        const mean = draws.reduce((sum, draw) => sum + draw) / 1000;
        if (new Set(draws).size < 1000 || Math.abs(mean - 0.5) > 0.05) abort('not_random');
        return draws[0];",
    ));
    let mut draw =
        |seed| sandbox.run(Invocation { seed, ..invocation("main", "0") }, &mut Keys::default());
    assert_eq!(draw(1), draw(1));
    assert_ne!(draw(1), draw(2));
}

#[test]
fn console_output_reaches_the_host_and_is_bounded() {
    let main =
        main_with("console.error('n', 1, { a: [] }); for (let i = 0; i < 500; i++) console.log(i)");
    let bundle = bundle(&format!("console.log('loading'); {main}"));
    let (sender, lines) = mpsc::channel();
    let console = Box::new(move |line: &str| sender.send(line.to_owned()).unwrap());
    let mut sandbox =
        Sandbox::load_with_console(&bundle, Limits::default(), Some(console)).unwrap();
    assert_eq!(run(&mut sandbox, "main"), committed("null"));
    let lines: Vec<String> = lines.try_iter().collect();
    assert_eq!(lines[..3], ["loading", r#"n 1 {"a":[]}"#, "0"]);
    assert_eq!(lines.len(), 101);
}

#[test]
fn a_module_that_loads_with_no_console_loads_with_one() {
    let deep = "let list = {}; for (let n = 0; n < 100_000; n++) list = { list };";
    let large = "const list = Array(2000).fill(Array(2000).fill('x'.repeat(100)));";
    for list in [deep, large] {
        let bundle = bundle(&format!("{list} console.log(list); {}", main_with("console.log(1)")));
        Sandbox::load(&bundle, Limits::default()).unwrap();
        let (sender, lines) = mpsc::channel();
        let console = Box::new(move |line: &str| sender.send(line.to_owned()).unwrap());
        let limits = Limits::default().once_accepted();
        let mut sandbox = Sandbox::load_with_console(&bundle, limits, Some(console)).unwrap();
        assert_eq!(run(&mut sandbox, "main"), committed("null"));
        let lines: Vec<String> = lines.try_iter().collect();
        assert!(
            matches!(&lines[..], [why, run] if why.contains("limit") && run == "1"),
            "{lines:?}"
        );
    }
}

#[test]
fn a_workflows_own_abort_is_no_failure_whatever_its_code() {
    for code in ["exception", "limit_exceeded", "invalid_arguments"] {
        let chosen = leaseflow_protocol::request::Outcome::Aborted {
            code: code.into(),
            message: "no".into(),
        };
        assert_eq!(run_body(&format!("abort('{code}', 'no')")), Ending::Finished(chosen));
    }
}
