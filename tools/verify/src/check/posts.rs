//! Checks events and timers as they arrive.
//!
//! Each *post* is a job that emits an event and schedules a timer, and then commits or aborts.
//! The timer counts its own runs in a key, and emits what it found. So a post that commits has
//! just two events, each with one id, and one that aborts has none.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Deserialize;

use super::{Anomaly, Findings};

/// An event's value.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Notice {
    post: u64,
    /// Zero for the post's own event. For a timer's, how often that has run.
    runs: u32,
    /// How long after its time the timer ran, by `tx.now`.
    late_ms: i64,
}

#[derive(Default)]
struct Delivered {
    id: String,
    /// A consumer has tried to acknowledge it, and so it need not come again.
    is_released: bool,
    acknowledged: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct PostLedger {
    has_committed: BTreeMap<u64, bool>,
    /// By post and runs.
    delivered: BTreeMap<(u64, u32), Delivered>,
    pub findings: Findings,
}

impl PostLedger {
    pub(crate) fn observe_outcome(&mut self, post: u64, has_committed: bool) {
        self.has_committed.insert(post, has_committed);
    }

    /// `asked` is when the consumer sent the call that was answered with this.
    pub(crate) fn observe_delivery(&mut self, id: &str, notice: Notice, asked: Instant) {
        let Notice { post, runs, late_ms } = notice;
        let first = || Delivered { id: id.to_owned(), ..Delivered::default() };
        let known = self.delivered.entry((post, runs)).or_insert_with(first);
        let (anomaly, what) = if known.id != id {
            (Anomaly::Duplicate, format!("it came before as {}", known.id))
        } else if runs > 1 {
            (Anomaly::Duplicate, "its timer ran again".to_owned())
        } else if late_ms < 0 {
            (Anomaly::Garbage, "its timer ran early".to_owned())
        } else if known.acknowledged.is_some_and(|acknowledged| acknowledged < asked) {
            (Anomaly::LostWrite, "it came after it was acknowledged".to_owned())
        } else {
            return;
        };
        self.findings.add(anomaly, &[], format!("event {id} is {notice:?}, but {what}"));
    }

    /// A consumer is about to acknowledge it, or at `acknowledged` heard that it had.
    pub(crate) fn observe_release(&mut self, notice: Notice, acknowledged: Option<Instant>) {
        let known = self.delivered.entry((notice.post, notice.runs)).or_default();
        (known.is_released, known.acknowledged) = (true, known.acknowledged.or(acknowledged));
    }

    /// The events that must still come, by post and runs.
    pub(crate) fn owed(&self) -> impl Iterator<Item = (u64, u32)> {
        let committed = self.has_committed.iter().filter(|(_, has_committed)| **has_committed);
        (committed.flat_map(|(post, _)| [(*post, 0), (*post, 1)]))
            .filter(|event| !self.delivered.get(event).is_some_and(|known| known.is_released))
    }

    /// Once consumers have waited as long as they will.
    pub(crate) fn finish(&mut self) {
        for (post, runs) in self.owed().collect::<Vec<_>>() {
            let what = if runs == 0 { "event" } else { "timer" };
            self.findings.add(Anomaly::LostWrite, &[], format!("post {post} lost its {what}"));
        }
        for ((post, _), Delivered { id, .. }) in &self.delivered {
            if self.has_committed.get(post) == Some(&false) {
                let explanation = format!("event {id} comes from post {post}, which aborted");
                self.findings.add(Anomaly::AbortedRead, &[], explanation);
            }
        }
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
