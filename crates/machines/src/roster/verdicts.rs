//! Deciding when to give up on a tenure.
//!
//! Giving up on a worker that is only slow makes more work for all, and so more slow workers.
//! The two can be told apart only afterwards, so the roster learns from false alarms: renewals
//! that came late, stalls that ended and accusations that were withdrawn. Each earns *slack*,
//! which delays verdicts and wears off. Where all is punctual there is none, and a worker
//! that stops is given just its lease.

use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::roster::{Stall, Verdict, jury};

use super::{RENEWAL_MISSED_MS, Roster, Seat};

/// The least time between two `Unreachable` verdicts, in which reports can catch up with the first.
const UNREACHABLE_GAP_MS: u64 = 1000;
/// Two renewals missed.
const AWAITED_QUIET_MS_MAX: u64 = 500;
/// TCP doubles its pause at each loss, so this outlasts two more.
const SLACK_PER_LATE_MS: u64 = 4;
const SLACK_LEASES_MAX: u64 = 4;
/// Everyone is given the slack that more than one worker in this many has earned.
const WORKERS_PER_STRAGGLER: usize = 16;

impl Seat {
    fn lease_ms(&self) -> u64 {
        self.member.profile.lease_timeout_ms.into()
    }

    pub(super) fn hear(&mut self, clock_ms: u64) {
        let gap_ms = clock_ms - mem::replace(&mut self.renewed_ms, clock_ms);
        self.slack_ms = self.slack_ms.saturating_sub(gap_ms / 2);
        self.earn_slack(gap_ms.saturating_sub(self.lease_ms() / 4));
    }

    pub(super) fn hear_stall(&mut self, stall: Option<Stall>, clock_ms: u64) {
        match (mem::replace(&mut self.stall, stall), stall) {
            (None, _) => self.stalled_ms = clock_ms,
            (Some(_), None) => self.earn_slack(clock_ms - self.stalled_ms),
            (Some(_), Some(_)) => {}
        }
    }

    /// A worker that could not reach it has done so after all.
    pub(super) fn hear_acquittal(&mut self, clock_ms: u64) {
        self.accused_ms = clock_ms;
        self.earn_slack(self.lease_ms() / 4);
    }

    fn earn_slack(&mut self, late_ms: u64) {
        let earned_ms = (SLACK_PER_LATE_MS * late_ms).min(SLACK_LEASES_MAX * self.lease_ms());
        self.slack_ms = self.slack_ms.max(earned_ms);
    }
}

impl Roster {
    /// Passes the verdicts that time and the standing accusations call for.
    pub(crate) fn judge(&mut self) {
        let slack_ms = self.common_slack_ms();
        self.give_up_on_all(Verdict::Expired, |roster, seat| {
            roster.quiet_ms(seat) >= seat.lease_ms() + seat.slack_ms.max(slack_ms)
        });
        self.excuse_stalls_in_an_outage();
        self.give_up_on_all(Verdict::Stalled, |roster, seat| {
            let patience_ms = match seat.stall {
                None => return false,
                Some(Stall::Failing) => seat.lease_ms() * 3 / 4,
                // By now its journal's group is sick, and a new tenure may get another.
                Some(Stall::Waiting) => seat.lease_ms() * 5 / 2,
            };
            roster.clock_ms >= seat.stalled_ms + patience_ms + seat.slack_ms.max(slack_ms)
        });
        if self.clock_ms >= self.next_unreachable_ms
            && let Some(tenure) = self.most_unreachable(slack_ms)
        {
            self.give_up_on(tenure, Verdict::Unreachable);
            self.next_unreachable_ms = self.clock_ms + UNREACHABLE_GAP_MS;
        }
    }

    /// A record group grants nothing while it awaits these, so they are given less time.
    pub(crate) fn judge_awaited(&mut self, awaited: &[Tenure], waited_ms: u64) {
        let common_slack_ms = self.common_slack_ms();
        self.give_up_on_all(Verdict::Awaited, |roster, seat| {
            let slack_ms = seat.slack_ms.max(common_slack_ms);
            awaited.contains(&seat.member.tenure)
                && (roster.quiet_ms(seat) >= AWAITED_QUIET_MS_MAX + slack_ms
                    || waited_ms >= seat.lease_ms() + slack_ms)
        });
    }

    /// One worker that is late says nothing about the others. Several do.
    fn common_slack_ms(&self) -> u64 {
        let mut slacks_ms: Vec<_> = self.live().map(|seat| seat.slack_ms).collect();
        let stragglers = slacks_ms.len().div_ceil(WORKERS_PER_STRAGGLER);
        slacks_ms.retain(|slack_ms| *slack_ms > 0);
        slacks_ms.sort_unstable();
        slacks_ms.into_iter().nth_back(stragglers).unwrap_or(0)
    }

    fn give_up_on_all(&mut self, verdict: Verdict, is_due: impl Fn(&Self, &Seat) -> bool) {
        let due = self.live().filter(|seat| is_due(self, seat));
        for tenure in due.map(|seat| seat.member.tenure).collect::<Vec<_>>() {
            self.give_up_on(tenure, verdict);
        }
    }

    /// A stalled tenure's keys are no use to anyone. But if most are stalled, the store has failed.
    fn excuse_stalls_in_an_outage(&mut self) {
        if 2 * self.live().filter(|seat| seat.stall.is_some()).count() > self.live().count() {
            self.seats.values_mut().for_each(|seat| seat.stalled_ms = self.clock_ms);
        }
    }

    /// Ties go against the youngest, so a worker that keeps rejoining unseats nobody.
    fn most_unreachable(&self, slack_ms: u64) -> Option<Tenure> {
        let is_unreachable = |seat: &&Seat| {
            self.quiet_ms(seat) < RENEWAL_MISSED_MS
                && self.clock_ms >= seat.accused_ms + seat.slack_ms.max(slack_ms)
                && self.is_convicted(seat.member.tenure)
        };
        self.suspects().into_iter().find(is_unreachable).map(|seat| seat.member.tenure)
    }

    fn is_convicted(&self, tenure: Tenure) -> bool {
        let jury = jury(tenure, self.live().map(|seat| seat.member.tenure));
        let accusers = jury.iter().filter(|juror| self.seats[juror].silent.contains(&tenure));
        2 * accusers.count() > jury.len()
    }
}
