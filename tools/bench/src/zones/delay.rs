//! A delay line: one direction of a connection, whose bytes come out a fixed time after they went in.
//!
//! Waking a thread takes a good part of that time, and each message needs two wakings. So the time
//! counts from the kernel's stamp of its arrival, and the timer is set early by as much as it is
//! usually late. What each message really took is measured.

use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::sync::{mpsc, watch};

use crate::load::Waits;
use crate::timer::Timer;

const READ_BYTES_MAX: usize = 128 << 10;
/// With this many on their way, the sender is made to wait, as by a full window.
const MESSAGES_MAX: usize = 256;
const LEAD_STEP: Duration = Duration::from_nanos(250);

/// What the delay lines of one thread share.
#[derive(Default)]
pub(super) struct Timing {
    delay: Duration,
    measured: Mutex<Measured>,
}

#[derive(Default)]
struct Measured {
    /// How early to set a timer. It settles where half of all messages are late.
    lead: Duration,
    took: Waits,
}

struct Message {
    bytes: Vec<u8>,
    arrived: Instant,
}

impl Timing {
    pub(super) fn new(delay: Duration) -> Self {
        Self { delay, ..Self::default() }
    }

    /// How long each message has taken since the last call.
    pub(super) fn take(&self) -> Waits {
        std::mem::take(&mut self.measured().took)
    }

    fn measured(&self) -> MutexGuard<'_, Measured> {
        self.measured.lock().expect("nothing panics while it is held")
    }

    fn record(&self, took: Duration) {
        let measured = &mut *self.measured();
        measured.took.record(Some(took));
        measured.lead = if took > self.delay {
            (measured.lead + LEAD_STEP).min(self.delay / 4)
        } else {
            measured.lead.saturating_sub(LEAD_STEP)
        };
    }

    /// Copies `source` to `sink` until it ends. While `is_cut`, nothing passes, and nor does its end.
    pub(super) async fn carry(
        &self,
        source: &TcpStream,
        mut sink: WriteHalf<'_>,
        mut is_cut: watch::Receiver<bool>,
    ) -> io::Result<()> {
        source.set_nodelay(true)?;
        setsockopt(source.as_raw_fd(), sockopt::ReceiveTimestampns, &true)?;
        let (mut timer, (line, mut messages)) = (Timer::new()?, mpsc::channel(MESSAGES_MAX));
        let read = async move {
            let mut buffer = vec![0; READ_BYTES_MAX];
            while let Some(message) = receive(source, &mut buffer).await
                && line.send(message).await.is_ok()
            {}
            Ok(())
        };
        let write = async {
            loop {
                let message = messages.recv().await;
                _ = is_cut.wait_for(|is_cut| !is_cut).await;
                let Some(Message { bytes, arrived }) = message else { break sink.shutdown().await };
                let due = arrived + self.delay - self.measured().lead;
                if due > Instant::now() {
                    timer.sleep_until(due).await?;
                }
                self.record(arrived.elapsed());
                sink.write_all(&bytes).await?;
            }
        };
        tokio::try_join!(read, write).map(drop)
    }
}

/// `None` once the connection has ended, however it did.
async fn receive(source: &TcpStream, buffer: &mut [u8]) -> Option<Message> {
    let mut message = None;
    while message.is_none() {
        source.readable().await.ok()?;
        let read = source.try_io(Interest::READABLE, || {
            let length = message.insert(receive_now(source, buffer)?).bytes.len();
            // A short read has taken all there was, which saves asking again.
            if length < buffer.len() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        if read.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock) {
            return None;
        }
    }
    message.filter(|message| !message.bytes.is_empty())
}

fn receive_now(source: &TcpStream, buffer: &mut [u8]) -> io::Result<Message> {
    let (mut parts, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let read =
        recvmsg::<()>(source.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::empty())?;
    let age = read.cmsgs().find_map(|control| match control {
        ControlMessageOwned::ScmTimestampns(at) => (UNIX_EPOCH + Duration::from(at)).elapsed().ok(),
        _ => None,
    });
    let (length, arrived) = (read.bytes, Instant::now() - age.unwrap_or_default());
    Ok(Message { bytes: buffer[..length].to_vec(), arrived })
}
