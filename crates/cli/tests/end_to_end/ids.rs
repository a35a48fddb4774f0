//! An id has one outcome, whoever asks and whenever.

use futures::future::join_all;
use leaseflow_client::Client;
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::request::Operation;
use reqwest::Method;
use serde_json::json;

use crate::backup::small_cluster;
use crate::harness::{PATIENCE, TestCluster};

const INCREMENT: &str = r#"{"keys": ["count"], "note": 1}"#;

#[tokio::test]
async fn concurrent_copies_of_one_id_at_different_workers_take_effect_once() {
    let test = TestCluster::start().await;
    for count in 1..=25 {
        let id = format!("id-{count}");
        let copies = (0..8).map(|number| test.worker(number).run_as(&id, "increment", INCREMENT));
        let replies = join_all(copies).await;
        assert_eq!(replies[0].result(), &json!([count]));
        assert!(replies.iter().all(|reply| reply.text == replies[0].text), "{replies:?}");
        assert!(replies.iter().filter(|reply| !reply.replayed).count() <= 1, "{replies:?}");
    }
    assert_eq!(test.worker(0).get("count").await, Some(json!(25)));
}

#[tokio::test]
async fn an_id_replays_after_a_deploy_that_removes_its_workflow() {
    let test = TestCluster::start().await;
    let abort = r#"{"key": "count", "how": "abort"}"#;
    let committed = test.worker(0).run_as("committed", "increment", INCREMENT).await;
    let aborted = test.worker(1).run_as("aborted", "misbehave", abort).await;
    assert_eq!(committed.result(), &json!([1]));
    assert_eq!(aborted.message(409, "aborted", "no_thanks"), "as asked");

    let module = r#"import { workflow } from "leaseflow";
        export const other = workflow({ run: () => "new" });"#;
    test.worker(2)
        .command(&["deploy", &test.place.write("other.js", module), "--allow-removing"])
        .succeeds();

    for worker in &test.workers {
        assert_eq!(worker.run("other", json!({})).await.result(), "new");
        let fresh = worker.run_as("fresh", "increment", INCREMENT).await;
        fresh.message(404, "refused", "unknown_workflow");
        let again = worker.run_as("committed", "increment", INCREMENT).await;
        assert_eq!((again.status, &again.text, again.replayed), (200, &committed.text, true));
        let again = worker.run_as("aborted", "misbehave", abort).await;
        assert_eq!((again.status, &again.text, again.replayed), (409, &aborted.text, true));
    }
}

#[tokio::test]
async fn an_id_is_reused_only_if_the_request_differs_as_json() {
    let test = TestCluster::start().await;
    let first = test.worker(0).run_as("id", "increment", INCREMENT).await;

    let respelled = r#"{"note":1.0,"keys":["\u0063ount"]}"#;
    let again = test.worker(1).run_as("id", "increment", respelled).await;
    assert_eq!((&again.text, again.replayed), (&first.text, true));

    for (workflow, arguments) in [("increment", r#"{"keys": ["count"]}"#), ("follow", INCREMENT)] {
        let reused = test.worker(2).run_as("id", workflow, arguments).await;
        reused.message(422, "refused", "id_reused");
        assert_eq!(reused.body["original"], first.body);
    }
    assert_eq!(test.worker(3).get("count").await, Some(json!(1)));
}

#[tokio::test]
async fn a_cancelled_id_never_runs_and_a_decided_one_cannot_be_cancelled() {
    let test = TestCluster::start().await;
    assert_eq!(test.worker(0).call(Method::GET, "/v1/outcomes/early").await.status, 404);
    let cancelled = test.worker(1).call(Method::POST, "/v1/outcomes/early/cancel").await;
    cancelled.message(409, "aborted", "cancelled");
    assert_eq!(test.worker(2).run_as("early", "increment", INCREMENT).await.text, cancelled.text);
    assert_eq!(test.worker(3).call(Method::GET, "/v1/outcomes/early").await.text, cancelled.text);

    let committed = test.worker(0).run_as("late", "increment", INCREMENT).await;
    assert_eq!(committed.result(), &json!([1]));
    let cancel = test.worker(1).call(Method::POST, "/v1/outcomes/late/cancel").await;
    assert_eq!(cancel.text, committed.text);
    assert_eq!(test.worker(2).call(Method::GET, "/v1/outcomes/late").await.text, committed.text);
}

#[tokio::test]
async fn a_cancel_and_a_run_that_race_agree_on_the_winner() {
    let test = TestCluster::start().await;
    test.worker(0).put("count", json!(0)).await;
    let mut commits = 0;
    for number in 0..40 {
        let (id, path) = (format!("id-{number}"), format!("/v1/outcomes/id-{number}/cancel"));
        let (run, cancel) = tokio::join!(
            test.worker(number).run_as(&id, "increment", INCREMENT),
            test.worker(number / 4).call(Method::POST, &path),
        );
        assert_eq!(run.text, cancel.text);
        commits += u64::from(run.status == 200);
    }
    assert_eq!(test.worker(0).get("count").await, Some(json!(commits)));
}

#[tokio::test]
async fn a_restore_notices_ids_that_were_stored_with_quotes() {
    let test = TestCluster::start().await;
    // With no fingerprint, it committed and gave 7.
    let decision = [&encode_date(1)[..], b"\0\0\x017"].concat();
    let pairs = vec![(r#""paid""#.to_owned(), decision.into())];
    let client = Client::connect([&test.worker(0).url]).await.unwrap().with_timeout(PATIENCE);
    client.load(Operation::Restore { id: "plant".into(), pairs }).await.unwrap();

    let backup = test.place.path("backup").display().to_string();
    test.worker(0).command(&["backup", &backup]).succeeds();
    let (restored, _cluster, _ports) = small_cluster(&test).await;
    restored.command(&["restore", &backup]).succeeds();
    assert_eq!(restored.run_as("paid", "increment", INCREMENT).await.result(), &json!(7));
    assert_eq!(restored.run_as("new", "increment", INCREMENT).await.result(), &json!([1]));
}
