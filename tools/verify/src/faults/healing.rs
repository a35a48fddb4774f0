//! The faults that the store must get over with no operator.

use anyhow::{Result, ensure};
use leaseflow_cluster::{Node, Role};
use tokio::time::{Instant, sleep};

use super::{CALM, Damage, Nemesis, RECOVERY_TIMEOUT, disk};

impl<'a> Nemesis<'a> {
    /// A machine with an empty disk takes its address once the fault is over.
    pub(super) async fn lose_store_node(&mut self) -> Result<Damage<'a>> {
        if self.is_upgrading {
            // No store heals until its upgrade is finalized.
            return self.kill_one(Role::Store).await;
        }
        self.replace_corrupted_disk().await?;
        if self.args.faults().iter().any(|fault| fault.removes_nodes()) {
            self.change_stores("add", &self.spares[..1]).await?;
        }
        let lost = self.aim(Role::Store).await?;
        let survivors = self.others(Role::Store, &[lost]);
        self.testbed.kill(&[lost]).await?;
        lost.forget_marker()?;
        disk::wipe(&lost.dir)?;
        let is_whole = async || self.testbed.is_whole(&survivors).await;
        await_store(&format!("miss {}", lost.name), async || !is_whole().await).await?;
        await_store(&format!("heal without {}", lost.name), is_whole).await?;

        self.testbed.kill(&survivors).await?;
        survivors.iter().try_for_each(|store| store.forget_marker())?;
        self.restart_alone(&survivors).await?;
        let description = format!("lose {} for good, heal, and reboot the rest", lost.name);
        Ok(Damage::to(vec![lost], description))
    }

    pub(super) async fn reboot_beside_dead(&mut self) -> Result<Damage<'a>> {
        if self.is_upgrading {
            return self.kill_one(Role::Store).await;
        }
        self.replace_corrupted_disk().await?;
        let dead = self.aim(Role::Store).await?;
        self.testbed.kill(&[dead]).await?;
        self.await_service().await?;
        let rebooted = self.aim(Role::Store).await?;
        self.testbed.stop(rebooted).await?;
        rebooted.forget_marker()?;
        self.restart_alone(&[rebooted]).await?;
        let description = format!("kill {}, and reboot {} cleanly", dead.name, rebooted.name);
        Ok(Damage::to(vec![dead], description))
    }

    async fn restart_alone(&self, stores: &[&Node]) -> Result<()> {
        self.testbed.revive(stores).await?;
        await_store("serve after a reboot", async || self.testbed.are_ready(stores).await).await
    }

    /// Takes back whatever the store has given its spares by itself.
    pub(super) async fn empty_spares(&self) -> Result<()> {
        for spare in &self.spares {
            if !self.testbed.groups_on(spare).await?.is_empty() {
                self.change_stores("add", &self.others(Role::Store, &self.spares)).await?;
                return self.change_stores("remove", &self.spares).await;
            }
        }
        Ok(())
    }
}

async fn await_store(what: &str, holds: impl AsyncFn() -> bool) -> Result<()> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while !holds().await {
        ensure!(Instant::now() < deadline, "the store did not {what} in {RECOVERY_TIMEOUT:?}");
        sleep(CALM / 10).await;
    }
    Ok(())
}
