//! The transactions that have some marks, a cut at a time.
//!
//! A span says which blocks to read. With no span, or one that does not hold, the cut's segments are
//! searched for them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use leaseflow_protocol::Key;
use leaseflow_protocol::feed::{Meaning, Transaction, Write};
use leaseflow_protocol::time::{Tick, Timeline};
use xxhash_rust::xxh3::xxh3_64;

use super::marks::{self, Mark, pass_transaction};
use super::span::Site;
use crate::error::Error;
use crate::feed::Cursor;
use crate::layout::{Name, PERIOD_TICKS, StoredCut};
use crate::objects::{Archive, decode};
use crate::packing;
use crate::threads::aside;

const REQUESTS_AT_ONCE: usize = 32;
/// A cut with more than this in its blocks is not read until it is asked for.
const AHEAD_BYTES_MAX: u64 = 1 << 20;

/// What one cut has of some keys.
#[derive(Debug)]
pub struct Visit {
    /// Which.
    pub tick: Tick,
    /// Its date, and its transactions in the feed's order. Or else what it has lost.
    pub found: Result<(u64, Vec<(Cursor, Transaction)>), Error>,
}

/// Some cuts, and the span that has them, if any.
type Leg = ([Tick; 2], Option<Name>);

/// A cut that may have some of the marks.
enum Stop {
    Unsearched(Tick),
    Unread(Tick, Vec<Site>),
    Read(Visit),
}

pub(super) struct Trail {
    pub(super) archive: Archive,
    pub(super) timeline: Timeline,
    pub(super) marks: BTreeSet<Mark>,
    /// Drops from a transaction whatever is not wanted.
    pub(super) trim: Box<dyn Fn(&mut Transaction) + Send + Sync>,
    pub(super) is_backwards: bool,
}

impl Archive {
    /// The cuts from `first` through `last` that may have changed a user's key, or aborted over it.
    /// A transaction has nothing of other keys.
    pub fn visits(
        &self,
        timeline: Timeline,
        ticks: [Tick; 2],
        key: Key,
    ) -> BoxStream<'static, Result<Visit, Error>> {
        let marks = [marks::written(&key), marks::concerned(&key)].into();
        let trim = Box::new(move |transaction: &mut Transaction| {
            let is_wanted = |it: &Write| it.key == key || it.total_of() == Some(key.name());
            transaction.writes.retain_mut(|write| {
                let is_outcome = write.meaning == Meaning::Outcome;
                write.value.take_if(|_| is_outcome);
                is_outcome || is_wanted(write)
            });
            transaction.explained.retain(|change| change.key == key || change.is_note());
        });
        Trail { archive: self.clone(), timeline, marks, trim, is_backwards: false }.follow(ticks)
    }
}

