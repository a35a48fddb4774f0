//! The faults of a standby. It serves nothing, so none is aimed, and none waits for a takeover.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Testbed;
use crate::Feature;
use crate::history::Recorder;

/// Some outlast a lease, and some do not.
const HOLD_MAX: Duration = Duration::from_secs(4);

/// Injects one fault, and heals it.
pub(crate) async fn harm(
    standby: &Testbed,
    random: &mut StdRng,
    recorder: &Recorder,
) -> Result<()> {
    let nodes: Vec<_> = standby.cluster.nodes().iter().collect();
    let victim = *nodes.choose(random).context("the standby has no nodes")?;
    let description = match random.random_range(0..8) {
        0..2 => standby.kill(&[victim]).await.map(|()| format!("kill {}", victim.name))?,
        2..4 => victim.pause().map(|()| format!("pause {}", victim.name))?,
        4..6 => {
            for other in &nodes {
                standby.network.cut(&victim.name, &other.name);
                standby.network.cut(&other.name, &victim.name);
            }
            format!("cut {} off", victim.name)
        }
        6 => standby.kill(&nodes).await.map(|()| "kill every node".to_owned())?,
        _ => {
            standby.kill(&nodes).await?;
            nodes.iter().try_for_each(|node| node.forget_marker())?;
            "reboot every node".to_owned()
        }
    };
    eprintln!("{:7.1} s  at the standby, {description}", recorder.now_us() as f64 / 1e6);
    recorder.count(Feature::StandbyFaults, 1);
    sleep(HOLD_MAX.mul_f64(random.random())).await;
    standby.ensure_no_crash()?;
    standby.heal().await
}
