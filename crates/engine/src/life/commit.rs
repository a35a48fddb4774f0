//! From an executor's results to a durable answer.
//!
//! Results go into the cache and the journal together, and the next batch runs
//! on them at once: no key is held across a disk write. Only what leaves this
//! worker waits. Since entries become durable in order, nothing that leaves can
//! depend on a write that is later lost.

use leaseflow_protocol::store::{JournalRequest, Reply, Request, Unavailable};
use leaseflow_protocol::{Cut, Fact, Record, Space, Tenure, Version};

use super::Life;
use super::runaways::RUNAWAY_MS_MIN;
use crate::action::OwnPurpose;
use crate::cache::{Lease, Slot};
use crate::execute::{Cell, RunEnd, passed_a_limit};
use crate::job::{JobId, Phase};
use crate::journal::Append;
use crate::message::Message;
use crate::placement::Role;
use crate::{Counter, Part, Split};

/// The most passes of the clock hand that frequent use can earn a key.
const CREDIT_MAX: u8 = 3;
/// After this long a key must show again that it is a sequence, which costs a few claims' waits.
const SEQUENCE_MEMORY_MS: u64 = 1000;

/// Something that waits for the journal.
pub(super) enum Waiter {
    Answer(JobId),
    Send(Tenure, Box<Message>),
    Stir(Slot),
    Cut(Cut),
}

impl Life {
    /// Puts all of a part's writes in one entry, so that no workflow spans two (rule 10).
    pub(crate) fn commit(&mut self, mut part: Part) {
        self.parts_running -= 1;
        self.idle_executors.push(part.executor);
        self.pace.record(&part, self.now_ms);
        self.runaways.is_running &= !part.has_suspects;
        self.queue_changed = true;
        let (mut missed, mut rehearsed) = (Vec::new(), Vec::new());
        for run in part.runs {
            match run.end {
                RunEnd::NotStarted => self.make_ready(run.job),
                RunEnd::Missed(wants) => missed.push((run.job, wants)),
                RunEnd::Rehearsed(wants) => rehearsed.push((run.job, wants)),
                RunEnd::Answered(answer) => {
                    if passed_a_limit(&answer) && self.now_ms >= part.began_ms + RUNAWAY_MS_MIN {
                        self.stats.count(Counter::Runaways);
                        self.runaways.record(&run.submission, self.now_ms);
                    }
                    self.record_uses(run.job);
                    self.let_go(run.job);
                    self.end_turn(run.job);
                    self.jobs[run.job].phase = Phase::Committing(answer);
                    self.journal.hold(Waiter::Answer(run.job));
                }
            }
        }
        let written = part.cells.extract_if(.., |cell| cell.writes > 0);
        written.for_each(|cell| self.apply(cell, part.cut));
        self.handle_part_journaled(part.cut);
        self.journal.boundary(&self.config);
        // These may be let go, which journals their values, but in any entry.
        for unwritten in part.cells.into_iter().filter(|cell| cell.writable) {
            self.apply(unwritten, part.cut);
            self.journal.boundary_after_release(&self.config);
        }
        missed.into_iter().for_each(|(job, wants)| self.rerun(job, wants));
        rehearsed.into_iter().for_each(|(job, wants)| self.rerun_in_order(job, wants));
    }

    fn record_uses(&mut self, id: JobId) {
        let job = &self.jobs[id];
        self.stats.count(Counter::Finished);
        self.stats.add(Counter::FinishedLocally, usize::from(!job.crossed_workers));
        let roles = Role::all(&job.task.submission.operation, job.needs.len());
        for (need, role) in job.needs.iter().zip(roles) {
            let entry = &mut self.cache[need.slot];
            entry.heat.add(1.0, self.now_ms);
            if entry.credit > 0 && !entry.heat.is_hot(self.now_ms) {
                self.placement.retention.record_reuse(entry.role);
            }
            (entry.credit, entry.escort) = ((entry.credit + 1).min(CREDIT_MAX), job.escort);
            entry.role = role;
            if entry.is_at_home() {
                self.placement.record_use(
                    &entry.key,
                    &entry.heat,
                    job.task.entry,
                    job.anchor,
                    self.now_ms,
                );
            }
        }
    }

