//! Finding which parties a job needs, and starting it once they have room. See [`crate::admission`].

use leaseflow_protocol::request::Code;
use leaseflow_protocol::{Key, Space};

use super::state::Coordinator;
use crate::admission::Party;
use crate::context::Context;
use crate::ids::JobId;
use crate::leases::Leases;
use crate::peers::Task;
use crate::scheduler::{Jobs, Phase};
use crate::stats::Counter;

/// Whether another run might do without the key: one of a queue's, or the id that was made up for
/// a timer.
pub(super) fn is_optional(key: &Key, task: &Task) -> bool {
    match key.space() {
        Space::Queue => true,
        Space::Id => !task.submission.keys.contains(key),
        Space::User | Space::Escrow | Space::Page => false,
    }
}

fn has_room(cx: &Context, leases: &Leases, party: Party) -> bool {
    match party {
        Party::Group(group) => leases.has_room(group) && cx.commit.write_back.has_room(group),
        Party::Peer(tenure) => cx.peers.has_room(tenure),
    }
}

fn is_queued(jobs: &Jobs, id: JobId) -> bool {
    jobs.get(id).is_some_and(|job| matches!(job.phase, Phase::Queued))
}

impl Coordinator {
    /// Whether the job would have to wait at the door for `party`.
    pub(super) fn is_full(&self, id: JobId, party: Party) -> bool {
        let seat = &self.jobs[id].seat;
        seat.has_yet_to_wait_for(party)
            && !(has_room(&self.cx, &self.leases, party) && self.admission.is_open(seat, party))
    }

    /// The first party that the job's keys need, and that has no room.
    pub(super) fn first_full_party(&self, id: JobId) -> Option<Party> {
        let (job, cx) = (&self.jobs[id], &self.cx);
        let is_any_peer_full = cx.peers.is_any_full();
        let full_party_of = |key: &Key| {
            let group = cx.groups.group_of(key);
            let is_full = self.is_full(id, Party::Group(group));
            if !is_full && !is_any_peer_full || is_optional(key, &job.task) {
                return None;
            }
            // A hot key is written back once in an interval, however many jobs write it.
            let awaits_write_back = is_full
                && !cx.commit.write_back.has_room(group)
                && cx.placement.hottest([key].into_iter()).is_none();
            match awaits_write_back {
                true => Some(Party::Group(group)),
                false => self.leases.source_of(cx, key).filter(|party| self.is_full(id, *party)),
            }
        };
        job.task.wants(&cx.placement).filter_map(|(key, _)| full_party_of(key)).min()
    }

    /// Has the job wait for `party`, or with `None` for the journal and this worker.
    pub(super) fn queue(&mut self, id: JobId, party: Option<Party>) {
        self.cx.stats.count(Counter::Queued);
        let job = &mut self.jobs[id];
        job.crossed_workers |= self.leases.let_go(id);
        (job.phase, job.has_turn) = (Phase::Queued, false);
        if let Err(reason) = self.admission.queue(id, &mut job.seat, party, self.cx.now_ms) {
            self.refuse_queued(id, reason);
        }
    }

    /// Starts the queued jobs that there is now room for. Their keys may have moved meanwhile.
    pub(super) fn start_queued(&mut self) {
        self.admission.values.journal_bytes = self.cx.commit.bytes();
        while !self.cx.commit.is_behind()
            && let Some(id) =
                self.admission.poll(|it| has_room(&self.cx, &self.leases, it), self.cx.now_ms)
        {
            if is_queued(&self.jobs, id) {
                let job = &mut self.jobs[id];
                job.has_turn = true;
                job.seat.leave_door(self.cx.now_ms);
                self.route(id);
            }
        }
    }

    fn refuse_queued(&mut self, id: JobId, reason: &str) {
        if is_queued(&self.jobs, id) {
            crate::placement::note(&format!("Q:{reason}"));
            self.cx.stats.count(Counter::Overloaded);
            self.give_up(id, Code::Overloaded, reason);
        }
    }

    /// Has a job that has long gathered count at a party that it waits for, and not in its flow.
    pub(super) fn review_gathering(&mut self, id: JobId) {
        let (job, cx) = (&mut self.jobs[id], &self.cx);
        let is_late = cx.now_ms >= self.leases.round(id).0 + cx.config.latency_target_ms;
        let missing = is_late.then(|| self.leases.missing_keys(id).next()).flatten();
        let party = missing.and_then(|key| self.leases.source_of(cx, key));
        self.admission.record_fetch(&mut job.seat, self.leases.fetch_of(id), party);
        if party.is_some_and(|party| self.admission.is_one_too_many(&job.seat, party)) {
            return self.queue(id, party);
        }
        // One that has missed before may be taking turns with others, which is a queue.
        if is_late && job.task.discovered.is_empty() {
            self.admission.set_aside(&mut job.seat);
        } else if is_late {
            self.admission.wait(&mut job.seat);
        }
    }

    pub(super) fn review_admission(&mut self) {
        let (workers, now_ms) = (self.cx.view.members.len(), self.cx.now_ms);
        self.admission.tick(workers, now_ms - self.ticked_ms);
        for (id, reason) in self.admission.review(|id| is_queued(&self.jobs, id), now_ms) {
            self.refuse_queued(id, reason);
        }
        if self.admission.is_full(now_ms) {
            self.cx.placement.loads.record_full(now_ms);
        }
    }
}
