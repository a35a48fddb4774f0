//! Connections that this worker opens, one for each tenure that it writes to.
//!
//! A link lives until its tenure is retired. When its connection closes it
//! dials again at once, because a refusal is the first news that a process has
//! died, well before its lease runs out.
//!
//! Otherwise a link is all but silent, unless the engine misses an answer. Hundreds of
//! workers have tens of thousands of links, and if a congested network made them all
//! probe and dial, it would stay congested after the load had gone.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use leaseflow_engine::Envelope;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::roster::View;
use leaseflow_tls::Stream;
use leaseflow_wire::{Error, Reader, Writer};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{
    Echo, FORMAT_VERSION, Frame, Hello, IDLE_PROBE_INTERVAL, PATIENCE, PROBE_INTERVAL, Welcome,
};
use crate::driver::Input;
use crate::outbox::Outbox;
use crate::shell::Shell;

const REPLY_BYTES_MAX: usize = 4 << 10;
const REDIAL_PAUSE_FIRST: Duration = Duration::from_millis(5);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(250);
const TIMEOUT_PAUSE_PER_WORKER: Duration = Duration::from_millis(10);
const TIMEOUT_PAUSE_MAX: Duration = Duration::from_secs(1);

/// The engine's way out to other workers.
pub(crate) struct Peers {
    shell: Arc<Shell>,
    links: HashMap<Tenure, Arc<Link>>,
}

impl Peers {
    pub(crate) fn new(shell: Arc<Shell>) -> Self {
        Self { shell, links: HashMap::default() }
    }

    pub(crate) fn send(&mut self, envelope: Envelope, view: &View) {
        let (shell, tenure) = (&self.shell, envelope.to);
        let Some(member) = view.member(tenure) else { return };
        let Link { outbox, used, doubted, .. } = &**self.links.entry(tenure).or_insert_with(|| {
            let (address, (outbox, used, doubted)) =
                (member.profile.peer_address.clone(), Default::default());
            let link =
                Arc::new(Link { shell: shell.clone(), tenure, address, outbox, used, doubted });
            shell.tasks.spawn(link.clone().run());
            link
        });
        used.notify_one();
        if envelope.shows_doubt() {
            doubted.notify_one();
        }
        if outbox.is_full() {
            shell.metrics.dropped_for_peer();
        } else {
            shell.metrics.sent_to_peer(outbox.push(&Frame::Envelope(envelope)));
        }
    }

    pub(crate) fn forget_retired(&mut self, view: &View) {
        self.links.retain(|tenure, _| !view.is_retired(*tenure));
    }
}

struct Link {
    shell: Arc<Shell>,
    tenure: Tenure,
    address: String,
    outbox: Outbox,
    /// Has a permit if the engine has sent anything since it was last awaited.
    used: Notify,
    /// The same for a sign that messages are not getting through.
    doubted: Notify,
}

impl Link {
    async fn run(self: Arc<Self>) {
        let mut standing = self.shell.standing.subscribe();
        tokio::select! {
            biased;
            _ = standing.wait_for(|standing| standing.view.is_retired(self.tenure)) => {}
            _ = self.stay_connected() => {}
        }
    }

    async fn stay_connected(&self) -> Infallible {
        let Self { tenure, address, .. } = self;
        let mut pause = REDIAL_PAUSE_FIRST;
        loop {
            let error = match timeout(PATIENCE, dial(&self.shell, address, REPLY_BYTES_MAX)).await {
                Ok(Ok((reader, sink))) => {
                    let error = tokio::select! {
                        Err(error) = self.outbox.write_to(sink) => error.into(),
                        Err(error) = self.probe(reader) => error,
                    };
                    tracing::info!("lost the connection to {tenure} at {address}: {error}");
                    pause = REDIAL_PAUSE_FIRST;
                    if !is_timeout(&error) {
                        continue;
                    }
                    error
                }
                Ok(Err(error)) => error,
                Err(elapsed) => Error::Io(elapsed.into()),
            };
            if matches!(&error, Error::Io(io) if io.kind() == io::ErrorKind::ConnectionRefused) {
                self.shell.tell_engine(Input::PeerGone(self.tenure));
            }
            if pause == REDIAL_PAUSE_FIRST {
                tracing::warn!("cannot reach {tenure} at {address}: {error}");
            }
            // By the time that the peer is back, these would only be in the way.
            self.outbox.clear();
            sleep(if is_timeout(&error) { self.timeout_pause() } else { pause }).await;
            self.used.notified().await;
            pause = REDIAL_PAUSE_MAX.min(pause * 2);
        }
    }

    /// Spreads out the dials of links that timed out together, the more so the more there are.
    fn timeout_pause(&self) -> Duration {
        let workers = self.shell.standing.borrow().view.members.len() as u32;
        TIMEOUT_PAUSE_MAX.min(TIMEOUT_PAUSE_PER_WORKER * workers).mul_f32(rand::random())
    }

    async fn probe(&self, mut reader: Reader<ReadHalf<Stream>>) -> Result<Infallible, Error> {
        loop {
            // Nothing is due yet, but reading is how a closed connection shows.
            let is_due = async {
                drop(timeout(IDLE_PROBE_INTERVAL, self.doubted.notified()).await);
                sleep(PROBE_INTERVAL).await;
            };
            tokio::select! {
                early = reader.next::<Echo>() => early.map(drop)?,
                () = is_due => {}
            }
            self.outbox.push(&Frame::Probe);
            timeout(PATIENCE, reader.next::<Echo>()).await.map_err(io::Error::from)??;
        }
    }
}

fn is_timeout(error: &Error) -> bool {
    matches!(error, Error::Io(io) if io.kind() == io::ErrorKind::TimedOut)
}

/// A connection on which this worker has been welcomed.
pub(super) type Dialed = (Reader<ReadHalf<Stream>>, WriteHalf<Stream>);

pub(super) async fn dial(
    shell: &Shell,
    address: &str,
    reply_bytes_max: usize,
) -> Result<Dialed, Error> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let (source, mut sink) = tokio::io::split(shell.config.transport.connect(stream).await?);
    let mut writer = Writer::new(&mut sink);
    writer.push(&Hello {
        format_version: FORMAT_VERSION,
        cluster_id: shell.config.cluster_id.clone(),
        sender: shell.config.name.clone(),
    });
    writer.flush().await?;
    let mut reader = Reader::new(source, reply_bytes_max);
    reader.next::<Welcome>().await?.map_err(io::Error::other)?;
    Ok((reader, sink))
}
