//! Failover: redo recovery of another tenure's journal.
//!
//! 1. Seal it, which fences its worker. Where it ends is now final.
//! 2. Read its untrimmed tail, and write the newest after-image of each key back to its record.
//! 3. Retire the tenure at each record shard, which frees its keys there.
//! 4. Trim the journal, unless the archive needs it, and retire the tenure in the membership service.
//!
//! There is no undo, since a journal has only whole workflows. Each step is idempotent, so anyone
//! may do this, at the same time as anyone else. The cost follows the tail, never the number of
//! keys held. A shard frees the keys only after it has their last after-images (rule 4). A backup
//! does step 2 alone, on live journals.
//!
//! The first page is asked for beside the seal, which saves a commit. It may be read first, so it
//! counts only if the journal already ended where it was sealed.
//!
//! A shard that has been split may have one group out. So while it is slow, it is told now and then
//! which slots are written back, and its other groups free their keys. No step waits for that.

use std::collections::BTreeSet;
use std::mem;

use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::store::{
    Groups, JournalRequest, Layout, MetaRequest, RecordGroup, RecordRequest, Reply, Request,
    Sequence, Shard, Unavailable,
};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};

use crate::calls::{CallId, RetriedCalls};
use crate::commit::{CALL_BYTES_MAX, CALL_KEYS_MAX, Scan, image_bytes};
use crate::ids::Map;

/// Before a slow shard is first told which slots are written back. It doubles each time.
const REPORT_PAUSE_MIN_MS: u64 = 250;
const REPORT_PAUSE_MAX_MS: u64 = 2000;
/// To each group. They need no order, and a retirement is not queued until all are answered.
const WRITE_BACKS_IN_FLIGHT_MAX: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RedoState {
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
    groups: Groups,
    retires: bool,
    state: RedoState,
    /// The read that was made beside the seal, until it is answered.
    early_read: Option<CallId>,
    sealed_end: Option<Sequence>,
    scan: Scan,
    /// The newest after-image about each key, of those read so far.
    images: Map<Key, Record>,
    calls: RetriedCalls,
    /// Shards whose retirement awaits their write-backs.
    unretired: BTreeSet<Shard>,
    /// Shards that are to be told now which slots are written back.
    unreported: Vec<Shard>,
    report_at_ms: Option<u64>,
    report_pause_ms: u64,
}

impl Redo {
    /// Leaves the tenure undisturbed.
    pub fn new(tenure: Tenure, layout: Layout) -> Self {
        let first = JournalRequest::Read { after: Sequence::default() };
        Self::starting(first, RedoState::Reading, tenure, layout)
    }

    /// Seals the journal first, and retires the tenure afterwards.
    pub fn recovery(tenure: Tenure, layout: Layout) -> Self {
        let mut redo = Self::starting(JournalRequest::Seal, RedoState::Sealing, tenure, layout);
        let read = JournalRequest::Read { after: Sequence::default() };
        redo.early_read = Some(redo.calls.push(Request::Journal(tenure, read)));
        redo
    }

    fn starting(first: JournalRequest, state: RedoState, tenure: Tenure, layout: Layout) -> Self {
        let mut calls = RetriedCalls::new(WRITE_BACKS_IN_FLIGHT_MAX);
        calls.push(Request::Journal(tenure, first));
        Self {
            tenure,
            groups: Groups::unsplit(&layout),
            layout,
            retires: state == RedoState::Sealing,
            state,
            early_read: None,
            sealed_end: None,
            scan: Scan::default(),
            images: Map::default(),
            calls,
            unretired: BTreeSet::new(),
            unreported: Vec::new(),
            report_at_ms: None,
            report_pause_ms: REPORT_PAUSE_MIN_MS,
        }
    }

    /// Keeps the write-backs of these groups apart, if there are more than it knew of.
    pub(crate) fn regroup(&mut self, groups: &Groups) {
        if groups.all().len() <= self.groups.all().len() {
            return;
        }
        self.groups = groups.clone();
        if matches!(self.state, RedoState::WritingBack { .. }) {
            for request in self.calls.take_all() {
                if let Request::Records(_, RecordRequest::WriteBack(images)) = request {
                    self.images.extend(images.iter().map(|it| (it.key, it.record)));
                }
            }
            self.write_back();
        }
    }

    /// Whether there is nothing left to do.
    pub fn is_done(&self) -> bool {
        self.calls.is_empty()
    }

