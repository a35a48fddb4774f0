//! A cluster for one test, and plain ways to talk to it.

use std::cell::RefCell;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::{Arc, LazyLock, Weak};
use std::thread;
use std::time::{Duration, Instant};

use leaseflow_client::Credentials;
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::Ports;
use reqwest::{Method, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_leaseflow");
pub(crate) const WORKFLOWS: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/workflows/main.ts");
/// Deploy these with `--allow-removing`. They can call any method of a transaction.
pub(crate) const SDK_WORKFLOWS: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/typescript/test/workflows.ts");
pub(crate) const WORKERS: usize = 4;
pub(crate) const STORES: usize = 3;
/// Only a test that is going to fail waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);
const CORES_FOR_EACH_CLUSTER: usize = 4;

/// One test's, however many places it has. Tests that each waited for a second could wait for ever.
type Turn = OnceCell<SemaphorePermit<'static>>;

thread_local! {
    static OWN_TURN: RefCell<Weak<Turn>> = const { RefCell::new(Weak::new()) };
}

/// A folder, ports, and a turn at the machine's cores.
pub(crate) struct Place {
    pub(crate) base_port: u16,
    dir: TempDir,
    _ports: Ports,
    _turn: Arc<Turn>,
}

impl Place {
    pub(crate) async fn new() -> Self {
        Self::with_ports(Spec::port_count(WORKERS, STORES)).await
    }

    pub(crate) async fn with_ports(count: usize) -> Self {
        static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
            let cores = thread::available_parallelism().unwrap().get();
            Semaphore::new(cores.div_ceil(CORES_FOR_EACH_CLUSTER))
        });
        let turn = OWN_TURN.with_borrow(Weak::upgrade).unwrap_or_default();
        OWN_TURN.set(Arc::downgrade(&turn));
        turn.get_or_init(async || TURNS.acquire().await.unwrap()).await;
        let ports = Ports::reserve(count).unwrap();
        let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        Self { base_port: ports.base(), dir, _ports: ports, _turn: turn }
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Writes a file, and gives its path.
    pub(crate) fn write(&self, name: &str, text: &str) -> String {
        fs::write(self.path(name), text).unwrap();
        self.path(name).display().to_string()
    }
}

/// Three store nodes and four workers, which serve `workflows/main.ts`.
pub(crate) struct TestCluster {
    pub(crate) cluster: Guard,
    pub(crate) workers: Vec<Api>,
    pub(crate) place: Place,
}

impl TestCluster {
    pub(crate) async fn start() -> Self {
        let place = Place::new().await;
        let spec = Spec::new(BINARY, place.path("cluster"), WORKERS, STORES, place.base_port);
        Self::adopt(Cluster::up(&spec).await.unwrap(), place)
    }

    pub(crate) fn adopt(cluster: Cluster, place: Place) -> Self {
        let workers = cluster.worker_urls().into_iter().map(Api::new).collect();
        let adopted = Self { cluster: cluster.down_on_drop(), workers, place };
        adopted.worker(0).command(&["deploy", WORKFLOWS]).succeeds();
        adopted
    }

    /// Any number names a worker, so that a loop can go round them.
    pub(crate) fn worker(&self, number: usize) -> &Api {
        &self.workers[number % WORKERS]
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let nodes = self.cluster.nodes();
        if thread::panicking() {
            nodes.iter().for_each(|node| eprintln!("{}", node.log_tail()));
            return;
        }
        for node in nodes {
            let log = fs::read_to_string(&node.log).unwrap();
            assert!(!log.contains("panicked at"), "{}", node.log_tail());
        }
    }
}

/// One worker, as a client sees it.
pub(crate) struct Api {
    pub(crate) url: String,
    http: reqwest::Client,
}

/// An HTTP answer.
#[derive(Debug)]
pub(crate) struct Reply {
    pub(crate) status: u16,
    pub(crate) replayed: bool,
    pub(crate) text: String,
    pub(crate) body: Value,
}

impl Api {
    pub(crate) fn new(url: String) -> Self {
        Self::with(url, &Credentials::default())
    }

    pub(crate) fn with(url: String, credentials: &Credentials) -> Self {
        Self { http: credentials.http(&url).unwrap().build().unwrap(), url }
    }

