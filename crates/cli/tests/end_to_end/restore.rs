//! A `restore` that is interrupted, repeated, or aimed at a cluster in use.

use std::fs;
use std::time::Duration;

use leaseflow_client::{Client, DeployOptions, Value, unix_ms};
use leaseflow_cluster::{Cluster, Guard, Role, Spec};
use leaseflow_harness::Ports;
use leaseflow_protocol::backup::{Reader, Section, Writer};
use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;

use crate::going_back::{on_postgres, run};
use crate::harness::{Api, BINARY, Finished, Place, Reply, WORKFLOWS, eventually};
use crate::proxy::{Proxy, Way};

const TIMERS: &str = r#"
    import { workflow } from "leaseflow";
    export const close = workflow({ run: (tx) => tx.put("closed", true) });
    export const review = workflow({
      run: (tx, { afterMs = 0 }) => tx.schedule("close", {}, { afterMs, id: "close" }),
    });"#;

/// One worker and one store node.
struct Small<'a> {
    api: Api,
    place: &'a Place,
    _held: (Guard, Ports),
}

impl<'a> Small<'a> {
    async fn new(place: &'a Place) -> Self {
        Self::with(place, &[]).await
    }

    async fn with(place: &'a Place, flags: &[&str]) -> Self {
        let ports = Ports::reserve(Spec::port_count(1, 1)).unwrap();
        let dir = place.path(&leaseflow_client::new_id().name);
        let mut spec = Spec::new(BINARY, dir, 1, 1, ports.base());
        spec.worker_flags.extend(flags.iter().map(|flag| flag.to_string()));
        let cluster = Cluster::up(&spec).await.unwrap();
        let api = Api::new(cluster.worker_urls().remove(0));
        Self { api, place, _held: (cluster.down_on_drop(), ports) }
    }

