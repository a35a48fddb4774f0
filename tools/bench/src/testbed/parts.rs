//! Joining the generators of one run, through notes that they leave in the cluster.
//!
//! Each loads a share of the accounts, and they start together. At the end each reads a share of
//! the books, and the first adds up their totals.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_client::Download;
use leaseflow_net::fan_out::all_or_first_error;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::Testbed;
use crate::check::{Books, Totals};
use crate::job::Names;
use crate::traffic::Share;

/// This is about how far apart the generators start.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time for another part to open the accounts, or to read the books.
const PATIENCE: Duration = Duration::from_secs(3600);
/// Fits in one value, however it is escaped.
const SHEET_BYTES_MAX: usize = 16 << 10;
const SHEETS_READ_AT_ONCE: usize = 64;
/// For each part, from as many workers.
const EXPORT_SHARES_MAX: usize = 4;

impl Testbed {
    /// Writes the note's sheets, and then at `key` their number.
    pub(super) async fn leave_note(&self, key: &str, note: &impl Serialize) -> Result<()> {
        let (text, mut sheets) = (serde_json::to_string(note)?, Vec::new());
        let mut rest = text.as_str();
        while !rest.is_empty() {
            let sheet;
            (sheet, rest) = rest.split_at(rest.floor_char_boundary(SHEET_BYTES_MAX));
            sheets.push((format!("{key}:{}", sheets.len()), serde_json::to_vec(sheet)?.into()));
        }
        let count = sheets.len().to_string().into();
        self.clients[0].import(sheets).await?;
        Ok(self.clients[0].import([(key.to_owned(), count)]).await?)
    }

    async fn await_note<T: DeserializeOwned>(&self, key: String) -> Result<T> {
        let sheets = stream::iter(0..self.await_value::<usize>(key.clone()).await?);
        let sheets = sheets.map(|sheet| self.await_value::<String>(format!("{key}:{sheet}")));
        let sheets: Vec<String> = sheets.buffered(SHEETS_READ_AT_ONCE).try_collect().await?;
        Ok(serde_json::from_str(&sheets.concat())?)
    }

    async fn await_value<T: DeserializeOwned>(&self, key: String) -> Result<T> {
        let poll = async {
            loop {
                match self.clients[0].get(&key).await? {
                    Some(value) => return Ok(serde_json::from_slice(&value)?),
                    None => sleep(POLL_INTERVAL).await,
                }
            }
        };
        let value = timeout(PATIENCE, poll).await;
        value.with_context(|| format!("another part never wrote {key}; see its output"))?
    }

    /// Fails if this part of this run has been here before, for its ids would all be repeats.
    pub(super) async fn check_run_is_new(&self, names: Names) -> Result<()> {
        let earlier = self.clients[0].get(&names.run_note("ready", self.part.index)).await?;
        ensure!(earlier.is_none(), "these books have had this run; give every part a new --seed");
        Ok(())
    }

    /// Waits until every part has come to `stage`.
    pub(super) async fn meet(&self, names: Names, stage: &str) -> Result<()> {
        let note = |part| names.run_note(stage, part);
        self.leave_note(&note(self.part.index), &()).await?;
        all_or_first_error((0..self.part.count).map(|part| self.await_note::<()>(note(part))))
            .await?;
        Ok(())
    }

    /// This part's shares of one export, which begins once no part has a request open.
    pub(super) async fn export_together(&self, names: Names) -> Result<Vec<Download>> {
        self.meet(names, "done").await?;
        let (own, note) = (self.part.of(&self.clients), names.run_note("snapshot", 0));
        let each = (self.workers() / self.part.count).min(EXPORT_SHARES_MAX);
        let export = async |index: usize, snapshot: Option<&str>| {
            let Share { index: place, count } = self.part.divided(index, each);
            let export = own[index].export_share(place + 1, count, snapshot).await;
            export.context("cannot export the books")
        };
        let (first, snapshot) = if self.part.index == 0 {
            let (first, snapshot) = export(0, None).await?;
            self.leave_note(&note, &snapshot).await?;
            (first, snapshot)
        } else {
            export(0, Some(&self.await_note::<String>(note).await?)).await?
        };
        let rest =
            all_or_first_error((1..each).map(|index| export(index, Some(&snapshot)))).await?;
        Ok(rest.into_iter().map(|(share, _)| share).chain([first]).collect())
    }

    pub(super) async fn judge_together(&self, names: Names, mut totals: Totals) -> Result<Books> {
        let verdict = names.run_note("verdict", 0);
        if self.part.index > 0 {
            self.leave_note(&names.run_note("totals", self.part.index), &totals).await?;
            return self.await_note(verdict).await;
        }
        for part in 1..self.part.count {
            totals.merge(self.await_note(names.run_note("totals", part)).await?);
        }
        let books = totals.judge();
        self.leave_note(&verdict, &books).await?;
        Ok(books)
    }
}
