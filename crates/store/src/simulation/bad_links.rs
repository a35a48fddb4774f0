//! Links that are slow, lossy or silent, as TCP makes them look.
//!
//! TCP hides loss, duplication and reordering. What is left is delay: a lost segment holds up all
//! behind it for a retransmission timeout, which doubles each time. There is no fast retransmit
//! here, so this is harsher than a real link under load.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use turmoil::net::TcpStream;

use crate::net::Connection;

pub(super) const PORT: u16 = 7400;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
const CHUNK_BYTES: usize = 16 << 10;
pub(super) const NARROW_BYTES_PER_SECOND: usize = 160_000;
/// Only jumbo frames that are all but full are lost.
const MTU_BYTES: usize = 8900;

#[derive(Clone, Copy, Debug)]
pub(super) enum Harm {
    Silent,
    LosesAQuarter,
    /// By 50 to 100 ms.
    Delays,
    /// One packet in ten waits up to 60 ms, as for a core.
    Jitters,
    /// Round trips take so many milliseconds in the mean, and a hundredth five times that.
    Scatters(u64),
    /// Everything takes so many milliseconds.
    Takes(u64),
    /// Each connection carries [`NARROW_BYTES_PER_SECOND`], however much its sender's machine takes.
    Narrows,
    /// As on a path with a wrong MTU.
    LosesLargePackets,
}

struct Links {
    /// By sender and receiver.
    harms: BTreeMap<(String, String), Harm>,
    random: SmallRng,
}

thread_local! {
    static LINKS: RefCell<Option<Links>> = const { RefCell::new(None) };
}

/// Only connections that are made after this can be harmed.
pub(super) fn enable(seed: u64) {
    LINKS.set(Some(Links { harms: BTreeMap::new(), random: SmallRng::seed_from_u64(seed) }));
}

pub(super) fn harm(sender: &str, receiver: &str, harm: Harm) {
    with_links(|links| links.harms.insert((sender.into(), receiver.into()), harm));
}

pub(super) fn heal() {
    with_links(|links| links.harms.clear());
}

pub(super) async fn connect(from: &str, to: &str) -> io::Result<Connection> {
    if LINKS.with_borrow(Option::is_none) {
        return Ok(Connection::over(TcpStream::connect((to, PORT)).await?));
    }
    let (out, back) = ((from.to_owned(), to.to_owned()), (to.to_owned(), from.to_owned()));
    for link in [&out, &back] {
        arrive(link, Instant::now() + delay(link, SYN_TIMEOUT)).await;
    }
    let (callee_says, callee_hears) = split(TcpStream::connect((to, PORT)).await?);
    let (near, far) = duplex(CHUNK_BYTES);
    let (caller_says, caller_hears) = split(far);
    tokio::spawn(async move {
        tokio::select! {
            biased;
            _ = carry(caller_says, callee_hears, out) => {}
            _ = carry(callee_says, caller_hears, back) => {}
        }
    });
    Ok(Connection::over(near))
}

async fn carry(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    link: (String, String),
) -> io::Result<()> {
    let (chunks, mut in_flight) = mpsc::unbounded_channel();
    let link = &link;
    let sending = async move {
        let mut chunk = vec![0; CHUNK_BYTES];
        while let Ok(length @ 1..) = source.read(&mut chunk).await {
            let due = Instant::now() + delay(link, RETRANSMISSION_TIMEOUT);
            chunks.send((due, chunk[..length].to_vec())).ok();
        }
        Ok(())
    };
    let delivering = async {
        while let Some((due, chunk)) = in_flight.recv().await {
            arrive(link, due).await;
            if with_links(|links| matches!(links.harms.get(link), Some(Harm::Narrows))) {
                sleep(Duration::from_secs(chunk.len() as u64) / NARROW_BYTES_PER_SECOND as u32)
                    .await;
            }
            while chunk.len() > MTU_BYTES
                && with_links(|it| matches!(it.harms.get(link), Some(Harm::LosesLargePackets)))
            {
                sleep(RETRANSMISSION_TIMEOUT).await;
            }
            sink.write_all(&chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(biased; sending, delivering).map(drop)
}

fn delay(link: &(String, String), timeout: Duration) -> Duration {
    with_links(|Links { harms, random }| match harms.get(link) {
        Some(Harm::LosesAQuarter) => {
            let losses = (0..8).take_while(|_| random.random_ratio(1, 4)).count();
            timeout * ((1 << losses) - 1)
        }
        Some(Harm::Delays) => Duration::from_millis(random.random_range(50..=100)),
        Some(Harm::Jitters) => Duration::from_millis(
            random.random_range(0..60) * u64::from(random.random_ratio(1, 10)),
        ),
        Some(Harm::Scatters(ms)) => {
            let normal: f64 = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
            Duration::from_secs_f64(*ms as f64 / 2000.0 * (1.2 * normal - 0.72).exp())
        }
        Some(Harm::Takes(ms)) => Duration::from_millis(*ms),
        Some(Harm::Silent | Harm::Narrows | Harm::LosesLargePackets) | None => Duration::ZERO,
    })
}

async fn arrive(link: &(String, String), due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
    while with_links(|links| matches!(links.harms.get(link), Some(Harm::Silent))) {
        sleep(RETRANSMISSION_TIMEOUT).await;
    }
}

fn with_links<T>(work: impl FnOnce(&mut Links) -> T) -> T {
    LINKS.with_borrow_mut(|links| work(links.as_mut().expect("bad links were enabled")))
}
