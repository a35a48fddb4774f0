//! `backup` and `restore`, and `export` under load.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use futures::future::join_all;
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::Ports;
use leaseflow_protocol::Key;
use leaseflow_protocol::backup::{Reader, Section};
use leaseflow_protocol::load::{LoadStep, LoadWrites};
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Api, BINARY, Finished, TestCluster, eventually};

const ACCOUNTS: usize = 40;
const CLIENTS: usize = 16;

/// One worker and one store node, with nothing deployed.
pub(crate) async fn small_cluster(test: &TestCluster) -> (Api, Guard, Ports) {
    let ports = Ports::reserve(Spec::port_count(1, 1)).unwrap();
    let spec = Spec::new(BINARY, test.place.path("small"), 1, 1, ports.base());
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    (Api::new(cluster.worker_urls().remove(0)), cluster, ports)
}

/// Runs a command while this thread goes on sending.
pub(crate) async fn beside(worker: &Api, arguments: &[&str]) -> Finished {
    let worker = Api::new(worker.url.clone());
    let arguments: Vec<String> = arguments.iter().map(|word| word.to_string()).collect();
    let run = move || worker.command(&arguments.iter().map(String::as_str).collect::<Vec<_>>());
    tokio::task::spawn_blocking(run).await.unwrap()
}

/// Payment `number` adds one to a debit, to a credit and to a receipt of its own.
pub(crate) fn payment(number: usize) -> String {
    let (debit, credit) = (number % ACCOUNTS, number * 7 / 3 % ACCOUNTS);
    let keys = [format!("debit/{debit}"), format!("credit/{credit}"), format!("receipt/{number}")];
    json!({ "keys": keys }).to_string()
}

/// Checks that the books are those of the payments that have receipts, and gives their numbers.
pub(crate) fn audit(export: &str) -> Vec<usize> {
    let pair = |line| {
        let pair: Value = serde_json::from_str(line).unwrap();
        (pair["key"].as_str().unwrap().to_owned(), pair["value"].as_u64().unwrap())
    };
    let books: BTreeMap<String, u64> = export.lines().map(pair).collect();
    let paid: Vec<usize> =
        books.keys().filter_map(|key| key.strip_prefix("receipt/")?.parse().ok()).collect();
    let mut due = BTreeMap::new();
    for number in &paid {
        let arguments: Value = serde_json::from_str(&payment(*number)).unwrap();
        for key in arguments["keys"].as_array().unwrap() {
            *due.entry(key.as_str().unwrap().to_owned()).or_default() += 1;
        }
    }
    assert_eq!(books, due);
    paid
}

#[tokio::test]
async fn a_backup_under_load_restores_into_another_size_with_balanced_books_and_old_ids() {
    let test = TestCluster::start().await;
    let file = test.place.path("backup").display().to_string();
    let (sent, is_over) = (Cell::new(0), Cell::new(false));
    let answers = RefCell::new(BTreeMap::new());
    let pay = async |client: usize| {
        while !is_over.get() {
            let number = sent.replace(sent.get() + 1);
            let (id, arguments) = (format!("pay-{number}"), payment(number));
            let reply = test.worker(client % 3).run_as(&id, "increment", &arguments).await;
            answers.borrow_mut().insert(number, reply.text);
        }
    };
    let operate = async {
        eventually("some load", async || (answers.borrow().len() > 200).then_some(())).await;
        // Two at once take turns.
        let exports = join_all([1, 2].map(|worker| beside(test.worker(worker), &["export"]))).await;
        exports.into_iter().for_each(|export| drop(audit(&export.succeeds())));
        test.cluster.node("worker-3").unwrap().kill().unwrap();
        let acknowledged: Vec<usize> = answers.borrow().keys().copied().collect();
        beside(test.worker(0), &["backup", &file]).await.succeeds();
        is_over.set(true);
        acknowledged
    };
    let (acknowledged, _) = tokio::join!(operate, join_all((0..CLIENTS).map(pay)));

    let (restored, _cluster, _ports) = small_cluster(&test).await;
    restored.command(&["restore", &file]).succeeds();
    let paid = audit(&restored.command(&["export"]).succeeds());
    assert!(acknowledged.iter().all(|number| paid.contains(number)));
    // Retrying everything replays what the backup has, and runs what it lacks.
    let retry = async |(number, first): (usize, String)| {
        let reply = restored.run_as(&format!("pay-{number}"), "increment", &payment(number)).await;
        assert_eq!(reply.replayed, paid.contains(&number), "{reply:?}");
        assert!(!reply.replayed || reply.text == first, "{reply:?} was {first}");
    };
    for some in Vec::from_iter(answers.into_inner()).chunks(64) {
        join_all(some.iter().cloned().map(retry)).await;
    }
    assert_eq!(audit(&restored.command(&["export"]).succeeds()).len(), sent.get());
}

