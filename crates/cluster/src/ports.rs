//! Seeing that a node's ports are free, just before it starts.

use std::io;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::net::TcpSocket;

use crate::Node;
use crate::node::POLL_INTERVAL;

/// A dying process keeps its ports a little longer than its lock.
const PORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Without this, another cluster's node could answer in `node`'s place that it is ready.
pub(crate) async fn wait_for_ports(node: &Node) -> Result<()> {
    let deadline = Instant::now() + PORT_TIMEOUT;
    while let Some(port) = node.ports().into_iter().find(|port| probe(*port).is_err()) {
        ensure!(
            Instant::now() < deadline,
            "port {port} is in use; stop what has it, or pass --base-port with a new --dir"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// It does not listen. A child that another thread is spawning has a copy of it until its `exec`,
/// and a copy that listened would keep the node from its port.
fn probe(port: u16) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into()).map(|()| socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_finds_a_listener_and_is_in_the_way_of_none() {
        let lingering = probe(0).unwrap();
        let address = lingering.local_addr().unwrap();
        let _node = std::net::TcpListener::bind(address).unwrap();
        assert!(probe(address.port()).is_err());
    }
}