    /// With code, a wallet and the id that made it, all of which are saved as `monday`.
    async fn backed_up(place: &'a Place) -> Self {
        let small = Self::new(place).await;
        small.deploy().await;
        small.api.run_as("first-id", "put", r#"{"key":"wallet","value":100}"#).await.result();
        small.run(&["backup", "monday"]).await.succeeds();
        small
    }

    async fn deploy(&self) {
        let module = self.place.write("code.ts", &format!("export * from {WORKFLOWS:?};{TIMERS}"));
        self.run(&["deploy", &module]).await.succeeds();
    }

    async fn run(&self, arguments: &[&str]) -> Finished {
        self.api.spawn(&self.place.path(""), arguments).finished().await
    }

    /// Kills a restore as it sends `trigger`, which never arrives.
    async fn abandon_restore(&self, file: &str, trigger: &str) {
        let proxy = Proxy::holding(&self.api, Way::Up, trigger).await;
        let restore = proxy.api.spawn(&self.place.path(""), &["restore", file, "--parallel=1"]);
        proxy.wait_until_holding().await;
        restore.end_by(Signal::KILL).await;
    }
}

/// Adds sections to `monday`, just before its end.
fn amend(place: &Place, sections: impl IntoIterator<Item = Section>) {
    let old = fs::read(place.path("monday")).unwrap();
    let (mut reader, mut writer) = (Reader::new(&old[..]).unwrap(), Writer::default());
    let mut new = Vec::new();
    let end = loop {
        match reader.section().unwrap() {
            end @ Section::End(_) => break end,
            section => writer.write(&section, &mut new),
        }
    };
    sections.into_iter().chain([end]).for_each(|section| writer.write(&section, &mut new));
    fs::write(place.path("monday"), new).unwrap();
}

/// Its value is spelled out, as the first version of the queues' format has it.
fn queue_key(name: &str, value: &[u8]) -> Section {
    Section::Queues(vec![(name.to_owned(), Value::from(value))])
}

#[tokio::test]
async fn a_used_cluster_is_refused_though_it_has_no_keys_left() {
    let place = Place::new().await;
    let used = Small::backed_up(&place).await;
    used.api.run("remove", json!({"key": "wallet"})).await.result();
    assert_eq!(used.run(&["export"]).await.succeeds(), "");
    used.run(&["restore", "monday"]).await.fails_saying("has data");
    assert_eq!(used.api.get("wallet").await, None);
}

/// It passes the limit on memory, since whether it passed that on time would depend on the machine.
#[tokio::test]
async fn accepted_code_is_restored_and_rolled_back_to_though_it_would_now_fail_its_trial() {
    let place = Place::new().await;
    // Each thread loads a copy, so by default a deploy would fill gigabytes on a large machine.
    let flags = ["--threads=1"];
    let old = Small::with(&place, &flags).await;
    let table = "export const table = new Uint8Array(80 << 20);";
    let module = place.write("large.ts", &format!("{TIMERS}{table}"));
    old.run(&["deploy", &module]).await.fails_saying("memory");
    let bundle = leaseflow_runtime::compile(module.as_ref()).unwrap().encode().to_vec();
    let options = DeployOptions { was_accepted: true, ..DeployOptions::default() };
    Client::connect([&old.api.url]).await.unwrap().deploy(bundle, &options).await.unwrap();
    old.run(&["backup", "monday"]).await.succeeds();
    drop(old);

    let new = Small::with(&place, &flags).await;
    new.run(&["restore", "monday"]).await.succeeds();
    new.run(&["rollback", "1"]).await.succeeds();
    new.api.run("close", json!({})).await.result();
}

#[tokio::test]
async fn nothing_can_use_a_cluster_whose_restore_has_stopped() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    // Before the wallet is loaded, and after.
    for trigger in ["wallet", "first-id"] {
        let new = Small::new(&place).await;
        new.abandon_restore("monday", trigger).await;
        new.deploy().await;
        let put = new.api.request(Method::POST, "/v1/workflows/put");
        let put = Reply::to(put.body(r#"{"key":"wallet","value":300}"#)).await;
        assert!(put.message(503, "refused", "unavailable").contains("has not ended"));
        assert_eq!(Reply::to(new.api.request(Method::GET, "/v1/keys/wallet")).await.status, 503);
        new.run(&["restore", "monday"]).await.succeeds();
        assert_eq!(new.api.get("wallet").await, Some(json!(100)));
    }
}

#[tokio::test]
async fn no_backup_is_taken_of_half_a_restore_unless_that_is_given_up() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    let whole = fs::read(place.path("monday")).unwrap();
    // With nothing loaded, with the wallet but not its id, and with all but the code.
    for trigger in ["wallet", "first-id", "POST /v1/deployments"] {
        let new = Small::new(&place).await;
        new.abandon_restore("monday", trigger).await;
        new.run(&["backup", "monday"]).await.fails_saying("restore --abandon");
        assert_eq!(fs::read(place.path("monday")).unwrap(), whole);
        new.run(&["restore", "monday"]).await.succeeds();
        new.run(&["restore", "--abandon"]).await.succeeds();
        new.run(&["restore", "monday"]).await.succeeds();
        new.run(&["backup", "tuesday"]).await.succeeds();
    }

    let new = Small::new(&place).await;
    let proxy = Proxy::holding(&new.api, Way::Up, "first-id").await;
    let restore = proxy.api.spawn(&place.path(""), &["restore", "monday", "--parallel=1"]);
    proxy.wait_until_holding().await;
    new.run(&["restore", "--abandon"]).await.succeeds();
    proxy.release().await;
    restore.finished().await.fails_saying("was abandoned");
    new.run(&["restore", "monday"]).await.fails_saying("was abandoned");
    let saved = new.run(&["backup", "tuesday"]).await;
    assert!(saved.stderr.contains("saved 1 keys and 0 ids"), "{saved:?}");
}

/// Another run has begun the load again, so its batches are taken as if nothing had happened.
#[tokio::test]
async fn a_restore_that_is_kept_closed_fails_if_the_store_has_gone_back_beneath_it() {
    let (_dir, test, url) = on_postgres().await;
    let (place, api, dump) = (&test.place, test.worker(0), test.place.write("dump.sql", ""));
    drop(Small::backed_up(place).await);
    let restore_until = async |trigger| {
        let proxy = Proxy::holding(api, Way::Up, trigger).await;
        let arguments = ["restore", "monday", "--parallel=1", "--keep-closed"];
        let restore = proxy.api.spawn(&place.path(""), &arguments);
        proxy.wait_until_holding().await;
        (restore, proxy)
    };
    restore_until("wallet").await.0.end_by(Signal::KILL).await;
    run("pg_dump", &["--schema=leaseflow", "--file", &dump, &url]);
    let (restore, proxy) = restore_until("first-id").await;
    eventually("a turn between the workers' locks", async || {
        test.cluster.with_role(Role::Store).next()?.sql("drop schema leaseflow cascade").await.ok()
    })
    .await;
    run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", &dump, &url]);
    eventually("the load to be in doubt", async || {
        let view = Client::connect([&api.url]).await.ok()?.view().await.ok()?;
        view.load.filter(|load| load.is_in_doubt())
    })
    .await;
    restore_until("wallet").await.0.end_by(Signal::KILL).await;
    proxy.release().await;
    restore.finished().await.fails_saying("may have lost some of this restore");
}

#[tokio::test]
async fn a_restore_that_is_kept_closed_fails_if_another_has_opened_the_cluster() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    let new = Small::new(&place).await;
    let proxy = Proxy::holding(&new.api, Way::Up, "first-id").await;
    let restore = proxy.api.spawn(&place.path(""), &["restore", "monday", "--keep-closed"]);
    proxy.wait_until_holding().await;
    new.run(&["restore", "monday"]).await.succeeds();
    proxy.release().await;
    restore.finished().await.fails_saying("open already");
}

