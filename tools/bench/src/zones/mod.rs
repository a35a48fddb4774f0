//! Zones on one machine: every connection from one to another passes through a delay.
//!
//! That is done by threads of this process, so it needs no privilege, the nodes know nothing of it,
//! and its CPU is not counted as theirs. TLS passes through untouched.

mod callers;
mod delay;
mod relay;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use leaseflow_cluster::{Cluster, Cores, Link, Node, Role, Router};
use serde::Serialize;
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

use self::delay::Timing;
pub(crate) use self::relay::LOST_ZONE;
use self::relay::{Callers, Port, Relay};
use crate::floors::Floor;
use crate::load::{Waits, go_ahead_of_the_nodes};

pub(crate) const THREAD_NAME: &str = "zone-delay";

/// Its threads end when it is dropped.
pub(crate) struct Zones {
    rtt_ms: f64,
    /// One for each zone, which has the connections that are made to its nodes.
    threads: Vec<(Handle, Arc<Timing>)>,
    is_cut: watch::Sender<bool>,
}

/// What was asked for, and what came of it.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Distance {
    pub(crate) count: usize,
    pub(crate) rtt_ms: f64,
    /// How long messages were held for, under the load.
    pub(crate) one_way: Floor,
}

impl Zones {
    pub(crate) fn start(count: usize, rtt_ms: f64, cores: &Cores) -> Result<Arc<Self>> {
        let (is_cut, mut threads) = (watch::Sender::new(false), Vec::new());
        for _ in 0..count {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let timing = Timing::new(Duration::from_secs_f64(rtt_ms / 2e3));
            threads.push((runtime.handle().clone(), Arc::new(timing)));
            let (cores, mut alive) = (cores.clone(), is_cut.subscribe());
            std::thread::Builder::new().name(THREAD_NAME.to_owned()).spawn(move || {
                cores.enter();
                go_ahead_of_the_nodes();
                runtime.block_on(async { while alive.changed().await.is_ok() {} });
            })?;
        }
        Ok(Arc::new(Self { rtt_ms, threads, is_cut }))
    }

    /// For the cluster that is to be made in `folder`.
    pub(crate) fn router(self: &Arc<Self>, folder: &Path) -> Router {
        let (zones, workers) = (self.clone(), Callers::Workers(folder.to_owned()));
        Arc::new(move |Link { from_zone, to_zone, address, .. }| match to_zone {
            Some(zone) if from_zone != to_zone => {
                zones.relay(from_zone.map_or(workers.clone(), Callers::NodeIn), zone, address)
            }
            _ => address,
        })
    }

    /// For each zone, the workers' URLs as its clients dial them.
    pub(crate) fn worker_urls(&self, cluster: &Cluster) -> Vec<Vec<String>> {
        let mut urls = vec![Vec::new(); self.threads.len()];
        for Node { url, http_address, zone, .. } in cluster.with_role(Role::Worker) {
            let own = zone.expect("every node of this cluster has one");
            let relay = self.relay(Callers::Clients, own, *http_address);
            let afar = url.replace(&http_address.to_string(), &relay.to_string());
            for (zone, urls) in urls.iter_mut().enumerate() {
                urls.push(if zone == own { url } else { &afar }.clone());
            }
        }
        urls
    }

    /// Cuts [`LOST_ZONE`] off, or joins it again. No connection is closed, and nothing is lost.
    pub(crate) fn set_cut(&self, is_cut: bool) {
        self.is_cut.send_replace(is_cut);
    }

    /// Since the last call.
    pub(crate) fn take_distance(&self) -> Distance {
        let mut took = Waits::default();
        self.threads.iter().for_each(|(_, timing)| took.merge(&timing.take()));
        Distance { count: self.threads.len(), rtt_ms: self.rtt_ms, one_way: Floor::of(&took) }
    }

    fn relay(&self, callers: Callers, zone: usize, node: SocketAddr) -> SocketAddr {
        let (runtime, timing) = self.threads[zone].clone();
        let _within = runtime.enter();
        let port = Port::open().expect("loopback has a free port");
        let (address, is_cut) = (port.address, self.is_cut.subscribe());
        runtime.spawn(async move {
            if let Err(error) = (Relay { callers, zone, node, timing, is_cut }).serve(port).await {
                eprintln!("warning: other zones can no longer connect to {node}: {error}");
            }
        });
        address
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn another_zone_is_late_then_silent_and_at_last_refuses() {
        let zones = Zones::start(2, 40.0, &Cores::default()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = zones.relay(Callers::NodeIn(1), LOST_ZONE, listener.local_addr().unwrap());
        let mut caller = TcpStream::connect(relay).await.unwrap();
        let (mut node, began) = (listener.accept().await.unwrap().0, Instant::now());
        caller.write_u8(1).await.unwrap();
        let byte = node.read_u8().await.unwrap();
        node.write_u8(byte + 1).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2);
        assert!(began.elapsed() >= Duration::from_millis(39));

        zones.set_cut(true);
        node.write_u8(3).await.unwrap();
        drop((node, listener));
        assert!(timeout(Duration::from_millis(200), caller.read_u8()).await.is_err());
        zones.set_cut(false);
        assert_eq!(caller.read_u8().await.unwrap(), 3);
        assert!(caller.read_u8().await.is_err());

        assert!(async { TcpStream::connect(relay).await?.read_u8().await }.await.is_err());
        assert!(TcpStream::connect(relay).await.is_err());
    }
}
