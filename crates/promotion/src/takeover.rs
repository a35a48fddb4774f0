//! The standby's side, from when a promotion is asked for until its last cut is settled.
//!
//! - It claims the archive only when it could open: it has loaded all that the primary had when it
//!   began, and has just checked the rest. Behind a gap, it claims only from a primary that is silent.
//! - It has every commit only at a cut that the primary has named.
//! - It gives up on the primary only with an operator's [`Consent`], after a silence that began after
//!   the claim, and never while the archive has a later base than it has loaded.
//! - Unless the operator says that the primary is stopped, it first waits until every lease has ended.

use std::mem;

use leaseflow_protocol::guard::LEASE_MS;
use leaseflow_protocol::standby::{Answer, Consent, Followed, Following, Pulse, StandbyRequest};
use leaseflow_protocol::time::{TICK_MS, Tick, Timeline};

use crate::silence::{SILENCE_MS_MAX, Silence};

/// A primary that has answered is known to have more, so it is given time to restart.
const STOPPING_SILENCE_MS_MAX: u64 = 20_000;
/// The rest is for clocks that run at different rates, and answers that are on their way.
const LEASE_WAIT_MS: u64 = LEASE_MS + 5000;
/// An archive that is no further behind keeps up.
const USUAL_LAG_MS_MAX: u64 = 5000;
/// A lag that is steady seems to change by this much, since pulses and cuts come in steps.
const LAG_JITTER_MS: u64 = 1500;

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

impl Signs {
    /// How far the last cut is behind the pulse.
    pub(crate) fn lag_ms(&self) -> u64 {
        let ticks = self.pulse.zip(self.cut).map(|(it, (cut, _))| it.tick.0.saturating_sub(cut.0));
        ticks.unwrap_or(0).saturating_mul(TICK_MS)
    }

    /// Whether the lag is large, and has grown since it was `earlier_ms`.
    pub(crate) fn is_lag_above(&self, earlier_ms: u64) -> bool {
        self.lag_ms() > USUAL_LAG_MS_MAX.max(earlier_ms + LAG_JITTER_MS)
    }
}

/// One look at the archive, and at the standby's own store.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    /// Of the timeline that is followed.
    pub followed: Signs,
    /// Of the latest, if that is another.
    pub later: Option<Signs>,
    /// Whether any later one has a base.
    pub has_later_base: bool,
    /// Whether the archive has this standby's claim.
    pub is_claimed: bool,
    /// Whether it shows a guard. This must be read after the claim.
    pub is_guarded: bool,
    /// What an operator has allowed.
    pub consent: Consent,
    /// How far the standby has got.
    pub following: Following,
    /// When the look ended.
    pub ended_ms: u64,
}

/// What to do before the next look.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Nothing: the standby has more to load, or a gap to cross.
    AwaitLoading,
    /// Nothing: the primary may live, and have more to upload.
    AwaitPrimary,
    /// Nothing: the primary is silent, and to go on without it takes this.
    AwaitConsent(Consent),
    /// Nothing: the primary is silent, but may still have a lease.
    AwaitLease,
    /// Check that the standby can serve, and can load all that it lacks through this cut.
    Check(Tick),
    /// Claim the archive.
    Claim,
    /// Tell the store.
    Conclude(StandbyRequest),
}

/// What it takes to go on without a primary that is silent.
pub fn consent_needed(is_guarded: bool) -> Consent {
    if is_guarded { Consent::DataLoss } else { Consent::PrimaryIsStopped }
}

/// One worker's part in a promotion.
#[derive(Debug, Default)]
pub struct Takeover {
    silence: Silence<(Signs, Option<Signs>, bool)>,
    /// The cut that has all which the primary had at the first pulse that was seen, and the lag then.
    due: Option<(Tick, u64)>,
    is_checked: bool,
    /// When it had first seen both its claim and a guard. No lease has begun since.
    fenced_ms: Option<u64>,
}

impl Takeover {
    /// A look or a step has failed. Leases run out all the same.
    pub fn handle_failure(&mut self) {
        *self = Self { fenced_ms: self.fenced_ms, ..Self::default() };
    }

    /// Takes a look that began at `now_ms`.
    pub fn poll(&mut self, now_ms: u64, followed: &Followed, sight: &Sight) -> Step {
        let signs = (sight.followed, sight.later, sight.is_claimed);
        let silent_ms = self.silence.observe(now_ms, signs);
        let listed = sight.followed.cut.map(|(tick, _)| tick).unwrap_or_default();
        let listed = listed.max(followed.good_from);
        let is_fenced = sight.is_claimed && sight.is_guarded;
        self.fenced_ms = is_fenced.then(|| self.fenced_ms.unwrap_or(sight.ended_ms));
        if !sight.is_claimed {
            return self.prepare(followed, sight, listed, silent_ms >= SILENCE_MS_MAX);
        }
        let conclude = |last, is_whole| {
            let parts = followed.parts_through(last);
            Step::Conclude(StandbyRequest::Conclude { parts, is_whole })
        };
        let needed = consent_needed(sight.is_guarded);
        let has_lease_ended = self.fenced_ms.is_some_and(|it| now_ms >= it + LEASE_WAIT_MS);
        match sight.followed.answer {
            Some(Answer::Last(last)) => conclude(last, true),
            _ if sight.has_later_base => Step::AwaitLoading,
            _ if silent_ms < sight.silence_ms_max() => Step::AwaitPrimary,
            _ if sight.consent < needed => Step::AwaitConsent(needed),
            _ if sight.consent == Consent::DataLoss && !has_lease_ended => Step::AwaitLease,
            _ => conclude(listed, false),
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
        let present = sight.followed.pulse.map(|it| (it.tick.max(listed), sight.followed.lag_ms()));
        self.due = self.due.or(present);
        if sight.has_later_base || sight.later.is_some() && !is_silent {
            return Step::AwaitLoading;
        }
        // A claim stops the primary for good. If the standby may not go on without the primary, that
        // must be seen to live, and to keep up, or neither cluster would serve for long.
        let needed = consent_needed(sight.is_guarded);
        let could_end = |lag_ms| {
            sight.consent >= needed
                || self.silence.was_broken() && !sight.followed.is_lag_above(lag_ms)
        };
        let due = match self.due {
            _ if is_silent && sight.consent < needed => return Step::AwaitConsent(needed),
            Some((due, lag_ms)) if due <= listed && could_end(lag_ms) => due,
            _ if is_silent => listed,
            _ => return Step::AwaitPrimary,
        };
        if sight.following.loaded() < followed.parts_through(due) {
            return Step::AwaitLoading;
        }
        self.is_checked = !was_checked;
        if was_checked { Step::Claim } else { Step::Check(listed) }
    }
}

impl Sight {
    fn silence_ms_max(&self) -> u64 {
        let has_answered = self.later.iter().chain([&self.followed]).any(|it| it.answer.is_some());
        if has_answered { STOPPING_SILENCE_MS_MAX } else { SILENCE_MS_MAX }
    }
}
