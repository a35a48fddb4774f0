//! `leaseflow mirror`, into a real PostgreSQL.

use std::cell::Cell;
use std::collections::BTreeSet;

use futures::future::join_all;
use leaseflow_client::unix_ms;
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::{Ports, Shard};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::lab::Lab;
use crate::backup::{audit, beside, payment};
use crate::harness::{BINARY, Finished, SDK_WORKFLOWS, eventually};

const PATIENT: &str = "--timeout-ms=300000";

struct Warehouse {
    servers: Guard,
    _rest: (TempDir, Ports),
}

impl Warehouse {
    async fn new() -> Self {
        let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(6).unwrap());
        let mut spec = Spec::new(BINARY, dir.path(), 0, 0, ports.base()).on_postgres(Some(1));
        spec.store_flags = vec!["--shared_buffers=32MB".to_owned()];
        Self { servers: Cluster::up(&spec).await.unwrap().down_on_drop(), _rest: (dir, ports) }
    }

    fn url(&self) -> String {
        Shard::all(&self.servers).next().unwrap().url()
    }

    async fn try_sql(&self, sql: &str) -> Option<String> {
        let shard = Shard::all(&self.servers).next().unwrap();
        Some(shard.primary().unwrap().sql(sql).await.ok()?.unwrap_or_default())
    }

    async fn sql(&self, sql: &str) -> String {
        eventually("an answer of PostgreSQL's", async || self.try_sql(sql).await).await
    }

    /// Spelled as an export spells them, so that no number is rounded.
    async fn rows(&self) -> String {
        self.sql(
            r#"select string_agg(concat(
                '{"key":', case when key like '␀%' then substr(key, 2) else to_json(key)::text end,
                ',"sortKey":' || nullif(sort_key, ''), ',"value":', value,
                ',"expiresAtMs":' || expires_at_ms, '}'), E'\n') from mirror.rows"#,
        )
        .await
    }

    async fn catch_up(&self, lab: &Lab, flags: &[&str]) -> Finished {
        beside(&lab.api, &[&["mirror", &self.url(), "--once", PATIENT], flags].concat()).await
    }

    async fn assert_comes_to_equal_an_export(&self, lab: &Lab, flags: &[&str]) {
        self.catch_up(lab, flags).await.succeeds();
        let (rows, export) =
            (self.rows().await, beside(&lab.api, &["export", PATIENT]).await.succeeds());
        assert_eq!(BTreeSet::from_iter(rows.lines()), BTreeSet::from_iter(export.lines()));
    }
}

