//! Own code may not change what its module had when it loaded, unless that is allowed by name.

use leaseflow_protocol::Value;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Deadline, Ending, Runner, SortedCall, Stop, Transaction};
use leaseflow_runtime::{Bundle, Limits, Sandbox, Tracing};

use crate::generated::{Grammar, LANGUAGE, PREAMBLE, seeds};
use crate::repeats::cases;
use crate::support::*;

const PAYMENT: &str = r#"{"order":"o-1","from":"ann","to":"bo","cents":500,"currency":"USD","memo":"card 4000123412341234"}"#;

const TOOLS: &str = "const known = new Map(); let last = 0;
    export const remember = (key, value) => (known.has(key) || known.set(key, value), known.get(key));
    export const wrap = (work) => (it) => (remember(it), work(it));
    export const freeze = (it) => (Object.values(it).forEach(Object.freeze), Object.freeze(it));
    export const next = () => ++last, tally = () => void ++last;
    export const compile = (body) => new Function('return function made(it) {' + body + '}')();";

/// Has an id and two keys, and takes events. Each range gives a page of 70,000 numbers.
struct Till(Keys);

impl Transaction for Till {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        self.0.get(key)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.0.set(key, value)
    }

    fn set_expiring(&mut self, key: &str, value: Value, at: Deadline) -> Result<(), Stop> {
        self.0.set_expiring(key, value, at)
    }

    fn sorted(&mut self, _: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        let SortedCall::Range(_) = call else { return Ok(None) };
        let entry = |key| serde_json::json!({ "key": [key], "value": vec![1; 70_000] });
        Ok(Some(serde_json::json!({ "entries": [entry(0)] }).to_string().into()))
    }

    fn emit(&mut self, _: &str, _: Value) -> Result<(), Stop> {
        Ok(())
    }

    fn id(&self) -> Option<&str> {
        Some("order-1")
    }
}

