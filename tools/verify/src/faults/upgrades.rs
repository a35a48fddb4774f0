//! An upgrade from the previous release, which the cluster starts on if this fault is to happen.
//!
//! Until it does, every other fault has a node's program swapped in the middle of it, so they all
//! strike a cluster of two releases. The fault itself rolls the upgrade out, undoes it, and
//! finalizes it through one crash after another.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leaseflow_client::{Client, Code, Error};
use leaseflow_cluster::{Node, Role};
use leaseflow_harness::Shard;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};

use super::testbed::Program;
use super::{CALM, Damage, Nemesis, RECOVERY_TIMEOUT, disk};
use crate::history::Event;

/// Finalizing is given about this long, and twice as long after each crash, to be caught at every step.
const FIRST_CRASH_AFTER: Duration = Duration::from_millis(4);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const HAS_CLIENTS: &str = "select 1 from pg_stat_activity where backend_type = 'client backend' and pid <> pg_backend_pid()";
const DIGEST: &str = "select md5(string_agg(query_to_xml(format( \
    'select ctid, xmin, * from leaseflow.%I order by 1', tablename), true, true, '')::text, '' \
    order by tablename)) from pg_tables where schemaname = 'leaseflow'";

impl<'a> Nemesis<'a> {
    /// Called while another fault lasts. Swaps the program of one node that it spared, and of some
    /// that it killed, which start once it is healed.
    pub(super) async fn swap_amid(&mut self, victims: &[&Node]) -> Result<Option<String>> {
        let (dead, mut spared): (Vec<_>, Vec<_>) =
            self.own_nodes().into_iter().partition(|node| node.has_ended());
        for node in dead.into_iter().filter(|_| self.random.random()) {
            self.testbed.install(node, self.testbed.program_of(node).other());
        }
        spared.retain(|node| victims.iter().all(|victim| victim.name != node.name));
        let Some(&node) = spared.choose(&mut self.random) else { return Ok(None) };
        let program = self.testbed.program_of(node).other();
        self.testbed.kill(&[node]).await?;
        self.testbed.install(node, program);
        self.testbed.revive(&[node]).await?;
        Ok(Some(format!("swap {} to {program}", node.name)))
    }

