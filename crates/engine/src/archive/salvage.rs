//! Uploading what an ended tenure left in its journal. No commit waits for this, but every cut does.
//! So it runs beside the tenure's recovery, which needs every record group and may take seconds.
//!
//! 1. Seal the journal, and read its tail.
//! 2. Ask the store how far the tenure had got. That it still owes anything shows that no other worker
//!    trimmed the journal during step 1, and that it is not exposed shows the same of its own worker.
//! 3. Upload the rest, and report that it will never commit more.
//! 4. If it owes nothing because its timeline has ended, as after a succession, upload what it committed
//!    before the present timeline's first cut. No cut names those [leftovers](Stage::Leftovers).
//! 5. Once it is retired, trim the journal, and say so.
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Sealing,
    Reading,
    Reporting,
    /// It is exposed, or has never reported. Its retirement decides whether the timeline needs it.
    Deferred,
    /// Uploading commits that are in a gap. A promotion may have lost them, and an operator want them.
    Leftovers,
    Trimming,
    Leaving,
    Done,
}

struct Tail {
    stage: Stage,
    is_retired: bool,
    /// It was so when the latest call left. A view may overtake that call's reply.
    was_retired: bool,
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
        let members = view.members.iter().filter(|_| timeline.is_some());
        let expired = members.filter(|it| it.expiry_reason.is_some()).map(|it| it.tenure);
        let ended = Vec::from_iter(view.unarchived.iter().copied().chain(expired));
        self.tails.retain(|tenure, tail| {
            tail.is_retired = view.unarchived.contains(tenure);
            let first = view.archive.as_ref().and_then(|archive| archive.first);
            tail.shipment.iter_mut().for_each(|shipment| shipment.archive.first = first);
            ended.contains(tenure)
                && !(tail.is_retired && tail.stage == Stage::Deferred)
                && tail.shipment.as_ref().is_none_or(|it| Some(it.archive.timeline) == timeline)
        });
        for tenure in ended.into_iter().filter(|tenure| is_ours(*tenure)) {
            if self.tails.values().filter(|tail| !tail.is_idle()).count() < TENURES_AT_ONCE_MAX {
                let is_retired = view.unarchived.contains(&tenure);
                self.tails.entry(tenure).or_insert_with(|| Tail {
                    stage: if is_retired { Stage::Reading } else { Stage::Sealing },
                    is_retired,
                    was_retired: is_retired,
                    read: Sequence::default(),
                    shipment: view.archive.clone().map(|archive| Shipment::new(*archive, tenure)),
                    call: None,
                    due_ms: 0,
                });
            }
        }
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<(SalvageCall, Request)> {
        self.tails.iter_mut().for_each(|(tenure, tail)| tail.review_leftovers(*tenure));
        let mut due =
            self.tails.iter_mut().filter(|(_, tail)| tail.call.is_none() && tail.due_ms <= now_ms);
        let (request, tail) =
            due.find_map(|(tenure, tail)| Some((tail.request(*tenure)?, tail)))?;
        self.last_call.0 += 1;
        (tail.call, tail.was_retired) = (Some(self.last_call), tail.is_retired);
        Some((self.last_call, request))
    }