    /// The next call to make, if one is due.
    pub fn poll(&mut self, now_ms: u64) -> Option<(CallId, Request)> {
        self.calls.poll(now_ms).or_else(|| self.poll_report(now_ms))
    }

    fn poll_report(&mut self, now_ms: u64) -> Option<(CallId, Request)> {
        if !self.retires || !matches!(self.state, RedoState::WritingBack { .. }) {
            return None;
        }
        if now_ms >= *self.report_at_ms.get_or_insert(now_ms + self.report_pause_ms) {
            self.report_pause_ms = REPORT_PAUSE_MAX_MS.min(2 * self.report_pause_ms);
            self.report_at_ms = Some(now_ms + self.report_pause_ms);
            let is_split = |shard: &Shard| self.groups.siblings(RecordGroup(shard.0)).count() > 1;
            let is_slow = |shard: &Shard| self.pending(*shard).next().is_some();
            self.unreported = self.layout.shards().filter(is_split).filter(is_slow).collect();
        }
        let shard = self.unreported.pop()?;
        let unwritten: BTreeSet<_> =
            self.pending(shard).flat_map(RecordRequest::keys).map(|key| key.slot()).collect();
        let owners = self.groups.owners().iter().enumerate();
        let slots = owners
            .filter(|(slot, group)| {
                self.groups.shard_of(**group) == shard && !unwritten.contains(slot)
            })
            .map(|(slot, _)| slot as u16);
        let report = RecordRequest::RetireSlots { tenure: self.tenure, slots: slots.collect() };
        Some((self.calls.new_id(None), Request::Records(shard, report)))
    }

    /// The calls to `shard` that have yet to succeed.
    fn pending(&self, shard: Shard) -> impl Iterator<Item = &RecordRequest> {
        let groups = self.groups.siblings(RecordGroup(shard.0));
        groups.flat_map(|group| self.calls.requests(Some(group))).filter_map(|request| {
            if let Request::Records(_, request) = request { Some(request) } else { None }
        })
    }

    /// Takes the result of a call. One that failed will be made again.
    pub fn handle(&mut self, now_ms: u64, call: CallId, reply: Result<Reply, Unavailable>) {
        if !self.calls.is_in_flight(call) {
            return;
        }
        let succeeded = reply.ok().and_then(|reply| self.advance(call, reply)).is_some();
        self.calls.finish(call, succeeded, now_ms);
        if let Some(group) = call.group {
            self.retire_if_written_back(self.groups.shard_of(group));
        }
        if let RedoState::WritingBack { end } = self.state
            && self.calls.is_empty()
            && self.retires
        {
            self.state = RedoState::Leaving;
            // Nobody would trim the journal of a tenure that was retired first.
            self.calls.set_in_flight_max(1);
            if self.scan.has_marks {
                let retire = MetaRequest::Archive(ArchiveRequest::Retire(self.tenure));
                self.calls.push(Request::Meta(retire));
                return;
            }
            self.calls.push(Request::Journal(self.tenure, JournalRequest::Trim { through: end }));
            self.calls.push(Request::Meta(MetaRequest::Retire(self.tenure)));
        }
    }

    /// `None` if the reply is of no use. That includes an entry in a newer
    /// format, which must be left for a worker that can read it.
    fn advance(&mut self, call: CallId, reply: Reply) -> Option<()> {
        match (self.state, reply) {
            (RedoState::Sealing, Reply::Journal { sealed: true, end }) => {
                (self.state, self.sealed_end) = (RedoState::Reading, Some(end));
                self.read_on();
            }
            (_, Reply::Entries { end, .. })
                if self.early_read == Some(call) && self.sealed_end != Some(end) =>
            {
                self.early_read = None;
                self.read_on();
            }
            (RedoState::Reading, Reply::Entries { entries, end }) => {
                for AfterImage { key, record } in self.scan.take(&entries, end)? {
                    let newest = self.images.entry(key).or_default();
                    if record.stamp() > newest.stamp() {
                        *newest = record;
                    }
                }
                self.early_read = None;
                self.read_on();
            }
            (RedoState::WritingBack { .. } | RedoState::Leaving, Reply::Done) => {}
            _ => return None,
        }
        Some(())
    }

    fn read_on(&mut self) {
        if self.state == RedoState::Sealing || self.early_read.is_some() {
            return;
        }
        if let Some(read) = self.scan.request() {
            self.calls.push(Request::Journal(self.tenure, read));
            return;
        }
        if self.retires {
            tracing::info!(keys = self.images.len(), "writing back the journal of {}", self.tenure);
        }
        self.state = RedoState::WritingBack { end: self.scan.position() };
        self.write_back();
    }

