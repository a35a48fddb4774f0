//! Stored bundles that the interpreter of cluster version 22 ran wrongly.

use leaseflow_runtime::{Bundle, Limits, Sandbox};

use crate::support::*;

/// It was compiled by `09bb36ff`, where it gives `[[2,2],[2,2],8,["usd"],100]`.
#[test]
fn a_bundle_that_version_22_stored_loads_and_is_run_rightly() {
    let bundle = Bundle::decode(include_bytes!("stored-by-22.bundle")).unwrap();
    let mut sandbox = Sandbox::load(&bundle, Limits::default().once_accepted()).unwrap();
    assert_eq!(run(&mut sandbox, "main"), committed(r#"[[0,1],[1,2],0,["card","usd"],100]"#));
}
