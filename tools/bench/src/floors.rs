//! How quick the disk and the network are with no load, which no commit can beat.

use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::load::Waits;

const SAMPLES_MAX: usize = 1000;
const SAMPLING_TIME_MAX: Duration = Duration::from_secs(1);
const BLOCK: [u8; 4096] = [0xa5; 4096];
/// Client to worker, worker to store leader, and leader to follower.
const COMMIT_ROUND_TRIPS: f64 = 3.0;

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Floor {
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
}

impl Floor {
    pub(crate) fn of(waits: &Waits) -> Self {
        Self { p50_ms: waits.quantile_ms(0.5), p99_ms: waits.quantile_ms(0.99) }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Floors {
    /// Overwriting one block of a file in the cluster's folder.
    pub(crate) fdatasync: Floor,
    /// The emptiest request, such as `/healthz`, on an open connection.
    pub(crate) round_trip: Floor,
}

impl Floors {
    pub(crate) async fn measure<T>(
        folder: &Path,
        ping: impl AsyncFn() -> Result<T>,
    ) -> Result<Self> {
        let fdatasync = fdatasync(folder).await;
        let fdatasync =
            fdatasync.with_context(|| format!("cannot write in {}", folder.display()))?;
        // The first may open the connection.
        ping().await?;
        Ok(Self { fdatasync, round_trip: sample(async |_| ping().await).await? })
    }

    /// Roughly the least p99 that a replicated commit could have here.
    pub(crate) fn commit_p99_ms(&self) -> f64 {
        self.fdatasync.p99_ms + COMMIT_ROUND_TRIPS * self.round_trip.p99_ms
    }
}

/// It blocks the thread, as nothing else is running yet.
async fn fdatasync(folder: &Path) -> Result<Floor> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&BLOCK.repeat(SAMPLES_MAX))?;
    file.sync_all()?;
    sample(async |index| {
        file.write_all_at(&BLOCK, (index * BLOCK.len()) as u64)?;
        Ok(file.sync_data()?)
    })
    .await
}

async fn sample<T>(once: impl AsyncFn(usize) -> Result<T>) -> Result<Floor> {
    let (mut waits, started) = (Waits::default(), Instant::now());
    for index in (0..SAMPLES_MAX).take_while(|_| started.elapsed() < SAMPLING_TIME_MAX) {
        let before = Instant::now();
        once(index).await?;
        waits.record(Some(before.elapsed()));
    }
    Ok(Floor::of(&waits))
}
