//! Consistent cuts, which let a backup read one state while commits go on.
//!
//! A workflow is *after* a cut if this tenure had entered the cut when it gave
//! the workflow to an executor. The first such write to a key keeps the old value
//! in the record, as its *past*. A tenure enters a cut before it uses a record
//! with such a past (rule 13), so nothing before a cut depends on anything after it.

use leaseflow_protocol::{Cut, Past, Record};

use super::Life;
use super::commit::Waiter;
use crate::cache::Slot;
use crate::message::Message;

#[derive(Default)]
pub(super) struct Cuts {
    pub(super) entered: Cut,
    /// How many parts from before it are still running.
    stragglers: usize,
    /// The latest cut with everything before it durable.
    pub(super) durable: Cut,
}

impl Life {
    /// What to tell the roster.
    pub(crate) fn durable_cut(&self) -> Cut {
        self.cuts.durable
    }

    /// Every message carries its sender's cut. So whoever hears first tells the
    /// rest, and all enter within about one trip of each other, not one renewal.
    pub(super) fn review_cut(&mut self) {
        let is_news = self.view.is_cut_open && self.view.cut > self.cuts.entered;
        self.enter_cut(self.view.cut);
        if is_news {
            let (view, own) = (self.view.clone(), self.tenure);
            let others = view.live().map(|member| member.tenure).filter(|other| *other != own);
            others.for_each(|other| self.send(other, Message::Ping));
        }
    }

    pub(super) fn enter_cut_of(&mut self, record: &Record) {
        if let Some(past) = record.past() {
            self.enter_cut(past.cut);
        }
    }

    pub(super) fn enter_cut(&mut self, cut: Cut) {
        if cut > self.cuts.entered {
            (self.cuts.entered, self.cuts.stragglers) = (cut, self.parts_running);
            self.mark_cut_unless_straggling();
        }
    }

    /// Notes that a part which was dispatched in `cut` is in the journal.
    pub(super) fn handle_part_journaled(&mut self, cut: Cut) {
        if cut < self.cuts.entered {
            self.cuts.stragglers -= 1;
            self.mark_cut_unless_straggling();
        }
    }

    fn mark_cut_unless_straggling(&mut self) {
        if self.cuts.stragglers == 0 {
            self.journal.hold(Waiter::Cut(self.cuts.entered));
        }
    }

    /// For a key that is about to be written by a part that was dispatched in `cut`.
    pub(super) fn keep_past(&mut self, slot: Slot, cut: Cut) {
        let is_kept = self.cache[slot].record().past().is_some_and(|past| past.cut == cut);
        if !is_kept && !self.view.has_cut_ended(cut) {
            self.cache.update(slot, |record| {
                record.set_past(Some(Past { cut, value: record.value.clone() }));
            });
        }
    }

    /// For a key that is about to be journaled anyway.
    pub(super) fn drop_ended_past(&mut self, slot: Slot) {
        if self.cache[slot].record().past().is_some_and(|past| self.view.has_cut_ended(past.cut)) {
            self.cache.update(slot, |record| record.set_past(None));
        }
    }
}
