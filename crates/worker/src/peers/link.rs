//! One connection to another worker, and the messages that wait for it.
//!
//! The kernel ends a connection whose path has [failed](tuned). A peer that is only late has had all
//! its bytes acknowledged, so that ends none to it, unless it stops reading until its buffer is
//! full. Behind a proxy the kernel sees no failure, so when the engine misses an answer the link is
//! also probed, with the patience of the longest lease.
//!
//! Otherwise a link is silent. Hundreds of workers have tens of thousands of links, and if a
//! congested network made them all probe and dial, it would stay congested after the load had gone.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_engine::Envelope;
use leaseflow_net::tls::Stream;
use leaseflow_net::wire::Reader;
use leaseflow_protocol::Tenure;
use socket2::SockRef;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

use super::frames::{Frame, LATENESS_MAX, PATIENCE, SILENCE_MAX};
use crate::inbox::Input;
use crate::shell::Shell;
use crate::sockets::listener;
use crate::sockets::outbox::Outbox;
use crate::stats::metrics::Metrics;

/// TCP sends again after 0.2, 0.6, 1.4, 3 and 6.2 s. So with this, a path that has healed is used
/// within 2 s, however long it was cut.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(5);
/// Reads of one connection that the engine has not yet seen. Beyond them, the
/// sender's outbox fills, and it is the sender that drops messages.
const UNSEEN_READS_MAX: usize = 4;

/// A connection whose greeting is over.
pub(super) type Halves = (Reader<ReadHalf<Stream>>, WriteHalf<Stream>);

pub(super) fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    SockRef::from(&stream).set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
    listener::tuned(stream)
}

#[derive(Default)]
pub(super) struct Link {
    pub(super) outbox: Outbox,
    /// Has a permit if the engine has sent anything since it was last awaited.
    pub(super) used: Notify,
    /// The same for a sign that messages are not getting through.
    doubted: Notify,
    /// Wakes its waiters whenever anything comes.
    heard: Notify,
}

impl Link {
    pub(super) fn send(&self, envelope: Envelope, metrics: &Metrics) {
        self.used.notify_one();
        if envelope.shows_doubt() {
            self.doubted.notify_one();
        }
        if self.outbox.is_full() {
            metrics.peer_messages_dropped.inc();
        } else {
            metrics.peer_bytes.inc_by(self.outbox.push(&Frame::Envelope(envelope)) as u64);
        }
    }

    /// Carries messages to and from the worker with this `name`, whose `tenure` a caller knows.
    /// Ends without an error once the connection is of no more use.
    pub(super) async fn carry(
        self: &Arc<Self>,
        shell: &Shell,
        name: &str,
        tenure: Option<Tenure>,
        (reader, sink): Halves,
    ) -> io::Result<()> {
        tokio::select! {
            biased;
            Err(error) = self.probe() => Err(error),
            Err(error) = self.outbox.write_to(sink) => Err(error),
            ended = self.listen(shell, name, tenure, reader) => ended,
        }
    }

    async fn listen(
        self: &Arc<Self>,
        shell: &Shell,
        name: &str,
        mut tenure: Option<Tenure>,
        mut reader: Reader<ReadHalf<Stream>>,
    ) -> io::Result<()> {
        let inlet = Inlet::new(shell, name);
        loop {
            let Ok(next) = timeout(SILENCE_MAX, reader.next_or_part()).await else {
                if tenure.is_some_and(|tenure| shell.peers.view().is_retired(tenure)) {
                    return Ok(());
                }
                continue;
            };
            let (mut next, mut envelopes) = (next?, Vec::new());
            self.heard.notify_waiters();
            if next.is_none() {
                self.outbox.push(&Frame::Progress);
                inlet.report_progress();
            }
            while let Some(frame) = next {
                match frame {
                    Frame::Envelope(envelope) => envelopes.push(envelope),
                    Frame::Probe if !self.outbox.is_full() => drop(self.outbox.push(&Frame::Echo)),
                    Frame::Probe | Frame::Echo => {}
                    Frame::Progress => inlet.report_progress(),
                    Frame::Survey
                    | Frame::HurryWriteBack(..)
                    | Frame::CutOff(..)
                    | Frame::ReportTrial
                    | Frame::Share => {
                        return Err(io::Error::other("that frame is not for a shared link"));
                    }
                }
                next = reader.buffered()?;
            }
            // First, so that the engine's answer finds the way.
            if let Some(Envelope { from, .. }) = envelopes.last() {
                tenure = tenure.max(Some(*from));
                shell.peers.offer(*from, self);
            }
            inlet.deliver(envelopes).await;
        }
    }

    async fn probe(&self) -> io::Result<Infallible> {
        loop {
            self.doubted.notified().await;
            let mut heard = pin!(self.heard.notified());
            if timeout(PATIENCE, &mut heard).await.is_err() {
                self.outbox.push(&Frame::Probe);
                timeout(LATENESS_MAX, heard).await?;
            }
        }
    }
}

/// One connection's way in to the engine.
pub(super) struct Inlet<'a> {
    shell: &'a Shell,
    sender: &'a str,
    unseen_reads: Arc<Semaphore>,
}

impl<'a> Inlet<'a> {
    pub(super) fn new(shell: &'a Shell, sender: &'a str) -> Self {
        Self { shell, sender, unseen_reads: Arc::new(Semaphore::new(UNSEEN_READS_MAX)) }
    }

    /// A ping or a pong may be far behind a long message that is crossing.
    pub(super) fn report_progress(&self) {
        let view = self.shell.peers.view();
        let senders = view.live().filter(|member| member.profile.name == self.sender);
        senders.for_each(|sender| self.shell.tell_engine(Input::PeerProgress(sender.tenure)));
    }

    pub(super) async fn deliver(&self, envelopes: Vec<Envelope>) {
        if !envelopes.is_empty() {
            let permit =
                self.unseen_reads.clone().acquire_owned().await.expect("it is never closed");
            self.shell.tell_engine(Input::Envelopes(envelopes, permit));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_link_outlasts_a_peer_that_is_ten_seconds_late_but_not_one_that_never_answers() {
        let link = Link::default();
        let mut probing = pin!(link.probe());
        for (late_ms, is_probed) in [(1900, false), (2100, true), (10_000, true)] {
            let before = link.outbox.pushed_bytes();
            link.doubted.notify_one();
            assert!(timeout(Duration::from_millis(late_ms), &mut probing).await.is_err());
            link.heard.notify_waiters();
            assert!(timeout(SILENCE_MAX, &mut probing).await.is_err());
            assert_eq!(link.outbox.pushed_bytes() > before, is_probed);
        }
        let began = Instant::now();
        link.doubted.notify_one();
        let Err(error) = probing.await;
        assert_eq!((error.kind(), began.elapsed().as_secs()), (io::ErrorKind::TimedOut, 12));
    }
}
