//! Merging a cut's segments into the feed's order, a few blocks at a time.
//!
//! A segment is only nearly in the order of its times. So blocks are read in the order of their
//! earliest times, and a line waits until no unread block could have one before it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::feed::{CallerMark, Transaction};
use leaseflow_protocol::totals::Totals;
use leaseflow_protocol::{Key, Version};

use super::{Cursor, Filter, Place, Style, push, push_line, spelled_time};
use crate::blocks::{Block, OBJECTS_AT_ONCE, grouped};
use crate::error::Error;
use crate::history::wholeness::Dating;
use crate::layout::{Name, StoredCut};
use crate::objects::Archive;
use crate::packing;
use crate::threads::{aside, compute};

/// Of one cut's blocks, as they are compressed.
const KEPT_BYTES_MAX: usize = 4 << 20;
/// No more blocks join a step once it has this much.
const STEP_BYTES: usize = 2 << 20;
/// About what a line takes besides its changes.
const LINE_BYTES: usize = 192;

/// The lines of one cut that are yet to be made.
pub struct Lines {
    archive: Archive,
    from: Cursor,
    style: Arc<Style>,
    /// The cut's date.
    pub unix_ms: u64,
    /// That too, unless the cut lacks commits from well before then.
    state_ms: u64,
    steps: VecDeque<Vec<(Block, Span)>>,
    waiting: Vec<(Place, Line)>,
    /// Read when a line first needs them.
    totals: Option<Totals>,
}

/// Where a block's transactions are in the feed.
struct Span {
    earliest: Version,
    count: u64,
    /// How many of the segment's are before them.
    preceding: u64,
    callers: BTreeSet<CallerMark>,
}

impl Span {
    fn of(block: &[u8]) -> Option<Self> {
        let (earliest, callers) = (Version(u64::MAX), BTreeSet::new());
        let mut span = Self { earliest, count: 0, preceding: 0, callers };
        packing::unpack(block, |transaction: Transaction| {
            span.earliest = span.earliest.min(transaction.time);
            span.count += 1;
            span.callers.extend(transaction.caller());
        })?;
        Some(span)
    }
}

enum Line {
    Text(Vec<u8>),
    /// It waits for the totals of split values. One with no cursor only adds to those.
    Unresolved(Box<(Transaction, Option<Cursor>)>),
}

/// What follows some lines.
pub enum Rest {
    /// More of the same cut.
    More(Box<Lines>),
    /// The next cut, from here.
    After(Cursor),
}

impl Lines {
    pub(super) async fn open(
        archive: Archive,
        from: Cursor,
        (Cut { tenures, unix_ms, .. }, dating): (Cut, Dating),
        filter: Filter,
    ) -> Result<Box<Self>, Error> {
        let cut = (from.timeline, from.tick());
        let mut blocks = archive.blocks(cut, tenures, KEPT_BYTES_MAX, Span::of).await?;
        for segment in blocks.chunk_by_mut(|one, other| one.0.tenure == other.0.tenure) {
            let mut count = 0;
            for (_, span) in segment {
                span.preceding = count;
                count += span.count;
            }
        }
        let mut callers = BTreeMap::new();
        for mark in BTreeSet::from_iter(blocks.iter().flat_map(|(_, span)| span.callers.clone())) {
            callers.insert(mark, archive.caller(cut.0, cut.1, mark).await?);
        }
        let style = Arc::new(Style { filter, at: spelled_time(unix_ms), callers });
        blocks.sort_by_key(|(_, span)| span.earliest);
        let steps = grouped(blocks, STEP_BYTES).into();
        let (waiting, totals) = Default::default();
        let state_ms = dating.state_ms();
        Ok(Box::new(Self { archive, from, style, unix_ms, state_ms, steps, waiting, totals }))
    }

    /// About the size of the lines that the next step will have in hand.
    pub fn step_bytes(&self) -> usize {
        let blocks = self.steps.front().into_iter().flatten();
        self.waiting_bytes() + blocks.map(|(block, _)| block.unpacked_bytes).sum::<usize>()
    }

