//! The engine and recovery, which do not know a soft grant from any other.

use super::Rule;
use super::state::{Attempt, Message, Worker, World};
use crate::record::{Record, TENURES_MAX, Tenure, Tenures, Value};
use crate::step::{require, spend, tell};

/// What a holder may journal.
#[derive(Clone, Copy)]
pub(super) enum Change {
    Write {
        frees: bool,
    },
    Delete {
        frees: bool,
    },
    Free,
    HandOff(Tenure),
    ReadLease(Tenure),
    /// One step here. Its races are in the other model.
    Revocation,
}

impl World {
    pub(super) fn begin_attempt(&mut self, tenure: Tenure) -> Option<()> {
        let worker = &mut self.workers[tenure];
        require(!(worker.is_holder || worker.is_sharer || worker.is_attempting))?;
        require(!worker.is_sealed)?;
        spend(&mut self.left.attempts)?;
        (worker.attempts, worker.is_attempting) = (worker.attempts + 1, true);
        tell!(self, "{tenure} begins attempt {}.", worker.attempts);
        Some(())
    }

    pub(super) fn adopt(&mut self, attempt: Attempt, record: Record) -> Option<()> {
        let worker = &mut self.workers[attempt.tenure];
        require(worker.awaits(attempt) && record.stamp.token > worker.record.stamp.token)?;
        worker.accept(record);
        worker.is_holder = true;
        tell!(self, "{} adopts {record}.", attempt.tenure);
        Some(())
    }

    pub(super) fn on_read_lease(&mut self, attempt: Attempt, record: Record) -> Option<()> {
        let worker = &mut self.workers[attempt.tenure];
        require(worker.awaits(attempt))?;
        worker.accept(record);
        worker.is_sharer = true;
        tell!(self, "{} accepts a read lease of {record}.", attempt.tenure);
        Some(())
    }

    /// Every change that the tenure has the lease for.
    pub(super) fn changes(&self, tenure: Tenure) -> impl Iterator<Item = Change> {
        let Worker { is_holder, record, .. } = self.workers[tenure];
        let is_shared = record.sharers != Tenures::NONE;
        let askers = (0..TENURES_MAX as u8).map(Tenure);
        let askers = askers.filter(move |&to| to != tenure && self.workers[to].attempts > 0);
        let writes = [false, true].map(|frees| [Change::Write { frees }, Change::Delete { frees }]);
        let all = (askers.flat_map(|to| [Change::HandOff(to), Change::ReadLease(to)]))
            .chain([Change::Free, Change::Revocation])
            .chain(writes.into_iter().flatten());
        all.take_while(move |_| is_holder).filter(move |change| match change {
            Change::Free | Change::HandOff(_) => true,
            Change::Revocation => is_shared,
            Change::ReadLease(_) => !is_shared && self.left.read_leases > 0,
            Change::Write { .. } => !is_shared,
            Change::Delete { .. } => !is_shared && record.value != Value(None),
        })
    }

    pub(super) fn journal(&mut self, tenure: Tenure, change: Change) -> Option<()> {
        let place = self.workers[tenure].pipeline.iter().position(Option::is_none)?;
        spend(&mut self.left.entries)?;
        let (mut record, mut message) = (self.workers[tenure].record, None);
        let attempt_of = |tenure: Tenure| Attempt { tenure, number: self.workers[tenure].attempts };
        record.stamp.version += u8::from(!matches!(change, Change::Free | Change::HandOff(_)));
        match change {
            Change::Write { .. } => {
                self.values_written += 1;
                record.value = Value(Some(self.values_written));
            }
            Change::Delete { .. } => record.value = Value(None),
            Change::Free => record.pass_to(None),
            Change::HandOff(taker) => {
                record.pass_to(Some(taker));
                message = Some(Message::DurableGrant(attempt_of(taker), record));
            }
            Change::ReadLease(sharer) => {
                self.left.read_leases -= 1;
                record.sharers.insert(sharer);
                message = Some(Message::ReadLease(attempt_of(sharer), record));
            }
            Change::Revocation => {
                for sharer in std::mem::take(&mut record.sharers).iter() {
                    let sharer = &mut self.workers[sharer];
                    (sharer.is_sharer, sharer.is_attempting) = (false, false);
                }
            }
        }
        if let Change::Write { frees: true } | Change::Delete { frees: true } = change {
            record.pass_to(None);
        }
        let worker = &mut self.workers[tenure];
        (worker.record, worker.is_holder) = (record, record.names(tenure));
        worker.pipeline[place] = Some((record, message));
        self.token_max = self.token_max.max(record.stamp.token);
        tell!(self, "{tenure} appends {record}.");
        Some(())
    }

