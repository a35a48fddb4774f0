//! Dialling by name.
//!
//! A lookup blocks its thread and cannot be cancelled. A dead node's name is often slow to look up,
//! just when all are dialling it, so the lookups that they abandon would fill any pool of threads.
//! Instead each name has one lookup at a time, on a thread of its own, and its callers share it.
//!
//! The name server may also have died with that node, and the others need new connections to elect a
//! leader. So a node whose name cannot be looked up just now is dialled where it last was.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

/// Enough for the next dial, if the last gave up on a slow lookup. A node may come back elsewhere.
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);
/// How long a lookup may take before an earlier answer will do. It leaves most of a dial's time.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(100);
/// How long one of a name's addresses has to itself. This is the least that RFC 8305 recommends.
const HEAD_START: Duration = Duration::from_millis(100);

static LOOKUPS: Lookups = Lookups::by(ask_the_system);

type Found = io::Result<Vec<SocketAddr>>;
/// What a lookup found and when, once it has ended.
type Lookup = watch::Receiver<Option<(Arc<Found>, Instant)>>;

/// Connects to a node at `address`, which is `HOST:PORT`. Cancelling it leaves nothing to pile up.
/// The name may have moved since, so the caller must check who answers.
pub async fn dial(address: &str) -> io::Result<TcpStream> {
    if let Ok(address) = address.parse::<SocketAddr>() {
        return TcpStream::connect(address).await;
    }
    let (host, port) = split(address)?;
    connect(at_port(LOOKUPS.find_or_recall(host).await?, port)).await
}

/// Like [`dial`], but never by an old answer, for a caller that cannot check who answers.
pub async fn dial_afresh(address: &str) -> io::Result<TcpStream> {
    if let Ok(address) = address.parse::<SocketAddr>() {
        return TcpStream::connect(address).await;
    }
    let (host, port) = split(address)?;
    connect(resolve(host, port).await?).await
}

fn split(address: &str) -> io::Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "an address must be HOST:PORT"))
}

/// Every address that `host` has now. A database may fail over by moving its name.
pub async fn resolve(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    if let Ok(ip) = host.parse::<IpAddr>() {
        return Ok(vec![(ip, port).into()]);
    }
    Ok(at_port(LOOKUPS.find(host).await?, port))
}

fn at_port(mut addresses: Vec<SocketAddr>, port: u16) -> Vec<SocketAddr> {
    addresses.iter_mut().for_each(|address| address.set_port(port));
    addresses
}

