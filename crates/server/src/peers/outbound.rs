//! Connections that this worker opens, one for each tenure that it writes to.
//!
//! A link lives until its tenure is retired. When its connection closes it
//! dials again at once, because a refusal is the first news that a process has
//! died, well before its lease runs out.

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
use tokio::time::{sleep, timeout};

use super::{Echo, FORMAT_VERSION, Frame, Hello, PATIENCE, PROBE_INTERVAL, Welcome};
use crate::driver::Input;
use crate::outbox::Outbox;
use crate::shell::Shell;

const REPLY_BYTES_MAX: usize = 4 << 10;
const REDIAL_PAUSE_FIRST: Duration = Duration::from_millis(5);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(250);

/// The engine's way out to other workers.
pub(crate) struct Peers {
    shell: Arc<Shell>,
    outboxes: HashMap<Tenure, Arc<Outbox>>,
}

impl Peers {
    pub(crate) fn new(shell: Arc<Shell>) -> Self {
        Self { shell, outboxes: HashMap::default() }
    }

    pub(crate) fn send(&mut self, envelope: Envelope, view: &View) {
        let (shell, tenure) = (&self.shell, envelope.to);
        let Some(member) = view.member(tenure) else { return };
        let outbox = self.outboxes.entry(tenure).or_insert_with(|| {
            let (outbox, address) = (Arc::<Outbox>::default(), member.profile.peer_address.clone());
            let link = Link { shell: shell.clone(), tenure, address, outbox: outbox.clone() };
            shell.tasks.spawn(link.run());
            outbox
        });
        if outbox.is_full() {
            shell.metrics.dropped_for_peer();
        } else {
            shell.metrics.sent_to_peer(outbox.push(&Frame::Envelope(envelope)));
        }
    }

    pub(crate) fn forget_retired(&mut self, view: &View) {
        self.outboxes.retain(|tenure, _| !view.is_retired(*tenure));
    }
}

struct Link {
    shell: Arc<Shell>,
    tenure: Tenure,
    address: String,
    outbox: Arc<Outbox>,
}

impl Link {
    async fn run(self) {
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
                    continue;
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
            sleep(pause).await;
            pause = REDIAL_PAUSE_MAX.min(pause * 2);
        }
    }

    async fn probe(&self, mut reader: Reader<ReadHalf<Stream>>) -> Result<Infallible, Error> {
        loop {
            // Nothing is due yet, but reading is how a closed connection shows.
            if let Ok(early) = timeout(PROBE_INTERVAL, reader.next::<Echo>()).await {
                early?;
            }
            self.outbox.push(&Frame::Probe);
            timeout(PATIENCE, reader.next::<Echo>()).await.map_err(io::Error::from)??;
        }
    }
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
