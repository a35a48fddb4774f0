//! Dialling other workers, as seldom as will do.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::OptionFuture;
use leaseflow_net::names;
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::version::Versions;
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use super::frames::{FRAME_BYTES_MAX, Frame, Hello, LATENESS_MAX, PATIENCE, Welcome};
use super::link::{Halves, Link, tuned};
use crate::inbox::Input;
use crate::shell::Shell;

const NARROW_SEGMENT_BYTES: u32 = 536;
const REDIAL_PAUSE_FIRST: Duration = Duration::from_millis(5);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(250);
/// A refusal comes at once, and nearly always from a tenure that is dead for good. With this pause, a
/// worker redials under 250 times a second, however many have died.
const REFUSED_PAUSE_PER_WORKER: Duration = Duration::from_millis(4);

/// How to make one dial.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub reply_bytes_max: usize,
    /// Whether the other worker may send its own messages on the connection.
    pub is_shared: bool,
    /// Whether the last dial or connection timed out.
    pub is_doubted: bool,
}

/// Dials until `link` has a connection. `last` is how its last
/// ended. Only after a break is a dial made with nothing to say.
pub(super) async fn connect(
    shell: &Shell,
    link: &Link,
    tenure: Tenure,
    address: &str,
    workers: usize,
    last: io::Result<()>,
) -> Halves {
    if last.is_ok() {
        link.used.notified().await;
    }
    let has_timed_out = |error: &io::Error| error.kind() == io::ErrorKind::TimedOut;
    let (mut failure, mut pause) = (last.err().filter(has_timed_out), REDIAL_PAUSE_FIRST);
    loop {
        if let Some(error) = &failure {
            if pause == REDIAL_PAUSE_FIRST {
                tracing::warn!("cannot reach {tenure} at {address}: {error}");
            }
            if error.kind() == io::ErrorKind::ConnectionRefused {
                shell.tell_engine(Input::PeerGone(tenure));
                pause = pause.max(REFUSED_PAUSE_PER_WORKER * workers as u32);
            }
            // By the time that the peer is back, these would only be in the way.
            link.outbox.clear();
            sleep(pause).await;
            link.used.notified().await;
            pause = REDIAL_PAUSE_MAX.min(pause * 2);
        }
        let is_doubted = failure.as_ref().is_some_and(has_timed_out);
        let _permit = OptionFuture::from(is_doubted.then(|| shell.limits.redials.acquire())).await;
        let terms = Terms { reply_bytes_max: FRAME_BYTES_MAX, is_shared: true, is_doubted };
        let if_unreachable = || shell.tell_engine(Input::PeerUnreachable(tenure));
        let dialed = timeout(LATENESS_MAX, dial(shell, address, terms, if_unreachable)).await;
        match dialed.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(dialed) => return dialed,
            Err(error) => failure = Some(error),
        }
    }
}

/// Gives a connection on which this worker has been welcomed.
///
/// A greeting that fails does not make the peer unreachable, since it may take large packets.
/// So a doubted one that is slow is made again in small ones, only to find out. A first is not, or
/// a peer that is late would have twice the handshakes.
pub(crate) async fn dial(
    shell: &Shell,
    address: &str,
    terms: Terms,
    if_unreachable: impl Fn(),
) -> io::Result<Halves> {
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
        let terms = Terms { is_shared: false, ..terms };
        let greeting = async { greet(shell, dial_narrowly(peer).await?, terms).await };
        if timeout(PATIENCE, greeting).await.is_err() {
            if_unreachable();
        }
        std::future::pending().await
    };
    tokio::select! {
        greeted = greet(shell, stream, terms) => greeted,
        never = doubting, if terms.is_doubted => never,
    }
}

/// Neither side then sends a packet that any path could find too large.
async fn dial_narrowly(peer: SocketAddr) -> io::Result<TcpStream> {
    let socket = if peer.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    SockRef::from(&socket).set_tcp_mss(NARROW_SEGMENT_BYTES)?;
    socket.connect(peer).await
}

async fn greet(shell: &Shell, stream: TcpStream, terms: Terms) -> io::Result<Halves> {
    let (source, mut sink) =
        tokio::io::split(shell.config.transport.connect(tuned(stream)?).await?);
    let mut writer = Writer::new(&mut sink);
    let Versions { oldest, newest } = shell.spoken();
    writer.push(&Hello { oldest, cluster_id: shell.cluster(), sender: shell.config.name.clone() });
    writer.push(&newest);
    if terms.is_shared {
        writer.push(&Frame::Share);
    }
    writer.flush().await?;
    let mut reader = Reader::new(source, terms.reply_bytes_max);
    reader.greeting::<Welcome>().await?.map_err(io::Error::other)?;
    Ok((reader, sink))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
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
        let shell = worker.shell.clone();
        let (link, began) = (Arc::<Link>::default(), Instant::now());
        link.outbox.push(&"v".repeat(16 << 20));
        link.used.notify_one();
        let dialer = link.clone();
        tokio::spawn(
            async move { connect(&shell, &dialer, Tenure(2), &address, 300, Ok(())).await },
        );
        // A refusal empties it.
        while link.outbox.is_full() {
            sleep(REDIAL_PAUSE_FIRST).await;
        }
        link.used.notify_one();
        socket.listen(1).unwrap().accept().await.unwrap();
        assert!(began.elapsed() >= Duration::from_millis(1200));
    }
}
