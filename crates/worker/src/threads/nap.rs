//! A short sleep that an intake thread takes before it waits for work, while the worker is busy.
//!
//! Each HTTP request is a task of its own, which is woken when it arrives and when it is answered. To
//! wake a thread for that costs more than the request. A napping one needs no waking, and finds a batch.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

/// Its length in microseconds.
#[derive(Clone, Default)]
pub(crate) struct Nap(Arc<AtomicU64>);

impl Nap {
    pub(crate) fn set(&self, length: Duration) {
        self.0.store(length.as_micros() as u64, Relaxed);
    }

    pub(crate) fn take(&self) {
        thread::sleep(Duration::from_micros(self.0.load(Relaxed)));
    }
}
