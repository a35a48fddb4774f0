//! Reading the change feed for a client, a few lines at a time.
//!
//! The store says how far the current timeline is written, so a cut before that which is missing is
//! an error. An earlier timeline ends at its last cut, and the line after that names the gap.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use leaseflow_archive::feed::{Cursor, Filter, Kept, Lines, Rest, gap_line, spelled_time};
use leaseflow_archive::{Archive, Error, Name, Start, StoredCut, unless_lost};
use leaseflow_protocol::SnapshotEpoch;
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use tokio::time::{Instant, sleep, timeout};

use super::history::Times;
use super::progress::{POLL_INTERVAL, current, tell};
use super::replaced::End;
use crate::clients::budget::{Loan, Purpose, RETRY_INTERVAL};
use crate::clients::connection::Connection;
use crate::clock::unix_ms;
use crate::shell::Shell;

/// A reader that does not follow gives up if there is no new cut for this long.
const STALL_MAX: Duration = Duration::from_secs(30);
/// The feed then breaks off, so that its reader can go on at a worker that reaches the store.
const STORE_SILENCE_MAX: Duration = Duration::from_secs(10);
/// A reader may have this much of lines in hand whatever the others do.
const OWN_BYTES: usize = 4 << 20;
/// For all that readers have beyond that. Making them takes a few times as much.
const LINES_BYTES_MAX: usize = 96 << 20;

pub(crate) struct Reader {
    shell: Arc<Shell>,
    archive: Archive,
    url: String,
    cursor: Cursor,
    filter: Filter,
    /// It ends with the first cut from this one on.
    end: Option<(Timeline, Tick)>,
    /// And before the first that is dated later than wanted. It passes over those dated earlier.
    times: Times,
    is_over: bool,
    cuts: BoxStream<'static, Result<Box<Lines>, Error>>,
    /// The rest of the cut that has been begun.
    cut: Option<Box<Lines>>,
    /// Of the last cut that was begun.
    date_ms: u64,
    /// The rest of the commits in the gap that it has come to, once it has looked for those.
    leftovers: Option<BoxStream<'static, Result<Vec<u8>, Error>>>,
    /// For the lines that were last given, until more are asked for.
    loan: Loan,
}

pub(super) fn if_on(archiving: Option<Archiving>) -> Result<Archiving, Problem> {
    let advice =
        "the archive is off, so there is no feed or history; run `leaseflow archive start`";
    archiving.ok_or_else(|| Problem::new(Code::BadRequest, advice))
}

/// The refusal of a time or a cursor that is before all of `kept`.
pub(super) fn not_kept(kept: &[Kept]) -> Problem {
    not_kept_before(kept.first().map_or_else(unix_ms, |oldest| oldest.first.1))
}

fn not_kept_before(earliest_ms: u64) -> Problem {
    let earliest = spelled_time(earliest_ms);
    let message = format!("the archive does not go back that far; its earliest time is {earliest}");
    Problem::new(Code::CursorExpired, message)
}

/// The place before the first cut that is dated from `since_ms` on, or else the end.
async fn cursor_since(shell: &Shell, archive: &Archive, since_ms: u64) -> Result<Cursor, Problem> {
    loop {
        let Progress { archiving, written, .. } = current(shell).await;
        let kept = archive.kept((if_on(archiving)?.timeline, written)).await?;
        if !kept.is_empty() {
            return archive.cursor_since(&kept, since_ms).await?.ok_or_else(|| not_kept(&kept));
        }
        archive.identity().await?;
        sleep(POLL_INTERVAL).await;
    }
}

