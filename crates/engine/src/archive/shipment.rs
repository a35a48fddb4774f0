//! One tenure's segments, from their first entry until the store knows that they are uploaded.
//!
//! A segment is uploaded only when it is complete. So whoever uploads it, however late or often,
//! uploads the same transactions.

use std::collections::BTreeMap;

use leaseflow_protocol::archive::{ArchiveRequest, Report, Uploaded};
use leaseflow_protocol::feed::Transaction;
use leaseflow_protocol::store::Sequence;
use leaseflow_protocol::time::{Archiving, Tick, Timeline};
use leaseflow_protocol::{Tenure, Value};

use super::transcript::Mark;
use crate::entry::Entry;

const UPLOADS_AT_ONCE_MAX: usize = 8;
const RETRY_PAUSE_MS: u64 = 250;
/// An upload is late after this, and the time that its bytes take at this rate.
const UPLOAD_MS_MAX: u64 = 10_000;
const UPLOAD_BYTES_PER_MS_MIN: usize = 5000;
const SEGMENTS_PER_REPORT_MAX: usize = 32;

/// Names a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UploadId {
    /// Where it belongs.
    pub timeline: Timeline,
    /// Which transactions it has,
    pub tick: Tick,
    /// and whose.
    pub tenure: Tenure,
}

/// A segment for the shell to put in the archive. It must then call `Engine::handle_uploaded`.
#[derive(Clone, Debug)]
pub struct Upload {
    /// Which.
    pub id: UploadId,
    /// Where to.
    pub archive: Archiving,
    entries: Vec<Value>,
}

/// How an upload ended.
#[derive(Clone, Debug)]
pub enum UploadOutcome {
    /// It has not surely succeeded, and will be given out again.
    Failed,
    /// The segment is in the archive.
    Stored {
        /// Its [portions](leaseflow_protocol::totals::Portions), to be reported with it, unless they
        /// are in the archive too.
        portions: Option<Value>,
    },
}

impl Upload {
    /// Of the journal entries that its transactions are read from.
    pub fn size_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.len()).sum()
    }

    /// Walking these is work for another thread than the engine's.
    pub fn into_transactions(self) -> impl Iterator<Item = Transaction> {
        let read = move |entry: &Value| {
            let (entry, marks) = Entry::decode_with_marks(entry)?;
            let (mut images, mut transactions) = (entry.into_images(), Vec::new());
            for mark in Mark::decode_all(marks)?.iter().filter(|it| it.tick() == self.id.tick) {
                mark.read(&mut images, &mut transactions)?;
            }
            Some(transactions)
        };
        self.entries
            .into_iter()
            .flat_map(move |it| read(&it).expect("a transcript fits its after-images"))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting { until_ms: u64 },
    Uploading,
    Uploaded,
}

struct Segment {
    first: Sequence,
    last: Sequence,
    entries: Vec<Value>,
    is_late: bool,
    portions: Option<Value>,
    state: State,
    /// When its upload is late, once that has first been tried.
    due_ms: Option<u64>,
}

pub(super) struct Shipment {
    pub archive: Archiving,
    tenure: Tenure,
    segments: BTreeMap<Tick, Segment>,
    /// Of the entries that are not uploaded.
    pub bytes: usize,
    /// The segments through this tick are durable, and will take no more entries.
    pub complete: Option<Tick>,
    /// What the store has acknowledged.
    pub known: Uploaded,
}

impl Shipment {
    pub(super) fn new(archive: Archiving, tenure: Tenure) -> Self {
        let (segments, bytes, complete, known) = Default::default();
        Self { archive, tenure, segments, bytes, complete, known }
    }

    /// Notes a part of `entry`. Entries must come in order.
    pub(super) fn add(&mut self, (tick, is_late): (Tick, bool), sequence: Sequence, entry: &Value) {
        let segment = self.segments.entry(tick).or_insert_with(|| Segment {
            first: sequence,
            last: Sequence::default(),
            entries: Vec::new(),
            is_late,
            portions: None,
            state: State::Waiting { until_ms: 0 },
            due_ms: None,
        });
        segment.is_late |= is_late;
        if std::mem::replace(&mut segment.last, sequence) < sequence {
            segment.entries.push(entry.clone());
            self.bytes += entry.len();
        }
    }

