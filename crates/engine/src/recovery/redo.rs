//! Failover: redo recovery of another tenure's journal.
//!
//! 1. Seal it, which fences its worker. Where it ends is now final.
//! 2. Read its untrimmed tail, and write the newest after-image of each key back to its record.
//! 3. Retire the tenure at each record shard, which frees its keys there.
//! 4. Trim the journal, and retire the tenure in the membership service.
//!
//! There is no undo, since a journal has only whole workflows. Each step is idempotent, so anyone
//! may do this, at the same time as anyone else. The cost follows the tail, never the number of
//! keys held. A shard frees the keys only after it has their last after-images (rule 4). A backup
//! does step 2 alone, on live journals.

use leaseflow_protocol::{AfterImage, Key, Record, Tenure};
use std::mem;

use leaseflow_protocol::store::{
    JournalRequest, Layout, MetaRequest, RecordRequest, Reply, Request, Sequence, Unavailable,
};

use crate::calls::{CallId, RetriedCalls};
use crate::commit::{CALL_BYTES_MAX, CALL_KEYS_MAX, Scan, image_bytes};
use crate::ids::Map;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Sealing,
    Reading,
    WritingBack {
        end: Sequence,
    },
    /// Trimming the journal, and retiring the tenure in the membership service.
    Leaving,
}

/// Writes one journal back, up to where it ends when it is first read.
///
/// Send what [`Redo::poll`] gives, hand each result to
/// [`Redo::handle`], and poll again, if need be after a short pause.
pub struct Redo {
    tenure: Tenure,
    layout: Layout,
    retires: bool,
    step: Step,
    scan: Scan,
    /// The newest after-image about each key, of those read so far.
    images: Map<Key, Record>,
    calls: RetriedCalls,
}

impl Redo {
    /// Leaves the tenure undisturbed.
    pub fn new(tenure: Tenure, layout: Layout) -> Self {
        let first = JournalRequest::Read { after: Sequence::default() };
        Self::starting_with(first, Step::Reading, tenure, layout)
    }

    /// Seals the journal first, and retires the tenure afterwards.
    pub fn recovery(tenure: Tenure, layout: Layout) -> Self {
        Self::starting_with(JournalRequest::Seal, Step::Sealing, tenure, layout)
    }

    fn starting_with(first: JournalRequest, step: Step, tenure: Tenure, layout: Layout) -> Self {
        // One call at a time to each shard, so that it has its after-images before it is told to
        // retire the tenure. Shards do not wait for each other.
        let mut calls = RetriedCalls::new(1);
        calls.push(Request::Journal(tenure, first));
        let retires = step == Step::Sealing;
        Self { tenure, layout, retires, step, scan: Scan::default(), images: Map::default(), calls }
    }

    /// Whether there is nothing left to do.
    pub fn is_done(&self) -> bool {
        self.calls.is_empty()
    }

    /// The next call to make, if one is due.
    pub fn poll(&mut self, now_ms: u64) -> Option<(CallId, Request)> {
        self.calls.poll(now_ms)
    }

    /// Takes the result of a call. One that failed will be made again.
    pub fn handle(&mut self, now_ms: u64, call: CallId, reply: Result<Reply, Unavailable>) {
        if !self.calls.is_in_flight(call) {
            return;
        }
        let succeeded = reply.ok().and_then(|reply| self.advance(reply)).is_some();
        self.calls.finish(call, succeeded, now_ms);
        if let Step::WritingBack { end } = self.step
            && self.calls.is_empty()
            && self.retires
        {
            self.step = Step::Leaving;
            self.calls.push(Request::Journal(self.tenure, JournalRequest::Trim { through: end }));
            self.calls.push(Request::Meta(MetaRequest::Retire(self.tenure)));
        }
    }

    /// `None` if the reply is of no use. That includes an entry in a newer
    /// format, which must be left for a worker that can read it.
    fn advance(&mut self, reply: Reply) -> Option<()> {
        match (self.step, reply) {
            (Step::Sealing, Reply::Journal { sealed: true, .. }) => self.read_on(),
            (Step::Reading, Reply::Entries { entries, end }) => {
                for AfterImage { key, record } in self.scan.take(&entries, end)? {
                    let newest = self.images.entry(key).or_default();
                    if record.stamp() > newest.stamp() {
                        *newest = record;
                    }
                }
                self.read_on();
            }
            (Step::WritingBack { .. } | Step::Leaving, Reply::Done) => {}
            _ => return None,
        }
        Some(())
    }

    fn read_on(&mut self) {
        if let Some(read) = self.scan.request() {
            self.step = Step::Reading;
            self.calls.push(Request::Journal(self.tenure, read));
            return;
        }
        self.step = Step::WritingBack { end: self.scan.position() };
        self.write_back();
        if self.retires {
            assert!(self.images.is_empty(), "rule 4: write-backs are queued ahead of retirements");
            for shard in self.layout.shards() {
                self.calls.push(Request::Records(shard, RecordRequest::Retire(self.tenure)));
            }
        }
    }

    fn write_back(&mut self) {
        let mut batches = vec![(Vec::new(), 0); self.layout.shards().len()];
        let mut send = |shard, images| {
            self.calls.push(Request::Records(shard, RecordRequest::WriteBack(images)))
        };
        for (key, record) in mem::take(&mut self.images) {
            let shard = self.layout.shard_of(&key);
            let (batch, bytes) = &mut batches[usize::from(shard.0)];
            let image = AfterImage { key, record };
            *bytes += image_bytes(&image);
            batch.push(image);
            if batch.len() >= CALL_KEYS_MAX || *bytes >= CALL_BYTES_MAX {
                send(shard, mem::take(batch));
                *bytes = 0;
            }
        }
        for (shard, (batch, _)) in self.layout.shards().zip(batches) {
            if !batch.is_empty() {
                send(shard, batch);
            }
        }
    }
}
