//! The commands and the Rust client behind a real nginx, set up as people do.

use std::process::{Child, Command};

use futures::TryStreamExt;
use leaseflow_client::{Client, Outcome};
use leaseflow_harness::Ports;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Api, TestCluster, eventually};

/// Each is what some proxy makes of another.
const NAMES: [&str; 20] = [
    "a/b",
    "a//b",
    "a/./b",
    "c/../a/b",
    "a%2Fb",
    "a/b/",
    "a/b;c",
    "a/b?c",
    "a/b#c",
    "A/B",
    "a+b",
    r"a\b",
    ".",
    "..",
    "../status",
    "a/cancel",
    "a",
    "a.",
    "a:b",
    "a&name=b",
];

/// It passes no `Upgrade`. Under `/tidy` it also decodes paths, merges slashes and resolves dots,
/// under `/slash` it adds a slash, and under `/bare` it drops the query. Under `/unchunked`
/// it ends an answer by closing the connection. Under `/stripped` it removes both copies of a target.
struct Nginx {
    process: Child,
    ports: Ports,
}

impl Nginx {
    async fn before(test: &TestCluster) -> Self {
        let ports = Ports::reserve(1).unwrap();
        let servers = test.workers.iter().map(|it| it.url.replace("http://", "server ") + ";");
        let (port, servers) = (ports.base(), servers.collect::<String>());
        let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let folders = folders.map(|it| format!("{it}_temp_path {it};")).concat();
        let settings = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}}
            http {{
              access_log off; {folders} proxy_http_version 1.1;
              upstream workers {{ {servers} }}
              server {{
                listen 127.0.0.1:{port};
                location /tidy/ {{ proxy_pass http://workers/; }}
                location /slash/ {{ rewrite ^/slash(/v1/keys/.*) $1/ break; proxy_pass http://workers/; }}
                location /unchunked/ {{
                  proxy_pass http://workers/; chunked_transfer_encoding off; proxy_buffering off;
                }}
                location /stripped/ {{
                  proxy_pass http://workers/; proxy_set_header Accept ''; proxy_set_header Leaseflow-Target '';
                }}
                location ~ ^/bare/(.*) {{ proxy_pass http://workers/$1; }}
              }}
            }}"
        );
        let mut command = Command::new("nginx");
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        command.args(["-e", "stderr", "-c", &test.place.write("nginx.conf", &settings), "-p"]);
        let process = command.arg(test.place.path("")).spawn().expect("run scripts/setup servers");
        let nginx = Self { process, ports };
        let api = nginx.at("tidy");
        eventually("nginx", async || api.request(Method::GET, "/healthz").send().await.ok()).await;
        nginx
    }

    fn at(&self, location: &str) -> Api {
        Api::new(format!("http://127.0.0.1:{}/{location}", self.ports.base()))
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[tokio::test]
async fn no_name_becomes_another_behind_a_proxy_that_tidies_paths() {
    let test = TestCluster::start().await;
    let nginx = Nginx::before(&test).await;
    let client = Client::connect([nginx.at("tidy").url]).await.unwrap();
    let mut outcomes = Vec::new();
    for (count, name) in (1..).zip(NAMES) {
        let keys = json!({ "keys": vec![name; count] }).to_string();
        outcomes.push(client.run_with_id("increment", keys, name).await.unwrap());
    }
    let direct = Client::connect([&test.worker(0).url]).await.unwrap();
    for ((count, name), outcome) in (1..).zip(NAMES).zip(outcomes) {
        assert!(matches!(outcome, Outcome::Committed { .. }), "{name}: {outcome:?}");
        assert_eq!(client.get(name).await.unwrap(), Some(format!("{count}").into()), "{name}");
        assert_eq!(client.cancel(name).await.unwrap(), outcome, "{name}");
    }
    test.worker(0).put_and_hold("held/key", json!(1)).await;
    assert_ne!(direct.lease("held/key").await.unwrap().token.0, 0);
    assert_eq!(client.lease("held//key").await.unwrap().token.0, 0);
    assert_eq!(client.lease("./").await.unwrap().token.0, 0);

    let api = nginx.at("tidy");
    api.command(&["tokens", "create", "app", "--scopes", "read"]).succeeds();
    for name in ["x/../app", "./app", "/app"] {
        api.command(&["tokens", "revoke", name]).fails_saying("no token has that name");
    }
    api.command(&["run", "x/../increment", "--dry-run"]).fails_saying("no workflow named");
    client.acknowledge("x/../news", &[]).await.unwrap_err();
    api.command(&["tokens", "revoke", "app"]).succeeds();
}

#[tokio::test]
async fn a_call_that_a_proxy_has_changed_is_refused() {
    let test = TestCluster::start().await;
    let nginx = Nginx::before(&test).await;
    test.worker(0).put("a", json!(1)).await;
    for command in [["keys", "b"], ["export", "--prefix=b"]] {
        nginx.at("bare").command(&command).fails_saying("a proxy has changed");
    }
    nginx.at("stripped").command(&["get", "a"]).fails_saying("removes both Leaseflow-Target");
    let api = nginx.at("slash");
    let read = api.request(Method::GET, "/v1/keys/a").header("leaseflow-target", "/v1/keys/a");
    api.settle(read).await.message(400, "refused", "bad_request");
}

#[tokio::test]
async fn the_commands_work_through_a_proxy_that_passes_no_upgrade() {
    let test = TestCluster::start().await;
    let nginx = Nginx::before(&test).await;
    let api = nginx.at("tidy");
    api.command(&["deploy", crate::harness::WORKFLOWS]).succeeds();
    let line = |number| format!("{}\n", json!({"key": format!("k/{number}"), "value": number}));
    api.command_with_input(&["import", "-"], &(0..5000).map(line).collect::<String>()).succeeds();
    api.command(&["run", "increment", r#"{"keys": ["k/7"]}"#, "--id", "once"]).succeeds();
    api.command(&["run", "increment", r#"{"keys": ["k/7"]}"#, "--id", "once"]).succeeds();
    assert_eq!(api.command(&["get", "k/7"]).succeeds(), "8\n");
    assert_eq!(api.command(&["export"]).succeeds().lines().count(), 5000);
    for command in ["status", "dead-letters", "deployments"] {
        api.command(&[command]).succeeds();
    }
    api.command(&["backup", &test.place.path("backup").display().to_string()]).succeeds();

    // Batches of these are as large as they can be, and nginx takes bodies of 1 MiB.
    let line = |key| format!("{}\n", json!({"key": format!("{key}"), "value": "v".repeat(1020)}));
    let lines: String = (1000..4000).map(line).collect();
    api.command_with_input(&["import", "--parallel=1", "-"], &lines).succeeds();
    let client = Client::connect([&api.url]).await.unwrap();
    let refusal = client.run("put", " ".repeat(1 << 20)).await.unwrap_err();
    assert!(refusal.to_string().contains("client_max_body_size"), "{refusal}");
}

#[tokio::test]
async fn no_answer_may_be_cached() {
    let test = TestCluster::start().await;
    test.worker(0).put("a", json!(1)).await;
    let store = Api::new(test.cluster.node("store-0").unwrap().url.clone());
    for api in [test.worker(0), &store] {
        for path in ["/v1/keys/a", "/v1/outcomes/b", "/v1/by-name/keys", "/v1/export", "/readyz"] {
            let response = api.request(Method::GET, path).send().await.unwrap();
            assert_eq!(response.headers()["cache-control"], "no-store", "{path}");
        }
    }
}

#[tokio::test]
async fn an_export_that_was_cut_fails_behind_a_proxy_that_has_no_chunks() {
    const KEYS: usize = 600;
    let test = TestCluster::start().await;
    let nginx = Nginx::before(&test).await;
    let line = |key| format!("{}\n", json!({"key": format!("{key}"), "value": "v".repeat(60_000)}));
    let lines = String::from_iter((0..KEYS).map(line));
    test.worker(0).command_with_input(&["import", "-"], &lines).succeeds();
    let client = Client::connect([nginx.at("unchunked").url]).await.unwrap();
    let export = eventually("an export", async || client.export("").await.ok()).await;
    for node in test.cluster.nodes() {
        node.kill().unwrap();
    }
    let read = export.map_ok(Vec::from).try_concat().await.map(|read| read.len());
    assert!(read.is_err() || read == Ok(lines.len()), "{read:?}");
}
