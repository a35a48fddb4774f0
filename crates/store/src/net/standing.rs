//! A client's *standing connections*, one to each node of a crowded store, so that a failover opens none.
//!
//! After an election every client calls the winner, twice if it must resend, and one that finds no
//! leader asks every node where the group is. Hundreds of TLS handshakes would take a node seconds,
//! in which it grants nothing. So those dials open a [stream](streams) on the standing connection.
//!
//! A stream has a greeting of its own, just as a connection does. So the node makes every check on
//! what its caller knows by then, such as the last entry that it has witnessed.
//!
//! A connection is *doubted* once a greeting or a probe has been late. It is replaced only if a new
//! one is made before it answers again. Sessions share that dial, and do not each make their own.
//!
//! Streams share a thread and a socket. So a session that lasts dials for itself, at its leisure.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use leaseflow_net::streams::{self, Opener};
use leaseflow_protocol::version::ClusterVersion;
use tokio::sync::Mutex;
use tokio::sync::mpsc::Sender;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::net::directory::Directory;
use crate::net::{Connection, Purpose, Service};
use crate::shape::NodeIndex;

/// Or one process's handshakes with all the nodes would hold up its thread together.
const DIAL_STAGGER: Duration = Duration::from_millis(20);
const DIAL_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Standing {
    /// The connection to one node, and the task that drives it. Whoever dials it holds the lock.
    connection: Mutex<Option<(Opener, JoinHandle<io::Result<()>>)>>,
    is_doubted: AtomicBool,
}

impl Directory {
    /// Run it beside the probes of `node`, since an idle connection does not show that it is dead.
    pub(crate) async fn keep_standing(&self, node: NodeIndex) -> Infallible {
        let _doubt = scopeguard::guard((), |()| self.doubt_standing(node));
        loop {
            self.detector.pause(DIAL_PAUSE).await;
            if let Some(standing) = self.standing_at(node)
                && standing.connection.try_lock().is_ok_and(|it| {
                    standing.is_doubted.load(Relaxed)
                        || it.as_ref().is_none_or(|it| it.1.is_finished())
                })
                && self.detector.is_answering(node)
            {
                sleep(DIAL_STAGGER * u32::from(node)).await;
                self.stand(node, standing).await.ok();
            }
        }
    }

    /// `None` unless this is a client of a crowded store, and `node` is not known to be down.
    fn standing_at(&self, node: NodeIndex) -> Option<Arc<Standing>> {
        let is_wanted = self.detector.call_interval_ms() > 0
            && self.placement().version() >= ClusterVersion::STREAMS
            && !self.detector.is_left_to_probes(node);
        self.standing.lock().get(&node).filter(|_| is_wanted).cloned()
    }

    /// Dials unless the connection is there. All who need it meanwhile wait for that one handshake.
    async fn stand(&self, node: NodeIndex, standing: Arc<Standing>) -> io::Result<Opener> {
        let mut held = self.in_time(node, standing.connection.lock().map(Ok)).await?;
        let old = held.as_ref().filter(|(_, driver)| !driver.is_finished()).map(|it| it.0.clone());
        if let Some(opener) = old.clone().filter(|_| !standing.is_doubted.load(Relaxed)) {
            return Ok(opener);
        }
        let opener = tokio::select! {
            biased;
            Some(Ok(opener)) = OptionFuture::from(old.map(Opener::pinged)) => opener,
            dialed = self.dial_over(None, node, Purpose::Streams) => {
                let (opener, driver) = streams::connect(dialed?.into_bytes()).await?;
                held.insert((opener, tokio::spawn(driver))).0.clone()
            }
        };
        standing.is_doubted.store(false, Relaxed);
        Ok(opener)
    }

    pub(crate) fn doubt_standing(&self, node: NodeIndex) {
        self.standing.lock().get(&node).inspect(|it| it.is_doubted.store(true, Relaxed));
    }

    /// It closes with its last stream, and the next is dialled when it is needed.
    pub(crate) fn forget_standing(&self, node: NodeIndex) {
        self.standing.lock().insert(node, Arc::default());
    }

    /// Only for what all clients ask at once when a leader is lost, or when they return.
    pub(super) async fn open_stream(
        &self,
        node: NodeIndex,
        purpose: Purpose,
    ) -> io::Result<Option<Connection>> {
        use Purpose::{PlacementMap, Replica, Status, Testimony};
        let (Replica(_, Service::Requests(_)) | PlacementMap | Status | Testimony, Some(standing)) =
            (purpose, self.standing_at(node))
        else {
            return Ok(None);
        };
        let stream = self.stand(node, standing).await?.open().ok();
        Ok(stream.map(|stream| Connection { is_stream: true, ..Connection::over(stream) }))
    }
}

/// A node's end. Each stream joins its other `callers`, or is hung up on if those have no room.
pub(crate) async fn serve(client: Connection, callers: Sender<Connection>) -> io::Result<()> {
    client.admit_client()?;
    let take = |stream| drop(callers.try_send(Connection::over(stream)));
    streams::serve(client.into_bytes(), take).await
}
