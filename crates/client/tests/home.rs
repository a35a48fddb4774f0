//! A client whose URLs lead to two clusters, each played by a stand-in.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use leaseflow_client::{Answer, Client, Error, LookUp, Outcome};
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, Return, UPGRADE};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const LONG: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Script {
    cluster: &'static str,
    is_closed: bool,
    /// It takes each run, and hangs up.
    loses_answers: bool,
    /// Its answer to every plain request.
    refusal: &'static str,
    runs: usize,
}

struct StandIn {
    address: SocketAddr,
    script: Arc<Mutex<Script>>,
}

impl StandIn {
    async fn at(ip: &str, port: u16, cluster: &'static str) -> Option<Self> {
        let listener = TcpListener::bind((ip, port)).await.ok()?;
        let script = Arc::new(Mutex::new(Script { cluster, ..Script::default() }));
        let stand_in = Self { address: listener.local_addr().unwrap(), script: script.clone() };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(stream, script.clone()));
            }
        });
        Some(stand_in)
    }

    /// They share a port.
    async fn pair(clusters: [&'static str; 2]) -> [Self; 2] {
        loop {
            let one = Self::at("127.0.0.2", 0, clusters[0]).await.unwrap();
            if let Some(other) = Self::at("127.0.0.3", one.address.port(), clusters[1]).await {
                return [one, other];
            }
        }
    }

    fn runs(&self) -> usize {
        self.script.lock().runs
    }
}

async fn serve(mut stream: TcpStream, script: Arc<Mutex<Script>>) -> Option<()> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.ok()?);
    }
    let Script { cluster, is_closed, refusal, .. } = *script.lock();
    let closed = if is_closed { "Leaseflow-Closed: true\r\n" } else { "" };
    let said = format!("Leaseflow-Cluster: {cluster}\r\n{closed}");
    if !head.starts_with(b"GET /v1/batch ") {
        let length = refusal.len();
        let answer = format!(
            "HTTP/1.1 503 No\r\n{said}Connection: close\r\nContent-Length: {length}\r\n\r\n{refusal}"
        );
        stream.write_all(answer.as_bytes()).await.ok()?;
        return stream.read_to_end(&mut head).await.ok().map(drop);
    }
    let answer =
        format!("HTTP/1.1 101 OK\r\n{said}Connection: upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n");
    stream.write_all(answer.as_bytes()).await.ok()?;
    let (source, sink) = stream.into_split();
    let (mut reader, mut writer) = (Reader::new(source, FRAME_BYTES_MAX), Writer::new(sink));
    loop {
        let Call { number, .. } = reader.next().await.ok()?;
        script.lock().runs += 1;
        (!script.lock().loses_answers).then_some(())?;
        let answer = Answer::Decided { outcome: paid_by(cluster), replayed: false };
        writer.push(&Return { number, answer, advice: None });
        writer.flush().await.ok()?;
    }
}

fn paid_by(cluster: &'static str) -> Outcome {
    Outcome::Committed { result: cluster.into() }
}

/// A name, and the addresses that it has.
#[derive(Clone, Default)]
struct Name(Arc<Mutex<Vec<SocketAddr>>>);

impl Name {
    fn point_at(&self, stand_ins: &[&StandIn]) {
        *self.0.lock() = stand_ins.iter().map(|it| (it.address.ip(), 0).into()).collect();
    }

    async fn connect(&self, stand_ins: &[&StandIn]) -> Client {
        self.point_at(stand_ins);
        let (name, port) = (self.clone(), stand_ins[0].address.port());
        let look_up: LookUp =
            Arc::new(move |_| std::future::ready(Ok(name.0.lock().clone())).boxed());
        let url = format!("http://workers.test:{port}");
        Client::connect_resolving([url], &Default::default(), look_up).await.unwrap()
    }
}

async fn pay_within(client: &Client, timeout_ms: u64) -> Result<Outcome, Error> {
    client.with_timeout(Duration::from_millis(timeout_ms)).run("pay", "{}").await
}

async fn until_paid_by(client: &Client, cluster: &'static str) {
    let start = Instant::now();
    while pay_within(client, 500).await != Ok(paid_by(cluster)) {
        assert!(start.elapsed() < LONG, "no call reached {cluster}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn one_name_that_lists_two_clusters_fails_the_check() {
    for (clusters, is_one) in [(["1", "1"], true), (["1", "2"], false)] {
        let [one, other] = StandIn::pair(clusters).await;
        let client = Name::default().connect(&[&one, &other]).await;
        assert_eq!(client.check_is_of_one_cluster().await.is_ok(), is_one);
    }
}

#[tokio::test]
async fn a_name_that_comes_to_list_two_clusters_is_paid_at_one_until_that_is_replaced() {
    let ([own, other], name) = (StandIn::pair(["1", "2"]).await, Name::default());
    let client = name.connect(&[&own]).await;
    name.point_at(&[&own, &other]);
    own.script.lock().loses_answers = true;
    for timeout_ms in [3000, 1000] {
        assert!(matches!(pay_within(&client, timeout_ms).await, Err(Error::Unknown(_))));
    }
    assert_eq!(other.runs(), 0);
    own.script.lock().is_closed = true;
    until_paid_by(&client, "2").await;
}

#[tokio::test]
async fn only_a_call_that_is_not_in_doubt_follows_a_name_to_another_cluster() {
    let ([own, other], name) = (StandIn::pair(["1", "2"]).await, Name::default());
    let (client, staying) = (name.connect(&[&own]).await, name.connect(&[&own]).await);
    staying.keep_to_its_cluster();
    own.script.lock().loses_answers = true;
    let in_doubt = client.with_timeout(LONG);
    let in_doubt = tokio::spawn(async move { in_doubt.run("pay", "{}").await });
    while own.runs() == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    name.point_at(&[&other]);
    until_paid_by(&client, "2").await;
    let runs = other.runs();
    assert!(matches!(pay_within(&staying, 3000).await, Err(Error::Unknown(_))));
    assert_eq!(other.runs(), runs);
    assert!(!in_doubt.is_finished());
}

#[tokio::test]
async fn a_name_with_one_address_is_followed_though_the_old_one_still_answers() {
    let ([old, new], name) = (StandIn::pair(["1", "1"]).await, Name::default());
    let client = name.connect(&[&old]).await;
    name.point_at(&[&new]);
    let start = Instant::now();
    while new.runs() == 0 {
        assert!(start.elapsed() < LONG, "no call reached the new address");
        until_paid_by(&client, "1").await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn work_is_spread_over_each_address_of_a_name() {
    let [one, other] = StandIn::pair(["1", "1"]).await;
    for client in Name::default().connect(&[&one, &other]).await.for_each_worker().await {
        client.run("pay", "{}").await.unwrap();
    }
    assert!(one.runs() > 0 && other.runs() > 0);
}

#[tokio::test]
async fn an_acknowledgement_in_doubt_is_not_disowned_by_another_workers_refusal() {
    let [one, other] = StandIn::pair(["1", "1"]).await;
    let client =
        Client::connect([&one, &other].map(|it| format!("http://{}", it.address))).await.unwrap();
    one.script.lock().refusal = r#"{"status": "unknown", "code": "timeout", "message": "late"}"#;
    other.script.lock().refusal =
        r#"{"status": "refused", "code": "unavailable", "message": "no"}"#;
    let failure = client.acknowledge("mail", &[]).await.unwrap_err();
    assert!(matches!(failure, Error::Unknown(_)), "{failure:?}");
}
