//! A network that can be cut, without root: a TCP proxy on every link between nodes.
//!
//! A cut holds bytes back, hang-ups included, and delivers them when it heals,
//! as TCP does across a real partition. A proxy listens only while the node
//! behind it runs, so that a dead node refuses connections, as it would without one.
//!
//! A real network forgets a dial that is given up before it gets through. A proxy
//! delivers the first few of those late, which is harsher, and forgets the rest.
//!
//! TCP hides loss, duplication and reordering, so a bad link is only ever a delay here.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use futures::future::OptionFuture;
use leaseflow_cluster::{Link, Router};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::dialler;

const CHUNK_BYTES: usize = 32 << 10;
const HELLO_BYTES_MAX: u32 = 4 << 10;
/// For each proxy. Every one takes a socket, and a node that is cut off dials without end.
const ABANDONED_DIALS_MAX: usize = 32;
/// The same, for dials that have said so much that a hang-up behind it cannot be seen.
const SILENCED_DIALS_MAX: usize = 256;
const RELISTEN_PAUSE: Duration = Duration::from_millis(50);
/// For each direction of a connection that is delayed.
const DELAYED_CHUNKS_MAX: usize = 256;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const SYN_TIMEOUT: Duration = Duration::from_secs(1);

/// What is wrong with all of one node's links, both ways.
#[derive(Clone, Copy)]
pub(super) enum Degradation {
    /// A quarter of all segments wait for a retransmission, and hold up those behind them.
    Lossy,
    Slow,
}

#[derive(Default)]
struct State {
    degraded: HashMap<String, Degradation>,
    /// Pairs of a sender, and a receiver that does not hear it.
    cuts: HashSet<(String, String)>,
    dead: HashSet<String>,
}

/// The proxies end when this and its routers are dropped.
#[derive(Default)]
pub(super) struct Network(watch::Sender<State>);

impl Network {
    pub(super) fn port_count(workers: usize, stores: usize) -> usize {
        workers + (workers + stores) * stores
    }

    /// Starts a proxy for each link that it is asked about, on ports from `base_port` up.
    pub(super) fn router(&self, base_port: u16) -> Router {
        let (state, next_port) = (self.0.subscribe(), AtomicU16::new(base_port));
        Arc::new(move |link: Link<'_>| {
            let address = (Ipv4Addr::LOCALHOST, next_port.fetch_add(1, Ordering::Relaxed)).into();
            let proxy = Proxy {
                from: link.from.map(String::from),
                to: link.to.into(),
                target: link.address,
                state: state.clone(),
                abandoned_dials: Arc::new(Semaphore::new(ABANDONED_DIALS_MAX)),
                silenced_dials: Arc::new(Semaphore::new(SILENCED_DIALS_MAX)),
            };
            tokio::spawn(proxy.serve(address));
            address
        })
    }

    /// From now on, `receiver` does not hear `sender`.
    pub(super) fn cut(&self, sender: &str, receiver: &str) {
        self.0.send_modify(|state| _ = state.cuts.insert((sender.into(), receiver.into())));
    }

    pub(super) fn mend(&self, sender: &str, receiver: &str) {
        self.0.send_modify(|state| _ = state.cuts.remove(&(sender.into(), receiver.into())));
    }

    pub(super) fn degrade(&self, node: &str, how: Degradation) {
        self.0.send_modify(|state| _ = state.degraded.insert(node.into(), how));
    }

    pub(super) fn heal(&self) {
        self.0.send_modify(|state| (state.cuts, state.degraded) = Default::default());
    }

    pub(super) fn mark_dead(&self, node: &str) {
        self.0.send_modify(|state| _ = state.dead.insert(node.into()));
    }

    pub(super) fn mark_running(&self, node: &str) {
        self.0.send_modify(|state| _ = state.dead.remove(node));
    }

    pub(super) fn is_marked_dead(&self, node: &str) -> bool {
        self.0.borrow().dead.contains(node)
    }
}

#[derive(Clone)]
struct Proxy {
    /// All workers reach a worker at one address, so there the caller's hello must tell, or its socket.
    from: Option<String>,
    to: String,
    target: SocketAddr,
    state: watch::Receiver<State>,
    abandoned_dials: Arc<Semaphore>,
    silenced_dials: Arc<Semaphore>,
}

impl Proxy {
    async fn serve(self, address: SocketAddr) {
        while self.until(|state| !state.dead.contains(&self.to)).await.is_ok() {
            tokio::select! {
                _ = self.accept(address) => sleep(RELISTEN_PAUSE).await,
                _ = self.until(|state| state.dead.contains(&self.to)) => {}
            }
            if self.state.has_changed().is_err() {
                return;
            }
        }
    }

