//! Ids that are meant to be unique, and would repeat, fail the deploy. So does any counter of
//! the project's own that outlives its function.

use leaseflow_protocol::workflow::Runner;

use crate::support::*;

#[test]
fn a_generator_of_the_time_and_a_counter_is_refused_unless_that_is_allowed() {
    let compile = |body: &str, allowance: &str| {
        let main = format!("import {{ allowAtLoad }} from 'leaseflow'; import 'ids'; {allowance}");
        let ids = format!("let n, last, from;\nexport function next(given) {{ {body} }}");
        compile_files(&[("main.ts", &main), ("node_modules/ids/index.js", &ids)])
    };
    for body in [
        "const t = Date.now(); n = t === last ? n + 1 & 4095 : 0; last = t; return BigInt(t) << 22n | BigInt(n)",
        "const i = this[n]; this[n] = i + 1n; return given.timestamp - from << 22n | i",
        "n += 1n; return BigInt(Date.now()) << 22n | n",
        "let i = 0n; return () => BigInt(Date.now()) << 22n | i++",
        "return given.map(() => BigInt(Date.now()) << 22n | from.n++)",
    ] {
        let (error, remedy) =
            (compile(body, "").expect_err(body).to_string(), "allowAtLoad(\"ids\")");
        assert!(error.contains("ids/index.js:2") && error.ends_with(remedy), "{error}");
        compile(body, remedy).expect(body);
    }
    for body in [
        "let i = given.get('n'); i++; return BigInt(Date.now()) << 22n | i",
        "n ??= given.get('n'); given.put('n', ++n); return BigInt(Date.now()) << 22n | n",
        "const s = given.get('s'); s.n++; given.put('s', s); return BigInt(Date.now()) << 22n | s.n",
        "n ??= Math.random(); return BigInt(Date.now()) << 22n | n++",
        "const t = Date.now() / 6e4 | 0; if (this.t !== t) { this.t = t; this.n = 0 } this.n++",
        "this.tries++; return this.timeout << this.tries | 0",
        "n++; return given.time << 22n | given.sequence",
        "let i = 0n; return given.map((it) => it.time << 22n | i++)",
    ] {
        compile(body, "").expect(body);
    }
}

#[test]
fn a_key_that_is_only_a_unique_id_of_lodash_is_refused() {
    for (body, is_refused) in [
        ("tx.put(uniqueId('receipt:'), a)", true),
        ("const id = _.uniqueId(); tx.put(`receipt:${id}`, a)", true),
        ("const key = 'receipt:' + uniqueId(); tx.put(key, a)", true),
        ("tx.put(`order:${a}:${uniqueId()}`, a)", false),
        ("tx.put(uniqueId(tx.id), uniqueId())", false),
    ] {
        let main = format!("{IMPORT} import _, {{ uniqueId }} from 'lodash'; {}", main_with(body));
        let compiled = compile_files(&[("main.ts", &main), ("node_modules/lodash/index.js", "")]);
        let says_so = compiled.err().map(|it| it.to_string().contains("comes from a counter"));
        assert_eq!(says_so, is_refused.then_some(true), "{body}");
    }
}

/// How many keys three runs leave. Each must commit.
fn keys_after_runs(top_level: &str, body: &str) -> usize {
    let (mut sandbox, mut keys) =
        (load(&format!("{top_level}; {}", main_with(body))), Keys::default());
    for _ in 0..3 {
        assert_eq!(sandbox.run(invocation("main", "7"), &mut keys), committed("null"), "{body}");
    }
    keys.0.len()
}

#[test]
fn a_run_may_count_on_starting_afresh() {
    for (top_level, body) in [
        (
            &*format!("{ALLOWANCE} let line = 0"),
            "for (const n of [1, 2]) tx.put(`order:${a}:line:${++line}`, n)",
        ),
        (
            &format!("{ALLOWANCE} let place = 0"),
            "for (const name of 'ab') tx.put(`rank:${++place}`, name)",
        ),
        ("let memo", "memo ??= tx.get('tariff') ?? 1; tx.put('rider', 1); tx.put('driver', 1)"),
        ("const sides = ['a', 'b']", "for (const side of sides.reverse()) tx.put(side, 1)"),
    ] {
        assert_eq!(keys_after_runs(top_level, body), 2, "{body}");
    }
}

/// Each line is a top level, and after `=>>` the body of a run.
fn cases(lines: &str) -> impl Iterator<Item = (&str, &str)> {
    lines.lines().filter_map(|it| it.split_once("=>>"))
}

