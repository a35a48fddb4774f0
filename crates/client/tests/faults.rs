//! What the client does when workers misbehave, played by hand from the worker's side.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{FutureExt, TryStreamExt};
use leaseflow_client::{
    Answer, Client, Code, Completions, Connection, Download, Error, LookUp, Operation, Outcome,
    Pool, Problem,
};
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::IdWindow;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, IsNewId, Return, UPGRADE};
use leaseflow_protocol::request::Nonce;
use leaseflow_protocol::restore::RestoreStep;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

const LONG: Duration = Duration::from_secs(60);
/// Nothing listens on this port, and no test can be given it.
const NOWHERE: &str = "http://127.0.0.1:1";

struct Puppet {
    listener: TcpListener,
    url: String,
}

struct Line {
    reader: Reader<OwnedReadHalf>,
    writer: Writer<OwnedWriteHalf>,
}

impl Puppet {
    async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Self { url: format!("http://{}", listener.local_addr().unwrap()), listener }
    }

    async fn respond(&self, response: &str) -> TcpStream {
        let (mut stream, _) = self.listener.accept().await.unwrap();
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap());
        }
        stream.write_all(response.as_bytes()).await.unwrap();
        stream
    }

    async fn accept(&self) -> Line {
        let response =
            format!("HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n");
        let (source, sink) = self.respond(&response).await.into_split();
        Line { reader: Reader::new(source, FRAME_BYTES_MAX), writer: Writer::new(sink) }
    }

    /// A client that prefers this worker, and has `others` to fall back on.
    async fn client(&self, others: &[&str]) -> (Client, Line) {
        let urls = [&[self.url.as_str()], others].concat();
        let (client, line) = tokio::join!(Client::connect(urls), self.accept());
        (client.unwrap(), line)
    }
}

impl Line {
    async fn call(&mut self) -> Call {
        self.reader.next().await.unwrap()
    }

    async fn answer(&mut self, call: &Call, answer: Answer) {
        self.writer.push(&Return { number: call.number, answer, advice: None });
        self.writer.flush().await.unwrap();
    }
}

fn run(id: Option<&str>) -> Operation {
    Operation::Run { workflow: "pay".into(), arguments: "{}".into(), id: id.map(Into::into) }
}

fn committed(result: &str) -> Answer {
    Answer::Decided { outcome: Outcome::Committed { result: result.into() }, replayed: false }
}

fn problem(code: Code) -> Problem {
    Problem::new(code, "as the test wants")
}

#[tokio::test]
async fn answers_find_their_calls_in_any_order() {
    let worker = Puppet::new().await;
    let connection = Connection::new(&worker.url).unwrap();
    let answers = [connection.call(run(None), LONG), connection.call(run(None), LONG)];
    drop(connection);
    let mut line = worker.accept().await;
    let (first, second) = (line.call().await, line.call().await);
    line.answer(&second, committed("2")).await;
    line.answer(&second, committed("repeated")).await;
    line.answer(&first, committed("1")).await;
    assert_eq!(futures::future::join_all(answers).await, [committed("1"), committed("2")]);
    assert!(line.reader.next::<Call>().await.is_err(), "an abandoned connection closes");
}

#[tokio::test]
async fn a_lost_call_is_unknown_and_is_not_sent_again() {
    let worker = Puppet::new().await;
    let connection = Connection::new(&worker.url).unwrap();
    let lost = connection.call(run(None), LONG);
    worker.accept().await.call().await;
    assert!(matches!(lost.await, Answer::Unknown(Problem { code: Code::Unavailable, .. })));
    let _next = connection.call(run(Some("next")), LONG);
    assert_eq!(worker.accept().await.call().await.operation, run(Some("next")));
}

#[tokio::test]
async fn an_unsent_call_is_refused_only_without_an_id() {
    let connection = Connection::new(NOWHERE).unwrap();
    assert!(matches!(connection.call(run(None), LONG).await, Answer::Refused(_)));
    assert!(matches!(connection.call(run(Some("a")), LONG).await, Answer::Unknown(_)));
}

