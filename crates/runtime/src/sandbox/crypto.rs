//! The bytes behind `crypto.getRandomValues`.
//!
//! They are ChaCha20's, under a key that comes from the request's seed and time and from a secret.
//! The seed alone would not do: it has 64 bits, and the ids of timers and events show it. A request
//! keeps its seed only within one process, so the secret need never leave that.

use std::cell::RefCell;
use std::sync::LazyLock;

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;

/// ChaCha's block, in 32-bit words.
const BLOCK_WORDS: u128 = 16;

#[derive(Clone, Copy)]
pub(super) struct Secret([u8; 32]);

impl Secret {
    /// For what must be the same everywhere.
    pub(super) const PUBLIC: Self = Self([0; 32]);

    pub(super) fn of_this_process() -> Self {
        static SECRET: LazyLock<Secret> = LazyLock::new(|| Secret(rand::random()));
        *SECRET
    }
}

/// One call's bytes. A call that draws none does not make it.
#[derive(Default)]
pub(super) struct Stream(RefCell<Option<Box<ChaCha20Rng>>>);

impl Stream {
    pub(super) fn fill(&self, secret: &Secret, seed: u64, now_unix_ms: u64, bytes: &mut [u8]) {
        let start = || {
            let mut keys = ChaCha20Rng::from_seed(secret.0);
            keys.set_stream(seed);
            keys.set_word_pos(u128::from(now_unix_ms) * BLOCK_WORDS);
            Box::new(ChaCha20Rng::from_seed(keys.random()))
        };
        self.0.borrow_mut().get_or_insert_with(start).fill_bytes(bytes);
    }
}
