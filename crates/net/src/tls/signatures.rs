//! Remembering which certificates' signatures have been verified, which is most of a handshake's cost.
//!
//! Each end checks the other's chain twice for every connection, and mostly meets the same peers
//! again. Only the arithmetic is skipped, and only for the very same key, message and signature. Trust,
//! dates, names and revocations are still judged each time, as is the handshake's own signature.

use std::collections::HashSet;
use std::sync::LazyLock;

use parking_lot::Mutex;
use ring::digest::{Context, SHA256};
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};

/// Then all are forgotten.
const REMEMBERED_MAX: usize = 4096;

#[expect(deprecated, reason = "the key exchange is chosen elsewhere")]
pub(super) static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> = LazyLock::new(|| {
    let usual = rustls::crypto::ring::default_provider().signature_verification_algorithms;
    let all = usual.all.iter().map(|it| &*Box::leak(Box::new(Remembering::new(*it))) as _);
    WebPkiSupportedAlgorithms { all: Vec::from_iter(all).leak(), ..usual }
});

#[derive(Debug)]
struct Remembering {
    algorithm: &'static dyn SignatureVerificationAlgorithm,
    verified: Mutex<HashSet<Vec<u8>>>,
}

impl Remembering {
    fn new(algorithm: &'static dyn SignatureVerificationAlgorithm) -> Self {
        Self { algorithm, verified: Mutex::default() }
    }
}

impl SignatureVerificationAlgorithm for Remembering {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let mut digest = Context::new(&SHA256);
        for part in [public_key, message, signature] {
            digest.update(&part.len().to_le_bytes());
            digest.update(part);
        }
        let digest = digest.finish();
        if self.verified.lock().contains(digest.as_ref()) {
            return Ok(());
        }
        self.algorithm.verify_signature(public_key, message, signature)?;
        let mut verified = self.verified.lock();
        if verified.len() >= REMEMBERED_MAX {
            verified.clear();
        }
        verified.insert(digest.as_ref().to_vec());
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.signature_alg_id()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use rustls::pki_types::alg_id;

    use super::*;

    /// Takes only one signature, and counts how often it is asked.
    #[derive(Debug)]
    struct Counting(AtomicUsize);

    impl SignatureVerificationAlgorithm for Counting {
        fn verify_signature(&self, a: &[u8], b: &[u8], c: &[u8]) -> Result<(), InvalidSignature> {
            self.0.fetch_add(1, Ordering::Relaxed);
            ([a, b, c] == [b"ab", b"cd", b"ef"]).then_some(()).ok_or(InvalidSignature)
        }

        fn public_key_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ECDSA_P256
        }

        fn signature_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ECDSA_SHA256
        }
    }

    #[test]
    fn only_the_very_signature_that_passed_is_not_verified_again() {
        static COUNTING: Counting = Counting(AtomicUsize::new(0));
        let remembering = Remembering::new(&COUNTING);
        let passes = |[a, b, c]: [&str; 3]| {
            remembering.verify_signature(a.as_bytes(), b.as_bytes(), c.as_bytes()).is_ok()
        };
        assert!(passes(["ab", "cd", "ef"]) && passes(["ab", "cd", "ef"]));
        assert_eq!(COUNTING.0.load(Ordering::Relaxed), 1);
        for other in
            [["xb", "cd", "ef"], ["ab", "xd", "ef"], ["ab", "cd", "xf"], ["a", "bcd", "ef"]]
        {
            assert!(!passes(other) && !passes(other), "{other:?}");
        }
    }
}
