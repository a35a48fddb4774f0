//! Which of a cluster and its copies writes the archive.
//!
//! A copy has all that its original had, so nothing in a store tells a copy from a failover or a
//! restore. The archive does. Each worker that keeps it has a [`Term`] in the store's [`Lineage`], and
//! keeps rewriting a [`Head`] that has both. A head that is not in a store's own past was written by a
//! *rival*: another cluster that has gone on from the same state. An old copy's clock runs on while its
//! last term is open, so the store is also told of each [`NextHead`], and no later head is its own.
//!
//! A store that finds a rival's head is behind its archive. If it wrote there, a restore would give its
//! older state as the latest. So it yields, with two exceptions:
//!
//! - An operator's `archive start` has seen that head, and named it as the store's [`Predecessor`]. The
//!   store succeeds it once the head and its [`Pulse`] stand still.
//! - The rival is a copy that had all of the archive, and so took it for its own. A worker that has
//!   seen its cluster write the archive takes that back.

use serde::{Deserialize, Serialize};

use super::Progress;
use crate::standby::Pulse;
use crate::time::{Tick, Timeline};

/// A predecessor that shows no life for this long is taken to have ended.
pub const SILENCE_MS: u64 = 5000;
/// A keeper writes one head at a time, but one that it has given up on may arrive too.
const LATE_HEADS_MAX: u64 = 2;
const TERMS_MAX: usize = 32;

/// One worker's time as the keeper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// Drawn at random, so no copy has it for a later term.
    pub keeper: u64,
    /// By the archive's clock. It is the greatest number while the term lasts.
    pub until_ms: u64,
}

/// A cluster's latest terms, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Lineage(Vec<Term>);

impl Lineage {
    /// Whether the cluster has never had a keeper that writes heads.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The keeper whose term lasts.
    pub fn keeper(&self) -> Option<u64> {
        self.0.last().filter(|term| term.until_ms == u64::MAX).map(|term| term.keeper)
    }

    /// Ends that term, and begins `keeper`'s. It keeps the terms that the archive's head may be of,
    /// however many keepers have since been unable to write one.
    pub fn begin(&mut self, keeper: u64, clock_ms: u64, next_head: Option<NextHead>) {
        if self.keeper() != Some(keeper) {
            self.end(clock_ms);
            self.0.push(Term { keeper, until_ms: u64::MAX });
            let is_spare = |term: &Term| next_head.is_none_or(|it| !it.needs(term));
            if let Some(oldest) = self.0.iter().position(is_spare)
                && self.0.len() > TERMS_MAX
            {
                self.0.remove(oldest);
            }
        }
    }

    /// Ends that term.
    pub fn end(&mut self, clock_ms: u64) {
        if let Some(term) = self.0.last_mut() {
            term.until_ms = term.until_ms.min(clock_ms);
        }
    }

    /// Whether this cluster wrote `head`. Read that first, and then this and the clock.
    pub fn has_written(&self, head: &Head, clock_ms: u64) -> bool {
        let is_within = |term: &Term| head.clock_ms <= term.until_ms.min(clock_ms);
        self.0.iter().any(|term| Some(term.keeper) == head.lineage.keeper() && is_within(term))
    }

    /// A copy leaves the last term that it shares at the moment when it was made, and its original later.
    /// A cluster that an operator made the successor shares none.
    fn is_original_of(&self, other: &Self) -> bool {
        let shared = self.0.iter().enumerate().rev().find_map(|(place, term)| {
            Some((place, other.0.iter().rposition(|it| it.keeper == term.keeper)?))
        });
        let Some((own, others)) = shared else { return false };
        let rank = |term: &Term| (term.until_ms, term.keeper);
        self.0[own..].iter().map(rank).gt(other.0[others..].iter().map(rank))
    }
}

/// Who writes an archive, and where it ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// One more than that of the head that its writer had read.
    pub count: u64,
    /// Its writer's term is the last of these.
    pub lineage: Lineage,
    /// The archive's clock, as read with those.
    pub clock_ms: u64,
    /// The one being written,
    pub timeline: Timeline,
    /// and its last cut.
    pub last: Option<Tick>,
}

/// A head that a keeper is about to write. Its store hears of that first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextHead {
    /// Who writes it.
    pub keeper: u64,
    /// No head of this cluster's has a greater [count](Head::count).
    pub count: u64,
    /// The keeper of the head that stays the latest if this write fails.
    previous_keeper: Option<u64>,
}

