//! The faults in which nodes are killed, paused or cut off, and their disks are left alone.

use std::time::Duration;

use anyhow::{Context, Result};
use leaseflow_cluster::Role;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::network::Degradation;
use super::victims::names;
use super::{CALM, Damage, Fault, Nemesis, TAKEOVER_TIMEOUT};

/// A second crash comes within this long of the first, or of a start, to land in a recovery.
const RECOVERY_WINDOW: Duration = Duration::from_millis(800);
const HANDOFFS_DRAIN: Duration = Duration::from_millis(200);
const MEMBERSHIP_GROUP: &str = "meta";

impl<'a> Nemesis<'a> {
    pub(super) async fn kill_one(&mut self, role: Role) -> Result<Damage<'a>> {
        let victim = self.aim(role).await?;
        Ok(Damage::to(vec![victim], self.kill(&[victim]).await?))
    }

    pub(super) async fn pause_one(&mut self, role: Role) -> Result<Damage<'a>> {
        let victim = self.aim(role).await?;
        victim.pause()?;
        Ok(Damage::to(vec![victim], format!("pause {}", victim.name)))
    }

    /// A holder that simply wakes hears from the membership service before it can do harm, and the
    /// fence goes untested. This one wakes in silence, runs the requests that have piled up, and
    /// appends them. It then hears first from its journal, unless one node leads both that and the
    /// membership service.
    pub(super) async fn stale_holder(&mut self) -> Result<Damage<'a>> {
        let holder = self.aim(Role::Worker).await?;
        let (network, stores) = (&self.testbed.network, self.testbed.nodes(Role::Store));
        let workers = self.testbed.nodes(Role::Worker);
        // Otherwise it would wake to others' requests for its keys, and append only handoffs.
        workers.iter().for_each(|worker| network.cut(&worker.name, &holder.name));
        sleep(HANDOFFS_DRAIN).await;
        holder.pause()?;
        let other = workers.iter().position(|worker| worker.name != holder.name).unwrap_or(0);
        self.load.probe(other, TAKEOVER_TIMEOUT).await;

        stores.iter().for_each(|store| network.cut(&store.name, &holder.name));
        holder.resume()?;
        sleep(CALM).await;
        for store in stores {
            if self
                .testbed
                .groups_led_by(store)
                .await?
                .iter()
                .all(|group| group != MEMBERSHIP_GROUP)
            {
                network.mend(&store.name, &holder.name);
            }
        }
        let description =
            format!("pause {}, and wake it deaf to the membership service", holder.name);
        Ok(Damage::to(vec![holder], description))
    }

    /// Puts one node of each of the roles `inside` apart from the rest of the roles `outside`.
    pub(super) async fn cut_off(
        &mut self,
        inside: &[Role],
        outside: &[Role],
    ) -> Result<Damage<'a>> {
        let mut victims = Vec::new();
        for &role in inside {
            victims.push(self.aim(role).await?);
        }
        let others = outside.iter().flat_map(|&role| self.others(role, &victims));
        for other in others {
            for victim in &victims {
                self.testbed.network.cut(&victim.name, &other.name);
                self.testbed.network.cut(&other.name, &victim.name);
            }
        }
        let others = if let [role] = outside { format!("{role}s") } else { "the rest".into() };
        let description = format!("cut {} off from {others}", names(&victims));
        Ok(Damage::to(victims, description))
    }

    /// Neither end is a victim: both must go on serving.
    pub(super) async fn cut_one_link(&mut self) -> Result<Damage<'a>> {
        let holder = self.aim(Role::Worker).await?;
        let others = self.others(Role::Worker, &[holder]);
        let other = others.choose(&mut self.random).unwrap_or(&holder);
        self.testbed.network.cut(&holder.name, &other.name);
        self.testbed.network.cut(&other.name, &holder.name);
        Ok(Damage::to(Vec::new(), format!("cut the link between {}", names(&[holder, other]))))
    }

    pub(super) async fn cut_one_way(&mut self, role: Role, fault: Fault) -> Result<Damage<'a>> {
        let victim = self.aim(role).await?;
        let is_deaf = matches!(fault, Fault::DeafWorker | Fault::DeafStoreLeader);
        for other in self.testbed.cluster.nodes() {
            let (sender, receiver) = if is_deaf { (other, victim) } else { (victim, other) };
            self.testbed.network.cut(&sender.name, &receiver.name);
        }
        let affliction = if is_deaf { "deaf" } else { "mute" };
        Ok(Damage::to(vec![victim], format!("make {} {affliction}", victim.name)))
    }

    pub(super) async fn degrade(&mut self, role: Role, how: Degradation) -> Result<Damage<'a>> {
        let victim = self.aim(role).await?;
        self.testbed.network.degrade(&victim.name, how);
        let how = match how {
            Degradation::Lossy => "lossy",
            Degradation::Slow => "slow",
        };
        Ok(Damage::to(vec![victim], format!("make the links of {} {how}", victim.name)))
    }

    pub(super) async fn kill_all(&mut self) -> Result<Damage<'a>> {
        let everyone: Vec<_> = self.testbed.cluster.nodes().iter().collect();
        let description = self.kill(&everyone).await?.replace(&names(&everyone), "every node");
        // With no victims to leave out, the waits reported are those of every client.
        Ok(Damage { description, is_outage: true, ..Damage::default() })
    }

    pub(super) async fn crash_in_recovery(&mut self) -> Result<Damage<'a>> {
        let (holder, leader) = (self.aim(Role::Worker).await?, self.aim(Role::Store).await?);
        let others = self.others(Role::Worker, &[holder]);
        let other = *others.choose(&mut self.random).context("this fault needs more --workers")?;
        let first = self.kill(&[holder]).await?;
        sleep(RECOVERY_WINDOW.mul_f64(self.random.random())).await;
        let second = self.kill(&[other, leader]).await?;
        Ok(Damage::to(vec![holder, other, leader], format!("{first}, then {second}")))
    }

    pub(super) async fn crash_in_restart(&mut self) -> Result<Damage<'a>> {
        self.kill_all().await?;
        self.testbed.revive(&self.testbed.cluster.nodes().iter().collect::<Vec<_>>()).await?;
        sleep(RECOVERY_WINDOW.mul_f64(self.random.random())).await;
        let again = self.kill_all().await?;
        Ok(Damage { description: format!("{}, twice", again.description), ..again })
    }

    pub(super) async fn deploy_in_fault(&mut self) -> Result<Damage<'a>> {
        let (holder, leader) = (self.aim(Role::Worker).await?, self.aim(Role::Store).await?);
        let others = self.others(Role::Worker, &[holder]);
        let entry = others.choose(&mut self.random).context("this fault needs more --workers")?;
        holder.pause()?;
        let (deployer, url, doomed) = (self.deployer, &entry.url, [leader]);
        let (deployed, killed) = tokio::join!(deployer.deploy(url), self.kill(&doomed));
        // A deploy may fail in a fault. Whichever code then runs must keep the promises.
        let deploy = if deployed.is_ok() { "deploy" } else { "fail to deploy" };
        let description = format!("pause {}, {}, {deploy}", holder.name, killed?);
        Ok(Damage::to(vec![holder, leader], description))
    }
}
