//! What happened in each second of a stretch of load.
//!
//! A wait belongs to the second in which its request was due, and a commit to the
//! second in which it was answered. So a stall shows as late requests where it
//! began, and as no progress for as long as it lasted.

use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::traffic::Class;

/// Stands for the wait of a request with no final outcome.
const NEVER_US: u64 = 3_600_000_000;
/// Each stretch of this length is judged, as well as the whole.
const WINDOW_S: usize = 10;

/// Waits, to within 1%, rounded up.
#[derive(Clone, Debug)]
pub(crate) struct Waits(Histogram<u32>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are within the library's range"))
    }
}

impl Waits {
    /// `None` is infinitely late.
    pub(crate) fn record(&mut self, wait: Option<Duration>) {
        let micros = wait.map_or(NEVER_US, |wait| (wait.as_micros() as u64).min(NEVER_US));
        self.0.record(micros).expect("the histogram grows as needed");
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.len()
    }

    pub(crate) fn quantile_ms(&self, quantile: f64) -> f64 {
        match self.0.value_at_quantile(quantile) {
            NEVER_US.. => f64::INFINITY,
            micros => micros as f64 / 1e3,
        }
    }
}

#[derive(Clone, Default)]
struct Second {
    waits: Waits,
    committed: u64,
    aborted: u64,
    unanswered: u64,
    resent: u64,
}

/// Some classes of request over some seconds. In JSON an infinite wait is `null`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Summary {
    pub(crate) due: u64,
    pub(crate) committed: u64,
    pub(crate) aborted: u64,
    /// Given up with no final outcome.
    pub(crate) unanswered: u64,
    /// Attempts after the first.
    pub(crate) resent: u64,
    pub(crate) committed_per_second: f64,
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) p999_ms: f64,
    pub(crate) worst_ten_seconds_p99_ms: f64,
    pub(crate) worst_second_p99_ms: f64,
    pub(crate) longest_ms: f64,
}

/// How one request ended. Times are from the start of the warm-up.
pub(crate) struct Ending {
    pub(crate) class: Class,
    pub(crate) due: Duration,
    /// When its final outcome came, and whether that was a commit.
    pub(crate) answered: Option<(Duration, bool)>,
    pub(crate) resent: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Timeline {
    by_class: [Vec<Second>; Class::ALL.len()],
    /// For each millisecond, the earliest commit of a hot ride that was due in it.
    hot_commits: Vec<Duration>,
    /// How late requests were sent, which is the generator's part in their waits.
    pub(crate) send_lags: Waits,
    /// Requests that were never sent, because their sender had too many waiting.
    pub(crate) unsent: u64,
    /// The waits of all classes in each tenth of a second, if they are kept.
    tenths: Option<Vec<Waits>>,
}

impl Timeline {
    /// One that can also say, to a tenth of a second, when waits were normal again.
    pub(crate) fn with_tenths() -> Self {
        Self { tenths: Some(Vec::new()), ..Self::default() }
    }

    pub(crate) fn record(&mut self, Ending { class, due, answered, resent }: Ending) {
        let wait = answered.map(|(at, _)| at.saturating_sub(due));
        if let Some(tenths) = &mut self.tenths {
            grown_to(tenths, due.as_millis() as usize / 100).record(wait);
        }
        let second = self.second(class, due.as_secs() as usize);
        second.waits.record(wait);
        second.resent += u64::from(resent);
        match answered {
            None => second.unanswered += 1,
            Some((_, false)) => second.aborted += 1,
            Some((at, true)) => {
                self.second(class, at.as_secs() as usize).committed += 1;
                if class == Class::HotRides {
                    self.note_hot_commit(due.as_millis() as usize, at);
                }
            }
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for class in Class::ALL {
            for (index, theirs) in other.by_class[class as usize].iter().enumerate() {
                let ours = self.second(class, index);
                ours.waits.merge(&theirs.waits);
                ours.committed += theirs.committed;
                ours.aborted += theirs.aborted;
                ours.unanswered += theirs.unanswered;
                ours.resent += theirs.resent;
            }
        }
        for (due_ms, at) in other.hot_commits.iter().enumerate() {
            self.note_hot_commit(due_ms, *at);
        }
        for (index, theirs) in other.tenths.iter().flatten().enumerate() {
            grown_to(self.tenths.get_or_insert_default(), index).merge(theirs);
        }
        self.send_lags.merge(&other.send_lags);
        self.unsent += other.unsent;
    }

    /// From the start of `seconds`, until a whole second begins whose p99 is within `limit_ms`.
    pub(crate) fn seconds_until_p99_is_within(&self, limit_ms: f64, seconds: Range<usize>) -> f64 {
        let tenths = self.tenths.as_deref().expect("a run with an event keeps tenths");
        let is_within = |second| joint_p99_ms(second) <= limit_ms;
        let mut later = tenths.windows(10).take(10 * seconds.end - 9).skip(10 * seconds.start);
        later.position(is_within).map_or(f64::INFINITY, |tenths| tenths as f64 / 10.0)
    }

    pub(crate) fn summary(&self, classes: &[Class], seconds: Range<usize>) -> Summary {
        let (mut all, mut worst_second_p99_ms) = (Second::default(), 0.0_f64);
        let mut by_second = Vec::new();
        for index in seconds.clone() {
            let mut waits = Waits::default();
            for second in classes.iter().filter_map(|at| self.by_class[*at as usize].get(index)) {
                waits.merge(&second.waits);
                all.committed += second.committed;
                all.aborted += second.aborted;
                all.unanswered += second.unanswered;
                all.resent += second.resent;
            }
            worst_second_p99_ms = worst_second_p99_ms.max(waits.quantile_ms(0.99));
            all.waits.merge(&waits);
            by_second.push(waits);
        }
        // Seconds that are left over are judged with those before them.
        let windows = by_second.chunks_exact(WINDOW_S).chain(by_second.rchunks(WINDOW_S).take(1));
        Summary {
            due: all.waits.count(),
            committed: all.committed,
            aborted: all.aborted,
            unanswered: all.unanswered,
            resent: all.resent,
            committed_per_second: all.committed as f64 / seconds.len() as f64,
            p50_ms: all.waits.quantile_ms(0.5),
            p99_ms: all.waits.quantile_ms(0.99),
            p999_ms: all.waits.quantile_ms(0.999),
            worst_ten_seconds_p99_ms: windows.map(joint_p99_ms).fold(0.0, f64::max),
            worst_second_p99_ms,
            longest_ms: all.waits.quantile_ms(1.0),
        }
    }

    /// The first commit among the hot rides that were due after `moment`.
    pub(crate) fn first_hot_commit_after(&self, moment: Duration) -> Option<Duration> {
        let later = self.hot_commits.iter().skip(moment.as_millis() as usize + 1);
        later.copied().min().filter(|at| *at != Duration::MAX)
    }

    fn note_hot_commit(&mut self, due_ms: usize, at: Duration) {
        if self.hot_commits.len() <= due_ms {
            self.hot_commits.resize(due_ms + 1, Duration::MAX);
        }
        self.hot_commits[due_ms] = self.hot_commits[due_ms].min(at);
    }

    fn second(&mut self, class: Class, index: usize) -> &mut Second {
        grown_to(&mut self.by_class[class as usize], index)
    }
}

fn joint_p99_ms(parts: &[Waits]) -> f64 {
    let mut waits = Waits::default();
    parts.iter().for_each(|part| waits.merge(part));
    waits.quantile_ms(0.99)
}

fn grown_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ride(class: Class, due_ms: u64, answered_ms: Option<u64>) -> Ending {
        let answered = answered_ms.map(|at| (Duration::from_millis(at), true));
        Ending { class, due: Duration::from_millis(due_ms), answered, resent: 0 }
    }

