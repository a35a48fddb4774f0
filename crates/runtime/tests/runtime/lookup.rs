//! `import` and `require` load the files that Node would, when it would, or the deploy fails.

use leaseflow_protocol::workflow::Ending;
use leaseflow_runtime::{Limits, Sandbox};
use serde_json::{Value as Json, json};

use crate::settings::{COMMONJS, assert_as_tsc, project, tsconfig};
use crate::support::*;

pub(crate) fn result_of(options: &str, files: &[(&str, &str)]) -> Result<Json, String> {
    let project = project(files);
    project.write("tsconfig.json", &tsconfig(options));
    project.in_sandbox(files[0].0)
}

#[test]
fn a_byte_order_mark_hides_nothing_of_a_package_json() {
    let files = [
        ("main.ts", "import * as all from './all.js'; export const result = Object.keys(all)"),
        ("all.ts", "export const wallet = 1, promo = 2"),
        ("package.json", "\u{feff}{\"type\": \"module\"}"),
    ];
    assert_eq!(result_of(r#""module": "nodenext""#, &files), Ok(json!(["promo", "wallet"])));
}

#[test]
fn a_package_is_taken_as_it_was_built() {
    let files = [
        ("node_modules/it/package.json", r#"{"main": "index.js"}"#),
        ("node_modules/it/index.js", "exports.all = [require('./a.js'), require('./b')]"),
        ("node_modules/it/index.ts", "export const all = 'source'"),
        ("node_modules/it/a.js", "module.exports = 1"),
        ("node_modules/it/a.ts", "export default 'source'"),
        ("node_modules/it/b.json", "2"),
        ("node_modules/it/b.mjs", "export default 'module'"),
    ];
    assert_as_tsc(COMMONJS, &files, &["export { all as result } from 'it'"]);
}

#[test]
fn a_package_that_is_imported_and_required_has_one_state() {
    let (old, new) = ("exports.settings = { fee: 0 }", "export const settings = { fee: 0 }");
    let main = "import { settings } from 'it'; import { fee } from './helper.cjs';
        settings.fee = 30; export const result = fee()";
    for manifest in [
        r#"{"main": "old.js", "module": "new.mjs"}"#,
        r#"{"exports": {"require": "./old.js", "import": "./new.mjs"}}"#,
    ] {
        let files = [
            ("node_modules/it/package.json", manifest),
            ("node_modules/it/old.js", old),
            ("node_modules/it/new.mjs", new),
            ("helper.cjs", "exports.fee = () => require('it').settings.fee"),
        ];
        for options in [COMMONJS, r#""module": "nodenext""#] {
            assert_as_tsc(options, &files, &[main]);
        }
    }
}

const RATES: [(&str, &str); 4] = [
    ("rates.js", "exports.rates = { fee: 1 }"),
    ("waive.ts", "import { rates } from './rates'; rates.fee = 0"),
    ("tariff.ts", "import { rates } from './rates'; export const fee = rates.fee"),
    ("pure.ts", "export const double = (n: number) => 2 * n"),
];

fn assert_refused(name: &str, text: &str, reason: &str) {
    let result = result_of(COMMONJS, &[&[(name, text)], &RATES[..]].concat());
    assert!(result.as_ref().is_err_and(|it| it.contains(reason)), "{text}: {result:?}");
}

#[test]
fn a_required_module_runs_when_node_would_run_it_or_fails_the_deploy() {
    for text in [
        "if (process.env.NODE_ENV === 'test') require('./waive'); exports.result = 1",
        "require('./rates').rates.fee = 30; exports.result = require('./tariff').fee",
        "const fee = () => require('./tariff').fee; require('./waive'); exports.result = fee()",
    ] {
        assert_refused("setup.js", text, "at another time, or never");
    }
    let sound = "require('./waive'); const { fee } = require('./tariff');
        exports.fees = () => [fee, require('./pure').double(2)]";
    let main = "import { fees } from './setup'; export const result = fees()";
    assert_as_tsc(COMMONJS, &[&[("setup.js", sound)], &RATES[..]].concat(), &[main]);
}

#[test]
fn a_call_into_commonjs_above_an_import_fails_the_deploy() {
    let text = "import { rates } from './rates'; const was = rates.set(30);
        import { fee } from './tariff'; export const result = fee";
    assert_refused("setup.ts", text, "at another time, or never");
}

const CAUGHT: &str = "let found = 0; try { found = require('./rat' + 'es').rates.fee } catch {}
    exports.result = found";

#[test]
fn a_require_that_could_only_throw_fails_the_deploy() {
    assert_refused("setup.js", CAUGHT, "needs a name in quotes");
    let in_module = "export let result = 0; try { result = require('./rates') } catch {}";
    assert_refused("setup.ts", in_module, "use `import`");
}

/// A workflow's ending, or why it cannot be deployed, beside a package with this text.
fn with_package(text: &str, top_level: &str) -> Result<Ending, String> {
    let imports = "import { allowAtLoad } from 'leaseflow'; import it from 'it';";
    let main = format!("{IMPORT} {imports} {top_level}; {}", main_with("return it.find()"));
    let files = [
        ("main.ts", &*main),
        ("node_modules/it/index.js", text),
        ("node_modules/it/rates.js", RATES[0].1),
        ("node_modules/rates/index.js", RATES[0].1),
    ];
    let sandbox = Sandbox::load(&compile_files(&files).unwrap(), Limits::default());
    Ok(run(&mut sandbox.map_err(|it| it.to_string())?, "main"))
}

fn trying(call: &str) -> String {
    format!("exports.find = () => {{ try {{ return {call} }} catch {{ return 0 }} }}")
}

#[test]
fn a_package_does_not_do_without_a_file_whose_name_it_computes() {
    let remedy = r#"allowAtLoad("it")"#;
    for call in [
        "require('./rat' + 'es')",
        "require(`../it/${'rates'}.js`)",
        "require('rat' + 'es')",
        "[require][0]('./rates')",
        "eval('require')('./rates')",
    ] {
        let ending = with_package(&trying(call), "").unwrap();
        assert!(aborted_saying(&ending, "exception", remedy), "{call}: {ending:?}");
        let at_load = with_package(&trying(call), "it.find()").expect_err(call);
        assert!(at_load.contains(remedy), "{call}: {at_load}");
        let allowed = with_package(&trying(call), &format!("it.find(); {remedy}"));
        assert_eq!(allowed, Ok(committed("0")), "{call}");
    }
}

#[test]
fn a_package_may_try_for_what_node_has_built_in_or_lacks_too() {
    for name in ["'fs'", "'cry' + 'pto'", "'node:' + 'test'", "'./absent'", "'absent'", "void 0"] {
        let ending = with_package(&trying(&format!("require({name})")), "it.find()");
        assert_eq!(ending, Ok(committed("0")), "{name}");
    }
}

#[test]
fn an_import_in_a_package_takes_a_module_before_json_of_its_name() {
    for module in ["node_modules/it/rates.ts", "node_modules/it/rates.mjs"] {
        let files = [
            ("main.ts", "export { default as result } from 'it/rates'"),
            (module, "import dollars from './rates.json'; export default dollars * 100"),
            ("node_modules/it/rates.json", "3"),
        ];
        assert_eq!(result_of(COMMONJS, &files), Ok(json!(300)), "{module}");
    }
}

#[test]
fn a_namespace_has_its_default_and_what_it_inherits_by_any_settings() {
    for main in [
        "import * as all from './tariff.cjs'; export const result = all.fee",
        "import * as all from './tariff.cjs'; export const result = all['default'].fee",
        "import * as all from './fees.json'; export const result = (all as any).default?.fee",
        "import * as all from './fees.json'; const { default: it } = all; export const result = it.fee",
    ] {
        let files = [
            ("main.ts", main),
            ("tariff.cjs", "module.exports = new class { get fee() { return 30 } }"),
            ("fees.json", r#"{"fee": 30}"#),
        ];
        for interop in [true, false] {
            let options = format!(r#"{COMMONJS}, "esModuleInterop": {interop}"#);
            assert_eq!(result_of(&options, &files), Ok(json!(30)), "{main}, {interop}");
        }
    }
}

#[test]
fn a_package_that_would_be_doubled_changes_the_build_of_no_other() {
    let manifest = r#"{"main": "old.js", "module": "new.mjs"}"#;
    let files = [
        ("main.ts", "import './helper.cjs'; import 'it'; export { result } from 'other'"),
        ("helper.cjs", "require('it')"),
        (
            "node_modules/it/package.json",
            r#"{"exports": {"require": "./old.js", "import": "./new.mjs"}}"#,
        ),
        ("node_modules/it/old.js", "exports.fee = 30"),
        ("node_modules/it/new.mjs", "export const fee = 0"),
        ("node_modules/other/package.json", manifest),
        ("node_modules/other/old.js", "exports.result = 'node'"),
        (
            "node_modules/other/new.mjs",
            "import { fee } from 'it'; export const result = ['web', fee]",
        ),
    ];
    assert_eq!(result_of(COMMONJS, &files), Ok(json!(["web", 30])));
}

#[test]
fn a_package_does_not_do_without_a_file_that_it_finds_by_other_means_of_node() {
    let remedy = r#"allowAtLoad("it")"#;
    for call in [
        "require(__dirname + '/rates')",
        "require(require('path').join(__dirname, 'rates'))",
        "require(require('node:path').posix.join('..', 'it', 'rates'))",
        "require(require.resolve('./rat' + 'es'))",
        "require(require.resolve('./rates'))",
        "module.require('./rat' + 'es')",
        "require.main.require('rates')",
        "module.parent.require('rates')",
        "require(process.cwd() + '/rates')",
        "require('module').createRequire(__filename)('./rates')",
        "require('fs').readFileSync(`${__dirname}/rates.js`)",
        "(({ __dirname: folder }) => require(folder + '/rates'))({ __dirname })",
        "((path) => require(path.join('..', 'it', 'rates')))(require('path'))",
        "(({ resolve }) => resolve('./rates'))(require)",
    ] {
        let ending = with_package(&trying(call), "").unwrap();
        assert!(aborted_saying(&ending, "exception", remedy), "{call}: {ending:?}");
        let at_load = with_package(&trying(call), "it.find()").expect_err(call);
        assert!(at_load.contains(remedy), "{call}: {at_load}");
        let allowed = with_package(&trying(call), &format!("it.find(); {remedy}"));
        assert_eq!(allowed, Ok(committed("0")), "{call}");
    }
}

#[test]
fn a_package_may_ask_whether_it_is_in_node() {
    for call in [
        "typeof __dirname === 'undefined' ? 0 : require(__dirname + '/rates')",
        "require.main === module ? 1 : 0",
        "module.require && module.require('util').types",
        "require('path').sep",
        "((__dirname) => __dirname)(0)",
        "process.versions.node",
    ] {
        assert_eq!(with_package(&trying(call), "it.find()"), Ok(committed("0")), "{call}");
    }
}

#[test]
fn a_file_that_a_package_names_to_module_require_is_deployed() {
    let ending = with_package(&trying("module.require('./rates').rates.fee"), "");
    assert_eq!(ending, with_package(&trying("require('./rates').rates.fee"), ""));
    assert_ne!(ending, Ok(committed("0")));
}
