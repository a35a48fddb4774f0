//! A reader of the change feed, which keeps a copy of the load's keys as a warehouse would.
//!
//! No id may come twice, no list may skip an append, and every bank must balance at every cut. In
//! the end the copy must equal an export. A breach is recorded as trouble.

use std::collections::{BTreeMap, HashSet};
use std::path::{self, Path};

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use leaseflow_client::{Client, Credentials, Error};
use leaseflow_protocol::archive::Setting;
use leaseflow_protocol::feed::FeedQuery;
use serde::Deserialize;
use serde_json::{Deserializer, Value};
use tokio::time::{sleep, timeout};

use super::{RETRY_PAUSE_MAX, STALL_TIMEOUT};
use crate::Args;
use crate::history::Recorder;
use crate::workload::{BANK_CENTS, BANK_COUNT};

const KEEP_MS: u64 = 60 * 60 * 1000;
/// A job that nobody waited for may still commit between the feed's end and the export.
const COMPARISONS_MAX: usize = 3;

/// Does nothing without `--archive`.
pub(crate) struct Follower(Option<Reader>);

struct Reader {
    client: Client,
    /// Until the archive is on, which an upgrade puts off.
    setting: Option<Setting>,
    prefix: String,
    /// `None` at first, and after a gap.
    cursor: Option<String>,
    /// By key, and then by sort key.
    copy: BTreeMap<(String, String), Value>,
    ids: HashSet<String>,
    transactions: u64,
    cuts: u64,
    gaps: u64,
}

#[derive(Deserialize)]
struct Line {
    cursor: String,
    id: Option<String>,
    #[serde(default)]
    changes: Vec<Change>,
    resolved: Option<String>,
    gap: Option<Value>,
}

/// Or a line of an export.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Change {
    key: String,
    #[serde(default)]
    sort_key: Value,
    value: Option<Value>,
    add: Option<i64>,
}

impl Follower {
    pub(crate) async fn new(
        args: &Args,
        urls: &[String],
        credentials: &Credentials,
        dir: &Path,
        prefix: String,
    ) -> Result<Self> {
        if !args.archive {
            return Ok(Self(None));
        }
        let url = format!("file://{}", path::absolute(dir.join("archive"))?.display());
        let mut reader = Reader {
            client: Client::connect_with(urls, credentials).await?,
            setting: Some(Setting { url, keep_ms: KEEP_MS }),
            prefix,
            cursor: None,
            copy: BTreeMap::new(),
            ids: HashSet::new(),
            transactions: 0,
            cuts: 0,
            gaps: 0,
        };
        if !args.upgrades() {
            reader.catch_up().await?;
        }
        Ok(Self(Some(reader)))
    }

    /// Follows for as long as it is polled.
    pub(crate) async fn follow(&mut self, recorder: &Recorder) -> ! {
        if let Some(reader) = &mut self.0 {
            recorder.note(reader.insist(true).await).await;
        }
        std::future::pending().await
    }

    /// Reads the feed to its end, and fails unless the copy is then what the cluster has.
    pub(crate) async fn compare(&mut self) -> Result<()> {
        let Some(reader) = &mut self.0 else { return Ok(()) };
        let mut complaint = String::new();
        for _ in 0..COMPARISONS_MAX {
            reader.catch_up().await?;
            let (exported, _) = reader.export().await?;
            let mut names = exported.keys().chain(reader.copy.keys());
            let Some(name) = names.find(|name| exported.get(name) != reader.copy.get(name)) else {
                let Reader { transactions, cuts, gaps, .. } = reader;
                eprintln!("the feed has had {transactions} commits, {cuts} cuts and {gaps} gaps");
                return Ok(());
            };
            let (fed, stored) = (reader.copy.get(name), exported.get(name));
            complaint = format!("by the feed {name:?} is {fed:?}, but it is {stored:?}");
        }
        bail!(complaint)
    }
}

impl Reader {
    async fn catch_up(&mut self) -> Result<()> {
        timeout(STALL_TIMEOUT, self.insist(false)).await.context("the feed is stuck")?
    }

    async fn insist(&mut self, follow: bool) -> Result<()> {
        loop {
            match self.read(follow).await {
                Err(error) if error.is::<Error>() => self.client = self.client.shifted(1),
                read => return read,
            }
            sleep(RETRY_PAUSE_MAX / 4).await;
        }
    }

    async fn read(&mut self, follow: bool) -> Result<()> {
        if let Some(setting) = &self.setting {
            self.client.start_archive(setting).await?;
            self.setting = None;
        }
        'afresh: loop {
            if self.cursor.is_none() {
                let (copy, cursor) = self.export().await?;
                (self.copy, self.cursor, self.ids) = (copy, Some(cursor), HashSet::new());
            }
            let (after, prefix) = (self.cursor.clone(), self.prefix.clone());
            let mut feed = self.client.changes(FeedQuery { after, prefix, share: None, follow });
            while let Some(lines) = feed.try_next().await? {
                for line in Deserializer::from_slice(&lines).into_iter() {
                    self.apply(line?)?;
                    if self.cursor.is_none() {
                        continue 'afresh;
                    }
                }
            }
            return Ok(());
        }
    }

    async fn export(&self) -> Result<(BTreeMap<(String, String), Value>, String)> {
        let (chunks, cursor) = self.client.export_with_cursor(&self.prefix).await?;
        let (lines, mut values) = (chunks.try_collect::<Vec<_>>().await?.concat(), BTreeMap::new());
        for line in Deserializer::from_slice(&lines).into_iter() {
            let Change { key, sort_key, value, .. } = line?;
            values.insert((key, sort_key.to_string()), value.unwrap_or_default());
        }
        Ok((values, cursor))
    }

    fn apply(&mut self, Line { cursor, id, changes, resolved, gap }: Line) -> Result<()> {
        self.cursor = gap.is_none().then_some(cursor);
        self.gaps += u64::from(gap.is_some());
        self.transactions += u64::from(!changes.is_empty());
        if let Some(id) = id.and_then(|id| self.ids.replace(id)) {
            bail!("the feed has {id} twice");
        }
        for Change { key, sort_key, value, add } in changes {
            let name = (key, sort_key.to_string());
            let old = self.copy.remove(&name).unwrap_or_default();
            let sum = add.map(|add| (old.as_i64().unwrap_or(0) + add).into());
            if let Some(new) = value.or(sum) {
                ensure!(may_follow(&old, &new), "in the feed {name:?} goes from {old} to {new}");
                self.copy.insert(name, new);
            }
        }
        let Some(time) = resolved else { return Ok(()) };
        self.cuts += 1;
        for bank in 0..BANK_COUNT {
            let [first, end] =
                ['/', '0'].map(|next| (format!("{}bank/{bank}{next}", self.prefix), String::new()));
            let cents: i64 = self.copy.range(first..end).filter_map(|(_, it)| it.as_i64()).sum();
            ensure!(cents == BANK_CENTS, "by the feed bank {bank} had {cents} cents at {time}");
        }
        Ok(())
    }
}

/// Whether one job's appends make `new` of `old`, if they are lists, or one put, if they count those.
fn may_follow(old: &Value, new: &Value) -> bool {
    if let Some(puts) = new["puts"].as_u64() {
        return puts == old["puts"].as_u64().unwrap_or(0) + 1;
    }
    let Some(tail) = new["tail"].as_array() else { return true };
    let appended = tail.iter().rev().take_while(|job| Some(*job) == tail.last()).count();
    new["length"] == old["length"].as_u64().unwrap_or(0) + appended as u64
}
