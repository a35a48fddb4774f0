//! The shell's part in events, timers and dead letters.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use leaseflow_protocol::failure::DEAD_LETTERS;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::store::{
    Layout, MetaRequest, PendingReply, RecordRequest, Request, Store, Unavailable,
};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Secret, Stop, Transaction};
use leaseflow_protocol::{Key, Space, Value};
use leaseflow_runtime::{Bundle, Limits, Sandbox};
use reqwest::Method;
use rustix::time::{ClockId, clock_gettime};
use serde_json::Value as Json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::fixture::{Node, PATIENCE, TestStore, bundle, config, eventually, join};

const WORKFLOWS: &str = r#"
import { workflow } from "leaseflow";

export const post = workflow({ run: (tx) => tx.emit("topic", "news") });
export const fail = workflow({ run() { throw new Error("a bad deploy"); } });
export const slow = workflow({
  keys(seed) {
    for (let round = 0; round < 200_000; round++) seed = (seed * 31 + round) | 0;
    return [`key:${seed}`];
  },
  run: (tx) => tx.add("runs", 1),
});
export const ring = workflow({ run: (tx) => tx.put("rung", true) });
export const alarm = workflow({ run: (tx) => tx.schedule("ring", null, { atMs: 1e12 }) });
export const draw = workflow({
  run: (tx) => [tx.schedule("ring", null, { atMs: tx.now + 60_000 }), `${Math.random()}`, crypto.randomUUID()],
});
export const guess = workflow({ run: () => [`${Math.random()}`, crypto.randomUUID()] });
export const plan = workflow({
  run(tx, count) { while (count--) tx.schedule("slow", count, { atMs: 1e12 }); },
});
"#;

async fn start(store: Arc<dyn Store>) -> Node {
    let node = Node::start(config("worker"), store).await;
    node.worker.ready().await;
    node.client.deploy(bundle(WORKFLOWS), &Default::default()).await.unwrap();
    node
}

#[tokio::test]
async fn the_id_of_a_timer_gives_away_math_random_but_not_crypto() {
    struct NoKeys;
    impl Transaction for NoKeys {
        fn get(&mut self, _: &str) -> Result<Option<Value>, Stop> {
            Err(Stop)
        }

        fn set(&mut self, _: &str, _: Option<Value>) -> Result<(), Stop> {
            Err(Stop)
        }
    }
    let strings = |outcome| match outcome {
        Outcome::Committed { result } => serde_json::from_slice::<Vec<String>>(&result).unwrap(),
        aborted => panic!("{aborted:?}"),
    };
    let node = start(TestStore::new()).await;
    let drawn = strings(node.client.run("draw", "null").await.unwrap());

    let timer: Vec<_> = drawn[0].split('-').collect();
    let invocation = Invocation {
        workflow: "guess",
        arguments: b"null",
        now_unix_ms: timer[1].parse().unwrap(),
        seed: u64::from_str_radix(timer[2], 16).unwrap(),
        secret: Secret::default(),
    };
    let code = Bundle::decode(&bundle(WORKFLOWS)).unwrap();
    let ending = Sandbox::load(&code, Limits::default()).unwrap().run(invocation, &mut NoKeys);
    let Ending::Finished(outcome) = ending else { panic!("{ending:?}") };
    let guessed = strings(outcome);
    assert_eq!(guessed[0], drawn[1]);
    assert_ne!(guessed[1], drawn[2]);
}

/// This test's one thread is the worker's network thread, which renews its lease.
#[tokio::test]
async fn the_keys_of_due_timers_do_not_hold_up_the_network() {
    let node = start(TestStore::new()).await;
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let watch = async {
        loop {
            let before = cpu_time();
            sleep(Duration::from_millis(1)).await;
            let stall = cpu_time() - before;
            assert!(stall < Duration::from_millis(500), "the network stalled for {stall:?}");
        }
    };
    let run = async {
        node.run("plan", "plan", "256").await;
        eventually(async || node.value("runs").await == Some("256".into())).await;
    };
    tokio::select! { biased; () = watch => {}, () = run => {} }
}

/// Posts an event, and gives the address and the request that would lease it for an hour.
async fn post(node: &Node) -> (&str, String) {
    node.run("post", "post", "0").await;
    eventually(async || has_event(node).await).await;
    let body = r#"{"leaseMs":3600000,"waitMs":400}"#;
    let head = "POST /v1/topics/topic/receive HTTP/1.1\r\nHost: localhost\r\nContent-Length";
    (&node.worker.url()["http://".len()..], format!("{head}: {}\r\n\r\n{body}", body.len()))
}

