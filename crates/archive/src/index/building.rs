//! Making spans, on a core that nothing else wants.

use std::mem;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::time::{Tick, Timeline};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::marks::{Mark, pass_transaction};
use super::span::{self, Entry, Site};
use crate::error::{Error, unless_lost};
use crate::layout::{Name, PERIOD_TICKS, StoredCut};
use crate::objects::Archive;
use crate::packing::{self, CHECKSUM_BYTES, HEAD_BYTES};
use crate::place::{Copies, Place};
use crate::spare_time::SpareTime;
use crate::threads::{aside, compute};

/// A span ends with the cut that brings it to this many, which is about 600,000 payments.
const ENTRIES_MAX: usize = 3 << 20;
/// About 25,000 payments a second. Indexing takes 1 µs of each, which shows in the tail at far more.
const LIGHT_CUT_BYTES_MAX: u64 = 2 << 20;
/// An empty object, which says that a history has been asked for.
const WANTED: &str = "index-wanted";
const SEGMENTS_AT_ONCE: usize = 4;
/// Of a segment's blocks, as they are compressed, in one turn of the idle thread.
const BATCH_BYTES: usize = 1 << 20;

/// It has its own idle thread, since a segment must not wait behind it.
static SPARE_TIME: LazyLock<SpareTime> = LazyLock::new(SpareTime::new);
const PATIENCE: Duration = Duration::from_secs(10);

/// Blocks, each with its marks.
type Marked = Vec<(Site, Vec<Mark>)>;

/// A span that is being made.
pub struct Indexer {
    archive: Archive,
    timeline: Timeline,
    first: Tick,
    /// It has every block from `first` until this cut.
    next: Tick,
    entries: Vec<Entry>,
    sites: Vec<Site>,
    /// Whether the last cut was not light.
    is_busy: bool,
}

impl Indexer {
    /// One that begins with the cut `first`.
    pub fn new(archive: Archive, timeline: Timeline, first: Tick) -> Self {
        let (entries, sites, is_busy) = Default::default();
        Self { archive, timeline, first, next: first, entries, sites, is_busy }
    }

    /// Takes in the cuts through `last`, which must have been written. It writes each span that is
    /// full. A cut that has lost anything is in none, so that its readers find that loss.
    ///
    /// It gives false, and takes no more, once the cuts are busy, unless the index is wanted.
    pub async fn add_through(&mut self, last: Tick) -> Result<bool, Error> {
        while self.next <= last {
            // A quiet cluster is spared the requests.
            let is_due = self.next == self.first || self.is_busy;
            if is_due && !self.archive.is_worth_indexing(self.timeline, self.next).await? {
                return Ok(false);
            }
            let read = self.archive.clone().mark_cut(self.timeline, self.next);
            let Some(blocks) = unless_lost(aside(read).await?)? else {
                self.archive.identity().await?;
                self.write().await?;
                (self.first, self.next) = (self.next.next(), self.next.next());
                continue;
            };
            let bytes = blocks.iter().map(|(site, _)| site.range.end - site.range.start);
            self.is_busy = bytes.sum::<u64>() > LIGHT_CUT_BYTES_MAX;
            for (site, marks) in blocks {
                let block = self.sites.len() as Entry;
                self.entries.extend(marks.iter().map(|it| Entry::from(*it) << u32::BITS | block));
                self.sites.push(site);
            }
            self.next = self.next.next();
            if self.entries.len() >= ENTRIES_MAX || self.next.0.is_multiple_of(PERIOD_TICKS) {
                self.write().await?;
            }
        }
        Ok(true)
    }

    /// Writes what it has as a span, and begins the next.
    pub async fn write(&mut self) -> Result<(), Error> {
        let first = mem::replace(&mut self.first, self.next);
        if first == self.next {
            return Ok(());
        }
        let path = Name::Span(first, self.next.previous()).path(self.timeline);
        let all = Arc::new((mem::take(&mut self.entries), mem::take(&mut self.sites)));
        let seed = self.archive.seed(&path);
        let encode = move |_: &_| span::encode(&all.0, &all.1, seed);
        let span = compute(move || SPARE_TIME.run(PATIENCE, encode)).await?;
        self.archive.put_packed(path, span, Copies::One).await
    }
}

impl Archive {
    /// Has busy times indexed too, from now on.
    pub async fn want_index(&self) -> Result<(), Error> {
        match self.is_index_wanted().await? {
            true => Ok(()),
            false => self.put_at(WANTED.into(), [(); 0], Copies::One).await,
        }
    }

    /// Whether that has been asked.
    pub async fn is_index_wanted(&self) -> Result<bool, Error> {
        Ok(self.bytes(WANTED.into()).await?.is_some())
    }

