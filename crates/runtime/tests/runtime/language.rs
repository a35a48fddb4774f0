//! What QuickJS once computed wrongly, or otherwise than Node. `generated` looks for more.

use leaseflow_protocol::limits::ARGUMENTS_BYTES_MAX;
use leaseflow_protocol::workflow::Runner;
use leaseflow_runtime::{Limits, Sandbox};

use crate::node::assert_as_in_node;
use crate::support::*;

#[test]
fn a_joined_string_is_the_same_as_a_whole_one() {
    assert_as_in_node(
        r#"
        ((text) => `ios:${text}` == JSON.parse(`"ios:${text}"`))("r".repeat(600))
        ((text) => JSON.parse(`"ios:${text}"`) != "ios:" + text)("r".repeat(600))
        ((zeros) => 9007199254740993n > "0" + (zeros + "9007199254740993").slice(1))("0".repeat(600))
        "#,
    );
}

#[test]
fn parameters_and_the_body_share_their_variables() {
    assert_as_in_node(
        "
        ((n, m = n++) => n)(0)
        ((n, read = () => n) => (n++, read()))(0)
        (({ n }, bump = () => n++) => (bump(), n))({ n: 0 })
        ((n, bump = () => n++) => { var n; bump(); return n; })(0)
        ((n, m = n++) => { var n; return n; })(0)
        ((n, { [n++]: m }) => { var n; return [n, m]; })(0, 'ab')
        ((name) => (({ [name]: m }) => { var name; return m; })({ a: 1 }))('a')
        ",
    );
}

#[test]
fn a_comparator_that_never_gives_zero_sorts_as_in_node() {
    assert_as_in_node(
        "
        [0, 1].sort(() => 1)
        [...Array(20).keys()].toSorted(() => -1)
        Int32Array.of(0, 1, 2, 3, 4).sort(() => 1)
        ",
    );
}

#[test]
fn regexp_has_the_parts_of_the_last_match() {
    assert_as_in_node(
        r#"
        /(y+)/.test("yyyy-MM") && !/x/.test("") && [RegExp.$1, RegExp.$2, RegExp.rightContext]
        /(a)/.test("a") && [1234.5.toLocaleString(), RegExp.$1]
        /(a)/.test("a") && (RegExp.$1 = RegExp.lastMatch = "", [RegExp.$1, RegExp.lastMatch])
        "#,
    );
}

#[test]
fn a_frozen_array_that_is_in_order_can_still_be_sorted() {
    assert_eq!(run_body("return Object.freeze([1, 2]).sort()"), committed("[1,2]"));
    assert!(aborted_saying(&run_body("Object.freeze([2, 1]).sort()"), "exception", "read-only"));
}

#[test]
fn a_power_of_two_is_written_with_the_fewest_digits() {
    assert_as_in_node(
        "((x) => Array.from({ length: 2097 }, () => `${(x *= 2)} ${x.toExponential()}`).join())(5e-324)",
    );
}

#[test]
fn other_operations_that_were_wrong() {
    assert_as_in_node(
        r#"
        [-1n < -100.5, -100n < -1.5, -1n > -(2 ** 70)]
        ({ ..."ab" })
        ((list) => list.indexOf(9, { valueOf: () => (list.push(9), 0) }))([1])
        ((o) => `${o.in / 2}` / ((a = 1) => a)())({ in: 4 })
        ((a = `4` / 2, b = 6 / 2) => a + b)()
        ((f, g) => [((f) = () => {}).name, (g = () => {}).name])()
        [0.1.toString(3), 1e23.toString(36)]
        ["2026-01-15t10:00z", "15-Jan-2026", "1/15/2026, 6:00:00 PM", "2026-1-5", "x1"].map(Date.parse)
        "#,
    );
}

#[test]
fn a_loop_of_a_regex_keeps_no_state_for_each_character() {
    let limits = Limits { cpu_ms: 20_000, memory_bytes: 1 << 20, ..Limits::default() };
    let argument = format!("\"{}\"", "abcd".repeat(ARGUMENTS_BYTES_MAX / 4 - 1));
    for pattern in [
        "^.+$",
        ".*",
        "^.*.{40}$",
        "^[a-z]{8,}$",
        "^.{1,2000000}$",
        r"^(\w)+$",
        r"(\w)+",
        r"^(.|\n)*$",
        r#"^(?:[^"\\]|\\.)*$"#,
        "^(?:[a-z+]{4})*(?:[a-z+]{2}==)?$",
        r"^(?=.*d)(?=.{8,})(?!.*\s).*?$",
        "^(?:(?!cb).)*$",
        "$(?<=^.*)",
    ] {
        let bundle = bundle(&main_with(&format!("return /{pattern}/.test(a)")));
        let mut sandbox = Sandbox::load(&bundle, limits).unwrap();
        let ending = sandbox.run(invocation("main", &argument), &mut Keys::default());
        assert_eq!(ending, committed("true"), "{pattern}");
    }
}

