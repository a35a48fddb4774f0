//! Whatever some clients make a worker hold, it stays within its bounds and serves the others.

use std::cell::Cell;
use std::fs;
use std::os::fd::AsRawFd;

use futures::future::join_all;
use leaseflow_client::{Answer, Client, Operation};
use leaseflow_cluster::{Cluster, Node, Spec};
use leaseflow_net::wire::{self, Reader};
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, Return, UPGRADE};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::harness::{BINARY, PATIENCE, Place, TestCluster, eventually};

const WORKFLOWS: &str = r#"
import { workflow, query } from "leaseflow";
export const pay = workflow({ keys: () => ["paid"], run: (tx) => tx.put("paid", (tx.get("paid") ?? 0) + 1) });
export const look = query({ keys: (it) => [`rider:${it.k1}`], run: (tx, it) => it.k1 });
export const fill = workflow({ limits: { cpuMs: 500 }, run(tx, first) {
  for (let n = first; n < first + 100; n++) tx.sorted("rides").put([n], "x".repeat(1000));
} });
const names = (set) => Array.from({ length: 32 }, (_, n) => `k${(set * 32 + n) % 1500}`);
export const wide = query({ keys: names, run: (tx, set) => names(set).filter((it) => tx.get(it)).length });
export const page = query({ keys: () => ["rides"], run(tx) {
  for (let page; !page || page.next; ) page = tx.sorted("rides").range({ limit: 10, after: page?.next });
} });
"#;
const LARGE_BYTES: usize = 1_040_000;

type Link = BufReader<TcpStream>;

async fn start() -> TestCluster {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let place = Place::new().await;
    let spec = Spec::new(BINARY, place.path("cluster"), 1, 1, place.base_port);
    let spec = Spec { worker_flags: vec!["--cache-mib=64".to_owned()], ..spec };
    let module = place.write("memory.ts", WORKFLOWS);
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    test.worker(0).command(&["deploy", &module, "--allow-removing"]).succeeds();
    for first in (0..1000).step_by(100) {
        test.worker(0).run("fill", json!(first)).await.result();
    }
    test
}

async fn import(node: &Node, keys: usize) {
    let client = Client::connect([&node.url]).await.unwrap().with_timeout(PATIENCE);
    let value = format!("{:?}", "x".repeat(60_000));
    client.import((0..keys).map(|it| (format!("k{it}"), value.clone().into()))).await.unwrap();
}

fn memory_mib(node: &Node, field: &str) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().nth(1));
    kib.unwrap().parse::<usize>().unwrap() >> 10
}

/// Its packets are as small as a network's, or the kernel would take megabytes that nobody reads.
async fn send(node: &Node, bytes: &[u8]) -> Link {
    let (socket, segment_bytes) = (TcpSocket::new_v4().unwrap(), 1400 as libc::c_int);
    let (descriptor, value) = (socket.as_raw_fd(), (&raw const segment_bytes).cast());
    // SAFETY: the socket is open, and this option reads one `int`.
    unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_MAXSEG, value, 4) };
    socket.set_nodelay(true).unwrap();
    let mut link = BufReader::new(socket.connect(node.http_address).await.unwrap());
    link.write_all(bytes).await.unwrap();
    link
}

