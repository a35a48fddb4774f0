//! Running with the archive on.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use leaseflow_protocol::archive::Setting;
use tokio::time::sleep;

use super::{ADMIN_TIMEOUT, Testbed};

const KEEP_MS: u64 = 24 * 60 * 60 * 1000;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Testbed {
    /// Waits for its base, so that the run does not measure that.
    pub(super) async fn start_archive(&self, url: Option<String>) -> Result<()> {
        ensure!(url.is_some() || self.own.is_some(), "with --url, say where: --archive=ARCHIVE");
        let folder = std::path::absolute(self.folder.path().join("archive"))?;
        let url = url.unwrap_or_else(|| format!("file://{}", folder.display()));
        let (client, began) = (&self.clients[0], Instant::now());
        let mut status = client.start_archive(&Setting { url, keep_ms: KEEP_MS }).await?;
        let mut progressed = began;
        while status.latest_ms.is_none() {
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

    /// A rate means less if the archive did not keep up with it.
    pub(super) async fn report_archive(&self) {
        let Ok(status) = self.clients[0].archive().await else { return };
        if let Some(lag_ms) = status.url.and(status.lag_ms) {
            eprintln!("the archive is {lag_ms} ms behind, and has {} gaps", status.gaps.len());
        }
    }
}
