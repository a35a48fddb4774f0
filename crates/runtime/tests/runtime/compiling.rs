//! From files to a bundle, and from a bundle to bytes.

use leaseflow_runtime::{Bundle, DecodeError, Limits, Sandbox};

use crate::support::*;

const PROJECT: [(&str, &str); 9] = [
    (
        "app/main.ts",
        "import { workflow } from 'leaseflow';
        import one, { two, Color, type Shape } from './numbers.js';
        import * as lib from './lib';
        import { Missing } from './types-only';
        import settings from './settings.json' with { type: 'json' };
        import same from './settings.json';
        import './effect.mjs';
        export * from '../common/others';
        export { other as renamed } from '../common/others.ts';
        export const base = 10;
        const shape: Shape | Missing = await Promise.resolve({ sides: 4 } satisfies Shape);
        export const main = workflow({ run: () => [one, two, Color.Blue, lib.inner.Money.three(),
            shape.sides, settings.five, same === settings, globalThis.effect, lib.fromCycle()] });",
    ),
    (
        "app/numbers.ts",
        "export default 1; export const two = <number>2;
        export enum Color { Red, Blue = Red + 7 } export interface Shape { sides: number }",
    ),
    (
        "app/lib/index.ts",
        "export * as inner from './inner'; import { base } from '..//main';
        export const fromCycle = () => base;",
    ),
    (
        "app/lib/inner.ts",
        "class Coin { constructor(public readonly cents: number) {} }
        export namespace Money { export const three = () => new Coin(3).cents }",
    ),
    ("app/settings.json", "\u{feff}{ \"five\": 5 }"),
    ("app/effect.mjs", "globalThis.effect = 6"),
    (
        "common/others.ts",
        "import * as leaseflow from 'leaseflow';
        export const other = leaseflow.workflow({ run() { throw new Error('there') } });",
    ),
    ("app/types-only.d.ts", "export type Missing = never"),
    ("app/unused.ts", "not even valid"),
];

#[test]
fn every_usual_import_works() {
    let compiled = compile_files(&PROJECT).unwrap();
    assert_eq!(compiled.sources().len(), 7);
    let bundle = Bundle::decode(&compiled.encode()).unwrap();
    let mut sandbox = Sandbox::load(&bundle, Limits::default()).unwrap();
    assert_eq!(sandbox.workflows(), ["main", "other", "renamed"]);
    assert_eq!(run(&mut sandbox, "main"), committed("[1,2,7,3,4,5,true,6,10]"));
    let thrown = aborted("exception", "Error: there (at ../common/others.ts:2)");
    assert_eq!(run(&mut sandbox, "renamed"), thrown);
}

#[test]
fn new_takes_its_own_arguments() {
    let classes = "class B { constructor(n) { this.n = n } }
        class A { b = B; tag() { return B } } function Maker() { return B }";
    for new in [
        "new (new A().b)(7)",
        "new new A().b(7)",
        "new (new A()['b'] as any)(7)",
        "new (new Maker())(7)",
        "new (new A().tag``)(7)",
        "new (new A().tag())(7)",
    ] {
        assert_eq!(run_body(&format!("{classes} return {new}.n")), committed("7"), "{new}");
    }
}

#[test]
fn a_tag_is_given_its_template_as_it_was_written() {
    let body = r"return String.raw`</script>${1}<\/script></SCRIPT>` + `</script>`";
    assert_eq!(run_body(body), committed(r#""</script>1<\\/script></SCRIPT></script>""#));
}

#[test]
fn a_bundle_does_not_depend_on_where_it_was_compiled() {
    assert_eq!(
        compile_files(&PROJECT).unwrap().encode(),
        compile_files(&PROJECT).unwrap().encode()
    );
}

#[test]
fn an_error_names_its_file_and_line() {
    for (name, text, expected) in [
        ("bad.ts", "\n\nconst a = ;", "bad.ts:3: Unexpected token"),
        ("bad.ts", "let a;\nlet a;", "bad.ts:2: Identifier `a` has already been declared"),
        ("bad.js", "\nlet a: number;", "bad.js:2: "),
        ("bad.ts", "\nimport './gone';", "bad.ts:2: cannot find \"./gone\""),
        ("bad.ts", "\nimport 'node:fs';", "bad.ts:2: cannot import \"node:fs\""),
        ("bad.json", "{\n\"a\": }", "bad.json:2: expected value"),
        ("bad.css", "", "bad.css: is not a .ts"),
    ] {
        let main = format!("import './{name}'");
        let error = compile_files(&[("main.ts", &main), (name, text)]).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(error.sources.len(), 2, "both files are worth watching");
    }
    let missing = leaseflow_runtime::compile("no/such/file.ts".as_ref()).unwrap_err();
    assert!(missing.to_string().starts_with("no/such/file.ts: cannot be read"), "{missing}");
}

#[test]
fn bottomless_source_is_an_error() {
    for (open, close) in
        [("(", ")"), ("[", "]"), ("!", ""), ("`${", "}`"), ("a=>", ""), ("a?a:", "")]
    {
        let source = format!("export default {}[]{}", open.repeat(30_000), close.repeat(30_000));
        for text in [&source, &source[..source.len() / 2]] {
            if let Ok(bundle) = compile_files(&[("main.ts", text)]) {
                assert!(Sandbox::load(&bundle, Limits::default()).is_err());
            }
        }
    }
}

#[test]
fn only_a_whole_bundle_of_this_format_decodes() {
    let bytes = bundle(&main_with("")).encode().to_vec();
    for length in 0..bytes.len() {
        assert_eq!(Bundle::decode(&bytes[..length]), Err(DecodeError::Malformed));
    }
    assert_eq!(Bundle::decode(&[&bytes[..], b"!"].concat()), Err(DecodeError::Malformed));
    assert_eq!(Bundle::decode(b"leaseflow-bundle\x01\x00"), Err(DecodeError::Malformed));
    assert_eq!(Bundle::decode(b"leaseflow-bundle\x02"), Err(DecodeError::Format(2)));
    assert_eq!(Bundle::decode(&vec![0; 5 << 20]), Err(DecodeError::TooLarge));
}
