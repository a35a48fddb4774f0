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

fn project(files: &[(&str, &str)]) -> Project {
    let project = Project::new();
    files.iter().for_each(|(name, text)| project.write(name, text));
    project
}

fn tsconfig(options: &str) -> String {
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
        (&tsconfig(r#""target": "es5""#), "", "use es2015"),
        (&tsconfig(r#""importsNotUsedAsValues": "preserve""#), "", "use verbatimModuleSyntax"),
        (&tsconfig(r#""preserveValueImports": true"#), "", "use verbatimModuleSyntax"),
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
        (&commonjs, "globalThis.rate = 1; import './fees'", "move it up"),
        (&commonjs, "import * as fees from './fees'; Object.values(fees)", "another order"),
        (&commonjs, "export * as fees from './fees'", "another order"),
    ] {
        let files = [("own/main.ts", source), ("own/fees.ts", "export class Fee {}")];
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
fn a_file_that_tsc_would_leave_out_for_a_const_enum_is_not_run_in_silence() {
    let main = "import { loaded } from './loaded.js'; import { Kind } from './kinds.js';
        export const result = [loaded, Kind.Card]";
    let kinds = "import { loaded } from './loaded.js'; export const enum Kind { Card = 3 }";
    for (options, more_main, more_kinds, is_refused) in [
        ("", "", "loaded.push('kinds')", true),
        (r#", /* on */ "isolatedModules": true"#, "", "loaded.push('kinds')", false),
        ("", "import './kinds.js'", "loaded.push('kinds')", false),
        ("", "", "", false),
    ] {
        let project = project(&[FILES[1], ("package.json", r#"{"type": "module"}"#)]);
        project.write("tsconfig.json", &tsconfig(&format!(r#""target": "es2022"{options}"#)));
        project.write("main.ts", &format!("{main}; {more_main}"));
        project.write("kinds.ts", &format!("{kinds}; {more_kinds}"));
        let ours = project.in_sandbox("main.ts");
        if is_refused {
            assert!(ours.unwrap_err().contains("kinds.ts: runs code as it loads"));
        } else {
            project.build();
            assert_eq!(ours, Ok(project.in_node(["built/main.js".to_owned()]).remove(0)));
        }
    }
}