fn post(path: &str, body: &str) -> Vec<u8> {
    format!("POST {path} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into()
}

fn large_range() -> Vec<u8> {
    post("/v1/ranges/rides", r#"{"limit":1000}"#)
}

/// Gives the head and the body.
async fn response(link: &mut Link) -> String {
    let mut text = String::new();
    while !text.ends_with("\r\n\r\n") {
        assert_ne!(timeout(PATIENCE, link.read_line(&mut text)).await.unwrap().unwrap(), 0);
    }
    let length = text.lines().find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
    link.take(length.unwrap_or(0)).read_to_string(&mut text).await.unwrap();
    text
}

async fn batched(node: &Node, bytes: &[u8]) -> Link {
    let head =
        format!("GET /v1/batch HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n");
    let mut link = send(node, head.as_bytes()).await;
    assert!(response(&mut link).await.starts_with("HTTP/1.1 101"));
    link.write_all(bytes).await.unwrap();
    link
}

fn frame(number: u64, workflow: &str, arguments: String) -> Vec<u8> {
    let operation =
        Operation::Run { workflow: workflow.into(), arguments: arguments.into(), id: None };
    let mut frame = Vec::new();
    wire::encode(&Call { number, timeout_ms: 60_000, operation }, &mut frame);
    frame
}

fn large_frame() -> Vec<u8> {
    frame(1, "look", " ".repeat(LARGE_BYTES) + "{}")
}

fn slow_frame() -> Vec<u8> {
    let members = Vec::from_iter((0..75_000).map(|it| format!(r#""k{it}":1"#)));
    frame(1, "look", format!("{{{}}}", members.join(",")))
}

async fn in_turn<T>(count: usize, make: impl AsyncFn() -> T) -> Vec<T> {
    let mut made = Vec::new();
    for _ in 0..count {
        made.push(make().await);
    }
    made
}

/// A slow machine may have no time for it, but no lack of room may turn it away.
async fn pay(link: &mut Link) -> bool {
    link.write_all(&post("/v1/workflows/pay", "{}")).await.unwrap();
    let answer = response(link).await;
    assert!(!answer.contains("queues are full") && !answer.contains("not being read"), "{answer}");
    answer.contains("committed")
}

#[tokio::test]
async fn under_every_load_at_once_a_worker_keeps_to_its_memory_and_payments_go_on() {
    /// Requests, jobs, answers, 16 readers of the feed, the connections, and the allocator's.
    const GROWTH_MIB_MAX: usize = 3 * 256 + 16 * 20 + 2000 / 8 + 128;
    let test = start().await;
    let worker = test.cluster.node("worker-0").unwrap();
    let folder = tempfile::tempdir().unwrap();
    let url = format!("file://{}", folder.path().display());
    test.worker(0).command(&["archive", "start", &url]).succeeds();
    import(worker, 1500).await;
    let (before, is_over) = (memory_mib(worker, "VmHWM"), Cell::new(false));

    let body = post("/v1/workflows/pay", &" ".repeat(LARGE_BYTES));
    let (large, slow) = (large_frame(), slow_frame());
    let follow = async || {
        let mut link = send(worker, b"GET /v1/changes?follow=true HTTP/1.1\r\n\r\n").await;
        (&mut link).take(8 << 20).read_to_end(&mut Vec::new()).await.ok();
        link
    };
    let reads =
        (0..500).flat_map(|it| frame(it, ["wide", "page"][it as usize % 2], it.to_string()));
    let reads = Vec::from_iter(reads);
    let listing = b"GET /v1/keys?values=true HTTP/1.1\r\n\r\n";
    let loading = async {
        let links = tokio::join!(
            in_turn(500, async || send(worker, &body[..body.len() - 1]).await),
            in_turn(700, async || batched(worker, &large[..large.len() - 1]).await),
            in_turn(700, async || {
                let mut link = send(worker, &large_range()).await;
                link.fill_buf().await.unwrap();
                link
            }),
            in_turn(50, async || batched(worker, &slow).await),
            batched(worker, &reads),
            in_turn(64, async || send(worker, listing).await),
            join_all((0..16).map(|_| follow())),
        );
        is_over.set(true);
        links
    };
    let paying = async {
        let (mut link, mut paid_after) = (send(worker, b"").await, 0);
        while paid_after < 100 {
            paid_after += usize::from(pay(&mut link).await && is_over.get());
        }
    };
    let both = async { tokio::join!(loading, paying) };
    let _links = timeout(5 * PATIENCE, both).await.unwrap();

    // Those that have stalled make way for large requests and answers too.
    test.worker(0).run_as("large", "look", &(" ".repeat(LARGE_BYTES) + "{}")).await.result();
    let read = async || response(&mut send(worker, &large_range()).await).await;
    eventually("a large answer", async || (read().await.len() > 1_000_000).then_some(())).await;
    let grown = memory_mib(worker, "VmHWM") - before;
    println!("the worker grew by {grown} MiB from {before}");
    assert!(grown < GROWTH_MIB_MAX);
}

#[tokio::test]
async fn an_idle_connection_keeps_nothing_of_its_largest_call_or_answer() {
    const EACH: usize = 300;
    let test = start().await;
    let worker = test.cluster.node("worker-0").unwrap();
    let (before, large) = (memory_mib(worker, "VmRSS"), large_frame());
    let _idle = in_turn(EACH, async || {
        let (mut http, mut batch) =
            (send(worker, &large_range()).await, batched(worker, &large).await);
        response(&mut http).await;
        batch.fill_buf().await.unwrap();
        (http, batch)
    })
    .await;
    let is_freed = || memory_mib(worker, "VmRSS") < before + EACH * 2 / 3;
    eventually("their buffers to be freed", async || is_freed().then_some(())).await;
}

#[tokio::test]
async fn an_export_that_has_given_way_is_dropped_though_it_is_never_read() {
    let test = start().await;
    let worker = test.cluster.node("worker-0").unwrap();
    // More than the kernel could take, or the export would end.
    import(worker, 400).await;
    let mut unread =
        send(worker, b"GET /v1/export HTTP/1.1\r\nLeaseflow-Timeout-Ms: 60000\r\n\r\n").await;
    assert!(response(&mut unread).await.starts_with("HTTP/1.1 200"));
    // Only a write shows that the other end has closed, while there is more to read.
    eventually("its connection to be closed", async || {
        test.worker(0).command(&["export", "--prefix", "none"]);
        unread.write_all(b"\r\n").await.err()
    })
    .await;
}

#[tokio::test]
async fn a_frame_that_made_way_is_turned_away_and_its_connection_goes_on() {
    let test = start().await;
    let (worker, large) = (test.cluster.node("worker-0").unwrap(), large_frame());
    let (start, end) = large.split_at(large.len() - 1);
    let mut turned_away = 0;
    for mut link in in_turn(300, async || batched(worker, start).await).await {
        link.write_all(&[end, &frame(2, "absent", "{}".into())].concat()).await.unwrap();
        let mut returns = Reader::new(link, FRAME_BYTES_MAX);
        let mut both: [Return; 2] = [returns.next().await.unwrap(), returns.next().await.unwrap()];
        both.sort_by_key(|it| it.number);
        assert_eq!([both[0].number, both[1].number], [1, 2]);
        turned_away += usize::from(matches!(both[0].answer, Answer::Unknown(_)));
    }
    assert_ne!(turned_away, 0);
}

#[tokio::test]
async fn a_payment_overtakes_arguments_that_are_slow_to_parse() {
    overtakes("{}".into()).await;
}

#[tokio::test]
async fn a_large_payment_overtakes_another_workflows_smaller_requests() {
    overtakes(" ".repeat(LARGE_BYTES) + "{}").await;
}

async fn overtakes(arguments: String) {
    const SLOW: usize = 40;
    let test = start().await;
    let calls = [slow_frame().repeat(SLOW), frame(2, "pay", arguments)].concat();
    eventually("a payment that is not the last", async || {
        let link = batched(test.cluster.node("worker-0").unwrap(), &calls).await;
        let (mut returns, mut numbers) = (Reader::new(link, FRAME_BYTES_MAX), Vec::new());
        for _ in 0..=SLOW {
            numbers.push(returns.next::<Return>().await.unwrap().number);
        }
        numbers[..SLOW / 2].contains(&2).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_full_port_takes_a_new_client_in_place_of_strangers_and_then_of_idle_ones() {
    const PLACES: usize = 128;
    let test = start().await;
    let worker = test.cluster.node("worker-0").unwrap();
    let (pid, limit) = (Pid::from_raw(worker.pid().unwrap() as i32), Some(2 * PLACES as u64));
    prlimit(pid, Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let known = async || {
        let mut link = send(worker, &post("/v1/workflows/pay", "{}")).await;
        response(&mut link).await;
        link
    };
    let mut kept = known().await;
    let _strangers = in_turn(2 * PLACES, async || send(worker, b"GET /hea").await).await;
    known().await;
    pay(&mut kept).await;
    in_turn(2 * PLACES, known).await;
}

#[tokio::test]
async fn many_small_headers_are_served_and_too_many_are_refused_in_json() {
    let test = start().await;
    for (count, expected) in [(256, r#""code":"not_found""#), (5000, r#""code":"too_large""#)] {
        let headers = String::from_iter((0..count).map(|it| format!("X-{it}: a\r\n")));
        let request = format!("GET /nowhere HTTP/1.1\r\n{headers}\r\n");
        let mut link = send(test.cluster.node("worker-0").unwrap(), request.as_bytes()).await;
        let answer = response(&mut link).await;
        assert!(answer.contains(expected), "{answer}");
    }
}
