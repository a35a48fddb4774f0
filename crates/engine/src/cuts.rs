//! Consistent cuts, or snapshot epochs, which let a backup read one state while commits go on.
//!
//! A workflow is *after* a cut if this tenure had entered the cut when it gave
//! the workflow to an executor. The first such write to a key keeps the old value
//! in the record, as its *past*. A tenure enters a cut before it uses a record
//! with such a past (rule 13), so nothing before a cut depends on anything after it.

use leaseflow_protocol::{Cut, Record};

use crate::commit::{Commit, Waiter};

#[derive(Default)]
pub(crate) struct Cuts {
    entered: Cut,
    parts_running: usize,
    /// How many of those are from before it.
    stragglers: usize,
    /// The latest cut with everything before it durable.
    pub durable: Cut,
}

impl Cuts {
    pub(crate) fn entered(&self) -> Cut {
        self.entered
    }

    pub(crate) fn enter(&mut self, cut: Cut, commit: &mut Commit) {
        if cut > self.entered {
            (self.entered, self.stragglers) = (cut, self.parts_running);
            self.mark_unless_straggling(commit);
        }
    }

    pub(crate) fn enter_that_of(&mut self, record: &Record, commit: &mut Commit) {
        if let Some(past) = record.past() {
            self.enter(past.cut, commit);
        }
    }

    /// Gives the cut that a new part is after.
    pub(crate) fn begin_part(&mut self) -> Cut {
        self.parts_running += 1;
        self.entered
    }

    /// Notes that a part which was dispatched in `cut` is in the journal.
    pub(crate) fn end_part(&mut self, cut: Cut, commit: &mut Commit) {
        self.parts_running -= 1;
        if cut < self.entered {
            self.stragglers -= 1;
            self.mark_unless_straggling(commit);
        }
    }

    fn mark_unless_straggling(&mut self, commit: &mut Commit) {
        if self.stragglers == 0 {
            commit.journal.hold(Waiter::Cut(self.entered));
        }
    }
}
