//! Bringing a whole cluster up and down.
//!
//! A store is created only where there is no `cluster.json`, and that file is
//! written before any node runs. So a node that has lost its folder is never
//! taken for a new one. PostgreSQL's tables need running servers, so the file says
//! whether they are still to be made. An `up` that fails stops the nodes that it started.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use leaseflow_client::Credentials;
use leaseflow_protocol::load::REPLACED;
use serde::{Deserialize, Serialize};
use tokio::process::Child;

use crate::node::POLL_INTERVAL;
use crate::ports::wait_for_ports;
use crate::{Node, Role, Spec, StoreKind, postgres, secrets};

const MANIFEST: &str = "cluster.json";
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the nodes of one role get to stop by themselves.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const DEATH_TIMEOUT: Duration = Duration::from_secs(1);

/// The nodes in one folder. Dropping this leaves them running.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cluster {
    nodes: Vec<Node>,
    /// What it was created from. It may have grown since.
    pub spec: Spec,
    /// True only until the first worker is started on a new PostgreSQL.
    #[serde(default)]
    awaits_tables: bool,
    #[serde(skip)]
    pub(crate) dir: PathBuf,
}

impl Cluster {
    /// Creates the cluster if it is new, starts whichever nodes are not running,
    /// and returns once all are ready.
    pub async fn up(spec: &Spec) -> Result<Self> {
        let mut cluster = if Self::exists(&spec.dir) {
            Self::open(&spec.dir)?
        } else {
            Self::create(spec).await?
        };
        let mut started = Started(Vec::new());
        loop {
            cluster.start_missing(&mut started, spec.detached).await?;
            match cluster.wait_until_ready().await {
                Ok(()) if cluster.awaits_tables => {
                    postgres::create_tables(cluster.postgres_shards(), READY_TIMEOUT).await?;
                    cluster.awaits_tables = false;
                    cluster.save()?;
                }
                Ok(()) => break,
                // A node that was killed just before this call still looked alive.
                Err(_) if cluster.runnable().any(|node| started.misses(node)) => {}
                Err(error) => return Err(error),
            }
        }
        if cluster.spec.secured && !cluster.token_file().exists() {
            secrets::make_first_token(&cluster.dir, &cluster.worker_urls()).await?;
        }
        started.0.clear();
        Ok(cluster)
    }

    /// Whether `dir` has a cluster, running or not.
    pub fn exists(dir: &Path) -> bool {
        dir.join(MANIFEST).exists()
    }