#[tokio::test]
async fn a_silent_worker_times_calls_out_and_is_dialled_again() {
    let worker = Puppet::new().await;
    let (connection, _silent) = tokio::join!(Connection::open(&worker.url), worker.accept());
    let connection = connection.unwrap();
    let answer = connection.call(run(None), Duration::from_millis(200)).await;
    assert!(matches!(answer, Answer::Unknown(Problem { code: Code::Timeout, .. })));
    assert!(matches!(connection.call(run(None), LONG).await, Answer::Unknown(_)));
    let _next = connection.call(run(Some("next")), LONG);
    assert_eq!(worker.accept().await.call().await.operation, run(Some("next")));
}

#[tokio::test]
async fn a_retry_goes_to_another_worker_under_the_same_id() {
    let (first, second) = (Puppet::new().await, Puppet::new().await);
    let (client, mut line) = first.client(&[NOWHERE, &second.url]).await;
    // Connecting tried every worker, and left a dead socket in the second's backlog.
    let second = {
        let address = second.listener.local_addr().unwrap();
        drop(second.listener);
        Puppet { listener: TcpListener::bind(address).await.unwrap(), url: second.url }
    };
    let outcome = tokio::spawn(async move { client.with_timeout(LONG).run("pay", "{}").await });
    let original = line.call().await;
    drop(line);
    let mut line = second.accept().await;
    let retry = line.call().await;
    assert!(original.operation.id().is_some());
    assert_eq!(retry.operation, original.operation);
    line.answer(&retry, committed("7")).await;
    assert_eq!(outcome.await.unwrap(), Ok(Outcome::Committed { result: "7".into() }));
}

#[tokio::test]
async fn only_the_first_sending_of_an_id_that_was_made_up_is_marked_as_new() {
    let worker = Puppet::new().await;
    let (client, mut line) = worker.client(&[]).await;
    let client = client.with_timeout(LONG);
    tokio::spawn(async move {
        client.run("pay", "{}").await?;
        client.run_with_id("pay", "{}", "own").await
    });
    let unknown = Answer::Unknown(problem(Code::Unavailable));
    for (is_new, answer) in [(true, unknown), (false, committed("1")), (false, committed("2"))] {
        let (call, mark): (Call, IsNewId) = line.reader.next().await.unwrap();
        assert_eq!(mark, IsNewId(is_new));
        line.answer(&call, answer).await;
    }
}

#[tokio::test]
async fn without_an_id_only_a_refusal_is_retried() {
    let (client, mut line) = Puppet::new().await.client(&[]).await;
    let answer = tokio::spawn(async move { client.submit(run(None)).await });
    let call = line.call().await;
    line.answer(&call, Answer::Refused(problem(Code::Overloaded))).await;
    let call = line.call().await;
    line.answer(&call, Answer::Unknown(problem(Code::Timeout))).await;
    assert_eq!(answer.await.unwrap(), Answer::Unknown(problem(Code::Timeout)));
}

#[tokio::test]
async fn overload_is_waited_out_at_the_same_worker() {
    let (first, second) = (Puppet::new().await, Puppet::new().await);
    let (client, mut line) = first.client(&[&second.url]).await;
    let answer = tokio::spawn(async move { client.with_timeout(LONG).submit(run(None)).await });
    for answer in [Answer::Refused(problem(Code::Overloaded)), committed("7")] {
        let call = tokio::time::timeout(LONG / 2, line.call()).await.expect("it went elsewhere");
        line.answer(&call, answer).await;
    }
    assert_eq!(answer.await.unwrap(), committed("7"));
}

#[tokio::test]
async fn a_refusal_does_not_disown_an_earlier_copy() {
    let after_a_timeout = async |code| {
        let (client, mut line) = Puppet::new().await.client(&[]).await;
        let answer = tokio::spawn(async move { client.submit(run(Some("a"))).await });
        for answer in [Answer::Unknown(problem(Code::Timeout)), Answer::Refused(problem(code))] {
            let call = line.call().await;
            line.answer(&call, answer).await;
        }
        answer.await.unwrap()
    };
    for code in [Code::UnknownWorkflow, Code::Forbidden, Code::IdExpired, Code::BadRequest] {
        assert_eq!(after_a_timeout(code).await, Answer::Unknown(problem(code)));
    }
    assert_eq!(after_a_timeout(Code::IdReused).await, Answer::Refused(problem(Code::IdReused)));
}

