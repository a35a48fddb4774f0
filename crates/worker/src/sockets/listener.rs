//! A port that keeps a bounded number of connections open.
//!
//! When it is full, a new caller takes the place of one that is idle, by the rules of any
//! [budget](crate::clients::budget). If none is, callers wait in the kernel.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};

use crate::clients::budget::{Budget, Loan, Purpose, RETRY_INTERVAL};
use crate::clients::connection::Connection;
use crate::clients::limits::{PATIENCE, connections_max};

/// Frees the place of a client whose machine has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Listener {
    socket: TcpListener,
    places: Arc<Budget>,
}

impl Listener {
    pub(crate) fn new(socket: TcpListener) -> Self {
        Self { socket, places: Budget::new(PATIENCE) }
    }

    /// The next connection, and the place that it holds until it closes.
    pub(crate) async fn accept(&self) -> (TcpStream, Arc<Connection>, Loan) {
        loop {
            match self.socket.accept().await.map(|(stream, address)| (tuned(stream), address)) {
                Ok((Ok(stream), address)) => {
                    let connection = Connection::new(address.ip());
                    let mut place = self.places.lend(&connection, Purpose::Place);
                    while !place.resize(1, connections_max()) {
                        tokio::time::sleep(RETRY_INTERVAL).await;
                    }
                    return (stream, connection, place);
                }
                Ok((Err(_), _)) => {}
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
