//! The bytes behind `crypto.getRandomValues`.
//!
//! They are ChaCha20's, under a key that is the request's secret, seed and time. All three go with
//! the request, so it draws the same at whichever worker runs it.

use std::cell::RefCell;

use leaseflow_protocol::workflow::Secret;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

/// One call's bytes. A call that draws none does not make it.
#[derive(Default)]
pub(super) struct Stream(RefCell<Option<Box<ChaCha20Rng>>>);

impl Stream {
    pub(super) fn fill(&self, secret: Secret, seed: u64, now_unix_ms: u64, bytes: &mut [u8]) {
        let start = || {
            let mut key = [0; 32];
            key[..16].copy_from_slice(&secret.0);
            key[16..24].copy_from_slice(&seed.to_le_bytes());
            key[24..].copy_from_slice(&now_unix_ms.to_le_bytes());
            Box::new(ChaCha20Rng::from_seed(key))
        };
        self.0.borrow_mut().get_or_insert_with(start).fill_bytes(bytes);
    }
}
