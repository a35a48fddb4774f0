//! Keys and values are made by strangers, and later pass through an operator's tools.

use serde_json::json;

use crate::backup::small_cluster;
use crate::harness::TestCluster;

/// The first member has a meaning of its own to `serde_json`'s `Value` and `RawValue`.
const ODD: &str = r#"{"$serde_json::private::RawValue":1}"#;

#[tokio::test]
async fn no_value_that_a_workflow_can_write_spoils_a_backup_or_an_export() {
    let test = TestCluster::start().await;
    let arguments = format!(r#"{{"key":"odd","value":{ODD}}}"#);
    test.worker(0).run_as("odd", "put", &arguments).await.result();
    let file = test.place.path("backup").display().to_string();
    test.worker(0).command(&["backup", &file]).succeeds();

    let (restored, _cluster, _ports) = small_cluster(&test).await;
    restored.command(&["restore", &file]).succeeds();
    let export = restored.command(&["export"]).succeeds();
    assert_eq!(export.trim(), arguments);
    restored.command_with_input(&["import", "-"], &export).succeeds();

    let echo = r#"import { workflow } from "leaseflow";
        export const echo = workflow({ run: (_, value) => value });"#;
    restored
        .command(&["deploy", &test.place.write("echo.ts", echo), "--allow-removing"])
        .succeeds();
    assert!(restored.command(&["run", "echo", ODD]).succeeds().contains(ODD));
}

#[tokio::test]
async fn a_name_cannot_command_the_terminal_or_pass_for_two() {
    let test = TestCluster::start().await;
    test.worker(0).put("é\u{1b}[2J\nwallet:ann", json!(1)).await;
    assert_eq!(test.worker(0).command(&["keys"]).succeeds(), "é\\u{1b}[2J\\nwallet:ann\n");
}
