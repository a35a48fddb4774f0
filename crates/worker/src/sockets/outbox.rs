//! Frames waiting for one socket.
//!
//! Pushing never blocks, so the engine's thread can do it. All that is pushed
//! during one write goes out together in the next. What to do when the outbox
//! is full is the caller's choice. Outboxes that share a [`Backlog`] are bounded
//! together as well, since a client can open as many as it likes.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{io, mem};

use leaseflow_net::wire::write_steadily;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

const OUTBOX_BYTES_MAX: usize = 16 << 20;
const BACKLOG_BYTES_MAX: usize = 256 << 20;
/// An outbox may hold this much whatever the others do, so a client that reads is still served.
const OWN_BYTES: usize = 64 << 10;
/// What a burst leaves behind is freed down to this.
const KEPT_BYTES_MAX: usize = 256 << 10;
const WRITE_STALL_MAX: Duration = Duration::from_secs(30);

/// The bytes that some outboxes hold beyond their own.
#[derive(Clone, Default)]
pub(crate) struct Backlog(Arc<AtomicUsize>);

#[derive(Default)]
pub(crate) struct Outbox {
    frames: Mutex<Frames>,
    filled: Notify,
    emptied: Notify,
    closed: AtomicBool,
    /// Out of `frames` so far. It changes only under their lock.
    taken_bytes: AtomicU64,
    written_bytes: AtomicU64,
}

/// Bytes that count towards a backlog until they are cleared or dropped.
#[derive(Default)]
struct Frames {
    bytes: Vec<u8>,
    backlog: Backlog,
}

impl Frames {
    fn new(backlog: Backlog) -> Self {
        Self { bytes: Vec::new(), backlog }
    }

    fn excess_bytes(&self) -> usize {
        self.bytes.len().saturating_sub(OWN_BYTES)
    }

    fn push(&mut self, message: &impl Serialize) {
        let before = self.excess_bytes();
        leaseflow_net::wire::encode(message, &mut self.bytes);
        if self.excess_bytes() > 0 {
            self.backlog.0.fetch_add(self.excess_bytes() - before, Relaxed);
        }
    }

    fn clear(&mut self) {
        if self.excess_bytes() > 0 {
            self.backlog.0.fetch_sub(self.excess_bytes(), Relaxed);
        }
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES_MAX);
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Outbox {
    pub(crate) fn sharing(backlog: Backlog) -> Self {
        Self { frames: Mutex::new(Frames::new(backlog)), ..Self::default() }
    }

    pub(crate) fn is_full(&self) -> bool {
        let frames = self.frames.lock();
        frames.bytes.len() >= OUTBOX_BYTES_MAX
            || frames.excess_bytes() > 0 && frames.backlog.0.load(Relaxed) >= BACKLOG_BYTES_MAX
    }

    /// Returns the size of the frame.
    pub(crate) fn push(&self, message: &impl Serialize) -> usize {
        let mut frames = self.frames.lock();
        let start = frames.bytes.len();
        frames.push(message);
        let bytes = frames.bytes.len() - start;
        drop(frames);
        if start == 0 {
            self.filled.notify_one();
        }
        bytes
    }

    /// Since it was made, but for those that were cleared.
    pub(crate) fn pushed_bytes(&self) -> u64 {
        let frames = self.frames.lock();
        self.taken_bytes.load(Relaxed) + frames.bytes.len() as u64
    }

    /// How many of those the socket has been given, at least.
    pub(crate) fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// Says that nobody will read it again.
    pub(crate) fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    pub(crate) fn clear(&self) {
        self.frames.lock().clear();
    }

    pub(crate) async fn wait_for_room(&self) {
        while self.is_full() {
            self.emptied.notified().await;
        }
    }

    /// Writes until `sink` fails or sticks. No frame is ever written twice.
    pub(crate) async fn write_to(
        &self,
        mut sink: impl AsyncWrite + Unpin,
    ) -> io::Result<Infallible> {
        let mut writing = Frames::new(self.frames.lock().backlog.clone());
        loop {
            self.take_into(&mut writing);
            if writing.bytes.is_empty() {
                self.filled.notified().await;
                continue;
            }
            self.emptied.notify_one();
            write_steadily(&mut sink, &writing.bytes, WRITE_STALL_MAX).await?;
            self.written_bytes.fetch_add(writing.bytes.len() as u64, Relaxed);
            writing.clear();
        }
    }

    fn take_into(&self, empty: &mut Frames) {
        let mut frames = self.frames.lock();
        self.taken_bytes.fetch_add(frames.bytes.len() as u64, Relaxed);
        mem::swap(empty, &mut frames);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn outboxes_that_are_not_read_are_bounded_together() {
        const OUTBOXES: usize = 100;
        let (backlog, frame) = (Backlog::default(), "v".repeat(OWN_BYTES / 2));
        let fill = |outbox: &Outbox| -> usize {
            std::iter::from_fn(|| (!outbox.is_full()).then(|| outbox.push(&frame))).sum()
        };
        let outboxes = [(); OUTBOXES].map(|()| Outbox::sharing(backlog.clone()));
        let held = outboxes.each_ref().map(fill);
        assert!(held.iter().sum::<usize>() < BACKLOG_BYTES_MAX + OUTBOXES * 2 * OWN_BYTES);
        assert!(held.iter().all(|bytes| *bytes >= OWN_BYTES));

        // Some are written, some are given up on halfway, and the rest go with their connections.
        outboxes[0].write_to(tokio::io::sink()).now_or_never();
        outboxes[1].write_to(tokio::io::duplex(1).0).now_or_never();
        drop(outboxes);
        assert_eq!(backlog.0.load(Relaxed), 0);
    }
}
