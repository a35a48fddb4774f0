//! Joining the generators of one run, through notes that they leave in the cluster.
//!
//! They start together. At the end the first is given every ledger, and audits for them all.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::Testbed;
use crate::check::{Books, Page};
use crate::job::Names;

/// This is about how far apart the generators start.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time for the first part to open the accounts, or to read the books.
const PATIENCE: Duration = Duration::from_secs(3600);
/// Fits in one value, however it is escaped.
const SHEET_BYTES_MAX: usize = 16 << 10;
const SHEETS_READ_AT_ONCE: usize = 64;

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

    pub(super) async fn start_together(&self, names: Names) -> Result<()> {
        let note = |part| names.run_note("ready", part);
        self.leave_note(&note(self.part.index), &()).await?;
        try_join_all((0..self.part.count).map(|part| self.await_note::<()>(note(part)))).await?;
        Ok(())
    }

    pub(super) async fn audit_together(
        &self,
        names: Names,
        mut ledger: Vec<Page>,
        audit: impl AsyncFnOnce(Vec<Page>) -> Result<Books>,
    ) -> Result<Books> {
        let verdict = names.run_note("verdict", 0);
        if self.part.index > 0 {
            self.leave_note(&names.run_note("ledger", self.part.index), &ledger).await?;
            let books: Result<Books, String> = self.await_note(verdict).await?;
            return books.map_err(anyhow::Error::msg).context("the first part could not audit");
        }
        for part in 1..self.part.count {
            ledger.extend(self.await_note::<Vec<Page>>(names.run_note("ledger", part)).await?);
        }
        let books = audit(Page::collate(ledger)).await;
        if self.part.count > 1 {
            self.leave_note(&verdict, &books.as_ref().map_err(ToString::to_string)).await?;
        }
        books
    }
}
