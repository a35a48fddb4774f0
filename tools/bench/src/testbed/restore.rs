//! Putting the old rides into a cluster that has no data, as a restore would.
//!
//! That takes no claim and no journal, so it is far cheaper than importing them. No note can be left
//! in a closed cluster, so the parts of a run count themselves off in the restore's own progress.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use leaseflow_client::{Code, Error};
use leaseflow_protocol::load::{Load, LoadStage, LoadStep, LoadWrites};
use leaseflow_protocol::{Key, Space};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{ADMIN_TIMEOUT, Testbed, history};
use crate::job::{Names, Population};

/// About 2 MB.
const BATCH_RIDES: u32 = 8000;
/// For each part.
const BATCHES_AT_ONCE: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Testbed {
    /// Says whether the cluster has them all now. If not, it has none from here.
    pub(super) async fn restore_old_rides(
        &self,
        names: Names,
        population: &Population,
        progress: &ProgressBar,
    ) -> Result<bool> {
        if population.old_ride_count() == 0 {
            return Ok(false);
        }
        let [own, parts] = [self.part.index, self.part.count].map(|it| it as u64);
        let source = names.books_note(&format!("{parts} parts"));
        let load = match self.take(LoadStep::Begin(source.clone())).await {
            Err(Error::Refused(problem))
                if matches!(problem.code, Code::BadRequest | Code::UpgradePending) =>
            {
                return Ok(false);
            }
            load => load.context("cannot begin to load the old rides")?,
        };
        if load.stage == LoadStage::Ended {
            return Ok(true);
        }
        if load.parts <= own {
            let sent = self.send_share(&source, names, population, progress).await;
            sent.context("cannot load the old rides; run every part again to go on")?;
            eprintln!("sent part {} of the old rides", own + 1);
        }
        self.await_parts(&source, own).await?;
        self.take(LoadStep::Advance(source.clone(), own + 1)).await?;
        self.await_parts(&source, parts).await?;
        self.take(LoadStep::End { source, tenures: 0, tokens: Vec::new() }).await?;
        Ok(true)
    }

    async fn send_share(
        &self,
        source: &str,
        names: Names,
        population: &Population,
        progress: &ProgressBar,
    ) -> Result<()> {
        let (count, population) = (population.old_ride_count(), Arc::new(population.clone()));
        let firsts = (0..count).step_by(BATCH_RIDES as usize);
        let firsts = firsts.skip(self.part.index).step_by(self.part.count);
        let clients = self.part.of(&self.clients);
        let sends = firsts.zip(clients.iter().cycle()).map(async |(first, client)| {
            let numbers = first..count.min(first.saturating_add(BATCH_RIDES));
            let (keys, source, population) =
                (2 * numbers.len() as u64, source.to_owned(), population.clone());
            let encode = move || {
                let spaces = history::pairs(names, &population, numbers)?.into_iter();
                let mut writes = LoadWrites::default();
                for (pairs, space) in spaces.zip([Space::User, Space::Id]) {
                    for (name, value) in pairs {
                        writes.push(&Key::new(space, &name), &Some(value));
                    }
                }
                anyhow::Ok(writes.encode(&source, 1))
            };
            let batch = Bytes::from(spawn_blocking(encode).await??);
            insist(async || client.load_batch(batch.clone()).await).await?;
            progress.inc(keys);
            Ok(())
        });
        stream::iter(sends).buffer_unordered(BATCHES_AT_ONCE).try_collect().await
    }

    async fn await_parts(&self, source: &str, count: u64) -> Result<(), Error> {
        while self.take(LoadStep::Advance(source.to_owned(), 0)).await?.parts < count {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn take(&self, step: LoadStep) -> Result<Load, Error> {
        insist(async || self.clients[0].take_load_step(&step).await).await
    }
}

/// Every call of a restore may be repeated.
async fn insist<T>(call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(Error::Unknown(_) | Error::Address(_)) if began.elapsed() < ADMIN_TIMEOUT => {
                sleep(POLL_INTERVAL).await;
            }
            answer => return answer,
        }
    }
}