fn pay_with(sandbox: &mut Sandbox, workflow: &str, arguments: &str) -> Ending {
    let keys = Keys(
        [("w", r#"{"cents":1,"n":1}"#), ("stock", "5")]
            .map(|(key, it)| (key.to_owned(), it.into()))
            .into(),
    );
    sandbox.run(invocation(workflow, arguments), &mut Till(keys))
}

fn program(top_level: &str, body: &str) -> Bundle {
    let imports = format!("{IMPORT} import {{ allowAtLoad }} from 'leaseflow';");
    let main = format!("{imports} {top_level}; {}", main_with(body));
    compile_files(&[("main.ts", &main), ("node_modules/tools/index.js", TOOLS)]).unwrap()
}

/// A stored deployment is not foreseen, so only its runs are checked.
fn accepted(bundle: &Bundle) -> Sandbox {
    Sandbox::load(bundle, Limits { cpu_ms: 60_000, ..Limits::default().once_accepted() }).unwrap()
}

fn refusal(bundle: &Bundle) -> Option<String> {
    Sandbox::load(bundle, Limits::default()).err().map(|it| it.to_string())
}

/// The message of the first of its workflows whose run is aborted, other than by its own `abort`.
fn exception(bundle: &Bundle) -> Option<String> {
    let mut sandbox = accepted(bundle);
    sandbox.workflows().iter().find_map(|it| match pay_with(&mut sandbox, it, PAYMENT) {
        Ending::Finished(Outcome::Committed { .. }) => None,
        Ending::Finished(Outcome::Aborted { code, .. })
            if !["exception", "limit_exceeded"].contains(&&*code) =>
        {
            None
        }
        ending => Some(format!("{ending:?}").replace("\\\"", "\"")),
    })
}

/// The call that an error advises.
fn remedy(error: &str) -> &str {
    let call = &error[error.rfind("allowAtLoad(").expect(error)..];
    &call[..=call.find(')').unwrap()]
}

#[track_caller]
fn assert_runs_with(remedy: &str, top_level: &str, body: &str) {
    let allowed = program(&format!("{remedy}; {top_level}"), body);
    assert_eq!(refusal(&allowed).or_else(|| exception(&allowed)), None, "{top_level} {body}");
}

#[test]
fn own_code_that_keeps_state_fails_the_deploy_and_runs_with_the_line_that_it_is_given() {
    let mut missed = Vec::new();
    for (top_level, body) in cases(include_str!("state/harmful.txt")) {
        match refusal(&program(top_level, body)) {
            Some(error) => {
                assert!(error.contains("main.ts:1 can change `"), "{error}");
                assert_runs_with(remedy(&error), top_level, body);
            }
            None => missed.push((top_level, body)),
        }
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn a_change_that_no_deploy_saw_aborts_its_run() {
    let package = "import { remember } from 'tools';";
    let tables = [include_str!("state/harmful.txt"), include_str!("state/unseen.txt")];
    for (top_level, body) in tables.into_iter().flat_map(cases) {
        for (import, call) in [("", ""), (package, "remember(1);")] {
            let (top_level, body) = (format!("{import}{top_level}"), format!("{call}{body}"));
            let error = exception(&program(&top_level, &body)).unwrap_or_default();
            assert!(error.contains("this run changes"), "{top_level} {body}: {error}");
            assert!(!error.contains("node_modules"), "{top_level} {body}: {error}");
            let allowed = program(&format!("{}; {top_level}", remedy(&error)), &body);
            assert_eq!(exception(&allowed), None, "{top_level} {body}");
        }
    }
}

#[test]
fn every_counter_of_own_code_is_found() {
    // A pattern's `lastIndex` is no counter.
    let counters =
        cases(include_str!("counters/lasting.txt")).filter(|it| !it.1.contains("digit."));
    for (top_level, id) in counters {
        let bundle = program(top_level, &format!("a = 7; tx.put(`receipt:${{{id}}}`, a)"));
        let error = exception(&bundle).unwrap_or_default();
        assert!(error.contains("this run changes"), "{top_level}: {error}");
    }
}

#[test]
fn sound_code_is_refused_only_at_its_deploy_and_then_runs_with_the_line_that_it_is_given() {
    let mut aborted = Vec::new();
    let numbered = cases(include_str!("counters/passing.txt"))
        .filter(|(_, body)| !body.contains("tx.sorted") && !body.contains("tx.schedule"))
        .map(|(top_level, body)| {
            let takes_list = ["a.forEach", "sum(a)", "a.n++"].iter().any(|it| body.contains(it));
            (top_level, format!("a = {}; {body}", if takes_list { "[7]" } else { "7" }))
        });
    let payments = cases(include_str!("state/sound.txt")).map(|it| (it.0, it.1.to_owned()));
    for (top_level, body) in payments.chain(numbered) {
        let bundle = program(top_level, &body);
        match refusal(&bundle) {
            Some(error) => assert_runs_with(remedy(&error), top_level, &body),
            None => aborted.extend(exception(&bundle).map(|it| (top_level, body, it))),
        }
    }
    assert!(aborted.is_empty(), "{aborted:#?}");
}

#[test]
fn code_that_changes_only_what_its_run_made_deploys() {
    for (top_level, body) in [
        (
            "class Legs { n = 0; next() { return ++this.n } } const NONE = new Legs()",
            "new Legs().next()",
        ),
        ("const CARD = /\\d{13,19}/g", "return CARD.test(a.memo)"),
        ("let last = 0; const next = () => ++last, FIRST = next()", "return FIRST"),
        ("const EMPTY = { cents: 0 }", "const w = { ...(tx.get('new') ?? EMPTY) }; w.cents++"),
        (
            "const all = new Map(), on = (name, it) => all.set(name, it); on('USD', () => 1)",
            "all.get('USD')()",
        ),
    ] {
        assert_runs_with("", top_level, body);
    }
}

#[test]
fn a_built_in_changes_nothing_that_is_guarded() {
    for call in [
        "a.from.localeCompare(a.to, 'en')",
        "['b', 'a'].sort((one, other) => one.localeCompare(other, 'de', { numeric: true }))",
        "a.from.toLocaleUpperCase('en')",
        "a.cents.toLocaleString('en-US', { style: 'currency', currency: 'USD' })",
        "new Date(0).toLocaleString('sv-SE', { timeZone: 'Asia/Tokyo' })",
        "new Date('2026-01-02T03:04:05Z').toString()",
        "structuredClone(new Map([[1, new Date(0)]])).size",
        "new URL('https://pay.example/?a=1').searchParams.append('b', '2')",
        "new TextDecoder().decode(new TextEncoder().encode(atob(btoa(a.memo))))",
        "crypto.randomUUID(), crypto.getRandomValues(new Uint8Array(4)).length",
        "console.log(a), a.memo.replace(/(\\d+)/g, '$1')",
    ] {
        for top_level in ["", "const texts = String.prototype"] {
            assert_runs_with("", top_level, &format!("tx.put('it', ({call}) ?? 1)"));
        }
    }
}

#[test]
fn an_allowance_covers_only_what_it_names() {
    let body = "memo.fee = 1; tx.put(`receipt:${++last}`, a)";
    for allowed in ["main.ts#memo", "main.ts", "other.ts#*", "tools#*"] {
        let bundle = program(&format!("allowAtLoad('{allowed}'); let last = 0, memo = {{}}"), body);
        for error in [refusal(&bundle), exception(&bundle)] {
            assert!(remedy(&error.expect(allowed)).contains("main.ts#last"), "{allowed}");
        }
    }
    assert_runs_with("allowAtLoad('./main.ts#*')", "let last = 0, memo = {}", body);

    let top_level = "import { next } from 'tools'; allowAtLoad('main.ts#*'); const memo = {}";
    let body = "memo.fee = 1; tx.put(`receipt:${next()}`, a)";
    let error = exception(&program(top_level, body)).unwrap();
    assert_eq!(remedy(&error), r#"allowAtLoad("tools#*")"#);
    assert_runs_with(remedy(&error), top_level, body);
}

#[test]
fn a_counter_is_found_in_any_file_and_allowed_there() {
    for (name, text, allowed) in [
        ("ids.ts", "const ids = { n: 0 }; export default () => ids.n = ids.n + 1", "ids.ts#*"),
        ("ids.js", "module.exports = () => ++module.exports.n; module.exports.n = 0", "ids.js#*"),
        ("node_modules/ids/index.js", "var n = 0; module.exports = () => ++n", "ids#*"),
    ] {
        let from = if name.contains('/') { "ids" } else { "./ids" };
        let fault = |allowance: &str| {
            let imports =
                format!("import {{ allowAtLoad }} from 'leaseflow'; import id from '{from}'");
            let main =
                format!("{IMPORT} {imports}; {allowance}; {}", main_with("tx.put(`${id()}`, a)"));
            let bundle = compile_files(&[("main.ts", &main), (name, text)]).unwrap();
            refusal(&bundle).or_else(|| exception(&bundle))
        };
        let error = fault("allowAtLoad('main.ts#*')").expect(text);
        assert_eq!(fault(remedy(&error)), None, "{error}");
        assert_eq!(fault(&format!("allowAtLoad('{allowed}')")), None, "{text}");
    }
}

#[test]
fn what_several_variables_hold_has_one_name_however_the_heap_is_laid_out() {
    for names in ["c = {}, a = c, b = c", "b = {}, c = b, a = b", "a = {}, b = a, c = a"] {
        let bundle = program(&format!("const {names}"), "c.n = 1");
        for error in [refusal(&bundle), exception(&bundle)] {
            assert_eq!(remedy(&error.unwrap()), r#"allowAtLoad("main.ts#a")"#, "{names}");
        }
    }
}

#[test]
fn a_schema_and_a_hint_are_foreseen_too() {
    let schema = "args: { '~standard': { validate: (value) => (seen.add(value), { value }) } }";
    for part in [schema, "keys: (it) => (seen.add(it), [])"] {
        let other = format!(
            "const seen = new Set(); export const other = workflow({{ {part}, run() {{}} }})"
        );
        assert!(refusal(&program(&other, "")).unwrap().contains("`seen` of main.ts"), "{part}");
    }
}

#[test]
fn a_variable_is_guarded_in_a_run_too_large_to_repeat() {
    let body =
        "remember(1); eval('n++'); for (let i = 0; i < 300; i++) tx.put('k', 'x'.repeat(6e4))";
    let error = exception(&program("import { remember } from 'tools'; let n = 0", body));
    assert_eq!(remedy(&error.unwrap()), r#"allowAtLoad("main.ts#n")"#);
}

#[test]
fn a_counter_is_found_beside_a_page_too_large_to_parse() {
    let counting = |id| {
        format!(
            "const [first] = tx.sorted('rides').range({{ limit: 10 }}).entries;
            if (first?.value.length === 70000) tx.put(`invoice:${{{id}}}`, a)"
        )
    };
    let top_level = "import { next, remember } from 'tools'; const series = { last: 0 }";
    let own = program(top_level, &counting("remember(1), ++series.last"));
    assert_eq!(remedy(&exception(&own).unwrap()), r#"allowAtLoad("main.ts#series")"#);
    for bundle in [own.marked_for_version_26(), program(top_level, &counting("next()"))] {
        let error = exception(&bundle).unwrap();
        assert!(error.contains("counts in a variable"), "{error}");
    }
}

#[test]
fn a_repeat_that_goes_another_way_hides_no_variable() {
    // The real page has an entry from outside its range, which a repeat is not given.
    let body = "remember(1); if (tx.sorted('rides').range({ from: [5] }).entries.length) n++";
    let error = exception(&program("import { remember } from 'tools'; let n = 0", body));
    assert_eq!(remedy(&error.unwrap()), r#"allowAtLoad("main.ts#n")"#);
}

#[test]
fn code_that_a_package_compiles_is_that_packages() {
    let top_level = "import { compile } from 'tools';
        const isSmall = compile('made.isLarge = it > 100; return !made.isLarge');
        const count = compile('return ++made.n'), each = compile('it()'), spent = { n: 0 };
        const mine = new Function('it', 'it.n++'); isSmall.isLarge = false; count.n = 0";
    assert_runs_with("", top_level, "tx.put('small', isSmall(a.cents))");
    assert_runs_with("", top_level, "compile('it.isLarge = true')(isSmall)");
    for (body, fault) in [
        ("tx.put(`receipt:${count()}`, a)", "counts in a variable"),
        ("each(() => spent.n++)", "this run changes"),
        ("mine(spent)", "this run changes"),
    ] {
        let error = exception(&program(top_level, body)).expect(body);
        assert!(error.contains(fault), "{body}: {error}");
    }

    let mut sandboxes = [accepted(&program(top_level, "return isSmall(a)"))];
    let tracing = Tracing { learns_in_background: false, ..Tracing::default() };
    let traces = Sandbox::trace(&mut sandboxes, tracing).unwrap();
    for arguments in ["1", "2", "3", "4", "5"] {
        assert_eq!(pay_with(&mut sandboxes[0], "main", arguments), committed("true"));
    }
    assert!(traces.stats()[0].traced > 0);
}

#[test]
fn a_run_that_throws_is_told_only_of_its_own_changes() {
    let top_level =
        "import { tally } from 'tools'; const WRONG = new Error('wrong pin'), card = {}";
    for body in ["throw WRONG", "tally(); throw WRONG"] {
        let error = exception(&program(top_level, body)).unwrap();
        assert!(error.contains("wrong pin"), "{body}: {error}");
    }
    let counting = program(top_level, "card.tries = 1; throw WRONG");
    assert_eq!(remedy(&exception(&counting).unwrap()), r#"allowAtLoad("main.ts#card")"#);
    assert!(exception(&counting.marked_for_version_26()).unwrap().contains("wrong pin"));
}

#[test]
fn no_trace_commits_a_change_that_the_run_which_it_learned_from_did_not_make() {
    let top_level = "allowAtLoad('main.ts#memo'); let total = 0, memo";
    let mut sandboxes = [accepted(&program(top_level, "memo = a; if (a >= 0) total += a"))];
    let tracing = Tracing { learns_in_background: false, ..Tracing::default() };
    let traces = Sandbox::trace(&mut sandboxes, tracing).unwrap();
    for arguments in ["0", "0", "0", "-1", "-2"] {
        assert_eq!(pay_with(&mut sandboxes[0], "main", arguments), committed("null"));
    }
    let ending = pay_with(&mut sandboxes[0], "main", "5");
    assert!(aborted_saying(&ending, "exception", "main.ts#total"), "{ending:?}");
    assert_eq!(traces.stats()[0].traced, 1);
}

#[test]
fn code_of_version_26_keeps_its_caches_and_its_allowances() {
    let by_26 = |top_level, body| program(top_level, body).marked_for_version_26();
    let counting = "tx.put(`line:${++n}`, a)";
    assert_eq!(exception(&by_26("let memo", "memo ??= tx.get('w')")), None);
    assert_eq!(exception(&by_26("let n = 0; allowAtLoad('main.ts')", counting)), None);
    let error = exception(&by_26("let n = 0", counting)).unwrap();
    assert_eq!(remedy(&error), r#"allowAtLoad("main.ts")"#);
}

#[test]
fn version_26_refuses_an_allowance_that_it_would_ignore() {
    for allowance in ["allowAtLoad('main.ts#n')", "allowAtLoad('main.ts' + '#n')"] {
        let by_26 = |more| {
            let top_level = format!("let n = 0; {allowance}; {more}");
            program(&top_level, "tx.put(`line:${++n}`, a)").marked_for_version_26()
        };
        let error = refusal(&by_26("")).unwrap();
        assert!(error.contains("needs cluster version 27"), "{error}");
        let mended = by_26(remedy(&error));
        assert_eq!(refusal(&mended).or_else(|| exception(&mended)), None);
    }
}

#[test]
fn foresight_ends_on_code_of_any_size() {
    let items = "0,".repeat(200_000);
    let calls = Vec::from_iter((0..3000).map(|it| format!("big(ALL[{it}], {{}})"))).join(";");
    let top_level = format!(
        "const ALL = Array.from({{ length: 3000 }}, () => ({{}})); function big(it) {{ return [{items}] }}"
    );
    let limits = Limits { load_cpu_ms: 60_000, ..Limits::default() };
    Sandbox::load(&program(&top_level, &calls), limits).unwrap();
}

/// Set `SEEDS` for a longer run.
#[test]
fn generated_programs_are_foreseen_with_no_crash() {
    let grammar = Grammar::new(&LANGUAGE);
    for seed in seeds() {
        let workflows =
            grammar.generate("@statement", seed).take(200).enumerate().map(|(at, it)| {
                format!("export const w{at} = workflow({{ run() {{ {} }} }});", it.javascript)
            });
        let source = format!("{IMPORT} {PREAMBLE} {}", String::from_iter(workflows));
        let bundle = compile_files(&[("main.mjs", &source)]).unwrap();
        let limits = Limits { load_cpu_ms: 60_000, ..Limits::default() };
        let error = Sandbox::load(&bundle, limits).err().unwrap().to_string();
        assert!(error.contains("can change"), "{error}");
    }
}

/// To run either once, or to fill a table once, makes the same writes.
#[test]
#[should_panic(expected = "known issue")]
fn state_that_only_a_package_writes_is_found() {
    let body = "if (remember('paid', tx) === tx) tx.add('bonus', 100)";
    let bundle = program("import { remember } from 'tools'", body);
    assert!(refusal(&bundle).or_else(|| exception(&bundle)).is_some(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn one_of_two_caches_runs_with_the_line_that_its_deploy_gives() {
    let caches = "const usd = new Map(), eur = new Map()";
    let body = "for (const it of ['USD', 'EUR']) (it === 'USD' ? usd : eur).set(a.cents, 3)";
    let error = refusal(&program(caches, body)).unwrap();
    let allowed = program(&format!("{}; {caches}", remedy(&error)), body);
    assert!(refusal(&allowed).is_some() || exception(&allowed).is_none(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn an_allowed_object_is_not_taken_for_a_packages_counter() {
    let top_level = "import { tally } from 'tools'; allowAtLoad('main.ts#sums'); const sums = {}";
    let body = "tally(); sums.all = (sums.all ?? 0) + a.cents; tx.put('sums', sums)";
    assert_eq!(exception(&program(top_level, body)), None, "known issue");
}
