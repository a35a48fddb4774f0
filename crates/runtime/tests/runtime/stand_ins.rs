//! A namespace is what it would be in `tsc`'s CommonJS.

use crate::lookup::result_of;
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
        ("live.ts", "let n = 1; export { n as default }; export const raise = () => n = 2"),
    ];
    let mains = [
        "import base, * as all from './fees'; export const result = [base, Object.entries(all)]",
        "import n, * as all from './live'; export const result = [n, all['raise'](), n]",
    ];
    assert_as_tsc(COMMONJS, &files, &mains);
}

const ENUMS: [(&str, &str); 2] = [
    ("fees.ts", "export const base = 5; export const enum Kind { Ride = 3 } export enum Side {}"),
    ("index.ts", "export { Kind as Sort } from './fees.js'; export * from './fees.js'"),
];

fn refusal(options: &str, files: &[(&str, &str)], main: &str) -> String {
    result_of(options, &[&[("main.ts", main)], files].concat()).expect_err(main)
}

#[test]
fn a_namespace_with_an_erased_const_enum_is_used_only_by_fixed_names() {
    let wholes = [
        "import * as all from './fees.js'; export const result = [Object.keys(all), all.Kind.Ride]",
        "import * as all from './index.js'; export const result = [Object.keys(all).sort(), all.Sort.Ride]",
        "import * as all from './fees.js'; export const result = typeof all['Kind' + '']",
        "import * as all from './fees.js'; export const result = 'Kind' in all",
        "import { all } from './passed.js'; export const result = Object.keys(all)",
        "namespace All { export const a = 1; export const enum Kind { Ride } } export const result = Object.keys(All)",
    ];
    let fixed =
        "import * as all from './index.js'; export const result = [all.base, all.Sort.Ride]";
    let files = [&ENUMS[..], &[("passed.ts", "export * as all from './fees.js'")]].concat();
    for options in [COMMONJS, r#""target": "es2022", "module": "es2022""#] {
        for main in wholes {
            assert!(refusal(options, &files, main).contains("set isolatedModules"), "{main}");
        }
        assert_as_tsc(options, &files, &[fixed]);
        for more in ["isolatedModules", "preserveConstEnums"] {
            assert_as_tsc(&format!(r#"{options}, "{more}": true"#), &files, &wholes);
        }
    }
    let required = [ENUMS[0], ("all.js", "exports.result = Object.keys(require('./fees'))")];
    let error = refusal(COMMONJS, &required, "export { result } from './all'");
    assert!(error.contains("set isolatedModules"), "{error}");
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

const BARRELS: [&str; 4] = [
    "export { fee, set } from './tariff'",
    "export { fee as default, fee, set } from './tariff'",
    "export * from './tariff'",
    "import { fee, set } from './tariff'; export { fee, set }",
];

#[test]
fn a_name_of_commonjs_that_may_change_is_not_exported_again() {
    let main = "import { fee, set } from './index'; set(30); export const result = fee";
    for tariff in [
        TARIFF[0].1,
        "module.exports = { fee: 0, set() { module.exports.fee++ } }",
        "module.exports = { fee: 0, set(fee) { this.fee = fee } }",
        "exports.fee = 0; exports.set = (fee, name = 'fee') => { exports[name] = fee }",
        "exports.fee = 0; exports.set = (fee) => { const all = exports; [all.fee] = [fee] }",
        "exports.fee = 0; exports.set = (fee) => Object.assign(exports, { fee })",
        "let now = 0; module.exports = { get fee() { return now }, set: (fee) => now = fee }",
        "let now = 0; Object.defineProperty(exports, 'fee', { get: () => now }); exports.set = (fee) => now = fee",
        "exports.fee = 0; exports.set = require('./setter')",
        "function put(to, fee) { to.fee = fee } exports.fee = 0; exports.set = (fee) => put(exports, fee)",
        "function put(to, name, it) { to[name] = it } exports.fee = 0; exports.set = (it) => put(exports, 'fee', it)",
        "module.exports = { fee: 0, set(fee) { const self = this; self.fee = fee } }",
        "const setterOf = (to) => function (fee) { ((it) => it.fee = fee)(to) }; exports.fee = 0; exports.set = setterOf(exports)",
        "module.exports = require('./inner')",
        "const inner = require('./inner'); exports.set = inner.set;
        Object.defineProperty(exports, 'fee', { get: function () { return inner.fee } })",
    ] {
        for barrel in BARRELS {
            let setter = "module.exports = (fee) => { require('./tariff').fee = fee }";
            let files = [
                ("tariff.js", tariff),
                ("index.ts", barrel),
                ("inner.js", TARIFF[0].1),
                ("setter.js", setter),
            ];
            let error = refusal(COMMONJS, &files, main);
            assert!(
                error.contains("index.ts:1") && error.contains("first value"),
                "{tariff}: {error}"
            );
        }
    }
}

#[test]
fn a_name_of_commonjs_that_the_top_level_has_changed_by_any_means_is_not_exported_again() {
    let main = "import { fee, set } from './index'; set(30); export const result = fee";
    let tariff = "exports.fee = 0; exports.set = Reflect.set.bind(null, exports, 'fee')";
    for barrel in BARRELS {
        let error = refusal(COMMONJS, &[("tariff.js", tariff), ("index.ts", barrel)], main);
        assert!(error.contains("index.ts") && error.contains("first value"), "{error}");
    }
}

#[test]
fn a_name_of_commonjs_that_stays_is_exported_again() {
    let main = "import { fee, set } from './index'; export const result = [set({}), fee]";
    for tariff in [
        "exports.fee = 1; exports.fee++; exports.set = (ride) => ride.fee = 2",
        "(function (make) { make(exports) })(function (exports) { exports.fee = 1; exports.set = () => 2 })",
        "const fee = 1; Object.defineProperty(exports, 'fee', { enumerable: true, get: () => fee }); exports.set = () => 2",
    ] {
        assert_as_tsc(COMMONJS, &[("tariff.js", tariff), ("index.ts", BARRELS[0])], &[main]);
    }
    let beside_one_that_changes = [TARIFF[0], ("index.ts", "export { tip } from './tariff'")];
    assert_as_tsc(COMMONJS, &beside_one_that_changes, &["export { tip as result } from './index'"]);
}

#[test]
fn a_name_that_may_change_behind_getters_with_computed_names_is_not_exported_again() {
    let main = "import { fee, set } from './index'; set(30); export const result = fee";
    let tariff = "var inner = require('./inner'); Object.keys(inner).forEach(function (key) {
        Object.defineProperty(exports, key, { enumerable: true, get: function () { return inner[key] } }) })";
    let files = [("tariff.js", tariff), ("index.ts", BARRELS[0]), ("inner.js", TARIFF[0].1)];
    let error = refusal(COMMONJS, &files, main);
    assert!(error.contains("index.ts:1") && error.contains("first value"), "{error}");
}