impl Trail {
    pub(super) fn follow(self, ticks: [Tick; 2]) -> BoxStream<'static, Result<Visit, Error>> {
        let periods = ticks[0].0 / PERIOD_TICKS..=ticks[1].0 / PERIOD_TICKS;
        let periods = self.in_order(periods.filter(|_| ticks[0] <= ticks[1]).collect());
        let trail = Arc::new(self);
        let [listing, looking, reading, finishing] = [(); 4].map(|()| trail.clone());
        stream::iter(periods)
            .map(move |period| apart(listing.clone().legs(period, ticks)))
            .buffered(REQUESTS_AT_ONCE)
            .map_ok(|legs| stream::iter(legs).map(Ok))
            .try_flatten()
            .map_ok(move |leg| apart(looking.clone().stops(leg)))
            .try_buffered(REQUESTS_AT_ONCE)
            .map_ok(|stops| stream::iter(stops).map(Ok))
            .try_flatten()
            .map_ok(move |stop| apart(reading.clone().advance(stop, AHEAD_BYTES_MAX)))
            .try_buffered(REQUESTS_AT_ONCE)
            .try_filter_map(move |stop| finishing.clone().finish(stop))
            .boxed()
    }

    fn in_order<T>(&self, mut items: Vec<T>) -> Vec<T> {
        if self.is_backwards {
            items.reverse();
        }
        items
    }

    async fn legs(self: Arc<Self>, period: u64, ticks: [Tick; 2]) -> Result<Vec<Leg>, Error> {
        let mut next = ticks[0].max(Tick(period * PERIOD_TICKS));
        let last = ticks[1].min(Tick((period + 1) * PERIOD_TICKS - 1));
        let mut legs = Vec::new();
        for ([start, end], name) in self.archive.spans_in(self.timeline, period).await? {
            legs.push(([next, last.min(start.previous())], None));
            legs.push(([next.max(start), last.min(end)], Some(name)));
            next = next.max(end.next());
        }
        legs.push(([next, last], None));
        legs.retain(|([first, last], _)| first <= last);
        Ok(self.in_order(legs))
    }

    async fn stops(self: Arc<Self>, ([first, last], span): Leg) -> Result<Vec<Stop>, Error> {
        // A span that is cut short fails as an archive that is out of reach does. The segments tell which.
        if let Some(span) = span
            && let Ok(mut sites) =
                self.archive.sites_in(span.path(self.timeline), &self.marks).await
        {
            sites.retain(|site| (first..=last).contains(&site.tick));
            let cuts = sites.chunk_by(|one, other| one.tick == other.tick);
            return Ok(self.in_order(cuts.map(|it| Stop::Unread(it[0].tick, it.into())).collect()));
        }
        Ok(self.in_order((first.0..=last.0).map(|tick| Stop::Unsearched(Tick(tick))).collect()))
    }

    async fn finish(self: Arc<Self>, stop: Option<Stop>) -> Result<Option<Visit>, Error> {
        let stop = match stop {
            Some(stop @ Stop::Unread(..)) => apart(self.advance(stop, u64::MAX)).await?,
            stop => stop,
        };
        Ok(stop.map(|stop| match stop {
            Stop::Read(visit) => visit,
            _ => unreachable!("with no bound on its bytes, a cut is read"),
        }))
    }

    /// Reads the cut, unless that is more than `bytes_max`. `None` if it has none of the marks.
    async fn advance(self: Arc<Self>, stop: Stop, bytes_max: u64) -> Result<Option<Stop>, Error> {
        let (tick, mut known) = match stop {
            Stop::Unsearched(tick) => (tick, None),
            Stop::Unread(tick, sites) => (tick, Some(sites)),
            read @ Stop::Read(_) => return Ok(Some(read)),
        };
        let found = loop {
            let is_searched = known.is_none();
            let sites = match known.take() {
                Some(sites) => sites,
                None => match self.search(tick).await {
                    Ok(sites) => sites,
                    Err(error) => break Err(error),
                },
            };
            if sites.is_empty() {
                return Ok(None);
            } else if sites.iter().map(|site| site.unpacked_bytes).sum::<u64>() > bytes_max {
                return Ok(Some(Stop::Unread(tick, sites)));
            }
            match self.read(tick, sites).await {
                // Whoever recovers a tenure may have written the segment again, with other blocks.
                Err(_) if !is_searched => {}
                read => break read,
            }
        };
        match found {
            Err(error) if !error.is_loss() => Err(error),
            found => Ok(Some(Stop::Read(Visit { tick, found }))),
        }
    }

    async fn search(self: &Arc<Self>, tick: Tick) -> Result<Vec<Site>, Error> {
        let StoredCut { cut, .. } = self.archive.get(self.timeline, Name::Cut(tick)).await?;
        let trail = self.clone();
        let note = move |block: &[u8]| {
            let mut has_any = false;
            let count = trail.each_marked(block, |_, _| {
                has_any = true;
                Some(())
            })?;
            Some((count, has_any))
        };
        let blocks = self.archive.blocks((self.timeline, tick), cut.tenures, 0, note).await?;
        let mut sites = Vec::new();
        for segment in blocks.chunk_by(|one, other| one.0.tenure == other.0.tenure) {
            let mut preceding = 0;
            for (block, (count, has_any)) in segment {
                let (tenure, range, hash) = (block.tenure, block.range.clone(), block.hash);
                let unpacked_bytes = block.unpacked_bytes as u64;
                sites.extend(has_any.then_some(Site {
                    tick,
                    tenure,
                    range,
                    hash,
                    unpacked_bytes,
                    preceding,
                }));
                preceding += count;
            }
        }
        Ok(sites)
    }

    /// Gives `take` the bytes of each transaction that has a mark, and its number from 1. Counts them all.
    fn each_marked(
        &self,
        block: &[u8],
        mut take: impl FnMut(u64, &[u8]) -> Option<()>,
    ) -> Option<u64> {
        let (items, mut count) = (packing::items_of(block)?, 0);
        let mut rest = &items[..];
        while !rest.is_empty() {
            let (transaction, mut is_marked) = (rest, false);
            pass_transaction(&mut rest, |mark| is_marked |= self.marks.contains(&mark))?;
            count += 1;
            if is_marked {
                take(count, transaction)?;
            }
        }
        Some(count)
    }

    async fn read(
        self: &Arc<Self>,
        tick: Tick,
        sites: Vec<Site>,
    ) -> Result<(u64, Vec<(Cursor, Transaction)>), Error> {
        let blocks = stream::iter(sites).map(|site| self.clone().read_block(site));
        let blocks = blocks.buffered(REQUESTS_AT_ONCE).try_concat();
        let cut = self.archive.get::<StoredCut>(self.timeline, Name::Cut(tick));
        let (stored, mut transactions) = futures::future::try_join(cut, blocks).await?;
        transactions.sort_by_key(|(cursor, _)| *cursor);
        Ok((stored.cut.unix_ms, transactions))
    }

    async fn read_block(self: Arc<Self>, site: Site) -> Result<Vec<(Cursor, Transaction)>, Error> {
        let path = Name::Segment(site.tick, site.tenure).path(self.timeline);
        let bytes = self.archive.range(&path, site.range.clone()).await?;
        let damaged = Error::Damaged(format!("{}/{path}", self.archive.url));
        let read = move || {
            (xxh3_64(&bytes) == site.hash).then_some(())?;
            let mut found = Vec::new();
            self.each_marked(&bytes, |number, bytes| {
                let mut transaction: Transaction = postcard::from_bytes(bytes).ok()?;
                (self.trim)(&mut transaction);
                let place = (transaction.time, site.tenure.0.into(), site.preceding + number);
                found.push((Cursor::at(self.timeline, place), transaction));
                Some(())
            })?;
            Some(found)
        };
        decode(read).await?.ok_or(damaged)
    }
}

/// It goes on while its caller is busy with an earlier result, and so keeps no other reader waiting.
async fn apart<T: Send + 'static>(
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    aside(work).await?
}