#[tokio::test]
async fn a_backup_of_a_cluster_that_awaits_its_restore_replaces_none_that_has_more() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    let whole = fs::read(place.path("monday")).unwrap();
    let older = [b"leaseflow backup 1\n", &whole[19..]].concat();
    fs::write(place.path("older"), &older).unwrap();
    let new = Small::new(&place).await;
    fs::write(place.path("new"), "").unwrap();
    for has_code in [false, true] {
        if has_code {
            new.deploy().await;
        }
        for (name, bytes) in [("monday", &whole), ("older", &older)] {
            new.run(&["backup", name]).await.fails_saying("this cluster has no data");
            assert_eq!(&fs::read(place.path(name)).unwrap(), bytes);
        }
        // Nothing is lost with these.
        new.run(&["backup", "new"]).await.succeeds();
        new.run(&["backup", "new"]).await.succeeds();
    }
    let bare = Small::new(&place).await;
    bare.run(&["backup", "new"]).await.fails_saying("this cluster has no data");
    new.run(&["restore", "monday"]).await.succeeds();
    new.run(&["backup", "monday"]).await.succeeds();
}

#[tokio::test]
async fn nor_does_it_once_a_few_clients_have_come_too_soon() {
    let place = Place::new().await;
    let old = Small::new(&place).await;
    old.deploy().await;
    for number in 0..21 {
        old.api.call(Method::POST, &format!("/v1/outcomes/{number}/cancel")).await;
    }
    old.run(&["backup", "ids"]).await.succeeds();
    drop(old);
    let old = Small::new(&place).await;
    old.deploy().await;
    for number in 0..11 {
        old.api.put(&number.to_string(), json!(100)).await;
    }
    old.run(&["backup", "keys"]).await.succeeds();
    drop(old);
    let new = Small::new(&place).await;
    let assert_replaces_neither = async || {
        for name in ["keys", "ids"] {
            let whole = fs::read(place.path(name)).unwrap();
            new.run(&["backup", name]).await.fails_saying("or far less");
            assert_eq!(fs::read(place.path(name)).unwrap(), whole);
        }
        new.run(&["backup", "new"]).await.succeeds();
    };
    new.deploy().await;
    new.api.call(Method::POST, "/v1/outcomes/early/cancel").await;
    assert_replaces_neither().await;
    new.api.put("wallet", json!(0)).await;
    assert_replaces_neither().await;
    // One that has only shrunk is in use.
    new.api.put("purse", json!(0)).await;
    new.run(&["backup", "keys"]).await.succeeds();
}

#[tokio::test]
async fn a_restore_that_wakes_in_a_cluster_in_use_overwrites_nothing() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    for (other, deletes) in [("monday", false), ("monday", true), ("--abandon", true)] {
        let new = Small::new(&place).await;
        new.deploy().await;
        let proxy = Proxy::holding(&new.api, Way::Up, "wallet").await;
        let restore = proxy.api.spawn(&place.path(""), &["restore", "monday"]);
        proxy.wait_until_holding().await;
        new.run(&["restore", other]).await.succeeds();
        new.api.put("wallet", json!(300)).await;
        if deletes {
            new.api.run("remove", json!({"key": "wallet"})).await.result();
        }
        proxy.release().await;
        assert_eq!(restore.finished().await.code, Some((other == "--abandon").into()));
        assert_eq!(new.api.get("wallet").await, (!deletes).then(|| json!(300)));
    }
}

#[tokio::test]
async fn of_restores_at_once_those_of_just_one_backup_succeed() {
    let place = Place::new().await;
    let old = Small::backed_up(&place).await;
    old.api.put("wallet", json!(200)).await;
    old.run(&["backup", "tuesday"]).await.succeeds();
    let new = Small::new(&place).await;
    new.abandon_restore("monday", "wallet").await;
    let restores = ["monday", "tuesday", "tuesday"]
        .map(|day| new.api.spawn(&place.path(""), &["restore", day]));
    let mut codes = Vec::new();
    for restore in restores {
        codes.push(restore.finished().await.code.unwrap());
    }
    let wallet = new.api.get("wallet").await.unwrap();
    assert!(
        codes == [0, 1, 1] && wallet == 100 || codes == [1, 0, 0] && wallet == 200,
        "{codes:?}"
    );
}

