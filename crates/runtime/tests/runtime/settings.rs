//! Code means what `tsc` makes of it by its `tsconfig.json`, or fails to compile.

use serde_json::json;

use crate::projects::Project;

/// Its `result` shows how fields are compiled, and which imports are kept.
const FILES: [(&str, &str); 9] = [
    (
        "main.ts",
        "import { loaded } from './loaded.js';
        import { Plain } from './plain.js';
        import { type Inline } from './inline.js';
        import type { Whole } from './whole.js';
        export { type Passed } from './passed.js';
        import { Old } from './old.js';
        class Entity { constructor(row: object) { Object.assign(this, row) } }
        class Wallet extends Entity { cents?: number; kind?: Plain | Inline | Whole; tries = 0 }
        export const result = [loaded, { ...new Wallet({ cents: 5000 }) }, { ...new Old() }];",
    ),
    ("loaded.ts", "export const loaded: string[] = []"),
    (
        "plain.ts",
        "import { loaded } from './loaded.js'; loaded.push('plain'); export class Plain {}",
    ),
    (
        "inline.ts",
        "import { loaded } from './loaded.js'; loaded.push('inline'); export class Inline {}",
    ),
    (
        "whole.ts",
        "import { loaded } from './loaded.js'; loaded.push('whole'); export class Whole {}",
    ),
    (
        "passed.ts",
        "import { loaded } from './loaded.js'; loaded.push('passed'); export class Passed {}",
    ),
    (
        "unused.ts",
        "import { loaded } from './loaded.js'; loaded.push('unused'); export class Unused {}",
    ),
    (
        "old.js",
        "import { Unused } from './unused.js'; export class Old extends class { n = 1 } { n }",
    ),
    ("base.json", r#"{"compilerOptions": {"target": "es2019", "verbatimModuleSyntax": true}}"#),
];

pub(crate) fn project(files: &[(&str, &str)]) -> Project {
    let project = Project::new();
    files.iter().for_each(|(name, text)| project.write(name, text));
    project
}

pub(crate) fn tsconfig(options: &str) -> String {
    format!(r#"{{"compilerOptions": {{"allowJs": true, {options}}}}}"#)
}

#[test]
fn fields_and_imports_are_compiled_as_the_tsconfig_says() {
    let extending = |options| tsconfig(options).replacen('{', r#"{"extends": "./base.json","#, 1);
    for (tsconfig, kind) in [
        (tsconfig(r#""target": "ESNext""#), "module"),
        (tsconfig(r#""target": "es2022", "useDefineForClassFields": false"#), "module"),
        (tsconfig(r#""target": "es2022", "verbatimModuleSyntax": true"#), "module"),
        (tsconfig(r#""target": "ES6""#), "module"),
        (tsconfig(r#""target": "es2021", "useDefineForClassFields": true"#), "module"),
        (tsconfig(r#""module": "nodenext""#), "module"),
        (tsconfig(r#""module": "node16""#), "commonjs"),
        (tsconfig(r#""strict": true"#), "commonjs"),
        (tsconfig(r#""target": "es5""#), "commonjs"),
        (extending(r#""strict": true"#), "module"),
        (extending(r#""target": "es2023", "verbatimModuleSyntax": null"#), "module"),
    ] {
        let project = project(&FILES);
        project.write("tsconfig.json", &tsconfig);
        project.write("package.json", &json!({ "type": kind }).to_string());
        project.build();
        let nodes = project.in_node(["built/main.js".to_owned()]).remove(0);
        assert_eq!(project.in_sandbox("main.ts"), Ok(nodes), "{tsconfig}");
    }
}

const HAS_FIELD: &str = "export const result = 'cents' in new (class { cents?: number })()";

#[test]
fn each_file_follows_its_own_tsconfig() {
    let main = "import { result as old } from './old/it'; import { result as ours } from './it';
        export const result = [old, ours]";
    let project = project(&[("main.ts", main), ("it.ts", HAS_FIELD), ("old/it.ts", HAS_FIELD)]);
    project.write("old/tsconfig.json", &tsconfig(r#""target": "es2020""#));
    assert_eq!(project.in_sandbox("main.ts"), Ok(json!([false, true])));
}

#[test]
fn the_default_target_is_that_of_the_typescript_that_is_installed() {
    let project = project(&[("main.ts", HAS_FIELD), ("tsconfig.json", "{}")]);
    for (version, has_field) in [("5.9.3", false), ("6.0.2", true)] {
        let manifest = json!({ "version": version }).to_string();
        project.write("node_modules/typescript/package.json", &manifest);
        assert_eq!(project.in_sandbox("main.ts"), Ok(json!(has_field)));
    }
}

#[test]
fn what_cannot_be_obeyed_fails_to_compile() {
    let assigned = tsconfig(r#""target": "es2020""#);
    let defined = tsconfig(r#""target": "es2020", "useDefineForClassFields": true"#);
    let commonjs = tsconfig(r#""target": "es2022", "module": "commonjs""#);
    let decorated = tsconfig(r#""target": "es2020", "experimentalDecorators": true"#);
    let unknown = r#"{"extends": "not-installed"}"#.to_owned();
    for (tsconfig, source, advice) in [
        (&"{ oops".to_owned(), "", "tsconfig.json"),
        (&unknown, HAS_FIELD, "not-installed"),
        (&unknown, "import { Fee } from './fees'; let fee: Fee", "not-installed"),
        (&assigned, "let n; class A { a = n; constructor(n: 1) {} }", "rename either"),
        (&assigned, "class A { a = () => String; constructor() { var String } }", "rename either"),
        (&assigned, "class A { #a = this.n; constructor(public n: 1) {} }", "constructor's body"),
        (&defined, "class A { a = this.n; constructor(public n: 1) {} }", "constructor's body"),
        (&defined, "class A { a = 1; constructor(n = this.a) {} }", "constructor's body"),
        (&decorated, "class A { @Object a?: number }", "main.ts:1: decorators"),
        (&decorated, "class A { pay(@Object cents: number) {} }", "main.ts:1: decorators"),
        (
            &commonjs,
            "globalThis.rate = 1; import './fees'",
            "main.ts:1: this runs as its file loads",
        ),
    ] {
        let fees = "export class Fee { static rate = globalThis.rate }";
        let files = [("own/main.ts", source), ("own/fees.ts", fees)];
        let project = project(&files);
        project.write("own/tsconfig.json", tsconfig);
        let error = project.in_sandbox("own/main.ts").unwrap_err();
        assert!(error.contains(advice), "{source} with {tsconfig}: {error}");
    }
}

#[test]
fn what_comes_out_the_same_is_not_refused() {
    let main = "const rate = 2; enum Kind { One = 1 }
        import * as fees from './fees';
        const { flat } = fees;
        class Bill { total = (n = rate) => n * this.cents; constructor(public cents: number, n = 0) {} }
        export const result = new Bill(flat + fees.flat + fees['flat'] + Kind.One).total()";
    let project = project(&[("main.ts", main), ("fees.ts", "export const flat = 10")]);
    for define in [true, false] {
        let options = format!(r#""module": "commonjs", "useDefineForClassFields": {define}"#);
        project.write("tsconfig.json", &tsconfig(&options));
        assert_eq!(project.in_sandbox("main.ts"), Ok(json!(62)));
    }
}

#[test]
fn a_project_compiles_what_it_imports_but_for_its_references_and_packages() {
    let (old, new) = (tsconfig(r#""target": "es2020""#), tsconfig(r#""target": "es2022""#));
    let with = |tsconfig: &str, more| tsconfig.replacen('{', &format!("{{{more},"), 1);
    let solution = r#"{"files": [], "references": [{"path": "./app.json"}]}"#.to_owned();
    let includes = with(&new, r#""include": ["app"]"#);
    let references = with(&new, r#""references": [{"path": "../lib"}]"#);
    for (tsconfigs, specifier, has_field) in [
        (&[("tsconfig.json", &solution), ("app.json", &includes)][..], "../lib/it", true),
        (&[("tsconfig.json", &solution)], "../lib/it", true),
        (&[("app/tsconfig.json", &old)], "../lib/it", false),
        (&[("app/tsconfig.json", &new), ("lib/tsconfig.json", &old)], "../lib/it", true),
        (&[("app/tsconfig.json", &references), ("lib/tsconfig.json", &old)], "../lib/it", false),
        (&[("app/tsconfig.json", &new), ("lib/tsconfig.json", &old)], "linked/it", false),
    ] {
        let main = format!("export {{ result }} from '{specifier}'");
        let project = project(&[("app/main.ts", &main), ("lib/it.ts", HAS_FIELD)]);
        project.link_package("linked", "lib");
        tsconfigs.iter().for_each(|(name, text)| project.write(name, text));
        assert_eq!(project.in_sandbox("app/main.ts"), Ok(json!(has_field)), "{tsconfigs:?}");
    }
}

#[test]
fn the_forerunners_of_verbatim_module_syntax_keep_imports_while_typescript_has_them() {
    let main = "import { loaded } from './loaded'; import { Plain } from './plain';
        import type { Whole } from './whole'; export const result = loaded";
    for option in [r#""importsNotUsedAsValues": "preserve""#, r#""preserveValueImports": true"#] {
        let project = project(&FILES);
        project.write("main.ts", main);
        project.write("tsconfig.json", &tsconfig(option));
        assert_eq!(project.in_sandbox("main.ts"), Ok(json!(["plain"])));
        project.write("node_modules/typescript/package.json", r#"{"version": "5.5.2"}"#);
        assert_eq!(project.in_sandbox("main.ts"), Ok(json!([])));
    }
}

#[test]
fn a_missing_base_is_no_matter_if_the_settings_are_given() {
    let options = r#""target": "es2022", "useDefineForClassFields": false"#;
    let tsconfig = format!(r#"{{"extends": "absent", "compilerOptions": {{{options}}}}}"#);
    let project = project(&[("own/main.ts", HAS_FIELD), ("own/tsconfig.json", &tsconfig)]);
    assert_eq!(project.in_sandbox("own/main.ts"), Ok(json!(false)));
}

/// Each of `mains` gives what `tsc` and Node do, beside `files` and `loaded.ts`.
pub(crate) fn assert_as_tsc(options: &str, files: &[(&str, &str)], mains: &[&str]) {
    let project = project(&[files, &FILES[1..3]].concat());
    let kind = if options.contains("commonjs") { "commonjs" } else { "module" };
    project.write("package.json", &json!({ "type": kind }).to_string());
    project.write("tsconfig.json", &tsconfig(options));
    for (at, main) in mains.iter().enumerate() {
        project
            .write(&format!("{at}.ts"), &format!("import {{ loaded }} from './loaded.js'; {main}"));
    }
    project.build();
    for (at, main) in mains.iter().enumerate() {
        let nodes = project.in_node([format!("built/{at}.js")]).remove(0);
        assert_eq!(project.in_sandbox(&format!("{at}.ts")), Ok(nodes), "{main} with {options}");
    }
}

#[test]
fn fields_that_move_into_the_constructor_keep_their_meaning() {
    let mains = [
        "const currency = 'usd'; class A { [currency] = 500; constructor(currency: string) {} }
        export const result = new A('jpy')",
        "class A extends Object { x = 1; constructor(public y = 2) { try { super(); loaded.push(`${this.x}`) } finally {} } }
        export const result = [new A, loaded]",
        "class A extends Object { x = 1; constructor() { (super()) } } export const result = new A",
        "class A { x = 1; z = this.x + 1; f = this.g.bind(this); constructor(public y = 2) {} g() {} }
        export const result = new A().z",
    ];
    for define in [true, false] {
        assert_as_tsc(
            &format!(r#""target": "es2020", "useDefineForClassFields": {define}"#),
            &[],
            &mains,
        );
    }
}

#[test]
fn classes_that_are_made_in_one_place_have_their_own_field_names_or_fail_to_compile() {
    let main = |code| {
        format!(
            "const kinds = [], names = ['usd', 'jpy']; {code};
            export const result = kinds.map((Kind) => new Kind())"
        )
    };
    let sound = [
        "for (const it of names) { kinds.push(class { [it] = 5 }) }",
        "for (const it of names) kinds.push(class { ['a'] = it; static [it] = 5 })",
        "kinds.push(...names.map((it) => class { [it] = 5 }))",
        "for (const it of names) kinds.push((() => class { [it] = 5 })())",
    ];
    assert_as_tsc(COMMONJS, &[], &sound.map(main).each_ref().map(String::as_str));
    for code in [
        "for (const it of names) kinds.push(class { [it] = 5 })",
        "while (names.length) if (kinds) kinds.push(class { [names.pop()] = 5 })",
        "for (let n = 0; n < 2; kinds.push(class { [n++] = 5 })) {}",
        "names.forEach((it, _, __, Kind = class { [it] = 5 }) => { kinds.push(Kind) })",
        "class Maker { kind = class { [names.pop()] = 5 } }",
    ] {
        let project = project(&[("main.ts", &main(code)), ("tsconfig.json", &tsconfig(COMMONJS))]);
        let error = project.in_sandbox("main.ts").unwrap_err();
        assert!(error.contains("share this field's name"), "{code}: {error}");
    }
}

pub(crate) const COMMONJS: &str = r#""target": "es2020", "module": "commonjs""#;

#[test]
fn what_tsc_makes_commonjs_of_has_its_names_in_that_order_and_may_have_late_imports() {
    let rates = "export function round() {} export * from './more'; export const usd = 1, eur = 2;
        export default 3; export class Coin {} function cut() {} export { cut }; export enum Side {}";
    let more = "export const yen = 4, chf = 5";
    let helper = "export const twice = (n: number) => 2 * n";
    let user = "import { twice } from './twice'; export const four = twice(2)";
    let package = "exports.make = () => 1";
    assert_as_tsc(
        COMMONJS,
        &[
            ("rates.ts", rates),
            ("more.ts", more),
            ("twice.ts", helper),
            ("user.ts", user),
            ("node_modules/z/index.js", package),
        ],
        &[
            "import * as all from './rates'; export const result = [Object.keys(all), 'usd' in all]",
            "import { twice } from './twice'; export const result = twice(1); export * from './user'",
            "export * as result from './more'",
            "import * as z from 'z'; export { z }; export const result = z.make()",
            "const cache = new Map(); cache.set(1, 2); enum Kind {} class A { static n = 1 }
            export const result = cache.size; export * from './plain'",
            "loaded.push('main'); export * from './rates'; export const result = loaded",
            "import './plain'; loaded.push('main'); export * from './plain'; export const result = loaded",
        ],
    );
}

#[test]
fn an_order_of_loading_that_would_differ_and_be_seen_fails_to_compile() {
    let kinds = "import { loaded } from './loaded'; loaded.push('kinds');
        const first = 3; export const enum Kind { Card = first }";
    for code in [
        "loaded.push('main'); import './plain'",
        "const before = loaded.length; import './plain'",
        "const note = () => loaded.push('main'), count = note(); import './plain'",
        "['main'].forEach((it) => loaded.push(it)); import './plain'",
        "Object.assign(loaded, ['main']); import './plain'",
        "import { Kind } from './kinds'; export const card = () => Kind.Card",
    ] {
        let main = format!("import {{ loaded }} from './loaded'; {code}");
        let project = project(&[FILES[1], FILES[2], ("main.ts", &main), ("kinds.ts", kinds)]);
        project.write("tsconfig.json", &tsconfig(COMMONJS));
        let error = project.in_sandbox("main.ts").unwrap_err();
        assert!(error.contains("at another time, or never"), "{code}: {error}");
    }
}

#[test]
fn an_import_that_is_only_for_const_enums_loads_what_tsc_would() {
    let kinds = "import { loaded } from './loaded.js'; loaded.push('kinds');
        export const enum Kind { Card = 3, Cash = Card * 2 } export const other = 1";
    let index = "import { loaded } from './loaded.js'; loaded.push('index');
        export { Kind as Sort } from './kinds.js'; export const own = 1";
    let files =
        [("kinds.ts", kinds), ("index.ts", index), ("all.ts", "export * from './index.js'")];
    for more in ["", r#", /* on */ "isolatedModules": true"#, r#", "preserveConstEnums": true"#] {
        let mains = [
            "import { Kind } from './kinds.js'; export const result = [loaded, Kind.Cash]",
            "import { Kind, other } from './kinds.js'; export const result = [loaded, Kind.Card, other]",
            "import * as all from './kinds.js'; export const result = [loaded, all.Kind.Card]",
            "import { Sort } from './all.js'; export const result = [loaded, Sort.Card]",
            "import { Sort, own } from './all.js'; export const result = [loaded, Sort.Card, own]",
            "import { Kind } from './kinds.js'; import './kinds.js'; export const result = [loaded, Kind.Card]",
            "import { Kind } from './kinds.js'; import './plain.js'; import '././kinds.js';
            export const result = [loaded, Kind.Card]",
        ];
        assert_as_tsc(
            &format!(r#""target": "es2022", "module": "nodenext"{more}"#),
            &files,
            &mains,
        );
    }
}