    /// Whether the archive is slow or out of reach, by the oldest segment that it lacks.
    pub(super) fn is_late(&self, now_ms: u64) -> bool {
        let oldest = self.segments.values().find(|segment| segment.state != State::Uploaded);
        oldest.and_then(|segment| segment.due_ms).is_some_and(|due_ms| due_ms < now_ms)
    }

    /// Forgets the segments after this tick, and gives the rest out to be uploaded.
    pub(super) fn keep_through(&mut self, last: Tick) {
        self.segments.retain(|tick, _| *tick <= last);
        self.complete = Some(Tick(u64::MAX));
    }

    pub(super) fn is_uploaded(&self) -> bool {
        self.segments.values().all(|segment| segment.state == State::Uploaded)
    }

    /// The first entry that another worker would need, if this tenure ended now.
    pub(super) fn first_needed(&self) -> Option<Sequence> {
        let unexposed = self.segments.range(self.known.exposed.map_or(Tick(0), Tick::next)..);
        unexposed.map(|(_, segment)| segment.first).min()
    }

    pub(super) fn poll_upload(&mut self, now_ms: u64) -> Option<Upload> {
        let left = self.segments.range_mut(..=self.complete?);
        let (&tick, segment) = left
            .filter(|(_, segment)| segment.state != State::Uploaded)
            .take(UPLOADS_AT_ONCE_MAX)
            .find(
                |(_, it)| matches!(it.state, State::Waiting { until_ms } if until_ms <= now_ms),
            )?;
        segment.state = State::Uploading;
        let id = UploadId { timeline: self.archive.timeline, tick, tenure: self.tenure };
        let upload = Upload { id, archive: self.archive.clone(), entries: segment.entries.clone() };
        let allowed_ms = UPLOAD_MS_MAX + (upload.size_bytes() / UPLOAD_BYTES_PER_MS_MIN) as u64;
        segment.due_ms.get_or_insert(now_ms + allowed_ms);
        Some(upload)
    }

    pub(super) fn handle_uploaded(&mut self, id: UploadId, outcome: &UploadOutcome, now_ms: u64) {
        let is_own = (id.timeline, id.tenure) == (self.archive.timeline, self.tenure);
        let Some(segment) = self.segments.get_mut(&id.tick).filter(|_| is_own) else { return };
        if let UploadOutcome::Stored { portions } = outcome {
            (segment.state, segment.portions) = (State::Uploaded, portions.clone());
            self.bytes -= segment.entries.drain(..).map(|entry| entry.len()).sum::<usize>();
        } else if segment.state == State::Uploading {
            segment.state = State::Waiting { until_ms: now_ms + RETRY_PAUSE_MS };
        }
    }

    /// The last tick that is complete and uploaded, as all before it are.
    pub(super) fn closed(&self) -> Option<Tick> {
        let missing = self.segments.iter().find(|(_, segment)| segment.state != State::Uploaded);
        self.complete.min(Some(missing.map_or(Tick(u64::MAX), |(tick, _)| tick.previous())))
    }

    pub(super) fn report(&self, tick: Tick, exposed: Option<Tick>) -> ArchiveRequest {
        let left_out = self.segments.keys().nth(SEGMENTS_PER_REPORT_MAX);
        let closed = self.closed().min(Some(left_out.map_or(Tick(u64::MAX), |it| it.previous())));
        let segments = self.segments.iter().take_while(|(tick, _)| Some(**tick) <= closed);
        let report = Report {
            timeline: self.archive.timeline,
            tenure: self.tenure,
            tick,
            uploaded: Uploaded { closed, exposed },
            segments: segments.clone().map(|(tick, segment)| (*tick, segment.is_late)).collect(),
        };
        let portions: BTreeMap<_, _> = segments
            .filter_map(|(tick, segment)| Some((*tick, segment.portions.clone()?)))
            .collect();
        match portions.is_empty() {
            true => ArchiveRequest::Report(report),
            false => ArchiveRequest::ReportWithPortions(report, portions),
        }
    }

    pub(super) fn handle_reply(&mut self, Uploaded { closed, exposed }: Uploaded) {
        self.known.closed = self.known.closed.max(closed);
        self.known.exposed = self.known.exposed.max(exposed);
        while let Some(done) = self.segments.first_entry().filter(|it| Some(*it.key()) <= closed) {
            self.bytes -= done.remove().entries.iter().map(|entry| entry.len()).sum::<usize>();
        }
    }
}