#[tokio::test]
async fn a_backup_is_restored_from_a_pipe_that_is_named() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    let new = Small::new(&place).await;
    let mut shell = std::process::Command::new("bash");
    shell.args(["-c", r#""$0" restore <(cat monday) --url "$1""#, BINARY, &new.api.url]);
    assert!(shell.current_dir(place.path("")).status().unwrap().success());
    assert_eq!(new.api.get("wallet").await, Some(json!(100)));
}

#[tokio::test]
async fn no_timer_runs_before_the_markers_of_the_others_are_back() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    // One timer that is due, with the id "due" and the workflow "review".
    let chunk = b"\x01\x01\x00\x00\x11\x01\x03due\x00\x00\x06review\x02{}";
    amend(&place, [queue_key("c/#timers/1", chunk), queue_key("t/close", b"\x01\x7f")]);
    let new = Small::new(&place).await;
    let proxy = Proxy::holding(&new.api, Way::Up, "iclose").await;
    let restore = proxy.api.spawn(&place.path(""), &["restore", "monday", "--parallel=1"]);
    proxy.wait_until_holding().await;
    // Time enough for a timer to run too soon, on most machines.
    let pause = || tokio::time::sleep(Duration::from_millis(700));
    pause().await;
    proxy.release().await;
    restore.finished().await.succeeds();
    let status = async |id| new.api.call(Method::GET, &format!("/v1/outcomes/{id}")).await.status;
    eventually("the timer", async || (status("due").await == 200).then_some(())).await;
    pause().await;
    assert_eq!(status("close").await, 404);
}

#[tokio::test]
async fn a_restore_that_wakes_in_a_cluster_in_use_sets_no_id_window_and_deploys_nothing() {
    let place = Place::new().await;
    let old = Small::backed_up(&place).await;
    old.run(&["id-window", "1h", "--yes"]).await.succeeds();
    old.run(&["backup", "monday"]).await.succeeds();
    let new = Small::new(&place).await;
    let proxy = Proxy::holding(&new.api, Way::Up, "wallet").await;
    let restore = proxy.api.spawn(&place.path(""), &["restore", "monday"]);
    proxy.wait_until_holding().await;
    new.run(&["restore", "monday"]).await.succeeds();
    new.run(&["id-window", "--forever"]).await.succeeds();
    proxy.release().await;
    restore.finished().await.succeeds();
    let view = Client::connect([&new.api.url]).await.unwrap().view().await.unwrap();
    assert_eq!((view.id_window.length_ms, view.deployment.0), (None, 1));
}

#[tokio::test]
async fn a_restore_goes_on_after_an_id_window_and_keeps_what_was_set_since() {
    let place = Place::new().await;
    let old = Small::backed_up(&place).await;
    old.api.run("review", json!({"afterMs": 3_600_000})).await.result();
    old.run(&["id-window", "1h", "--yes"]).await.succeeds();
    old.run(&["backup", "monday"]).await.succeeds();
    let new = Small::new(&place).await;
    new.abandon_restore("monday", "#timers").await;
    new.deploy().await;
    new.run(&["id-window", "1s", "--yes"]).await.succeeds();
    let client = Client::connect([&new.api.url]).await.unwrap();
    let now_ms = unix_ms();
    let is_forgotten =
        async || (client.view().await.ok()?.forget_ids_before_ms > now_ms).then_some(());
    eventually("every id is forgotten", is_forgotten).await;

    new.run(&["restore", "monday"]).await.succeeds();
    new.run(&["backup", "tuesday"]).await.succeeds();
    assert!(String::from_utf8_lossy(&fs::read(place.path("tuesday")).unwrap()).contains("#timers"));
    assert!(new.run(&["id-window"]).await.succeeds().contains("kept for 1s"));
    assert_eq!(client.deployments().await.unwrap().deployments.len(), 1);
}

#[tokio::test]
async fn a_restore_keeps_an_id_window_that_was_set_before_it_came_to_its_own() {
    let place = Place::new().await;
    let old = Small::backed_up(&place).await;
    old.run(&["id-window", "1h", "--yes"]).await.succeeds();
    old.run(&["backup", "monday"]).await.succeeds();
    let new = Small::new(&place).await;
    new.abandon_restore("monday", "PUT /v1/id-window").await;
    new.run(&["id-window", "5h", "--yes"]).await.succeeds();
    new.run(&["restore", "monday"]).await.succeeds();
    let window =
        Client::connect([&new.api.url]).await.unwrap().status().await.unwrap().view.id_window;
    assert_eq!(window.length_ms, Some(5 * 3_600_000));
    assert!(window.horizon_ms > unix_ms() - 2 * 3_600_000, "the backup's horizon holds too");
}

