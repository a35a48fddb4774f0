//! `cluster up`, `cluster down`, and what `cluster.json` promises to other programs.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Stdio;

use leaseflow_cluster::{Cluster, Node, Role, Spec};
use reqwest::Method;
use rustix::process::{Pid, Signal, getpgid};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{
    Api, BINARY, Finished, Place, STORES, TestCluster, WORKERS, eventually, leaseflow,
};

fn cluster_up(place: &Place) -> Finished {
    let flags = format!("--workers={WORKERS} --stores={STORES} --base-port={}", place.base_port);
    let command = format!("cluster up --dir=here {flags}");
    leaseflow(&place.path(""), &command.split(' ').collect::<Vec<_>>())
}

fn cluster_down(place: &Place) -> Finished {
    leaseflow(&place.path(""), &["cluster", "down", "--dir=here"])
}

async fn start_by_command() -> TestCluster {
    let place = Place::new().await;
    cluster_up(&place).succeeds();
    TestCluster::adopt(Cluster::open(&place.path("here")).unwrap(), place)
}

fn manifest(test: &TestCluster) -> Vec<Value> {
    let text = fs::read_to_string(test.place.path("here/cluster.json")).unwrap();
    serde_json::from_str::<Value>(&text).unwrap()["nodes"].as_array().unwrap().clone()
}

fn is_listening(node: &Node) -> bool {
    TcpStream::connect(node.http_address).is_ok()
}

#[tokio::test]
async fn up_returns_with_every_node_ready_and_described() {
    let test = start_by_command().await;
    let nodes = manifest(&test);
    let count = |role: &str| nodes.iter().filter(|node| node["role"] == role).count();
    assert_eq!((count("worker"), count("store")), (WORKERS, STORES));
    assert_eq!(nodes[0]["url"], format!("http://127.0.0.1:{}", test.place.base_port));
    for node in &nodes {
        let running = test.cluster.node(node["name"].as_str().unwrap()).unwrap();
        assert_eq!(node["pid"], json!(running.pid()));
        assert!(fs::metadata(node["dir"].as_str().unwrap()).unwrap().is_dir());
        let api = Api::new(node["url"].as_str().unwrap().to_owned());
        for path in ["/healthz", "/readyz", "/metrics"] {
            let response = api.request(Method::GET, path).send().await.unwrap();
            assert_eq!(response.status(), 200, "{path} at {node}");
        }
    }
}

#[tokio::test]
async fn down_keeps_the_marker_folders_and_a_cluster_that_is_dropped_leaves_none() {
    let test = start_by_command().await;
    let words = manifest(&test).into_iter().flat_map(|node| node["command"].as_array().cloned());
    let words: Vec<_> = words.flatten().map(|word| word.as_str().unwrap().to_owned()).collect();
    let folders = || words.iter().filter_map(|word| word.find("/dev/shm/").map(|at| &word[at..]));
    assert_eq!(folders().filter(|folder| fs::exists(folder).unwrap()).count(), STORES);
    cluster_down(&test.place).succeeds();
    assert_eq!(folders().filter(|folder| fs::exists(folder).unwrap()).count(), STORES);
    drop(test);
    assert!(!folders().any(|folder| fs::exists(folder).unwrap()));
}

#[tokio::test]
async fn keys_ids_and_code_outlast_down_and_up() {
    let test = start_by_command().await;
    let arguments = r#"{"keys": ["count"]}"#;
    let first = test.worker(0).run_as("first", "increment", arguments).await;
    test.cluster.node("worker-1").unwrap().pause().unwrap();

    cluster_down(&test.place).succeeds();
    assert!(!test.cluster.nodes().iter().any(is_listening));
    cluster_down(&test.place).succeeds();
    cluster_up(&test.place).succeeds();

    let worker = Api::new(test.worker(2).url.clone());
    let again = worker.run_as("first", "increment", arguments).await;
    assert_eq!((&again.text, again.replayed), (&first.text, true));
    assert_eq!(worker.run_as("second", "increment", arguments).await.result(), &json!([2]));
}

#[tokio::test]
async fn up_starts_only_the_nodes_that_are_not_running() {
    let test = start_by_command().await;
    let (before, killed) = (manifest(&test), ["worker-2", "store-1"]);
    for name in killed {
        test.cluster.node(name).unwrap().kill().unwrap();
    }
    cluster_up(&test.place).succeeds();
    for (old, new) in before.iter().zip(manifest(&test)) {
        let was_killed = killed.contains(&old["name"].as_str().unwrap());
        assert_eq!(old["pid"] != new["pid"], was_killed, "{old} became {new}");
    }
    assert!(test.cluster.nodes().iter().all(is_listening));
}

