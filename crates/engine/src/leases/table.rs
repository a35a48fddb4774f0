//! The lease table's state, and the few steps that all of its protocols share.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::Groups;
use leaseflow_protocol::time::FIRST_TIME;
use leaseflow_protocol::{Key, Record, Tenure, Version};
use slotmap::SecondaryMap;
use smallvec::SmallVec;

use super::cache::Cache;
use super::claims::Claims;
use super::line::{Lease, Line, Quantum};
use super::outboxes::Outboxes;
use super::seals::Seals;
use crate::commit::Waiter;
use crate::context::Context;
use crate::ids::{JobId, LineId, Priority};
use crate::peers::Message;
use crate::placement::Weight;

pub(crate) struct Leases {
    pub(super) cache: Cache,
    pub(super) jobs: SecondaryMap<JobId, LockRequest>,
    pub(super) claims: Claims,
    pub(super) dirty: VecDeque<LineId>,
    pub(super) timers: BinaryHeap<Reverse<(u64, LineId)>>,
    pub(super) attempts: u64,
    /// How many jobs have become ready so far.
    pub(super) turns: u64,
    /// The priority of the youngest job so far.
    pub(super) youngest: Priority,
    pub(super) events: VecDeque<Event>,
    pub outboxes: Outboxes,
    pub seals: Seals,
}

/// News of a job, for whoever is in charge of it.
pub(crate) enum Event {
    /// Its round of gathering is over.
    Gathered(JobId),
    /// It has let go of its keys, and should go to this worker.
    Redirected(JobId, Tenure),
}

/// One job's interest in its keys.
pub(super) struct LockRequest {
    pub priority: Priority,
    /// The weight of the hottest key that keeps it at this worker.
    pub hottest: Weight,
    /// The lines that list it as a user.
    pub needs: SmallVec<[Need; 8]>,
    /// The first of those is its own id. Others, as of timers that it sets, decide nothing for it.
    pub has_own_id: bool,
    pub stage: Stage,
    pub round_began_ms: u64,
    /// How long that round took, once it is over.
    pub round_ms: u64,
    /// It has waited for another worker's key.
    pub has_asked: bool,
    /// How many keys have come for it, in this round and those before, and what they held.
    pub fetched: (u32, u32),
}

/// What a job has brought into the cache.
#[derive(Clone, Copy)]
pub(crate) struct Fetch {
    pub keys: usize,
    /// A value that several jobs awaited counts for the first.
    pub bytes: usize,
    /// Keys that have yet to come.
    pub awaited: usize,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Need {
    pub line: LineId,
    pub exclusive: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Some of its keys have yet to arrive. Meanwhile it keeps the rest from
    /// going to younger workflows, but only for a while.
    Gathering {
        awaited: usize,
        pins_until_ms: u64,
    },
    /// Its round ended as the tenure's `turn`th. It may have lost a key since.
    Ready {
        turn: u64,
        since_ms: u64,
    },
    Running,
}

impl Leases {
    pub(crate) fn new(tenure: Tenure, groups: &Groups) -> Self {
        Self {
            cache: Cache::new(tenure, groups),
            jobs: SecondaryMap::new(),
            claims: Claims::new(groups),
            dirty: VecDeque::new(),
            timers: BinaryHeap::new(),

            attempts: 0,
            turns: 0,
            youngest: Priority::default(),
            events: VecDeque::new(),
            outboxes: Outboxes::default(),
            seals: Seals::default(),
        }
    }

    pub(crate) fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The jobs that [`Self::poll_event`] is about to tell of.
    pub(crate) fn gathered(&self) -> impl Iterator<Item = JobId> {
        self.events.iter().filter_map(|event| match event {
            Event::Gathered(job) => Some(*job),
            _ => None,
        })
    }

    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a Key> + Clone) {
        self.cache.prefetch_keys(keys);
    }

