//! What earlier releases stored opens whole. `tools/fixtures` saved it, and it never changes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use futures::{StreamExt, stream};
use leaseflow_client::Credentials;
use leaseflow_cluster::postgres::find_program;
use leaseflow_cluster::{Cluster, Guard, Role, Spec};
use leaseflow_protocol::version::ClusterVersion;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::harness::{Api, BINARY, Finished, Place, Reply, eventually, leaseflow};

#[derive(Deserialize)]
struct Expected {
    answers: Vec<Answer>,
    opening: BTreeMap<String, Value>,
    constants: BTreeMap<String, Value>,
    tokens: BTreeMap<String, String>,
    issuer: Option<String>,
    #[serde(default)]
    has_trial: bool,
    /// The lines of an export that have a deadline or a sort key.
    #[serde(default)]
    layered: Vec<Value>,
    /// How many of the answers an archive is sure to have, and its feed until then.
    #[serde(default)]
    archived: usize,
    #[serde(default)]
    feed: String,
}

#[derive(Deserialize)]
struct Answer {
    id: String,
    first_sent: u64,
    workflow: String,
    arguments: String,
    text: String,
}

struct Fixture {
    expected: Expected,
    place: Place,
}

/// A worker that serves a fixture, with a token that may do anything if it needs one.
struct Served<'a> {
    fixture: &'a Fixture,
    api: Api,
    credentials: Credentials,
}

impl Fixture {
    async fn unpack(name: &str) -> Self {
        let place = Place::with_ports(2 * Spec::port_count(3, 3)).await;
        let archive = format!("{}/tests/fixtures/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--no-same-owner", "--xz", "--file", &archive]);
        assert!(tar.current_dir(place.path("")).status().unwrap().success());
        let expected = serde_json::from_slice(&fs::read(place.path("expected.json")).unwrap());
        Self { expected: expected.unwrap(), place }
    }

    /// Its own `cluster.json`, with only the paths and the ports changed, and new certificates.
    fn move_cluster(&self, folder: &str, base_port: u16) -> Guard {
        let home = self.place.path(folder);
        let mut text = fs::read_to_string(home.join("cluster.json")).unwrap();
        let spec = &serde_json::from_str::<Value>(&text).unwrap()["spec"];
        let old = |name: &str| spec[name].as_str().unwrap();
        let markers = format!(
            "/dev/shm/leaseflow-{:016x}",
            std::process::id() as u64 * 65_536 + u64::from(base_port)
        );
        text = text.replace(old("binary"), BINARY).replace(old("dir"), home.to_str().unwrap());
        text = text.replace(&format!("/dev/shm/leaseflow-{}", old("nonce")), &markers);
        for offset in 0..Spec::port_count(3, 3) as u64 {
            let [old, new] = [spec["base_port"].as_u64().unwrap(), base_port.into()];
            // The NUL keeps a new port from being taken for an old one.
            text = text.replace(&format!(":{}", old + offset), &format!(":\0{}", new + offset));
        }
        fs::write(home.join("cluster.json"), text.replace('\0', "")).unwrap();

        let cluster = Cluster::open(&home).unwrap().down_on_drop();
        if let Some(token) = self.expected.tokens.get("owner") {
            for node in cluster.nodes() {
                leaseflow(&home, &["certs", "issue", &format!("{}=127.0.0.1", node.name)])
                    .succeeds();
            }
            leaseflow(&home, &["certs", "issue", "operator"]).succeeds();
            fs::write(cluster.token_file(), token).unwrap();
        }
        for node in cluster.with_role(Role::Store) {
            let marker = PathBuf::from(format!("{markers}-{}", node.name));
            fs::create_dir(&marker).unwrap();
            for file in fs::read_dir(home.join("markers").join(&node.name)).unwrap().flatten() {
                fs::copy(file.path(), marker.join(file.file_name())).unwrap();
            }
        }
        cluster
    }

    fn served_at(&self, url: &str, ca: Option<PathBuf>) -> Served<'_> {
        let token = self.expected.tokens.get("owner").cloned();
        let credentials = Credentials { token, ca, ..Credentials::default() };
        Served { fixture: self, api: Api::with(url.to_owned(), &credentials), credentials }
    }

    async fn served_by(&self, cluster: &Cluster) -> Served<'_> {
        let served = self.served_at(&cluster.worker_urls()[0], cluster.credentials().ca);
        served.await_ready().await;
        served
    }
}