    /// Its entry changes no value, and the network need never deliver it. So it has no commit here.
    pub(super) fn release_early(&mut self, tenure: Tenure) -> Option<()> {
        let Worker { is_holder, mut record, pipeline, .. } = self.workers[tenure];
        require(is_holder && pipeline[0].is_none())?;
        let is_journaled = self.network.iter().any(|it| it == Message::AfterImage(record));
        require(is_journaled || self.lacks(Rule::EarlyReleaseHasJournaledToken))?;
        spend(&mut self.left.early_releases)?;
        if self.follows(Rule::EarlyReleaseKeepsToken) {
            (record.holder, record.stamp.version) = (None, record.stamp.version + 1);
        } else {
            record.pass_to(None);
        }
        let worker = &mut self.workers[tenure];
        (worker.record, worker.is_holder, worker.releasing) = (record, false, Some(record));
        self.network.insert(Message::AfterImage(record));
        tell!(self, "{tenure} releases the key early, as {record}.");
        Some(())
    }

    pub(super) fn commit(&mut self, tenure: Tenure) -> Option<()> {
        let worker = &mut self.workers[tenure];
        let (record, message) = worker.pipeline[0].take()?;
        worker.pipeline.rotate_left(1);
        (worker.unwritten, worker.base, self.truth) = (Some(record), record.value, record.value);
        self.network.insert(Message::AfterImage(record));
        message.into_iter().for_each(|message| self.network.insert(message));
        tell!(self, "{tenure}'s entry {record} is durable.");
        Some(())
    }

    pub(super) fn on_write_back(&mut self, image: Record) -> Option<()> {
        self.apply_image(image);
        for worker in &mut self.workers {
            worker.unwritten.take_if(|unwritten| *unwritten == image);
            worker.releasing.take_if(|releasing| *releasing == image);
        }
        tell!(self, "The write-back of {image} is applied.");
        Some(())
    }

    /// Needs no reason: the worker may be alive and well.
    pub(super) fn seal(&mut self, tenure: Tenure) -> Option<()> {
        let Worker { is_sealed, unwritten, attempts, .. } = self.workers[tenure];
        require(!is_sealed)?;
        spend(&mut self.left.recoveries)?;
        self.workers[tenure] = Worker { is_sealed: true, unwritten, attempts, ..Worker::default() };
        if self.lacks(Rule::ClientCountsUntilRetired) {
            self.unregister(tenure);
        }
        tell!(self, "Recovery seals {tenure}'s journal.");
        Some(())
    }

    /// The journal's tail is the after-images in the network.
    pub(super) fn retire(&mut self, tenure: Tenure) -> Option<()> {
        require(self.workers[tenure].is_sealed && self.workers[tenure].unwritten.is_none())?;
        self.leader_mut().group.retired.insert(tenure);
        self.unregister(tenure);
        tell!(self, "Recovery retires {tenure}.");
        Some(())
    }

    fn unregister(&mut self, tenure: Tenure) {
        self.leader_mut().group.clients[tenure] = None;
        self.leader_mut().grants.remove_if(|grant| grant.record.names(tenure));
    }
}