impl Reader {
    /// `None` if what follows `after` is no longer kept.
    pub(crate) async fn open(
        shell: Arc<Shell>,
        connection: &Arc<Connection>,
        (after, times): (Option<Cursor>, Times),
        filter: Filter,
        follows: bool,
    ) -> Result<Option<Self>, Problem> {
        let now = if_on(current(&shell).await.archiving)?;
        let archive = shell.uploads.open(&now).await?;
        let cursor = match after {
            Some(cursor) => {
                let start: Option<Start> = archive.find(cursor.timeline, Name::Start).await?;
                if start.is_none_or(|start| cursor.tick() <= start.first) {
                    // Or the folder may only be missing from this machine.
                    return Ok(Archive::open_as(&now.url, &now.owner).await.map(|_| None)?);
                } else if cursor.timeline == now.timeline && cursor.tick() > now.tick_max() {
                    return Err(Problem::new(
                        Code::BadRequest,
                        "this feed has never given that cursor",
                    ));
                }
                cursor
            }
            None if let Some(since_ms) = times.since_ms => {
                cursor_since(&shell, &archive, since_ms).await?
            }
            None => loop {
                match timeline_after(&archive, Timeline(0)).await? {
                    Some((.., first_ms)) if times.until_ms < first_ms => {
                        return Err(not_kept_before(first_ms));
                    }
                    Some((timeline, start, _)) => break Cursor::after(timeline, start.first),
                    None => sleep(POLL_INTERVAL).await,
                }
            },
        };
        let replaced = End::of(&shell, &archive).await?;
        replaced.map_or(Ok(()), |it| it.check_has((cursor.timeline, cursor.tick())))?;
        let last = replaced.and_then(|it| it.last).unwrap_or((now.timeline, now.tick_max()));
        let (end, cuts) = ((!follows).then_some(last), stream::empty().boxed());
        let (cut, loan) = (None, shell.limits.feed_lines.lend(connection, Purpose::Stream));
        let (url, is_over, leftovers) = (now.url, false, None);
        Ok(Some(Self {
            shell,
            archive,
            url,
            cursor,
            filter,
            end,
            times,
            is_over,
            cuts,
            cut,
            date_ms: 0,
            leftovers,
            loan,
        }))
    }