    /// Whether a cut is to be indexed: it is light, by one of its segments, or the index is wanted.
    async fn is_worth_indexing(&self, timeline: Timeline, tick: Tick) -> Result<bool, Error> {
        let stored = unless_lost(self.get::<StoredCut>(timeline, Name::Cut(tick)).await)?;
        let tenures = stored.unwrap_or_default().cut.tenures;
        let Some(tenure) = tenures.iter().nth(tick.0 as usize % tenures.len().max(1)) else {
            return Ok(true);
        };
        let path = Name::Segment(tick, *tenure).path(timeline);
        let size = |place: Arc<Place>| {
            let path = path.clone();
            async move { Ok(place.download(path, None).await?.map_or(0, |it| it.size_bytes)) }
        };
        let is_light = self.patiently(size).await? * tenures.len() as u64 <= LIGHT_CUT_BYTES_MAX;
        Ok(is_light || self.is_index_wanted().await?)
    }

    /// The runs of cuts from `first` through `last`, in one period, that no span has.
    pub async fn unindexed(
        &self,
        timeline: Timeline,
        [mut first, last]: [Tick; 2],
    ) -> Result<Vec<[Tick; 2]>, Error> {
        let mut holes = Vec::new();
        for ([start, end], _) in self.spans_in(timeline, first.0 / PERIOD_TICKS).await? {
            if first < start {
                holes.push([first, last.min(start.previous())]);
            }
            first = first.max(end.next());
        }
        holes.push([first, last]);
        holes.retain(|[first, last]| first <= last);
        Ok(holes)
    }

    async fn mark_cut(self, timeline: Timeline, tick: Tick) -> Result<Marked, Error> {
        let StoredCut { cut, .. } = self.get(timeline, Name::Cut(tick)).await?;
        let mark = |tenure| self.clone().mark_segment(timeline, tick, tenure);
        stream::iter(cut.tenures).map(mark).buffered(SEGMENTS_AT_ONCE).try_concat().await
    }

    async fn mark_segment(
        self,
        timeline: Timeline,
        tick: Tick,
        tenure: Tenure,
    ) -> Result<Marked, Error> {
        let path = Name::Segment(tick, tenure).path(timeline);
        let (url, mut checksum) =
            (format!("{}/{path}", self.url), Xxh3::with_seed(self.seed(&path)));
        let place = self.place.clone();
        let download = self.place.threads.aside(async move { place.download(path, None).await });
        let mut download = download.await??.ok_or_else(|| Error::Missing(url.clone()))?;
        let damaged = || Error::Damaged(url.clone());
        let end = download.size_bytes.checked_sub(CHECKSUM_BYTES as u64).ok_or_else(damaged)?;
        let mut next = Site { tick, tenure, range: 0..0, hash: 0, unpacked_bytes: 0, preceding: 0 };
        let mut marked = Vec::new();
        while next.range.end < end {
            let (mut batch, left) = (Vec::new(), (end - next.range.end) as usize);
            batch.reserve(left.min(2 * BATCH_BYTES));
            while batch.len() < left.min(BATCH_BYTES) {
                let start = batch.len();
                download.fill(&mut batch, start + HEAD_BYTES).await?;
                let sizes = packing::sizes(&batch[start..]).filter(|it| start + it.0 <= left);
                download.fill(&mut batch, start + sizes.ok_or_else(damaged)?.0).await?;
            }
            checksum.update(&batch);
            let batch = Bytes::from(batch);
            let mark = move |_: &_| mark_blocks(&batch, next);
            let more;
            (more, next) =
                compute(move || SPARE_TIME.run(PATIENCE, mark)).await?.ok_or_else(damaged)?;
            marked.extend(more);
        }
        let mut stated = Vec::new();
        download.fill(&mut stated, CHECKSUM_BYTES).await?;
        (stated == checksum.digest().to_le_bytes()).then_some(marked).ok_or_else(damaged)
    }
}

/// `next` has the end of the block before these, and the count of the transactions so far. It is
/// given back as it is after them.
fn mark_blocks(mut blocks: &[u8], mut next: Site) -> Option<(Marked, Site)> {
    let mut marked = Vec::new();
    while !blocks.is_empty() {
        let block = blocks.split_off(..packing::sizes(blocks)?.0)?;
        let (items, mut marks) = (packing::items_of(block)?, Vec::new());
        next.range = next.range.end..next.range.end + block.len() as u64;
        let site =
            Site { hash: xxh3_64(block), unpacked_bytes: items.len() as u64, ..next.clone() };
        let mut items = &items[..];
        while !items.is_empty() {
            pass_transaction(&mut items, |mark| marks.push(mark))?;
            next.preceding += 1;
        }
        marked.push((site, marks));
    }
    Some((marked, next))
}
