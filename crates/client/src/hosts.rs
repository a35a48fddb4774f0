//! The workers behind a client's URLs: one for each address of a URL's host.
//!
//! Each is still checked against the URL's name, and only the name server adds one. An address is
//! given calls only once a worker has answered there, so one that cannot be reached costs none.
//! That worker must be of the client's [own cluster](crate::home), until no address can be that one's.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::RwLock;
use rand::seq::SliceRandom;
use tokio::sync::{Notify, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::endpoint::{CONNECT_TIMEOUT, Endpoint};
use crate::home::{Home, Sighting};
use crate::{Connection, Credentials, Error, Pool};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
const LOOKUP_INTERVAL_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// How long an address has to itself, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);
/// Of names that are being looked up, and of one name's addresses that are being tried.
const IN_FLIGHT_MAX: usize = 16;
/// How long an address has to say which cluster it is of.
const SIGHTING_TIMEOUT: Duration = Duration::from_secs(1);
/// An address that is silent for less may only be restarting.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// A balancer may have both clusters behind one address, so that is asked several times.
const SURVEYS: u32 = 8;
const SURVEY_PAUSE: Duration = Duration::from_millis(125);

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

/// What one address has said when it was asked for its cluster.
struct Finding {
    place: String,
    sighting: Option<Sighting>,
    /// Whether the client sends calls there.
    is_in_use: bool,
}

/// One URL's workers.
#[derive(Clone)]
pub(crate) struct Host {
    named: Endpoint,
    credentials: Credentials,
    look_up: LookUp,
    /// Until its name has had several addresses, the only one dials that name.
    connections: Vec<Connection>,
    /// The address that the name had then.
    only: Option<SocketAddr>,
}

impl Host {
    /// They share one home.
    pub(crate) fn all(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: &Credentials,
        look_up: &LookUp,
    ) -> Result<Vec<Self>, Error> {
        let home = Arc::<Home>::default();
        let host = |url: &str| {
            let named =
                Endpoint::resolving(url, credentials, look_up.clone())?.of(Some(home.clone()));
            let connections = vec![Connection::spawn(named.clone(), None)];
            let (credentials, look_up) = (credentials.clone(), look_up.clone());
            Ok(Self { named, credentials, look_up, connections, only: None })
        };
        urls.into_iter().map(|url| host(url.as_ref())).collect()
    }

    async fn move_to(&mut self, home: &Arc<Home>) {
        self.named = self.named.of(Some(home.clone()));
        (self.connections, self.only) = (vec![Connection::spawn(self.named.clone(), None)], None);
        self.look_again().await;
    }

    /// Asks each address that its name has now, or else each that is in use.
    async fn survey(&self) -> Vec<Finding> {
        let used = || self.connections.iter().map(Connection::endpoint);
        let addresses = self.addresses().await.unwrap_or_default();
        let endpoints = match addresses.is_empty() {
            true => Vec::from_iter(used().cloned()),
            false => {
                addresses.iter().flat_map(|it| self.named.at(*it, &self.credentials)).collect()
            }
        };
        let ask = async |endpoint: &Endpoint| {
            let (url, address) = (endpoint.url(), endpoint.address());
            Finding {
                place: address.map_or(url.to_owned(), |it| format!("{url} ({})", it.ip())),
                sighting: timeout(SIGHTING_TIMEOUT, endpoint.sight()).await.ok().flatten(),
                is_in_use: address.is_none()
                    || used().any(|it| it.address().or(self.only) == address),
            }
        };
        join_all(Vec::from_iter(endpoints.iter().map(|it| ask(it).boxed()))).await
    }

    /// Connects to the first of its addresses to answer.
    pub(crate) async fn open(&mut self) -> Result<(), Error> {
        let addresses = self.addresses().await?;
        self.only = addresses.first().copied();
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
        if let ([only], [None]) = (&addresses[..], &known[..])
            && self.only.get_or_insert(*only) == only
        {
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
    /// As of the last change.
    hosts: RwLock<Vec<Host>>,
    may_move_home: AtomicBool,
    /// Whether every address has had its first turn to join, and that somebody waits for this.
    is_explored: watch::Sender<bool>,
    is_awaited: Notify,
}

impl Workers {
    /// `preferred` is a place in the pool, which is kept up to date.
    pub(crate) fn follow(hosts: Vec<Host>, preferred: Arc<AtomicUsize>) -> Self {
        let (pool, url_count) = (RwLock::new(pool_of(&hosts)), hosts.len());
        let (has_failed, may_move_home) = (Notify::new(), true.into());
        let shared = Arc::new(Shared {
            pool,
            has_failed,
            hosts: hosts.clone().into(),
            may_move_home,
            is_explored: watch::Sender::new(false),
            is_awaited: Notify::new(),
        });
        let following = tokio::spawn(shared.clone().follow(hosts, preferred)).abort_handle();
        Self { shared, following, url_count }
    }

    pub(crate) fn pool(&self) -> Arc<Pool> {
        self.shared.pool.read().clone()
    }

    /// The pool, once every address that answers has joined it.
    pub(crate) async fn whole_pool(&self) -> Arc<Pool> {
        let mut is_explored = self.shared.is_explored.subscribe();
        self.shared.is_awaited.notify_one();
        _ = is_explored.wait_for(|it| *it).await;
        self.pool()
    }

    pub(crate) fn stay_home(&self) {
        self.shared.may_move_home.store(false, Relaxed);
    }

    /// Two addresses that are of different clusters, if there are such.
    pub(crate) async fn find_two_clusters(&self) -> Option<[String; 2]> {
        let hosts = self.shared.hosts.read().clone();
        if let [host] = &hosts[..]
            && host.connections[0].endpoint().address().is_none()
        {
            return None;
        }
        let found = survey(&hosts).await.into_iter();
        let mut answers = found.filter_map(|it| Some((it.place, it.sighting?.cluster)));
        let (one, cluster) = answers.next()?;
        answers.find(|(_, it)| *it != cluster).map(|(other, _)| [one, other])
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
        let (mut may_move, mut silent_since) = (false, None);
        loop {
            _ = timeout(LOOKUP_INTERVAL_AFTER_FAILURE, self.is_awaited.notified()).await;
            let lookups = Vec::from_iter(hosts.iter_mut().map(|it| it.look_again().boxed()));
            let changes = stream::iter(lookups).buffer_unordered(IN_FLIGHT_MAX).boxed();
            let mut has_changed = changes.collect::<Vec<_>>().await.contains(&true);
            if self.may_move_home.load(Relaxed)
                && let Some(cluster) = successor(&hosts, &mut silent_since).await
            {
                let home = Arc::new(Home::at(cluster));
                join_all(Vec::from_iter(hosts.iter_mut().map(|it| it.move_to(&home).boxed())))
                    .await;
                has_changed = true;
            }
            if has_changed {
                self.hosts.write().clone_from(&hosts);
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
            self.is_explored.send_replace(true);
            let rest = LOOKUP_INTERVAL - LOOKUP_INTERVAL_AFTER_FAILURE;
            _ = timeout(rest, self.has_failed.notified()).await;
        }
    }
}

async fn survey(hosts: &[Host]) -> Vec<Finding> {
    let surveys = Vec::from_iter(hosts.iter().map(|it| it.survey().boxed()));
    join_all(surveys).await.into_iter().flatten().collect()
}

/// Another cluster that has been met, once no address can be that of the hosts' own.
/// `silent_since` is when their own was first found to have only addresses that are silent.
async fn successor(hosts: &[Host], silent_since: &mut Option<Instant>) -> Option<String> {
    let (home, since) = (hosts.first()?.named.home()?, silent_since.take());
    let own = home.cluster().filter(|_| home.take_news())?;
    let mut other = None;
    for _ in 0..SURVEYS {
        let found = survey(hosts).await;
        let sightings = || found.iter().filter_map(|it| it.sighting.as_ref());
        if sightings().any(|it| it.cluster == own && !it.is_closed) {
            return None;
        }
        let others = sightings().filter(|it| it.cluster != own);
        other = Some(others.min_by_key(|it| it.is_closed)?.cluster.clone());
        let since = since.unwrap_or_else(Instant::now);
        if found.iter().any(|it| it.is_in_use && it.sighting.is_none())
            && since.elapsed() < SILENCE_MAX
        {
            *silent_since = Some(since);
            // So the next round asks again.
            home.note_another();
            return None;
        }
        sleep(SURVEY_PAUSE).await;
    }
    other
}

/// The hosts take turns, since one's addresses may all lead to the same worker.
fn pool_of(hosts: &[Host]) -> Arc<Pool> {
    let ranks = 0..hosts.iter().map(|it| it.connections.len()).max().unwrap_or(0);
    let all = ranks.flat_map(|rank| hosts.iter().filter_map(move |it| it.connections.get(rank)));
    Arc::new(Pool::new(all.cloned().collect()))
}
