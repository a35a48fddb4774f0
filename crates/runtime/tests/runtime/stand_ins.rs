//! A namespace is what it would be in `tsc`'s CommonJS.

use crate::settings::{COMMONJS, assert_as_tsc};

#[test]
fn a_namespace_is_one_object_in_every_file_even_in_a_cycle() {
    let files = [
        ("card.ts", "export const name = 'card'"),
        ("methods.ts", "import * as card from './card'; export const methods = { card }"),
        ("index.ts", "export * as passed from './card'"),
        ("hen.ts", "export { held } from './egg'"),
        ("egg.ts", "import * as hen from './hen'; export const held = [hen]"),
    ];
    let mains = [
        "import * as card from './card'; import { methods } from './methods';
        import { passed } from './index'; export const result = [methods.card === card, passed === card]",
        "import * as hen from './hen'; export const result = hen.held[0] === hen",
    ];
    assert_as_tsc(COMMONJS, &files, &mains);
}

#[test]
fn a_default_is_imported_beside_a_namespace() {
    let files = [
        ("fees.ts", "export const tip = 2; export default 7"),
        ("live.ts", "let n = 1; export { n as default }; export const raise = () => ++n"),
    ];
    let mains = [
        "import base, * as all from './fees'; export const result = [base, Object.entries(all)]",
        "import n, * as all from './live'; export const result = [n, all['raise'](), n]",
    ];
    assert_as_tsc(COMMONJS, &files, &mains);
}

const ENUMS: [(&str, &str); 2] = [
    ("fees.ts", "export const base = 5; export const enum Kind { Ride = 3 } export enum Side {}"),
    ("index.ts", "export { Kind as Sort } from './fees'; export * from './fees'"),
];

#[test]
fn a_namespace_lists_no_const_enum_that_tsc_erases() {
    let mains = [
        "import * as all from './fees'; export const result = [Object.keys(all), all.Kind.Ride]",
        "import * as all from './index'; export const result = [Object.keys(all), all.Sort.Ride]",
    ];
    for more in ["", r#", "isolatedModules": true"#, r#", "preserveConstEnums": true"#] {
        assert_as_tsc(&format!("{COMMONJS}{more}"), &ENUMS, &mains);
    }
}

#[test]
fn an_erased_const_enum_is_not_found_by_its_name() {
    let main = "import * as all from './fees.js';
        export const result = ['Kind' in all, Object.getOwnPropertyNames(all).includes('Kind'), Object.keys(all), all.Kind.Ride]";
    for options in [COMMONJS, r#""target": "es2022", "module": "es2022""#] {
        assert_as_tsc(options, &ENUMS[..1], &[main]);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn an_erased_const_enum_is_not_read_by_a_computed_name() {
    let main = "import * as all from './fees'; export const result = typeof all['Kind' + ''] // known issue";
    assert_as_tsc(COMMONJS, &ENUMS, &[main]);
}

#[test]
fn a_namespace_of_json_has_its_members() {
    let files = [("fees.json", r#"{"usd": 30, "eur": 25}"#), ("blocked.json", r#"["ann"]"#)];
    let mains = [
        "import * as fees from './fees.json'; export const result = [fees.usd, Object.keys(fees)]",
        "import * as names from './blocked.json'; export const result = [names.length, names[0], Array.isArray(names)]",
    ];
    for interop in [true, false] {
        let more = format!(r#""resolveJsonModule": true, "esModuleInterop": {interop}"#);
        assert_as_tsc(&format!("{COMMONJS}, {more}"), &files, &mains);
    }
}

const TARIFF: [(&str, &str); 2] = [
    (
        "tariff.js",
        "'use strict'; exports.tip = 1; exports.fee = 0; exports.set = function (fee) { exports.fee = fee; return typeof this }",
    ),
    ("index.ts", "export { fee, set } from './tariff'"),
];

#[test]
fn an_import_from_commonjs_is_read_at_each_use_where_tsc_would() {
    let mains = [
        "import { fee, set } from './tariff'; export const result = [set(30), fee, { fee }, ((fee) => fee)(1)]",
        "import * as all from './tariff'; all.set(30); export const result = [all.fee, Object.keys(all)]",
    ];
    for interop in [true, false] {
        assert_as_tsc(&format!(r#"{COMMONJS}, "esModuleInterop": {interop}"#), &TARIFF, &mains);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_name_of_commonjs_that_is_exported_again_is_read_at_each_use() {
    let main =
        "import { fee, set } from './index'; set(30); export const result = fee // known issue";
    assert_as_tsc(COMMONJS, &TARIFF, &[main]);
}
