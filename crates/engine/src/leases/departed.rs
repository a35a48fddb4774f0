//! The keys that were given away, each to be forgotten once that is written back (rule 8).
//!
//! Nearly all are ids, receipts and accounts that wander, which nobody asks for in that time. So they
//! give up their lines, and their values, while those are still in the core's cache. What rules 7
//! and 8 need is packed into a log, which is written in order and seldom read.

use std::collections::VecDeque;
use std::mem;

use leaseflow_protocol::store::{Groups, RecordGroup, Sequence};
use leaseflow_protocol::{AfterImage, Key};

use super::index::{Index, Ordinal, Place, hash_of};
use super::line::Line;
use crate::ids::LineId;
use crate::placement::Heat;

/// What a burst leaves behind is freed down to this, for each group.
const KEPT_BYTES_MAX: usize = 1 << 20;

pub(super) struct Departed {
    groups: Groups,
    logs: Vec<Log>,
    /// How many have no line.
    packed: usize,
    buffer: Vec<u8>,
}

/// One group's, about in the order of the journal.
#[derive(Default)]
struct Log {
    departures: VecDeque<Departure>,
    /// The entry that the first of them left in. Every poll asks every log, and that is seldom cached.
    oldest: Sequence,
    /// Their after-images.
    bytes: VecDeque<u8>,
    /// How much of each has been taken from the front.
    popped: usize,
    popped_bytes: usize,
}

#[derive(Clone, Copy)]
struct Departure {
    hash: u64,
    journaled_at: Sequence,
    /// A key that is let go after each use must still be able to become hot.
    heat: Heat,
    /// Where its after-image ends, among all the bytes that the log has had.
    end: usize,
    /// The line that it was given when it was wanted again. Its after-image then counts for nothing.
    unpacked: Option<LineId>,
}

impl Log {
    fn ordinal(&self, place: usize) -> Place {
        Place::Departed(Ordinal::new(self.popped + place))
    }

    fn push(&mut self, departure: Departure, image: &[u8]) -> Place {
        if self.departures.is_empty() {
            self.oldest = departure.journaled_at;
        }
        self.bytes.extend(image);
        let end = self.popped_bytes + self.bytes.len();
        self.departures.push_back(Departure { end, ..departure });
        self.ordinal(self.departures.len() - 1)
    }

    fn image(&self, place: usize) -> Vec<u8> {
        let end_of = |place: usize| self.departures[place].end - self.popped_bytes;
        self.bytes.range(place.checked_sub(1).map_or(0, end_of)..end_of(place)).copied().collect()
    }
}

impl Departed {
    pub(super) fn new(groups: &Groups) -> Self {
        let logs = groups.all().map(|_| Log::default()).collect();
        Self { groups: groups.clone(), logs, packed: 0, buffer: Vec::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.packed
    }

    fn log_of(&mut self, key: &Key) -> &mut Log {
        &mut self.logs[usize::from(self.groups.group_of(key).0)]
    }

    /// Gives what the index must have in place of the line.
    pub(super) fn pack(&mut self, cached: &Line) -> Place {
        let Line { ref key, ref record, journaled_at, heat, .. } = *cached;
        let mut image = mem::take(&mut self.buffer);
        image.clear();
        AfterImage::encode(key, record, &mut image);
        let departure =
            Departure { hash: hash_of(key), journaled_at, heat, end: 0, unpacked: None };
        let place = self.log_of(key).push(departure, &image);
        (self.buffer, self.packed) = (image, self.packed + 1);
        place
    }

    /// If it is `key` that is packed there, has `insert` give it a line again.
    pub(super) fn unpack(
        &mut self,
        key: &Key,
        ordinal: Ordinal,
        insert: impl FnOnce(Line) -> LineId,
    ) -> Option<LineId> {
        let log = self.log_of(key);
        let place = ordinal.after(log.popped);
        let Departure { journaled_at, heat, .. } =
            *log.departures.get(place).filter(|it| it.unpacked.is_none())?;
        let image =
            Some(AfterImage::decode(&log.image(place))).filter(|image| image.key == *key)?;
        let mut cached = Line::new(image.key, 0);
        (cached.record, cached.journaled_at, cached.heat) = (image.record, journaled_at, heat);
        let line = *log.departures[place].unpacked.insert(insert(cached));
        self.packed -= 1;
        Some(line)
    }

    /// Forgets those that left in entries up to `through`, as far as `budget` goes. Gives the lines
    /// of any that were unpacked, which may since have been emptied or filled with other keys.
    pub(super) fn forget(
        &mut self,
        (group, through): (RecordGroup, Sequence),
        budget: &mut usize,
        index: &mut Index,
    ) -> Vec<LineId> {
        let (log, mut lines) = (&mut self.logs[usize::from(group.0)], Vec::new());
        if log.oldest > through {
            return lines;
        }
        let due = log.departures.iter().take(*budget).take_while(|it| it.journaled_at <= through);
        let count = due.inspect(|it| index.prefetch(it.hash)).count();
        let Some(last) = count.checked_sub(1) else { return lines };
        for (place, departure) in log.departures.range(..count).enumerate() {
            match departure.unpacked {
                Some(line) => lines.push(line),
                None => index.remove(departure.hash, log.ordinal(place)),
            }
        }
        let end = log.departures[last].end;
        log.bytes.drain(..end - mem::replace(&mut log.popped_bytes, end));
        log.departures.drain(..count);
        log.oldest = log.departures.front().map_or(log.oldest, |first| first.journaled_at);
        if log.bytes.capacity() > KEPT_BYTES_MAX.max(8 * log.bytes.len()) {
            log.bytes.shrink_to(KEPT_BYTES_MAX);
            log.departures.shrink_to(KEPT_BYTES_MAX / size_of::<Departure>());
        }
        log.popped += count;
        self.packed -= count - lines.len();
        *budget -= count;
        lines
    }

    pub(super) fn regroup(&mut self, groups: &Groups, index: &mut Index) {
        let old = mem::replace(self, Self { packed: self.packed, ..Self::new(groups) });
        // A new group's keys all come from one old one, so they stay in order.
        for log in old.logs {
            for (place, departure) in log.departures.iter().enumerate() {
                let image = log.image(place);
                let moved = self.log_of(&AfterImage::decode(&image).key).push(*departure, &image);
                if departure.unpacked.is_none() {
                    index.replace(departure.hash, log.ordinal(place), moved);
                }
            }
        }
    }
}
