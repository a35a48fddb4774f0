//! A port that keeps a bounded number of connections open. Others wait in the kernel.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Frees the permit of a client whose machine has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Listener {
    socket: TcpListener,
    permits: Arc<Semaphore>,
}

impl Listener {
    pub(crate) fn new(socket: TcpListener, connections_max: usize) -> Self {
        Self { socket, permits: Arc::new(Semaphore::new(connections_max)) }
    }

    /// The next connection, and the permit that it holds until it closes.
    pub(crate) async fn accept(&self) -> (TcpStream, OwnedSemaphorePermit) {
        let permit = self.permits.clone().acquire_owned().await.expect("it is never closed");
        loop {
            match self.socket.accept().await {
                Ok((stream, _)) if tune(&stream).is_ok() => return (stream, permit),
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}; check `ulimit -n`");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}
