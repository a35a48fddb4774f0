//! One key's history and its past values, read from the archive by way of its index.
//!
//! A history is the feed's lines for that key, with the aborts that used it. Wherever the archive
//! cannot vouch for some cuts, it has a gap line.
//!
//! | Module | Is |
//! |---|---|
//! | `lines` | Some transactions as lines, with the values before and after each |
//! | `values` | What the key held at a cut |

mod lines;
mod values;

use std::mem;
use std::str::FromStr;

use futures::TryStreamExt;
use leaseflow_archive::feed::{Cursor, Kept, spelled_time};
use leaseflow_archive::index::Visit;
use leaseflow_archive::{Archive, Dating, Error, Name, StoredCut, unless_lost};
use leaseflow_protocol::Key;
use leaseflow_protocol::archive::Progress;
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::expiry::is_unexpired;
use leaseflow_protocol::feed::Transaction;
use leaseflow_protocol::history::{DEFAULT_SPAN_MS, Gap, Line, Page, PastValue};
use leaseflow_protocol::load::REPLACED;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Tick, Timeline};
use tokio::time::sleep;

use self::lines::Step;
use self::values::Past;
use super::feed::{if_on, not_kept};
use super::progress::{POLL_INTERVAL, current};
use super::replaced::End;
use crate::shell::Shell;

/// A page ends with the line that brings its values to this.
const PAGE_BYTES: usize = 2 << 20;
/// A time this far past the store's clock is taken for the present, and one further is refused.
const CLOCK_LEAD_MS_MAX: u64 = 2000;

/// The archive as it stood when a call began.
struct Source {
    archive: Archive,
    shards: Vec<Shard>,
    kept: Vec<Kept>,
    /// No commit that was acknowledged by then is after this cut.
    end: (Timeline, Tick),
    wall_ms: u64,
    replaced: Option<End>,
}

impl Source {
    async fn open(shell: &Shell) -> Result<Self, Problem> {
        let Progress { archiving, wall_ms, .. } = current(shell).await;
        let now = if_on(archiving)?;
        let (archive, shards) = (shell.uploads.open(&now).await?, shell.store.layout().shards());
        // An archive that takes no writes can still be read.
        archive.want_index().await.ok();
        let replaced = End::of(shell, &archive).await?;
        let end = replaced.and_then(|it| it.last).unwrap_or((now.timeline, now.tick_max()));
        let mut source =
            Self { archive, shards: shards.collect(), kept: Vec::new(), end, wall_ms, replaced };
        source.await_more(shell).await?;
        Ok(source)
    }

    fn last(&self) -> Option<(Timeline, Tick)> {
        self.kept.last().map(|kept| (kept.timeline, kept.last.0))
    }