    #[test]
    fn a_request_with_no_outcome_is_infinitely_late() {
        let (mut timeline, mut other) = (Timeline::default(), Timeline::default());
        (0..1000).for_each(|ms| timeline.record(ride(Class::Rides, 2 * ms, Some(2 * ms + 1))));
        (0..8).for_each(|ms| other.record(ride(Class::Rides, 1000 + ms, None)));
        timeline.merge(&other);
        let summary = timeline.summary(&Class::ALL, 0..2);
        assert_eq!((summary.due, summary.committed, summary.unanswered), (1008, 1000, 8));
        assert!((1.0..1.01).contains(&summary.p99_ms));
        assert_eq!((summary.p999_ms, summary.worst_second_p99_ms), (f64::INFINITY, f64::INFINITY));
    }

    #[test]
    fn a_late_commit_does_not_count_towards_the_rate_when_it_was_due() {
        let mut timeline = Timeline::default();
        timeline.record(ride(Class::Rides, 500, Some(2500)));
        let summary = timeline.summary(&Class::ALL, 0..1);
        assert_eq!((summary.due, summary.committed), (1, 0));
        assert!(summary.p50_ms >= 2000.0);
    }

    #[test]
    fn ten_slow_seconds_show_though_the_whole_is_quick() {
        for slow_ms in [12_000..12_200, 34_000..34_200] {
            let mut timeline = Timeline::default();
            for due_ms in 0..35_000 {
                let wait_ms = if slow_ms.contains(&due_ms) { 50 } else { 1 };
                timeline.record(ride(Class::Rides, due_ms, Some(due_ms + wait_ms)));
            }
            let summary = timeline.summary(&Class::ALL, 0..35);
            assert!(summary.p99_ms < 2.0 && summary.worst_ten_seconds_p99_ms >= 50.0);
        }
    }

    #[test]
    fn recovery_takes_a_whole_good_second() {
        let (mut sender, mut timeline) = (Timeline::with_tenths(), Timeline::default());
        for due_ms in 0..5000 {
            let is_slow = (1000..1300).contains(&due_ms) || (1600..1700).contains(&due_ms);
            sender.record(ride(Class::Rides, due_ms, Some(due_ms + if is_slow { 50 } else { 1 })));
        }
        timeline.merge(&sender);
        assert_eq!(timeline.seconds_until_p99_is_within(10.0, 1..5), 0.7);
        assert_eq!(timeline.seconds_until_p99_is_within(10.0, 1..2), f64::INFINITY);
    }

    #[test]
    fn answers_already_on_their_way_do_not_end_an_outage() {
        let mut timeline = Timeline::default();
        for (due_ms, answered_ms) in [(999, 1002), (1005, 4000), (3000, 3200)] {
            timeline.record(ride(Class::HotRides, due_ms, Some(answered_ms)));
        }
        let served = timeline.first_hot_commit_after(Duration::from_secs(1));
        assert_eq!(served, Some(Duration::from_millis(3200)));
    }
}
