//! The workers behind a client's URLs: one for each address of a URL's host.
//!
//! Each is still checked against the URL's name, and only the name server adds one. An address is
//! given calls only once a worker has answered there, so one that cannot be reached costs none.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::RwLock;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::endpoint::{CONNECT_TIMEOUT, Endpoint};
use crate::{Connection, Credentials, Error, Pool};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
const LOOKUP_INTERVAL_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// How long an address has to itself, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);
/// Of names that are being looked up, and of one name's addresses that are being tried.
const IN_FLIGHT_MAX: usize = 16;

/// Finds the addresses of a name. Their ports are 0.
pub type LookUp =
    Arc<dyn Fn(&str) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> + Send + Sync>;

/// A lookup outlasts the attempt that began it, so a slow one serves the next attempt.
pub(crate) fn ask_the_system() -> LookUp {
    Arc::new(|name| {
        let name = name.to_owned();
        async move { leaseflow_net::names::resolve(&name, 0).await }.boxed()
    })
}

/// One URL's workers.
pub(crate) struct Host {
    named: Endpoint,
    credentials: Credentials,
    look_up: LookUp,
    /// Until its name has had several addresses, the only one dials that name.
    connections: Vec<Connection>,
}

impl Host {
    pub(crate) fn new(
        url: &str,
        credentials: &Credentials,
        look_up: &LookUp,
    ) -> Result<Self, Error> {
        let named = Endpoint::resolving(url, credentials, look_up.clone())?;
        let connections = vec![Connection::spawn(named.clone(), None)];
        Ok(Self { named, credentials: credentials.clone(), look_up: look_up.clone(), connections })
    }

    /// Connects to the first of its addresses to answer.
    pub(crate) async fn open(&mut self) -> Result<(), Error> {
        let addresses = self.addresses().await?;
        self.connections = vec![match addresses[..] {
            [] | [_] => Connection::open_at(self.named.clone()).await?,
            _ => self.open_any(addresses).await?,
        }];
        Ok(())
    }

    async fn open_any(&self, addresses: Vec<SocketAddr>) -> Result<Connection, Error> {
        let head_start = HEAD_START.min(CONNECT_TIMEOUT / addresses.len() as u32);
        let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
        let mut complaints = Vec::new();
        loop {
            attempts.extend(untried.next().map(|it| async move {
                Connection::open_at(self.named.at(it, &self.credentials)?).await
            }));
            match timeout(head_start, attempts.next()).await {
                Ok(Some(Err(Error::Address(why)))) if complaints.contains(&why) => {}
                Ok(Some(Err(Error::Address(why)))) => complaints.push(why),
                Ok(Some(opened)) => return opened,
                Ok(None) => return Err(Error::Address(complaints.join("; at another address, "))),
                Err(_) => {}
            }
        }
    }

    /// In a random order, so that clients start apart. A URL that has an address gives none.
    async fn addresses(&self) -> Result<Vec<SocketAddr>, Error> {
        let Some(name) = self.named.name() else { return Ok(Vec::new()) };
        let found = timeout(CONNECT_TIMEOUT, (self.look_up)(name)).await;
        let found = found.unwrap_or_else(|_| Err(io::Error::other("its name is slow to look up")));
        let mut found = found.map_err(|error| Error::Address(self.named.explain(&error)))?;
        found.sort();
        found.dedup();
        found.shuffle(&mut rand::rng());
        Ok(found)
    }

    /// Gives whether its connections have changed. They stay unless the name has a worker.
    async fn look_again(&mut self) -> bool {
        let addresses = self.addresses().await.unwrap_or_default();
        let known = Vec::from_iter(self.connections.iter().map(|it| it.endpoint().address()));
        if addresses.len() == 1 && known == [None] {
            return false;
        }
        let mut now = self.connections.clone();
        now.retain(|it| it.endpoint().address().is_some_and(|it| addresses.contains(&it)));
        let kept = now.len();
        let unknown =
            Vec::from_iter(addresses.into_iter().filter(|it| !known.contains(&Some(*it))));
        let host = &*self;
        let greetings = stream::iter(unknown).map(|address| async move {
            let endpoint = host.named.at(address, &host.credentials).ok()?;
            endpoint.open().await.ok().map(|_| Connection::spawn(endpoint, None))
        });
        let greeted = greetings.buffer_unordered(IN_FLIGHT_MAX).collect::<Vec<_>>().await;
        now.extend(greeted.into_iter().flatten());
        let has_changed = !now.is_empty() && [kept, now.len()] != [known.len(); 2];
        if has_changed {
            self.connections = now;
        }
        has_changed
    }
}

/// A pool that follows its hosts' names, for as long as this is kept.
pub(crate) struct Workers {
    shared: Arc<Shared>,
    following: AbortHandle,
    pub(crate) url_count: usize,
}

struct Shared {
    pool: RwLock<Arc<Pool>>,
    has_failed: Notify,
}

impl Workers {
    /// `preferred` is a place in the pool, which is kept up to date.
    pub(crate) fn follow(hosts: Vec<Host>, preferred: Arc<AtomicUsize>) -> Self {
        let (pool, url_count) = (RwLock::new(pool_of(&hosts)), hosts.len());
        let shared = Arc::new(Shared { pool, has_failed: Notify::new() });
        let following = tokio::spawn(shared.clone().follow(hosts, preferred)).abort_handle();
        Self { shared, following, url_count }
    }

    pub(crate) fn pool(&self) -> Arc<Pool> {
        self.shared.pool.read().clone()
    }

    pub(crate) fn look_again_soon(&self) {
        self.shared.has_failed.notify_one();
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.following.abort();
    }
}

impl Shared {
    async fn follow(self: Arc<Self>, mut hosts: Vec<Host>, preferred: Arc<AtomicUsize>) {
        // The first choice was already among all the addresses.
        let mut may_move = false;
        while hosts.iter().any(|it| it.named.name().is_some()) {
            sleep(LOOKUP_INTERVAL_AFTER_FAILURE).await;
            let lookups = Vec::from_iter(hosts.iter_mut().map(|it| it.look_again().boxed()));
            let changes = stream::iter(lookups).buffer_unordered(IN_FLIGHT_MAX).boxed();
            if changes.collect::<Vec<_>>().await.contains(&true) {
                let (new, mut pool) = (pool_of(&hosts), self.pool.write());
                let (before, after) = (pool.connections(), new.connections());
                let last = &before[preferred.load(Relaxed) % before.len()];
                // Each new worker gets its share of the running clients.
                let drawn = rand::random_range(0..after.len());
                let stays = !may_move || before.iter().any(|it| it.is(&after[drawn]));
                let kept = after.iter().position(|it| stays && it.is(last));
                preferred.store(kept.unwrap_or(drawn), Relaxed);
                *pool = new;
            }
            may_move = true;
            let rest = LOOKUP_INTERVAL - LOOKUP_INTERVAL_AFTER_FAILURE;
            _ = timeout(rest, self.has_failed.notified()).await;
        }
    }
}

/// The hosts take turns, since one's addresses may all lead to the same worker.
fn pool_of(hosts: &[Host]) -> Arc<Pool> {
    let ranks = 0..hosts.iter().map(|it| it.connections.len()).max().unwrap_or(0);
    let all = ranks.flat_map(|rank| hosts.iter().filter_map(move |it| it.connections.get(rank)));
    Arc::new(Pool::new(all.cloned().collect()))
}
