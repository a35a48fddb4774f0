//! Checks events and timers as they arrive.
//!
//! Each *post* is a job that emits an event and schedules a timer, and then commits or aborts.
//! The timer counts its own runs in a key, and emits what it found. So a post that commits has
//! just two events, each with one id, and one that aborts has none.

use std::time::Instant;

use leaseflow_judge::events::Events;
use leaseflow_judge::{Anomaly, Findings};
use serde::Deserialize;

/// An event's value.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Notice {
    post: u64,
    /// Zero for the post's own event. For a timer's, how often that has run.
    runs: u32,
    /// How long after its time the timer ran, by `tx.now`.
    late_ms: i64,
}

/// Which event it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Origin {
    post: u64,
    runs: u32,
}

#[derive(Default)]
pub(crate) struct PostLedger {
    events: Events<Origin, Instant>,
    pub findings: Findings,
}

impl PostLedger {
    pub(crate) fn observe_outcome(&mut self, post: u64, has_committed: bool) {
        for runs in [0, 1] {
            self.events.observe_emission(Origin { post, runs }, has_committed);
        }
    }

    /// `asked` is when the consumer sent the call that was answered with this.
    pub(crate) fn observe_delivery(&mut self, id: &str, notice: Notice, asked: Instant) {
        let Notice { post, runs, late_ms } = notice;
        self.events.observe_delivery(Origin { post, runs }, id, asked, &mut self.findings);
        let (anomaly, what) = if runs > 1 {
            (Anomaly::Duplicate, "again")
        } else if late_ms < 0 {
            (Anomaly::Garbage, "early")
        } else {
            return;
        };
        self.findings.add(anomaly, &[], format!("event {id} is {notice:?}: its timer ran {what}"));
    }

    /// A consumer is about to acknowledge it, or at `acknowledged` heard that it had.
    pub(crate) fn observe_release(&mut self, notice: Notice, acknowledged: Option<Instant>) {
        self.events.observe_release(Origin { post: notice.post, runs: notice.runs }, acknowledged);
    }

    /// The events that must still come.
    pub(crate) fn owed(&self) -> impl Iterator<Item = Origin> {
        self.events.owed()
    }

    /// Once consumers have waited as long as they will.
    pub(crate) fn finish(&mut self) {
        self.events.check(&mut self.findings);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each delivery is an id, its runs and its lateness. Each is acknowledged, if `acknowledges`.
    fn anomalies(commits: bool, acknowledges: bool, events: &[(&str, u32, i64)]) -> Vec<Anomaly> {
        let (mut ledger, mut now) = (PostLedger::default(), Instant::now());
        ledger.observe_outcome(1, commits);
        for &(id, runs, late_ms) in events {
            let notice = Notice { post: 1, runs, late_ms };
            now += Duration::from_millis(1);
            ledger.observe_delivery(id, notice, now);
            ledger.observe_release(notice, acknowledges.then_some(now));
        }
        ledger.finish();
        ledger.findings.0.into_keys().collect()
    }

    #[test]
    fn an_event_may_come_again_only_with_its_id_and_until_it_is_acknowledged() {
        let twice = [("a", 0, 0), ("b", 1, 5), ("a", 0, 0)];
        assert_eq!(anomalies(true, false, &twice), []);
        assert_eq!(anomalies(true, true, &twice), [Anomaly::LostWrite]);
        let renamed = [("a", 0, 0), ("b", 1, 5), ("c", 0, 0)];
        assert_eq!(anomalies(true, false, &renamed), [Anomaly::Duplicate]);
    }

    #[test]
    fn a_timer_runs_once_and_not_early() {
        assert_eq!(anomalies(true, true, &[("a", 0, 0)]), [Anomaly::LostWrite]);
        assert_eq!(anomalies(true, true, &[("a", 0, 0), ("b", 1, -1)]), [Anomaly::Garbage]);
        let twice = [("a", 0, 0), ("b", 1, 0), ("c", 2, 0)];
        assert_eq!(anomalies(true, true, &twice), [Anomaly::Duplicate]);
    }

    #[test]
    fn an_abort_leaves_nothing() {
        assert_eq!(anomalies(false, true, &[]), []);
        assert_eq!(anomalies(false, true, &[("b", 1, 0)]), [Anomaly::AbortedRead]);
    }
}