#[tokio::test]
async fn a_restore_that_wakes_after_another_has_ended_leaves_the_id_window_alone() {
    let place = Place::new().await;
    let (old, new) = tokio::join!(Small::backed_up(&place), Small::new(&place));
    old.run(&["id-window", "1h", "--yes"]).await.succeeds();
    old.run(&["backup", "monday"]).await.succeeds();
    let proxy = Proxy::holding(&new.api, Way::Up, "PUT /v1/id-window").await;
    let late = proxy.api.spawn(&place.path(""), &["restore", "monday"]);
    proxy.wait_until_holding().await;
    new.run(&["restore", "monday"]).await.succeeds();
    new.run(&["id-window", "--forever"]).await.succeeds();
    proxy.release().await;
    late.finished().await.succeeds();
    let view = Client::connect([&new.api.url]).await.unwrap().view().await.unwrap();
    assert_eq!(view.id_window.length_ms, None);
}

#[tokio::test]
async fn a_backup_passes_its_check_only_if_it_can_be_restored() {
    let place = Place::new().await;
    drop(Small::backed_up(&place).await);
    // Over a mebibyte of links, as a restore once left them, and then the event 7 for topic "t".
    let (link, event) = (b"\x01\x01t\x01\x00\x05\x00\x01", b"\x00\x01t\x00\x017");
    amend(&place, [queue_key("o/1/0", &[b"\x01", &link.repeat(140_000)[..], event].concat())]);
    let new = Small::new(&place).await;
    new.run(&["restore", "monday"]).await.succeeds();
    let receive = new.api.request(Method::POST, "/v1/topics/t/receive").body(r#"{"waitMs":100}"#);
    let received =
        async || new.api.settle(receive.try_clone()?).await.body["events"].get(0).cloned();
    assert_eq!(eventually("the event", received).await["value"], 7);

    amend(&place, [Section::Keys(vec![("key".into(), "not JSON".into())])]);
    new.run(&["restore", "--check", "monday"]).await.fails_saying("cannot be restored");
}

#[tokio::test]
async fn code_that_is_deployed_while_the_backups_is_on_its_way_stays() {
    let place = Place::new().await;
    let (_old, new) = (Small::backed_up(&place).await, Small::new(&place).await);
    let proxy = Proxy::holding(&new.api, Way::Up, "POST /v1/deployments").await;
    let restore = proxy.api.spawn(&place.path(""), &["restore", "monday"]);
    proxy.wait_until_holding().await;
    new.run(&["deploy", WORKFLOWS, "--message=mended"]).await.succeeds();
    proxy.release().await;
    restore.finished().await.succeeds();
    let listed = new.run(&["deployments"]).await.succeeds();
    assert!(listed.lines().nth(1).unwrap().ends_with("mended"), "{listed}");
}

#[tokio::test]
async fn each_does_not_take_a_closed_clusters_keys_for_all_that_there_are() {
    let place = Place::new().await;
    let (_source, target) = (Small::backed_up(&place).await, Small::new(&place).await);
    target.abandon_restore("monday", "wallet").await;
    let each = ["each", "wallet", "--run=remove", "--timeout-ms=2000", "--url", &target.api.url];
    let ended = crate::harness::leaseflow(&place.path(""), &each);
    assert_eq!(ended.code, Some(1), "{ended:?}");
}

#[tokio::test]
async fn a_deployments_dead_letters_are_not_those_of_its_namesake_before_a_restore() {
    let place = Place::new().await;
    let (source, target) = (Small::backed_up(&place).await, Small::new(&place).await);
    source.deploy().await;
    source.api.run_as("earlier", "review", "null").await.message(409, "aborted", "exception");
    source.run(&["backup", "tuesday"]).await.succeeds();
    target.run(&["restore", "tuesday"]).await.succeeds();
    target.deploy().await;
    target.api.run_as("later", "review", "null").await.message(409, "aborted", "exception");
    let listed = target.run(&["dead-letters", "--deployment=2"]).await.succeeds();
    assert!(listed.contains("later") && !listed.contains("earlier"), "{listed}");
    assert_eq!(target.run(&["dead-letters"]).await.succeeds().lines().count(), 2);
}
