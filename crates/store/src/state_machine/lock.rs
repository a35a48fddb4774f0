//! A mutex that is held for microseconds, and so is worth spinning for.
//!
//! A thread that slept for it would take longer to wake than the holder takes to finish.

use std::hint::spin_loop;

use parking_lot::{Mutex, MutexGuard};

/// Some 50 to 100 µs. After that, whoever has the lock has probably lost its core.
const SPINS_MAX: usize = 3000;

pub(super) struct Spinning<T>(pub Mutex<T>);

impl<T> Spinning<T> {
    pub(super) fn lock(&self) -> MutexGuard<'_, T> {
        for _ in 0..SPINS_MAX {
            match self.0.try_lock() {
                Some(guard) => return guard,
                None => spin_loop(),
            }
        }
        self.0.lock()
    }
}
