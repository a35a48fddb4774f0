//! `leaseflow mirror`: a copy of some keys in PostgreSQL, kept by the change feed.
//!
//! Its tables change only from one cut to a later one, in a transaction that also saves that cut's
//! cursor. So it keeps nothing else, and may be killed at any time.
//!
//! A token's prefixes are asked for one at a time, so each has a *lane*: its own export and feed. The
//! lane that is furthest behind is read next, and the tables are committed only where all are at one cut.
//!
//! | Module | Is |
//! |---|---|
//! | `lane` | One prefix's part of the feed |
//! | `batch` | Lines, gathered for one round of statements |
//! | `tables` | Those statements |

mod batch;
mod lane;
mod tables;

use std::mem;
use std::time::{Duration, Instant};

use anyhow::Result;
use leaseflow_archive::feed::Cursor;
use leaseflow_client::{Client, Code, Error};
use tokio::time::sleep;

use self::batch::{Batch, Line};
use self::lane::{Lane, Lines};
use self::tables::Tables;
use crate::remote::Remote;

/// Each has a reader of the feed, and a worker serves 16.
const PREFIXES_MAX: usize = 8;
const BATCH_BYTES: usize = 4 << 20;
/// While it catches up, cuts share a transaction for this long.
const COMMIT_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The database, such as postgres://user@host/finance. Give a password in PGPASSWORD.
    database: String,
    /// Only the keys that begin with this. It may be given up to 8 times.
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// Where its tables are. They are made if they are missing.
    #[arg(long, default_value = "mirror")]
    schema: String,
    /// End once it has all that was acknowledged before now. Without it, go on for ever.
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(Args { database, mut prefixes, schema, once, remote }: Args) -> Result<()> {
    prefixes.extend(prefixes.is_empty().then(String::new));
    prefixes.sort();
    prefixes.dedup_by(|longer, shorter| longer.starts_with(&**shorter));
    anyhow::ensure!(prefixes.len() <= PREFIXES_MAX, "give at most {PREFIXES_MAX} prefixes");
    let client = remote.connect_to_follow().await?;
    let (mut has_opened, mut has_committed, mut failing_since) = (false, false, None);
    loop {
        let error = match Tables::open(&database, &schema, &prefixes).await {
            Ok(tables) => {
                let (first, batch) = (tables.cursor.clone(), Batch::default());
                let mut mirror =
                    Mirror { client: &client, prefixes: &prefixes, once, tables, batch };
                let Err(error) = mirror.keep().await else { return Ok(()) };
                has_opened = true;
                has_committed |= mirror.tables.cursor != first;
                error
            }
            Err(error) => error,
        };
        let is_late = failing_since.get_or_insert_with(Instant::now).elapsed() > remote.timeout();
        if is_lasting(&error, has_committed) || is_late && (once || !has_opened) {
            return Err(error);
        }
        tracing::warn!("the mirror is held up, and will go on from its last commit: {error:#}");
        sleep(RETRY_PAUSE).await;
    }
}

fn refusal(error: &anyhow::Error) -> Option<Code> {
    match error.downcast_ref()? {
        Error::Refused(problem) => Some(problem.code),
        _ => None,
    }
}

/// An archive that is off is a mistake at first, and later most likely a gap that will end.
fn is_lasting(error: &anyhow::Error, has_committed: bool) -> bool {
    match refusal(error) {
        Some(Code::Unauthenticated | Code::Forbidden) => true,
        Some(Code::BadRequest) => !has_committed,
        _ => matches!(error.downcast_ref(), Some(leaseflow_postgres::Error::Refused(_))),
    }
}

struct Mirror<'a> {
    client: &'a Client,
    prefixes: &'a [String],
    once: bool,
    tables: Tables,
    batch: Batch,
}

/// Why the feed cannot continue the tables.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Broken(String);

