//! A span's bytes, and looking marks up in them.
//!
//! A span is some [packed](crate::packing) parts, end to end, so each can be fetched and checked by
//! itself. Their checksums are seeded by the span's name and their own numbers.
//!
//! | Part | Has |
//! |---|---|
//! | The first | How many bits of a mark choose its bucket, and the length of each other part |
//! | One for each bucket | A [`Bucket`] |
//! | One for each [`SITES_PER_PART`] blocks | Their [`Site`]s, in the order of the log |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::time::{Tick, Timeline};
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::marks::Mark;
use crate::error::Error;
use crate::layout::{Name, PERIOD_TICKS, within};
use crate::objects::{Archive, decode};
use crate::packing::{self, CHECKSUM_BYTES};

const ENTRIES_PER_BUCKET: usize = 1024;
const BUCKET_BITS_MAX: u32 = 10;
const SITES_PER_PART: usize = 256;
/// The first request asks for this much, which has the first part, and all of a short span.
const FIRST_BYTES: u64 = 16 << 10;
const PARTS_AT_ONCE: usize = 8;

/// A mark, and below it the number of a block that has it.
pub(super) type Entry = u64;

/// Entries in order: how far each one's mark is above the last, and its block's number.
pub(crate) type Bucket = Vec<(Mark, u32)>;

/// Where a block is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Site {
    pub(super) tick: Tick,
    pub(super) tenure: Tenure,
    /// Within its segment.
    pub(super) range: Range<u64>,
    /// Of those bytes.
    pub(super) hash: u64,
    pub(super) unpacked_bytes: u64,
    /// How many of the segment's transactions are before it.
    pub(super) preceding: u64,
}

fn bucket_of(mark: Mark, bits: u32) -> usize {
    (u64::from(mark) >> (Mark::BITS - bits)) as usize
}

fn seed_of(part: usize, seed: u64) -> u64 {
    seed.wrapping_add(1 + part as u64)
}

pub(super) fn encode(entries: &[Entry], sites: &[Site], seed: u64) -> Vec<u8> {
    let bits = (entries.len() / ENTRIES_PER_BUCKET).max(1).ilog2().min(BUCKET_BITS_MAX);
    let mark_of = |entry: Entry| (entry >> u32::BITS) as Mark;
    let mut buckets = vec![Vec::new(); 1 << bits];
    entries.iter().for_each(|entry| buckets[bucket_of(mark_of(*entry), bits)].push(*entry));
    let mut parts = Vec::new();
    for mut entries in buckets {
        entries.sort_unstable();
        entries.dedup();
        let mut last = 0;
        let step = |it| (mark_of(it) - std::mem::replace(&mut last, mark_of(it)), it as u32);
        let bucket = Bucket::from_iter(entries.into_iter().map(step));
        parts.push(packing::pack([bucket], seed_of(parts.len(), seed)));
    }
    for sites in sites.chunks(SITES_PER_PART) {
        parts.push(packing::pack([sites], seed_of(parts.len(), seed)));
    }
    let lengths = Vec::from_iter(parts.iter().map(|part| part.len() as u32));
    parts.insert(0, packing::pack([(bits, lengths)], seed));
    parts.concat()
}

fn only<T: DeserializeOwned>(part: &[u8], seed: u64) -> Option<T> {
    let mut last = None;
    packing::unpack(packing::checked(part, seed)?, |item| last = Some(item)).and(last)
}

/// A span whose first part has been read.
struct Opened {
    archive: Archive,
    path: Path,
    first_bytes: Bytes,
    bits: u32,
    /// Where each later part begins, and where the last ends.
    starts: Vec<u64>,
}

impl Opened {
    fn damaged(archive: &Archive, path: &Path) -> Error {
        Error::Damaged(format!("{}/{path}", archive.url))
    }

