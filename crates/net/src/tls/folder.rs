//! A node's folder as it changes, and the certificates that it has judged.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use leaseflow_protocol::access::Bearer;
use parking_lot::RwLock;
use rustls::pki_types::{CertificateDer, UnixTime};

use crate::tls::Error;
use crate::tls::trust::{Files, Trust, first_expiry_seconds, key_hash};

const REREAD_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Folder {
    trust: RwLock<Arc<Trust>>,
    /// Rises after `trust` has changed.
    generation: AtomicU64,
}

/// What the other end of a connection showed. Its calls keep it too, since one can wait for
/// long with no byte passing.
#[derive(Clone)]
pub(crate) struct PeerCertificate(Arc<Shown>);

struct Shown {
    chain: Vec<CertificateDer<'static>>,
    /// `None` if there is no key, and then it never passes.
    key_hash: Option<[u8; 32]>,
    /// In Unix seconds.
    expiry_seconds: Option<u64>,
    folder: Arc<Folder>,
    /// The folder's, when it last passed.
    passed_generation: AtomicU64,
}

impl Folder {
    pub(super) fn follow(dir: &Path) -> Result<Arc<Self>, Error> {
        let files = Files::read(dir);
        let trust = RwLock::new(Arc::new(Trust::new(&files)?));
        let folder = Arc::new(Self { trust, generation: AtomicU64::new(1) });
        let (followed, path) = (Arc::downgrade(&folder), dir.to_owned());
        let thread = thread::Builder::new().name("certificates".into());
        thread.spawn(move || follow(followed, path, files)).map_err(Error::at(dir))?;
        Ok(folder)
    }

    pub(super) fn trust(&self) -> Arc<Trust> {
        self.trust.read().clone()
    }
}

/// Ends with the last user of `folder`.
fn follow(folder: Weak<Folder>, dir: PathBuf, first: Files) {
    let mut last = (first, Ok(()));
    loop {
        thread::sleep(REREAD_INTERVAL);
        let Some(folder) = folder.upgrade() else { return };
        let files = Files::read(&dir);
        // What was turned away is judged again, since a certificate may have yet to become valid.
        if files == last.0 && last.1.is_ok() {
            continue;
        }
        let (trust, taken) = folder.trust().updated(&files);
        if files == last.0 && taken.is_err() {
            continue;
        }
        *folder.trust.write() = Arc::new(trust);
        folder.generation.fetch_add(1, Ordering::Release);
        match &taken {
            Ok(()) => tracing::info!("using the new certificates in {}", dir.display()),
            Err(error) => tracing::error!("keeping the old certificates: {error}"),
        }
        last = (files, taken);
    }
}

impl PeerCertificate {
    pub(super) fn new(chain: &[CertificateDer<'static>], folder: &Arc<Folder>) -> Self {
        Self(Arc::new(Shown {
            chain: chain.to_vec(),
            key_hash: chain.first().and_then(|own| key_hash(own).ok()),
            expiry_seconds: first_expiry_seconds(chain),
            folder: folder.clone(),
            passed_generation: AtomicU64::new(0),
        }))
    }

    /// What another node knows it by.
    pub(crate) fn bearer(&self) -> Option<Bearer> {
        self.0.key_hash.map(Bearer::of_certificate)
    }

    /// Fails unless it is still a node's. That is cheap until the folder changes, or it expires.
    pub(crate) fn check(&self) -> io::Result<()> {
        let Shown { chain, expiry_seconds, folder, passed_generation, .. } = &*self.0;
        let generation = folder.generation.load(Ordering::Acquire);
        let has_expired = expiry_seconds.is_some_and(|it| UnixTime::now().as_secs() > it);
        if has_expired || passed_generation.load(Ordering::Relaxed) != generation {
            folder.trust().check_node(chain)?;
            passed_generation.store(generation, Ordering::Relaxed);
        }
        Ok(())
    }
}