/// A step of a restore has no id, so a worker may refuse it for a passing reason.
#[tokio::test]
async fn nor_does_a_refusal_that_lasts_until_the_deadline() {
    let worker = Puppet::new().await;
    let (client, mut line) = worker.client(&[]).await;
    let client = client.with_timeout(Duration::from_secs(2));
    let answer =
        tokio::spawn(async move { client.submit(Operation::RestoreStep(RestoreStep::Read)).await });
    line.call().await;
    drop((worker, line));
    let answer = answer.await.unwrap();
    assert!(matches!(answer, Answer::Unknown(_)), "{answer:?}");
}

/// On a narrow link it would wait behind megabytes, and its keys would be held meanwhile.
#[tokio::test]
async fn a_confirmation_does_not_queue_behind_other_batches() {
    let worker = Puppet::new().await;
    let (client, mut batches) = worker.client(&[]).await;
    let load = |id: &str| {
        let pairs = vec![("key".to_owned(), vec![b'1'; 1_000_000].into())];
        client.load(Operation::Import { id: id.into(), pairs })
    };
    let answering = async {
        let nonce = Nonce { tenure: Tenure(1), number: 1, seed: 1 };
        let first = batches.call().await;
        batches.answer(&first, Answer::Held(nonce)).await;
        // The second batch is never read.
        let mut line = worker.accept().await;
        let confirmation = line.call().await;
        assert_eq!(confirmation.operation, Operation::Confirm(nonce));
        line.answer(&confirmation, committed("null")).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        first = load("first") => first.unwrap(),
        second = load("second") => panic!("{second:?}"),
        () = answering => {}
    }
}

/// Or a few frozen workers would use up all of its time, before it came to one that is sound.
#[tokio::test]
async fn a_batch_is_given_little_longer_than_the_last_one_took() {
    let worker = Puppet::new().await;
    let (client, mut line) = worker.client(&[]).await;
    let mut timeout_of_batch = async || {
        let pairs = vec![("key".to_owned(), vec![b'1'; 1_000_000].into())];
        let answering = async {
            let call = line.call().await;
            line.answer(&call, committed("null")).await;
            Duration::from_millis(call.timeout_ms.into())
        };
        tokio::join!(client.submit(Operation::Import { id: "id".into(), pairs }), answering).1
    };
    let began = Instant::now();
    timeout_of_batch().await;
    let took = began.elapsed();
    let timeout = timeout_of_batch().await;
    assert!(timeout < Duration::from_secs(2) + 5 * took, "{timeout:?} after one of {took:?}");
}

#[test]
fn calls_fail_once_the_runtime_of_their_connection_has_stopped() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let first = runtime();
    let connection = first.block_on(async { Connection::new(NOWHERE).unwrap() });
    let before = connection.call(run(None), LONG);
    drop(first);
    let after = connection.call(run(Some("a")), LONG);
    assert!(matches!(before.now_or_never(), Some(Answer::Refused(_))), "it waits for ever");
    assert!(matches!(after.now_or_never(), Some(Answer::Unknown(_))), "it waits for ever");
}

#[tokio::test]
async fn retries_end_at_the_deadline() {
    let (client, line) = Puppet::new().await.client(&[NOWHERE]).await;
    drop(line);
    let result = client.with_timeout(Duration::from_millis(100)).run("pay", "{}").await;
    assert!(matches!(result, Err(Error::Unknown(_))));
}

#[tokio::test]
async fn a_wrong_address_says_what_is_wrong() {
    let complaint = async |url: &str| Client::connect([url]).await.err().unwrap().to_string();
    assert!(complaint("localhost:7400").await.contains("such as http://"));
    assert!(complaint(NOWHERE).await.contains("cannot reach http://127.0.0.1:1"));
    let stranger = Puppet::new().await;
    for (status, expected) in [(404, "not a Leaseflow worker"), (426, "same version")] {
        let response = format!("HTTP/1.1 {status} No\r\nContent-Length: 0\r\n\r\n");
        let (complaint, _) = tokio::join!(complaint(&stranger.url), stranger.respond(&response));
        assert!(complaint.contains(expected), "{complaint}");
    }
}