#[tokio::test]
async fn a_nodes_command_brings_it_back_without_its_folder_and_down_finds_it() {
    let test = start_by_command().await;
    test.worker(0).put("key", json!("kept")).await;
    let mut children = Vec::new();
    for name in ["worker-0", "store-0"] {
        let node = test.cluster.node(name).unwrap();
        node.kill().unwrap();
        fs::remove_dir_all(&node.dir).unwrap();
        let mut command = tokio::process::Command::new(&node.command[0]);
        command.args(&node.command[1..]).current_dir("/").stderr(Stdio::null());
        children.push(command.kill_on_drop(true).spawn().unwrap());
        eventually("its process", async || node.pid()).await;
    }
    test.cluster.wait_until_ready().await.unwrap();

    // Now the wiped node is part of every majority.
    test.cluster.node("store-1").unwrap().kill().unwrap();
    assert_eq!(Api::new(test.worker(0).url.clone()).get("key").await, Some(json!("kept")));

    cluster_down(&test.place).succeeds();
    for child in &mut children {
        eventually("its end", async || child.try_wait().unwrap()).await;
    }
}

#[tokio::test]
async fn up_does_not_take_another_cluster_on_its_ports_for_its_own() {
    let test = start_by_command().await;
    cluster_down(&test.place).succeeds();
    let other = Spec::new(BINARY, test.place.path("other"), WORKERS, STORES, test.place.base_port);
    let _other = Cluster::up(&other).await.unwrap().down_on_drop();
    cluster_up(&test.place).fails_saying("is in use");
}

#[tokio::test]
async fn down_without_a_cluster_says_so() {
    cluster_down(&Place::new().await).fails_saying("cluster.json");
}

#[tokio::test]
async fn a_cluster_that_is_down_comes_up_on_the_program_that_starts_it() {
    let place = Place::new().await;
    let earlier = place.path("earlier");
    std::os::unix::fs::symlink(BINARY, &earlier).unwrap();
    let spec = Spec::new(&earlier, place.path("here"), WORKERS, STORES, place.base_port);
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    let all_run = |program: &Path| {
        let is_run = |node: &Value| Path::new(node["command"][0].as_str().unwrap()) == program;
        manifest(&test).iter().all(is_run)
    };
    test.cluster.node("store-0").unwrap().kill().unwrap();
    cluster_up(&test.place).succeeds();
    assert!(all_run(&earlier));

    test.cluster.down().unwrap();
    fs::remove_file(&earlier).unwrap();
    cluster_up(&test.place).succeeds();
    assert!(all_run(&fs::canonicalize(BINARY).unwrap()));
}

#[tokio::test]
async fn a_copy_of_a_folder_neither_stops_nor_runs_the_original() {
    let test = start_by_command().await;
    let (place, nodes) = (&test.place, test.cluster.nodes());
    fs::create_dir(place.path("copy")).unwrap();
    fs::copy(place.path("here/cluster.json"), place.path("copy/cluster.json")).unwrap();
    let cluster = |verb, dir| leaseflow(&place.path(""), &["cluster", verb, "--dir", dir]);
    let down = cluster("down", "copy");
    assert!(nodes.iter().all(is_listening));
    down.fails_saying("is a copy");

    std::os::unix::fs::symlink("here", place.path("link")).unwrap();
    cluster("down", "link").succeeds();
    cluster("up", "copy").fails_saying("is a copy");
    assert!(!nodes.iter().any(is_listening));
}

#[tokio::test]
async fn a_worker_passes_over_another_cluster_at_one_of_its_addresses() {
    let place = Place::new().await;
    let ports = Spec::port_count(1, STORES) as u16;
    let specs =
        [("ours", 1, STORES, 0), ("other", 1, 1, ports)].map(|(name, workers, stores, offset)| {
            Spec::new(BINARY, place.path(name), workers, stores, place.base_port + offset)
        });
    let ours = Cluster::up(&specs[0]).await.unwrap().down_on_drop();
    let other = Cluster::up(&specs[1]).await.unwrap().down_on_drop();
    ours.nodes().iter().for_each(|node| node.kill().unwrap());
    let address = |cluster: &Cluster| cluster.node("store-0").unwrap().peer_address.to_string();
    let worker = ours.node("worker-0").unwrap();
    let words = worker.command.iter().map(|word| word.replace(&address(&ours), &address(&other)));
    let mut words = Vec::from_iter(words.skip(1));

    // At first the stranger is the only one to answer.
    let mut command = tokio::process::Command::new(BINARY);
    let mut process =
        command.args(&words).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let api = Api::new(worker.url.clone());
    for (path, stores) in [("/healthz", 0..0), ("/readyz", 0..STORES)] {
        for index in stores {
            ours.node(&format!("store-{index}")).unwrap().start().await.unwrap();
        }
        eventually(path, async || {
            assert_eq!(process.try_wait().unwrap(), None, "it gave up");
            api.request(Method::GET, path).send().await.ok()?.error_for_status().ok()
        })
        .await;
    }
    process.kill().await.unwrap();

    let flag = words.iter().position(|word| word == "--stores").unwrap();
    words[flag + 1] = address(&other);
    leaseflow(&place.path(""), &words).fails_saying("belongs to another cluster");
}

