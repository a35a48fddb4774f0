//! Frames waiting for one socket.
//!
//! Pushing never blocks, so the engine's thread can do it. All that is pushed
//! during one write goes out together in the next. What to do when the outbox
//! is full is the caller's choice.

use std::convert::Infallible;
use std::time::Duration;
use std::{io, mem};

use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

const OUTBOX_BYTES_MAX: usize = 16 << 20;
/// What a burst leaves behind is freed down to this.
const KEPT_BYTES_MAX: usize = 256 << 10;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Outbox {
    frames: Mutex<Vec<u8>>,
    filled: Notify,
    emptied: Notify,
}

impl Outbox {
    pub(crate) fn is_full(&self) -> bool {
        self.frames.lock().len() >= OUTBOX_BYTES_MAX
    }

    /// Returns the size of the frame.
    pub(crate) fn push(&self, message: &impl Serialize) -> usize {
        let mut frames = self.frames.lock();
        let start = frames.len();
        leaseflow_wire::encode(message, &mut frames);
        let bytes = frames.len() - start;
        drop(frames);
        if start == 0 {
            self.filled.notify_one();
        }
        bytes
    }

    pub(crate) fn clear(&self) {
        *self.frames.lock() = Vec::new();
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
        let mut writing = Vec::new();
        loop {
            mem::swap(&mut writing, &mut self.frames.lock());
            if writing.is_empty() {
                self.filled.notified().await;
                continue;
            }
            self.emptied.notify_one();
            // TLS keeps back what the socket did not take at once.
            let sending = async {
                sink.write_all(&writing).await?;
                sink.flush().await
            };
            tokio::time::timeout(WRITE_TIMEOUT, sending).await??;
            writing.clear();
            writing.shrink_to(KEPT_BYTES_MAX);
        }
    }
}