impl Served<'_> {
    async fn await_ready(&self) {
        eventually("a worker to be ready", async || {
            let answer = self.api.request(Method::GET, "/readyz").send().await.ok()?;
            answer.status().is_success().then_some(())
        })
        .await;
    }

    fn command(&self, arguments: &[&str]) -> Finished {
        let Credentials { token, ca, .. } = &self.credentials;
        let mut arguments = Vec::from_iter(arguments.iter().map(|word| word.to_string()));
        arguments.push(format!("--url={}", self.api.url));
        arguments.extend(token.iter().map(|token| format!("--token={token}")));
        arguments.extend(ca.iter().map(|ca| format!("--ca={}", ca.display())));
        leaseflow(&self.fixture.place.path(""), &arguments)
    }

    async fn send(&self, api: &Api, answer: &Answer) -> Reply {
        let request = api.request(Method::POST, &format!("/v1/workflows/{}", answer.workflow));
        let request = request.header("idempotency-key", &answer.id).body(answer.arguments.clone());
        api.settle(request.header("leaseflow-first-sent", answer.first_sent)).await
    }

    /// The plain values. The other lines must be as they were saved.
    fn export(&self) -> BTreeMap<String, Value> {
        let text = self.command(&["export"]).succeeds();
        let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let (mut layered, plain): (Vec<_>, Vec<_>) =
            lines.partition(|line| line.get("sortKey").or(line.get("expiresAtMs")).is_some());
        layered.sort_by_key(|line| line["sortKey"][0].as_u64());
        assert!(layered == self.fixture.expected.layered);
        let entry =
            |line: &Value| (line["key"].as_str().unwrap().to_owned(), line["value"].clone());
        plain.iter().map(entry).collect()
    }

    /// Every answer is repeated, every timer runs once, every event comes, and the books balance.
    async fn assert_whole(&self) {
        let expected = &self.fixture.expected;
        let repeats = stream::iter(&expected.answers).for_each_concurrent(16, async |answer| {
            let reply = self.send(&self.api, answer).await;
            assert_eq!((&reply.text, reply.replayed), (&answer.text, true), "{}", answer.id);
        });
        repeats.await;
        let arguments = r#"{"from": "account:1", "to": "account:2", "cents": 5, "reminderMs": 0}"#;
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis().to_string();
        self.command(&["run", "transfer", arguments, "--id=new", "--first-sent", &now_ms])
            .succeeds();

        if !expected.layered.is_empty() {
            self.command(&["run", "sell", "3"]).succeeds();
            assert!(self.command(&["run", "ledger"]).succeeds().contains(r#""result":400}"#));
        }

        // A request that was never answered may have committed too.
        let mut receipts = self.export();
        let mut sales = receipts.clone();
        sales.retain(|key, _| key.starts_with("sale:"));
        receipts.retain(|key, _| key.starts_with("receipt:"));
        let ids = BTreeSet::from_iter(receipts.keys().map(|key| &key["receipt:".len()..]));
        for answer in expected.answers.iter().filter(|answer| answer.workflow == "transfer") {
            assert_eq!(ids.contains(&*answer.id), answer.text.contains("committed"));
        }
        for answer in expected.answers.iter().filter(|answer| answer.workflow == "sell") {
            assert_eq!(sales[&format!("sale:{}", answer.id)].to_string(), answer.arguments);
        }
        let mut books = expected.opening.clone();
        if let Some(till) = books.get_mut("till") {
            till["cents"] = sales.values().map(|it| it.as_i64().unwrap()).sum::<i64>().into();
        }
        books.extend(sales);
        for (id, receipt) in ids.iter().zip(receipts.values()) {
            let cents = receipt["cents"].as_i64().unwrap();
            for (side, change) in [("from", -cents - 1), ("to", cents)] {
                let account = books.get_mut(receipt[side].as_str().unwrap()).unwrap();
                account["cents"] = (account["cents"].as_i64().unwrap() + change).into();
            }
            if receipt["reminds"] == true {
                let key = format!("reminded:{id}");
                eventually("a timer", async || self.api.get(&key).await).await;
                books.insert(key, 1.into());
            }
        }
        books.insert("fees".to_owned(), ids.len().into());
        books.extend(expected.constants.clone().into_iter().chain(receipts.clone()));
        let found = self.export();
        let wrong = books.keys().chain(found.keys()).find(|key| books.get(*key) != found.get(*key));
        assert_eq!(wrong, None);

        let mut events = BTreeSet::new();
        eventually("every event", async || {
            let request = self.api.request(Method::POST, "/v1/topics/receipts/receive");
            let reply = self.api.settle(request.json(&json!({"max": 10_000}))).await;
            let given = reply.body["events"].as_array().unwrap().iter();
            events.extend(given.map(|event| event["value"].as_str().unwrap().to_owned()));
            (events.len() >= ids.len()).then_some(())
        })
        .await;
        assert!(events.iter().eq(&ids));
        assert!(self.command(&["dead-letters"]).succeeds().contains(r#""fail""#));
    }

    /// The last release could still be put back, and all is still there once that is given up.
    async fn assert_finalizes(&self) {
        let before = self.export();
        let status = self.command(&["upgrade", "status"]).succeeds();
        let version = ClusterVersion::OLDEST_SERVED;
        assert!(status.contains(&format!("is at version {version}.")), "{status}");
        self.command(&["upgrade", "finalize"]).succeeds();
        assert!(self.command(&["upgrade", "status"]).succeeds().contains("nothing to finalize"));
        assert!(self.export() == before);
    }

    /// What a backup does not have.
    async fn assert_history_and_tokens(&self) {
        let deployments = self.command(&["deployments"]).succeeds();
        assert!(deployments.contains("the first") && deployments.contains("the second"));
        let Expected { tokens, answers, issuer, has_trial, .. } = &self.fixture.expected;
        if *has_trial {
            let status = self.command(&["trial", "status"]).succeeds();
            assert!(
                status.contains("trial 3 is compared on 5%") && status.contains("transfer"),
                "{status}"
            );
        }
        let next = format!("deployment {}", 3 + u8::from(*has_trial));
        assert!(self.command(&["rollback", "1"]).succeeds().contains(&next));
        if let Some(issuer) = issuer {
            assert!(self.command(&["issuers", "list"]).succeeds().contains(issuer));
        }
        let transfer = answers.iter().find(|answer| answer.text.contains("left")).unwrap();
        for (name, statuses) in
            [("teller", [200, 403]), ("clerk", [403, 403]), ("revoked", [401, 401])]
        {
            let Some(token) = tokens.get(name).cloned() else { continue };
            let credentials = Credentials { token: Some(token), ..self.credentials.clone() };
            let api = Api::with(self.api.url.clone(), &credentials);
            let (run, read) = (self.send(&api, transfer), api.call(Method::GET, "/v1/keys/fees"));
            assert_eq!([run.await.status, read.await.status], statuses);
            if name == "clerk" {
                assert_eq!(api.call(Method::GET, "/v1/keys/account:1").await.status, 200);
                assert!(self.command(&["audit"]).succeeds().contains("revoked"));
            }
        }
    }
}

async fn open_cluster(name: &str, has_rebooted: bool) {
    let fixture = Fixture::unpack(name).await;
    let cluster = fixture.move_cluster("", fixture.place.base_port);
    if has_rebooted {
        cluster.nodes().iter().for_each(|node| node.forget_marker().unwrap());
    } else {
        // Only their markers let two nodes of three serve.
        for node in cluster.nodes().iter().filter(|node| node.name != "store-2") {
            node.start().await.unwrap();
        }
        assert!(fixture.served_by(&cluster).await.api.get("account:1").await.is_some());
    }
    let running = Cluster::up(&cluster.spec).await.unwrap();
    let served = fixture.served_by(&running).await;
    let stores = format!("--stores={}", cluster.node("store-0").unwrap().peer_address);
    let certificate = format!("--tls-dir={}", cluster.operator_dir().display());
    let spread = ["stores", "spread", "--record-groups=4", &stores, &certificate];
    leaseflow(Path::new("."), &spread).succeeds();
    served.assert_whole().await;
    served.assert_history_and_tokens().await;
    served.assert_finalizes().await;
}

#[tokio::test]
async fn a_cluster_of_cab0d3a5_that_was_killed_in_a_split_opens_whole() {
    open_cluster("cab0d3a5/cluster", false).await;
}

#[tokio::test]
async fn a_cluster_of_cab0d3a5_opens_whole_after_a_reboot() {
    open_cluster("cab0d3a5/cluster", true).await;
}

#[tokio::test]
async fn a_cluster_of_d1463ae2_that_was_killed_in_a_split_opens_whole() {
    open_cluster("d1463ae2/cluster", false).await;
}

#[tokio::test]
async fn a_cluster_of_09bb36ff_that_was_killed_in_a_split_opens_whole() {
    open_cluster("09bb36ff/cluster", false).await;
}

#[tokio::test]
async fn a_cluster_of_d617ce4c_that_was_killed_in_a_split_opens_whole() {
    open_cluster("d617ce4c/cluster", false).await;
}

#[tokio::test]
async fn a_cluster_of_8b5f9a87_that_was_killed_in_a_split_opens_whole() {
    open_cluster("8b5f9a87/cluster", false).await;
}

#[tokio::test]
async fn a_cluster_of_bb3b0a76_that_was_killed_in_a_split_opens_whole() {
    open_cluster("bb3b0a76/cluster", false).await;
}

#[tokio::test]
async fn a_cluster_of_638abec9_that_was_killed_in_a_split_opens_whole() {
    open_cluster("638abec9/cluster", false).await;
}

#[tokio::test]
async fn a_cluster_of_4ff888ae_that_was_killed_in_a_split_opens_whole() {
    open_cluster("4ff888ae/cluster", false).await;
}

async fn open_postgres(name: &str) {
    let fixture = Fixture::unpack(name).await;
    // PostgreSQL may run as another user, who must be able to reach its folder.
    let scratch = tempfile::tempdir().unwrap();
    fs::set_permissions(&scratch, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let spec = Spec::new(BINARY, scratch.path().join("cluster"), 0, 0, fixture.place.base_port);
    let mut cluster = Cluster::up(&spec.clone().on_postgres(Some(1))).await.unwrap();
    let _servers = cluster.clone().down_on_drop();
    let mut psql = Command::new(find_program("psql").unwrap());
    psql.args(["--set=ON_ERROR_STOP=1", "--file=dump.sql", &cluster.nodes()[0].url]);
    Finished::from(psql.current_dir(fixture.place.path("")).output().unwrap()).succeeds();

    fs::write(cluster.token_file(), &fixture.expected.tokens["owner"]).unwrap();
    (cluster.spec.secured, cluster.spec.workers) = (true, 2);
    cluster.grow(Role::Worker, 2).await.unwrap();
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    let served = fixture.served_by(&cluster).await;
    served.assert_whole().await;
    served.assert_history_and_tokens().await;
    served.assert_finalizes().await;
}

#[tokio::test]
async fn a_postgres_database_of_cab0d3a5_opens_whole() {
    open_postgres("cab0d3a5/postgres").await;
}

#[tokio::test]
async fn a_postgres_database_of_d1463ae2_opens_whole() {
    open_postgres("d1463ae2/postgres").await;
}

#[tokio::test]
async fn a_postgres_database_of_09bb36ff_opens_whole() {
    open_postgres("09bb36ff/postgres").await;
}

#[tokio::test]
async fn a_postgres_database_of_d617ce4c_opens_whole() {
    open_postgres("d617ce4c/postgres").await;
}

#[tokio::test]
async fn a_postgres_database_of_8b5f9a87_opens_whole() {
    open_postgres("8b5f9a87/postgres").await;
}

#[tokio::test]
async fn a_postgres_database_of_bb3b0a76_opens_whole() {
    open_postgres("bb3b0a76/postgres").await;
}

#[tokio::test]
async fn a_postgres_database_of_638abec9_opens_whole() {
    open_postgres("638abec9/postgres").await;
}

#[tokio::test]
async fn a_postgres_database_of_4ff888ae_opens_whole() {
    open_postgres("4ff888ae/postgres").await;
}

async fn open_dev(name: &str) {
    let fixture = Fixture::unpack(name).await;
    let address = format!("127.0.0.1:{}", fixture.place.base_port);
    let served = fixture.served_at(&format!("http://{address}"), None);
    let _dev =
        served.api.spawn(&fixture.place.path(""), &["dev", "--dir=dev", "--listen", &address]);
    served.await_ready().await;
    served.assert_whole().await;
    served.assert_history_and_tokens().await;
    assert!(served.command(&["upgrade", "status"]).succeeds().contains("nothing to finalize"));
}

#[tokio::test]
async fn a_dev_folder_of_cab0d3a5_opens_whole() {
    open_dev("cab0d3a5/dev").await;
}

#[tokio::test]
async fn a_dev_folder_of_d1463ae2_opens_whole() {
    open_dev("d1463ae2/dev").await;
}

#[tokio::test]
async fn a_dev_folder_of_09bb36ff_opens_whole() {
    open_dev("09bb36ff/dev").await;
}

#[tokio::test]
async fn a_dev_folder_of_d617ce4c_opens_whole() {
    open_dev("d617ce4c/dev").await;
}

#[tokio::test]
async fn a_dev_folder_of_8b5f9a87_opens_whole() {
    open_dev("8b5f9a87/dev").await;
}

#[tokio::test]
async fn a_dev_folder_of_bb3b0a76_opens_whole() {
    open_dev("bb3b0a76/dev").await;
}

#[tokio::test]
async fn a_dev_folder_of_638abec9_opens_whole() {
    open_dev("638abec9/dev").await;
}

#[tokio::test]
async fn a_dev_folder_of_4ff888ae_opens_whole() {
    open_dev("4ff888ae/dev").await;
}

async fn restore(name: &str) {
    restore_from(&Fixture::unpack(name).await, "backup").await;
}

async fn restore_from(fixture: &Fixture, source: &str) {
    let spec = Spec::new(BINARY, fixture.place.path("cluster"), 2, 3, fixture.place.base_port);
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    let served = fixture.served_at(&cluster.worker_urls()[0], None);
    served.command(&["restore", source]).succeeds();
    served.assert_whole().await;
}

#[tokio::test]
async fn an_archive_of_09bb36ff_is_restored_whole() {
    restore_archive("09bb36ff/archive").await;
}

#[tokio::test]
async fn an_archive_of_d617ce4c_is_restored_whole() {
    restore_archive("d617ce4c/archive").await;
}

#[tokio::test]
async fn an_archive_of_8b5f9a87_is_restored_whole() {
    restore_archive("8b5f9a87/archive").await;
}

#[tokio::test]
async fn an_archive_of_bb3b0a76_is_restored_whole() {
    restore_archive("bb3b0a76/archive").await;
}

#[tokio::test]
async fn an_archive_of_638abec9_is_restored_whole() {
    restore_archive("638abec9/archive").await;
}

#[tokio::test]
async fn an_archive_of_4ff888ae_is_restored_whole() {
    restore_archive("4ff888ae/archive").await;
}

async fn restore_archive(name: &str) {
    let mut fixture = Fixture::unpack(name).await;
    fixture.expected.answers.truncate(fixture.expected.archived);
    restore_from(&fixture, &format!("file://{}", fixture.place.path("archive").display())).await;
}

#[tokio::test]
async fn a_primary_and_a_standby_of_09bb36ff_go_on_with_their_archive() {
    go_on_with_archive("09bb36ff/archive").await;
}

#[tokio::test]
async fn a_primary_and_a_standby_of_d617ce4c_go_on_with_their_archive() {
    go_on_with_archive("d617ce4c/archive").await;
}

#[tokio::test]
async fn a_primary_and_a_standby_of_8b5f9a87_go_on_with_their_archive() {
    go_on_with_archive("8b5f9a87/archive").await;
}

#[tokio::test]
async fn a_primary_and_a_standby_of_bb3b0a76_go_on_with_their_archive() {
    go_on_with_archive("bb3b0a76/archive").await;
}

#[tokio::test]
async fn a_primary_and_a_standby_of_638abec9_go_on_with_their_archive() {
    go_on_with_archive("638abec9/archive").await;
}

#[tokio::test]
async fn a_primary_and_a_standby_of_4ff888ae_go_on_with_their_archive() {
    go_on_with_archive("4ff888ae/archive").await;
}

/// The feed as releases before version 26 gave it, whose lines had no `at`.
fn without_times(feed: &str) -> String {
    let without = |line: &str| match line.split_once(r#"","at":""#) {
        Some((cursor, rest)) => format!("{cursor}{}", &rest[rest.find('"').unwrap()..]),
        None => line.to_owned(),
    };
    feed.split_inclusive('\n').map(without).collect()
}

async fn go_on_with_archive(name: &str) {
    let fixture = Fixture::unpack(name).await;
    let [primary, standby] = [("primary", 0), ("standby", 1)].map(|(folder, place)| {
        let base_port = fixture.place.base_port + place * Spec::port_count(3, 3) as u16;
        let cluster = fixture.move_cluster(folder, base_port);
        // Their workers look for the archive in the folder that they are started in.
        leaseflow(&fixture.place.path(""), &["cluster", "up", "--dir", folder]).succeeds();
        cluster
    });
    let (primary, standby) = (fixture.served_by(&primary).await, fixture.served_by(&standby).await);
    primary.command(&["run", "sell", "7"]).succeeds();
    let feed = primary.command(&["changes"]).succeeds();
    let saved = &fixture.expected.feed;
    assert!(feed.starts_with(saved) || without_times(&feed).starts_with(saved));
    assert!(standby.command(&["standby", "promote"]).succeeds().contains("none was lost"));
    standby.assert_whole().await;
}

#[tokio::test]
async fn a_backup_of_09bb36ff_is_restored_whole() {
    restore("09bb36ff/backup").await;
}

#[tokio::test]
async fn a_backup_of_d617ce4c_is_restored_whole() {
    restore("d617ce4c/backup").await;
}

#[tokio::test]
async fn a_backup_of_8b5f9a87_is_restored_whole() {
    restore("8b5f9a87/backup").await;
}

#[tokio::test]
async fn a_backup_of_bb3b0a76_is_restored_whole() {
    restore("bb3b0a76/backup").await;
}

#[tokio::test]
async fn a_backup_of_638abec9_is_restored_whole() {
    restore("638abec9/backup").await;
}

#[tokio::test]
async fn a_backup_of_4ff888ae_is_restored_whole() {
    restore("4ff888ae/backup").await;
}

#[tokio::test]
async fn a_backup_of_d1463ae2_is_restored_whole() {
    restore("d1463ae2/backup").await;
}

#[tokio::test]
async fn a_backup_of_cab0d3a5_is_restored_whole() {
    restore("cab0d3a5/backup").await;
}

#[tokio::test]
async fn a_backup_of_7d5cfc5_is_restored_whole() {
    restore("7d5cfc5/backup").await;
}