    pub(crate) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).timeout(PATIENCE)
    }

    /// Repeats a request while it has no outcome, as a client must on a busy machine.
    pub(crate) async fn settle(&self, request: RequestBuilder) -> Reply {
        eventually("an outcome", async || {
            let reply = Reply::to(request.try_clone().unwrap()).await;
            let is_unknown = reply.status == 500 && reply.body["status"] == "unknown";
            (!is_unknown && ![429, 503, 504].contains(&reply.status)).then_some(reply)
        })
        .await
    }

    pub(crate) async fn run_as(&self, id: &str, workflow: &str, arguments: &str) -> Reply {
        let request = self.request(Method::POST, &format!("/v1/workflows/{workflow}"));
        self.settle(request.header("idempotency-key", id).body(arguments.to_owned())).await
    }

    pub(crate) async fn run(&self, workflow: &str, arguments: Value) -> Reply {
        self.run_as(&leaseflow_client::new_id().name, workflow, &arguments.to_string()).await
    }

    pub(crate) async fn put(&self, key: &str, value: Value) {
        self.run("put", json!({"key": key, "value": value})).await.result();
    }

    /// Writes a key twice. One that is written only once may be handed to nobody.
    pub(crate) async fn put_and_hold(&self, key: &str, value: Value) {
        self.put(key, value.clone()).await;
        self.put(key, value).await;
    }

    pub(crate) async fn call(&self, method: Method, path: &str) -> Reply {
        self.settle(self.request(method, path)).await
    }

    /// `key` must already be percent-encoded.
    pub(crate) async fn get(&self, key: &str) -> Option<Value> {
        let reply = self.call(Method::GET, &format!("/v1/keys/{key}")).await;
        assert!([200, 404].contains(&reply.status), "{reply:?}");
        (reply.status == 200).then(|| reply.body["value"].clone())
    }

    pub(crate) fn command(&self, arguments: &[&str]) -> Finished {
        self.command_with_input(arguments, "")
    }

    pub(crate) fn command_with_input(&self, arguments: &[&str], input: &str) -> Finished {
        finish(Command::new(BINARY).args(arguments).env("LEASEFLOW_URL", &self.url), input)
    }

    /// Starts a command in `dir`, and lets this thread go on.
    pub(crate) fn spawn(&self, dir: &Path, arguments: &[&str]) -> Running {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(arguments).env("LEASEFLOW_URL", &self.url).current_dir(dir);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Running(command.kill_on_drop(true).spawn().unwrap())
    }
}

impl Reply {
    pub(crate) async fn to(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        let status = response.status().as_u16();
        let replayed =
            response.headers().get("idempotent-replayed").is_some_and(|value| value == "true");
        let text = response.text().await.unwrap();
        let body = serde_json::from_str(&text).unwrap_or_else(|_| panic!("{status}: {text}"));
        Self { status, replayed, text, body }
    }

    /// The result of a workflow that must have committed.
    #[track_caller]
    pub(crate) fn result(&self) -> &Value {
        assert_eq!((self.status, &self.body["status"]), (200, &json!("committed")), "{self:?}");
        &self.body["result"]
    }

    /// The message of an answer that must have this HTTP status, `status` and `code`.
    #[track_caller]
    pub(crate) fn message(&self, http_status: u16, status: &str, code: &str) -> &str {
        let found = (self.status, self.body["status"].as_str(), self.body["code"].as_str());
        assert_eq!(found, (http_status, Some(status), Some(code)), "{self:?}");
        self.body["message"].as_str().unwrap()
    }
}

/// A command that is under way.
pub(crate) struct Running(tokio::process::Child);

impl Running {
    pub(crate) async fn end_by(self, signal: Signal) -> Finished {
        let pid = Pid::from_raw(self.0.id().unwrap().cast_signed()).unwrap();
        kill_process(pid, signal).unwrap();
        self.finished().await
    }

    pub(crate) async fn exited(&mut self) {
        self.0.wait().await.unwrap();
    }

    pub(crate) async fn finished(self) -> Finished {
        let output = tokio::time::timeout(PATIENCE, self.0.wait_with_output()).await;
        output.expect("the command never ended").unwrap().into()
    }
}

/// A command that has ended, and closed its output.
#[derive(Debug)]
pub(crate) struct Finished {
    pub(crate) code: Option<i32>,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

impl From<Output> for Finished {
    fn from(Output { status, stdout, stderr }: Output) -> Self {
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Self { code: status.code(), stdout: text(stdout), stderr: text(stderr) }
    }
}

impl Finished {
    /// Gives what it printed.
    #[track_caller]
    pub(crate) fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub(crate) fn fails_saying(self, words: &str) {
        assert!(self.code.is_some_and(|code| code != 0) && self.stderr.contains(words), "{self:?}");
    }
}

/// Runs `leaseflow` in `dir`.
pub(crate) fn leaseflow(dir: &Path, arguments: &[impl AsRef<str>]) -> Finished {
    finish(Command::new(BINARY).args(arguments.iter().map(AsRef::as_ref)).current_dir(dir), "")
}

fn finish(command: &mut Command, input: &str) -> Finished {
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let output = thread::scope(|scope| {
        // A command may stop reading at a bad line.
        scope.spawn(move || stdin.write_all(input.as_bytes()).ok());
        child.wait_with_output().unwrap()
    });
    output.into()
}

/// Asks until there is an answer.
pub(crate) async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