#[tokio::test]
async fn a_restore_harms_no_data_and_goes_on_where_it_stopped() {
    let test = TestCluster::start().await;
    let file = test.place.path("backup").display().to_string();
    let lines: String = (0..5000).map(|n| format!("{{\"key\":\"{n}\",\"value\":{n}}}\n")).collect();
    test.worker(0).command_with_input(&["import", "-"], &lines).succeeds();
    test.worker(0).command(&["id-window", "1h", "--yes"]).succeeds();
    test.worker(0).command(&["backup", &file]).succeeds();
    test.worker(0).command(&["restore", &file]).fails_saying("has data");

    let (restored, _cluster, _ports) = small_cluster(&test).await;
    let (bytes, short) = (fs::read(&file).unwrap(), test.place.path("short"));
    fs::write(&short, &bytes[..bytes.len() - 1]).unwrap();
    restored.command(&["restore", short.to_str().unwrap()]).fails_saying("incomplete");
    assert_eq!(restored.command(&["export"]).succeeds(), "");

    // As a restore leaves things if it is stopped after its first batch.
    let mut reader = Reader::new(&bytes[..]).unwrap();
    let Section::Keys(pairs) = reader.section().unwrap() else { panic!("keys come first") };
    let nonce = loop {
        if let Section::End(ending) = reader.section().unwrap() {
            break ending.nonce;
        }
    };
    let client = leaseflow_client::Client::connect([&restored.url]).await.unwrap();
    let source = format!("backup {nonce:x}");
    client.take_load_step(&LoadStep::Begin(source.clone())).await.unwrap();
    let mut writes = LoadWrites::default();
    for (name, value) in pairs {
        writes.push(&Key::user(&name), &Some(value));
    }
    client.load_batch(writes.encode(&source, 1).into()).await.unwrap();
    client.take_load_step(&LoadStep::Advance(source, 1)).await.unwrap();

    restored.command(&["restore", &file]).succeeds();
    assert_eq!(restored.command(&["export"]).succeeds().lines().count(), 5000);
    assert!(restored.command(&["id-window"]).succeeds().contains("kept for 1h"));
    restored.command(&["run", "increment", r#"{"keys": ["7"]}"#]).succeeds();
    restored.command(&["restore", &file]).succeeds();
    assert_eq!(restored.get("7").await, Some(json!(8)));
}

#[tokio::test]
async fn an_export_that_is_not_read_gives_way_and_never_ends_cleanly() {
    let test = TestCluster::start().await;
    let value = "x".repeat(60_000);
    let lines: String =
        (0..800).map(|n| format!("{}\n", json!({"key": n.to_string(), "value": value}))).collect();
    test.worker(0).command_with_input(&["import", "-"], &lines).succeeds();
    let stalled = test.worker(0).request(Method::GET, "/v1/export").send().await.unwrap();
    assert_eq!(test.worker(1).command(&["export"]).succeeds().len(), lines.len());
    assert!(stalled.bytes().await.is_err());
}

#[tokio::test]
async fn the_shares_of_an_export_are_of_one_snapshot_and_have_each_key_once() {
    let test = TestCluster::start().await;
    let lines = |value: u32| {
        (0..300).map(move |n| json!({"key": n.to_string(), "value": value}).to_string())
    };
    let import = |value| {
        let input = lines(value).collect::<Vec<_>>().join("\n");
        test.worker(0).command_with_input(&["import", "-"], &input).succeeds();
    };
    let get = async |worker: usize, query: &str| {
        test.worker(worker)
            .request(Method::GET, &format!("/v1/export?{query}"))
            .send()
            .await
            .unwrap()
    };
    import(1);
    // Too much for a socket's buffers, so the first share holds the snapshot until it is read.
    let ballast = |n| format!("{}\n", json!({"key": format!("z{n}"), "value": "x".repeat(60_000)}));
    let ballast: String = (0..1200).map(ballast).collect();
    test.worker(0).command_with_input(&["import", "-"], &ballast).succeeds();

    let first = get(0, "share=1/2").await;
    let rest =
        format!("share=2/2&snapshot={}", first.headers()["leaseflow-snapshot"].to_str().unwrap());
    import(2);
    let shares = [get(1, &rest).await.text().await.unwrap(), first.text().await.unwrap()];
    assert!(shares.iter().all(|share| share.lines().count() > 500));
    let mut found: Vec<_> =
        shares.iter().flat_map(|it| it.lines()).filter(|it| it.len() < 99).collect();
    let mut wanted: Vec<_> = lines(1).collect();
    found.sort();
    wanted.sort();
    assert_eq!(found, wanted);

    // Another export has its turn once the snapshot has lapsed, and then nobody can join that.
    test.worker(2).command(&["export", "--prefix", "1", "--timeout-ms", "60000"]).succeeds();
    assert_eq!(get(1, &rest).await.status(), 503);
    for query in ["share=3/2", "snapshot=1-1-1", "share=1/2&snapshot=x", "share=1/2&cursor=true"] {
        assert_eq!(get(1, query).await.status(), 400, "{query}");
    }
}

#[tokio::test]
async fn a_large_counter_stays_exact_through_import_export_backup_and_restore() {
    let test = TestCluster::start().await;
    let line = |count: &str| format!("{{\"key\":\"fees\",\"value\":{count}}}\n");
    test.worker(0).command_with_input(&["import", "-"], &line("12345678901234567890")).succeeds();
    test.worker(1).run("collect", json!({"key": "fees", "amount": 7})).await.result();
    let rounding = test.worker(2).run("increment", json!({"keys": ["fees"]})).await;
    assert!(rounding.message(409, "aborted", "exception").contains("rounded"));
    assert_eq!(test.worker(0).command(&["export"]).succeeds(), line("12345678901234567897"));

    let file = test.place.path("backup").display().to_string();
    test.worker(0).command(&["backup", &file]).succeeds();
    let (restored, _cluster, _ports) = small_cluster(&test).await;
    restored.command(&["restore", &file]).succeeds();
    assert_eq!(restored.command(&["export"]).succeeds(), line("12345678901234567897"));
}

#[tokio::test]
async fn a_backup_can_be_piped_into_a_restore() {
    let test = TestCluster::start().await;
    test.worker(0).put("piped", json!(1)).await;
    let (restored, _cluster, _ports) = small_cluster(&test).await;
    let script = r#"set -o pipefail; "$0" backup - --url "$1" | "$0" restore - --url "$2""#;
    let mut shell = Command::new("bash");
    shell.args(["-c", script, BINARY, &test.worker(0).url, &restored.url]);
    assert!(shell.current_dir(test.place.path("")).status().unwrap().success());
    assert_eq!(restored.get("piped").await, Some(json!(1)));
    assert!(!test.place.path("-").exists());
}

#[tokio::test]
async fn a_backup_reaches_whatever_its_name_stands_for_or_fails() {
    let test = TestCluster::start().await;
    test.worker(0).put("wallet", json!(500)).await;
    let scripts = [
        "mkdir disk; touch disk/old; ln -s disk/old link; lf backup link; lf restore --check disk/old",
        "ln -s disk/new dangling; lf backup dangling; lf restore --check disk/new",
        "ln -s /proc/self/fd/1 stdout; lf backup stdout | lf restore --check -",
        "lf backup /dev/fd/3 3>held; lf restore --check held",
        "! lf backup /dev/fd/3 3<>held",
        "lf backup - >>added; ! lf backup - >>added",
        "lf backup - >added; ! lf backup /dev/stdout >>added",
        "lf backup - | cat >two; lf backup - | cat >>two; ! lf restore --check two",
        "lf backup - 2>&1 | cat >noisy; lf backup - | cat >>noisy; ! lf restore --check noisy",
        "lf backup - >padded; head -c 9999 /dev/zero >>padded; lf restore --check padded",
        "! lf deployments >&-",
        "mkfifo fifo; timeout 60 \"$0\" restore --check fifo >&- 2>&- & lf backup fifo; test -p fifo; wait $!",
        "lf export >/dev/null; ! lf export >&-",
        "! lf export 1</dev/null",
        "! lf backup - >&-",
        "! lf backup stdout >&-",
    ];
    let fails = |script: &&str| {
        let (mut shell, script) =
            (Command::new("bash"), format!(r#"lf() {{ "$0" "$@"; }}; {script}"#));
        shell.args(["-eo", "pipefail", "-c", &script, BINARY]).current_dir(test.place.path(""));
        !shell.env("LEASEFLOW_URL", &test.worker(0).url).output().unwrap().status.success()
    };
    assert_eq!(scripts.into_iter().filter(fails).collect::<Vec<_>>(), [""; 0]);
}
