//! A reader of the change feed, which keeps a copy of the load's keys as a warehouse would.
//!
//! No id may come twice, no list may skip an append, and every bank must balance at every cut. In
//! the end the copy must equal an export. A breach is recorded as trouble. The ids and the copy
//! also go into the history, to be judged against what the clients were told. As it goes, keys'
//! histories are [held to it](super::trails).

use std::collections::HashSet;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use leaseflow_client::{Client, Credentials, Error};
use leaseflow_protocol::archive::Setting;
use leaseflow_protocol::feed::FeedQuery;
use serde::Deserialize;
use serde_json::{Deserializer, Value};
use tokio::time::{sleep, timeout};

use super::trails::{Step, Trails};
use super::values::{self, Change, Values};
use super::warehouse::Warehouse;
use super::{Load, RETRY_PAUSE_MAX, STALL_TIMEOUT};
use crate::copies::archive_url;
use crate::history::{Event, Fed, Mirror, Recorder};
use crate::workload::{BANK_CENTS, BANK_COUNT, Mix};
use crate::{Args, Feature};

const KEEP_MS: u64 = 60 * 60 * 1000;
/// A job that nobody waited for may still commit between the feed's end and the export.
const COMPARISONS_MAX: usize = 3;
const CUTS_PER_HISTORY: u64 = 2;
/// While there are faults, the feed waits no longer for one.
const HISTORY_PATIENCE: Duration = Duration::from_secs(2);
const LAST_HISTORIES: usize = 24;

/// Does nothing without `--archive`. A mirror follows beside it.
pub(crate) struct Follower(Option<Reader>, Warehouse);

struct Reader {
    client: Client,
    /// Until the archive is on.
    setting: Option<Setting>,
    prefix: String,
    /// `None` at first, and after a gap.
    cursor: Option<String>,
    copy: Values,
    /// When the copy was last exported.
    exported_us: u64,
    /// Those since then.
    ids: HashSet<String>,
    trails: Trails,
    /// That of the lines since the last cut.
    date: Option<String>,
    caller: Option<String>,
    /// Whether every line must have one.
    has_callers: bool,
    recorder: Recorder,
    cuts: u64,
    gaps: u64,
}

#[derive(Deserialize)]
struct Line {
    cursor: String,
    at: Option<String>,
    id: Option<String>,
    caller: Option<String>,
    #[serde(default)]
    changes: Vec<Change>,
    resolved: Option<String>,
    gap: Option<Value>,
}

impl Follower {
    pub(crate) async fn new(
        args: &Args,
        urls: &[String],
        credentials: &Credentials,
        [program, dir]: [&Path; 2],
        load: &Load,
    ) -> Result<Self> {
        if !args.archives() {
            return Ok(Self(None, Warehouse::default()));
        }
        let url = archive_url(dir)?;
        let mut reader = Reader {
            client: Client::connect_with(urls, credentials).await?,
            setting: Some(Setting { url, keep_ms: KEEP_MS }),
            prefix: load.full_name(""),
            cursor: None,
            copy: Values::new(),
            exported_us: 0,
            ids: HashSet::new(),
            trails: Trails::default(),
            date: None,
            caller: None,
            has_callers: args.tls && !args.upgrades(),
            recorder: load.caller.recorder.clone(),
            cuts: 0,
            gaps: 0,
        };
        reader.catch_up().await?;
        let warehouse = Warehouse::new(args, (urls, credentials), [program, dir], load).await?;
        Ok(Self(Some(reader), warehouse))
    }

    /// Follows for as long as it is polled.
    pub(crate) async fn follow(&mut self, recorder: &Recorder) -> ! {
        if let Some(reader) = &mut self.0 {
            let reading = async { recorder.note(reader.insist(true).await).await };
            tokio::join!(reading, self.1.follow(recorder));
        }
        std::future::pending().await
    }

    /// Reads the feed to its end, and fails unless the copy is then what the cluster has.
    pub(crate) async fn compare(&mut self) -> Result<()> {
        let Some(reader) = &mut self.0 else { return Ok(()) };
        let (asked_us, mut compared) = (reader.recorder.now_us(), Ok(()));
        for _ in 0..COMPARISONS_MAX {
            reader.catch_up().await?;
            compared = values::ensure_same(&reader.copy, &reader.export().await?.0);
            if compared.is_ok() {
                break;
            }
        }
        for _ in 0..LAST_HISTORIES {
            reader.check_a_history(true).await.context(Mirror::Feed)?;
        }
        eprintln!("the feed has had {} cuts and {} gaps", reader.cuts, reader.gaps);
        reader.record_ids(asked_us).await;
        compared.context(Mirror::Feed)?;
        self.1.compare(&reader.recorder).await
    }

    /// Puts the copy in the history.
    pub(crate) async fn record_copy(&self, load: &Load, mixes: [&Mix; 2]) {
        if let Some(reader) = &self.0 {
            load.read_out(&reader.copy, mixes).await;
        }
    }
}

