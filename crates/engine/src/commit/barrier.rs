//! Knowing when everything that ran before a change is durable.
//!
//! A tenure *enters* an epoch between two parts. Parts that are still out from before it are
//! stragglers. Once the last of those is in the journal, a marker follows it there.

use super::journal::{Journal, Waiter};

#[derive(Default)]
pub(crate) struct Barrier<Epoch> {
    entered: Epoch,
    parts_running: usize,
    /// How many of those are from before it.
    stragglers: usize,
    /// The latest epoch with everything before it durable.
    pub durable: Epoch,
}

impl<Epoch: Copy + Ord + Into<Waiter>> Barrier<Epoch> {
    /// For a tenure that has run nothing.
    pub(crate) fn at(epoch: Epoch) -> Self {
        Self { entered: epoch, parts_running: 0, stragglers: 0, durable: epoch }
    }

    pub(crate) fn entered(&self) -> Epoch {
        self.entered
    }

    pub(crate) fn enter(&mut self, epoch: Epoch, journal: &mut Journal) {
        if epoch > self.entered {
            (self.entered, self.stragglers) = (epoch, self.parts_running);
            self.mark_unless_straggling(journal);
        }
    }

    /// Gives the epoch that a new part is in.
    pub(crate) fn begin_part(&mut self) -> Epoch {
        self.parts_running += 1;
        self.entered
    }

    /// Notes that a part which was dispatched in `epoch` is in the journal.
    pub(crate) fn end_part(&mut self, epoch: Epoch, journal: &mut Journal) {
        self.parts_running -= 1;
        if epoch < self.entered {
            self.stragglers -= 1;
            self.mark_unless_straggling(journal);
        }
    }

    fn mark_unless_straggling(&mut self, journal: &mut Journal) {
        if self.stragglers == 0 {
            journal.hold(self.entered.into());
        }
    }
}
