//! Who may have a node's descriptors.
//!
//! - The top quarter of the process's descriptors is a *reserve* that no caller gets. The system
//!   gives out the lowest free number, so it is enough to hang up on a socket with a high one.
//! - The eighth below that is kept for the node's peers, without whom it can serve nobody.
//! - A caller is on *probation* until it has shown that it belongs. Only so many can be, and
//!   a new one evicts the oldest. So idle strangers cannot keep a real caller out.

use std::convert::Infallible;
use std::io;
use std::os::fd::AsRawFd;
use std::task::Context;

use futures::FutureExt;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

/// The kinds of port that a node has.
#[derive(Clone, Copy, Debug)]
pub enum Port {
    /// For other nodes, each of which must show its certificate.
    Peer,
    /// For clients, which need not show one.
    Http,
}

/// One caller's place among those who may be evicted. Dropping it gives the place up.
pub(crate) struct Probation {
    pub port: Port,
    /// Closed to evict the caller.
    pub eviction: Option<oneshot::Receiver<Infallible>>,
}

impl Probation {
    /// A peer is answered only after its handshake and its greeting. Anybody is over HTTP.
    pub(crate) fn ends_with_an_answer(&self) -> bool {
        matches!(self.port, Port::Peer)
    }

    /// Fails once the caller is evicted, and wakes `context` then.
    pub(crate) fn check(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.eviction.take_if(|eviction| eviction.poll_unpin(context).is_ready());
        let evicted = || io::Error::other("it made way for a newer caller");
        self.eviction.as_ref().map(drop).ok_or_else(evicted)
    }
}

pub(crate) fn outside_reserve<Socket: AsRawFd>(socket: Socket) -> io::Result<Socket> {
    let limit = descriptors_max();
    if socket.as_raw_fd() as u64 >= limit - limit / 4 {
        return Err(io::Error::other(format!(
            "the last of this process's {limit} descriptors are kept for its files; raise the limit"
        )));
    }
    Ok(socket)
}

pub(crate) fn is_kept_for_peers(socket: &TcpStream) -> bool {
    socket.as_raw_fd() as u64 >= descriptors_max() / 8 * 5
}

/// How many descriptors this process may have open.
pub fn descriptors_max() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