#[tokio::test]
async fn a_mirror_that_is_killed_ten_times_is_always_at_a_cut_and_comes_to_equal_an_export() {
    let (lab, warehouse) = tokio::join!(Lab::archived(), Warehouse::new());
    let prefixes = ["--prefix=debit/", "--prefix=credit/", "--prefix=receipt/", "--prefix=debit/1"];
    warehouse.catch_up(&lab, &prefixes).await.succeeds();
    let (sent, is_over) = (Cell::new(0), Cell::new(false));
    let client = leaseflow_client::Client::connect([&lab.api.url]).await.unwrap();
    let pay = async |_| {
        while !is_over.get() {
            let number = sent.replace(sent.get() + 1);
            let (id, arguments) = (format!("pay-{number}"), payment(number));
            let run = async || client.run_with_id("increment", &*arguments, &*id).await.ok();
            eventually("a payment", run).await;
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    let url = warehouse.url();
    let start = || {
        lab.api.spawn(&lab.place.path(""), &[&["mirror", &url, PATIENT], &prefixes[..]].concat())
    };
    let cursor = async || warehouse.sql("select cursor from mirror.progress").await;
    let harm = async {
        // A second one must not apply anything again.
        let mut rival = Some(start());
        for round in 0..10 {
            let (mirror, before) = (start(), cursor().await);
            eventually("a commit", async || (cursor().await != before).then_some(())).await;
            audit(&warehouse.rows().await);
            assert_eq!(mirror.end_by(Signal::KILL).await.code, None);
            drop(rival.take_if(|_| round == 3));
        }
        is_over.set(true);
    };
    tokio::join!(harm, join_all((0..4).map(pay)));
    warehouse.assert_comes_to_equal_an_export(&lab, &prefixes).await;
    let counts = "select concat_ws(' ', count(*), count(distinct id), count(distinct (id, key))) from mirror.changes";
    assert_eq!(warehouse.sql(counts).await, format!("{0} {1} {0}", 3 * sent.get(), sent.get()));
    warehouse.catch_up(&lab, &[]).await.fails_saying("it mirrors the prefixes");
}

#[tokio::test]
async fn a_mirror_has_every_kind_of_key_by_the_export_and_by_the_feed_and_records_a_gap() {
    let (lab, warehouse) = tokio::join!(Lab::new(), Warehouse::new());
    warehouse.catch_up(&lab, &[]).await.fails_saying("the archive is off");
    lab.archive(&["start", &lab.url]).await.succeeds();
    beside(&lab.api, &["deploy", SDK_WORKFLOWS, "--allow-removing"]).await.succeeds();
    let commit = async |calls: Value| {
        let result = lab.api.run("calls", calls).await.result().to_string();
        assert!(!result.contains("Error"), "{result}");
    };
    let far = json!({"expiresAtMs": 8_640_000_000_000_000_u64});
    for way in ["exported", "fed"] {
        let key = |name| format!("{way}:{name}");
        let lines = [
            ("huge", "12345678901234567891.00"),
            ("hundred", "1e2"),
            ("rate", r#"{"of":[0.10,"1.0\"\u0000"]}"#),
            (r"nul\u0000", "null"),
        ];
        let lines =
            lines.map(|(name, value)| format!(r#"{{"key":"{}","value":{value}}}"#, key(name)));
        lab.api.command_with_input(&["import", "-", PATIENT], &lines.join("\n")).succeeds();
        commit(json!([
            ["add", key("fees"), 9_007_199_254_740_991_u64],
            ["put", key("gone"), 1],
            ["put", key("brief"), 1, {"ttlMs": 2000}],
            ["put", key("hold"), 1, far],
            ["put", key("freed"), 1, far],
            ["sorted.put", key("book"), [1, "a"], 1],
            ["sorted.put", key("book"), [2.5], 2],
        ]))
        .await;
        warehouse.catch_up(&lab, &[]).await.succeeds();
        for name in ["huge", "hundred", "fees", "fees", "fees", "hold"] {
            commit(json!([["add", key(name), 1]])).await;
        }
        commit(json!([
            ["take", key("hundred"), 7],
            ["delete", key("gone")],
            ["expire", key("freed"), null],
            ["sorted.delete", key("book"), [2.5]],
        ]))
        .await;
    }
    // No read may delete the last one, which the feed would tell.
    let passed_ms = unix_ms() + 4000;
    eventually("a deadline passes", async || (lab.pay().await > passed_ms).then_some(())).await;
    warehouse.assert_comes_to_equal_an_export(&lab, &[]).await;

    lab.archive(&["stop"]).await.succeeds();
    commit(json!([["delete", "fed:rate"], ["add", "fed:brief", 3]])).await;
    lab.archive(&["start", &lab.url]).await.succeeds();
    warehouse.assert_comes_to_equal_an_export(&lab, &[]).await;
    let gaps = "select string_agg(reason, '; ') from mirror.gaps where since < until";
    assert_eq!(warehouse.sql(gaps).await, "the archive was stopped");

    warehouse
        .sql("update mirror.progress set cursor = '1-20000000000-0-0'; delete from mirror.rows")
        .await;
    warehouse.assert_comes_to_equal_an_export(&lab, &[]).await;
    assert!(warehouse.sql(gaps).await.ends_with("its cursor was no longer kept"));
    let absent = format!("{}-absent", warehouse.url());
    beside(&lab.api, &["mirror", &absent, PATIENT]).await.fails_saying("does not exist");
}

#[tokio::test]
async fn a_mirror_that_loads_amid_payments_logs_only_whole_ones() {
    let (lab, warehouse) = tokio::join!(Lab::archived(), Warehouse::new());
    let prefixes = ["--prefix=debit/", "--prefix=credit/", "--prefix=receipt/"];
    let client = leaseflow_client::Client::connect([&lab.api.url]).await.unwrap();
    let (sent, is_over) = (Cell::new(0), Cell::new(false));
    let pay = async || {
        let number = sent.replace(sent.get() + 1);
        let (id, arguments) = (format!("pay-{number}"), payment(number));
        let run = async || client.run_with_id("increment", &*arguments, &*id).await.ok();
        eventually("a payment", run).await;
    };
    let paying = async {
        while !is_over.get() {
            pay().await;
        }
        pay().await;
    };
    let loading = async {
        warehouse.catch_up(&lab, &prefixes).await.succeeds();
        is_over.set(true);
    };
    tokio::join!(paying, loading);
    warehouse.assert_comes_to_equal_an_export(&lab, &prefixes).await;
    let shapes = "select string_agg(distinct shape, ',') from (
        select concat(count(*), ' ', count(distinct cursor)) shape from mirror.changes group by id) it";
    assert_eq!(warehouse.sql(shapes).await, "3 1");

    warehouse.sql("drop table mirror.rows, mirror.gaps").await;
    warehouse.assert_comes_to_equal_an_export(&lab, &prefixes).await;
}

/// A real one in transaction mode, whose clients all share one session.
async fn pooler(
    warehouse: &Warehouse,
    folder: &TempDir,
    port: u16,
) -> (tokio::process::Child, String) {
    let server: tokio_postgres::Config = warehouse.url().parse().unwrap();
    let primary = Shard::all(&warehouse.servers).next().unwrap().primary().unwrap().url.clone();
    let primary: tokio_postgres::Config = primary.parse().unwrap();
    let (user, database) = (server.get_user().unwrap(), server.get_dbname().unwrap());
    let settings = format!(
        "[databases]\n{database} = host=127.0.0.1 port={} user={user}\n[pgbouncer]\nlisten_addr = 127.0.0.1\n\
         listen_port = {port}\nunix_socket_dir =\nauth_type = any\npool_mode = transaction\ndefault_pool_size = 1\n\
         ignore_startup_parameters = options\n",
        primary.get_ports()[0]
    );
    let path = folder.path().join("pgbouncer.ini");
    std::fs::write(&path, settings).unwrap();
    let mut command = tokio::process::Command::new("pgbouncer");
    command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
    command.args(rustix::process::geteuid().is_root().then_some("--user=nobody"));
    let running = command.arg("--quiet").arg(path).kill_on_drop(true).spawn().unwrap();
    (running, format!("postgres://{user}@127.0.0.1:{port}/{database}?sslmode=disable"))
}

#[tokio::test]
async fn mirrors_behind_a_pooler_keep_to_their_own_tables_and_leave_no_setting_for_its_other_clients()
 {
    let (lab, warehouse) = tokio::join!(Lab::archived(), Warehouse::new());
    let (folder, ports) = (TempDir::new().unwrap(), Ports::reserve(1).unwrap());
    let (_pooler, url) = pooler(&warehouse, &folder, ports.base()).await;
    let mirror = async |name: &str| {
        let flags = [format!("--schema={name}"), format!("--prefix={name}/")];
        beside(&lab.api, &["mirror", &url, "--once", PATIENT, &flags[0], &flags[1]])
            .await
            .succeeds();
    };
    for number in 0..2 {
        lab.api
            .run("increment", serde_json::from_str::<Value>(&payment(number)).unwrap())
            .await
            .result();
        tokio::join!(mirror("debit"), mirror("credit"));
    }
    for name in ["debit", "credit"] {
        let kinds =
            format!("select string_agg(distinct split_part(key, '/', 1), ',') from {name}.rows");
        assert_eq!(warehouse.sql(&kinds).await, name);
    }
    let other = leaseflow_postgres::PlainConnection::open(&url).await.unwrap();
    let path: String = other.query_typed_one("show search_path", &[]).await.unwrap().get(0);
    assert_eq!(path, r#""$user", public"#);
}

#[tokio::test]
async fn a_mirror_that_runs_once_takes_nothing_from_a_primary_that_was_replaced() {
    let (lab, warehouse) = tokio::join!(Lab::archived(), Warehouse::new());
    warehouse.catch_up(&lab, &[]).await.succeeds();
    let cursor = warehouse.sql("select cursor from mirror.progress").await;
    lab.pay().await;
    std::fs::write(lab.place.path("archive/promoted"), "a standby").unwrap();
    let readiness = async || lab.api.request(reqwest::Method::GET, "/readyz").send().await.ok();
    eventually("the claim", async || readiness().await.filter(|it| it.status() == 503)).await;
    let once = ["mirror", &warehouse.url(), "--once", "--timeout-ms=3000"];
    assert_eq!(beside(&lab.api, &once).await.code, Some(1));
    assert_eq!(warehouse.sql("select cursor from mirror.progress").await, cursor);
}
