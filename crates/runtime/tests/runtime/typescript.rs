//! TypeScript's own statements do what `tsc` makes of them, or fail to compile.

use leaseflow_protocol::workflow::Ending;

use crate::settings::{COMMONJS, assert_as_tsc};
use crate::support::*;

fn value_after(top: &str, value: &str) -> Ending {
    run(&mut load(&format!("{top}\n{}", main_with(&format!("return {value}")))), "main")
}

#[test]
fn what_would_be_compiled_to_something_else_is_an_error() {
    for (source, expected) in [
        ("namespace Bill {\nexport let cents = 0 }", "non-const"),
        ("namespace A.B {\nexport var cents = 0 }", "non-const"),
        ("\nexport = 1", "Export assignment"),
        ("\nimport rates = require('./rates.cjs'); rates.usd", "Import assignment"),
        (
            "const fee = 0; namespace A { export const fee = 1 }
            namespace A { export const total = () => fee }",
            "write A.fee",
        ),
        ("namespace A { export function f() {} }\nnamespace A.B { typeof f }", "write A.f"),
        (
            "namespace A.B { export const { n } = { n: 1 } }
            namespace A { export namespace B { n } }",
            "write A.B.n",
        ),
        ("namespace A { export enum E { X } }\nnamespace A { export enum E { Y = 1 } }", "join"),
        ("enum Fee { Fee = Number('3'),\nMore = Fee + 1 }", "rename"),
        (
            "const fee = 0; namespace A { export declare const fee: number
            export const total = () => fee }",
            "write A.fee",
        ),
        ("namespace A { export const { fee } = { fee: 1 },\ntip = fee }", "split it"),
        ("\ndeclare const enum Fee { Small = 1 } Fee.Small", "remove `declare`"),
        ("enum Sign {\n'\\ud800' = 1 }", "half of a surrogate pair"),
    ] {
        let error = compile_files(&[("main.ts", source)]).err().map(|error| error.to_string());
        let says = |part| error.as_ref().is_some_and(|error| error.contains(part));
        assert!(says("main.ts:2: ") && says(expected), "{source}: {error:?}");
    }
}

#[test]
fn a_namespace_may_have_several_blocks() {
    let top = "namespace A { export const fee = 1, tip = 2; export type Cents = number }
        namespace A { const tip = 4; export const total = (n: Cents) => A.fee + tip + n }
        declare namespace Types { export class Fare {} export class Tip extends Fare {} }
        namespace A.B { export const fee = 8, twice = fee * 2 }";
    assert_eq!(value_after(top, "[A.total(10), A.B.twice]"), committed("[15,16]"));
}

#[test]
fn a_namespaces_constant_is_its_property_inside_it_too() {
    let top = "namespace A {
            export const fee = 1, twice = fee * 2;
            export const { tip } = { tip: 2 };
            export const read = (A: number) => ({ fee, tip, own: ((fee) => fee)(A) });
            export function raise() { (fee as any)++ }
            export namespace B { export const tip = 3, total = () => fee + tip }
        }";
    let top = &format!("{ALLOWANCE} {top}");
    assert_eq!(
        value_after(top, "Object.assign(A, { fee: 10, tip: 20 }), [A.read(7), A.twice]"),
        committed(r#"[{"fee":10,"tip":20,"own":7},2]"#)
    );
    assert_eq!(value_after(top, "A.raise(), [A.fee, A.B.total()]"), committed("[2,5]"));
}

#[test]
fn an_enums_members_may_be_computed() {
    let top = "const cents = 100; export enum Fee { Small = cents, Large = Small * 10, Next }";
    assert_eq!(
        value_after(top, "[Fee.Large, Fee.Next, Fee[100]]"),
        committed(r#"[1000,1001,"Small"]"#)
    );
}

#[test]
fn a_string_member_has_no_reverse_mapping_however_it_is_spelled() {
    let top = "const paid = 'Open'; enum State { Open = 'open', Paid = paid, Due = `${paid}!` }";
    assert_eq!(value_after(top, "Object.values(State)"), committed(r#"["open","Open","Open!"]"#));
}

#[test]
fn an_enums_constants_are_those_of_tsc() {
    let mains = [
        "enum T { Base = '250' } enum E { Fee = +T.Base, Refund = -T.Base, Mask = ~T['Base'] }",
        "enum E { A = '2', B = +A + 1, C = -(A + 5), D = `${+`0${A}`}`, F = B * 2, G = - -'3' }",
        "const enum T { Base = '250' } enum E { A = 1 } enum E { Fee = A + +T.Base }",
        r"enum E { A = '\ud83d', B = A + '\ude00', C = `\ud800`, D = `${1}\udc00\ufffd`, F = (A) }",
        "enum E { A = 1 ** (1 / 0), B = (-1) ** Infinity, C = 1 ** NaN, D = 2 ** 10, F, G = D | 1 }",
        "enum E { A = (1 + 1) ** 2 * 3, B = (2 ** 3) ** 2, C = -(2 ** 2) }",
        "enum E { A = 0x200000000000011, B = A / 2, C = 0x2000000000000100000001 }",
        "enum E { None, Refund = -None, Product = 0 * -1, Literal = -0 }",
        "enum T { A = 1 }
        const E = (() => { const make = () => { enum E { A = T.A } return E }; enum T { A = 2 } return make() })()",
        "declare enum D { A = 4 } enum E { A = -D.A, B, C = ~D.A << 1 }",
        "const big = 5n; enum E { A = `${-big}`, B = Number(-big) }",
    ]
    .map(|top| {
        format!(
            "{top}; const show = (it) => typeof it === 'string' ? escape(it) : [`${{it}}`, 1 / it > 0];
            export const result = Object.entries(E).map((it) => it.map(show))"
        )
    });
    assert_as_tsc(COMMONJS, &[], &mains.each_ref().map(String::as_str));
}
