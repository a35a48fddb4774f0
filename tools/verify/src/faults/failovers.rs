//! Faults aimed at soft grants, which live only in a record leader's memory and their taker's.

use std::time::Duration;

use anyhow::{Context, Result};
use leaseflow_cluster::{Node, Role};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::victims::names;
use super::{Damage, Nemesis, TAKEOVER_TIMEOUT};

const RECORD_GROUPS: &str = "records-";
const GLANCE: Duration = Duration::from_millis(20);
/// A second failover comes within this long of the first, to land in its grace period.
const GRACE_WINDOW: Duration = Duration::from_millis(400);
/// About an election timeout, so that some groups change leader and others do not.
const STALL: Duration = Duration::from_millis(330);
const STALL_COUNT: usize = 3;
const STALL_GAP: Duration = Duration::from_millis(700);

impl<'a> Nemesis<'a> {
    pub(super) async fn kill_leader_and_worker(&mut self) -> Result<Damage<'a>> {
        let victims = self.aim_at_leader_and_worker().await?;
        Ok(Damage::to(victims.into(), self.kill(&victims).await?))
    }

    pub(super) async fn pause_leader_and_worker(&mut self) -> Result<Damage<'a>> {
        let victims = self.aim_at_leader_and_worker().await?;
        victims.into_iter().try_for_each(Node::pause)?;
        Ok(Damage::to(victims.into(), format!("pause {}", names(&victims))))
    }

    /// The worker can still commit on what the deposed leader grants, and hears of no other.
    pub(super) async fn depose_leader_beside_worker(&mut self) -> Result<Damage<'a>> {
        let [leader, worker] = self.aim_at_leader_and_worker().await?;
        let network = &self.testbed.network;
        for other in self.others(Role::Store, &[leader]) {
            network.cut(&leader.name, &other.name);
            network.cut(&other.name, &leader.name);
        }
        self.others(Role::Worker, &[worker])
            .iter()
            .for_each(|other| network.cut(&other.name, &leader.name));
        let description = format!("cut {} off from all but {}", leader.name, worker.name);
        Ok(Damage::to(vec![leader, worker], description))
    }

    /// The paused worker keeps the first grace period open, and the first leader wakes into it.
    pub(super) async fn fail_over_twice(&mut self) -> Result<Damage<'a>> {
        let [first, worker] = self.aim_at_leader_and_worker().await?;
        let groups = self.testbed.groups_led_by(first).await?;
        [first, worker].into_iter().try_for_each(Node::pause)?;
        let is_inherited =
            |group: &str| group.starts_with(RECORD_GROUPS) && groups.iter().any(|led| led == group);
        let second = self.await_leader(self.others(Role::Store, &[first]), is_inherited).await?;
        sleep(GRACE_WINDOW.mul_f64(self.random.random())).await;
        first.resume()?;
        let killed = self.kill(&[second]).await?;
        let description =
            format!("pause {}, then wake the first and {killed}", names(&[first, worker]));
        Ok(Damage::to(vec![first, second, worker], description))
    }

    pub(super) async fn stall_two_stores(&mut self) -> Result<Damage<'a>> {
        let stores = self.others(Role::Store, &self.spares);
        for _ in 0..STALL_COUNT {
            let victims: Vec<_> = stores.choose_multiple(&mut self.random, 2).copied().collect();
            victims.iter().try_for_each(|victim| victim.pause())?;
            sleep(STALL).await;
            victims.iter().try_for_each(|victim| victim.resume())?;
            sleep(STALL_GAP).await;
        }
        Ok(Damage::to(stores, format!("stop two store nodes for {STALL:?}, {STALL_COUNT} times")))
    }

    async fn aim_at_leader_and_worker(&mut self) -> Result<[&'a Node; 2]> {
        let (worker, stores) = (self.aim(Role::Worker).await?, self.testbed.nodes(Role::Store));
        Ok([self.await_leader(stores, |group| group.starts_with(RECORD_GROUPS)).await?, worker])
    }

    /// One of `stores` that leads a wanted group.
    async fn await_leader(
        &mut self,
        stores: Vec<&'a Node>,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<&'a Node> {
        let search = async {
            loop {
                let store = *stores.choose(&mut self.random).expect("there are store nodes");
                let groups = self.testbed.groups_led_by(store).await.unwrap_or_default();
                if groups.iter().any(|group| is_wanted(group)) {
                    return store;
                }
                sleep(GLANCE).await;
            }
        };
        timeout(TAKEOVER_TIMEOUT, search).await.context("no store node leads the record groups")
    }
}
