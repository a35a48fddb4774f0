//! Noticing that an HTTP client has hung up while its request waits, or has all that it was sent.
//!
//! The HTTP library can do the first only by dropping every request whose client has closed its
//! sending side, and some clients do so before they read. So only a slow request looks.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;

use leaseflow_net::tls::Stream;
use leaseflow_protocol::request::{Code, Problem};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::sleep;

pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// For a client that has hung up, in case it is still reading.
pub(super) fn problem() -> Problem {
    Problem::new(Code::Timeout, "the client closed its side")
}

/// The socket that a request came by. It must not leave the task that has the connection,
/// or be kept across a [move](Stream::move_here).
#[derive(Clone, Copy)]
pub(super) struct Socket(RawFd);

impl Socket {
    pub(super) fn of(stream: &Stream) -> Self {
        Self(stream.socket().as_raw_fd())
    }

    /// Whether the client has closed at least its sending side.
    pub(super) fn has_stopped_sending(self) -> bool {
        // SAFETY: a handler is polled only by its connection, which keeps the socket open.
        let socket = unsafe { BorrowedFd::borrow_raw(self.0) };
        let mut interest = [PollFd::new(&socket, PollFlags::RDHUP)];
        poll(&mut interest, Some(&Timespec::default())) == Ok(1)
    }

    /// How much of what was written to it the client's machine has yet to acknowledge.
    pub(super) fn unacknowledged_bytes(self) -> u64 {
        let mut bytes: libc::c_int = 0;
        // SAFETY: this request writes one `int`. If it fails, it writes nothing.
        unsafe { libc::ioctl(self.0, libc::TIOCOUTQ, &raw mut bytes) };
        bytes.try_into().unwrap_or(0)
    }

    /// Waits until it has had nothing to deliver twice running, since its writer may lag behind it.
    pub(super) async fn fallen_silent(self) {
        let mut silences = 0;
        while silences < 2 {
            sleep(DELIVERY_POLL_INTERVAL).await;
            silences = if self.unacknowledged_bytes() == 0 { silences + 1 } else { 0 };
        }
    }

    pub(super) async fn hung_up(self) {
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.has_stopped_sending() {
                return;
            }
        }
    }
}
