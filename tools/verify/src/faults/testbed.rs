//! A local cluster behind proxies, and the few things that can be done to its nodes.
//!
//! It knows which nodes it has killed, so it can tell when one died by itself.

use std::collections::HashMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use leaseflow_client::{Client, Credentials, Lease};
use leaseflow_cluster::{Cluster, Guard, Node, Release, Role, Spec};
use leaseflow_harness::Ports;
use parking_lot::Mutex;
use tokio::process::Command;

use super::network::Network;

const QUESTION_TIMEOUT: Duration = Duration::from_secs(10);

/// Which release runs a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Program {
    Previous,
    Current,
}

impl Program {
    pub(super) fn other(self) -> Self {
        if self == Self::Previous { Self::Current } else { Self::Previous }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(if *self == Self::Previous { "the previous release" } else { "this release" })
    }
}

pub(crate) struct Testbed {
    pub(super) cluster: Guard,
    pub(super) network: Network,
    /// What nodes are started with from now on, by name. Any other runs as it did at first.
    installed: Mutex<HashMap<String, Program>>,
    http: reqwest::Client,
    /// The first after its own.
    pub next_port: u16,
    _ports: Option<Ports>,
}

impl Testbed {
    /// Finds free ports itself if `spec.base_port` is zero.
    pub(crate) async fn start(mut spec: Spec) -> Result<Self> {
        let node_ports = Spec::port_count(spec.workers, spec.stores);
        let port_count = node_ports + Network::port_count(spec.workers, spec.stores);
        let ports = (spec.base_port == 0).then(|| Ports::reserve(port_count)).transpose()?;
        spec.base_port = ports.as_ref().map_or(spec.base_port, Ports::base);
        let next_port = u16::try_from(usize::from(spec.base_port) + port_count)
            .with_context(|| format!("{port_count} ports do not fit; pass a lower --base-port"))?;
        let network = Network::default();
        spec.router = network.router(spec.base_port + node_ports as u16);
        let cluster = Cluster::up(&spec).await?.down_on_drop();
        let http = cluster.credentials().http(&cluster.worker_urls()[0])?;
        let http = http.timeout(QUESTION_TIMEOUT).build()?;
        Ok(Self { cluster, network, installed: Mutex::default(), http, next_port, _ports: ports })
    }

    /// An administrator's, if the cluster is secured.
    pub(crate) fn credentials(&self) -> Credentials {
        self.cluster.credentials()
    }

    /// The `leaseflow` command of an operator who goes to the store's peer ports.
    pub(super) fn operator_command(&self, store: &Node) -> Command {
        let mut command = Command::new(&store.command[0]);
        if self.credentials().ca.is_some() {
            command.env("LEASEFLOW_TLS_DIR", self.cluster.operator_dir());
        }
        command
    }

    pub(crate) fn binary(&self) -> &Path {
        &self.cluster.spec.binary
    }

    pub(crate) async fn client(&self) -> Result<Client> {
        Ok(Client::connect_with(self.worker_urls(), &self.credentials()).await?)
    }

    pub(crate) fn worker_urls(&self) -> Vec<String> {
        self.cluster.worker_urls()
    }

    pub(crate) fn nodes(&self, role: Role) -> Vec<&Node> {
        self.cluster.with_role(role).collect()
    }

    pub(super) async fn holder_of(&self, key: &str) -> Result<Option<&Node>> {
        let url = format!("{}/v1/leases/{}", self.worker_urls()[0], key.replace('/', "%2F"));
        let lease: Lease = self.http.get(url).send().await?.error_for_status()?.json().await?;
        lease.holder.map(|name| self.cluster.node(&name)).transpose()
    }

    /// The groups that `store` says that it leads.
    pub(super) async fn groups_led_by(&self, store: &Node) -> Result<Vec<String>> {
        self.groups_where("leader", store).await
    }

