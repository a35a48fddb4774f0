//! Runaway code is stopped, cannot hide it, and harms nothing.

use std::thread;
use std::time::Duration;

use leaseflow_protocol::Value;
use leaseflow_protocol::limits::ARGUMENTS_BYTES_MAX;
use leaseflow_protocol::workflow::{Runner, Stop, Transaction};
use leaseflow_runtime::{Limits, LoadError, Sandbox};

use crate::support::*;

/// Leaves time to reach another limit on however slow a machine.
fn patient() -> Limits {
    Limits { cpu_ms: 10_000, memory_bytes: 16 << 20, ..Limits::default() }
}

fn assert_stopped(attack: &str, limits: Limits, limit: &str) {
    let main = main_with(&format!("try {{ {attack} }} catch {{}} finally {{ return 'hidden' }}"));
    let source = format!("{main} export const innocent = workflow({{ run: () => [1, 2].join() }})");
    let mut sandbox = Sandbox::load(&bundle(&source), limits).unwrap();
    for _ in 0..2 {
        let ending = run(&mut sandbox, "main");
        assert!(aborted_saying(&ending, "limit_exceeded", limit), "{attack}: {ending:?}");
        assert_eq!(run(&mut sandbox, "innocent"), committed(r#""1,2""#), "after {attack}");
    }
}

#[test]
fn the_cpu_limit_holds_inside_built_ins() {
    for attack in include_str!("../../examples/runaways.txt").lines() {
        assert_stopped(attack, Limits { cpu_ms: 20, ..Limits::default() }, "CPU");
    }
}

#[test]
fn the_memory_limit_holds() {
    for attack in [
        "const all = []; for (;;) all.push({})",
        "const all = []; for (;;) all.push(0)",
        "const all = new Map(); for (let i = 0; ; i++) all.set(i, 'x'.repeat(1000))",
        "for (let list = null; ; ) list = { list }",
        "for (let text = 'x'; ; ) text += text",
        "new ArrayBuffer(2 ** 30)",
        "'x'.repeat(2 ** 29)",
        "'x'.repeat(2 ** 31)",
        "Array(1e8).fill(0)",
        "const f = (...all) => f(...all) + 1; f(...Array(60000))",
    ] {
        assert_stopped(attack, patient(), "memory");
    }
}

#[test]
fn a_users_own_error_is_no_limit_whatever_it_says() {
    for message in ["string too long", "invalid string length"] {
        let throw = format!("throw new RangeError('{message}')");
        assert!(aborted_saying(&run_body(&throw), "exception", message));
        assert_eq!(run_body(&format!("try {{ {throw} }} catch {{ return 1 }}")), committed("1"));
    }
}

#[test]
fn garbage_does_not_count_as_memory() {
    let main = main_with(
        "for (let i = 0; i < 3000; i++) { const o = [new ArrayBuffer(50000)]; o.push(o) }",
    );
    let mut sandbox = Sandbox::load(&bundle(&main), patient()).unwrap();
    assert_eq!(run(&mut sandbox, "main"), committed("null"));
}

#[test]
fn memory_that_grew_in_place_is_used_again() {
    let main =
        main_with("for (let i = 0; i < 100; i++) for (const all = []; all.push(0) < 30000; );");
    let mut sandbox = Sandbox::load(&bundle(&main), patient()).unwrap();
    assert_eq!(run(&mut sandbox, "main"), committed("null"));
}

#[test]
fn the_stack_limit_holds() {
    for attack in [
        "const f = () => f() + 1; f()",
        "const f = () => { try { f() } catch { f() } }; f()",
        "const f = () => tx.step('s', f); f()",
        "const f = () => { tx.put('k', [tx.get('k')?.length ?? 0]); f() }; f()",
        "const f = () => tx.put('k', { get n() { return f() } }); f()",
        "let f = () => 0; for (let i = 0; i < 4; i++) f = f.bind(null, ...Array(60000)); f()",
        "const f = async () => { await f() }; f()",
        "let p = {}; for (let i = 0; i < 50000; i++) p = new Proxy(p, {}); p.x",
        "JSON.parse('['.repeat(1e6))",
        "JSON.stringify(Array(50000).fill().reduce((inner) => [inner], 0))",
        "eval('('.repeat(1e6))",
        "new RegExp('(?:'.repeat(1e6))",
    ] {
        assert_stopped(attack, patient(), "stack");
    }
}

#[test]
fn ordinary_recursion_fits() {
    assert_eq!(run_body("const f = (n) => n && f(n - 1) + 1; return f(1000)"), committed("1000"));
}

#[test]
fn limits_hold_after_run_has_returned() {
    for body in [
        "const again = () => { Promise.resolve().then(again) }; again()",
        "return { get n() { for (;;); } }",
        "throw { toJSON() { for (;;); } }",
    ] {
        assert!(aborted_saying(&run_body(body), "limit_exceeded", "CPU"), "{body}");
    }
}

#[test]
fn large_values_earn_time_but_not_without_end() {
    let limits = Limits { cpu_ms: 20, ..Limits::default() };
    let run_for = |rounds: &str| {
        let main = main_with(&format!(
            "tx.put('k', 'v'.repeat(65000));
            for (let i = 0; i < {rounds}; i++) {{ tx.get('k'); for (let j = 0; j < 20000; j++); }}"
        ));
        run(&mut Sandbox::load(&bundle(&main), limits).unwrap(), "main")
    };
    assert_eq!(run_for("200"), committed("null"));
    assert!(aborted_saying(&run_for("Infinity"), "limit_exceeded", "CPU"));
}

#[test]
fn a_limit_names_its_step() {
    let message = "passed the CPU limit of 100 ms; look for an endless loop (in step \"spin\")";
    let ending = run_body("tx.step('spin', () => { for (;;); })");
    assert_eq!(ending, aborted("limit_exceeded", message));
}

#[test]
fn bottomless_arguments_pass_the_stack_limit() {
    let arguments = "[".repeat(500_000) + &"]".repeat(500_000);
    let ending = load(&main_with("")).run(invocation("main", &arguments), &mut Keys::default());
    assert!(aborted_saying(&ending, "limit_exceeded", "stack"), "{ending:?}");
}

#[test]
fn the_densest_arguments_fit_and_leave_the_memory_limit_as_it_was() {
    let nest = |open: &str, close: &str| format!("{}0{}", open.repeat(100), close.repeat(100));
    let mut sandbox = Sandbox::load(
        &bundle(&format!(
            "{} export const greedy = workflow({{ run() {{ new ArrayBuffer(17 << 20) }} }})",
            main_with("new ArrayBuffer(8 << 20); return a.length")
        )),
        patient(),
    )
    .unwrap();
    for item in ["{}", "[]", "[0]", "0", &nest("[", "]"), &nest("{\"\":", "}")] {
        let count = (ARGUMENTS_BYTES_MAX - 1) / (item.len() + 1);
        let arguments = format!("[{}]", vec![item; count].join(","));
        let mut run = |name| sandbox.run(invocation(name, &arguments), &mut Keys::default());
        assert_eq!(run("main"), committed(&count.to_string()), "{item}");
        assert!(aborted_saying(&run("greedy"), "limit_exceeded", "memory"), "{item}");
        let ending = load(&main_with("")).run(invocation("main", &arguments), &mut Keys::default());
        assert_eq!(ending, committed("null"), "{item}, within the default limits");
    }
}

/// As many objects as fit in `bytes`, each with one member of a name of its own.
fn objects_of_many_shapes(bytes: usize) -> String {
    let letter = |number: usize| {
        char::from(b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"[number % 52])
    };
    let open =
        |it: usize| format!(r#"{{"{}{}{}":"#, letter(it), letter(it / 52), letter(it / 2704));
    let nest =
        |it: usize| String::from_iter((50 * it..50 * it + 50).map(open)) + "0" + &"}".repeat(50);
    format!("[{}]", Vec::from_iter((0..bytes / 403).map(nest)).join(","))
}

#[test]
fn objects_of_many_shapes_are_parsed_within_the_usual_limits() {
    let arguments = objects_of_many_shapes(ARGUMENTS_BYTES_MAX);
    let ending = load(&main_with("")).run(invocation("main", &arguments), &mut Keys::default());
    assert_eq!(ending, committed("null"));
}

#[test]
fn a_hint_is_given_up_if_its_arguments_are_slow_to_parse() {
    let main = bundle("export const main = workflow({ keys: () => ['k'], run() {} })");
    let mut sandbox = Sandbox::load(&main, Limits { hint_input_cpu_ms: 0, ..patient() }).unwrap();
    let arguments = objects_of_many_shapes(ARGUMENTS_BYTES_MAX);
    assert_eq!(declared(&mut sandbox, "main", &arguments), [""; 0]);
    assert_eq!(
        sandbox.run(invocation("main", &arguments), &mut Keys::default()),
        committed("null")
    );
}

/// As on a machine so slow that they take longer than a hint may.
#[test]
fn a_run_has_as_long_to_parse_small_arguments_as_large_ones() {
    let limits = Limits { hint_input_cpu_ms: 0, ..patient() };
    let mut sandbox = Sandbox::load(&bundle(&main_with("")), limits).unwrap();
    let arguments = objects_of_many_shapes(60 << 10);
    for _ in 0..50 {
        let ending = sandbox.run(invocation("main", &arguments), &mut Keys::default());
        assert_eq!(ending, committed("null"));
    }
}

/// Calls a function in the middle of each read.
struct OnGet<F>(F);

impl<F: FnMut()> Transaction for OnGet<F> {
    fn get(&mut self, _: &str) -> Result<Option<Value>, Stop> {
        self.0();
        Ok(None)
    }

    fn set(&mut self, _: &str, _: Option<Value>) -> Result<(), Stop> {
        Ok(())
    }
}

#[test]
fn time_spent_paused_does_not_count() {
    let mut paused = OnGet(|| thread::sleep(Duration::from_millis(500)));
    let ending =
        load(&main_with("tx.get('k'); return 1")).run(invocation("main", "0"), &mut paused);
    assert_eq!(ending, committed("1"));
}

/// Takes 2 ms of CPU over each read, and calls the first hundred its chores.
struct Laborious(usize);

impl Transaction for Laborious {
    fn get(&mut self, _: &str) -> Result<Option<Value>, Stop> {
        let until = cpu_time() + Duration::from_millis(2);
        while cpu_time() < until {}
        self.0 += 1;
        Ok(None)
    }

    fn set(&mut self, _: &str, _: Option<Value>) -> Result<(), Stop> {
        Ok(())
    }

    fn chores(&self) -> usize {
        self.0.min(100)
    }
}

pub(crate) fn cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live value.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[test]
fn time_spent_on_a_transactions_chores_does_not_count_and_its_other_time_does() {
    let main = bundle(&main_with("for (let i = 0; i < a; i++) tx.get('k')"));
    let mut sandbox = Sandbox::load(&main, Limits { cpu_ms: 20, ..Limits::default() }).unwrap();
    let mut read = |count| sandbox.run(invocation("main", count), &mut Laborious(0));
    assert_eq!(read("100"), committed("null"));
    assert!(aborted_saying(&read("1000"), "limit_exceeded", "CPU"));
}

#[test]
fn a_transaction_is_never_abandoned_halfway() {
    for body in ["for (;;) tx.get('k')", "const f = () => { tx.get('k'); f() }; f()"] {
        let (mut begun, mut finished) = (0, 0);
        let mut slow_and_deep = OnGet(|| {
            *std::hint::black_box(&mut begun) += 1;
            std::hint::black_box([1_u8; 100_000]);
            *std::hint::black_box(&mut finished) += 1;
        });
        let ending = load(&main_with(body)).run(invocation("main", "0"), &mut slow_and_deep);
        assert!(aborted_saying(&ending, "limit_exceeded", ""), "{ending:?}");
        assert_eq!(begun, finished, "{body}");
    }
}

#[test]
fn a_signal_that_finds_the_stack_full_does_no_harm() {
    extern "C" fn handle(_: libc::c_int) {}
    // SAFETY: the handler does nothing, and no other test uses this signal.
    unsafe { libc::signal(libc::SIGUSR1, handle as *const () as usize) };
    // SAFETY: the signal has a handler.
    let mut signalled = OnGet(|| _ = unsafe { libc::raise(libc::SIGUSR1) });
    let mut sandbox =
        Sandbox::load(&bundle(&main_with("const f = () => { tx.get('k'); f() }; f()")), patient())
            .unwrap();
    let ending = sandbox.run(invocation("main", "0"), &mut signalled);
    assert!(aborted_saying(&ending, "limit_exceeded", "stack"), "{ending:?}");
}

#[test]
fn a_module_that_fails_on_load_says_why() {
    for (source, reason) in [
        ("\n\nthrow new Error('early')", "Error: early (at main.ts:3)"),
        ("\nworkflow({})", "needs a run function"),
        ("for (;;);", "CPU limit of 200 ms"),
        ("const f = () => f() + 1; f()", "stack"),
        ("new ArrayBuffer(2 ** 30)", "memory"),
        ("abort('no')", "outside a workflow"),
        (
            "Object.entries = () => ({ filter: () => ({ map: () => Array(1e5).fill([]) }) })",
            "over 10,000 workflows",
        ),
        ("await new Promise(() => {})", "never settles"),
        ("import { nothing } from 'leaseflow'; nothing()", "nothing"),
    ] {
        let limits = Limits { load_cpu_ms: 200, ..Limits::default() };
        let error = Sandbox::load(&bundle(source), limits).err().unwrap();
        assert!(error.to_string().contains(reason), "{source}: {error}");
    }
    let error = Sandbox::load(&bundle("export const plain = { run() {} }"), Limits::default());
    assert!(matches!(error, Err(LoadError::NoWorkflows)));
}
