//! `import` and `export`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::process::Command;
use std::thread;

use futures::future::join_all;
use leaseflow_cluster::Role;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Api, Running, TestCluster, eventually};
use crate::proxy::{Proxy, Way};

fn line(key: &str, value: impl Into<Value>) -> String {
    format!("{}\n", json!({"key": key, "value": value.into()}))
}

fn numbered_lines(numbers: Range<u64>) -> String {
    numbers.map(|number| line(&format!("key-{number}"), number)).collect()
}

fn parse(lines: &str) -> BTreeMap<String, Value> {
    let mut pairs = BTreeMap::new();
    for line in lines.lines() {
        let mut pair: Value = serde_json::from_str(line).unwrap();
        let key = pair["key"].as_str().unwrap().to_owned();
        assert!(pairs.insert(key, pair["value"].take()).is_none(), "{line} is a repeat");
    }
    pairs
}

fn export(worker: &Api) -> BTreeMap<String, Value> {
    parse(&worker.command(&["export"]).succeeds())
}

#[tokio::test]
async fn export_has_every_acknowledged_write_and_no_ids() {
    let test = TestCluster::start().await;
    let mut expected = BTreeMap::new();
    for round in 0..6 {
        let keys: Vec<_> = (0..20).map(|number| format!("key-{}", round * 5 + number)).collect();
        let writes = keys.iter().zip(0..).map(|(key, n)| test.worker(n).put(key, json!(round)));
        join_all(writes).await;
        expected.extend(keys.into_iter().map(|key| (key, json!(round))));
        assert_eq!(export(test.worker(round)), expected);
    }

    test.worker(1).put_and_hold("last words", json!(true)).await;
    test.cluster.node("worker-1").unwrap().kill().unwrap();
    expected.insert("last words".to_owned(), json!(true));
    assert_eq!(export(test.worker(0)), expected);
}

#[tokio::test]
async fn what_is_imported_is_exported() {
    let test = TestCluster::start().await;
    let mut lines = numbered_lines(0..30_000);
    lines.extend((0..40).map(|number| line(&format!("é/{number}"), "x".repeat((64 << 10) - 2))));
    lines += &line(&"k".repeat(512), Value::Null);
    test.worker(0).command(&["import", &test.place.write("keys.jsonl", &lines)]).succeeds();
    assert!(export(test.worker(1)) == parse(&lines));
    assert_eq!(test.worker(2).get("key-29999").await, Some(json!(29_999)));
}

#[tokio::test]
async fn a_file_from_windows_or_a_database_imports_as_a_clean_one_does() {
    let test = TestCluster::start().await;
    let text = "\u{feff}{\"key\":\"zoë\",\"value\":1200.00}\r\n".repeat(2);
    let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [text.as_bytes(), &utf16] {
        let file = test.place.path("lines");
        std::fs::write(&file, bytes).unwrap();
        test.worker(0).command(&["import", file.to_str().unwrap()]).succeeds();
        test.worker(1).run("collect", json!({"key": "zoë", "amount": 7})).await.result();
        assert_eq!(export(test.worker(2)), [("zoë".to_owned(), json!(1207))].into());
    }
}

#[tokio::test]
async fn shuffled_entries_are_imported_up_to_a_bad_line_and_the_later_of_two_wins() {
    let cluster = TestCluster::start().await;
    let entry =
        |line: u64| json!({"key": "ledger", "sortKey": [line * 7919 % 3001], "value": line});
    let input = String::from_iter((0..9000).map(|line| format!("{}\n", entry(line))));
    let input = format!("{input}bad\n{}\n", entry(9000));
    cluster.worker(0).command_with_input(&["import", "-"], &input).fails_saying("line 9001");
    let exported = cluster.worker(1).command(&["export"]).succeeds();
    let parse = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
    let mut entries = Vec::from_iter(exported.lines().map(parse));
    entries.sort_by_key(|entry| entry["value"].as_u64());
    assert!(entries.into_iter().eq((9000 - 3001..9000).map(entry)));
}

#[tokio::test]
async fn of_two_lines_with_one_key_the_later_wins() {
    let test = TestCluster::start().await;
    let lines: String = (0..60_000).map(|n| line(&format!("key-{}", n % 3000), n)).collect();
    test.worker(0).command_with_input(&["import", "-"], &lines).succeeds();
    let expected = (57_000..60_000).map(|n| (format!("key-{}", n % 3000), json!(n))).collect();
    assert!(export(test.worker(1)) == expected);
}

#[tokio::test]
async fn a_bad_line_is_named_and_the_lines_before_it_are_kept() {
    let test = TestCluster::start().await;
    let good = numbered_lines(0..2500);
    let lines = format!("{good}{{\"key\": \"broken\", \"value\": }}\n{}", line("after", 1));
    test.worker(0).command_with_input(&["import", "-"], &lines).fails_saying("line 2501:");
    assert!(export(test.worker(1)) == parse(&good));
}

#[tokio::test]
async fn an_import_over_keys_in_use_respects_their_leases() {
    const IMPORTED: u64 = 1_000_000;
    let test = TestCluster::start().await;
    let lines: String = (0..8).map(|number| line(&format!("key-{number}"), IMPORTED)).collect();
    for number in 0..8 {
        test.worker(number).put_and_hold(&format!("key-{number}"), json!(0)).await;
    }

    let importer = Api::new(test.worker(0).url.clone());
    let import = thread::spawn(move || importer.command_with_input(&["import", "-"], &lines));
    // Each key counts up, jumps once to the imported value, and counts on from there.
    let count = async |number: usize| {
        let (key, mut last) = (format!("key-{number}"), 0);
        loop {
            let import_is_over = import.is_finished();
            let reply = test.worker(number).run("increment", json!({"keys": [key]})).await;
            let count = reply.result()[0].as_u64().unwrap();
            assert!(count == last + 1 || (count == IMPORTED + 1 && last < IMPORTED), "{count}");
            last = count;
            if import_is_over {
                assert!(last > IMPORTED, "{key} missed the import");
                return (key, json!(last));
            }
        }
    };
    let expected = join_all((0..8).map(count)).await.into_iter().collect();
    import.join().unwrap().succeeds();
    assert_eq!(export(test.worker(1)), expected);
}