    async fn new(archive: Archive, path: Path) -> Result<Self, Error> {
        let first_bytes = archive.range(&path, 0..FIRST_BYTES).await?;
        let read = || {
            let end = packing::sizes(&first_bytes)?.0 + CHECKSUM_BYTES;
            let (bits, lengths): (u32, Vec<u32>) =
                only(first_bytes.get(..end)?, archive.seed(&path))?;
            let mut starts = vec![end as u64];
            lengths.iter().for_each(|it| starts.push(starts[starts.len() - 1] + u64::from(*it)));
            (bits <= BUCKET_BITS_MAX).then_some((bits, starts))
        };
        let (bits, starts) = read().ok_or_else(|| Self::damaged(&archive, &path))?;
        Ok(Self { archive, path, first_bytes, bits, starts })
    }

    async fn part<T: DeserializeOwned + Send + 'static>(&self, number: usize) -> Result<T, Error> {
        let damaged = || Self::damaged(&self.archive, &self.path);
        let Some(&[start, end]) = self.starts.get(number..number + 2) else {
            return Err(damaged());
        };
        let bytes = match end as usize <= self.first_bytes.len() {
            true => self.first_bytes.slice(start as usize..end as usize),
            false => self.archive.range(&self.path, start..end).await?,
        };
        let seed = seed_of(number, self.archive.seed(&self.path));
        decode(move || only(&bytes, seed)).await?.ok_or_else(damaged)
    }

    async fn parts<T: DeserializeOwned + Send + 'static>(
        &self,
        numbers: BTreeSet<usize>,
    ) -> Result<BTreeMap<usize, T>, Error> {
        let read = |number| async move { Ok((number, self.part(number).await?)) };
        stream::iter(numbers).map(read).buffered(PARTS_AT_ONCE).try_collect().await
    }
}

impl Archive {
    /// Some of a period's spans, in order, each as the cuts that it is to be used for and its name.
    /// No cut is in two.
    pub(super) async fn spans_in(
        &self,
        timeline: Timeline,
        period: u64,
    ) -> Result<Vec<([Tick; 2], Name)>, Error> {
        let parse = |name: String| {
            let (first, last) = name.split_once('-')?;
            let ends = [first.parse::<u64>().ok()?, last.parse().ok()?];
            ends.iter().all(|it| it / PERIOD_TICKS == period).then_some(ends.map(Tick))
        };
        let names = self.names_in(within(timeline, &format!("index/{period}"))).await?;
        let (mut spans, mut next) = (Vec::new(), Tick(0));
        for [first, last] in BTreeSet::from_iter(names.into_iter().filter_map(parse)) {
            if first.max(next) <= last {
                spans.push(([first.max(next), last], Name::Span(first, last)));
                next = last.next();
            }
        }
        Ok(spans)
    }

    /// The blocks of a span that have any of `marks`, in the order of the log.
    pub(super) async fn sites_in(
        &self,
        path: Path,
        marks: &BTreeSet<Mark>,
    ) -> Result<Vec<Site>, Error> {
        let span = Opened::new(self.clone(), path).await?;
        let buckets = marks.iter().map(|mark| bucket_of(*mark, span.bits)).collect();
        let mut blocks = BTreeSet::new();
        for bucket in span.parts::<Bucket>(buckets).await?.into_values() {
            let mut mark: Mark = 0;
            for (step, block) in bucket {
                mark = mark.wrapping_add(step);
                blocks.extend(marks.contains(&mark).then_some(block as usize));
            }
        }
        let part_of = |block: &usize| (1 << span.bits) + block / SITES_PER_PART;
        let sites = span.parts::<Vec<Site>>(blocks.iter().map(part_of).collect()).await?;
        let site = |block| sites[&part_of(block)].get(block % SITES_PER_PART).cloned();
        blocks
            .iter()
            .map(site)
            .collect::<Option<_>>()
            .ok_or_else(|| Opened::damaged(self, &span.path))
    }

    pub(super) async fn range(&self, path: &Path, range: Range<u64>) -> Result<Bytes, Error> {
        let bytes = self.patiently(|place| place.get(path.clone(), Some(range.clone()))).await?;
        bytes.ok_or_else(|| Error::Missing(format!("{}/{path}", self.url)))
    }
}
