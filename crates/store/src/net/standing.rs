//! A client's *standing connections*, one to each node of a crowded store, so that a failover opens none.
//!
//! After an election every client calls the winner, twice if it must resend, and one that finds no
//! leader asks every node where the group is. Hundreds of TLS handshakes would take a node seconds,
//! in which it grants nothing. So those dials open a [stream](streams) on the standing connection.
//!
//! A stream has a greeting of its own, just as a connection does. So the node makes every check on
//! what its caller knows by then, such as the last entry that it has witnessed.
//!
//! Streams share a thread and a socket. So a session that lasts dials for itself, at its leisure.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use leaseflow_net::streams;
use leaseflow_protocol::version::ClusterVersion;
use tokio::sync::mpsc::Sender;
use tokio::time::sleep;

use crate::net::directory::Directory;
use crate::net::{Connection, Purpose, Service};
use crate::shape::NodeIndex;

/// Or one process's handshakes with all the nodes would hold up its thread together.
const DIAL_STAGGER: Duration = Duration::from_millis(20);
const DIAL_PAUSE: Duration = Duration::from_millis(500);

impl Directory {
    /// Run it only while `node` is seen to answer, since an idle connection does not show that it is dead.
    pub(crate) async fn keep_standing(&self, node: NodeIndex) -> io::Result<Infallible> {
        let _forget = scopeguard::guard((), |()| self.forget_standing(node));
        loop {
            self.detector.pause(DIAL_PAUSE).await;
            if self.detector.call_interval_ms() > 0
                && self.placement().version() >= ClusterVersion::STREAMS
            {
                sleep(DIAL_STAGGER * u32::from(node)).await;
                self.stand(node).await.ok();
                self.forget_standing(node);
            }
        }
    }

    async fn stand(&self, node: NodeIndex) -> io::Result<()> {
        let connection = self.dial(node, Purpose::Streams).await?;
        let (opener, driver) = streams::connect(connection.into_bytes()).await?;
        self.standing.lock().insert(node, opener);
        driver.await
    }

    /// It closes with its last stream, and is then dialled again.
    pub(super) fn forget_standing(&self, node: NodeIndex) {
        self.standing.lock().remove(&node);
    }

    /// Only for what all clients ask at once when a leader is lost.
    pub(super) fn open_stream(&self, node: NodeIndex, purpose: Purpose) -> Option<Connection> {
        use Purpose::{PlacementMap, Replica, Status};
        let (Replica(_, Service::Requests(_)) | PlacementMap | Status) = purpose else {
            return None;
        };
        let stream = self.standing.lock().get(&node).cloned()?.open().ok()?;
        Some(Connection { is_stream: true, ..Connection::over(stream) })
    }
}

/// A node's end. Each stream joins its other `callers`, or is hung up on if those have no room.
pub(crate) async fn serve(client: Connection, callers: Sender<Connection>) -> io::Result<()> {
    client.admit_client()?;
    let take = |stream| drop(callers.try_send(Connection::over(stream)));
    streams::serve(client.into_bytes(), take).await
}
