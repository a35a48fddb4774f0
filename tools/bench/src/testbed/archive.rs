//! Running with the archive on.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use leaseflow_protocol::archive::{Setting, Status};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{ADMIN_TIMEOUT, Testbed};
use crate::finding::Finding;
use crate::finding::Goal::AtMost;

const KEEP_MS: u64 = 24 * 60 * 60 * 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A worker that takes longer is passed over for the next.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const LAG_SECONDS_MAX: f64 = 5.0;

/// Watches the archive until it is dropped. A rate means less if that did not keep up with it.
pub(crate) struct LagWatch(watch::Receiver<Seen>);

#[derive(Default)]
struct Seen {
    lag_ms_max: Option<u64>,
    /// The latest cut at the first look. A gap that began before it is not this run's.
    first_ms: Option<u64>,
    gaps_from_ms: BTreeSet<u64>,
}

impl Seen {
    fn note(&mut self, status: &Status) {
        self.lag_ms_max = self.lag_ms_max.max(status.lag_ms);
        self.first_ms = self.first_ms.or(status.latest_ms);
        let gaps = status.gaps.iter().map(|gap| gap.from_ms);
        self.gaps_from_ms.extend(gaps.filter(|from_ms| Some(*from_ms) >= self.first_ms));
    }
}

impl LagWatch {
    pub(crate) fn findings(&self) -> [Finding; 2] {
        let seen = self.0.borrow();
        let lag_seconds = seen.lag_ms_max.map_or(f64::NAN, |lag_ms| lag_ms as f64 / 1000.0);
        [
            Finding::new("the archive's worst lag", lag_seconds, "s", AtMost(LAG_SECONDS_MAX)),
            Finding::new("the archive's gaps", seen.gaps_from_ms.len() as f64, "", AtMost(0.0)),
        ]
    }
}

impl Testbed {
    /// Waits for its base, so that the run does not measure that.
    pub(super) async fn start_archive(&self, url: Option<String>) -> Result<()> {
        ensure!(url.is_some() || self.own.is_some(), "with --url, say where: --archive ARCHIVE");
        let folder = std::path::absolute(self.folder.path().join("archive"))?;
        let url = url.unwrap_or_else(|| format!("file://{}", folder.display()));
        let (client, began) = (&self.clients[0], Instant::now());
        // One that is on already must lose nothing that it keeps.
        let keep_ms = client.archive().await?.keep_ms.unwrap_or(KEEP_MS);
        let mut status = client.start_archive(&Setting { url, keep_ms }).await?;
        let mut progressed = began;
        while !status.has_base() {
            sleep(POLL_INTERVAL).await;
            let before = std::mem::replace(&mut status, client.archive().await?);
            if status.scanned_keys > before.scanned_keys {
                progressed = Instant::now();
            }
            ensure!(progressed.elapsed() < ADMIN_TIMEOUT, "the archive's base is stuck");
        }
        eprintln!("made the archive's base in {:.1?}", began.elapsed());
        Ok(())
    }

    /// Of a run in parts, only the first watches.
    pub(crate) fn watch_archive(&self) -> Option<LagWatch> {
        let clients = (self.part.index == 0).then(|| self.clients.clone())?;
        let (seen, receiver) = watch::channel(Seen::default());
        let poll = async move {
            for client in clients.iter().cycle() {
                let client = client.with_timeout(POLL_TIMEOUT);
                while let Ok(status) = client.archive().await
                    && !seen.is_closed()
                {
                    seen.send_modify(|seen| seen.note(&status));
                    sleep(POLL_INTERVAL).await;
                }
                if seen.is_closed() {
                    return;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::spawn(poll);
        Some(LagWatch(receiver))
    }
}