    fn apply(&mut self, cell: Cell, cut: Cut) {
        let Cell { slot, key, value, writes, numbering, counting, .. } = cell;
        self.stir(slot);
        let entry = &mut self.cache[slot];
        let is_newborn = entry.record().version == Version(0) && writes > 0;
        let is_first_use = entry.credit == 1 && !entry.heat.is_hot(self.now_ms);
        let role = entry.role;
        let activity = entry.activity_mut();
        activity.running = false;
        if let Some(numbering) = numbering.filter(|_| cell.is_numbering_news) {
            activity.numbering = Some((numbering, self.now_ms + SEQUENCE_MEMORY_MS));
        }
        let is_done_with = activity.users.is_empty()
            && activity.asks.is_empty()
            && match key.space() {
                Space::Id => true,
                Space::User => {
                    is_first_use
                        && !self.placement.retention.keeps(&key, role, is_newborn, self.now_ms)
                }
                Space::Portion => false,
            };
        self.placement.record_value(&key, value.as_deref(), writes, counting, self.now_ms);
        if writes > 0 {
            if let Some(event) =
                Split::event(&key, entry.record().value.as_deref(), value.as_deref())
            {
                self.stats.count(event);
            }
            if value.is_some() {
                self.offer_if_portion(&key);
            }
            self.keep_past(slot, cut);
            self.write(slot, |record| record.value = value);
        }
        if is_done_with {
            self.release(slot);
        } else if writes > 0 {
            self.journal_change(slot, |_| {});
        }
    }

    /// Changes a held key's record, under its next version. The caller journals it.
    fn write(&mut self, slot: Slot, change: impl FnOnce(&mut Record)) {
        assert_eq!(self.cache[slot].lease(), Lease::Held, "only a held key is written");
        self.cache.update(slot, |record| {
            change(record);
            record.version.0 = record.version.0.saturating_add(1);
        });
    }

    pub(super) fn journal_write(&mut self, slot: Slot, change: impl FnOnce(&mut Record)) {
        self.write(slot, change);
        self.journal_change(slot, |_| {});
    }

    pub(super) fn journal_change(&mut self, slot: Slot, change: impl FnOnce(&mut Record)) {
        assert_eq!(self.cache[slot].lease(), Lease::Held, "only a held key is journaled");
        self.drop_ended_past(slot);
        self.cache.update(slot, change);
        let entry = &mut self.cache[slot];
        entry.journaled_at =
            self.journal.push(Fact { key: entry.key.clone(), record: entry.record().clone() });
    }

    pub(super) fn send_appends(&mut self) {
        while let Some((append, request)) = self.journal.poll(self.now_ms, &self.config) {
            self.stats.count(Counter::Appends);
            if let JournalRequest::Append { entry, .. } = &request {
                self.stats.add(Counter::AppendBytes, entry.len());
            }
            self.call_store(OwnPurpose::Append(append), Request::Journal(self.tenure, request));
        }
    }

    pub(super) fn handle_appended(&mut self, append: Append, reply: Result<Reply, Unavailable>) {
        if let Ok(Reply::Journal { end, sealed }) = reply {
            self.sealed |= sealed;
            self.lanes.record_round_trip(self.now_ms - append.sent_ms);
            self.journal.handle_end(end);
            self.release_durable();
        }
        if self.journal.rewind_unless_appended(append, self.now_ms) {
            self.stats.count(Counter::AppendsRewound);
        }
    }

    fn release_durable(&mut self) {
        while let Some(entry) = self.journal.pop_durable(self.now_ms) {
            self.write_back.push(entry.sequence, entry.facts, entry.fact_bytes);
            entry.waiting.into_iter().for_each(|waiter| self.wake(waiter));
        }
    }

    fn wake(&mut self, waiter: Waiter) {
        match waiter {
            // The job is gone if its time ran out.
            Waiter::Answer(id) if !self.jobs.contains_key(id) => {}
            Waiter::Answer(id) => {
                let mut job = self.remove(id);
                let Phase::Committing(answer) = std::mem::replace(&mut job.phase, Phase::Running)
                else {
                    unreachable!("a job that waits for the journal has run");
                };
                self.reply(job.origin, job.qualify(answer));
            }
            Waiter::Send(to, message) => self.send(to, *message),
            Waiter::Stir(slot) => self.stir_if_present(slot),
            Waiter::Cut(cut) => self.cuts.durable = cut,
        }
    }

    pub(super) fn send_write_backs(&mut self) {
        self.write_back.start(self.now_ms, &self.config, &self.layout, &mut self.stats);
        while let Some((errand, request)) = self.write_back.poll(self.now_ms, self.tenure) {
            self.call_store(OwnPurpose::WriteBack(errand), request);
        }
        self.forget_departed();
    }
}