    /// How many keys are in memory, and what the held and shared ones take.
    pub(crate) fn size(&self) -> (usize, usize) {
        (self.cache.len(), self.cache.resident_bytes())
    }

    pub(super) fn quantum(&self, cx: &Context) -> Quantum {
        Quantum { turn: self.turns, until_ms: cx.now_ms + cx.config.patience_ms }
    }

    /// Has the key reconciled before the next event, or in this poll.
    pub(super) fn mark_dirty(&mut self, line: LineId) {
        let cached = &mut self.cache[line];
        if !cached.is_dirty {
            cached.is_dirty = true;
            self.dirty.push_back(line);
        }
    }

    /// For a line that may have been emptied, or filled with another key, since it was noted.
    pub(crate) fn wake(&mut self, line: LineId) {
        if self.cache.get(line).is_some_and(|cached| cached.contention().is_some()) {
            self.mark_dirty(line);
        }
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.timers.peek().map(|Reverse((wake_ms, _))| *wake_ms)
    }

    pub(super) fn wake_at(&mut self, cx: &Context, wake_ms: u64, line: LineId) {
        let next_ms = &mut self.cache[line].contention_mut().wake_ms;
        if next_ms.is_none_or(|next_ms| next_ms <= cx.now_ms || wake_ms < next_ms) {
            *next_ms = Some(wake_ms);
            self.timers.push(Reverse((wake_ms, line)));
        }
    }

    /// Changes a held key's record, and gives its line for the caller to journal.
    #[inline]
    pub(super) fn change(
        &mut self,
        view: &View,
        line: LineId,
        change: impl FnOnce(&mut Record),
    ) -> &mut Line {
        assert_eq!(self.cache[line].lease, Lease::Held, "only a held key is changed");
        let cached = self.cache.update(line, |record| {
            let before = record.stamp();
            if record.before_image().is_some_and(|it| view.has_snapshot_ended(it.snapshot)) {
                record.set_before_image(None);
            }
            change(record);
            assert!(record.stamp() >= before, "a key's stamp never falls");
        });
        cached.is_token_journaled = true;
        cached
    }

    #[inline]
    pub(super) fn journal(
        &mut self,
        cx: &mut Context,
        line: LineId,
        change: impl FnOnce(&mut Record),
    ) {
        let cached = self.change(&cx.view, line, change);
        cached.journaled_at = cx.commit.journal.push(&cached.key, &cached.record);
    }

    /// Journals that a held key goes to `holder`, or to nobody.
    pub(super) fn pass(&mut self, cx: &mut Context, line: LineId, holder: Option<Tenure>) {
        let cached = &mut self.cache[line];
        assert_eq!(cached.running, 0, "a key does not leave while an executor has it");
        assert_ne!(holder, Some(cx.tenure), "a key is not handed to its holder");
        (cached.credit, cached.awaits_packing) = (0, true);
        if let Some(contention) = cached.if_contended() {
            contention.revocation = None;
        }
        let is_timing = cx.commit.journal.recorder.is_on();
        self.journal(cx, line, |record| {
            record.pass_to(holder);
            // Once the archive is off, a time only takes room.
            if record.version >= FIRST_TIME && !is_timing {
                record.version = Version(1);
            }
        });
    }

    pub(super) fn is_durable(&self, cx: &Context, line: LineId) -> bool {
        self.cache[line].journaled_at <= cx.commit.journal.durable()
    }

    /// Sends a message behind all that has been journaled about the key (rule 3).
    pub(super) fn send_once_durable(
        &self,
        cx: &mut Context,
        line: LineId,
        to: Tenure,
        message: Message,
    ) {
        if self.is_durable(cx, line) {
            cx.send(to, message);
        } else {
            cx.commit.journal.hold(Waiter::Send(to, Box::new(message)));
        }
    }
}

/// The holder's own changes each take the next version.
pub(super) fn next_version(record: &mut Record) {
    record.version.0 = record.version.0.saturating_add(1);
}
