//! Connections that this worker opens, one for each tenure that it writes to.
//!
//! A link lives until its tenure is retired. When its connection breaks it
//! dials again at once, because a refusal is the first news that a process has
//! died, well before its lease runs out.
//!
//! Otherwise a link is silent, unless the engine misses an answer, and hangs up when it is no
//! longer used. Hundreds of workers have tens of thousands of links, and if a congested
//! network made them all probe and dial, it would stay congested after the load had gone.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::FutureExt;
use leaseflow_engine::Envelope;
use leaseflow_net::names;
use leaseflow_net::tls::Stream;
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::version::Versions;
use socket2::SockRef;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::frames::{
    Echo, Frame, GREETING_PATIENCE, Hello, IDLE_MIN, PATIENCE, PROBE_INTERVAL, Welcome,
};
use crate::inbox::Input;
use crate::shell::Shell;
use crate::sockets::outbox::Outbox;

const REPLY_BYTES_MAX: usize = 4 << 10;
const NARROW_SEGMENT_BYTES: u32 = 536;
const REDIAL_PAUSE_FIRST: Duration = Duration::from_millis(5);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(250);
/// A refusal comes at once, and nearly always from a tenure that is dead for good. With this pause, a
/// worker redials under 250 times a second, however many have died.
const REFUSED_PAUSE_PER_WORKER: Duration = Duration::from_millis(4);

/// The engine's way out to other workers.
pub(crate) struct Peers {
    shell: Arc<Shell>,
    links: HashMap<Tenure, (Arc<Link>, DropGuard)>,
}

impl Peers {
    pub(crate) fn new(shell: Arc<Shell>) -> Self {
        Self { shell, links: HashMap::default() }
    }

    pub(crate) fn send(&mut self, envelope: Envelope, view: &View) {
        let (shell, tenure) = (&self.shell, envelope.to);
        let Some(member) = view.member(tenure) else { return };
        let (link, _) = self.links.entry(tenure).or_insert_with(|| {
            let address = member.profile.peer_address.clone();
            let link = Link::new(shell.clone(), tenure, address, view.members.len());
            let (running, retired) = (link.clone().run(), CancellationToken::new());
            shell.tasks.spawn(retired.clone().run_until_cancelled_owned(running).map(drop));
            (link, retired.drop_guard())
        });
        link.used.notify_one();
        if envelope.shows_doubt() {
            link.doubted.notify_one();
        }
        if link.outbox.is_full() {
            shell.metrics.peer_messages_dropped.inc();
        } else {
            shell.metrics.peer_bytes.inc_by(link.outbox.push(&Frame::Envelope(envelope)) as u64);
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
    refused_pause: Duration,
    outbox: Outbox,
    /// Has a permit if the engine has sent anything since it was last awaited.
    used: Notify,
    /// The same for a sign that messages are not getting through.
    doubted: Notify,
}

impl Link {
    fn new(shell: Arc<Shell>, tenure: Tenure, address: String, workers: usize) -> Arc<Self> {
        let (outbox, used, doubted) = Default::default();
        let refused_pause = REFUSED_PAUSE_PER_WORKER * workers as u32;
        Arc::new(Self { shell, tenure, address, refused_pause, outbox, used, doubted })
    }

    async fn run(self: Arc<Self>) -> Infallible {
        let Self { shell, tenure, address, .. } = &*self;
        let (mut pause, mut redial_permit) = (REDIAL_PAUSE_FIRST, None);
        loop {
            let if_unreachable = || shell.tell_engine(Input::PeerUnreachable(*tenure));
            let dialing = dial(shell, address, REPLY_BYTES_MAX, if_unreachable);
            let dialed = timeout(GREETING_PATIENCE, dialing).await;
            drop(redial_permit.take());
            let error = match dialed.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(dialed) => {
                    pause = REDIAL_PAUSE_FIRST;
                    let Err(error) = self.carry(dialed).await else {
                        self.used.notified().await;
                        continue;
                    };
                    tracing::info!("lost the connection to {tenure} at {address}: {error}");
                    if error.kind() != io::ErrorKind::TimedOut {
                        continue;
                    }
                    error
                }
                Err(error) => error,
            };
            if pause == REDIAL_PAUSE_FIRST {
                tracing::warn!("cannot reach {tenure} at {address}: {error}");
            }
            if error.kind() == io::ErrorKind::ConnectionRefused {
                shell.tell_engine(Input::PeerGone(*tenure));
                pause = pause.max(self.refused_pause);
            }
            // By the time that the peer is back, these would only be in the way.
            self.outbox.clear();
            sleep(pause).await;
            self.used.notified().await;
            if error.kind() == io::ErrorKind::TimedOut {
                redial_permit = shell.limits.redials.acquire().await.ok();
            }
            pause = REDIAL_PAUSE_MAX.min(pause * 2);
        }
    }

    /// Until the connection fails, or has gone unused for a long while.
    async fn carry(&self, (reader, sink): Dialed) -> io::Result<()> {
        tokio::select! {
            Err(error) = self.outbox.write_to(sink) => Err(error),
            Err(error) = self.probe(reader) => Err(error),
            () = self.fall_idle() => Ok(()),
        }
    }

    async fn fall_idle(&self) {
        loop {
            sleep(IDLE_MIN).await;
            if self.used.notified().now_or_never().is_none() {
                return;
            }
        }
    }

    async fn probe(&self, mut reader: Reader<ReadHalf<Stream>>) -> io::Result<Infallible> {
        loop {
            // Nothing is due yet, but reading is how a closed connection shows.
            let is_due = async {
                self.doubted.notified().await;
                sleep(PROBE_INTERVAL).await;
            };
            tokio::select! {
                early = reader.next::<Echo>() => {
                    early?;
                    self.shell.tell_engine(Input::PeerProgress(self.tenure));
                }
                () = is_due => {
                    self.outbox.push(&Frame::Probe);
                    timeout(PATIENCE, reader.next::<Echo>()).await??;
                }
            }
        }
    }
}

/// A connection on which this worker has been welcomed.
pub(super) type Dialed = (Reader<ReadHalf<Stream>>, WriteHalf<Stream>);

/// A greeting that fails does not make the peer unreachable, since it may take large packets.
/// So one that is slow is made again in small ones, only to find out.
pub(crate) async fn dial(
    shell: &Shell,
    address: &str,
    reply_bytes_max: usize,
    if_unreachable: impl Fn(),
) -> io::Result<Dialed> {
    let _permit = shell.limits.dials.acquire().await;
    let connected = timeout(PATIENCE, names::dial(address)).await;
    let stream = connected.unwrap_or_else(|elapsed| Err(elapsed.into())).inspect_err(|error| {
        use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
        if matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable) {
            if_unreachable();
        }
    })?;
    let peer = stream.peer_addr()?;
    let doubting = async {
        sleep(PATIENCE).await;
        let greeting = async { greet(shell, dial_narrowly(peer).await?, reply_bytes_max).await };
        if timeout(PATIENCE, greeting).await.is_err() {
            if_unreachable();
        }
        std::future::pending().await
    };
    tokio::select! {
        greeted = greet(shell, stream, reply_bytes_max) => greeted,
        never = doubting => never,
    }
}

