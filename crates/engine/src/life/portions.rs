//! Getting portions of a split counter to the workers that should have them.
//!
//! The counter never goes round its users, for all their work would wait on its tour. It
//! stays where it is, and serves that work until each sender has been told of its portion.

use leaseflow_protocol::Key;

use super::Life;
use crate::execute::{Cell, Owner};
use crate::job::Job;
use crate::message::Message;

impl Life {
    /// The worker that should have a portion of a contended key, going by this use of it.
    pub(super) fn guest(&self, cell: &Cell, job: &Job) -> Option<Owner> {
        let worker = if self.cache[cell.slot].is_borrowed() {
            self.tenure
        } else {
            Some(job.task.entry).filter(|entry| self.placement.is_regular(&cell.key, *entry))?
        };
        self.view.member(worker).map(Owner::from)
    }

    /// Tells a worker that its portion has been filled here. If that is lost, a review repeats it.
    pub(super) fn offer_if_portion(&mut self, key: &Key) {
        if let Some((owner, counter)) = Owner::of(key)
            && owner != self.placement.owner()
        {
            let guest = self.view.live().find(|member| Owner::from(*member) == owner);
            if let Some(guest) = guest.map(|member| member.tenure) {
                self.send(guest, Message::Portion(Key::user(counter)));
            }
        }
    }
}
