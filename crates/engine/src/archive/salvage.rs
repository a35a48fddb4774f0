//! Uploading what a retired tenure left in its journal. Its keys are free already, and no commit
//! waits for this, but every cut does.
//!
//! 1. Read the journal's tail.
//! 2. Ask the store how far the tenure had got. That it still owes anything shows that nobody
//!    trimmed the journal during step 1.
//! 3. Upload the rest, and report that it will never commit more.
//! 4. Trim the journal, and say so.
//!
//! The first live worker in the tenure's line does this. Two doing so at once is harmless.

use std::collections::BTreeMap;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::membership::{View, rendezvous_hash};
use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, Reply, Request, Sequence, Unavailable,
};
use leaseflow_protocol::time::Tick;

use super::shipment::{Shipment, Upload, UploadId, UploadOutcome};
use super::transcript::Mark;
use crate::entry::Entry;

const RETRY_PAUSE_MS: u64 = 100;
/// Each may hold a journal's tail in memory.
const TENURES_AT_ONCE_MAX: usize = 4;

/// Numbers the calls, so that a reply counts only for the one that is awaited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SalvageCall(u64);

#[derive(Clone, Copy)]
enum Stage {
    Reading,
    Reporting,
    Trimming,
    Leaving,
    Done,
}

struct Tail {
    stage: Stage,
    read: Sequence,
    /// `None` if the archive is off. The tenure owes no timeline that began after it retired.
    shipment: Option<Shipment>,
    call: Option<SalvageCall>,
    due_ms: u64,
}

#[derive(Default)]
pub(crate) struct Salvage {
    tails: BTreeMap<Tenure, Tail>,
    last_call: SalvageCall,
}

impl Salvage {
    pub(crate) fn handle_view(&mut self, view: &View, own: Option<Tenure>) {
        let is_ours = |tenure: Tenure| {
            let line = view.live().map(|member| member.tenure);
            own.is_some() && line.min_by_key(|worker| rendezvous_hash(tenure, *worker)) == own
        };
        let timeline = view.archive.as_ref().map(|archive| archive.timeline);
        self.tails.retain(|tenure, tail| {
            view.unarchived.contains(tenure)
                && tail.shipment.as_ref().is_none_or(|it| Some(it.archive.timeline) == timeline)
        });
        for &tenure in view.unarchived.iter().filter(|tenure| is_ours(**tenure)) {
            if self.tails.len() < TENURES_AT_ONCE_MAX {
                self.tails.entry(tenure).or_insert_with(|| Tail {
                    stage: Stage::Reading,
                    read: Sequence::default(),
                    shipment: view.archive.clone().map(|archive| Shipment::new(*archive, tenure)),
                    call: None,
                    due_ms: 0,
                });
            }
        }
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<(SalvageCall, Request)> {
        let mut due =
            self.tails.iter_mut().filter(|(_, tail)| tail.call.is_none() && tail.due_ms <= now_ms);
        let (request, tail) =
            due.find_map(|(tenure, tail)| Some((tail.request(*tenure)?, tail)))?;
        self.last_call.0 += 1;
        tail.call = Some(self.last_call);
        Some((self.last_call, request))
    }

    pub(crate) fn handle_store(
        &mut self,
        now_ms: u64,
        call: SalvageCall,
        reply: Result<Reply, Unavailable>,
    ) {
        let Some(tail) = self.tails.values_mut().find(|it| it.call == Some(call)) else { return };
        tail.call = None;
        if reply.ok().and_then(|reply| tail.advance(reply)).is_none() {
            tail.due_ms = now_ms + RETRY_PAUSE_MS;
        }
    }

    fn shipments(&mut self) -> impl Iterator<Item = &mut Shipment> {
        self.tails.values_mut().filter_map(|tail| tail.shipment.as_mut())
    }

    pub(crate) fn poll_upload(&mut self, now_ms: u64) -> Option<Upload> {
        self.shipments().find_map(|shipment| shipment.poll_upload(now_ms))
    }

    pub(crate) fn handle_uploaded(&mut self, id: UploadId, outcome: &UploadOutcome, now_ms: u64) {
        self.shipments().for_each(|shipment| shipment.handle_uploaded(id, outcome, now_ms));
    }
}

impl Tail {
    fn request(&self, tenure: Tenure) -> Option<Request> {
        let of_archive = |request| Request::Meta(MetaRequest::Archive(request));
        Some(match self.stage {
            Stage::Reading => Request::Journal(tenure, JournalRequest::Read { after: self.read }),
            Stage::Reporting => {
                let shipment = self.shipment.as_ref().filter(|it| it.closed() == it.complete)?;
                of_archive(shipment.report(Tick::default(), None))
            }
            Stage::Trimming => {
                Request::Journal(tenure, JournalRequest::Trim { through: self.read })
            }
            Stage::Leaving => of_archive(ArchiveRequest::Trimmed(tenure)),
            Stage::Done => return None,
        })
    }

    /// `None` if the reply is of no use.
    fn advance(&mut self, reply: Reply) -> Option<()> {
        match (self.stage, reply, &mut self.shipment) {
            (Stage::Reading, Reply::Entries { end, .. }, None) => {
                (self.stage, self.read) = (Stage::Trimming, end);
            }
            (Stage::Reading, Reply::Entries { entries, end }, Some(shipment)) => {
                for (sequence, entry) in &entries {
                    for mark in Mark::decode_all(Entry::decode_with_marks(entry)?.1)? {
                        shipment.add((mark.tick(), mark.is_late), *sequence, entry);
                    }
                    self.read = *sequence;
                }
                if entries.is_empty() || self.read == end {
                    (self.stage, self.read) = (Stage::Reporting, end);
                }
            }
            (Stage::Reporting, Reply::Archived { uploaded, .. }, Some(shipment)) => {
                shipment.handle_reply(uploaded);
                shipment.complete = Some(Tick(u64::MAX));
            }
            (Stage::Reporting, Reply::Done, _) => {
                (self.stage, self.shipment) = (Stage::Trimming, None)
            }
            (Stage::Trimming, Reply::Done, _) => self.stage = Stage::Leaving,
            (Stage::Leaving, Reply::Done, _) => self.stage = Stage::Done,
            _ => return None,
        }
        Some(())
    }
}
