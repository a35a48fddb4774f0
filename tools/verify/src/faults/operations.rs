//! What an operator does to a cluster that is serving. None of it may cost an answer.
//!
//! Replicas and slots are moved by the same commands that an operator would use.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leaseflow_cluster::{Node, Role};
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::victims::names;
use super::{Damage, Nemesis, RECOVERY_TIMEOUT};

/// A crash comes within this long of the start of a change, to land in some move.
const MOVES_WINDOW: Duration = Duration::from_millis(2500);
const SPREAD_WINDOW: Duration = Duration::from_millis(1500);
/// Groups are never taken away, and a long run must not fill the machine with them.
const SPREAD_FOR_NODES_MAX: usize = 24;

impl<'a> Nemesis<'a> {
    /// Shrinks the store first, if it has grown before.
    pub(super) async fn reshape_store(&mut self) -> Result<Damage<'a>> {
        self.empty_spares().await?;
        let mut steps = Vec::new();
        let founders = usize::from(self.args.stores);
        let mut in_use = self.others(Role::Store, &self.spares);
        if in_use.len() > founders {
            in_use.shuffle(&mut self.random);
            let removed = in_use.split_off(founders);
            self.change_stores("remove", &removed).await?;
            steps.push(format!("shrink the store to {founders} nodes"));
            self.spares.extend(removed);
        }
        let added = self.spares.split_off(1);
        if !added.is_empty() {
            self.change_stores("add", &added).await?;
            self.spread_for = self.spread_for.max(founders + added.len());
            self.spread().await?;
            steps.push(format!("grow the store to {} nodes, with groups", founders + added.len()));
        }
        let old = self.aim(Role::Store).await?;
        let new = std::mem::replace(&mut self.spares[0], old);
        steps.push(self.kill(&[old]).await?);
        self.change_stores("replace", &[old, new]).await?;
        Ok(Damage::to(vec![old], format!("{}, replace it with {}", steps.join(", "), new.name)))
    }

    /// The command is killed too, and run again once the nodes are back.
    pub(super) async fn crash_in_move(&mut self) -> Result<Damage<'a>> {
        self.empty_spares().await?;
        let old = self.aim(Role::Store).await?;
        let change = [old, std::mem::replace(&mut self.spares[0], old)];
        let patience = MOVES_WINDOW.mul_f64(self.random.random());
        timeout(patience, self.change_stores("replace", &change)).await.unwrap_or(Ok(()))?;
        let victims = self.some_stores();
        let killed = self.kill(&victims).await?;
        sleep(patience).await;
        self.testbed.heal().await?;
        self.change_stores("replace", &change).await?;
        let description = format!("{killed} amid a move between {}", names(&change));
        Ok(Damage { description, ..Damage::default() })
    }

    /// The holder's tenure is recovered, and so retired, across a handover that is half done.
    pub(super) async fn crash_in_spread(&mut self) -> Result<Damage<'a>> {
        self.spread_for = (self.spread_for + 3).min(SPREAD_FOR_NODES_MAX.max(self.spread_for));
        let mut victims = self.some_stores();
        victims.push(self.aim(Role::Worker).await?);
        let patience = SPREAD_WINDOW.mul_f64(self.random.random());
        timeout(patience, self.spread()).await.unwrap_or(Ok(()))?;
        let killed = self.kill(&victims).await?;
        sleep(patience).await;
        self.testbed.heal().await?;
        self.spread().await?;
        let description =
            format!("{killed} amid a spread to {} record groups", 2 * self.spread_for);
        Ok(Damage { description, ..Damage::default() })
    }

    pub(super) fn some_stores(&mut self) -> Vec<&'a Node> {
        let mut stores = self.testbed.nodes(Role::Store);
        stores.shuffle(&mut self.random);
        stores.truncate(self.random.random_range(1..=stores.len()));
        stores
    }

    pub(super) async fn rolling_restart(&mut self) -> Result<Damage<'a>> {
        for node in self.testbed.cluster.nodes().iter().rev() {
            self.testbed.stop(node).await?;
            self.testbed.heal().await?;
        }
        Ok(Damage { description: "restart every node in turn".into(), ..Damage::default() })
    }

    pub(super) async fn change_stores(&self, change: &str, nodes: &[&Node]) -> Result<()> {
        let stores = self.testbed.nodes(Role::Store);
        let indexes = nodes.iter().filter_map(|node| {
            stores.iter().position(|store| store.name == node.name).map(|index| index.to_string())
        });
        self.run_stores(change, indexes.collect()).await
    }

    async fn spread(&self) -> Result<()> {
        let journals = format!("--journal-groups={}", self.spread_for);
        let records = format!("--record-groups={}", 2 * self.spread_for);
        self.run_stores("spread", vec![journals, records]).await
    }

    async fn run_stores(&self, change: &str, arguments: Vec<String>) -> Result<()> {
        let stores = self.testbed.nodes(Role::Store);
        let addresses: Vec<_> = stores.iter().map(|store| store.peer_address.to_string()).collect();
        let mut command = self.testbed.operator_command(stores[0]);
        command.args(["stores", change]).args(&arguments).args(["--stores", &addresses.join(",")]);
        let running = command.stdin(Stdio::null()).kill_on_drop(true).output();
        let late = || format!("`leaseflow stores {change}` took over {RECOVERY_TIMEOUT:?}");
        let output = timeout(RECOVERY_TIMEOUT, running).await.with_context(late)??;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "cannot {change} {}: {}",
            arguments.join(" "),
            complaint.trim()
        );
        Ok(())
    }
}