    async fn accept(&self, address: SocketAddr) -> io::Result<()> {
        let listener = TcpListener::bind(address).await?;
        loop {
            tokio::spawn(self.clone().relay(listener.accept().await?.0));
        }
    }

    async fn relay(self, mut caller: TcpStream) -> io::Result<()> {
        let (from, mut hello) = match &self.from {
            Some(from) => (from.clone(), Vec::new()),
            None if speaks_tls(&caller).await? => (dialler::name(&caller).await?, Vec::new()),
            None => read_hello(&mut caller).await?,
        };
        let mut callee = self.get_through(&from, &mut caller, &mut hello).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        callee.write_all(&hello).await?;
        let ((caller_says, caller_hears), (callee_says, callee_hears)) =
            (caller.split(), callee.split());
        tokio::select! {
            ended = self.carry(caller_says, callee_hears, &from, &self.to) => ended,
            ended = self.carry(callee_says, caller_hears, &self.to, &from) => ended,
        }
    }

    /// Waits out a cut, or a paused node's full backlog. Adds to `said` what is said meanwhile.
    async fn get_through(
        &self,
        from: &str,
        caller: &mut TcpStream,
        said: &mut Vec<u8>,
    ) -> io::Result<TcpStream> {
        let mut dial = pin!(async {
            for delay in
                [(); 2].into_iter().filter_map(|()| self.delay(from, &self.to, SYN_TIMEOUT))
            {
                sleep(delay).await;
            }
            self.until_open(from, &self.to).await?;
            TcpStream::connect(self.target).await
        });
        let waiting_room = loop {
            tokio::select! {
                callee = &mut dial => return callee,
                read = caller.read_buf(said) => match read {
                    Ok(0) | Err(_) => break &self.abandoned_dials,
                    Ok(_) if said.len() >= CHUNK_BYTES => break &self.silenced_dials,
                    Ok(_) => {}
                }
            }
        };
        let _place = waiting_room.try_acquire().map_err(io::Error::other)?;
        dial.await
    }

    /// Ends once the sender's hang-up has got through.
    async fn carry(
        &self,
        mut source: ReadHalf<'_>,
        mut sink: WriteHalf<'_>,
        sender: &str,
        receiver: &str,
    ) -> io::Result<()> {
        let (mut chunk, mut delayed) = (vec![0; CHUNK_BYTES], VecDeque::new());
        let mut has_ended = false;
        loop {
            let due = delayed.front().map(|(due, _)| *due);
            let read = tokio::select! {
                biased;
                Some(()) = OptionFuture::from(due.map(sleep_until)) => {
                    delayed.pop_front().expect("it was due").1
                }
                read = source.read(&mut chunk), if !has_ended && delayed.len() < DELAYED_CHUNKS_MAX => {
                    has_ended = !matches!(read, Ok(1..));
                    let read = read.map(|length| chunk[..length].to_vec());
                    let delay = self.delay(sender, receiver, RETRANSMISSION_TIMEOUT);
                    if delay.is_some() || due.is_some() {
                        delayed.push_back((Instant::now() + delay.unwrap_or_default(), read));
                        continue;
                    }
                    read
                }
            };
            self.until_open(sender, receiver).await?;
            match &read?[..] {
                [] => return Ok(()),
                // If the receiver has gone, the other direction will say so when it may.
                bytes => _ = sink.write_all(bytes).await,
            }
        }
    }

    /// For one segment, which is first sent again after `timeout`.
    fn delay(&self, sender: &str, receiver: &str, timeout: Duration) -> Option<Duration> {
        let degraded = &self.state.borrow().degraded;
        Some(match degraded.get(sender).or(degraded.get(receiver))? {
            Degradation::Lossy => {
                let losses = (0..5).take_while(|_| rand::random_ratio(1, 4)).count();
                timeout * ((1 << losses) - 1)
            }
            Degradation::Slow => Duration::from_millis(rand::random_range(50..=100)),
        })
    }

    async fn until_open(&self, sender: &str, receiver: &str) -> io::Result<()> {
        self.until(|state| !state.cuts.iter().any(|(from, to)| from == sender && to == receiver))
            .await
    }

    async fn until(&self, condition: impl FnMut(&State) -> bool) -> io::Result<()> {
        self.state.clone().wait_for(condition).await.map(drop).map_err(io::Error::other)
    }
}

/// Whether it begins with a TLS handshake's record, which no hello's length looks like.
async fn speaks_tls(caller: &TcpStream) -> io::Result<bool> {
    let mut start = [0; 2];
    caller.peek(&mut start).await?;
    Ok(start == [0x16, 0x03])
}