#[tokio::test]
async fn a_command_refuses_the_workers_of_two_clusters() {
    let place = Place::new().await;
    let (mut clusters, ports) = (Vec::new(), Spec::port_count(1, 1) as u16);
    for (name, offset) in [("ours", 0), ("other", ports)] {
        let spec = Spec::new(BINARY, place.path(name), 1, 1, place.base_port + offset);
        clusters.push(Cluster::up(&spec).await.unwrap().down_on_drop());
    }
    let urls = Vec::from_iter(clusters.iter().flat_map(|cluster| cluster.worker_urls()));
    let (import, line) = (["import", "-"], r#"{"key": "ann", "value": 1}"#);
    // Either may have a turn at a batch, and each takes it once it has had an import.
    for url in &urls {
        Api::new(format!("{url},{url}")).command_with_input(&import, line).succeeds();
    }
    let both = Api::new(urls.join(","));
    both.command_with_input(&import, line).fails_saying("different clusters");
    both.command(&["backup", &place.write("backup", "")]).fails_saying("different clusters");

    let [ours, other] = [0, 1].map(|it| Api::new(urls[it].clone()));
    let greeting = ours.request(reqwest::Method::GET, "/v1/").send().await.unwrap();
    let id = greeting.headers()["leaseflow-cluster"].to_str().unwrap();
    for (header, value) in
        [("leaseflow-cluster", id), ("accept", &format!("*/*; cluster=\"{id}\""))]
    {
        for (api, status) in [(&ours, 404), (&other, 503)] {
            let run =
                api.request(reqwest::Method::POST, "/v1/workflows/absent").header(header, value);
            assert_eq!(run.body("{}").send().await.unwrap().status(), status);
        }
    }
}

/// The kernel hangs up on a group that has a paused process, once the shell that began it exits.
#[tokio::test]
async fn the_nodes_of_verify_are_in_no_group_with_it_and_yet_end_with_it() {
    let place = Place::new().await;
    let flags = ["verify", "--dir=run", "--faults=pause-worker", "--rate=10", "--seconds=600"];
    let verify = Api::new(String::new()).spawn(&place.path(""), &flags);
    let started = async || {
        let cluster = Cluster::open(&place.path("run/cluster")).ok()?;
        let pids: Option<Vec<u32>> = cluster.nodes().iter().map(Node::pid).collect();
        Some((pids?, cluster.down_on_drop()))
    };
    let (pids, cluster) = eventually("its nodes", started).await;
    for pid in pids.into_iter().map(|pid| Pid::from_raw(pid.cast_signed())) {
        assert_eq!(getpgid(pid).ok(), pid);
    }
    cluster.nodes()[0].pause().unwrap();
    verify.end_by(Signal::KILL).await;
    eventually("their end", async || cluster.nodes().iter().all(Node::has_ended).then_some(()))
        .await;
}

#[tokio::test]
async fn the_postgresql_servers_of_a_verify_that_is_killed_leave_no_shared_memory() {
    // PostgreSQL does not run as root, so its folder must be where anyone can reach it.
    let (_place, dir) = (Place::new().await, TempDir::new().unwrap());
    let flags = [
        "verify",
        "--dir=run",
        "--postgres=1",
        "--faults=pause-worker",
        "--rate=10",
        "--seconds=600",
    ];
    let verify = Api::new(String::new()).spawn(dir.path(), &flags);
    // The seventh line has the key and the id of the server's segment.
    let segment_of = |server: &Node| {
        let lines = fs::read_to_string(server.dir.join("postmaster.pid")).ok()?;
        Some(lines.lines().nth(6)?.split_whitespace().collect::<Vec<_>>().join(" "))
    };
    let is_there = |segment: &String| {
        let all = fs::read_to_string("/proc/sysvipc/shm").unwrap();
        all.lines().any(|line| line.split_whitespace().take(2).eq(segment.split(' ')))
    };
    let started = async || {
        let cluster = Cluster::open(&dir.path().join("run/cluster")).ok()?;
        let segments: Vec<_> =
            cluster.with_role(Role::Store).map(segment_of).collect::<Option<_>>()?;
        segments.iter().all(is_there).then(|| (segments, cluster.down_on_drop()))
    };
    let (segments, cluster) = eventually("its servers", started).await;
    verify.end_by(Signal::KILL).await;
    eventually("their end", async || cluster.nodes().iter().all(Node::has_ended).then_some(()))
        .await;
    assert_eq!(segments.into_iter().find(is_there), None);
}