impl Mirror<'_> {
    async fn keep(&mut self) -> Result<()> {
        if self.once {
            // A replaced primary still gives its last cuts to a reader that does not follow, but lists nothing.
            self.client.keys(&self.prefixes[0], "").await?;
        }
        // The first load follows no cut, so no gap is recorded for it.
        let mut gap = self.tables.cursor.is_none().then(|| "its cursor was cleared".to_owned());
        loop {
            let cursors = match self.tables.cursor.as_ref().filter(|_| gap.is_none()) {
                Some(cursor) => vec![cursor.parse()?; self.prefixes.len()],
                None => self.load().await?,
            };
            let Err(error) = self.follow(cursors, &mut gap).await else { return Ok(()) };
            let reason = match refusal(&error) {
                Some(Code::CursorExpired) => "its cursor was no longer kept".to_owned(),
                _ => error.downcast::<Broken>()?.0,
            };
            tracing::warn!("the feed has a gap, so the mirror loads an export again: {reason}");
            gap.get_or_insert(reason);
        }
    }

    /// Gives the cursor that continues each prefix's export.
    async fn load(&mut self) -> Result<Vec<Cursor>> {
        self.batch = Batch::default();
        self.tables.clear().await?;
        let mut cursors = Vec::new();
        for prefix in self.prefixes {
            let (chunks, cursor) = self.client.export_with_cursor(prefix).await?;
            let mut lines = Lines::new(chunks);
            while let Some((row, bytes)) = lines.next().await? {
                self.batch.take_exported(row);
                self.grow(bytes).await?;
            }
            cursors.push(cursor.parse()?);
        }
        Ok(cursors)
    }

    async fn grow(&mut self, bytes: usize) -> Result<()> {
        self.batch.bytes += bytes;
        if self.batch.bytes >= BATCH_BYTES {
            self.tables.write(mem::take(&mut self.batch)).await?;
        }
        Ok(())
    }

    /// It ends only with `--once`. The first commit records the `gap`, and takes it.
    async fn follow(&mut self, cursors: Vec<Cursor>, gap: &mut Option<String>) -> Result<()> {
        let lane = |(place, cursor): (usize, _)| {
            // The first lane's end is the mirror's. It is asked for after every export.
            Lane::new(self.client, &self.prefixes[place], cursor, place > 0 || !self.once)
        };
        let mut lanes = Vec::from_iter(cursors.into_iter().enumerate().map(lane));
        let (mut committed, mut resolved) = (Instant::now(), None);
        // Each export is of another moment, so until all are passed a transaction may show only in part.
        let mut is_logged = !lanes[0].cursor.is_an_exports();
        loop {
            let behind = lanes.iter_mut().min_by_key(|it| (it.cursor.timeline, it.cursor.tick()));
            let next = self.read_cut(behind.expect("there is a prefix"), is_logged).await?;
            let (has_ended, cursor) = (next.is_none(), lanes[0].cursor);
            resolved = next.or(resolved);
            // Until a lane is past its export, it has some transactions of later cuts.
            let is_whole = !cursor.is_an_exports() && lanes.iter().all(|it| it.cursor == cursor);
            is_logged |= is_whole;
            let is_due = has_ended || committed.elapsed() >= COMMIT_INTERVAL;
            if let Some(resolved) = resolved.as_deref().filter(|_| is_whole && is_due) {
                self.tables.write(mem::take(&mut self.batch)).await?;
                self.tables.commit((cursor.to_string(), resolved), gap.take()).await?;
                committed = Instant::now();
            }
            if has_ended {
                anyhow::ensure!(is_whole, "the feed ended short of an export; run it again");
                return Ok(());
            }
        }
    }

    /// Gives that cut's date, unless the lane has ended.
    async fn read_cut(&mut self, lane: &mut Lane, is_logged: bool) -> Result<Option<String>> {
        while let Some((line, bytes)) = lane.lines.next::<Line>().await? {
            if let Some(gap) = line.gap {
                return Err(Broken(gap.reason).into());
            } else if line.resolved.is_some() {
                lane.cursor = line.cursor.parse()?;
                return Ok(line.whole_until.or(line.resolved));
            }
            self.batch.take_line(line, is_logged)?;
            self.grow(bytes).await?;
        }
        Ok(None)
    }
}
