//! Taking connections at a port of a node that also has files to open, within
//! its [`descriptors`](super::descriptors).

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::tls::descriptors::{Port, Probation, descriptors_max, outside_reserve};
use crate::tls::transport::{Stream, Transport};

const PROBATIONS_MAX: u64 = 4096;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

struct Listener {
    socket: TcpListener,
    port: Port,
    is_secured: bool,
    tune: fn(TcpStream) -> io::Result<TcpStream>,
    /// Oldest first. Those that are closed are no longer on probation.
    evictors: VecDeque<oneshot::Sender<Infallible>>,
}

impl Listener {
    async fn next(&mut self) -> (TcpStream, oneshot::Receiver<Infallible>) {
        loop {
            let accepted = self.socket.accept().await;
            match accepted.and_then(|(caller, _)| outside_reserve(caller)).and_then(self.tune) {
                // A node that wakes has a backlog of thousands, who would each cost half a handshake.
                Ok(caller) if self.is_secured && has_hung_up(&caller) => {
                    tokio::task::coop::consume_budget().await;
                    continue;
                }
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

/// Whether the caller has closed its end, though what it sent first is still unread.
fn has_hung_up(caller: &TcpStream) -> bool {
    let mut asked = libc::pollfd { fd: caller.as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: the call writes only to that one entry.
    unsafe { libc::poll(&raw mut asked, 1, 0) > 0 }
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
        let listener = Listener {
            socket,
            port,
            is_secured: self.is_secured(),
            tune,
            evictors: VecDeque::new(),
        };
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::tls::Authority;

    /// A handshake would answer what these callers send with an alert.
    #[tokio::test]
    async fn no_handshake_is_begun_with_a_caller_that_has_hung_up() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let authority = Authority::at(dir.path());
        authority.issue("a", &[], 1).unwrap();
        let transport = Transport::secured(&authority.node_dir("a")).unwrap();
        let socket = TcpListener::bind("127.0.0.1:0").await?;
        let mut callers = Vec::new();
        for hangs_up in [true, false] {
            let mut caller = TcpStream::connect(socket.local_addr()?).await?;
            caller.write_all(b"no handshake").await?;
            if hangs_up {
                caller.shutdown().await?;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            callers.push((caller, hangs_up));
        }
        tokio::spawn(transport.listen(Port::Peer, socket, Ok).for_each(|_| ready(())));
        for (mut caller, hangs_up) in callers {
            assert_eq!(caller.read_u8().await.is_err(), hangs_up);
        }
        Ok(())
    }
}
