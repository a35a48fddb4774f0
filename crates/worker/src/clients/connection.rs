//! A connection to the HTTP port, as the [budgets](super::budget) know it.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::fast::FixedState;
use leaseflow_net::access::Caller;
use tokio_util::sync::CancellationToken;

use crate::clock::steady_ms;

/// A credential, or on an open cluster an address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Client(pub(super) u64);

impl Client {
    /// All whose connections have had no call let in.
    pub(super) const STRANGER: Self = Self(0);
}

pub(crate) struct Connection {
    address: IpAddr,
    client: AtomicU64,
    active_ms: AtomicU64,
    /// When a stream gave a piece, unless it has been asked for another since.
    given_ms: AtomicU64,
    closed: CancellationToken,
}

impl Connection {
    pub(crate) fn new(address: IpAddr) -> Arc<Self> {
        let (client, active_ms) = (Client::STRANGER.0.into(), steady_ms().into());
        Arc::new(Self {
            address,
            client,
            active_ms,
            given_ms: u64::MAX.into(),
            closed: CancellationToken::new(),
        })
    }

    pub(crate) fn address(&self) -> IpAddr {
        self.address
    }

    /// Notes that a call has been let in. One that anybody may make shows nothing.
    pub(crate) fn note_call(&self, caller: &Caller) {
        if caller.is_anybody() {
            return;
        }
        let hash = match caller.bearer() {
            Some(bearer) => FixedState::default().hash_one(bearer.hash),
            None => FixedState::default().hash_one(self.address),
        };
        self.client.store(hash | 1, Relaxed);
        self.note_activity();
    }

    /// A stranger's age counts from its admission, whatever it does.
    pub(crate) fn note_activity(&self) {
        if self.client() != Client::STRANGER {
            self.active_ms.store(steady_ms(), Relaxed);
        }
    }

    /// Notes that its stream was asked for a piece, and whether it gave one.
    pub(crate) fn note_poll(&self, has_given: bool) {
        self.given_ms.store(if has_given { steady_ms() } else { u64::MAX }, Relaxed);
        if has_given {
            self.note_activity();
        }
    }

    /// How long its stream has been waiting for the client.
    pub(crate) fn unread_for(&self) -> Duration {
        Duration::from_millis(steady_ms().saturating_sub(self.unread_since_ms()))
    }

    pub(super) fn unread_since_ms(&self) -> u64 {
        self.given_ms.load(Relaxed)
    }

    pub(super) fn client(&self) -> Client {
        Client(self.client.load(Relaxed))
    }

    pub(super) fn active_ms(&self) -> u64 {
        self.active_ms.load(Relaxed)
    }

    /// Whether it is another client's. A stranger may turn out to be any that has its address.
    pub(super) fn is_apart_from(&self, other: &Self) -> bool {
        self.client() != other.client()
            && (self.client() != Client::STRANGER || self.address != other.address)
    }

    /// Has the task that serves it drop it, with all that it holds.
    pub(crate) fn close(&self) {
        self.closed.cancel();
    }

    pub(crate) async fn closed(&self) -> std::io::Error {
        self.closed.cancelled().await;
        std::io::Error::other("it made way for others")
    }
}
