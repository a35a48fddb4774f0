//! The batched protocol, under more work than one connection's buffers hold.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures::future::join_all;
use leaseflow_client::{Answer, Code, Connection, Operation, Outcome, Problem, Value};
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, Return, UPGRADE};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Node, PATIENCE, begin_to_stop, cluster, eventually};

/// A connection that has been upgraded, with no client library in the way.
pub(crate) async fn upgraded(node: &Node) -> TcpStream {
    let mut stream = TcpStream::connect(&node.worker.url()["http://".len()..]).await.unwrap();
    let request =
        format!("GET /v1/batch HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    assert!(head.starts_with(b"HTTP/1.1 101"));
    stream
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_call_gets_its_own_answer() {
    let (_store, [node]) = cluster().await;
    let echo = async |number: u32| {
        let result = Value::from(number.to_string());
        assert_eq!(
            node.client.run("echo", result.clone()).await,
            Ok(Outcome::Committed { result })
        );
    };
    join_all((0..5000).map(echo)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_oversized_call_fails_alone() {
    let (_store, [node]) = cluster().await;
    let connection = Connection::open(node.worker.url()).await.unwrap();
    let get = |bytes| connection.call(Operation::Get { key: "k".repeat(bytes) }, PATIENCE);
    let answers = join_all([get(1), get(FRAME_BYTES_MAX), get(513), get(1)]).await;
    let too_large =
        |answer| matches!(answer, &Answer::Refused(Problem { code: Code::TooLarge, .. }));
    assert!(too_large(&answers[1]) && too_large(&answers[2]));
    assert_eq!([&answers[0], &answers[3]], [&Answer::Found(None); 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_does_not_read_holds_bounded_memory() {
    const CALLS: u64 = 2000;
    let (store, [node]) = cluster().await;
    let value = Value::from(format!("\"{}\"", "v".repeat(60_000)));
    node.client.import([("large".to_owned(), value.clone())]).await.unwrap();
    let (source, sink) = upgraded(&node).await.into_split();
    let mut writer = Writer::new(sink);
    let finished = async || node.metric("leaseflow_finished_total").await as u64;
    let answered = async |status| {
        node.metric(&format!(r#"leaseflow_answers_total{{status="{status}"}}"#)).await as u64
    };
    // No value leaves until all have been read. A worker that answered as fast as it read would
    // stop reading when the connection was full, and so have nothing to drop.
    eventually(async || finished().await == 1).await;
    store.journals_stuck.store(true, SeqCst);
    // A slow worker refuses some as overloaded. Those have no values, so others take their place.
    let (mut sent, start) = (0, Instant::now());
    while finished().await <= CALLS {
        assert!(start.elapsed() < PATIENCE, "too few of {sent} calls have run");
        let due = CALLS + answered("refused").await;
        for number in std::mem::replace(&mut sent, due)..due {
            let operation = Operation::Get { key: "large".to_owned() };
            writer.push(&Call { number, timeout_ms: 60_000, operation });
        }
        writer.flush().await.unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    store.journals_stuck.store(false, SeqCst);
    eventually(async || answered("unknown").await > CALLS / 2).await;
    assert_eq!(node.add(&["bystander"]).await, [1]);

    let mut reader = Reader::new(source, FRAME_BYTES_MAX);
    let mut numbers = Vec::new();
    for _ in 0..sent {
        let Return { number, answer, .. } = reader.next().await.unwrap();
        assert!(
            answer.is_overloaded() || answer == Answer::Found(Some(value.clone())),
            "{answer:?}"
        );
        numbers.push(number);
    }
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..sent));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_is_answered_in_full_and_what_was_refused_is_counted_and_did_not_run() {
    const CALLS: usize = 30_000;
    let (store, [node]) = cluster().await;
    let connection = Connection::open(node.worker.url()).await.unwrap();
    store.journals_stuck.store(true, SeqCst);
    let add = Operation::Run { workflow: "add".into(), arguments: r#"["x"]"#.into(), id: None };
    let answers: Vec<_> = (0..CALLS).map(|_| connection.call(add.clone(), PATIENCE)).collect();
    let refused = async || node.metric(r#"leaseflow_answers_total{status="refused"}"#).await;
    eventually(async || refused().await >= (CALLS / 3) as f64).await;
    store.journals_stuck.store(false, SeqCst);

    let refused = join_all(answers).await.into_iter().filter(Answer::is_overloaded).count();
    assert_eq!(node.add(&["x"]).await, [(CALLS - refused + 1) as u64]);
    eventually(async || node.metric("leaseflow_overloaded_total").await >= refused as f64).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_retry_at_once_are_slowed_while_nothing_is_served() {
    /// More than leave at once when refused, and far fewer than can be held back.
    const CALLS: usize = 5_000;
    const CLIENTS: usize = 20;
    const LENGTH: Duration = Duration::from_secs(2);
    const OVER_A_REVIEW: Duration = Duration::from_millis(150);
    let (store, [node]) = cluster().await;
    let connection = Connection::open(node.worker.url()).await.unwrap();
    store.journals_stuck.store(true, SeqCst);
    let add = Operation::Run { workflow: "add".into(), arguments: r#"["x"]"#.into(), id: None };
    // A worker may refuse some of a flood and then find room, since admission's next review of
    // the jobs that ran may raise its limit. It is full once it takes none either side of a review.
    let (mut floods, mut looks) = (Vec::new(), Vec::new());
    while !matches!(looks[..], [.., first, second, third] if first == second && second == third) {
        tokio::time::sleep(OVER_A_REVIEW).await;
        floods.extend((0..CALLS).map(|_| connection.call(add.clone(), PATIENCE)));
        let taken = async || node.metric("leaseflow_jobs").await;
        let refused = async || node.metric("leaseflow_overloaded_total").await;
        eventually(async || taken().await + refused().await >= floods.len() as f64).await;
        looks.push([taken().await, node.metric("leaseflow_finished_total").await]);
    }

    let until = Instant::now() + LENGTH;
    let retry = async |_| {
        let mut attempts = 0;
        while Instant::now() < until {
            assert!(connection.call(add.clone(), PATIENCE).await.is_overloaded());
            attempts += 1;
        }
        attempts
    };
    // The first few thousand refusals leave at once, but the flood has had those.
    let attempts: usize = join_all((0..CLIENTS).map(retry)).await.into_iter().sum();
    assert!(attempts < 10 * CLIENTS, "{attempts} attempts");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_runaway_hint_is_skipped_rather_than_waited_for_each_time() {
    let (_store, [node]) = cluster().await;
    // Their `keys` would take 200 CPU seconds in all, which is beyond the clients' patience.
    for outcome in join_all((0..2000).map(|_| node.client.run("spin", "null"))).await {
        assert_eq!(outcome, Ok(Outcome::Committed { result: "\"ran\"".into() }));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_that_has_not_run_is_dropped_when_its_client_hangs_up() {
    let (store, [node]) = cluster().await;
    store.claims_stuck.store(true, SeqCst);
    let mut writer = Writer::new(upgraded(&node).await);
    let operation =
        Operation::Run { workflow: "add".into(), arguments: r#"["x"]"#.into(), id: None };
    writer.push(&Call { number: 0, timeout_ms: 600_000, operation });
    writer.flush().await.unwrap();
    let mut http = TcpStream::connect(&node.worker.url()["http://".len()..]).await.unwrap();
    let request = "POST /v1/workflows/add HTTP/1.1\r\nLeaseflow-Timeout-Ms: 600000\r\n\
                   Content-Length: 5\r\n\r\n[\"x\"]";
    http.write_all(request.as_bytes()).await.unwrap();
    eventually(async || node.metric("leaseflow_jobs").await == 2.0).await;

    drop((writer, http));
    eventually(async || node.metric("leaseflow_admitted_bytes").await == 0.0).await;
    store.claims_stuck.store(false, SeqCst);
    assert_eq!(node.add(&["x"]).await, [1]);
}

/// The first few answers fit in the socket's buffer, which a call to a closed socket discards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_that_stops_delivers_its_answers_first() {
    let get = |number| {
        let operation = Operation::Get { key: "large".to_owned() };
        Call { number, timeout_ms: 60_000, operation }
    };
    for calls in [10, 200] {
        let (store, [node]) = cluster().await;
        let value = Value::from(format!("\"{}\"", "v".repeat(60_000)));
        node.client.import([("large".to_owned(), value)]).await.unwrap();
        let (source, sink) = upgraded(&node).await.into_split();
        let mut writer = Writer::new(sink);
        let finished = async || node.metric("leaseflow_finished_total").await as u64;
        eventually(async || finished().await == 1).await;
        for number in 0..calls {
            writer.push(&get(number));
        }
        writer.flush().await.unwrap();
        let refused = async || node.metric("leaseflow_overloaded_total").await as u64;
        eventually(async || finished().await + refused().await > calls).await;

        begin_to_stop(node, &store).await;
        writer.push(&get(calls));
        drop(writer.flush().await);
        let (mut reader, mut answered) = (Reader::new(source, FRAME_BYTES_MAX), 0);
        while let Ok(Return { number, .. }) = reader.next().await {
            answered += u64::from(number < calls);
        }
        assert_eq!(answered, calls);
    }
}
