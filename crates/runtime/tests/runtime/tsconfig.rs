//! Imports mean what the project's `tsconfig.json` says.

use std::fs;

use leaseflow_runtime::{Bundle, CompileError, Limits, Sandbox, compile};

use crate::support::*;

const PROJECT: [(&str, &str); 9] = [
    ("node_modules/user/tsconfig.json", "{ not ours to read"),
    ("src/lib/fees.ts", "export default 'ours'"),
    ("src/constants.ts", "export default 'our constants'"),
    ("types/fees.d.ts", "declare const fees: string; export default fees"),
    ("node_modules/fees/index.js", "export default 'from npm'"),
    ("node_modules/user/index.js", "export { default } from 'fees'"),
    (
        "node_modules/@org/base/tsconfig.json",
        r#"{"compilerOptions": {"baseUrl": "${configDir}/src"}}"#,
    ),
    ("config/base.json", r#"{"compilerOptions": {"paths": {"@/*": ["../src/lib/*"]}}}"#),
    ("config/broken.json", "{\n\n  oops"),
];

fn compile_with(tsconfig: &str, specifier: &str) -> Result<Bundle, CompileError> {
    let main = format!("{IMPORT} import it from '{specifier}'; {}", main_with("return it"));
    let own = [("src/main.ts", main.as_str()), ("tsconfig.json", tsconfig)];
    compile_files(&[&own[..], &PROJECT].concat())
}

#[test]
fn imports_resolve_as_the_tsconfig_says() {
    let options = |options: &str| format!(r#"{{"compilerOptions": {{{options}}}}}"#);
    let shadows = options(r#""paths": {"fees": ["./src/lib/fees"]}"#);
    let from_windows = "\u{feff}{\r\n // Aliases.\r\n \"compilerOptions\": { /* here */\r\n\
        \"paths\": {\"@/*\": [\"./absent/*\", \"./src/lib/*\",],},},\r\n}\r\n";
    for (tsconfig, specifier, expected) in [
        (shadows.as_str(), "fees", "ours"),
        (&shadows, "user", "from npm"),
        (from_windows, "@/fees", "ours"),
        (from_windows, "@/fees.js", "ours"),
        (&options(r#""baseUrl": "src/lib""#), "fees", "ours"),
        (&options(r#""baseUrl": "src""#), "fees", "from npm"),
        (&options(r#""baseUrl": "src""#), "constants", "our constants"),
        (&options(r#""paths": {"fees": ["./types/fees.d.ts"]}"#), "fees", "from npm"),
        (&options(r#""paths": {"*": ["./types/*"]}"#), "fees", "from npm"),
        (r#"{"extends": "./config/base"}"#, "@/fees", "ours"),
        (r#"{"extends": ["@org/base/tsconfig.json"]}"#, "lib/fees", "ours"),
        (r#"{"extends": "not-installed"}"#, "./lib/fees", "ours"),
        ("", "fees", "from npm"),
    ] {
        let bundle = compile_with(tsconfig, specifier).expect(tsconfig);
        let ending = run(&mut Sandbox::load(&bundle, Limits::default()).unwrap(), "main");
        assert_eq!(ending, committed(&format!("\"{expected}\"")), "{specifier} with {tsconfig}");
    }
}

#[test]
fn a_tsconfig_that_cannot_be_read_is_named_and_not_passed_over() {
    for (tsconfig, parts) in [
        ("{\n\"compilerOptions\" {}}", ["tsconfig.json: ", "line 2"]),
        (r#"{"extends": "./config/broken.json"}"#, ["broken.json: ", "line 3"]),
        (r#"{"extends": "not-installed"}"#, ["tsconfig.json", "not-installed"]),
        (r#"{"extends": "./tsconfig.json"}"#, ["tsconfig.json", "circular"]),
    ] {
        let error = compile_with(tsconfig, "fees").unwrap_err();
        assert!(parts.iter().all(|part| error.to_string().contains(part)), "{error}");
        assert!(error.sources.iter().any(|file| file.ends_with("tsconfig.json")));
    }
}

/// PowerShell's `>` writes that.
#[test]
fn a_tsconfig_in_utf16_is_named_and_not_passed_over() {
    let folder = tempfile::tempdir().unwrap();
    let text: Vec<u8> = "\u{feff}{}".encode_utf16().flat_map(u16::to_le_bytes).collect();
    fs::write(folder.path().join("tsconfig.json"), text).unwrap();
    fs::write(folder.path().join("main.ts"), "import 'fees'").unwrap();
    let error = compile(&folder.path().join("main.ts")).unwrap_err().to_string();
    assert!(error.contains("tsconfig.json: ") && error.contains("UTF-8"), "{error}");
}

/// `leaseflow dev` watches them.
#[test]
fn the_tsconfig_and_what_it_extends_are_among_the_sources() {
    let bundle = compile_with(r#"{"extends": "./config/base.json"}"#, "@/fees").unwrap();
    for name in ["tsconfig.json", "config/base.json"] {
        assert!(bundle.sources().iter().any(|file| file.ends_with(name)), "{name}");
    }
}
