//! Dialling by name.
//!
//! A lookup blocks its thread and cannot be cancelled. A dead node's name is often slow to look up,
//! just when all are dialling it, so the lookups that they abandon would fill any pool of threads.
//! Instead each name has one lookup at a time, on a thread of its own, and its callers share it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;

/// Enough for the next dial, if the last gave up on a slow lookup. A node may come back elsewhere.
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);

static LOOKUPS: Lookups = Lookups::by(ask_the_system);

type Found = io::Result<Vec<SocketAddr>>;
/// What a lookup found and when, once it has ended.
type Lookup = watch::Receiver<Option<(Arc<Found>, Instant)>>;

/// Connects to `address`, which is `HOST:PORT`. Cancelling it leaves nothing to pile up.
pub async fn dial(address: &str) -> io::Result<TcpStream> {
    if let Ok(address) = address.parse::<SocketAddr>() {
        return TcpStream::connect(address).await;
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let malformed = || io::Error::new(io::ErrorKind::InvalidInput, "an address must be HOST:PORT");
    let (host, port) = parts.ok_or_else(malformed)?;
    dial_host(host, port).await
}

/// Like [`dial`], for a host and a port that are already apart.
pub async fn dial_host(host: &str, port: u16) -> io::Result<TcpStream> {
    if let Ok(ip) = host.parse::<IpAddr>() {
        return TcpStream::connect((ip, port)).await;
    }
    let mut addresses = LOOKUPS.find(host).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    TcpStream::connect(addresses.as_slice()).await
}

fn ask_the_system(host: &str) -> Found {
    (host, 0).to_socket_addrs().map(Vec::from_iter)
}

struct Lookups {
    ask: fn(&str) -> Found,
    latest: Mutex<BTreeMap<String, Lookup>>,
}

impl Lookups {
    const fn by(ask: fn(&str) -> Found) -> Self {
        Self { ask, latest: Mutex::new(BTreeMap::new()) }
    }

    async fn find(&self, host: &str) -> Found {
        let mut lookup = self.join_or_begin(host)?;
        let ended = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?;
        match ended.as_ref().expect("it has ended").0.as_ref() {
            Ok(addresses) => Ok(addresses.clone()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    fn join_or_begin(&self, host: &str) -> io::Result<Lookup> {
        let mut latest = self.latest.lock();
        latest.retain(|_, lookup| lookup.borrow().as_ref().is_none_or(|(found, _)| found.is_ok()));
        let last = latest.get(host).cloned();
        let is_fresh = |lookup: &&Lookup| {
            lookup.borrow().as_ref().is_none_or(|(_, at)| at.elapsed() < ANSWER_LIFETIME)
        };
        if let Some(lookup) = last.as_ref().filter(is_fresh) {
            return Ok(lookup.clone());
        }
        let ((answer, lookup), ask, name) = (watch::channel(None), self.ask, host.to_owned());
        let asking = move || drop(answer.send(Some((Arc::new(ask(&name)), Instant::now()))));
        if let Err(error) = thread::Builder::new().name("lookup".into()).spawn(asking) {
            // An old answer is better than none.
            return last.ok_or(error);
        }
        latest.insert(host.to_owned(), lookup.clone());
        Ok(lookup)
    }
}

#[cfg(test)]
mod tests {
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
    async fn names_and_addresses_are_dialled_alike() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "localhost"] {
            dial(&format!("{host}:{port}")).await.unwrap();
        }
        assert_eq!(dial("localhost").await.unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