    pub(super) async fn upgrade(&mut self) -> Result<Damage<'a>> {
        let upgraded = self.take_upgrade_steps().await;
        // Even after a failure, or a node that is refused would keep the history from being checked.
        self.own_nodes().into_iter().for_each(|node| self.testbed.install(node, Program::Current));
        upgraded
    }

    /// Once the upgrade is final, only the last is left to repeat.
    async fn take_upgrade_steps(&mut self) -> Result<Damage<'a>> {
        let mut steps = Vec::new();
        if self.is_upgrading {
            let (client, nodes) = (self.client().await?, self.own_nodes());
            let before = client.upgrade().await?.version;
            self.swap_all(&nodes, Program::Current).await?;
            self.swap_all(&nodes, Program::Previous).await?;

            let last = *nodes.choose(&mut self.random).context("there are no nodes")?;
            let others = self.own_nodes().into_iter().filter(|node| node.name != last.name);
            self.swap_all(&others.collect::<Vec<_>>(), Program::Current).await?;
            let early = client.finalize_upgrade().await;
            let is_refused =
                matches!(&early, Err(Error::Refused(it)) if it.code == Code::UpgradePending);
            ensure!(is_refused, "{} was not upgraded, and finalizing gave {early:?}", last.name);
            let status = client.upgrade().await?;
            ensure!(status.version == before && status.can_be_undone, "a refusal left {status:?}");
            self.swap_all(&[last], Program::Current).await?;

            let crashes = self.finalize_through_crashes().await?;
            let after = client.upgrade().await?.version;
            ensure!(after > before, "finalizing left the cluster at version {after}");
            self.is_upgrading = false;
            self.recorder.record(Event::Upgraded(self.recorder.counts())).await;
            steps.push("upgrade every node, undo that, do it again".to_owned());
            steps
                .push(format!("finalize version {after} through crashes ({})", crashes.join(", ")));
        }
        if self.args.postgres.is_some() {
            self.expect_postgres_refuses().await?;
        } else {
            self.expect_store_refuses().await?;
        }
        steps.push("try the previous release".to_owned());
        Ok(Damage { description: steps.join(", "), ..Damage::default() })
    }

    /// Says how far it had got at each crash.
    async fn finalize_through_crashes(&mut self) -> Result<Vec<&'static str>> {
        let (mut patience, mut crashes) = (FIRST_CRASH_AFTER, Vec::new());
        loop {
            let mut victims = self.some_stores();
            victims.push(self.testbed.nodes(Role::Worker)[0]);
            let client = self.client().await?;
            let crash_after = patience.mul_f64(self.random.random_range(0.5..1.0));
            if let Ok(finalized) = timeout(crash_after, client.finalize_upgrade()).await {
                return Ok(finalized.map(|_| crashes)?);
            }
            self.kill(&victims).await?;
            self.testbed.heal().await?;
            self.await_service().await?;
            victims.retain(|node| !node.is_postgres());
            let node = *victims.choose(&mut self.random).context("no node was killed")?;
            let status = client.upgrade().await?;
            if status.version == status.target {
                crashes.push("raised");
                return Ok(client.finalize_upgrade().await.map(|_| crashes)?);
            } else if status.can_be_undone {
                crashes.push("not begun");
                self.swap_all(&[node], Program::Previous).await?;
            } else {
                // It may be let in or not, and must do no harm either way.
                crashes.push("half done");
                self.start_previous(node).await?;
                sleep(CALM).await;
                self.testbed.kill(&[node]).await?;
            }
            self.swap_all(&[node], Program::Current).await?;
            patience *= 2;
        }
    }

    /// A store node must stop with its folder as it was. A worker waits, and must never be ready.
    async fn expect_store_refuses(&mut self) -> Result<()> {
        let (store, worker) = (self.aim(Role::Store).await?, self.aim(Role::Worker).await?);
        self.testbed.kill(&[store]).await?;
        let before = disk::digest(&store.dir)?;
        self.expect_exit(store).await?;
        ensure!(disk::digest(&store.dir)? == before, "the previous release changed {}", store.name);
        self.swap_all(&[store], Program::Current).await?;

        self.start_previous(worker).await?;
        let until = Instant::now() + 2 * CALM;
        while Instant::now() < until {
            let is_ready = self.testbed.are_ready(&[worker]).await;
            ensure!(!is_ready, "the previous release was let in as {}", worker.name);
            sleep(POLL_INTERVAL).await;
        }
        self.swap_all(&[worker], Program::Current).await
    }

    /// With no other worker running, any change to the tables would be its doing.
    async fn expect_postgres_refuses(&mut self) -> Result<()> {
        let (worker, workers) = (self.aim(Role::Worker).await?, self.testbed.nodes(Role::Worker));
        self.testbed.kill(&workers).await?;
        let before = self.digest_tables().await?;
        self.expect_exit(worker).await?;
        ensure!(self.digest_tables().await? == before, "the previous release changed the tables");
        self.swap_all(&[worker], Program::Current).await
    }

    async fn digest_tables(&self) -> Result<Vec<Option<String>>> {
        let (deadline, mut digests) = (Instant::now() + RECOVERY_TIMEOUT, Vec::new());
        for shard in Shard::all(&self.testbed.cluster) {
            let primary = shard.primary()?;
            // A dead worker's last statement may still commit.
            while primary.sql(HAS_CLIENTS).await?.is_some() {
                ensure!(Instant::now() < deadline, "{} still has clients", primary.name);
                sleep(POLL_INTERVAL).await;
            }
            digests.push(primary.sql(DIGEST).await?);
        }
        Ok(digests)
    }

    async fn expect_exit(&self, node: &Node) -> Result<()> {
        self.start_previous(node).await?;
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !node.has_ended() {
            let may_yet = Instant::now() < deadline && !self.testbed.are_ready(&[node]).await;
            ensure!(may_yet, "the previous release runs on as {}", node.name);
            sleep(POLL_INTERVAL).await;
        }
        // The lock may be given up before the reason is printed.
        while !node.log_tail().lines().last().is_some_and(|line| line.contains("a later")) {
            ensure!(
                Instant::now() < deadline,
                "no later release is asked for. {}",
                node.log_tail()
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn start_previous(&self, node: &Node) -> Result<()> {
        self.testbed.kill(&[node]).await?;
        self.testbed.install(node, Program::Previous);
        // This fails if it is refused so quickly that it is never seen to run.
        self.testbed.revive(&[node]).await.ok();
        Ok(())
    }

    /// One at a time, each stopped cleanly or killed.
    async fn swap_all(&mut self, nodes: &[&Node], program: Program) -> Result<()> {
        for node in nodes.iter().filter(|node| self.testbed.program_of(node) != program) {
            if self.random.random() {
                self.testbed.stop(node).await?;
            } else {
                self.kill(&[node]).await?;
            }
            self.testbed.install(node, program);
            self.testbed.heal().await?;
        }
        self.await_service().await
    }

    /// Those that run `leaseflow`, store nodes first.
    fn own_nodes(&self) -> Vec<&'a Node> {
        self.testbed.cluster.nodes().iter().rev().filter(|node| !node.is_postgres()).collect()
    }

    async fn client(&self) -> Result<Client> {
        let url = &self.testbed.nodes(Role::Worker)[0].url;
        Ok(Client::connect_with([url], &self.testbed.credentials())
            .await?
            .with_timeout(RECOVERY_TIMEOUT))
    }
}