impl NextHead {
    /// What `keeper` writes once it has read `head`.
    pub fn after(head: Option<&Head>, keeper: u64) -> Self {
        let count = head.map_or(0, |head| head.count) + 1;
        Self { keeper, count, previous_keeper: head.and_then(|head| head.lineage.keeper()) }
    }

    fn needs(self, term: &Term) -> bool {
        term.keeper == self.keeper || Some(term.keeper) == self.previous_keeper
    }
}

impl Progress {
    /// Whether a rival wrote `head`, which was read before this.
    pub fn is_behind(&self, head: &Head) -> bool {
        let is_unheard_of = self.next_head.is_some_and(|next| head.count > next.count);
        is_unheard_of || !self.lineage.has_written(head, self.clock_ms())
    }

    /// The store gives no clock while the archive is off. Its keeper judges again, with one.
    fn clock_ms(&self) -> u64 {
        self.archiving.as_ref().map_or(u64::MAX, |now| now.clock_ms)
    }
}

/// The rival's head that an operator's `archive start` found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    keeper: Option<u64>,
    count: u64,
}

impl Predecessor {
    /// The one that ends at this head.
    pub fn at(head: &Head) -> Self {
        Self { keeper: head.lineage.keeper(), count: head.count }
    }

    /// Whether `head` is that one, or may have been on its way then.
    fn may_end_at(self, head: &Head) -> bool {
        head.lineage.keeper() == self.keeper && head.count <= self.count + LATE_HEADS_MAX
    }
}

/// What a keeper is to do about the head that it has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// There is no rival.
    Write,
    /// The predecessor may still run.
    Wait,
    /// The predecessor has ended. Go on in a later timeline than any of its.
    Succeed,
    /// The same, but the rival is a copy, so disown its timelines. They are after this one.
    TakeBack(Timeline),
    /// Turn the archive off.
    Yield,
}

/// What one worker knows of its right to one archive.
#[derive(Debug, Default)]
pub struct Claim {
    /// Of the last timeline in which it saw a head of its own cluster's, the first that it saw.
    held: Option<Head>,
    watched: Option<Rival>,
}

#[derive(Debug)]
struct Rival {
    head: Head,
    pulse: Option<Pulse>,
    /// When those were first read.
    since_ms: u64,
}

impl Claim {
    /// Takes the head, and the pulse of its timeline. `now_ms` is by any steady clock.
    pub fn judge(
        &mut self,
        (head, pulse): (Option<&Head>, Option<Pulse>),
        progress: &Progress,
        now_ms: u64,
    ) -> Verdict {
        let (Progress { lineage, predecessor, .. }, clock_ms) = (progress, progress.clock_ms());
        let Some(head) = head.filter(|head| progress.is_behind(head)) else {
            return Verdict::Write;
        };
        if let Some(held) = self.held.as_ref().filter(|held| lineage.has_written(held, clock_ms))
            && lineage.is_original_of(&head.lineage)
        {
            return Verdict::TakeBack(held.timeline);
        }
        if !predecessor.is_some_and(|it| it.may_end_at(head)) {
            return Verdict::Yield;
        }
        self.watched.take_if(|rival| (&rival.head, rival.pulse) != (head, pulse));
        let seen = || Rival { head: head.clone(), pulse, since_ms: now_ms };
        let since_ms = self.watched.get_or_insert_with(seen).since_ms;
        if now_ms < since_ms + SILENCE_MS { Verdict::Wait } else { Verdict::Succeed }
    }

    /// The archive has this head, which this worker or another of its cluster wrote.
    pub fn handle_written(&mut self, head: Head) {
        if !self.holds(head.timeline) {
            self.held = Some(head);
        }
        self.watched = None;
    }

    /// Whether the last such head was of this timeline.
    pub fn holds(&self, timeline: Timeline) -> bool {
        self.held.as_ref().is_some_and(|held| held.timeline == timeline)
    }

    /// What is left of it once the worker has joined its store's next incarnation.
    pub fn inherited(&self) -> Self {
        Self { held: self.held.clone(), watched: None }
    }

    /// The archive could not be read, so a rival may have been unable to write it.
    pub fn handle_failure(&mut self, now_ms: u64) {
        self.watched.iter_mut().for_each(|rival| rival.since_ms = now_ms);
    }
}