#[test]
fn a_closure_keeps_the_variables_of_its_turn_however_that_ends() {
    assert_as_in_node(
        "
        ((all) => { for (let n = 0; n < 2; n++) { all.push(() => n); continue } return all })([]).map((it) => it())
        ((all) => { a: b: for (let n = 0; n++ < 2; ) { all.push(() => n); continue a } return all })([]).map((it) => it())
        ((all) => { for (const n of [1, 2]) try { const own = n; all.push(() => own); throw 0 } catch {} return all })([]).map((it) => it())
        ((all) => { for (const n of [1, 2]) try { try { throw n } catch (e) { all.push(() => e); throw e } } catch {} return all })([]).map((it) => it())
        ",
    );
}

#[test]
fn an_array_has_no_item_past_its_length_and_no_length_from_a_refused_item() {
    assert_as_in_node(
        "
        ((all) => { for (let n = 0; n < 200; n++) all[1000 + n] = n; all.length = 0; return all })([])
        ((all) => (Object.defineProperty(all, 'length', { value: 1, writable: false })[1] = 2))([1, 2])
        ((all) => [Reflect.defineProperty(all, 2, { value: 3 }), all])(Object.seal([1, 2]))
        ",
    );
}

#[test]
fn every_digit_of_a_long_number_counts() {
    assert_as_in_node(
        r#"
        [0, 30, 790, 5000].map((zeros) => Number(`9007199254740993.${"0".repeat(zeros)}1`))
        [0, 30, 790, 5000].map((zeros) => parseFloat(`-0.009007199254740993${"0".repeat(zeros)}1e18 kg`))
        [Number(`9007199254740993.${"0".repeat(900)}`), JSON.parse(`9007199254740993.${"0".repeat(50)}1`)]
        [1n, 0n, -1n].map((more) => [Number, parseInt].map((read) => read(`${(2n ** 53n + 1n << 200n) + more}`)))
        [1n, 0n, -1n].map((more) => Number((2n ** 53n + 1n << 200n) + more))
        [1n, 0n, -1n].map((more) => [Number(`${5n ** 1075n + more}e-1075`), Number(`${2n ** 1024n - 2n ** 970n + more}`)])
        [9007199254740993.00000000000000000000000000000001, 0x200000000000010000000000000000001]
        Array.from({ length: 35 }, (_, n) => [40n, 90n].map((power) => parseInt((7n ** power).toString(n + 2), n + 2))).join()
        "#,
    );
}

#[test]
fn a_stored_deployment_loads_though_only_the_earlier_interpreter_took_its_date_or_its_sort() {
    let (date, ties) = ("'15 Jan 2026 10:00 CET'", "Object.freeze([[1, 'a'], [1, 'b'], [2]])");
    for (expression, expected) in [
        (format!("new Date({date}).toISOString()"), r#""2026-01-15T09:00:00.000Z""#),
        (format!("String(BigInt(Date.parse({date})))"), r#""1768467600000""#),
        (format!("{ties}.sort((a, b) => a[0] > b[0] ? 1 : -1)[0][1]"), r#""a""#),
    ] {
        let code = bundle(&format!(
            "const kept = {expression};
            export const main = workflow({{ run: () => kept }});
            export const later = workflow({{ run: () => {expression} }});"
        ));
        assert!(Sandbox::load(&code, Limits::default()).is_err());
        let mut stored = Sandbox::load(&code, Limits::default().once_accepted()).unwrap();
        assert_eq!(run(&mut stored, "main"), committed(expected));
        assert!(aborted_saying(&run(&mut stored, "later"), "exception", "Error"));
    }
}

#[test]
fn only_a_final_consonant_joins_a_hangul_syllable() {
    assert_as_in_node(
        r"
        ['NFC', 'NFKC', 'NFD'].map((form) => escape('\uac00\u11a7 \u1100\u1161\u11a7'.normalize(form)))
        [...'\u11a6\u11a7\u11a8\u11c2\u11c3'].map((it) => escape(`\ud788${it}\u11a8`.normalize()))
        ",
    );
}
