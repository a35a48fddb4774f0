//! Frames waiting for one socket.
//!
//! Pushing never blocks, so the engine's thread can do it. All that is pushed
//! during one write goes out together in the next. What to do when the outbox
//! is full is the caller's choice. Clients' outboxes borrow from one budget as
//! well, since a client can open as many as it likes.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{io, mem};

use leaseflow_net::wire::write_steadily;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use crate::clients::budget::{Budget, Loan, Purpose};
use crate::clients::connection::Connection;
use crate::clients::limits::{LARGE_CEILING_BYTES, OWN_BYTES};

const OUTBOX_BYTES_MAX: usize = 16 << 20;
/// What a burst leaves behind in a peer's is freed down to this.
const KEPT_BYTES_MAX: usize = 256 << 10;
const WRITE_STALL_MAX: Duration = Duration::from_secs(30);

/// How much of an outbox, and of its budget, a frame may fill.
#[derive(Clone, Copy)]
pub(crate) enum Room {
    All = 1,
    Half = 2,
}

#[derive(Default)]
pub(crate) struct Outbox {
    frames: Mutex<Frames>,
    backlog: Option<Arc<Budget>>,
    filled: Notify,
    emptied: Notify,
    closed: AtomicBool,
    /// Out of `frames` so far. It changes only under their lock.
    taken_bytes: AtomicU64,
    written_bytes: AtomicU64,
}

#[derive(Default)]
struct Frames {
    bytes: Vec<u8>,
    /// The size of those that were taken out, until all of them are written.
    writing_bytes: usize,
    /// A client's, for all of both beyond its own.
    loan: Option<Loan>,
}

impl Frames {
    fn excess_bytes(&self, more: usize) -> usize {
        (self.bytes.len() + self.writing_bytes + more).saturating_sub(OWN_BYTES)
    }

    /// Says whether the loan covers what is here, and `more`.
    fn borrow(&mut self, more: usize, ceiling: usize) -> bool {
        let excess = self.excess_bytes(more).next_multiple_of(OWN_BYTES / 4);
        self.loan.as_mut().is_none_or(|loan| loan.resize(excess, ceiling))
    }
}

impl Outbox {
    pub(crate) fn sharing(backlog: &Arc<Budget>, connection: &Arc<Connection>) -> Self {
        let loan = Some(backlog.lend(connection, Purpose::Sending));
        let frames = Mutex::new(Frames { loan, ..Frames::default() });
        Self { frames, backlog: Some(backlog.clone()), ..Self::default() }
    }

    pub(crate) fn is_full(&self) -> bool {
        let frames = self.frames.lock();
        let is_spent = |backlog: &Arc<Budget>| backlog.used() >= LARGE_CEILING_BYTES;
        frames.bytes.len() >= OUTBOX_BYTES_MAX
            || frames.excess_bytes(0) > 0 && self.backlog.as_ref().is_some_and(is_spent)
    }

    /// Returns the size of the frame.
    pub(crate) fn push(&self, message: &impl Serialize) -> usize {
        self.push_either(None, |_| message)
    }

    /// The same for what `choose` gives, once told whether there is room for the bytes `wanted`.
    pub(crate) fn push_either<T: Serialize>(
        &self,
        wanted: Option<(usize, Room)>,
        choose: impl FnOnce(bool) -> T,
    ) -> usize {
        let mut frames = self.frames.lock();
        let start = frames.bytes.len();
        let message = choose(wanted.is_none_or(|(bytes, room)| {
            start < OUTBOX_BYTES_MAX / room as usize
                && frames.borrow(bytes, LARGE_CEILING_BYTES / room as usize)
        }));
        leaseflow_net::wire::encode(&message, &mut frames.bytes);
        frames.borrow(0, usize::MAX);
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
        self.frames.lock().bytes = Vec::new();
    }

    /// Takes the frames that wait in another peer's outbox, which nobody is writing.
    pub(crate) fn take_over(&self, other: &Self) {
        let mut bytes = mem::take(&mut other.frames.lock().bytes);
        self.frames.lock().bytes.append(&mut bytes);
        self.filled.notify_one();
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
        // A client's progress is noted after each piece.
        let (piece_bytes, kept_bytes) = match self.backlog {
            Some(_) => (OWN_BYTES, OWN_BYTES / 2),
            None => (usize::MAX, KEPT_BYTES_MAX),
        };
        let mut writing = Vec::new();
        loop {
            self.take_into(&mut writing);
            self.emptied.notify_one();
            if writing.is_empty() {
                self.filled.notified().await;
                continue;
            }
            for piece in writing.chunks(piece_bytes) {
                write_steadily(&mut sink, piece, WRITE_STALL_MAX).await?;
                self.written_bytes.fetch_add(piece.len() as u64, Relaxed);
                self.frames.lock().loan.iter_mut().for_each(|loan| loan.advance(piece.len()));
            }
            writing.clear();
            // Shrinking it in place may free nothing.
            if writing.capacity() > kept_bytes {
                writing = Vec::with_capacity(kept_bytes);
            }
        }
    }

    fn take_into(&self, empty: &mut Vec<u8>) {
        let mut frames = self.frames.lock();
        self.taken_bytes.fetch_add(frames.bytes.len() as u64, Relaxed);
        mem::swap(empty, &mut frames.bytes);
        frames.writing_bytes = empty.len();
        frames.borrow(0, usize::MAX);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn watches_leave_room_in_each_outbox_and_in_all_together() {
        let (backlog, frame) = (Budget::new(Duration::from_secs(3600)), "v".repeat(OWN_BYTES));
        let connection = Connection::new([127, 0, 0, 1].into());
        let offer = |outbox: &Outbox, room| {
            let choose = |has_room: bool| has_room.then_some(&frame);
            outbox.push_either(Some((frame.len(), room)), choose) > frame.len()
        };
        for outbox in &[(); 40].map(|()| Outbox::sharing(&backlog, &connection)) {
            while offer(outbox, Room::Half) {}
            assert!(!outbox.is_full() && offer(outbox, Room::All));
        }
    }

    #[tokio::test]
    async fn outboxes_that_are_not_read_are_bounded_together() {
        const OUTBOXES: usize = 100;
        let (backlog, frame) = (Budget::new(Duration::from_secs(3600)), "v".repeat(OWN_BYTES / 2));
        let fill = |outbox: &Outbox| -> usize {
            std::iter::from_fn(|| (!outbox.is_full()).then(|| outbox.push(&frame))).sum()
        };
        let connection = Connection::new([127, 0, 0, 1].into());
        let outboxes = [(); OUTBOXES].map(|()| Outbox::sharing(&backlog, &connection));
        let held = outboxes.each_ref().map(fill);
        assert!(held.iter().sum::<usize>() < LARGE_CEILING_BYTES + OUTBOXES * 2 * OWN_BYTES);
        assert!(held.iter().all(|bytes| *bytes >= OWN_BYTES));

        // Some are written, some are given up on halfway, and the rest go with their connections.
        outboxes[0].write_to(tokio::io::sink()).now_or_never();
        outboxes[1].write_to(tokio::io::duplex(1).0).now_or_never();
        drop(outboxes);
        assert_eq!(backlog.used(), 0);
    }
}
