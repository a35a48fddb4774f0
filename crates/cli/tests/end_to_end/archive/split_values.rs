//! A plain value that is split among workers looks whole from everywhere.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;

use futures::future::join_all;
use leaseflow_cluster::{Cluster, Spec};
use reqwest::Method;
use serde_json::{Value, json};

use super::standby::Site;
use super::{Replica, lines_of, url_in};
use crate::backup::{beside, small_cluster};
use crate::harness::{Api, BINARY, Place, TestCluster, eventually};

const CREDIT: &str = r#"
    import { workflow } from "leaseflow";
    export const credit = workflow({
      keys: () => ["till"],
      run(tx, cents) {
        const till = tx.get("till") ?? { name: "No. 1", cents: 0, sales: 0 };
        tx.put("till", { ...till, cents: till.cents + cents, sales: till.sales + 1 });
      },
    });"#;

async fn count(test: &TestCluster, metric: &str) -> u64 {
    let at = async |api: &Api| {
        let text = api.request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
        text.lines().find_map(|line| line.split_once(metric)?.1.parse::<u64>().ok()).unwrap()
    };
    join_all(test.workers.iter().map(at)).await.iter().sum()
}

fn transactions(lines: Vec<Value>) -> Vec<Value> {
    lines.into_iter().filter(|line| line.get("changes").is_some()).collect()
}

#[tokio::test]
async fn a_split_value_is_whole_in_the_feed_an_export_and_a_restore() {
    let place = Place::new().await;
    let spec = Spec::new(BINARY, place.path("cluster"), 4, 3, place.base_port);
    let spec = Spec { worker_flags: vec!["--split-rate=0".into()], ..spec };
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    let (api, cursor_file) = (test.worker(0), test.place.path("cursor").display().to_string());
    beside(api, &["deploy", "--allow-removing", &test.place.write("credit.ts", CREDIT)])
        .await
        .succeeds();
    let (sent, amounts) = (Cell::new(0_i64), RefCell::new(BTreeMap::new()));
    let credit = async |worker: &Api| {
        for _ in 0..10 {
            let number = sent.replace(sent.get() + 1);
            let (id, cents) = (format!("sale-{number}"), number % 17 - 3);
            worker.run_as(&id, "credit", &cents.to_string()).await.result();
            amounts.borrow_mut().insert(id, cents);
        }
    };
    let credit_while_split = async || {
        let split = async || {
            let is_split =
                count(&test, "splits_total ").await > count(&test, "merges_total ").await;
            join_all(test.workers.iter().chain(&test.workers).map(&credit)).await;
            is_split.then_some(())
        };
        // The first round may end a split that is no longer of use.
        split().await;
        eventually("the value is split", &split).await;
    };
    let till = |cents: i64, sales: i64| json!({"name": "No. 1", "cents": cents, "sales": sales});

    credit_while_split().await;
    let (mut cents, mut sales) = (amounts.borrow().values().sum::<i64>(), sent.get());
    beside(api, &["archive", "start", &url_in(&test.place)]).await.succeeds();
    credit_while_split().await;
    let mut continued = Replica::exported(api, &["--cursor-file", &cursor_file]).await;
    assert!(continued.0.values().eq([&till(amounts.borrow().values().sum(), sent.get())]));
    credit_while_split().await;
    // This waits for a cut, so the split spans several.
    lines_of(api, &["changes"]).await;
    credit_while_split().await;

    let lines = transactions(lines_of(api, &["changes"]).await);
    for line in &lines {
        (cents, sales) = (cents + amounts.borrow()[line["id"].as_str().unwrap()], sales + 1);
        assert_eq!(line["changes"], json!([{"key": "till", "value": till(cents, sales)}]));
    }
    assert_eq!(sales, sent.get());
    let (read, rest) = lines.split_at(lines.len() - 5);
    let cursor = read.last().unwrap()["cursor"].as_str().unwrap();
    let resumed = lines_of(api, &["changes", "--prefix", "ti", "--after", cursor]).await;
    assert_eq!(transactions(resumed), rest);
    let cursor = fs::read_to_string(cursor_file).unwrap();
    lines_of(api, &["changes", "--after", &cursor]).await.iter().for_each(|it| continued.apply(it));
    assert!(continued.0.values().eq([&till(cents, sales)]));

    let standby = Site::up(&test.place, "standby", 1, 1).await;
    beside(&standby.api, &["standby", "follow", &url_in(&test.place)]).await.succeeds();
    standby.catch_up().await;
    let listed = lines_of(&standby.api, &["keys", "--values", "--json", "--as-loaded"]).await;
    assert_eq!(listed, [json!({"key": "till", "value": till(cents, sales)})]);
    assert_eq!(lines_of(&standby.api, &["export", "--as-loaded"]).await, listed);

    let (restored, _cluster, _ports) = small_cluster(&test).await;
    beside(&restored, &["restore", &url_in(&test.place)]).await.succeeds();
    restored.run("credit", json!(1)).await.result();
    assert_eq!(restored.get("till").await, Some(till(cents + 1, sales + 1)));
    assert_eq!(api.get("till").await, Some(till(cents, sales)));
}