/// The caller's name, and the frame that it was found in.
///
/// A name is a length and then its bytes, wherever in the hello it may stand.
/// Looking for that spares this crate from knowing the workers' protocol.
async fn read_hello(caller: &mut TcpStream) -> io::Result<(String, Vec<u8>)> {
    let length = caller.read_u32_le().await?;
    let mut frame = length.to_le_bytes().to_vec();
    caller.take(length.min(HELLO_BYTES_MAX).into()).read_to_end(&mut frame).await?;
    let name = (1..frame.len()).find_map(|start| {
        let name = frame.get(start..start + usize::from(frame[start - 1]))?;
        str::from_utf8(name).ok().filter(|name| name.starts_with("worker-"))
    });
    let name = name.ok_or_else(|| io::Error::other("the hello names no worker"))?;
    Ok((name.to_owned(), frame))
}

#[cfg(test)]
mod tests {
    use futures::stream::{FuturesUnordered, StreamExt};
    use leaseflow_harness::Ports;
    use tokio::time::timeout;

    use super::*;

    const HELLO: &[u8] = b"\x0b\0\0\0\x01\x08worker-17";
    const A_WHILE: Duration = Duration::from_millis(100);

    async fn dial(address: SocketAddr) -> TcpStream {
        loop {
            match TcpStream::connect(address).await {
                Ok(stream) => return stream,
                Err(_) => sleep(A_WHILE).await,
            }
        }
    }

    #[tokio::test]
    async fn a_cut_delays_one_direction_and_a_dead_node_refuses() {
        let (network, ports) = (Network::default(), Ports::reserve(1).unwrap());
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let link = Link {
            from: None,
            to: "worker-0",
            from_zone: None,
            to_zone: None,
            address: node.local_addr().unwrap(),
        };
        let address = network.router(ports.base())(link);
        let mut caller = dial(address).await;
        caller.write_all(HELLO).await.unwrap();
        let mut callee = node.accept().await.unwrap().0;
        callee.read_exact(&mut [0; HELLO.len()]).await.unwrap();

        network.cut("worker-1", "worker-0");
        caller.write_u8(1).await.unwrap();
        callee.write_u8(2).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2);
        drop(caller);
        assert!(timeout(A_WHILE, callee.read_u8()).await.is_err());
        network.heal();
        assert_eq!(callee.read_u8().await.unwrap(), 1);
        assert!(callee.read_u8().await.is_err());

        network.mark_dead("worker-0");
        sleep(A_WHILE).await;
        assert!(TcpStream::connect(address).await.is_err());
        network.mark_running("worker-0");
        dial(address).await;
    }

    #[tokio::test]
    async fn a_slow_link_delays_bytes_and_keeps_their_order_after_it_heals() {
        let (network, ports) = (Network::default(), Ports::reserve(1).unwrap());
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let link = Link {
            from: Some("near"),
            to: "far",
            from_zone: None,
            to_zone: None,
            address: node.local_addr().unwrap(),
        };
        let mut caller = dial(network.router(ports.base())(link)).await;
        let mut callee = node.accept().await.unwrap().0;
        network.degrade("far", Degradation::Slow);
        let sent_at = Instant::now();
        caller.write_u8(1).await.unwrap();
        assert_eq!(callee.read_u8().await.unwrap(), 1);
        assert!(sent_at.elapsed() >= Duration::from_millis(50));

        caller.write_u8(2).await.unwrap();
        sleep(A_WHILE / 10).await;
        network.heal();
        caller.write_u8(3).await.unwrap();
        assert_eq!(callee.read_u16().await.unwrap(), 0x0203);
    }

    #[tokio::test]
    async fn only_a_few_dials_that_were_given_up_outlast_a_cut() {
        let (network, ports) = (Network::default(), Ports::reserve(1).unwrap());
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let link = Link {
            from: Some("near"),
            to: "far",
            from_zone: None,
            to_zone: None,
            address: node.local_addr().unwrap(),
        };
        let address = network.router(ports.base())(link);
        network.cut("near", "far");
        let mut hang_ups = FuturesUnordered::new();
        for _ in 0..3 * ABANDONED_DIALS_MAX {
            let mut caller = dial(address).await;
            caller.write_u8(7).await.unwrap();
            caller.shutdown().await.unwrap();
            hang_ups.push(async move { caller.read_u8().await });
        }
        let forgotten = hang_ups.by_ref().take(2 * ABANDONED_DIALS_MAX).count();
        timeout(600 * A_WHILE, forgotten).await.expect("the proxy has kept their sockets");

        network.heal();
        for _ in 0..ABANDONED_DIALS_MAX {
            assert_eq!(node.accept().await.unwrap().0.read_u8().await.unwrap(), 7);
        }
    }
}
