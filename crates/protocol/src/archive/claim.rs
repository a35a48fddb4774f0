//! Which of a cluster and its copies writes the archive.
//!
//! A copy has all that its original had, so nothing in a store tells a copy from a failover or a
//! restore. The archive does. Each worker that keeps it has a [`Term`] in the store's [`Lineage`], and
//! keeps rewriting a [`Head`] that has both. A head that is not in a store's own past was written by a
//! *rival*: another cluster that has gone on from the same state.
//!
//! - A worker that has seen its cluster write the archive takes that back from a copy of the cluster.
//! - Any other rival is watched. It is succeeded once its head and its [`Pulse`] stand still, and
//!   yielded to once it has written more heads than an ended one can have had on their way.

use serde::{Deserialize, Serialize};

use crate::standby::Pulse;
use crate::time::{Tick, Timeline};

/// A rival that shows no life for this long is taken to have ended, as after a restore.
pub const SILENCE_MS: u64 = 5000;
/// A keeper writes one head at a time, but one that it has given up on may arrive too.
const LATE_HEADS_MAX: u32 = 2;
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

    /// Ends that term, and begins `keeper`'s.
    pub fn begin(&mut self, keeper: u64, clock_ms: u64) {
        if self.keeper() != Some(keeper) {
            self.end(clock_ms);
            self.0.push(Term { keeper, until_ms: u64::MAX });
            self.0.drain(..self.0.len().saturating_sub(TERMS_MAX));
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
    fn is_original_of(&self, other: &Self) -> bool {
        let shared = self.0.iter().enumerate().rev().find_map(|(place, term)| {
            Some((place, other.0.iter().rposition(|it| it.keeper == term.keeper)?))
        });
        let (own, others) = shared.unwrap_or_default();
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

/// What a keeper is to do about the head that it has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// There is no rival.
    Write,
    /// There may be one.
    Wait,
    /// The rival has ended. Go on in a later timeline than any of its.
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
    new_heads: u32,
}

impl Claim {
    /// Takes the head, and the pulse of its timeline. `now_ms` is by any steady clock.
    pub fn judge(
        &mut self,
        (head, pulse): (Option<&Head>, Option<Pulse>),
        (lineage, clock_ms): (&Lineage, u64),
        now_ms: u64,
    ) -> Verdict {
        let Some(head) = head.filter(|head| !lineage.has_written(head, clock_ms)) else {
            return Verdict::Write;
        };
        if let Some(held) = self.held.as_ref().filter(|held| lineage.has_written(held, clock_ms))
            && lineage.is_original_of(&head.lineage)
        {
            return Verdict::TakeBack(held.timeline);
        }
        let seen = |new_heads| Rival { head: head.clone(), pulse, since_ms: now_ms, new_heads };
        let rival = self.watched.get_or_insert_with(|| seen(0));
        if (&rival.head, rival.pulse) != (head, pulse) {
            *rival = seen(rival.new_heads + u32::from(rival.head != *head));
        }
        if rival.new_heads > LATE_HEADS_MAX {
            Verdict::Yield
        } else if now_ms < rival.since_ms + SILENCE_MS {
            Verdict::Wait
        } else {
            Verdict::Succeed
        }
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
