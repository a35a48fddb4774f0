//! A port that keeps a bounded number of connections open. Others wait in the kernel.
//!
//! They take half of the process's descriptors at most, so that it can still reach its peers and
//! the store.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_net::tls::descriptors_max;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Frees the permit of a client whose machine has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Listener {
    socket: TcpListener,
    permits: Arc<Semaphore>,
    connections_max: usize,
}

impl Listener {
    pub(crate) fn new(socket: TcpListener, connections_max: usize) -> Self {
        Self { socket, permits: Arc::new(Semaphore::new(connections_max)), connections_max }
    }

    /// The next connection, and the permit that it holds until it closes.
    pub(crate) async fn accept(&self) -> (TcpStream, OwnedSemaphorePermit) {
        let permit = self.permits.clone().acquire_owned().await.expect("it is never closed");
        while (self.connections_max - self.permits.available_permits()) as u64
            > descriptors_max() / 2
        {
            tokio::time::sleep(ROOM_CHECK_INTERVAL).await;
        }
        loop {
            match self.socket.accept().await.map(|(stream, _)| tuned(stream)) {
                Ok(Ok(stream)) => return (stream, permit),
                Ok(Err(_)) => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}; check `ulimit -n`");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

pub(crate) fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))?;
    Ok(stream)
}