#[test]
fn a_counter_that_outlives_its_function_fails_the_deploy() {
    let mut missed = Vec::new();
    for (top_level, id) in cases(include_str!("counters/lasting.txt")) {
        let body = format!("tx.put(`receipt:${{{id}}}`, a)");
        let main = format!("{IMPORT} {top_level}; {}", main_with(&body));
        let error = compile_files(&[("main.ts", &main)]).err().map(|it| it.to_string());
        let says_so =
            |it: String| it.contains("main.ts:1") && it.ends_with(r#"allowAtLoad("main.ts")"#);
        missed.extend((!error.is_some_and(says_so)).then_some((top_level, id)));
        assert_eq!(keys_after_runs(&format!("{ALLOWANCE} {top_level}"), &body), 1, "{top_level}");
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn a_cache_or_a_count_within_a_run_is_deployed() {
    let refused = Vec::from_iter(cases(include_str!("counters/passing.txt")).filter_map(
        |(top_level, body)| {
            let error = compile_files(&[(
                "main.ts",
                &format!("{IMPORT} {top_level}; {}", main_with(body)),
            )])
            .err()?;
            Some((top_level, body, error.to_string()))
        },
    ));
    assert!(refused.is_empty(), "{refused:#?}");
}

#[test]
fn a_counter_is_followed_across_files_and_spared_in_a_package() {
    let factory = "() => { let n = 0; return () => ++n }";
    for (name, text, top_level) in [
        (
            "ids.ts",
            "export class Ids { n = 0; next() { return ++this.n } }",
            "import { Ids as Mine } from 'ids'; const ids = new Mine()",
        ),
        (
            "ids.ts",
            "export default class { n = 0; next() { return ++this.n } }",
            "import Mine from 'ids'; const ids = new Mine()",
        ),
        (
            "ids.ts",
            &format!("export const make = {factory}"),
            "import * as all from 'ids'; const next = all.make()",
        ),
        (
            "ids.ts",
            &format!("const own = {factory}; export {{ own as make }}"),
            "import { make } from 'ids'; const next = make()",
        ),
        (
            "ids.ts",
            "export const bump = (it) => ++it.n",
            "import { bump as next } from 'ids'; const state = { n: 0 }, id = () => next(state)",
        ),
        (
            "ids.js",
            &format!("module.exports = {factory}"),
            "import make from 'ids'; const next = make()",
        ),
        ("ids.js", "exports.n = 0; exports.next = () => ++exports.n", "import 'ids'"),
    ] {
        let own = top_level.replace("'ids'", "'./ids'");
        let error = compile_files(&[("main.ts", &own), (name, text)]).expect_err(text).to_string();
        assert!(error.ends_with(&format!("allowAtLoad({name:?})")), "{error}");
        let package = format!("node_modules/ids/{}", name.replace("ids", "index"));
        compile_files(&[("main.ts", top_level), (&package, text)]).expect(text);
    }
}

fn is_deployed(top_level: &str, body: &str) -> bool {
    compile_files(&[("main.ts", &format!("{IMPORT} {top_level}; {}", main_with(body)))]).is_ok()
}

#[test]
#[should_panic(expected = "known issue")]
fn a_counter_in_a_list_or_behind_a_lazy_getter_fails_the_deploy() {
    let top_level = "let used = [0];
        const lazy = (make) => { let it; return () => it ??= make() }, state = lazy(() => ({ n: 0 }))";
    let mut missed = vec![
        "const n = used.at(-1) + 1; used.push(n); return n",
        "const n = Math.max(...used) + 1; used.push(n); return n",
        "used = [...used, 1]; return used.length",
        "return ++state().n",
    ];
    missed.retain(|body| is_deployed(top_level, body));
    assert!(missed.is_empty(), "known issue: {missed:#?}");
}

#[test]
#[should_panic(expected = "known issue")]
fn what_a_lasting_service_makes_or_reads_for_one_run_is_no_counter() {
    let mut refused = vec![
        (
            "class Ledger { total = 0; add(n) { this.total += n } }
            class Service { pay(n) { const it = new Ledger(); it.add(n); return it.total } }
            const service = new Service()",
            "return service.pay(1)",
        ),
        ("const T = { a: 1, b: 2 }", "const all = Object.values(T); return all.pop()"),
        (
            "const wallet = { get: (t) => t.get('k') }, pay = (t) => { wallet.get(t).cents += 5 }",
            "pay(tx)",
        ),
    ];
    refused.retain(|(top_level, body)| !is_deployed(top_level, body));
    assert!(refused.is_empty(), "known issue: {refused:#?}");
}