impl Reader {
    /// They must include every write since the export that was acknowledged by `until_us`.
    async fn record_ids(&self, until_us: u64) {
        // No job has the number 0, so the checker objects to it.
        let number = |id: &String| id.strip_prefix(&self.prefix)?.parse().ok();
        let ids = self.ids.iter().map(|id| number(id).unwrap_or(0)).collect();
        self.recorder.record(Event::Fed(Fed { ids, whole_us: self.exported_us..until_us })).await;
    }

    async fn check_a_history(&self, is_calm: bool) -> Result<()> {
        let patience = if is_calm { STALL_TIMEOUT } else { HISTORY_PATIENCE };
        match timeout(patience, self.trails.check_any(&self.client, &self.ids, is_calm)).await {
            Ok(Ok(changes)) => self.recorder.count(Feature::History, changes),
            Ok(Err(breach)) if !breach.is::<Error>() => return Err(breach),
            _ => {}
        }
        Ok(())
    }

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
                // Nothing says which commits a gap has taken.
                self.record_ids(self.exported_us).await;
                self.exported_us = self.recorder.now_us();
                (self.copy, self.cursor, self.ids) = (copy, Some(cursor), HashSet::new());
                (self.trails, self.date) = (Trails::default(), None);
            }
            let (after, prefix) = (self.cursor.clone(), self.prefix.clone());
            let mut feed =
                self.client.changes(FeedQuery { after, prefix, follow, ..FeedQuery::default() });
            while let Some(lines) = feed.try_next().await? {
                let checks = self.cuts / CUTS_PER_HISTORY;
                for line in Deserializer::from_slice(&lines).into_iter() {
                    self.apply(line?)?;
                    if self.cursor.is_none() {
                        continue 'afresh;
                    }
                }
                if follow && self.cuts / CUTS_PER_HISTORY > checks && self.trails.is_recent() {
                    self.check_a_history(false).await?;
                }
            }
            return Ok(());
        }
    }

    async fn export(&self) -> Result<(Values, String)> {
        let (chunks, cursor) = self.client.export_with_cursor(&self.prefix).await?;
        Ok((values::read(chunks).await?, cursor))
    }

    /// A cut's lines all have its date, and only one token changes the load's keys.
    fn check_origin(&mut self, at: Option<&str>, caller: Option<&str>) -> Result<()> {
        if let Some(at) = at {
            let date = self.date.get_or_insert_with(|| at.to_owned());
            ensure!(date == at, "one cut of the feed has lines at {date} and at {at}");
        }
        ensure!(caller.is_some() || !self.has_callers, "a line of the feed has no caller");
        if let Some(caller) = caller {
            let first = self.caller.get_or_insert_with(|| caller.to_owned());
            ensure!(first == caller, "the feed names both {first} and {caller} as the caller");
        }
        Ok(())
    }

    fn apply(&mut self, line: Line) -> Result<()> {
        let Line { cursor, at, id, caller, changes, resolved, gap } = line;
        if !changes.is_empty() {
            self.check_origin(at.as_deref(), caller.as_deref())?;
        }
        let heading = [Some(cursor.clone()), at, id.clone(), caller];
        self.cursor = gap.is_none().then(|| cursor.clone());
        self.gaps += u64::from(gap.is_some());
        self.recorder.count(Feature::Feed, u64::from(!changes.is_empty()));
        if let Some(id) = id.and_then(|id| self.ids.replace(id)) {
            bail!("the feed has {id} twice");
        }
        for Change { key, sort_key, value, add, .. } in changes {
            let name = (key, sort_key.to_string());
            let old = self.copy.remove(&name).unwrap_or_default();
            let sum = add.map(|add| (old.as_i64().unwrap_or(0) + add).into());
            let (heading, sort_key, after) = (heading.clone(), name.1.clone(), value.or(sum));
            let step = Step { heading, sort_key, before: old.clone(), after: after.clone().into() };
            self.trails.handle_change(&name.0, step);
            if let Some(new) = after {
                ensure!(may_follow(&old, &new), "in the feed {name:?} goes from {old} to {new}");
                self.copy.insert(name, new);
            }
        }
        let Some(time) = resolved else { return Ok(()) };
        self.cuts += 1;
        let date = self.date.take().filter(|date| *date != time);
        ensure!(date.is_none(), "the feed's cut at {time} has lines at {date:?}");
        let date = humantime::parse_rfc3339(&time)?.duration_since(UNIX_EPOCH)?;
        self.trails.handle_cut(&cursor, date.as_millis() as u64);
        ensure_banks_balance(&self.copy, &self.prefix)
            .with_context(|| format!("by the feed at {time}"))
    }
}

pub(super) fn ensure_banks_balance(values: &Values, prefix: &str) -> Result<()> {
    for bank in 0..BANK_COUNT {
        let [first, end] =
            ['/', '0'].map(|next| (format!("{prefix}bank/{bank}{next}"), String::new()));
        let cents: i64 = values.range(first..end).filter_map(|(_, it)| it.as_i64()).sum();
        ensure!(cents == BANK_CENTS, "bank {bank} had {cents} cents");
    }
    Ok(())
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
