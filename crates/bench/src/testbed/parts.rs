//! Keeping the generators of one run in step, through notes that they leave in the cluster.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::Testbed;
use crate::job::Names;

/// This is about how far apart the generators start.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time for the first part to open the accounts, or for all to read the books in turn.
const PATIENCE: Duration = Duration::from_secs(3600);

impl Testbed {
    pub(super) async fn leave_note(&self, key: String) -> Result<()> {
        Ok(self.clients[0].import([(key, "true".into())]).await?)
    }

    /// Fails if this part of this run has been here before, for its ids would all be repeats.
    pub(super) async fn check_run_is_new(&self, names: Names) -> Result<()> {
        let earlier = self.clients[0].get(&names.run_note("ready", self.part.index)).await?;
        ensure!(earlier.is_none(), "these books have had this run; give every part a new --seed");
        Ok(())
    }

    pub(super) async fn announce(&self, names: Names, topic: &str) -> Result<()> {
        self.leave_note(names.run_note(topic, self.part.index)).await
    }

    /// Waits until each of `parts` has announced `topic`.
    pub(super) async fn hear(&self, names: Names, topic: &str, parts: Range<usize>) -> Result<()> {
        let hear_one = async |part| {
            while self.clients[0].get(&names.run_note(topic, part)).await?.is_none() {
                sleep(POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        let heard = timeout(PATIENCE, try_join_all(parts.map(hear_one))).await;
        heard.with_context(|| format!("another part was never {topic}; see its output"))?.map(drop)
    }

    /// Waits until every part has got this far.
    pub(super) async fn meet(&self, names: Names, topic: &str) -> Result<()> {
        self.announce(names, topic).await?;
        self.hear(names, topic, 0..self.part.count).await
    }
}
