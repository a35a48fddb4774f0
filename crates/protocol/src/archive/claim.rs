//! Which of a cluster and its copies writes the archive.
//!
//! A copy has all that its original had, so nothing in a store tells a copy from a failover or a
//! restore. The archive does. Each worker that keeps it has a [`Term`] in the store's [`Lineage`], and
//! keeps rewriting a [`Head`] that has both. A head that is not in a store's own past was written by a
//! *rival*: another cluster that has gone on from the same state.
//!
//! - A keeper that has yet to write never displaces a rival that is writing.
//! - One that has been displaced takes the archive back if the rival was copied from it, and else yields.
//! - A rival is writing once the head has changed twice. One change may be an ended keeper's late write.

use serde::{Deserialize, Serialize};

use crate::time::{Tick, Timeline};

/// A rival whose head stands still for this long is taken to have ended, as after a restore.
pub const SILENCE_MS: u64 = 5000;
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
    /// The same, but the rival is a copy, so disown every timeline after this one.
    TakeBack(Timeline),
    /// Turn the archive off.
    Yield,
}

/// What one worker knows of its right to one archive.
#[derive(Debug, Default)]
pub struct Claim {
    /// The timeline of the last head that it wrote.
    held: Option<Timeline>,
    /// A rival's head, and when that was first read.
    watched: Option<(Head, u64)>,
    /// Whether that took the place of another that it watched.
    has_changed: bool,
}

impl Claim {
    /// `now_ms` is by any steady clock.
    pub fn judge(
        &mut self,
        head: Option<&Head>,
        (lineage, clock_ms): (&Lineage, u64),
        now_ms: u64,
    ) -> Verdict {
        let Some(head) = head.filter(|head| !lineage.has_written(head, clock_ms)) else {
            return Verdict::Write;
        };
        let (watched, since_ms) = self.watched.get_or_insert_with(|| (head.clone(), now_ms));
        if watched != head && !self.has_changed {
            (*watched, *since_ms, self.has_changed) = (head.clone(), now_ms, true);
        }
        match self.held {
            Some(held) if lineage.is_original_of(&head.lineage) => Verdict::TakeBack(held),
            _ if watched != head => Verdict::Yield,
            _ if now_ms < *since_ms + SILENCE_MS => Verdict::Wait,
            _ => Verdict::Succeed,
        }
    }

    /// It has written a head for this timeline.
    pub fn handle_written(&mut self, timeline: Timeline) {
        *self = Self { held: Some(timeline), ..Self::default() };
    }

    /// The archive could not be read, so a rival may have been unable to write it.
    pub fn handle_failure(&mut self, now_ms: u64) {
        self.watched.iter_mut().for_each(|(_, since_ms)| *since_ms = now_ms);
    }
}
