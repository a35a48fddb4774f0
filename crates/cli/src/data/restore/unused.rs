//! Whether a cluster holds just what a restore has put there, which at first is nothing.
//!
//! Any use leaves a trace: a key that is made, changed or deleted, an id, an event or a timer. So
//! a snapshot of the cluster is compared with the batches that are loaded. Neither fits in memory,
//! and they are in different orders, so each is reduced to the sum of its pairs' hashes.

use std::fs::File;
use std::io::Read;

use anyhow::Result;
use leaseflow_client::Client;
use leaseflow_protocol::id::{is_pinned, split_date};
use leaseflow_protocol::restore::{Batch, Kind, Mark};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::data::backup_contents::{Batches, from_the_start, relay};

#[derive(Default)]
struct Digest {
    pairs: usize,
    lasting: u128,
    /// Of the ids that a window may forget, and the latest of their dates.
    forgettable: u128,
    latest_ms: u64,
}

impl Digest {
    fn add(&mut self, Batch { kind, pairs }: &Batch) {
        self.pairs += pairs.len();
        for (name, value) in pairs {
            let hash = xxh3_128_with_seed(value, xxh3_64_with_seed(name.as_bytes(), *kind as u64));
            match split_date(value).filter(|_| *kind == Kind::Ids) {
                Some((date_ms, _)) if !is_pinned(date_ms) => {
                    self.forgettable = self.forgettable.wrapping_add(hash);
                    self.latest_ms = self.latest_ms.max(date_ms);
                }
                _ => self.lasting = self.lasting.wrapping_add(hash),
            }
        }
    }

    fn of_loaded(file: &File, mark: &Mark) -> Result<Self> {
        let (mut batches, mut digest) = (from_the_start(file)?, Self::default());
        for number in 0.. {
            let Some(batch) = batches.next()? else { break };
            if mark.has(number) {
                digest.add(&batch);
            }
        }
        Ok(digest)
    }

    /// Stops at the first sign of too much, since a cluster in use may be large.
    fn matches(&self, snapshot: impl Read) -> Result<bool> {
        let (mut batches, mut found) = (Batches::new(snapshot)?, Self::default());
        while let Some(batch) = batches.next()? {
            found.add(&batch);
            if found.pairs > self.pairs || found.latest_ms > self.latest_ms {
                return Ok(false);
            }
        }
        // A restore sets no window this early, but an operator may have.
        let may_forget = batches.into_ending().id_window.is_in_force();
        Ok(found.lasting == self.lasting && (may_forget || found.forgettable == self.forgettable))
    }
}

/// `mark` must still be loading keys and ids. The answer holds only if it has not moved meanwhile.
pub(super) async fn is_unused(client: &Client, file: &File, mark: Option<&Mark>) -> Result<bool> {
    let mark = mark.filter(|mark| !mark.is_blank());
    let loaded = mark.map(|mark| Digest::of_loaded(file, mark)).transpose()?.unwrap_or_default();
    relay(client.partial_backup().await?, |_| Ok(()), move |snapshot| loaded.matches(snapshot))
        .await
}
