//! Nothing that one call leaves behind is seen by another.

use std::thread;

use leaseflow_runtime::{Limits, Sandbox};

use crate::support::*;

const SPIES: &str = "
    let count = 0;
    const list = [], map = new Map(), bytes = new Uint8Array(100000), pattern = /a/g;
    const next = (() => { let hidden = 0; return () => hidden++ })();
    const numbers = (function* () { yield 0; yield 1 })();
    class Counter { static #count = 0; static next() { return Counter.#count++ } }

    function spy(tx = {}) {
        const seen = [count++, list.push(1) - 1, map.size, bytes[99999]++, pattern.lastIndex,
            next(), numbers.next().value, Counter.next(), globalThis.left, {}.left, tx.left,
            Math.abs(0), spy.left];
        map.set(1, 1); pattern.test('aa'); Math.abs = () => 1;
        globalThis.left = Object.prototype.left = tx.left = spy.left = 1;
        Promise.resolve().then(() => { count = 100 });
        return seen.some(Boolean) ? 'leaked' : 'clean';
    }
    export const look = workflow({ keys: () => [spy()], run: spy });
    export const aborts = workflow({ run(tx) { spy(tx); abort('no') } });
    export const throws = workflow({ run(tx) { spy(tx); throw 1 } });
    export const stops = workflow({ run(tx) { spy(tx); tx.get('not held') } });
    export const loops = workflow({ run(tx) { spy(tx); for (;;) count++ } });
    export const recurses = workflow({ run(tx) { spy(tx); const f = () => f() + 1; f() } });
    export const hoards = workflow({ run(tx) { spy(tx); for (;;) list.push(bytes.slice()) } });
";

#[test]
fn however_a_call_ends_the_next_starts_afresh() {
    let mut sandbox = load_counting(SPIES);
    for workflow in sandbox.workflows() {
        run(&mut sandbox, &workflow);
        assert_eq!(declared(&mut sandbox, "look", "null"), ["clean"], "after {workflow}");
        assert_eq!(run(&mut sandbox, "look"), committed(r#""clean""#), "after {workflow}");
    }
}

#[test]
fn that_holds_while_pages_are_cooled_and_warmed_again() {
    let mut sandbox = load_counting(SPIES);
    for _ in 0..10_000 {
        assert_eq!(run(&mut sandbox, "look"), committed(r#""clean""#));
    }
}

#[test]
fn that_holds_for_a_call_that_writes_more_pages_than_are_tracked() {
    let main = main_with(
        "let seen = 0;
        for (let at = 0; at < table.length; at += 4000) seen += table[at]++;
        return seen",
    );
    let mut sandbox = load_counting(&format!("const table = new Uint8Array(8 << 20); {main}"));
    for _ in 0..3 {
        assert_eq!(run(&mut sandbox, "main"), committed("0"));
    }
}

#[test]
fn what_the_module_made_survives_being_changed_dropped_and_collected() {
    let main = main_with(
        "const seen = [kept.self.text, kept.steps.next().value, shared.b];
        for (let i = 0; i < 100; i++) kept[`name${i}`] = globalThis[`name${i}`] = { kept };
        delete shared.a;
        const { late } = Object.assign(kept, { late: [seen], text: null, steps: null });
        kept = null;
        for (let i = 0; i < 300; i++) { const o = [new ArrayBuffer(50000), 'xx'.repeat(i)]; o.push(o) }
        return [late, shared, twin, globalThis.name99.kept.name0.kept.late === late]",
    );
    let mut sandbox = load_counting(&format!(
        "let kept = {{ text: 'ab'.repeat(3), steps: (function* () {{ yield 7 }})() }};
        kept.self = kept;
        const shared = {{ a: 1, b: 2 }}, twin = {{ a: 3, b: 4 }}; {main}"
    ));
    for _ in 0..3 {
        let expected = r#"[[["ababab",7,2]],{"b":2},{"a":3,"b":4},true]"#;
        assert_eq!(run(&mut sandbox, "main"), committed(expected));
    }
}

#[test]
fn fresh_memory_holds_nothing_from_an_earlier_call() {
    let mut sandbox = load_counting(&main_with(
        "const bytes = new Uint8Array(10000), seen = bytes.some(Boolean);
        bytes.fill(1);
        return seen",
    ));
    for _ in 0..2 {
        assert_eq!(run(&mut sandbox, "main"), committed("false"));
    }
}

#[test]
fn sandboxes_share_threads_and_move_between_them() {
    let bundle = bundle(&format!("{ALLOWANCE} {SPIES}"));
    thread::scope(|scope| {
        for _ in 0..4 {
            let mut pair = [(); 2].map(|()| Sandbox::load(&bundle, Limits::default()).unwrap());
            scope.spawn(move || {
                assert!(aborted_saying(&run(&mut pair[0], "loops"), "limit_exceeded", "CPU"));
                assert!(aborted_saying(&run(&mut pair[1], "recurses"), "limit_exceeded", "stack"));
                for sandbox in &mut pair {
                    assert_eq!(run(sandbox, "look"), committed(r#""clean""#));
                }
            });
        }
    });
}
