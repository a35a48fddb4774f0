//! What the interpreter of cluster version 22 ran wrongly: in stored bundles, and in new ones.

use leaseflow_runtime::{Bundle, Limits, Sandbox};

use crate::support::*;

/// It was compiled by `09bb36ff`, where it gives `[[2,2],[2,2],8,["usd"],100]`.
#[test]
fn a_bundle_that_version_22_stored_loads_and_is_run_rightly() {
    let bundle = Bundle::decode(include_bytes!("stored-by-22.bundle")).unwrap();
    let mut sandbox = Sandbox::load(&bundle, Limits::default().once_accepted()).unwrap();
    assert_eq!(run(&mut sandbox, "main"), committed(r#"[[0,1],[1,2],0,["card","usd"],100]"#));
}

#[test]
fn a_sandbox_names_what_an_earlier_release_would_get_wrong() {
    for (code, expected) in [
        ("for (let n = 0; n < 1; n++) { () => n; continue }", Some("continue")),
        ("for (const n of []) try { const own = n; () => own } catch {}", Some("try block")),
        ("one: two: for (const n of []) continue one", Some("two labels")),
        ("export * from './fees'; export * from './again'", Some("two routes")),
        ("for (let n = 0; n < 1; n++) { const own = n; () => own; continue }", None),
        ("for (let n = 0; n < 1; n++) try { () => n } catch {}", None),
        ("try { for (const n of []) () => n } catch {}", None),
        ("export * from './again'", None),
    ] {
        let main = format!("{IMPORT} {code}; {}", main_with(""));
        let again = "import { card } from './fees'; export { card }";
        let files =
            [("main.ts", &*main), ("fees.ts", "export const card = 1"), ("again.ts", again)];
        let sandbox = Sandbox::load(&compile_files(&files).unwrap(), Limits::default()).unwrap();
        let mended = sandbox.mended();
        assert_eq!(mended.is_some(), expected.is_some(), "{code}: {mended:?}");
        assert!(mended.unwrap_or_default().contains(expected.unwrap_or_default()), "{code}");
    }
}
