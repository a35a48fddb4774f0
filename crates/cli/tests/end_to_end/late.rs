//! An operator's request that a network or a proxy delivers after its command has ended.

use leaseflow_client::Client;
use rustix::process::Signal;

use crate::harness::{TestCluster, WORKFLOWS};
use crate::proxy::{Proxy, Way};

/// Kills a command as it sends `trigger`, which is held back.
async fn strand(test: &TestCluster, command: &[&str], trigger: &str) -> Proxy {
    let proxy = Proxy::holding(test.worker(0), Way::Up, trigger).await;
    let running = proxy.api.spawn(&test.place.path(""), command);
    proxy.wait_until_holding().await;
    running.end_by(Signal::KILL).await;
    proxy
}

#[tokio::test]
async fn a_late_deploy_or_rollback_does_not_undo_a_newer_one() {
    let test = TestCluster::start().await;
    let client = Client::connect([&test.worker(1).url]).await.unwrap();
    let small = test.place.write(
        "small.ts",
        r#"import { workflow } from "leaseflow"; export const nothing = workflow({ run() {} });"#,
    );
    for command in [&["deploy", &small, "--allow-removing"][..], &["rollback", "1"]] {
        let proxy = strand(&test, command, "POST /v1/deployments").await;
        test.worker(1).command(&["deploy", WORKFLOWS, "-m", "newer"]).succeeds();
        proxy.release().await;
        assert_eq!(client.deployments().await.unwrap().deployments[0].note.message, "newer");
    }
}

#[tokio::test]
async fn a_late_id_window_does_not_undo_a_newer_one() {
    let test = TestCluster::start().await;
    let proxy = strand(&test, &["id-window", "1s", "--yes"], "PUT /v1/id-window").await;
    test.worker(1).command(&["id-window", "1h", "--yes"]).succeeds();
    proxy.release().await;
    assert!(test.worker(1).command(&["id-window"]).succeeds().contains("kept for 1h"));
}

#[tokio::test]
async fn a_command_that_is_overtaken_but_still_running_takes_effect() {
    let test = TestCluster::start().await;
    let (deploy, window) = (["deploy", WORKFLOWS, "-m"], ["id-window", "--yes"]);
    for (command, trigger, shown) in
        [(&deploy[..], "POST /v1", "deployments"), (&window, "PUT /v1", "id-window")]
    {
        let proxy = Proxy::holding(test.worker(0), Way::Up, trigger).await;
        let slow = proxy.api.spawn(&test.place.path(""), &[command, &["2h"]].concat());
        proxy.wait_until_holding().await;
        test.worker(1).command(&[command, &["3h"]].concat()).succeeds();
        proxy.release().await;
        slow.finished().await.succeeds();
        let shown = test.worker(1).command(&[shown]).succeeds();
        assert!(shown.lines().take(2).any(|line| line.ends_with("2h")), "{shown}");
    }
}