#[tokio::test]
async fn a_split_counter_is_exported_and_imported_as_one_number() {
    let test = TestCluster::start().await;
    let (key, mut total) = ("k".repeat(512), 0);
    let mut collect_everywhere = async || {
        // Together, since only a key that is used often is split.
        let collect = async |number| {
            test.worker(number).run("collect", json!({"key": key, "amount": 7})).await.result();
        };
        futures::future::join_all((0..3).cycle().take(30).map(collect)).await;
        total += 30 * 7;
        let mut is_split = false;
        for number in 0..3 {
            let metrics = test.worker(number).request(Method::GET, "/metrics").send().await;
            let metrics = metrics.unwrap().text().await.unwrap();
            is_split |= metrics.lines().any(|line| line.ends_with("splits_total 1"));
        }
        is_split.then_some(())
    };
    eventually("the counter is split", &mut collect_everywhere).await;
    collect_everywhere().await;
    assert_eq!(export(test.worker(1)), [(key.clone(), json!(total))].into());

    test.worker(0).command_with_input(&["import", "-"], &line(&key, 100)).succeeds();
    test.worker(1).run("collect", json!({"key": key, "amount": 7})).await.result();
    assert_eq!(test.worker(2).get(&key).await, Some(json!(107)));
}

/// An import with a short timeout, whose batch a proxy holds. On a slow machine one may run out
/// of time before it has sent any, and then another is begun.
async fn held_import(test: &TestCluster, file: &str) -> (Proxy, Running) {
    for _ in 0..10 {
        let proxy = Proxy::holding(test.worker(0), Way::Up, "wallet").await;
        let mut import =
            proxy.api.spawn(&test.place.path(""), &["import", file, "--timeout-ms=1500"]);
        tokio::select! {
            biased;
            () = proxy.wait_until_holding() => return (proxy, import),
            () = import.exited() => import.finished().await.fails_saying("nothing was imported"),
        };
    }
    panic!("no import sent a batch");
}

#[tokio::test]
async fn a_batch_that_is_delivered_after_its_import_has_ended_undoes_nothing() {
    let test = TestCluster::start().await;
    let (worker, file) = (test.worker(0), test.place.write("lines", &line("wallet", 500)));
    for signal in [None, Some(Signal::INT)] {
        let (proxy, import) = held_import(&test, &file).await;
        let ended = match signal {
            Some(signal) => import.end_by(signal).await,
            None => import.finished().await,
        };
        worker.put("wallet", json!(600)).await;
        proxy.release().await;
        assert_eq!(worker.get("wallet").await, Some(json!(600)));
        ended.fails_saying("incomplete");
    }
}

#[tokio::test]
async fn no_stream_is_sent_over_http_1_0_where_a_cut_would_not_show() {
    let test = TestCluster::start().await;
    for what in ["export", "backup", "dead-letters"] {
        let request = test.worker(0).request(Method::GET, &format!("/v1/{what}"));
        let response = request.version(reqwest::Version::HTTP_10).send().await.unwrap();
        assert_eq!(response.status(), 400);
        assert!(response.text().await.unwrap().contains("use HTTP/1.1"));
    }
}

/// The batch comes well within its timeout, so no clock could tell that it is late.
#[tokio::test]
async fn a_batch_that_is_held_up_is_written_only_if_its_import_is_still_running() {
    let test = TestCluster::start().await;
    let (worker, file) = (test.worker(0), test.place.write("lines", &line("wallet", 500)));
    for is_killed in [true, false] {
        let proxy = Proxy::holding(worker, Way::Up, "wallet").await;
        let mut import = Some(proxy.api.spawn(&test.place.path(""), &["import", &file]));
        proxy.wait_until_holding().await;
        if let Some(import) = import.take_if(|_| is_killed) {
            import.end_by(Signal::KILL).await;
        }
        worker.put("wallet", json!(600)).await;
        proxy.release().await;
        if let Some(import) = import {
            import.finished().await.succeeds();
        }
        assert_eq!(worker.get("wallet").await, Some(json!(if is_killed { 600 } else { 500 })));
    }
}

#[tokio::test]
async fn an_import_fails_if_the_store_may_have_gone_back_beneath_it() {
    let test = TestCluster::start().await;
    let (api, pipe) = (test.worker(0), test.place.path("lines"));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let import = api.spawn(&test.place.path(""), &["import", "lines", "--parallel=1"]);
    let mut lines = File::create(pipe).unwrap();
    lines.write_all(numbered_lines(0..50_000).as_bytes()).unwrap();
    eventually("a batch to be imported", async || api.get("key-0").await).await;

    let stores = Vec::from_iter(test.cluster.with_role(Role::Store));
    for node in &stores {
        node.kill().unwrap();
        node.forget_marker().unwrap();
    }
    for node in &stores[..2] {
        node.start().await.unwrap();
    }
    let address = stores[0].peer_address.to_string();
    eventually("the store to go on", async || {
        let go_on = ["go-on-without", "2", "--stores", &address, "--accept-data-loss"];
        (api.command(&go_on).code == Some(0)).then_some(())
    })
    .await;
    api.put("later", json!(1)).await;
    drop(lines);
    import.finished().await.fails_saying("may have lost some of it");
}