async fn has_event(node: &Node) -> bool {
    let response = node.call(Method::POST, "/v1/topics/topic/receive", &[], r#"{"leaseMs":1}"#);
    response.await.text.contains("news")
}

#[tokio::test]
async fn a_receives_whole_numbers_may_be_spelled_in_any_way() {
    let node = start(TestStore::new()).await;
    post(&node).await;
    let receive = |body| node.call(Method::POST, "/v1/topics/topic/receive", &[], body);
    for body in [r#"{"max":1.5}"#, r#"{"waitMs":-1.0}"#] {
        assert!(receive(body).await.text.contains("not a whole number"));
    }
    assert!(receive(r#"{"max":10.0,"waitMs":3e4,"leaseMs":1500.00}"#).await.text.contains("news"));
}

/// With one thread, the worker sees the request only once its socket has been closed.
#[tokio::test]
async fn events_do_not_stay_leased_to_a_caller_that_has_gone() {
    let node = start(TestStore::new()).await;
    let (address, request) = post(&node).await;
    let deliveries = async || node.metric("leaseflow_events_delivered_total").await;
    let before = deliveries().await;
    eventually(async || {
        std::net::TcpStream::connect(address).unwrap().write_all(request.as_bytes()).unwrap();
        deliveries().await > before
    })
    .await;
    eventually(async || has_event(&node).await).await;
}

#[tokio::test]
async fn a_caller_that_has_only_stopped_sending_gets_its_events_and_keeps_them() {
    let node = start(TestStore::new()).await;
    let (address, request) = post(&node).await;
    eventually(async || {
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response.contains("news")
    })
    .await;
    assert!(!has_event(&node).await);
}

/// While the flag is up its worker can make no chunk, so events stay in their outboxes.
struct Unsorted(Arc<TestStore>, AtomicBool);

impl Store for Unsorted {
    fn layout(&self) -> &Layout {
        self.0.layout()
    }

    fn call(&self, request: Request) -> PendingReply {
        let is_claim = matches!(request, Request::Records(_, RecordRequest::Claim { .. }));
        if is_claim && self.1.load(SeqCst) && format!("{request:?}").contains("\"c/") {
            return Box::pin(std::future::ready(Err(Unavailable("the test holds it".into()))));
        }
        self.0.call(request)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_letter_that_is_listed_and_acknowledged_does_not_come_back() {
    let store = Arc::new(Unsorted(TestStore::new(), true.into()));
    let (runner, node) = (start(store.clone()).await, join(&store.0, config("operator")).await);
    runner.run("fail", "ride", "0").await;
    let mut discard = Box::pin(async {
        let letter: Json = node.get("/v1/dead-letters").await.json();
        let ids = [letter["id"].as_str().unwrap().to_owned()];
        node.client.acknowledge(DEAD_LETTERS, &ids).await.unwrap();
    });
    // Time enough to discard it too soon, on most machines.
    let is_done = timeout(Duration::from_secs(2), &mut discard).await.is_ok();
    store.1.store(false, SeqCst);
    if !is_done {
        timeout(PATIENCE, discard).await.unwrap();
    }
    assert_eq!(node.get("/v1/dead-letters").await.text, "");
}

/// A worker's way to the store, on which some requests fail.
pub(crate) struct Failing<F>(pub(crate) Arc<TestStore>, pub(crate) F);

impl<F: Fn(&Request) -> bool + Send + Sync + 'static> Store for Failing<F> {
    fn layout(&self) -> &Layout {
        self.0.layout()
    }

    fn call(&self, request: Request) -> PendingReply {
        if self.1(&request) {
            return Box::pin(std::future::ready(Err(Unavailable("the test holds it".into()))));
        }
        self.0.call(request)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn timers_go_on_if_the_worker_that_set_them_dies_while_a_shard_is_lost() {
    let (store, index) = (TestStore::new(), Key::new(Space::Queue, "i/#timers"));
    let needed = [&index, &Key::user("rung")].map(|key| store.layout().shard_of(key));
    let lost = store.layout().shards().find(|shard| !needed.contains(shard)).unwrap();
    let is_lost = move |it: &Request| matches!(it, Request::Records(shard, _) if *shard == lost);
    let survivor = start(Arc::new(Failing(store.clone(), is_lost))).await;
    // With no clock it runs no timer itself.
    let fails = move |it: &Request| {
        is_lost(it)
            || matches!(
                it,
                Request::Meta(
                    MetaRequest::Clock
                        | MetaRequest::Clocks(_)
                        | MetaRequest::Testify(..)
                        | MetaRequest::TestifyOn(..)
                )
            )
    };
    let victim = Node::start(config("victim"), Arc::new(Failing(store.clone(), fails))).await;
    victim.worker.ready().await;
    let set = async || victim.call(Method::POST, "/v1/workflows/alarm", &[], "0").await.status;
    eventually(async || set().await == 200).await;
    eventually(async || store.memory.lock().record(&index).is_some_and(|it| it.value.is_some()))
        .await;
    let tenure = victim.tenure().await;
    drop(victim);
    store.call(Request::Meta(MetaRequest::Resign(tenure))).await.unwrap();
    eventually(async || survivor.value("rung").await.is_some()).await;
}
