//! A port that stands for a node's, as seen from another zone.
//!
//! Callers tell a dead process from a silent one by its refusals. So once the node refuses
//! connections, this port does too, until the node takes them again.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{Shutdown, shutdown};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::callers::zone_of;
use super::delay::Timing;

/// The one that a scenario loses. It has the first store node, which leads the most.
pub(crate) const LOST_ZONE: usize = 0;
const BACKLOG: u32 = 1024;
const REDIAL_PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(super) enum Callers {
    NodeIn(usize),
    /// Any worker of the cluster in this folder, since all are given one address.
    Workers(PathBuf),
    /// Those of other zones. The lost zone's clients can still reach the rest.
    Clients,
}

#[derive(Clone)]
pub(super) struct Relay {
    pub(super) callers: Callers,
    pub(super) zone: usize,
    pub(super) node: SocketAddr,
    pub(super) timing: Arc<Timing>,
    /// Whether the lost zone is cut off.
    pub(super) is_cut: watch::Receiver<bool>,
}

/// A port that stays ours while nothing listens at it.
pub(super) struct Port {
    pub(super) address: SocketAddr,
    listener: TcpListener,
    _reservation: TcpSocket,
}

impl Port {
    pub(super) fn open() -> io::Result<Self> {
        let reservation = bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = reservation.local_addr()?;
        Ok(Self { address, listener: bind(address)?.listen(BACKLOG)?, _reservation: reservation })
    }

    /// To close the listener would not do. A child that another thread is spawning has a copy of it
    /// until its `exec`, and that would go on listening, and keep the next listener from the port.
    fn refuse(&self) -> io::Result<()> {
        Ok(shutdown(self.listener.as_raw_fd(), Shutdown::Both)?)
    }

    fn listen_again(&mut self) -> io::Result<()> {
        self.listener = bind(self.address)?.listen(BACKLOG)?;
        Ok(())
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map(|()| socket)
}

impl Relay {
    pub(super) async fn serve(self, mut port: Port) -> io::Result<()> {
        loop {
            let (caller, _) = port.listener.accept().await?;
            if let Ok(node) = TcpStream::connect(self.node).await {
                tokio::spawn(self.clone().join(caller, node));
                continue;
            }
            port.refuse()?;
            drop(caller);
            while TcpStream::connect(self.node).await.is_err() {
                sleep(REDIAL_PAUSE).await;
            }
            port.listen_again()?;
        }
    }

    async fn join(self, mut caller: TcpStream, mut node: TcpStream) -> io::Result<()> {
        let ends = [caller.peer_addr()?, caller.local_addr()?];
        let from = match self.callers {
            Callers::NodeIn(zone) => Some(zone),
            Callers::Workers(folder) => spawn_blocking(move || zone_of(&folder, ends)).await?,
            Callers::Clients => None,
        };
        let crosses = from != Some(self.zone);
        let timing = if crosses { self.timing } else { Arc::default() };
        let may_be_cut = crosses && (self.zone == LOST_ZONE || from == Some(LOST_ZONE));
        let is_cut = if may_be_cut { self.is_cut } else { watch::channel(false).1 };
        let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
        let there = timing.carry(from_caller.as_ref(), to_node, is_cut.clone());
        tokio::try_join!(there, timing.carry(from_node.as_ref(), to_caller, is_cut)).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test]
    async fn a_port_refuses_and_listens_again_while_a_child_has_a_copy_of_it() {
        let mut port = Port::open().unwrap();
        let _copy = port.listener.as_fd().try_clone_to_owned().unwrap();
        port.refuse().unwrap();
        assert!(TcpStream::connect(port.address).await.is_err());
        port.listen_again().unwrap();
        let _caller = TcpStream::connect(port.address).await.unwrap();
        port.listener.accept().await.unwrap();
    }
}