#[tokio::test]
async fn an_address_that_is_silent_at_first_is_tried_again() {
    let worker = Puppet::new().await;
    let answering_late = async {
        let mut unanswered = worker.respond("").await;
        drop(unanswered.read_u8().await);
        let mut lines = Vec::new();
        loop {
            lines.push(worker.accept().await);
        }
    };
    let (urls, credentials) = ([&worker.url], Default::default());
    tokio::select! {
        connected = Client::connect_within(&urls, &credentials, LONG) => drop(connected.unwrap()),
        never = answering_late => never,
    }
}

/// Puppets at one port of several addresses, and the URL of a name that has those in the list.
async fn behind_a_name<const N: usize>() -> ([Puppet; N], String, Arc<Mutex<Vec<SocketAddr>>>) {
    loop {
        let (mut puppets, mut port) = (Vec::new(), 0);
        for number in 2..2 + N {
            let Ok(listener) = TcpListener::bind(format!("127.0.0.{number}:{port}")).await else {
                assert_ne!(port, 0, "127.0.0.{number} is not of this machine");
                break;
            };
            let address = listener.local_addr().unwrap();
            port = address.port();
            puppets.push(Puppet { url: format!("http://{address}"), listener });
        }
        if let Ok(puppets) = <[Puppet; N]>::try_from(puppets) {
            let list = puppets.iter().map(Puppet::address).collect();
            return (puppets, format!("http://workers.test:{port}"), Arc::new(Mutex::new(list)));
        }
    }
}

async fn connect_by(url: &str, list: &Arc<Mutex<Vec<SocketAddr>>>) -> Client {
    let list = list.clone();
    let look_up: LookUp = Arc::new(move |_| std::future::ready(Ok(list.lock().clone())).boxed());
    Client::connect_resolving([url], &Default::default(), look_up).await.unwrap().with_timeout(LONG)
}

impl Puppet {
    fn address(&self) -> SocketAddr {
        (self.listener.local_addr().unwrap().ip(), 0).into()
    }

    /// Commits every call with this result, and with any advice.
    fn serve(self, result: &'static str, advice: Option<Advice>) -> tokio::task::JoinHandle<()> {
        tokio::spawn(async move {
            let mut lines = tokio::task::JoinSet::new();
            loop {
                let (mut stream, _) = self.listener.accept().await.unwrap();
                let advice = advice.clone();
                lines.spawn(async move {
                    let mut head = Vec::new();
                    while !head.ends_with(b"\r\n\r\n") {
                        head.push(stream.read_u8().await.ok()?);
                    }
                    let head = format!(
                        "HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n"
                    );
                    stream.write_all(head.as_bytes()).await.ok()?;
                    let (source, sink) = stream.into_split();
                    let mut reader = Reader::new(source, FRAME_BYTES_MAX);
                    let mut writer = Writer::new(sink);
                    while let Ok(Call { number, .. }) = reader.next().await {
                        let (answer, advice) = (committed(result), advice.clone());
                        writer.push(&Return { number, answer, advice });
                        writer.flush().await.ok()?;
                    }
                    Some(())
                });
            }
        })
    }
}

