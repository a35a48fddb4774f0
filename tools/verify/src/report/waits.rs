//! How long clients waited, around each fault and over the whole run.
//!
//! A job waits from its first request until it has a final answer, over all its
//! retries. Without an id there is no retry, so any answer ends the wait. None
//! of this decides whether a run passes.

use std::collections::BTreeMap;

use crate::history::{Call, Episode, Outcome, Purpose, Reply, Request};
use crate::workload::Number;

/// A job that waited this long was part of a backlog.
const SLOW_US: u64 = 250_000;

/// What one fault cost, counted until the next began.
#[derive(Clone, Debug)]
pub struct Impact {
    /// The fault.
    pub episode: Episode,
    /// Jobs committed since the fault before was healed.
    pub commits_before: usize,
    /// Jobs that were sent, and committed, while it lasted.
    pub commits_meanwhile: usize,
    /// Jobs committed after it was healed.
    pub commits_after: usize,
    /// Jobs sent while it lasted.
    pub sent_meanwhile: usize,
    /// Those of them that went first to a worker that it had hit.
    pub sent_to_victims: usize,
    /// Among the clients of the other workers.
    pub longest_wait_us: u64,
    /// Among those of them that needed only their own worker's keys.
    pub longest_private_wait_us: u64,
    /// From the fault's start until the last slow job among those clients ended.
    pub drained_us: u64,
}

/// The jobs that were sent in one stretch of the timeline.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Stretch {
    pub committed: u64,
    pub unanswered: u64,
    pub longest_wait_us: u64,
}

struct Wait {
    purpose: Purpose,
    worker: usize,
    sent_us: u64,
    ended_us: Option<u64>,
    is_answered: bool,
    is_committed: bool,
}

impl Wait {
    fn length_us(&self) -> u64 {
        self.ended_us.map_or(0, |ended_us| ended_us.saturating_sub(self.sent_us))
    }
}

#[derive(Default)]
pub(super) struct Waits(BTreeMap<Number, Wait>);

impl Waits {
    pub(super) fn observe(&mut self, call: &Call) {
        let Call { purpose, worker, sent_us, answered_us, ref request, ref reply, .. } = *call;
        if !matches!(purpose, Purpose::Shared | Purpose::Private)
            || !matches!(request, Request::Run { .. } | Request::Get { .. })
        {
            return;
        }
        let new = Wait {
            purpose,
            worker,
            sent_us,
            ended_us: None,
            is_answered: false,
            is_committed: false,
        };
        let wait = self.0.entry(call.number).or_insert(new);
        if sent_us < wait.sent_us {
            (wait.sent_us, wait.worker) = (sent_us, worker);
        }
        if reply.is_final() || request.id().is_none() {
            wait.ended_us = Some(wait.ended_us.map_or(answered_us, |other| other.min(answered_us)));
        }
        wait.is_answered |= reply.is_final();
        wait.is_committed |=
            matches!(reply, Reply::Decided { outcome: Outcome::Committed { .. }, .. });
    }

    pub(super) fn last_sent_us(&self) -> u64 {
        self.0.values().map(|wait| wait.sent_us).max().unwrap_or(0)
    }

    pub(super) fn timeline(&self, stretch_us: u64) -> Vec<Stretch> {
        let index = |sent_us| (sent_us / stretch_us) as usize;
        let mut stretches = vec![Stretch::default(); index(self.last_sent_us()) + 1];
        for wait in self.0.values() {
            let stretch = &mut stretches[index(wait.sent_us)];
            stretch.committed += u64::from(wait.is_committed);
            stretch.unanswered += u64::from(!wait.is_answered);
            stretch.longest_wait_us = stretch.longest_wait_us.max(wait.length_us());
        }
        stretches
    }

    /// `episodes` are in order, and do not overlap.
    pub(super) fn impacts(&self, episodes: &[Episode]) -> Vec<Impact> {
        let impact = |(index, episode): (usize, &Episode)| {
            let since_us = episodes[..index].last().map_or(0, |before| before.healed_us);
            let until_us = episodes.get(index + 1).map_or(u64::MAX, |next| next.began_us);
            self.impact(episode, since_us, until_us)
        };
        episodes.iter().enumerate().map(impact).collect()
    }

    fn impact(&self, episode: &Episode, since_us: u64, until_us: u64) -> Impact {
        let Episode { began_us, healed_us, .. } = *episode;
        let is_near = |wait: &&Wait| {
            wait.sent_us < until_us && wait.ended_us.is_none_or(|ended_us| ended_us >= since_us)
        };
        let near: Vec<&Wait> = self.0.values().filter(is_near).collect();
        let commits = |from_us, to_us| {
            let is_within = |wait: &Wait| {
                wait.sent_us >= from_us && wait.ended_us.is_some_and(|ended_us| ended_us < to_us)
            };
            near.iter().filter(|wait| wait.is_committed && is_within(wait)).count()
        };
        let is_victim = |wait: &Wait| episode.workers.contains(&wait.worker);
        let meanwhile = near.iter().filter(|wait| (began_us..healed_us).contains(&wait.sent_us));
        // A wait that spans the start of a fault is shared out between it and the one before.
        let end_us = |wait: &Wait| wait.ended_us.unwrap_or(u64::MAX).min(until_us);
        let length_us = |wait: &&Wait| end_us(wait).saturating_sub(wait.sent_us.max(began_us));
        let others = near.iter().copied();
        let others = others.filter(|wait| !is_victim(wait) && wait.ended_us >= Some(began_us));
        let private = others.clone().filter(|wait| wait.purpose == Purpose::Private);
        let slow = others.clone().filter(|wait| length_us(wait) >= SLOW_US);
        Impact {
            episode: episode.clone(),
            commits_before: commits(since_us, began_us),
            commits_meanwhile: commits(began_us, healed_us),
            commits_after: commits(healed_us, until_us),
            sent_meanwhile: meanwhile.clone().count(),
            sent_to_victims: meanwhile.filter(|wait| is_victim(wait)).count(),
            longest_wait_us: others.map(|wait| length_us(&wait)).max().unwrap_or(0),
            longest_private_wait_us: private.map(|wait| length_us(&wait)).max().unwrap_or(0),
            drained_us: slow.map(end_us).max().unwrap_or(0).saturating_sub(began_us),
        }
    }
}
