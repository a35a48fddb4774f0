//! A tenure's clock, and what it has yet to upload.
//!
//! - A part's time is above every version that the tenure has seen or made (rule 18).
//! - The clock enters a tick of its own accord only once the store's has reached the one before
//!   (rule 19).
//! - A tick is *complete* once the clock has left it, and its parts are back and durable. The
//!   journal keeps its entries until the store knows that they are uploaded (rule 20).
//!
//! An archive that is out of reach must not fill the store. So a backlog that has grown large is
//! *exposed*: the store is told, and then it is kept only here. Past a bound, it is dropped.

use std::collections::VecDeque;

use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::store::{Reply, Sequence};
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use leaseflow_protocol::{Record, SnapshotEpoch, Tenure, Value, Version};

use super::pacing::Pacing;
use super::shipment::{Shipment, Upload, UploadId, UploadOutcome};
use super::transcript::{Mark, Transcript};

/// Entries are exposed when they are this share of their bound.
const EXPOSED_SHARE: usize = 2;
/// Between reports, unless there is news. The first in a tick waits so long for its upload.
const REPORT_INTERVAL_MS: u64 = 150;

/// What a part knows of its place in time.
#[derive(Debug, Default)]
pub(crate) enum Timing {
    /// It has not been given to an executor.
    #[default]
    Unstarted,
    /// The archive was off.
    Untimed,
    Timed {
        timeline: Timeline,
        time: Version,
        is_late: bool,
        transcript: Transcript,
    },
}

#[derive(Default)]
pub(crate) struct Recorder {
    /// No version that the tenure has seen or made is higher.
    latest: Version,
    /// That of the part being checked in, or zero.
    time: Version,
    /// The tick of each part that is out.
    running: Vec<Option<Tick>>,
    /// The last entry that has a part.
    last_entry: Sequence,
    /// What is to follow the open entry, and each of those parts' tick and lateness.
    marks: Vec<u8>,
    marked: Vec<(Tick, bool)>,
    on: Option<Box<On>>,
}

/// What is kept for one timeline.
struct On {
    /// Its `archive` has the latest reading of the store's clock.
    shipment: Shipment,
    read_ms: u64,
    pacing: Pacing,
    /// Ticks that will be complete when those entries are durable.
    completing: VecDeque<(Tick, Sequence)>,
    /// What the last report said was closed, and when the next may go if that is still so.
    reported: Option<Tick>,
    report_ms: u64,
    /// Why the timeline cannot go on, if it cannot.
    loss: Option<&'static str>,
}

impl On {
    fn clock_ms(&self, now_ms: u64) -> u64 {
        self.shipment.archive.clock_ms + (now_ms - self.read_ms)
    }

    fn lose(&mut self, reason: &'static str, tenure: Tenure) {
        self.shipment = Shipment::new(self.shipment.archive.clone(), tenure);
        self.loss = Some(reason);
    }
}

impl Recorder {
    #[inline]
    pub(crate) fn is_on(&self) -> bool {
        self.on.is_some()
    }

    pub(crate) fn handle_view(&mut self, archive: Option<&Archiving>, tenure: Tenure, now_ms: u64) {
        if archive.map(|it| it.timeline) != self.on.as_ref().map(|on| on.shipment.archive.timeline)
        {
            self.on = archive.map(|archive| {
                let (completing, reported, report_ms, loss, pacing) = Default::default();
                let shipment = Shipment::new(archive.clone(), tenure);
                Box::new(On {
                    shipment,
                    read_ms: now_ms,
                    pacing,
                    completing,
                    reported,
                    report_ms,
                    loss,
                })
            });
        }
    }

    /// Call it before a record is used.
    #[inline]
    pub(crate) fn observe(&mut self, record: &Record) {
        // An early release that was lost may yet give the store this value under the next version.
        self.latest = self.latest.max(Version(record.version.0.saturating_add(1)));
    }

    /// Gives a record that the part being checked in has written its next version.
    #[inline]
    pub(crate) fn stamp(&self, record: &mut Record) {
        record.version = Version(record.version.0.saturating_add(1)).max(self.time);
    }

    /// Moves the clock on, and gives its tick.
    fn advance(&mut self, now_ms: u64) -> Option<Tick> {
        let on = self.on.as_mut()?;
        let due = Tick::at(on.clock_ms(now_ms)).min(on.shipment.archive.tick_max());
        self.latest = self.latest.max(due.first_time());
        self.latest.tick()
    }

    pub(crate) fn begin_part(&mut self, now_ms: u64) -> Timing {
        let Some((_, on)) = self.advance(now_ms).zip(self.on.as_ref()) else {
            self.running.push(None);
            return Timing::Untimed;
        };
        self.latest.0 = self.latest.0.saturating_add(1);
        self.running.push(self.latest.tick());
        let is_late = Some(Tick::at(on.clock_ms(now_ms))) > self.latest.tick();
        let timeline = on.shipment.archive.timeline;
        Timing::Timed { timeline, time: self.latest, is_late, transcript: Transcript::default() }
    }

