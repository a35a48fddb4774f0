//! The standby's side, from when a promotion is asked for until its last cut is settled.
//!
//! - It claims the archive only when it could open: it has loaded all that the primary had when it
//!   began, and has just checked the rest. Behind a gap, it claims only from a primary that is silent.
//! - It has every commit only at a cut that the primary has named.
//! - It gives up on the primary only after a silence that began after the claim, and never while
//!   the archive has a later base than it has loaded.

use std::mem;

use leaseflow_protocol::standby::{Answer, Followed, Following, Pulse, StandbyRequest};
use leaseflow_protocol::time::{Tick, Timeline};

use crate::silence::{SILENCE_MS_MAX, Silence};

/// A primary that has answered is known to have more, so it is given time to restart.
const STOPPING_SILENCE_MS_MAX: u64 = 20_000;
/// The same for one of an earlier release. It has no pulse, and writes no cut during an upload.
const PULSELESS_SILENCE_MS_MAX: u64 = 60_000;
/// Such a primary has no backlog to lose if its last cut is this recent.
const RECENT_MS: u64 = 7000;

/// What the primary has written in one timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signs {
    /// Which.
    pub timeline: Timeline,
    /// Its last cut, and that one's time.
    pub cut: Option<(Tick, u64)>,
    /// Its latest pulse.
    pub pulse: Option<Pulse>,
    /// Its answer to a claim.
    pub answer: Option<Answer>,
}

/// One look at the archive, and at the standby's own store.
#[derive(Clone, Debug)]
pub struct Sight {
    /// Of the timeline that is followed.
    pub followed: Signs,
    /// Of the latest, if that is another.
    pub later: Option<Signs>,
    /// Whether any later one has a base.
    pub has_later_base: bool,
    /// Whether the standby's cluster version lets it cross a gap.
    pub may_cross: bool,
    /// Whether the archive has this standby's claim.
    pub is_claimed: bool,
    /// How far the standby has got.
    pub following: Following,
    /// Its store's wall clock.
    pub wall_ms: u64,
}

/// What to do before the next look.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Nothing: the standby has more to load, or a gap to cross.
    AwaitLoading,
    /// Nothing: the primary may live, and have more to upload.
    AwaitPrimary,
    /// Check that the standby can serve, and can load all that it lacks through this cut.
    Check(Tick),
    /// Claim the archive.
    Claim,
    /// Tell the store.
    Conclude(StandbyRequest),
}

/// After any failure, of a look or of a step, begin with a new one.
#[derive(Debug, Default)]
pub struct Takeover {
    silence: Silence<(Signs, Option<Signs>, bool)>,
    /// By the store's wall clock.
    began_ms: Option<u64>,
    /// The cut that has all which the primary had then.
    due: Option<Tick>,
    is_checked: bool,
}

impl Takeover {
    /// Takes a look that began at `now_ms`.
    pub fn poll(&mut self, now_ms: u64, followed: &Followed, sight: &Sight) -> Step {
        let signs = (sight.followed, sight.later, sight.is_claimed);
        let silent_ms = self.silence.observe(now_ms, signs);
        let listed = sight.followed.cut.map(|(tick, _)| tick).unwrap_or_default();
        let listed = listed.max(followed.good_from);
        if !sight.is_claimed {
            if sight.could_be_stranded() && silent_ms < STOPPING_SILENCE_MS_MAX {
                self.is_checked = false;
                return Step::AwaitPrimary;
            }
            return self.prepare(followed, sight, listed, silent_ms >= SILENCE_MS_MAX);
        }
        let conclude = |last, is_whole| {
            let parts = followed.parts_through(last);
            Step::Conclude(StandbyRequest::Conclude { parts, is_whole })
        };
        match sight.followed.answer {
            Some(Answer::Last(last)) => conclude(last, true),
            _ if sight.has_later_base => Step::AwaitLoading,
            _ if silent_ms >= sight.silence_ms_max() => conclude(listed, false),
            _ => Step::AwaitPrimary,
        }
    }

    fn prepare(
        &mut self,
        followed: &Followed,
        sight: &Sight,
        listed: Tick,
        is_silent: bool,
    ) -> Step {
        let was_checked = mem::take(&mut self.is_checked);
        let began_ms = *self.began_ms.get_or_insert(sight.wall_ms);
        let recent = sight.followed.cut.filter(|(_, unix_ms)| unix_ms + RECENT_MS >= began_ms);
        let present = sight.followed.pulse.map(|it| it.tick).or(recent.map(|(tick, _)| tick));
        self.due = self.due.or(present.map(|present| present.max(listed)));
        if sight.has_later_base || sight.later.is_some() && !is_silent {
            return Step::AwaitLoading;
        }
        let uploaded = self.due.filter(|due| *due <= listed);
        let Some(due) = uploaded.or(is_silent.then_some(listed)) else {
            return Step::AwaitPrimary;
        };
        if sight.following.loaded() < followed.parts_through(due) {
            return Step::AwaitLoading;
        }
        self.is_checked = !was_checked;
        if was_checked { Step::Claim } else { Step::Check(listed) }
    }
}

impl Sight {
    /// A primary with no pulse makes a gap if it is stopped with a backlog.
    fn could_be_stranded(&self) -> bool {
        let lags = self.followed.cut.is_none_or(|(_, unix_ms)| unix_ms + RECENT_MS < self.wall_ms);
        lags && self.followed.pulse.is_none() && !self.may_cross
    }

    fn silence_ms_max(&self) -> u64 {
        let either = |has: fn(&Signs) -> bool| has(&self.followed) || self.later.iter().any(has);
        match (either(|it| it.answer.is_some()), either(|it| it.pulse.is_some())) {
            (false, _) => SILENCE_MS_MAX,
            (true, true) => STOPPING_SILENCE_MS_MAX,
            (true, false) => PULSELESS_SILENCE_MS_MAX,
        }
    }
}