    /// The cluster in `dir`, running or not. A copy is refused: its nodes' commands name the
    /// original's folders, and with that cluster's id and ports they could join its nodes.
    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join(MANIFEST);
        let text = fs::read(&path).with_context(|| {
            format!("cannot read {}; pass the --dir of an existing cluster", path.display())
        })?;
        let cluster: Self = serde_json::from_slice(&text)
            .with_context(|| format!("{} does not describe a cluster", path.display()))?;
        let identity = |dir: &Path| fs::metadata(dir).ok().map(|it| (it.dev(), it.ino()));
        let home = cluster.spec.dir.display();
        ensure!(
            identity(dir) == identity(&cluster.spec.dir),
            "{} is a copy of the cluster in {home}, or was moved from there, and runs only there; \
             move it back, or restore a backup of that cluster into a new --dir",
            dir.display()
        );
        Ok(Self { dir: dir.to_owned(), ..cluster })
    }

    /// Adds nodes to the manifest until there are `count` of `role`. The next `up` starts them.
    /// A new store node is never created, and has no replicas until the store is told to move some.
    pub async fn grow(&mut self, role: Role, count: usize) -> Result<()> {
        for index in self.with_role(role).count()..count {
            let last = self.nodes.iter().flat_map(Node::ports).max().unwrap_or_default();
            ensure!(last < u16::MAX - 1, "there are no ports after {last}; pass a new --dir");
            let stores = self.with_role(Role::Store).map(|store| store.peer_address.port());
            let stores: Vec<_> = stores.chain((role == Role::Store).then_some(last + 2)).collect();
            let mut node = self.spec.plan_node(role, index, [last + 1, last + 2], &stores)?;
            node.awaits_replicas = role == Role::Store;
            ensure!(!node.is_postgres(), "PostgreSQL cannot grow; pass a new --dir");
            wait_for_ports(&node).await?;
            if self.spec.secured {
                secrets::issue_certificate(&self.dir, &node)?;
            }
            self.nodes.insert(if role == Role::Worker { index } else { self.nodes.len() }, node);
        }
        self.save()
    }

    /// Notes that no node [awaits replicas](Node::awaits_replicas) any more.
    pub fn note_rearranged(&mut self) -> Result<()> {
        self.nodes.iter_mut().for_each(|node| node.awaits_replicas = false);
        self.save()
    }

    /// Has `program` run every node from now on, unless some are running another: two releases
    /// may not be able to talk, and the later may change a folder for good. Says whether it does.
    pub fn change_program(&mut self, program: &Path) -> Result<bool> {
        if self.spec.binary == program {
            return Ok(true);
        }
        // Those that have just been killed may still look alive.
        let deadline = Instant::now() + DEATH_TIMEOUT;
        if !self.nodes.iter().all(|node| node.is_postgres() || node.wait_until_gone(deadline)) {
            return Ok(false);
        }
        self.spec.binary = program.to_owned();
        for node in self.nodes.iter_mut().filter(|node| !node.is_postgres()) {
            node.command[0] = program.display().to_string();
        }
        self.save().map(|()| true)
    }

    /// Workers first, then store nodes.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The node called `name`.
    pub fn node(&self, name: &str) -> Result<&Node> {
        let found = self.nodes.iter().find(|node| node.name == name);
        found.with_context(|| format!("the cluster has no node called {name}"))
    }

    /// The nodes of one role, in order.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The servers of each shard, if the store is PostgreSQL.
    pub fn postgres_shards(&self) -> impl Iterator<Item = &[Node]> {
        let first = self.nodes.iter().position(Node::is_postgres).unwrap_or(self.nodes.len());
        self.nodes[first..].chunks(postgres::SERVERS_PER_SHARD)
    }

    /// Where a secured cluster's first token is, whose scope is `admin`.
    pub fn token_file(&self) -> PathBuf {
        secrets::token_file(&self.dir)
    }

    /// That token and the authority to trust, or nothing if the cluster is open.
    pub fn credentials(&self) -> Credentials {
        secrets::credentials(&self.dir, self.spec.secured)
    }

    /// A node's certificate, which needs no token and opens peer ports too.
    pub fn operator_dir(&self) -> PathBuf {
        secrets::operator_dir(&self.dir)
    }

    /// Where clients reach each worker.
    pub fn worker_urls(&self) -> Vec<String> {
        self.with_role(Role::Worker).map(|node| node.url.clone()).collect()
    }

    /// Returns once every node has said that it can serve. Fails if one is not running.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let url = self.nodes.first().map_or("", |node| &node.url);
        let http = self.credentials().http(url)?.timeout(PROBE_TIMEOUT).build()?;
        let deadline = Instant::now() + READY_TIMEOUT;
        for node in self.runnable().rev() {
            while let Err(reason) = probe(&http, node).await {
                // The node being asked may be waiting for another that has died.
                if let Some(dead) = self.runnable().find(|node| node.has_ended()) {
                    bail!("{} is not running. {}", dead.name, dead.log_tail());
                }
                ensure!(
                    Instant::now() < deadline,
                    "{} is not ready after {READY_TIMEOUT:?}: {reason:#}. {}",
                    node.name,
                    node.log_tail()
                );
                tokio::time::sleep(5 * POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Stops every node, paused ones too, and blocks until they are gone. Their data stays.
    pub fn down(&self) -> Result<()> {
        // Workers go first, so that they still have a store to hand their keys back to.
        let workers = self.stop(Role::Worker);
        let stores = self.stop(Role::Store);
        // Their markers stay. With none, the next start would look like one after a power cut,
        // which makes a gap in the archive.
        workers.and(stores)
    }

    /// Ties the nodes' lives to the value returned.
    pub fn down_on_drop(self) -> Guard {
        Guard(self)
    }

    fn stop(&self, role: Role) -> Result<()> {
        for node in self.with_role(role) {
            node.signal(node.stop_signal())?;
            node.resume()?;
        }
        let mut deadline = Instant::now() + STOP_TIMEOUT;
        for node in self.with_role(role) {
            while !node.wait_until_gone(deadline.min(Instant::now() + DEATH_TIMEOUT)) {
                if role == Role::Worker && self.is_stopping(node) {
                    deadline = Instant::now() + STOP_TIMEOUT;
                } else if Instant::now() >= deadline {
                    node.kill()?;
                    break;
                }
            }
        }
        Ok(())
    }

    /// A worker that says so ends by itself, once the archive has its backlog.
    fn is_stopping(&self, worker: &Node) -> bool {
        let ask = || -> Result<()> {
            let http = self.credentials().http(&worker.url)?.timeout(PROBE_TIMEOUT).build()?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(probe(&http, worker))
        };
        // The caller's thread may be a runtime's.
        let asked = std::thread::scope(|scope| scope.spawn(ask).join());
        matches!(asked, Ok(Err(reason)) if reason.to_string() == "stopping")
    }

    /// A worker would refuse a database that has no tables.
    fn runnable(&self) -> impl DoubleEndedIterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_postgres() || !self.awaits_tables)
    }

    async fn start_missing(&mut self, started: &mut Started, detached: bool) -> Result<()> {
        for node in self.runnable().rev() {
            if started.misses(node) {
                wait_for_ports(node).await?;
                started.0.push((node.clone(), node.spawn(detached)?));
            }
        }
        for (node, child) in &mut started.0 {
            node.wait_until_found(child).await?;
        }
        for node in &mut self.nodes {
            node.pid = node.pid().unwrap_or(node.pid);
        }
        self.save()
    }

    async fn create(spec: &Spec) -> Result<Self> {
        let (binary, dir) = (path::absolute(&spec.binary)?, path::absolute(&spec.dir)?);
        let absolute = Spec { binary, dir, ..spec.clone() };
        // Without workers, the databases are left empty for whoever is to use them.
        let awaits_tables = spec.store_kind == StoreKind::Postgres && spec.workers > 0;
        let cluster =
            Self { nodes: absolute.plan()?, spec: absolute, awaits_tables, dir: spec.dir.clone() };
        for node in &cluster.nodes {
            wait_for_ports(node).await?;
        }
        if cluster.spec.secured {
            secrets::issue_certificates(&cluster.dir, &cluster.nodes)?;
        }
        let founders = &cluster.nodes[..cluster.nodes.len() - spec.spare_stores];
        for node in founders.iter().filter(|node| !node.is_postgres()) {
            if node.role == Role::Worker || spec.existing_store.is_none() {
                node.create().await?;
            }
        }
        for servers in cluster.postgres_shards() {
            postgres::create(servers).await?;
        }
        cluster.save()?;
        Ok(cluster)
    }

    /// Replaces the manifest whole, so that neither a reader nor a crash finds half of it.
    fn save(&self) -> Result<()> {
        let path = self.dir.join(MANIFEST);
        let draft = path.with_extension(format!("{}.draft", std::process::id()));
        let text = serde_json::to_string_pretty(self)?;
        let write = || {
            let mut file = File::create(&draft)?;
            writeln!(file, "{text}")?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(&self.dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

async fn probe(http: &reqwest::Client, node: &Node) -> Result<()> {
    if node.is_postgres() {
        return postgres::probe(node).await;
    }
    let response = http.get(format!("{}/readyz", node.url)).send().await?;
    let (status, reason) = (response.status(), response.text().await?.trim().to_owned());
    // A primary that was replaced is never ready again, but its feed can be read.
    ensure!(status.is_success() || reason == REPLACED, reason);
    Ok(())
}

/// The processes of an `up` that has not succeeded yet.
struct Started(Vec<(Node, Child)>);

impl Started {
    /// Whether `node` is not running, and this `up` has yet to try it.
    fn misses(&self, node: &Node) -> bool {
        node.pid().is_none() && self.0.iter().all(|(tried, _)| tried.name != node.name)
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        for (_, child) in &mut self.0 {
            // It fails only for a child that has already ended.
            let _ = child.start_kill();
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for (node, _) in &self.0 {
            node.wait_until_gone(deadline);
        }
    }
}

/// A cluster that is killed when this is dropped. Its folder stays.
pub struct Guard(Cluster);

impl Deref for Guard {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // A program that is built to count its branches writes the counts only as it exits.
        if std::env::var_os("LLVM_PROFILE_FILE").is_some()
            && let Err(error) = self.0.down()
        {
            eprintln!("warning: {error:#}");
        }
        // Signalled all at once, and then awaited. `kill` reports what goes wrong.
        for node in &self.0.nodes {
            let _ = node.signal(node.crash_signal());
        }
        let end = |node: &Node| node.kill().and_then(|()| node.forget_marker());
        for error in self.0.nodes.iter().filter_map(|node| end(node).err()) {
            eprintln!("warning: {error:#}");
        }
    }
}