    /// Call it just before the part's writes, if it has any, go into the journal at `position`.
    pub(crate) fn end_part(
        &mut self,
        timing: &Timing,
        snapshot: SnapshotEpoch,
        position: Option<(Sequence, usize)>,
    ) {
        self.time = match timing {
            Timing::Unstarted => return,
            Timing::Untimed => Version::default(),
            Timing::Timed { time, .. } => *time,
        };
        let place = self.running.iter().position(|tick| *tick == self.time.tick());
        self.running.swap_remove(place.expect("a part ends once"));
        let Some((entry, first_image)) = position else { return };
        self.last_entry = entry;
        if let &Timing::Timed { time, is_late, ref transcript, .. } = timing
            && self.is_on()
        {
            let transcript = transcript.bytes().into();
            let mark = Mark { time, is_late, snapshot, first_image, transcript };
            postcard::to_io(&mark, &mut self.marks).expect("it is plain data");
            self.marked.push((mark.tick(), is_late));
        }
    }

    /// What must follow the open entry.
    #[inline]
    pub(crate) fn marks(&self) -> &[u8] {
        &self.marks
    }

    /// The open entry has been encoded, with its marks.
    pub(crate) fn handle_closed(&mut self, sequence: Sequence, entry: &Value) {
        self.marks.clear();
        for part in self.marked.drain(..) {
            if let Some(on) = self.on.as_mut().filter(|on| on.loss.is_none()) {
                assert!(Some(part.0) > on.shipment.complete, "rule 20: its tick is still open");
                let before = on.shipment.bytes;
                on.shipment.add(part, sequence, entry);
                on.pacing.spend(on.shipment.bytes - before);
            }
        }
    }

    /// The first entry that may not be trimmed yet.
    pub(crate) fn first_needed(&self) -> Option<Sequence> {
        let on = self.on.as_ref()?;
        // Until the store has heard of a loss, it counts on whatever was not exposed.
        if on.loss.is_some() { Some(Sequence(0)) } else { on.shipment.first_needed() }
    }

    /// What waits here to be uploaded.
    pub(crate) fn backlog_bytes(&self) -> usize {
        self.on.as_ref().map_or(0, |on| on.shipment.bytes)
    }

    /// Whether jobs should wait, since they [outrun](super::pacing) the uploads.
    #[inline]
    pub(crate) fn is_outrun(&self) -> bool {
        self.on.as_ref().is_some_and(|on| on.pacing.is_spent())
    }

    /// The next call to the store, given the last entry that is `durable`.
    pub(crate) fn poll(
        &mut self,
        (tenure, name): (Tenure, &str),
        durable: Sequence,
        bytes_max: usize,
        now_ms: u64,
    ) -> Option<(Timeline, ArchiveRequest)> {
        let tick = self.advance(now_ms)?;
        let on = self.on.as_mut()?;
        on.pacing.advance([on.shipment.bytes, bytes_max], on.shipment.is_late(now_ms), now_ms);
        if on.shipment.bytes > bytes_max {
            on.lose("had more commits waiting for the archive than it may keep", tenure);
        } else if self.latest.is_crowded() {
            on.lose("could not reach the membership service for too long", tenure);
        }
        let timeline = on.shipment.archive.timeline;
        if let Some(loss) = on.loss {
            (now_ms >= on.report_ms).then(|| on.report_ms = now_ms + REPORT_INTERVAL_MS)?;
            return Some((timeline, ArchiveRequest::Break(timeline, format!("{name} {loss}"))));
        }
        let left = self.running.iter().copied().fold(Some(tick), Option::min).map(Tick::previous);
        if left > on.completing.back().map(|(tick, _)| *tick).max(on.shipment.complete) {
            on.completing.extend(left.map(|left| (left, self.last_entry)));
        }
        while let Some((tick, _)) = on.completing.pop_front_if(|(_, entry)| *entry <= durable) {
            on.shipment.complete = Some(tick);
        }

        let Shipment { bytes, known, .. } = on.shipment;
        let exposed = (bytes > bytes_max / EXPOSED_SHARE).then_some(tick);
        let closed = on.shipment.closed();
        if closed <= known.closed
            && exposed <= known.exposed
            && tick < on.shipment.archive.tick_max()
        {
            on.report_ms = now_ms + REPORT_INTERVAL_MS;
        } else if closed > on.reported || now_ms >= on.report_ms {
            (on.reported, on.report_ms) = (closed, now_ms + REPORT_INTERVAL_MS);
            return Some((timeline, on.shipment.report(tick, exposed)));
        }
        None
    }

    pub(crate) fn handle_reply(&mut self, timeline: Timeline, reply: &Reply, now_ms: u64) {
        if let Some(on) = self.on.as_mut().filter(|on| on.shipment.archive.timeline == timeline)
            && let &Reply::Archived { clock_ms, uploaded } = reply
        {
            on.shipment.handle_reply(uploaded);
            if clock_ms >= on.shipment.archive.clock_ms {
                (on.shipment.archive.clock_ms, on.read_ms) = (clock_ms, now_ms);
            }
        }
    }

    pub(crate) fn poll_upload(&mut self, now_ms: u64) -> Option<Upload> {
        self.on.as_mut()?.shipment.poll_upload(now_ms)
    }

    pub(crate) fn handle_uploaded(&mut self, id: UploadId, outcome: &UploadOutcome, now_ms: u64) {
        self.on.iter_mut().for_each(|on| on.shipment.handle_uploaded(id, outcome, now_ms));
    }
}

#[cfg(test)]
mod tests;