    /// Waits for a cut that it does not know of.
    async fn await_more(&mut self, shell: &Shell) -> Result<(), Problem> {
        loop {
            let Progress { archiving, written, .. } = current(shell).await;
            let timeline = if_on(archiving)?.timeline;
            if let Some((kept, written)) = self.kept.last_mut().zip(written)
                && kept.timeline == timeline
                && kept.last.0 < written
            {
                kept.last = (written, self.archive.dating(timeline, written).await?.whole_ms);
                return Ok(());
            } else if written.map(|written| (timeline, written)) > self.last() {
                self.kept = self.archive.kept((timeline, written)).await?;
                if self.last().is_some_and(|(last, _)| last == timeline) {
                    return Ok(());
                }
                self.archive.identity().await?;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Whether it has every commit from until then that had begun.
    fn is_whole_until(&self, until_ms: u64) -> bool {
        self.last() >= Some(self.end) || self.kept.last().is_some_and(|it| it.last.1 > until_ms)
    }

    fn past(&self, cut: (Timeline, Tick)) -> Past {
        Past { archive: self.archive.clone(), cut, shards: self.shards.clone() }
    }

    async fn start(&self, after: Option<Cursor>, times: Times) -> Result<Cursor, Problem> {
        let oldest = &self.kept[0];
        let found = match (after, times.since_ms) {
            (Some(after), _) => {
                let has_it = |it: &Kept| it.timeline == after.timeline && it.first.0 < after.tick();
                self.kept.iter().any(has_it).then_some(after)
            }
            (None, Some(since_ms)) => self.archive.cursor_since(&self.kept, since_ms).await?,
            (None, None) if times.until_ms < oldest.first.1 => None,
            (None, None) => {
                let since_ms = times.until_ms.min(self.wall_ms).saturating_sub(DEFAULT_SPAN_MS);
                let found = self.archive.cursor_since(&self.kept, since_ms).await?;
                found.or(Some(Cursor::after(oldest.timeline, oldest.first.0)))
            }
        };
        found.ok_or_else(|| not_kept(&self.kept))
    }
}

/// The dates of the first and the last lines that are wanted.
#[derive(Clone, Copy)]
pub(crate) struct Times {
    pub since_ms: Option<u64>,
    pub until_ms: u64,
}

/// Where a page begins: after a line's cursor, or at the last page's `next`. That also has the end of
/// the first page's history, or that of a busy key would never catch up with the present.
#[derive(Clone, Copy)]
pub(crate) struct Bookmark {
    after: Cursor,
    end: Option<(Timeline, Tick)>,
}

impl FromStr for Bookmark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (after, end) = text.split_once('.').map_or((text, None), |(it, end)| (it, Some(end)));
        let (after, end): (Cursor, _) = (after.parse()?, end.map(Cursor::from_str).transpose()?);
        if after.is_an_exports() {
            return Err(Error::Refused(
                "a history cannot continue an export; give it a time".into(),
            ));
        }
        Ok(Self { after, end: end.map(|end| (end.timeline, end.tick().previous())) })
    }
}

/// A page that is being made.
struct Reader {
    source: Source,
    key: Key,
    since_ms: u64,
    /// It has all up to here.
    cursor: Cursor,
    lines: Vec<Line>,
    /// Those since the last gap, which are yet to become lines.
    steps: Vec<Step>,
    lines_left: usize,
    bytes_left: usize,
}

pub(crate) async fn page(
    shell: &Shell,
    key: Key,
    (after, times): (Option<Bookmark>, Times),
    lines_left: usize,
) -> Result<Page, Problem> {
    let mut source = Source::open(shell).await?;
    source.end = after.and_then(|it| it.end).map_or(source.end, |end| end.min(source.end));
    let after = after.map(|it| it.after);
    let (cursor, since_ms) = (source.start(after, times).await?, times.since_ms.unwrap_or(0));
    source.replaced.map_or(Ok(()), |it| it.check_has((cursor.timeline, cursor.tick())))?;
    let (lines, steps, bytes_left) = (Vec::new(), Vec::new(), PAGE_BYTES);
    let mut reader = Reader { source, key, since_ms, cursor, lines, steps, lines_left, bytes_left };
    loop {
        reader.read_kept(times.until_ms).await?;
        if reader.is_full() || reader.source.is_whole_until(times.until_ms) {
            break;
        }
        reader.source.await_more(shell).await?;
    }
    reader.flush().await?;
    let (timeline, last) = reader.source.end;
    let next =
        reader.is_full().then(|| format!("{}.{}", reader.cursor, Cursor::after(timeline, last)));
    if let Some(End { alone_until_ms, .. }) = reader.source.replaced
        && next.is_none()
        && times.until_ms > alone_until_ms
    {
        let until_ms = times.until_ms.min(reader.source.wall_ms).max(alone_until_ms);
        reader.note_gap(reader.cursor, [alone_until_ms, until_ms], REPLACED).await?;
    }
    Ok(Page { lines: reader.lines, next })
}

impl Reader {
    fn is_full(&self) -> bool {
        self.lines_left == 0 || self.bytes_left == 0
    }

    async fn read_kept(&mut self, until_ms: u64) -> Result<(), Problem> {
        let all = self.source.kept.clone();
        let place = all.iter().position(|kept| kept.timeline == self.cursor.timeline);
        let place = place.filter(|place| all[*place].first.0 < self.cursor.tick());
        let mut left = all[place.ok_or_else(|| not_kept(&all))?..].iter().peekable();
        while let Some(kept) = left.next() {
            let last = match until_ms {
                u64::MAX => kept.last.0,
                _ => self.source.archive.cut_at(kept, until_ms).await?,
            };
            let (timeline, end) = self.source.end;
            self.read_through(if kept.timeline == timeline { last.min(end) } else { last }).await?;
            let is_over = kept.last.1 > until_ms || (kept.timeline, last) >= (timeline, end);
            let Some(next) = left.peek().filter(|_| !self.is_full() && !is_over) else { break };
            let after = Cursor::after(next.timeline, next.first.0);
            self.note_gap(after, [kept.last.1, next.first.1], &next.reason).await?;
        }
        Ok(())
    }

    async fn read_through(&mut self, last: Tick) -> Result<(), Error> {
        let (archive, timeline) = (self.source.archive.clone(), self.cursor.timeline);
        let mut visits = archive.visits(timeline, [self.cursor.tick(), last], self.key.clone());
        while !self.is_full() {
            let Some(Visit { tick, found }) = visits.try_next().await? else {
                self.cursor = self.cursor.max(Cursor::after(timeline, last));
                break;
            };
            let taken = async { self.take(tick, found?).await };
            match taken.await {
                Err(loss) if loss.is_loss() => {
                    archive.identity().await?;
                    let from = self.date_near(tick.previous(), |it| it.whole_ms);
                    let to = self.date_near(tick, |it| it.unix_ms);
                    let times = [from.await?, to.await?];
                    self.note_gap(Cursor::after(timeline, tick), times, &loss.to_string()).await?;
                }
                taken => taken?,
            }
        }
        Ok(())
    }