    /// Some whole lines, unless it has ended.
    pub(crate) async fn next(&mut self) -> Result<Option<Vec<u8>>, Problem> {
        let began = Instant::now();
        while !self.is_over {
            if let Some(lines) = self.at_hand().await? {
                return Ok(Some(lines));
            } else if self.end.is_some() && began.elapsed() > STALL_MAX {
                return Err(Problem::new(
                    Code::Timeout,
                    "the archive is behind; see `leaseflow archive status`",
                ));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }

    /// The same, unless it would have to wait for a cut.
    pub(crate) async fn at_hand(&mut self) -> Result<Option<Vec<u8>>, Problem> {
        let (timeline, tick) = (self.cursor.timeline, self.cursor.tick());
        loop {
            let cut = match self.step().await {
                Err(hole @ (Error::Missing(_) | Error::Damaged(_))) => {
                    // It ends its timeline once the keeper finds it, and is then a gap like any other.
                    return Ok(Some(self.cross_gap().await?.ok_or(hole)?));
                }
                cut => cut?,
            };
            self.check_is_up_to_date().await?;
            if let Some((lines, rest)) = cut {
                match rest {
                    Rest::More(cut) => self.cut = Some(cut),
                    Rest::After(cursor) => {
                        self.is_over = self.end.is_some_and(|end| (timeline, tick) >= end);
                        self.cursor = cursor;
                    }
                }
                return Ok(Some(lines));
            } else if self.is_over {
                return Ok(None);
            }
            let progress = timeout(STORE_SILENCE_MAX, tell(&self.shell, ArchiveRequest::Status));
            let late =
                |_| Problem::new(Code::Timeout, "the store did not answer; check its status");
            let Progress { archiving, written, .. } = progress.await.map_err(late)?;
            let now = if_on(archiving.filter(|now| now.url == self.url))?;
            let has_ended = now.timeline != timeline;
            let last = if has_ended { self.archive.last_tick(timeline).await? } else { written };
            let Some(last) = last.filter(|last| *last >= self.cursor.tick()) else {
                return if has_ended { self.leave_timeline().await } else { Ok(None) };
            };
            self.cuts = self.archive.feed(self.cursor, last, self.filter.clone()).fuse().boxed();
        }
    }

    /// A follower takes each cut for the present, so it gets none that a standby may have outrun.
    async fn check_is_up_to_date(&mut self) -> Result<(), Problem> {
        if self.end.is_none()
            && let Some(end) = End::of(&self.shell, &self.archive).await?
        {
            end.check_has((self.cursor.timeline, self.cursor.tick()))?;
            end.check_was_alone(self.date_ms)?;
        }
        Ok(())
    }

    async fn step(&mut self) -> Result<Option<(Vec<u8>, Rest)>, Error> {
        self.loan.resize(0, LINES_BYTES_MAX);
        let cut = match self.cut.take() {
            None => self.next_cut().await?,
            begun => begun,
        };
        let Some(cut) = cut else { return Ok(None) };
        self.date_ms = cut.unix_ms;
        if self.times.since_ms.is_some_and(|since_ms| cut.unix_ms < since_ms) {
            // That time was yet to come.
            let after = Cursor::after(self.cursor.timeline, self.cursor.tick());
            return Ok(Some((vec![b'\n'], Rest::After(after))));
        }
        self.times.since_ms = None;
        let bytes = cut.step_bytes().saturating_sub(OWN_BYTES).min(LINES_BYTES_MAX);
        while !self.loan.resize(bytes, LINES_BYTES_MAX) {
            sleep(RETRY_INTERVAL).await;
        }
        cut.step().await.map(Some)
    }

    /// The next that is at hand, and dated by the last time that is wanted. It fails if a later one may
    /// have commits from well before that time.
    async fn next_cut(&mut self) -> Result<Option<Box<Lines>>, Error> {
        while let Some(cut) = self.cuts.next().await.transpose()? {
            let (timeline, tick) = (self.cursor.timeline, self.cursor.tick());
            let until_ms = self.times.until_ms;
            if cut.unix_ms <= until_ms {
                return Ok(Some(cut));
            } else if self
                .archive
                .check_stands_for(timeline, [tick.previous(), tick], until_ms)
                .await?
            {
                self.is_over = true;
                break;
            }
            self.cursor = Cursor::after(timeline, tick);
        }
        Ok(None)
    }

    /// A primary that was replaced first gives what it has of the gap, which its standby lacks. A follower
    /// gets none of that, since it would take them for commits that stand.
    async fn leave_timeline(&mut self) -> Result<Option<Vec<u8>>, Problem> {
        let view = self.shell.standing.borrow().view.clone();
        if self.leftovers.is_none() && view.is_replaced() && self.end.is_some() {
            let next = timeline_after(&self.archive, self.cursor.timeline).await?;
            // Until then some are only in the journals of tenures that have ended.
            let Some((_, start, first_ms)) = next.filter(|_| view.unarchived.is_empty()) else {
                return Ok(None);
            };
            if first_ms <= self.times.until_ms {
                let (first, filter) = ((start.first, first_ms), self.filter.clone());
                self.leftovers = Some(self.archive.leftovers(self.cursor, first, filter).await?);
            }
        }
        if let Some(leftovers) = &mut self.leftovers
            && let Some(lines) = leftovers.next().await
        {
            return Ok(Some(lines?));
        }
        self.leftovers = None;
        self.cross_gap().await
    }

    async fn cross_gap(&mut self) -> Result<Option<Vec<u8>>, Problem> {
        // A leftover's cursor is past the last cut.
        let last = self.archive.last_tick(self.cursor.timeline).await?.unwrap_or_default();
        let before = last.min(self.cursor.tick().previous());
        let before = unless_lost(self.archive.dating(self.cursor.timeline, before).await)?;
        let from_ms = before.map_or(0, |it| it.whole_ms);
        let next = timeline_after(&self.archive, self.cursor.timeline).await?;
        Ok(next.map(|(timeline, Start { first, reason }, to_ms)| {
            (self.cursor, self.cuts) = (Cursor::after(timeline, first), stream::empty().boxed());
            gap_line(self.cursor, (from_ms, to_ms), &reason)
        }))
    }
}

/// The next that has any cut, with the time of its first.
async fn timeline_after(
    archive: &Archive,
    last: Timeline,
) -> Result<Option<(Timeline, Start, u64)>, Problem> {
    for timeline in archive.timelines().await? {
        if timeline > last && archive.last_tick(timeline).await?.is_some() {
            let start: Start = archive.get(timeline, Name::Start).await?;
            // It is being dropped.
            if start.first < Tick(u64::MAX) {
                let first_ms = time_of(archive, timeline, start.first).await?;
                return Ok(Some((timeline, start, first_ms.unwrap_or_else(unix_ms))));
            }
        }
    }
    Ok(None)
}

/// `None` if that cut is lost. The gap is then only given as wider than it is.
async fn time_of(archive: &Archive, timeline: Timeline, tick: Tick) -> Result<Option<u64>, Error> {
    match archive.get(timeline, Name::Cut(tick)).await {
        Ok(StoredCut { cut, .. }) => Ok(Some(cut.unix_ms)),
        Err(Error::Missing(_) | Error::Damaged(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Where the feed stands. Call it before an export's snapshot is opened.
pub(crate) async fn before_export(shell: &Shell) -> Result<Cursor, Problem> {
    loop {
        let Progress { archiving, written, .. } = current(shell).await;
        if let (Archiving { timeline, .. }, Some(written)) = (if_on(archiving)?, written) {
            return Ok(Cursor::after(timeline, written));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The cursor that continues an export exactly. Call it once every tenure has entered `snapshot`.
pub(crate) async fn after_export(
    shell: &Shell,
    before: Cursor,
    snapshot: SnapshotEpoch,
) -> Result<Cursor, Problem> {
    let now = if_on(current(shell).await.archiving)?;
    if now.timeline != before.timeline {
        return Err(Problem::new(Code::Unavailable, "the archive has just had a gap; try again"));
    }
    Ok(before.without(snapshot, now.tick_max()))
}
