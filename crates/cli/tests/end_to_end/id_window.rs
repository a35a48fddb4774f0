//! Ids that are forgotten once the operator sets a window.

use leaseflow_client::unix_ms;
use leaseflow_cluster::Role;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Api, Reply, TestCluster, eventually};

const RUN: &str = "/v1/workflows/increment";

async fn send(worker: &Api, method: Method, path: &str, id: &str, first_sent_ms: u64) -> Reply {
    let request = worker.request(method, path).body(r#"{"keys": ["count"]}"#);
    let request = request.header("idempotency-key", id);
    worker.settle(request.header("leaseflow-first-sent", first_sent_ms)).await
}

#[tokio::test]
async fn an_id_replays_until_it_expires_and_never_runs_again() {
    let test = TestCluster::start().await;
    let (now_ms, ahead_ms) = (unix_ms(), unix_ms() + 3_600_000);
    send(test.worker(0), Method::POST, RUN, "old", now_ms).await.result();
    send(test.worker(0), Method::POST, RUN, "ahead", ahead_ms).await.result();
    test.worker(0).command(&["id-window", "1s"]).fails_saying("cannot be undone");
    assert!(test.worker(0).command(&["id-window"]).succeeds().contains("for ever"));
    test.worker(0).command(&["id-window", "10ms", "--yes"]).fails_saying("at least");
    test.worker(0).command(&["id-window", "1s", "--yes"]).succeeds();
    for worker in &test.workers {
        let undated = worker.run_as("new", "increment", r#"{"keys": ["count"]}"#).await;
        assert!(undated.message(400, "refused", "bad_request").contains("Leaseflow-First-Sent"));
    }

    let mut turn = 0;
    eventually("the id to be forgotten", async || {
        turn += 1;
        let reply = send(test.worker(turn), Method::POST, RUN, "old", now_ms).await;
        assert!(reply.replayed || reply.status == 410, "{reply:?}");
        (!reply.replayed).then_some(())
    })
    .await;
    for worker in &test.workers {
        for (method, path) in [
            (Method::POST, RUN),
            (Method::GET, "/v1/outcomes/old"),
            (Method::POST, "/v1/outcomes/old/cancel"),
        ] {
            send(worker, method, path, "old", now_ms).await.message(410, "refused", "id_expired");
        }
        assert_eq!(worker.call(Method::GET, "/v1/outcomes/old").await.status, 404);
        assert!(send(worker, Method::POST, RUN, "ahead", ahead_ms).await.replayed);
        let undated = worker.run_as("old", "increment", r#"{"keys": ["count"]}"#).await;
        assert!(undated.message(400, "refused", "bad_request").contains("Leaseflow-First-Sent"));
    }
    assert_eq!(test.worker(1).get("count").await, Some(json!(2)));

    test.worker(0).command(&["id-window", "--forever"]).succeeds();
    test.worker(2).command(&["run", "increment", r#"{"keys": ["count"]}"#]).succeeds();
    let retry = ["run", "increment", "--id", "old", "--first-sent", &now_ms.to_string()];
    test.worker(3).command(&retry).fails_saying("before the id window");
}

#[tokio::test]
async fn a_worker_that_has_yet_to_join_is_not_believed_about_the_window() {
    let test = TestCluster::start().await;
    let worker = test.worker(0);
    worker.command(&["id-window", "1h", "--yes"]).succeeds();
    let stores: Vec<_> = test.cluster.with_role(Role::Store).skip(1).collect();
    stores.iter().for_each(|store| store.kill().unwrap());
    let node = test.cluster.node("worker-0").unwrap();
    node.kill().unwrap();
    node.start().await.unwrap();
    eventually("its status", async || {
        worker.request(Method::GET, "/v1/status").send().await.ok()?.error_for_status().ok()
    })
    .await;
    // On a crowded machine it may first fail for want of any answer.
    eventually("the reason", async || {
        let asked = worker.command(&["id-window", "--timeout-ms", "1000"]);
        assert_eq!(asked.code, Some(1), "{asked:?}");
        asked.stderr.contains("no worker has joined").then_some(())
    })
    .await;
    assert!(!worker.command(&["status"]).succeeds().contains("Nothing is deployed"));

    for store in stores {
        store.start().await.unwrap();
    }
    assert!(worker.command(&["id-window"]).succeeds().contains("kept for 1h"));
}

/// It keeps its tenure and its view, however the window is changed meanwhile.
#[tokio::test]
async fn a_worker_that_has_lost_the_store_is_not_believed_about_the_window() {
    let test = TestCluster::start().await;
    let worker = test.worker(0);
    test.cluster.with_role(Role::Store).for_each(|store| store.kill().unwrap());
    let asked = worker.command(&["id-window", "--timeout-ms", "1000"]);
    assert_eq!(asked.code, Some(1), "{asked:?}");
}

#[tokio::test]
async fn a_job_with_a_name_gets_no_new_time_in_another_folder() {
    let test = TestCluster::start().await;
    let (worker, first_sent) = (test.worker(0), unix_ms().to_string());
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let each = |folder: usize, flags: &[&str]| {
        let dir = folders[folder].path().to_str().unwrap();
        let command = ["each", "paid", "--run", "increment", "--dir", dir];
        worker.command(&[&command[..], &["--args", r#"{"keys": ["paid"]}"#], flags].concat())
    };
    let dated = ["--id", "payout", "--first-sent", &first_sent];
    worker.command(&["run", "increment", r#"{"keys": ["paid"]}"#]).succeeds();
    each(0, &dated).succeeds();
    worker.command(&["id-window", "1s", "--yes"]).succeeds();
    eventually("the job's id to be forgotten", async || {
        (worker.call(Method::GET, "/v1/outcomes/payout:paid").await.status == 404).then_some(())
    })
    .await;

    each(1, &["--id", "payout"]).fails_saying("the job needs --first-sent");
    each(2, &dated).fails_saying("older than the id window");
    each(0, &["--id", "payout"]).fails_saying("older than the id window");
    let anew = ["--id", "payout", "--first-sent", &unix_ms().to_string()];
    each(0, &anew).fails_saying(&format!("was first sent at {first_sent}"));
    assert_eq!(worker.get("paid").await, Some(json!(2)));
}