    fn waiting_bytes(&self) -> usize {
        let sizes = self.waiting.iter().map(|(_, line)| match line {
            Line::Text(text) => text.len(),
            Line::Unresolved(it) => {
                it.0.writes.iter().flat_map(|write| &write.value).map(|value| value.len()).sum()
            }
        });
        sizes.sum()
    }

    /// Makes some whole lines, or none.
    pub async fn step(mut self: Box<Self>) -> Result<(Vec<u8>, Rest), Error> {
        let step = async move {
            let blocks = stream::iter(self.steps.pop_front().unwrap_or_default());
            let read = blocks.map(|block| self.read(block)).buffered(OBJECTS_AT_ONCE);
            let read: Vec<_> = read.try_concat().await?;
            let is_unresolved = |(_, line): &(_, Line)| matches!(line, Line::Unresolved(_));
            if self.totals.is_none() && read.iter().any(is_unresolved) {
                let before = Name::Cut(self.from.tick().previous());
                let before: StoredCut = self.archive.get(self.from.timeline, before).await?;
                self.totals = Some(before.totals);
            }
            self.waiting.extend(read);
            compute(move || self.merge()).await
        };
        aside(step).await?
    }

    async fn read(&self, (block, span): (Block, Span)) -> Result<Vec<(Place, Line)>, Error> {
        let (from, style) = (self.from, self.style.clone());
        let (tenure, mut count) = (block.tenure, span.preceding);
        let usual_bytes = block.unpacked_bytes / span.count.max(1) as usize / 4 * 5 + LINE_BYTES;
        let take = move |lines: &mut Vec<_>, transaction: Transaction| {
            count += 1;
            let place = (transaction.time, tenure.0.into(), count);
            let cursor = from.is_before(place, &transaction).then_some(Cursor { place, ..from });
            let mut split = transaction.writes.iter().filter_map(|write| write.total_of());
            if split.any(|name| style.filter.wants(&Key::user(name))) {
                lines.push((place, Line::Unresolved((transaction, cursor).into())));
            } else if let Some(cursor) = cursor {
                let mut text = Vec::with_capacity(usual_bytes);
                push_line(&mut text, cursor, &transaction, &style);
                lines.extend((!text.is_empty()).then_some((place, Line::Text(text))));
            }
        };
        self.archive.fold_block(block, Vec::new(), take).await
    }

    fn merge(mut self: Box<Self>) -> (Vec<u8>, Rest) {
        let unread = self.steps.front().map(|step| step[0].1.earliest);
        self.waiting.sort_by_key(|(place, _)| *place);
        let due = self.waiting.partition_point(|(place, _)| unread.is_none_or(|it| place.0 < it));
        let later = self.waiting.split_off(due);
        let mut text = Vec::with_capacity(self.waiting_bytes() + LINE_BYTES);
        for (_, line) in mem::replace(&mut self.waiting, later) {
            match line {
                Line::Text(line) => text.extend_from_slice(&line),
                Line::Unresolved(unresolved) => {
                    let (mut transaction, cursor) = *unresolved;
                    self.totals.as_mut().expect("they were read for it").resolve(&mut transaction);
                    cursor.inspect(|it| push_line(&mut text, *it, &transaction, &self.style));
                }
            }
        }
        if unread.is_some() {
            return (text, Rest::More(self));
        }
        let (after, resolved) = (self.from.past(self.from.tick()), &self.style.at);
        push(&mut text, format_args!("{{\"cursor\":\"{after}\",\"resolved\":\"{resolved}\""));
        if self.state_ms < self.unix_ms {
            push(&mut text, format_args!(",\"wholeUntil\":\"{}\"", spelled_time(self.state_ms)));
        }
        text.extend(b"}\n");
        (text, Rest::After(after))
    }
}

#[cfg(test)]
mod tests;