    fn write_back(&mut self) {
        let mut batches = vec![(Vec::new(), 0); self.groups.all().len()];
        let mut send = |group, images: Vec<_>| {
            let request = RecordRequest::WriteBack(images.into());
            self.calls.push_for(Some(group), Request::Records(self.groups.shard_of(group), request))
        };
        for (key, record) in mem::take(&mut self.images) {
            let group = self.groups.group_of(&key);
            let (batch, bytes) = &mut batches[usize::from(group.0)];
            let image = AfterImage { key, record };
            *bytes += image_bytes(&image);
            batch.push(image);
            if batch.len() >= CALL_KEYS_MAX || *bytes >= CALL_BYTES_MAX {
                send(group, mem::take(batch));
                *bytes = 0;
            }
        }
        for (group, (batch, _)) in self.groups.all().zip(batches) {
            if !batch.is_empty() {
                send(group, batch);
            }
        }
        if self.retires {
            self.unretired = self.layout.shards().collect();
            self.unretired.clone().into_iter().for_each(|shard| self.retire_if_written_back(shard));
        }
    }

    fn retire_if_written_back(&mut self, shard: Shard) {
        if self.pending(shard).next().is_none() && self.unretired.remove(&shard) {
            assert!(self.images.is_empty(), "rule 4: write-backs come before retirements");
            self.calls.push(Request::Records(shard, RecordRequest::Retire(self.tenure)));
        }
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_machines::Journals;
    use leaseflow_protocol::FencingToken;

    use super::*;
    use crate::entry::Entry;

    const DEAD: Tenure = Tenure(1);

    fn append(journals: &mut Journals, number: u64) {
        let record = Record { token: FencingToken(1), ..Record::default() };
        let image = AfterImage { key: Key::user(&number.to_string()), record };
        let entry = postcard::to_stdvec(&Entry::AfterImages(vec![image])).unwrap().into();
        journals.apply(DEAD, JournalRequest::Append { sequence: Sequence(number), entry });
    }

    /// Serves a recovery, whose first two calls have been given `replies`. Gives how many more reads it
    /// makes, and how many keys it writes back before it retires the tenure.
    fn finish(
        mut redo: Redo,
        mut journals: Journals,
        replies: [(CallId, Reply); 2],
    ) -> (usize, usize) {
        replies.into_iter().for_each(|(call, reply)| redo.handle(0, call, Ok(reply)));
        let (mut reads, mut keys) = (0, 0);
        loop {
            let (call, request) = redo.poll(0).expect("it has yet to retire the tenure");
            let reply = match request {
                Request::Journal(_, read) => {
                    reads += 1;
                    journals.apply(DEAD, read)
                }
                Request::Records(_, RecordRequest::WriteBack(images)) => {
                    keys += images.iter().count();
                    Reply::Done
                }
                _ => return (reads, keys),
            };
            redo.handle(0, call, Ok(reply));
        }
    }

    fn begun() -> (Redo, Journals, [CallId; 2]) {
        let (mut redo, mut journals) = (Redo::recovery(DEAD, Layout::even(1)), Journals::default());
        append(&mut journals, 1);
        let calls = [(); 2].map(|()| redo.poll(0).unwrap().0);
        (redo, journals, calls)
    }

    const READ: JournalRequest = JournalRequest::Read { after: Sequence(0) };

    #[test]
    fn a_recovery_seals_and_reads_in_one_round_trip() {
        let (redo, mut journals, [seal, read]) = begun();
        let replies = [(seal, JournalRequest::Seal), (read, READ)]
            .map(|(call, request)| (call, journals.apply(DEAD, request)));
        assert_eq!(finish(redo, journals, replies), (0, 1));
    }

    #[test]
    fn a_read_that_overtakes_its_seal_misses_no_commit_whichever_is_answered_first() {
        for is_read_answered_first in [false, true] {
            let (redo, mut journals, [seal, read]) = begun();
            let page = journals.apply(DEAD, READ);
            append(&mut journals, 2);
            let mut replies = [(seal, journals.apply(DEAD, JournalRequest::Seal)), (read, page)];
            replies.rotate_left(is_read_answered_first.into());
            assert_eq!(finish(redo, journals, replies), (1, 2));
        }
    }
}
