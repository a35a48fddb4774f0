//! The bounds on the time that follow from one answer of the store's, and the one before.
//!
//! One machine may have a worker and all of the store's clock. So the bounds take in the store's
//! clock and the median worker's, and if those disagree the time between them is unknown. A store whose
//! nodes are on several machines outvotes a wrong clock by itself, and it takes most of the workers to
//! doubt it, unless it has leapt.

use std::ops::RangeInclusive;

use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, DEADLINE_MS_MAX, StoreTime};
use leaseflow_protocol::store::Clocks;

use super::witness::OwnClocks;

/// The store's clocks are read again this long after they were asked for, or if ours jumps.
const CLOCK_READING_MS: u64 = 1000;
/// The same while they disagree, which is mostly just after a pause.
const DOUBTFUL_READING_MS: u64 = 200;
/// Keys go on expiring for this long without another, which outlasts an election.
const EXPIRY_READING_MS: u64 = 10_000;
/// After an outage the store's own time and the workers' are behind, until each is heard again.
/// Clocks that disagree for longer than this are wrong.
const SETTLING_MS: u64 = 1500;
/// The most that the logical clock gains or loses when the store's jumps, as after a pause.
const MISCOUNT_MS_MAX: u64 = 250;

/// The store's clocks, as they were last read.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub when: OwnClocks,
    /// Otherwise it has no bounds, and only the logical clock.
    pub is_known: bool,
    round_trip_ms: u64,
    pub earliest_ms: u64,
    pub latest_ms: u64,
    uptime_ms: u64,
    /// If its bounds disagree, for how long readings have done so.
    pub doubted_ms: Option<u64>,
    /// The store's clock is behind, so the upper bound rests on the workers' word alone.
    is_hearsay: bool,
    /// Since when they have put such a bound lower, by the logical clock.
    falling_since_ms: Option<u64>,
    held_back: Option<HeldBack>,
}

/// A lower bound that some workers hold back. They may have left before an outage, and missed it.
#[derive(Clone, Copy)]
struct HeldBack {
    /// Where it would be without them.
    from_ms: u64,
    /// By the logical clock.
    since_ms: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Now {
    /// The lower bound, or this worker's clock if that agrees with it. Timers are due by it.
    pub unix_ms: u64,
    /// Otherwise no timer is due.
    pub is_known: bool,
    /// The store's logical clock.
    pub uptime_ms: u64,
    /// The most that the reading's way here has left that behind.
    pub lag_ms: u64,
}

/// What the store's own clock may show, as `clocks` arrives.
pub(super) fn store_ms(clocks: Clocks, round_trip_ms: u64) -> RangeInclusive<u64> {
    let [least_ms, most_ms] = clocks.nodes_ms.unwrap_or_default().map(|it| it.max(clocks.unix_ms));
    least_ms..=most_ms.max(least_ms) + round_trip_ms
}

impl Reading {
    /// The store has heard only one host's clock since it restarted.
    pub(super) fn unknown(uptime_ms: u64, (when, round_trip_ms): (OwnClocks, u64)) -> Self {
        Self {
            when,
            is_known: false,
            round_trip_ms,
            earliest_ms: 0,
            latest_ms: 0,
            uptime_ms,
            doubted_ms: Some(SETTLING_MS),
            is_hearsay: false,
            falling_since_ms: None,
            held_back: None,
        }
    }

    /// `own_ms` stands for the workers, if the store has nothing of theirs.
    pub(super) fn new(
        clocks: Clocks,
        own_ms: u64,
        (when, round_trip_ms): (OwnClocks, u64),
        last: Option<Self>,
    ) -> Self {
        let [lower_ms, upper_ms] = clocks.workers_ms.unwrap_or([own_ms; 2]);
        let (reached_ms, claimed_ms) = if clocks.are_nodes_apart && !clocks.is_disputed {
            (upper_ms, lower_ms.saturating_sub(MISCOUNT_MS_MAX))
        } else {
            (lower_ms, upper_ms)
        };
        let mut earliest_ms = clocks.unix_ms.min(reached_ms.saturating_add(CLOCK_TOLERANCE_MS));
        let (store_reached_ms, most_ms) = store_ms(clocks, round_trip_ms).into_inner();
        let is_store_behind = claimed_ms > most_ms + CLOCK_TOLERANCE_MS;
        let (least_ms, most_ms) = (
            store_reached_ms.max(claimed_ms),
            most_ms.max(claimed_ms.saturating_add(round_trip_ms)),
        );
        // A slow answer does not spoil a better estimate that agrees with it.
        let known_ms = last.map_or(own_ms, |last| last.latest_ms + when.since_ms(last.when));
        let is_refuted = known_ms + CLOCK_TOLERANCE_MS < least_ms;
        let mut latest_ms = if is_refuted { most_ms } else { known_ms.clamp(least_ms, most_ms) };
        let doubted_so_far =
            |it: Self| Some(it.doubted_ms? + when.since_ms(it.when).min(2 * DOUBTFUL_READING_MS));
        let doubted_ms = last.and_then(doubted_so_far).unwrap_or(0);
        if doubted_ms < SETTLING_MS {
            // What has upset the store's clock has upset its count of the other workers' too.
            let gained_ms = if earliest_ms < clocks.unix_ms { MISCOUNT_MS_MAX } else { 0 };
            let reached_ms = last.map_or(0, |last| {
                let counted_ms = last.earliest_ms + when.since_ms(last.when);
                // This machine's clock may have leapt with the store's.
                if gained_ms > 0 && counted_ms > earliest_ms {
                    last.earliest_ms
                } else {
                    counted_ms
                }
            });
            let sure_ms = earliest_ms.saturating_sub(gained_ms).min(own_ms + CLOCK_TOLERANCE_MS);
            earliest_ms = earliest_ms.min(reached_ms.max(sure_ms));
            let missed_ms = if is_store_behind { MISCOUNT_MS_MAX } else { 0 };
            latest_ms = latest_ms.max(known_ms.min(own_ms.max(latest_ms + missed_ms)));
        }
        if is_store_behind || upper_ms + CLOCK_TOLERANCE_MS < clocks.unix_ms {
            // Only together do the store and the other workers overrule this one.
            latest_ms = latest_ms.max(known_ms.min(own_ms));
        }
        // Their word is behind by any stall, until most have given it again.
        let was_hearsay = last.is_some_and(|last| last.is_hearsay);
        let falling_since_ms = (was_hearsay && latest_ms + CLOCK_TOLERANCE_MS < known_ms)
            .then(|| last.and_then(|last| last.falling_since_ms).unwrap_or(clocks.uptime_ms));
        if falling_since_ms.is_some_and(|since_ms| clocks.uptime_ms < since_ms + SETTLING_MS) {
            latest_ms = known_ms;
        }
        let from_ms = clocks.unix_ms.min(upper_ms.max(own_ms));
        let since_ms = last.and_then(|it| it.held_back).map_or(clocks.uptime_ms, |it| it.since_ms);
        let doubted_ms = (latest_ms - earliest_ms > CLOCK_TOLERANCE_MS).then_some(doubted_ms);
        Self {
            when,
            is_known: true,
            round_trip_ms,
            earliest_ms,
            latest_ms,
            uptime_ms: clocks.uptime_ms,
            doubted_ms,
            is_hearsay: is_store_behind
                || was_hearsay && latest_ms > store_reached_ms + CLOCK_TOLERANCE_MS,
            falling_since_ms,
            held_back: (earliest_ms + CLOCK_TOLERANCE_MS < from_ms)
                .then_some(HeldBack { from_ms, since_ms }),
        }
    }