    /// That of a cut, or if that is lost a reckoning from the timeline's last.
    async fn date_near(&self, tick: Tick, time: fn(Dating) -> u64) -> Result<u64, Error> {
        let timeline = self.cursor.timeline;
        let stored = self.source.archive.dating(timeline, tick).await;
        let kept = self.source.kept.iter().find(|kept| kept.timeline == timeline);
        let (last, last_ms) = kept.map(|kept| kept.last).unwrap_or_default();
        let reckoned_ms = last_ms.saturating_sub(last.end_ms().saturating_sub(tick.end_ms()));
        Ok(unless_lost(stored)?.map_or(reckoned_ms, time))
    }

    async fn take(
        &mut self,
        tick: Tick,
        (unix_ms, transactions): (u64, Vec<(Cursor, Transaction)>),
    ) -> Result<(), Error> {
        let mut writes = transactions.iter().flat_map(|(_, transaction)| &transaction.writes);
        let mut before = StoredCut::default();
        if writes.any(|write| write.total_of().is_some()) {
            before =
                self.source.archive.get(self.cursor.timeline, Name::Cut(tick.previous())).await?;
        }
        for (cursor, mut transaction) in transactions {
            before.totals.resolve(&mut transaction);
            let sizes = transaction.changes().map(|(_, edit)| edit.size_bytes());
            let has_aborted = || transaction.abort().is_some_and(|it| it.keys.contains(&self.key));
            let Some(bytes) = sizes.reduce(|one, other| one + other).or(has_aborted().then_some(0))
            else {
                continue;
            };
            // A time that is yet to come is after the last cut, and perhaps after the next.
            let is_due = cursor > self.cursor && unix_ms >= self.since_ms;
            self.steps.push(Step { cursor, unix_ms, transaction, is_due });
            if is_due {
                (self.cursor, self.lines_left) = (cursor, self.lines_left - 1);
                self.bytes_left = self.bytes_left.saturating_sub(bytes);
            }
            if self.is_full() {
                break;
            }
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Error> {
        let steps = mem::take(&mut self.steps);
        if let Some(Step { cursor, .. }) = steps.first() {
            let before = self.source.past((cursor.timeline, cursor.tick().previous()));
            self.lines.extend(lines::of(&before, &self.key, steps).await?);
        }
        Ok(())
    }

    async fn note_gap(
        &mut self,
        after: Cursor,
        times: [u64; 2],
        reason: &str,
    ) -> Result<(), Error> {
        self.flush().await?;
        let [from, to] = times.map(spelled_time);
        let gap = Some(Gap { from, to, reason: reason.to_owned() });
        self.lines.push(Line { cursor: after.to_string(), gap, ..Line::default() });
        (self.cursor, self.lines_left) = (after, self.lines_left - 1);
        Ok(())
    }
}

/// What the key held at the last cut that is dated by `at_ms`, less a value that had expired by then.
pub(crate) async fn value_at(shell: &Shell, key: Key, at_ms: u64) -> Result<PastValue, Problem> {
    let refused = |message: String| Err(Problem::new(Code::BadRequest, message));
    let mut source = Source::open(shell).await?;
    if at_ms > source.wall_ms.saturating_add(CLOCK_LEAD_MS_MAX) {
        return refused(format!(
            "that time is yet to come; it is {}",
            spelled_time(source.wall_ms)
        ));
    }
    source.replaced.map_or(Ok(()), |it| it.check_was_alone(at_ms))?;
    while !source.is_whole_until(at_ms) {
        source.await_more(shell).await?;
    }
    let place = source.kept.iter().rposition(|kept| kept.first.1 <= at_ms);
    let later = &source.kept[place.ok_or_else(|| not_kept(&source.kept))?..];
    let kept = &later[0];
    if kept.last.1 < at_ms && later.len() > 1 {
        let [from, to] = [kept.last.1, later[1].first.1].map(spelled_time);
        return refused(format!("the archive has a gap from {from} to {to}; choose another time"));
    }
    let tick = source.archive.cut_at(kept, at_ms).await?;
    match source.past((kept.timeline, tick)).value(&key).await? {
        None => refused(
            "the archive had no base yet at that time; see `leaseflow archive status`".into(),
        ),
        Some(Some(root)) if is_collection(&root) => {
            refused("that key was a collection then; read its history instead".into())
        }
        Some(value) => {
            let StoredCut { cut, .. } = source.archive.get(kept.timeline, Name::Cut(tick)).await?;
            let held = lines::held(value.as_deref().filter(|it| is_unexpired(it, at_ms)));
            Ok(PastValue { at: spelled_time(cut.unix_ms), held })
        }
    }
}
