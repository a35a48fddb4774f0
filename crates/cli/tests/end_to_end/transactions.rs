//! Workflows whose keys are on other workers.

use std::collections::BTreeSet;

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Reply, TestCluster, WORKERS};

#[tokio::test]
async fn workflows_of_64_keys_spread_over_all_workers_take_turns() {
    let test = TestCluster::start().await;
    let keys: Vec<String> = (0..64).map(|index| format!("key-{index}")).collect();
    let mut holders = BTreeSet::new();
    for (number, key) in keys.iter().enumerate() {
        test.worker(number).put_and_hold(key, json!(0)).await;
        let lease = test.worker(number + 1).call(Method::GET, &format!("/v1/leases/{key}")).await;
        holders.extend(lease.body["holder"].as_str().map(str::to_owned));
    }
    assert_eq!(holders.len(), WORKERS, "{holders:?}");

    // Each names the keys in another order, which would deadlock locks taken one by one.
    let runs = (0..40).map(|number| {
        let mut keys = keys.clone();
        keys.rotate_left(number);
        test.worker(number).run("increment", json!({"keys": keys}))
    });
    let mut turns = BTreeSet::new();
    for reply in join_all(runs).await {
        let turn = reply.result()[0].as_u64().unwrap();
        assert_eq!(reply.result(), &json!(vec![turn; 64]));
        turns.insert(turn);
    }
    assert_eq!(turns, (1..=40).collect());
    for (number, key) in keys.iter().enumerate() {
        assert_eq!(test.worker(number).get(key).await, Some(json!(40)));
    }
}

#[tokio::test]
async fn keys_found_three_reads_deep_are_gathered() {
    let test = TestCluster::start().await;
    test.worker(0).put_and_hold("first", json!({"next": "second"})).await;
    test.worker(1).put_and_hold("second", json!({"next": "third"})).await;
    test.worker(2).put_and_hold("third", json!({"next": "last"})).await;
    test.worker(3).put_and_hold("last", json!({"visits": 0})).await;

    let runs = (0..40).map(|number| test.worker(number).run("follow", json!({"from": "first"})));
    let replies = join_all(runs).await;
    let visits: BTreeSet<u64> =
        replies.iter().map(|reply| reply.result()["visits"].as_u64().unwrap()).collect();
    assert_eq!(visits, (1..=40).collect());

    test.worker(1).put("elsewhere", json!({"visits": 0})).await;
    test.worker(2).put("second", json!({"next": "elsewhere"})).await;
    let reply = test.worker(3).run("follow", json!({"from": "first"})).await;
    assert_eq!(reply.result(), &json!({"key": "elsewhere", "visits": 1}));
    assert_eq!(test.worker(0).get("last").await, Some(json!({"visits": 40})));
}

#[tokio::test]
async fn a_deleted_key_is_gone_everywhere_and_can_be_written_again() {
    let test = TestCluster::start().await;
    for round in 0..8 {
        test.worker(round).put("key", json!(round)).await;
        assert_eq!(test.worker(round + 1).get("key").await, Some(json!(round)));
        let reply = test.worker(round + 2).run("remove", json!({"key": "key"})).await;
        assert_eq!(reply.result(), &json!({"existed": true, "gone": true}));
        for worker in &test.workers {
            assert_eq!(worker.get("key").await, None);
        }
    }
    assert_eq!(test.worker(0).command(&["export"]).succeeds(), "");
}

#[tokio::test]
async fn any_name_and_any_json_come_back_as_they_went_in() {
    let test = TestCluster::start().await;
    let value = json!({"exact": 9_007_199_254_740_992_u64, "tenth": 0.1, "text": "é\n\0🚕"});
    test.worker(0).put("a/b c?é%", value.clone()).await;
    let reply = test.worker(1).call(Method::GET, "/v1/keys/a%2Fb%20c%3F%C3%A9%25").await;
    assert_eq!(reply.body, json!({"key": "a/b c?é%", "value": value}));

    test.worker(2).put("nothing", Value::Null).await;
    assert_eq!(test.worker(3).get("nothing").await, Some(Value::Null));
}

#[tokio::test]
async fn a_workflow_without_an_id_runs_each_time_it_is_sent() {
    let test = TestCluster::start().await;
    for (worker, count) in test.workers.iter().zip(1..) {
        let request = worker.request(Method::POST, "/v1/workflows/increment");
        let request = request.header("leaseflow-timeout-ms", "50000");
        let reply = Reply::to(request.json(&json!({"keys": ["count"]}))).await;
        assert_eq!((reply.result(), reply.replayed), (&json!([count]), false));
    }
}