/// Neither side then sends a packet that any path could find too large.
async fn dial_narrowly(peer: SocketAddr) -> io::Result<TcpStream> {
    let socket = if peer.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    SockRef::from(&socket).set_tcp_mss(NARROW_SEGMENT_BYTES)?;
    socket.connect(peer).await
}

async fn greet(shell: &Shell, stream: TcpStream, reply_bytes_max: usize) -> io::Result<Dialed> {
    stream.set_nodelay(true)?;
    let (source, mut sink) = tokio::io::split(shell.config.transport.connect(stream).await?);
    let mut writer = Writer::new(&mut sink);
    let Versions { oldest, newest } = shell.spoken();
    writer.push(&Hello { oldest, cluster_id: shell.cluster(), sender: shell.config.name.clone() });
    writer.push(&newest);
    writer.flush().await?;
    let mut reader = Reader::new(source, reply_bytes_max);
    reader.next::<Welcome>().await?.map_err(io::Error::other)?;
    Ok((reader, sink))
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::store::{Layout, PendingReply, Request, Store};
    use tokio::time::Instant;

    use super::*;
    use crate::{Config, Worker};

    struct Mute(Layout);

    impl Store for Mute {
        fn layout(&self) -> &Layout {
            &self.0
        }

        fn call(&self, _: Request) -> PendingReply {
            std::future::pending().boxed()
        }
    }

    #[tokio::test]
    async fn a_worker_in_a_crowd_pauses_for_long_after_a_refusal_and_then_dials_again() {
        let (socket, anywhere) = (TcpSocket::new_v4().unwrap(), "127.0.0.1:0".parse().unwrap());
        socket.bind(anywhere).unwrap();
        let store = Arc::new(Mute(Layout::even(1)));
        let worker = Worker::start(Config::new("a", "1", anywhere, anywhere), store).await.unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let (link, began) =
            (Link::new(worker.shell.clone(), Tenure(2), address, 300), Instant::now());
        link.outbox.push(&"v".repeat(16 << 20));
        tokio::spawn(link.clone().run());
        // A refusal empties it.
        while link.outbox.is_full() {
            sleep(REDIAL_PAUSE_FIRST).await;
        }
        link.used.notify_one();
        socket.listen(1).unwrap().accept().await.unwrap();
        assert!(began.elapsed() >= Duration::from_millis(1200));
    }
}
