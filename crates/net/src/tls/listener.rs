//! Taking connections at a port of a node that also has files to open.
//!
//! - The top quarter of the process's descriptors is a *reserve* that no caller gets. The system
//!   gives out the lowest free number, so it is enough to hang up on a socket with a high one.
//! - The eighth below that is kept for the node's peers, without whom it can serve nobody.
//! - A caller is on *probation* until it has shown that it belongs. Only so many can be, and
//!   a new one evicts the oldest. So idle strangers cannot keep a real caller out.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::os::fd::AsRawFd;
use std::task::Context;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::tls::{Port, Stream, Transport};

const PROBATIONS_MAX: u64 = 4096;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// One caller's place among those who may be evicted. Dropping it gives the place up.
pub(crate) struct Probation {
    port: Port,
    /// Closed to evict the caller.
    eviction: Option<oneshot::Receiver<Infallible>>,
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

struct Listener {
    socket: TcpListener,
    port: Port,
    tune: fn(TcpStream) -> io::Result<TcpStream>,
    /// Oldest first. Those that are closed are no longer on probation.
    evictors: VecDeque<oneshot::Sender<Infallible>>,
}

impl Listener {
    async fn next(&mut self) -> (TcpStream, oneshot::Receiver<Infallible>) {
        loop {
            let accepted = self.socket.accept().await;
            match accepted.and_then(|(caller, _)| outside_reserve(caller)).and_then(self.tune) {
                Ok(caller) => return (caller, self.admit().await),
                Err(error) => tracing::warn!("cannot accept a connection: {error}"),
            }
            self.evictors.pop_front();
            tokio::time::sleep(ACCEPT_PAUSE).await;
        }
    }

    async fn admit(&mut self) -> oneshot::Receiver<Infallible> {
        let share = match self.port {
            Port::Peer => descriptors_max() / 4,
            Port::Http => descriptors_max() / 16,
        };
        let probations_max = share.min(PROBATIONS_MAX) as usize;
        if self.evictors.len() >= probations_max {
            self.evictors.retain(|evictor| !evictor.is_closed());
        }
        if self.evictors.len() >= probations_max {
            self.evictors.pop_front();
            // Lets that one close, and others be heard before their own turn comes.
            tokio::task::yield_now().await;
        }
        let (evictor, eviction) = oneshot::channel();
        self.evictors.push_back(evictor);
        eviction
    }
}

impl Transport {
    /// The callers at `socket` that are accepted, each passed through `tune`. A slow one
    /// holds up no other. Whoever takes one must go on reading from it, or drop it.
    pub fn listen(
        self,
        port: Port,
        socket: TcpListener,
        tune: fn(TcpStream) -> io::Result<TcpStream>,
    ) -> impl futures::Stream<Item = Stream> + Send {
        let listener = Listener { socket, port, tune, evictors: VecDeque::new() };
        let callers = stream::unfold(listener, |mut listener| async move {
            Some((listener.next().await, listener))
        });
        let handshakes = callers.map(move |(caller, mut eviction)| {
            let transport = self.clone();
            async move {
                let accepted = tokio::select! {
                    accepted = transport.accept(port, caller) => accepted,
                    _ = &mut eviction => return None,
                };
                let turned_away = |error: &_| tracing::debug!("a handshake failed: {error}");
                let mut stream = accepted.inspect_err(turned_away).ok()?;
                stream.probation = Some(Probation { port, eviction: Some(eviction) });
                Some(stream)
            }
        });
        // Probation bounds them.
        handshakes.buffer_unordered(usize::MAX).filter_map(ready)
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
