//! Just the events of jobs that committed are delivered, each with one id, until acknowledged.

use std::collections::BTreeMap;
use std::fmt::Debug;

use crate::anomaly::{Anomaly, Findings};

/// What became of each event. `E` names one by its contents, and `T` is a time.
pub struct Events<E, T> {
    /// Whether the job that emitted it committed.
    emitted: BTreeMap<E, bool>,
    ids: BTreeMap<E, String>,
    by_id: BTreeMap<String, E>,
    /// A consumer has tried to acknowledge these, and perhaps has heard that it had.
    released: BTreeMap<E, Option<T>>,
}

impl<E, T> Default for Events<E, T> {
    fn default() -> Self {
        let (emitted, ids, by_id, released) = Default::default();
        Self { emitted, ids, by_id, released }
    }
}

impl<E: Copy + Ord + Debug, T: Copy + Ord> Events<E, T> {
    /// The job that emits `event` has its outcome.
    pub fn observe_emission(&mut self, event: E, has_committed: bool) {
        self.emitted.insert(event, has_committed);
    }

    /// `asked` is when the consumer sent the call that was answered with this.
    pub fn observe_delivery(&mut self, event: E, id: &str, asked: T, findings: &mut Findings) {
        let first_id = self.ids.entry(event).or_insert_with(|| id.to_owned());
        let first_event = *self.by_id.entry(id.to_owned()).or_insert(event);
        let acknowledged = self.released.get(&event).copied().flatten();
        let (anomaly, what) = if first_id != id {
            (Anomaly::Duplicate, format!("it came before as {first_id}"))
        } else if first_event != event {
            (Anomaly::Duplicate, format!("that was the id of {first_event:?}"))
        } else if acknowledged.is_some_and(|acknowledged| acknowledged < asked) {
            (Anomaly::LostWrite, "it had been acknowledged".to_owned())
        } else {
            return;
        };
        findings.add(anomaly, &[], format!("event {event:?} came as {id}, but {what}"));
    }

    /// A consumer is about to acknowledge it, or at `acknowledged` heard that it had.
    pub fn observe_release(&mut self, event: E, acknowledged: Option<T>) {
        let first = self.released.entry(event).or_default();
        *first = first.or(acknowledged);
    }

    /// The events that must still come.
    pub fn owed(&self) -> impl Iterator<Item = E> {
        let committed = self.emitted.iter().filter(|(_, has_committed)| **has_committed);
        committed.map(|(event, _)| *event).filter(|event| !self.released.contains_key(event))
    }

    /// Once consumers have waited as long as they will.
    pub fn check(&self, findings: &mut Findings) {
        for event in self.owed() {
            let explanation = format!("event {event:?} went without being acknowledged");
            findings.add(Anomaly::LostWrite, &[], explanation);
        }
        for (event, id) in &self.ids {
            if self.emitted.get(event) == Some(&false) {
                let explanation = format!("event {event:?} came as {id}, but was never committed");
                findings.add(Anomaly::AbortedRead, &[], explanation);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_events_never_share_an_id() {
        let (mut events, mut findings) = <(Events<u8, u8>, Findings)>::default();
        events.observe_delivery(1, "a", 0, &mut findings);
        events.observe_delivery(2, "b", 0, &mut findings);
        assert!(findings.0.is_empty());
        events.observe_delivery(3, "a", 0, &mut findings);
        assert!(findings.0.keys().eq(&[Anomaly::Duplicate]));
    }
}
