//! How long a call may take: for as long as its bytes keep moving.
//!
//! A server does not say how much of a statement it has, so what our kernel has yet to deliver looks
//! like silence. And its own `statement_timeout` counts the sending of a result. So when a *long*
//! call fails after a wait, the calls that follow get twice as long. A short one never does, so a
//! primary that has frozen is left as soon as ever.

use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_util::io::{InspectReader, InspectWriter};

use crate::Error;

const STATEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A little longer, so that a server that is up gives the reason.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
const SILENCE_MAX: Duration = Duration::from_secs(64);
/// A call is long once this much of it has moved.
const LONG_BYTES: usize = 128 << 10;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A call that failed is made again well within this.
const ALLOWANCE_LIFETIME: Duration = Duration::from_secs(30);

/// What all of a worker's sessions with one shard share.
#[derive(Default)]
pub(crate) struct Link {
    silence: Allowance,
    statement: Allowance,
    /// Rises while more of a long append is moving.
    pub append_progress: AtomicU64,
    /// The same for calls of any kind.
    pub progress: AtomicU64,
}

/// A timeout that has been raised, and when.
#[derive(Default)]
struct Allowance(Mutex<Option<(Duration, Instant)>>);

impl Allowance {
    fn or(&self, usual: Duration) -> Duration {
        let recent = self.0.lock().filter(|(_, raised)| raised.elapsed() < ALLOWANCE_LIFETIME);
        recent.map_or(usual, |(allowed, _)| allowed)
    }

    fn raise_to(&self, allowed: Duration) {
        let allowed = allowed.max(self.or(Duration::ZERO));
        *self.0.lock() = Some((allowed, Instant::now()));
    }
}

/// Watches one connection.
pub(crate) struct Meter {
    link: Arc<Link>,
    /// How many bytes of the current call have moved, and when the last did.
    moved: Arc<Mutex<(usize, Instant)>>,
}

impl Meter {
    /// With the socket to use in place of this one.
    pub(crate) fn on(
        socket: TcpStream,
        link: Arc<Link>,
    ) -> (Self, impl AsyncRead + AsyncWrite + Unpin + Send) {
        let moved = Arc::new(Mutex::new((0, Instant::now())));
        let counted = moved.clone();
        let count = move |bytes: &[u8]| {
            let mut moved = counted.lock();
            *moved = (moved.0 + bytes.len(), Instant::now());
        };
        let socket = InspectReader::new(InspectWriter::new(socket, count.clone()), count);
        (Self { link, moved }, socket)
    }

    /// For a session that begins now.
    pub(crate) fn statement_timeout(&self) -> Duration {
        self.link.statement.or(STATEMENT_TIMEOUT)
    }

    /// Fails `call` once the connection has been silent for too long.
    pub(crate) async fn watch<T>(
        &self,
        is_append: bool,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (began, earned) = (Instant::now(), self.link.silence.or(REPLY_TIMEOUT));
        *self.moved.lock() = (0, began);
        let (mut call, mut seen_bytes) = (pin!(call), 0);
        loop {
            let ended = timeout(CHECK_INTERVAL, &mut call).await;
            let (bytes, moved_at) = *self.moved.lock();
            let is_long = bytes >= LONG_BYTES;
            if let Ok(result) = ended {
                if is_long && result.is_err() && began.elapsed() >= STATEMENT_TIMEOUT {
                    self.link.statement.raise_to(2 * began.elapsed());
                }
                return result;
            }
            if mem::replace(&mut seen_bytes, bytes) < bytes && is_long {
                self.link.progress.fetch_add(1, Ordering::Relaxed);
                self.link.append_progress.fetch_add(is_append.into(), Ordering::Relaxed);
            }
            let patience = if is_long { earned } else { REPLY_TIMEOUT };
            if moved_at.elapsed() >= patience {
                if is_long {
                    self.link.silence.raise_to(SILENCE_MAX.min(2 * patience));
                }
                return Err(Error::Unavailable(format!("no reply in {patience:?}")));
            }
        }
    }
}

pub(crate) async fn in_time<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let late = |_| Error::Unavailable(format!("no reply in {REPLY_TIMEOUT:?}"));
    timeout(REPLY_TIMEOUT, work).await.map_err(late)?
}