/// Takes the first address to answer. One that is silent would outlast any caller's patience, so the
/// next is tried beside it.
async fn connect(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut attempts = FuturesUnordered::new();
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    for address in addresses {
        attempts.push(TcpStream::connect(address));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) | Err(_) => {}
        }
    }
    while let Some(attempt) = attempts.next().await {
        match attempt {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

fn ask_the_system(host: &str) -> Found {
    (host, 0).to_socket_addrs().map(Vec::from_iter)
}

/// A name's latest lookup.
#[derive(Clone)]
struct Latest {
    lookup: Lookup,
    began: Instant,
    /// The last answer that any lookup before it had.
    earlier: Option<Vec<SocketAddr>>,
}

impl Latest {
    async fn found(mut self) -> Found {
        let ended = self.lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?;
        match ended.as_ref().expect("it has ended").0.as_ref() {
            Ok(addresses) => Ok(addresses.clone()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    fn last_answer(&self) -> Option<Vec<SocketAddr>> {
        let ended = self.lookup.borrow();
        let own = ended.as_ref().and_then(|(found, _)| found.as_ref().as_ref().ok());
        own.or(self.earlier.as_ref()).cloned()
    }

    fn can_be_shared(&self) -> bool {
        let ended = self.lookup.borrow();
        ended.as_ref().is_none_or(|(found, at)| found.is_ok() && at.elapsed() < ANSWER_LIFETIME)
    }

    fn has_failed(&self) -> bool {
        self.lookup.borrow().as_ref().is_some_and(|(found, _)| found.is_err())
    }
}

struct Lookups {
    ask: fn(&str) -> Found,
    latest: Mutex<BTreeMap<String, Latest>>,
}

impl Lookups {
    const fn by(ask: fn(&str) -> Found) -> Self {
        Self { ask, latest: Mutex::new(BTreeMap::new()) }
    }

    async fn find(&self, host: &str) -> Found {
        self.join_or_begin(host)?.found().await
    }

    async fn find_or_recall(&self, host: &str) -> Found {
        let latest = self.join_or_begin(host)?;
        let Some(earlier) = latest.earlier.clone() else { return latest.found().await };
        let patience = LOOKUP_PATIENCE.saturating_sub(latest.began.elapsed());
        let found = timeout(patience, latest.found()).await;
        Ok(found.ok().and_then(Result::ok).unwrap_or(earlier))
    }

    fn join_or_begin(&self, host: &str) -> io::Result<Latest> {
        let mut names = self.latest.lock();
        names.retain(|_, latest| latest.earlier.is_some() || !latest.has_failed());
        let last = names.get(host).cloned();
        if let Some(latest) = last.as_ref().filter(|last| last.can_be_shared()) {
            return Ok(latest.clone());
        }
        let ((answer, lookup), ask, name) = (watch::channel(None), self.ask, host.to_owned());
        let asking = move || drop(answer.send(Some((Arc::new(ask(&name)), Instant::now()))));
        if let Err(error) = thread::Builder::new().name("lookup".into()).spawn(asking) {
            // An old answer is better than none.
            return last.ok_or(error);
        }
        let earlier = last.and_then(|last| last.last_answer());
        let latest = Latest { lookup, began: Instant::now(), earlier };
        names.insert(host.to_owned(), latest.clone());
        Ok(latest)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;
    use std::sync::atomic::{AtomicU16, Ordering};

    use futures::FutureExt;

    use super::*;

    /// Its answer's port says how many lookups it has begun.
    fn counting(begun: &AtomicU16) -> Found {
        Ok(vec![([127, 0, 0, 1], begun.fetch_add(1, Ordering::SeqCst) + 1).into()])
    }

    #[test]
    fn abandoned_lookups_of_a_slow_name_hold_up_no_other_work() {
        static BEGUN: AtomicU16 = AtomicU16::new(0);
        static NAME_SERVER: Mutex<()> = Mutex::new(());
        let lookups = Lookups::by(|host| {
            if host != "dead" {
                return Ok(Vec::new());
            }
            let found = counting(&BEGUN);
            drop(NAME_SERVER.lock());
            found
        });
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(1).enable_all().build().unwrap();
        let silent = NAME_SERVER.lock();
        let mut last = Box::pin(lookups.find("dead"));
        runtime.block_on(async {
            (0..20).for_each(|_| assert!(lookups.find("dead").now_or_never().is_none()));
            assert!(futures::poll!(&mut last).is_pending());
            let other_work =
                async { tokio::join!(tokio::task::spawn_blocking(|| ()), lookups.find("live")) };
            let done = tokio::time::timeout(Duration::from_secs(30), other_work).await;
            assert!(done.is_ok(), "other work waited for the dead name");
        });
        drop(silent);
        assert_eq!(runtime.block_on(last).unwrap()[0].port(), 1);
    }

    #[tokio::test]
    async fn a_name_is_soon_looked_up_again() {
        static BEGUN: AtomicU16 = AtomicU16::new(0);
        let lookups = Lookups::by(|_| counting(&BEGUN));
        assert_eq!(lookups.find("moved").await.unwrap()[0].port(), 1);
        tokio::time::sleep(ANSWER_LIFETIME).await;
        assert_eq!(lookups.find("moved").await.unwrap()[0].port(), 2);
    }

    #[tokio::test]
    async fn a_node_is_dialled_where_it_last_was_while_the_name_server_is_down() {
        static BEGUN: AtomicU16 = AtomicU16::new(0);
        static HAS_TIMED_OUT: OnceLock<()> = OnceLock::new();
        let lookups = Lookups::by(|_| match counting(&BEGUN)? {
            found if [1, 4].contains(&found[0].port()) => Ok(found),
            _ => {
                HAS_TIMED_OUT.wait();
                Err(io::ErrorKind::TimedOut.into())
            }
        });
        let port = async || {
            let found = timeout(Duration::from_secs(30), lookups.find_or_recall("node")).await;
            found.expect("it waited for the name server").unwrap()[0].port()
        };
        assert_eq!(port().await, 1);
        tokio::time::sleep(ANSWER_LIFETIME).await;
        assert_eq!(port().await, 1);

        let mut strict = Box::pin(lookups.find("node"));
        assert!(futures::poll!(&mut strict).is_pending());
        HAS_TIMED_OUT.set(()).unwrap();
        assert!(strict.await.is_err());
        assert_eq!(port().await, 1, "a failure made it forget");
        while port().await != 4 {}
    }

    #[tokio::test]
    async fn a_silent_address_does_not_hide_a_names_others() {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let full = socket.listen(1).unwrap();
        let (silent, mut queued) = (full.local_addr().unwrap(), Vec::new());
        // A listener whose queue is full drops what else comes.
        while let Ok(client) = timeout(Duration::from_secs(1), TcpStream::connect(silent)).await {
            queued.push(client.unwrap());
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let live = listener.local_addr().unwrap();
        let dialled = timeout(Duration::from_secs(30), connect(vec![silent, silent, live])).await;
        assert_eq!(dialled.expect("it waited for the first").unwrap().peer_addr().unwrap(), live);
    }

    #[tokio::test]
    async fn names_and_addresses_are_dialled_alike() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "localhost"] {
            dial(&format!("{host}:{port}")).await.unwrap();
        }
        assert_eq!(dial("localhost").await.unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
