//! A workflow's `args` and `limits`.

use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::workflow::{Ending, Runner};
use leaseflow_runtime::{Limits, Sandbox};

use crate::support::*;

/// It shares a line with what follows it.
const SCHEMA: &str = "const schema = (validate) => ({ '~standard': { version: 1, validate } }); ";

fn call(sandbox: &mut Sandbox, workflow: &str, arguments: &str) -> Ending {
    sandbox.run(invocation(workflow, arguments), &mut Keys::default())
}

fn checked_by(validate: &str) -> Sandbox {
    load(&format!(
        "{SCHEMA} export const main = workflow({{ args: schema({validate}), unit: 'k',
            keys(n) {{ return [this.unit + n] }}, run(tx, n) {{ return this.unit + n }} }});
        export const later = workflow({{ run: (tx, a) => tx.schedule('main', a, {{ afterMs: 1 }}) }});"
    ))
}

#[test]
fn keys_and_run_see_only_what_the_schema_returns() {
    let mut sandbox = checked_by(
        "(n) => n > 0 ? { value: 2 * n }
            : { issues: [{ message: 'low', path: ['a', { key: 0 }] }, { message: 'and odd' }] }",
    );
    assert_eq!(call(&mut sandbox, "main", "4"), committed(r#""k8""#));
    assert_eq!(declared(&mut sandbox, "main", "4"), ["k8"]);
    let refused = Ending::Refused(Problem::new(Code::InvalidArguments, "a.0: low; and odd"));
    assert_eq!(call(&mut sandbox, "main", "-1"), refused);
    assert!(declared(&mut sandbox, "main", "-1").is_empty());
    let timer = call(&mut sandbox, "later", "-1");
    assert!(aborted_saying(&timer, "exception", "cannot schedule main: a.0: low"), "{timer:?}");
}

#[test]
fn a_timer_is_not_set_with_more_arguments_than_its_workflow_takes() {
    let mut sandbox = load(
        "export const main = workflow({ limits: { argumentsBytes: 10 }, run() {} });
        export const later = workflow({ run(tx, a) { tx.schedule('main', a, { afterMs: 1 }) } });",
    );
    assert_eq!(call(&mut sandbox, "later", r#""éé😀""#), committed("null"));
    let timer = call(&mut sandbox, "later", r#""éé😀!""#);
    assert!(aborted_saying(&timer, "exception", "11 bytes is over the limit of 10"), "{timer:?}");
}

#[test]
fn a_check_that_another_copy_might_pass_aborts() {
    for (validate, code, part) in [
        ("(n) => ({ issues: [{ message: `${Date.now() > n}` }] })", "invalid_arguments", "true"),
        ("() => ({ issues: [{ message: `${Math.random()}` }] })", "invalid_arguments", "0."),
        ("() => abort('mine', 'by hand')", "mine", "by hand"),
        ("() => { throw new Error('broken') }", "exception", "broken (at main.ts:1)"),
        ("async () => { await 0; throw 1 }", "exception", "gave a promise"),
    ] {
        let ending = call(&mut checked_by(validate), "main", "1");
        assert!(aborted_saying(&ending, code, part), "{validate}: {ending:?}");
    }
}

#[test]
fn what_a_schema_builds_on_first_use_is_built_at_load() {
    let mut sandbox = load_counting(&format!(
        "{SCHEMA} const built = new Set();
        const lazy = (name, parts) => ({{ parts, ...schema((value) => (built.add(name), {{ value }})) }});
        const Constant = lazy('constant');
        export const other = workflow({{ args: lazy('outer', {{ all: [lazy('inner')] }}), run() {{}} }});
        {}",
        main_with("return [...built].sort()")
    ));
    assert_eq!(run(&mut sandbox, "main"), committed(r#"["constant","inner","outer"]"#));
}

#[test]
fn a_workflow_has_its_own_limits() {
    for (limits, body, name) in [
        ("valueBytes: 100_002", "tx.put('k', 'x'.repeat(a))", "value size limit of 100002"),
        ("resultBytes: 100_002", "return 'x'.repeat(a)", "result size limit of 100002"),
        ("memoryBytes: 60 << 20, cpuMs: 500", "new ArrayBuffer(500 * a)", "memory limit of 61440"),
        ("cpuMs: 20", "while (a > 100_000);", "CPU limit of 20 ms"),
    ] {
        let mut sandbox = load(&format!(
            "export const own = workflow({{ limits: {{ {limits} }}, run(tx, a) {{ {body} }} }});{}",
            main_with(body)
        ));
        assert!(!aborted_saying(&call(&mut sandbox, "own", "100000"), "limit_exceeded", ""));
        assert!(aborted_saying(&call(&mut sandbox, "own", "200000"), "limit_exceeded", name));
        let usual = call(&mut sandbox, "main", "100001");
        assert!(
            aborted_saying(&usual, "limit_exceeded", "")
                && !aborted_saying(&usual, "limit_exceeded", name)
        );
    }
}

#[test]
fn a_definition_that_is_out_of_range_does_not_load() {
    for (member, reason) in [
        ("args: { cents: 'number' }", "must be a Standard Schema"),
        ("limits: 5", "the limits of main: they must be an object"),
        ("limits: { key: 5 }", "no limit key; there are keys, keyBytes"),
        ("limits: { keys: 257 }", "keys must be a whole number from 1 to 256"),
        ("limits: { cpuMs: Infinity }", "cpuMs must be a whole number from 1 to 500"),
        ("limits: { keys: 256, valueBytes: 1e5 }", "keys times valueBytes"),
    ] {
        let source = format!("export const main = workflow({{ {member}, run() {{}} }})");
        let error = Sandbox::load(&bundle(&source), Limits::default()).err().unwrap();
        assert!(error.to_string().contains(reason), "{member}: {error}");
    }
}

/// zod 4.7 compiles an object's parser when it is used for the third time, and given an object.
#[test]
fn what_a_schema_builds_only_after_several_uses_is_built_at_load() {
    for (schemas, uses) in [(1, 20), (3000, 2)] {
        let mut sandbox = load_counting(&format!(
            "{SCHEMA} let built = 0;
            const late = (left, isBuilt) => schema((value) => {{
                if (left-- <= 0 && typeof value === 'object' && !Array.isArray(value) && !isBuilt) built += isBuilt = 1;
                return {{ value }};
            }});
            const All = Object.assign(schema(Object), Array.from({{ length: {schemas} }}, () => late({uses})));
            {}",
            main_with("return built")
        ));
        assert_eq!(run(&mut sandbox, "main"), committed(&schemas.to_string()));
    }
}

#[test]
fn a_module_that_has_no_room_to_be_warmed_loads_cold() {
    for hoards in ["kept.push(new ArrayBuffer(20 << 20))", "(function f() { f() })()"] {
        let mut sandbox = load_counting(&format!(
            "{SCHEMA} const kept = [], Hoards = schema(() => {hoards}); {}",
            main_with("return kept.length")
        ));
        assert_eq!(run(&mut sandbox, "main"), committed("0"));
    }
}

#[test]
fn a_check_that_never_ends_on_a_sample_stops_only_a_new_deployment() {
    let bundle =
        bundle(&format!("{SCHEMA} const Spins = schema(() => {{ for (;;); }}); {}", main_with("")));
    let limits = Limits { load_cpu_ms: 200, ..Limits::default() };
    assert!(Sandbox::load(&bundle, limits).err().unwrap().to_string().contains("CPU limit"));
    Sandbox::load(&bundle, Limits { is_accepted: true, ..limits }).unwrap();
}
