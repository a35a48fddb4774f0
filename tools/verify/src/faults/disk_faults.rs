//! The faults in which a store node's disk comes back wrong.
//!
//! One good copy of every acknowledged write always survives, though it may be down for a time.

use anyhow::{Context, Result, ensure};
use leaseflow_cluster::{Node, Role};
use tokio::time::{Instant, sleep};

use super::victims::names;
use super::{CALM, Damage, Fault, Nemesis, RECOVERY_TIMEOUT, disk};

impl<'a> Nemesis<'a> {
    pub(super) async fn damage_disk(&mut self, damage: Fault) -> Result<Damage<'a>> {
        self.replace_corrupted_disk().await?;
        let victim = self.aim(Role::Store).await?;
        if damage == Fault::OldDisk {
            self.keep_copy(victim).await?;
        }
        let description =
            format!("{}, {}", self.kill(&[victim]).await?, self.damage(victim, damage)?);
        self.testbed.revive(&[victim]).await?;
        Ok(Damage::to(vec![victim], description))
    }

    pub(super) async fn fill_disk(&mut self) -> Result<Damage<'a>> {
        let victim = self.aim(Role::Store).await?;
        disk::fill(victim.pid().with_context(|| format!("{} is not running", victim.name))?)?;
        let damage = Damage::to(vec![victim], format!("fill the disk of {}", victim.name));
        Ok(Damage { beyond_repair: vec![victim], ..damage })
    }

    /// A bare majority acknowledges writes, and dies. Then the nodes that missed them start
    /// beside one that has lost them. Plain Raft would elect a leader, and forget the writes.
    pub(super) async fn stale_beside(&mut self, damage: Fault) -> Result<Damage<'a>> {
        self.replace_corrupted_disk().await?;
        let damaged = self.aim(Role::Store).await?;
        let others = self.fellow_replicas(damaged).await?;
        let (stale, witnesses) = others.split_at(others.len() / 2);
        if damage == Fault::OldDisk {
            self.keep_copy(damaged).await?;
        }
        let first = self.kill(stale).await?;
        self.await_service().await?;
        sleep(CALM).await;
        let second = self.kill(&[&[damaged], witnesses].concat()).await?;
        let damage = self.damage(damaged, damage)?;
        let starting = [&[damaged], stale].concat();
        self.testbed.revive(&starting).await?;
        let description = format!("{first}, write, {second}, {damage}, start {}", names(&starting));
        Ok(Damage { description, is_outage: true, ..Damage::default() })
    }

    /// The other disks are intact, so nothing is lost. But the store cannot know that, and every
    /// worker must start afresh, the frozen one too.
    pub(super) async fn go_on_without(&mut self) -> Result<Damage<'a>> {
        self.replace_corrupted_disk().await?;
        let (holder, lost) = (self.aim(Role::Worker).await?, self.aim(Role::Store).await?);
        let (stores, others) = (self.testbed.nodes(Role::Store), self.others(Role::Store, &[lost]));
        holder.pause()?;
        self.testbed.kill(&stores).await?;
        stores.iter().try_for_each(|store| store.forget_marker())?;
        disk::wipe(&lost.dir)?;
        self.testbed.revive(&others).await?;

        let index = stores.iter().position(|store| store.name == lost.name).unwrap_or_default();
        let addresses: Vec<_> = stores.iter().map(|store| store.peer_address.to_string()).collect();
        let mut command = self.testbed.operator_command(lost);
        command.args(["go-on-without", &index.to_string(), "--accept-data-loss"]);
        command.args(["--stores", &addresses.join(",")]).kill_on_drop(true);
        // A node that is still starting does not hear the order.
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !self.testbed.are_ready(&others).await {
            ensure!(Instant::now() < deadline, "the store would not go on without {}", lost.name);
            command.output().await?;
            sleep(CALM).await;
        }
        let description =
            format!("pause {}, reboot the store, and go on without {}", holder.name, lost.name);
        Ok(Damage::to(vec![holder, lost], description))
    }

    /// The other nodes of one of its groups. In a store that has not grown, that is all of them.
    async fn fellow_replicas(&self, store: &Node) -> Result<Vec<&'a Node>> {
        let groups = self.testbed.groups_on(store).await?;
        let group = groups.iter().min().with_context(|| format!("{} has no group", store.name))?;
        let mut fellows = Vec::new();
        for other in self.others(Role::Store, &[store]) {
            if self.testbed.groups_on(other).await?.contains(group) {
                fellows.push(other);
            }
        }
        Ok(fellows)
    }

    /// Returns once the node has acknowledged writes that the copy lacks.
    async fn keep_copy(&self, store: &Node) -> Result<()> {
        self.testbed.kill(&[store]).await?;
        disk::keep_copy(&store.dir)?;
        self.testbed.heal().await?;
        self.await_service().await
    }

    /// Damage can lie unnoticed for long, and two damaged disks are more than is promised for.
    pub(super) async fn replace_corrupted_disk(&mut self) -> Result<()> {
        let Some(store) = self.corrupted.take() else { return Ok(()) };
        self.testbed.kill(&[store]).await?;
        disk::wipe(&store.dir)?;
        self.testbed.heal().await
    }

    fn damage(&mut self, store: &'a Node, damage: Fault) -> Result<String> {
        let Node { name, dir, .. } = store;
        match damage {
            Fault::EmptyDisk => disk::wipe(dir).map(|()| format!("wipe {name}")),
            Fault::OldDisk => disk::roll_back(dir).map(|()| format!("roll {name} back")),
            _ => {
                self.corrupted = Some(store);
                disk::corrupt(dir, &mut self.random).map(|place| format!("corrupt {place}"))
            }
        }
    }
}