async fn until_answered(client: &Client, arguments: &'static str, result: &str) {
    let (wanted, start) = (Outcome::Committed { result: result.into() }, Instant::now());
    while client.run("pay", arguments).await.unwrap() != wanted {
        assert!(start.elapsed() < LONG, "no call reached {result}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_name_is_followed_past_addresses_that_hang_or_are_dead_and_to_new_ones() {
    let ([_hung, dead, first, later], url, list) = behind_a_name().await;
    list.lock().pop();
    let later_address = later.address();
    let (first, _later) = (first.serve("1", None), later.serve("2", None));
    drop(dead);
    let clients = futures::future::join_all((0..8).map(|_| connect_by(&url, &list))).await;
    for client in &clients {
        assert_eq!(client.submit(run(Some("a"))).await, committed("1"));
    }
    list.lock().push(later_address);
    first.abort();
    futures::future::join_all(clients.iter().map(|it| until_answered(it, "{}", "2"))).await;
}

#[tokio::test]
async fn routes_lead_to_each_address_of_a_name() {
    let ([one, other], url, list) = behind_a_name().await;
    let arguments = r#"{"city":"oslo"}"#;
    let advice = |to: &Puppet| Advice::new("fees/oslo", "pay", arguments.as_bytes(), &to.url, 9);
    let (to_one, to_other) = (advice(&one), advice(&other));
    let _serving = (one.serve("1", to_other), other.serve("2", to_one));
    let client = connect_by(&url, &list).await;
    for result in ["1", "2", "1"] {
        until_answered(&client, arguments, result).await;
    }
}

#[tokio::test]
async fn a_worker_that_freezes_within_an_answer_is_given_up() {
    let worker = Puppet::new().await;
    let (client, _line) = worker.client(&[]).await;
    let client = client.with_timeout(Duration::from_millis(200));
    let download = async |it: Result<Download, Error>| it?.try_for_each(async |_| Ok(())).await;
    for (call, status) in [(0, 200), (1, 200), (2, 200), (3, 200), (4, 200), (4, 503)] {
        let calling = async {
            match call {
                0 => download(client.backup().await).await,
                1 => download(client.export("").await).await,
                2 => download(client.dead_letters().await).await,
                3 => client.keys("", "").await.map(drop),
                _ => client.status().await.map(drop),
            }
        };
        let kind = ["octet-stream", "jsonl", "jsonl", "json", "json"][call];
        let head = format!("Content-Type: application/{kind}\r\nTransfer-Encoding: chunked");
        let begun = format!("HTTP/1.1 {status} X\r\n{head}\r\n\r\n1\r\n{{\r\n");
        let mut calling = std::pin::pin!(tokio::time::timeout(LONG, calling));
        let ended = tokio::select! {
            ended = &mut calling => ended,
            _frozen = worker.respond(&begun) => calling.await,
        };
        assert!(matches!(ended, Ok(Err(Error::Unknown(_) | Error::Address(_)))), "{ended:?}");
    }
}

#[tokio::test]
async fn an_admin_call_has_one_timeout_for_all_the_workers() {
    for is_view in [false, true] {
        let workers = [Puppet::new().await, Puppet::new().await, Puppet::new().await];
        let (client, _line) = workers[0].client(&[&workers[1].url, &workers[2].url]).await;
        let client = client.with_timeout(LONG);
        let answer = tokio::spawn(async move {
            if is_view { client.view().await.map(drop) } else { client.tokens().await.map(drop) }
        });
        let _frozen = workers[0].respond("").await;
        tokio::time::pause();
        let answer = tokio::time::timeout(LONG + LONG / 7, answer).await.expect("it is late");
        assert!(matches!(answer, Ok(Err(Error::Unknown(_)))), "{answer:?}");
        tokio::time::resume();
    }
}

#[tokio::test]
async fn a_read_goes_past_a_frozen_worker_in_time_and_later_changes_follow_it() {
    let (frozen, sound) = (Puppet::new().await, Puppet::new().await);
    let (client, _line) = frozen.client(&[&sound.url]).await;
    let client = client.with_timeout(10 * LONG);
    let calls = tokio::spawn(async move {
        client.tokens().await.unwrap();
        client.revoke_token("old").await.unwrap();
    });
    let _frozen = frozen.respond("").await;
    tokio::time::pause();
    tokio::time::advance(5 * LONG).await;
    tokio::time::resume();
    let answering = async {
        // `connect` may have tried this one too.
        let mut answered = Vec::new();
        loop {
            let head = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 13";
            let (mut stream, _) = sound.listener.accept().await.unwrap();
            drop(stream.read(&mut [0; 4096]).await);
            drop(stream.write_all(format!("{head}\r\n\r\n{{\"tokens\":[]}}").as_bytes()).await);
            answered.push(stream);
        }
    };
    tokio::select! {
        ended = tokio::time::timeout(LONG, calls) => ended.expect("it is still waiting").unwrap(),
        never = answering => never,
    }
}

#[tokio::test]
async fn a_proxys_page_does_not_pass_for_a_success() {
    let worker = Puppet::new().await;
    let (client, _line) = worker.client(&[]).await;
    let mut fooled = Vec::new();
    for call in ["revoke", "acknowledge", "export", "dead letters"] {
        for page in ["", "<p>Back soon</p>", r#"{"status": "ok"}"#] {
            let calling = async {
                match call {
                    "revoke" => client.revoke_token("leaked").await,
                    "acknowledge" => client.acknowledge("news", &[]).await,
                    "export" => client.export("").await.map(drop),
                    _ => client.dead_letters().await.map(drop),
                }
            };
            let head = format!("Connection: close\r\nContent-Length: {}", page.len());
            let response = format!("HTTP/1.1 200 OK\r\n{head}\r\n\r\n{page}");
            let (ended, _open) = tokio::join!(calling, worker.respond(&response));
            fooled.extend((!matches!(ended, Err(Error::Unknown(_)))).then_some((call, page)));
        }
    }
    assert_eq!(fooled, []);
}

#[tokio::test]
async fn a_clock_that_is_ahead_does_not_shorten_the_id_window() {
    let worker = Puppet::new().await;
    let (client, _line) = worker.client(&[]).await;
    let answer = |body: &str| {
        let head = "Connection: close\r\nDate: Thu, 01 Jan 1970 00:01:39 GMT";
        format!("HTTP/1.1 200 OK\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
    };
    let set = IdWindow { length_ms: Some(60_000), horizon_ms: 40_000 };
    let serving = async {
        let status = worker.respond(&answer("{}")).await;
        let json = serde_json::to_string(&set).unwrap();
        let (mut setting, mut sent) = (worker.respond(&answer(&json)).await, vec![0; json.len()]);
        setting.read_exact(&mut sent).await.unwrap();
        assert_eq!(sent, json.as_bytes());
        (status, setting)
    };
    let setting = client.set_id_window_as_of(0, IdWindow { horizon_ms: 0, ..set });
    assert_eq!(tokio::join!(setting, serving).0.unwrap(), Some(set));
}

/// On a slow link a worker begins a backup only at its timeout, which must not be after the client's.
#[tokio::test]
async fn a_worker_that_is_asked_second_is_told_only_the_time_that_is_left() {
    let (frozen, slow) = (Puppet::new().await, Puppet::new().await);
    let (client, _line) = frozen.client(&[&slow.url]).await;
    let client = client.with_timeout(10 * LONG);
    tokio::spawn(async move { client.backup().await.map(drop) });
    let _frozen = frozen.respond("").await;
    tokio::time::pause();
    tokio::time::advance(5 * LONG).await;
    tokio::time::resume();
    // `connect` may have tried this one too.
    let told_ms: u64 = loop {
        let (mut stream, _) = slow.listener.accept().await.unwrap();
        let mut head = [0; 4096];
        let length = stream.read(&mut head).await.unwrap_or(0);
        let mut lines = str::from_utf8(&head[..length]).unwrap().lines();
        if let Some(told) = lines.find_map(|line| line.strip_prefix("leaseflow-timeout-ms: ")) {
            break told.parse().unwrap();
        }
    };
    assert!(Duration::from_millis(told_ms) <= 5 * LONG, "it is told {told_ms} ms");
}

#[tokio::test]
async fn a_route_to_a_worker_that_has_fallen_silent_is_not_followed() {
    let (entry, holder) = (Puppet::new().await, Puppet::new().await);
    let connections = [&entry, &holder].map(|worker| Connection::new(&worker.url).unwrap());
    let (pool, completions) = (Pool::new(connections.into()), Completions::default());
    let pay = Operation::Run { workflow: "pay".into(), arguments: "7".into(), id: None };
    let post = |tag| pool.post(0, &pay, LONG, &completions, tag);
    post(1);
    let (mut line, mut answers) = (entry.accept().await, Vec::new());
    let (number, advice) =
        (line.call().await.number, Advice::new("fees:7", "pay", b"7", &holder.url, 1));
    line.writer.push(&Return { number, answer: committed("1"), advice });
    line.writer.flush().await.unwrap();
    completions.take(&mut answers).await;
    assert_eq!(answers, [(1, committed("1"))]);

    post(2);
    let mut silent = holder.accept().await;
    assert_eq!(silent.call().await.operation, pay);
    tokio::time::sleep(Duration::from_millis(300)).await;
    post(3);
    tokio::select! {
        _ = line.call() => {}
        _ = silent.call() => panic!("it followed the route"),
    }
}

#[tokio::test]
async fn a_busy_connection_sends_each_call_though_none_is_answered_and_no_more_come() {
    let puppet = Puppet::new().await;
    let (connection, mut line) = tokio::join!(Connection::open(&puppet.url), puppet.accept());
    let connection = connection.unwrap();
    for number in 0..100 {
        let get = Operation::Get { key: number.to_string() };
        connection.send(get.clone(), LONG, drop);
        assert_eq!(line.call().await.operation, get);
    }
}