    /// The groups in which `store` says that it has a replica that has started.
    pub(super) async fn groups_on(&self, store: &Node) -> Result<Vec<String>> {
        self.groups_where("voting", store).await
    }

    async fn groups_where(&self, gauge: &str, store: &Node) -> Result<Vec<String>> {
        let metrics = self.metrics_of(store).await?;
        let prefix = format!("leaseflow_store_{gauge}{{group=\"");
        let groups =
            metrics.lines().filter_map(|line| line.strip_prefix(&prefix)?.strip_suffix("\"} 1"));
        Ok(groups.map(String::from).collect())
    }

    pub(crate) async fn metrics_of(&self, node: &Node) -> Result<String> {
        Ok(self.http.get(format!("{}/metrics", node.url)).send().await?.text().await?)
    }

    /// Whether one of `stores` says that there is nothing to heal or to balance.
    pub(super) async fn is_whole(&self, stores: &[&Node]) -> bool {
        let all =
            futures::future::join_all(stores.iter().map(|store| self.metrics_of(store))).await;
        all.iter().flatten().any(|it| it.contains("leaseflow_store_healing{activity=\"idle\"} 1"))
    }

    pub(super) async fn are_ready(&self, nodes: &[&Node]) -> bool {
        let asking = nodes.iter().map(|node| self.http.get(format!("{}/readyz", node.url)).send());
        let answers = leaseflow_net::fan_out::all_or_first_error(asking).await;
        answers.is_ok_and(|answers| answers.iter().all(|answer| answer.status().is_success()))
    }

    /// Kills them all at once.
    pub(super) async fn kill(&self, nodes: &[&Node]) -> Result<()> {
        let deaths = nodes.iter().map(|&node| {
            self.network.mark_dead(&node.name);
            let node = node.clone();
            tokio::task::spawn_blocking(move || node.kill())
        });
        leaseflow_net::fan_out::all_or_first_error(deaths).await?.into_iter().collect()
    }

    /// Lets it hand its work over first.
    pub(super) async fn stop(&self, node: &Node) -> Result<()> {
        let stopping = node.clone();
        tokio::task::spawn_blocking(move || stopping.stop()).await??;
        self.network.mark_dead(&node.name);
        Ok(())
    }

    pub(super) async fn revive(&self, nodes: &[&Node]) -> Result<()> {
        for node in nodes {
            self.network.mark_running(&node.name);
            let installed = self.installed.lock().get(&node.name).copied();
            let binary = &self.cluster.spec.binary;
            match installed {
                Some(Program::Previous) => node.run_by(&Release::before(binary)).start().await?,
                Some(Program::Current) => node.run_by(&Release::of(binary)).start().await?,
                None => node.start().await?,
            }
        }
        Ok(())
    }

    /// It takes effect at the node's next start.
    pub(super) fn install(&self, node: &Node, program: Program) {
        self.installed.lock().insert(node.name.clone(), program);
    }

    /// In a cluster that started on the previous release.
    pub(super) fn program_of(&self, node: &Node) -> Program {
        self.installed.lock().get(&node.name).copied().unwrap_or(Program::Previous)
    }

    /// The nodes that have died without being killed.
    pub(super) fn crashed(&self) -> impl Iterator<Item = &Node> {
        let nodes = self.cluster.nodes().iter();
        nodes.filter(|node| node.has_ended() && !self.network.is_marked_dead(&node.name))
    }

    pub(crate) fn ensure_no_crash(&self) -> Result<()> {
        let Some(node) = self.crashed().next() else { return Ok(()) };
        bail!("{} died by itself. {}", node.name, node.log_tail())
    }

    /// Ends every fault, and waits until every node is ready.
    pub(super) async fn heal(&self) -> Result<()> {
        self.network.heal();
        self.cluster.nodes().iter().try_for_each(Node::resume)?;
        self.revive(&self.cluster.nodes().iter().rev().collect::<Vec<_>>()).await?;
        self.cluster.wait_until_ready().await
    }
}