    pub(crate) fn handle_store(
        &mut self,
        now_ms: u64,
        call: SalvageCall,
        reply: Result<Reply, Unavailable>,
    ) {
        let awaiting = self.tails.iter_mut().find(|(_, tail)| tail.call == Some(call));
        let Some((&tenure, tail)) = awaiting else { return };
        tail.call = None;
        if reply.ok().and_then(|reply| tail.advance(tenure, reply)).is_none() {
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
    /// Whether it holds no entries, and waits for the recovery, which still needs the journal.
    fn is_idle(&self) -> bool {
        !self.is_retired && matches!(self.stage, Stage::Deferred | Stage::Trimming)
    }

    /// A segment after the first cut is already in the archive, and what was read of it may be less.
    fn review_leftovers(&mut self, tenure: Tenure) {
        let Some(shipment) = self.shipment.as_mut().filter(|_| self.stage == Stage::Leftovers)
        else {
            return;
        };
        shipment.archive.first.into_iter().for_each(|first| shipment.keep_through(first));
        if shipment.is_uploaded() {
            *shipment = Shipment::new(shipment.archive.clone(), tenure);
            self.stage = Stage::Trimming;
        }
    }

    fn request(&self, tenure: Tenure) -> Option<Request> {
        let of_archive = |request| Request::Meta(MetaRequest::Archive(request));
        Some(match self.stage {
            _ if self.is_idle() => return None,
            Stage::Sealing => Request::Journal(tenure, JournalRequest::Seal),
            Stage::Reading => Request::Journal(tenure, JournalRequest::Read { after: self.read }),
            Stage::Reporting => {
                let shipment = self.shipment.as_ref().filter(|it| it.closed() == it.complete)?;
                of_archive(shipment.report(Tick::default(), None))
            }
            Stage::Trimming => {
                Request::Journal(tenure, JournalRequest::Trim { through: self.read })
            }
            Stage::Leaving => of_archive(ArchiveRequest::Trimmed(tenure)),
            Stage::Deferred | Stage::Leftovers | Stage::Done => return None,
        })
    }

    /// `None` if the reply is of no use.
    fn advance(&mut self, tenure: Tenure, reply: Reply) -> Option<()> {
        match (self.stage, reply, &mut self.shipment) {
            (Stage::Sealing, Reply::Journal { sealed: true, .. }, _) => self.stage = Stage::Reading,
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
            // It may have got further before it retired.
            (Stage::Reporting, Reply::Archived { .. }, _)
                if self.is_retired != self.was_retired =>
            {
                return None;
            }
            (Stage::Reporting, Reply::Archived { uploaded, .. }, Some(shipment))
                if !self.is_retired
                    && (uploaded.closed.is_none() || uploaded.exposed > uploaded.closed) =>
            {
                *shipment = Shipment::new(shipment.archive.clone(), tenure);
                self.stage = Stage::Deferred;
            }
            (Stage::Reporting, Reply::Archived { uploaded, .. }, Some(shipment)) => {
                shipment.handle_reply(uploaded);
                shipment.complete = Some(Tick(u64::MAX));
            }
            (Stage::Reporting, Reply::Done, Some(_)) => self.stage = Stage::Leftovers,
            (Stage::Trimming, Reply::Done, _) => self.stage = Stage::Leaving,
            (Stage::Leaving, Reply::Done, _) => self.stage = Stage::Done,
            _ => return None,
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::archive::Uploaded;
    use leaseflow_protocol::membership::{DeploymentId, ExpiryReason, Member, Profile};
    use leaseflow_protocol::time::{Archiving, Timeline};

    use super::*;

    const DEAD: Tenure = Tenure(1);
    const OWN: Tenure = Tenure(2);
    const END: Sequence = Sequence(7);

    fn view(is_retired: bool) -> View {
        let (name, url, peer_address, lease_timeout_ms, program, zone) = Default::default();
        let profile = Profile { name, url, peer_address, lease_timeout_ms, program, zone };
        let member = |tenure| Member {
            tenure,
            profile: profile.clone(),
            expiry_reason: (tenure == DEAD).then_some(ExpiryReason::Replaced),
            serving: DeploymentId::default(),
        };
        let (url, owner, clock_ms, first, scanning) = Default::default();
        let archiving = Archiving { url, owner, timeline: Timeline(1), clock_ms, first, scanning };
        let (unarchived, members) = [DEAD, OWN].split_at(is_retired.into());
        View {
            members: members.iter().copied().map(member).collect(),
            unarchived: unarchived.into(),
            archive: Some(archiving.into()),
            ..View::default()
        }
    }

    /// Names each call that it makes, of a tenure that the store says has got so far.
    fn calls(salvage: &mut Salvage, closed: Option<u64>, exposed: Option<u64>) -> Vec<&str> {
        let uploaded = Uploaded { closed: closed.map(Tick), exposed: exposed.map(Tick) };
        let mut names = Vec::new();
        while let Some((call, request)) = salvage.poll(0) {
            let (name, reply) = match request {
                Request::Journal(_, JournalRequest::Seal) => {
                    ("seal", Reply::Journal { end: END, sealed: true })
                }
                Request::Journal(_, JournalRequest::Read { .. }) => {
                    ("read", Reply::Entries { entries: Vec::new(), end: END })
                }
                Request::Journal(_, JournalRequest::Trim { through: END }) => ("trim", Reply::Done),
                Request::Meta(MetaRequest::Archive(ArchiveRequest::Report(report))) => {
                    match report.uploaded.closed {
                        None => ("ask", Reply::Archived { clock_ms: 0, uploaded }),
                        Some(_) => ("close", Reply::Done),
                    }
                }
                _ => ("leave", Reply::Done),
            };
            salvage.handle_store(0, call, Ok(reply));
            names.push(name);
        }
        names
    }

    #[test]
    fn an_expired_tenure_is_sealed_and_closed_at_once_and_trimmed_only_once_it_is_retired() {
        let mut salvage = Salvage::default();
        salvage.handle_view(&view(false), Some(OWN));
        assert_eq!(calls(&mut salvage, Some(5), Some(5)), ["seal", "read", "ask", "close"]);
        salvage.handle_view(&view(true), Some(OWN));
        assert_eq!(calls(&mut salvage, Some(5), Some(5)), ["trim", "leave"]);
    }

    #[test]
    fn a_tenure_that_may_have_trimmed_what_it_owes_is_not_closed_before_it_is_retired() {
        for (closed, exposed) in [(Some(5), Some(6)), (None, None)] {
            let mut salvage = Salvage::default();
            salvage.handle_view(&view(false), Some(OWN));
            assert_eq!(calls(&mut salvage, closed, exposed), ["seal", "read", "ask"]);
            // Its own worker has caught up meanwhile, so the timeline goes on.
            salvage.handle_view(&view(true), Some(OWN));
            let rest = calls(&mut salvage, Some(6), exposed);
            assert_eq!(rest, ["read", "ask", "close", "trim", "leave"]);
        }
    }

    #[test]
    fn an_answer_from_before_a_tenure_retired_is_asked_for_again() {
        let mut salvage = Salvage::default();
        salvage.handle_view(&view(false), Some(OWN));
        let entries = Reply::Entries { entries: Vec::new(), end: END };
        for reply in [Reply::Journal { end: END, sealed: true }, entries] {
            let (call, _) = salvage.poll(0).unwrap();
            salvage.handle_store(0, call, Ok(reply));
        }
        let (ask, _) = salvage.poll(0).unwrap();
        salvage.handle_view(&view(true), Some(OWN));
        let uploaded = Uploaded { closed: Some(Tick(5)), exposed: Some(Tick(6)) };
        salvage.handle_store(0, ask, Ok(Reply::Archived { clock_ms: 0, uploaded }));
        let (_, next) = salvage.poll(RETRY_PAUSE_MS).unwrap();
        let Request::Meta(MetaRequest::Archive(ArchiveRequest::Report(report))) = next else {
            panic!("it went on to {next:?}");
        };
        assert_eq!(report.uploaded.closed, None);
    }
}
