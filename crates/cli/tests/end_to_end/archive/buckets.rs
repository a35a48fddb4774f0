//! A bucket that is slow, or leaves a request unanswered.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use leaseflow_client::unix_ms;
use leaseflow_cluster::Cluster;
use leaseflow_harness::Ports;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use super::status;
use crate::backup::beside;
use crate::harness::{Api, BINARY, Finished, Place, WORKFLOWS, eventually};

pub(super) struct Minio {
    pub address: String,
    _process: Child,
    _ports: Ports,
}

impl Minio {
    /// It has one bucket, named `bucket`.
    pub(super) async fn start(place: &Place) -> Self {
        let ports = Ports::reserve(2).unwrap();
        let installed = Path::new(BINARY).parent().unwrap().join("../s3/bin/minio");
        let mut server = Command::new(if installed.exists() { installed } else { "minio".into() });
        let [address, console] = [0, 1].map(|it| format!("127.0.0.1:{}", ports.base() + it));
        fs::create_dir_all(place.path("s3/bucket")).unwrap();
        server.args(["server", "s3", "--address", &address, "--console-address", &console]);
        server.envs([("MINIO_ROOT_USER", "tester"), ("MINIO_ROOT_PASSWORD", "only-for-tests")]);
        server.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
        server.env("HOME", place.path("")).current_dir(place.path(""));
        server.stdout(Stdio::null()).stderr(Stdio::null());
        let process = server.kill_on_drop(true).spawn().expect("run `scripts/setup servers`");
        let health = format!("http://{address}/minio/health/cluster");
        let is_up = async || reqwest::get(&health).await.ok()?.error_for_status().ok();
        eventually("the server", is_up).await;
        Self { address, _process: process, _ports: ports }
    }
}

pub(super) async fn run_with_s3(address: &str, place: &Place, arguments: &[&str]) -> String {
    let mut command = Command::new(BINARY);
    command.env("AWS_ENDPOINT_URL", format!("http://{address}")).env("AWS_ALLOW_HTTP", "true");
    command.envs([("AWS_ACCESS_KEY_ID", "tester"), ("AWS_SECRET_ACCESS_KEY", "only-for-tests")]);
    let output = command.args(arguments).current_dir(place.path("")).output();
    Finished::from(output.await.unwrap()).succeeds()
}

#[derive(Default)]
struct Harm {
    /// The next request of each of these methods and paths gets no answer.
    stalls: Vec<(&'static str, &'static str)>,
    /// The first lines of those, until they come again while their senders still wait.
    awaited: BTreeSet<String>,
    repeats: usize,
    cut_delay: Duration,
    /// The first lines of the writes of cuts that are being delayed, and the most there have been.
    cuts: BTreeSet<String>,
    cuts_max: usize,
}

async fn relay(client: TcpStream, server: String, harm: Arc<Mutex<Harm>>) -> io::Result<()> {
    let (mut requests, mut back) = client.into_split();
    let (mut answers, mut on) = TcpStream::connect(server).await?.into_split();
    let forward = async {
        let mut buffer = vec![0; 64 << 10];
        while let length @ 1.. = requests.read(&mut buffer).await? {
            let text = String::from_utf8_lossy(&buffer[..length]);
            let line = text.lines().next().unwrap_or_default().to_owned();
            let is = |(method, path): (&str, &str)| line.starts_with(method) && line.contains(path);
            let (stall, delay) = {
                let harm = &mut *harm.lock().unwrap();
                harm.repeats += usize::from(harm.awaited.remove(&line));
                let stall = harm.stalls.iter().position(|it| is(*it));
                harm.awaited.extend(stall.map(|_| line.clone()));
                harm.cuts.extend(is(("PUT ", "/cuts/")).then(|| line.clone()));
                harm.cuts_max = harm.cuts_max.max(harm.cuts.len());
                (stall.map(|it| harm.stalls.remove(it)), harm.cut_delay)
            };
            if let Some(stall) = stall {
                while let Ok(1..) = requests.read(&mut buffer).await {}
                // It may have been the second copy of a request that was only slow.
                let harm = &mut *harm.lock().unwrap();
                harm.stalls.extend(harm.awaited.remove(&line).then_some(stall));
                break;
            } else if is(("PUT ", "/cuts/")) {
                tokio::time::sleep(delay).await;
                harm.lock().unwrap().cuts.remove(&line);
            }
            on.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        forwarded = forward => forwarded,
        copied = tokio::io::copy(&mut answers, &mut back) => copied.map(drop),
    }
}

#[tokio::test]
async fn a_request_that_stalls_is_sent_again_and_slow_cuts_are_written_together() {
    let (place, harm) = (Place::new().await, Arc::new(Mutex::new(Harm::default())));
    let (server, listener) = (Minio::start(&place).await, TcpListener::bind("127.0.0.1:0").await);
    let (listener, behind, shared) = (listener.unwrap(), server.address.clone(), harm.clone());
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, behind.clone(), shared.clone()));
        }
    });
    let port = format!("--base-port={}", place.base_port);
    let up = ["cluster", "up", "--dir=live", "--workers=1", "--stores=1", &port];
    run_with_s3(&address, &place, &up).await;
    let cluster = Cluster::open(&place.path("live")).unwrap().down_on_drop();
    let api = Api::new(cluster.worker_urls().remove(0));
    beside(&api, &["deploy", WORKFLOWS]).await.succeeds();
    beside(&api, &["archive", "start", "s3://bucket/a", "--timeout-ms=300000"]).await.succeeds();
    let pay = async |key: &str| {
        api.put(key, json!(1)).await;
        let paid_ms = Some(unix_ms() + 500);
        let has_it = async || (status(&api).await["latestMs"].as_u64() > paid_ms).then_some(());
        eventually("a cut", has_it).await;
    };

    // Every cut waits for each of these.
    let stalls = [("PUT ", "/log/"), ("PUT ", "/cuts/"), ("PUT ", "/head-"), ("GET ", "/head-")];
    harm.lock().unwrap().stalls = stalls.into();
    let have_come = async || {
        pay("stalled").await;
        (harm.lock().unwrap().repeats == stalls.len()).then_some(())
    };
    eventually("a second copy of each", have_come).await;

    *harm.lock().unwrap() = Harm { cut_delay: Duration::from_millis(1200), ..Harm::default() };
    let overlap = async || (harm.lock().unwrap().cuts_max > 1).then_some(());
    eventually("two cuts at once", overlap).await;
    pay("slow").await;
    assert_eq!(status(&api).await["gaps"], json!([]));
    cluster.nodes().iter().for_each(|node| node.kill().unwrap());
    run_with_s3(&server.address, &place, &["restore", "--check", "s3://bucket/a"]).await;
}
