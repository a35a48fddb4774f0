//! A readers-writer lock for a writer that comes back many times in a row, briefly each time.
//!
//! Applying an entry takes milliseconds, in slices of about 20 µs. With an ordinary lock a claim
//! that met one slice would sleep, and by the time that it woke the writer would be in the next.
//! So here both sides spin for about a slice before they sleep, and the writer lets waiting
//! readers go first.

use std::hint::spin_loop;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Some 50 to 100 µs. After that, whoever has the lock has probably lost its core.
const SPINS_MAX: usize = 3000;

pub(super) struct ReadersFirst<T> {
    lock: RwLock<T>,
    waiting_readers: AtomicUsize,
}

impl<T> ReadersFirst<T> {
    pub(super) fn new(value: T) -> Self {
        Self { lock: RwLock::new(value), waiting_readers: AtomicUsize::new(0) }
    }

    pub(super) fn read(&self) -> RwLockReadGuard<'_, T> {
        self.lock.try_read().unwrap_or_else(|| {
            self.waiting_readers.fetch_add(1, Relaxed);
            let guard = spin(|| self.lock.try_read()).unwrap_or_else(|| self.lock.read());
            self.waiting_readers.fetch_sub(1, Relaxed);
            guard
        })
    }

    pub(super) fn write(&self) -> RwLockWriteGuard<'_, T> {
        let is_free = || self.waiting_readers.load(Relaxed) == 0 && !self.lock.is_locked();
        spin(|| is_free().then(|| self.lock.try_write())?).unwrap_or_else(|| self.lock.write())
    }
}

fn spin<T>(attempt: impl Fn() -> Option<T>) -> Option<T> {
    (0..SPINS_MAX).find_map(|_| {
        attempt().or_else(|| {
            spin_loop();
            None
        })
    })
}
