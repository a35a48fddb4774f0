//! Keys and values are made by strangers, and later pass through an operator's tools.

use serde_json::json;

use futures::TryStreamExt;
use leaseflow_cluster::Spec;
use reqwest::Method;

use super::Secured;
use crate::backup::small_cluster;
use crate::harness::BINARY;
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

#[tokio::test]
async fn tokens_come_back_with_a_backup_and_none_that_was_revoked_with_an_archive() {
    let old = Secured::start().await;
    let [backer, reader, leaked] = [("backer", "backup"), ("app", "read"), ("leaked", "read")]
        .map(|(name, scope)| old.token(name, scope));
    let status = async |at: &Secured, token, path| {
        at.api("worker-0", Some(token))
            .request(Method::GET, path)
            .send()
            .await
            .unwrap()
            .status()
            .as_u16()
    };
    assert_eq!(
        [status(&old, &backer, "/v1/keys/k").await, status(&old, &reader, "/v1/backup").await],
        [403; 2]
    );
    let (file, url) =
        (old.place.path("monday"), format!("file://{}", old.place.path("archive").display()));
    let started = old.operate(&["archive", "start", &url]).succeeds();
    let first_cut = started.split_whitespace().find(|word| word.ends_with('Z')).unwrap();
    old.operate(&["tokens", "revoke", "leaked"]).succeeds();
    let backup = old.client(&backer).await.unwrap().backup().await.unwrap();
    std::fs::write(&file, backup.map_ok(Vec::from).try_concat().await.unwrap()).unwrap();
    old.operate(&["archive", "stop"]).succeeds();

    let Secured { cluster, mut place } = old;
    drop(cluster);
    for (name, source) in
        [("one", &[file.to_str().unwrap()][..]), ("two", &[&url, "--to", first_cut])]
    {
        let new =
            Secured::of(Spec::new(BINARY, place.path(name), 1, 1, place.base_port), place).await;
        let own = new.token("app", "read");
        new.operate(&[&["restore", "--with-tokens"], source].concat()).succeeds();
        for (token, expected) in [(&own, 404), (&reader, 404), (&leaked, 401)] {
            assert_eq!(
                new.api("worker-0", Some(token)).call(Method::GET, "/v1/keys/k").await.status,
                expected
            );
        }
        place = new.place;
    }
}