    /// Whether the next would be no better.
    pub(super) fn is_settled(self) -> bool {
        self.doubted_ms.is_none_or(|doubted_ms| doubted_ms >= SETTLING_MS)
    }

    /// Whether all the clocks that it takes in agree with `own_ms`.
    pub(super) fn bears_out(self, own_ms: u64) -> bool {
        let error_ms = own_ms.abs_diff(own_ms.clamp(self.earliest_ms, self.latest_ms));
        self.doubted_ms.is_none() && error_ms <= CLOCK_TOLERANCE_MS
    }

    /// As it was read.
    pub(super) fn itself(self) -> Now {
        self.at(self.when)
    }

    /// Counted on by this machine's clock, which is only good for planning.
    pub(super) fn at(self, now: OwnClocks) -> Now {
        let earliest = StoreTime::at(self.earliest_ms + now.since_ms(self.when)).earliest;
        let unix_ms = if self.is_known { earliest.passed_ms(now.wall_ms) } else { now.wall_ms };
        let uptime_ms = self.uptime_ms + now.since_ms(self.when);
        // One that took longer serves only the call that waited for it.
        let lag_ms = self.round_trip_ms.min(CLOCK_READING_MS);
        Now { unix_ms, is_known: self.is_known, uptime_ms, lag_ms }
    }

    pub(super) fn is_fresh(self, now: OwnClocks) -> bool {
        let lifetime_ms =
            if self.doubted_ms.is_some() { DOUBTFUL_READING_MS } else { CLOCK_READING_MS };
        !now.have_parted(self.when) && self.round_trip_ms + now.since_ms(self.when) < lifetime_ms
    }

    pub(super) fn store_time(self, now: OwnClocks) -> StoreTime {
        let elapsed_ms = now.since_ms(self.when);
        let latest_ms = self.latest_ms + elapsed_ms;
        if !self.is_known {
            StoreTime::default()
        } else if elapsed_ms < EXPIRY_READING_MS && !now.have_parted(self.when) {
            StoreTime::between(self.earliest_ms, self.latest_ms).counted_on(elapsed_ms)
        } else {
            StoreTime::between(self.earliest_ms, latest_ms.max(now.wall_ms))
        }
    }

    /// The last deadline that had surely passed when it came.
    pub(super) fn passed_ms(self) -> u64 {
        self.store_time(self.when).earliest.passed_ms(self.when.wall_ms)
    }

    /// The last that may have, if the clocks disagree. A slow store parts the bounds too, by this
    /// reading's round trip and by that of the workers' word, and that is no disagreement.
    pub(super) fn doubtful_ms(self) -> Option<u64> {
        if !self.is_known {
            return Some(DEADLINE_MS_MAX);
        }
        let slack_ms = CLOCK_TOLERANCE_MS + 2 * self.round_trip_ms;
        (self.latest_ms - self.earliest_ms > slack_ms).then_some(self.latest_ms)
    }

    /// One that will prove to have passed too, unless some workers are heard to deny it.
    pub(super) fn pending_ms(self) -> Option<u64> {
        let is_recent =
            |it: &HeldBack| self.uptime_ms < it.since_ms + Clocks::TESTIMONY_LIFETIME_MS;
        self.held_back.filter(is_recent).map(|it| it.from_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_store_is_not_taken_for_clocks_that_disagree() {
        let doubtful_ms = |own_ms: u64| {
            let workers_ms = Some([own_ms - 150; 2]);
            let clocks = Clocks { unix_ms: 100_000, workers_ms, ..Clocks::default() };
            let when = OwnClocks { wall_ms: own_ms, steady_ms: 0 };
            Reading::new(clocks, own_ms, (when, 150), None).doubtful_ms()
        };
        assert_eq!(doubtful_ms(100_150), None);
        assert!(doubtful_ms(160_000).is_some());
    }
}
